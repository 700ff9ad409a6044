//! The numbers that a run comes to, by name. Scripts expect them, and the command line shows them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryState};

use crate::check::rebuilds;
use crate::client::Query;
use crate::model::data::Execution;
use crate::world::{QueryIndex, World};

pub type Figures = BTreeMap<String, f64>;

impl World {
    pub(crate) fn figures(&self) -> Figures {
        let mut figures: Figures = self.counters().iter().map(|(it, count)| (it.name().into(), count as f64)).collect();
        figures.extend(self.outcomes());
        figures.extend(self.latencies());
        figures.extend(self.admission());
        figures.extend(self.bill().into_iter().map(|(name, value)| (name.into(), value)));
        figures.extend(self.costs().into_iter().chain(self.takeovers()).map(|(name, value)| (name.into(), value)));
        figures.extend(self.queries.first().map(stages).unwrap_or_default());
        figures
    }

    fn outcomes(&self) -> Vec<(String, f64)> {
        let logs = || (0..self.queries.len()).filter_map(|query| self.ledger.log(QueryIndex(query)));
        let complete = logs().filter(|log| log.state() == QueryState::Complete).count();
        let failed_with = |code| logs().filter(|log| log.error().is_some_and(|error| error.code == code)).count();
        let counts = [("queries", self.queries.len()), ("complete", complete)].into_iter();
        let counts = counts.chain(ErrorCode::ALL.iter().map(|&code| (code.name(), failed_with(code))));
        counts.map(|(name, count)| (name.into(), count as f64)).collect()
    }

    /// In seconds, from the planned submit to the last page. A query that is not complete takes for ever, unless
    /// its client gave up at a refusal.
    fn latencies(&self) -> Vec<(String, f64)> {
        let mut by_label = BTreeMap::<&str, Vec<f64>>::new();
        for (index, query) in self.queries.iter().enumerate().filter(|(_, it)| !it.is_given_up()) {
            let complete = self.ledger.log(QueryIndex(index)).is_some_and(|log| log.state() == QueryState::Complete);
            let took = query.ended.filter(|_| complete).map(|ended| (ended - query.planned_for).as_secs_f64());
            by_label.entry(&query.shape.label).or_default().push(took.unwrap_or(f64::INFINITY));
        }
        let mut figures = Vec::new();
        for (label, mut times) in by_label {
            times.sort_by(f64::total_cmp);
            let percentile = |share: f64| times[(share * times.len() as f64).ceil() as usize - 1];
            figures.push((format!("{label}.count"), times.len() as f64));
            figures.push((format!("{label}.mean"), times.iter().sum::<f64>() / times.len() as f64));
            for (name, share) in [("p50", 0.5), ("p95", 0.95), ("max", 1.0)] {
                figures.push((format!("{label}.{name}"), percentile(share)));
            }
        }
        figures
    }

    fn admission(&self) -> Figures {
        let schedulers = self.live_coordinators().filter_map(|index| self.coordinators[index].scheduler.as_ref());
        let wanted = schedulers.map(|it| it.wanted_workers()).max().unwrap_or(0);
        let longest = self.queries.iter().filter_map(|it| it.retry_after).max().unwrap_or_default();
        let mut figures =
            Figures::from([("wanted_workers".into(), wanted.into()), ("retry_after_s".into(), longest.as_secs_f64())]);
        figures.insert("wanted_cores".into(), self.wanted_cores().into());
        for query in &self.queries {
            for (name, counts) in [("refused", query.retry_after.is_some()), ("ended", query.ended.is_some())] {
                *figures.entry(format!("{}.{name}", query.shape.label)).or_default() += f64::from(counts);
            }
        }
        figures
    }

