//! DataFusion's functions, with ours in place of those that it gets wrong, and the rewrites that put them into a plan.

mod bounded;
mod date_defaults;
pub mod exact;
pub mod gathered_count;
pub mod lists;
mod long_text;
pub mod plain_float;
pub mod range_keys;
pub mod rewrite;
pub mod span_products;
pub mod spans;
pub mod types;

use std::sync::Arc;

use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::{AggregateUDF, ScalarUDF};

pub(crate) fn scalar_functions() -> Vec<Arc<ScalarUDF>> {
    let mut scalar_functions: Vec<_> = SessionStateDefaults::default_scalar_functions()
        .into_iter()
        .map(bounded::bound)
        .map(date_defaults::with_text_as_dates)
        .collect();
    scalar_functions.extend(exact::scalar_functions().chain(spans::span_functions().clone()));
    scalar_functions.extend(
        [plain_float::plain_float(), span_products::multiply_interval(), range_keys::range_key()].map(Arc::clone),
    );
    scalar_functions.extend(lists::list_functions().clone());
    scalar_functions
}

pub(crate) fn aggregate_functions() -> Vec<Arc<AggregateUDF>> {
    let mut aggregate_functions: Vec<_> =
        SessionStateDefaults::default_aggregate_functions().into_iter().map(exact::with_sliding_moments).collect();
    aggregate_functions
        .extend(exact::aggregate_functions().into_iter().chain([exact::percentile(), long_text::string_agg()]));
    aggregate_functions.push(gathered_count::gathered_count());
    aggregate_functions
}
