//! Telling a past that this bucket holds from one that only its catalog names, as after the restore of a backup.

use windlass_base::Sequence;
use windlass_blob::{RESTORED_KEY, last_inherited};
use windlass_catalog::{Cut, PastChange};
use windlass_cuts::keys;
use windlass_log::stored::{entry_key, history_key};

use crate::Error;
use crate::owner::Owner;

/// Makes sure that there is a horizon, and that all from there on happened on this bucket. Any node may, at any time.
pub(in crate::past) async fn begin(owner: &Owner) -> Result<(), Error> {
    let Owner { bucket, log, clock, .. } = owner;
    if bucket.get(keys::BEGUN).await?.is_some() && log.current().horizon().is_some() {
        return Ok(());
    }
    windlass_cuts::make(log, || clock.for_cuts()).await?;
    if let Some(cut) = first_entry_here(owner).await? {
        log.commit(PastChange::Horizon { cut, now: None }).await?;
        tracing::info!("this bucket was made from a backup, so its past begins anew");
    }
    Ok(bucket.put(keys::BEGUN, Default::default()).await?)
}

/// The first entry that was made on this bucket, if a restore has filled it and the horizon lies before that.
///
/// An entry must show that in two ways: its author joined later than the backup's, and the store dates it after the restore.
/// Earlier releases' restores name too few of those authors or none, and a store's processes differ about the time.
async fn first_entry_here(owner: &Owner) -> Result<Option<Cut>, Error> {
    let (catalog, past, bucket) = (owner.log.current(), owner.past(), &owner.bucket);
    let inherited = last_inherited(bucket, owner.cluster).await?;
    let restored = bucket.get(RESTORED_KEY).await?.map(|it| it.modified);
    let is_here = |sequence| async move {
        let stored = match bucket.get(&entry_key(sequence)).await? {
            Some(entry) => Some(entry.modified),
            None => bucket.get(&history_key(sequence)).await?.map(|pack| pack.modified),
        };
        Ok::<_, Error>(stored > restored && Some(past.entry(sequence).await?.author.incarnation) > inherited)
    };
    let Some(horizon) = catalog.horizon().filter(|_| inherited.is_some() || restored.is_some()) else {
        return Ok(None);
    };
    if is_here(horizon.sequence).await? {
        return Ok(None);
    }
    let (mut elsewhere, mut here) = (horizon.sequence, catalog.sequence());
    while elsewhere.next() < here {
        let middle = Sequence(elsewhere.0.midpoint(here.0));
        *if is_here(middle).await? { &mut here } else { &mut elsewhere } = middle;
    }
    Ok(Some(Cut {
        sequence: here,
        time: past.entry(here).await?.author.wall_time.min(owner.clock.for_cuts()),
    }))
}
