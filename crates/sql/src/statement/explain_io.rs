//! `EXPLAIN (TYPE IO)`: the tables that a statement reads and writes, and its estimated cost, in Trino's JSON.

use std::cmp::Ordering;

use arrow::util::display::array_value_to_string;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, TableScan};
use holdfast_connector::{TableName, is_same_snapshot};
use holdfast_functions::Type;
use itertools::Itertools;
use serde_json::{Value, json};

use super::show::quote;
use super::show_stats::expected_rows;
use crate::bind::PinnedTables;
use crate::optimize::{Estimate, optimize, push_down};
use crate::pin::reached;
use crate::plan::Plans;

pub fn query(bound: &Plans, tables: &PinnedTables, target: Option<TableName>) -> Result<String> {
    let (tables, mut inputs) = (reached(tables), Vec::new());
    // The plan that runs would lack the tables whose answers are taken from metadata.
    for plan in bound.clone().optimize(push_down)?.iter() {
        plan.apply_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = node
                && let provider = source_as_provider(&scan.source)?
                && let Some((_, table)) = tables.iter().find(|(_, it)| is_same_snapshot(&*it.provider, &*provider))
            {
                let (table, estimate) = (name(&table.path), Cost::default().with_root(node)?);
                inputs.push(json!({ "table": table, "constraint": constraint(scan), "estimate": estimate }));
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    let (plans, mut cost) = (bound.clone().optimize(optimize)?, Cost::default());
    for shared in &plans.shared {
        cost.add(&shared.plan)?;
    }
    let mut answer = json!({ "inputTableColumnInfos": inputs, "estimate": cost.with_root(&plans.root)? });
    if let Some(TableName { catalog, schema, table }) = target {
        answer["outputTable"] = name(&[catalog, schema, table]);
    }
    Ok(format!(r#"SELECT {} "Query Plan""#, quote(&format!("{answer:#}"))))
}

fn name(path: &[String]) -> Value {
    json!({ "catalog": path[0], "schemaTable": { "schema": path[1], "table": path[2] } })
}

/// In bytes, as in Trino: those that operators make, that they hold, and that may go from one worker to another.
#[derive(Default)]
struct Cost {
    cpu: f64,
    memory: f64,
    network: f64,
}

impl Cost {
    fn with_root(mut self, plan: &LogicalPlan) -> Result<Value> {
        let estimate = self.add(plan)?;
        let rows = expected_rows(plan, &estimate);
        Ok(json!({
            "outputRowCount": rows, "outputSizeInBytes": rows * estimate.row_bytes(),
            "cpuCost": self.cpu, "maxMemory": self.memory, "networkCost": self.network,
        }))
    }

    fn add(&mut self, plan: &LogicalPlan) -> Result<Estimate> {
        plan.apply_subqueries(|subquery| self.add(subquery).map(|_| TreeNodeRecursion::Continue))?;
        let bytes = |estimate: &Estimate| estimate.rows * estimate.row_bytes();
        let inputs: Vec<Estimate> = plan.inputs().into_iter().map(|input| self.add(input)).try_collect()?;
        let taken = inputs.iter().map(bytes).collect_vec();
        let estimate = Estimate::over(plan, inputs);
        let (held, moved) = match plan {
            LogicalPlan::Join(_) => (taken[0].min(taken[1]), taken[0] + taken[1]),
            LogicalPlan::Aggregate(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) => {
                (bytes(&estimate), bytes(&estimate))
            }
            _ => (0., 0.),
        };
        self.cpu += bytes(&estimate);
        self.memory += held;
        self.network += moved;
        Ok(estimate)
    }
}

/// One end of a range of values, and whether the range includes it. `None` if there is no end.
type End<'a> = Option<(&'a ScalarValue, bool)>;
type Range<'a> = [End<'a>; 2];

/// The values that the scan's filters leave to each column. Filters of other shapes are left out, as in Trino.
fn constraint(scan: &TableScan) -> Value {
    let (schema, mut columns, mut is_none) = (scan.source.schema(), Vec::new(), false);
    for field in schema.fields() {
        let filters = scan.filters.iter().flat_map(split_conjunction);
        let Some(mut ranges) = filters.filter_map(|it| ranges(it, field.name())).reduce(intersection) else { continue };
        ranges.sort_by(|a, b| a.partial_cmp(b).unwrap_or(Ordering::Equal));
        is_none |= ranges.is_empty();
        let ranges = ranges
            .into_iter()
            .dedup()
            .map(|[low, high]| json!({ "low": end(low, "ABOVE"), "high": end(high, "BELOW") }));
        let ty = Type::from_arrow(field.data_type()).unwrap_or(Type::Unknown).to_string();
        let domain = json!({ "nullsAllowed": false, "ranges": ranges.collect_vec() });
        columns.push(json!({ "columnName": field.name().to_lowercase(), "type": ty, "domain": domain }));
    }
    json!({ "none": is_none, "columnConstraints": if is_none { Vec::new() } else { columns } })
}

/// `None` unless the filter only compares the column with constants.
fn ranges<'a>(filter: &'a Expr, column: &str) -> Option<Vec<Range<'a>>> {
    let is_column = |expr: &Expr| matches!(expr, Expr::Column(it) if it.name == column);
    let range = |op, constant: &'a Expr| {
        let end = Some((constant.as_literal().filter(|it| !it.is_null())?, !matches!(op, Operator::Lt | Operator::Gt)));
        match op {
            Operator::Eq => Some([end, end]),
            Operator::Lt | Operator::LtEq => Some([None, end]),
            Operator::Gt | Operator::GtEq => Some([end, None]),
            _ => None,
        }
    };
    let mut all = Vec::new();
    for alternative in split_binary(filter, Operator::Or) {
        match alternative {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_column(left) => all.push(range(*op, right)?),
            Expr::InList(list) if !list.negated && is_column(&list.expr) => {
                all.extend(list.list.iter().map(|item| range(Operator::Eq, item)).collect::<Option<Vec<_>>>()?);
            }
            _ => return None,
        }
    }
    Some(all)
}

fn intersection<'a>(some: Vec<Range<'a>>, others: Vec<Range<'a>>) -> Vec<Range<'a>> {
    let tighter = |a: End<'a>, b: End<'a>, inwards| match a.zip(b) {
        Some(((one, is_in_one), (other, is_in_other))) if one == other => Some((one, is_in_one && is_in_other)),
        Some(((one, _), (other, _))) if other.partial_cmp(one) == Some(inwards) => b,
        _ => a.or(b),
    };
    let pairs = some.iter().cartesian_product(&others);
    let ranges = pairs.map(|(a, b)| [tighter(a[0], b[0], Ordering::Greater), tighter(a[1], b[1], Ordering::Less)]);
    ranges
        .filter(|[low, high]| low.zip(*high).is_none_or(|(low, high)| low.0 < high.0 || (low == high && low.1)))
        .collect()
}

fn end(end: End, if_excluded: &str) -> Value {
    let Some((value, is_included)) = end else { return json!({ "bound": if_excluded }) };
    let text = value.to_array().ok().and_then(|it| array_value_to_string(&it, 0).ok()).unwrap_or_default();
    let text = if value.data_type().is_temporal() { text.replace('T', " ").replace('Z', " UTC") } else { text };
    json!({ "value": text, "bound": if is_included { "EXACTLY" } else { if_excluded } })
}
