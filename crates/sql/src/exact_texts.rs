//! Finds the columns whose text a query needs exactly as it is stored. Their scans refuse a value that is not UTF-8.
//!
//! Any other scan gives U+FFFD for invalid bytes. That is what Trino's clients show too, but it makes one text of
//! `caf\xE8` and `caf\xE9`. So it must not reach a key, a comparison with another text, a conversion to bytes, or a file.
//!
//! ```text
//! Aggregate: by lower(town), max(note)       Aggregate: by lower(town), max(note)
//!   Filter: street LIKE 'A%'            =>     Filter: street LIKE 'A%'
//!     Scan: town, street, note                   Scan: town (exact), street, note
//! ```
//!
//! This is column lineage: from the leaves up, each value is traced to the columns whose text may be in it.

use std::collections::{BTreeSet, HashMap};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, TableScan};
use holdfast_catalog::with_exact_texts;
use itertools::Itertools;

use crate::plan::{Plans, SharedTable};

/// The functions that take several texts, or a collection of them, and never ask whether two are equal.
#[rustfmt::skip]
const CARRIERS: &[&str] = &[
    "$array", "$cast", "$coalesce", "$field", "$import", "$or_else", "$row", "$select", "$try_cast",
    "any_value", "arbitrary", "array_agg", "array_join", "cardinality", "coalesce", "concat", "concat_ws", "count", "first",
    "first_value", "flatten", "format", "lag", "last", "last_value", "lead", "listagg", "map_entries", "map_keys",
    "map_values", "max", "max_by", "min", "min_by", "nth_value", "slice", "string_agg",
];
/// They compare their second argument with what is in the first, but nothing within that.
const LOOKUPS: &[&str] = &["$subscript", "array_position", "contains", "element_at"];
/// Their result is no `varbinary`, and yet stands for the bytes of a text.
const OF_BYTES: &[&str] = &["codepoint", "encode", "md5", "url_encode"];
const EQUALITIES: &[&str] = &["$equal", "$in", "$not_equal", "$nullif", "nullif"];

/// Columns of tables, each by the name of its scan and its position.
type Sources = BTreeSet<(TableReference, usize)>;

/// `is_stored` says whether the query's rows go into a table.
pub fn mark_exact_texts(plans: Plans, is_stored: bool) -> Result<Plans> {
    let mut lineage = Lineage::default();
    for shared in &plans.shared {
        let columns = shared.columns.iter().map(|position| (shared.id, *position)).zip(lineage.of_plan(&shared.plan)?);
        lineage.shared.extend(columns);
    }
    let result = lineage.of_plan(&plans.root)?;
    if is_stored {
        lineage.exact.extend(result.into_iter().flatten());
    }
    let exact = [lineage.exact_in_filters, lineage.exact].map(|sources| sources.into_iter().into_group_map());
    let mark = |mut plan| {
        if let LogicalPlan::TableScan(scan) = &mut plan
            && let [in_filters, in_output] = exact.each_ref().map(|it| it.get(&scan.table_name).cloned())
            && (in_filters.is_some() || in_output.is_some())
            && let Ok(table) = source_as_provider(&scan.source)
            && let Some(table) =
                with_exact_texts(&*table, in_filters.unwrap_or_default(), in_output.unwrap_or_default())
        {
            scan.source = provider_as_source(table);
            return Ok(Transformed::yes(plan));
        }
        Ok(Transformed::no(plan))
    };
    plans.rewrite(|plan, _| plan.transform_up_with_subqueries(mark).data())
}

#[derive(Default)]
struct Lineage {
    exact: Sources,
    /// Those that their own scan's filters need exactly.
    exact_in_filters: Sources,
    /// Of the materialized subplans, by id and column.
    shared: HashMap<(u32, usize), Sources>,
}

/// What the expressions of an operator read.
struct Input {
    schema: DFSchema,
    columns: HashMap<datafusion::common::Column, Sources>,
}

impl Lineage {
    /// The sources of each of its columns.
    fn of_plan(&mut self, plan: &LogicalPlan) -> Result<Vec<Sources>> {
        let inputs: Vec<_> = plan.inputs().into_iter().map(|input| self.of_plan(input)).try_collect()?;
        let of_all_inputs = |column: usize| inputs.iter().flat_map(|input| input[column].clone()).collect();
        match plan {
            LogicalPlan::TableScan(scan) => self.of_scan(scan),
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => {
                Ok((0..plan.schema().fields().len()).map(of_all_inputs).collect())
            }
            LogicalPlan::Unnest(it) => Ok(it.dependency_indices.iter().copied().map(of_all_inputs).collect()),
            _ => self.of_operator(plan, inputs.concat()),
        }
    }

