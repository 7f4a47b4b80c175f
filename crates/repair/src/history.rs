//! Comparing the catalog's log in a bucket with that in a backup. Each entry holds the hash of the one before, so two
//! logs that share an entry share all the earlier ones.

use futures::{StreamExt, TryStreamExt};
use windlass_base::{ClusterId, Incarnation, Sequence};
use windlass_blob::Bucket;
use windlass_catalog::{Catalog, Entry, SUPPORTED_LEVEL};
use windlass_files::Error;
use windlass_log::stored::{BASE, history_key, read_entries, read_entry, read_root};
use windlass_log::{Halt, LogError};

use super::Unfinished;
use super::census::READS_AT_ONCE;

const LOG: &str = "catalog/log/";

/// How a bucket stands to a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// Its log is the backup's, or goes on from it.
    Continues,
    /// Its log is the start of the backup's.
    Behind,
    /// They have gone different ways, as after the restore of an older backup, or one is a fork of the other.
    Forked,
    /// It is of another cluster, or nothing shows that it is not.
    Stranger,
}

/// The cluster that a bucket's log is of, if any entry can be read.
pub async fn cluster_of(bucket: &Bucket) -> Result<Option<ClusterId>, Unfinished> {
    Ok(newest(bucket).await?.map(|entry| entry.cluster))
}

/// The cluster, and the latest run of any node on its roster, as far as the log can be read.
pub async fn last_run(bucket: &Bucket) -> Result<Option<(ClusterId, Incarnation)>, Unfinished> {
    let last = |it: Catalog| Some((it.cluster(), it.roster().map(|node| node.incarnation).max()?));
    Ok(replayed(bucket).await?.and_then(last))
}

/// The catalog as far as the log can be read.
pub async fn last_catalog(bucket: &Bucket) -> Result<Option<Catalog>, Unfinished> {
    Ok(replayed(bucket).await?)
}

/// The catalog from the checkpoint on, as far as the log can be read.
pub(super) async fn replayed(bucket: &Bucket) -> Result<Option<Catalog>, Error> {
    let Some(cluster) = newest(bucket).await?.map(|entry| entry.cluster) else { return Ok(None) };
    let mut catalog = match checkpointed(bucket).await? {
        Some(catalog) => catalog,
        None => match BASE.read_root(bucket, SUPPORTED_LEVEL).await {
            Ok(Some((base, _))) => Catalog::clone(&base.catalog),
            _ => Catalog::empty(cluster),
        },
    };
    let mut entries = read_entries(bucket, catalog.sequence().next(), READS_AT_ONCE).boxed();
    while let Some(Ok(entry)) = entries.next().await
        && let Ok(next) = catalog.apply(&entry, SUPPORTED_LEVEL)
    {
        catalog = next;
    }
    Ok(Some(catalog))
}

/// Entries that are missing or damaged on either side are passed over.
pub async fn kinship(bucket: &Bucket, backup: &Bucket) -> Result<Kinship, Unfinished> {
    let Some(last) = newest(backup).await? else { return Ok(Kinship::Continues) };
    let kinship = by_hashes(bucket, backup, &last).await?;
    // A fork's log goes on from its source's, for as long as that stands still.
    let has_parted = match kinship {
        Kinship::Continues => parts_after(bucket, last.sequence).await?,
        Kinship::Behind => parts_after(backup, listed(bucket).await?.pop().unwrap_or_default()).await?,
        Kinship::Forked | Kinship::Stranger => false,
    };
    Ok(if has_parted { Kinship::Forked } else { kinship })
}

