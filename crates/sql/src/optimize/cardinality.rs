//! How many rows a plan gives, and what its columns hold. Estimates choose between correct plans, and nothing else.

use arrow::datatypes::DataType;
use datafusion::common::{ColumnStatistics, DFSchema, ScalarValue};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, FetchType, Join, JoinType, LogicalPlan, TableScan};
use holdfast_functions::ops::is_key;
use itertools::Itertools;

use crate::plan::SharedTable;

/// For a table without statistics.
const UNKNOWN_ROWS: f64 = 1_000.;
const DEFAULT_BYTES: f64 = 16.;

#[derive(Clone, Debug)]
pub struct Estimate {
    pub rows: f64,
    /// The rows there would be without filters, which bounds how many combinations of values exist.
    pub unfiltered_rows: f64,
    /// The rows there would be if every guess were wrong. Infinite if nothing bounds them.
    pub most_rows: f64,
    /// In the order of the plan's schema.
    pub columns: Vec<Values>,
}

/// What one column or expression holds.
#[derive(Clone, Copy, Debug)]
pub struct Values {
    pub distinct: f64,
    /// How many values it had before filters on other columns thinned it out.
    pub domain: f64,
    /// Likewise if every guess about the operators were wrong.
    pub most: f64,
    /// The rows of the scan that it comes from. Columns that agree in this are taken to come from the same one.
    pub source_rows: Option<u64>,
    pub null_share: f64,
    pub range: Option<(f64, f64)>,
    pub bytes: f64,
}

impl Values {
    pub fn unknown(distinct: f64) -> Self {
        Self {
            distinct,
            domain: distinct,
            most: f64::INFINITY,
            source_rows: None,
            null_share: 0.,
            range: None,
            bytes: DEFAULT_BYTES,
        }
    }

    fn from_statistics(statistics: &ColumnStatistics, rows: f64) -> Self {
        let per_row = |total: Option<&usize>| total.map(|total| *total as f64 / rows);
        let [min, max] = [&statistics.min_value, &statistics.max_value].map(|bound| position(bound.get_value()?));
        let distinct = statistics.distinct_count.get_value().map_or(rows, |count| *count as f64).max(1.);
        Self {
            most: distinct,
            null_share: per_row(statistics.null_count.get_value()).unwrap_or(0.).min(1.),
            range: min.zip(max),
            bytes: per_row(statistics.byte_size.get_value()).unwrap_or(DEFAULT_BYTES),
            ..Self::unknown(distinct)
        }
    }

    /// One pair of rows in this many has equal keys.
    ///
    /// Where a table of two centuries of days meets five years of sales, a filter that leaves fewer days than the
    /// sales have was most likely aimed at those years. One that leaves more, such as every November, was not.
    pub fn odds_against_match(self, other: Self) -> f64 {
        const SIMILAR: f64 = 4.;
        let (small, large) = if self.domain <= other.domain { (self, other) } else { (other, self) };
        let is_aimed = large.distinct <= small.domain && large.domain > SIMILAR * small.domain;
        if is_aimed { small.domain } else { large.domain }
    }
}

/// A value's place on a number line, with dates and timestamps in days.
pub fn position(value: &ScalarValue) -> Option<f64> {
    const DAY_SECONDS: f64 = 86_400.;
    match value {
        ScalarValue::Decimal128(unscaled, _, scale) => Some((*unscaled)? as f64 / 10_f64.powi((*scale).into())),
        ScalarValue::Date32(days) => days.map(f64::from),
        ScalarValue::TimestampSecond(time, _) => Some((*time)? as f64 / DAY_SECONDS),
        ScalarValue::TimestampMillisecond(time, _) => Some((*time)? as f64 / DAY_SECONDS / 1e3),
        ScalarValue::TimestampMicrosecond(time, _) => Some((*time)? as f64 / DAY_SECONDS / 1e6),
        ScalarValue::TimestampNanosecond(time, _) => Some((*time)? as f64 / DAY_SECONDS / 1e9),
        _ if value.data_type().is_numeric() => {
            f64::try_from(value.cast_to(&DataType::Float64).ok()?).ok().filter(|number| number.is_finite())
        }
        _ => None,
    }
}

impl Estimate {
    pub fn of(plan: &LogicalPlan) -> Self {
        Self::over(plan, plan.inputs().into_iter().map(Self::of).collect())
    }

