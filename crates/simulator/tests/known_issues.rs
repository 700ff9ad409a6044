//! Open bugs, each with an entry in `journal/bugs/`. Their scripts expect the right outcome, so these tests are expected
//! to fail. Once one is fixed, its script goes to `scenarios`.

use holdfast_simulator::script;

/// `journal/bugs/faults-short-hangs-go-unexamined.md`
#[test]
#[should_panic(expected = "'expect worker_set_aside = 1': it is 0")]
fn a_worker_is_set_aside_though_its_hanging_queries_end_soon() {
    if let Err(error) =
        script::play(include_str!("../known_issues/hangs-of-short-lived-queries.txt"), 0, Default::default())
    {
        panic!("{error}");
    }
}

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

/// `journal/bugs/faults-bad-file-fails-late-under-takeovers.md`
#[test]
#[should_panic(expected = "'expect PERMISSION_DENIED = 1': it is 0")]
fn a_bad_file_fails_its_query_though_no_owner_lasts() {
    play(include_str!("../known_issues/bad-file-under-quick-takeovers.txt"));
}

/// `journal/bugs/faults-rare-needless-reruns.md`
#[test]
#[should_panic(expected = "in spite of")]
fn no_task_runs_again_while_its_output_would_do() {
    play(include_str!("../known_issues/doomed-by-a-small-budget.txt"));
}

/// A change to the scheduler may spare one seed by luck.
fn play(text: &str) {
    for seed in 0..5 {
        if let Err(error) = script::play(text, seed, Default::default()) {
            panic!("seed {seed}, {error}");
        }
    }
}
