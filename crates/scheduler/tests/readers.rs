//! A reader takes each partition of a task either from its whole output or from all of its pieces.

use std::ops::Range;
use std::sync::Arc;

use holdfast_protocol::{Attempt, Epoch, Generation, OutputLocation, Piece, Read, ShuffleLocations, StageId};
use holdfast_scheduler::reader::{Locations, Progress, Vanished, Want};

/// Reads partitions 0 to 3 of one task, whose outputs are all in the store.
struct Reader {
    progress: Progress,
    locations: Locations,
}

impl Reader {
    fn new(pieces: u32) -> Self {
        let progress = Progress::new(StageId(0), &Read { producers: 0..1, partitions: 0..4 });
        let mut reader = Self { progress, locations: Locations::default() };
        reader.tell(pieces).unwrap();
        reader
    }

    /// Names so many pieces, or for 0 the whole output.
    fn tell(&mut self, pieces: u32) -> Result<(), Vanished> {
        let at = |number| OutputLocation {
            attempt: Attempt { epoch: Epoch::FIRST, number },
            holder: None,
            saved: true,
            bundled: None,
        };
        self.locations.apply(&Arc::new(ShuffleLocations {
            store_window: 64,
            version: holdfast_protocol::ListVersion::FIRST,
            is_whole: false,
            stage: StageId(0),
            history: Generation(0),
            holders: Vec::new(),
            outputs: vec![(0, (pieces == 0).then(|| at(0)))],
            pieces: Vec::from_iter((pieces > 0).then(|| (0, (1..=pieces).map(at).collect()))),
        }));
        self.progress.follow(&self.locations)?.into_iter().for_each(|source| self.progress.resume(source));
        Ok(())
    }

    fn asks_for(&mut self, expected: &[(Piece, Range<u32>)]) -> Vec<Want> {
        let wants: Vec<_> = std::iter::from_fn(|| self.progress.next_store_fetch()).flat_map(|it| it.wants).collect();
        assert_eq!(Vec::from_iter(wants.iter().map(|want| (want.piece, want.partitions.clone()))), expected);
        wants
    }

    fn advance(&mut self, want: &Want, partition: u32, offset: u64) {
        self.progress.advanced(Want { partitions: partition..4, offset, ..want.clone() }, true, &self.locations);
    }
}

#[test]
fn a_partition_that_is_half_read_is_finished_before_the_unread_ones_come_from_pieces() {
    let mut reader = Reader::new(0);
    let whole = reader.asks_for(&[(None, 0..4)]);
    reader.advance(&whole[0], 1, 100);
    reader.tell(2).unwrap();
    let whole = reader.asks_for(&[(None, 1..4)]);
    reader.advance(&whole[0], 2, 0);
    reader.asks_for(&[(Some(0), 2..4), (Some(1), 2..4)]);
}

#[test]
fn a_reader_goes_back_to_the_whole_output_only_if_it_is_equally_far_in_all_pieces() {
    for (partitions, can_go_back) in [([2, 2], true), ([2, 1], false), ([4, 2], false)] {
        let mut reader = Reader::new(2);
        let pieces = reader.asks_for(&[(Some(0), 0..4), (Some(1), 0..4)]);
        pieces.iter().zip(partitions).for_each(|(want, partition)| reader.advance(want, partition, 0));
        assert_eq!(reader.tell(0).is_ok(), can_go_back);
        if can_go_back {
            reader.asks_for(&[(None, 2..4)]);
        }
    }
}

#[test]
fn lists_of_locations_add_up_to_the_same_in_any_order() {
    // Each list names attempts of its own number. Those of `cut` have two pieces.
    let list = |number, tasks: &[u32], cut: &[u32]| {
        let (epoch, stage, history) = (Epoch::FIRST, StageId(0), Generation(0));
        let at = OutputLocation { attempt: Attempt { epoch, number }, holder: None, saved: true, bundled: None };
        let outputs = tasks.iter().map(|task| (*task, (!cut.contains(task)).then_some(at))).collect();
        let pieces = cut.iter().map(|&task| (task, vec![at; 2])).collect();
        let (version, is_whole, holders) = (holdfast_protocol::ListVersion { epoch, number }, tasks.len() == 3, vec![]);
        Arc::new(ShuffleLocations { stage, history, version, is_whole, holders, outputs, pieces, store_window: number })
    };
    let lists = [list(1, &[0], &[0]), list(2, &[0, 1, 2], &[1]), list(3, &[1, 2], &[]), list(4, &[2], &[2])];
    let orders = (0..256).map(|digits| [0, 2, 4, 6].map(|shift| digits >> shift & 3));
    for order in orders.filter(|order| (0..4).all(|at| order.contains(&at))) {
        let mut locations = Locations::default();
        order.iter().for_each(|&at: &usize| locations.apply(&lists[at]));
        let mut progress = Progress::new(StageId(0), &Read { producers: 0..3, partitions: 0..1 });
        progress.follow(&locations).unwrap().into_iter().for_each(|source| progress.resume(source));
        let wants = std::iter::from_fn(|| progress.next_store_fetch()).flat_map(|it| it.wants);
        let read = Vec::from_iter(wants.map(|want| (want.source(), want.output.attempt.number)));
        assert_eq!(read, [((0, None), 2), ((1, None), 3), ((2, Some(0)), 4), ((2, Some(1)), 4)], "{order:?}");
        assert_eq!(locations.store_window(), 4);
    }
}
