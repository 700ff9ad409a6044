//! Ranks and lengths are `bigint`s. DataFusion's are unsigned, so that the difference of two ranks could not be negative,
//! and `(row_number() OVER w - 1) / 4` would have a fraction.

use datafusion::sql::sqlparser::ast::Expr;

use super::shorthand::fill;

const UNSIGNED: [&str; 9] = [
    "row_number",
    "rank",
    "dense_rank",
    "ntile",
    "approx_distinct",
    "regr_count",
    "cardinality",
    "array_length",
    "array_position",
];

pub fn rewrite(expr: &mut Expr) {
    if matches!(expr, Expr::Function(call) if UNSIGNED.contains(&call.name.to_string().to_ascii_lowercase().as_str())) {
        *expr = fill("CAST($1 AS BIGINT)", &[expr]);
    }
}
