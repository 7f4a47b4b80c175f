//! Taking a backup, or bringing one up to date. The last finished one stays whole until the next is.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_blob::{Listed, RESTORE_MARKER};
use xxhash_rust::xxh3::xxh3_128;

use crate::index::{Entry, Index, stamp};
use crate::place::{Files, can_name_a_file};
use crate::source::{Listing, Source, is_hint};
use crate::{
    BackupArgs, CONCURRENT_COPIES, Contents, Copied, INCOMING, INDEX, NOTE_PROGRESS_EVERY, OBJECTS,
    OLD_INDEX, PARTIAL_INDEX, describe_failures, finished_index,
};

/// A bucket with no snapshots is looked at this many times, this far apart.
const MAX_ROUNDS: usize = 300;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);

/// An entry of this log never changes, so two buckets that differ in one are of different histories.
pub(crate) const CATALOG_LOG: &str = "catalog/log/";

pub(crate) struct Run {
    pub contents: Contents,
    pub files: Files,
    /// The last finished backup, or nothing.
    last: Index,
    /// The newest copy of each object that is in place.
    pub held: Index,
    /// Why objects cannot be read.
    pub failures: BTreeMap<String, String>,
    /// What is wrong with the catalog or a manifest.
    pub fault: Option<String>,
    copied: Copied,
}

enum Fetched {
    Saved(Entry),
    Gone,
    Bad(String),
}

/// Copies what the backup lacks of the bucket, while the cluster runs, and then drops what the bucket no longer
/// has. The result holds every point that was acknowledged before it began.
pub async fn backup(args: &BackupArgs) -> Result<Copied> {
    let files = Files::new(&args.place)?;
    let _lock = files.lock()?;
    let mut run = Run::resume(files, args).await?;
    let live = Source::open(args).await?;
    let index = match live.segment_store() {
        Some(far) => run.catch_up_both(args, &live, far).await,
        None => {
            let source = live.snapshot(&args.store).await?;
            let index = run.catch_up_one(&source).await;
            source.release().await;
            live.check_untiered().await.and(index)
        }
    };
    let noted = run.note_progress().await;
    let index = index?;
    noted?;

    let lacking = index.0.iter().filter(|(_, entry)| entry.is_none()).map(|(key, _)| key);
    let why = |key: &String| run.failures.get(key).cloned().unwrap_or(format!("{key}: it is missing"));
    run.failures = lacking.map(|key| (key.clone(), why(key))).collect();
    if run.failures.is_empty() {
        run.failures.extend(run.fault.take().map(|fault| (String::new(), fault)));
    }
    let is_last_whole = !run.last.0.is_empty() && run.last.0.values().all(Option::is_some);
    if !run.failures.is_empty() && is_last_whole && !args.accept_loss {
        bail!(
            "{}The rest is copied, but the last whole backup stays in force. Repair the bucket and run this again, \
             back up to a new place, or give --accept-loss",
            describe_failures(&run.failures)
        );
    }
    run.finish(&index).await?;
    ensure!(run.failures.is_empty(), "{}The backup holds all the rest", describe_failures(&run.failures));
    Ok(Copied { unchanged: index.0.len().saturating_sub(run.copied.objects), ..run.copied })
}

impl Run {
    async fn resume(files: Files, args: &BackupArgs) -> Result<Self> {
        let (last, partial) = (finished_index(&files).await?, files.read(PARTIAL_INDEX).await?);
        ensure!(
            last.is_some() || partial.is_some() || files.is_empty().await?,
            "{} is neither empty nor a backup",
            args.place
        );
        files.make_private();
        let partial = partial.and_then(|text| Index::decode(&text).ok()).unwrap_or_default();
        let mut run = Self {
            contents: args.contents,
            files,
            last: last.unwrap_or_default(),
            held: Index::default(),
            failures: BTreeMap::new(),
            fault: None,
            copied: Copied::default(),
        };
        // Whatever is in `incoming/` may belong to the last backup, if that was cut off as it tidied up.
        run.settle_incoming(&run.last).await?;
        let sizes = run.files.list(OBJECTS).await?;
        let noted = partial.0.into_iter().filter(|(key, _)| run.last.get(key).is_none());
        let is_there =
            |(key, entry): &(String, Option<Entry>)| entry.map(|it| it.size) == sizes.get(key).copied();
        run.held = Index(run.last.0.clone().into_iter().chain(noted).filter(is_there).collect());
        run.note_progress().await?;
        Ok(run)
    }

    async fn note_progress(&self) -> Result<()> {
        self.files.commit(PARTIAL_INDEX, self.held.encode()).await
    }

    /// [`Self::catch_up`], where `source` lists the segments too.
    pub(crate) async fn catch_up_one(&mut self, source: &Source) -> Result<Index> {
        let mut index = self.catch_up(source).await?;
        self.add_needed(&mut index).await;
        Ok(index)
    }

