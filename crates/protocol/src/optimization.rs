//! The optimizations that depend on size or act at run time: their names, their switches and their counts.
//!
//! Tests on small tables never reach such an optimization, so a fault in it hides. Each therefore counts when it acts, and a
//! query can run without it. `harness/random_sql/search` compares the two answers, and fails if one never acted.
//!
//! To add one, give it a line in the list below, and end the condition that chooses it with [`Optimization::fires`]. Where
//! it is chosen in one place and takes effect in another, use [`Optimization::is_enabled`] and [`Optimization::record`].
//! These cost a look at a thread-local, so call them for a plan, a batch or a block, and never for a row.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::{ErrorCode, QueryError};

macro_rules! optimizations {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// No answer depends on whether any of these acts.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Optimization {
            $($(#[$doc])* $variant,)*
        }

        impl Optimization {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// As users and the ledger know it.
            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }
        }
    };
}

optimizations! {
    // Rewrites of the logical plan, which count with the query's first stage.
    JoinReordering = "join_reordering",
    EagerAggregation = "eager_aggregation",
    LabelsLast = "labels_last",
    MetadataAggregate = "metadata_aggregate",
    TopNThreshold = "top_n_threshold",
    TopNSemiJoin = "top_n_semi_join",
    SharedScan = "shared_scan",
    JoinOnAlternatives = "join_on_alternatives",
    LargeWindowTotal = "large_window_total",
    LargeOrderedWindow = "large_ordered_window",
    RepeatedJoin = "repeated_join",
    LargeDistinct = "large_distinct",
    StackedDistinct = "stacked_distinct",
    CompactCountDistinct = "compact_count_distinct",
    SharedPercentiles = "shared_percentiles",

    // Choices of the planner, which count with the stage that they shape.
    BroadcastJoin = "broadcast_join",
    Colocation = "colocation",
    RangePartitionedJoin = "range_partitioned_join",
    SkewedJoin = "skewed_join",
    SkewedGrouping = "skewed_grouping",
    NullKeyFilter = "null_key_filter",
    RuntimeFilterKeys = "runtime_filter_keys",
    RuntimeBloomFilter = "runtime_bloom_filter",
    NarrowedShuffle = "narrowed_shuffle",
    RangePartitionedSort = "range_partitioned_sort",
    LimitInWaves = "limit_in_waves",
    ManifestsOnWorkers = "manifests_on_workers",

    // In a task's operators.
    MergedShuffle = "merged_shuffle",
    PartialResultReuse = "partial_result_reuse",
    RuntimeFilter = "runtime_filter",
    DynamicFilter = "dynamic_filter",
    SubqueryFilter = "subquery_filter",
    PartialTopN = "partial_top_n",
    DistinctLimit = "distinct_limit",
    BandJoin = "band_join",
    EncodedColumns = "encoded_columns",
    DictionaryExpression = "dictionary_expression",
    DictionaryProbe = "dictionary_probe",
    DictionaryGroups = "dictionary_groups",
    CombinedCodes = "combined_codes",
    DictionaryHash = "dictionary_hash",
    FunctionPerDay = "function_per_day",
    CaseByBuffer = "case_by_buffer",
    NarrowArithmetic = "narrow_arithmetic",
    NarrowTotals = "narrow_totals",
    DenseGroups = "dense_groups",
    SmallRangeGroups = "small_range_groups",
    PartialAggregateFlush = "partial_aggregate_flush",
    PartialAggregateBypass = "partial_aggregate_bypass",
    SortInPieces = "sort_in_pieces",
    ChoiceByMasks = "choice_by_masks",

    // In a scan.
    SummaryRows = "summary_rows",
    RowGroupPruning = "row_group_pruning",
    PagePruning = "page_pruning",
    ParquetBloomFilter = "parquet_bloom_filter",
    LateFetch = "late_fetch",
    LateDecoding = "late_decoding",
    DictionaryFilter = "dictionary_filter",
    FilterReordering = "filter_reordering",
}

const COUNT: usize = Optimization::ALL.len();
const _: () = assert!(COUNT <= u64::BITS as usize, "`Optimizations` has a bit for each");

/// Outside an [`OptimizationScope`], as on the threads that only fetch, all are enabled and none is counted.
impl Optimization {
    /// Whether it may act. If so, it is counted.
    pub fn fires(self) -> bool {
        let is_enabled = self.is_enabled();
        self.record(is_enabled.into());
        is_enabled
    }

    pub fn is_enabled(self) -> bool {
        CURRENT.with_borrow(|scope| scope.as_ref().is_none_or(|scope| !scope.0.disabled.contains(self)))
    }

