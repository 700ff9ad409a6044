//! The access file. As in Trino's, the first rule that fits a user and a table decides, and without one nothing is allowed.

mod renames;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use holdfast_catalog::{Alias, TableName};
use holdfast_net::{SetupError, User, matches_pattern, watch_rights};
use holdfast_sql::{Policy, RuleExpression};
use itertools::Itertools;
use serde::Deserialize;
use std::sync::Arc;
use tokio::sync::watch;

#[derive(Debug, Default, Hash, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Rules {
    group: Vec<Group>,
    rule: Vec<Rule>,
    /// Two texts of the file, if only what both allow is allowed. `rule` then has the rules of both.
    #[serde(skip)]
    texts: Vec<Arc<Rules>>,
}

#[derive(Debug, Hash, Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    name: String,
    users: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    Read,
    Write,
    Update,
    Delete,
    /// To name a place as the location of the table. In a rule for all tables, also as that of an `UNLOAD`.
    #[serde(rename = "external_location")]
    ExternalLocation,
}

/// Every name in it is a pattern.
#[derive(Clone, Debug, Default, Hash, Deserialize)]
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
    /// A condition in SQL. It is parsed only when a query needs it: a file that is wrong is ignored, so a slip that made
    /// the file wrong would leave the rows open.
    filter: Option<String>,
    /// Expressions in SQL, likewise, by the exact names of their columns.
    #[serde(default)]
    masks: BTreeMap<String, String>,
    /// Whether no condition of the reader's may prune the files beneath the filter, or beneath a view of the table. That
    /// keeps a query's time and shape from telling of hidden rows. It is off by default, since each query then scans all
    /// that its reader may see. Turn it on where a range of values is itself a secret.
    /// See journal/bugs/security-pruning-shows-in-metrics.md.
    #[serde(default)]
    sealed: bool,
    /// Whether work may be reused beneath its filter, its masks or its view, and shared with other users although it hides
    /// something. That makes a viewer's repeated tile several times cheaper. It is off by default, since a quick answer tells
    /// that no hidden row has changed. Turn it on where that is no secret. See journal/reuse-beneath-filters.md.
    #[serde(default)]
    reuse: bool,
    /// The names of columns that mean what they mean now, although they may have passed from one column to another.
    #[serde(default)]
    reused_names: Vec<String>,
    /// The former names, as `schema.table`, whose rules do not follow a table that is now under this one.
    #[serde(default)]
    renamed_from: Vec<Name>,
    /// Whom the rule is being applied to.
    #[serde(skip)]
    subject: Arc<Subject>,
}

#[derive(Debug, Default, Hash)]
struct Subject {
    user: String,
    groups: Option<Vec<String>>,
}

impl Rule {
    fn has_policy(&self) -> bool {
        self.filter.is_some() || !self.masks.is_empty()
    }

    fn hides_nothing(&self) -> bool {
        self.only_columns.is_none() && self.hidden_columns.is_empty() && !self.has_policy()
    }

    fn withholds(&self, column: &str) -> bool {
        !Verdict(vec![self]).shows_column(column) || self.masks.keys().any(|masked| masked.to_lowercase() == column)
    }

    fn expression(&self, sql: &str, withheld: Vec<String>) -> RuleExpression {
        let Subject { user, groups } = &*self.subject;
        RuleExpression { sql: sql.to_owned(), user: user.clone(), groups: groups.clone(), withheld }
    }

    fn reused_names(&self) -> Vec<String> {
        self.reused_names.iter().map(|name| name.to_lowercase()).collect()
    }

    fn names_group(&self, group: &str) -> bool {
        self.groups.iter().flatten().any(|pattern| matches_pattern(pattern, group))
    }
}

/// A pattern for the names of SQL, in which case does not count.
#[derive(Clone, Debug, Hash, Deserialize)]
#[serde(from = "String")]
struct Name(String);

impl From<String> for Name {
    fn from(pattern: String) -> Self {
        Self(fold(&pattern))
    }
}

