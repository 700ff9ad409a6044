//! How the rules follow a table or a column to another name. A former name only takes away.

use std::collections::HashSet;
use std::sync::LazyLock;

use holdfast_catalog::{ColumnLineage, Lineage, Shift, TableName};
use holdfast_net::matches_pattern;
use itertools::Itertools;

use super::{Right, Rights, Rule, Rules, Subject, Verdict, fold};
use crate::access::bindings::{FormerName, Grant, Past, Source};

/// dbt builds each model under its name with the first of these added, and sets the last build aside under the second.
const DBT_SUFFIXES: [&str; 2] = ["__dbt_tmp", "__dbt_backup"];

/// Stands for the lack of a rule.
static DENIES_ALL: LazyLock<Rule> = LazyLock::new(Rule::default);

impl Rule {
    fn depends_on_columns(&self) -> bool {
        !Verdict(vec![self]).lets_write_all_columns()
    }

    /// Whether it withholds anything that a change of names within a catalog could give.
    fn restricts_tables(&self) -> bool {
        let allows_all = self.allows(Right::Read) && self.allows(Right::Write);
        self.depends_on_columns() || !(allows_all || self.schema.fits_all() && self.table.fits_all())
    }

    /// Whether this rule, which decides on the former name, still holds under the present one, on which `own` decides.
    /// `model` is the table's name as a model of dbt's, if the former name is one of dbt's temporary ones.
    fn follows(&self, former: &FormerName, model: Option<&TableName>, name: &TableName, own: Option<&Rule>) -> bool {
        if former.is_second {
            return self.restricts_tables() && !self.fits_table(name);
        }
        if self.depends_on_columns() {
            return !model.is_some_and(|model| self.fits_table(model));
        }
        // A rule for a whole schema was not written for one table. It has had its turn if the table is still there, and
        // yields to a rule that names the table, as when `staging.customers` becomes `crm.customers`.
        let is_named = former.name.table == name.table && own.is_some_and(|own| !own.table.fits_all());
        let is_still_there = former.name.schema == name.schema && self.fits_table(name);
        let yields = self.table.fits_all() && (is_still_there || is_named);
        self.restricts_tables() && !(model.is_some() || former.is_inherited || yields)
    }

    fn grant(&self) -> Grant {
        let place = [&self.catalog, &self.schema, &self.table].map(|it| it.0.clone());
        Grant { place, users: self.users.clone(), groups: self.groups.clone() }
    }

    /// Whether it may be the rule that `earlier` tells of, in a new place. `all` are those that it is one of.
    fn is_moved_from(&self, earlier: &Grant, mut all: impl Iterator<Item = Grant>) -> bool {
        let Subject { user, groups } = &*self.subject;
        let names = |patterns: &Option<Vec<String>>, name: &str| {
            patterns.iter().flatten().any(|pattern| matches_pattern(pattern, name))
        };
        // That one allowed this very user. To have some other user in common is not enough.
        let was_for_user = (&earlier.users, &earlier.groups) == (&self.users, &self.groups)
            || earlier.users.is_none() && earlier.groups.is_none()
            || names(&earlier.users, user)
            || groups.iter().flatten().any(|group| names(&earlier.groups, group));
        was_for_user && all.all(|grant| grant.place != earlier.place)
    }

    fn accepts(&self, former: &TableName) -> bool {
        self.renamed_from.iter().any(|pattern| pattern.fits(&format!("{}.{}", former.schema, former.table)))
    }

    /// The former name for which the column is hidden or, for another right than reading, read-only. `is_reused` says
    /// whether its present name was known to the rules before the column had it.
    fn withholds_as<'c>(&self, right: Right, column: &'c ColumnLineage, is_reused: bool) -> Option<&'c String> {
        if self.reused_names().contains(&column.name) {
            return None;
        }
        // Whoever lists a column's new name means to show it, and need not keep the old one in the list.
        let is_listed_anew = !is_reused && self.only_columns.iter().flatten().any(|listed| listed.0 == column.name);
        column.former_names.iter().find(|name| {
            let is_hidden = match is_listed_anew {
                true => self.hidden_columns.iter().any(|pattern| pattern.fits(name)),
                false => !Verdict(vec![self]).shows_column(name),
            };
            is_hidden || right != Right::Read && self.read_only_columns.iter().any(|pattern| pattern.fits(name))
        })
    }
}

