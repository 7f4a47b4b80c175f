//! Retries, batch IDs, and the choice between 503 and 504.

use std::iter::repeat_n;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{ColumnId, DatabaseId, TableId};
use windlass_batch::{Batch, Cause, Verdict};
use windlass_catalog::{Change, Position, RowFilter, ShardRange};
use windlass_ingest::{Outcome, Precision, Target, WriteOptions};

use crate::{Act, Fixture, refused_numbers};

const BUSY: Act = Act::Answer(Verdict::Refused(Cause::Overloaded));

/// Sends `body` while `meanwhile` happens, after the first batch has gone out.
async fn write_during(it: &Fixture, body: &str, meanwhile: impl Future) -> Outcome {
    let later = async {
        sleep(Duration::from_millis(700)).await;
        meanwhile.await;
    };
    tokio::join!(it.write(body), later).0
}

#[tokio::test(start_paused = true)]
async fn an_id_is_kept_until_it_has_a_verdict_and_holds_the_low_water_mark() {
    let it = Fixture::new().await;
    it.script([Act::Garble, Act::Garble, BUSY, BUSY]);
    assert_eq!(it.write("m a=1").await, Outcome::Saved);
    let sent: Vec<_> =
        it.owners.lock().received.iter().map(|it| (it.low_water.0, it.batches[0].id.0)).collect();
    assert_eq!(sent, [(0, 0), (0, 0), (0, 0), (1, 1), (2, 2)]);
}

#[tokio::test(start_paused = true)]
async fn a_request_fails_with_503_only_if_no_batch_may_have_reached_a_wal() {
    let it = Fixture::new().await;
    it.script(repeat_n(BUSY, 1_000));
    assert!(matches!(it.write("m a=1").await, Outcome::Unavailable(_)));
    for act in [Act::Garble, Act::Hang, Act::Answer(Verdict::Unknown(Cause::Moved))] {
        it.script(repeat_n(act, 1_000));
        assert!(matches!(it.write("m a=1").await, Outcome::Unknown(_)));
    }
    it.script([Act::Hang]);
    let evicted = write_during(&it, "m a=1", async { it.receiver_env.cancel() }).await;
    assert!(matches!(evicted, Outcome::Unknown(_)));
    assert!(matches!(it.write("m a=1").await, Outcome::Unavailable(_)));
}

/// Has the tables `m` and `n` made, and the next batch overtaken by the next entry.
async fn overtaken(cause: Cause) -> Fixture {
    let it = Fixture::new().await;
    assert_eq!(it.write("m,s=x a=0 0\nn a=0 0").await, Outcome::Saved);
    it.batches();
    it.script([Act::Overtaken(cause, it.admin.fresh().await.unwrap().sequence().0 + 1)]);
    it
}

fn times_by_batch(it: &Fixture) -> Vec<Vec<i64>> {
    it.batches().iter().map(|batch| batch.rows.iter().map(|row| row.time()).collect()).collect()
}

