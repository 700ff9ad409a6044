//! Expressions that fail for some values, which people therefore put behind a condition or a join.

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::ScalarFunction;

use super::cannot_fail;
use super::total::has_nanoseconds;
use crate::Type;
use crate::kernel::BoundKernel;
use crate::types::can_coerce;

/// They take any values. A function that is missing here only costs time.
#[rustfmt::skip]
const TOTAL: &[&str] = &[
    "$try_cast", "$import", "$nullif", "$unpadded", "$row", "$array",
    "$field", "$between", "$in", "$equal", "$not_equal", "$less", "$less_or_equal", "$greater", "$greater_or_equal",
    "$to_bits", "$from_bits", "try", "sign", "ceiling", "floor", "truncate", "sqrt", "ln", "log10",
    "exp", "power", "greatest", "least", "is_nan", "is_finite", "bitwise_and", "bitwise_or", "concat", "concat_ws",
    "length", "lower", "upper", "substring", "trim", "ltrim", "rtrim", "replace", "reverse",
    "starts_with", "ends_with", "left", "right", "to_utf8", "to_hex", "md5", "xxhash64", "url_extract_host",
    "url_extract_path", "cardinality", "arrays_overlap", "map_keys", "map_values", "year", "quarter",
    "month", "week", "day", "day_of_week", "day_of_year", "hour", "minute", "second", "to_unixtime",
];

/// They fail only where the result does not fit its type.
const OVERFLOWING: &[&str] =
    &["$add", "$subtract", "$multiply", "$negate", "abs", "round", "date_add", "last_day_of_month", "from_unixtime"];

/// They refuse only a unit, a pattern, a position or the like, and so all rows or none if these arguments are constant.
#[rustfmt::skip]
const TOTAL_BUT_FOR: &[(&str, &[usize])] = &[
    ("date_trunc", &[0]), ("date_diff", &[0]), ("date_format", &[1]), ("format_datetime", &[1]),
    ("at_timezone", &[1]), ("with_timezone", &[1]), ("regexp_like", &[1]), ("regexp_extract", &[1, 2]),
    ("regexp_replace", &[1, 2]), ("split", &[1, 2]), ("json_extract", &[1]), ("json_extract_scalar", &[1]),
    ("element_at", &[1]), ("lpad", &[1, 2]), ("rpad", &[1, 2]), ("split_part", &[2]), ("strpos", &[2]),
];

pub fn is_risky(expr: &Expr) -> bool {
    let is_risky_call = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(call) if refuses_some_values(call)));
    expr.exists(is_risky_call).unwrap_or(true)
}

fn refuses_some_values(call: &ScalarFunction) -> bool {
    let Some(binding) = BoundKernel::of(&call.func).map(BoundKernel::binding) else { return false };
    let is_constant = |position: &usize| call.args.get(*position).is_none_or(|it| it.as_literal().is_some());
    let is_total = match call.name() {
        _ if may_meet_limit(call) => false,
        "$divide" | "$modulus" | "mod" => call.args[1].as_literal().is_some_and(|divisor| !is_zero(divisor)),
        "$cast" | "date" => {
            let (from, to) = (&binding.args[0], &binding.returns);
            let narrows = from.is_numeric() && to.is_numeric() && !to.is_float() && !can_coerce(from, to);
            let is_plain = !from.is_text() && !from.is_float() && !narrows && !to.is_text();
            !from.is_nested() && !matches!(from, Type::Json | Type::Varbinary) && (*to == Type::VARCHAR || is_plain)
        }
        // Its other form parses a network.
        "contains" => binding.args[0].is_nested(),
        // One without columns will be folded.
        name if OVERFLOWING.contains(&name) => binding.returns.is_float() || !call.args.iter().any(varies),
        name => {
            TOTAL.contains(&name)
                || name.starts_with("$extract_")
                || TOTAL_BUT_FOR.iter().any(|(known, positions)| *known == name && positions.iter().all(is_constant))
        }
    };
    !is_total && !cannot_fail(call)
}

/// Whether it may meet a limit of ours, which `try` does not catch: a time that nanoseconds cannot hold.
fn may_meet_limit(call: &ScalarFunction) -> bool {
    let Some(binding) = BoundKernel::of(&call.func).map(BoundKernel::binding) else { return false };
    let meets_it = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(call) if may_meet_limit(call)));
    match call.name() {
        "try" => binding.closures.iter().any(|it| it.body().and_then(|body| body.exists(meets_it)).unwrap_or(true)),
        name => {
            let is_new = OVERFLOWING.contains(&name) || !binding.args.iter().any(|ty| ty.contains(&has_nanoseconds));
            let is_cast = matches!(name, "$cast" | "$try_cast");
            binding.returns.contains(&has_nanoseconds) && (is_new || is_cast) && call.args.iter().any(varies)
        }
    }
}

fn varies(expr: &Expr) -> bool {
    expr.any_column_refs() || expr.contains_outer()
}

fn is_zero(number: &datafusion::common::ScalarValue) -> bool {
    datafusion::common::ScalarValue::new_zero(&number.data_type()).is_ok_and(|zero| zero == *number)
}

#[cfg(test)]
#[test]
fn the_tables_name_kernels() {
    let registry = crate::registry();
    let names = TOTAL.iter().chain(OVERFLOWING).chain(TOTAL_BUT_FOR.iter().map(|(name, _)| name));
    let exists = |name: &str| {
        registry.get(name).is_some_and(|function| function.name == name) || registry.find_kernel(name, None).is_some()
    };
    assert_eq!(names.filter(|name| !exists(name)).collect::<Vec<_>>(), [&""; 0]);
}
