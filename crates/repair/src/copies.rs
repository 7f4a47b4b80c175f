//! What a repair may take from a backup.

mod cut_off;
mod holes;
mod reels;

use std::collections::BTreeSet;

use bytes::Bytes;
use tokio::sync::OnceCell;
use windlass_base::{Env, Sequence, ShardId};
use windlass_blob::{Bucket, Created, OUTDATED, UNCHECKED};
use windlass_catalog::{Catalog, Entry, LOWEST_LEVEL, SUPPORTED_LEVEL, Shard};
use windlass_files::Error;
use windlass_files::layout::{manifest_key, parse_wal_key, wal_directory};
use windlass_files::volume::Volumes;
use windlass_files::wal::format::Identity;
use windlass_log::stored::{BASE_KEY, DIRECTORY, PACK_DIRECTORY, ROOT_KEY, entry_key};
use windlass_log::{Halt, LogError};
use windlass_manifest::{FileId, Inheritance, Manifest, Part, Rank};
use windlass_stream::slot::{Head, SlotId};

use super::census::Census;
use super::history::{self, Kinship, sequence_in, vouches_for};
use super::rebuild::find_logs;
use super::unflushed::Replays;
use super::{Finding, Object, Unfinished, logs, segments, slots};

pub(super) struct Copies<'a> {
    backup: &'a Bucket,
    kinship: Kinship,
    /// The backup's last entry.
    newest: Option<Entry>,
    catalog: OnceCell<Option<Catalog>>,
    pub replays: Replays,
}

impl<'a> Copies<'a> {
    pub async fn open(bucket: &Bucket, backup: &'a Bucket) -> Result<Self, Unfinished> {
        let newest = history::newest(backup).await?;
        if let Some(level) = newest.as_ref().map(|entry| entry.level).filter(|level| *level > SUPPORTED_LEVEL)
        {
            return Err(Unfinished(format!(
                "the backup is at feature level {level}, and this binary supports {SUPPORTED_LEVEL}; run a newer release"
            )));
        }
        match history::kinship(bucket, backup).await? {
            Kinship::Stranger => Err(Unfinished(
                "the backup is of another cluster: it shares no entry or checkpoint with the bucket".into(),
            )),
            kinship => {
                Ok(Self { backup, kinship, newest, catalog: OnceCell::new(), replays: Replays::default() })
            }
        }
    }

    /// For a bucket that has nothing but these slots.
    pub fn of_slots_alone(backup: &'a Bucket, slots: Vec<SlotId>) -> Self {
        let replays = Replays::of_slots_alone(slots);
        Self { backup, kinship: Kinship::Continues, newest: None, catalog: None.into(), replays }
    }

    /// The backup's own catalog, unless that is damaged.
    pub async fn catalog(&self, env: &Env) -> Result<Option<&Catalog>, Error> {
        let read = async || match Census::take(env, self.backup).await {
            Err(Error::Log(LogError::Halted(_))) => Ok(None),
            then => then.map(|it| Some(it.catalog)),
        };
        Ok(self.catalog.get_or_try_init(read).await?.as_ref())
    }

    pub fn bucket(&self) -> &Bucket {
        self.backup
    }

    pub async fn get(&self, key: &str) -> Result<Option<Bytes>, Error> {
        Ok(self.backup.get(key).await?.map(|object| object.body))
    }

    /// The backup's copy, even if that is damaged.
    pub async fn remains(&self, key: &str) -> Result<Option<Bytes>, Error> {
        match self.get(key).await? {
            None => self.get(&format!("{UNCHECKED}{key}")).await,
            intact => Ok(intact),
        }
    }

    pub async fn has(&self, key: &str) -> Result<bool, Error> {
        Ok(self.backup.get_range(key, 0..1).await?.is_some())
    }

