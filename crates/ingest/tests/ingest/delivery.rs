//! Retries, batch IDs, and the choice between 503 and 504.

use std::iter::repeat_n;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{ColumnId, DatabaseId, TableId};
use windlass_batch::{Cause, Verdict};
use windlass_catalog::{Catalog, Change, Destination, Handoff, Position, RowFilter};
use windlass_ingest::{Outcome, Precision, Target, WriteOptions};
use windlass_log::LogConfig;

use crate::{Act, Batch, Fixture, refused_numbers};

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
    let sent: Vec<_> = it.batches().iter().map(|it| (it.low_water, it.id)).collect();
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

/// With the tables `m` and `n`.
async fn two_tables() -> Fixture {
    let it = Fixture::new().await;
    assert_eq!(it.write("m,s=x a=0 0\nn a=0 0").await, Outcome::Saved);
    it.batches();
    it
}

/// Gives `m` and `n` a shard each.
async fn split(it: &Fixture) {
    let shard = it.admin.fresh().await.unwrap().shards().next().unwrap().clone();
    let (at, owners) = (Position::new(TableId(2), 0), [it.admin.incarnation(); 2]);
    it.admin.commit(Change::Split { shard: shard.id, expected: shard.epoch, at, owners }).await.unwrap();
}

/// The same, with a stream each.
async fn two_streams() -> Fixture {
    let it = two_tables().await;
    split(&it).await;
    let catalog = it.admin.current();
    let (stream, writer) = catalog.streams().next().map(|it| (it.id, it.writer())).unwrap();
    let handoffs =
        vec![Handoff { shards: vec![catalog.shards().last().unwrap().id], to: Destination::New(writer) }];
    it.admin
        .commit(Change::EndGeneration { stream, generation: 1, end: 0, sealed: false, writer, handoffs })
        .await
        .unwrap();
    sleep(Duration::from_secs(1)).await;
    it
}

/// Has the next batch overtaken by the next entry.
async fn overtake(it: &Fixture, verdict: Verdict) {
    it.script([Act::Overtaken(verdict, it.admin.fresh().await.unwrap().sequence().0 + 1)]);
}