impl Rules {
    fn restricting(&self) -> impl Iterator<Item = &Rule> {
        self.rule.iter().filter(|rule| rule.restricts_tables())
    }

    /// If not, no change of names gives anybody anything.
    pub fn restrict_tables(&self) -> bool {
        self.restricting().next().is_some() || self.rule.iter().any(|rule| !rule.schema.fits_all())
    }

    pub fn restrict_within(&self, catalog: &str, schema: Option<&str>) -> bool {
        self.restricting().any(|rule| rule.catalog.fits(catalog) && schema.is_none_or(|it| rule.schema.fits(it)))
    }

    pub fn restrict(&self, name: &TableName) -> bool {
        self.restricting().any(|rule| rule.fits_table(name))
    }

    /// Whether a move to another schema could open a table that no rule names.
    pub fn open_another_schema(&self, name: &TableName) -> bool {
        let opens = |rule: &Rule| !rule.allow.is_empty() && rule.table.fits_all() && !rule.schema.fits(&name.schema);
        self.rule.iter().any(|rule| rule.catalog.fits(&name.catalog) && opens(rule))
    }

    pub fn grants_on(&self, names: &[TableName]) -> Vec<Grant> {
        let allows = |rule: &&Rule| !rule.allow.is_empty() && names.iter().any(|name| rule.fits_table(name));
        self.rule.iter().filter(allows).map(Rule::grant).collect()
    }

    /// The positions of the rules that fit one of the names.
    pub fn fitting(&self, names: &[TableName]) -> Vec<usize> {
        self.rule.iter().positions(|rule| names.iter().any(|name| rule.fits_table(name))).collect()
    }

    /// The positions of the rules that fit one of the names and depend on the table's columns.
    pub fn on_columns_of(&self, names: &[TableName]) -> Vec<usize> {
        let fits = |rule: &Rule| rule.depends_on_columns() && names.iter().any(|name| rule.fits_table(name));
        self.rule.iter().positions(fits).collect()
    }

    /// Whether a table with the names `from` has a filter or a mask, while under `to` the file has neither that nor a denial.
    pub fn leave_bare(&self, from: &[TableName], to: &[TableName]) -> bool {
        let fits = |rule: &Rule, names: &[TableName]| names.iter().any(|name| rule.fits_table(name));
        self.rule.iter().any(|rule| rule.has_policy() && fits(rule, from))
            && !self.rule.iter().any(|rule| (rule.has_policy() || !rule.allows(Right::Read)) && fits(rule, to))
    }

    /// The places of the patterns that fit such a column, and of the words that may mean it in a filter or a mask.
    pub fn concerning(&self, column: &str) -> Vec<usize> {
        let patterns = self.rule.iter().flat_map(|rule| {
            rule.only_columns.iter().flatten().chain(&rule.hidden_columns).chain(&rule.read_only_columns)
        });
        let texts = self
            .rule
            .iter()
            .flat_map(|rule| rule.filter.iter().chain(rule.masks.iter().flat_map(|(masked, sql)| [masked, sql])));
        let words = texts.map(|text| text.to_lowercase().find(column).map_or(0, |at| at + 1));
        patterns.map(|pattern| usize::from(pattern.fits(column))).chain(words).collect()
    }

    /// Gives the columns back those former names that were thinned before a rule withheld them.
    pub fn restore_names(&self, columns: &mut Lineage) {
        let hidden = self.rule.iter().flat_map(|rule| rule.hidden_columns.iter().chain(&rule.read_only_columns));
        let masked = self.rule.iter().flat_map(|rule| rule.masks.keys()).map(|name| fold(name)).collect_vec();
        let patterns = hidden.map(|pattern| &pattern.0).chain(&masked).map(String::as_str).unique().collect_vec();
        columns.restore_names(&patterns, |pattern, name| matches_pattern(pattern, &fold(name)));
    }

