//! Finding the cut for a time, by bisecting the log.

use std::pin::pin;

use futures::TryStreamExt;
use windlass_base::Sequence;
use windlass_catalog::{Catalog, Cut, Entry};
use windlass_log::stored::{entry_key, read_entries};

use crate::{Past, PastError};

const READS_AT_ONCE: usize = 16;
/// In nanoseconds. Any longer is taken for a fault of the coordinator's clock.
const HELD_UP: std::ops::Range<i64> = 1_000_000_000..60_000_000_000;

impl Past<'_> {
    /// The last cut of `catalog` that was made by the wall time `time`. `None` if that is before its horizon.
    pub async fn cut_at(self, catalog: &Catalog, time: i64) -> Result<Option<Cut>, PastError> {
        let Some((mut found, last)) = catalog.horizon().zip(catalog.last_cut()) else { return Ok(None) };
        if last.time <= time || found.time > time {
            return Ok(Some(last).filter(|last| last.time <= time));
        }
        // The first cut from this entry on is too late.
        let mut beyond = last.sequence;
        while found.sequence.next() < beyond {
            let middle = Sequence(found.sequence.next().0.midpoint(beyond.0));
            match self.first_cut(middle, beyond).await? {
                Some(cut) if cut.time <= time => found = cut,
                _ => beyond = middle,
            }
        }
        Ok(Some(found))
    }

    /// The same, unless that cut was held up on its way until well after `time`, and may hold what was sent meanwhile.
    pub async fn cut_before(self, catalog: &Catalog, time: i64) -> Result<Option<Cut>, PastError> {
        let Some(cut) = self.cut_at(catalog, time).await? else { return Ok(None) };
        let entry = pin!(read_entries(self.bucket, cut.sequence, READS_AT_ONCE)).try_next().await?;
        match entry.is_some_and(|it| HELD_UP.contains(&it.author.wall_time.saturating_sub(time))) {
            true => Ok(self.cut_at(catalog, cut.time - 1).await?.or(Some(cut))),
            false => Ok(Some(cut)),
        }
    }

    /// An entry that has been committed.
    pub async fn entry(self, sequence: Sequence) -> Result<Entry, PastError> {
        let entry = pin!(read_entries(self.bucket, sequence, 1)).try_next().await?;
        entry.ok_or_else(|| PastError::missing(&entry_key(sequence)))
    }

    async fn first_cut(self, from: Sequence, before: Sequence) -> Result<Option<Cut>, PastError> {
        let mut entries = pin!(read_entries(self.bucket, from, READS_AT_ONCE));
        for sequence in (from.0..before.0).map(Sequence) {
            let entry = entries.try_next().await?.ok_or_else(|| PastError::missing(&entry_key(sequence)))?;
            if let Some(cut) = Cut::in_entry(&entry) {
                return Ok(Some(cut));
            }
        }
        Ok(None)
    }
}
