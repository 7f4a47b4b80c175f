//! Checking a new backup against what a cluster would need of it, before it replaces the last one. A bucket that has
//! lost an object must not take the backup's copy with it, so a copy goes only once it is known not to be needed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use windlass_base::{ClusterId, Incarnation, Level};
use windlass_blob::s3::CATALOG;
use windlass_blob::{Bucket, OUTDATED};

use crate::index::{Entry, Index};
use crate::look::{ASSETS, WAL};
use crate::place::Files;
use crate::source::{Listing, Source};
use crate::take::{CATALOG_LOG, Run};
use crate::{Backup, OBJECTS, read_copy};

type Later<T> = LocalBoxFuture<'static, Result<T>>;
type Faults = BTreeMap<String, String>;
type Pinned = Option<Box<dyn crate::Pin>>;
/// A cluster, and the latest run of any node that it expects back. `None` if there is none, or nothing tells.
type LastRun = Option<(ClusterId, Incarnation)>;

/// An index has a gap of this name if its catalog does not pass a check.
pub(crate) const WHOLE_CATALOG: &str = "catalog";
const CHECKPOINT_ROOT: &str = "catalog/checkpoint/root";

/// What only the database can tell about its objects.
#[derive(Clone, Copy)]
pub struct Contents {
    /// The cluster in a bucket. It fails if there is none, or if its history does not go on from the last backup's.
    pub cluster_after: fn(Option<Backup>, Bucket) -> Later<ClusterId>,
    /// Why the last backup has rows that a bucket lacks, though that looks sound without them.
    pub fault_shown_by: fn(Backup, Bucket) -> Later<Option<String>>,
    /// Whether an entry of the catalog's log is as true of the manifests and the WAL from before it as of later ones.
    pub stands_alone: fn(Bytes) -> bool,
    /// Pins a bucket, unless its level is too low.
    pub pin: fn(Bucket) -> Later<Pinned>,
    /// Closes a bucket to nodes unless one runs on it.
    pub close_if_still: fn(Bucket, ClusterId) -> Later<crate::OldBucket>,
    pub is_segment: fn(&str) -> bool,
    /// The folders of the databases that a bucket's catalog has dropped for good.
    pub dropped_folders: fn(Bucket) -> Later<BTreeSet<String>>,
    /// For the key of a marker, that of the segment which its database has replaced.
    pub marked_segment: fn(&str) -> Option<String>,
    /// What an object's own checksums say against it.
    pub fault_in: fn(ClusterId, &str, &Bytes) -> Option<String>,
    /// Those of a bucket's manifests that are old copies, each with what shows it.
    pub old_manifests: fn(Bucket, Vec<String>) -> Later<Faults>,
    /// Which objects of the WAL lie outside the cut at a backup's last entry.
    pub cut_of: fn(Backup) -> Later<Box<crate::IsLater>>,
    pub needs: fn(Backup, Beside) -> Later<Needs>,
    /// The cluster, and the level of its pairing. It fails if that cluster can have no segment store.
    pub pairing_of: fn(Backup) -> Later<(ClusterId, Level)>,
    pub last_run: fn(Backup) -> Later<LastRun>,
    /// The time by which the rows of the cluster expire, in nanoseconds, if it has recorded one.
    pub time_passed: fn(Bucket, ClusterId) -> Later<Option<i64>>,
    /// Gives a bucket the landmarks of a backup, for the restore of this name.
    pub mark_ends: fn(Backup, Bucket, String) -> Later<()>,
}

/// What the check of a backup also goes by.
#[derive(Default)]
pub struct Beside {
    /// Objects of the bucket that say how far that had come before the copy.
    pub landmarks: BTreeMap<String, Bytes>,
    /// For an outline, the bucket that has the objects which are only listed.
    pub lender: Option<Bucket>,
}

