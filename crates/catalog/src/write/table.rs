//! A table's next metadata: what it has now, and one more snapshot.

use std::borrow::Cow;
use std::collections::HashMap;

use holdfast_plan::write::WrittenFile;
use holdfast_tables::error::{Result, decoding, internal};
use holdfast_tables::storage::Storage;
use iceberg::spec::{
    FormatVersion, MAIN_BRANCH, ManifestFile, ManifestList, Operation, Schema, Snapshot, SortOrder, Summary,
    TableMetadata, TableMetadataBuildResult, TableMetadataBuilder, UnboundPartitionField, UnboundPartitionSpec,
};
use itertools::Itertools;

use super::manifests::{self, ListHeader};
use super::{Base, Commit, Files, TableWrite};

/// The tokens of the latest writes. A snapshot can be expired by anybody, at any moment, and this outlives it.
const TOKENS: &str = "holdfast.latest-writes";
const TOKENS_KEPT: usize = 64;
const TOKEN_DIGITS_KEPT: usize = 16;

/// Lasts for all the rounds of one try, of which there are several if other writers commit in between.
pub(crate) struct TableCommitter<'a> {
    storage: Files<'a>,
    commit: &'a Commit<'a>,
    write: &'a TableWrite,
    /// With the id of the partition spec and the format that they were written for.
    manifests: Option<((i32, FormatVersion), Vec<ManifestFile>)>,
    /// The manifest list of each round.
    lists: Vec<String>,
}

pub(super) fn reshape(
    table: TableMetadataBuilder,
    schema: Schema,
    spec: UnboundPartitionSpec,
    properties: HashMap<String, String>,
) -> iceberg::Result<TableMetadataBuilder> {
    let table = table.add_current_schema(schema)?.add_default_partition_spec(spec)?;
    table.add_sort_order(SortOrder::unsorted_order())?.set_default_sort_order(0)?.set_properties(properties)
}

/// For trying a change out. Without a new snapshot the library stamps it by this machine's clock, and then refuses it
/// if the table's logs are ahead of that, as they are after a writer whose clock is fast.
pub(super) fn without_logs(table: &TableMetadata) -> Result<TableMetadata> {
    let mut json = serde_json::to_value(table).map_err(internal)?;
    for log in ["snapshot-log", "metadata-log"] {
        json[log] = serde_json::json!([]);
    }
    serde_json::from_value(json).map_err(internal)
}

impl<'a> TableCommitter<'a> {
    pub fn new(storage: &'a Storage, commit: &'a Commit<'a>, write: &'a TableWrite) -> Self {
        Self {
            storage: Files { storage, grant: write.grant.as_ref() },
            commit,
            write,
            manifests: None,
            lists: Vec::new(),
        }
    }

    fn short_token(&self) -> &str {
        &self.commit.intent.token[..TOKEN_DIGITS_KEPT]
    }

    /// The same in every try, so that a catalog would refuse a second snapshot even if we offered it.
    fn snapshot_id(&self) -> i64 {
        (u64::from_str_radix(self.short_token(), 16).unwrap_or_default() >> 1) as i64
    }

    pub fn is_in(&self, table: &TableMetadata) -> bool {
        table.snapshot_by_id(self.snapshot_id()).is_some()
            || table.properties().get(TOKENS).is_some_and(|tokens| tokens.contains(self.short_token()))
    }

    /// Writes the manifests that it names. `current` is the table that the write means, or the staged one.
    pub async fn next(&mut self, current: &TableMetadata, at: Option<String>) -> Result<TableMetadataBuildResult> {
        let files = self.commit.files.clone()?;
        self.check_fit(current)?;
        let refused = |error: iceberg::Error| self.commit.intent.conflict(&format!("changed ({})", error.message()));
        let shaped = match self.write.base {
            Base::Replace { .. } => {
                let trial = self.shaped(&without_logs(current)?, None).and_then(TableMetadataBuilder::build);
                Cow::Owned(trial.map_err(refused)?.metadata)
            }
            Base::New(_) | Base::Append => Cow::Borrowed(current),
        };
        let parent = current.current_snapshot().filter(|_| matches!(self.write.base, Base::Append));

        let mut listed = self.manifests(&shaped, &files).await?;
        if let Some(parent) = parent {
            let bytes = self.storage.read(parent.manifest_list()).await?;
            let parse = || ManifestList::parse_with_version(&bytes, current.format_version());
            listed.extend(decoding(parent.manifest_list(), parse)?.consume_entries());
        }
        let header = ListHeader {
            format_version: current.format_version(),
            snapshot_id: self.snapshot_id(),
            parent: parent.map(|parent| parent.snapshot_id()),
            sequence_number: current.next_sequence_number(),
            first_row_id: current.next_row_id(),
        };
        let list = manifests::path(&shaped, &format!("snap-{}", header.snapshot_id))?;
        self.lists.push(list.clone());
        let next_row_id = manifests::write_list(self.storage, &list, header, listed).await?;

        let snapshot = Snapshot::builder()
            .with_snapshot_id(header.snapshot_id)
            .with_parent_snapshot_id(header.parent)
            .with_sequence_number(header.sequence_number)
            // Time travel needs a table's times to rise, whatever the clocks of its writers say.
            .with_timestamp_ms(chrono::Utc::now().timestamp_millis().max(current.last_updated_ms() + 1))
            .with_manifest_list(list)
            .with_summary(self.summary(&files, parent.map(|parent| parent.summary())))
            .with_schema_id(shaped.current_schema_id());
        let snapshot = match next_row_id {
            Some(next) => snapshot.with_row_range(header.first_row_id, next - header.first_row_id).build(),
            None => snapshot.build(),
        };
        let earlier = current.properties().get(TOKENS).into_iter().flat_map(|tokens| tokens.split(','));
        let tokens = [self.short_token()].into_iter().chain(earlier).take(TOKENS_KEPT).join(",");
        let next = self.shaped(current, at).and_then(|table| {
            table
                .set_branch_snapshot(snapshot, MAIN_BRANCH)?
                .set_properties([(TOKENS.to_owned(), tokens)].into())?
                .build()
        });
        next.map_err(internal)
    }

