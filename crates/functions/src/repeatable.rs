//! The allow-list of functions whose results do not depend on the order of their input.
//!
//! To leave one off costs a write to the store. To put one on wrongly may cost an answer.

use arrow::datatypes::DataType;

/// By the name and the argument types that it has in a plan.
pub fn is_repeatable_aggregate(name: &str, args: &[DataType]) -> bool {
    match name {
        "count" | "gathered_count" | "bool_and" | "bool_or" | "bit_and" | "bit_or" | "bit_xor" => true,
        "min" | "max" => args.iter().all(has_plain_equality),
        "sum" | "avg" => args.iter().all(|data_type| data_type.is_integer() || data_type.is_decimal()),
        _ => false,
    }
}

/// These give peers one value. `row_number`, `lag` and the rest tell peers apart by their order of arrival.
pub fn is_repeatable_window(name: &str) -> bool {
    matches!(name, "rank" | "dense_rank" | "percent_rank" | "cume_dist")
}

/// Whether values that are equal cannot be told apart, as 0.0 and -0.0 can, so that it is no matter which is kept.
fn has_plain_equality(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => has_plain_equality(values),
        other => !other.is_floating() && !other.is_nested(),
    }
}
