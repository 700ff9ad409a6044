//! Finds the columns whose text a query needs exactly as it is stored, though it may not be UTF-8.
//!
//! Any other scan gives U+FFFD for invalid bytes. That is what Trino's clients show too, but it makes one text of
//! `caf\xE8` and `caf\xE9`. So it must not reach a key, a comparison with another text, a conversion to bytes, or a file.
//! A column whose values stay whole gets a tag on each invalid one, which the result leaves out. So does a function that
//! only measures the column, such as `length`. Any other would see the tag, so its column's scan refuses an invalid value.
//!
//! ```text
//!                                                Project: untagged(town), lower(street), max(note)
//! Aggregate: by town, lower(street); max(note)     Aggregate: by town, lower(street); max(note)
//!   Scan: town, street, note                   =>    Scan: town (tag), street (refuse), note
//! ```
//!
//! A scan beneath a barrier also reads what the barrier hides, which must fail no reader. So its texts are tagged where they
//! can be, and are refused only as they leave the barrier, or as its mask passes an invalid byte on.
//!
//! This is column lineage: from the leaves up, each value is traced to the columns whose text may be in it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, TableReference};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Projection, TableScan};
use holdfast_catalog::{InvalidText, has_files, may_be_replaced, with_exact_texts};
use holdfast_functions::tagged_text::{unless_replaced, untagged};
use itertools::{Itertools, izip};

use crate::plan::{Plans, SharedPlan, SharedTable, build};

/// The functions that take several texts, or a collection of them, and never ask whether two are equal.
#[rustfmt::skip]
const CARRIERS: &[&str] = &[
    "$array", "$cast", "$coalesce", "$field", "$import", "$or_else", "$row", "$select", "$try_cast", "$unless_failed",
    "any_value", "arbitrary", "array_agg", "array_join", "cardinality", "coalesce", "concat", "concat_ws", "count", "first",
    "first_value", "flatten", "format", "lag", "last", "last_value", "lead", "listagg", "map_entries", "map_keys",
    "map_values", "max", "max_by", "min", "min_by", "nth_value", "slice", "string_agg",
];
/// They compare their second argument with what is in the first, but nothing within that.
const LOOKUPS: &[&str] = &["$subscript", "array_position", "contains", "element_at"];
/// Their result is no `varbinary`, and yet stands for the bytes of a text.
const OF_BYTES: &[&str] = &["codepoint", "encode", "md5", "url_encode"];
const EQUALITIES: &[&str] = &["$equal", "$in", "$not_equal", "$nullif", "nullif"];

/// They compare whole texts, or give one of them unchanged.
#[rustfmt::skip]
const OF_WHOLE_TEXTS: &[&str] = &[
    "$coalesce", "$equal", "$in", "$not_equal", "$nullif", "$select", "any_value", "approx_distinct", "arbitrary", "coalesce",
    "count", "count_distinct", "first_value", "lag", "last_value", "lead", "max", "max_by", "min", "min_by", "nth_value",
    "nullif", "only_row",
];

/// Columns of tables, each by the name of its scan and its position; or relays, by their positions in [`Lineage::relays`].
type Sources = BTreeSet<(TableReference, usize)>;
type Treatments = BTreeMap<(TableReference, usize), InvalidText>;

