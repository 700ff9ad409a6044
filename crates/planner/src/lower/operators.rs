//! The allow-list: the operators that we know how to spread over tasks. Any other gets all its rows in one task.

use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::datasource::source::DataSourceExec;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::memory::LazyMemoryExec;
use datafusion::physical_plan::placeholder_row::PlaceholderRowExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::work_table::WorkTableExec;
use datafusion::physical_plan::{ExecutionPlan, WindowExpr};
use holdfast_plan::graph::{Kind, NodeIndex, Origin, Scan, ScanColumn, Shrink, SortKey};
use holdfast_plan::scan::{ScanFacts, TableScanExec};
use holdfast_plan::template::{EncodedSchema, Exec};
use holdfast_protocol::Optimization;
use holdfast_sql::SharedScanExec;

use super::columns::{column_index, columns_of};
use super::{Draft, Lowering, Position, distinct_limit, join, repeatable, top_rows};

impl Lowering {
    pub(super) fn operator(&mut self, operator: &Exec, position: Position) -> Result<NodeIndex> {
        if let Some(local) = operator.downcast_ref::<LocalLimitExec>() {
            // It comes only under a global limit, which is given one of our own.
            return self.lower(local.input(), position);
        }
        if let Some(recursive) = operator.downcast_ref::<RecursiveQueryExec>() {
            return self.recursive(operator, recursive);
        }
        if let Some(mention) = operator.downcast_ref::<SharedScanExec>() {
            return self.mention(mention);
        }
        let keeps_order = operator.is::<ProjectionExec>() || operator.is::<FilterExec>();
        self.tops.extend(top_rows::under(operator).filter(|_| Optimization::PartialTopN.is_enabled()));
        let top = self.tops.pop_if(|(window, _)| Arc::ptr_eq(window, operator));
        self.limited.extend(distinct_limit::under(operator).filter(|_| Optimization::DistinctLimit.is_enabled()));
        let limited = self.limited.pop_if(|(partial, _)| Arc::ptr_eq(partial, operator));
        let mut inputs = self.lower_inputs(operator, if keeps_order { position } else { Position::Inner })?;
        if only_renames(operator) {
            return Ok(inputs[0]);
        }
        if let Some((_, top)) = top {
            let input = operator.children()[0];
            let copied: Vec<_> =
                (0..input.schema().fields().len()).map(|at| top.keys.contains(&at).then_some(at)).collect();
            inputs = vec![self.add(input, Draft::new(Kind::PartialTopN(top), inputs).copying(copied))?];
        }
        if let Some(sort) = operator.downcast_ref::<SortExec>() {
            self.sort(operator, sort, inputs, position)
        } else if let Some(limit) = operator.downcast_ref::<GlobalLimitExec>() {
            self.limit(operator, limit, inputs)
        } else if let Some(table) = operator.downcast_ref::<WorkTableExec>() {
            self.add(operator, self.work_table(table)?)
        } else {
            let reads_any_groups =
                |input: &NodeIndex| matches!(self.nodes[*input].kind, Kind::Partial(_, Shrink::AnyGroups(_)));
            let mut draft = draft(operator, inputs)?;
            draft.order_dependent |= draft.inputs.iter().any(reads_any_groups);
            if let (Kind::Partial(_, shrink), Some((_, groups))) = (&mut draft.kind, limited) {
                *shrink = Shrink::AnyGroups(groups);
            }
            self.add(operator, draft)
        }
    }

    fn limit(&mut self, operator: &Exec, limit: &GlobalLimitExec, mut inputs: Vec<NodeIndex>) -> Result<NodeIndex> {
        if let Some(fetch) = limit.fetch() {
            let rows = fetch.saturating_add(limit.skip());
            let local: Exec = Arc::new(GlobalLimitExec::new(Arc::clone(limit.input()), 0, Some(rows)));
            let draft = Draft::encoding(&local, inputs, |template| Kind::Partial(template, Shrink::Any(rows as u64)))?;
            inputs = vec![self.add(&local, draft)?];
        }
        self.add(operator, in_one_task(operator, inputs)?.order_dependent(true).labelled("limit"))
    }

    fn sort(
        &mut self,
        operator: &Exec,
        sort: &SortExec,
        inputs: Vec<NodeIndex>,
        position: Position,
    ) -> Result<NodeIndex> {
        if sort.fetch().is_none() && position != Position::Result {
            return self.add(operator, in_one_task(operator, inputs)?.labelled("sort"));
        }
        self.by_columns(sort, inputs, |this, sorted, keys, inputs| {
            let Some(rows) = sort.fetch() else {
                let order = Draft::encoding(sorted, inputs, |template| Kind::Order { template, keys })?;
                return this.add(sorted, order.labelled("sort"));
            };
            let local =
                Draft::encoding(sorted, inputs, |template| Kind::Partial(template, Shrink::First(rows as u64)))?;
            let local = this.add(sorted, local.labelled("top"))?;
            this.add(sorted, in_one_task(sorted, vec![local])?.order_dependent(true).labelled("top"))
        })
    }

