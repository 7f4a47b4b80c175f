//! Taking a backup, or bringing one up to date. The last finished one stays whole until the next is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ClusterId;
use windlass_blob::pairing::MARK;
use windlass_blob::s3::CATALOG;
use windlass_blob::{Bucket, LANDMARKS, Listed, RESTORED_KEY, StoreError, Version, is_being_restored};
use xxhash_rust::xxh3::xxh3_128;

use crate::contents::{Candidate, WHOLE_CATALOG};
use crate::dated::{self, Terms};
use crate::fetch::{Fetched, Fetcher};
use crate::index::{Entry, Index, stamp};
use crate::look::has_all_slots;
use crate::moving::OldBucket;
use crate::place::{Files, is_full};
use crate::rest::STILL_RUNNING;
use crate::source::{Listing, Source, is_hint};
use crate::uplink::Uplink;
use crate::{
    Backup, BackupArgs, CONCURRENT_COPIES, Contents, Copied, INCOMING, INDEX, NOTE_PROGRESS_EVERY, OBJECTS,
    OLD_INDEX, PARTIAL_INDEX, SUSPECTS, describe_failures, finished_index,
};

/// A bucket with no snapshots is looked at this many times, this far apart.
pub(crate) const MAX_ROUNDS: usize = 300;
pub(crate) const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);

pub(crate) const CATALOG_LOG: &str = "catalog/log/";
const FIRST_ENTRY: &str = "catalog/log/00000000000000000001";

pub(crate) struct Run {
    pub contents: Contents,
    pub cluster: ClusterId,
    pub files: Files,
    pub uplink: Uplink,
    /// The last finished backup, or nothing.
    pub last: Index,
    /// The newest intact copy of each object that a dated backup has, and that is not meant to change.
    pub dated: Index,
    /// The best copy of each object that is in place: the newest intact one, if there is any.
    pub held: Index,
    /// The keys whose held copies are to be taken anew.
    pub suspects: BTreeSet<String>,
    /// The keys that the bucket has listed during this run, and those of them that have been read.
    pub listed: BTreeSet<String>,
    pub fetched: BTreeSet<String>,
    /// Why the bucket's objects cannot be used.
    pub failures: BTreeMap<String, String>,
    /// The bucket's, as the run began, and the mark by which they count.
    pub landmarks: BTreeMap<String, Bytes>,
    pub copied: Copied,
    /// For an [`Outline`](crate::Outline), the bucket that keeps the objects which are only listed.
    pub lender: Option<Bucket>,
}

/// Copies what the backup lacks of the bucket, while the cluster runs, and then drops what the cluster no longer
/// needs. The result holds every point that was acknowledged before it began.
pub async fn backup(args: &BackupArgs) -> Result<Copied> {
    let (files, live) = (Files::new(&args.place)?, Source::open(args).await?);
    check_place(&files, &live).await?;
    ensure!(!is_being_restored(live.main_bucket()).await?, "the bucket holds an unfinished restore");
    let _lock = files.lock()?;
    match back_up_to(&files, args, &live).await {
        // Otherwise dates and leftovers go only once a new backup has taken their place.
        Err(error) if is_full(&error) && make_room(&files, args, &live).await? => {
            back_up_to(&files, args, &live).await
        }
        outcome => outcome,
    }
}

/// Drops the dates that have expired, and the copies that neither a backup nor the next run can use. Returns whether there were any.
async fn make_room(files: &Files, args: &BackupArgs, live: &Source) -> Result<bool> {
    let last = finished_index(files).await?.map(|index| Backup { files: files.clone(), index });
    let partial = files.read(PARTIAL_INDEX).await?;
    if last.is_none() && partial.is_none() {
        return Ok(false);
    }
    let cluster = (args.contents.cluster_after)(last.clone(), live.main_bucket().clone()).await?;
    let had_expired = dated::drop_expired(files, terms(args, live, cluster).await).await?;
    let mut needed = dated::needed(files).await?;
    // To go on with these saves time, but a run that has just made room is not to fail for them.
    if !had_expired && let Some(noted) = partial.and_then(|text| Index::decode(&text).ok()) {
        needed.extend(live.list("").await?.into_keys().filter(|key| noted.get(key).is_some()));
    }
    Ok(remove_stale(files, &last.map(|it| it.index).unwrap_or_default(), &needed).await? || had_expired)
}