    /// Copies until one whole state of the bucket is held, and returns its index.
    pub(crate) async fn catch_up(&mut self, source: &Source) -> Result<Index> {
        for _ in 0..MAX_ROUNDS {
            let listing = source.list("").await?;
            ensure!(!listing.contains_key(RESTORE_MARKER), "the bucket holds an unfinished restore");
            let has_log = |key: &String| key.starts_with(CATALOG_LOG);
            ensure!(
                listing.keys().any(has_log) || !self.last.0.keys().any(has_log),
                "the bucket holds no cluster, so the backup is left as it is"
            );
            let index = self.copy(source, &listing).await?;
            if source.is_snapshot() {
                return index.context("the store's snapshot changed while it was read");
            }
            if let Some(index) = self.look(source, listing).await? {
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
        self.held.get(key).is_some_and(|it| it.stamp == stamp(&listed.version))
            || self.failures.contains_key(key)
    }

    /// Asks this of an entry that has just been copied.
    pub(crate) async fn only_adds_schema(&self, key: &str) -> Result<bool> {
        Ok(self.files.read(&format!("{OBJECTS}{key}")).await?.is_some_and(self.contents.only_adds_schema))
    }

    /// Copies what is new in `listing`, and returns its index unless an object changed or went meanwhile.
    pub(crate) async fn copy(&mut self, source: &Source, listing: &Listing) -> Result<Option<Index>> {
        // The catalog comes first, since it shows whether this is the cluster that the backup is of.
        let (log, rest): (Vec<_>, Vec<_>) = (listing.keys())
            .filter(|key| !self.has_dealt_with(key, &listing[*key]))
            .partition(|key| key.starts_with(CATALOG_LOG));
        let (files, last, mut noted) = (&self.files, &self.last, Instant::now());
        let mut gone_hints = Vec::new();
        for keys in [log, rest] {
            let fetch = async |key| (key, fetch(source, files, last, key).await);
            let mut fetches = stream::iter(keys.into_iter().map(String::as_str))
                .map(fetch)
                .buffer_unordered(CONCURRENT_COPIES);
            while let Some((key, fetched)) = fetches.next().await {
                match fetched? {
                    Fetched::Saved(entry) => {
                        self.held.0.insert(key.to_owned(), Some(entry));
                        self.copied.objects += 1;
                        self.copied.bytes += entry.size;
                    }
                    Fetched::Gone => gone_hints.extend(is_hint(key).then_some(key)),
                    Fetched::Bad(reason) => {
                        self.held.0.remove(key);
                        self.failures.insert(key.to_owned(), format!("{key}: {reason}"));
                    }
                }
                if noted.elapsed() >= NOTE_PROGRESS_EVERY {
                    files.commit(PARTIAL_INDEX, self.held.encode()).await?;
                    noted = Instant::now();
                }
            }
        }
        let line = |key: &String| match self.held.get(key) {
            Some(entry) if is_hint(key) || entry.stamp == stamp(&listing[key].version) => {
                Some((key.clone(), Some(entry)))
            }
            _ => self.failures.contains_key(key).then(|| (key.clone(), None)),
        };
        let wanted = listing.keys().filter(|key| !gone_hints.contains(&key.as_str()));
        Ok(wanted.map(line).collect::<Option<_>>().map(Index))
    }

    async fn finish(&self, index: &Index) -> Result<()> {
        self.files.commit(INDEX, index.encode()).await?;
        self.files.remove([OLD_INDEX.to_owned()]).await?;
        self.settle_incoming(index).await?;
        let stale = self.files.list(OBJECTS).await?.into_keys().filter(|key| index.get(key).is_none());
        self.files.remove(stale.map(|key| format!("{OBJECTS}{key}")).collect::<Vec<_>>()).await?;
        if let Some(text) = index.encode_old() {
            self.files.commit(OLD_INDEX, text).await?;
        }
        self.files.remove([PARTIAL_INDEX.to_owned()]).await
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

async fn fetch(source: &Source, files: &Files, last: &Index, key: &str) -> Result<Fetched> {
    if !can_name_a_file(key) {
        return Ok(Fetched::Bad("it cannot be the name of a file".into()));
    }
    let object = match source.get(key).await {
        Ok(Some(object)) => object,
        Ok(None) => return Ok(Fetched::Gone),
        Err(error) if source.answers().await => return Ok(Fetched::Bad(error.to_string())),
        Err(error) => return Err(error.into()),
    };
    let entry = Entry::of(&object.body, &object.version);
    let before = last.get(key);
    ensure!(
        !key.starts_with(CATALOG_LOG) || before.is_none_or(|before| before.sum == entry.sum),
        "the backup is of another cluster, or the bucket's {key} is damaged; back up to a new place"
    );
    if before.is_some_and(|before| before.sum == entry.sum)
        && files.read(&format!("{OBJECTS}{key}")).await?.is_some_and(|held| held == object.body)
    {
        return Ok(Fetched::Saved(entry));
    }
    let folder = if before.is_some() { INCOMING } else { OBJECTS };
    files.write(&format!("{folder}{key}"), object.body).await?;
    Ok(Fetched::Saved(entry))
}
