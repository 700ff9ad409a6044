//! Scalar functions of our own: a plain `fn` over a batch, which knows the SQL types of its call.

mod compiled;
mod distinct;
mod input;
mod invocation;
mod output;
mod per_value;
mod size;

use std::any::Any;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock, OnceLock};

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
pub use compiled::Compiled;
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
pub use distinct::Distinct;
use holdfast_protocol::{ErrorCode, QueryError};
pub use input::{Column, Input};
pub use invocation::Invocation;
use itertools::Itertools;
pub use output::{Output, check_size, map_array};
use per_value::PerValue;
use serde::{Deserialize, Serialize};
pub use size::{bytes_of_rows, total_bytes};

use crate::error::error;
use crate::failure::is_infallible;
use crate::failure::rules::Rule;
use crate::lambda::Closure;
use crate::{Context, Type, Typed, Zone, cast, classify, datetime};

pub type Run = fn(&Invocation) -> Result<ArrayRef>;

#[derive(Clone, Copy)]
pub struct Kernel {
    pub(crate) name: &'static str,
    /// Its place among the overloads of the function `name`, if it is one.
    pub(crate) overload: Option<u16>,
    run: Run,
    /// `None` if it has declared nothing, and so may fail.
    pub(crate) fails: Option<Rule>,
    is_strict: bool,
    is_volatile: bool,
    is_expansive: bool,
    is_ascending: bool,
    takes_any_layout: bool,
    /// Whether it looks at the characters of its texts, as opposed to only comparing and moving them.
    pub(crate) reads_characters: bool,
}

/// What a kernel knows of one call before it sees any row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Binding {
    pub args: Vec<Type>,
    pub returns: Type,
    pub zone: Zone,
    /// The start of the query, in microseconds since 1970. A time of day takes its date and its offset from it.
    /// A call without such a type gets only the year, so that equal queries have equal plans.
    pub now_us: i64,
    /// It fails on the values on which Trino does.
    pub is_tried: bool,
    /// It does so because its statement is [strict](Context::is_strict), and an error says that.
    is_strict: bool,
    /// It may give NULL for a row that fails: see [`with_null_on_failure`].
    is_null_on_failure: bool,
    /// Of a random call: see [`drawn_at`].
    place: u32,
    /// The body of each argument that is a lambda. What they capture follows the arguments that `args` describes.
    pub closures: Vec<Closure>,
}

impl Binding {
    fn new(args: Vec<Type>, returns: Type, context: &Context) -> Self {
        let (Context { zone, clock, is_strict, .. }, is_tried) = (context, context.fails_as_trino());
        let is_time = |ty: &Type| matches!(ty, Type::Time(_) | Type::TimeTz(_));
        let has_time = args.iter().chain([&returns]).any(|ty| ty.contains(&is_time));
        Self {
            args,
            returns,
            zone: *zone,
            now_us: if has_time { clock.now_us() } else { clock.year_us() },
            is_tried,
            is_strict: *is_strict,
            is_null_on_failure: false,
            place: 0,
            closures: Vec::new(),
        }
    }

    fn explain(&self, failure: DataFusionError) -> DataFusionError {
        const ADVICE: &str = "SEMI or ANTI is an alias in this query, as in Trino; for the join, write LEFT before it";
        match self.is_strict.then(|| classify(&failure)) {
            Some(QueryError { code: code @ (ErrorCode::InvalidValue | ErrorCode::NumericOverflow), message })
                if !message.contains(ADVICE) =>
            {
                error(code, format_args!("{message} ({ADVICE})"))
            }
            _ => failure,
        }
    }
}

impl Kernel {
    /// It must give NULL wherever an argument is NULL: the optimizer counts on that.
    pub const fn new(name: &'static str, run: Run) -> Self {
        Self {
            name,
            overload: None,
            run,
            fails: None,
            is_strict: true,
            is_volatile: false,
            is_expansive: false,
            is_ascending: false,
            takes_any_layout: false,
            reads_characters: false,
        }
    }

    /// One that looks at the characters of its texts. See [`escaped_text`](crate::escaped_text).
    pub const fn of_characters(name: &'static str, run: Run) -> Self {
        Self { reads_characters: true, ..Self::new(name, run) }
    }

    /// Declares when it can fail. Security rests on that: see [`crate::failure`].
    pub const fn fails(self, rule: Rule) -> Self {
        Self { fails: Some(rule), ..self }
    }

    pub const fn called_on_null(self) -> Self {
        Self { is_strict: false, ..self }
    }

