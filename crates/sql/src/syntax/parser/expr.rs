//! Operators, by precedence climbing. From loosest to tightest: `OR`, `AND`, `NOT`, predicates, the bitwise
//! extensions, `||`, `+ -`, `* / %`, signs, `AT TIME ZONE`, and what follows a value: `[]`, `.` and `::`.

use super::Parser;
use crate::syntax::ast::*;
use crate::syntax::lexer::Kind;
use crate::syntax::limits::{MAX_EXPRESSION_DEPTH, expression_too_deep};
use crate::syntax::{Result, SqlError};

#[derive(Clone, Copy)]
enum Infix {
    Operator(BinaryOp),
    Function(&'static str),
}

pub(super) fn call(name: &str, span: Span, args: Vec<Expr>) -> ExprKind {
    ExprKind::Call(Box::new(Call::new(Ident::new(name, span), args)))
}

pub(super) fn literal(value: Literal, span: Span) -> Expr {
    Expr { kind: ExprKind::Literal(value), span }
}

impl Parser<'_> {
    pub(super) fn expr(&mut self) -> Result<Expr> {
        self.nested(|p| p.logical("or", ExprKind::Or, |p| p.logical("and", ExprKind::And, Self::negation)))
    }

    pub(super) fn node(&self, start: Span, kind: ExprKind) -> Expr {
        Expr { kind, span: self.since(start) }
    }

    pub(super) fn starts_expr(&self, ahead: usize) -> bool {
        match self.key(ahead) {
            "(" | "[" | "{" | "-" | "+" | "?" | "not" | "case" | "null" | "true" | "false" => true,
            "left" | "right" => self.key(ahead + 1) == "(",
            "" => self.kind(ahead) != Kind::End,
            _ => self.is_ident(ahead),
        }
    }

    fn logical(
        &mut self,
        word: &str,
        join: fn(Vec<Expr>) -> ExprKind,
        operand: fn(&mut Self) -> Result<Expr>,
    ) -> Result<Expr> {
        let start = self.span();
        let first = operand(self)?;
        if self.key(0) != word {
            return Ok(first);
        }
        let mut operands = vec![first];
        while self.eat(word) {
            operands.push(operand(self)?);
        }
        Ok(self.node(start, join(operands)))
    }

    fn negation(&mut self) -> Result<Expr> {
        let start = self.span();
        if self.eat("not") {
            let operand = self.nested(Self::negation)?;
            return Ok(self.node(start, ExprKind::Not(Box::new(operand))));
        }
        // Trino takes one predicate; a chain such as `a = b IS NULL` is an extension.
        let mut value = self.value()?;
        for chained in 0..MAX_EXPRESSION_DEPTH {
            if !self.starts_predicate() {
                return Ok(value);
            }
            self.has_extended_syntax |= chained > 0;
            let (kind, negated) = self.predicate(Box::new(value))?;
            value = self.node(start, kind);
            if negated {
                value = self.node(start, ExprKind::Not(Box::new(value)));
            }
        }
        Err(expression_too_deep())
    }

    fn starts_predicate(&self) -> bool {
        let word = usize::from(self.key(0) == "not");
        match self.key(word) {
            "between" | "in" | "like" => true,
            "ilike" => self.starts_expr(word + 1),
            "similar" => self.key(word + 1) == "to",
            "is" | "<=>" | "~" | "!~" | "~*" | "!~*" | "~~" | "!~~" | "~~*" | "!~~*" | "@>" | "<@" => word == 0,
            _ => self.comparison().is_some(),
        }
    }

    fn comparison(&self) -> Option<CompareOp> {
        Some(match self.key(0) {
            "=" | "==" => CompareOp::Eq,
            "<>" | "!=" => CompareOp::NotEq,
            "<" => CompareOp::Lt,
            "<=" => CompareOp::LtEq,
            ">" => CompareOp::Gt,
            ">=" => CompareOp::GtEq,
            _ => return None,
        })
    }

