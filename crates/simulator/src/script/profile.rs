//! Turns what a real query did into a script, so that the simulator can be held against it.

use holdfast_protocol::{Profile, StageProfile};

/// A profile does not say how tasks share an input. It is taken to be broadcast to a stage that also scans, or if one
/// task made it, and otherwise to be partitioned.
pub fn stages_of_profile(profile: &Profile) -> String {
    let mut script = String::new();
    // A profile gives an output's size before it is packed, and only what was fetched after.
    let total = |of: fn(&StageProfile) -> u64| profile.stages.iter().map(of).sum::<u64>() as f64;
    let packing = (total(|it| it.metrics.fetched_bytes) / total(|it| it.bytes).max(1.0)).min(1.0);
    for stage in &profile.stages {
        let each = |total: u64| total / u64::from(stage.tasks_finished.max(1));
        let readers = profile.stages.iter().filter(|reader| reader.inputs.contains(&stage.id));
        script += &match stage.id.index() + 1 == profile.stages.len() {
            true => "result".to_owned(),
            false => format!("stage partitions={}", readers.map(|reader| reader.tasks).max().unwrap_or(1)),
        };
        let (cpu_us, scan) = (each(stage.metrics.cpu_us), each(stage.metrics.scanned_bytes));
        let output = (each(stage.bytes) as f64 * packing) as u64;
        script +=
            &format!(" tasks={} cpu={cpu_us}us spread={:.2} scan={scan} output={output}", stage.tasks, spread(stage));
        script += &format!(" repeat={:?}", stage.repeatability).to_lowercase();
        let input = |input: &StageProfile| {
            let broadcast = stage.metrics.scanned_bytes > 0 || input.tasks == 1;
            format!("{}{}", input.id.0, if broadcast { ":broadcast" } else { "" })
        };
        let reads: Vec<_> = stage.inputs.iter().map(|id| input(&profile.stages[id.index()])).collect();
        if !reads.is_empty() {
            script += &format!(" reads={}", reads.join(","));
        }
        if let Some(awaited) = awaited(profile, stage).filter(|it| !stage.inputs.contains(&it.id)) {
            script += &format!(" after={}", awaited.id.0);
        }
        script += "\n";
    }
    script
}

/// The planner may hold a stage back for the size of one that it does not read. That is taken to be the last to have
/// finished before it started.
fn awaited<'a>(profile: &'a Profile, stage: &StageProfile) -> Option<&'a StageProfile> {
    let earlier = profile.stages[..stage.id.index()].iter();
    earlier.filter(|it| it.finished_ms.is_some() && it.finished_ms <= stage.started_ms).max_by_key(|it| it.finished_ms)
}

/// The spread at which the slowest of so many tasks would be about as slow as it was.
fn spread(stage: &StageProfile) -> f64 {
    let tasks = f64::from(stage.tasks_finished.max(2));
    let slowest_by =
        stage.slowest_task_us as f64 * f64::from(stage.tasks_finished) / stage.metrics.run_us.max(1) as f64;
    slowest_by.max(1.0).ln() / (2.0 * tasks.ln()).sqrt()
}
