//! Earlier backups that a place keeps beside its last.
//!
//! Each is an index over the same objects. Segments and slots never change, so they only have to stay. The few objects
//! that do change, such as manifests or a slot that a repair has replaced, are also kept under their checksums.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::Env;

use crate::contents::is_manifest;
use crate::index::{Entry, Index};
use crate::place::Files;
use crate::source::is_hint;
use crate::{Backup, CONCURRENT_COPIES, Place, read_copy};

/// The period in seconds.
const KEEP: &str = "dated/keep";
/// Each under the second since 1970 by which it had finished.
const INDEXES: &str = "dated/indexes/";
const VERSIONS: &str = "dated/versions/";
/// How far the cluster's record of the time may be behind while nodes run.
const RECORD_LAG_SECONDS: u64 = 60;

pub(crate) fn version_name(entry: Entry) -> String {
    format!("{VERSIONS}{:032x}", entry.sum)
}

fn may_change(key: &str) -> bool {
    is_manifest(key) || is_hint(key) || key.ends_with("/root")
}

fn time_of(second: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(second)
}

async fn seconds(files: &Files) -> Result<BTreeSet<u64>> {
    Ok(files.list(INDEXES).await?.keys().filter_map(|name| name.parse::<u32>().ok().map(u64::from)).collect())
}

async fn read(files: &Files, second: u64) -> Result<Index> {
    let name = format!("{INDEXES}{second}");
    Index::decode(&files.read(&name).await?.unwrap_or_default())
        .with_context(|| format!("cannot use the backup's {name}"))
}

impl Backup {
    /// When each dated backup was finished, oldest first.
    pub async fn dates(place: &Place) -> Result<Vec<SystemTime>> {
        Ok(seconds(&Files::new(place)?).await?.into_iter().map(time_of).collect())
    }

    /// The last dated one that was finished by `time`, or without that the last of all.
    pub async fn open_at(place: &Place, time: Option<SystemTime>) -> Result<Self> {
        let Some(time) = time else { return Self::open(place).await };
        let files = Files::new(place)?;
        let second = seconds(&files).await?.into_iter().rfind(|&it| time_of(it) <= time);
        let hint = "`windlass backup --keep` makes those, and `--list` shows them";
        let second = second
            .with_context(|| format!("{place} has no dated backup from that time or before; {hint}"))?;
        Ok(Self { index: read(&files, second).await?, files })
    }
}

/// The newest intact copy of each object that any of them has under its own name.
pub(crate) async fn copies(files: &Files) -> Result<Index> {
    let mut all = Index::default();
    for second in seconds(files).await? {
        // One that is damaged is reported by `add`, unless it has expired.
        let text = files.read(&format!("{INDEXES}{second}")).await?.unwrap_or_default();
        let lines = Index::decode(&text).unwrap_or_default().0.into_iter();
        all.0.extend(lines.filter(|(key, entry)| !may_change(key) && entry.is_some_and(|it| !it.is_damaged)));
    }
    Ok(all)
}

/// Keeps a copy under its checksum, where it outlasts a change of the object.
pub(crate) async fn keep_version(files: &Files, key: &str, entry: Entry) -> Result<()> {
    match read_copy(files, key, entry).await? {
        Ok(body) if files.read(&version_name(entry)).await?.as_ref() != Some(&body) => {
            files.write(&version_name(entry), body).await
        }
        _ => Ok(()),
    }
}

fn wall_time() -> Duration {
    Duration::from_nanos(Env::system().wall_nanos().max(0) as u64)
}

/// What decides which dates a run keeps.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// Without one, the place's last counts.
    pub period: Option<Duration>,
    /// As [`crate::Contents::time_passed`] gives it.
    pub passed: Option<i64>,
}

impl Terms {
    async fn period(self, files: &Files) -> Result<Option<u64>> {
        let stored = |text: Bytes| {
            String::from_utf8_lossy(&text).parse().context("give --keep: the backup's own is damaged")
        };
        match self.period {
            Some(period) => Ok(Some(period.as_secs())),
            None => files.read(KEEP).await?.map(stored).transpose(),
        }
    }

    fn passed_second(self) -> Option<u64> {
        self.passed.map(|nanos| nanos.max(0) as u64 / 1_000_000_000)
    }
}

/// Adds a backup that has just been finished to the dated ones, and drops those that are too old. Returns the keys that
/// the rest need.
pub(crate) async fn add(files: &Files, index: &Index, terms: Terms) -> Result<BTreeSet<String>> {
    let Some(period) = terms.period(files).await? else { return Ok(BTreeSet::new()) };
    if terms.period.is_some() {
        files.commit(KEEP, period.to_string().into()).await?;
    }
    // Rounded up, so that none has a write from after its date. The wait keeps the next from sharing that.
    let finished = wall_time();
    let now = finished.as_secs() + 1;
    tokio::time::sleep(Duration::from_secs(now) - finished).await;
    // Nor may a clock that is behind date it.
    let later = terms.passed_second().filter(|&it| it > now + RECORD_LAG_SECONDS);
    let taken = seconds(files).await?;
    let now = later.and_then(|it| (it + RECORD_LAG_SECONDS..).find(|it| !taken.contains(it))).unwrap_or(now);
    if period > 0 {
        let changing =
            index.0.iter().filter_map(|(key, entry)| Some((key, (*entry)?))).filter(|it| may_change(it.0));
        // Equal objects share a file, which only one may write.
        let changing = BTreeMap::from_iter(changing.map(|it| (it.1.sum, it))).into_values();
        let keep = async |(key, entry): (&String, Entry)| keep_version(files, key, entry).await;
        stream::iter(changing).map(Ok).try_for_each_concurrent(CONCURRENT_COPIES, keep).await?;
        files.commit(&format!("{INDEXES}{now}"), index.encode()).await?;
    }
    drop_expired(files, terms).await?;
    needed(files).await
}

/// Drops the dates that are too old both by this machine's clock and by the cluster's. Returns whether there were any.
pub(crate) async fn drop_expired(files: &Files, terms: Terms) -> Result<bool> {
    let Some(period) = terms.period(files).await? else { return Ok(false) };
    let now = wall_time().as_secs().min(terms.passed_second().map_or(u64::MAX, |it| it + RECORD_LAG_SECONDS));
    let mut expired = seconds(files).await?;
    expired.retain(|second| period == 0 || second.saturating_add(period) < now);
    files.remove(expired.iter().map(|second| format!("{INDEXES}{second}"))).await?;
    Ok(!expired.is_empty())
}

/// The keys that the dates need. It drops the versions that none does.
pub(crate) async fn needed(files: &Files) -> Result<BTreeSet<String>> {
    let (mut keys, mut versions) = (BTreeSet::new(), files.list(VERSIONS).await?);
    for second in seconds(files).await? {
        for (key, entry) in read(files, second).await?.0 {
            entry.iter().for_each(|&entry| _ = versions.remove(&version_name(entry)[VERSIONS.len()..]));
            keys.extend((!may_change(&key)).then_some(key));
        }
    }
    files.remove(versions.into_keys().map(|name| format!("{VERSIONS}{name}"))).await?;
    Ok(keys)
}
