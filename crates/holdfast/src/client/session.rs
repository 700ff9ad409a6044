//! One query, from submit to last page.

use std::io::IsTerminal;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use holdfast_protocol::{ErrorCode, QueryId, QueryState};
use holdfast_sql::statement::session::may_write;
use tokio::signal::ctrl_c;
use tokio::time::timeout;

use super::api::{Api, Error, Status, Submission};
use super::format::{Format, Printer};
use super::printable;
use super::progress::Progress;
use super::screen::Screen;
use super::state::Request;

/// How long a signal that has been sent may take to be seen.
const SIGNAL_DELAY: Duration = Duration::from_millis(200);

pub struct Session {
    pub api: Api,
    pub format: Format,
    /// Only the shell has these two. A script gets every row, and nothing waits for a key.
    pub row_limit: Option<usize>,
    pub pager: Option<String>,
}

/// What was printed of a result.
#[derive(Clone, Copy, Default)]
pub struct Printed {
    pub rows: usize,
    pub is_cut_short: bool,
}

pub enum Ending {
    Complete,
    /// At the limit on rows.
    CutShort,
    Interrupted,
    /// As by `| head`. The query is left alone, so that it can be attached to.
    OutputClosed,
}

impl Ending {
    /// `None` if the next statement should run. Otherwise what a shell would report for the signal.
    pub fn exit_code(self) -> Option<ExitCode> {
        match self {
            Self::Complete | Self::CutShort => None,
            Self::Interrupted => Some(130.into()),
            Self::OutputClosed => Some(141.into()),
        }
    }
}

impl Session {
    pub async fn run(&self, id: &QueryId, request: &Request) -> anyhow::Result<Ending> {
        let submission = match request {
            Request::Submit(submission) => submission,
            Request::ActAs(user) => {
                self.api.set_session_user(user.as_deref().map(str::parse).transpose()?);
                return Ok(Ending::Complete);
            }
            Request::Kill(other) => return self.kill(other).await,
        };
        self.supervise(id, may_write(&submission.sql), async |progress, screen| {
            self.api.submit(id, submission).await?;
            self.print_pages(id, 0, progress, screen).await
        })
        .await
    }

    async fn kill(&self, id: &QueryId) -> anyhow::Result<Ending> {
        let status = tokio::select! {
            _ = ctrl_c() => return Ok(Ending::Interrupted),
            status = self.api.cancel(id) => status?,
        };
        ensure!(status.state == QueryState::Cancelled, "it is too late to kill {id}: it has ended, or is committing");
        Ok(Ending::Complete)
    }

    /// Prints the id once the query is accepted.
    pub async fn detach(&self, id: &QueryId, submission: &Submission) -> anyhow::Result<Ending> {
        tokio::select! {
            biased;
            _ = ctrl_c() => return self.cancel(id, may_write(&submission.sql)).await,
            submitted = self.api.submit(id, submission) => submitted.map_err(|error| self.advise(id, error.into()))?,
        };
        println!("{id}");
        Ok(Ending::Complete)
    }

    pub async fn attach(&self, id: &QueryId, from_page: Option<u64>) -> anyhow::Result<Ending> {
        self.supervise(id, false, async |progress, screen| {
            let after_mark = self.api.status(id).await?.acknowledged.map_or(0, |page| page + 1);
            match self.print_pages(id, from_page.unwrap_or(after_mark), progress, screen).await {
                // In the middle of a read, a missing page is no end.
                Err(error)
                    if from_page.is_none()
                        && has_code(&error, ErrorCode::PageOutOfRange)
                        && self.api.status(id).await?.pages <= after_mark =>
                {
                    progress.suspend(|| eprintln!("Every page has been read. --from-page 0 prints them again."));
                    Ok(Printed::default())
                }
                outcome => outcome,
            }
        })
        .await
    }

    /// Shows progress while `read` runs, and cancels the query on Ctrl-C.
    async fn supervise(
        &self,
        id: &QueryId,
        submits_write: bool,
        read: impl AsyncFnOnce(&Progress, &mut Screen) -> anyhow::Result<Printed>,
    ) -> anyhow::Result<Ending> {
        let progress = Progress::start();
        let mut screen = Screen::Blank { pager: self.pager.as_deref() };
        let mut interrupted = pin!(ctrl_c());
        let outcome = tokio::select! {
            biased;
            _ = &mut interrupted => None,
            outcome = read(&progress, &mut screen) => Some(outcome),
            never = progress.follow(&self.api, id) => match never {},
        };
        progress.clear();
        let elapsed = progress.elapsed();
        drop(screen);
        match outcome {
            None => self.cancel(id, submits_write).await,
            // Once Ctrl-C has been listened for, one that nobody waits for is lost, and the next statement would run.
            Some(Ok(printed)) => tokio::select! {
                biased;
                _ = ctrl_c() => self.cancel(id, submits_write).await,
                () = progress.summarize(&self.api, id, printed, elapsed) => {
                    Ok(if printed.is_cut_short { Ending::CutShort } else { Ending::Complete })
                }
            },
            Some(Err(error)) => match error.downcast_ref::<io::Error>() {
                // Ctrl-C reaches a whole pipeline, and the reader's end may be noticed first.
                Some(error) if error.kind() == ErrorKind::BrokenPipe => {
                    match timeout(SIGNAL_DELAY, interrupted).await {
                        Ok(_) => self.cancel(id, submits_write).await,
                        Err(_) => Ok(Ending::OutputClosed),
                    }
                }
                _ => Err(self.advise(id, error)),
            },
        }
    }