async fn terms(args: &BackupArgs, live: &Source, cluster: ClusterId) -> Terms {
    let passed = (args.contents.time_passed)(live.main_bucket().clone(), cluster).await;
    // Nothing expires by a time that cannot be read.
    Terms { period: args.keep, passed: passed.unwrap_or(Some(0)) }
}

/// Returns whether there were any.
async fn remove_stale(files: &Files, index: &Index, needed: &BTreeSet<String>) -> Result<bool> {
    let is_stale = |key: &String| index.get(key).is_none() && !needed.contains(key);
    let stale = files.list(OBJECTS).await?.into_keys().filter(is_stale);
    let names = Vec::from_iter(stale.map(|key| format!("{OBJECTS}{key}")));
    files.remove(names.iter().cloned()).await.map(|()| !names.is_empty())
}

async fn back_up_to(files: &Files, args: &BackupArgs, live: &Source) -> Result<Copied> {
    let mut run = Run::resume(files.clone(), args, live).await?;
    let old_bucket = run.close_if_moved(live).await?;
    let taken = run.take(args, live).await;
    let noted = run.note_progress().await;
    let Candidate { mut index, gaps, has_members } = taken?;
    noted?;

    let old_gaps: BTreeSet<&String> = run.last.gaps().collect();
    if gaps.keys().any(|key| !old_gaps.contains(key)) && !run.last.0.is_empty() && !args.accept_loss {
        bail!(
            "{}The rest is copied, but the last {}backup stays in force. Repair the bucket and run this again, \
             back up to a new place, or give --accept-loss",
            describe_failures(&gaps),
            if old_gaps.is_empty() { "whole " } else { "" }
        );
    }
    if !run.last.0.is_empty()
        && !args.accept_loss
        && let Some(why) =
            (args.contents.fault_shown_by)(run.view(&run.last), live.main_bucket().clone()).await?
    {
        bail!(
            "{why}\nOnly the last backup has its rows, and so stays in force. Run `windlass repair --backup` with it and \
             then this again, back up to a new place, or give --accept-loss"
        );
    }
    let is_rescued = |key: &&String| run.failures.contains_key(*key) || !run.listed.contains(*key);
    let (rescued, unchanged) =
        (index.0.keys().filter(is_rescued).count(), index.0.len().saturating_sub(run.copied.objects));
    run.keep_outdated(&mut index).await?;
    if old_bucket == OldBucket::InUse || run.is_left_behind(live, has_members).await? {
        // The last backup may have it too, and may be being read.
        let name = format!("{OBJECTS}{STILL_RUNNING}");
        if run.files.read(&name).await?.is_none_or(|it| !it.is_empty()) {
            run.files.write(&name, Bytes::new()).await?;
        }
        index.0.insert(STILL_RUNNING.into(), Some(Entry::of(&[], &Version("".into()))));
    }
    run.finish(&index, terms(args, live, run.cluster).await).await?;
    run.note_closing(old_bucket).await?;
    ensure!(gaps.is_empty(), "{}The backup holds all the rest", describe_failures(&gaps));
    Ok(Copied { unchanged, rescued, old_bucket, ..run.copied })
}

