//! The share of rows that pass a predicate, assuming even values and independent columns.

use datafusion::common::DFSchema;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::cardinality::{Estimate, Values, column_index, position};
use super::risky_conditions::Check;

const UNKNOWN_SHARE: f64 = 0.3;
const PATTERN_SHARE: f64 = 0.1;
/// A function of a column, such as a prefix, is compared with a constant because it has few values.
const COMPUTED_DISTINCT: f64 = 50.;

impl Estimate {
    pub fn filter(mut self, predicate: &Expr, schema: &DFSchema) -> Self {
        let rows = self.rows * self.narrow(predicate, schema);
        self.with_rows(rows)
    }

    pub fn share(&self, predicate: &Expr, schema: &DFSchema) -> f64 {
        self.clone().narrow(predicate, schema)
    }

    /// Each conjunct narrows its column before the next is judged, so that two bounds make one range.
    fn narrow(&mut self, predicate: &Expr, schema: &DFSchema) -> f64 {
        split_conjunction(predicate)
            .into_iter()
            .map(|conjunct| self.narrow_by(conjunct, schema).clamp(0., 1.))
            .product()
    }

    fn narrow_by(&mut self, conjunct: &Expr, schema: &DFSchema) -> f64 {
        let negated_if = |negated: bool, share: f64| if negated { 1. - share } else { share };
        match conjunct {
            _ if let Some((check, condition)) = Check::of(conjunct) => match check {
                Check::Early => self.narrow(condition, schema),
                Check::Late => 1.,
            },
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                let (left_share, right_share) = (self.share(left, schema), self.share(right, schema));
                let share = left_share + right_share - left_share * right_share;
                if let [column] = conjunct.column_refs().into_iter().collect::<Vec<_>>()[..] {
                    self.keep(&Expr::Column(column.clone()), schema, share);
                }
                share
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (left.any_column_refs(), right.any_column_refs())
            {
                (true, false) => self.compare(left, *op, right, schema),
                (false, true) => op.swap().map_or(UNKNOWN_SHARE, |op| self.compare(right, op, left, schema)),
                _ => self.compare_columns(left, *op, right, schema),
            },
            Expr::InList(list) => {
                let share = (list.list.len() as f64 / self.distinct(&list.expr, schema)).min(1.);
                self.keep(&list.expr, schema, negated_if(list.negated, share))
            }
            Expr::Like(like) | Expr::SimilarTo(like) => negated_if(like.negated, PATTERN_SHARE),
            _ if holdfast_functions::ops::is_like_call(conjunct) => PATTERN_SHARE,
            Expr::Not(inner) => (1. - self.share(inner, schema)).max(PATTERN_SHARE),
            // An outer join adds NULLs that the statistics know nothing of.
            Expr::IsNull(inner) => self.values(inner, schema).null_share.max(PATTERN_SHARE),
            Expr::IsNotNull(inner) => self.keep(inner, schema, 1.),
            _ => UNKNOWN_SHARE,
        }
    }

    fn compare(&mut self, subject: &Expr, op: Operator, constant: &Expr, schema: &DFSchema) -> f64 {
        let one_value = 1. / self.distinct(subject, schema);
        let share = match op {
            Operator::Eq | Operator::IsNotDistinctFrom => one_value,
            Operator::NotEq | Operator::IsDistinctFrom => (1. - one_value).max(0.5),
            Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq => {
                let Some(share) = self.cut_range(subject, op, constant, schema) else { return UNKNOWN_SHARE };
                let bound_itself = if matches!(op, Operator::LtEq | Operator::GtEq) { one_value } else { 0. };
                (share * (1. - one_value) + bound_itself).max(one_value)
            }
            _ => return UNKNOWN_SHARE,
        };
        self.keep(subject, schema, share)
    }

    fn cut_range(&mut self, subject: &Expr, op: Operator, bound: &Expr, schema: &DFSchema) -> Option<f64> {
        let range = self.columns[column_index(subject, schema)?].range.as_mut().filter(|(min, max)| min < max)?;
        let (min, max) = *range;
        let bound = position(bound.as_literal()?)?.clamp(min, max);
        *range = if matches!(op, Operator::Lt | Operator::LtEq) { (min, bound) } else { (bound, max) };
        Some((range.1 - range.0) / (max - min))
    }

    fn compare_columns(&self, left: &Expr, op: Operator, right: &Expr, schema: &DFSchema) -> f64 {
        let equal = 1. / self.values(left, schema).distinct.max(self.values(right, schema).distinct);
        match op {
            Operator::Eq | Operator::IsNotDistinctFrom => equal,
            Operator::NotEq | Operator::IsDistinctFrom => (1. - equal).max(0.5),
            _ => 0.5,
        }
    }

    fn distinct(&self, subject: &Expr, schema: &DFSchema) -> f64 {
        match column_index(subject, schema) {
            Some(index) => self.columns[index].domain,
            None => self.values(subject, schema).domain.min(COMPUTED_DISTINCT),
        }
    }

    /// Keeps `share` of a column's values and none of its NULLs. Gives the share of rows that is.
    fn keep(&mut self, subject: &Expr, schema: &DFSchema, share: f64) -> f64 {
        let Some(index) = column_index(subject, schema) else { return share };
        let before = self.columns[index];
        let domain = (before.domain * share).max(1.);
        self.columns[index] = Values { domain, distinct: before.distinct.min(domain), null_share: 0., ..before };
        share * (1. - before.null_share)
    }
}
