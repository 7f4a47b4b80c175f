//! Checking everything that the catalog has stored.

use std::sync::Arc;

use futures::TryStreamExt;
use windlass_base::{Level, Sequence};
use windlass_blob::Bucket;
use windlass_catalog::checkpoint::{Root, Sections};
use windlass_catalog::{PartState, Records, ReplayError, SUPPORTED_LEVEL, WholeCatalog};

use crate::base::explain;
use crate::stored::{BASE, BASE_KEY, NEWEST, entry_key, read_entries, read_entry, replay_whole, unreadable};
use crate::{Halt, LogError};

const WINDOW: usize = 128;

/// What a sound catalog was found to hold.
#[derive(Debug)]
pub struct Audit {
    /// The result of the replay.
    pub whole: WholeCatalog,
    pub records: u64,
    pub bytes: u64,
    /// The entry that the checkpoint is of, if there is a checkpoint.
    pub checkpoint: Option<Sequence>,
    /// The same for the base.
    pub base: Option<Sequence>,
    /// Whether the replay began at the base. Of the entries up to there, only checksums and links were checked.
    pub began_at_base: bool,
}

/// Replays the log, checking every checksum and link, and that the checkpoint and the base hold exactly what the replay
/// does at their entries. It writes nothing, and the cluster may be running.
pub async fn audit(bucket: &Bucket) -> Result<Audit, LogError> {
    audit_as(bucket, SUPPORTED_LEVEL).await
}

/// [`audit`] for a binary that supports the level `supported`.
pub async fn audit_as(bucket: &Bucket, supported: Level) -> Result<Audit, LogError> {
    match replay(bucket, supported).await {
        Err(error) => Err(explain(bucket, error).await),
        sound => sound,
    }
}

async fn replay(bucket: &Bucket, supported: Level) -> Result<Audit, LogError> {
    // In this order, since the base is a copy of a checkpoint.
    let mut base = BASE.read_whole(bucket, supported).await?;
    let mut checkpoint = NEWEST.read_whole(bucket, supported).await?;
    let first = read_entry(bucket, Sequence(1)).await?;
    let cluster = first.ok_or_else(|| Halt::WrongBucket("it has no first entry".into()))?.cluster;
    let entry_of = |stored: &Option<(Arc<Root>, _)>| stored.as_ref().map(|(root, _)| root.sequence());
    let start = base.as_ref().filter(|(root, _)| root.catalog.needs_base(supported));
    let mut audit = Audit {
        whole: match start {
            Some((root, sections)) => WholeCatalog::of(&root.catalog, sections)
                .map_err(|error| unreadable(BASE_KEY, error.into()))?,
            None => WholeCatalog::empty(cluster),
        },
        records: 0,
        bytes: 0,
        checkpoint: entry_of(&checkpoint),
        base: entry_of(&base),
        began_at_base: start.is_some(),
    };
    if audit.checkpoint.is_some() && audit.checkpoint < audit.base {
        return Err(Halt::Damaged("the checkpoint is older than the base".into()).into());
    }
    let replay = async {
        let (mut last, mut hash, start) = (Sequence(0), 0, audit.whole.catalog.sequence());
        let mut entries = std::pin::pin!(read_entries(bucket, Sequence(1), WINDOW));
        while let Some(entry) = entries.try_next().await? {
            let damaged = |error| unreadable(&entry_key(entry.sequence), error);
            if entry.sequence > start {
                audit.whole.apply_in_bulk(&entry, supported).map_err(damaged)?;
                hash = audit.whole.catalog.hash();
            } else if entry.previous == hash {
                hash = entry.hash();
            } else {
                return Err(damaged(ReplayError::Forked(entry.sequence)).into());
            }
            last = entry.sequence;
            audit.records += Records::new(&entry.records).count() as u64;
            audit.bytes += entry.object.len() as u64;
            if last == start && hash != audit.whole.catalog.hash() {
                return Err(Halt::Damaged(format!("{BASE_KEY}: it is not of this log's entry {last}")).into());
            }
            for (name, stored) in [("base", &mut base), ("checkpoint", &mut checkpoint)] {
                if let Some((root, sections)) = stored.take_if(|(root, _)| root.sequence() == last) {
                    audit.whole.settle()?;
                    compare(name, &audit.whole, &root, &sections)?;
                }
            }
        }
        audit.whole.settle()?;
        Ok(last)
    };
    replay_whole(bucket, Sequence(0), replay).await?;
    match entry_of(&checkpoint).or(entry_of(&base)) {
        Some(entry) => {
            Err(Halt::Damaged(format!("the log ends before the checkpoint's entry {entry}")).into())
        }
        None => Ok(audit),
    }
}

fn compare(name: &str, replayed: &WholeCatalog, root: &Root, sections: &Sections) -> Result<(), LogError> {
    let differs = |what| Err(Halt::Damaged(format!("the {name} and the log disagree about {what}")).into());
    if *root.catalog != replayed.catalog {
        return differs("the level, members, databases or shards".into());
    }
    for part in
        replayed.parts.keys().chain(sections.0.keys().filter(|part| !replayed.parts.contains_key(part)))
    {
        let mut state = PartState::empty(*part);
        state.apply(sections.0.get(part).map(Vec::as_slice), root.sequence())?;
        if state != replayed.part(*part) {
            return differs(part.scope().to_string());
        }
    }
    if root.catalog.lowering().is_some() && is_above_its_level(root, sections) {
        return differs("the level, which some of its records are above".into());
    }
    Ok(())
}

/// A binary that knows such a record would apply it without complaint.
fn is_above_its_level(root: &Root, sections: &Sections) -> bool {
    let mut own = Vec::new();
    root.catalog.write_records(&mut own);
    let mut records = sections.0.values().chain([&own]).flat_map(|records| Records::new(records).flatten());
    records.any(|record| !record.skip_safe && record.id.level() > root.catalog.committed_level())
}
