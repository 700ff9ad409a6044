//! Calls, with the standard's special ways to write their arguments, and the clauses that may follow them.

use super::Parser;
use super::expr::{call, literal};
use crate::syntax::ast::*;
use crate::syntax::{Result, SqlError};

const PERCENTILES: [&str; 2] = ["percentile_cont", "quantile_cont"];

impl Parser<'_> {
    /// The functions that are called without brackets.
    pub(super) fn niladic(&mut self) -> Result<Option<ExprKind>> {
        let key = self.key(0);
        self.refuse(&[("current_role", "CURRENT_ROLE")])?;
        let is_niladic = matches!(key, "localtime" | "localtimestamp")
            || matches!(
                key.strip_prefix("current_"),
                Some("date" | "time" | "timestamp" | "user" | "catalog" | "schema" | "path")
            );
        Ok(is_niladic.then(|| call(key, self.advance().span, Vec::new())))
    }

    /// What follows a function's name.
    pub(super) fn call(&mut self, name: Ident) -> Result<ExprKind> {
        let special = if name.quoted { String::new() } else { name.name.clone() };
        let mut call = Box::new(Call::new(name, Vec::new()));
        self.expect("(")?;
        self.has_doubtful_syntax |=
            special.starts_with("local") || special.starts_with("current_") && special != "current_timezone";
        match special.as_str() {
            "extract" => self.extract(&mut call)?,
            "position" => self.position(&mut call)?,
            "trim" => self.trim(&mut call)?,
            "normalize" => self.normalize(&mut call)?,
            "listagg" => self.listagg(&mut call)?,
            "struct" => self.fields(&mut call)?,
            _ => self.arguments(&mut call)?,
        }
        if !self.eat(")") {
            return Err(self.expected("',' or ')'"));
        }
        if self.eat("within group") {
            self.has_doubtful_syntax = true;
            let span = self.span();
            within_group(&mut call, self.bracketed(Self::order_by)?, span)?;
        } else if let (true, [key]) = (PERCENTILES.contains(&special.as_str()), &call.order_by[..]) {
            // DuckDB's way to write it. If the call names a value, its order only gives the direction.
            let (mut keys, span) = (vec![key.clone()], key.expr.span);
            if call.args.len() == 2 {
                keys[0].expr = call.args.remove(0);
            }
            call.order_by.clear();
            within_group(&mut call, keys, span)?;
        }
        if self.eat("filter (") {
            self.expect("where")?;
            call.filter = Some(self.expr()?);
            self.expect(")")?;
        }
        call.ignore_nulls = call.ignore_nulls.or_else(|| self.null_treatment());
        if (self.key(1) == "(" || self.is_ident(1)) && self.eat("over") {
            call.over = Some(self.window()?);
        }
        Ok(ExprKind::Call(call))
    }

    fn arguments(&mut self, call: &mut Call) -> Result<()> {
        if self.at(")") || self.eat("*") {
            return Ok(());
        }
        call.distinct = self.quantifier();
        call.args = self.list(|p| match p.key(1) {
            "=>" => Err(SqlError::not_supported(p.span(), "a named argument")),
            _ => p.expr(),
        })?;
        let words: &[&str] = match call.name.name.as_str() {
            "substring" | "substr" => &["from", "for"],
            "overlay" => &["placing", "from", "for"],
            _ => &[],
        };
        if call.args.len() == 1 {
            self.has_doubtful_syntax |= self.at("for") || (self.at("from") && call.name.name != "substring");
            if words.first() == Some(&"from") && self.eat("for") {
                call.args.extend([literal(Literal::Integer(1), call.name.span), self.expr()?]);
            }
            for word in words {
                let Some(argument) = self.after(word, Self::expr)? else { break };
                call.args.push(argument);
            }
        }
        self.refuse(&[(". *", "t.* as an argument")])?;
        call.ignore_nulls = self.null_treatment();
        call.order_by = self.order_by()?;
        Ok(())
    }

    /// The extension `struct(1 AS a, 2)`.
    fn fields(&mut self, call: &mut Call) -> Result<()> {
        let fields = self.list(|p| Ok((p.expr()?, p.after("as", Self::field_name)?)))?;
        call.name = Ident::new("named_struct", call.name.span);
        for (position, (value, name)) in fields.into_iter().enumerate() {
            call.args.push(name.unwrap_or_else(|| literal(Literal::String(format!("c{position}")), value.span)));
            call.args.push(value);
        }
        Ok(())
    }

    /// A name or a string, as a string.
    pub(super) fn field_name(&mut self) -> Result<Expr> {
        let span = self.span();
        Ok(literal(Literal::String(if self.is_string(0) { self.string()? } else { self.label()?.name }), span))
    }

    /// Whether it is `DISTINCT`.
    fn quantifier(&mut self) -> bool {
        if self.at("all") && self.starts_expr(1) {
            self.advance();
        }
        self.eat("distinct")
    }

    fn null_treatment(&mut self) -> Option<bool> {
        self.choose(&[("ignore nulls", true), ("respect nulls", false)])
    }

    fn extract(&mut self, call: &mut Call) -> Result<()> {
        let span = self.span();
        self.has_doubtful_syntax |= self.is_string(0) || self.key(0).ends_with('s') || self.key(1) != "from";
        let field = if self.is_string(0) { self.string()?.to_lowercase() } else { self.label()?.name };
        if !self.eat(",") {
            self.expect("from")?;
        }
        call.name = Ident::new(format!("$extract_{}", field.strip_suffix('s').unwrap_or(&field)), span);
        call.args = vec![self.expr()?];
        Ok(())
    }

    fn position(&mut self, call: &mut Call) -> Result<()> {
        let first = self.value()?;
        call.name = Ident::new("strpos", call.name.span);
        call.args = if self.eat(",") {
            self.has_extended_syntax = true;
            vec![first, self.value()?]
        } else {
            self.expect("in")?;
            vec![self.value()?, first]
        };
        Ok(())
    }

    fn trim(&mut self, call: &mut Call) -> Result<()> {
        let is_keyword = self.starts_expr(1) || self.key(1) == "from";
        let sides = [("both", "trim"), ("leading", "ltrim"), ("trailing", "rtrim")];
        let start = self.at;
        if let Some(name) = is_keyword.then(|| self.choose(&sides)).flatten() {
            call.name = Ident::new(name, call.name.span);
        }
        self.eat("from");
        let has_keyword = self.at > start;
        call.args = self.list(Self::expr)?;
        if call.args.len() == 1 && self.eat("from") {
            call.args.insert(0, self.expr()?);
        } else {
            self.has_doubtful_syntax |= has_keyword;
        }
        Ok(())
    }

    fn normalize(&mut self, call: &mut Call) -> Result<()> {
        let text = self.expr()?;
        let forms = [("nfc", "NFC"), ("nfd", "NFD"), ("nfkc", "NFKC"), ("nfkd", "NFKD")];
        let form = self.after(",", |p| p.choose(&forms).ok_or_else(|| p.expected("NFC, NFD, NFKC or NFKD")))?;
        call.args = vec![text, literal(Literal::String(form.unwrap_or("NFC").to_owned()), call.name.span)];
        Ok(())
    }

    fn listagg(&mut self, call: &mut Call) -> Result<()> {
        call.distinct = self.quantifier();
        let (value, span) = (self.expr()?, call.name.span);
        let separator = self.after(",", Self::string)?.unwrap_or_default();
        let (mut fails, mut filler, mut counts) = (true, "...".to_owned(), false);
        if self.eat("on overflow") && !self.eat("error") {
            self.expect("truncate")?;
            fails = false;
            if self.is_string(0) {
                filler = self.string()?;
            }
            let choice = self.choose(&[("with count", true), ("without count", false)]);
            counts = choice.ok_or_else(|| self.expected("WITH COUNT or WITHOUT COUNT"))?;
        }
        let options =
            [Literal::String(separator), Literal::Boolean(fails), Literal::String(filler), Literal::Boolean(counts)];
        call.args = std::iter::once(value).chain(options.map(|option| literal(option, span))).collect();
        call.order_by = self.order_by()?;
        Ok(())
    }
}

fn within_group(call: &mut Call, mut keys: Vec<SortItem>, span: Span) -> Result<()> {
    match (call.name.name.as_str(), keys.len(), call.args.len()) {
        ("listagg" | "string_agg" | "array_agg", 1.., _) if call.order_by.is_empty() => call.order_by = keys,
        (name @ ("percentile_cont" | "quantile_cont" | "approx_percentile_cont"), 1, 1..)
        | (name @ "approx_percentile_cont_with_weight", 1, 2..) => {
            let (key, at) = (keys.remove(0), usize::from(name.ends_with("weight")));
            if key.descending {
                let (one, fraction) = (Box::new(literal(Literal::Integer(1), span)), Box::new(call.args.remove(at)));
                call.args.insert(
                    at,
                    Expr { span: fraction.span, kind: ExprKind::Binary(BinaryOp::Subtract, one, fraction) },
                );
            }
            call.args.insert(0, key.expr);
        }
        ("percentile_disc" | "quantile_disc", 1, 1) | ("mode", 1, 0) => {
            call.args.insert(0, keys[0].expr.clone());
            call.order_by = keys;
        }
        (name, ..) => return Err(SqlError::not_supported(span, format!("this WITHIN GROUP for {name}"))),
    }
    Ok(())
}
