//! Open bugs, each with an entry in `journal/bugs/`. Their scripts expect the right outcome, so these tests are expected
//! to fail. Once one is fixed, its script goes to `scenarios`.

use holdfast_simulator::script;

fn play(text: &str) {
    if let Err(error) = script::play(text, 0, Default::default()) {
        panic!("{error}");
    }
}

/// `journal/bugs/faults-few-sound-in-large-fleet.md`
#[test]
#[should_panic(expected = "failed with PERMISSION_DENIED")]
fn no_query_fails_while_a_large_fleet_has_a_sound_worker() {
    play(include_str!("../known_issues/few-sound-in-large-fleet.txt"));
}

/// `journal/bugs/faults-crash-without-owner.md`
#[test]
#[should_panic(expected = "'expect workers_killed = 3': it is 4")]
fn a_crash_counts_though_its_query_has_no_owner() {
    play(include_str!("../known_issues/crash-without-owner.txt"));
}

/// `journal/bugs/faults-sick-tables-not-set-aside.md`
#[test]
#[should_panic(expected = "'expect worker_set_aside = 1': it is 0")]
fn a_worker_whose_tables_hang_is_set_aside_at_once() {
    play(include_str!("../known_issues/one-hang.txt"));
}

/// Likewise.
#[test]
#[should_panic(expected = "'expect worker_set_aside = 2': it is 0")]
fn two_workers_that_lack_the_tables_are_both_set_aside() {
    play(include_str!("../known_issues/two-workers-without-tables.txt"));
}