    /// The texts of all filters and masks.
    pub fn expressions(&self) -> Vec<&String> {
        self.rule.iter().flat_map(|rule| rule.filter.iter().chain(rule.masks.values())).unique().collect()
    }

    /// The exact names in `only_columns`, whomever the rules are for.
    pub fn listed_columns<'a>(&'a self, name: &'a TableName) -> impl Iterator<Item = &'a str> {
        let patterns =
            self.rule.iter().filter(|it| it.fits_table(name)).flat_map(|it| it.only_columns.iter().flatten());
        patterns.map(|pattern| pattern.0.as_str()).filter(|pattern| !pattern.contains('*'))
    }
}

impl Rights {
    /// Adds the rules for the table's former names to `verdict`, which is on its present ones.
    pub fn with_former_names<'a>(&'a self, verdict: Verdict<'a>, name: &TableName, past: &Past) -> Verdict<'a> {
        let following = past.former_names.iter().flat_map(|former| self.following(former, name, past));
        Verdict(verdict.0.into_iter().chain(following).collect())
    }

    /// Adds the rules for a table that has some of the same files.
    pub fn with_source<'a>(&'a self, verdict: Verdict<'a>, name: &TableName, source: &Source) -> Verdict<'a> {
        Verdict(verdict.0.into_iter().chain(self.of_source(name, source).into_iter().map(|(_, rule)| rule)).collect())
    }

    /// Those rules, each with the name that it is for. They follow the files as they would follow a table to a second
    /// name. But nothing that is written under this one changes the source, so only rules that limit reading count.
    pub fn of_source<'s>(&self, name: &TableName, source: &'s Source) -> Vec<(&'s TableName, &Rule)> {
        let Source { names, past } = source;
        let counts = |former: &&FormerName| names.iter().any(|name| !self.following(former, name, past).is_empty());
        let rules = names.iter().chain(past.former_names.iter().filter(counts).map(|it| &it.name)).flat_map(|other| {
            let (twins, grants) = Default::default();
            let (is_second, is_inherited, is_of_another_schema) = (true, false, false);
            let second =
                FormerName { name: other.clone(), twins, is_inherited, is_second, is_of_another_schema, grants };
            self.following(&second, name, &Past::default()).into_iter().map(move |rule| (other, rule))
        });
        rules.filter(|(_, rule)| !(rule.allows(Right::Read) && rule.hides_nothing())).collect()
    }

    /// For the log: what these rights lack on the table because of its past, and how to give it.
    pub fn losses(&self, name: &TableName, past: &Past) -> Vec<String> {
        let Some(own) = self.verdict(|rule| rule.fits_table(name)) else { return Vec::new() };
        let is_new = |rule: &&Rule| !own.0.iter().any(|own| std::ptr::eq(*own, *rule));
        let former = past.former_names.iter().filter(|former| self.following(former, name, past).iter().any(is_new));
        let of_table = |FormerName { name: former @ TableName { schema, table, .. }, .. }: &FormerName| {
            let remedy = format!("add renamed_from = ['{schema}.{table}'] to the rule for its present name");
            format!("it is under the rule for its former name {former}; to end that, {remedy}")
        };
        let mut losses = former.map(of_table).collect_vec();
        let verdict = self.with_former_names(own, name, past);
        losses.extend(verdict.withheld_by_former_names(Right::Write, past).into_iter().map(|(column, former)| {
            let remedy = format!("if the rule is not meant for it, add '{column}' to reused_names");
            format!("the column '{column}' may have the values of '{former}', and is under the rule for that; {remedy}")
        }));
        losses
    }

    fn following(&self, former: &FormerName, name: &TableName, past: &Past) -> Vec<&Rule> {
        let (mut rules, model) = (Vec::new(), model_of(former, name, past));
        for candidates in &self.0 {
            let deciding = |name| {
                let fitting = candidates.iter().filter(move |it| it.rule.fits_table(name));
                fitting.take_while_inclusive(|it| !it.is_certain).map(|it| &it.rule)
            };
            let own = deciding(name).last();
            let is_accepted = own.is_some() && deciding(name).all(|rule| rule.accepts(&former.name));
            if !is_accepted {
                rules.extend(deciding(&former.name).filter(|rule| rule.follows(former, model, name, own)));
            }
            // What no rule opened, or only one for all schemas, is no more open in a schema that is open as a whole. A rule
            // that names a table is for whichever has that name, as after each swap of a rebuilt one.
            let first_for = |twin| {
                let first = candidates.iter().find(|it| it.is_certain && it.rule.fits_table(twin));
                first.map_or(&*DENIES_ALL, |it| &it.rule)
            };
            // A catalog that shows only one namespace has no spelling of its own for the former name.
            let is_spelled_here = |twin: &TableName| twin.catalog == name.catalog;
            let is_moved = former.is_of_another_schema
                && !former.is_second
                && (is_spelled_here(&former.name) || !former.twins.iter().any(is_spelled_here));
            let opens_schema = own.is_some_and(|rule| {
                let came_along = |earlier| rule.is_moved_from(earlier, candidates.iter().map(|it| it.rule.grant()));
                rule.table.fits_all() && !is_accepted && !former.grants.iter().any(came_along)
            });
            let general = former.twins.iter().map(first_for);
            if is_moved
                && opens_schema
                && model.is_none()
                && !former.is_inherited
                && general.clone().all(|rule| !rule.restricts_tables())
            {
                let takes = |rule: &&Rule| own.is_some_and(|own| own.allow.iter().any(|right| !rule.allows(*right)));
                rules.extend(general.max_by_key(|rule| rule.allow.len()).filter(takes));
            }
        }
        rules
    }
}