/// What a cluster would need of a backup.
#[derive(Default)]
pub struct Needs {
    /// Of manifests, segments and WAL objects.
    pub keys: BTreeSet<String>,
    /// The objects that it would not find, or not be able to use, each with what is wrong.
    pub faults: BTreeMap<String, String>,
    pub catalog_fault: Option<String>,
    /// The folders in which more may be needed than `keys` says.
    pub unknown: BTreeSet<String>,
    /// Those of them in which that goes for replaced segments too, since a restored database may list them.
    pub lent: BTreeSet<String>,
    pub has_members: bool,
}

/// A new backup that has been checked.
pub(crate) struct Candidate {
    pub index: Index,
    /// Why each of its gaps is one.
    pub gaps: BTreeMap<String, String>,
    pub has_members: bool,
}

pub(crate) fn is_manifest(key: &str) -> bool {
    key.ends_with("/manifest")
}

/// Whether an earlier copy of an object of the catalog is as good as a new one.
fn lasts_in_catalog(key: &str) -> bool {
    key.starts_with(CATALOG) && key != CHECKPOINT_ROOT
}

impl Run {
    /// Fills what `index` lacks from the copies that are held, and records the rest as gaps.
    pub(crate) async fn complete(&mut self, source: &Source, mut index: Index) -> Result<Candidate> {
        self.refuse_old_manifests(source, &mut index).await?;
        // A page of a table without time is like a segment: it never changes, and its key has a random part.
        let contents = self.contents;
        let is_segment = |key: &str| (contents.is_segment)(key) || key.starts_with(ASSETS);
        let holds_rows = |key: &str| is_segment(key) || key.starts_with(WAL);
        for (key, entry) in
            index.0.iter_mut().filter(|(key, it)| it.is_none() && (holds_rows(key) || lasts_in_catalog(key)))
        {
            *entry = self.held.get(key);
        }
        // A WAL object that only an unfinished run has copied may be of a history that was then abandoned.
        let is_spare = |key: &str| is_segment(key) || key.starts_with(WAL) && self.last.get(key).is_some();
        // The check of the catalog misses an entry before the last, unless a pack holds it too.
        let is_copied = |key: &str| index.get(key).is_some_and(|it| !it.is_damaged);
        let last_entry = index.0.keys().rfind(|key| key.starts_with(CATALOG_LOG) && is_copied(key));
        let may_be_packed =
            |key: &String| key.starts_with(CATALOG_LOG) && !is_copied(key) && Some(key) < last_entry;
        let is_doubtful = |key: &&String| holds_rows(key) || is_manifest(key) || may_be_packed(key);
        let mut doubtful: BTreeSet<String> = self.failures.keys().filter(is_doubtful).cloned().collect();
        for (key, entry) in self.held.0.iter().filter(|(key, _)| is_spare(key)) {
            if !index.0.contains_key(key) {
                index.0.insert(key.clone(), *entry);
                doubtful.insert(key.clone());
            }
        }
        let mut needs = self.needs(&index).await?;
        if needs.catalog_fault.is_some() {
            for (key, entry) in self.last.0.iter().filter(|(key, _)| lasts_in_catalog(key)) {
                if index.get(key).map(|it| it.sum) != entry.map(|it| it.sum)
                    && self.is_intact(&self.last, key).await?
                {
                    index.0.insert(key.clone(), *entry);
                }
            }
            needs = self.needs(&index).await?;
        }
        // A restored database lists segments that their own has replaced, or has been dropped with. A volume among those may list more.
        let mut aside = source.set_aside();
        loop {
            let may_be_lent =
                |key: &String| needs.keys.contains(key) || needs.lent.iter().any(|it| key.starts_with(it));
            let lent = Listing::from_iter(aside.extract_if(.., |key, _| may_be_lent(key)));
            self.copy(source, &lent).await?;
            let mut added = Vec::from_iter(lent.into_keys());
            // An earlier date may have one that the bucket has lost.
            for key in needs.faults.keys().filter(|key| is_segment(key)) {
                if self.held.get(key).is_none() && self.is_intact(&self.dated, key).await? {
                    self.held.0.insert(key.clone(), self.dated.get(key));
                    added.push(key.clone());
                }
            }
            if added.is_empty() {
                break;
            }
            let lines = added.into_iter().map(|key| (self.held.get(&key), key));
            let is_due = |(entry, key): &(Option<Entry>, String)| {
                entry.is_some_and(|it| !it.is_damaged) || needs.keys.contains(key)
            };
            index.0.extend(lines.filter(is_due).map(|(entry, key)| (key, entry)));
            needs = self.needs(&index).await?;
        }
        let Needs { keys, mut faults, catalog_fault, unknown, lent: _, has_members } = needs;
        let may_be_needed =
            |key: &String| keys.contains(key) || unknown.iter().any(|folder| key.starts_with(folder));
        index.0.retain(|key, _| !doubtful.contains(key) || may_be_needed(key));
        // Of these the bucket has no copy, so nothing else would notice that the backup's has rotted.
        for key in doubtful.iter().filter(|key| keys.contains(*key) && !self.listed.contains(*key)) {
            if !self.is_intact(&index, key).await? {
                faults
                    .entry(key.clone())
                    .or_insert(format!("{key} is missing, and the backup's copy is damaged"));
            }
        }

        faults.extend(catalog_fault.map(|why| (WHOLE_CATALOG.into(), format!("the catalog: {why}"))));
        for key in faults.keys() {
            let entry = index.0.entry(key.clone()).or_default();
            *entry = entry.map(|it| Entry { is_damaged: true, ..it });
        }
        let why = |key: &String| self.failures.get(key).or(faults.get(key)).cloned();
        let gaps = index.gaps().map(|key| (key.clone(), why(key).unwrap_or(format!("{key} is damaged"))));
        Ok(Candidate { gaps: gaps.collect(), index, has_members })
    }