/// `is_stored` says whether the query's rows go into a table.
pub fn mark_exact_texts(plans: Plans, is_stored: bool) -> Result<Plans> {
    let mut lineage = Lineage::default();
    let outputs: Vec<_> = plans.shared.iter().map(|shared| lineage.of_shared(shared)).try_collect()?;
    let result = lineage.of_plan(&plans.root)?;
    if is_stored {
        lineage.refused.extend(result.iter().flatten().cloned());
    }
    let mut calls = std::mem::take(&mut lineage.calls);
    let treatments = lineage.treatments();
    calls.retain(|_, call| has_tags(&treatments, &call.sources));
    let mark = |plan| {
        let mut plan = without_tags_in(plan, &calls, &treatments)?;
        if let LogicalPlan::TableScan(scan) = &mut plan
            && let of_scan = ((scan.table_name.clone(), 0)..(scan.table_name.clone(), usize::MAX))
            && let exact = BTreeMap::from_iter(treatments.range(of_scan).map(|((_, position), it)| (*position, *it)))
            && !exact.is_empty()
            && let Ok(table) = source_as_provider(&scan.source)
            && let Some(table) = with_exact_texts(&*table, exact)
        {
            scan.source = provider_as_source(table);
            return Ok(Transformed::yes(plan));
        }
        Ok(Transformed::new_transformed(plan, !calls.is_empty()))
    };
    let mut plans = plans.rewrite(|plan, _| plan.transform_up_with_subqueries(mark).data())?;
    for (shared, columns) in plans.shared.iter_mut().zip(outputs) {
        shared.plan = handed_over(std::mem::take(&mut shared.plan), columns, &treatments)?;
    }
    let columns = result.into_iter().map(|own| Output { own, read_as: Sources::new() }).collect();
    plans.root = handed_over(plans.root, columns, &treatments)?;
    Ok(plans)
}

fn has_tags(treatments: &Treatments, sources: &Sources) -> bool {
    sources.iter().any(|it| treatments.get(it) == Some(&InvalidText::Tag))
}

/// A column of a plan: its sources within the plan, and those that its readers know it by.
struct Output {
    own: Sources,
    read_as: Sources,
}

/// The plan with tags only in the columns whose readers want them.
fn handed_over(plan: LogicalPlan, columns: Vec<Output>, treatments: &Treatments) -> Result<LogicalPlan> {
    let loses_tags = |it: &Output| has_tags(treatments, &it.own) && !has_tags(treatments, &it.read_as);
    if !columns.iter().any(loses_tags) {
        return Ok(plan);
    }
    let value = |(name, output): (Column, &Output)| match Expr::from(name.clone()) {
        column if !loses_tags(output) => column,
        column if is_needed(treatments, &output.read_as) => build::named(unless_replaced(column.clone(), column), name),
        column => build::named(untagged(column), name),
    };
    let values = plan.schema().columns().into_iter().zip(&columns).map(value).collect();
    Projection::try_new(values, plan.into()).map(LogicalPlan::Projection)
}

fn is_needed(treatments: &Treatments, sources: &Sources) -> bool {
    sources.iter().any(|it| treatments.contains_key(it))
}

/// A call that looks into the text of one column, and is kept from seeing its tags.
#[derive(Default)]
struct Call {
    column: Expr,
    sources: Sources,
    /// Those that stand for its result, if that is a text.
    relays: Sources,
    needs_bytes: bool,
}

fn without_tags_in(plan: LogicalPlan, calls: &HashMap<Expr, Call>, treatments: &Treatments) -> Result<LogicalPlan> {
    if calls.is_empty() || matches!(&plan, LogicalPlan::TableScan(scan) if is_stored(scan)) {
        return Ok(plan);
    }
    let untag = |part: Expr| {
        let Some(Call { column, relays, needs_bytes, .. }) = is_flat_call(&part).then(|| calls.get(&part)).flatten()
        else {
            return Ok(Transformed::no(part));
        };
        let given =
            if *needs_bytes { unless_replaced(column.clone(), column.clone()) } else { untagged(column.clone()) };
        let call = part.map_children(|arg| Ok(Transformed::yes(if arg == *column { given.clone() } else { arg })))?;
        Ok(call.update_data(|it| if is_needed(treatments, relays) { unless_replaced(it, column.clone()) } else { it }))
    };
    let names = NamePreserver::new(&plan);
    let rewrite = |expr: Expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(untag)?.update_data(|expr| name.restore(expr)))
    };
    plan.map_expressions(rewrite).data()
}

/// Whether it is a function or a `LIKE` of nothing but columns and constants.
fn is_flat_call(expr: &Expr) -> bool {
    let is_leaf = |arg: &Expr| matches!(arg, Expr::Column(_) | Expr::Literal(..));
    match expr {
        Expr::ScalarFunction(call) => call.args.iter().all(is_leaf),
        Expr::Like(like) => is_leaf(&like.expr) && is_leaf(&like.pattern),
        _ => false,
    }
}