/// One character at a time, since the small form of a sigma depends on what follows it, and a star hides that.
fn fold(name: &str) -> String {
    name.chars().flat_map(char::to_lowercase).map(|letter| if letter == 'ς' { 'σ' } else { letter }).collect()
}

impl Default for Name {
    fn default() -> Self {
        Self("*".into())
    }
}

impl Name {
    fn fits(&self, name: &str) -> bool {
        matches_pattern(&self.0, &fold(name))
    }

    fn fits_all(&self) -> bool {
        self.0 == "*"
    }
}

/// The rules in force, from now on.
pub fn watch(path: Option<&Path>) -> Result<watch::Receiver<Arc<Rules>>, SetupError> {
    match path {
        Some(path) => {
            let parse = |text: &str| toml::from_str(text).map(Arc::new).map_err(|it| it.to_string());
            watch_rights("--access", path, parse, |old, new| Some(Arc::new(Rules::intersection(old, new))))
        }
        None => {
            let everybody_reads = Rule { allow: vec![Right::Read], ..Rule::default() };
            Ok(watch::channel(Arc::new(Rules { rule: vec![everybody_reads], ..Rules::default() })).1)
        }
    }
}

impl Rules {
    fn intersection(old: Arc<Self>, new: Arc<Self>) -> Self {
        Self { group: Vec::new(), rule: [&old.rule[..], &new.rule].concat(), texts: vec![old, new] }
    }

    /// The same on each node of this build that has the same rules.
    pub fn digest(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(self)
    }

    pub fn name_group(&self, group: &str) -> bool {
        self.rule.iter().any(|rule| rule.names_group(group))
    }

    /// Whether a member may be able to read less than somebody who is none.
    pub fn restrict_group(&self, group: &str) -> bool {
        let reads_all = |rule: &Rule| rule.allow.contains(&Right::Read) && rule.hides_nothing();
        self.rule.iter().any(|rule| rule.names_group(group) && !reads_all(rule))
    }

    /// The groups that this file puts a user in.
    pub fn groups_of(&self, user: &str) -> Vec<&String> {
        if let [old, new] = &self.texts[..] {
            return old.groups_of(user).into_iter().filter(|group| new.groups_of(user).contains(group)).collect();
        }
        let has_user = |group: &&Group| group.users.iter().any(|pattern| matches_pattern(pattern, user));
        self.group.iter().filter(has_user).map(|group| &group.name).collect()
    }

    /// Those of this file and of the user's token, in order. `None` if the token's are not known: the file's alone would let
    /// a member of one of the provider's groups shed a mask by going through a service.
    pub fn all_groups_of(&self, user: &User) -> Option<Vec<String>> {
        Some(self.groups_of(&user.name).into_iter().chain(user.groups.as_ref()?).cloned().sorted().dedup().collect())
    }

    /// An admin sees everybody's results, so no rule could keep anything from one.
    pub fn of(&self, user: &User) -> Rights {
        if user.admin {
            return Rights::all();
        }
        if let [old, new] = &self.texts[..] {
            return old.of(user).and(new.of(user));
        }
        let subject = Arc::new(Subject { user: user.name.clone(), groups: self.all_groups_of(user) });
        let names_user = |patterns: &[String]| patterns.iter().any(|pattern| matches_pattern(pattern, &user.name));
        let groups: Vec<_> = self.groups_of(&user.name).into_iter().chain(user.groups.iter().flatten()).collect();
        let names_group =
            |patterns: &[String]| patterns.iter().any(|it| groups.iter().any(|name| matches_pattern(it, name)));
        let candidate = |rule: &Rule| {
            let is_certain = match (&rule.users, &rule.groups) {
                (None, None) => true,
                (users, groups) => {
                    users.as_deref().is_some_and(names_user) || groups.as_deref().is_some_and(names_group)
                }
            };
            let is_possible = user.groups.is_none() && rule.groups.as_ref().is_some_and(|groups| !groups.is_empty());
            (is_certain || is_possible)
                .then(|| Candidate { rule: Rule { subject: subject.clone(), ..rule.clone() }, is_certain })
        };
        Rights(vec![self.rule.iter().filter_map(candidate).collect()])
    }
}

