//! A cloud, and the autoscaler that buys its machines: Kubernetes' HPA with the chart's settings, one for each pool.
//!
//! Each pool has machines of one size and a fixed share of `holdfast_wanted_cores`. A machine is paid for from its order
//! until its worker exits. One that gets a notice is replaced at once, and one that vanishes when that is found out.
//! While there are no spot machines, orders are filled on demand. Those machines are replaced once spot is back.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use holdfast_scheduler::Time;

use crate::faults::{Fault, Harm, Victims};
use crate::model::network::Endpoint;
use crate::profiles::reclaim;
use crate::world::World;

/// The HPA leaves a pool alone while it is within this part of its target.
const TOLERANCE: f64 = 0.1;
/// Each size of machine has this part of the cores: half, once and twice the usual size.
const POOLS: [(f64, f64); 3] = [(0.5, 0.2), (1.0, 0.4), (2.0, 0.4)];

#[derive(Clone, Debug)]
pub struct Policy {
    pub cores: Range<u32>,
    /// From a machine's order until its worker runs.
    pub start: Duration,
    /// How often the metric is scraped and acted on. The query takes the higher of the last two readings.
    pub sync: Duration,
    /// A pool shrinks to the most that has been wanted for this long.
    pub hold: Duration,
    /// A tenth of the spot machines is reclaimed in this time, with a notice of a twentieth to a fifth of it.
    pub churn: Option<Duration>,
    /// From the autoscaler's start.
    pub no_spot: Range<Duration>,
}

#[derive(Debug)]
pub struct Autoscaler {
    policy: Policy,
    started: Time,
    next_sync: Time,
    last_reading: u32,
    pools: Vec<Pool>,
    /// Core-seconds, on spot and on demand.
    pub paid: [f64; 2],
    pub most_cores: u32,
}

#[derive(Debug)]
struct Pool {
    slots: u32,
    share: f64,
    replicas: usize,
    recommended: VecDeque<(Time, usize)>,
    machines: Vec<Machine>,
}

#[derive(Clone, Copy, Debug)]
struct Machine {
    ready: Time,
    worker: Option<usize>,
    on_demand: bool,
}

impl World {
    pub fn autoscale(&mut self, policy: Policy) {
        let pool = |&(size, share)| Pool {
            slots: (f64::from(self.settings.slots) * size) as u32,
            share,
            replicas: 0,
            recommended: VecDeque::new(),
            machines: Vec::new(),
        };
        let (pools, started) = (POOLS.iter().map(pool).collect(), self.now);
        self.autoscaler = Some(Autoscaler {
            policy,
            started,
            next_sync: started,
            last_reading: 0,
            pools,
            paid: [0.0; 2],
            most_cores: 0,
        });
    }

    /// Call once a second.
    pub(crate) fn run_autoscaler(&mut self) {
        let Some(mut scaler) = self.autoscaler.take() else { return };
        let is_due = self.now >= scaler.next_sync;
        if is_due {
            scaler.next_sync = scaler.next_sync + scaler.policy.sync;
            let reading = self.wanted_cores();
            let wanted = reading.max(std::mem::replace(&mut scaler.last_reading, reading));
            scaler.pools.iter_mut().for_each(|pool| pool.follow(self.now, wanted, &scaler.policy));
        }
        let age = self.now - scaler.started;
        let has_spot = !scaler.policy.no_spot.contains(&age);
        for (number, pool) in (0..).zip(&mut scaler.pools) {
            self.boot(number, pool);
            if let Some(period) = scaler.policy.churn {
                // Once the last of the spot capacity is going, a machine lasts for a fifth of the period on average.
                self.reclaim_some(pool, period, if has_spot { period * 10 } else { period / 5 });
            }
            let is_up = |it: &Machine| it.worker.is_none_or(|index| self.workers[index].host.is_up());
            let has_left = |it: &Machine| !is_up(it) && it.worker.is_some_and(|index| self.workers[index].noticed);
            for machine in pool.machines.iter().filter(|it| is_up(it)) {
                scaler.paid[usize::from(machine.on_demand)] += f64::from(pool.slots);
            }
            pool.machines.retain(|it| if is_due { is_up(it) } else { !has_left(it) });
            self.reconcile(pool, has_spot, &scaler.policy);
        }
        let cores = scaler.pools.iter().map(|pool| pool.slots * pool.replicas as u32).sum();
        scaler.most_cores = scaler.most_cores.max(cores);
        self.autoscaler = Some(scaler);
    }

