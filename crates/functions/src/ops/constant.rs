//! What can be told of an expression while it is bound.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::Field;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, Volatility, lit};

use crate::Typed;
use crate::kernel::BoundKernel;

/// A literal in place of kernels and casts over literals. Anything else stays, and so does what fails.
pub fn fold(value: Typed) -> Typed {
    match value.expr {
        Expr::Literal(..) => value,
        _ => Typed::new(evaluate(&value.expr).map_or(value.expr, lit), value.ty),
    }
}

#[recursive::recursive]
fn evaluate(expr: &Expr) -> Option<ScalarValue> {
    static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);
    match expr {
        Expr::Literal(value, _) => Some(value.clone()),
        Expr::Cast(cast) => evaluate(&cast.expr)?.cast_to(cast.field.data_type()).ok(),
        Expr::ScalarFunction(call) if call.func.signature().volatility == Volatility::Immutable => {
            let returns = BoundKernel::of(&call.func)?.binding().returns.to_arrow();
            let args: Vec<ScalarValue> = call.args.iter().map(evaluate).collect::<Option<_>>()?;
            call.func.should_evaluate_const(&args.iter().collect::<Vec<_>>()).then_some(())?;
            let field = |data_type| Arc::new(Field::new("", data_type, true));
            let result = call.func.invoke_with_args(ScalarFunctionArgs {
                arg_fields: args.iter().map(|arg| field(arg.data_type())).collect(),
                args: args.into_iter().map(ColumnarValue::Scalar).collect(),
                number_rows: 1,
                return_field: field(returns),
                config_options: Arc::clone(&OPTIONS),
            });
            if let Ok(ColumnarValue::Scalar(value)) = result { Some(value) } else { None }
        }
        _ => None,
    }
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
