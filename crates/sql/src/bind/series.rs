//! The table functions: Trino's `sequence`, and `generate_series` and `range`. None of them reaches a file.

use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::catalog::{TableFunction, TableFunctionArgs};
use datafusion::common::ScalarValue;
use datafusion::functions_table::{generate_series, range};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use holdfast_functions::{Type, call, cast, datetime, ops, session};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::scope::{Names, Relation, Scope};
use super::{Binder, PinnedTable, Result, invalid};
use crate::plan::build;
use crate::suggest::did_you_mean;
use crate::syntax::SqlError;
use crate::syntax::ast::{self, Ident, Span};

const FUNCTIONS: [&str; 3] = ["sequence", "generate_series", "range"];

type Arguments = [(Option<Ident>, ast::Expr)];

impl Binder<'_> {
    pub(super) fn table_function(&mut self, name: &Ident, args: &Arguments, lateral: &Scope) -> Result<Relation> {
        let (mut relation, column) = match name.name.as_str() {
            "sequence" => (self.sequence(args, name.span)?, "sequential_number"),
            "generate_series" | "range" => (self.generate_series(name, args, lateral)?, "value"),
            _ => {
                let advice = did_you_mean(&name.name, FUNCTIONS.into_iter());
                let message = format!("table function '{name}' does not exist{advice}");
                return Err(SqlError::new(ErrorCode::FunctionNotFound, name.span, message));
            }
        };
        relation.fields[0].name = Some(Ident::new(column, name.span));
        relation.fields[0].table = Arc::new([name.name.clone()]);
        Ok(relation)
    }

    /// So many rows.
    pub(super) fn series(&mut self, rows: usize) -> Result<LogicalPlan> {
        Ok(self.scan_series(&range(), &[lit(rows as i64)], Span::default())?.plan)
    }

    fn sequence(&mut self, args: &Arguments, span: Span) -> Result<Relation> {
        const PARAMETERS: [&str; 3] = ["start", "stop", "step"];
        let mut values = [Some(0), None, Some(1)];
        for (position, (name, arg)) in args.iter().enumerate() {
            let index = name.as_ref().map_or(Some(position), |name| PARAMETERS.iter().position(|it| *it == name.name));
            let slot = index.and_then(|index| values.get_mut(index));
            let slot = slot.ok_or_else(|| invalid(arg.span, "sequence takes start, stop and step"))?;
            let value = self.constant(arg, "an argument of sequence")?;
            *slot = build::constant(&cast::coerce(value, &Type::Bigint, self.context)?.expr)?
                .and_then(|it| it.try_into().ok());
        }
        match values {
            [Some(start), Some(stop), Some(step)] if step != 0 && (start == stop || (start < stop) == (step > 0)) => {
                self.scan_series(&generate_series(), &[start, stop, step].map(lit::<i64>), span)
            }
            _ => Err(invalid(span, "sequence needs a start, a stop, and a step that leads from one to the other")),
        }
    }

    fn generate_series(&mut self, name: &Ident, args: &Arguments, lateral: &Scope) -> Result<Relation> {
        if !(1..=3).contains(&args.len()) || args.iter().any(|(name, _)| name.is_some()) {
            return Err(invalid(name.span, format!("{name} takes a stop, or a start, a stop and perhaps a step")));
        }
        let scope = lateral.nested(Names::Columns(&[]));
        let (mut values, steps) = self.in_clause("FROM", |binder| {
            args.iter().map(|(_, arg)| binder.expr(arg, &scope)).collect::<Result<Vec<_>>>()
        })?;
        if let [start, stop, ..] = &mut values[..]
            && is_time(&start.ty)
            && is_time(&stop.ty)
        {
            // A series has one type, and one zone.
            let mut bounds = ops::comparands(vec![start.clone(), stop.clone()], self.context)?;
            values[..2].swap_with_slice(&mut bounds);
        }
        let mut constants = Vec::new();
        for value in &values {
            constants.extend(build::constant(&value.expr)?.map(as_argument).transpose()?);
        }
        let types = values.iter().map(|value| &value.ty).collect_vec();
        if constants.len() == args.len() && !make_a_series(&types) {
            let message =
                format!("{name} takes integers, or two times and an interval, not ({})", types.iter().join(", "));
            return Err(invalid(name.span, message));
        }
        match name.name.as_str() {
            "range" if constants.len() == args.len() => self.scan_series(&range(), &constants, name.span),
            _ if constants.len() == args.len() => self.scan_series(&generate_series(), &constants, name.span),
            "generate_series" if args.len() > 1 && !matches!(values[0].ty, Type::TimestampTz { .. }) => {
                let input = self.take_steps(build::one_row(), steps)?;
                if values.len() == 2 && values[0].ty == Type::Date {
                    values.push(datetime::interval("1 day", false, None, None)?);
                }
                let list = call("generate_series", values, self.context)?;
                self.unnest_values(Relation { plan: input, fields: Vec::new() }, vec![list], false, false)
            }
            _ => Err(SqlError::not_supported(name.span, format_args!("{name} of a value that is not a constant"))),
        }
    }

    fn scan_series(&mut self, function: &TableFunction, args: &[Expr], span: Span) -> Result<Relation> {
        let provider = function.create_table_provider_with_args(TableFunctionArgs::new(args, session()))?;
        self.scan(
            &PinnedTable {
                is_hidden: false,
                is_sealed: false,
                allows_reuse: false,
                needs_partition_filter: false,
                expansion: None,
                policy: None,
                path: Arc::new([function.name().to_owned()]),
                provider,
                denied: Vec::new(),
                hides_text: false,
                hides_files: false,
            },
            span,
        )
    }
}

fn is_time(ty: &Type) -> bool {
    matches!(ty, Type::Date | Type::Timestamp(_) | Type::TimestampTz { .. } | Type::Unknown)
}

fn make_a_series(types: &[&Type]) -> bool {
    match types {
        _ if types.iter().all(|ty| ty.is_integer() || **ty == Type::Unknown) => true,
        [start, stop, Type::IntervalDayTime | Type::IntervalYearMonth | Type::Unknown] => {
            is_time(start) && is_time(stop)
        }
        _ => false,
    }
}

/// In the one type of its kind that DataFusion's series take.
fn as_argument(value: ScalarValue) -> Result<Expr> {
    let wanted = match value.data_type() {
        integer if integer.is_integer() => DataType::Int64,
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Nanosecond, zone),
        DataType::Duration(_) | DataType::Interval(_) => DataType::Interval(IntervalUnit::MonthDayNano),
        other => other,
    };
    Ok(lit(value.cast_to(&wanted)?))
}
