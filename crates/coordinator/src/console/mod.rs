//! The web console: static files, compiled in.
//!
//! They hold no data, so they need no token. The page gets everything from the public HTTP interface, with the token
//! that the user gives it, and so looks the same on every coordinator, but for the trends, which each keeps for itself.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;

/// The browser loads nothing from elsewhere, and runs no script that a query's text or rows might smuggle in.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),*) => { [$((concat!("/console/", $name), include_str!($name))),*] };
}

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = files!(
        "console.css",
        "icon.svg",
        "main.js",
        "api.js",
        "login.js",
        "user.js",
        "dom.js",
        "units.js",
        "overview.js",
        "chart.js",
        "queries.js",
        "history.js",
        "query.js",
        "stages.js",
        "operators.js",
        "timeline.js",
        "editor.js",
        "statement.js",
        "cancel.js",
        "results.js",
        "fleet.js"
    );
    files.into_iter().chain([("/", include_str!("index.html"))]).fold(Router::new(), |router, (path, text)| {
        let headers = [
            (CONTENT_TYPE, content_type(path)),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}

fn content_type(path: &str) -> &'static str {
    match path.rsplit_once('.') {
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "js")) => "text/javascript; charset=utf-8",
        Some((_, "svg")) => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    }
}
