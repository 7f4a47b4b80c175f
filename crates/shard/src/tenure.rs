//! One shard under one epoch on its owner: a [`View`] of it, and the right to change its manifest.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{Epoch, ShardId, insist};
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::Shard;
use windlass_catalog::records::LASTING_MARKER;
use windlass_files::erase::erasures;
use windlass_files::layout::manifest_key;
use windlass_files::manifests::Stored;
use windlass_files::{Error, Fenced};
use windlass_manifest::{Edit, Manifest, Part, Rank};
use windlass_segment::{Built, Engine, Haste, Keep};

use crate::owner::Owner;
use crate::sweep::{self, Unswept};
use crate::view::{Contents, Phase, View};

/// A bucket repeats a put that a full store refuses for as long as any other.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(2);
/// How long a step of upkeep tries to store one segment.
const STEP_PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Tenure {
    pub view: Arc<View>,
    pub began: Instant,
    /// The manifest as last written. Held across each change, so that only a rival can make one fail.
    manifest: tokio::sync::Mutex<Option<Stored>>,
    /// Held for the whole of a flush.
    pub flushing: tokio::sync::Mutex<()>,
    pub unswept: Unswept,
    /// The grafts that it has carried out.
    pub grafted: parking_lot::Mutex<Vec<u64>>,
    /// It has replayed what its predecessor left, and what came meanwhile.
    pub is_level: AtomicBool,
    /// Its latest flush is for a planned move.
    pub leaving: AtomicBool,
    /// Asked for while a move waits for its flushes.
    pub haste: Haste,
    /// The bytes of segments that flushes have written.
    pub flushed_bytes: AtomicU64,
}

impl Deref for Tenure {
    type Target = View;

    fn deref(&self) -> &View {
        &self.view
    }
}

impl Tenure {
    pub fn new(owner: &Owner, shard: Arc<Shard>) -> Self {
        Self {
            unswept: Unswept::new(&shard),
            view: Arc::new(View::new(&owner.env, shard, owner.unflushed.clone())),
            began: Instant::now(),
            manifest: Default::default(),
            flushing: Default::default(),
            grafted: Default::default(),
            is_level: AtomicBool::new(false),
            leaving: AtomicBool::new(false),
            haste: Haste::default(),
            flushed_bytes: AtomicU64::new(0),
        }
    }

    pub fn id(&self) -> (ShardId, Epoch) {
        (self.shard.id, self.shard.epoch)
    }

    pub async fn claimed(&self, owner: &Owner, stored: Stored) {
        self.start_from(owner, &stored.manifest);
        *self.manifest.lock().await = Some(stored);
        self.advance(Phase::Claimed);
    }

    /// Whether a flood has just begun, and nothing older is unflushed. A flush would then hardly keep up with it, so a
    /// split that waited for one would leave its pieces more to replay and not less.
    pub fn is_flooded(&self) -> bool {
        const JUST: Duration = Duration::from_secs(2);
        let contents = self.contents.lock();
        contents.meter.flooded.is_some_and(|since| since.elapsed() < JUST)
            && contents.buffers().all(|buffer| buffer.began.elapsed() < JUST)
    }

    /// The memory that the next flush would free.
    pub fn live_bytes(&self) -> usize {
        self.contents.lock().unfrozen().map_or(0, |buffer| buffer.memory.bytes())
    }

    /// What a successor would have to replay of that.
    pub fn live_row_bytes(&self) -> usize {
        self.contents.lock().unfrozen().map_or(0, |buffer| buffer.memtable.row_bytes())
    }

    /// The engine for a flush or a compaction, and what it keeps: this shard's range, less the tables that
    /// were dropped. Call this once the input is chosen, so that the catalog is at least as new.
    pub fn rewriter(&self, owner: &Owner) -> (Engine, Keep) {
        let (now, catalog, shard) = (owner.clock.for_destroying(), owner.log.current(), self.shard.clone());
        let engine = owner
            .engine
            .erasing(erasures(&catalog, shard.database, now))
            .writing(crate::compact::format(&catalog));
        let keep =
            move |table| shard.places(table).filter(|_| !catalog.is_table_dropped(shard.database, table));
        (engine, Arc::new(keep))
    }

    /// The rank of the next flush's segments.
    pub fn next_rank(&self) -> Rank {
        self.segments()
            .iter()
            .map(|segment| segment.part.rank)
            .fold(Rank::NONE, Rank::max)
            .next(self.shard.epoch)
    }

    /// Puts a segment in the store and the cache. It is garbage until a manifest lists it.
    pub async fn store(&self, owner: &Owner, built: Built, rank: Rank) -> Part {
        self.store_until(owner, &owner.bucket, built, rank, |_| false).await.0
    }

    /// The same for a step of [`crate::upkeep`]. It does not wait for room, which takes another step to make, and gives up on
    /// any other fault in time, since it holds a part of its node's budget.
    pub async fn store_if_room(&self, owner: &Owner, built: Built, rank: Rank) -> Result<Part, Error> {
        let hasty = owner.bucket.with_patience(WAIT_FOR_ROOM);
        let deadline = Instant::now() + STEP_PATIENCE;
        let ends = |error: &StoreError| error.is_full() || Instant::now() >= deadline;
        let (part, refusal) = self.store_until(owner, &hasty, built, rank, ends).await;
        let Some(refusal) = refusal else { return Ok(part) };
        sweep::discard(owner, self.shard.database, &[part]);
        Err(refusal.into())
    }