    /// A copy that is intact, and is the very object that the bucket had.
    pub async fn of(&self, census: &Census, finding: &Finding) -> Result<Option<Bytes>, Error> {
        let (key, cluster) = (&finding.damage.key, census.catalog.cluster());
        let Some(copy) = self.get(key).await? else { return Ok(None) };
        let is_right = match &finding.object {
            // Its key has a random part.
            Object::Segment(_, part) => segments::fault_of(census, part, copy.clone()).await.is_none(),
            Object::Wal(id) => {
                logs::is_sound(*id, &copy) && self.shares(census, logs::stamp(*id, &copy)).await?
            }
            Object::Slot(id) => match slots::read(cluster, *id, &copy).and(Head::decode(cluster, *id, &copy))
            {
                Ok(head) => self.shares(census, head.own.stamp).await?,
                Err(_) => false,
            },
            // That of a shard which was split or merged never changes again.
            Object::Manifest(heir) => census.catalog.shard(*heir).is_some_and(|heir| {
                let mut parents =
                    heir.ancestors.iter().filter(|&&id| manifest_key(heir.database, id) == *key);
                self.kinship != Kinship::Forked
                    && parents.any(|&id| Manifest::decode(cluster, id, &copy).is_ok_and(|it| it.sealed))
            }),
            Object::Ancestor(id) => {
                // A lowering has replaced one that needs a higher level.
                let level = census.catalog.committed_level();
                self.kinship != Kinship::Forked
                    && Manifest::decode(cluster, *id, &copy)
                        .is_ok_and(|it| it.sealed && it.form_level() <= level.max(LOWEST_LEVEL))
            }
            Object::Seal => false,
            // Its key has a random part, and it names that key.
            Object::Asset | Object::Kept(_) => super::fault_in(cluster, key, &copy).is_none(),
        };
        Ok(is_right.then_some(copy))
    }

    /// Puts back the slots that the backup has past the end of each stream, and returns their keys. The bucket alone
    /// does not show that they are lost.
    pub async fn mend_stream_ends(&self, census: &Census) -> Result<Vec<String>, Error> {
        let (cluster, mut mended) = (census.catalog.cluster(), Vec::new());
        for stream in census.catalog.streams().filter(|_| self.is_of_same_history() && !census.is_behind) {
            for slot in slots::known_end(census, stream).await?.. {
                let id = SlotId::of(stream, slot);
                let Some(copy) = self.get(&id.key()).await? else { break };
                let Ok(head) = slots::read(cluster, id, &copy).and(Head::decode(cluster, id, &copy)) else {
                    break;
                };
                if !self.has_same_entry(census, head.own.stamp).await? {
                    break;
                }
                // A seal that has taken the key stays, and `cut_off` sees to the rows.
                if !matches!(census.bucket.create(&id.key(), copy).await?, Created::Won(_)) {
                    break;
                }
                mended.push(id.key());
            }
        }
        Ok(mended)
    }

    /// The same for the WALs of owners, whose last objects may also never have been put. One is lost if the backup has it, with
    /// a batch that a shard has yet to replay.
    pub async fn mend_wal_ends(&self, census: &Census) -> Result<Vec<String>, Error> {
        let (cluster, mut mended) = (census.catalog.cluster(), Vec::new());
        if !self.is_of_same_history() || census.is_behind {
            return Ok(mended);
        }
        for (incarnation, readers) in logs::by_wal(census) {
            for listed in self.backup.list(&wal_directory(incarnation), None).await? {
                if let Some((_, slot)) = parse_wal_key(&listed.key)
                    && let Some(copy) = self.get(&listed.key).await?
                    && let id = (Identity { cluster, incarnation, slot })
                    && logs::is_awaited(&readers, id, &copy)
                    && census.bucket.get_range(&listed.key, 0..1).await?.is_none()
                    && self.has_same_entry(census, logs::stamp(id, &copy)).await?
                    && let Created::Won(_) = census.bucket.create(&listed.key, copy).await?
                {
                    mended.push(listed.key);
                }
            }
        }
        Ok(mended)
    }

    /// The backup may be ahead of a restored bucket, or hold rows of an entry that has been given up.
    async fn has_same_entry(&self, census: &Census, stamp: Sequence) -> Result<bool, Error> {
        let (own, copied) = (history::entry(&census.bucket, stamp), history::entry(self.backup, stamp));
        Ok(own.await?.zip(copied.await?).is_some_and(|(own, copied)| own.hash() == copied.hash()))
    }

    /// Whether what the backup has of the time of entry `stamp` is of the bucket's history.
    async fn shares(&self, census: &Census, stamp: Sequence) -> Result<bool, Error> {
        Ok(self.kinship != Kinship::Forked
            || vouches_for(&census.bucket, self.backup, stamp).await? == Some(true))
    }

    async fn manifest(&self, census: &Census, key: &str, of: ShardId) -> Result<Option<Manifest>, Error> {
        Ok(self.get(key).await?.and_then(|copy| Manifest::decode(census.catalog.cluster(), of, &copy).ok()))
    }

