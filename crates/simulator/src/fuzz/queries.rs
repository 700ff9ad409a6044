//! Random graphs of stages.

use holdfast_protocol::{Class, Repeatability, Sink, StageId};

use crate::model::planner::{Flaw, Pattern, Shape, StageShape, Work};
use crate::random::Random;

pub fn any(random: &mut Random) -> Shape {
    let count = random.within(1..7);
    let volatility = random.one_of([0.0, 0.2, 0.6]);
    let mut stages = Vec::new();
    for index in 0..count {
        let sink = match index + 1 == count {
            true => Sink::Result { ordered: random.chance(0.5) },
            false => Sink::Shuffle { partitions: random.within(1..7) },
        };
        let repeatability = match random.chance(volatility) {
            true => Repeatability::Volatile,
            false => random.one_of([Repeatability::Exact, Repeatability::Equivalent]),
        };
        let inputs = inputs(random, index);
        let mut awaits: Vec<_> = inputs.iter().map(|(input, _)| *input).filter(|_| random.chance(0.5)).collect();
        // The planner may also want the size of a stage that this one does not read, and nothing else may either.
        awaits.extend((index > 0 && random.chance(0.1)).then(|| StageId(random.within(0..index))));
        awaits.sort_unstable();
        awaits.dedup();
        let work = work(random, inputs.is_empty());
        stages.push(StageShape {
            tasks: random.magnitude(1.0..16.0) as u32,
            sink,
            repeatability,
            inputs,
            awaits,
            work,
        });
    }
    let class = random.one_of([Class::Dashboard, Class::Adhoc, Class::Adhoc]);
    Shape { label: "random".into(), class, user: random.within(0..3), stages }
}

/// Mostly the stage before, so that plans are deep, and sometimes others, so that stages are shared.
fn inputs(random: &mut Random, index: u32) -> Vec<(StageId, Pattern)> {
    use Pattern::{Broadcast, Forwarded, Partitioned, Scattered};
    if index == 0 {
        return Vec::new();
    }
    let mut stages: Vec<_> = random.chance(0.85).then_some(index - 1).into_iter().collect();
    stages.extend((0..random.one_of([0, 0, 1, 2])).map(|_| random.within(0..index)));
    let pattern = |stage| (StageId(stage), random.one_of([Partitioned, Partitioned, Broadcast, Forwarded, Scattered]));
    stages.into_iter().map(pattern).collect()
}

fn work(random: &mut Random, is_leaf: bool) -> Work {
    Work {
        cpu_us: random.magnitude(1e4..1.5e6) as u64,
        spread: random.one_of([0.1, 0.7]),
        scan_bytes: if random.chance(if is_leaf { 0.9 } else { 0.2 }) { 1 << 20 } else { 0 },
        shares_scan: false,
        output_bytes: random.magnitude(1e2..1e7) as u64,
        flaw: random.chance(0.005).then_some(Flaw::DividesByZero),
        salt: 0,
    }
}