    /// As many rows as the largest table that `plan` reads, and nothing of their values. An estimate chooses the order
    /// of joins, which shows in the order of rows, so that of a sealed barrier must not depend on what it hides.
    pub fn by_size_alone(plan: &LogicalPlan) -> Self {
        let rows = match plan {
            LogicalPlan::TableScan(scan) => Self::table(scan).rows,
            _ => plan.inputs().into_iter().map(|input| Self::by_size_alone(input).rows).fold(1., f64::max),
        };
        Self { columns: vec![Values::unknown(rows); plan.schema().fields().len()], ..Self::new(rows) }
    }

    /// The estimate of `plan`, given those of its inputs.
    pub fn over(plan: &LogicalPlan, mut inputs: Vec<Self>) -> Self {
        let width = plan.schema().fields().len();
        let mut estimate = match plan {
            LogicalPlan::TableScan(scan) => Self::scan(scan),
            LogicalPlan::Filter(filter) => inputs.remove(0).filter(&filter.predicate, filter.input.schema()),
            LogicalPlan::Projection(projection) => {
                let columns = projection.expr.iter().map(|expr| inputs[0].values(expr, projection.input.schema()));
                Self { columns: columns.collect(), ..inputs[0] }
            }
            LogicalPlan::Aggregate(aggregate) => inputs[0].aggregate(aggregate),
            LogicalPlan::Join(join) => Self::join(join, &inputs[0], &inputs[1]),
            LogicalPlan::Union(_) => inputs.into_iter().reduce(Self::union).unwrap_or(Self::new(0.)),
            LogicalPlan::Sort(sort) => inputs.remove(0).at_most(sort.fetch),
            LogicalPlan::Limit(limit) => match limit.get_fetch_type() {
                Ok(FetchType::Literal(fetch)) => inputs.remove(0).at_most(fetch),
                _ => inputs.remove(0),
            },
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Window(_) => inputs.remove(0),
            LogicalPlan::Unnest(unnest) => {
                let of_column = |column| match unnest.input.schema().maybe_index_of_column(&column) {
                    Some(index) if !unnest.exec_columns.contains(&column) => inputs[0].columns[index],
                    _ => Values::unknown(inputs[0].rows),
                };
                Self {
                    columns: plan.schema().columns().into_iter().map(of_column).collect(),
                    ..Self::new(inputs[0].rows)
                }
            }
            LogicalPlan::Values(values) => Self::exactly(values.values.len() as f64),
            LogicalPlan::EmptyRelation(_) => Self::exactly(1.),
            _ => Self::new(inputs.iter().map(|input| input.rows).reduce(f64::max).unwrap_or(UNKNOWN_ROWS)),
        };
        estimate.columns.resize(width, Values::unknown(estimate.rows));
        estimate.columns.iter_mut().for_each(|column| column.most = column.most.min(estimate.most_rows));
        estimate
    }

    fn new(rows: f64) -> Self {
        Self { rows: rows.max(1.), unfiltered_rows: rows.max(1.), most_rows: f64::INFINITY, columns: Vec::new() }
    }

    fn exactly(rows: f64) -> Self {
        Self { most_rows: rows.max(1.), ..Self::new(rows) }
    }

    pub fn row_bytes(&self) -> f64 {
        self.columns.iter().map(|column| column.bytes).sum()
    }

    /// The same kind of rows, but more or fewer of them.
    pub fn with_rows(mut self, rows: f64) -> Self {
        self.rows = rows.max(1.);
        self.unfiltered_rows = self.unfiltered_rows.max(self.rows);
        self.columns.iter_mut().for_each(|column| column.distinct = column.distinct.min(self.rows));
        self
    }

    fn at_most(self, limit: Option<usize>) -> Self {
        let rows = limit.map_or(self.rows, |limit| self.rows.min(limit as f64));
        let most_rows = limit.map_or(self.most_rows, |limit| self.most_rows.min(limit.max(1) as f64));
        Self { most_rows, ..self }.with_rows(rows)
    }

