//! One node's copy of the catalog: entries go in, in order, and snapshots come out. It does no I/O.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use windlass_base::metrics::Gauge;
use windlass_base::{Env, Incarnation, Level, Sequence};
use windlass_catalog::checkpoint::Root;
use windlass_catalog::{Catalog, Departure, Entry, Member, RosterEntry};

use crate::message::News;
use crate::news::Unsent;
use crate::recent::Recent;
use crate::route::Doubts;
use crate::schemas::{Schemas, TailEntry};
use crate::stored::{entry_key, unreadable};
use crate::{Halt, LogConfig, LogError};

pub(crate) struct Chain {
    pub unsent: Unsent,
    env: Env,
    /// This binary's.
    supported: Level,
    pub identity: Identity,
    pub schemas: Mutex<Schemas>,
    pub doubts: watch::Sender<Doubts>,
    pub every_entry: watch::Sender<Arc<Catalog>>,
    pub topology: watch::Sender<Arc<Catalog>>,
    halt: watch::Sender<Option<Halt>>,
    current: ArcSwap<Catalog>,
    /// Held while an entry is applied.
    applied: Mutex<Applied>,
    sequence_gauge: Gauge,
    coordinator_gauge: Gauge,
}

/// Who this node is in the catalog.
#[derive(Default)]
pub(crate) struct Identity {
    /// Tells this log's join and batches from any other's.
    pub nonce: u64,
    /// Set when it starts to join, and `me` when it has applied its join.
    pub name: OnceLock<String>,
    me: OnceLock<Incarnation>,
    /// Set once its join has been seen in its own bucket too.
    pub has_joined: AtomicBool,
    /// Set before it asks to leave, after which no key is kept for it.
    pub is_leaving: AtomicBool,
    /// Set once a log that is no mirror has been read to its tail.
    pub may_commit: AtomicBool,
    pub mirror: OnceLock<crate::mirror::Mirror>,
}

struct Applied {
    /// They end at the current entry.
    recent: Recent,
    /// When a member last joined or departed, or a standby's nodes changed, by this node's own monotonic and wall clocks.
    members_changed_at: (Instant, i64),
    /// No member was evicted or replaced after this entry.
    last_member_lost_at: Sequence,
    /// When we last applied an entry that the coordinator put.
    coordinated_at: Option<Instant>,
}

impl Chain {
    pub fn new(env: &Env, config: &LogConfig, root: Arc<Root>, last: Option<Entry>) -> Self {
        let (catalog, metrics) = (root.catalog.clone(), env.metrics());
        let mut recent = Recent::default();
        last.into_iter().for_each(|entry| recent.push(entry));
        Self {
            env: env.clone(),
            supported: config.level,
            identity: Identity { nonce: env.random(), ..Identity::default() },
            schemas: Mutex::new(Schemas::new(root, config.cache_bytes)),
            doubts: watch::Sender::default(),
            every_entry: watch::Sender::new(catalog.clone()),
            topology: watch::Sender::new(catalog.clone()),
            halt: watch::Sender::default(),
            current: ArcSwap::new(catalog.clone()),
            applied: Mutex::new(Applied {
                recent,
                members_changed_at: (Instant::now(), env.wall_nanos()),
                last_member_lost_at: catalog.sequence(),
                coordinated_at: None,
            }),
            unsent: Unsent::default(),
            sequence_gauge: metrics.gauge("catalog_sequence", "The last catalog entry applied"),
            coordinator_gauge: metrics.gauge("catalog_coordinator", "Whether this node is the coordinator"),
        }
    }

    pub fn current(&self) -> Arc<Catalog> {
        self.current.load_full()
    }

    pub fn sequence(&self) -> Sequence {
        self.current.load().sequence()
    }

    pub fn me(&self) -> Option<Incarnation> {
        self.identity.me.get().copied()
    }

    /// The current catalog, unless the log has halted.
    pub fn live(&self) -> Result<Arc<Catalog>, LogError> {
        // In this order, since a halt is published before the entry that causes it.
        let catalog = self.current();
        self.halt.borrow().clone().map_or(Ok(catalog), |halt| Err(halt.into()))
    }

