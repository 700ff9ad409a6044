//! Runs seeds and scripts from the command line.

use std::error::Error;
use std::fs;
use std::num::ParseIntError;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use holdfast_scheduler::Sabotage;
use holdfast_simulator::{Sample, fuzz, script, sweep};

/// Drives the production scheduler through simulated faults.
#[derive(Parser)]
enum Command {
    /// Runs many random seeds, and says how often each rare path was reached.
    Fuzz {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 2000)]
        seeds: u64,
        #[command(flatten)]
        setup: Setup,
    },
    /// Runs one seed again, with the options that `fuzz` was given, and prints all that happens.
    Replay {
        seed: u64,
        #[command(flatten)]
        setup: Setup,
    },
    /// Plays a script once, and prints every figure that is not zero.
    Play {
        script: PathBuf,
        /// NAME=VALUE, in place of the script's own `let`.
        #[arg(value_parser = variable)]
        variables: Vec<(String, String)>,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// Writes the state of the fleet in each second to this CSV file.
        #[arg(long)]
        timeline: Option<PathBuf>,
    },
    /// Plays a script with every combination of the values, and prints a table.
    Sweep {
        script: PathBuf,
        /// NAME=VALUE,VALUE,...
        #[arg(value_parser = variable)]
        variables: Vec<(String, String)>,
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
        seeds: u64,
        /// The figures to show.
        #[arg(long, value_delimiter = ',', required = true)]
        show: Vec<String>,
    },
    /// Prints the stages of a real query as lines of a script.
    Stages {
        /// A file with the reply to `GET /v1/queries/{id}/profile`.
        profile: PathBuf,
    },
}

#[derive(clap::Args)]
struct Setup {
    #[arg(long, value_enum, default_value_t)]
    mix: fuzz::Mix,
    // Gains only proof that the checks can fail, and is off since the engine is then wrong. Turn it on after
    // changing a checker. journal/coinciding-faults.md says how few seeds may notice.
    /// Switches off one safety rule. Needs a build with the `sabotage` feature.
    #[arg(long)]
    sabotage: Option<Sabotage>,
    /// The same, for a rule of the commit to a catalog.
    #[arg(long)]
    commit_sabotage: Option<holdfast_commit::Sabotage>,
    /// In place of the coordinator's default.
    #[arg(long, value_name = "MS", value_parser = milliseconds)]
    long_after_ms: Option<Duration>,
    /// How far a result may get ahead of its reader.
    #[arg(long, value_name = "BYTES")]
    unread_bytes: Option<u64>,
    // This switch and those below each reach code that plain seeds do not. What they find for a given time was not
    // measured. They are off so that a seed keeps its history, and the plain case its share of a sweep. Turn each
    // on after a change to its subject, and before a release. See, in their order, journal/paused-results.md,
    // journal/zones.md, journal/exactly-once-writes.md, journal/bugs/writes/promises-21-cut-off-owner-keeps-commit.md and
    // docs/sharing.md.
    /// Half of the readers come only when the faults are over.
    #[arg(long)]
    late_readers: bool,
    /// Makes each pool a zone.
    #[arg(long)]
    zones: bool,
    /// Makes each query a write.
    #[arg(long)]
    writes: bool,
    /// Some coordinators lose the store and the catalog for good.
    #[arg(long)]
    cut_off: bool,
    /// With --writes, some takeovers follow a restore of the ledger that nobody has declared.
    #[arg(long)]
    restores: bool,
    /// With --writes, each write changes rows, beside other writers that do too. See journal/changing-rows.md.
    #[arg(long)]
    row_changes: bool,
    /// Some workers have slow cores or links. See journal/measured-speeds.md.
    #[arg(long)]
    uneven: bool,
    /// Some workers get a thin or lossy link, or little CPU time, for a while. See journal/slow-but-alive.md.
    #[arg(long)]
    slow: bool,
    /// The store is at times throttled or partly down, and disks fill. See journal/bounded-recovery.md.
    #[arg(long)]
    strained: bool,
    /// Shuffles are merged on fleets of any size. See journal/merged-shuffles.md.
    #[arg(long)]
    merging: bool,
    /// Idle workers rest on fleets of any size. See journal/idle-workers.md.
    #[arg(long)]
    resting: bool,
    /// Limits the queries that run at once, and their execution time.
    #[arg(long, value_name = "N")]
    queries_at_once: Option<u32>,
}

impl Setup {
    fn options(self, trace: bool) -> fuzz::Options {
        let Self {
            mix,
            sabotage,
            commit_sabotage,
            long_after_ms: long_after,
            unread_bytes,
            late_readers,
            zones,
            writes,
            cut_off,
            restores,
            row_changes,
            uneven,
            slow,
            strained,
            merging,
            resting,
            queries_at_once,
        } = self;
        fuzz::Options {
            mix,
            sabotage,
            commit_sabotage,
            long_after,
            unread_bytes,
            late_readers,
            zones,
            writes,
            cut_off,
            restores,
            row_changes,
            uneven,
            slow,
            strained,
            merging,
            resting,
            queries_at_once,
            trace,
        }
    }
}

fn variable(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

fn milliseconds(text: &str) -> Result<Duration, ParseIntError> {
    text.parse().map(Duration::from_millis)
}

fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("{error}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> Result<ExitCode, Box<dyn Error>> {
    match command {
        Command::Fuzz { from, seeds, setup } => {
            return Ok(verdict(&fuzz::run_seeds(from..from + seeds, setup.options(false))));
        }
        Command::Replay { seed, setup } => return Ok(verdict(&fuzz::run_seed(seed, setup.options(true)))),
        Command::Play { script, variables, seed, timeline } => {
            let outcome = script::play(&fs::read_to_string(script)?, seed, variables.into_iter().collect())?;
            for (name, value) in outcome.figures.into_iter().filter(|(_, value)| *value > 0.0) {
                println!("{name} {}", sweep::rounded(value));
            }
            timeline.map(|path| fs::write(path, Sample::csv(&outcome.samples))).transpose()?;
        }
        Command::Sweep { script, variables, seeds, show } => {
            let split = |(name, values): (String, String)| (name, values.split(',').map(Into::into).collect());
            let choices: Vec<_> = variables.into_iter().map(split).collect();
            print!("{}", sweep::table(&fs::read_to_string(script)?, &choices, 0..seeds, &show)?);
        }
        Command::Stages { profile } => {
            print!("{}", script::stages_of_profile(&serde_json::from_slice(&fs::read(profile)?)?));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn verdict(summary: &fuzz::Summary) -> ExitCode {
    println!("{summary}");
    if summary.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
