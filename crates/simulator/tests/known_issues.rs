//! Open bugs, each with an entry in `journal/bugs/`. Their scripts expect the right outcome, so these tests are expected
//! to fail. Once one is fixed, its script goes to `scenarios`.

use holdfast_simulator::fuzz::{self, Mix, Options};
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

/// A change to the scheduler may spare one seed by luck.
fn play(text: &str) {
    for seed in 0..5 {
        if let Err(error) = script::play(text, seed, Default::default()) {
            panic!("seed {seed}, {error}");
        }
    }
}

/// `journal/bugs/writes-cut-off-coordinators-starve-a-write.md`
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_write_is_not_passed_over_while_some_coordinators_are_cut_off() {
    run_with_cut_off_coordinators(&[2146, 2631, 2822]);
}

/// `journal/bugs/writes-overdue-create-fails-at-one-throttle.md`
#[test]
#[should_panic(expected = "JustifiedErrors")]
fn one_throttled_request_does_not_fail_an_overdue_create() {
    run_with_cut_off_coordinators(&[1199]);
}

/// A change to the scheduler may give a seed another history.
fn run_with_cut_off_coordinators(seeds: &[u64]) {
    let options = || Options { mix: Mix::Coinciding, writes: true, cut_off: true, ..Options::default() };
    assert_eq!(Vec::from_iter(seeds.iter().flat_map(|seed| fuzz::run_seed(*seed, options()).violations)), []);
}
