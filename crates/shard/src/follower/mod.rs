//! Answering a shard's scans on a node that does not own it.
//!
//! A follower is a [`View`](crate::view::View) that starts from the shard's manifest and fetches from its stream, as an
//! owner's does. It begins when a scan asks for it, and ends when none has for a while. It never flushes, so it keeps to
//! what the owner does by reading the manifest again.
//!
//! Its *basis* is the catalog that it had before it read that manifest. Whatever that catalog has trimmed or retired,
//! the manifest has taken over. The follower goes by no later trim and scans under no later retirement, until it has
//! read the manifest again. `models/stream.pml` checks both rules.
//!
//! In any doubt it gives up, and the scan goes to the owner.

pub(crate) mod heir;
mod keep_up;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::RwLock;
use tokio::sync::watch;
use windlass_base::{Budget, Sequence, ShardId};
use windlass_catalog::{Pin, PinId, PinKind, Shard};

pub(crate) use self::keep_up::FETCH_EVERY;
use crate::owner::Owner;
use crate::stream::{self, Goal, Stuck};
use crate::view::{ShardSnapshot, View};

/// The shards that a node follows.
pub(crate) struct Followers {
    by_shard: RwLock<BTreeMap<ShardId, Arc<Follower>>>,
    /// For their memtables.
    pub memory: Budget,
}

pub(crate) struct Follower {
    shard: Arc<Shard>,
    pub pin: Pin,
    state: watch::Sender<State>,
    /// Counts the requests to read the manifest again.
    requests: watch::Sender<u64>,
    /// A scan has come since this was last cleared.
    is_used: AtomicBool,
    /// The steward has named it as the heir since this was last cleared.
    is_named: AtomicBool,
    /// The counter of the manifest that it last read, or 0.
    trusted: AtomicU64,
}

#[derive(Clone)]
enum State {
    Opening,
    /// The view's manifest was read after this many requests.
    Open(Arc<View>, u64),
    Closed(Declined),
}

/// Why a follower does not answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Declined {
    #[error("its follower is not ready")]
    NotReady,
    #[error("its follower was idle")]
    Idle,
    #[error("it has been split, merged, dropped or moved to its follower")]
    Moved,
    #[error("its follower is short of memory")]
    Full,
    #[error("the level is being lowered")]
    Lowered,
    #[error("{0} has been ended")]
    Unpinned(PinId),
    #[error("it cannot be followed: {0}")]
    Failed(String),
}

impl Followers {
    pub fn new(bytes: usize) -> Self {
        Self { by_shard: RwLock::default(), memory: Budget::new(bytes) }
    }

    /// The shard's follower, which may have just begun.
    pub fn of(&self, owner: &Arc<Owner>, shard: &Arc<Shard>) -> Arc<Follower> {
        if let Some(follower) = self.by_shard.read().get(&shard.id) {
            return follower.clone();
        }
        let begin = || {
            let follower = Arc::new(Follower {
                shard: shard.clone(),
                pin: Pin::on(shard, owner.me, PinKind::Follower, owner.env.random()),
                state: watch::Sender::new(State::Opening),
                requests: watch::Sender::new(0),
                is_used: AtomicBool::new(true),
                is_named: AtomicBool::new(false),
                trusted: AtomicU64::new(0),
            });
            owner.env.spawn(keep_up::run(owner.clone(), follower.clone()));
            follower
        };
        self.by_shard.write().entry(shard.id).or_insert_with(begin).clone()
    }

    /// Whether a follower that has not closed relies on a pin.
    pub fn uses(&self, pin: PinId) -> bool {
        let by_shard = self.by_shard.read();
        let follower = pin.shard.and_then(|shard| by_shard.get(&shard));
        follower.is_some_and(|it| it.pin.id == pin && !matches!(*it.state.borrow(), State::Closed(_)))
    }

    pub fn views(&self) -> Vec<Arc<View>> {
        self.by_shard.read().values().filter_map(|follower| follower.view()).collect()
    }

    /// Returns once each follower of such a shard has closed, or has a manifest that it read after the call.
    pub async fn renew(&self, is_meant: &(dyn Fn(&Shard) -> bool + Sync)) {
        let request = |follower: &Arc<Follower>| (follower.clone(), follower.request_renewal());
        let requests: Vec<_> =
            self.by_shard.read().values().filter(|it| is_meant(&it.shard)).map(request).collect();
        for (follower, request) in requests {
            let _ = follower.view_after(request).await;
        }
    }
}

impl Follower {
    /// A snapshot with every write that was acknowledged before the call, and the sequence of its basis, which is at
    /// least `purged_for`. This has no time limit, and may be dropped at any time.
    pub async fn snapshot(
        &self,
        owner: &Owner,
        waits_to_open: bool,
        purged_for: impl Fn() -> Sequence,
    ) -> Result<(ShardSnapshot, Sequence), Declined> {
        self.is_used.store(true, Relaxed);
        if !waits_to_open && self.view().is_none() {
            return Err(Declined::NotReady);
        }
        let mut request = 0;
        loop {
            let view = self.view_after(request).await?;
            let caught_up = stream::catch_up(owner, &view, Goal::Query).await;
            // In this order: the basis only rises, and a view ends before it gives up its memtable.
            let basis = view.contents.lock().basis.as_ref().map_or(Sequence(0), |basis| basis.sequence());
            let snapshot = view.snapshot();
            match caught_up {
                _ if view.has_ended() => {}
                Ok(_) if basis >= purged_for() => return Ok((snapshot, basis)),
                Ok(_) | Err(Stuck::Outrun) => request = self.request_renewal(),
                Err(stuck) => return Err(stuck.into()),
            }
        }
    }

    fn view(&self) -> Option<Arc<View>> {
        if let State::Open(view, _) = &*self.state.borrow() { Some(view.clone()) } else { None }
    }

    fn request_renewal(&self) -> u64 {
        self.requests.send_modify(|count| *count += 1);
        *self.requests.borrow()
    }

    async fn view_after(&self, request: u64) -> Result<Arc<View>, Declined> {
        let mut states = self.state.subscribe();
        loop {
            match &*states.borrow_and_update() {
                State::Open(view, served) if *served >= request => return Ok(view.clone()),
                State::Closed(why) => return Err(why.clone()),
                State::Open(..) | State::Opening => {}
            }
            states.changed().await.expect("this follower has the sender");
        }
    }
}

impl From<Stuck> for Declined {
    fn from(stuck: Stuck) -> Self {
        match stuck {
            Stuck::Moved => Self::Moved,
            Stuck::Outrun => Self::NotReady,
            Stuck::Full => Self::Full,
            Stuck::Damaged(damage) => Self::Failed(damage.to_string()),
        }
    }
}