    /// Whether the backup's manifest of a shard is older than the one that the catalog has noted.
    pub async fn is_before_note(&self, census: &Census, shard: &Shard) -> Result<bool, Error> {
        let copy = self.manifest(census, &manifest_key(shard.database, shard.id), shard.id).await?;
        Ok(copy.is_some_and(|copy| copy.is_outdated(&census.catalog, shard.database)))
    }

    /// What a shard, or those that it comes from, consisted of at the time of the backup.
    pub async fn contents_of(&self, census: &Census, shard: &Shard) -> Result<Option<Manifest>, Error> {
        let mut inheritance = Inheritance::new(shard.id, &shard.order, shard.range);
        for &id in [shard.id].iter().chain(shard.ancestors.iter().rev()) {
            let key = manifest_key(shard.database, id);
            for key in [key.clone(), format!("{OUTDATED}{key}")] {
                let copy = self.manifest(census, &key, id).await?;
                // One that was claimed after the histories parted may list rows that this one never had.
                if let Some(copy) = copy.filter(|_| !inheritance.is_complete())
                    && self.shares(census, Sequence(copy.claimed.unwrap_or_default().0)).await?
                {
                    inheritance.offer(&copy);
                }
            }
        }
        Ok(inheritance.finish())
    }

    /// The segments of that, in order.
    pub async fn parts_of(&self, census: &Census, shard: &Shard) -> Result<Vec<Part>, Error> {
        let parts = self.contents_of(census, shard).await?.map(|it| it.parts).unwrap_or_default();
        let in_backup = Volumes { bucket: self.backup, ..census.volumes(shard.database) };
        census.volumes(shard.database).flatten(in_backup.flatten(parts).await?).await
    }

    /// Whether the segments that the backup has and the bucket lacks are rows of the bucket's history.
    pub fn is_of_same_history(&self) -> bool {
        self.kinship != Kinship::Forked
    }

    /// Whether the backup has a log, and the bucket's is that or goes on from it.
    pub fn is_continued(&self) -> bool {
        self.kinship == Kinship::Continues && self.newest.is_some()
    }

    /// The backup's copy of a shard's manifest, unless anything shows that the shard may have changed since.
    pub async fn current_manifest(&self, census: &Census, shard: &Shard) -> Result<Option<Manifest>, Error> {
        let mut copy = self.manifest(census, &manifest_key(shard.database, shard.id), shard.id).await?;
        copy.iter_mut().for_each(|copy| copy.pass_empty_flushes(&census.catalog, shard.database));
        let copy = copy.filter(|copy| !copy.is_outdated(&census.catalog, shard.database));
        let landmark = census.manifests(shard.database).landmark(shard.id, &census.catalog).await?;
        let copy = copy.filter(|copy| !landmark.is_some_and(|it| it.outdates(copy)));
        // Put back, a first one would be the very copy that its later versions show to be old.
        if copy.as_ref().is_some_and(|it| it.counter == 1)
            && census.files().past().versions(shard.database, shard.id).await?.iter().any(|it| it.0 > 1)
        {
            return Ok(None);
        }
        let newest = self.newest.as_ref().filter(|_| self.kinship == Kinship::Continues);
        let Some(((copy, newest), database)) = copy.zip(newest).zip(census.catalog.database(shard.database))
        else {
            return Ok(None);
        };
        // A deletion may have been carried out and retired, or raw rows handed over to a rollup.
        let is_erased =
            |table| database.rules(table).invalidated.max(database.sealed_at(table)) > newest.sequence;
        let tables = census.tables_of(shard.database);
        if tables.is_none_or(|tables| tables.iter().any(|table| is_erased(table.id))) {
            return Ok(None);
        }
        if find_logs(census, &[shard.id]).await?.iter().any(|log| Some(log.epoch) > copy.claimed) {
            return Ok(None);
        }
        let (mut listed, mut stored) = (BTreeSet::new(), BTreeSet::new());
        let in_backup = Volumes { bucket: self.backup, ..census.volumes(shard.database) };
        in_backup
            .walk(copy.parts.clone(), &mut |part, _| {
                listed.extend(part.may_reach(&shard.region()).then(|| part.file()))
            })
            .await?;
        for &writer in shard.ancestors.iter().chain([&shard.id]) {
            let objects = census.stored_by(shard.database, writer).await?;
            stored.extend(objects.iter().filter_map(|it| FileId::parse(&it.key)));
        }
        for &file in &listed {
            stored.extend(census.has_lent(shard.database, file).await?.then_some(file));
        }
        let highest = listed.iter().map(|it| it.rank).max();
        for file in stored.difference(&listed).filter(|file| file.shard == shard.id) {
            // What a fenced owner or a merge had left behind, and not a flush that was under way.
            let was_garbage =
                Some(file.epoch) < copy.claimed || file.rank > Rank::NONE && Some(file.rank) <= highest;
            if !was_garbage || !self.has(&file.key(shard.database)).await? {
                return Ok(None);
            }
        }
        // Where segments are gone, later ones may be gone with them. Their rows are still in the stream only if its
        // floor has not moved, which takes an entry.
        let is_replayable = newest.sequence == census.catalog.sequence()
            && census.catalog.route(shard).is_some()
            && copy.logs.is_empty();
        Ok((is_replayable || listed.is_subset(&stored) && !listed.is_empty()).then_some(copy))
    }

