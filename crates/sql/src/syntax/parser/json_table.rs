//! `JSON_TABLE`.

use super::Parser;
use crate::syntax::Result;
use crate::syntax::ast::*;

const PARENT_JOINS: [(&str, bool); 2] = [("outer", true), ("inner", false)];
const SIBLING_JOINS: [(&str, bool); 2] = [("union", true), ("cross", false)];

impl Parser<'_> {
    /// What is between its brackets.
    pub(super) fn json_table(&mut self) -> Result<JsonTable> {
        let (path, columns) = (self.json_path()?, self.json_columns()?);
        let plan = if self.eat("plan default") {
            self.bracketed(Self::json_default_plan)?
        } else if self.eat("plan") {
            JsonPlan::Specific(self.bracketed(Self::json_joins)?)
        } else {
            JsonPlan::Default { outer: true, union: true }
        };
        let fails_on_error = self.choose(&[("error on error", true), ("empty on error", false)]).unwrap_or(false);
        Ok(JsonTable { path, columns, plan, fails_on_error })
    }

    fn json_columns(&mut self) -> Result<Vec<JsonColumn>> {
        self.expect("columns")?;
        self.bracketed(|p| p.list(Self::json_column))
    }

    fn json_column(&mut self) -> Result<JsonColumn> {
        if self.eat("nested path") || (self.kind(1) == super::Kind::String && self.eat("nested")) {
            let (path, name) = (self.string()?, self.after("as", Self::ident)?);
            return Ok(JsonColumn::Nested { path, name, columns: self.json_columns()? });
        }
        let name = self.ident()?;
        if self.eat("for ordinality") {
            return Ok(JsonColumn::Ordinality(name));
        }
        let returning = JsonReturning { ty: self.type_name()?, format: self.json_format() };
        let (path, is_query) = (self.after("path", Self::string)?, returning.format.is_some());
        let (wrapper, omit_quotes) = if is_query { self.json_wrapping()? } else { (JsonWrapper::Without, None) };
        let (on_empty, on_error) =
            self.json_behaviors(if is_query { Self::query_behavior } else { Self::value_behavior })?;
        Ok(JsonColumn::Value(Box::new(JsonValueColumn {
            name,
            returning,
            path,
            wrapper,
            omit_quotes,
            on_empty,
            on_error,
        })))
    }

    fn json_default_plan(&mut self) -> Result<JsonPlan> {
        let (mut outer, mut union) = (None, None);
        self.list(|p| {
            if outer.is_none()
                && let Some(choice) = p.choose(&PARENT_JOINS)
            {
                outer = Some(choice);
            } else if union.is_none()
                && let Some(choice) = p.choose(&SIBLING_JOINS)
            {
                union = Some(choice);
            } else {
                return Err(p.expected("OUTER or INNER, and UNION or CROSS"));
            }
            Ok(())
        })?;
        Ok(JsonPlan::Default { outer: outer.unwrap_or(true), union: union.unwrap_or(true) })
    }

    fn json_joins(&mut self) -> Result<JsonJoins> {
        let first = self.json_joins_primary()?;
        if let JsonJoins::Path(name, None) = &first
            && let Some(outer) = self.choose(&PARENT_JOINS)
        {
            let children = Box::new(self.json_joins_primary()?);
            return Ok(JsonJoins::Path(name.clone(), Some(JsonChildren { outer, children })));
        }
        let Some((word, union)) = SIBLING_JOINS.into_iter().find(|(word, _)| self.at(word)) else { return Ok(first) };
        let mut parts = vec![first];
        while self.eat(word) {
            parts.push(self.json_joins_primary()?);
        }
        Ok(JsonJoins::Siblings { union, parts })
    }

    fn json_joins_primary(&mut self) -> Result<JsonJoins> {
        if self.at("(") { self.bracketed(Self::json_joins) } else { Ok(JsonJoins::Path(self.ident()?, None)) }
    }
}