fn is_stored(scan: &TableScan) -> bool {
    source_as_provider(&scan.source).is_ok_and(|table| has_files(&*table))
}

#[derive(Default)]
struct Lineage {
    /// Sets of columns whose texts may meet in a key or a comparison.
    compared: Vec<Sources>,
    /// Those that cannot have tags, because a function looks into their texts.
    looked_into: Sources,
    /// Those whose stored bytes are needed in a way that no tag serves.
    refused: Sources,
    /// Those that their own scan's filters need exactly.
    refused_in_filters: Sources,
    calls: HashMap<Expr, Call>,
    /// A relay is a source that stands for others: a text that leaves a barrier, or that a call makes within one. It can be
    /// refused where it is, and then needs only tags of them. Each comes after the relays among its sources.
    relays: Vec<Sources>,
    is_in_barrier: bool,
    /// Of the materialized subplans, by id and column.
    shared: HashMap<(u32, usize), Sources>,
}

/// What the expressions of an operator read.
struct Input {
    schema: DFSchema,
    columns: HashMap<Column, Sources>,
}

impl Lineage {
    /// Texts that meet are all tagged or all refused. A join's runtime filter could otherwise drop a row before its refusal.
    fn treatments(self) -> Treatments {
        let Self { mut compared, mut looked_into, mut refused, refused_in_filters, relays, .. } = self;
        let mut needed: Sources = compared.iter().flatten().chain(&refused).cloned().collect();
        for (position, sources) in relays.iter().enumerate().rev() {
            if needed.contains(&relay(position)) {
                needed.extend(compared.push_mut(sources.clone()).iter().cloned());
            }
        }
        looked_into.extend(refused.iter().chain(&refused_in_filters).cloned());
        loop {
            for (position, sources) in relays.iter().enumerate() {
                looked_into.extend((!sources.is_disjoint(&looked_into)).then(|| relay(position)));
            }
            let untaggable = compared.extract_if(.., |it| !it.is_disjoint(&looked_into)).flatten().collect_vec();
            if untaggable.is_empty() {
                break;
            }
            looked_into.extend(untaggable.iter().cloned());
            refused.extend(untaggable);
        }
        let all = |sources: Sources, treatment| sources.into_iter().map(move |source| (source, treatment));
        let mut treatments = BTreeMap::from_iter(all(compared.into_iter().flatten().collect(), InvalidText::Tag));
        treatments.extend(all(refused, InvalidText::RefuseAfterFilters));
        treatments.extend(all(refused_in_filters, InvalidText::Refuse));
        treatments
    }

    fn of_shared(&mut self, shared: &SharedPlan) -> Result<Vec<Output>> {
        self.is_in_barrier = shared.is_barrier();
        let (sources, mut outputs) = (self.of_plan(&shared.plan)?, Vec::new());
        for (own, field, position) in izip!(sources, shared.plan.schema().fields(), &shared.columns) {
            let is_relayed = self.is_in_barrier && !own.is_empty() && field.data_type().is_string();
            let read_as = if is_relayed { self.new_relay(own.clone()) } else { own.clone() };
            self.shared.insert((shared.id, *position), read_as.clone());
            outputs.push(Output { own, read_as });
        }
        self.is_in_barrier = false;
        Ok(outputs)
    }

    fn new_relay(&mut self, sources: Sources) -> Sources {
        self.relays.push(sources);
        [relay(self.relays.len() - 1)].into()
    }

    fn note_call(&mut self, expr: &Expr, column: &Expr, sources: &Sources) -> &mut Call {
        let call = self.calls.entry(expr.clone()).or_insert_with(|| Call { column: column.clone(), ..Call::default() });
        call.sources.extend(sources.iter().cloned());
        call
    }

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

