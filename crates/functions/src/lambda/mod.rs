//! Lambdas, and `try`, whose argument is a lambda without parameters.
//!
//! A lambda's body is closed and moves inside the kernel that takes it. The columns that it mentions become further
//! arguments of that kernel. So DataFusion sees an ordinary function, and no rule can lift a part of the body out to
//! where it would be evaluated for other rows, or fail where `try` cannot catch it.

mod attempt;
mod callable;
mod carried;
mod closure;
mod encoding;

use std::sync::atomic::{AtomicU64, Ordering};

pub use attempt::{is_caught, null_on_failure, true_on_failure, try_};
pub use callable::Callable;
pub use carried::{fails, failure_of, outcome_of, unless_failed, value_of};
pub use closure::Closure;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{Lambda as LambdaExpr, LambdaVariable};
use datafusion::logical_expr::{Expr, lit};

pub use crate::registry::{Argument, call_with_lambdas as call};
use crate::{Context, Kernel, Registry, Type, Typed};

pub fn register(registry: &mut Registry) {
    registry.kernels(&[attempt::TRY, attempt::TRUE_ON_FAILURE]);
    carried::register(registry);
    registry
        .scalar("try", "The value, or NULL if it divides by zero, is out of range, or a cast or function refuses it.")
        .lower("T -> T", |mut call| {
            let [value] = call.take()?;
            Ok(try_(value, call.context)?.expr)
        });
}

/// A lambda while its call is being resolved.
#[derive(Clone, Debug)]
pub(crate) struct Lambda {
    pub names: Vec<String>,
    pub types: Vec<Type>,
    pub body: Typed,
}

impl Lambda {
    /// The variables' names only tell those of nested lambdas apart. They are gone once the lambda is closed.
    pub fn bind(types: &[Type], body: impl FnOnce(Vec<Typed>) -> Result<Typed>) -> Result<Self> {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let names = Vec::from_iter(types.iter().map(|_| format!("v{}", NEXT.fetch_add(1, Ordering::Relaxed))));
        let variables = names.iter().zip(types).map(|(name, ty)| {
            let field = arrow::datatypes::Field::new(name, ty.to_arrow(), true);
            Typed::new(Expr::LambdaVariable(LambdaVariable::new(name.clone(), Some(field.into()))), ty.clone())
        });
        Ok(Self { body: body(variables.collect())?, types: types.to_vec(), names })
    }
}

impl From<Lambda> for Typed {
    fn from(Lambda { names, types, body }: Lambda) -> Self {
        Self::new(Expr::Lambda(LambdaExpr::new(names, body.expr)), Type::Function(types, Box::new(body.ty)))
    }
}

/// Calls a kernel, some of whose arguments may be lambdas. In each one's place stands its text, for `EXPLAIN`.
pub fn call_kernel(kernel: Kernel, args: Vec<Typed>, returns: Type, context: &Context) -> Result<Typed> {
    let (mut exprs, types): (Vec<_>, _) = args.into_iter().map(|arg| (arg.expr, arg.ty)).unzip();
    let (mut binding, mut captures) = (kernel.binding(types, returns, context), Vec::new());
    for expr in &mut exprs {
        if let Expr::Lambda(lambda) = expr {
            let (closure, captured) = Closure::close(&lambda.params, std::mem::take(&mut lambda.body))?;
            *expr = lit(ScalarValue::Utf8View(Some(closure.to_string())));
            binding.closures.push(closure);
            captures.extend(captured);
        }
    }
    exprs.extend(captures);
    Ok(kernel.call_bound(binding, exprs))
}