    /// What an autoscaled fleet has cost, beside the CPU time of each task's first attempt to finish.
    fn bill(&self) -> Vec<(&'static str, f64)> {
        let Some(scaler) = &self.autoscaler else { return Vec::new() };
        let tasks =
            self.queries.iter().flat_map(|it| (0..it.shape.stages.len()).flat_map(|n| it.executions.by_task(n)));
        let winners =
            tasks.filter_map(|task| task.iter().filter(|it| it.finished.is_some()).min_by_key(|it| it.finished));
        let won: Duration = winners.map(|it| it.cpu * it.piece.map_or(1, |_| it.pieces)).sum();
        let ([spot, on_demand], won) = (scaler.paid.map(|it| it / 3600.0), won.as_secs_f64() / 3600.0);
        vec![
            ("spot_core_hours", spot),
            ("on_demand_core_hours", on_demand),
            ("won_core_hours", won),
            ("paid_over_won", (spot + on_demand) / won),
            ("most_cores", scaler.most_cores.into()),
            ("workers", self.live_workers().count() as f64),
        ]
    }

    fn costs(&self) -> Vec<(&'static str, f64)> {
        let (usage, measures) = (self.store.usage, &self.measures);
        let runs = || self.queries.iter().flat_map(|query| query.executions.runs_by_task());
        let (tasks, reruns) = (runs().count() as f64, runs().map(|runs| runs - 1).sum::<usize>() as f64);
        let logs = || (0..self.queries.len()).filter_map(|query| self.ledger.log(QueryIndex(query)));
        let launches = tasks + reruns + self.queries.iter().map(|query| query.launches.len()).sum::<usize>() as f64;
        let core_seconds: f64 = measures.samples.iter().map(|it| f64::from(it.workers * self.settings.slots)).sum();
        let executions = self.queries.iter().flat_map(|query| query.executions.all());
        let moved = |sample: &crate::Sample| sample.uploaded_bytes + sample.downloaded_bytes;
        let watches = || self.coordinators.iter().map(|it| &it.stopwatch);
        let peak_bytes = measures.samples.windows(11).map(|it| (moved(&it[10]) - moved(&it[0])) / 10).max();
        let busy = || measures.samples.iter().filter(|it| it.running + it.blocked > 0);
        let whole = busy().map(|it| it.workers).max().unwrap_or(0) as usize * busy().count();
        let ideal = |present: fn(&crate::Sample) -> u32| whole as f64 / f64::from(busy().map(present).sum::<u32>());
        vec![
            // How much longer than calm the workers that were missing would explain.
            ("ideal", ideal(|it| it.workers)),
            ("ideal_from_notices", ideal(|it| it.workers - it.draining)),
            ("tasks", tasks),
            ("workers_used", BTreeSet::from_iter(executions.map(|it| it.worker)).len() as f64),
            ("reruns", reruns),
            ("early_rebuilds_in_vain", rebuilds::early_in_vain(self) as f64),
            ("launched_again", launches - tasks),
            ("workers_killed", self.queries.iter().map(|query| f64::from(query.history.workers_killed)).sum()),
            ("panics", self.queries.iter().flat_map(|query| query.history.crashes.values()).sum::<u32>().into()),
            ("reported_reruns", logs().map(|log| log.stats.tasks_rerun).sum::<u64>() as f64),
            ("reported_recoveries", logs().map(|log| log.stats.recovery_attempts).sum::<u64>() as f64),
            ("reported_scan_mib", logs().map(|log| log.stats.scanned_bytes).sum::<u64>() as f64 / f64::from(1 << 20)),
            ("reported_finished", logs().map(|log| log.stats.tasks_finished).sum::<u64>() as f64),
            ("reported_reruns", logs().map(|log| log.stats.tasks_rerun).sum::<u64>() as f64),
            ("rerun_share", reruns / tasks),
            ("cpu_s", measures.cpu.as_secs_f64()),
            ("billed_cpu_s", logs().map(|log| log.stats.billed_cpu_us as f64 / 1e6).sum()),
            ("most_at_once", self.most_at_once() as f64),
            (
                "paused",
                self.workers.iter().flat_map(|it| it.runs.values()).filter(|run| run.is_paused()).count() as f64,
            ),
            ("running", self.workers.iter().map(|it| it.runs.len()).sum::<usize>() as f64),
            ("busy_share", measures.cpu.as_secs_f64() / core_seconds),
            ("blocked_share", measures.samples.iter().map(|it| f64::from(it.blocked)).sum::<f64>() / core_seconds),
            ("shuffled_gb", measures.shuffled_bytes as f64 / 1e9),
            ("most_held_gb", measures.samples.iter().map(|it| it.most_held_bytes).max().unwrap_or(0) as f64 / 1e9),
            ("cross_zone_gb", measures.cross_zone_bytes as f64 / 1e9),
            ("peer_requests", measures.peer_requests as f64),
            ("request_cpu_s", measures.request_cpu_us as f64 / 1e6),
            ("merged_outputs", measures.merged_outputs as f64),
            ("probes_of_cores", measures.probes_of_cores as f64),
            ("orders_gb", measures.order_bytes as f64 / 1e9),
            ("puts", usage.puts as f64),
            ("put_gb", usage.put_bytes as f64 / 1e9),
            ("deleted_gb", usage.deleted_bytes as f64 / 1e9),
            ("gets", usage.gets as f64),
            ("got_gb", usage.got_bytes as f64 / 1e9),
            ("peak_store_gb_per_s", peak_bytes.unwrap_or(0) as f64 / 1e9),
            ("dollars", usage.recovery_dollars()),
            ("scan_gets", usage.scan_gets as f64),
            ("scan_dollars", usage.scan_dollars()),
            ("scheduler_mib", measures.scheduler_bytes as f64 / f64::from(1 << 20)),
            ("scheduler_real_s", watches().map(|it| it.total.as_secs_f64()).sum()),
            ("longest_round_real_ms", watches().map(|it| it.longest_round.as_secs_f64() * 1e3).fold(0.0, f64::max)),
            ("ledger_writes", self.ledger.writes as f64),
            ("ledger_mb", self.ledger.written_bytes as f64 / 1e6),
        ]
    }

