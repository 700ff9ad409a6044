//! One query, from submit to last page.

use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;

use anyhow::Context;
use holdfast_protocol::{ErrorCode, QueryId, QueryState};
use tokio::signal::ctrl_c;

use super::api::{Api, Error, Submission};
use super::format::{Format, Printer};
use super::progress::Progress;

pub struct Session {
    pub api: Api,
    pub format: Format,
}

pub enum Ending {
    Complete,
    Interrupted,
    /// As by `| head`. The query is left alone, so that it can be attached to.
    OutputClosed,
}

impl Ending {
    /// `None` if the next statement should run. Otherwise what a shell would report for the signal.
    pub fn exit_code(self) -> Option<ExitCode> {
        match self {
            Self::Complete => None,
            Self::Interrupted => Some(130.into()),
            Self::OutputClosed => Some(141.into()),
        }
    }
}

impl Session {
    pub async fn run(&self, id: &QueryId, submission: &Submission) -> anyhow::Result<Ending> {
        self.supervise(id, async |progress| {
            self.api.submit(id, submission).await?;
            self.print_pages(id, 0, progress).await
        })
        .await
    }

    pub async fn attach(&self, id: &QueryId, from_page: Option<u64>) -> anyhow::Result<Ending> {
        self.supervise(id, async |progress| {
            let after_mark = self.api.status(id).await?.acknowledged.map_or(0, |page| page + 1);
            match self.print_pages(id, from_page.unwrap_or(after_mark), progress).await {
                Err(error) if from_page.is_none() && has_code(&error, ErrorCode::PageOutOfRange) => {
                    progress.suspend(|| eprintln!("Every page has been read. --from-page 0 prints them again."));
                    Ok(0)
                }
                outcome => outcome,
            }
        })
        .await
    }

    /// Shows progress while `read` runs, and cancels the query on Ctrl-C. `read` returns the number of rows.
    async fn supervise(
        &self,
        id: &QueryId,
        read: impl AsyncFnOnce(&Progress) -> anyhow::Result<usize>,
    ) -> anyhow::Result<Ending> {
        let progress = Progress::start();
        let outcome = tokio::select! {
            biased;
            _ = ctrl_c() => None,
            outcome = read(&progress) => Some(outcome),
            never = progress.follow(&self.api, id) => match never {},
        };
        progress.clear();
        match outcome {
            None => self.cancel(id).await,
            Some(Ok(rows)) => {
                progress.summarize(&self.api, id, rows).await;
                Ok(Ending::Complete)
            }
            Some(Err(error)) => match (error.downcast_ref::<io::Error>(), error.downcast_ref()) {
                (Some(error), _) if error.kind() == ErrorKind::BrokenPipe => Ok(Ending::OutputClosed),
                (_, Some(Error::Unreachable { .. })) if !self.api.has_sent() => {
                    Err(anyhow::anyhow!("{error}\n`holdfast up` starts a cluster, and --url names another."))
                }
                (_, Some(Error::Unreachable { .. })) => {
                    Err(anyhow::anyhow!("{error}\nIf the query was accepted, `holdfast attach {id}` resumes it."))
                }
                _ => Err(error),
            },
        }
    }

    /// A page is acknowledged only once it has been written out, and before the next is. So after a kill, `attach`
    /// misses nothing and repeats at most what was printed last.
    async fn print_pages(&self, id: &QueryId, first: u64, progress: &Progress) -> anyhow::Result<usize> {
        let mut printer = Printer::new(self.format);
        let (mut number, mut rows) = (first, 0);
        let mut page = self.api.page(id, number).await?;
        loop {
            rows += page.rows.len();
            let text = printer.render(&page);
            if let Some(text) = &text {
                let mut stdout = io::stdout().lock();
                progress.suspend(|| stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush()))?;
            }
            let acknowledge = async { if text.is_some() { self.api.acknowledge(id, number).await } else { Ok(()) } };
            if page.last {
                return Ok(acknowledge.await.map(|()| rows)?);
            }
            ((), page) = tokio::try_join!(acknowledge, self.api.page(id, number + 1))?;
            number += 1;
        }
    }

    async fn cancel(&self, id: &QueryId) -> anyhow::Result<Ending> {
        let reply = tokio::select! {
            reply = self.api.cancel(id) => reply.map_err(anyhow::Error::from),
            _ = ctrl_c() => return Ok(Ending::Interrupted),
        };
        match reply {
            Ok(status) if status.state == QueryState::Cancelled => eprintln!("Cancelled {id}."),
            Ok(_) => eprintln!("Stopped reading {id}, which had already ended."),
            Err(error) if has_code(&error, ErrorCode::NotFound) => eprintln!("Stopped before {id} was accepted."),
            Err(error) => return Err(error).with_context(|| format!("cannot cancel {id}")),
        }
        Ok(Ending::Interrupted)
    }
}

fn has_code(error: &anyhow::Error, code: ErrorCode) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(body)) if body.code == code.name())
}
