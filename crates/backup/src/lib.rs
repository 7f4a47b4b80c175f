//! Copying a bucket to a folder or another bucket, and back.
//!
//! | Name in a backup | Holds |
//! |---|---|
//! | `objects/KEY` | Each object |
//! | `index2` | The [`Index`] of the last finished backup. Replacing it is what finishes the next |
//! | `index` | The same in the form of release 0.3.0 and earlier. It is read, and no longer written |
//! | `index2.partial` | What an unfinished backup has copied so far |
//! | `index2.suspects` | The keys whose copies a check has found damaged, and which the next run takes anew |
//! | `incoming/KEY` | A newer form of an object that the last finished backup still needs |
//! | `move/` | Which bucket it is of, the restores that are prepared from it, and whether it has closed that bucket |
//! | `dated/` | The indexes of earlier backups, and their forms of the objects that change |

mod contents;
mod dated;
mod fetch;
mod index;
mod look;
mod moving;
mod outline;
mod pinned;
mod place;
mod rest;
mod restore;
mod source;
mod take;
mod tiers;
mod uplink;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use windlass_base::Env;
use windlass_blob::s3::{S3, S3Args, SegmentStoreArgs};
use windlass_blob::{
    Bucket, DOUBTS, INHERITED_KEY, LANDMARKS, OUTDATED, RESTORE_MARKER, RESTORED_KEY, SHARD_LANDMARKS,
    StoreError, pairing,
};
use xxhash_rust::xxh3::xxh3_128;

pub use self::contents::{Beside, Contents, Needs};
use self::index::{Entry, Index};
pub use self::moving::{OldBucket, note_attempt, note_reopening};
pub use self::outline::{Outline, outline};
pub use self::pinned::{IsLater, Pin, Renewal};
use self::place::Files;
pub use self::place::Place;
pub use self::rest::has_heartbeat;
pub use self::restore::restore;
pub use self::take::backup;

const INDEX: &str = "index2";
const OLD_INDEX: &str = "index";
const PARTIAL_INDEX: &str = "index2.partial";
const SUSPECTS: &str = "index2.suspects";
const OBJECTS: &str = "objects/";
const INCOMING: &str = "incoming/";

/// Objects in flight, each whole in memory.
const CONCURRENT_COPIES: usize = 16;

/// This often, a long copy notes how far it has come, so that another run can go on from there.
const NOTE_PROGRESS_EVERY: Duration = Duration::from_secs(30);

/// An error names this many of the objects that could not be copied.
const NAMED_FAILURES: usize = 20;

/// The two ends of a backup or a restore.
#[derive(Clone)]
pub struct BackupArgs {
    pub place: Place,
    pub store: S3Args,
    pub segment_store: SegmentStoreArgs,
    pub contents: Contents,
    /// Finish even though some objects cannot be copied. It is still an error. A restore also ends a move without its last backup.
    pub accept_loss: bool,
    /// For a backup: how long earlier ones are kept from now on.
    pub keep: Option<Duration>,
    /// For a restore: take the last dated backup up to this time.
    pub at: Option<std::time::SystemTime>,
}

/// What a backup or restore did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Copied {
    pub objects: usize,
    pub bytes: u64,
    /// Objects that were there already.
    pub unchanged: usize,
    /// Objects that the bucket has lost or damaged, and of which the backup keeps its earlier copies.
    pub rescued: usize,
    pub old_bucket: OldBucket,
}

/// A finished backup, to read from.
#[derive(Clone)]
pub struct Backup {
    files: Files,
    index: Index,
}

impl Backup {
    pub async fn open(place: &Place) -> Result<Self> {
        let files = Files::new(place)?;
        let index =
            finished_index(&files).await?.with_context(|| format!("{place} is not a finished backup"))?;
        Ok(Self { files, index })
    }

