//! The access file. As in Trino's, the first rule that fits a user and a table decides, and without one nothing is allowed.

use std::path::Path;

use holdfast_catalog::TableName;
use holdfast_net::{SetupError, User, matches_pattern, watch_file};
use serde::Deserialize;
use std::sync::Arc;
use tokio::sync::watch;

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Rules {
    group: Vec<Group>,
    rule: Vec<Rule>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    name: String,
    users: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    Read,
    Write,
}

/// Every name in it is a pattern.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// With neither these nor groups, the rule is for everybody.
    users: Option<Vec<String>>,
    groups: Option<Vec<String>>,
    #[serde(default)]
    catalog: Name,
    #[serde(default)]
    schema: Name,
    #[serde(default)]
    table: Name,
    allow: Vec<Right>,
    only_columns: Option<Vec<Name>>,
    #[serde(default)]
    hidden_columns: Vec<Name>,
    #[serde(default)]
    read_only_columns: Vec<Name>,
}

/// A pattern for the names of SQL, in which case does not count.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "String")]
struct Name(String);

impl From<String> for Name {
    fn from(pattern: String) -> Self {
        Self(pattern.to_lowercase())
    }
}

impl Default for Name {
    fn default() -> Self {
        Self("*".into())
    }
}

impl Name {
    fn fits(&self, name: &str) -> bool {
        matches_pattern(&self.0, &name.to_lowercase())
    }

    fn fits_all(&self) -> bool {
        self.0 == "*"
    }
}

/// The rules in force, from now on.
pub fn watch(path: Option<&Path>) -> Result<watch::Receiver<Arc<Rules>>, SetupError> {
    match path {
        Some(path) => {
            watch_file("--access", path, |text| toml::from_str(text).map(Arc::new).map_err(|it| it.to_string()))
        }
        None => {
            let everybody_reads = Rule { allow: vec![Right::Read], ..Rule::default() };
            Ok(watch::channel(Arc::new(Rules { group: Vec::new(), rule: vec![everybody_reads] })).1)
        }
    }
}

impl Rules {
    /// An admin sees everybody's results, so no rule could keep anything from one.
    pub fn of(&self, user: &User) -> Rights {
        if user.admin {
            return Rights(vec![Rule { allow: vec![Right::Read, Right::Write], ..Rule::default() }]);
        }
        let names_user = |patterns: &[String]| patterns.iter().any(|pattern| matches_pattern(pattern, &user.name));
        let own_groups = self.group.iter().filter(|group| names_user(&group.users)).map(|group| &group.name);
        let groups: Vec<_> = own_groups.chain(&user.groups).collect();
        let names_group =
            |patterns: &[String]| patterns.iter().any(|it| groups.iter().any(|name| matches_pattern(it, name)));
        let applies = |rule: &&Rule| match (&rule.users, &rule.groups) {
            (None, None) => true,
            (users, groups) => users.as_deref().is_some_and(names_user) || groups.as_deref().is_some_and(names_group),
        };
        Rights(self.rule.iter().filter(applies).cloned().collect())
    }
}

/// The rules that are for one user, in their order.
pub struct Rights(Vec<Rule>);

impl Rights {
    /// The rule that decides on the table, if it gives this right.
    pub fn on_table(&self, right: Right, name: &TableName) -> Option<&Rule> {
        let fits = |rule: &&Rule| rule.fits_schema(&name.catalog, &name.schema) && rule.table.fits(&name.table);
        self.0.iter().find(fits).filter(|rule| rule.allow.contains(&right))
    }

    /// Whether the first rule for all of the schema lets it be made or dropped.
    pub fn may_write_schema(&self, catalog: &str, schema: &str) -> bool {
        let rule = self.0.iter().find(|rule| rule.fits_schema(catalog, schema) && rule.table.fits_all());
        rule.is_some_and(|rule| rule.allow.contains(&Right::Write))
    }

    pub fn shows_table(&self, name: &TableName) -> bool {
        [Right::Read, Right::Write].into_iter().any(|right| self.on_table(right, name).is_some())
    }

