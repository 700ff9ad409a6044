//! The key of a plan: all that binding and optimizing a read can see, once its tables are pinned.
//!
//! The structs are taken apart without `..`, so a new field does not compile until it has a place in the key.

use holdfast_connector::{SnapshotIdentity, identity_of};
use holdfast_functions::Context;
use holdfast_protocol::{KeyBuilder, ReuseKey};

use crate::bind::{PinnedExpression, PinnedPolicy, PinnedTable, PinnedTables};
use crate::pin::reached;

pub struct PlanKey {
    pub parts: KeyBuilder,
    /// The key means these snapshots only for as long as they are held.
    pub snapshots: Vec<SnapshotIdentity>,
}

impl PlanKey {
    /// `None` if a later query could not tell whether one of the tables has changed.
    pub(crate) fn new(sql: &str, tables: &PinnedTables, context: &Context) -> Option<Self> {
        let Context {
            zone,
            locale,
            clock,
            is_random: _,
            user,
            groups,
            catalog,
            schema,
            view_schema,
            is_tried,
            is_strict,
        } = context;
        let mut parts = KeyBuilder::default()
            .part("text", (sql, is_tried, is_strict))
            .part("schema", (catalog, schema, view_schema))
            .part("time-zone", zone)
            .part("language", &locale.0)
            .part("date", (clock.today(*zone), clock.year_us()))
            .part("user", user)
            .part("groups", groups);
        let mut snapshots = Vec::new();
        for (_, table) in reached(tables) {
            let PinnedTable {
                path,
                provider,
                denied,
                hides_text,
                hides_files,
                is_hidden,
                is_sealed,
                allows_reuse,
                needs_partition_filter,
                expansion,
                policy,
            } = table;
            let rights = (path, denied, hides_text, hides_files, is_hidden, is_sealed, needs_partition_filter);
            parts = parts.part("rights", (rights, allows_reuse, policy.as_ref().map(of_policy)));
            parts = match expansion {
                Some(expansion) => parts.part("view", &expansion.view),
                None => {
                    snapshots.push(identity_of(provider.as_ref())?);
                    parts.part("snapshot", snapshots.last())
                }
            };
        }
        Some(Self { parts, snapshots })
    }
}

/// The tables that its expressions name are among those that the query reaches.
fn of_policy(PinnedPolicy { filters, masks, is_sealed }: &PinnedPolicy) -> ReuseKey {
    let of_expression = |PinnedExpression { text, query: _, context, tables: _ }: &PinnedExpression| {
        KeyBuilder::default().part("text", text).part("user", &context.user).part("groups", &context.groups).build()
    };
    let filters = Vec::from_iter(filters.iter().map(of_expression));
    let masks = Vec::from_iter(masks.iter().map(|(column, mask)| (column, of_expression(mask))));
    KeyBuilder::default().part("rights", (filters, masks, is_sealed)).build()
}
