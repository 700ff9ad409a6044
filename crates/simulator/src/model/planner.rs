//! A planner that defines a given shape step by step.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_protocol::{
    Class, Division, ExpectedTask, Forecast, Launch, PlanStep, Read, Repeatability, Sink, Stage, StageId, StageSizes,
    Task, codec,
};
use serde::{Deserialize, Serialize};

use crate::random::{Random, mix};

/// About what the real planner needs to describe a task's files.
const SPLITS: &[u8] = &[0; 120];

/// A scan's task has this many row groups.
const EXTENTS: u32 = 8;

/// What a probe can learn from a task's splits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Files {
    pub scan_bytes: u64,
    pub is_forbidden: bool,
    task: u32,
}

impl Files {
    fn of(work: &Work, task: u32) -> Self {
        Self { scan_bytes: work.scan_bytes, is_forbidden: work.flaw == Some(Flaw::Forbidden) && task == 0, task }
    }

    fn encode(self) -> Bytes {
        let mut bytes = codec::encode(&self).to_vec();
        bytes.resize(SPLITS.len(), 0);
        bytes.into()
    }
}

/// A query, as far as it can be known without running it. The last stage is the result.
#[derive(Clone, Debug, Default)]
pub struct Shape {
    /// Queries with the same label are reported together.
    pub label: String,
    pub class: Class,
    pub user: u32,
    pub stages: Vec<StageShape>,
}

#[derive(Clone, Debug)]
pub struct StageShape {
    pub tasks: u32,
    pub sink: Sink,
    pub repeatability: Repeatability,
    pub inputs: Vec<(StageId, Pattern)>,
    /// The stages whose sizes the planner wants before it defines this one.
    pub awaits: Vec<StageId>,
    pub work: Work,
}

/// How the tasks of a stage share an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    /// Each takes some partitions of every producer.
    Partitioned,
    Broadcast,
    /// Each takes all partitions of some producers.
    Forwarded,
    /// Each takes any rectangle at all, perhaps an empty one.
    Scattered,
}

/// What each task of a stage does. It travels as the stage's body.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Work {
    /// The mean.
    pub cpu_us: u64,
    /// How much tasks differ: the standard deviation of the logarithm of their time.
    pub spread: f64,
    pub scan_bytes: u64,
    /// Tasks with the same number and as many `scan_bytes` read the same ones, whatever their query.
    pub shares_scan: bool,
    pub output_bytes: u64,
    pub flaw: Option<Flaw>,
    /// Stands for the planner's choices. It differs each time that the stage is planned, and changes the answer.
    pub salt: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    /// The stage's first task fails whenever it runs.
    DividesByZero,
    /// The stage's first task crashes whichever worker runs it.
    KillsWorker,
    /// The stage's first task panics, which does its worker no harm.
    Panics,
    /// The stage's first task reads a file that nobody may.
    Forbidden,
    /// The stage's first task runs out of memory unless it spills sooner than usual.
    Hungry,
    /// The stage's first task runs out of memory beside any attempt of a later stage.
    Huge,
    /// The stage is volatile, whatever it is declared to be.
    SecretlyVolatile,
}

impl Work {
    pub fn of(body: &Bytes) -> Self {
        codec::decode(body).expect("the model planner wrote it")
    }

    /// Returns the launch's share of the bytes. A flaw of the data lies in the first piece.
    pub fn of_piece(self, launch: &Launch) -> Self {
        let (all, own) = (launch.task.division.units, launch.task.division.units_of(launch.piece));
        let edge = |bytes: u64, unit: u32| bytes * u64::from(unit) / u64::from(all);
        let share = |bytes: u64| launch.piece.map_or(bytes, |_| edge(bytes, own.end) - edge(bytes, own.start));
        let flaw = self.flaw.filter(|flaw| launch.piece <= Some(0) || *flaw == Flaw::SecretlyVolatile);
        Self { scan_bytes: share(self.scan_bytes), output_bytes: share(self.output_bytes), flaw, ..self }
    }

    pub fn is_volatile(&self, declared: Repeatability) -> bool {
        declared == Repeatability::Volatile || self.flaw == Some(Flaw::SecretlyVolatile)
    }
}

pub fn share_of_piece(launch: &Launch) -> f64 {
    let division = launch.task.division;
    launch.piece.map_or(1.0, |_| division.units_of(launch.piece).len() as f64 / f64::from(division.units))
}

impl StageShape {
    /// A task is cut by its scan, or else by its first read and those that are like it.
    fn division(&self, reads: &[Read]) -> Division {
        if self.repeatability == Repeatability::Volatile || matches!(self.sink, Sink::Result { .. }) {
            return Division::default();
        }
        if self.work.scan_bytes > 0 {
            return Division::new(EXTENTS, [], false, self.tasks);
        }
        let cut = |read: usize| match self.inputs.get(read)?.1 {
            Pattern::Partitioned => Some((reads[read].partitions.len() as u32, false)),
            Pattern::Forwarded => Some((reads[read].producers.len() as u32, true)),
            Pattern::Broadcast | Pattern::Scattered => None,
        };
        let alike = (0..reads.len()).filter(|&read| cut(read) == cut(0));
        cut(0).map(|(units, by_producers)| Division::new(units, alike, by_producers, self.tasks)).unwrap_or_default()
    }
}