    pub const fn volatile(self) -> Self {
        Self { is_volatile: true, ..self }
    }

    /// Its result can be far larger than its arguments, as that of `repeat` is. A constant call is then left to the
    /// workers, instead of being copied into the plan and the ledger.
    pub const fn expansive(self) -> Self {
        Self { is_expansive: true, ..self }
    }

    /// Its result never falls as a date or timestamp argument rises, so a filter on it becomes one on that argument.
    pub const fn ascending(self) -> Self {
        Self { is_ascending: true, ..self }
    }

    /// Its arguments need not be in the layout of their SQL types.
    pub(crate) const fn taking_any_layout(self) -> Self {
        Self { takes_any_layout: true, ..self }
    }

    pub fn call(self, args: Vec<Typed>, returns: Type, context: &Context) -> Typed {
        let (exprs, args) = args.into_iter().map(|arg| (arg.expr, arg.ty)).unzip();
        self.call_bound(self.binding(args, returns, context), exprs)
    }

    pub(crate) fn binding(self, args: Vec<Type>, returns: Type, context: &Context) -> Binding {
        if self.is_volatile {
            context.is_random.raise();
        }
        Binding::new(args, returns, context)
    }

    pub(crate) fn call_bound(self, binding: Binding, args: Vec<Expr>) -> Typed {
        let returns = binding.returns.clone();
        Typed::new(Expr::ScalarFunction(ScalarFunction::new_udf(self.bind(binding), args)), returns)
    }

    pub(crate) fn bind(self, binding: Binding) -> Arc<ScalarUDF> {
        let data_type = binding.returns.to_arrow();
        let (prepared, per_value) = Default::default();
        Arc::new(ScalarUDF::from(BoundKernel { kernel: self, binding, data_type, prepared, per_value }))
    }
}

/// The date or timestamp argument of a call whose result never falls as that argument rises, such as `year(day)`.
pub fn ascending_argument(expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let bound = BoundKernel::of(&call.func).filter(|bound| bound.kernel.is_ascending)?;
    datetime::rising_argument(&bound.binding, &call.args)
}

/// Tells a random call from those that read alike by its place in the text, so that no rule takes two draws for one.
pub fn drawn_at(mut value: Typed, place: u32) -> Typed {
    if let Expr::ScalarFunction(call) = &mut value.expr
        && let Some(bound) = BoundKernel::of(&call.func).filter(|bound| bound.kernel.is_volatile)
    {
        call.func = bound.kernel.bind(Binding { place, ..bound.binding.clone() });
    }
    value
}

/// Lets the calls in the body of a `try` give NULL for the rows that fail, which saves `try` the search for those rows.
///
/// That is done where the NULL is sure to become the body's value, and nothing else that may fail is computed for the row.
pub fn with_null_on_failure(mut body: Expr) -> Expr {
    let mut part = &mut body;
    while let Expr::ScalarFunction(call) = part
        && let Some(bound) = BoundKernel::of(&call.func).filter(|bound| bound.is_strict() && !bound.is_volatile())
    {
        call.func = bound.kernel.bind(Binding { is_null_on_failure: true, ..bound.binding.clone() });
        let Ok(only) = call.args.iter_mut().filter(|arg| !is_infallible(arg)).exactly_one() else { break };
        part = only;
    }
    body
}

pub struct BoundKernel {
    kernel: Kernel,
    binding: Binding,
    data_type: DataType,
    prepared: OnceLock<Box<dyn Any + Send + Sync>>,
    per_value: PerValue,
}

impl BoundKernel {
    /// Of the lambdas that it carries.
    pub fn closure_bytes(&self) -> usize {
        self.binding.closures.iter().map(Closure::encoded_bytes).sum()
    }

    pub fn of(function: &ScalarUDF) -> Option<&Self> {
        function.inner().downcast_ref()
    }

    pub fn kernel(&self) -> Kernel {
        self.kernel
    }

    pub fn binding(&self) -> &Binding {
        &self.binding
    }

    fn is_volatile(&self) -> bool {
        self.kernel.is_volatile || self.binding.closures.iter().any(Closure::is_volatile)
    }

    /// A call that gives bytes wants the stored ones.
    fn reads_characters(&self) -> bool {
        self.kernel.reads_characters && !self.binding.returns.contains(&|ty| *ty == Type::Varbinary)
    }

    fn identity(&self) -> (&str, Option<u16>, &Binding) {
        (self.kernel.name, self.kernel.overload, &self.binding)
    }
}