    /// The predicate's positive form, and whether the text negates it.
    fn predicate(&mut self, value: Box<Expr>) -> Result<(ExprKind, bool)> {
        if let Some(op) = self.comparison() {
            self.advance();
            return self.compare(value, op);
        }
        let negated = self.eat("not");
        let (key, span) = (self.key(0), self.advance().span);
        self.has_extended_syntax |= matches!(key, "ilike" | "similar");
        let kind = match key {
            "is" => return self.is_test(value),
            "<=>" => return Ok((ExprKind::IsDistinctFrom(value, self.operand()?), true)),
            "between" => {
                if self.starts_expr(1) {
                    self.refuse(&[("symmetric", "BETWEEN SYMMETRIC")])?;
                }
                let low = self.operand()?;
                self.expect("and")?;
                ExprKind::Between { value, low, high: self.operand()? }
            }
            // As in Trino, `IN ((SELECT ...))` is a list of one scalar subquery.
            "in" if self.opens_query(0) && !(self.key(1) == "(" && self.key(self.past_bracket(1)) == ")") => {
                ExprKind::Quantified { value, op: CompareOp::Eq, all: false, query: self.subquery()? }
            }
            "in" => ExprKind::InList(value, self.bracketed(|p| p.list(Self::expr))?),
            "like" | "ilike" => {
                let kind = if key == "like" { LikeKind::Like } else { LikeKind::ILike };
                ExprKind::Like { kind, value, pattern: self.operand()?, escape: self.after("escape", Self::operand)? }
            }
            "~~" | "!~~" | "~~*" | "!~~*" => {
                let kind = if key.ends_with('*') { LikeKind::ILike } else { LikeKind::Like };
                let like = ExprKind::Like { kind, value, pattern: self.operand()?, escape: None };
                return Ok((like, key.starts_with('!')));
            }
            "@>" => call("array_has_all", span, vec![*value, self.value()?]),
            "<@" => call("array_has_all", span, vec![self.value()?, *value]),
            "similar" => call("regexp_like", span, vec![*value, self.similar_pattern()?]),
            _ => {
                let mut pattern = self.operand()?;
                if key.ends_with('*') {
                    let flag = Box::new(literal(Literal::String("(?i)".to_owned()), span));
                    pattern = Box::new(Expr { span, kind: ExprKind::Binary(BinaryOp::Concat, flag, pattern) });
                }
                return Ok((call("regexp_like", span, vec![*value, *pattern]), key.starts_with('!')));
            }
        };
        Ok((kind, negated))
    }

    fn compare(&mut self, value: Box<Expr>, op: CompareOp) -> Result<(ExprKind, bool)> {
        if !matches!(self.key(0), "any" | "some" | "all") || self.key(1) != "(" {
            return Ok((ExprKind::Compare(op, value, self.operand()?), false));
        }
        let (all, span) = (self.at("all"), self.advance().span);
        if self.opens_query(0) {
            return Ok((ExprKind::Quantified { value, op, all, query: self.subquery()? }, false));
        }
        self.has_extended_syntax = true;
        let array = self.bracketed(Self::expr)?;
        if matches!((op, all), (CompareOp::Eq, false) | (CompareOp::NotEq, true)) {
            return Ok((call("contains", span, vec![array, *value]), all));
        }
        let (name, node) = (Ident::new("$element", span), |kind| Box::new(Expr { kind, span }));
        let test = node(ExprKind::Compare(op, value, node(ExprKind::Name(Name(vec![name.clone()])))));
        let function = if all { "all_match" } else { "any_match" };
        Ok((call(function, span, vec![array, *node(ExprKind::Lambda(vec![name], test))]), false))
    }

    fn is_test(&mut self, value: Box<Expr>) -> Result<(ExprKind, bool)> {
        let (negated, span) = (self.eat("not"), self.span());
        if self.eat("null") || self.eat("unknown") {
            Ok((ExprKind::IsNull(value), negated))
        } else if let Some(truth) = self.choose(&[("true", true), ("false", false)]) {
            self.has_extended_syntax = true;
            Ok((ExprKind::IsDistinctFrom(value, Box::new(literal(Literal::Boolean(truth), span))), !negated))
        } else if self.eat("distinct") {
            self.expect("from")?;
            Ok((ExprKind::IsDistinctFrom(value, self.operand()?), negated))
        } else {
            Err(self.expected("NULL, TRUE, FALSE or DISTINCT FROM"))
        }
    }

    /// The standard's pattern as a regular expression.
    fn similar_pattern(&mut self) -> Result<Expr> {
        self.expect("to")?;
        let Expr { kind: ExprKind::Literal(Literal::String(pattern)), span } = self.value()? else {
            return Err(SqlError::not_supported(self.span(), "SIMILAR TO with a pattern that is no literal"));
        };
        self.refuse(&[("escape", "SIMILAR TO with ESCAPE")])?;
        let (mut regex, mut in_class, mut escaped) = ("(?s)\\A(?:".to_owned(), false, false);
        for c in pattern.chars() {
            match c {
                _ if escaped || in_class => regex.push(c),
                '%' => regex.push_str(".*"),
                '_' => regex.push('.'),
                '.' | '^' | '$' => regex.extend(['\\', c]),
                _ => regex.push(c),
            }
            in_class = if escaped { in_class } else { c == '[' || (in_class && c != ']') };
            escaped = !escaped && c == '\\';
        }
        Ok(literal(Literal::String(regex + ")\\z"), span))
    }

    fn operand(&mut self) -> Result<Box<Expr>> {
        self.value().map(Box::new)
    }

    /// An expression without predicates or logic.
    pub(super) fn value(&mut self) -> Result<Expr> {
        self.binary(0)
    }

