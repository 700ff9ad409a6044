//! DataFusion's functions, with ours in place of those that it gets wrong, and the rewrites that put them into a plan.

mod bounded;
mod date_defaults;
pub mod exact;
pub mod plain_float;
pub mod range_keys;
pub mod rewrite;
pub mod span_products;
pub mod spans;
pub mod types;

use std::sync::Arc;

use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::ScalarUDF;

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
    scalar_functions
}
