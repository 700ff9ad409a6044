//! Stories told in text. A script sets up a cluster, describes queries, and then alternates waiting with doing harm.
//! Every checker runs throughout, whatever else the script expects.
//!
//! ```text
//! let durability lineage          # a default for $durability, which the command line can change
//! set durability=$durability      # see `configure` for the settings
//! workers 8                       # also their own bandwidth=, store-reads=, store-writes= and slowdown= of cores
//! coordinators 2 stable=1
//! stage tasks=16 partitions=4 cpu=1s scan=64MiB output=1MiB
//! result tasks=4 reads=0 cpu=2s   # also reads=0,1:broadcast after=2 repeat=volatile ordered=true
//! submit                          # also label= class= count= over= user= users= read=false insist=false
//! read                            # the clients begin to wait for pages; or: peek PAGE
//! until finished 0 share=0.5      # or: running STAGE, busy, rebuilding, claimed N, pages N, ended
//! vanish holder:0                 # or: kill, notice WHO 30s, freeze WHO 15s, cut WHO WHOM 10s
//! kill oldest every=4s times=50   # any fault can be repeated
//! store-throttled 200 1h          # requests a second; or: store-partly-down SHARE 1h, store-erratic CHANCE 1h
//! ill workers:2 hung-tables 1h    # the first two; see `Illness`
//! cut-off owner 1h                # from the store and the catalog
//! queries-at-once 20              # for those that are accepted from now on
//! churn brief 1h                  # see `profiles`, also for `traffic`
//! autoscale 400 churn=10min       # up to so many cores; see `autoscaler`, and `profiles` for `day`
//! until ended
//! expect complete = 1             # any of `figures`, with =, <= or >=
//! ```

mod line;
mod profile;

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{Repeatability, Sink, StageId};

use self::line::{Line, parse};
pub use self::profile::stages_of_profile;
use crate::autoscaler::Policy;
use crate::check::Violation;
use crate::faults::{Direction, Fault, Harm};
use crate::figures::Figures;
use crate::model::network::Links;
use crate::model::planner::{Pattern, Shape, StageShape, Work};
use crate::model::store::Strain;
use crate::random::{Random, Stream};
use crate::world::{QueryIndex, World};
use crate::{Sample, Settings, profiles};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("did not expect '{0}'")]
    Unexpected(String),
    #[error("the line ends too soon")]
    Incomplete,
    #[error("it never came to that")]
    Never,
    #[error("there is nobody like that")]
    Nobody,
    #[error("it is {0}")]
    Disappointed(f64),
    #[error(transparent)]
    Broken(#[from] Violation),
}

#[derive(Debug, thiserror::Error)]
#[error("line {number}, '{text}': {error}")]
pub struct Failure {
    pub number: usize,
    pub text: String,
    pub error: Error,
}

pub struct Outcome {
    pub figures: Figures,
    /// One for each second.
    pub samples: Vec<Sample>,
}

pub fn play(script: &str, seed: u64, mut variables: BTreeMap<String, String>) -> Result<Outcome, Failure> {
    let mut player = Player {
        world: World::new(Settings::default(), seed),
        seed,
        random: Random::new(seed, Stream::Queries),
        stages: Vec::new(),
    };
    for (number, text) in (1..).zip(script.lines()) {
        let text = text.split('#').next().unwrap_or_default().trim();
        // In reverse, so that a name goes before any that it begins with.
        let text =
            variables.iter().rev().fold(text.to_owned(), |it, (name, value)| it.replace(&format!("${name}"), value));
        if let Some((name, value)) = text.strip_prefix("let ").and_then(|rest| rest.split_once(' ')) {
            variables.entry(name.to_owned()).or_insert_with(|| value.trim().to_owned());
        } else if !text.is_empty() {
            player.perform(Line::new(&text)).map_err(|error| Failure { number, text, error })?;
        }
    }
    Ok(Outcome { figures: player.world.figures(), samples: player.world.measures.samples })
}

struct Player {
    world: World,
    seed: u64,
    random: Random,
    /// Of the next query.
    stages: Vec<StageShape>,
}

