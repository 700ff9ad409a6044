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
