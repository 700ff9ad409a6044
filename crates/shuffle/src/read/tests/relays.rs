//! Worker 2 holds a broadcast of several pieces, and the others read it through each other.

use super::*;

const ROWS: i64 = 300_000;

fn fleet(memory_bytes: u64) -> Fleet {
    let fleet = Fleet::new(ROWS, memory_bytes);
    (0..2).for_each(|task| fleet.produce(task, 0, 2));
    fleet
}

async fn read(fleet: &Fleet, reader: usize, relays: &[usize]) {
    let input = Input {
        fetcher: Arc::new(fleet.network.fetcher(reader, &fleet.store)),
        relays: Some(Relays::Tree(relays.iter().copied().map(holder).collect()).into()),
        ..fleet.input(0..2, 0..PARTITIONS + 1)
    };
    fleet.assert_complete(values_of(input).try_concat().await.unwrap(), 0..2, 0..PARTITIONS);
    assert_eq!(fleet.reasons(), []);
}

fn requests(fleet: &Fleet) -> usize {
    std::mem::take(&mut fleet.network.record.lock().requests)
}

#[tokio::test]
async fn the_holder_serves_once_what_several_read_and_the_copies_go_with_their_query() {
    let (alone, fleet) = (fleet(PLENTY), fleet(PLENTY));
    read(&alone, 1, &[]).await;
    tokio::join!(read(&fleet, 0, &[1]), read(&fleet, 1, &[]), read(&fleet, 0, &[1]));
    assert_eq!(requests(&fleet), requests(&alone));

    let relay = &fleet.network.holders[1];
    assert!(relay.memory_bytes() >= fleet.network.holders[2].memory_bytes());
    relay.remove_query(&query());
    assert_eq!(relay.memory_bytes(), 0);
}

#[tokio::test]
async fn copies_give_way_and_a_relay_without_room_still_passes_pieces_on() {
    let fleet = fleet(PLENTY);
    read(&fleet, 1, &[]).await;
    let relay = &fleet.network.holders[1];
    relay.set_squeezed(true);
    relay.give_way();
    read(&fleet, 0, &[1]).await;
    assert_eq!(relay.memory_bytes(), 0);
}

#[tokio::test]
async fn a_relay_that_fails_is_passed_over_and_nobody_is_blamed() {
    for fault in [Fault::Refuses, Fault::Frozen, Fault::Corrupts, Fault::Truncates] {
        let fleet = fleet(PLENTY);
        fleet.fail(1, fault);
        read(&fleet, 0, &[1]).await;
    }
}

#[tokio::test]
async fn workers_that_read_through_each_other_do_not_wait_for_each_other() {
    let fleet = fleet(PLENTY);
    tokio::join!(read(&fleet, 0, &[1]), read(&fleet, 1, &[0]));
}

#[tokio::test]
async fn a_relay_does_not_answer_for_an_attempt_with_the_rows_of_another() {
    let fleet = fleet(PLENTY);
    read(&fleet, 1, &[]).await;
    fleet.name(0, 1, Some(2), false);
    let input = Input { relays: Some(Relays::Tree(vec![holder(1)]).into()), ..fleet.input(0..1, 0..PARTITIONS + 1) };
    assert!(fleet.available(&mut pin!(values_of(input))).await.unwrap().is_empty());
    assert_eq!(fleet.reasons(), [(0, MissReason::HolderLostIt)]);
}

#[tokio::test]
async fn a_list_of_locations_is_passed_on_once_it_has_come_and_never_damaged_or_in_place_of_another() {
    use holdfast_protocol::{Generation, ListVersion, RelayedList};

    let (fleet, stage, version) = (Fleet::new(0, PLENTY), StageId(0), ListVersion::FIRST);
    let list = Arc::new(ShuffleLocations {
        stage,
        history: Generation(0),
        version,
        is_whole: true,
        holders: (0..100).map(holder).collect(),
        outputs: (0..500).map(|task| (task, None)).collect(),
        pieces: Vec::new(),
        store_window: 1,
    });
    let (reader, relay) = (fleet.network.fetcher(0, &fleet.store), &fleet.network.holders[1]);
    let fetch = async |version, patience_ms| {
        reader.fetch_list(&query(), &RelayedList { stage, version, relay: holder(1), patience_ms }).await
    };
    let arrive_once_asked = async {
        while fleet.network.record.lock().relayed == 0 {
            tokio::task::yield_now().await;
        }
        relay.lists.keep(&query(), list.clone());
    };
    assert_eq!(tokio::join!(fetch(version, 60_000), arrive_once_asked).0, Some(list));
    assert_eq!(fetch(ListVersion { number: 1, ..version }, 20).await, None);
    for fault in [Fault::Refuses, Fault::Frozen, Fault::Corrupts, Fault::Truncates] {
        fleet.fail(1, fault);
        assert_eq!(fetch(version, 20).await, None);
    }
    relay.remove_query(&query());
    let wanted = RelayedList { stage, version, relay: holder(1), patience_ms: 0 };
    assert!(relay.lists.serve(&query(), &wanted).await.is_empty());
}
