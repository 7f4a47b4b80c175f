//! Telling a past that this bucket holds from one that only its catalog names, as after the restore of a backup.

use windlass_base::Sequence;
use windlass_blob::last_inherited;
use windlass_catalog::{Cut, PastChange};
use windlass_cuts::keys;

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

/// The first entry by a node that joined on this bucket, if the horizon lies before that.
async fn first_entry_here(owner: &Owner) -> Result<Option<Cut>, Error> {
    let (catalog, past) = (owner.log.current(), owner.past());
    let Some((inherited, horizon)) =
        last_inherited(&owner.bucket, owner.cluster).await?.zip(catalog.horizon())
    else {
        return Ok(None);
    };
    if past.entry(horizon.sequence).await?.author.incarnation > inherited {
        return Ok(None);
    }
    let (mut elsewhere, mut here) = (horizon.sequence, past.entry(catalog.sequence()).await?);
    while elsewhere.next() < here.sequence {
        match past.entry(Sequence(elsewhere.0.midpoint(here.sequence.0))).await? {
            entry if entry.author.incarnation > inherited => here = entry,
            entry => elsewhere = entry.sequence,
        }
    }
    Ok(Some(Cut { sequence: here.sequence, time: here.author.wall_time.min(owner.clock.for_cuts()) }))
}
