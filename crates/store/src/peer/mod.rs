//! The other store processes: calling them, and knowing who they are and how they are doing.

mod forks;
mod gossip;
mod health;
mod joining;
pub mod link;
pub mod message;
mod zones;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use windlass_tls::Secrets;

pub use self::health::Disk;
use self::health::Own;
pub use self::joining::UNFOUNDED;
use self::link::{Link, Stream};
use self::message::{Ask, Health, Profile, Reply, Request, RunId, ToGroup};
use crate::body::BLOCK;
use crate::command::{ChunkId, Operation};
use crate::disk::stamp::Stamp;
use crate::layout::{GroupId, Slot};
use crate::roster::{Generation, Member, Roster};
use crate::seating::{Change, Zones};
use crate::tls::Tls;
use crate::wal;

/// Ends a call to a process that greets us but does not answer. One that falls silent is noticed sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// A silent process counts as up for 0.7 s. After this long a request that waits for it turns to the other replicas too.
pub const ASK_OTHERS_AFTER: Duration = Duration::from_millis(40);

/// Forwarded requests, and fetches of chunks, that are in flight to one process. More wait here: each is a
/// link, and Raft's own messages must not queue behind a flood of new ones.
const MAX_BULK_CALLS: usize = 48;

/// Enough for both of those and Raft's messages, so that load does not make links come and go.
const MAX_IDLE_LINKS: usize = 128;

/// The links to one process.
struct Pool {
    address: String,
    /// Each with the group that it [feeds](Request::feeds), if any.
    idle: Vec<(Option<GroupId>, Link)>,
    /// When it last replied to anything.
    heard: Option<Instant>,
    /// When it last greeted this process.
    greeted: Option<Instant>,
    /// [`Own::small_put_bytes`] when it was asked for its latest profile.
    small_put_bytes: u64,
    forwards: Arc<Semaphore>,
    fetches: Arc<Semaphore>,
}

