//! A reader reports the outputs that the store refuses, and not those that failed once and are waiting for their next turn.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Attempt, Epoch, Generation, MissReason, OutputLocation, Read, ShuffleLocations, StageId};
use holdfast_scheduler::Time;
use holdfast_scheduler::reader::{Locations, Progress, Want};

const OUTPUTS: u32 = 1000;

/// Reads outputs that only the store has, one at a time.
struct Reader {
    progress: Progress,
    locations: Locations,
    now: Time,
}

impl Reader {
    fn new() -> Self {
        let attempt = Attempt { epoch: Epoch::FIRST, number: 0 };
        let location = OutputLocation { attempt, holder: None, saved: true, bundled: None };
        let mut locations = Locations::default();
        locations.apply(&Arc::new(ShuffleLocations {
            store_window: 64,
            version: holdfast_protocol::ListVersion::FIRST,
            is_whole: false,
            stage: StageId(0),
            history: Generation(0),
            holders: Vec::new(),
            outputs: (0..OUTPUTS).map(|task| (task, Some(location))).collect(),
            pieces: Vec::new(),
        }));
        let mut progress = Progress::new(StageId(0), &Read { producers: 0..OUTPUTS, partitions: 0..1 });
        progress.follow(&locations).unwrap().into_iter().for_each(|source| progress.resume(source));
        Self { progress, locations, now: Time::default() }
    }

    fn fetch(&mut self, fails: impl Fn(u32) -> bool) {
        self.now = self.now + Duration::from_secs(2);
        self.progress.wake(self.now);
        let want = self.progress.next_store_fetch().unwrap().wants.remove(0);
        match fails(want.output.task.index) {
            true => self.progress.store_failed(want.source(), false, self.now).unwrap(),
            false => self.progress.advanced(Want { partitions: 1..1, ..want }, true, &self.locations),
        }
    }

    fn reported(&self, reason: MissReason) -> BTreeSet<u32> {
        self.progress.misses().iter().filter(|miss| miss.reason == reason).map(|miss| miss.output.task.index).collect()
    }
}

#[test]
fn a_failure_is_not_reported_while_the_store_gives_other_outputs() {
    let mut reader = Reader::new();
    reader.fetch(|_| true);
    for _ in 1..OUTPUTS {
        reader.fetch(|task| task % 3 == 2);
        assert_eq!(reader.reported(MissReason::StoreFailed), BTreeSet::new());
    }
    while !reader.progress.is_done() {
        reader.fetch(|_| false);
    }
}

#[test]
fn outputs_that_stay_refused_are_all_reported_before_each_has_had_its_second_turn() {
    for refused in [BTreeSet::from([500]), (0..OUTPUTS).step_by(10).collect(), (0..OUTPUTS).collect()] {
        let mut reader = Reader::new();
        (0..OUTPUTS as usize + refused.len().min(8)).for_each(|_| reader.fetch(|task| refused.contains(&task)));
        assert_eq!(reader.reported(MissReason::StoreFailed), refused);
    }
}

#[test]
fn an_output_that_the_store_lacks_is_reported_though_it_gives_others() {
    let mut reader = Reader::new();
    let want = reader.progress.next_store_fetch().unwrap().wants.remove(0);
    reader.progress.store_failed(want.source(), true, reader.now).unwrap();
    reader.fetch(|_| true);
    reader.fetch(|_| false);
    assert_eq!(reader.reported(MissReason::StoreLostIt), BTreeSet::from([0]));
}
