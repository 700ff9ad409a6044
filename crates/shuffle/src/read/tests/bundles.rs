//! Reading, finding and restoring outputs that were saved as one object.

use holdfast_protocol::Bundled;

use super::*;
use crate::SharedSpan;

impl Fleet {
    /// Makes three outputs on holder 1, saves them together, and leaves them to the store.
    async fn bundle(&self) -> Vec<Save> {
        (0..3).for_each(|task| self.produce(task, 0, 1));
        let outputs = (0..3).map(|task| (report(task), self.network.holders[1].get(&query(), attempt(task, 0))));
        let saves = save_together(self.store.clone(), &query(), outputs.collect()).await.unwrap();
        saves.iter().for_each(|save| self.name_in_bundle(save.id.task.index, save.bundled));
        saves
    }

    fn name_in_bundle(&self, task: u32, bundled: Option<Bundled>) {
        self.locate(task, OutputLocation { attempt: attempt(task, 0).attempt, holder: None, saved: true, bundled });
    }
}

#[tokio::test]
async fn the_outputs_of_a_bundle_are_found_read_and_restored() {
    for rows in [0, 100, 100_000] {
        let fleet = Fleet::new(rows, PLENTY);
        let (saves, store) = (fleet.bundle().await, &*fleet.store.store);
        assert_eq!(store.list(None).count().await, 1);
        assert_eq!(list_saved(store, &query()).await.unwrap().outputs, saves);
        fleet.assert_complete(fleet.open(0..3, 1..3).try_concat().await.unwrap(), 0..3, 1..3);
        for (task, save) in (0..).zip(saves) {
            assert_eq!(
                read_report(store, &query(), save).await.unwrap(),
                Output { bundled: save.bundled, ..report(task) }
            );
            let restored = fleet.fetcher().restore(&query(), save, PARTITIONS + 1).await.unwrap();
            fleet.network.holders[2].hold(&query(), save.id, restored);
            fleet.name(task, 0, Some(2), false);
        }
        fleet.assert_complete(fleet.open(0..3, 0..5).try_concat().await.unwrap(), 0..3, 0..5);
    }
}

#[tokio::test]
async fn restores_that_share_a_span_read_it_once_and_fail_each_alone() {
    let fleet = Fleet::new(100, PLENTY);
    let (saves, store, fetcher) = (fleet.bundle().await, &*fleet.store.store, fleet.fetcher());
    let restore = async |span: &SharedSpan, save| fetcher.restore_from(span, &query(), save, PARTITIONS + 1).await;
    let (span, (path, first)) = (SharedSpan::of(&saves), saved::place(&query(), saves[0]));
    let wrong = Save { bundled: saves[2].bundled, ..saves[0] };
    assert!(restore(&span, wrong).await.is_err_and(|it| it.is_loss()));

    store.put(&path, store.get_range(&path, first.unwrap()).await.unwrap().into()).await.unwrap();
    for (task, &save) in (0..).zip(&saves) {
        fleet.network.holders[2].hold(&query(), save.id, restore(&span, save).await.unwrap());
        fleet.name(task, 0, Some(2), false);
    }
    fleet.assert_complete(fleet.open(0..3, 0..5).try_concat().await.unwrap(), 0..3, 0..5);

    let span = SharedSpan::of(&saves);
    assert!(restore(&span, saves[1]).await.is_err_and(|it| it.is_loss()));
    assert!(restore(&span, saves[0]).await.is_ok());
}

#[tokio::test]
async fn a_reader_at_the_place_of_another_output_gets_none_of_its_rows() {
    let fleet = Fleet::new(100, PLENTY);
    let saves = fleet.bundle().await;
    let wrong = Save { bundled: saves[2].bundled, ..saves[0] };
    fleet.name_in_bundle(0, wrong.bundled);
    assert!(fleet.available(&mut pin!(fleet.open(0..1, 0..4))).await.unwrap().is_empty());
    assert_eq!(fleet.reasons(), [(0, MissReason::StoreLostIt)]);
    assert!(fleet.fetcher().restore(&query(), wrong, PARTITIONS + 1).await.is_err_and(|it| it.is_loss()));
    assert!(read_report(&*fleet.store.store, &query(), wrong).await.is_err_and(|it| it.is_loss()));
}

#[tokio::test]
async fn what_is_cut_off_a_bundle_is_lost_until_it_is_saved_again() {
    let fleet = Fleet::new(100, PLENTY);
    let (saves, store) = (fleet.bundle().await, &*fleet.store.store);
    let (path, first) = saved::place(&query(), saves[0]);
    store.put(&path, store.get_range(&path, first.unwrap()).await.unwrap().into()).await.unwrap();

    assert_eq!(list_saved(store, &query()).await.unwrap().outputs, []);
    assert!(read_report(store, &query(), saves[2]).await.is_err_and(|it| it.is_loss()));
    fleet.assert_complete(fleet.open(0..1, 0..4).try_concat().await.unwrap(), 0..1, 0..4);
    assert!(fleet.available(&mut pin!(fleet.open(2..3, 0..4))).await.unwrap().is_empty());
    assert_eq!(fleet.reasons(), [(2, MissReason::StoreLostIt)]);

    fleet.save(2, 1).await.unwrap();
    fleet.assert_complete(fleet.open(2..3, 0..4).try_concat().await.unwrap(), 2..3, 0..4);
}