impl Player {
    fn perform(&mut self, mut line: Line) -> Result<(), Error> {
        let world = &mut self.world;
        match line.word::<String>()?.as_str() {
            "set" if world.workers.is_empty() && world.coordinators.is_empty() => {
                *world = World::new(configure(world.settings.clone(), &mut line)?, self.seed);
            }
            "workers" => {
                let (count, usual) = (line.word()?, world.settings.links);
                configure_links(&mut world.settings.links, &mut line)?;
                let (first, slowdown) = (world.workers.len(), line.or("slowdown", 1.0)?);
                world.add_workers(count);
                world.workers[first..].iter_mut().for_each(|worker| worker.slowdown = slowdown);
                world.settings.links = usual;
            }
            "coordinators" => {
                let (count, stable): (u32, u32) = (line.word()?, line.or("stable", 0)?);
                (0..count).for_each(|index| world.add_coordinator(index < stable));
            }
            kind @ ("stage" | "result") => self.stages.push(stage(kind == "result", &mut line)?),
            "submit" => self.submit(&mut line)?,
            "queries-at-once" => world.settings.queries_at_once = Some(line.word()?),
            "read" => world.queries.iter_mut().for_each(|query| query.is_read = true),
            "peek" => {
                let page: u32 = line.word()?;
                for (query, owner) in Vec::from_iter(world.ledger.live()) {
                    world.ask_for_page(owner.number() as usize, query, page.into());
                }
            }
            "traffic" => profiles::traffic(world, &mut self.random, line.word()?, line.or("join", 250_000_000)?),
            "day" => {
                let sizes =
                    profiles::Sizes { scale: line.or("scale", 1.0)?, join_bytes: line.or("join", 250_000_000)? };
                profiles::day(world, &mut self.random, line.word()?..line.word()?, sizes);
            }
            "autoscale" => world.autoscale(policy(&mut line)?),
            "churn" => {
                let profile: String = line.word()?;
                profiles::churn(world, &profile, line.word()?, line.or("times", 1.0)?)
                    .ok_or(Error::Unexpected(profile))?;
            }
            "warn" => world.warn_early(line.word()?),
            "wait" => world.run_for(line.word()?)?,
            "until" => self.until(&mut line)?,
            "expect" => self.expect(&mut line)?,
            fault => self.inflict(fault, &mut line)?,
        }
        line.finish()
    }

    fn submit(&mut self, line: &mut Line) -> Result<(), Error> {
        let (label, class) = (line.or("label", "query".to_owned())?, line.or("class", Default::default())?);
        let (count, over) = (line.or("count", 1)?, line.or("over", Duration::ZERO)?);
        let stages = std::mem::take(&mut self.stages);
        let (user, is_read) = (line.optional("user")?, line.or("read", true)?);
        let (users, insists) = (line.or("users", count)?, line.or("insist", true)?);
        for user in (0..count).map(|each| user.unwrap_or(each % users)) {
            let shape = Shape { label: label.clone(), class, user, stages: stages.clone() };
            let query = self.world.submit(self.random.between(Duration::ZERO..over), shape);
            self.world.queries[query].is_read = is_read;
            self.world.queries[query].insists = insists;
        }
        Ok(())
    }

    /// All but `ended`, `busy` and `rebuilding` are about the first query.
    fn until(&mut self, line: &mut Line) -> Result<(), Error> {
        let first = QueryIndex(0);
        let condition: Box<dyn Fn(&World) -> bool> = match line.word::<String>()?.as_str() {
            "ended" => Box::new(|world| world.open_queries == 0),
            state @ ("finished" | "running") => {
                let (stage, share): (usize, f64) = (line.word()?, line.or("share", 1.0)?);
                let finished = state == "finished";
                Box::new(move |world| {
                    let query = &world.queries[first];
                    let progress = query.executions.progress(stage);
                    let count = if finished { progress.finished } else { progress.started };
                    f64::from(count) >= share * f64::from(query.shape.stages[stage].tasks)
                })
            }
            "busy" => Box::new(|world| world.live_workers().any(|index| !world.workers[index].runs.is_empty())),
            "rebuilding" => Box::new(|world| world.live_workers().any(|index| world.is_rebuilding(index))),
            "claimed" => {
                let times: usize = line.word()?;
                Box::new(move |world| world.queries[first].takeovers.len() >= times)
            }
            "committing" => Box::new(move |world| world.ledger.log(first).is_some_and(|log| log.is_committing())),
            "crashed" => {
                let times: u32 = line.word()?;
                Box::new(move |world| world.queries[first].history.workers_killed >= times)
            }
            "pages" => {
                let pages: usize = line.word()?;
                Box::new(move |world| world.queries[first].pages.len() >= pages)
            }
            other => return Err(Error::Unexpected(other.to_owned())),
        };
        let (limit, may_not) = (line.or("limit", Duration::from_secs(3600))?, line.or("or-give-up", false)?);
        if self.world.run_until(limit, condition)? || may_not { Ok(()) } else { Err(Error::Never) }
    }

