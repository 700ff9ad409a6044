//! What a statement has learnt of its tables' other and former names, and the verdict by all of them.

use datafusion::catalog::TableProvider;
use holdfast_catalog::{Alias, Found, Matters, TableName};
use holdfast_protocol::QueryError;

use super::VisibleTables;
use crate::access::bindings::{Bindings, Past, Source};
use crate::access::rules::{Right, Rights, Verdict};

pub(super) struct Sighting {
    pub past: Past,
    pub found: Found,
    /// Of the other tables that have its files.
    pub of_aliases: Vec<(TableName, Past)>,
}

impl VisibleTables<'_> {
    /// Those that are known so far.
    fn aliases_of(&self, name: &TableName) -> Vec<Alias> {
        let mut aliases = self.node.catalogs.twins(name);
        aliases.extend(self.aliases.lock().get(name).into_iter().flatten().cloned());
        aliases
    }

    pub(super) fn add_aliases(&self, name: &TableName, aliases: Vec<Alias>) {
        self.aliases.lock().entry(name.clone()).or_default().extend(aliases);
    }

    pub(super) fn on_table(&self, right: Right, name: &TableName) -> Option<Verdict<'_>> {
        self.verdict(&self.rights, right, name)
    }

    /// By all the names that the table is known to have or to have had, if it gives this right.
    pub(super) fn verdict<'r>(&self, rights: &'r Rights, right: Right, name: &TableName) -> Option<Verdict<'r>> {
        let mut verdict = rights.on_table(right, name, &self.aliases_of(name))?;
        for source in self.sources.lock().get(name).into_iter().flatten() {
            verdict = rights.with_source(verdict, name, source);
        }
        for sighting in self.sightings.lock().get(name).into_iter().flatten() {
            verdict = rights.with_former_names(verdict, name, &sighting.past);
            for (alias, past) in &sighting.of_aliases {
                verdict = rights.with_former_names(verdict, alias, past);
            }
        }
        verdict.allows(right).then_some(verdict)
    }

    pub(super) fn bindings(&self) -> Bindings<'_> {
        Bindings { node: self.node, rules: &self.rules }
    }

    fn other_names(&self, name: &TableName) -> Vec<TableName> {
        self.aliases_of(name).into_iter().map(|alias| alias.name).collect()
    }

    /// Those, and the present and former names of its sources.
    pub(super) fn names_of_its_files(&self, name: &TableName) -> Vec<TableName> {
        let mut names = self.other_names(name);
        for Source { names: present, past } in self.sources.lock().get(name).into_iter().flatten() {
            names.extend(present.iter().chain(past.former_names.iter().map(|it| &it.name)).cloned());
        }
        names
    }

    pub(super) async fn add_sighting(&self, name: &TableName, past: Past, found: Found) -> Result<(), QueryError> {
        let (twins, mut of_aliases) = (self.bindings().with_twins(name.clone()), Vec::new());
        for alias in self.other_names(name).into_iter().filter(|it| !it.table.is_empty() && !twins.contains(it)) {
            let past = self.bindings().of_alias(&alias).await?;
            of_aliases.push((alias, past));
        }
        for loss in self.rights.losses(name, &past) {
            tracing::warn!(table = %name, user = self.name, loss, "an access rule has followed a change of names");
        }
        self.sightings.lock().entry(name.clone()).or_default().push(Sighting { past, found, of_aliases });
        for right in [Right::Read, Right::Write, Right::Update] {
            let Some(verdict) = self.on_table(right, name) else { continue };
            for Sighting { past, .. } in &self.sightings.lock()[name] {
                let columns = verdict.withheld_by_former_names(right, past).into_iter();
                self.withheld.lock().extend(columns.map(|(column, _)| (name.clone(), column.clone(), right)));
            }
        }
        Ok(())
    }

    pub(super) async fn add_tables_with_its_files(
        &self,
        name: &TableName,
        pinned: Option<&dyn TableProvider>,
        found: &Found,
        matters: Matters<'_>,
    ) -> Result<(), QueryError> {
        let (aliases, sources) = self.bindings().sharing_files(name, pinned, found, matters).await?;
        self.add_aliases(name, aliases);
        for (other, _) in sources.iter().flat_map(|source| self.rights.of_source(name, source)) {
            let remedy = format!("add renamed_from = ['{}.{}'] to its own rule", other.schema, other.table);
            let loss = format!("it is under the rule for {other}; to end that, {remedy}");
            tracing::warn!(table = %name, user = self.name, loss, "an access rule has followed a table's files");
        }
        self.sources.lock().entry(name.clone()).or_default().extend(sources);
        Ok(())
    }

    pub(super) fn is_withheld(&self, table: &TableName, column: &str, right: Right) -> bool {
        let withheld = self.withheld.lock();
        !withheld.is_empty() && withheld.contains(&(table.clone(), column.to_lowercase(), right))
    }
}
