//! Open bugs, each with an entry in `journal/bugs/`. Their scripts expect the right outcome, so these tests are expected
//! to fail. Once one is fixed, its script goes to `scenarios`.

use holdfast_simulator::script;

/// `journal/bugs/promises-takeover-misses-recent-usage.md`
#[test]
#[should_panic(expected = "'expect reported_scan_mib = 2'")]
fn a_stage_that_finished_just_before_its_owner_and_its_workers_went_is_counted() {
    play(include_str!("../known_issues/usage-just-before-a-takeover.txt"));
}

/// `journal/bugs/faults-crash-that-nobody-hears-of.md`
#[test]
#[should_panic(expected = "'expect workers_killed = 3'")]
fn a_crash_counts_while_there_is_neither_a_coordinator_nor_a_store() {
    play(include_str!("../known_issues/crash-without-coordinator-or-store.txt"));
}

/// `journal/bugs/faults-denial-while-the-only-writer-is-sick.md`
#[test]
#[should_panic(expected = "PERMISSION_DENIED")]
fn a_write_waits_for_the_only_worker_that_may_make_it() {
    play(include_str!("../known_issues/only-writer-is-sick-from-the-start.txt"));
}

/// `journal/bugs/faults-rare-needless-reruns.md`
#[test]
#[should_panic(expected = "in spite of")]
fn no_task_runs_again_while_its_output_would_do() {
    play(include_str!("../known_issues/doomed-by-a-small-budget.txt"));
}

/// `journal/bugs/faults-last-readers-outlast-their-workers.md`
#[test]
#[should_panic(expected = "'until ended limit=5min'")]
fn a_reader_finishes_though_the_store_is_slower_than_the_churn() {
    play(include_str!("../known_issues/store-slower-than-the-churn.txt"));
}

/// A change to the scheduler may spare one seed by luck.
fn play(text: &str) {
    for seed in 0..5 {
        if let Err(error) = script::play(text, seed, Default::default()) {
            panic!("seed {seed}, {error}");
        }
    }
}
