//! The promises hold for every seed and in every scenario.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use holdfast_scheduler::Event;
use holdfast_simulator::fuzz::{self, Mix, Options};
use holdfast_simulator::script;

#[test]
fn ten_thousand_seeds_keep_every_promise_and_reach_every_rare_path() {
    let summary = fuzz::run_seeds(0..10_000, Options::default());
    println!("{summary}");
    assert_eq!(summary.violations, []);
    // Only coinciding faults keep a query without an owner for long enough, and the next test requires it of them.
    // Only a crowd of queries fills a lane, and `endless-beside-others.txt` requires that.
    // Likewise only the mix with sick workers has poison tasks, only the crowded one has scans to share, and only the test
    // of zones has more than one.
    // No result here is large enough to pause, and the test of late readers requires that some are handed back.
    // No disk fills here, and the test of a strained store requires that some do.
    // No task here comes to its last try beside blocked readers, and `rebuild-beside-blocked-readers.txt` requires that.
    // No link is thin here, and the test of slow workers requires that holders are relieved.
    // No fleet here is large enough to relay lists of locations, and the test of merged shuffles requires that.
    let elsewhere = [
        Event::ListRelayed,
        Event::ListRelayFailed,
        Event::SlowHolderRelieved,
        Event::BlockedAttemptShed,
        Event::OutputEvicted,
        Event::ParkedAttemptShed,
        Event::AbandonedAttemptStopped,
        Event::Evicted,
        Event::WorkerCrashed,
        Event::ZoneLeft,
        Event::ZonesSpanned,
        Event::RiderLaunched,
    ];
    // The test of writes requires these.
    let of_writes = [Event::WritePrepared, Event::CommitRepeated, Event::CommitTakenOver];
    let expected =
        summary.counters.iter().filter(|(event, _)| !elsewhere.contains(event) && !of_writes.contains(event));
    let unreached: Vec<_> = expected.filter(|(_, count)| *count == 0).collect();
    assert_eq!(unreached, []);
}

#[test]
fn the_promises_hold_when_faults_coincide() {
    let summary = fuzz::run_seeds(0..5000, Options { mix: Mix::Coinciding, ..Options::default() });
    println!("{summary}");
    assert_eq!(summary.violations, []);
    for event in
        [Event::OutputFoundInStore, Event::RollbackPutOff, Event::OrphanFoundEnded, Event::AbandonedAttemptStopped]
    {
        assert!(summary.counters.get(event) > 0, "{event:?}");
    }
}

#[test]
fn the_right_party_is_blamed_for_sick_workers_and_poison_tasks() {
    let summary = fuzz::run_seeds(0..3000, Options { mix: Mix::Sick, ..Options::default() });
    println!("{summary}");
    assert_eq!(summary.violations, []);
    for event in [Event::WorkerSetAside, Event::WorkerTakenBack, Event::SharedFaultFound, Event::WorkerCrashed] {
        assert!(summary.counters.get(event) > 0, "{event:?}");
    }
}

#[test]
fn no_query_starves_in_a_crowd_and_those_that_share_scans_keep_every_promise() {
    let summary = fuzz::run_seeds(0..500, Options { mix: Mix::Crowded, ..Options::default() });
    println!("{summary}");
    assert_eq!(summary.violations, []);
    assert!(summary.counters.get(Event::RiderLaunched) > 0);
}

#[test]
fn the_promises_hold_when_queries_prove_long_at_once_or_soon() {
    let launched_there = |long_after| {
        let summary = fuzz::run_seeds(0..2000, Options { long_after, ..Options::default() });
        assert_eq!(summary.violations, [], "with an allowance of {long_after:?}");
        summary.counters.get(Event::LongLaunched)
    };
    let launches = [None, Some(Duration::from_millis(50)), Some(Duration::ZERO)].map(launched_there);
    assert!(launches.is_sorted_by(|fewer, more| fewer < more), "{launches:?}");
}

#[test]
fn the_promises_hold_when_results_pause_for_their_readers() {
    for mix in [Mix::default(), Mix::Coinciding] {
        let summary = fuzz::run_seeds(0..1500, Options { mix, unread_bytes: Some(2 << 20), ..Options::default() });
        assert_eq!(summary.violations, []);
        assert_ne!(summary.fingerprint, fuzz::run_seeds(0..1500, Options { mix, ..Options::default() }).fingerprint);
    }
}