    /// An error that is not the query's own leaves its outcome open.
    fn advise(&self, id: &QueryId, error: anyhow::Error) -> anyhow::Error {
        let text = crate::describe(&error);
        match error.downcast_ref() {
            Some(Error::Refused(body)) if body.code != ErrorCode::Unauthenticated.name() => error,
            _ if !self.api.has_sent() => anyhow!("{text}\n`holdfast up` starts a cluster, and --url names another."),
            _ => anyhow!(
                "{text}\nIf the query was accepted, `holdfast attach {id}` resumes it. A write may yet take effect."
            ),
        }
    }

    /// A page is acknowledged only once it has been written out, and before the next is. So after a kill, `attach`
    /// misses nothing and repeats at most what was printed last.
    async fn print_pages(
        &self,
        id: &QueryId,
        first: u64,
        progress: &Progress,
        screen: &mut Screen<'_>,
    ) -> anyhow::Result<Printed> {
        let Some(mut printer) = Printer::new(self.format) else {
            let rows = super::parquet::write(&self.api, id, first).await?;
            return Ok(Printed { rows, is_cut_short: false });
        };
        let (mut number, mut rows, on_terminal) = (first, 0, std::io::stdout().is_terminal());
        let mut page = self.api.page(id, number).await?;
        loop {
            let room = self.row_limit.map_or(usize::MAX, |limit| limit - rows);
            let is_cut_short = page.rows.len() > room;
            page.rows.truncate(room);
            page.last |= is_cut_short;
            rows += page.rows.len();
            // CSV and JSON keep every character in a file or a pipe.
            let text = printer.render(&page).map(|text| if on_terminal { printable(&text) } else { text });
            if let Some(text) = &text {
                screen.open_for(text, page.last)?;
                if screen.is_paged() {
                    progress.clear();
                }
                progress.suspend(|| screen.write(text))?;
            }
            let printed = Printed { rows, is_cut_short };
            if is_cut_short {
                return Ok(printed);
            }
            let acknowledge = async { if text.is_some() { self.api.acknowledge(id, number).await } else { Ok(()) } };
            if page.last {
                return Ok(acknowledge.await.map(|()| printed)?);
            }
            ((), page) = tokio::try_join!(acknowledge, self.api.page(id, number + 1))?;
            number += 1;
        }
    }

    async fn cancel(&self, id: &QueryId, submits_write: bool) -> anyhow::Result<Ending> {
        let look = format!("`holdfast attach {id}` gives its outcome");
        let reply = tokio::select! {
            reply = self.api.cancel(id) => reply.map_err(anyhow::Error::from),
            _ = ctrl_c() => {
                eprintln!("It is not known whether {id} was cancelled. {look}.");
                return Ok(Ending::Interrupted);
            }
        };
        match reply {
            Ok(status) if status.state == QueryState::Cancelled => eprintln!("Cancelled {id}."),
            Ok(status) if status.committing => eprintln!("Too late to cancel {id}: the write is committing. {look}."),
            Ok(Status { error: Some(error), .. }) => {
                eprintln!("{id} had failed with {}: {}", error.code, printable(&error.message))
            }
            Ok(status) if status.writes || submits_write => {
                eprintln!("Too late to cancel {id}: the write has taken effect.")
            }
            Ok(_) => eprintln!("Stopped reading {id}, which had already ended."),
            Err(error) if !has_code(&error, ErrorCode::NotFound) => {
                return Err(error).with_context(|| format!("cannot cancel {id}; {look}"));
            }
            // Its submission has had no answer, and may still be on its way.
            Err(_) if submits_write => eprintln!("{id} has not arrived so far, but may yet and take effect. {look}."),
            Err(_) => eprintln!("Stopped before {id} was accepted."),
        }
        Ok(Ending::Interrupted)
    }
}

fn has_code(error: &anyhow::Error, code: ErrorCode) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(body)) if body.code == code.name())
}