    fn infix(&self) -> Option<(Infix, u8)> {
        Some(match self.key(0) {
            "|" => (Infix::Function("bitwise_or"), 1),
            "^" => (Infix::Function("bitwise_xor"), 2),
            "<<" => (Infix::Function("$shift_left"), 2),
            ">" if self.key(1) == ">" => (Infix::Function("$shift_right"), 2),
            "&" => (Infix::Function("bitwise_and"), 3),
            "||" => (Infix::Operator(BinaryOp::Concat), 4),
            "+" => (Infix::Operator(BinaryOp::Add), 5),
            "-" => (Infix::Operator(BinaryOp::Subtract), 5),
            "*" => (Infix::Operator(BinaryOp::Multiply), 6),
            "/" => (Infix::Operator(BinaryOp::Divide), 6),
            "%" => (Infix::Operator(BinaryOp::Modulus), 6),
            _ => return None,
        })
    }

    /// Takes the operators that bind more tightly than `floor`.
    fn binary(&mut self, floor: u8) -> Result<Expr> {
        let start = self.span();
        let mut left = self.signed()?;
        for _ in 0..MAX_EXPRESSION_DEPTH {
            let Some((infix, precedence)) = self.infix().filter(|(_, precedence)| *precedence > floor) else {
                return Ok(left);
            };
            let span = self.span();
            if !self.eat("> >") {
                self.advance();
            }
            let right = self.binary(precedence)?;
            let kind = match infix {
                Infix::Operator(op) => ExprKind::Binary(op, Box::new(left), Box::new(right)),
                Infix::Function(name) => call(name, span, vec![left, right]),
            };
            left = self.node(start, kind);
        }
        Err(expression_too_deep())
    }

    fn signed(&mut self) -> Result<Expr> {
        let start = self.span();
        let sign: fn(Box<Expr>) -> ExprKind = match self.key(0) {
            "-" if !self.is_number(1) => ExprKind::Negate,
            "+" => ExprKind::Positive,
            "not" => {
                self.has_extended_syntax = true;
                return self.nested(Self::negation);
            }
            _ => return self.at_time_zone(),
        };
        self.advance();
        let operand = self.nested(Self::signed)?;
        Ok(self.node(start, sign(Box::new(operand))))
    }

    fn at_time_zone(&mut self) -> Result<Expr> {
        let start = self.span();
        let mut value = self.postfix()?;
        for _ in 0..MAX_EXPRESSION_DEPTH {
            let span = self.span();
            let Some(zone) = self.after("at time zone", Self::postfix)? else { return Ok(value) };
            value = self.node(start, call("$at_time_zone", span, vec![value, zone]));
        }
        Err(expression_too_deep())
    }

    fn postfix(&mut self) -> Result<Expr> {
        let start = self.span();
        let mut value = self.primary()?;
        for _ in 0..MAX_EXPRESSION_DEPTH {
            let kind = match self.key(0) {
                "[" => self.subscript(value)?,
                "." if self.key(1) != "*" => {
                    self.advance();
                    ExprKind::Field(Box::new(value), self.label()?)
                }
                "::" => {
                    self.advance();
                    match value.kind {
                        // Only its words say which type of interval it is.
                        ExprKind::Literal(Literal::String(text)) if self.key(2) != "to" && self.eat("interval") => {
                            ExprKind::Literal(Literal::Interval { negative: false, text, from: None, to: None })
                        }
                        _ => ExprKind::Cast { value: Box::new(value), to: self.type_name()?, or_null: false },
                    }
                }
                "collate" if self.is_ident(1) => return Err(SqlError::not_supported(self.span(), "COLLATE")),
                _ => return Ok(value),
            };
            value = self.node(start, kind);
        }
        Err(expression_too_deep())
    }

    /// `[index]`, or the extension `[from:to:step]`, each of whose parts may be left out.
    fn subscript(&mut self, value: Expr) -> Result<ExprKind> {
        let span = self.advance().span;
        let bound = |p: &mut Self, default| match p.key(0) {
            ":" | "]" => Ok(literal(Literal::Integer(default), span)),
            _ => p.expr(),
        };
        let lacks_first = self.at(":");
        let first = if lacks_first { bound(self, 1)? } else { self.expr()? };
        let kind = if self.eat(":") {
            let is_open = lacks_first || self.at(":");
            let (last, step) = (bound(self, -1)?, self.after(":", Self::expr)?);
            // Which end is meant depends on the step's sign.
            let is_forward = |step: &Expr| matches!(step.kind, ExprKind::Literal(Literal::Integer(0..)));
            if is_open && !step.as_ref().is_none_or(is_forward) {
                return Err(SqlError::not_supported(span, "a slice that leaves out an end and may step backwards"));
            }
            call("array_slice", span, [value, first, last].into_iter().chain(step).collect())
        } else {
            ExprKind::Subscript(Box::new(value), Box::new(first))
        };
        self.expect("]").map(|()| kind)
    }
}
