//! Open bugs, each with an entry in `journal/bugs/`. Their scripts expect the right outcome, so these tests are expected
//! to fail. Once one is fixed, its script goes to `scenarios`.

use holdfast_simulator::script;

fn play(text: &str) {
    if let Err(error) = script::play(text, 0, Default::default()) {
        panic!("{error}");
    }
}

/// `journal/bugs/faults-crash-without-owner.md`
#[test]
#[should_panic(expected = "'expect workers_killed = 3': it is 4")]
fn a_crash_counts_though_its_query_has_no_owner() {
    play(include_str!("../known_issues/crash-without-owner.txt"));
}
