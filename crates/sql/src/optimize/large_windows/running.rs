//! Ranks and running totals. A sample cuts the order into thousands of ranges, and each range is a partition of its own.
//! A row's value is that within its range, merged with a summary of all earlier ranges.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, ScalarValue, Spans, internal_datafusion_err};
use datafusion::functions_window::{rank, row_number};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    Case, Expr, ExprSchemable, LogicalPlan, Sort, Subquery, WindowFrame, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, cast, lit, when,
};
use holdfast_functions::{Context, Type, Typed, aggregate, ops};

use super::call::{Call, window};
use super::{Large, Needs, attach, random};
use crate::optimize::ExactExpr;
use crate::optimize::eager_aggregation::Partials;
use crate::plan::{ColumnIds, Materializer, build};

/// Each row of the sample ends a range, so their sizes vary. But a task gets many, and those even out.
const RANGES: (f64, f64) = (4096., 65536.);
const ROWS_PER_RANGE: f64 = 1e5;

/// `None` unless ranges can be made of it.
pub fn as_key(key: &Expr, input: &DFSchema) -> Option<Typed> {
    let data_type = key.get_type(input).ok().filter(|it| !it.is_nested() && !it.is_null())?;
    Type::from_arrow(&data_type).filter(|ty| ty.to_arrow() == data_type).map(|ty| Typed::new(key.clone(), ty))
}

impl Large {
    /// Also gives the column of each row's number in its partition, which is there if a neighbour is looked at.
    pub(super) fn add_running(&self, rows: LogicalPlan, with: &mut Materializer) -> Result<(LogicalPlan, Column)> {
        let (range, number) = (with.ids.fresh("range"), with.ids.fresh("number"));
        let ranged = build::extend(rows.clone(), vec![(range.clone(), self.range_of_row(rows, with)?)])?;
        let mut parts = Parts::new(Arc::clone(ranged.schema()), with.ids);
        let mut values = Vec::new();
        for call in self.calls(|needs| needs == Needs::Summary) {
            values.push((call.name.clone(), parts.value(call)?));
        }
        if self.has_neighbours() {
            values.push((number.clone(), parts.rank(row_number::row_number_udwf().into())));
        }
        let Parts { within, of_range, over_ranges, reads_window, .. } = parts;

        let keys = [&self.keys[..], std::slice::from_ref(&range)].concat();
        let within = window(ranged.clone(), &keys, &self.order, within)?;
        let within = if reads_window { with.materialize(within)? } else { within };
        let summaries = build::aggregate(if reads_window { within.clone() } else { ranged }, keys.clone(), of_range)?;
        let summaries = window(summaries, &self.keys, &[Expr::Column(range).sort(true, false)], over_ranges)?;
        Ok((build::extend(attach(summaries, within, &keys, with)?, values)?, number))
    }

