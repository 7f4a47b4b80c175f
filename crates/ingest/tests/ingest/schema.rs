//! Schema on write, and refusals.

use bytes::Bytes;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, TableId};
use windlass_catalog::Change;
use windlass_ingest::{
    MAX_QUOTED_BYTES, MAX_REFUSALS_LISTED, Outcome, Precision, ReceiverConfig, RefusedLine, WriteOptions,
};

use crate::{CLUSTER_TIME, Fixture, HOUR, refused_numbers};

#[tokio::test(start_paused = true)]
async fn lines_that_wait_for_schema_keep_their_order() {
    let it = Fixture::new().await;
    assert_eq!(it.write("m a=1 0").await, Outcome::Saved);
    assert_eq!(
        it.write("m a=1,b=1 1\nm a=2 2\nn a=t 3\nm a=2 4\nm,t=x c=1u 5\nm a=3 6").await,
        Outcome::Saved
    );
    // Packing puts the rows of a series together.
    assert_eq!(it.times(), [0, 1, 2, 4, 6, 3, 5]);
    assert_eq!(it.columns("m").await, ["a float", "b float", "t tag", "c unsigned"]);
}

#[tokio::test(start_paused = true)]
async fn the_first_accepted_line_fixes_a_kind_and_a_refused_one_leaves_nothing() {
    let it = Fixture::new().await;
    let body = "m a=1 1\nm b=1i,a=1i 2\nm b=2 3\nbad c=1 x\nm,a=tag d=1 5";
    assert_eq!(refused_numbers(it.write(body).await), [2, 4, 5]);
    assert_eq!(it.times(), [1, 3]);
    assert_eq!(it.columns("m").await, ["a float", "b float"]);
    assert!(it.columns("bad").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn refusals_give_true_numbers_and_bounded_text() {
    let it = Fixture::new().await;
    let outcome = it.write("# note\n\nm s=\"two\nlines\" 1\r\n  m s=1 2\r\n").await;
    let reason = "column 's' of table 'm' is string, not float".into();
    let lines = vec![RefusedLine { number: 5, text: "m s=1 2".into(), reason }];
    assert_eq!(outcome, Outcome::Refused { lines, count: 1 });

    // The mistyped line is found last and must still be listed first.
    let body = format!("m s=1\n{}", format!("x{}\n", "é".repeat(500)).repeat(300));
    let Outcome::Refused { lines, count } = it.write(&body).await else { panic!() };
    assert_eq!((count, lines[1].text.len()), (301, MAX_QUOTED_BYTES - 1));
    assert!(lines.iter().map(|line| line.number).eq(1..=MAX_REFUSALS_LISTED));
}

#[tokio::test(start_paused = true)]
async fn without_accept_partial_one_bad_line_stops_points_and_schema() {
    let it = Fixture::new().await;
    assert_eq!(it.write_with("m a=1 1", false).await, Outcome::Saved);
    for bad in ["m a=", "m a=1i", "n b=1i"] {
        assert_eq!(refused_numbers(it.write_with(&format!("n b=1 2\nm a=2 3\n{bad}"), false).await), [3]);
    }
    assert_eq!(
        refused_numbers(it.write_with("n b=1 2\nm b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1 3", false).await),
        [1]
    );
    assert_eq!(it.times(), [1]);
    assert!(it.columns("n").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_tail_is_read_before_a_line_is_refused() {
    let it = Fixture::new().await;
    assert_eq!(it.write("m a=1").await, Outcome::Saved);
    it.hub.cut("admin", "receiver");
    it.drop_table("m").await;
    assert_eq!(it.write("m a=1i").await, Outcome::Saved);
    assert_eq!(it.columns("m").await, ["a integer"]);
}

#[tokio::test(start_paused = true)]
async fn many_lines_past_a_limit_are_all_refused_in_time() {
    let it = Fixture::new().await;
    let body = "m a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1 1\n".repeat(2_000) + "m a=1 2";
    let Outcome::Refused { count, .. } = it.write(&body).await else { panic!() };
    assert_eq!((count, it.times()), (2_000, vec![2]));
    assert_eq!(it.columns("m").await, ["a float"]);
}

#[tokio::test(start_paused = true)]
async fn a_request_finishes_however_small_the_memory() {
    let it =
        Fixture::with(ReceiverConfig { layout_cache_bytes: 1, rows_bytes: 1, ..Default::default() }).await;
    let body: String = (0..300).map(|index| format!("m{index} a=1 {index}\n")).collect();
    let (alone, second) = tokio::join!(biased; it.write(&body), it.write(&body));
    assert!(matches!((alone, second), (Outcome::Saved, Outcome::Unavailable(_))));
    assert_eq!(it.write(&body).await, Outcome::Saved);
    assert!(it.times().into_iter().eq((0..300).chain(0..300)));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_saves_nothing_creates_no_database() {
    let it = Fixture::new().await;
    let options = WriteOptions { precision: Precision::Auto, accept_partial: true };
    assert!(matches!(it.receiver.write("a/b/c", Bytes::from("m a=1"), options).await, Outcome::Invalid(_)));
    assert!(matches!(it.write("# only a comment\n").await, Outcome::Invalid(_)));
    assert_eq!(refused_numbers(it.write("m").await), [1]);
    assert_eq!(it.admin.fresh().await.unwrap().databases().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn cached_layouts_follow_the_drop_and_the_renaming_of_a_field() {
    let it = Fixture::new().await;
    assert_eq!(it.write("m a=1,b=1 1").await, Outcome::Saved);
    let (database, table) = (DatabaseId(1), TableId(1));
    let drop_a = Change::DropField { database, table, column: ColumnId(0) };
    let rename_b = Change::RenameField { database, table, column: ColumnId(1), name: "c".into() };
    it.admin.commit(vec![drop_a, rename_b]).await.unwrap();
    assert_eq!(it.write("m a=2i,b=t,c=2 2").await, Outcome::Saved);
    assert_eq!(it.columns("m").await, ["c float", "a integer", "b boolean"]);
    let rows = it.batches().pop().unwrap().rows;
    assert!(rows.iter().flat_map(|row| row.fields()).map(|(column, _)| column.0).eq([1, 2, 3]));
}

#[tokio::test(start_paused = true)]
async fn very_many_new_tables_take_several_rounds_or_are_refused_whole() {
    let it = Fixture::new().await;
    let body: String = (0..12_000).map(|index| format!("m{index} a=1 {index}\n")).collect();
    assert_eq!(refused_numbers(it.write_with(&body, false).await), [10_001]);
    assert!(it.columns("m0").await.is_empty());
    assert_eq!(it.write(&body).await, Outcome::Saved);
    assert!(it.times().into_iter().eq(0..12_000));
}

#[tokio::test(start_paused = true)]
async fn of_two_clashing_lines_the_one_that_the_newest_catalog_rules_out_is_blamed() {
    let it = Fixture::new().await;
    it.hub.cut("admin", "receiver");
    let columns = vec![("a".into(), ColumnKind::Integer)];
    it.admin.commit(Change::EnsureTable { database: "db".into(), table: "m".into(), columns }).await.unwrap();
    assert_eq!(refused_numbers(it.write_with("m a=\"text\"\nm a=1i", false).await), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_wide_table_takes_old_and_new_columns_and_refuses_wrong_kinds() {
    let it = Fixture::with_columns(ReceiverConfig::default(), 10_000).await;
    let columns = (0..5000).map(|index| (format!("c{index}"), ColumnKind::Float)).collect();
    it.admin.commit(Change::EnsureTable { database: "db".into(), table: "m".into(), columns }).await.unwrap();
    assert_eq!(it.write("m c4999=1 1").await, Outcome::Saved);
    assert_eq!(refused_numbers(it.write("m c7=1,new=1 2\nm c8=1i,never=1 3\nm c4999=1,c9=1 4").await), [2]);
    let rows = it.batches().pop().unwrap().rows;
    let mut ids: Vec<_> = rows.iter().flat_map(|row| row.fields()).map(|(column, _)| column.0).collect();
    ids.sort_unstable();
    assert_eq!((ids, it.columns("m").await.len()), (vec![7, 9, 4999, 5000], 5001));
}

#[tokio::test(start_paused = true)]
async fn expired_lines_are_refused_by_the_clusters_time_and_the_newest_retention() {
    let it = Fixture::new().await;
    it.write("m a=1 0").await;
    let database = it.admin.fresh().await.unwrap().database_named("db").unwrap().id;
    let retain = async |hours| {
        let retention = Some(std::time::Duration::from_hours(hours));
        it.admin
            .commit(Change::SetRetention { database, table: None, retention, now: CLUSTER_TIME })
            .await
            .unwrap();
    };
    retain(2).await;
    it.write(&format!("m a=1,new=1 {CLUSTER_TIME}")).await;
    it.batches();

    let (kept, old) = (CLUSTER_TIME - HOUR, CLUSTER_TIME - 3 * HOUR);
    let outcome = it.write(&format!("m a=1 {old}\nm a=1 {kept}\nm b=1 {old}\nn a=1 {old}")).await;
    assert!(
        matches!(&outcome, Outcome::Refused { lines, .. } if lines[0].reason.ends_with("retention of 2h"))
    );
    assert_eq!(refused_numbers(outcome), [1, 3, 4]);
    assert_eq!(it.times(), [kept]);
    assert_eq!(it.columns("m").await, ["a float", "new float"]);
    assert!(it.columns("n").await.is_empty());

    retain(4).await;
    assert_eq!(it.write(&format!("m a=1 {old}")).await, Outcome::Saved);
}

#[tokio::test(start_paused = true)]
async fn many_rounds_of_mistyped_lines_are_all_counted_and_the_good_one_saved() {
    let it = Fixture::new().await;
    it.write("m a=1 0").await;
    let outcome = it.write(&("m a=1i\n".repeat(45_000) + "m a=2 2")).await;
    assert!(matches!(outcome, Outcome::Refused { count: 45_000, .. }), "{outcome:?}");
    assert_eq!(it.times(), [0, 2]);
}
