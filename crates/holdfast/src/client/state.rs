//! What the statements of one shell or script share. Coordinators keep no session, so `USE` and its like end here.

use std::collections::HashMap;

use anyhow::bail;
use holdfast_coordinator::{is_limit, parse_reuse, parse_zone};
use holdfast_protocol::{Optimizations, QueryId};
use holdfast_sql::statement::properties::{self, Ignored};
use holdfast_sql::statement::session::{
    Command, Session, TIME_ZONE, check_in_transaction, interpret, may_concern_session,
};

use super::api::Submission;

/// What a statement asks of the cluster.
pub enum Request {
    Submit(Submission),
    Kill(QueryId),
    /// Later requests are for this user, or again for that of the command line.
    ActAs(Option<String>),
}

pub struct State {
    /// As the command line gave it.
    initial: Submission,
    current: Submission,
    prepared: HashMap<String, String>,
    is_in_transaction: bool,
}

impl State {
    pub fn new(initial: Submission) -> Self {
        Self { current: initial.clone(), initial, prepared: HashMap::new(), is_in_transaction: false }
    }

    pub fn current(&self) -> &Submission {
        &self.current
    }

    /// `None` if the statement only changes the state.
    pub fn apply(&mut self, sql: &str) -> anyhow::Result<Option<Request>> {
        let command = if may_concern_session(sql) { interpret(sql, self)? } else { Command::Query(sql.to_owned()) };
        let Self { initial, current, prepared, is_in_transaction } = self;
        match command {
            Command::Query(sql) => {
                if *is_in_transaction {
                    check_in_transaction(&sql)?;
                }
                return Ok(Some(Request::Submit(Submission { sql, ..current.clone() })));
            }
            Command::KillQuery(id) => return Ok(Some(Request::Kill(id))),
            Command::SetAuthorization(user) => return Ok(Some(Request::ActAs(user))),
            Command::StartTransaction if *is_in_transaction => bail!("a transaction is in progress already"),
            Command::EndTransaction { .. } if !*is_in_transaction => bail!("no transaction is in progress"),
            Command::StartTransaction => *is_in_transaction = true,
            Command::EndTransaction { .. } => *is_in_transaction = false,
            Command::Prepare { name, sql } => _ = prepared.insert(name.to_lowercase(), sql),
            Command::Deallocate { name } => _ = prepared.remove(&name.to_lowercase()),
            Command::Use { catalog, schema } => {
                (current.catalog, current.schema) = (catalog.or(current.catalog.take()), Some(schema));
            }
            Command::SetTimeZone(zone) => {
                current.time_zone = zone.map(|zone| zone.to_string()).or_else(|| initial.time_zone.clone());
            }
            Command::SetProperty { name, value } => match (name.as_str(), value.as_str()) {
                ("query_class", "adhoc" | "dashboard") => current.class = value,
                ("page_rows", _) if let Ok(rows @ 1..) = value.parse() => current.page_rows = Some(rows),
                ("query_class" | "page_rows", _) => {
                    bail!("query_class is 'adhoc' or 'dashboard', and page_rows a number")
                }
                ("reuse", _) => current.reuse = Some(parse_reuse(&value)?),
                ("disabled_optimizations", _) => {
                    current.disabled_optimizations = value.parse::<Optimizations>().map(|_| value)?
                }
                (TIME_ZONE, _) => current.time_zone = Some(parse_zone(&value)?.to_string()),
                _ if is_limit(&name, &value)? => _ = current.limits.insert(name, value),
                _ => match properties::ignore(&name, &value)? {
                    Ignored::Hint => {}
                    Ignored::NotEnforced(warning) => eprintln!("warning: {warning}"),
                    Ignored::Unknown => bail!(properties::unknown(&name)),
                },
            },
            Command::ResetProperty { name } => match name.as_str() {
                "query_class" => current.class = initial.class.clone(),
                "page_rows" => current.page_rows = initial.page_rows,
                "reuse" => current.reuse = initial.reuse,
                "disabled_optimizations" => current.disabled_optimizations.clear(),
                TIME_ZONE => current.time_zone = initial.time_zone.clone(),
                _ => _ = current.limits.remove(&name),
            },
        }
        Ok(None)
    }
}

impl Session for State {
    fn prepared(&self, name: &str) -> Option<String> {
        self.prepared.get(&name.to_lowercase()).cloned()
    }

    fn property_names(&self) -> Vec<String> {
        self.current.limits.keys().cloned().collect()
    }

    fn property(&self, name: &str) -> Option<String> {
        match name {
            "query_class" => Some(self.current.class.clone()),
            "page_rows" => self.current.page_rows.map(|rows| rows.to_string()),
            "reuse" => self.current.reuse.map(|reuse| reuse.to_string()),
            "disabled_optimizations" => Some(self.current.disabled_optimizations.clone()),
            TIME_ZONE => self.current.time_zone.clone(),
            _ => self.current.limits.get(name).cloned(),
        }
    }
}