    pub fn shows_schema(&self, catalog: &str, schema: &str) -> bool {
        self.allows_any(|rule| rule.fits_schema(catalog, schema), |rule| rule.table.fits_all())
    }

    pub fn shows_catalog(&self, catalog: &str) -> bool {
        self.allows_any(|rule| rule.catalog.fits(catalog), |rule| rule.schema.fits_all() && rule.table.fits_all())
    }

    /// Whether a rule allows something within a place, before one has decided on all of it.
    fn allows_any(&self, is_within: impl Fn(&Rule) -> bool, is_for_all: impl Fn(&Rule) -> bool) -> bool {
        let deciding = self.0.iter().find(|rule| is_within(rule) && (!rule.allow.is_empty() || is_for_all(rule)));
        deciding.is_some_and(|rule| !rule.allow.is_empty())
    }

    /// If so, no other spelling of a table's name can get round a rule.
    pub fn are_the_same_throughout(&self, catalog: &str) -> bool {
        let first = self.0.iter().find(|rule| rule.catalog.fits(catalog));
        first.is_none_or(|rule| rule.schema.fits_all() && rule.table.fits_all())
    }
}

impl Rule {
    fn fits_schema(&self, catalog: &str, schema: &str) -> bool {
        self.catalog.fits(catalog) && self.schema.fits(schema)
    }

    pub fn shows_column(&self, column: &str) -> bool {
        let fits = |patterns: &Vec<Name>| patterns.iter().any(|pattern| pattern.fits(column));
        self.only_columns.as_ref().is_none_or(fits) && !fits(&self.hidden_columns)
    }

    pub fn lets_write_column(&self, column: &str) -> bool {
        self.shows_column(column) && !self.read_only_columns.iter().any(|pattern| pattern.fits(column))
    }

    pub fn shows_all_columns(&self) -> bool {
        self.only_columns.is_none() && self.hidden_columns.is_empty()
    }

    pub fn lets_write_all_columns(&self) -> bool {
        self.shows_all_columns() && self.read_only_columns.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"
        group = [{ name = "finance", users = ["ann", "*@bank"] }]
        rule = [
            { groups = ["finance"], catalog = "lake", schema = "Pay*", allow = ["read", "write"] },
            { catalog = "lake", schema = "pay*", allow = [] },
            { users = [], allow = ["write"] },
            { catalog = "lake", table = "people", allow = ["read"], hidden_columns = ["SSN"] },
        ]
    "#;

    fn rights(user: User) -> Rights {
        toml::from_str::<Rules>(FILE).unwrap().of(&user)
    }

    #[test]
    fn the_first_rule_that_fits_decides_and_none_allows_nothing() {
        let (salaries, people) = (TableName::new("lake", "payroll", "people"), TableName::new("lake", "hr", "people"));
        let by_token = User { groups: vec!["finance".into()], ..User::named("cat") };
        for user in [User::named("ann"), User::named("dan@bank"), by_token] {
            assert!(rights(user).on_table(Right::Write, &salaries).is_some());
        }
        let bob = rights(User::named("bob"));
        assert!(!bob.shows_table(&salaries) && !bob.shows_table(&TableName::new("lake", "hr", "other")));
        assert!(bob.on_table(Right::Write, &people).is_none() && !bob.may_write_schema("lake", "hr"));
        let rule = bob.on_table(Right::Read, &people).unwrap();
        assert!(rule.shows_column("name") && !rule.shows_column("Ssn"));
    }

    #[test]
    fn a_place_is_listed_only_if_something_in_it_may_be_allowed() {
        let bob = rights(User::named("bob"));
        assert!(bob.shows_catalog("lake") && bob.shows_schema("lake", "hr"));
        assert!(!bob.shows_catalog("other") && !bob.shows_schema("lake", "payroll"));
    }

    #[test]
    fn a_slip_is_refused() {
        for slip in ["[[rule]]", "rule = [{ allow = ['select'] }]", "rule = [{ allow = [], user = ['ann'] }]"] {
            assert!(toml::from_str::<Rules>(slip).is_err(), "{slip}");
        }
    }
}
