//! SQL's operators and conditional expressions. Each converts its own arguments.

mod arithmetic;
mod bits;
mod compare;
mod conditional;
mod constant;
mod in_list;
mod key;
mod like;
mod like_search;
pub mod literal;
mod logic;
mod narrow;
mod operands;
mod order;
mod range_key;
mod ranges;
mod select;

pub use arithmetic::{
    decimal_modulus, decimal_modulus_type, decimal_operation, integer_modulus, on_division, on_zero_divisor,
};
pub use bits::{from_bits, to_bits};
pub use compare::{Comparison, between, compare, implied_equality, in_list, is_distinct_from};
pub use conditional::{case, coalesce, if_then, nullif};
pub use constant::{failure_on_empty_texts, fold, is_trivial, lambda_bodies};
pub use key::{NAN_FIRST, NAN_LAST, is_sample_of_key};
pub use key::{has_key, is_key, key, key_array, key_type, on_keys_of_groups, sort_key, value_of_group, value_of_rows};
pub use like::{is_like_call, like};
pub use logic::{and, is_null, not, or};
pub use narrow::Operation;
pub use operands::{Purpose, comparands, read_text, unify};
pub use order::{check_orderable, compare_arrays};
pub use range_key::range_key;
pub use ranges::{range_bound, range_of};
pub use select::select;

use crate::Registry;

pub(crate) fn register(registry: &mut Registry) {
    registry.kernels(&[range_key::RANGE_KEY]);
    arithmetic::register(registry);
    compare::register(registry);
    conditional::register(registry);
    key::register(registry);
    like::register(registry);
    operands::register(registry);
    ranges::register(registry);
    bits::register(registry);
    registry.kernels(&[select::SELECT]);
    order::register(registry);
}