    fn expect(&mut self, line: &mut Line) -> Result<(), Error> {
        let figures = self.world.figures();
        let value = |word: String| figures.get(&word).copied().map_or_else(|| parse(&word), Ok);
        let (actual, relation, expected) = (value(line.word()?)?, line.word::<String>()?, value(line.word()?)?);
        let holds = match relation.as_str() {
            "=" => actual == expected,
            "<=" => actual <= expected,
            ">=" => actual >= expected,
            _ => return Err(Error::Unexpected(relation)),
        };
        if holds { Ok(()) } else { Err(Error::Disappointed(actual)) }
    }

    fn inflict(&mut self, name: &str, line: &mut Line) -> Result<(), Error> {
        let replaced_after = line.optional("replaced")?.map(|after: Duration| after..after);
        let harm = |victims, harm| Fault::Harm { victims, harm, replaced_after };
        let fault = match name {
            "kill" => harm(line.word()?, Harm::Kill),
            "vanish" => harm(line.word()?, Harm::Vanish),
            "freeze" => harm(line.word()?, Harm::Freeze(line.word()?)),
            "notice" => {
                let (victims, warning) = (line.word()?, line.word()?);
                harm(victims, Harm::Notice { warning, lasts: line.or("lasts", warning)? })
            }
            "cut" => {
                let (victims, others, lasts) = (line.word()?, line.word()?, line.word()?);
                Fault::Cut { victims, others, direction: Direction::Both, lasts, loses: false }
            }
            "ill" => Fault::Ill { victims: line.word()?, illness: line.word()?, lasts: line.word()? },
            "cut-off" => Fault::CutOff { victims: line.word()?, lasts: line.word()? },
            "ledger-down" => Fault::LedgerDown(line.word()?),
            "ledger-slow" => Fault::LedgerSlow { delay: line.word()?, lasts: line.word()? },
            "cancel" => Fault::CancelAll,
            "store-down" => Fault::StoreDown(line.word()?),
            "store-throttled" => Fault::StoreStrained(Strain::Throttled { requests_per_s: line.word()? }, line.word()?),
            "store-partly-down" => Fault::StoreStrained(Strain::PartlyDown { share: line.word()? }, line.word()?),
            "store-erratic" => Fault::StoreErratic(line.word()?, line.word()?),
            "store-spoils" => Fault::StoreSpoilsOutput(line.word()?),
            "store-damages" => Fault::StoreDamagesOutput(line.word()?),
            "store-loses" => Fault::StoreLosesOutput(Some(line.word()?)),
            _ => return Err(Error::Unexpected(name.to_owned())),
        };
        if let Fault::Harm { victims, .. } | Fault::Cut { victims, .. } = fault
            && self.world.resolve(victims).is_empty()
        {
            return Err(Error::Nobody);
        }
        if let Some(period) = line.optional::<Duration>("every")? {
            (1..line.or("times", 1000)?).for_each(|nth: u32| self.world.plan_fault(period * nth, fault.clone()));
        }
        self.world.inflict(fault);
        Ok(())
    }
}