impl Default for Pool {
    fn default() -> Self {
        let lane = || Arc::new(Semaphore::new(MAX_BULK_CALLS));
        Self {
            address: String::new(),
            idle: Vec::new(),
            heard: None,
            greeted: None,
            small_put_bytes: 0,
            forwards: lane(),
            fetches: lane(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("{0}")]
    NotSent(io::Error),
    #[error("no reply: {0}")]
    NoReply(io::Error),
}

/// The process that a request or a reply came from.
#[derive(Clone, Copy)]
pub struct Sender {
    pub slot: Slot,
    pub generation: Generation,
    pub run: RunId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfetched {
    /// Every other replica, and the former holder of a seat that is passing, answered that it has no good copy.
    Nowhere,
    Unreachable,
}

/// An address in `--peers` that differs from the stored one. Either may be out of date, so they are tried in turn.
struct Listed {
    address: String,
    /// Whether it is this one's turn.
    is_tried: bool,
}

pub struct Peers {
    pub me: Slot,
    /// `--accept-loss`.
    pub accepts_loss: bool,
    /// `--found`. A lone process needs none, since no other can hold its store.
    may_found: bool,
    /// `--vital`.
    pub vital: Vec<String>,
    secrets: Option<Secrets>,
    tls: Tls,
    roster_path: PathBuf,
    roster: Mutex<Roster>,
    /// Whether this run began on a folder that was of no store.
    began_blank: bool,
    /// This run did, or a recent one.
    was_founded_lately: bool,
    /// Whether any roster of this store has reached this run.
    has_heard: AtomicBool,
    /// As in the file [`zones`].
    stored_zones: Mutex<Zones>,
    health: Mutex<Health>,
    own: Mutex<Own>,
    /// The latest profile of each process that has sent one, and this one's.
    profiles: Mutex<HashMap<Slot, Profile>>,
    /// The flag of a secret that is too short for a new store.
    short_secret: Option<&'static str>,
    started: Instant,
    /// The health of each process that answered its latest greeting.
    up: watch::Sender<HashMap<Slot, Health>>,
    /// Wakes the greeters when there is news.
    news: watch::Sender<()>,
    /// Somebody is waiting for a leader. Every group looks at its own, since a process stops for all at once.
    pub leader_needed: watch::Sender<()>,
    pub wal: Arc<wal::Traffic>,
    pools: Mutex<HashMap<Slot, Pool>>,
    /// Kept until that process has said where it is.
    listed: Mutex<HashMap<Slot, Listed>>,
    /// The processes that had a snapshot open when they were last heard, and when that was.
    snapshots: Mutex<HashMap<Slot, Instant>>,
    /// While this process has no generation, the highest that others remember for its slot.
    last_generation: AtomicU32,
    /// What the roster on this disk said of this process, if that was at another address.
    moved_from: Option<Member>,
    /// How many processes `--peers` names.
    named: usize,
    /// The processes that had no generation at their latest greeting.
    newcomers: Mutex<HashSet<Slot>>,
    /// The version of the seating in each process's first reply to a greeting of this one.
    first_seatings: Mutex<HashMap<Slot, u64>>,
    /// When each process of [another history](forks) was last heard.
    rivals: Mutex<BTreeMap<Slot, Instant>>,
    /// The same for the later rings of another store, whose first ring had this one's addresses.
    elders: Mutex<BTreeMap<Slot, Instant>>,
    /// Whether a replica has gone on from a loss that the seating may not show yet.
    has_untold_loss: AtomicBool,
    is_disputed: AtomicBool,
}

impl Peers {
    pub fn roster(&self) -> Roster {
        self.roster.lock().clone()
    }

    pub fn replicas(&self, group: GroupId) -> Vec<Slot> {
        self.roster.lock().replicas(group)
    }

    /// Leaves out rings that never started. The last ones in `--peers` count anyway, since the disks that knew of their
    /// start may be the ones that are lost.
    pub fn groups_that_may_have_run(&self) -> Vec<GroupId> {
        let roster = self.roster.lock();
        let unheard = roster.end_of_joined()..self.named;
        let is_unheard =
            |group| roster.layout.replicas(group).iter().any(|slot| unheard.contains(&slot.index()));
        roster.layout.groups().filter(|group| roster.has_started(*group) || is_unheard(*group)).collect()
    }

    /// The change of seats that is under way in `group`.
    pub fn change_of(&self, group: GroupId) -> Option<Change> {
        self.roster.lock().seating.change.filter(|change| change.group == group)
    }

    /// The latest era of the root group that this process has heard of.
    pub fn era(&self) -> u64 {
        self.roster.lock().seating.era()
    }

    pub fn first_seating_of(&self, slot: Slot) -> Option<u64> {
        self.first_seatings.lock().get(&slot).copied()
    }

    /// The store's level.
    pub fn level(&self) -> u16 {
        self.roster.lock().level
    }

    /// What this process's files of `group` bear, once it knows which store it is of.
    pub fn stamp(&self, group: GroupId) -> Option<Stamp> {
        Some(Stamp { store: self.roster.lock().store?, slot: self.me, group })
    }

    pub fn is_retired(&self, slot: Slot) -> bool {
        let roster = self.roster.lock();
        roster.seating.is_retired(&roster.layout, slot)
    }

    pub fn address(&self, slot: Slot) -> Option<String> {
        let listed = self.listed.lock().get(&slot).filter(|it| it.is_tried).map(|it| it.address.clone());
        let stored = || self.roster.lock().members.get(slot.index()).map(|member| member.address.clone());
        listed.or_else(stored).filter(|address| !address.is_empty())
    }

    pub fn generation(&self) -> Generation {
        self.roster.lock().generation(self.me)
    }

    /// Whether the process in `slot` has been given its generation.
    pub fn has_joined(&self, slot: Slot) -> bool {
        self.roster.lock().generation(slot) > Generation(0) && !self.newcomers.lock().contains(&slot)
    }

    /// Whether another disk has filled `slot` before the one that is there now.
    pub fn is_replacement(&self, slot: Slot) -> bool {
        let mut generation = self.roster.lock().generation(slot).0;
        if slot == self.me {
            generation = generation.max(self.last_generation.load(Ordering::Relaxed));
        }
        generation > u32::from(self.has_joined(slot))
    }

    /// Asks a process about its disk, even if it or this one has not joined yet.
    pub async fn ask(&self, slot: Slot, group: GroupId, ask: Ask) -> Option<Reply> {
        Some(self.ask_whom(slot, group, ask).await?.1)
    }

    /// The same, and tells who answered.
    pub async fn ask_whom(&self, slot: Slot, group: GroupId, ask: Ask) -> Option<(Sender, Reply)> {
        let request = Request::Group(group, ToGroup::Ask(ask));
        let (sender, reply) = self.exchange_while_up(slot, request).await.ok()?;
        let is_as_greeted = match self.has_joined(slot) {
            true => sender.generation == self.roster.lock().generation(slot),
            false => sender.generation == Generation(0),
        };
        is_as_greeted.then_some((sender, reply))
    }

    /// Whether both this process and the one in `slot` are the ones the roster names.
    fn is_current(&self, Sender { slot, generation, .. }: Sender) -> bool {
        let roster = self.roster.lock();
        roster.generation(slot) == generation && generation.min(roster.generation(self.me)) > Generation(0)
    }

    /// Equal on two processes only if they are of one store, and agree on which disks hold the root group.
    pub fn members_digest(&self, slots: &[Slot]) -> u128 {
        let roster = self.roster.lock();
        let generations =
            slots.iter().fold(0, |all, slot| all << 32 | u128::from(roster.generation(*slot).0));
        // Zero for the first three slots in order, as level 1 has it.
        let moved =
            slots.iter().zip(0..).fold(0, |all, (slot, usual)| all << 10 | u128::from(slot.0 ^ usual));
        roster.store.unwrap_or_default() ^ generations ^ (moved << 96)
    }

    /// Returns at the next change in this process's health or roster, or at a greeting that brings news.
    pub async fn news(&self) {
        _ = self.news.subscribe().changed().await;
    }

    /// Returns once `holds` does. It is asked whenever a process comes, goes or changes.
    pub async fn until(&self, holds: impl Fn() -> bool) {
        let mut up = self.up.subscribe();
        while !holds() {
            _ = up.changed().await;
        }
    }

    pub fn reach_majority(&self, replicas: &[Slot]) -> bool {
        self.is_majority(&self.up.borrow(), replicas)
    }

    pub async fn lose_majority(&self, replicas: &[Slot]) {
        _ = self.up.subscribe().wait_for(|up| !self.is_majority(up, replicas)).await;
    }

    fn is_majority(&self, up: &HashMap<Slot, Health>, replicas: &[Slot]) -> bool {
        2 * replicas.iter().filter(|slot| **slot == self.me || up.contains_key(slot)).count() > replicas.len()
    }

    /// Calls a process that is up, and gives up as soon as it no longer is, or has been replaced.
    pub async fn call(&self, slot: Slot, request: Request) -> Result<Reply, CallError> {
        self.call_if(slot, request, |_| true).await
    }

    /// The same, but only a reply from a process that `counts` is one.
    pub async fn call_if(
        &self,
        slot: Slot,
        request: Request,
        counts: impl FnOnce(Sender) -> bool,
    ) -> Result<Reply, CallError> {
        let (sender, reply) = self.exchange_while_up(slot, request).await?;
        if self.is_current(sender) && counts(sender) {
            Ok(reply)
        } else {
            Err(CallError::NoReply(down(slot)))
        }
    }

    async fn exchange_while_up(&self, slot: Slot, request: Request) -> Result<(Sender, Reply), CallError> {
        if !self.is_up(slot) {
            return Err(CallError::NotSent(down(slot)));
        }
        // A replacement can answer greetings before the silence of the process that it replaces was noticed.
        let called = self.roster.lock().generation(slot);
        let gone = self.until(|| !self.is_up(slot) || self.roster.lock().generation(slot) != called);
        tokio::select! {
            biased;
            reply = self.exchange(slot, request) => reply,
            () = gone => Err(CallError::NoReply(down(slot))),
            () = tokio::time::sleep(CALL_TIMEOUT) => Err(CallError::NoReply(io::ErrorKind::TimedOut.into())),
        }
    }

    async fn exchange(&self, slot: Slot, request: Request) -> Result<(Sender, Reply), CallError> {
        let _turn = self.wait_turn(slot, &request).await;
        let (feeds, is_large) = (request.feeds(), request.holds_a_state());
        let (address, mut link) = self.link_to(slot, feeds).await.map_err(CallError::NotSent)?;
        // A frame that was not sent whole fails its checksum, so it has no effect.
        link.send_message((self.generation(), request), is_large).await.map_err(CallError::NotSent)?;
        let (generation, reply) = link.receive().await.map_err(CallError::NoReply)?;
        let sender = Sender { slot, generation, run: link.run };
        if let Some(pool) = self.pools.lock().get_mut(&slot).filter(|pool| pool.address == address) {
            pool.heard = Some(Instant::now());
            if pool.idle.len() < MAX_IDLE_LINKS {
                pool.idle.push((feeds, link));
            }
        }
        Ok((sender, reply))
    }

    async fn wait_turn(&self, slot: Slot, request: &Request) -> Option<OwnedSemaphorePermit> {
        let lane = match (request, self.pools.lock().entry(slot).or_default()) {
            (Request::Group(_, ToGroup::Execute(Operation::Write(_) | Operation::Read(_))), pool) => {
                pool.forwards.clone()
            }
            (Request::Group(_, ToGroup::Fetch { .. }), pool) => pool.fetches.clone(),
            _ => return None,
        };
        lane.acquire_owned().await.ok()
    }

    async fn link_to(&self, slot: Slot, feeds: Option<GroupId>) -> io::Result<(String, Link)> {
        let unknown = || io::Error::other("this process has moved, and its --peers does not name that one");
        let (address, level) = (self.address(slot).ok_or_else(unknown)?, self.level());
        {
            let mut pools = self.pools.lock();
            let Pool { address: to, idle: links, .. } = pools.entry(slot).or_default();
            if *to != address {
                (*to, *links) = (address.clone(), Vec::new());
            }
            while let Some(at) = links.iter().rposition(|(group, _)| *group == feeds) {
                let (_, mut link) = links.remove(at);
                if link.is_fit(level) {
                    return Ok((address, link));
                }
            }
        }
        // Boxed, since a TLS handshake would otherwise add kilobytes to the future of every call.
        let link =
            Box::pin(Link::dial(&self.tls, (&address, slot), self.secrets()?, (self.me, level))).await?;
        Ok((address, link))
    }

    fn secrets(&self) -> io::Result<&Secrets> {
        self.secrets.as_ref().ok_or_else(|| io::Error::other("this process has no replicas"))
    }

    pub async fn accept(&self, stream: Stream) -> io::Result<(Link, Slot)> {
        Link::accept(stream, self.secrets()?, self.me).await
    }

    /// Answers a request of the process in `from`, if that is fit to make it. `answer` stands for the groups.
    pub async fn answer<F: Future<Output = Reply>>(
        &self,
        sender @ Sender { slot: from, generation, .. }: Sender,
        request: Request,
        answer: impl FnOnce(GroupId, ToGroup) -> F,
    ) -> (Generation, Reply) {
        let reply = match request {
            Request::Greet(roster, health) => self.greeted(from, generation, &roster, health),
            Request::GreetSeated(roster, seating, health) => {
                self.greeted(from, generation, &Roster { seating, ..roster }, health)
            }
            Request::Group(group, ask @ ToGroup::Ask(_)) => answer(group, ask).await,
            Request::Group(group, message) => {
                let needs_a_seat = message.needs_a_seat();
                let is_fit =
                    || self.is_current(sender) && (!needs_a_seat || self.replicas(group).contains(&from));
                let reply = if is_fit() { answer(group, message).await } else { Reply::Declined };
                // Meanwhile, another thread may have promised the sender's successor not to listen to it.
                if needs_a_seat && !is_fit() { Reply::Declined } else { reply }
            }
        };
        (self.generation(), reply)
    }

    /// Reads part of a chunk from another replica of `group`.
    pub async fn fetch(
        &self,
        group: GroupId,
        chunk: ChunkId,
        range: Range<usize>,
    ) -> Result<Bytes, Unfetched> {
        let mut failure = Unfetched::Nowhere;
        // Processes differ in whom they ask first, and leave to the last one that may have a hung disk.
        let mut replicas = self.replicas(group);
        let turn = self.me.index() % replicas.len().max(1);
        replicas.rotate_left(turn);
        replicas.sort_by_key(|slot| !self.is_ready(*slot));
        let former = self.roster.lock().seating.former_holder(group);
        let mut others = replicas.into_iter().chain(former).filter(|slot| *slot != self.me);
        let mut calls = FuturesUnordered::new();
        // Chunks never change, so whichever answers first will do.
        loop {
            let fetch = ToGroup::Fetch { chunk, start: range.start as u32, end: range.end as u32 };
            let next = others.next();
            calls.extend(next.map(|slot| self.call(slot, Request::Group(group, fetch))));
            tokio::select! {
                biased;
                reply = calls.next() => match reply {
                    Some(Ok(Reply::Chunk(Some(body)))) => return Ok(body.data().clone()),
                    Some(Ok(Reply::Chunk(None))) => {}
                    Some(_) => failure = Unfetched::Unreachable,
                    None => return Err(failure),
                },
                () = self.until_quiet(next) => {}
            }
        }
    }

    /// Returns once a process has replied to nothing for a while. One that is only busy keeps replying to others.
    async fn until_quiet(&self, slot: Option<Slot>) {
        let Some(slot) = slot else { return std::future::pending().await };
        loop {
            let began = Instant::now();
            tokio::time::sleep(ASK_OTHERS_AFTER).await;
            if self.pools.lock().get(&slot).is_none_or(|pool| pool.heard < Some(began)) {
                return;
            }
        }
    }
}

fn down(slot: Slot) -> io::Error {
    io::Error::other(format!("store process {slot} is down"))
}

/// Reads `range` of a chunk in one piece, or, if no replica within reach has all of it intact, block by block.
pub async fn piece_together<F>(
    range: Range<usize>,
    read: impl Fn(Range<usize>) -> F,
) -> Result<Bytes, Unfetched>
where
    F: Future<Output = Result<Bytes, Unfetched>>,
{
    let blocks = range.start / BLOCK..range.end.div_ceil(BLOCK);
    match read(range.clone()).await {
        Err(_) if blocks.len() > 1 => {}
        whole => return whole,
    }
    let mut bytes = Vec::with_capacity(range.len());
    for block in blocks {
        bytes.extend(read(range.start.max(block * BLOCK)..range.end.min((block + 1) * BLOCK)).await?);
    }
    Ok(bytes.into())
}
