//! Open bugs, each with an entry in `journal/bugs/`. Their scripts expect the right outcome, so these tests are expected
//! to fail. Once one is fixed, its script goes to `scenarios`.

use holdfast_simulator::script;

/// `journal/bugs/faults-crash-that-nobody-hears-of.md`
#[test]
#[should_panic(expected = "'expect workers_killed = 3'")]
fn a_crash_counts_while_there_is_neither_a_coordinator_nor_a_store() {
    play(include_str!("../known_issues/crash-without-coordinator-or-store.txt"));
}

/// `journal/bugs/promises-unrecorded-launches.md`
#[test]
#[should_panic(expected = "'expect reported_reruns = 4'")]
fn launches_that_were_lost_with_their_owner_count_as_reruns() {
    play(include_str!("../known_issues/launches-lost-with-their-owner.txt"));
}

/// `journal/bugs/promises-queries-that-start-together.md`
#[test]
#[should_panic(expected = "'expect most_at_once = 1'")]
fn queries_that_start_together_keep_to_their_limit() {
    play(include_str!("../known_issues/queries-that-start-together.txt"));
}

/// `journal/bugs/faults-early-rebuilds-in-vain.md`
#[test]
#[should_panic(expected = "'expect early_rebuilds_in_vain = 0'")]
fn an_output_that_is_saved_or_read_in_time_is_not_made_again_early() {
    play(include_str!("../known_issues/early-rebuilds-in-vain.txt"));
}

/// `journal/bugs/faults-simulated-query-waits-on-a-thin-resource.md`
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_query_on_a_thin_link_makes_progress() {
    play(include_str!("../known_issues/lone-reader-on-a-thin-link.txt"));
}

/// `journal/bugs/faults-restores-to-a-full-disk.md`
#[test]
#[should_panic(expected = "'expect output_restored = 0'")]
fn evicted_outputs_are_not_restored_to_the_same_disk() {
    play(include_str!("../known_issues/restores-to-a-full-disk.txt"));
}

/// A change to the scheduler may spare one seed by luck.
fn play(text: &str) {
    for seed in 0..5 {
        if let Err(error) = script::play(text, seed, Default::default()) {
            panic!("seed {seed}, {error}");
        }
    }
}