    /// What `expr` gives over these rows, whose schema is `schema`.
    pub fn values(&self, expr: &Expr, schema: &DFSchema) -> Values {
        if let Some(index) = column_index(expr, schema) {
            return self.columns[index];
        }
        let columns = expr.column_refs().into_iter().filter_map(|column| schema.maybe_index_of_column(column));
        let sources = columns.sorted().map(|index| self.columns[index]).collect_vec();
        let most = periods(expr, &sources, schema).unwrap_or(f64::MAX);
        let combinations = |count: fn(&Values) -> f64| sources.iter().map(count).product::<f64>().min(most);
        Values {
            domain: combinations(|values| values.domain).min(self.unfiltered_rows),
            most: if expr.is_volatile() { self.most_rows } else { combinations(|values| values.most) },
            source_rows: sources.iter().map(|values| values.source_rows).all_equal_value().ok().flatten(),
            ..Values::unknown(combinations(|values| values.distinct).min(self.rows))
        }
    }

    fn table(scan: &TableScan) -> Self {
        if let Some(shared) = SharedTable::of_scan(scan).and_then(|table| table.estimate.get()) {
            return shared.clone();
        }
        let statistics = source_as_provider(&scan.source).ok().and_then(|provider| provider.statistics());
        let rows = statistics.as_ref().and_then(|statistics| statistics.num_rows.get_value());
        let mut all = rows.map_or(Self::new(UNKNOWN_ROWS), |rows| Self::exactly(*rows as f64));
        let known = statistics.iter().flat_map(|statistics| &statistics.column_statistics);
        all.columns = known.map(|column| Values::from_statistics(column, all.rows)).collect();
        all
    }

    fn scan(scan: &TableScan) -> Self {
        let (table, mut all) = (scan.source.schema(), Self::table(scan));
        all.columns.resize(table.fields().len(), Values::unknown(all.rows));
        // The conditions of a shared subplan's mention are tested above it, and counted there.
        if SharedTable::of_scan(scan).is_none()
            && let Ok(schema) = DFSchema::try_from_qualified_schema(scan.table_name.clone(), &table)
        {
            all = scan.filters.iter().fold(all, |rows, filter| rows.filter(filter, &schema));
        }
        if let Some(projection) = &scan.projection {
            all.columns = projection.iter().map(|&index| all.columns[index]).collect();
        }
        all.columns.iter_mut().for_each(|column| column.source_rows = Some(all.rows as u64));
        all.at_most(scan.fetch)
    }

    fn aggregate(&self, aggregate: &Aggregate) -> Self {
        let keys = grouping_set_to_exprlist(&aggregate.group_expr).unwrap_or_default();
        let columns = keys.into_iter().map(|key| self.values(key, aggregate.input.schema())).collect_vec();
        // A customer's name, city and birthday have no more combinations than there are customers.
        let sources =
            columns.iter().into_group_map_by(|values| values.source_rows).into_iter().sorted_by_key(|(rows, _)| *rows);
        let combinations = sources.map(|(source_rows, keys)| {
            let independent: f64 = keys.iter().map(|values| values.distinct).product();
            source_rows.map_or(independent, |rows| independent.min(rows as f64))
        });
        let rows = combinations.product::<f64>().min(self.rows);
        let unfiltered_rows =
            (self.unfiltered_rows * rows / self.rows).min(columns.iter().map(|values| values.domain).product());
        let most_rows = columns.iter().map(|values| values.most).product::<f64>().min(self.most_rows);
        Self { rows, unfiltered_rows: unfiltered_rows.max(rows), most_rows, columns }
    }

