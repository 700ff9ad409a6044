//! A query's progress, on standard error and only if that is a terminal.

use std::convert::Infallible;
use std::time::Duration;

use holdfast_protocol::{QueryId, QueryState};
use indicatif::{ProgressBar, ProgressStyle};

use super::api::{Api, Stats, Status};
use super::session::Printed;

const REFRESH: Duration = Duration::from_millis(200);

pub struct Progress(ProgressBar);

impl Progress {
    pub fn start() -> Self {
        let style = ProgressStyle::with_template("{spinner:.cyan} {elapsed:>3} {bar:28.cyan/dim} {wide_msg}");
        Self(ProgressBar::new(1).with_style(style.expect("a valid template").progress_chars("━╸─")))
    }

    pub async fn follow(&self, api: &Api, id: &QueryId) -> Infallible {
        if self.0.is_hidden() {
            return std::future::pending().await;
        }
        // A query that is over by the first refresh never shows a bar.
        tokio::time::sleep(REFRESH).await;
        if !self.0.is_finished() {
            self.0.set_message("waiting for a coordinator");
            self.0.enable_steady_tick(Duration::from_millis(100));
        }
        loop {
            if let Ok(status) = api.status(id).await
                && !self.0.is_finished()
            {
                // Stages are defined as the query goes, so the bar is full only once it has ended.
                self.0.set_length(status.stats.tasks + u64::from(status.state != QueryState::Complete));
                self.0.set_position(status.stats.tasks_finished);
                self.0.set_message(describe(&status));
            }
            tokio::time::sleep(REFRESH).await;
        }
    }

    pub fn suspend<T>(&self, write: impl FnOnce() -> T) -> T {
        if self.0.message().is_empty() || self.0.is_finished() { write() } else { self.0.suspend(write) }
    }

    /// For good.
    pub fn clear(&self) {
        if !self.0.is_finished() {
            self.0.finish_and_clear();
        }
    }

    pub fn elapsed(&self) -> Duration {
        self.0.elapsed()
    }

    pub async fn summarize(&self, api: &Api, id: &QueryId, printed: Printed, elapsed: Duration) {
        if !self.0.is_hidden() {
            let seconds = elapsed.as_secs_f64();
            let churn = api.status(id).await.map(|status| churn(&status.stats)).unwrap_or_default();
            let first = if printed.is_cut_short { "The first " } else { "" };
            eprintln!("{first}{} in {seconds:.2} s{churn} · {id}", count(printed.rows as u64, "row"));
        }
    }
}

pub fn describe(Status { state, stats, pages, .. }: &Status) -> String {
    match state {
        QueryState::Queued => "queued".into(),
        QueryState::Running => {
            let workers = count(stats.workers.len() as u64, "worker");
            format!("{}/{} tasks on {workers}{}", stats.tasks_finished, stats.tasks, churn(stats))
        }
        _ => format!("reading {}", count(*pages, "page")),
    }
}

fn churn(stats: &Stats) -> String {
    let costs = [(stats.tasks_rerun, "re-run"), (stats.takeovers, "takeover")];
    costs.iter().filter(|(n, _)| *n > 0).map(|(n, noun)| format!(" · {}", count(*n, noun))).collect()
}

fn count(n: u64, noun: &str) -> String {
    format!("{n} {noun}{}", if n == 1 { "" } else { "s" })
}
