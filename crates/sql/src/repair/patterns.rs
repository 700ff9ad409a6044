//! DataFusion turns a regular expression that is mere text into `LIKE`, where a backslash in that text is an escape.
//! It leaves alone one that is in parentheses.

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch, StringConcat};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, binary_expr, lit};
use datafusion::optimizer::AnalyzerRule;
use holdfast_functions::legacy::rewrite::rewrite_expressions;

/// Runs before type coercion.
#[derive(Debug)]
pub struct KeepBackslashes;

impl AnalyzerRule for KeepBackslashes {
    fn name(&self) -> &str {
        "keep_backslashes"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, |mut expr, _| {
            let Some(pattern) = pattern_of(&mut expr).filter(|pattern| may_have_backslash(pattern)) else {
                return Ok(Transformed::no(expr));
            };
            let opened = binary_expr(lit("("), StringConcat, std::mem::take(pattern));
            *pattern = binary_expr(opened, StringConcat, lit(")"));
            Ok(Transformed::yes(expr))
        })
    }
}

fn pattern_of(expr: &mut Expr) -> Option<&mut Expr> {
    match expr {
        Expr::BinaryExpr(BinaryExpr {
            op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch, right, ..
        }) => Some(right),
        Expr::ScalarFunction(call) => (call.name() == "regexp_like").then(|| call.args.get_mut(1)).flatten(),
        _ => None,
    }
}

fn may_have_backslash(pattern: &Expr) -> bool {
    pattern
        .as_literal()
        .map(ScalarValue::try_as_str)
        .is_none_or(|text| text.flatten().is_some_and(|text| text.contains('\\')))
}