    /// For one that knows its inputs' columns by their names.
    fn of_operator(&mut self, plan: &LogicalPlan, inputs: Vec<Sources>) -> Result<Vec<Sources>> {
        let names = plan.inputs().into_iter().flat_map(|input| input.schema().columns());
        let columns = names.zip(inputs).filter(|(_, sources)| !sources.is_empty()).collect();
        let input = Input { schema: merge_schema(&plan.inputs()), columns };
        let passed_on = |column| input.columns.get(&column).cloned().unwrap_or_default();
        let mut output = plan.schema().columns().into_iter().map(passed_on).collect_vec();

        // The values are the operator's last columns.
        let (keys, conditions, values): (Vec<&Expr>, Vec<&Expr>, &[Expr]) = match plan {
            LogicalPlan::Projection(it) => (vec![], vec![], &it.expr),
            LogicalPlan::Window(it) => (vec![], vec![], &it.window_expr),
            LogicalPlan::Aggregate(it) => (it.group_expr.iter().collect(), vec![], &it.aggr_expr),
            LogicalPlan::Filter(it) => (vec![], vec![&it.predicate], &[]),
            LogicalPlan::Sort(it) => (vec![], it.expr.iter().map(|key| &key.expr).collect(), &[]),
            LogicalPlan::Join(it) => {
                (it.on.iter().flat_map(|(a, b)| [a, b]).collect(), it.filter.iter().collect(), &[])
            }
            // Such as a recursion. It may do anything with what it reads.
            _ => {
                self.exact.extend(input.columns.values().flatten().cloned());
                return plan.expressions().iter().try_for_each(|it| self.note_key(it, &input)).map(|()| output);
            }
        };
        keys.into_iter().try_for_each(|key| self.note_key(key, &input))?;
        conditions.into_iter().try_for_each(|condition| self.of_expr(condition, &input).map(drop))?;
        for (column, value) in output.iter_mut().rev().zip(values.iter().rev()) {
            *column = self.of_expr(value, &input)?;
        }
        Ok(output)
    }

    fn of_scan(&mut self, scan: &TableScan) -> Result<Vec<Sources>> {
        let schema = DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?;
        let sources = |position| match SharedTable::of_scan(scan) {
            Some(table) => self.shared.get(&(table.id, position)).cloned().unwrap_or_default(),
            None if may_have_text(schema.field(position).data_type()) => [(scan.table_name.clone(), position)].into(),
            None => Sources::new(),
        };
        let all = (0..schema.fields().len()).map(sources).collect_vec();
        let output = scan.projection.as_ref().map_or(all.clone(), |it| it.iter().map(|at| all[*at].clone()).collect());
        let input = Input { columns: schema.columns().into_iter().zip(all).collect(), schema };
        let others = std::mem::take(&mut self.exact);
        scan.filters.iter().try_for_each(|filter| self.of_expr(filter, &input).map(drop))?;
        self.exact_in_filters.extend(std::mem::replace(&mut self.exact, others));
        Ok(output)
    }

    fn note_key(&mut self, key: &Expr, input: &Input) -> Result<()> {
        self.of_expr(key, input).map(|sources| self.exact.extend(sources))
    }

    /// The columns whose text may be in its value. Those that it needs exactly are noted on the way.
    fn of_expr(&mut self, expr: &Expr, input: &Input) -> Result<Sources> {
        match expr {
            Expr::Column(column) => return Ok(input.columns.get(column).cloned().unwrap_or_default()),
            Expr::ScalarSubquery(query) => return Ok(self.of_plan(&query.subquery)?.into_iter().flatten().collect()),
            Expr::WindowFunction(call) => {
                let mut keys = call.params.partition_by.iter().chain(call.params.order_by.iter().map(|it| &it.expr));
                keys.try_for_each(|key| self.note_key(key, input))?;
            }
            // That asks for the replacement, also in Trino.
            _ if let Some(text) = only_argument(expr, "from_utf8").and_then(|it| only_argument(it, "to_utf8")) => {
                return self.of_expr(text, input).map(|_| Sources::new());
            }
            _ => {}
        }
        let (mut sources, mut operands) = (Sources::new(), Vec::new());
        expr.apply_children(|operand| {
            sources.extend(self.of_expr(operand, input)?);
            operands.push(operand);
            Ok(TreeNodeRecursion::Continue)
        })?;
        if sources.is_empty() {
            return Ok(sources);
        }
        let shows_bytes = matches!(expr, Expr::ScalarFunction(call) if OF_BYTES.contains(&call.name()));
        match expr.get_type(&input.schema) {
            Ok(result) if !result.is_binary() && !shows_bytes && !compares_texts(expr, &operands, &input.schema) => {
                sources.retain(|_| may_have_text(&result));
            }
            _ => self.exact.append(&mut sources),
        }
        Ok(sources)
    }
}

fn may_have_text(data_type: &DataType) -> bool {
    data_type.is_string() || data_type.is_nested()
}

fn only_argument<'a>(expr: &'a Expr, function: &str) -> Option<&'a Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.args.iter().exactly_one().ok().filter(|_| call.name() == function)
}

/// Whether it may ask if two texts are equal, both of which may have U+FFFD.
fn compares_texts(expr: &Expr, operands: &[&Expr], schema: &DFSchema) -> bool {
    let name = match expr {
        Expr::Alias(_) | Expr::Cast(_) | Expr::TryCast(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => return false,
        Expr::Case(case) if case.expr.is_none() => return false,
        Expr::GroupingSet(_) => return true,
        Expr::AggregateFunction(call) => return call.params.distinct || !CARRIERS.contains(&call.func.name()),
        Expr::WindowFunction(call) => return call.params.distinct || !CARRIERS.contains(&call.fun.name()),
        Expr::BinaryExpr(_) | Expr::InList(_) | Expr::Case(_) => "$equal",
        Expr::ScalarFunction(call) => call.name(),
        _ => "",
    };
    let is_lookup = LOOKUPS.contains(&name);
    // A search for U+FFFD, as by `strpos`, is how such values are found. Only an equality takes it for their own text.
    let texts_in = |operand: &&Expr| match (operand.as_literal(), operand.get_type(schema)) {
        (Some(constant), _) => {
            let text = constant.try_as_str().flatten().unwrap_or_default();
            usize::from(EQUALITIES.contains(&name) && text.contains(char::REPLACEMENT_CHARACTER))
        }
        (None, Ok(data_type)) if is_lookup || !data_type.is_nested() => usize::from(may_have_text(&data_type)),
        (None, _) => 2,
    };
    (is_lookup || !CARRIERS.contains(&name)) && operands.iter().map(texts_in).sum::<usize>() > 1
}