#[test]
fn the_promises_hold_when_readers_come_late() {
    for mix in [Mix::default(), Mix::Coinciding] {
        let options = Options { mix, unread_bytes: Some(2 << 20), late_readers: true, ..Options::default() };
        let summary = fuzz::run_seeds(0..1500, options);
        assert_eq!(summary.violations, []);
        assert!(summary.counters.get(Event::ParkedAttemptShed) > 0);
    }
}

#[test]
fn the_promises_hold_under_limits_on_queries_at_once_and_on_their_execution() {
    for (mix, seeds) in [(Mix::Scattered, 500), (Mix::Crowded, 100)] {
        let summary = fuzz::run_seeds(0..seeds, Options { mix, queries_at_once: Some(2), ..Options::default() });
        assert_eq!(summary.violations, []);
    }
}

#[test]
fn the_promises_hold_when_queries_keep_to_zones() {
    for mix in [Mix::Scattered, Mix::Coinciding, Mix::Sick] {
        let summary = fuzz::run_seeds(0..1000, Options { mix, zones: true, ..Options::default() });
        assert_eq!(summary.violations, []);
        assert!(summary.counters.get(Event::ZoneLeft) > 0 && summary.counters.get(Event::ZonesSpanned) > 0);
    }
}

#[test]
fn the_promises_hold_when_idle_workers_rest() {
    for mix in [Mix::Scattered, Mix::Coinciding, Mix::Sick] {
        assert_eq!(fuzz::run_seeds(0..500, Options { mix, resting: true, ..Options::default() }).violations, []);
    }
}

#[test]
fn the_promises_hold_when_shuffles_are_merged() {
    for (mix, zones) in [(Mix::Scattered, false), (Mix::Scattered, true), (Mix::Coinciding, false), (Mix::Sick, false)]
    {
        let summary = fuzz::run_seeds(0..750, Options { mix, zones, merging: true, ..Options::default() });
        assert_eq!(summary.violations, []);
        assert!(summary.merged_outputs > 0);
        assert!(summary.counters.get(Event::ListRelayed) > 0 && summary.counters.get(Event::ListRelayFailed) > 0);
    }
}

#[cfg(feature = "sabotage")]
#[test]
fn an_output_that_merging_drops_or_doubles_is_noticed() {
    use holdfast_scheduler::Sabotage::{MergeGap, MergeTwice};
    use holdfast_simulator::check::Promise::RightAnswer;

    for sabotage in [MergeGap, MergeTwice] {
        let summary =
            fuzz::run_seeds(0..750, Options { merging: true, sabotage: Some(sabotage), ..Options::default() });
        let caught = summary.violations.iter().filter(|(_, violation)| violation.promise == RightAnswer).count();
        println!("{sabotage:?}: {caught} of {} seeds break RightAnswer", summary.seeds);
        assert!(caught > 0);
    }
}

#[test]
fn the_promises_hold_when_tasks_are_stolen_and_raced_on_workers_of_uneven_speeds() {
    for mix in [Mix::Scattered, Mix::Coinciding] {
        let summary = fuzz::run_seeds(0..500, Options { mix, uneven: true, ..Options::default() });
        assert_eq!(summary.violations, []);
        assert!(summary.counters.get(Event::TaskStolen) > 0 && summary.counters.get(Event::StragglerFound) > 0);
    }
}

#[test]
fn the_promises_hold_when_slow_workers_are_set_aside_and_lose_their_readers() {
    for mix in [Mix::Scattered, Mix::Coinciding] {
        let summary = fuzz::run_seeds(0..500, Options { mix, slow: true, ..Options::default() });
        assert_eq!(summary.violations, []);
        assert!(summary.counters.get(Event::SlowHolderRelieved) > 0);
    }
}

#[test]
fn the_promises_hold_when_the_store_is_strained_and_disks_fill() {
    for mix in [Mix::Scattered, Mix::Coinciding] {
        let summary = fuzz::run_seeds(0..1000, Options { mix, strained: true, ..Options::default() });
        assert_eq!(summary.violations, []);
        assert!(summary.counters.get(Event::OutputEvicted) > 0 && summary.counters.get(Event::RestoreRefused) > 0);
    }
}