        // The keys are the operator's first columns, and the values its last.
        let (keys, conditions, values): (Vec<&Expr>, Vec<&Expr>, &[Expr]) = match plan {
            LogicalPlan::Projection(it) => (vec![], vec![], &it.expr),
            LogicalPlan::Window(it) => (vec![], vec![], &it.window_expr),
            LogicalPlan::Aggregate(it) => (grouping_set_to_exprlist(&it.group_expr)?, vec![], &it.aggr_expr),
            LogicalPlan::Filter(it) => (vec![], vec![&it.predicate], &[]),
            LogicalPlan::Sort(it) => (vec![], it.expr.iter().map(|key| &key.expr).collect(), &[]),
            LogicalPlan::Join(it) => {
                it.on.iter().try_for_each(|(left, right)| self.note_keys(&[left, right], &input).map(drop))?;
                (vec![], it.filter.iter().collect(), &[])
            }
            // Such as a recursion. It may do anything with what it reads.
            _ => {
                self.refused.extend(input.columns.values().flatten().cloned());
                for expr in plan.expressions() {
                    let sources = self.of_expr(&expr, &input)?;
                    self.refused.extend(sources);
                }
                return Ok(output);
            }
        };
        for (column, key) in output.iter_mut().zip(keys) {
            *column = self.note_keys(&[key], &input)?;
        }
        conditions.into_iter().try_for_each(|condition| self.of_expr(condition, &input).map(drop))?;
        for (column, value) in output.iter_mut().rev().zip(values.iter().rev()) {
            *column = self.of_expr(value, &input)?;
        }
        Ok(output)
    }

    fn of_scan(&mut self, scan: &TableScan) -> Result<Vec<Sources>> {
        let schema = DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?;
        let is_stored = is_stored(scan);
        let sources = |position| match SharedTable::of_scan(scan) {
            Some(table) => self.shared.get(&(table.id, position)).cloned().unwrap_or_default(),
            None if is_stored && may_have_text(schema.field(position).data_type()) => {
                [(scan.table_name.clone(), position)].into()
            }
            None => Sources::new(),
        };
        let all = (0..schema.fields().len()).map(sources).collect_vec();
        let output = scan.projection.as_ref().map_or(all.clone(), |it| it.iter().map(|at| all[*at].clone()).collect());
        let input = Input { columns: schema.columns().into_iter().zip(all).collect(), schema };
        if !is_stored {
            return scan.filters.iter().try_for_each(|filter| self.of_expr(filter, &input).map(drop)).map(|()| output);
        }
        let nested = input.schema.fields().iter().positions(|field| field.data_type().is_nested());
        self.looked_into.extend(nested.map(|position| (scan.table_name.clone(), position)));
        // A scan's own filters see no tags.
        let mut filters = Self::default();
        scan.filters.iter().try_for_each(|filter| filters.of_expr(filter, &input).map(drop))?;
        self.refused_in_filters.extend(filters.compared.into_iter().flatten().chain(filters.refused));
        Ok(output)
    }

    /// Notes that the values of these are compared with each other, and gives their sources.
    fn note_keys(&mut self, keys: &[&Expr], input: &Input) -> Result<Sources> {
        let sources: Sources = keys.iter().map(|key| self.of_expr(key, input)).flatten_ok().try_collect()?;
        self.compared.push(sources.clone());
        Ok(sources)
    }

    /// The columns whose text may be in its value. Those that it needs exactly are noted on the way.
    fn of_expr(&mut self, expr: &Expr, input: &Input) -> Result<Sources> {
        let mut operands = Vec::new();
        match expr {
            Expr::Column(column) => return Ok(input.columns.get(column).cloned().unwrap_or_default()),
            Expr::ScalarSubquery(query) => return Ok(self.of_plan(&query.subquery)?.into_iter().flatten().collect()),
            Expr::WindowFunction(call) => {
                let mut keys = call.params.partition_by.iter().chain(call.params.order_by.iter().map(|it| &it.expr));
                keys.try_for_each(|key| self.note_keys(&[key], input).map(drop))?;
                operands.extend(call.params.args.iter().chain(call.params.filter.as_deref()));
            }
            // That asks for the replacement, also in Trino.
            _ if let Some(text) = only_argument(expr, "from_utf8").and_then(|it| only_argument(it, "to_utf8")) => {
                let sources = self.of_expr(text, input)?;
                self.looked_into.extend(sources);
                return Ok(Sources::new());
            }
            _ => {
                expr.apply_children(|operand| {
                    operands.push(operand);
                    Ok(TreeNodeRecursion::Continue)
                })?;
            }
        }
        let mut sources: Sources = operands.iter().map(|it| self.of_expr(it, input)).flatten_ok().try_collect()?;
        if sources.is_empty() {
            return Ok(sources);
        }
        let shows_bytes = matches!(expr, Expr::ScalarFunction(call) if OF_BYTES.contains(&call.name()));
        let column = only_text_column(expr, &operands, input);
        match expr.get_type(&input.schema) {
            Ok(result) if !result.is_binary() && !shows_bytes => {
                let compares = compares_texts(expr, &operands, &input.schema);
                if compares {
                    self.compared.push(sources.clone());
                }
                if !keeps_texts_whole(expr, &operands, &result) {
                    match column.filter(|_| !compares) {
                        Some(column) if !may_have_text(&result) => _ = self.note_call(expr, column, &sources),
                        Some(column) if self.is_in_barrier && result.is_string() => {
                            let relay = self.new_relay(sources.clone());
                            self.note_call(expr, column, &sources).relays.extend(relay.iter().cloned());
                            return Ok(relay);
                        }
                        _ => self.looked_into.extend(sources.iter().cloned()),
                    }
                }
                sources.retain(|_| may_have_text(&result));
            }
            _ if let Some(column) = column.filter(|_| self.is_in_barrier) => {
                self.note_call(expr, column, &sources).needs_bytes = true;
                self.compared.push(std::mem::take(&mut sources));
            }
            _ => self.refused.append(&mut sources),
        }
        Ok(sources)
    }
}

