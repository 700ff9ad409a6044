//! Shapes of query that DataFusion gets wrong or fails on, each rewritten into one that it gets right, or refused.

mod correlations;
mod false_keys;
mod far_dates;
mod having;
mod hidden_casts;
mod keys;
mod multisets;
mod namesakes;
mod patterns;
mod pushdown;
mod refusals;
mod subqueries;
mod text_numbers;
mod time_formats;
mod using;
mod wire;

use holdfast_functions::legacy::{range_keys, span_products, spans};

pub use correlations::NameCorrelatedKeys;
pub use false_keys::{RULES_THAT_TRUST_KEYS, TablesWithoutKeys, WithoutKeys};
pub use far_dates::CompareInMicroseconds;
pub use having::FoldHaving;
pub use hidden_casts::NameCastArguments;
pub use keys::{PlainKeys, plain_float, plain_joins_and_groups};
pub use multisets::NumberCopies;
pub use namesakes::tell_namesakes_apart;
pub use patterns::KeepBackslashes;
pub use pushdown::PushDownFilterSafely;
pub use range_keys::WidenRangeKeys;
pub use refusals::RefuseMisreadings;
pub use span_products::MultiplyIntervals;
pub use spans::{JustifyDifferences, KeepHoursOfDates};
pub use subqueries::{
    CompareWithTotals, NameSubqueryValues, ProjectSubqueryValues, blame_correlation, refuse_correlated,
};
pub use text_numbers::CompareTextUnrounded;
pub use time_formats::ReadWholeTimes;
pub use using::{refuse_using, write_out_using};
pub use wire::fit_for_wire;