    /// Counts that it has acted so many times.
    pub fn record(self, times: usize) {
        CURRENT
            .with_borrow(|scope| scope.as_ref().map(|it| it.0.counts[self as usize].fetch_add(times as u64, Relaxed)));
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.iter().copied().find(|it| it.name() == name)
    }
}

/// A set of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Optimizations(u64);

impl Optimizations {
    pub fn contains(self, optimization: Optimization) -> bool {
        self.0 >> optimization as u32 & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = Optimization> {
        Optimization::ALL.iter().copied().filter(move |it| self.contains(*it))
    }
}

impl FromIterator<Optimization> for Optimizations {
    fn from_iter<I: IntoIterator<Item = Optimization>>(all: I) -> Self {
        Self(all.into_iter().fold(0, |bits, optimization| bits | 1 << optimization as u32))
    }
}

/// The value of the session property `disabled_optimizations`: `all`, or names with commas between them.
impl FromStr for Optimizations {
    type Err = QueryError;

    fn from_str(names: &str) -> Result<Self, QueryError> {
        let names = names.to_lowercase();
        if names.trim() == "all" {
            return Ok(Optimization::ALL.iter().copied().collect());
        }
        let unknown = |name: &str| {
            let known = Vec::from_iter(Optimization::ALL.iter().map(|it| it.name())).join(", ");
            let message = format!("there is no optimization '{name:.100}'; write 'all', or some of: {known}");
            QueryError::new(ErrorCode::BadRequest, message)
        };
        let names = names.split(',').map(str::trim).filter(|name| !name.is_empty());
        names.map(|name| Optimization::named(name).ok_or_else(|| unknown(name))).collect()
    }
}

/// How often each has acted, if at all. It goes by names, so that a stored profile outlives a change of the list.
pub type OptimizationCounts = BTreeMap<String, u64>;

thread_local! {
    static CURRENT: RefCell<Option<OptimizationScope>> = const { RefCell::new(None) };
}

/// The switches and counts of one step of planning, or of one attempt. Code finds them through the thread that it runs on,
/// so that a rule or an operator needs no parameter for them.
#[derive(Clone)]
pub struct OptimizationScope(Arc<Shared>);

struct Shared {
    disabled: Optimizations,
    counts: [AtomicU64; COUNT],
}

impl OptimizationScope {
    pub fn without(disabled: Optimizations) -> Self {
        Self(Arc::new(Shared { disabled, counts: [const { AtomicU64::new(0) }; COUNT] }))
    }

    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    pub fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        /// Puts the outer scope back, also if the work unwinds.
        struct Outer(Option<OptimizationScope>);

        impl Drop for Outer {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }

        let _outer = Outer(CURRENT.replace(Some(self.clone())));
        work()
    }

    /// Enters the scope for each poll, since other queries use the thread in between.
    pub async fn around<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        std::future::poll_fn(|context| self.run(|| work.as_mut().poll(context))).await
    }

    /// What has been counted since the last call.
    pub fn take_counts(&self) -> OptimizationCounts {
        let counts = Optimization::ALL.iter().map(|it| (it.name(), self.0.counts[*it as usize].swap(0, Relaxed)));
        counts.filter(|(_, times)| *times > 0).map(|(name, times)| (name.to_owned(), times)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::Optimization::{BandJoin, LateFetch, SharedScan};
    use super::*;

    #[test]
    fn only_what_is_enabled_fires_and_only_its_own_scope_counts_it() {
        let scope = OptimizationScope::without(" Band_Join, shared_scan".parse().unwrap());
        let other = OptimizationScope::without(Optimizations::default());
        let fired =
            scope.run(|| [other.run(|| BandJoin.fires()), BandJoin.fires(), SharedScan.fires(), LateFetch.fires()]);
        assert_eq!(fired, [true, false, false, true]);
        assert!(SharedScan.fires());
        assert_eq!(scope.take_counts(), [("late_fetch".into(), 1)].into());
        assert_eq!(other.take_counts(), [("band_join".into(), 1)].into());
        assert_eq!(scope.take_counts(), [].into());
    }

    #[test]
    fn names_are_checked() {
        assert_eq!("all".parse::<Optimizations>().unwrap().iter().count(), COUNT);
        assert_eq!("".parse::<Optimizations>().unwrap(), Optimizations::default());
        assert!("band_join,fast".parse::<Optimizations>().unwrap_err().message.contains("no optimization 'fast'"));
        assert!(Optimization::ALL.iter().all(|it| Optimization::named(it.name()) == Some(*it)));
    }
}
