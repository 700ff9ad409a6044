//! An aggregate over the whole partition is a `GROUP BY`, joined back to its rows.

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;

use super::{Large, Needs, attach};
use crate::optimize::{count_distinct, large_distinct, single_distinct};
use crate::plan::{Materializer, build};

impl Large {
    /// `plan` has the same rows as `rows`, and perhaps more columns.
    pub(super) fn add_totals(
        &self,
        plan: LogicalPlan,
        rows: LogicalPlan,
        with: &mut Materializer,
    ) -> Result<LogicalPlan> {
        let calls = self.calls(|needs| needs == Needs::Partition);
        let calls = calls.filter_map(|call| Some(build::named(call.as_aggregate()?, call.name.clone()))).collect_vec();
        if calls.is_empty() {
            return Ok(plan);
        }
        let totals = single_distinct::rewrite(build::aggregate(rows, self.keys.clone(), calls)?)?;
        let totals = count_distinct::rewrite(totals)?;
        let spread = if let LogicalPlan::Aggregate(it) = &totals { large_distinct::rewrite(it, with)? } else { None };
        attach(spread.unwrap_or(totals), plan, &self.keys, with)
    }
}