    fn union(mut self, other: Self) -> Self {
        self.rows += other.rows;
        self.unfiltered_rows += other.unfiltered_rows;
        self.most_rows += other.most_rows;
        for (ours, theirs) in self.columns.iter_mut().zip(other.columns) {
            // Branches usually draw on one set of values, such as the same customers in two years.
            ours.domain = ours.domain.max(theirs.domain);
            ours.distinct = (ours.distinct + theirs.distinct).min(ours.domain);
            ours.most += theirs.most;
            ours.range = ours.range.zip(theirs.range).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1)));
        }
        self
    }

    pub fn join(join: &Join, left: &Self, right: &Self) -> Self {
        let key = |(l, r): &(Expr, Expr)| (left.values(l, join.left.schema()), right.values(r, join.right.schema()));
        let keys = join.on.iter().map(key).collect_vec();
        let odds = odds_against_all(keys.iter().map(|(l, r)| l.odds_against_match(*r)), left, right);
        let passing = if join.filter.is_some() { 0.5 } else { 1. };
        let pairs = left.rows * right.rows * passing / odds;
        let matched = |keeps_left: bool| {
            let (kept, other) = if keeps_left { (left, right) } else { (right, left) };
            let share = |&(l, r): &(Values, Values)| if keeps_left { r } else { l }.distinct / l.odds_against_match(r);
            kept.rows * passing * keys.iter().map(share).fold((other.rows / odds).min(1.), f64::min)
        };
        // Nobody asks for the rows without a match when they expect none.
        let unmatched = |all: f64, matched: f64| (all - matched).max(all * 0.2);
        let (rows, sides): (f64, &[&Self]) = match join.join_type {
            JoinType::Inner => (pairs, &[left, right]),
            JoinType::Left => (pairs.max(left.rows), &[left, right]),
            JoinType::Right => (pairs.max(right.rows), &[left, right]),
            JoinType::Full => (pairs.max(left.rows + right.rows), &[left, right]),
            JoinType::LeftSemi => (matched(true), &[left]),
            JoinType::RightSemi => (matched(false), &[right]),
            JoinType::LeftAnti => (unmatched(left.rows, matched(true)), &[left]),
            JoinType::RightAnti => (unmatched(right.rows, matched(false)), &[right]),
            JoinType::LeftMark => (left.rows, &[left]),
            JoinType::RightMark => (right.rows, &[right]),
        };
        let columns = sides.iter().flat_map(|side| side.columns.iter().copied()).collect();
        let unfiltered_rows = sides.iter().map(|side| side.unfiltered_rows).fold(1., f64::max);
        let most_rows = sides.iter().map(|side| side.most_rows).product();
        Self { rows, unfiltered_rows, most_rows, columns }.with_rows(rows).with_keys_matched(join)
    }

    /// After an inner join, each key has only the values that its partner has too.
    fn with_keys_matched(mut self, join: &Join) -> Self {
        let index = |key: &Expr| column_index(key, &join.schema);
        let pairs = join.on.iter().filter(|_| join.join_type == JoinType::Inner);
        for (left, right) in pairs.filter_map(|(left, right)| index(left).zip(index(right))) {
            let distinct = self.columns[left].distinct.min(self.columns[right].distinct);
            (self.columns[left].distinct, self.columns[right].distinct) = (distinct, distinct);
        }
        self
    }
}

/// How many values a function has that cuts one column of dates or times into periods, such as its days or its months.
fn periods(expr: &Expr, sources: &[Values], schema: &DFSchema) -> Option<f64> {
    let (Expr::ScalarFunction(call), [Values { range: Some((first, last)), .. }]) = (expr.clone().unalias(), sources)
    else {
        return None;
    };
    let is_temporal =
        |arg: &Expr| arg.get_type(schema).is_ok_and(|it| matches!(it, DataType::Date32 | DataType::Timestamp(..)));
    let unit = match call.name().trim_start_matches("$extract_") {
        _ if !call.args.iter().any(is_temporal) => return None,
        "date_trunc" => call.args[0].as_literal()?.try_as_str()??.to_lowercase(),
        _ if expr.get_type(schema).ok()? == DataType::Date32 => "day".to_owned(),
        name => name.to_owned(),
    };
    let units =
        [("minute", 1. / 1440.), ("hour", 1. / 24.), ("day", 1.), ("week", 7.), ("month", 30.), ("quarter", 91.)];
    let (_, days) = units.into_iter().chain([("year", 365.)]).find(|(name, _)| *name == unit)?;
    Some((last - first) / days + 1.)
}

/// The odds against several keys all matching. The columns of a composite key are far from independent: together
/// they have no more values than the smaller table has rows.
pub fn odds_against_all(each: impl Iterator<Item = f64>, left: &Estimate, right: &Estimate) -> f64 {
    let (product, largest) = each.fold((1., 1_f64), |(product, largest), odds| (product * odds, largest.max(odds)));
    left.unfiltered_rows.min(right.unfiltered_rows).min(product).max(largest)
}

/// The column that `expr` is, under any alias or cast.
pub fn column_index(expr: &Expr, schema: &DFSchema) -> Option<usize> {
    match expr {
        Expr::Column(column) => schema.maybe_index_of_column(column),
        Expr::Alias(alias) => column_index(&alias.expr, schema),
        Expr::Cast(cast) => column_index(&cast.expr, schema),
        Expr::ScalarFunction(call) if is_key(call) => column_index(&call.args[0], schema),
        _ => None,
    }
}