/// The one operand of a flat call that has stored text, if that is a column of plain texts.
fn only_text_column<'a>(expr: &Expr, operands: &[&'a Expr], input: &Input) -> Option<&'a Expr> {
    let has_sources = |it: &&Expr| it.try_as_col().is_some_and(|column| input.columns.contains_key(column));
    let column = operands.iter().copied().filter(has_sources).exactly_one().ok()?;
    (is_flat_call(expr) && column.get_type(&input.schema).ok()?.is_string()).then_some(column)
}

fn relay(position: usize) -> (TableReference, usize) {
    // The name of every scan has a number.
    (TableReference::bare("relay"), position)
}

fn may_have_text(data_type: &DataType) -> bool {
    data_type.is_string() || data_type.is_nested()
}

fn only_argument<'a>(expr: &'a Expr, function: &str) -> Option<&'a Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.args.iter().exactly_one().ok().filter(|_| call.name() == function)
}

/// Whether a tag on a text changes nothing of its result, but that it is passed on, and keeps that text apart from others.
fn keeps_texts_whole(expr: &Expr, operands: &[&Expr], result: &DataType) -> bool {
    let is_whole = match expr {
        Expr::Alias(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::InList(_) | Expr::Case(_) => true,
        Expr::Cast(_) => result.is_string(),
        Expr::BinaryExpr(it) => {
            matches!(it.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
        }
        Expr::ScalarFunction(call) => OF_WHOLE_TEXTS.contains(&call.name()),
        Expr::AggregateFunction(call) => OF_WHOLE_TEXTS.contains(&call.func.name()),
        Expr::WindowFunction(call) => OF_WHOLE_TEXTS.contains(&call.fun.name()),
        _ => false,
    };
    is_whole && !result.is_nested() && !operands.iter().any(|it| it.as_literal().is_some_and(may_be_replaced))
}

/// Whether it may ask if two texts are equal, both of which may have U+FFFD.
fn compares_texts(expr: &Expr, operands: &[&Expr], schema: &DFSchema) -> bool {
    let name = match expr {
        Expr::Alias(_) | Expr::Cast(_) | Expr::TryCast(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => return false,
        Expr::Case(case) if case.expr.is_none() => return false,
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
