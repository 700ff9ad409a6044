//! `holdfast demo`: one query, three lost nodes, and the right answer.
//!
//! Each blow is struck by the query's progress and not by the clock, so it lands on a fast machine as on a slow one.
//! The demo fails if the query did not have to recover.

mod cluster;
pub mod shipments;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use holdfast_protocol::{QueryId, QueryState};
use tokio::signal::unix::{SignalKind, signal};

use self::cluster::Cluster;
use self::shipments::{Answer, QUERY};
use crate::client::api::{Api, Status, Submission, text};
use crate::client::format::{Format, Printer};
use crate::client::{fresh_id, progress};

const NOTICE: Duration = Duration::from_secs(2);
/// How many tasks finish between one blow and the next.
const TASKS_BETWEEN_BLOWS: u64 = 24;

#[derive(clap::Args)]
pub struct Settings {}

pub async fn run(_: Settings) -> anyhow::Result<ExitCode> {
    let dir = tempfile::Builder::new().prefix("holdfast-demo-").tempdir()?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    println!("Making six million shipments, and working out the answer without the engine ...");
    let expected = shipments::make(&dir.path().join("tables/shipments"))?;
    println!("Starting 2 coordinators and 5 workers ...");
    let mut cluster = Cluster::start(dir.path())?;
    let outcome = tokio::select! {
        outcome = perform(&mut cluster, &expected) => outcome.map(|()| ExitCode::SUCCESS),
        _ = interrupt.recv() => Ok(130.into()),
        _ = terminate.recv() => Ok(143.into()),
    };
    cluster.stop().await?;
    outcome
}

async fn perform(cluster: &mut Cluster, expected: &Answer) -> anyhow::Result<()> {
    let api = cluster.until_ready().await?;
    println!("\nWhich shipments could have shared a vehicle?\n\n{QUERY}\n");
    let show = Show { api, cluster, id: fresh_id(), started: Instant::now() };
    let submission = Submission { sql: QUERY.into(), class: "adhoc".into(), ..Submission::default() };
    let status = show.api.submit(&show.id, &submission).await?;
    show.say(&status, "the query is accepted");

    let status = show.after_more_tasks(&status).await?;
    let reclaimed = status.stats.workers[0].clone();
    cluster.client(&reclaimed)?.notice(NOTICE.as_secs_f64()).await?;
    show.say(&status, &format!("worker {reclaimed} is reclaimed, with {} seconds' notice", NOTICE.as_secs()));
    let deadline = async {
        tokio::time::sleep(NOTICE).await;
        // It has probably drained and left by now.
        let _ = cluster.kill(&reclaimed);
    };
    let ((), outcome) = tokio::join!(deadline, show.finish(status, &reclaimed, expected));
    outcome
}

struct Show<'a> {
    api: Api,
    cluster: &'a Cluster,
    id: QueryId,
    started: Instant,
}

impl Show<'_> {
    async fn finish(&self, status: Status, reclaimed: &str, expected: &Answer) -> anyhow::Result<()> {
        let status = self.after_more_tasks(&status).await?;
        let vanished = status.stats.workers.iter().find(|id| *id != reclaimed).context("no other worker is busy")?;
        self.cluster.kill(vanished)?;
        self.say(&status, &format!("worker {vanished} vanishes, with its data"));

        let status = self.after_more_tasks(&status).await?;
        let owner = status.owner.as_deref().context("a running query has an owner")?;
        self.cluster.kill(owner)?;
        self.say(&status, &format!("coordinator {owner}, which owns the query, is killed"));

        let (answer, table) = self.read().await?;
        let status = self.api.status(&self.id).await?;
        self.say(&status, &format!("coordinator {} has finished it", status.owner.as_deref().unwrap_or_default()));
        println!("\n{table}");
        ensure!(answer == *expected, "the answer is WRONG; it should be {expected:?}");
        let stats = status.stats;
        ensure!(
            stats.takeovers > 0 && stats.recovery_attempts > 0,
            "the answer is right, but the query did not need to recover"
        );
        println!("The answer is right, to the cent. Of {} tasks, {} ran again.", stats.tasks, stats.tasks_rerun);
        Ok(())
    }

    async fn after_more_tasks(&self, before: &Status) -> anyhow::Result<Status> {
        loop {
            let status = self.api.status(&self.id).await?;
            let is_live = matches!(status.state, QueryState::Queued | QueryState::Running);
            ensure!(is_live, "the query was {:?} before every node had been taken away", status.state);
            let has_advanced = status.stats.tasks_finished >= before.stats.tasks_finished + TASKS_BETWEEN_BLOWS;
            if has_advanced && status.stats.workers.len() > 1 {
                return Ok(status);
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn read(&self) -> anyhow::Result<(Answer, String)> {
        let (mut answer, mut table, mut printer) =
            (Answer::new(), String::new(), Printer::new(Format::Table).expect("a table is text"));
        for number in 0.. {
            let page = self.api.page(&self.id, number).await?;
            answer.extend(
                page.rows.iter().map(|row| row.iter().filter_map(|value| text(value)).map(Into::into).collect()),
            );
            table.extend(printer.render(&page));
            if page.last {
                break;
            }
        }
        Ok((answer, table))
    }

    fn say(&self, status: &Status, what: &str) {
        let progress = if status.state == QueryState::Running { progress::describe(status) } else { String::new() };
        println!("{}", format!("{:5.1} s  {what:<62} {progress}", self.started.elapsed().as_secs_f64()).trim_end());
    }
}
