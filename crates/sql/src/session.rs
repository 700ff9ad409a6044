//! The rules that every query is planned with.

use std::sync::{Arc, LazyLock};

use datafusion::execution::{SessionState, SessionStateDefaults};
use datafusion::logical_expr::planner::ExprPlanner;
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;

use crate::{exact, optimize, repair};

/// Built once, because building it takes longer than planning a small query.
pub fn session() -> &'static SessionState {
    static SESSION: LazyLock<SessionState> = LazyLock::new(build);
    &SESSION
}

fn build() -> SessionState {
    let mut expr_planners: Vec<Arc<dyn ExprPlanner>> = vec![
        Arc::new(exact::DivideDecimalsAsDoubles),
        Arc::new(repair::KeepHoursOfDates),
        Arc::new(repair::MultiplyIntervals),
        Arc::new(repair::NameCastArguments),
    ];
    expr_planners.extend(SessionStateDefaults::default_expr_planners());

    holdfast_functions::session_builder()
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
