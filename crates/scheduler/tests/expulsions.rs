//! A worker that was declared dead learns of that, though messages are lost.

use std::time::Duration;

use holdfast_protocol::{Envelope, NodeId, Role, ToCoordinator, ToWorker, WorkerInfo};
use holdfast_scheduler::Time;
use holdfast_scheduler::owner::{Action, Scheduler, Settings};

const TICK: Duration = Duration::from_millis(100);

/// A worker opens a session. Returns whether it is told that it is expelled.
fn greet(scheduler: &mut Scheduler, now: Time, session: u64) -> bool {
    let (id, (url, pool, zone)) = (NodeId::new(Role::Worker, 1), Default::default());
    let message = ToCoordinator::Hello(WorkerInfo { id, url, pool, zone, slots: 1, memory_bytes: 1 << 30 });
    scheduler.handle_message(now, id, Envelope { session, sequence: 0, message });
    scheduler.poll(now).iter().any(|action| {
        matches!(action, Action::Send { envelope: Envelope { message: ToWorker::Welcome { expelled: true }, .. }, .. })
    })
}

#[test]
fn a_worker_is_told_again_that_it_is_expelled_if_it_may_not_have_heard() {
    let (mut now, settings) = (Time::from_micros(1 << 40), Settings::default());
    let back_at = now + 2 * settings.dead_after;
    let mut scheduler = Scheduler::new(NodeId::new(Role::Coordinator, 1), settings, now);
    assert!(!greet(&mut scheduler, now, 1));
    while now < back_at {
        now = now + TICK;
        scheduler.handle_tick(now);
        scheduler.poll(now);
    }
    assert!(greet(&mut scheduler, now, 2));
    // That link breaks before the worker has answered anything.
    assert!(greet(&mut scheduler, now, 3), "it is told only once");
}
