//! A coordinator takes a worker for a laggard if a heartbeat is a little late.

use std::time::Duration;

use holdfast_protocol::{Envelope, NodeId, Role, ToCoordinator, WorkerInfo};
use holdfast_scheduler::Time;
use holdfast_scheduler::worker::{Action, Settings, Worker};

#[test]
fn an_idle_worker_wakes_when_a_heartbeat_is_due() {
    let (mut now, settings) = (Time::from_micros(1 << 40), Settings::default());
    let (id, (url, pool, zone), period) = (NodeId::new(Role::Worker, 1), Default::default(), settings.heartbeat);
    let mut worker = Worker::new(WorkerInfo { id, url, pool, zone, slots: 1, memory_bytes: 1 << 30 }, settings, now);
    worker.handle_tick(now);
    let linked = now + Duration::from_millis(10);
    worker.handle_connected(linked, NodeId::new(Role::Coordinator, 1));

    let is_beat = |action: &Action| {
        matches!(action, Action::Send { envelope: Envelope { message: ToCoordinator::Heartbeat(_), .. }, .. })
    };
    while !worker.poll(now.max(linked)).iter().any(is_beat) {
        now = now + worker.rest().unwrap();
        worker.handle_tick(now);
    }
    assert_eq!(now - linked, period);
}