    /// Also returns the error that `ends` the attempts, if one came.
    async fn store_until(
        &self,
        owner: &Owner,
        bucket: &Bucket,
        built: Built,
        rank: Rank,
        ends: impl Fn(&StoreError) -> bool,
    ) -> (Part, Option<StoreError>) {
        let Built { bytes, summary } = built.clone();
        let part = Part::new(self.shard.id, self.shard.epoch, rank, summary);
        let key = part.file().key(self.shard.database);
        let put = || async {
            match crate::tiers::put(owner, bucket, self, &key, bytes.clone()).await {
                Err(error) if ends(&error) => Ok(Some(error)),
                put => put.map(|()| None),
            }
        };
        let (error, ..) = futures::join!(
            insist(&self.env, "store a segment", put),
            owner.cache.insert(&key, 0, bytes.clone()),
            crate::cache::warm::written(owner, self, built)
        );
        (part, error)
    }

    /// Changes the manifest, and then what queries see, together with whatever `also` does. Returns false, having
    /// done neither, if a repair has removed a part that the edit names.
    pub async fn commit(
        &self,
        owner: &Owner,
        edit: Edit,
        also: impl FnOnce(&mut Contents),
    ) -> Result<bool, Fenced> {
        let mut held = self.manifest.lock().await;
        let stored = held.as_mut().expect("only a claimed manifest is changed");
        let before = stored.manifest.contents();
        loop {
            let mut next = stored.manifest.clone();
            // A repair may have put back a manifest of the first form.
            next.set_range(&self.shard);
            if next.apply(&edit).is_err() {
                // A repair may have replaced the manifest from which the edit was planned.
                self.contents.lock().show(owner, &self.shard, &stored.manifest);
                return Ok(false);
            }
            if next == stored.manifest {
                break;
            }
            Box::pin(crate::keep::version(owner, self, &stored.manifest, &edit)).await?;
            let write = || owner.manifests(self.shard.database).write(Some(&stored.version), next.clone());
            match insist(&self.env, "write a manifest", write).await {
                Some(written) => break *stored = written,
                None => self.read_again(owner, stored).await?,
            }
        }
        {
            let mut contents = self.contents.lock();
            contents.show(owner, &self.shard, &stored.manifest);
            also(&mut contents);
        }
        // The catalog notes the flushes.
        let is_flush = matches!(edit, Edit::Flush { .. } | Edit::Replayed { .. });
        if !is_flush && stored.manifest.contents() != before {
            let manifest = stored.manifest.clone();
            drop(held);
            Box::pin(crate::landmark::put(owner, self, &manifest)).await;
        }
        Ok(true)
    }

    pub async fn manifest(&self) -> Manifest {
        self.manifest.lock().await.as_ref().expect("only a claimed manifest is read").manifest.clone()
    }

    /// Below the level of landmarks, keeps the manifest as a version, by which an old copy from before it is known.
    pub async fn keep_version(&self, owner: &Owner) -> Result<(), Fenced> {
        if owner.log.current().level() >= LASTING_MARKER.level() {
            return Ok(());
        }
        let stored = self.manifest.lock().await;
        let stored = stored.as_ref().expect("only a claimed manifest is kept");
        Box::pin(crate::keep::version(owner, self, &stored.manifest, &Edit::Touch)).await
    }

    /// Waits until scans see every change of the manifest that the store had at the call.
    pub async fn shows_last_change(&self) {
        drop(self.manifest.lock().await);
    }

    /// Takes up what a repair has done to the manifest, and restores it if it was lost.
    pub async fn reload(&self, owner: &Owner) -> Result<(), Fenced> {
        // Flushes need not wait for this read.
        let found = owner.manifests(self.shard.database).read(self.shard.id).await.ok().flatten();
        let mut stored = self.manifest.lock().await;
        let is_other = |known: &&mut Stored| found.is_none_or(|found| found.version != known.version);
        let Some(stored) = stored.as_mut().filter(is_other) else { return Ok(()) };
        self.read_again(owner, stored).await?;
        self.contents.lock().show(owner, &self.shard, &stored.manifest);
        Box::pin(crate::landmark::put(owner, self, &stored.manifest)).await;
        Ok(())
    }

    /// The other shards whose objects it needs, or has yet to delete. `None` while its manifest is being changed.
    pub fn inherits_from(&self) -> Option<Vec<ShardId>> {
        let mut others = self.manifest.try_lock().ok()?.as_ref()?.manifest.inherits_from();
        others.extend(self.unswept.all());
        others.sort_unstable();
        others.dedup();
        Some(others)
    }

    async fn read_again(&self, owner: &Owner, stored: &mut Stored) -> Result<(), Fenced> {
        let (key, id) = (manifest_key(self.shard.database, self.shard.id), self.shard.id);
        loop {
            let object = insist(&self.env, "read a manifest", || owner.bucket.get(&key)).await;
            let decode = |body| Manifest::decode(owner.cluster, id, body).ok();
            if let Some(object) = &object
                && let Some(manifest) = decode(&object.body)
            {
                if manifest.sealed || manifest.claimed > Some(self.shard.epoch) {
                    self.end();
                    return Err(Fenced);
                }
                if manifest.counter >= stored.manifest.counter && manifest.claimed == Some(self.shard.epoch) {
                    *stored = Stored { manifest, version: object.version.clone() };
                    return Ok(());
                }
            }
            // It is lost, damaged or an old copy. Nobody else has changed it if the tenure still lasts.
            owner.confirm(self).await?;
            tracing::error!(key, "a manifest was lost or damaged, and is written again from memory");
            let base = object.map(|object| object.version);
            let write = || owner.manifests(self.shard.database).write(base.as_ref(), stored.manifest.clone());
            if let Some(written) = insist(&self.env, "write a manifest", write).await {
                *stored = written;
                return Ok(());
            }
        }
    }
}