    /// Of the queries that were between their first launch and the end of their last task.
    fn most_at_once(&self) -> i32 {
        let mut changes = Vec::new();
        for query in &self.queries {
            let Some(first) = query.executions.all().map(|it| it.launched).min() else { continue };
            let last = query.ended.and_then(|_| query.executions.all().filter_map(|it| it.finished).max());
            changes.extend([(first, 1), (last.or(query.ended).unwrap_or(self.now), -1)]);
        }
        changes.sort_unstable();
        changes.iter().fold((0, 0), |(now, most), (_, change)| (now + change, most.max(now + change))).1
    }

    /// The longest times from an owner's notice, death or freeze until its successor had claimed the query, and until
    /// that gave workers something to do.
    fn takeovers(&self) -> Vec<(&'static str, f64)> {
        let all = || self.queries.iter().flat_map(|query| &query.takeovers);
        let longest = |times: Vec<Duration>| times.into_iter().max().map_or(f64::NAN, |it| it.as_secs_f64());
        vec![
            ("claim_s", longest(all().filter_map(|it| Some(it.claimed - it.cause?)).collect())),
            ("takeover_s", longest(all().filter_map(|it| Some(it.resumed? - it.cause?)).collect())),
        ]
    }
}

fn stages(query: &Query) -> Vec<(String, f64)> {
    let mut figures = Vec::new();
    for stage in 0..query.shape.stages.len() {
        let tasks = || query.executions.by_task(stage);
        // All the pieces of a task count as making it once, and so does any part of them.
        let remade = |executions: &[Execution]| {
            let finished = |in_pieces| {
                executions.iter().filter(|it| it.finished.is_some() && it.piece.is_some() == in_pieces).count()
            };
            (finished(false) + finished(true).div_ceil(executions[0].pieces.max(1) as usize)).saturating_sub(1)
        };
        figures.push((format!("stage{stage}.reruns"), tasks().map(|it| it.len() - 1).sum::<usize>() as f64));
        let workers: BTreeSet<_> = tasks().flatten().map(|it| it.worker).collect();
        figures.push((format!("stage{stage}.workers"), workers.len() as f64));
        figures.push((format!("stage{stage}.remade"), tasks().map(remade).sum::<usize>() as f64));
    }
    figures
}
