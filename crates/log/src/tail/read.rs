//! One read of the tail, from the store or through a relay.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, timeout};
use windlass_base::{SEAL_HEADER_BYTES, Sequence};
use windlass_catalog::Entry;
use windlass_catalog::wire::Wire;
use windlass_peer::{Address, Service};

use super::relays::Plan;
use crate::LogError;
use crate::message::{News, Reply, Request};
use crate::push::PUSH_TIMEOUT;
use crate::replica::Replica;
use crate::share::{Permit, peers_first};
use crate::stored::{entry_key, read_entries, read_entry};

/// The most entries that a node which is behind asks for at once.
const MAX_WINDOW: u64 = 16;
/// A read that a relay could make has time for one entry whose push is still on its way.
const SPARE_ROUNDS: u64 = 2;
/// Cuts keep the log of a cluster that takes writes growing. So a read of a slow store expects an entry to come
/// in each such time while it waits, up to this many, and asks for the keys after those at once.
const BETWEEN_ENTRIES: Duration = Duration::from_millis(500);
const MAX_EXPECTED: u64 = 3;

/// Whom one read asks.
pub(super) enum Source<'a> {
    Store(Permit<'a>),
    /// The store if there is a permit to spare. Failing that, each relay if the one before takes `patience`,
    /// and last the store again, when the share allows.
    Relays {
        spare: Option<Permit<'a>>,
        relays: Vec<Address>,
        patience: Duration,
    },
}

/// Why a read of the entries' own keys stopped.
enum Stop {
    /// The key after this entry's was empty.
    After(Sequence),
    /// This node began to leave, so the key that it found filled may have been freed and filled again.
    Leaving,
    OutOfRounds,
}

impl Replica {
    /// Returns the relay that answered, if one did.
    pub(super) async fn read(&self, source: Source<'_>) -> Result<Option<Address>, LogError> {
        if let Some(mirror) = self.chain.identity.mirror.get() {
            return mirror.read().await.map(|()| None);
        }
        let began = Instant::now();
        self.read_from(source).await.inspect(|_| self.note_found(began))
    }

    async fn read_from(&self, source: Source<'_>) -> Result<Option<Address>, LogError> {
        let (spare, relays, patience) = match source {
            Source::Store(permit) => return self.read_store(permit).await.map(|()| None),
            Source::Relays { spare, relays, patience } => (spare, relays, patience),
        };
        // Chasing a log that outruns the reads is dear, and left to the relays.
        if let Some(permit) = spare
            && self.find_tail(permit, SPARE_ROUNDS).await?
        {
            return Ok(None);
        }
        let ask = |relay| async move { self.ask_relay(&relay).await.map(|()| Ok(Some(relay))) };
        let store = async { self.read_store(self.permit().await).await.map(|()| None) };
        peers_first(relays.into_iter().map(ask), patience, store).await
    }

    /// Answers a node for which this one is the relay.
    pub async fn relay(&self, request: Bytes) -> Bytes {
        let news = match Sequence::decode(&request) {
            Ok(have) => self.fresh().await.ok().map(|_| self.news_for_asker(have)),
            Err(_) => None,
        };
        self.chain.unsent.count(news.encode())
    }

    /// [`Self::check_anchor`] for the current entry. A mirror lacks that while it stands at a checkpoint whose entry is lost.
    pub async fn check_newest(&self) -> Result<(), LogError> {
        let sequence = self.chain.sequence();
        if self.chain.copy_of(sequence).is_none() {
            crate::open::read_own_entry(self).await?;
        }
        let missing = || LogError::Unavailable(format!("{} is missing or damaged", entry_key(sequence)));
        self.check_anchor(self.chain.copy_of(sequence).ok_or_else(missing)?).await
    }

    /// Fails unless the bucket still has this entry, or can be given it back. "No entry N+1" means nothing
    /// without it: an emptied bucket says that too.
    pub async fn check_anchor(&self, anchor: Entry) -> Result<(), LogError> {
        // The header holds the checksum.
        let header = anchor.object.slice(..SEAL_HEADER_BYTES);
        let found = self.bucket.get_range(&entry_key(anchor.sequence), 0..header.len() as u64).await?;
        if found == Some(header) { Ok(()) } else { self.restore_anchor(&anchor).await }
    }

    async fn read_store(&self, permit: Permit<'_>) -> Result<(), LogError> {
        self.find_tail(permit, u64::MAX).await.map(drop)
    }

    /// Applies entries up to the tail, and returns whether that took at most `rounds`.
    async fn find_tail(&self, permit: Permit<'_>, rounds: u64) -> Result<bool, LogError> {
        let lapse = self.lapse();
        let beyond = self.key_beyond(self.chain.sequence(), lapse);
        let (has_stopped, beyond) = futures::try_join!(self.find_gap(permit, rounds), beyond)?;
        if has_stopped && beyond.is_some() && self.goes_on(lapse).await? {
            self.read_on().await?;
        }
        Ok(has_stopped)
    }

    /// Applies entries until one is missing, and returns whether that took at most `rounds`.
    ///
    /// If a get takes longer than a commit, asking for one at a time would never get there. So each round asks
    /// for as many as the log gained in the last, and a few more.
    async fn find_gap(&self, permit: Permit<'_>, rounds: u64) -> Result<bool, LogError> {
        self.tail.from_store.inc();
        self.tail.has_looked.store(true, SeqCst);
        let (were_kept, anchor) = (self.keys_are_kept(), self.chain.anchor());
        let from = anchor.sequence;
        if were_kept {
            let stop = self.read_keys(permit, anchor, rounds).await?;
            if from.0 >= self.promised.load(SeqCst) {
                match stop {
                    // If it began to leave meanwhile, one look for the pack saves reading the keys again.
                    Stop::After(last) if self.may_believe(last, were_kept).await? => return Ok(true),
                    Stop::OutOfRounds if self.keys_are_kept() => return Ok(false),
                    _ => {}
                }
            }
        }
        self.read_on().await.map(|()| true)
    }