    fn range_of_row(&self, rows: LogicalPlan, with: &mut Materializer) -> Result<Expr> {
        let partition = self.keys.iter().map(|key| Expr::Column(key.clone()).sort(true, false));
        let keys = partition.chain(self.order.iter().cloned());
        let keys = keys.map(|it| Some((as_key(&it.expr, rows.schema())?, SortOptions::new(!it.asc, it.nulls_first))));
        let keys: Vec<_> =
            keys.collect::<Option<_>>().ok_or_else(|| internal_datafusion_err!("a key has no ranges"))?;

        let [lot, gathered, bounds] = ["lot", "sample", "bounds"].map(|hint| with.ids.fresh(hint));
        // It is rounded, so that the plan, and with it the key of a result, outlasts a commit that changes the estimate.
        let expected = self.rows.log2().floor().exp2();
        let wanted = (expected / ROWS_PER_RANGE).clamp(RANGES.0, RANGES.1);
        // Few rows reach the top-N, which is slow. If there are fewer than expected, ranges get no larger for it.
        let is_drawn = Expr::Column(lot.clone()).lt(lit(wanted / expected));
        let sample = LogicalPlan::Sort(Sort {
            input: Arc::new(build::filter(build::extend(rows, vec![(lot.clone(), random()?)])?, Some(is_drawn))?),
            expr: vec![Expr::Column(lot).sort(true, false)],
            fetch: Some(wanted as usize),
        });
        let all = holdfast_functions::call("array_agg", vec![ops::range_bound(&keys)], &Context::default())?;
        let sample = build::aggregate(sample, Vec::new(), vec![build::named(all.expr, gathered.clone())])?;
        let sorted = Typed::new(Expr::Column(gathered), all.ty);
        let sorted = holdfast_functions::call("array_sort", vec![sorted], &Context::default())?;
        // Any sample will do, but the rows and their summaries must be cut by the same one.
        let subquery = Arc::new(with.materialize(build::project(sample, Vec::new(), vec![(bounds, sorted.expr)])?)?);
        let bounds = Expr::ScalarSubquery(Subquery { subquery, outer_ref_columns: Vec::new(), spans: Spans::new() });
        Ok(ops::range_of(&keys, Typed::new(bounds, sorted.ty)).expr)
    }
}

/// What the values are made from, as it is asked for.
struct Parts<'a> {
    input: Arc<DFSchema>,
    ids: &'a mut ColumnIds,
    /// Over the rows of a range.
    within: Vec<(Column, WindowFunction)>,
    /// The aggregates that summarize a range.
    of_range: Vec<Expr>,
    /// Over the summaries of a partition.
    over_ranges: Vec<(Column, WindowFunction)>,
    /// Whether a summary needs a column of `within`.
    reads_window: bool,
    known: HashMap<ExactExpr, Expr>,
}

impl<'a> Parts<'a> {
    fn new(input: Arc<DFSchema>, ids: &'a mut ColumnIds) -> Self {
        let (within, of_range, over_ranges) = Default::default();
        Self { input, ids, within, of_range, over_ranges, reads_window: false, known: HashMap::new() }
    }

    fn value(&mut self, call: &Call) -> Result<Expr> {
        let (fun, params) = (&call.function.fun, &call.function.params);
        let (one, float) = (|| lit(1_u64), |count| cast(count, DataType::Float64));
        Ok(match fun.name() {
            _ if let Some(aggregate) = call.as_aggregate() => self.running_total(aggregate, &params.window_frame)?,
            "row_number" | "rank" => self.rank(fun.clone()),
            "dense_rank" => {
                let within = self.within(WindowFunction::new(fun.clone(), Vec::new()));
                self.reads_window = true;
                let ranks = aggregated("max", cast(within.clone(), DataType::Int64));
                within + unsigned(self.over_ranges("sum", ranks, earlier()))
            }
            "percent_rank" => {
                let (rank, rows) = (self.rank(rank::rank_udwf().into()), self.rows(whole()));
                when(rows.clone().eq(one()), lit(0.)).otherwise(float(rank - one()) / float(rows - one()))?
            }
            "cume_dist" => {
                let count = Expr::AggregateFunction(aggregated("count", lit(1_i64)));
                float(self.running_total(count, &WindowFrame::new(Some(false)))?) / float(self.rows(whole()))
            }
            "ntile" => {
                // The first tiles have one row more, if the rows do not divide evenly.
                let (row, rows) = (self.rank(row_number::row_number_udwf().into()) - one(), self.rows(whole()));
                let tiles = cast(params.args[0].clone(), DataType::UInt64);
                let (size, larger) = (rows.clone() / tiles.clone(), rows % tiles);
                let is_in_larger = row.clone().lt((size.clone() + one()) * larger.clone());
                when(is_in_larger, row.clone() / (size.clone() + one())).otherwise((row - larger) / size)? + one()
            }
            other => return Err(internal_datafusion_err!("{other} needs more than a summary")),
        })
    }

