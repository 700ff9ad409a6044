//! Tells a table's second names from those that it has left, and passes the latter on to its rebuilds.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::Duration;

use holdfast_catalog::Found;
use itertools::Itertools;
use moka::sync::Cache;
use tokio::time::timeout;

use super::{Binding, Bindings};

/// Of the earlier names that the same rules fit. Otherwise each rebuild could add one.
const MOST_NAMES_ALIKE: usize = 4;
/// A name whose catalog does not answer in this time is taken for a former one, until it does.
const PATIENCE_WITH_OTHER_NAMES: Duration = Duration::from_secs(5);
const SPARE_A_HANGING_CATALOG: Duration = Duration::from_secs(60);

impl Bindings<'_> {
    /// `None` if its catalog does not say.
    async fn still_has_its_name(self, binding: &Binding) -> Option<bool> {
        static HANGING: LazyLock<Cache<String, ()>> =
            LazyLock::new(|| Cache::builder().time_to_live(SPARE_A_HANGING_CATALOG).build());
        let ([name, schema, table], mut found) = (&binding.name, Found::default());
        let Some(catalog) = self.node.catalogs.get(name) else { return Some(false) };
        if HANGING.contains_key(name) {
            return None;
        }
        let described = timeout(PATIENCE_WITH_OTHER_NAMES, catalog.describe(schema, table, &mut found)).await;
        match described.inspect_err(|_| HANGING.insert(name.clone(), ())).ok()? {
            Ok(Some(_)) => Some(found.lasting_id().await.as_ref() == Some(&binding.table)),
            Err(error) if error.code.retryable() => None,
            Ok(None) | Err(_) => Some(false),
        }
    }

    /// Finds out which of the table's other names are second ones, and which it has left.
    pub(super) async fn sort_names(self, binding: &mut Binding, others: &[Binding]) {
        for other in others {
            if binding.is_beside(other) || binding.is_renamed_from_or_to(other) {
                continue;
            }
            match self.still_has_its_name(other).await {
                Some(false) => binding.left.push(other.name.clone()),
                Some(true) if self.still_has_its_name(binding).await == Some(true) => {
                    binding.beside.push(other.name.clone());
                }
                Some(true) | None => {}
            }
        }
    }

    pub(super) fn note_earlier_names(self, binding: &mut Binding, others: &[Binding], catalog: &str) {
        let of_others = others.iter().flat_map(|other| other.came_from.iter().chain([&other.name]));
        let of_others = of_others.filter(|name| !others.iter().any(|it| it.name == **name && binding.is_beside(it)));
        let of_others = of_others.cloned().collect_vec();
        let mut counts = HashMap::new();
        let has_room = |former: &[String; 3]| {
            let count = counts.entry(self.rules.fitting(&self.as_named_now(former, catalog)));
            *count.and_modify(|count| *count += 1).or_insert(1) <= MOST_NAMES_ALIKE
        };
        let came_from = binding.came_from.drain(..).chain(of_others).filter(|it| *it != binding.name);
        binding.came_from = came_from.unique().filter(has_room).collect();
    }
}
