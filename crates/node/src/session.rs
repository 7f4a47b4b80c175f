//! One stay in the cluster.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_base::Incarnation;
use windlass_catalog::{Ailment, Catalog, Change, Member, MemberState};
use windlass_gather::Reader;
use windlass_ingest::Receiver;
use windlass_log::Log;
use windlass_shard::Shards;

/// How long each step of a drain may take, unless it waits for shards that can move. Giving up loses nothing: it makes the drain a crash.
const DRAIN_STEP: Duration = Duration::from_secs(10);
/// A stop cannot be called off, and whoever ordered it kills the process in the end: after 180 s in `deploy/`.
const LONGEST_HAND_OVER: Duration = Duration::from_secs(90);
/// When all shards are flushed before any moves, their flushes begin over this long at most.
const FLUSH_SPREAD: Duration = Duration::from_millis(1500);

/// Why no node of a site is ready whose standby has been promoted.
pub const SUPERSEDED: &str = "this site is superseded";

/// The working parts of one incarnation. They all stop when it is evicted.
pub struct Session {
    pub incarnation: Incarnation,
    pub log: Log,
    pub receiver: Receiver,
    pub reader: Reader,
    pub limits: windlass_limits::Limits,
    pub shards: Shards,
    pub feeds: windlass_feed::Feeds,
    /// How long every member must run a new level before it rises by itself.
    pub soak: Duration,
    /// How long a drop can be undone.
    pub undo_window: Duration,
}

impl Session {
    /// Why clients should go to another member, if they should. One that was merely silent passes requests on as well as any.
    pub fn why_shunned(&self) -> Option<&'static str> {
        let catalog = self.log.current();
        match catalog.ailment(self.incarnation) {
            _ if catalog.is_superseded() => Some(SUPERSEDED),
            Some(Ailment::Lossy) => Some("its links to other nodes lose packets"),
            _ => catalog.is_cordoned(catalog.member(self.incarnation)?).then_some("cordoned"),
        }
    }

    /// Why this site takes no writes, as far as this node knows.
    pub fn why_closed(&self) -> Option<String> {
        match self.log.is_mirror() {
            true => Some("this site is a standby: send writes and other changes to the primary".into()),
            false => self.log.current().closure().map(|closure| closure.to_string()),
        }
    }

    /// Has the steward move the shards away, each once its next owner is ready. That is waited for while this node has the
    /// store, and another can take them.
    pub(crate) async fn hand_over(&self, is_blind: impl Fn() -> bool) {
        let me = self.incarnation;
        let catalog = self.log.current();
        let version = |member: &Arc<Member>| member.version.clone();
        // The steward of another release may move them all unflushed, and queries would wait for the replay.
        if catalog.steward().map(version) != catalog.member(me).map(version) {
            let shards: Vec<_> = catalog.shards_of(me).map(|shard| shard.id).collect();
            let _ = timeout(DRAIN_STEP, self.shards.flush(&shards, FLUSH_SPREAD)).await;
        }
        let moved = async {
            self.log.commit(Change::Drain { member: me }).await.ok()?;
            let is_done = |catalog: &Catalog| {
                let nobody_is_left = catalog.members().all(|member| member.state == MemberState::Draining);
                let is_free =
                    catalog.shards_of(me).next().is_none() && catalog.streams().all(|it| it.writer() != me);
                nobody_is_left || is_free
            };
            self.log.subscribe_topology().wait_for(|catalog| is_done(catalog)).await.ok().map(drop)
        };
        let can_move = || {
            let catalog = self.log.current();
            !is_blind()
                && catalog.member(me).is_some_and(|it| it.state == MemberState::Draining)
                && catalog.members().any(|it| catalog.takes_work(it))
        };
        let is_stuck = async {
            sleep(DRAIN_STEP).await;
            while can_move() {
                sleep(DRAIN_STEP).await;
            }
        };
        let is_done = tokio::select! {
            biased;
            moved = timeout(LONGEST_HAND_OVER, moved) => moved == Ok(Some(())),
            () = is_stuck => false,
        };
        if !is_done {
            tracing::warn!("the shards could not be handed over; their next owners will replay the WAL");
        }
    }

    pub(crate) async fn leave(&self) {
        let _ = timeout(DRAIN_STEP, self.shards.finish_scans()).await;
        let leave = async {
            // When the whole cluster stops, the last nodes still own shards.
            self.shards.flush_all().await;
            self.log.commit(Change::Leave { member: self.incarnation }).await
        };
        let _ = timeout(DRAIN_STEP, leave).await;
    }
}
