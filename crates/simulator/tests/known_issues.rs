//! Open bugs, each with an entry in `journal/bugs/`. Their scripts expect the right outcome, so these tests are expected
//! to fail. Once one is fixed, its script goes to `scenarios`.

use holdfast_simulator::script;

/// `journal/bugs/faults-full-disk-blocks-a-verdict.md`
#[test]
#[should_panic(expected = "'until ended limit=30s': it never came to that")]
fn a_bad_file_is_blamed_though_a_worker_has_a_full_disk() {
    for seed in 0..5 {
        if let Err(error) =
            script::play(include_str!("../known_issues/bad-file-beside-a-full-disk.txt"), seed, Default::default())
        {
            panic!("{error}");
        }
    }
}
