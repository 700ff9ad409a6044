//! `SELECT` and its clauses, and windows.

use super::Parser;
use crate::syntax::ast::*;
use crate::syntax::lexer::Kind;
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    pub(super) fn select(&mut self) -> Result<Box<Select>> {
        let start = self.span();
        self.has_extended_syntax |= self.at("from");
        let mut select = Box::new(Select { from: self.after("from", Self::relations)?, ..Select::default() });
        if self.eat("select") {
            self.select_list(&mut select)?;
        } else {
            select.items.push(SelectItem::Wildcard(Wildcard { span: start, ..Wildcard::default() }));
        }
        self.refuse(&[("into", "SELECT INTO")])?;
        if select.from.is_none() {
            select.from = self.after("from", Self::relations)?;
        }
        select.filter = self.after("where", Self::expr)?;
        select.group_by = self.after("group", Self::group_by)?;
        select.having = self.after("having", Self::expr)?;
        select.qualify = self.after("qualify", Self::expr)?;
        select.windows = self.after("window", |p| p.list(Self::window_definition))?.unwrap_or_default();
        if select.qualify.is_none() {
            select.qualify = self.after("qualify", Self::expr)?;
        }
        select.span = self.since(start);
        Ok(select)
    }

    pub(super) fn select_list(&mut self, select: &mut Select) -> Result<()> {
        if self.eat("distinct on") {
            select.distinct_on = self.bracketed(|p| p.list(Self::expr))?;
        } else if self.at("all") && (self.starts_expr(1) || self.key(1) == "*") {
            self.advance();
        } else {
            select.distinct = self.eat("distinct");
        }
        if self.at("top") && self.kind(1) == Kind::Integer {
            return Err(SqlError::not_supported(self.span(), "TOP, in the place of LIMIT,"));
        }
        select.items.push(self.select_item()?);
        while self.eat(",") && !self.at("from") {
            select.items.push(self.select_item()?);
        }
        self.has_extended_syntax |= self.tokens[self.at - 1].span.text(self.sql) == ",";
        Ok(())
    }

    pub(super) fn select_item(&mut self) -> Result<SelectItem> {
        let start = self.span();
        if self.eat("*") {
            return self.wildcard(None, start);
        }
        let expr = self.expr()?;
        if self.eat(". *") {
            return self.wildcard(Some(expr), start);
        }
        Ok(SelectItem::Expr { expr, alias: self.alias_name()? })
    }

    fn wildcard(&mut self, of: Option<Expr>, start: Span) -> Result<SelectItem> {
        self.refuse(&[("ilike", "* ILIKE"), ("rename", "* RENAME")])?;
        let mut all = Wildcard { of, ..Wildcard::default() };
        if self.eat("exclude") || (self.at("except (") && !self.opens_query(1) && self.eat("except")) {
            self.has_extended_syntax = true;
            all.exclude = if self.at("(") { self.idents()? } else { vec![self.ident()?] };
        }
        let replacement = |p: &mut Self| {
            let expr = p.expr()?;
            p.expect("as")?;
            Ok((expr, p.label()?))
        };
        all.replace = self.after("replace", |p| p.bracketed(|p| p.list(replacement)))?.unwrap_or_default();
        if all.of.is_some() && self.eat("as") {
            all.aliases = self.idents()?;
        }
        Ok(SelectItem::Wildcard(Wildcard { span: self.since(start), ..all }))
    }

    pub(super) fn alias_name(&mut self) -> Result<Option<Ident>> {
        if self.eat("as") {
            // `AS FROM t` is a forgotten alias.
            let forgotten = self.at("from") && self.is_ident(1);
            return if forgotten { self.ident().map(Some) } else { self.label().map(Some) };
        }
        (self.is_ident(0) && !self.starts_clause()).then(|| self.ident()).transpose()
    }

    /// Whether a word that could be an alias is a keyword here.
    fn starts_clause(&self) -> bool {
        match self.key(0) {
            "window" => self.key(2) == "as",
            "qualify" => self.starts_expr(1) && !self.starts_row_count(1),
            "tablesample" => !matches!(self.key(1), "," | ")" | ";") && self.kind(1) != Kind::End,
            "asof" => self.key(1) == "join" && self.has_match_condition,
            "match_recognize" | "match_condition" | "pivot" | "unpivot" => self.key(1) == "(",
            "lateral" => self.key(1) == "view",
            _ => self.starts_row_count(0),
        }
    }

    fn group_by(&mut self) -> Result<GroupBy> {
        self.expect("by")?;
        let start = self.span();
        let is_alone = !self.starts_expr(1) || self.starts_row_count(1) || matches!(self.key(1), "qualify" | "window");
        if is_alone && self.eat("all") {
            self.has_extended_syntax = true;
            return Ok(GroupBy { distinct: false, elements: vec![GroupingElement::Auto], span: start });
        }
        let distinct = self.choose(&[("distinct", true), ("all", false)]).unwrap_or(false);
        let elements = self.list(Self::grouping_element)?;
        self.refuse(&[("with rollup", "WITH ROLLUP"), ("with cube", "WITH CUBE"), ("with totals", "WITH TOTALS")])?;
        Ok(GroupBy { distinct, elements, span: self.since(start) })
    }

    fn grouping_element(&mut self) -> Result<GroupingElement> {
        Ok(if self.eat("auto") {
            GroupingElement::Auto
        } else if self.eat("rollup (") {
            GroupingElement::Rollup(self.list_until(")", Self::grouping_set)?)
        } else if self.eat("cube (") {
            GroupingElement::Cube(self.list_until(")", Self::grouping_set)?)
        } else if self.eat("grouping sets") {
            GroupingElement::Sets(self.bracketed(|p| p.list(Self::grouping_set))?)
        } else {
            GroupingElement::Keys(self.grouping_set()?)
        })
    }

    fn grouping_set(&mut self) -> Result<Vec<Expr>> {
        self.refuse(&[("rollup (", "ROLLUP inside a grouping set"), ("cube (", "CUBE inside a grouping set")])?;
        if self.eat("( )") {
            return Ok(Vec::new());
        }
        let in_brackets = self.at("(");
        Ok(match self.expr()? {
            Expr { kind: ExprKind::Row(keys), .. } if in_brackets => keys,
            key => vec![key],
        })
    }

    fn window_definition(&mut self) -> Result<(Ident, Window)> {
        let name = self.ident()?;
        self.expect("as")?;
        Ok((name, self.window()?))
    }

    /// A window's name, or its definition in brackets.
    pub(super) fn window(&mut self) -> Result<Window> {
        let start = self.span();
        if !self.eat("(") {
            return Ok(Window { base: Some(self.ident()?), span: start, ..Window::default() });
        }
        let is_keyword = matches!(self.key(0), "partition" | "rows" | "range" | "groups" | "measures")
            && !matches!(self.key(1), ")" | "partition" | "order");
        let base = (self.is_ident(0) && !is_keyword).then(|| self.ident()).transpose()?;
        let partition_by = self.after("partition by", |p| p.list(Self::expr))?.unwrap_or_default();
        let order_by = self.order_by()?;
        let frame = self.frame()?;
        if matches!(self.key(0), "measures" | "after" | "initial" | "seek" | "pattern" | "subset" | "define") {
            return Err(SqlError::not_supported(self.span(), "row pattern recognition in a window"));
        }
        self.expect(")")?;
        Ok(Window { base, partition_by, order_by, frame, span: self.since(start) })
    }

    fn frame(&mut self) -> Result<Option<Frame>> {
        let first = self.span();
        let units = [("rows", FrameUnits::Rows), ("range", FrameUnits::Range), ("groups", FrameUnits::Groups)];
        let Some(units) = self.choose(&units) else { return Ok(None) };
        let between = self.eat("between");
        let start = self.frame_bound()?;
        let end = if between { self.expect("and").and_then(|()| self.frame_bound())? } else { FrameBound::CurrentRow };
        let exclusions = [
            ("exclude no others", FrameExclusion::NoOthers),
            ("exclude current row", FrameExclusion::CurrentRow),
            ("exclude group", FrameExclusion::Group),
            ("exclude ties", FrameExclusion::Ties),
        ];
        let exclusion = self.choose(&exclusions).unwrap_or(FrameExclusion::NoOthers);
        Ok(Some(Frame { units, start, end, exclusion, span: self.since(first) }))
    }

    fn frame_bound(&mut self) -> Result<FrameBound> {
        let fixed = [
            ("unbounded preceding", FrameBound::UnboundedPreceding),
            ("unbounded following", FrameBound::UnboundedFollowing),
            ("current row", FrameBound::CurrentRow),
        ];
        if let Some(bound) = self.choose(&fixed) {
            return Ok(bound);
        }
        let offset = Box::new(self.expr()?);
        match self.choose(&[("preceding", true), ("following", false)]) {
            Some(true) => Ok(FrameBound::Preceding(offset)),
            Some(false) => Ok(FrameBound::Following(offset)),
            None => Err(self.expected("PRECEDING or FOLLOWING")),
        }
    }
}