    /// Every key that the bucket had, in order, even if its object could not be copied.
    /// The landmarks that an earlier release has copied are left out, since they may be newer than the rest.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.index.0.keys().map(String::as_str).filter(|key| !key.starts_with(LANDMARKS))
    }

    /// `None` unless the bucket had the key. It is 0 if the index does not say.
    pub fn size_of(&self, key: &str) -> Option<u64> {
        self.index
            .0
            .get(key)
            .filter(|_| !key.starts_with(LANDMARKS))
            .map(|entry| entry.map_or(0, |entry| entry.size))
    }

    /// Whether its catalog was not whole when it was taken. No node that runs on it would notice that of a lost end.
    pub fn has_gap_in_catalog(&self) -> bool {
        self.index.0.contains_key(contents::WHOLE_CATALOG)
    }

    /// An intact object, checked against the index.
    pub async fn read(&self, key: &str) -> Result<Bytes> {
        self.try_read(key).await?.map_err(anyhow::Error::msg)
    }

    /// The same. The inner error says that the backup has no such copy, and the outer that it cannot be asked just now.
    pub async fn try_read(&self, key: &str) -> Result<Result<Bytes, String>> {
        match self.index.0.get(key) {
            None => Ok(Err(format!("{key} is not in the backup"))),
            Some(Some(entry)) if !entry.is_damaged => read_copy(&self.files, key, *entry).await,
            Some(_) => Ok(Err(format!("{key} was missing or damaged when the backup was taken"))),
        }
    }

    /// Ask this before an object is taken for lost. A run that finishes removes what only the backup before it had.
    pub async fn check_not_replaced(&self) -> Result<()> {
        ensure!(
            finished_index(&self.files).await?.is_none_or(|index| index == self.index),
            "a later backup has finished in that place while this one was read; run this again"
        );
        Ok(())
    }

    /// What is in the place of an object, which may be damaged.
    pub async fn read_unchecked(&self, key: &str) -> Result<Option<Bytes>> {
        self.files.read(&format!("{OBJECTS}{key}")).await
    }

    /// Has the next run copy these objects anew.
    pub async fn suspect(&self, keys: impl Iterator<Item = &String>) -> Result<()> {
        self.files.write(SUSPECTS, String::from_iter(keys.map(|key| format!("{key}\n"))).into()).await
    }
}

async fn read_copy(files: &Files, key: &str, entry: Entry) -> Result<Result<Bytes, String>> {
    let mut problem = "missing from";
    // Its own place again, since a run that is finishing may have just moved it there.
    let own = format!("{OBJECTS}{key}");
    for name in [&own, &format!("{INCOMING}{key}"), &dated::version_name(entry), &own] {
        match files.read(name).await? {
            Some(body) if xxh3_128(&body) == entry.sum => return Ok(Ok(body)),
            Some(_) => problem = "damaged in",
            None => {}
        }
    }
    Ok(Err(format!("{key} is {problem} the backup")))
}

async fn finished_index(files: &Files) -> Result<Option<Index>> {
    if let Some(text) = files.read(INDEX).await? {
        return Index::decode(&text).map(Some).with_context(|| format!("cannot use the backup's {INDEX}"));
    }
    let Some(text) = files.read(OLD_INDEX).await? else { return Ok(None) };
    let index = Index::decode_old(&text).with_context(|| format!("the backup's {OLD_INDEX} is damaged"))?;
    // That form does not mark its end, so only the objects can show that it was cut. One that is being added to
    // has more objects, and was checked before that began.
    if files.read(PARTIAL_INDEX).await?.is_none()
        && let Some(key) = files.list(OBJECTS).await?.into_keys().find(|key| !index.0.contains_key(key))
    {
        bail!("the backup's {OLD_INDEX} is cut short: it does not list {key}");
    }
    ensure!(!index.0.is_empty(), "the backup's {OLD_INDEX} is empty");
    Ok(Some(index))
}

fn connect(args: &S3Args) -> Result<Bucket, StoreError> {
    Ok(Bucket::new(&Env::system(), Arc::new(S3::new(args)?)))
}

/// Where a backup tells the nodes' access log of itself.
pub const NOTICES: &str = "cluster/backup-notices";

/// Keys that a backup does not hold.
fn is_left_out(key: &str) -> bool {
    ["site/", source::PAST].iter().any(|start| key.starts_with(start)) || counts_for_nothing(key)
}

/// Keys that are about a bucket or a backup, and that no cluster would take for its own. A starting node leaves trials even in
/// an emptied bucket that it then refuses, which must still count as empty. Consoles make keys for folders.
fn counts_for_nothing(key: &str) -> bool {
    ["cluster/trial-", DOUBTS, NOTICES, LANDMARKS, SHARD_LANDMARKS, OUTDATED]
        .iter()
        .any(|start| key.starts_with(start))
        || key.ends_with('/')
        || pairing::is_own(key)
        || [pairing::MARK, RESTORE_MARKER, RESTORED_KEY, INHERITED_KEY, rest::STILL_RUNNING].contains(&key)
}

/// The reasons why objects could not be copied, as the lines of an error.
fn describe_failures(failures: &BTreeMap<String, String>) -> String {
    let mut lines: Vec<String> =
        failures.values().take(NAMED_FAILURES).map(|it| format!("\n  {it}")).collect();
    lines.extend((failures.len() > NAMED_FAILURES).then(|| "\n  and more".into()));
    format!("{} of the objects could not be copied:{}\n", failures.len(), lines.concat())
}
