//! Old entries, packed together so that the objects in a bucket do not follow the number of commits.
//!
//! Each [`STRETCH`] entries go into one object, and their own keys may then be freed. That takes away what the log
//! rested on: a node that stalled at entry N would find no N+1 and take N for the tail, or win the put of N+1. There
//! are two guards, so that a member's read of the tail costs no more than it did (`models/packing.pml`).
//!
//! - A **member** first promises to believe nothing that it learns from those keys. One that is evicted or replaced
//!   cannot be asked, so the entries up to its departure are never freed: wherever it wakes, it reads on to that.
//! - **Anybody else** looks for the stretch's pack *after* reading or putting a key. If it is there, the pack counts.
//!
//! A stretch that is very large, or has lost an entry, keeps its keys and gets no pack.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use windlass_base::{Reader, Seal, Sequence, Writer, obeys};
use windlass_blob::{Bucket, Object};
use windlass_catalog::records::{PACKED_LOG, RAISE};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Entry, Member, Records, ReplayError};
use windlass_peer::Service;

use crate::message::{Reply, Request};
use crate::replica::Replica;
use crate::stored::{decode_entry, entry_key, read_entry, unreadable};
use crate::{Halt, LogError};

/// How many entries one pack holds. It is part of the format, since a pack's key follows from it.
pub(crate) const STRETCH: u64 = 128;
const DIRECTORY: &str = "catalog/history/";
/// Names the first entry of the last stretch whose pack has ever been deleted from this bucket.
const UNPACKED_KEY: &str = "cluster/unpacked";
const MAGIC: [u8; 4] = *b"WHIS";
/// Each round asks every member for a promise.
const PACK_EVERY: Duration = Duration::from_secs(20);
const PROMISE_PATIENCE: Duration = Duration::from_secs(5);
const READS_AT_ONCE: usize = 16;
/// A pack is written and read whole. Entries that exceed this are too large for their number to be what costs.
const MAX_PACK_BYTES: usize = 16 << 20;

/// The entries that are packed together with this one.
pub(crate) fn stretch_of(sequence: Sequence) -> RangeInclusive<u64> {
    let first = sequence.0.saturating_sub(1) / STRETCH * STRETCH + 1;
    first..=first.saturating_add(STRETCH - 1)
}

/// The key of the pack that holds an entry, if it has been packed.
pub fn history_key(sequence: Sequence) -> String {
    format!("{DIRECTORY}{:020}", stretch_of(sequence).start())
}

/// The packed entries from `first` to the end of its stretch, or `None` if that has not been packed.
pub(crate) async fn read_packed(
    bucket: &Bucket,
    first: Sequence,
) -> Result<Option<impl Iterator<Item = Result<Entry, LogError>> + Send + use<>>, LogError> {
    let key = history_key(first);
    let Some(Object { body, .. }) = bucket.get(&key).await? else { return Ok(None) };
    let split = || {
        let mut reader = Reader::new(Seal::inspect(MAGIC, &body)?.1);
        let entries = stretch_of(first).map(|_| reader.bytes().map(|entry| body.slice_ref(entry)));
        Ok::<Vec<_>, ReplayError>(entries.collect::<Result<_, _>>()?)
    };
    let objects = stretch_of(first).zip(split().map_err(|error| unreadable(&key, error))?);
    // Copied one by one, since an entry that is kept would otherwise keep its whole pack.
    let decode = |(sequence, object): (_, Bytes)| {
        Ok(decode_entry(Sequence(sequence), Bytes::copy_from_slice(&object))?)
    };
    Ok(Some(objects.filter(move |&(sequence, _)| sequence >= first.0).map(decode)))
}

pub(crate) async fn is_packed(bucket: &Bucket, sequence: Sequence) -> Result<bool, LogError> {
    Ok(bucket.get_range(&history_key(sequence), 0..1).await?.is_some())
}