#[tokio::test(start_paused = true)]
async fn rows_that_a_split_overtook_go_again_only_if_they_were_refused() {
    let cases = [
        (Verdict::Saved, vec![]),
        (Verdict::Refused(Cause::Moved), vec![1, 2, 3]),
        (Verdict::Unknown(Cause::Moved), vec![]),
    ];
    for (verdict, again) in cases {
        let it = two_tables().await;
        overtake(&it, verdict).await;
        let unheard = async {
            it.hub.cut("admin", "receiver");
            split(&it).await;
            it.hub.heal();
        };
        let outcome = write_during(&it, "m a=1 1\nm a=1 2\nn a=1 3", unheard).await;
        match verdict {
            Verdict::Unknown(_) => assert!(matches!(outcome, Outcome::Unknown(_))),
            _ => assert_eq!(outcome, Outcome::Saved),
        }
        assert_eq!(it.times(), [vec![1, 2, 3], again].concat());
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_writer_has_left_in_silence_is_saved_by_its_successor() {
    let it = two_tables().await;
    it.script([Act::Hang]);
    let leave = it
        .admin
        .commit(Change::Evict { member: it.admin.current().member_named("writer").unwrap().incarnation });
    let began = Instant::now();
    assert_eq!(write_during(&it, "m a=1 1", leave).await, Outcome::Saved);
    assert!(began.elapsed() < Duration::from_secs(2));
    assert_eq!(it.times(), [1]);
}

#[tokio::test(start_paused = true)]
async fn only_the_lines_that_a_drop_took_are_resolved_again() {
    let it = two_streams().await;
    overtake(&it, Verdict::Refused(Cause::Stale)).await;
    let outcome = write_during(&it, "m a=1 1\nbad\nn a=1 2\n# note\nm a=1 3", it.drop_table("m")).await;
    assert_eq!(refused_numbers(outcome), [2]);
    let batches = it.batches();
    let rows = |batch: &Batch| batch.rows.iter().map(|row| (row.table().0, row.time())).collect::<Vec<_>>();
    assert_eq!(
        batches.iter().map(rows).collect::<Vec<_>>(),
        [vec![(1, 1), (1, 3)], vec![(2, 2)], vec![(3, 1), (3, 3)]]
    );
    assert!(batches[0].id < batches[2].id);
}

#[tokio::test(start_paused = true)]
async fn refused_rows_are_resolved_again_after_a_rename_but_not_after_a_deletion() {
    let (database, table) = (DatabaseId(1), TableId(1));
    let rows = RowFilter { first: 0, last: 2, tags: vec![(ColumnId(0), "x".into())] };
    let delete = Change::DeleteRows { database, table, rows, nonce: 1 };
    let rename = Change::RenameField { database, table, column: ColumnId(1), name: "b".into() };
    for (change, field) in [(delete, 1), (rename, 2)] {
        let it = two_tables().await;
        overtake(&it, Verdict::Refused(Cause::Overloaded)).await;
        assert_eq!(write_during(&it, "m,s=x a=1 1", it.admin.commit(change)).await, Outcome::Saved);
        let field_of = |batch: &Batch| batch.rows.iter().flat_map(|row| row.fields()).next().unwrap().0.0;
        assert_eq!(Vec::from_iter(it.batches().iter().map(field_of)), [1, field]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_may_show_is_never_reported_as_refused() {
    for verdict in [Verdict::Unknown(Cause::Store), Verdict::Refused(Cause::Stale)] {
        let it = two_streams().await;
        overtake(&it, verdict).await;
        let retype = async {
            let (database, table) = (it.admin.current().database_named("db").unwrap().id, TableId(1));
            let columns = vec![("a".into(), windlass_base::ColumnKind::Tag)];
            let remake = Change::EnsureTable { database: "db".into(), table: "m".into(), columns };
            it.admin.commit(vec![Change::DropTable { database, table }, remake]).await.unwrap();
        };
        match (verdict, write_during(&it, "n a=1 1\nm a=1 2", retype).await) {
            (Verdict::Refused(_), outcome) => assert_eq!(refused_numbers(outcome), [2]),
            (_, outcome) => assert!(matches!(outcome, Outcome::Unknown(_))),
        }
        assert_eq!(it.times(), [2, 1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_request_goes_in_slices_that_keep_its_order() {
    let it = Fixture::new().await;
    let body: String = (0..20).map(|time| format!("m s=\"{}\" {time}\n", "x".repeat(1 << 20))).collect();
    it.script([Act::Answer(Verdict::Saved), BUSY]);
    assert_eq!(it.write(&body).await, Outcome::Saved);
    assert_eq!(it.writer.lock().received.len(), 4);
    assert!(it.times().into_iter().eq((0..16).chain(8..20)));
}

#[tokio::test(start_paused = true)]
async fn refused_rows_are_not_sent_again_once_their_sender_has_lost_its_grant() {
    let it = two_tables().await;
    let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
    let granted_at = it.admin.fresh().await.unwrap().sequence();
    let permit = |catalog: &Catalog, _: &str| catalog.sequence() <= granted_at;
    it.script(repeat_n(BUSY, 1_000));
    let write = it.receiver.write_after(
        Duration::ZERO,
        Target::Database("db"),
        windlass_ingest::Permit { grant: &permit, ..windlass_ingest::ANYWHERE },
        "m,s=x a=1 1".into(),
        options,
    );
    let meanwhile = async {
        sleep(Duration::from_millis(700)).await;
        // Any entry stands for the revocation.
        it.drop_table("n").await;
        sleep(Duration::from_secs(1)).await;
        it.script([]);
    };
    let outcome = tokio::join!(write, meanwhile).0;
    assert!(matches!(&outcome, Outcome::Unavailable(why) if why.contains("lost its grant")), "{outcome:?}");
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
async fn no_copy_goes_to_a_writer_that_would_refuse_it_too_late() {
    let it = Fixture::new().await;
    it.script(repeat_n(Act::RefuseSlowly, 10));
    assert!(matches!(it.write("m a=1").await, Outcome::Unavailable(_)));
    it.script(repeat_n(Act::RefuseSlowly, 2));
    assert_eq!(it.write("m a=1").await, Outcome::Saved);
}

#[tokio::test(start_paused = true)]
async fn a_home_that_blames_a_line_that_it_was_not_sent_is_not_believed() {
    let it =
        Fixture::with_log(Default::default(), LogConfig { direct_readers: 0, ..Default::default() }).await;
    let body = "m a=1 1\nm a=2 2";
    assert_eq!(it.write(body).await, Outcome::Saved);
    it.script([Act::Blame(8)]);
    assert_eq!(refused_numbers(it.write(body).await), [2]);
    it.batches();
    for offset in [3, 15, 99] {
        it.script([Act::Blame(offset)]);
        assert_eq!((it.write(body).await, it.times()), (Outcome::Saved, vec![1, 2]));
    }
}