    fn rank(&mut self, function: WindowFunctionDefinition) -> Expr {
        self.within(WindowFunction::new(function, Vec::new())) + self.rows(earlier())
    }

    fn rows(&mut self, ranges: WindowFrame) -> Expr {
        unsigned(self.over_ranges("sum", aggregated("count", lit(1_i64)), ranges))
    }

    fn running_total(&mut self, aggregate: Expr, frame: &WindowFrame) -> Result<Expr> {
        let partials = Partials::of(&[aggregate], &self.input);
        let partials = partials.ok_or_else(|| internal_datafusion_err!("a running total has no partial results"))?;
        let mut merged = Vec::new();
        for partial in &partials.calls {
            let mut function = WindowFunction::new(Arc::clone(&partial.func), partial.params.args.clone());
            (function.params.window_frame, function.params.filter) = (frame.clone(), partial.params.filter.clone());
            let data_type = Expr::AggregateFunction(partial.clone()).get_type(&self.input)?;
            let merge = Partials::merged_by(partial);
            let (own, before) = (self.within(function), self.over_ranges(merge, partial.clone(), earlier()));
            let both = match merge {
                "sum" => {
                    let ty =
                        Type::from_arrow(&data_type).ok_or_else(|| internal_datafusion_err!("a sum has no type"))?;
                    let terms = [&own, &before].map(|term| Typed::new(term.clone(), ty.clone()));
                    holdfast_functions::call("$add", terms.into(), &Context::default())?.expr
                }
                "min" => when(own.clone().lt(before.clone()), own.clone()).otherwise(before.clone())?,
                _ => when(own.clone().gt(before.clone()), own.clone()).otherwise(before.clone())?,
            };
            merged.push(when(before.clone().is_null(), own.clone()).when(own.is_null(), before).otherwise(both)?);
        }
        Ok(partials.finals_over(&merged)?.remove(0))
    }

    fn within(&mut self, function: WindowFunction) -> Expr {
        let column = self.known.entry(ExactExpr::of(function.clone())).or_insert_with(|| {
            Expr::Column(self.within.push_mut((self.ids.fresh(function.fun.name()), function)).0.clone())
        });
        column.clone()
    }

    /// Summarizes each range by `summary`, and merges those in the frame.
    fn over_ranges(&mut self, merge: &str, summary: AggregateFunction, frame: WindowFrame) -> Expr {
        let summary = Expr::AggregateFunction(summary);
        let summary = self.known.entry(ExactExpr::of(summary.clone())).or_insert_with(|| {
            let name = self.ids.fresh("of_range");
            self.of_range.push(build::named(summary, name.clone()));
            Expr::Column(name)
        });
        let mut function = WindowFunction::new(aggregate::function(merge), vec![summary.clone()]);
        function.params.window_frame = frame;
        let column = self.known.entry(ExactExpr::of(function.clone())).or_insert_with(|| {
            Expr::Column(self.over_ranges.push_mut((self.ids.fresh("of_ranges"), function)).0.clone())
        });
        column.clone()
    }
}

fn aggregated(name: &str, argument: Expr) -> AggregateFunction {
    AggregateFunction::new_udf(aggregate::function(name), vec![argument], false, None, Vec::new(), None)
}

/// A count as ranks have it. The first range has no sum before it.
fn unsigned(count: Expr) -> Expr {
    let whens = vec![(Box::new(count.clone().is_null()), Box::new(lit(0_u64)))];
    Expr::Case(Case::new(None, whens, Some(Box::new(cast(count, DataType::UInt64)))))
}

fn earlier() -> WindowFrame {
    let before = |rows| WindowFrameBound::Preceding(ScalarValue::UInt64(rows));
    WindowFrame::new_bounds(WindowFrameUnits::Rows, before(None), before(Some(1)))
}

fn whole() -> WindowFrame {
    WindowFrame::new(None)
}