/// Call this before deleting `keys`. The delete of a pack may land after its stretch has been packed anew, so the entries up to
/// there keep their own keys for good.
pub async fn keep_keys_of_packs(bucket: &Bucket, keys: &[String]) -> Result<(), LogError> {
    let last = keys.iter().filter_map(|key| key.strip_prefix(DIRECTORY)?.parse().ok()).max().map(Sequence);
    match last {
        Some(last) if last > last_unpacked(bucket).await? => {
            Ok(bucket.put(UNPACKED_KEY, last.encode().into()).await?)
        }
        _ => Ok(()),
    }
}

async fn last_unpacked(bucket: &Bucket) -> Result<Sequence, LogError> {
    Ok(bucket.get(UNPACKED_KEY).await?.and_then(|it| Sequence::decode(&it.body).ok()).unwrap_or_default())
}

/// Packs while this node is the coordinator.
pub(crate) async fn pack_old_entries(replica: Arc<Replica>) {
    let mut next = None;
    loop {
        sleep(PACK_EVERY).await;
        if !replica.chain.is_coordinator() {
            next = None;
        } else if let Err(error) = replica.pack_round(&mut next).await {
            tracing::info!(%error, "could not pack the catalog's old entries");
        }
    }
}

impl Replica {
    /// Whether the keys after this node's newest entry are kept for it, unless it has promised otherwise since.
    ///
    /// A level that allows no packing is no such promise: releases 0.4.0 and 0.5.0 freed keys from before the raise.
    pub fn keys_are_kept(&self) -> bool {
        self.chain.me().is_some() && !self.chain.identity.is_leaving.load(SeqCst)
    }

    /// Whether what was just learned from the key of the entry after `have` may be believed. `were_kept` is from
    /// [`Self::keys_are_kept`], before that key was read or put.
    pub async fn may_believe(&self, have: Sequence, were_kept: bool) -> Result<bool, LogError> {
        if were_kept && self.keys_are_kept() {
            return Ok(have.0 >= self.promised.load(SeqCst)
                || !obeys("A member believes no key that it has promised to do without"));
        }
        Ok(!obeys("A node that is no member looks for the pack")
            || !is_packed(&self.bucket, have.next()).await?)
    }

    /// Promises to believe nothing from the keys of the entries before `kept`.
    pub async fn promise(&self, kept: Sequence) -> Reply {
        if self.catch_up(kept).await.is_err() {
            return Reply::Gone;
        }
        self.promised.fetch_max(kept.0, SeqCst);
        self.chain.me().map_or(Reply::Gone, |member| Reply::Promised { member })
    }

    /// Packs the stretches from `next` on that no starting node needs. `next` is looked up if it is not known.
    async fn pack_round(&self, next: &mut Option<Sequence>) -> Result<(), LogError> {
        let checkpointed = self.chain.schemas.lock().root.sequence();
        let kept = Sequence(
            *stretch_of(Sequence(checkpointed.0.saturating_sub(self.config.unpacked_entries))).start(),
        );
        // In this order, so that whoever is missing from the members has its departure counted.
        let (catalog, last_loss) = (self.chain.live()?, self.chain.last_member_lost_at());
        if catalog.level() < PACKED_LOG.level() {
            return Ok(());
        }
        let mut first = match *next {
            Some(known) => known,
            None => self.first_unpacked(kept).await?,
        };
        // Not remembered: while no stretch is due, `kept` may lie before the raise.
        if first >= kept {
            return Ok(());
        }
        if obeys("Keys are freed only once every member has promised")
            && self.chain.identity.mirror.get().is_none()
            && join_all(catalog.members().map(|member| self.get_promise(member, kept))).await.contains(&None)
        {
            return Err(LogError::Unavailable("a member has not promised to do without them".into()));
        }
        let unpacked = last_unpacked(&self.bucket).await?;
        while first < kept {
            let may_free =
                first > unpacked && (first > last_loss || !obeys("Keys stay for a member that was lost"));
            match self.pack(&catalog, first, may_free).await {
                Err(LogError::Halted(Halt::Damaged(why))) => {
                    tracing::warn!(%first, why, "a stretch of the catalog's old entries is damaged, and stays unpacked")
                }
                packed => packed?,
            }
            first = *next.insert(Sequence(first.0 + STRETCH));
        }
        Ok(())
    }