    /// Has `lower` add the same sort by plain columns. Keys that are expressions are computed before it, and dropped after.
    ///
    /// - Rows are routed by columns.
    /// - A top N tests its keys against its threshold, and sorts by them in each task and again at the end. A random key
    ///   must be drawn only once for all that.
    /// - To push a threshold down, DataFusion swaps each key in it for that key's form further down, from the leaves up.
    ///   With the keys `a - b` and `a` it would swap the inner `a`, no longer know `a - b`, and leave `b` at a position
    ///   that is now another column's. No column is a part of another.
    fn by_columns(
        &mut self,
        sort: &SortExec,
        mut inputs: Vec<NodeIndex>,
        lower: impl FnOnce(&mut Self, &Exec, Vec<SortKey>, Vec<NodeIndex>) -> Result<NodeIndex>,
    ) -> Result<NodeIndex> {
        let width = sort.schema().fields().len();
        let mut columns = columns_of(sort.input());
        let mut keys = Vec::new();
        for PhysicalSortExpr { expr, options } in sort.expr() {
            let column = column_index(expr).unwrap_or_else(|| {
                columns.push((Arc::clone(expr), format!("__sort_key_{}", keys.len())));
                columns.len() - 1
            });
            keys.push(SortKey { column, descending: options.descending, nulls_first: options.nulls_first });
        }
        let computes_keys = columns.len() > width;
        let mut input = Arc::clone(sort.input());
        if computes_keys {
            input = Arc::new(ProjectionExec::try_new(columns, input)?);
            inputs = vec![self.add(&input, draft(&input, inputs)?)?];
        }
        let columns = columns_of(&input);
        let ordering = keys.iter().zip(sort.expr());
        let ordering =
            ordering.map(|(key, old)| PhysicalSortExpr::new(Arc::clone(&columns[key.column].0), old.options));
        let ordering = LexOrdering::new(ordering).ok_or_else(|| internal_datafusion_err!("a sort has no keys"))?;
        let sorted: Exec = Arc::new(SortExec::new(ordering, input).with_fetch(sort.fetch()));
        let node = lower(self, &sorted, keys, inputs)?;
        if !computes_keys {
            return Ok(node);
        }
        let trimmed: Exec = Arc::new(ProjectionExec::try_new(columns.into_iter().take(width), sorted)?);
        self.add(&trimmed, draft(&trimmed, vec![node])?)
    }

    fn recursive(&mut self, operator: &Exec, recursive: &RecursiveQueryExec) -> Result<NodeIndex> {
        let name = recursive.name().to_owned();
        self.work_tables.push((name.clone(), operator.schema()));
        let inputs = self.lower_inputs(operator, Position::Inner)?;
        self.work_tables.pop();
        let distinct = recursive.is_distinct();
        let draft = Draft::new(Kind::Recursive { name, distinct }, inputs);
        let keeps_first_of_equals = distinct && !repeatable::has_plain_equality(operator.schema().fields());
        self.add(operator, draft.order_dependent(keeps_first_of_equals).labelled("recursion"))
    }

    fn work_table(&self, table: &WorkTableExec) -> Result<Draft> {
        let name = WorkTableExec::name(table);
        let cte = self.work_tables.iter().rfind(|(known, _)| known == name);
        let (name, schema) = cte.ok_or_else(|| internal_datafusion_err!("work table {name} is out of scope"))?;
        let projected = table.schema();
        let projection = projected.fields().iter().map(|field| schema.index_of(field.name()));
        let projection = projection.collect::<Result<_, _>>()?;
        Ok(Draft::new(
            Kind::WorkTable { name: name.clone(), schema: EncodedSchema::encode(schema)?, projection },
            vec![],
        ))
    }
}