    /// The files have field ids, which must still mean what they did when the write was planned.
    fn check_fit(&self, current: &TableMetadata) -> Result<()> {
        let (ours, theirs) = (&self.write.schema, current.current_schema());
        let is_there = |id: i32| {
            ours.field_by_id(id)
                .zip(theirs.field_by_id(id))
                .is_some_and(|(ours, theirs)| ours.name == theirs.name && ours.field_type == theirs.field_type)
        };
        let fits = match &self.write.base {
            Base::New(_) => true,
            Base::Append => {
                let is_filled = |id| ours.field_by_id(id).is_some_and(|field| field.required);
                ours.as_struct().fields().iter().all(|field| is_there(field.id))
                    && theirs.as_struct().fields().iter().all(|field| !field.required || is_filled(field.id))
                    && current.partition_spec_by_id(self.write.spec.spec_id()).is_some_and(|it| **it == self.write.spec)
            }
            Base::Replace { last_column_id, .. } => {
                let is_taken = |id: &&i32| (last_column_id + 1..=current.last_column_id()).contains(*id);
                ours.field_id_to_fields().keys().filter(is_taken).all(|id| is_there(*id))
            }
        };
        fits.then_some(()).ok_or_else(|| self.commit.intent.conflict("got other columns"))
    }

    fn shaped(&self, current: &TableMetadata, at: Option<String>) -> iceberg::Result<TableMetadataBuilder> {
        let table = current.clone().into_builder(at);
        let Base::Replace { properties, .. } = &self.write.base else { return Ok(table) };
        let fields = self.write.spec.fields().iter().cloned();
        let unnumbered = fields.map(|field| UnboundPartitionField { field_id: None, ..field.into_unbound() });
        let spec = UnboundPartitionSpec::builder().add_partition_fields(unnumbered)?.build();
        reshape(table, self.write.schema.clone(), spec, properties.clone())
    }

    async fn manifests(&mut self, table: &TableMetadata, files: &[WrittenFile]) -> Result<Vec<ManifestFile>> {
        let spec = match self.write.base {
            Base::Append => &self.write.spec,
            _ => table.default_partition_spec().as_ref(),
        };
        let key = (spec.spec_id(), table.format_version());
        if let Some((_, manifests)) = self.manifests.as_ref().filter(|(made_for, _)| *made_for == key) {
            return Ok(manifests.clone());
        }
        let written =
            manifests::write(self.storage, table, spec, self.snapshot_id(), &self.write.folder, files).await?;
        Ok(self.manifests.insert((key, written)).1.clone())
    }

    /// A total is left out if the parent has none.
    fn summary(&self, files: &[WrittenFile], parent: Option<&Summary>) -> Summary {
        let sum = |of: fn(&WrittenFile) -> u64| files.iter().map(of).sum::<u64>();
        let added = [("data-files", sum(|_| 1)), ("records", sum(|it| it.rows)), ("files-size", sum(|it| it.bytes))];
        let unchanged = ["delete-files", "position-deletes", "equality-deletes"].map(|name| (name, 0));
        let mut properties = HashMap::from([
            ("engine-name".to_owned(), "holdfast".to_owned()),
            ("holdfast.query-id".to_owned(), self.commit.query.to_string()),
            ("changed-partition-count".to_owned(), files.iter().map(|it| &it.partition).unique().count().to_string()),
        ]);
        properties.extend(added.map(|(name, count)| (format!("added-{name}"), count.to_string())));
        for (name, count) in added.into_iter().chain(unchanged) {
            let total = format!("total-{name}");
            let before = parent.map_or(Some(0), |it| it.additional_properties.get(&total)?.parse::<u64>().ok());
            properties.extend(before.map(|before| (total, (before + count).to_string())));
        }
        Summary { operation: Operation::Append, additional_properties: properties }
    }

    /// For when the table is known to have the write, as `table` shows. Removes what the rounds that lost have made.
    pub async fn tidy_up(self, table: &TableMetadata) {
        let Some(winner) = table.snapshot_by_id(self.snapshot_id()).map(|it| it.manifest_list()) else { return };
        let is_ours = self.lists.iter().any(|list| list == winner);
        let manifests = self.manifests.iter().filter(|_| !is_ours).flat_map(|(_, manifests)| manifests);
        let lists = self.lists.iter().filter(|list| *list != winner);
        for file in lists.chain(manifests.map(|manifest| &manifest.manifest_path)).collect_vec() {
            self.storage.remove(file).await;
        }
    }

    /// For when it is certain that the table will never have the write.
    pub async fn withdraw(self) {
        let manifests = self.manifests.iter().flat_map(|(_, manifests)| manifests).map(|it| &it.manifest_path);
        for file in self.lists.iter().chain(manifests).collect_vec() {
            self.storage.remove(file).await;
        }
    }
}