    /// The start of the first stretch before `end` that is still to be packed, or else `end`. It may be an earlier
    /// one that was passed over.
    async fn first_unpacked(&self, end: Sequence) -> Result<Sequence, LogError> {
        let (mut low, mut high) = (0, end.0 / STRETCH);
        while low < high {
            let (middle, first) = (low.midpoint(high), Sequence(low.midpoint(high) * STRETCH + 1));
            let is_due = match read_entry(&self.bucket, first).await {
                // Its level is not known. The stretch is passed over in any case.
                Err(LogError::Halted(Halt::Damaged(_))) => true,
                read => read?.is_none_or(|it| it.level >= PACKED_LOG.level()),
            };
            if is_due && !is_packed(&self.bucket, first).await? { high = middle } else { low = middle + 1 }
        }
        Ok(Sequence(low * STRETCH + 1))
    }

    async fn get_promise(&self, member: &Member, kept: Sequence) -> Option<()> {
        let (address, request) = (member.peer_address.as_str().into(), Request::Promise { kept }.encode());
        let reply =
            timeout(PROMISE_PATIENCE, self.network.call(&address, Service::Log, request.into())).await;
        // A later run may answer at its address.
        (Reply::decode(&reply.ok()?.ok()?).ok()? == Reply::Promised { member: member.incarnation })
            .then_some(())
    }

    async fn pack(&self, catalog: &Catalog, first: Sequence, may_free: bool) -> Result<(), LogError> {
        let read = |sequence| async move {
            let missing = || Halt::Damaged(format!("{} is missing", entry_key(sequence)));
            match self.chain.copy_of(sequence) {
                Some(entry) => Ok::<_, LogError>(entry),
                None => Ok(read_entry(&self.bucket, sequence).await?.ok_or_else(missing)?),
            }
        };
        if is_packed(&self.bucket, first).await? {
            return Ok(());
        }
        let reads = stream::iter(stretch_of(first).map(Sequence)).map(read).buffered(READS_AT_ONCE);
        let mut bytes = 0;
        let fits = |entry: &Entry| {
            bytes += entry.object.len();
            std::future::ready(Ok(bytes <= MAX_PACK_BYTES))
        };
        let entries: Result<Vec<_>, _> = reads.try_take_while(fits).try_collect().await;
        // After the reads: a rival may have freed these keys, and a stalled node filled one again.
        if bytes > MAX_PACK_BYTES || is_packed(&self.bucket, first).await? {
            return Ok(());
        }
        let entries = entries?;
        // A search that met damage may have stopped before the raise, where no key may be freed.
        if entries[0].level < PACKED_LOG.level() {
            return Ok(());
        }
        if let Some(pair) = entries.windows(2).find(|pair| pair[1].previous != pair[0].hash()) {
            return Err(ReplayError::Forked(pair[1].sequence).into());
        }
        let seal = Seal { magic: MAGIC, level: PACKED_LOG.level(), cluster: catalog.cluster() };
        let pack =
            Bytes::from(seal.wrap(|out| entries.iter().for_each(|entry| out.put_bytes(&entry.object))));
        // Any rival puts the same bytes.
        self.bucket.put(&history_key(first), pack).await?;
        self.env.metrics().counter("catalog_packs", "Stretches of old entries that this node packed").inc();
        // Entry 1 names the cluster, and a raise stops the binaries that cannot read packs.
        let raises = |entry: &Entry| Records::new(&entry.records).flatten().any(|record| record.id == RAISE);
        let freed = entries.iter().filter(|entry| may_free && entry.sequence.0 > 1 && !raises(entry));
        Ok(self.bucket.delete_all(&freed.map(|entry| entry_key(entry.sequence)).collect::<Vec<_>>()).await?)
    }
}