/// For the operators that become one node each.
pub(super) fn draft(operator: &Exec, inputs: Vec<NodeIndex>) -> Result<Draft> {
    let width = operator.schema().fields().len();
    if let Some(scan) = operator.downcast_ref::<TableScanExec>() {
        table_scan(scan)
    } else if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        let copied = projection.expr().iter().map(|column| column_index(&column.expr));
        Ok(Draft::encoding(operator, inputs, Kind::RowWise)?.copying(copied))
    } else if let Some(filter) = operator.downcast_ref::<FilterExec>().filter(|_| operator.fetch().is_none()) {
        let copied = (0..width).map(|column| Some(filter.projection().as_ref().map_or(column, |kept| kept[column])));
        Ok(Draft::encoding(operator, inputs, Kind::RowWise)?.copying(copied))
    } else if operator.is::<UnnestExec>() {
        Ok(Draft::encoding(operator, inputs, Kind::RowWise)?.labelled("unnest"))
    } else if operator.is::<UnionExec>() {
        let origins = (0..width).map(|column| (0..inputs.len()).map(|input| Origin { input, column }).collect());
        Ok(Draft { origins: origins.collect(), ..Draft::new(Kind::Union, inputs) })
    } else if let Some(exec) = operator.downcast_ref::<AggregateExec>() {
        aggregate(operator, exec, inputs)
    } else if let Some(exec) = operator.downcast_ref::<WindowAggExec>() {
        window(operator, exec.window_expr(), inputs)
    } else if let Some(exec) = operator.downcast_ref::<BoundedWindowAggExec>() {
        window(operator, exec.window_expr(), inputs)
    } else if let Some(shape) = join::Shape::of(operator) {
        shape.draft(operator, inputs)
    } else if is_literal_rows(operator) {
        Ok(in_one_task(operator, inputs)?.labelled("values"))
    } else {
        unknown(operator, inputs)
    }
}

pub(super) fn only_renames(operator: &Exec) -> bool {
    operator.downcast_ref::<ProjectionExec>().is_some_and(|projection| {
        let copied = projection.expr().iter().map(|column| column_index(&column.expr));
        copied.eq((0..projection.input().schema().fields().len()).map(Some))
    })
}

fn is_literal_rows(operator: &Exec) -> bool {
    operator.is::<EmptyExec>()
        || operator.is::<PlaceholderRowExec>()
        || operator.is::<DataSourceExec>()
        || operator.is::<LazyMemoryExec>()
}

fn in_one_task(operator: &Exec, inputs: Vec<NodeIndex>) -> Result<Draft> {
    Draft::encoding(operator, inputs, |template| Kind::Grouped { template, keys: Vec::new() })
}

fn unknown(operator: &Exec, inputs: Vec<NodeIndex>) -> Result<Draft> {
    Ok(in_one_task(operator, inputs)?.order_dependent(true).labelled(operator.name()))
}

fn table_scan(scan: &TableScanExec) -> Result<Draft> {
    let ScanFacts { statistics, clusterings, share_of_columns } = scan.facts();
    let rows = statistics.num_rows.get_value().map_or_else(|| scan.files().rows(), |n| *n as u64);
    let columns = statistics.column_statistics.iter().zip(clusterings).map(|(column, clustering)| ScanColumn {
        distinct: column.distinct_count.get_value().map_or(rows, |n| *n as u64),
        nulls: column.null_count.get_value().map_or(0.0, |n| (*n as f32 / rows.max(1) as f32).min(1.0)),
        clustering: scan.files().listed().and(clustering.clone()),
        seems_clustered: clustering.is_some(),
    });
    let kind = Kind::Scan(Scan {
        spec: scan.spec().clone(),
        files: scan.files().clone(),
        rows,
        columns: columns.collect(),
        share_of_columns: *share_of_columns,
    });
    Ok(Draft::new(kind, Vec::new()).labelled(format!("scan {}", scan.spec().table())))
}

fn aggregate(operator: &Exec, aggregate: &AggregateExec, inputs: Vec<NodeIndex>) -> Result<Draft> {
    let groups = aggregate.group_expr();
    let copied = groups.expr().iter().map(|(key, _)| column_index(key).filter(|_| !groups.has_grouping_set()));
    let draft = match aggregate.mode() {
        AggregateMode::Partial => {
            let shrink = if groups.is_true_no_grouping() { Shrink::Totals } else { Shrink::Groups };
            Draft::encoding(operator, inputs, |template| Kind::Partial(template, shrink))?
        }
        AggregateMode::Final => {
            let keys = (0..groups.expr().len()).collect();
            Draft::encoding(operator, inputs, |template| Kind::Grouped { template, keys })?
                .order_dependent(!repeatable::is_exact_aggregation(aggregate))
        }
        _ => return unknown(operator, inputs),
    };
    Ok(draft.copying(copied).labelled("aggregate"))
}

fn window(operator: &Exec, functions: &[Arc<dyn WindowExpr>], inputs: Vec<NodeIndex>) -> Result<Draft> {
    let input = operator.children()[0].schema();
    // Rows that share a window are equal in any subset of its keys, so those that are expressions can be left out.
    let in_every_window = |column: &usize| {
        functions.iter().all(|function| function.partition_by().iter().any(|key| column_index(key) == Some(*column)))
    };
    let keys: Vec<usize> = (0..input.fields().len()).filter(in_every_window).collect();
    let copied: Vec<_> = (0..input.fields().len()).map(|column| keys.contains(&column).then_some(column)).collect();
    let exact = functions.iter().all(|function| repeatable::is_exact_window(function.as_ref(), &input));
    let draft = Draft::encoding(operator, inputs, |template| Kind::Grouped { template, keys })?;
    Ok(draft.copying(copied).order_dependent(!exact).labelled("window"))
}