impl Shape {
    /// `progress` is empty for the first step.
    pub fn next_step(&self, progress: &Bytes, finished: &[StageSizes], random: &mut Random) -> PlanStep {
        let first: usize = codec::decode(progress).unwrap_or(0);
        // Like the real planner, it goes by an estimate only for a stage that it shares out among its readers.
        let will_do = |stage: &StageShape, id: &StageId| {
            let is_shared_out = stage.inputs.iter().any(|(input, how)| input == id && *how != Pattern::Broadcast);
            finished.iter().any(|sizes| sizes.stage == *id && (!sizes.is_estimate || is_shared_out))
        };
        let end = first
            + self.stages[first..].iter().take_while(|stage| stage.awaits.iter().all(|id| will_do(stage, id))).count();
        let later = &self.stages[end..];
        let used = later.iter().flat_map(|stage| stage.inputs.iter().map(|(id, _)| id).chain(&stage.awaits));
        PlanStep {
            stages: (first..end).map(|index| Arc::new(self.define(index, random))).collect(),
            open: used.copied().filter(|id| id.index() < end).collect::<BTreeSet<_>>().into_iter().collect(),
            awaited: later
                .iter()
                .take(1)
                .flat_map(|next| next.awaits.iter().filter(|id| !will_do(next, id)))
                .copied()
                .collect(),
            progress: codec::encode(&end),
        }
    }

    /// Of the scans that the first step leaves undefined, but for very wide ones.
    pub fn forecasts(&self) -> Vec<Forecast> {
        let later = self.stages.iter().enumerate().skip_while(|(_, stage)| stage.awaits.is_empty());
        let forecast = |(index, stage): (usize, &StageShape)| Forecast {
            spec: Bytes::new(),
            tasks: (0..stage.tasks).map(|task| ExpectedTask::new(self.affinity(index, task), Bytes::new())).collect(),
            task_bytes: stage.work.scan_bytes,
        };
        later.filter(|(_, stage)| stage.work.scan_bytes > 0 && stage.tasks <= 1024).map(forecast).collect()
    }

    fn affinity(&self, stage: usize, task: u32) -> u64 {
        mix(u64::from(self.user) << 8 | stage as u64, task.into())
    }

    fn define(&self, index: usize, random: &mut Random) -> Stage {
        let shape = &self.stages[index];
        let scans = shape.work.scan_bytes > 0;
        let body = codec::encode(&Work { salt: random.number(), ..shape.work });
        let mut task = |task: u32| {
            let reads: Vec<_> = shape.inputs.iter().map(|&input| self.read(input, task, shape.tasks, random)).collect();
            Task {
                splits: if scans { Files::of(&shape.work, task).encode() } else { Bytes::new() },
                division: shape.division(&reads),
                reads,
                affinity: scans.then(|| self.affinity(index, task)),
                scan_key: (scans && shape.work.shares_scan).then(|| mix(shape.work.scan_bytes, task.into())),
            }
        };
        Stage {
            always_saved: false,
            optimizations: Default::default(),
            id: StageId(index as u32),
            label: format!("stage {index}"),
            body,
            inputs: shape.inputs.iter().map(|(id, _)| *id).collect(),
            tasks: (0..shape.tasks).map(&mut task).collect(),
            scan_bytes: shape.work.scan_bytes * u64::from(shape.tasks),
            repeatability: shape.repeatability,
            sink: shape.sink,
        }
    }

    fn read(&self, (input, pattern): (StageId, Pattern), task: u32, tasks: u32, random: &mut Random) -> Read {
        let input = &self.stages[input.index()];
        let (producers, partitions) = (input.tasks, partitions(input.sink));
        let edge = |of: u32, task: u32| (u64::from(of) * u64::from(task) / u64::from(tasks)) as u32;
        let share = |of: u32| edge(of, task)..edge(of, task + 1);
        let mut any = |of: u32| {
            let start = random.within(0..of);
            start..random.within(start..of + 1)
        };
        match pattern {
            Pattern::Partitioned => Read { producers: 0..producers, partitions: share(partitions) },
            Pattern::Broadcast => Read { producers: 0..producers, partitions: 0..partitions },
            Pattern::Forwarded => Read { producers: share(producers), partitions: 0..partitions },
            Pattern::Scattered => Read { producers: any(producers), partitions: any(partitions) },
        }
    }
}

pub fn partitions(sink: Sink) -> u32 {
    match sink {
        Sink::Shuffle { partitions } => partitions,
        Sink::Result { .. } => 1,
    }
}
