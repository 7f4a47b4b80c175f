//! Checking and mending the gaps of the past: slots that were lost after their rows had been flushed, and before they were packed.

use std::sync::Arc;

use windlass_cuts::{Gap, PastError};
use windlass_files::{Damage, Error};
use windlass_stream::fill_gap;
use windlass_stream::slot::SlotId;

use super::census::Census;
use super::copies::Copies;
use super::reading::Read;
use super::{Finding, Object, Outcome, slots};

/// One that is not trimmed is checked with its stream.
pub(super) fn is_trimmed(census: &Census, id: SlotId) -> bool {
    let catalog = &census.catalog;
    catalog.stream(id.stream).map_or(catalog.has_closed(id.stream), |it| it.is_trimmed(id.slot))
}

pub(super) async fn check(census: &Census) -> Result<Vec<Finding>, Error> {
    let (past, catalog, mut findings) = (census.files().past(), &census.catalog, Vec::new());
    for gap in past.gaps(None).await? {
        let id = SlotId::from(gap);
        let is_missed = match past.gap(gap).await {
            Ok(Some(it)) => !it.is_given_up && it.lacking.iter().any(|&it| catalog.database(it).is_some()),
            Ok(None) | Err(PastError::Lost { .. }) => false,
            Err(error) => return Err(error.into()),
        };
        if !is_missed || !is_trimmed(census, id) {
            continue;
        }
        let damage = match census.read_object(&id.key()).await? {
            Read::Gone => Damage::missing(id.key()),
            Read::Withheld(why) => Damage::unreadable(id.key(), why),
            Read::Found(body) => match slots::read(catalog.cluster(), id, &body) {
                Err(damage) => Damage::of_slot(id.key(), damage),
                // Its writer will fill the gap.
                Ok(()) if catalog.stream(id.stream).is_some() => continue,
                Ok(()) => Damage::unreadable(id.key(), "its stream was closed before it was put back"),
            },
        };
        findings.push(Finding { damage, holds: Vec::new(), object: Object::Slot(id) });
    }
    Ok(findings)
}

/// Without a copy the gap stays, so that whatever needs its rows goes on failing. The shards have them all.
pub(super) async fn mend(
    census: &Census,
    copies: Option<&Copies<'_>>,
    finding: &Finding,
    id: SlotId,
) -> Result<Outcome, Error> {
    let (past, catalog) = (census.files().past(), Arc::new(census.catalog.clone()));
    if let Read::Found(body) = census.read_object(&id.key()).await?
        && fill_gap(&census.bucket, &catalog, id, &body).await?
    {
        return Ok(Outcome::Derived);
    } else if let Some(copies) = copies
        && let Some(copy) = copies.of(census, finding).await?
        && fill_gap(&census.bucket, &catalog, id, &copy).await?
    {
        return Ok(Outcome::FromBackup);
    } else if let Some(gap) = past.gap(id.into()).await? {
        past.put_gap(&Gap { is_given_up: true, ..gap }).await?;
    }
    Ok(Outcome::Derived)
}