impl ScalarUDFImpl for BoundKernel {
    fn name(&self) -> &str {
        self.kernel.name
    }

    /// DataFusion tells expressions apart by these names, and two casts of one column differ only in their types.
    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        let args = args.iter().map(Expr::schema_name).join(", ");
        let zone = if let Type::TimestampTz { zone: Some(zone), .. } = self.binding.returns {
            format!(" {zone}")
        } else {
            String::new()
        };
        Ok(format!("{}({args})::{}{zone}", self.name(), self.binding.returns))
    }

    /// The binder has checked the types.
    fn signature(&self) -> &Signature {
        static ANY: LazyLock<[Signature; 2]> =
            LazyLock::new(|| [Volatility::Immutable, Volatility::Volatile].map(Signature::user_defined));
        &ANY[usize::from(self.is_volatile())]
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        Ok(types.to_vec())
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.data_type.clone())
    }

    fn is_strict(&self) -> bool {
        // A lambda may capture a NULL.
        self.kernel.is_strict && self.binding.closures.is_empty()
    }

    fn should_evaluate_const(&self, _: &[&ScalarValue]) -> bool {
        !self.kernel.is_expansive && self.binding.closures.is_empty()
    }

    fn simplify(&self, args: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(cast::fuse(self, &args).map_or(ExprSimplifyResult::Original(args), ExprSimplifyResult::Simplified))
    }

    fn preimage(&self, args: &[Expr], result: &Expr, _: &SimplifyContext) -> Result<PreimageResult> {
        let run = |values: Vec<ScalarValue>| {
            let values = values.into_iter().map(ColumnarValue::Scalar).collect();
            let result = (self.kernel.run)(&Invocation::new(values, 1, &self.binding, &self.prepared)?)?;
            ScalarValue::try_from_array(&result, 0)
        };
        let result = result.as_literal().filter(|_| self.kernel.is_ascending);
        Ok(result
            .and_then(|result| datetime::preimage(&self.binding, args, result, &run))
            .unwrap_or(PreimageResult::None))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        holdfast_interrupt::check();
        let is_scalar = |arg: &ColumnarValue| matches!(arg, ColumnarValue::Scalar(_));
        let is_null = |arg: &ColumnarValue| matches!(arg, ColumnarValue::Scalar(value) if value.is_null());
        if self.is_strict() && call.args.iter().any(|arg| is_null(arg) || arg.data_type().is_null()) {
            return Ok(ColumnarValue::Scalar(ScalarValue::try_new_null(&self.data_type)?));
        }
        // An empty batch must not fail for a constant that no row ever meets.
        if call.number_rows == 0 {
            return Ok(ColumnarValue::Array(arrow::array::new_empty_array(&self.data_type)));
        }
        // To learn whether a predicate rejects NULLs, the optimizer evaluates it on a column that has no type, and
        // widens what it meets by its own rules. An error only means that it learns nothing.
        let mut types = call.args.iter().map(ColumnarValue::data_type).zip(&self.binding.args);
        if !self.kernel.takes_any_layout
            && let Some((given, bound)) = types.find(|(given, bound)| !bound.is_laid_out_like(given))
        {
            return internal_err!("{} takes {bound}, not {given}", self.name());
        }
        let is_constant = !self.is_volatile() && call.args.iter().all(is_scalar);
        let rows = if is_constant { 1 } else { call.number_rows };
        let run = |args, rows| {
            let call = Invocation::new(args, rows, &self.binding, &self.prepared)?;
            if self.reads_characters() { call.by_characters(self.kernel.run) } else { (self.kernel.run)(&call) }
        };
        let result = if self.is_volatile() { run(call.args, rows) } else { self.per_value.run(call.args, rows, run) };
        let result = result.map_err(|failure| self.binding.explain(failure))?;
        if result.len() != rows || *result.data_type() != self.data_type {
            return internal_err!(
                "{} gave {} rows of {}, not {rows} of {}",
                self.name(),
                result.len(),
                result.data_type(),
                self.data_type
            );
        }
        if is_constant && !self.should_evaluate_const(&[]) {
            // Whoever takes the constant may copy it for every row.
            check_size(total_bytes(&result).saturating_mul(call.number_rows))?;
        }
        Ok(if is_constant {
            ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?)
        } else {
            ColumnarValue::Array(result)
        })
    }
}

impl PartialEq for BoundKernel {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for BoundKernel {}

impl Hash for BoundKernel {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.identity().hash(state);
    }
}

impl fmt::Debug for BoundKernel {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.identity().fmt(f)
    }
}