/// The model of dbt's for which `former` is a temporary name, if the table has ever had that model's name.
fn model_of<'a>(former: &FormerName, name: &'a TableName, past: &'a Past) -> Option<&'a TableName> {
    let model = DBT_SUFFIXES.iter().find_map(|suffix| former.name.table.strip_suffix(suffix))?;
    let earlier = past
        .former_names
        .iter()
        .filter(|it| (former.is_inherited || !it.is_inherited) && !it.is_second)
        .map(|it| &it.name);
    std::iter::once(name).chain(earlier).find(|it| it.schema == former.name.schema && it.table == model)
}

impl Verdict<'_> {
    /// The columns that cannot be read, or not be written, because of a former name. Each comes with that name.
    pub fn withheld_by_former_names<'p>(&self, right: Right, past: &'p Past) -> Vec<(&'p String, &'p String)> {
        let renamed = past.columns.columns().filter(|column| !column.former_names.is_empty()).collect_vec();
        if renamed.is_empty() {
            return Vec::new();
        }
        let reused = past.columns.shifts(&[]).into_iter().filter_map(|shift| match shift {
            Shift::Reused(name) => Some(name),
            Shift::Moved(_) | Shift::MovedWithin(_) => None,
        });
        let reused: HashSet<_> = reused.chain(past.vacant_names.iter().map(String::as_str)).collect();
        let withheld = |column: &'p ColumnLineage| {
            let is_reused = reused.contains(column.name.as_str());
            Some((&column.name, self.0.iter().find_map(|rule| rule.withholds_as(right, column, is_reused))?))
        };
        renamed.into_iter().filter_map(withheld).collect()
    }

    /// `None` if it hides nothing. Otherwise the names that each rule which does takes to mean what they mean now.
    pub fn reused_names(&self) -> Option<Vec<String>> {
        let of_each = self.0.iter().filter(|rule| !rule.hides_nothing()).map(|rule| rule.reused_names());
        of_each.reduce(|all, own| all.into_iter().filter(|name| own.contains(name)).collect())
    }
}