/// Whether a log has the first entry of a fork after the entry `last`.
async fn parts_after(bucket: &Bucket, mut last: Sequence) -> Result<bool, Error> {
    let end = listed(bucket).await?.pop().unwrap_or_default();
    while last < end {
        let mut entries = read_entries(bucket, last.next(), READS_AT_ONCE).boxed();
        while let Some(Ok(entry)) = entries.next().await {
            if entry.begins_a_fork() {
                return Ok(true);
            }
            last = entry.sequence;
        }
        // This tells an entry that is lost from a store that does not answer.
        last = last.next();
        if entry(bucket, last).await?.is_some_and(|it| it.begins_a_fork()) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn by_hashes(bucket: &Bucket, backup: &Bucket, last: &Entry) -> Result<Kinship, Error> {
    let judge = |own: &Entry, is_shared: bool, shared: Kinship| match is_shared {
        _ if own.cluster != last.cluster => Kinship::Stranger,
        true => shared,
        false => Kinship::Forked,
    };
    if let Some(next) = entry(bucket, last.sequence.next()).await? {
        return Ok(judge(&next, next.previous == last.hash(), Kinship::Continues));
    }
    let end = listed(bucket).await?.pop().unwrap_or_default();
    let shared = if end < last.sequence { Kinship::Behind } else { Kinship::Continues };
    for sequence in (1..=end.min(last.sequence).0).rev().map(Sequence) {
        if let Some((own, copy)) = entry(bucket, sequence).await?.zip(entry(backup, sequence).await?) {
            return Ok(judge(&own, own.hash() == copy.hash(), shared));
        }
    }
    // No entry is left that both have.
    let Some(root) = checkpointed(bucket).await?.filter(|it| it.cluster() == last.cluster) else {
        return Ok(Kinship::Stranger);
    };
    Ok(match entry(backup, root.sequence()).await? {
        Some(copy) if copy.hash() != root.hash() => Kinship::Forked,
        _ => shared,
    })
}

/// The catalog as of the bucket's checkpoint, unless that is missing or damaged.
pub(super) async fn checkpointed(bucket: &Bucket) -> Result<Option<Catalog>, Error> {
    match read_root(bucket, SUPPORTED_LEVEL).await {
        Err(LogError::Halted(Halt::Damaged(_))) => Ok(None),
        read => Ok(read?.map(|(root, _)| Catalog::clone(&root.catalog))),
    }
}

/// The entry of the bucket's base, unless that is missing, damaged or not known to be of its log.
pub(super) async fn based_at(bucket: &Bucket) -> Result<Option<Sequence>, Error> {
    let base = match BASE.read_root(bucket, SUPPORTED_LEVEL).await {
        Err(LogError::Halted(_)) => None,
        read => read?,
    };
    let Some((base, _)) = base else { return Ok(None) };
    let own = entry(bucket, base.sequence()).await?;
    Ok(own.filter(|it| it.hash() == base.catalog.hash()).map(|it| it.sequence))
}

/// Whether the backup's entry `first` is the one that the bucket's later entries follow. `None` if none of them can say.
pub(super) async fn vouches_for(
    bucket: &Bucket,
    backup: &Bucket,
    first: Sequence,
) -> Result<Option<bool>, Error> {
    let mut sequence = first;
    while let Some(copy) = entry(backup, sequence).await? {
        sequence = sequence.next();
        if let Some(next) = entry(bucket, sequence).await? {
            return Ok(Some(next.previous == copy.hash()));
        }
    }
    Ok(None)
}

/// The sequence in the key of an entry, or of the first in a pack.
pub(super) fn sequence_in(key: &str) -> Option<Sequence> {
    key.rsplit_once('/')?.1.parse().ok().map(Sequence)
}

pub(super) async fn newest(bucket: &Bucket) -> Result<Option<Entry>, Error> {
    for sequence in listed(bucket).await?.into_iter().rev() {
        if let Some(entry) = entry(bucket, sequence).await? {
            return Ok(Some(entry));
        }
    }
    Ok(None)
}

pub(super) async fn listed(bucket: &Bucket) -> Result<Vec<Sequence>, Error> {
    Ok(bucket.list(LOG, None).await?.iter().filter_map(|it| sequence_in(&it.key)).collect())
}

/// `None` if it is missing or damaged. Where it is packed, its own key may hold a rival that came late.
pub(super) async fn entry(bucket: &Bucket, sequence: Sequence) -> Result<Option<Entry>, Error> {
    let unless_damaged = |read| match read {
        Err(LogError::Halted(_)) => Ok(None),
        read => read,
    };
    let own = read_entry(bucket, sequence).await;
    if bucket.get_range(&history_key(sequence), 0..1).await?.is_some()
        && let Some(packed) =
            unless_damaged(read_entries(bucket, sequence, READS_AT_ONCE).boxed().try_next().await)?
    {
        return Ok(Some(packed));
    }
    match own {
        // The store has just answered, so it fails for this object alone.
        Err(LogError::Unavailable(_)) => {
            Ok(unless_damaged(read_entry(bucket, sequence).await).unwrap_or_default())
        }
        own => Ok(unless_damaged(own)?),
    }
}