    /// Puts back the catalog's entries and packs, which never change, for as long as its check fails for want of one.
    pub async fn mend_catalog(&self, env: &Env, bucket: &Bucket) -> Result<Vec<String>, Error> {
        let (mut mended, has_lost_its_end) = (Vec::new(), self.has_lost_its_end(env, bucket).await?);
        let copies: Vec<_> = self.backup.list(DIRECTORY, None).await?.into_iter().map(|it| it.key).collect();
        loop {
            let why = match windlass_log::audit(bucket).await {
                Err(LogError::Halted(Halt::Damaged(why) | Halt::WrongBucket(why))) => why,
                _ if has_lost_its_end && mended.is_empty() => String::new(),
                _ => break,
            };
            let present: BTreeSet<_> =
                bucket.list(DIRECTORY, None).await?.into_iter().map(|it| it.key).collect();
            // An entry past the end of the log may be of another history, as after a restore of an older backup.
            let is_within = |key: &str| present.last().is_some_and(|last| key < last.as_str());
            // So may a base, which is put back only if the check asks for it.
            let is_hole =
                |key: &str| key != BASE_KEY && !present.contains(key) && (has_lost_its_end || is_within(key));
            // An entry that does not continue the log may be right, and the one before it wrong.
            let precedes_fork = |key: &str| {
                sequence_in(key).is_some_and(|it| {
                    key == entry_key(it) && why.contains(&format!("entry {} does not", it.next()))
                })
            };
            let is_wanted =
                |key: &str| why.contains(&format!("{key}:")) || is_hole(key) || precedes_fork(key);
            let before = mended.len();
            // The last first, so that each vouches for the one before, and a log that is half back shows a hole.
            for key in copies.iter().rev().filter(|key| *key != ROOT_KEY && is_wanted(key)) {
                if !mended.contains(key)
                    && self.fits(bucket, key).await?
                    && let Some(copy) = self.get(key).await?
                    && self
                        .newest
                        .as_ref()
                        .is_some_and(|it| super::fault_in(it.cluster, key, &copy).is_none())
                {
                    bucket.put(key, copy).await?;
                    mended.push(key.clone());
                }
            }
            if mended.len() == before {
                break;
            }
        }
        Ok(mended)
    }

    /// Whether the bucket's own objects name an entry that lies past the end of its log.
    async fn has_lost_its_end(&self, env: &Env, bucket: &Bucket) -> Result<bool, Error> {
        if self.kinship != Kinship::Behind {
            return Ok(false);
        }
        let end = history::listed(bucket).await?.pop().unwrap_or_default();
        if history::checkpointed(bucket).await?.is_some_and(|root| root.sequence() > end) {
            return Ok(true);
        }
        let Ok(mut census) = Census::take(env, bucket).await else { return Ok(false) };
        census.heed_strays(u64::MAX).await?;
        Ok(census.named > end)
    }

    async fn fits(&self, bucket: &Bucket, key: &str) -> Result<bool, Error> {
        // The check also names a sound base, if the checkpoint is from before the lowering.
        if key == BASE_KEY
            && let Some(own) = history::based_at(bucket).await?
        {
            return Ok(history::based_at(self.backup).await? > Some(own));
        }
        let Some(first) = sequence_in(key).filter(|_| !key.starts_with(PACK_DIRECTORY)) else {
            return Ok(true);
        };
        let is_pack = key != entry_key(first);
        let vouched = vouches_for(bucket, self.backup, first).await?;
        // Of a pack, only the first entry has been asked about.
        Ok(vouched.unwrap_or(self.is_of_same_history()) && (!is_pack || self.is_of_same_history()))
    }
}