pub(crate) async fn landmarks(live: &Source) -> Result<BTreeMap<String, Bytes>> {
    let listed = live.main_bucket().list(LANDMARKS, None).await?;
    let read = async |key: String| match live.get(&key).await {
        Err(_) if live.answers().await => Ok(None),
        object => object.map(|object| Some((key, object?.body))),
    };
    let keys = stream::iter(listed.into_iter().map(|it| it.key).chain([RESTORED_KEY.into()]));
    let found: Vec<_> = keys.map(read).buffer_unordered(CONCURRENT_COPIES).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

/// Refuses a place whose files the cluster, or another backup, would take for its own.
async fn check_place(files: &Files, live: &Source) -> Result<()> {
    for outer in [OBJECTS, INCOMING].into_iter().flat_map(|directory| files.enclosing(directory)) {
        for index in [INDEX, OLD_INDEX, PARTIAL_INDEX] {
            // A place that may not be read is no backup that could be brought up to date from here.
            let is_backup = outer.read(index).await.is_ok_and(|it| it.is_some());
            ensure!(!is_backup, "a backup cannot be kept among the objects of another");
        }
    }
    // A bucket has many addresses, so it is known by what it holds.
    let Files::Bucket(place, _) = files else { return Ok(()) };
    let own = [
        (Some(live.main_bucket()), FIRST_ENTRY, "own bucket"),
        (live.segment_store(), MARK, "segment store"),
    ];
    for (bucket, key, name) in own.into_iter().filter_map(|(bucket, key, name)| Some((bucket?, key, name))) {
        let found = match place.get(key).await {
            // The keys may be for the prefix alone.
            Err(StoreError::Refused(_)) => None,
            found => found?,
        };
        if let Some(found) = found {
            let is_same = bucket.get(key).await?.is_some_and(|own| own.body == found.body);
            ensure!(!is_same, "a backup cannot be kept in the cluster's {name}");
        }
    }
    Ok(())
}

impl Run {
    /// One that holds nothing yet.
    pub(crate) fn new(files: Files, contents: Contents, cluster: ClusterId) -> Self {
        Self {
            contents,
            cluster,
            files,
            uplink: Uplink::default(),
            last: Index::default(),
            dated: Index::default(),
            held: Index::default(),
            suspects: BTreeSet::new(),
            listed: BTreeSet::new(),
            fetched: BTreeSet::new(),
            failures: BTreeMap::new(),
            landmarks: BTreeMap::new(),
            copied: Copied::default(),
            lender: None,
        }
    }

    async fn resume(files: Files, args: &BackupArgs, live: &Source) -> Result<Self> {
        let (last, partial) = (finished_index(&files).await?, files.read(PARTIAL_INDEX).await?);
        ensure!(
            last.is_some() || partial.is_some() || files.is_empty().await?,
            "{} is neither empty nor a backup",
            args.place
        );
        files.make_private();
        let earlier = last.clone().map(|index| Backup { files: files.clone(), index });
        let cluster = (args.contents.cluster_after)(earlier, live.main_bucket().clone()).await?;
        let partial = partial.and_then(|text| Index::decode(&text).ok()).unwrap_or_default();
        let suspects = files.read(SUSPECTS).await?.unwrap_or_default();
        let mut run = Self {
            dated: dated::copies(&files).await?,
            last: last.unwrap_or_default(),
            suspects: String::from_utf8_lossy(&suspects).lines().map(String::from).collect(),
            landmarks: landmarks(live).await?,
            ..Self::new(files, args.contents, cluster)
        };
        // Whatever is in `incoming/` may belong to the last backup, if that was cut off as it tidied up.
        run.settle_incoming(&run.last).await?;
        let sizes = run.files.list(OBJECTS).await?;
        let noted = partial.0.into_iter().filter(|(key, _)| run.last.get(key).is_none());
        let in_place = |(key, entry): (String, Option<Entry>)| {
            let (entry, size) = (entry?, *sizes.get(&key)?);
            // The index of release 0.3.0 has neither sizes nor stamps.
            (entry.size == size || entry.stamp == 0).then_some((key, Some(Entry { size, ..entry })))
        };
        run.held = Index(run.last.0.clone().into_iter().chain(noted).filter_map(in_place).collect());
        run.note_progress().await?;
        Ok(run)
    }

    /// A gap may be the fault of a copy that was believed unread, so those are taken anew before it counts.
    pub(crate) async fn take(&mut self, args: &BackupArgs, live: &Source) -> Result<Candidate> {
        let candidate = self.take_once(args, live).await?;
        let is_suspect = |key: &&String| {
            let is_blamed = candidate.gaps.contains_key(*key)
                || key.starts_with(CATALOG) && candidate.gaps.contains_key(WHOLE_CATALOG);
            is_blamed && self.listed.contains(*key) && !self.fetched.contains(*key)
        };
        self.suspects = self.held.0.keys().filter(is_suspect).cloned().collect();
        // Outside a snapshot, a replaced segment goes as soon as the last copy has let go of it, and a later state does without.
        let aside = live.set_aside();
        let was_freed = |key: &String| aside.contains_key(key) && !self.failures.contains_key(key);
        if self.suspects.is_empty() && !candidate.gaps.keys().any(was_freed) {
            Ok(candidate)
        } else {
            self.take_once(args, live).await
        }
    }

    async fn take_once(&mut self, args: &BackupArgs, live: &Source) -> Result<Candidate> {
        if let Some(far) = live.segment_store() {
            return self.catch_up_both(args, live, far).await;
        }
        let source = live.snapshot(&args.store).await?;
        let candidate = source.kept_during(self.take_from(&source)).await;
        source.release().await;
        live.check_untiered().await?;
        candidate
    }

    /// Only the check tells which replaced segments are needed, so it reads from the same snapshot.
    pub(crate) async fn take_from(&mut self, source: &Source) -> Result<Candidate> {
        let index = self.catch_up(source).await?;
        self.complete(source, index).await
    }

    async fn note_progress(&self) -> Result<()> {
        self.files.commit(PARTIAL_INDEX, self.held.encode()).await
    }

    /// Copies until one whole state of the bucket is held, and returns its index.
    pub(crate) async fn catch_up(&mut self, source: &Source) -> Result<Index> {
        let mut is_pin_refused = false;
        for round in 0..MAX_ROUNDS {
            let listing = source.list("").await?;
            let has_log = |key: &String| key.starts_with(CATALOG_LOG);
            ensure!(
                listing.keys().any(has_log) || !self.last.0.keys().any(has_log),
                "the bucket holds no cluster, so the backup is left as it is"
            );
            let index = self.copy(source, &listing).await?;
            if source.is_snapshot() {
                return index.context("the store's snapshot changed while it was read");
            }
            let mut index = match is_pin_refused {
                true => self.look_for_a_cut(source, listing).await?,
                false => self.look(source, listing, false).await?.map(|it| it.0),
            };
            // Streams that grow are listed at different moments, so they must be cut. The backup of a cluster that rests
            // writes nothing to it.
            if round == 0 && !has_all_slots(source, index.as_ref()).await? {
                match self.pin(source).await {
                    Ok(Some(pin)) => index = Some(self.copy_under(source, &*pin).await?),
                    // The cluster's level has neither pins nor cuts.
                    Ok(None) => {}
                    Err(()) => (index, is_pin_refused) = (None, true),
                }
            }
            if let Some(index) = index {
                return Ok(index);
            }
            tokio::time::sleep(BETWEEN_ROUNDS).await;
        }
        bail!(
            "the catalog or the shards changed during each of {MAX_ROUNDS} looks. What was copied is kept: hold \
             writes back for a few seconds and run this again"
        )
    }

    /// Whether this very version of an object is held, or has been found unreadable.
    pub(crate) fn has_dealt_with(&self, key: &str, listed: &Listed) -> bool {
        let is_current = |it: Entry| it.stamp == stamp(&listed.version) && !it.is_damaged;
        self.held.get(key).is_some_and(is_current) && !self.suspects.contains(key)
            || self.failures.contains_key(key)
    }

    /// Asks this of an entry that has just been copied.
    pub(crate) async fn stands_alone(&self, key: &str) -> Result<bool> {
        Ok(self.files.read(&format!("{OBJECTS}{key}")).await?.is_some_and(self.contents.stands_alone))
    }

    /// Copies what is new in `listing`, and returns its index unless an object changed or went meanwhile.
    pub(crate) async fn copy(&mut self, source: &Source, listing: &Listing) -> Result<Option<Index>> {
        self.listed.extend(listing.keys().cloned());
        for (key, it) in
            listing.iter().filter(|it| self.lender.is_some() && self.contents.is_only_listed(it.0))
        {
            self.held.0.insert(key.clone(), Some(Entry { size: it.size, ..Entry::of(&[], &it.version) }));
        }
        let keys = listing.iter().filter(|(key, listed)| !self.has_dealt_with(key, listed));
        let keys: Vec<_> = keys.map(|(key, _)| (key.as_str(), self.held.get(key))).collect();
        let fetcher = Fetcher {
            source,
            files: &self.files,
            uplink: &self.uplink,
            last: &self.last,
            dated: &self.dated,
            contents: self.contents,
            cluster: self.cluster,
        };
        let fetch = async |(key, held)| (key, fetcher.fetch(key, held).await);
        let mut fetches = stream::iter(keys).map(fetch).buffer_unordered(CONCURRENT_COPIES);
        let (mut gone_hints, mut noted) = (Vec::new(), Instant::now());
        while let Some((key, fetched)) = fetches.next().await {
            match fetched? {
                Fetched::Saved(entry) => {
                    self.held.0.insert(key.to_owned(), Some(entry));
                    self.copied.objects += 1;
                    self.copied.bytes += entry.size;
                }
                Fetched::Gone => gone_hints.extend(is_hint(key).then_some(key)),
                Fetched::Bad(reason, best) => {
                    self.held.0.remove(key);
                    self.held.0.extend(best.map(|best| (key.to_owned(), Some(best))));
                    self.failures.insert(key.to_owned(), format!("{key}: {reason}"));
                }
            }
            self.suspects.remove(key);
            self.fetched.insert(key.to_owned());
            if noted.elapsed() >= NOTE_PROGRESS_EVERY && self.lender.is_none() {
                self.files.commit(PARTIAL_INDEX, self.held.encode()).await?;
                noted = Instant::now();
            }
        }
        let line = |key: &String| match self.held.get(key) {
            _ if self.failures.contains_key(key) => Some((key.clone(), None)),
            Some(entry) if is_hint(key) || entry.stamp == stamp(&listing[key].version) => {
                Some((key.clone(), Some(entry)))
            }
            _ => None,
        };
        let wanted = listing.keys().filter(|key| !gone_hints.contains(&key.as_str()));
        Ok(wanted.map(line).collect::<Option<_>>().map(Index))
    }

    async fn finish(&self, index: &Index, terms: Terms) -> Result<()> {
        self.files.commit(INDEX, index.encode()).await?;
        self.files.remove([OLD_INDEX.to_owned()]).await?;
        self.settle_incoming(index).await?;
        remove_stale(&self.files, index, &dated::add(&self.files, index, terms).await?).await?;
        self.files.remove([SUSPECTS, PARTIAL_INDEX].map(String::from)).await
    }

    /// Moves the files of `incoming/` that the finished `index` names to their places, and drops the others.
    async fn settle_incoming(&self, index: &Index) -> Result<()> {
        let incoming: Vec<String> = self.files.list(INCOMING).await?.into_keys().collect();
        if incoming.is_empty() {
            return Ok(());
        }
        let settle = async |key: &String| match self.files.read(&format!("{INCOMING}{key}")).await? {
            Some(body) if index.get(key).is_some_and(|entry| entry.sum == xxh3_128(&body)) => {
                self.files.write(&format!("{OBJECTS}{key}"), body).await
            }
            _ => Ok(()),
        };
        stream::iter(&incoming).map(Ok).try_for_each_concurrent(CONCURRENT_COPIES, settle).await?;
        // For its sync: the new files must be durable before the only other copies go.
        self.note_progress().await?;
        self.files.remove(incoming.iter().map(|key| format!("{INCOMING}{key}"))).await
    }
}
