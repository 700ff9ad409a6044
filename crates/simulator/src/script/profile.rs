//! Turns what a real query did into a script, so that the simulator can be held against it.

use holdfast_protocol::{Profile, StageProfile};

/// A profile does not say how tasks share an input. It is taken to be broadcast to a stage that also scans, or if one
/// task made it, and otherwise to be partitioned.
pub fn stages_of_profile(profile: &Profile) -> String {
    let mut script = String::new();
    for stage in &profile.stages {
        let each = |total: u64| total / u64::from(stage.tasks_finished.max(1));
        let readers = profile.stages.iter().filter(|reader| reader.inputs.contains(&stage.id));
        script += &match stage.id.index() + 1 == profile.stages.len() {
            true => "result".to_owned(),
            false => format!("stage partitions={}", readers.map(|reader| reader.tasks).max().unwrap_or(1)),
        };
        let (cpu_us, scan, output) = (each(stage.metrics.cpu_us), each(stage.metrics.scanned_bytes), each(stage.bytes));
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
        script += "\n";
    }
    script
}

/// The spread at which the slowest of so many tasks would be about as slow as it was.
fn spread(stage: &StageProfile) -> f64 {
    let tasks = f64::from(stage.tasks_finished.max(2));
    let slowest_by =
        stage.slowest_task_us as f64 * f64::from(stage.tasks_finished) / stage.metrics.run_us.max(1) as f64;
    slowest_by.max(1.0).ln() / (2.0 * tasks.ln()).sqrt()
}
