//! What can be told of an expression while it is bound.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::Field;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, Volatility, lit};

use crate::kernel::BoundKernel;
use crate::lambda::Closure;
use crate::{Type, Typed};

/// A literal in place of kernels and casts over literals. Anything else stays, and so does what fails.
pub fn fold(value: Typed) -> Typed {
    match value.expr {
        Expr::Literal(..) => value,
        _ => Typed::new(evaluate(&value.expr).map_or(value.expr, lit), value.ty),
    }
}

#[recursive::recursive]
fn evaluate(expr: &Expr) -> Option<ScalarValue> {
    match expr {
        Expr::Literal(value, _) => Some(value.clone()),
        Expr::Cast(cast) => evaluate(&cast.expr)?.cast_to(cast.field.data_type()).ok(),
        Expr::ScalarFunction(call) if call.func.signature().volatility == Volatility::Immutable => {
            invoke(&call.func, call.args.iter().map(evaluate))?.ok()
        }
        _ => None,
    }
}

/// `None` if an argument is unknown, or if the function is not one to call while planning.
fn invoke(function: &ScalarUDF, args: impl Iterator<Item = Option<ScalarValue>>) -> Option<Result<ScalarValue>> {
    static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);
    let returns = BoundKernel::of(function)?.binding().returns.to_arrow();
    let args: Vec<ScalarValue> = args.collect::<Option<_>>()?;
    function.should_evaluate_const(&args.iter().collect::<Vec<_>>()).then_some(())?;
    let field = |data_type| Arc::new(Field::new("", data_type, true));
    let result = function.invoke_with_args(ScalarFunctionArgs {
        arg_fields: args.iter().map(|arg| field(arg.data_type())).collect(),
        args: args.into_iter().map(ColumnarValue::Scalar).collect(),
        number_rows: 1,
        return_field: field(returns),
        config_options: Arc::clone(&OPTIONS),
    });
    result.map(|value| if let ColumnarValue::Scalar(value) = value { Some(value) } else { None }).transpose()
}

/// How a call of a function of texts fails if each argument that is not constant is empty. That shows a pattern or a
/// language which it refuses for every row.
pub fn failure_on_empty_texts(expr: &Expr) -> Option<DataFusionError> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let binding = BoundKernel::of(&call.func)?.binding();
    let empty =
        |ty: &Type| (ty.is_text() && binding.closures.is_empty()).then(|| ScalarValue::Utf8View(Some("".into())));
    let args = call.args.iter().enumerate().map(|(at, arg)| evaluate(arg).or_else(|| empty(binding.args.get(at)?)));
    invoke(&call.func, args)?.err()
}

/// The bodies of a call's lambdas, which are not among its children.
pub fn lambda_bodies(expr: &Expr) -> Result<Vec<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(Vec::new()) };
    BoundKernel::of(&call.func).iter().flat_map(|it| &it.binding().closures).map(Closure::body).collect()
}

/// Whether it may be written twice: it gives the same value both times, and is too small for the copies, if such
/// expressions are nested, to grow exponentially.
pub fn can_repeat(expr: &Expr) -> bool {
    const MAX_NODES: usize = 64;
    let mut nodes = 0;
    let walk = expr.apply(|node| {
        nodes += 1;
        Ok(if nodes > MAX_NODES || node.is_volatile_node() {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    });
    walk.is_ok_and(|ended| ended != TreeNodeRecursion::Stop)
}

/// Whether it costs nothing, and cannot fail.
pub fn is_trivial(expr: &Expr) -> bool {
    match expr {
        Expr::Cast(cast) => is_trivial(&cast.expr),
        other => matches!(other, Expr::Column(_) | Expr::Literal(..) | Expr::OuterReferenceColumn(..)),
    }
}
