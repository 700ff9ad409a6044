//! The functions and options that both sides of a query share.

use std::sync::LazyLock;

use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::prelude::SessionConfig;

use crate::registry;

pub const CATALOG: &str = "holdfast";
pub const SCHEMA: &str = "default";

/// Built once, because building it takes longer than planning a small query. Workers must decode plans with these
/// functions: DataFusion's own `sum` has the same name as ours, and wraps around.
pub fn session() -> &'static SessionState {
    static SESSION: LazyLock<SessionState> = LazyLock::new(build);
    &SESSION
}

fn build() -> SessionState {
    let ours = registry();
    SessionStateBuilder::new_with_default_features()
        .with_config(config())
        .with_scalar_functions([SessionStateDefaults::default_scalar_functions(), ours.scalar_udfs.clone()].concat())
        .with_aggregate_functions(
            [SessionStateDefaults::default_aggregate_functions(), ours.aggregate_udfs.clone()].concat(),
        )
        .with_window_functions([SessionStateDefaults::default_window_functions(), ours.window_udfs.clone()].concat())
        .build()
}

fn config() -> SessionConfig {
    SessionConfig::new()
        .with_default_catalog_and_schema(CATALOG, SCHEMA)
        .set_str("datafusion.execution.time_zone", "+00:00")
        // The check fails whenever a rewrite, such as of a correlated `count`, loses track of a column having no NULLs.
        .set_bool("datafusion.execution.skip_physical_aggregate_schema_check", true)
}