#[tokio::test(start_paused = true)]
async fn rows_that_a_split_overtook_go_again_only_where_they_are_not_replayed() {
    let (low, high) = ShardRange::ALL.split(Position::new(TableId(2), 0)).unwrap();
    let cases = [
        (Some(vec![]), vec![]),
        (Some(vec![high]), vec![vec![2]]),
        (Some(vec![low, high]), vec![vec![1, 3], vec![2]]),
        (None, vec![]),
    ];
    for (left_out, again) in cases {
        let it = overtaken(Cause::Moved).await;
        it.owners.lock().left_out =
            left_out.clone().map(|it| it.into_iter().map(|range| (range, None)).collect());
        let split = async {
            it.hub.cut("admin", "receiver");
            let shard = it.admin.current().shards().next().unwrap().clone();
            let (at, owners) = (high.start, [it.admin.incarnation(); 2]);
            it.admin
                .commit(Change::Split { shard: shard.id, expected: shard.epoch, at, owners })
                .await
                .unwrap();
            it.hub.heal();
        };
        let outcome = write_during(&it, "m a=1 1\nn a=1 2\nm a=1 3", split).await;
        assert!(if left_out.is_some() {
            outcome == Outcome::Saved
        } else {
            matches!(outcome, Outcome::Unknown(_))
        });
        assert_eq!(times_by_batch(&it), [vec![vec![1, 2, 3]], again].concat());
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_owner_has_left_in_silence_is_in_doubt_and_goes_nowhere_else() {
    let it = overtaken(Cause::Moved).await;
    it.script([Act::Hang]);
    let leave = it.admin.commit(Change::Leave { member: it.admin.incarnation() });
    let began = Instant::now();
    assert!(matches!(write_during(&it, "m a=1 1", leave).await, Outcome::Unknown(_)));
    assert!(began.elapsed() < Duration::from_secs(2));
    assert_eq!(it.times(), [1]);
}

#[tokio::test(start_paused = true)]
async fn only_the_lines_that_a_drop_took_are_resolved_again() {
    let it = overtaken(Cause::Stale).await;
    let outcome = write_during(&it, "m a=1 1\nbad\nn a=1 2\n# note\nm a=1 3", it.drop_table("m")).await;
    assert_eq!(refused_numbers(outcome), [2]);
    let batches = it.batches();
    let rows = |batch: &Batch| batch.rows.iter().map(|row| (row.table().0, row.time())).collect::<Vec<_>>();
    assert_eq!(
        batches.iter().map(rows).collect::<Vec<_>>(),
        [vec![(1, 1), (2, 2), (1, 3)], vec![(3, 1), (3, 3)]]
    );
    assert!(batches[0].id < batches[1].id);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_has_only_its_own_rows_sent_again_and_a_rename_none() {
    let (database, table) = (DatabaseId(1), TableId(1));
    let rows = RowFilter { first: 0, last: 2, tags: vec![(ColumnId(0), "x".into())] };
    let delete = Change::DeleteRows { database, table, rows, nonce: 1 };
    let rename = Change::RenameField { database, table, column: ColumnId(1), name: "b".into() };
    for (change, again) in [(delete, vec![vec![1]]), (rename, vec![])] {
        let it = overtaken(Cause::Stale).await;
        let outcome =
            write_during(&it, "m,s=x a=1 1\nm,s=y a=1 2\nm,s=x a=1 3", it.admin.commit(change)).await;
        assert_eq!((outcome, times_by_batch(&it)), (Outcome::Saved, [vec![vec![1, 2, 3]], again].concat()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_may_show_is_never_reported_as_refused() {
    for cause in [Cause::Store, Cause::Stale] {
        let it = overtaken(cause).await;
        let retype = async {
            let (database, table) = (it.admin.current().database_named("db").unwrap().id, TableId(1));
            let columns = vec![("a".into(), windlass_base::ColumnKind::Tag)];
            let remake = Change::EnsureTable { database: "db".into(), table: "m".into(), columns };
            it.admin.commit(vec![Change::DropTable { database, table }, remake]).await.unwrap();
        };
        match (cause, write_during(&it, "n a=1 1\nm a=1 2", retype).await) {
            (Cause::Stale, outcome) => assert_eq!(refused_numbers(outcome), [2]),
            (_, outcome) => assert!(matches!(outcome, Outcome::Unknown(_))),
        }
        assert_eq!(it.times(), [1, 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_request_goes_in_slices_that_keep_its_order() {
    let it = Fixture::new().await;
    let body: String = (0..20).map(|time| format!("m s=\"{}\" {time}\n", "x".repeat(1 << 20))).collect();
    it.script([Act::Answer(Verdict::Saved), BUSY]);
    assert_eq!(it.write(&body).await, Outcome::Saved);
    assert_eq!(it.owners.lock().received.len(), 4);
    assert!(it.times().into_iter().eq((0..16).chain(8..20)));
}

#[tokio::test(start_paused = true)]
async fn time_spent_before_the_receiver_counts_against_a_write() {
    let it = Fixture::new().await;
    let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
    for (waited, left) in [(3, 1), (5, 0)] {
        it.script(repeat_n(BUSY, 1_000));
        let began = Instant::now();
        let outcome = it
            .receiver
            .write_after(
                Duration::from_secs(waited),
                Target::Database("db"),
                windlass_ingest::ANYWHERE,
                "m a=1".into(),
                options,
            )
            .await;
        assert!(matches!(outcome, Outcome::Unavailable(_)));
        assert_eq!(began.elapsed().as_secs(), left);
    }
}

#[tokio::test(start_paused = true)]
async fn no_copy_goes_to_an_owner_that_would_refuse_it_too_late() {
    let it = Fixture::new().await;
    it.script(repeat_n(Act::RefuseSlowly, 10));
    assert!(matches!(it.write("m a=1").await, Outcome::Unavailable(_)));
    it.script(repeat_n(Act::RefuseSlowly, 2));
    assert_eq!(it.write("m a=1").await, Outcome::Saved);
}
