//! What `/metrics` shows.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::response::Response;
use holdfast_protocol::{Failure, Output};
use holdfast_scan::Pressure;
use holdfast_scheduler::Counters;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::{Metric, Registry};

use crate::attempt::Runner;
use crate::memory::resident_bytes;

pub struct Metrics {
    pub running: Gauge,
    pub links: Gauge,
    pub draining: Gauge,
    pub unsaved_bytes: Gauge,
    pub saves: Counter,
    pub restores: Counter,
    pub misses: Counter,
    pub served_bytes: Counter,
    pub relayed_bytes: Counter,
    pub served_requests: Counter,
    attempts: Family<[(&'static str, &'static str); 1], Counter>,
    events: Family<[(&'static str, &'static str); 1], Counter>,
    cpu_seconds: Counter<f64, AtomicU64>,
    output_bytes: Counter,
    stored_bytes: Counter,
    fetched_bytes: Counter,
    spilled_bytes: Counter,
    registry: Registry,
}

impl Metrics {
    pub fn new(runner: Arc<Runner>) -> Self {
        fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
            let metric = M::default();
            registry.register(name, help, metric.clone());
            metric
        }
        let mut registry = Registry::with_prefix("holdfast_worker");
        registry.register_collector(Box::new(Readings(runner)));
        let into = &mut registry;
        Self {
            running: add(into, "running_attempts", "Attempts that have started and not ended"),
            links: add(into, "links", "Coordinators that the worker has a link to"),
            draining: add(into, "draining", "1 once the worker has had a notice"),
            unsaved_bytes: add(into, "unsaved_bytes", "Outputs that are needed and await write-behind"),
            saves: add(into, "saves", "Outputs saved by a drain, by write-behind or at the owner's request"),
            restores: add(
                into,
                "restores",
                "Saved outputs downloaded, to be served in place of a worker that has gone",
            ),
            misses: add(into, "misses", "Reports of an input that was in none of its places"),
            served_bytes: add(into, "served_bytes", "Bytes of the outputs that it holds, sent to peers"),
            relayed_bytes: add(into, "relayed_bytes", "Bytes that it has passed on to peers, as a relay or a merger"),
            served_requests: add(
                into,
                "served_requests",
                "Requests of peers for outputs, its own or those it passes on",
            ),
            attempts: add(into, "attempts", "Attempts that ended, by how"),
            events: add(into, "events", "What the worker has decided and met"),
            cpu_seconds: add(into, "task_cpu_seconds", "Processor time of finished attempts"),
            output_bytes: add(into, "output_bytes", "Bytes of outputs and pages made, as Arrow"),
            stored_bytes: add(into, "stored_bytes", "Bytes of outputs and pages made, as they are held and sent"),
            fetched_bytes: add(into, "fetched_bytes", "Bytes that finished attempts read from peers and the store"),
            spilled_bytes: add(into, "spilled_bytes", "Bytes that finished attempts wrote to the data folder"),
            registry,
        }
    }

    pub fn catch_up(&self, counters: &Counters) {
        for (event, count) in counters.iter().filter(|(_, count)| *count > 0) {
            let counter = self.events.get_or_create(&[("event", event.name())]);
            counter.inc_by(count - counter.get());
        }
    }

    pub fn finished(&self, output: &Output) {
        self.attempts.get_or_create(&[("end", "finished")]).inc();
        self.cpu_seconds.inc_by(output.metrics.cpu_us as f64 / 1e6);
        self.output_bytes.inc_by(output.bytes);
        self.stored_bytes.inc_by(output.stored_bytes);
        self.fetched_bytes.inc_by(output.metrics.fetched_bytes);
        self.spilled_bytes.inc_by(output.metrics.spilled_bytes);
    }

    pub fn failed(&self, failure: &Failure) {
        let end = match failure {
            Failure::Returned => "returned",
            Failure::Transient(_) => "transient",
            Failure::OutOfMemory(_) => "out_of_memory",
            Failure::Crashed(_) | Failure::KilledWorker(_) => "crashed",
            Failure::Unreadable(_) => "unreadable",
            Failure::Fatal(_) => "fatal",
        };
        self.attempts.get_or_create(&[("end", end)]).inc();
    }

    pub fn response(&self) -> Response {
        holdfast_net::metrics_response(&self.registry)
    }
}

/// What is counted elsewhere, read when it is asked for.
struct Readings(Arc<Runner>);

impl std::fmt::Debug for Readings {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Readings")
    }
}

impl Collector for Readings {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let (runner, store) = (&self.0, holdfast_store::requests());
        let mut put = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let gauge = |value: u64| ConstGauge::new(value as i64);
        put("resident_bytes", "The size of the process in memory", &gauge(resident_bytes()))?;
        put("operator_bytes", "Memory that operators hold", &gauge(runner.memory.used_bytes() as u64))?;
        put("held_memory_bytes", "Outputs in memory", &gauge(runner.outputs.memory_bytes()))?;
        put("held_disk_bytes", "Outputs in the data folder", &gauge(runner.outputs.disk_bytes()))?;
        let link_speed = runner.link.bytes_per_s().unwrap_or(0.0) as u64;
        put("link_bytes_per_second", "The fastest recent read from a peer, or 0", &gauge(link_speed))?;
        put("cached_disk_bytes", "Table data in the data folder", &gauge(runner.scans.disk_cache_bytes()))?;
        put(
            "stashed_bytes",
            "Table data that running queries keep for their later tasks",
            &gauge(runner.scans.stashed_bytes()),
        )?;
        put(
            "partials_bytes",
            "Partial results that are kept for later queries",
            &gauge(runner.partials.cache.bytes()),
        )?;
        let sent = ConstCounter::new(runner.partials.sent_bytes());
        put("partials_sent_bytes", "Partial results sent to the workers that keep them", &sent)?;
        let from_peers = ConstCounter::new(runner.peer_cache.read_bytes());
        put("peer_cache_bytes", "Table data read from the caches of other workers", &from_peers)?;
        let Pressure { limit_bytes, waiting_bytes, .. } = runner.scans.fetch_pressure();
        put("fetch_window_bytes", "Table data that may be on its way from the store at once", &gauge(limit_bytes))?;
        put("fetch_waiting_bytes", "Table data whose requests wait for room in that window", &gauge(waiting_bytes))?;
        let resumed = ConstCounter::new(holdfast_scan::resumed_reads());
        put("store_resumed_reads", "Reads of tables whose body stalled, and whose rest was asked for again", &resumed)?;
        put("store_gets", "Reads from the store, tables included", &ConstCounter::new(store.gets))?;
        put("store_puts", "Writes to the store", &ConstCounter::new(store.puts))?;
        put("store_hedges", "Extra copies of requests to the store that were late", &ConstCounter::new(store.hedges))?;
        put("store_failures", "Requests to the store that failed", &ConstCounter::new(store.failures))?;
        put("store_read_bytes", "Bytes read from the store, tables included", &ConstCounter::new(store.bytes_read))?;
        put("store_written_bytes", "Bytes written to the store", &ConstCounter::new(store.bytes_written))
    }
}
