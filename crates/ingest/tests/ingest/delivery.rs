//! Retries, batch IDs, and the choice between 503 and 504.

use std::iter::repeat_n;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::TableId;
use windlass_batch::{Cause, Verdict};
use windlass_catalog::{Change, Position};
use windlass_ingest::{Outcome, Precision, WriteOptions};

use crate::{Act, Fixture};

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
    it.script([Act::Garble, Act::Garble, BUSY, Act::Answer(Verdict::Unknown(Cause::Store))]);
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
    for first in [Act::Garble, Act::Hang, Act::Answer(Verdict::Unknown(Cause::Moved))] {
        it.script([first].into_iter().chain(repeat_n(BUSY, 1_000)));
        assert!(matches!(it.write("m a=1").await, Outcome::Unknown(_)));
    }
    it.script([Act::Hang]);
    let evicted = write_during(&it, "m a=1", async { it.receiver_env.cancel() }).await;
    assert!(matches!(evicted, Outcome::Unknown(_)));
    assert!(matches!(it.write("m a=1").await, Outcome::Unavailable(_)));
}

#[tokio::test(start_paused = true)]
async fn a_silent_owner_is_left_when_its_shard_splits_even_if_nobody_says_so() {
    let it = Fixture::new().await;
    it.script([Act::Hang]);
    let split = async {
        it.hub.cut("admin", "receiver");
        let shard = it.admin.current().shards().next().unwrap().clone();
        let (at, owners) = (Position::new(TableId(2), 0), [it.admin.incarnation(); 2]);
        it.admin.commit(Change::Split { shard: shard.id, expected: shard.epoch, at, owners }).await.unwrap();
    };
    assert_eq!(write_during(&it, "m a=1 1\nn a=1 2\nm a=1 3", split).await, Outcome::Saved);
    assert_eq!(it.owners.lock().received.len(), 2, "one message carries both children's batches");
    let batches = it.batches();
    let times: Vec<Vec<_>> =
        batches.iter().map(|batch| batch.rows.iter().map(|row| row.time()).collect()).collect();
    assert_eq!(times, [vec![1, 2, 3], vec![1, 3], vec![2]]);
    assert!(batches[1..].iter().all(|child| child.id > batches[0].id && child.epoch > batches[0].epoch));
}

#[tokio::test(start_paused = true)]
async fn a_batch_resolved_again_after_a_drop_has_new_ids() {
    let it = Fixture::new().await;
    it.script(repeat_n(Act::Answer(Verdict::Unknown(Cause::Stale)), 9));
    assert_eq!(write_during(&it, "m a=1", it.drop_table("m")).await, Outcome::Saved);
    let batches = it.batches();
    assert!(batches.is_sorted_by(|a, b| a.id < b.id));
    let tables =
        [batches.first(), batches.last()].map(|batch| batch.unwrap().rows.iter().next().unwrap().table());
    assert_eq!(tables, [TableId(1), TableId(2)]);
}

#[tokio::test(start_paused = true)]
async fn a_line_that_went_out_is_never_reported_as_refused() {
    let it = Fixture::new().await;
    it.script(repeat_n(Act::Answer(Verdict::Unknown(Cause::Store)), 1_000));
    let retype = async {
        let (database, table) = (it.admin.current().database_named("db").unwrap().id, TableId(1));
        let columns = vec![("a".into(), windlass_base::ColumnKind::Tag)];
        let remake = Change::EnsureTable { database: "db".into(), table: "m".into(), columns };
        it.admin.commit(vec![Change::DropTable { database, table }, remake]).await.unwrap();
    };
    assert!(matches!(write_during(&it, "m a=1", retype).await, Outcome::Unknown(_)));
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
        let outcome =
            it.receiver.write_after(Duration::from_secs(waited), "db", "m a=1".into(), options).await;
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