    pub(crate) fn wanted_cores(&self) -> u32 {
        let schedulers = self.live_coordinators().filter_map(|index| self.coordinators[index].scheduler.as_ref());
        schedulers.map(|it| it.wanted_cores()).max().unwrap_or(0)
    }

    fn boot(&mut self, number: u32, pool: &mut Pool) {
        let (now, slots, network) = (self.now, self.settings.slots, self.settings.links.network);
        (self.settings.slots, self.settings.links.network) =
            (pool.slots, network * u64::from(pool.slots) / u64::from(slots));
        for machine in pool.machines.iter_mut().filter(|it| it.worker.is_none() && it.ready <= now) {
            machine.worker = Some(self.workers.len());
            self.inflict(Fault::NewWorker { pool: number + if machine.on_demand { POOLS.len() as u32 } else { 0 } });
        }
        (self.settings.slots, self.settings.links.network) = (slots, network);
    }

    fn reclaim_some(&mut self, pool: &Pool, period: Duration, life: Duration) {
        for index in pool.machines.iter().filter(|it| !it.on_demand).filter_map(|it| it.worker) {
            if !self.workers[index].noticed && self.mischief.random.chance(1.0 / life.as_secs_f64()) {
                let harm = reclaim(&mut self.mischief.random, period / 20..period / 5);
                self.take_away(index, harm);
            }
        }
    }

    fn take_away(&mut self, index: usize, harm: Harm) {
        self.inflict(Fault::Harm { victims: Victims::Node(Endpoint::Worker(index)), harm, replaced_after: None });
    }

    /// Orders and removes machines, as a ReplicaSet does pods: those that are not ready go first, then the cheapest to lose.
    fn reconcile(&mut self, pool: &mut Pool, has_spot: bool, policy: &Policy) {
        let stays = |it: &&Machine| it.worker.is_none_or(|index| !self.workers[index].noticed);
        let (interim, mut lasting): (Vec<Machine>, Vec<_>) =
            pool.machines.iter().filter(stays).partition(|it| has_spot && it.on_demand);
        let order = Machine { ready: self.now + policy.start, worker: None, on_demand: !has_spot };
        pool.machines.extend(std::iter::repeat_n(order, pool.replicas.saturating_sub(lasting.len())));
        let running = lasting.iter().filter(|it| it.worker.is_some()).count();
        let cost = |it: &Machine| {
            let held = it.worker.map(|index| (self.workers[index].outputs.len(), self.workers[index].runs.len()));
            (held, std::cmp::Reverse(it.ready))
        };
        lasting.sort_by_cached_key(cost);
        lasting.truncate(lasting.len().saturating_sub(pool.replicas));
        let replaced = interim.len().saturating_sub(pool.replicas.saturating_sub(running));
        for machine in lasting.into_iter().chain(interim.into_iter().take(replaced)) {
            let grace = policy.start / 3;
            match machine.worker {
                Some(index) => self.take_away(index, Harm::Notice { warning: grace, lasts: grace }),
                None => {
                    let is_same = |it: &Machine| (it.worker, it.ready) == (None, machine.ready);
                    pool.machines.swap_remove(pool.machines.iter().position(is_same).expect("it was listed"));
                }
            }
        }
    }
}

impl Pool {
    fn follow(&mut self, now: Time, wanted_cores: u32, policy: &Policy) {
        let machines = |cores: u32| f64::from(cores) * self.share / f64::from(self.slots);
        let is_near = (machines(wanted_cores) / self.replicas as f64 - 1.0).abs() <= TOLERANCE;
        self.recommended.retain(|&(at, _)| now - at < policy.hold);
        self.recommended.push_back((now, if is_near { self.replicas } else { machines(wanted_cores).ceil() as usize }));
        let latest = self.recommended.back().map_or(0, |it| it.1);
        let most = self.recommended.iter().map(|it| it.1).fold(0, usize::max);
        let [least, limit] = [policy.cores.start, policy.cores.end].map(|cores| machines(cores).round() as usize);
        self.replicas = self.replicas.clamp(latest, most).clamp(least, limit);
    }
}
