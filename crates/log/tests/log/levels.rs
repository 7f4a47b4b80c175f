//! Binaries of different levels in one cluster.

use windlass_base::TableId;
use windlass_catalog::{BASE_LEVEL, Change, Departure, Position, Refusal, SUPPORTED_LEVEL};
use windlass_log::{CommitError, Halt, Log, LogConfig, LogError};

use crate::fixture::{Cluster, column};

const RAISE: Change = Change::Raise { level: SUPPORTED_LEVEL, despite_hold: false };
const TOO_OLD: Halt = Halt::TooOld { supported: BASE_LEVEL, committed: SUPPORTED_LEVEL };

fn old() -> LogConfig {
    LogConfig { level: BASE_LEVEL, ..LogConfig::default() }
}

fn split(log: &Log) -> Change {
    let shard = log.current().shards().next().unwrap().clone();
    let (at, owners) = (Position::new(TableId(1), 1 << 63), [log.incarnation(); 2]);
    Change::Split { shard: shard.id, expected: shard.epoch, at, owners }
}

#[tokio::test(start_paused = true)]
async fn a_gated_feature_waits_for_every_member_and_says_so() {
    let cluster = Cluster::new(LogConfig::default());
    let (laggard, new) = (cluster.join_with("laggard", old()).await, cluster.join("new").await);
    assert_eq!(new.commit(column("t", "c")).await.unwrap().level(), BASE_LEVEL);
    assert_eq!(
        new.commit(split(&new)).await.unwrap_err().to_string(),
        "splitting a shard needs feature level 22, but the cluster is at level 21; \
         held back by laggard (version v21, level 21)"
    );
    assert!(matches!(new.commit(RAISE).await, Err(CommitError::Refused(Refusal::RaiseBlocked { .. }))));

    cluster.join("laggard").await;
    assert_eq!(laggard.stopped().await, Halt::Departed(Departure::Replaced));
    new.commit(Change::Hold).await.unwrap();
    assert_eq!(new.commit(RAISE).await, Err(Refusal::Held.into()));
    new.commit(vec![Change::Resume, RAISE]).await.unwrap();
    assert_eq!(new.commit(split(&new)).await.unwrap().shards().len(), 2);
    assert_eq!(cluster.open("late", old()).await.err(), Some(TOO_OLD.into()));
}

#[tokio::test(start_paused = true)]
async fn a_node_evicted_before_a_raise_stops_at_its_eviction() {
    let cluster = Cluster::new(LogConfig::default());
    let (stale, new) = (cluster.join_with("stale", old()).await, cluster.join("new").await);
    cluster.isolate(&stale, std::slice::from_ref(&new));
    new.suspect([stale.incarnation()]);
    let evicted = new.commit(Change::Evict { member: stale.incarnation() }).await.unwrap().sequence();
    new.commit(RAISE).await.unwrap();

    let halted = LogError::Halted(Halt::Departed(Departure::Evicted));
    assert_eq!(stale.commit(column("t", "c")).await, Err(halted.clone().into()));
    assert_eq!(stale.fresh().await, Err(halted));
    assert_eq!(stale.current().sequence(), evicted);
    assert_eq!(new.fresh().await.unwrap().databases().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn of_an_old_join_and_a_raise_that_race_exactly_one_wins() {
    let mut winners = Vec::new();
    for head_start in [0, 200] {
        let cluster = Cluster::new(LogConfig::default());
        let joiner = cluster.open("joiner", old()).await.unwrap();
        let new = cluster.join("new").await;
        let raise = async {
            tokio::time::sleep(std::time::Duration::from_millis(head_start)).await;
            new.commit(RAISE).await
        };
        let (joined, raised) = tokio::join!(joiner.join("joiner", "", "old"), raise);
        assert_ne!(joined.is_ok(), raised.is_ok());
        if let Err(error) = &joined {
            assert_eq!(error.to_string(), TOO_OLD.to_string());
        }
        winners.push(joined.is_ok());
    }
    assert_eq!(winners, [false, true]);
}
