//! Cuts whose dates cannot be trusted.
//!
//! While a jump back of all clocks is in doubt, cuts are dated by counting on from the last recorded time. A process that
//! starts then cannot count how long the cluster had been stopped.

use windlass_base::Sequence;
use windlass_catalog::Cut;
use windlass_cuts::{Past, PastError};
use windlass_log::stored::entry_key;

/// Refuses a cut whose author has only ever counted on, as far back as the `horizon`.
pub(super) async fn check(past: Past<'_>, horizon: Sequence, cut: Cut) -> Result<(), PastError> {
    if !is_counted(past, cut).await? {
        return Ok(());
    }
    let author = past.entry(cut.sequence).await?.author.incarnation;
    let (mut first, mut own) = (horizon.min(cut.sequence), cut.sequence);
    while first < own {
        let probe = Sequence(first.0.midpoint(own.0));
        match past.entry(probe).await?.author.incarnation == author {
            true => own = probe,
            false => first = probe.next(),
        }
    }
    let earliest = loop {
        match Cut::in_entry(&past.entry(first).await?) {
            Some(found) => break found,
            None => first = first.next(),
        }
    };
    match is_counted(past, earliest).await? {
        true => Err(PastError::Unproved(
            "the coordinator had begun while all clocks were behind, and could not date its cuts",
        )),
        false => Ok(()),
    }
}

/// Whether its author's clock and the store's were both behind a cut's date.
async fn is_counted(past: Past<'_>, cut: Cut) -> Result<bool, PastError> {
    let is_behind = |time: i64| time < cut.time.saturating_sub(Cut::SKEW);
    Ok(is_behind(past.entry(cut.sequence).await?.author.wall_time)
        && past.bucket.get(&entry_key(cut.sequence)).await?.is_some_and(|it| is_behind(it.modified)))
}