    /// Applies a committed entry if it is the next one.
    pub fn accept(&self, entry: Entry) -> Result<(), LogError> {
        let mut state = self.applied.lock();
        let before = self.live()?;
        if entry.sequence != before.sequence().next() {
            return Ok(());
        }
        let damaged = |error| self.stop(unreadable(&entry_key(before.sequence().next()), error));
        let (after, applied) = TailEntry::apply(entry, &before, self.supported).map_err(damaged)?;
        let (after, entry) = (Arc::new(after), &applied.entry);
        self.follow_membership(&after);
        // Even a node that has yet to join must add nothing to a log that has passed to another site.
        if after.site_term() != before.site_term() && self.identity.may_commit.load(SeqCst) {
            self.stop(Halt::Departed(Departure::Evicted));
        }
        state.recent.push(entry.clone());
        if after.topology_sequence() == after.sequence() && before.standbys().ne(after.standbys()) {
            state.members_changed_at = (Instant::now(), self.env.wall_nanos());
        }
        let roll = |it: &Catalog| (it.members().len(), it.members().next_back().map(|last| last.incarnation));
        if after.topology_sequence() == after.sequence() && roll(&before) != roll(&after) {
            state.members_changed_at = (Instant::now(), self.env.wall_nanos());
            let has_left = |member: &Member| {
                let is_it = |it: &&RosterEntry| it.incarnation == member.incarnation;
                after.roster().find(is_it).is_some_and(|it| it.departure == Some(Departure::Left))
            };
            if before.members().any(|member| after.member(member.incarnation).is_none() && !has_left(member))
            {
                state.last_member_lost_at = after.sequence();
            }
        }
        // One that has just lost the role may have fallen silent.
        if let Some(former) = before.coordinator().filter(|&former| Some(former) != after.coordinator()) {
            self.doubts.send_modify(|doubts| doubts.note_silent_gatherer(former));
        }
        // What is replayed before joining may be any age.
        if after.coordinator() == Some(entry.author.incarnation) && self.identity.name.get().is_some() {
            state.coordinated_at = Some(Instant::now());
        }
        // Under one lock, so that no schema is ever ahead of `current` or behind it.
        let mut schemas = self.schemas.lock();
        schemas.advance(after.clone(), Arc::new(applied));
        self.current.store(after.clone());
        drop(schemas);
        self.sequence_gauge.set(after.sequence().0 as i64);
        if after.topology_sequence() == after.sequence() {
            self.coordinator_gauge.set((self.me().is_some() && self.me() == after.coordinator()).into());
            self.topology.send_replace(after.clone());
        }
        self.every_entry.send_replace(after);
        Ok(())
    }

    /// Notices our own join and our own departure.
    pub fn follow_membership(&self, catalog: &Catalog) {
        let Some(name) = self.identity.name.get() else { return };
        let member = catalog.member_named(name).filter(|member| member.nonce == self.identity.nonce);
        match (self.me(), member) {
            (None, Some(member)) => drop(self.identity.me.set(member.incarnation)),
            (Some(me), None) => {
                let last = catalog.roster().find(|entry| entry.incarnation == me);
                let is_handed_over = catalog.site_term() != self.current.load().site_term();
                let unlisted = if is_handed_over { Departure::Evicted } else { Departure::Replaced };
                let how = last.and_then(|entry| entry.departure).unwrap_or(unlisted);
                self.stop(Halt::Departed(how));
            }
            _ => {}
        }
    }

    /// Whether an entry from the coordinator has arrived this recently.
    pub fn coordinator_is_at_work(&self, within: Duration) -> bool {
        self.applied.lock().coordinated_at.is_some_and(|at| at.elapsed() < within)
    }

    pub fn members_changed_at(&self) -> (Instant, i64) {
        self.applied.lock().members_changed_at
    }

    pub fn last_member_lost_at(&self) -> Sequence {
        self.applied.lock().last_member_lost_at
    }

    pub fn is_coordinator(&self) -> bool {
        self.me().is_some() && self.me() == self.current.load().coordinator()
            || self.identity.mirror.get().is_some_and(|mirror| mirror.is_keeper())
    }

    /// What to tell a node whose last entry is `have`.
    pub fn news(&self, have: Sequence) -> News {
        self.news_within(have, self.unsent.room())
    }

    /// The same, with only as many entries as fit in `bytes`.
    pub fn news_within(&self, have: Sequence, bytes: usize) -> News {
        let applied = self.applied.lock();
        News { sequence: self.sequence(), entries: applied.recent.after(have, bytes) }
    }

    /// [`Self::news`] that stops before the first entry which is still being pushed to everybody.
    pub fn news_without_pushed(&self, have: Sequence) -> News {
        let (mut news, spreading) = (self.news(have), self.applied.lock().recent.spreading_after(have));
        spreading.inspect(|first| news.entries.truncate((first.0 - have.0 - 1) as usize));
        news
    }

    /// An entry as this node read it, if it is recent or not in the checkpoint yet.
    pub fn copy_of(&self, sequence: Sequence) -> Option<Entry> {
        let recent = self.applied.lock().recent.get(sequence).cloned();
        recent.or_else(|| self.schemas.lock().entry(sequence).cloned())
    }

    /// Takes the root's own entry as the anchor, unless a later one has been applied.
    pub fn remember_first(&self, entry: Entry) {
        let recent = &mut self.applied.lock().recent;
        if recent.newest().is_none() {
            recent.push(entry);
        }
    }

    /// Applies what another node passed on. Damage on the way is no reason to halt: the store has the entry.
    pub fn accept_from_peer(&self, object: Bytes) -> Result<(), LogError> {
        match Entry::decode(object) {
            Ok(entry) if entry.cluster == self.current.load().cluster() => self.accept(entry),
            _ => Ok(()),
        }
    }

    /// The current entry.
    pub fn anchor(&self) -> Entry {
        self.applied.lock().recent.newest().expect("an open log has an entry").clone()
    }

    /// Halts, unless it already has. Returns the first reason.
    pub fn stop(&self, halt: Halt) -> LogError {
        self.halt.send_if_modified(|first| first.is_none() && first.replace(halt).is_none());
        self.live().expect_err("the log has halted")
    }

    /// Halts if an error says so.
    pub fn escalate(&self, error: LogError) -> LogError {
        if let LogError::Halted(halt) = error { self.stop(halt) } else { error }
    }

    pub async fn halted(&self) -> Halt {
        let mut halt = self.halt.subscribe();
        let found = halt.wait_for(Option::is_some).await.ok().and_then(|halt| halt.clone());
        found.expect("the sender outlives this borrow")
    }
}