/// What each of some users may do: for each, the rules that may be for that user, in their order.
pub struct Rights(Vec<Vec<Candidate>>);

/// A rule for a group may be for a user whose groups are not known. It then takes away, but does not give.
struct Candidate {
    rule: Rule,
    is_certain: bool,
}

/// All the rules that may decide on something. It is allowed as far as each of them allows it.
pub struct Verdict<'a>(Vec<&'a Rule>);

impl Rights {
    pub fn all() -> Self {
        let allow = vec![Right::Read, Right::Write, Right::ExternalLocation];
        let rule = Rule { allow, reuse: true, ..Rule::default() };
        Self(vec![vec![Candidate { rule, is_certain: true }]])
    }

    /// What both allow.
    pub fn and(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    /// `None` if it may be that no rule fits.
    fn verdict(&self, fits: impl Fn(&Rule) -> bool) -> Option<Verdict<'_>> {
        let mut rules = Vec::new();
        for candidates in &self.0 {
            let last = candidates.iter().position(|it| it.is_certain && fits(&it.rule))?;
            rules.extend(candidates[..=last].iter().map(|it| &it.rule).filter(|rule| fits(rule)));
        }
        Some(Verdict(rules))
    }

    /// On something that has several names.
    fn joint_verdict(
        &self,
        name: &TableName,
        aliases: &[Alias],
        fits: impl Fn(&Rule, &TableName) -> bool,
    ) -> Option<Verdict<'_>> {
        let Verdict(mut rules) = self.verdict(|rule| fits(rule, name))?;
        for alias in aliases {
            rules.extend(self.verdict_on_alias(name, alias, &fits)?.0);
        }
        Some(Verdict(rules))
    }

    /// The target of a link needs a right of its own. Any other alias only takes away, by a rule that does not fit `name`
    /// too: such a one has had its turn already.
    fn verdict_on_alias(
        &self,
        name: &TableName,
        alias: &Alias,
        fits: impl Fn(&Rule, &TableName) -> bool,
    ) -> Option<Verdict<'_>> {
        let has_schema = !alias.name.schema.is_empty();
        let may_fit = |rule: &Rule| match alias.is_any() {
            true if has_schema => rule.fits_schema(&alias.name.catalog, &alias.name.schema),
            true => rule.catalog.fits(&alias.name.catalog),
            false => fits(rule, &alias.name),
        };
        let is_last = |Candidate { rule, is_certain }: &Candidate| {
            *is_certain && (!alias.is_any() || (has_schema || rule.schema.fits_all()) && rule.table.fits_all())
        };
        let mut rules = Vec::new();
        for candidates in &self.0 {
            let fitting = candidates.iter().filter(|it| may_fit(&it.rule));
            if alias.is_target && !fitting.clone().any(is_last) {
                return None;
            }
            let deciding = fitting.take_while_inclusive(|it| !is_last(it)).map(|it| &it.rule);
            rules.extend(deciding.filter(|rule| alias.is_target || !fits(rule, name)));
        }
        Some(Verdict(rules))
    }

    /// Whether the alias would take anything from this right, or from the reading that a write may need.
    pub fn may_lose(&self, right: Right, name: &TableName, alias: &Alias) -> bool {
        !self.verdict_on_alias(name, alias, Rule::fits_table).is_some_and(|it| {
            let reads = it.allows(Right::Read) && it.hides_nothing();
            reads && (right == Right::Read || it.allows(right) && it.lets_write_all_columns())
        })
    }

    /// The verdict on the table, if it gives this right.
    pub fn on_table(&self, right: Right, name: &TableName, aliases: &[Alias]) -> Option<Verdict<'_>> {
        self.joint_verdict(name, aliases, Rule::fits_table).filter(|verdict| verdict.allows(right))
    }

    /// Whether a rule that may decide on the table is sealed, whether or not it allows anything.
    pub fn seal(&self, name: &TableName) -> bool {
        self.0.iter().any(|candidates| {
            let fitting = candidates.iter().filter(|it| it.rule.fits_table(name));
            fitting.take_while_inclusive(|it| !it.is_certain).any(|it| it.rule.sealed)
        })
    }

    /// Whether the first rule for all of the schema lets it be made or dropped.
    pub fn may_write_schema(&self, name: &TableName, aliases: &[Alias]) -> bool {
        let fits = |rule: &Rule, it: &TableName| rule.fits_schema(&it.catalog, &it.schema) && rule.table.fits_all();
        self.joint_verdict(name, aliases, fits).is_some_and(|verdict| verdict.allows(Right::Write))
    }

    /// Whether the first rule for all tables lets places be named. A right to declare some tables is none to write files.
    pub fn may_unload(&self) -> bool {
        let fits = |rule: &Rule| [&rule.catalog, &rule.schema, &rule.table].into_iter().all(Name::fits_all);
        self.verdict(fits).is_some_and(|verdict| verdict.allows(Right::ExternalLocation))
    }

    pub fn shows_table(&self, name: &TableName, aliases: &[Alias]) -> bool {
        [Right::Read, Right::Write].into_iter().any(|right| self.on_table(right, name, aliases).is_some())
    }

    pub fn shows_schema(&self, catalog: &str, schema: &str) -> bool {
        self.allows_any(|rule| rule.fits_schema(catalog, schema), |rule| rule.table.fits_all())
    }

    /// Whether the rules for a twin of the schema take all from each of its tables.
    pub fn closes_schema(&self, own: &TableName, twin: &TableName) -> bool {
        let fits = |rule: &Rule, name: &TableName| rule.fits_schema(&name.catalog, &name.schema);
        self.0.iter().any(|candidates| {
            let first = candidates.iter().find(|it| it.is_certain && fits(&it.rule, twin));
            first.is_some_and(|it| it.rule.allow.is_empty() && it.rule.table.fits_all() && !fits(&it.rule, own))
        })
    }

    pub fn shows_catalog(&self, catalog: &str) -> bool {
        self.allows_any(|rule| rule.catalog.fits(catalog), |rule| rule.schema.fits_all() && rule.table.fits_all())
    }

    /// Whether a rule allows something within a place, before one has decided on all of it.
    fn allows_any(&self, is_within: impl Fn(&Rule) -> bool, is_for_all: impl Fn(&Rule) -> bool) -> bool {
        let decides = |Candidate { rule, is_certain }: &&Candidate| {
            is_within(rule) && if rule.allow.is_empty() { is_for_all(rule) } else { *is_certain }
        };
        self.0.iter().all(|candidates| candidates.iter().find(decides).is_some_and(|it| !it.rule.allow.is_empty()))
    }

    /// If so, no other spelling of a table's name can get round a rule.
    pub fn are_the_same_throughout(&self, catalog: &str) -> bool {
        let verdict = self.verdict(|rule| rule.catalog.fits(catalog));
        verdict.is_none_or(|Verdict(rules)| rules.iter().all(|rule| rule.schema.fits_all() && rule.table.fits_all()))
    }
}