    /// Applies entries until one is missing, going by their packs where there are any.
    async fn read_on(&self) -> Result<(), LogError> {
        let anchor = self.chain.anchor();
        let entries = read_entries(&self.bucket, anchor.sequence.next(), MAX_WINDOW as usize);
        let rest = entries.try_for_each(|entry| std::future::ready(self.chain.accept(entry)));
        match futures::try_join!(rest, self.check_anchor(anchor)) {
            Ok(_) => Ok(()),
            Err(error) => Err(self.survive_next_entry(error).await),
        }
    }

    /// [`Self::find_gap`] by the entries' own keys alone.
    async fn read_keys(&self, mut permit: Permit<'_>, anchor: Entry, rounds: u64) -> Result<Stop, LogError> {
        let mut from = anchor.sequence;
        let ask = |from: Sequence, window: u64| -> FuturesOrdered<_> {
            (1..=window).map(|ahead| read_entry(&self.bucket, Sequence(from.0 + ahead))).collect()
        };
        let expected = self.tail.round_trip.lock().div_duration_f64(BETWEEN_ENTRIES) as u64;
        let (began, mut reads) = (Instant::now(), ask(from, 1 + expected.min(MAX_EXPECTED)));
        let first = async { reads.next().await.expect("one entry at least is asked for") };
        let both = futures::try_join!(first, self.check_anchor(anchor));
        *self.tail.round_trip.lock() = began.elapsed();
        let first = std::future::ready(both.map(|(entry, ())| entry));
        if let Some(stop) = self.take_all(from, futures::stream::once(first).chain(reads)).await? {
            return Ok(stop);
        }
        for round in 1..rounds {
            let gained = self.chain.sequence().0 - from.0;
            from = Sequence(from.0 + gained);
            let window = (gained + round - 1).min(MAX_WINDOW);
            // A read is two gets. Only the last round counts, or a node far behind would never be out of debt.
            permit.reads = 1 + window as u32 / 2;
            if let Some(stop) = self.take_all(from, ask(from, window)).await? {
                return Ok(stop);
            }
        }
        Ok(Stop::OutOfRounds)
    }

    /// [`Self::take`] for each of the entries after `last`, in their order.
    async fn take_all(
        &self,
        mut last: Sequence,
        mut reads: impl futures::Stream<Item = Result<Option<Entry>, LogError>> + Unpin,
    ) -> Result<Option<Stop>, LogError> {
        while let Some(read) = reads.next().await {
            if let Some(stop) = self.take(last, read).await? {
                return Ok(Some(stop));
            }
            last = last.next();
        }
        Ok(None)
    }

    /// Applies the entry that was read after `last`, or says why to stop.
    async fn take(
        &self,
        last: Sequence,
        read: Result<Option<Entry>, LogError>,
    ) -> Result<Option<Stop>, LogError> {
        match read {
            Ok(Some(_)) if !self.keys_are_kept() => Ok(Some(Stop::Leaving)),
            Ok(Some(entry)) => self.chain.accept(entry).map(|()| None),
            Ok(None) => Ok(Some(Stop::After(last))),
            Err(error) => Err(self.survive_next_entry(error).await),
        }
    }

    /// Succeeds once this node has what the relay found. Entries that the reply lacks come by push, if at all.
    async fn ask_relay(&self, relay: &Address) -> Option<()> {
        let sequence = self.hear_from(relay).await?;
        while let have = self.chain.sequence()
            && have < sequence
            && self.source_of_entries().is_some()
        {
            // The next is a large one, or the relay no longer has it. Small ones after it are not pushed.
            timeout(PUSH_TIMEOUT, self.reach(have.next())).await.ok()?;
            let _alone = self.tail.fetching.lock().await;
            if self.chain.sequence() < sequence {
                self.fetch(relay, sequence).await?;
            }
        }
        self.reach(sequence).await;
        Some(())
    }

    /// Has a member read the tail, and returns how far that goes.
    pub async fn hear_from(&self, member: &Address) -> Option<Sequence> {
        self.tail.from_relay.inc();
        let reply =
            self.network.call(member, Service::Tail, self.chain.sequence().encode().into()).await.ok()?;
        self.hear(Option::<News>::decode(&reply).ok()??).ok()
    }

    /// Takes the entries that a member has, once it has the entry `through`. That costs the store nothing.
    pub async fn fetch(&self, member: &Address, through: Sequence) -> Option<()> {
        self.tail.fetches.inc();
        let request = Request::Fetch { have: self.chain.sequence(), through }.encode().into();
        let reply = self.network.call(member, Service::Log, request).await.ok()?;
        let Reply::Again(news) = Reply::decode(&reply).ok()? else { return None };
        self.hear(news).ok().map(drop)
    }

    /// Answers [`Self::fetch`]. An asker that waits for nothing new is answered at once.
    pub async fn hand_out(&self, have: Sequence, through: Sequence) -> Reply {
        if through > have {
            self.pushed_in_time(through).await;
        }
        self.chain.live().map_or(Reply::Gone, |_| Reply::Again(self.news_for_asker(have)))
    }

    /// Whom to fetch entries from, if this node is not pushed them all.
    pub(super) fn source_of_entries(&self) -> Option<Address> {
        let Plan { relays, pulls, .. } = Plan::new(self, &self.chain.current(), false);
        relays.into_iter().next().filter(|_| pulls)
    }
}
