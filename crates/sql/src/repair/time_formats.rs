//! Formats by which text is read as a time. Where one does not give a whole time of day, DataFusion takes midnight. And
//! its `%f` counts nanoseconds, so that `01.5` is hardly more than a second.

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use datafusion::optimizer::AnalyzerRule;
use holdfast_functions::legacy::rewrite::rewrite_expressions;

/// Runs before type coercion.
#[derive(Debug)]
pub struct ReadWholeTimes;

impl AnalyzerRule for ReadWholeTimes {
    fn name(&self) -> &str {
        "read_whole_times"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, |mut expr, _| {
            let mut changed = false;
            if let Expr::ScalarFunction(call) = &mut expr
                && (call.name().starts_with("to_timestamp") || call.name() == "to_unixtime")
            {
                for format in call.args.iter_mut().skip(1) {
                    changed |= mend(format)?;
                }
            }
            Ok(Transformed::new_transformed(expr, changed))
        })
    }
}

fn mend(format: &mut Expr) -> Result<bool> {
    let Some(text) = format.as_literal().and_then(|value| value.try_as_str()?) else { return Ok(false) };
    let has = |codes: &str| {
        codes.chars().any(|code| ["%", "%-", "%_"].iter().any(|mark| text.contains(&format!("{mark}{code}"))))
    };
    if (has("HkIl") && !has("M")) || (has("Il") && !has("pP")) {
        return not_impl_err!(
            "a format with an hour needs minutes too, and %I needs %p; add them to the text and its format"
        );
    }
    let has_fraction = text.contains(".%f");
    if has_fraction {
        *format = lit(text.replace(".%f", "%.f"));
    }
    Ok(has_fraction)
}