    /// Makes a gap of each manifest that is an old copy, which may well be the one that the last backup has.
    async fn refuse_old_manifests(&mut self, source: &Source, index: &mut Index) -> Result<()> {
        let keys = index.0.keys().filter(|key| is_manifest(key) && !self.failures.contains_key(*key));
        let keys = keys.cloned().collect();
        for (key, why) in (self.contents.old_manifests)(source.main_bucket().clone(), keys).await? {
            index.0.insert(key.clone(), None);
            self.failures.insert(key, why);
        }
        Ok(())
    }

    /// Keeps the last copy of each manifest that is lost. A restore must not take it for the newest, but a repair learns
    /// from it which segments there were.
    pub(crate) async fn keep_outdated(&self, index: &mut Index) -> Result<()> {
        for key in Vec::from_iter(index.gaps().filter(|key| is_manifest(key)).cloned()) {
            let kept = format!("{OUTDATED}{key}");
            if let Some(entry) = self.last.get(&kept) {
                index.0.insert(kept, Some(entry));
            } else if self.is_intact(&self.last, &key).await? {
                let body = self.view(&self.last).read(&key).await?;
                self.files.write(&format!("{OBJECTS}{kept}"), body).await?;
                index.0.insert(kept, self.last.get(&key));
            }
        }
        Ok(())
    }

    async fn needs(&self, index: &Index) -> Result<Needs> {
        (self.contents.needs)(
            self.view(index),
            Beside { landmarks: self.landmarks.clone(), lender: self.lender.clone() },
        )
        .await
    }

    pub(crate) fn view(&self, index: &Index) -> Backup {
        Backup { files: self.files.clone(), index: index.clone() }
    }

    async fn is_intact(&self, index: &Index, key: &str) -> Result<bool> {
        self.contents.is_intact(self.cluster, &self.files, key, index.get(key)).await
    }
}

impl Contents {
    /// Whether the copy that `entry` describes is in place, and passes its own checksums.
    pub(crate) async fn is_intact(
        &self,
        cluster: ClusterId,
        files: &Files,
        key: &str,
        entry: Option<Entry>,
    ) -> Result<bool> {
        let Some(entry) = entry.filter(|it| !it.is_damaged) else { return Ok(false) };
        Ok(read_copy(files, key, entry)
            .await?
            .is_ok_and(|body| (self.fault_in)(cluster, key, &body).is_none()))
    }
}
