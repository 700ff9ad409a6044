//! Lends idle cores to an attempt, for work that it would otherwise do later by itself.
//!
//! Each piece of such work is a step on the attempt's ticket, so it is charged, and gives way, as any other step does.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use holdfast_scan::{IdleCores, SpareWork};
use holdfast_sharing::Ticket;

use super::cores::Cores;
use super::job::Job;

pub(super) struct Lender(pub Arc<Cores>);

impl std::fmt::Debug for Lender {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Lender")
    }
}

impl IdleCores for Lender {
    fn lend(&self, ticket: &Ticket, most: usize, work: SpareWork) {
        // The attempt calls this within its step, which may be stopped at any allocation.
        holdfast_interrupt::shielded(|| {
            for _ in 0..self.0.idle().unwrap_or(0).min(most) {
                let (cores, work) = (self.0.clone(), work.clone());
                let pieces = poll_fn(move |context| {
                    if cores.idle().is_none() || !work() {
                        return Poll::Ready(());
                    }
                    context.waker().wake_by_ref();
                    Poll::Pending
                });
                Job::start(&self.0, ticket.clone(), Box::pin(pieces));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use holdfast_sharing::Shares;

    use super::super::Compute;
    use super::*;

    #[test]
    fn endless_work_has_a_core_only_until_an_attempt_wants_it() {
        const PATIENCE: Duration = Duration::from_secs(60);
        let (compute, (worked, has_worked)) = (Compute::start(1, Shares::default()).unwrap(), mpsc::channel());
        compute.idle_cores().lend(&Ticket::default(), 5, Arc::new(move || worked.send(()).is_ok()));
        has_worked.recv_timeout(PATIENCE).unwrap();

        // It always wants a core, so the endless work meets it whenever its own next turn comes.
        let (began, has_begun) = mpsc::sync_channel(1);
        let attempt = poll_fn(move |context| {
            _ = began.try_send(());
            context.waker().wake_by_ref();
            Poll::Pending
        });
        let _attempt = compute.spawn(Ticket::default(), Box::pin(attempt));
        has_begun.recv_timeout(PATIENCE).unwrap();
        let end = std::iter::repeat_with(|| has_worked.recv_timeout(PATIENCE)).find_map(Result::err);
        assert_eq!(end, Some(mpsc::RecvTimeoutError::Disconnected));

        let refused: SpareWork = Arc::new(|| true);
        compute.idle_cores().lend(&Ticket::default(), 5, refused.clone());
        assert_eq!(Arc::strong_count(&refused), 1);
    }
}
