//! Hashes a join's `IS NOT DISTINCT FROM` conditions beside its `=` keys.
//!
//! A hash join has one meaning of NULL for all its keys, so DataFusion leaves one kind of key in the filter, where every
//! pair of rows with the other keys is tried. This rule spells each null-safe key as two keys that are never NULL:
//!
//! ```text
//! Join on a.tenant = b.tenant                       Join on a.tenant = b.tenant,
//!   filter a.id IS NOT DISTINCT FROM b.id    =>             (a.id IS NULL) = (b.id IS NULL),
//!                                                           coalesce(a.id, 0) = coalesce(b.id, 0)
//! ```
//!
//! A key is computed for every row, and a filter only for pairs. So a condition that may fail stays in the filter:
//! `CAST(a.text AS integer)` must not fail for a row whose tenant has no partner.

use arrow::array::{ArrayData, make_array};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{can_hash, conjunction, find_valid_equijoin_key_pair, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, Operator, cast, lit, when};
use holdfast_functions::failure::is_risky;

/// The left side's expression and the right side's.
type Key = (Expr, Expr);

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match &plan {
        LogicalPlan::Join(join) if let Some(join) = with_all_keys(join) => {
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        _ => Ok(Transformed::no(plan)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

/// The same join with no key left in its filter. `None` if there is none to move.
fn with_all_keys(join: &Join) -> Option<Join> {
    let mut conditions = split_conjunction(join.filter.as_ref().filter(|_| !join.null_aware)?);
    let (written, mut on) = (conditions.len(), Vec::new());
    for key @ (left, right) in &join.on {
        // Where NULLs match, it is the keys of `=` that the filter checks again.
        let equalities = [left.clone().eq(right.clone()), right.clone().eq(left.clone())];
        let is_checked = conditions.extract_if(.., |it| equalities.contains(it)).count() > 0;
        match is_checked || join.null_equality == NullEquality::NullEqualsNothing {
            true => on.push(key.clone()),
            false => on.extend(without_nulls(key, join)?),
        }
    }
    conditions.retain(|condition| {
        let keys = null_safe_key(condition, join).and_then(|key| without_nulls(&key, join));
        keys.map(|keys| on.extend(keys)).is_none()
    });
    (conditions.len() < written).then(|| Join {
        on,
        filter: conjunction(conditions.into_iter().cloned()),
        null_equality: NullEquality::NullEqualsNothing,
        ..join.clone()
    })
}

/// The operands of `x IS NOT DISTINCT FROM y`, or of `x = y OR x IS NULL AND y IS NULL`, if each is from one side.
fn null_safe_key(condition: &Expr, join: &Join) -> Option<Key> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let (x, y) = match op {
        _ if condition.is_volatile() || is_risky(condition) => return None,
        Operator::IsNotDistinctFrom => (&**left, &**right),
        Operator::Or => equal_or_both_null(left, right).or_else(|| equal_or_both_null(right, left))?,
        _ => return None,
    };
    find_valid_equijoin_key_pair(x, y, join.left.schema(), join.right.schema()).ok()?
}

fn equal_or_both_null<'a>(equal: &'a Expr, both_null: &Expr) -> Option<(&'a Expr, &'a Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = equal else { return None };
    let are_null = |x: &Expr, y: &Expr| x.clone().is_null().and(y.clone().is_null());
    [are_null(left, right), are_null(right, left)].contains(both_null).then_some((left, right))
}

/// Two keys that both match just where `key` is equal, or is NULL on both sides. `None` if its type cannot be hashed.
fn without_nulls((left, right): &Key, join: &Join) -> Option<[Key; 2]> {
    // The join's table is fastest with keys that are all integers.
    let flag = |value: &Expr| cast(value.clone().is_null(), DataType::Int32);
    let filled = |value: &Expr, side: &LogicalPlan| {
        let filler = any_value(&value.get_type(side.schema()).ok().filter(can_hash)?)?;
        when(value.clone().is_null(), lit(filler)).otherwise(value.clone()).ok()
    };
    Some([(flag(left), flag(right)), (filled(left, &join.left)?, filled(right, &join.right)?)])
}

/// A value of the type that is not NULL, such as 0 or an empty list. `ScalarValue::new_default` panics for a map.
fn any_value(data_type: &DataType) -> Option<ScalarValue> {
    let zeroed = ArrayData::new_null(data_type, 1).into_builder().nulls(None).build().ok()?;
    ScalarValue::try_from_array(&make_array(zeroed), 0).ok().filter(|value| !value.is_null())
}
