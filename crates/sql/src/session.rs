//! The functions, rules and options that every query shares.

use std::sync::{Arc, LazyLock};

use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::planner::ExprPlanner;
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::prelude::SessionConfig;

use crate::limits::{bound, string_agg};
use crate::{exact, optimize, repair};

pub const CATALOG: &str = "holdfast";
pub const SCHEMA: &str = "default";

/// Built once, because building it takes longer than planning a small query. Workers must decode plans with these
/// functions: DataFusion's own `sum` has the same name as ours, and wraps around.
pub fn session() -> &'static SessionState {
    static SESSION: LazyLock<SessionState> = LazyLock::new(build);
    &SESSION
}

fn build() -> SessionState {
    let mut scalar_functions: Vec<_> = SessionStateDefaults::default_scalar_functions()
        .into_iter()
        .map(bound)
        .map(repair::with_text_as_dates)
        .collect();
    scalar_functions.extend(exact::scalar_functions().chain(repair::span_functions().clone()));
    scalar_functions.extend([repair::plain_float(), repair::multiply_interval(), repair::range_key()].map(Arc::clone));
    scalar_functions.extend(optimize::list_functions().clone());
    let mut aggregate_functions: Vec<_> =
        SessionStateDefaults::default_aggregate_functions().into_iter().map(exact::with_sliding_moments).collect();
    aggregate_functions.extend(exact::aggregate_functions().into_iter().chain([exact::percentile(), string_agg()]));
    aggregate_functions.push(optimize::gathered_count());
    let mut expr_planners: Vec<Arc<dyn ExprPlanner>> = vec![
        Arc::new(exact::DivideDecimalsAsDoubles),
        Arc::new(repair::KeepHoursOfDates),
        Arc::new(repair::MultiplyIntervals),
        Arc::new(repair::NameCastArguments),
    ];
    expr_planners.extend(SessionStateDefaults::default_expr_planners());

    SessionStateBuilder::new_with_default_features()
        .with_config(config())
        .with_scalar_functions(scalar_functions)
        .with_aggregate_functions(aggregate_functions)
        .with_expr_planners(expr_planners)
        .with_relation_planners(vec![Arc::new(repair::TablesWithoutKeys)])
        .with_analyzer_rules(analyzer_rules())
        .with_optimizer_rules(optimize::rules())
        .build()
}

fn analyzer_rules() -> Vec<Arc<dyn AnalyzerRule + Send + Sync>> {
    vec![
        Arc::new(ResolveGroupingFunction::new()),
        Arc::new(repair::CompareWithTotals),
        Arc::new(repair::FoldHaving),
        Arc::new(exact::PreferFloats),
        Arc::new(repair::RefuseMisreadings),
        Arc::new(repair::KeepBackslashes),
        Arc::new(repair::ReadWholeTimes),
        Arc::new(repair::CompareTextUnrounded),
        Arc::new(repair::WidenRangeKeys),
        Arc::new(TypeCoercion::new()),
        Arc::new(repair::CompareInMicroseconds),
        Arc::new(exact::CheckArithmetic),
        Arc::new(repair::JustifyDifferences),
        Arc::new(repair::NumberCopies),
        Arc::new(repair::PlainKeys),
        Arc::new(repair::NameSubqueryValues),
        Arc::new(repair::NameCorrelatedKeys),
    ]
}

fn config() -> SessionConfig {
    SessionConfig::new()
        .with_default_catalog_and_schema(CATALOG, SCHEMA)
        .set_str("datafusion.execution.time_zone", "+00:00")
        // The check fails whenever a rewrite, such as of a correlated `count`, loses track of a column having no NULLs.
        .set_bool("datafusion.execution.skip_physical_aggregate_schema_check", true)
        .set_bool("datafusion.sql_parser.parse_float_as_decimal", true)
}