#[test]
fn a_write_is_in_its_table_once_and_whole_exactly_if_it_is_complete() {
    for (mix, seeds) in [(Mix::Scattered, 3000), (Mix::Coinciding, 1000), (Mix::Sick, 500)] {
        let summary = fuzz::run_seeds(0..seeds, Options { mix, writes: true, ..Options::default() });
        println!("{summary}");
        assert_eq!(summary.violations, []);
        for event in [Event::WritePrepared, Event::CommitRepeated, Event::CommitTakenOver] {
            assert!(summary.counters.get(event) > 0, "{event:?}");
        }
    }
}

#[test]
fn a_write_is_neither_made_again_nor_told_wrongly_after_a_restore_that_nobody_declared() {
    let summary = fuzz::run_seeds(0..2000, Options { writes: true, restores: true, ..Options::default() });
    println!("{summary}");
    assert_eq!(summary.violations, []);
}

#[test]
fn the_promises_hold_when_some_coordinators_lose_the_store_and_the_catalog_for_good() {
    for (mix, writes) in [(Mix::Scattered, true), (Mix::Coinciding, true), (Mix::Scattered, false)] {
        let summary = fuzz::run_seeds(0..500, Options { mix, writes, cut_off: true, ..Options::default() });
        assert_eq!(summary.violations, []);
    }
}

/// It takes six lost races in a row, which no script can order. A change to the scheduler may give the seed another history.
#[test]
fn a_peer_gets_an_offered_write_on_a_slow_ledger() {
    let options = Options { mix: Mix::Coinciding, writes: true, cut_off: true, ..Options::default() };
    assert_eq!(fuzz::run_seed(62_402_495, options).violations, []);
}

#[cfg(feature = "sabotage")]
#[test]
fn each_rule_for_writes_is_missed_when_it_is_switched_off() {
    use holdfast_scheduler::Sabotage::{Doubt, Limit, Volatile};
    use holdfast_simulator::check::Promise::ExactlyOnce;

    for sabotage in [Doubt, Limit, Volatile] {
        let summary =
            fuzz::run_seeds(0..1000, Options { writes: true, sabotage: Some(sabotage), ..Options::default() });
        let caught = summary.violations.iter().filter(|(_, violation)| violation.promise == ExactlyOnce).count();
        println!("{sabotage:?}: {caught} of {} seeds break ExactlyOnce", summary.seeds);
        assert!(caught > 0);
    }
}

/// Few seeds would catch `Lifetime` and `Once`, so `node/commit/tests.rs` tells their story.
#[cfg(feature = "sabotage")]
#[test]
fn each_rule_of_the_commit_is_missed_when_it_is_switched_off() {
    use holdfast_commit::Sabotage::{Fence, Gap, Log, Receipt, Refusal, Restore, Vanished};
    use holdfast_simulator::check::Promise::ExactlyOnce;

    for sabotage in [Receipt, Fence, Gap, Refusal, Restore, Vanished, Log] {
        let restores = sabotage == Restore;
        let options = Options { writes: true, restores, commit_sabotage: Some(sabotage), ..Options::default() };
        let summary = fuzz::run_seeds(0..1000, options);
        let caught = summary.violations.iter().filter(|(_, violation)| violation.promise == ExactlyOnce).count();
        println!("{sabotage:?}: {caught} of {} seeds break ExactlyOnce", summary.seeds);
        assert!(caught > 0);
    }
}

#[test]
fn changes_of_rows_are_serializable_and_conflict_only_within_a_partition() {
    let summary = fuzz::run_seeds(0..1000, Options { writes: true, row_changes: true, ..Options::default() });
    println!("{summary}");
    assert_eq!(summary.violations, []);
}

