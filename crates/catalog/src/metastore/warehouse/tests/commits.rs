//! Commits that are repeated, raced or made together, and what is collected after them.

use futures::future::join_all;

use super::*;

#[tokio::test]
async fn a_commit_that_is_repeated_much_later_changes_nothing_and_gets_its_first_answer() {
    let folder = warehouse().await;
    let (first, sleeper) = (coordinator(&folder), coordinator(&folder));
    let loser = plan(&sleeper, "t", create("a", IfExists::Fail)).await;
    let created = run(&first, "t", create("a", IfExists::Fail)).await;
    assert_eq!(code(commit(&first, &loser).await), Some(ErrorCode::AlreadyExists));
    let dropped = run(&first, "t", DROP).await;
    for number in 0..200 {
        run(&first, &format!("other{number}"), create("a", IfExists::Fail)).await;
    }
    assert_eq!(commit(&sleeper, &created).await, Verdict::Applied);
    assert_eq!(code(commit(&coordinator(&folder), &loser).await), Some(ErrorCode::AlreadyExists));
    assert_eq!(coordinator(&folder).table_names("default").await.unwrap().len(), 200);
    run(&first, "t", create("a", IfExists::Fail)).await;
    assert_eq!(commit(&coordinator(&folder), &dropped).await, Verdict::Applied);
    assert_eq!(sleeper.table_names("default").await.unwrap().len(), 201);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_of_many_appends_that_two_coordinators_commit_at_once_makes_one_snapshot() {
    let folder = warehouse().await;
    let catalogs = [(); 4].map(|()| coordinator(&folder));
    run(&catalogs[0], "t", create("a", IfExists::Fail)).await;
    let intents = join_all((0..20).map(|_| plan(&catalogs[0], "t", Request::Insert))).await;
    let twice = intents.iter().flat_map(|intent| [intent, intent]).zip(catalogs.iter().cycle());
    let verdicts = join_all(twice.map(|(intent, catalog)| commit(catalog, intent))).await;
    assert_eq!(verdicts, vec![Verdict::Applied; 40]);
    let found = catalogs[1].writable.as_deref().unwrap().relation("default", "t").await.unwrap();
    let Some(crate::write::Relation::Table(table)) = found else { panic!("it is a table") };
    assert_eq!(table.snapshots().len(), 21);
    let files = std::fs::read_dir(format!("{}/metadata", table.location().trim_start_matches("file://"))).unwrap();
    assert_eq!(files.count(), 2 * 21, "a metadata file and a manifest list for each");
}

async fn table(catalog: &Catalog) -> Box<crate::iceberg::TableMetadata> {
    let found = catalog.writable.as_deref().unwrap().relation("default", "t").await.unwrap();
    let Some(crate::write::Relation::Table(table)) = found else { panic!("it is a table") };
    table
}

/// The number of files with this ending in the table's folder of metadata.
fn count_files(table: &crate::iceberg::TableMetadata, ending: &str) -> usize {
    let files = std::fs::read_dir(format!("{}/metadata", table.location().trim_start_matches("file://"))).unwrap();
    files.filter(|file| file.as_ref().unwrap().file_name().to_string_lossy().ends_with(ending)).count()
}

/// Makes the first tries of all at once, so that the others wait while the first looks at the log.
async fn commit_together(catalog: &Catalog, intents: impl IntoIterator<Item = &Intent>) -> Vec<Verdict> {
    join_all(intents.into_iter().map(|intent| commit_until_settled(catalog, intent, false))).await
}

#[tokio::test]
async fn waiting_appends_share_a_record_in_which_any_coordinator_finds_each() {
    let (folder, catalog) = with_tables(&["t"]).await;
    let intents = join_all((0..20).map(|_| plan(&catalog, "t", Request::Insert))).await;
    assert_eq!(commit(&coordinator(&folder), &intents[7]).await, Verdict::Applied);
    assert_eq!(commit_together(&catalog, &intents).await, vec![Verdict::Applied; 20]);
    assert_eq!(commit_together(&coordinator(&folder), intents.iter().rev()).await, vec![Verdict::Applied; 20]);
    assert!(record(&folder, 4).exists() && !record(&folder, 5).exists());
    let table = table(&catalog).await;
    let line = std::iter::successors(table.current_snapshot(), |it| table.snapshot_by_id(it.parent_snapshot_id?));
    assert!(line.map(|snapshot| snapshot.sequence_number.unwrap()).eq((1..=21).rev()));
    assert!(table.history().is_sorted_by(|earlier, later| earlier.timestamp_ms < later.timestamp_ms));
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_that_race_with_the_same_appends_make_each_once_and_leave_no_garbage() {
    let (folder, catalog) = with_tables(&["t"]).await;
    let intents = join_all((0..24).map(|_| plan(&catalog, "t", Request::Insert))).await;
    let rivals = [0..10, 5..20, 9..24, 3..14].map(|own| (coordinator(&folder), &intents[own]));
    let verdicts = join_all(rivals.iter().map(|(rival, own)| commit_together(rival, *own))).await;
    assert!(verdicts.concat().iter().all(|verdict| *verdict == Verdict::Applied));
    let table = table(&catalog).await;
    assert_eq!((table.history().len(), table.snapshots().len(), count_files(&table, ".avro")), (25, 25, 25));
    assert_eq!(count_files(&table, ".json"), table.metadata_log().len() + 1);
}

#[tokio::test]
async fn an_append_that_conflicts_fails_no_other_of_its_group() {
    for position in 0..3 {
        let (_folder, catalog) = with_tables(&["t"]).await;
        let outdated = plan(&catalog, "t", Request::Insert).await;
        run(&catalog, "t", create("b", IfExists::Replace)).await;
        let mut intents = join_all((0..2).map(|_| plan(&catalog, "t", Request::Insert))).await;
        intents.insert(position, outdated);
        let codes = commit_together(&catalog, &intents).await.into_iter().map(code);
        assert!(codes.eq((0..3).map(|at| (at == position).then_some(ErrorCode::CommitConflict))));
        assert_eq!(table(&catalog).await.history().len(), 4);
    }
}

#[tokio::test]
async fn outdated_metadata_files_are_collected_once_they_are_old_unless_the_table_keeps_them() {
    for (deletes, files) in [(None, 4), (Some("false"), 10)] {
        let (_folder, catalog) = with_tables(&["t"]).await;
        let properties = [("max_previous_versions", Some("3")), ("delete_after_commit_enabled", deletes)];
        let properties =
            properties.map(|(name, value)| (name.into(), value.map(|it| crate::Property::Text(it.into()))));
        let alteration = crate::Alteration::SetProperties(properties.into());
        run(&catalog, "t", Request::Alter { kind: None, if_exists: false, alteration }).await;
        for _ in 0..8 {
            run(&catalog, "t", Request::Insert).await;
        }
        let write = plan(&catalog, "t", Request::Insert).await;
        for (hours, left) in [(1, 10), (0, files)] {
            let (_, intent) = write.metadata_collection(std::time::Duration::from_hours(hours)).unwrap();
            assert_eq!(catalog.collect_metadata(&intent, &NoQueries).await, Ok((left > files).then(|| left - files)));
            assert_eq!(count_files(&*table(&catalog).await, ".json"), left);
        }
    }
}

#[tokio::test]
async fn young_metadata_files_that_take_too_much_room_are_thinned_and_the_rest_is_found_later() {
    use crate::write::upkeep::outdated::Outdated;
    let (_folder, catalog) = with_tables(&["t"]).await;
    let properties = [("max_previous_versions".into(), Some(crate::Property::Text("3".into())))];
    let alteration = crate::Alteration::SetProperties(properties.into());
    run(&catalog, "t", Request::Alter { kind: None, if_exists: false, alteration }).await;
    for _ in 0..11 {
        run(&catalog, "t", Request::Insert).await;
    }
    let (table, files) =
        (table(&catalog).await, crate::write::Files { storage: &catalog.readers.storage, grant: None });
    for (hours, expected) in [(1, vec![1, 2, 4, 5, 7, 8]), (0, vec![0, 3, 6])] {
        let due = Outdated::find(files, &table, std::time::Duration::from_hours(hours), 0).await.unwrap().due;
        let versions = due.iter().filter_map(|file| crate::iceberg::metadata_version(file.path.filename()?));
        assert_eq!(Vec::from_iter(versions), expected);
        crate::write::gate::Garbage::unpublished(due).delete(files.storage).await.unwrap();
    }
}

#[tokio::test]
async fn a_cascade_drops_and_purges_only_what_it_has_found() {
    let (_folder, catalog) = with_tables(&["a", "b"]).await;
    let cascade = || plan(&catalog, "", Request::DropSchema { if_exists: false, cascades: true });
    let early = cascade().await;
    run(&catalog, "c", create("a", IfExists::Fail)).await;
    assert_eq!(code(commit(&catalog, &early).await), Some(ErrorCode::CommitConflict));
    assert_eq!(catalog.purge(&early, &NoQueries).await, Ok(0));
    let late = cascade().await;
    assert_eq!(commit(&catalog, &late).await, Verdict::Applied);
    assert_eq!(catalog.purge(&late, &NoQueries).await, Ok(3 * 2), "a metadata file and a manifest list for each");
}

#[tokio::test]
async fn a_statement_means_the_table_that_it_found_and_the_columns_that_it_had() {
    let folder = warehouse().await;
    let catalog = coordinator(&folder);
    run(&catalog, "t", create("a", IfExists::Fail)).await;
    let [survivor, outdated, orphaned] = [(); 3].map(|()| plan(&catalog, "t", Request::Insert));
    let (survivor, outdated, orphaned) = (survivor.await, outdated.await, orphaned.await);
    let (rival, late_drop) =
        (plan(&catalog, "t", create("c", IfExists::Replace)).await, plan(&catalog, "t", DROP).await);
    run(&catalog, "t", create("a", IfExists::Replace)).await;
    assert_eq!(commit(&catalog, &survivor).await, Verdict::Applied);
    run(&catalog, "t", create("b", IfExists::Replace)).await;
    assert_eq!(code(commit(&catalog, &outdated).await), Some(ErrorCode::CommitConflict));
    assert_eq!(code(commit(&catalog, &rival).await), Some(ErrorCode::CommitConflict));

    let dropped = run(&catalog, "t", DROP).await;
    run(&catalog, "t", create("a", IfExists::Fail)).await;
    assert_eq!(code(commit(&catalog, &orphaned).await), Some(ErrorCode::CommitConflict));
    assert_eq!(code(commit(&catalog, &late_drop).await), Some(ErrorCode::TableNotFound));
    assert_eq!(catalog.purge(&plan(&catalog, "t", DROP).await, &NoQueries).await, Ok(0));
    assert!(catalog.purge(&dropped, &NoQueries).await.unwrap() > 0);
    run(&catalog, "t", Request::Insert).await;
}