impl Rule {
    /// Whoever may replace a table can give it any rows, and so may update and delete too. Nobody else may unless the
    /// rule says so. Under a filter or a mask nobody changes anything, since a change could reach what is hidden.
    fn allows(&self, right: Right) -> bool {
        if self.has_policy() && right != Right::Read {
            return false;
        }
        let may_replace = || {
            [Right::Read, Right::Write].iter().all(|it| self.allow.contains(it))
                && Verdict(vec![self]).lets_write_all_columns()
        };
        self.allow.contains(&right) || matches!(right, Right::Update | Right::Delete) && may_replace()
    }

    fn fits_table(&self, name: &TableName) -> bool {
        self.fits_schema(&name.catalog, &name.schema) && self.table.fits(&name.table)
    }

    fn fits_schema(&self, catalog: &str, schema: &str) -> bool {
        self.catalog.fits(catalog) && self.schema.fits(schema)
    }
}

impl Verdict<'_> {
    pub fn allows(&self, right: Right) -> bool {
        self.0.iter().all(|rule| rule.allows(right))
    }

    pub fn shows_column(&self, column: &str) -> bool {
        let fits = |patterns: &Vec<Name>| patterns.iter().any(|pattern| pattern.fits(column));
        self.0.iter().all(|rule| rule.only_columns.as_ref().is_none_or(fits) && !fits(&rule.hidden_columns))
    }

    pub fn lets_write_column(&self, column: &str) -> bool {
        let mut read_only = self.0.iter().flat_map(|rule| &rule.read_only_columns);
        self.shows_column(column) && !read_only.any(|pattern| pattern.fits(column))
    }

    pub fn hides_nothing(&self) -> bool {
        self.0.iter().all(|rule| rule.hides_nothing())
    }

    pub fn allows_reuse(&self) -> bool {
        self.0.iter().all(|rule| rule.reuse)
    }

    /// The filters and masks of all the rules, for a table with these columns. It shows no more than any one of them
    /// does, so a column for which they have different masks is NULL.
    pub fn policy(&self, columns: &[String]) -> Option<Policy> {
        let mut policy = Policy::default();
        for rule in &self.0 {
            let filter = rule.filter.as_ref().map(|sql| rule.expression(sql, Vec::new()));
            policy.filters.extend(filter.filter(|filter| !policy.filters.contains(filter)));
            for (column, sql) in &rule.masks {
                let others = || self.0.iter().filter(|other| other.masks.get(column) != Some(sql));
                let withheld = columns.iter().filter(|column| others().any(|other| other.withholds(column)));
                let mask = rule.expression(sql, withheld.cloned().collect());
                let first = policy.masks.entry(column.to_lowercase()).or_insert_with(|| mask.clone());
                if *first != mask {
                    "NULL".clone_into(&mut first.sql);
                }
            }
        }
        self.0.iter().any(|rule| rule.has_policy()).then_some(policy)
    }

    pub fn lets_write_all_columns(&self) -> bool {
        self.hides_nothing() && self.0.iter().all(|rule| rule.read_only_columns.is_empty())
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
        let by_token = User { groups: Some(vec!["finance".into()]), ..User::named("cat") };
        for user in [User::named("ann"), User::named("dan@bank"), by_token] {
            assert!(rights(user).on_table(Right::Write, &salaries, &[]).is_some());
        }
        let bob = rights(User::named("bob"));
        assert!(!bob.shows_table(&salaries, &[]) && !bob.shows_table(&TableName::new("lake", "hr", "other"), &[]));
        assert!(bob.on_table(Right::Write, &people, &[]).is_none() && !bob.may_write_schema(&people, &[]));
        let rule = bob.on_table(Right::Read, &people, &[]).unwrap();
        assert!(rule.shows_column("name") && !rule.shows_column("Ssn"));
    }

    #[test]
    fn a_place_is_listed_only_if_something_in_it_may_be_allowed() {
        let bob = rights(User::named("bob"));
        assert!(bob.shows_catalog("lake") && bob.shows_schema("lake", "hr"));
        assert!(!bob.shows_catalog("other") && !bob.shows_schema("lake", "payroll"));
    }

    #[test]
    fn a_pattern_fits_whatever_follows_its_sigma() {
        for (pattern, name) in [("ΜΙΣΘΟΣ*", "μισθοσβ"), ("ΜΙΣΘΟΣ*", "μισθος"), ("μισθος*", "ΜΙΣΘΟΣΒ"), ("*Σ", "μισθος")]
        {
            assert!(Name::from(pattern.to_owned()).fits(name), "{pattern} {name}");
        }
    }

    #[test]
    fn groups_that_are_not_known_take_away_and_give_nothing() {
        let rules: Rules = toml::from_str(
            r#"rule = [
                { groups = ["guests"], table = "pay", allow = [] },
                { groups = ["guests"], table = "people", allow = ["read"], hidden_columns = ["ssn"] },
                { groups = ["staff"], schema = "staff", allow = ["read"] },
                { schema = "open", allow = ["read", "write"] },
            ]"#,
        )
        .unwrap();
        let absent = rules.of(&User { groups: None, ..User::named("cat") });
        let on = |right, schema, table| absent.on_table(right, &TableName::new("lake", schema, table), &[]);
        assert!(on(Right::Read, "open", "pay").is_none() && on(Right::Read, "staff", "rota").is_none());
        assert!(on(Right::Write, "open", "people").is_none() && on(Right::Write, "open", "rota").is_some());
        let people = on(Right::Read, "open", "people").unwrap();
        assert!(people.shows_column("name") && !people.shows_column("ssn"));
        assert!(absent.shows_schema("lake", "open") && !absent.shows_schema("lake", "staff"));
    }

    #[test]
    fn a_former_name_is_accepted_only_if_each_rule_that_may_decide_accepts_it() {
        use crate::access::bindings::{FormerName, Past};
        let rules: Rules = toml::from_str(
            r#"rule = [
                { schema = "hr", allow = [] },
                { groups = ["guests"], schema = "pub", allow = ["read"] },
                { schema = "pub", allow = ["read"], renamed_from = ["hr.*"] },
            ]"#,
        )
        .unwrap();
        let (old, new) = (TableName::new("lake", "hr", "pay"), TableName::new("lake", "pub", "pay"));
        let (twins, grants) = (vec![old.clone()], Vec::new());
        let former =
            FormerName { name: old, twins, is_inherited: false, is_second: false, is_of_another_schema: true, grants };
        let past = Past { former_names: vec![former], ..Past::default() };
        let reads = [Some(Vec::new()), Some(vec!["guests".to_owned()]), None].map(|groups| {
            let rights = rules.of(&User { groups, ..User::named("abe") });
            rights.with_former_names(rights.on_table(Right::Read, &new, &[]).unwrap(), &new, &past).allows(Right::Read)
        });
        assert_eq!(reads, [true, false, false]);
    }

    #[test]
    fn several_rules_show_no_more_than_any_one_of_them() {
        let rules: Rules = toml::from_str(
            r#"rule = [
                { groups = ["eu"], allow = ["read"], filter = "is_eu", masks = { pay = "0", name = "mail" } },
                { allow = ["read", "write"], filter = "is_live", masks = { PAY = "1" }, hidden_columns = ["mail"] },
            ]"#,
        )
        .unwrap();
        let (absent, table) = (rules.of(&User { groups: None, ..User::named("cat") }), TableName::new("a", "b", "c"));
        let columns = ["pay", "name", "mail"].map(String::from);
        let Policy { filters, masks } = absent.on_table(Right::Read, &table, &[]).unwrap().policy(&columns).unwrap();
        assert_eq!(filters.iter().map(|it| &it.sql).collect_vec(), ["is_eu", "is_live"]);
        assert_eq!(masks["pay"].sql, "NULL");
        assert_eq!(masks["name"].withheld, ["pay", "mail"]);
        assert!(
            rules.restrict_group("eu") && rules.of(&User::named("bob")).on_table(Right::Write, &table, &[]).is_none()
        );
    }

    #[test]
    fn a_slip_is_refused() {
        for slip in ["[[rule]]", "rule = [{ allow = ['select'] }]", "rule = [{ allow = [], user = ['ann'] }]"] {
            assert!(toml::from_str::<Rules>(slip).is_err(), "{slip}");
        }
    }
}