#[cfg(feature = "sabotage")]
#[test]
fn each_check_on_changes_of_rows_is_missed_when_it_is_switched_off() {
    use holdfast_commit::Sabotage::{ReadAdded, ReadDeletes, ReadRemoved, TargetDeletes, TargetRemoved};

    for sabotage in [TargetRemoved, TargetDeletes, ReadAdded, ReadRemoved, ReadDeletes] {
        let options =
            Options { writes: true, row_changes: true, commit_sabotage: Some(sabotage), ..Options::default() };
        let summary = fuzz::run_seeds(0..500, options);
        let caught = summary.violations.iter().filter(|(_, it)| it.detail.contains("serial order")).count();
        println!("{sabotage:?}: {caught} of {} seeds leave rows that no serial order would", summary.seeds);
        assert!(caught > 0);
    }
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seeds| fuzz::run_seeds(seeds, Options::default());
    assert_eq!(run(0..200), run(0..200));
    assert_ne!(run(0..1).fingerprint, run(1..2).fingerprint);
}

/// Only about one seed in forty breaks the first request.
#[test]
fn an_owners_pause_is_not_held_against_the_catalog() {
    for seed in 0..400 {
        let played =
            script::play(include_str!("../scenarios/owner-paused-before-a-commit.txt"), seed, Default::default());
        assert_eq!(played.err().map(|error| format!("seed {seed}, {error}")), None);
    }
}

#[test]
fn every_scenario_goes_as_it_says() {
    let mut plays = Vec::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios")).unwrap() {
        let path = entry.unwrap().path();
        for seed in 0..5 {
            let (name, text) = (format!("{}, seed {seed}", path.display()), fs::read_to_string(&path).unwrap());
            let thread = thread::Builder::new().name(name.clone());
            let play = move || script::play(&text, seed, Default::default()).err().map(|it| format!("{name}, {it}"));
            plays.push(thread.spawn(play).unwrap());
        }
    }
    let failures: Vec<_> = plays.into_iter().filter_map(|play| play.join().unwrap()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_script_that_expects_wrongly_or_is_misspelt_fails() {
    for text in ["expect complete = 1", "workers 1 slost=2", "expect compleet = 0", "kill owner"] {
        assert!(script::play(text, 0, Default::default()).is_err(), "{text}");
    }
}

#[cfg(feature = "sabotage")]
#[test]
fn each_safety_rule_is_missed_when_it_is_switched_off() {
    use holdfast_scheduler::Sabotage;
    use holdfast_simulator::check::Promise::{Fencing, RightAnswer, StablePages};

    for (sabotage, promise) in [
        (Sabotage::Fencing, Fencing),
        (Sabotage::Winner, StablePages),
        (Sabotage::Volatile, RightAnswer),
        (Sabotage::Pieces, RightAnswer),
        (Sabotage::Overlap, RightAnswer),
    ] {
        let summary = fuzz::run_seeds(0..2000, Options { sabotage: Some(sabotage), ..Options::default() });
        let caught = summary.violations.iter().filter(|(_, violation)| violation.promise == promise).count();
        println!("{sabotage:?}: {caught} of {} seeds break {promise:?}", summary.seeds);
        assert!(caught > 0);
    }
}

#[cfg(feature = "sabotage")]
#[test]
fn each_rule_for_coinciding_faults_is_missed_when_it_is_switched_off() {
    use holdfast_scheduler::Sabotage::{Bundle, Orphans, Search, Waiting};
    use holdfast_simulator::check::Promise::{BoundedRework, SlotsComeFree};

    for (sabotage, promise) in
        [(Orphans, SlotsComeFree), (Search, BoundedRework), (Waiting, BoundedRework), (Bundle, BoundedRework)]
    {
        let options = Options { mix: Mix::Coinciding, sabotage: Some(sabotage), ..Options::default() };
        let summary = fuzz::run_seeds(0..2000, options);
        let caught = summary.violations.iter().filter(|(_, violation)| violation.promise == promise).count();
        println!("{sabotage:?}: {caught} of {} seeds break {promise:?}", summary.seeds);
        assert!(caught > 0);
    }
}

/// Few seeds would catch it.
#[cfg(feature = "sabotage")]
#[test]
fn an_early_release_is_caught() {
    for seed in 0..5 {
        let variables = [("other".to_owned(), "sabotage=release".to_owned())].into();
        let failure =
            script::play(include_str!("../scenarios/inputs-outlast-their-readers.txt"), seed, variables).err();
        assert!(failure.is_some_and(|it| it.to_string().contains("SafeDeletion")), "seed {seed}");
    }
}