fn configure(mut settings: Settings, line: &mut Line) -> Result<Settings, Error> {
    line.update("durability", &mut settings.durability)?;
    line.update("writes", &mut settings.writes)?;
    line.update("slots", &mut settings.slots)?;
    line.update("disk", &mut settings.disk_bytes)?;
    line.update("dead-after", &mut settings.owner.dead_after)?;
    line.update("stall", &mut settings.owner.stall_timeout)?;
    line.update("max-workers", &mut settings.owner.max_workers)?;
    line.update("worker-start", &mut settings.owner.worker_start)?;
    line.update("burst-period", &mut settings.owner.burst_period)?;
    line.update("endless-tasks", &mut settings.endless_tasks)?;
    line.update("pools", &mut settings.pools)?;
    line.update("zones", &mut settings.zones)?;
    line.update("span-zones-after", &mut settings.owner.span_zones_after)?;
    line.update("transfer-step", &mut settings.transfer_step_bytes)?;
    line.update("network-delay", &mut settings.network_delay)?;
    line.update("ledger-delay", &mut settings.ledger_delay)?;
    line.update("store-delay", &mut settings.store_delay)?;
    line.update("store-partitions", &mut settings.store_partitions)?;
    line.update("store-gets", &mut settings.store_gets_per_s)?;
    line.update("quiet-tick", &mut settings.quiet_tick)?;
    line.update("check-invariants", &mut settings.check_invariants)?;
    line.update("planning", &mut settings.planning)?;
    line.update("task-overhead", &mut settings.task_overhead)?;
    line.update("recovery-bandwidth", &mut settings.owner.recovery_bytes_per_s)?;
    line.update("merge-above", &mut settings.owner.merge_above_holders)?;
    line.update("restore-for", &mut settings.owner.restore_for_readers)?;
    line.update("overlap-after", &mut settings.owner.overlap_after)?;
    line.update("long-after", &mut settings.owner.long_after)?;
    line.update("write-behind-after", &mut settings.worker.write_behind_after)?;
    line.update("unsaved-cap", &mut settings.worker.unsaved_cap_bytes)?;
    line.update("inventory-part", &mut settings.worker.inventory_part_bytes)?;
    line.update("scan-limit", &mut settings.scan_limit)?;
    line.update("memory-limit", &mut settings.memory_limit)?;
    settings.owner.sabotage = line.optional("sabotage")?.or(settings.owner.sabotage);
    settings.worker.sabotage = settings.owner.sabotage;
    settings.unread_bytes = line.optional("unread")?.or(settings.unread_bytes);
    settings.execution_limit = line.optional("execution-limit")?.or(settings.execution_limit);
    settings.queries_at_once = line.optional("queries-at-once")?.or(settings.queries_at_once);
    configure_links(&mut settings.links, line)?;
    settings.store_bytes_per_s = line.or("store-bandwidth", settings.store_bytes_per_s as u64)? as f64;
    Ok(settings)
}

/// The defaults are the chart's.
fn policy(line: &mut Line) -> Result<Policy, Error> {
    let no_spot_from = line.or("no-spot-from", Duration::ZERO)?;
    Ok(Policy {
        cores: line.or("least", 0)?..line.word()?,
        start: line.or("start", Duration::from_secs(90))?,
        sync: line.or("sync", Duration::from_secs(15))?,
        hold: line.or("hold", Duration::from_secs(60))?,
        churn: line.optional("churn")?,
        no_spot: no_spot_from..no_spot_from + line.or("no-spot-for", Duration::ZERO)?,
    })
}

fn configure_links(links: &mut Links, line: &mut Line) -> Result<(), Error> {
    line.update("bandwidth", &mut links.network)?;
    line.update("store-reads", &mut links.store_reads)?;
    line.update("store-writes", &mut links.store_writes)
}

/// As with the real planner, a stage is defined once the sizes of its inputs are known.
fn stage(is_result: bool, line: &mut Line) -> Result<StageShape, Error> {
    let reads: Vec<(u32, Pattern)> = line.or("reads", Vec::new())?;
    let inputs: Vec<_> = reads.into_iter().map(|(stage, pattern)| (StageId(stage), pattern)).collect();
    let (adaptive, after) = (line.or("adaptive", true)?, line.optional("after")?.map(StageId));
    Ok(StageShape {
        tasks: line.or("tasks", 1)?,
        sink: match is_result {
            true => Sink::Result { ordered: line.or("ordered", false)? },
            false => Sink::Shuffle { partitions: line.or("partitions", 1)? },
        },
        repeatability: line.or("repeat", Repeatability::Exact)?,
        awaits: inputs.iter().map(|(stage, _)| *stage).filter(|_| adaptive).chain(after).collect(),
        inputs,
        work: Work {
            cpu_us: line.or("cpu", Duration::from_millis(100))?.as_micros() as u64,
            spread: line.or("spread", 0.2)?,
            scan_bytes: line.or("scan", 0)?,
            shares_scan: line.or("shared", false)?,
            output_bytes: line.or("output", 1000)?,
            flaw: line.optional("flaw")?,
            salt: 0,
        },
    })
}
