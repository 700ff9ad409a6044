//! Workers 1 to 6 hold two outputs each. Worker 1 merges for 1 to 3, and worker 5 for 4 to 6. Worker 0 has the readers.

use holdfast_protocol::{MergedRange, Merger};

use super::*;

const TASKS: u32 = 12;

fn fleet(rows: i64) -> Fleet {
    let fleet = Fleet::new(rows, PLENTY);
    (0..TASKS).for_each(|task| fleet.produce(task, 0, 1 + task as usize % 6));
    fleet
}

/// The range has one empty partition, and each of its partitions is to be read once.
fn input(fleet: &Fleet, partitions: Range<u32>, is_first_attempt: bool) -> Input {
    let mergers = [(1, 1), (5, 4)].map(|(worker, first)| Merger { worker: holder(worker), first_holder: node(first) });
    let range = MergedRange { partitions: 1..5, partition_reads: if is_first_attempt { 4 } else { 0 } };
    Input { relays: Some(Relays::Mergers(mergers.into(), range).into()), ..fleet.input(0..TASKS, partitions) }
}

async fn read(fleet: &Fleet, partitions: Range<u32>, is_first_attempt: bool) {
    let values = values_of(input(fleet, partitions.clone(), is_first_attempt)).try_concat().await.unwrap();
    fleet.assert_complete(values, 0..TASKS, partitions);
    assert_eq!(fleet.reasons(), []);
}

/// To holders and to mergers, since the last call.
fn requests(fleet: &Fleet) -> (usize, usize) {
    let mut record = fleet.network.record.lock();
    (std::mem::take(&mut record.requests), std::mem::take(&mut record.relayed))
}

fn memory_bytes(fleet: &Fleet) -> u64 {
    fleet.network.holders.iter().map(|holder| holder.memory_bytes()).sum()
}

#[tokio::test]
async fn each_holder_is_asked_once_for_all_readers_and_the_copies_go_with_the_last() {
    for rows in [0, 3, 1000] {
        let fleet = fleet(rows);
        let before = memory_bytes(&fleet);
        tokio::join!(read(&fleet, 2..3, true), read(&fleet, 1..2, true));
        assert!(memory_bytes(&fleet) > before);
        read(&fleet, 3..5, true).await;
        assert_eq!((requests(&fleet), memory_bytes(&fleet)), ((4, 6), before));
    }
}

#[tokio::test]
async fn a_later_attempt_uses_a_copy_that_is_there_and_leaves_none_of_its_own() {
    let fleet = fleet(1000);
    let before = memory_bytes(&fleet);
    read(&fleet, 2..3, false).await;
    assert_eq!((requests(&fleet), memory_bytes(&fleet)), ((4, 2), before));

    read(&fleet, 1..2, true).await;
    for _ in 0..4 {
        read(&fleet, 2..3, false).await;
    }
    read(&fleet, 2..5, true).await;
    assert_eq!((requests(&fleet), memory_bytes(&fleet)), ((4, 12), before));
}

#[tokio::test]
async fn what_is_too_large_for_a_reply_or_for_a_merger_is_still_read_once() {
    for rows in [10_000, 30_000, 500_000] {
        let fleet = fleet(rows);
        tokio::join!(read(&fleet, 1..2, true), read(&fleet, 2..5, true));
    }
}

#[tokio::test]
async fn copies_go_with_their_query_or_give_way_and_a_merger_without_room_fetches_nothing() {
    let fleet = fleet(1000);
    read(&fleet, 1..2, true).await;
    let [first, second] = [1, 5].map(|merger| &fleet.network.holders[merger]);
    first.set_squeezed(true);
    first.give_way();
    assert_eq!((requests(&fleet), first.memory_bytes()), ((4, 2), 0));

    read(&fleet, 2..3, true).await;
    assert_eq!((requests(&fleet), first.memory_bytes()), ((3, 2), 0));
    drop(second.remove_query(&query()));
    assert_eq!(second.memory_bytes(), 0);
}

#[tokio::test]
async fn a_merger_that_fails_is_passed_over_and_nobody_is_blamed() {
    for fault in [Fault::Refuses, Fault::Frozen, Fault::Corrupts, Fault::Truncates] {
        let fleet = fleet(1000);
        // It is only a merger, so all that it held can be had elsewhere.
        [0, 6].into_iter().for_each(|task| fleet.produce(task, 1, 2));
        fleet.fail(1, fault);
        read(&fleet, 1..3, true).await;
    }
}

#[tokio::test]
async fn a_holder_that_fails_is_reported_by_the_reader_and_holds_up_none_of_its_group() {
    for fault in [Fault::Refuses, Fault::Frozen] {
        let fleet = fleet(1000);
        fleet.produce(7, 1, 3);
        fleet.fail(2, fault);
        let mut stream = pin!(values_of(input(&fleet, 1..3, true)));
        let mut values = fleet.available(&mut stream).await.unwrap();
        assert_eq!((values.len(), fleet.reasons()), (11 * 500, vec![(1, MissReason::HolderUnreachable)]));

        fleet.produce(1, 1, 3);
        values.extend(stream.try_concat().await.unwrap());
        fleet.assert_complete(values, 0..TASKS, 1..3);
    }
}

#[tokio::test]
async fn a_merger_does_not_answer_for_an_attempt_with_the_rows_of_another() {
    let fleet = fleet(1000);
    read(&fleet, 1..2, true).await;
    fleet.name(1, 1, Some(2), false);
    let values = fleet.available(&mut pin!(values_of(input(&fleet, 2..3, true)))).await.unwrap();
    assert_eq!((values.len(), fleet.reasons()), (11 * 250, vec![(1, MissReason::HolderLostIt)]));
}

#[tokio::test]
async fn whatever_a_request_asks_for_a_piece_is_all_of_its_want() {
    use rand::{Rng, SeedableRng};
    let (mut random, fleet) = (rand_chacha::ChaCha8Rng::seed_from_u64(3), fleet(40));
    let merger = Arc::new(fleet.network.fetcher(1, &fleet.store));
    for _ in 0..2000 {
        let mut any = || random.random_range(0..7);
        let wants =
            [0, 6].map(|task| Want { offset: u64::from(any() / 6), ..Want::new(attempt(task, 0), any()..any()) });
        let request = MergeRequest {
            request: Request { query: query(), wants: wants.into(), limits: merger.limits() },
            holders: vec![(holder(1), any() / 2), (holder(2), any() / 2)],
            range: MergedRange { partitions: any()..any(), partition_reads: any() },
        };
        for (answer, mut want) in merger
            .merge(MergeRequest { request: request.request.clone(), ..request })
            .await
            .into_iter()
            .zip(request.request.wants)
        {
            if let Answer::Piece(piece) = answer {
                piece.verify(Name::new(&query(), want.output), &mut want).unwrap();
                assert!(want.is_met());
            }
        }
    }
}
