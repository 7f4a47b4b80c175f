//! Finding the cut for a time, by bisecting the log.
//!
//! Dates rise within an *era*, which begins at the horizon or where the clocks were set back. The newest era that reaches
//! back to a time has the say, since the present clocks are the ones to believe.

use std::pin::pin;

use futures::TryStreamExt;
use windlass_base::Sequence;
use windlass_catalog::records::DESCENT;
use windlass_catalog::{Catalog, Cut, Entry, Records};
use windlass_log::stored::{entry_key, read_entries};

use crate::{Past, PastError};

const READS_AT_ONCE: usize = 16;
/// In nanoseconds. Any longer is taken for a fault of the coordinator's clock.
const HELD_UP: std::ops::Range<i64> = 1_000_000_000..60_000_000_000;

/// A change is in a cut this soon, unless a node fails.
const PROMPT: i64 = 1_000_000_000;

/// Over a second without a cut. Mostly nothing happened in it, but whoever was to ask for the next may have died.
pub struct Lull {
    /// The last entry that is known to precede the time, which may be the cut.
    pub last: Cut,
    /// The cut that ends it.
    pub next: Cut,
}

impl Past<'_> {
    /// The last cut of `catalog` that was made by the wall time `time`. `None` if that is before its horizon.
    pub async fn cut_at(self, catalog: &Catalog, time: i64) -> Result<Option<Cut>, PastError> {
        let Some((horizon, last)) = catalog.horizon().zip(catalog.last_cut()) else { return Ok(None) };
        if last.time <= time {
            return Ok(Some(last));
        }
        // Release 0.8.0 records no setback, so the newest era may have cuts from the future.
        let (mut end, mut latest) = (last.sequence, last.time.saturating_add(Cut::SKEW));
        for first in catalog.setbacks().into_iter().rev().chain([horizon]) {
            if first.time <= time {
                return self.bisect(first, end, time, latest).await.map(Some);
            }
            (end, latest) = (first.sequence, i64::MAX);
        }
        Ok(None)
    }

    /// It probes the same entries wherever the era ends. So it finds the same cut each time, even among those of release
    /// 0.8.0, whose dates may fall.
    async fn bisect(
        self,
        mut found: Cut,
        mut end: Sequence,
        time: i64,
        latest: i64,
    ) -> Result<Cut, PastError> {
        let mut reached = 0;
        for bit in (0..=end.0.ilog2()).rev() {
            let probe = Sequence(reached | 1 << bit);
            if probe > found.sequence {
                match self.first_cut(probe, end, latest).await? {
                    Some(cut) if cut.time <= time => found = cut,
                    _ => {
                        end = end.min(probe);
                        continue;
                    }
                }
            }
            reached = probe.0;
        }
        Ok(found)
    }

    /// What the log has between a cut and a later time, unless that is within a second. A cut after the time must exist.
    pub async fn lull_after(self, catalog: &Catalog, cut: Cut, time: i64) -> Result<Option<Lull>, PastError> {
        if time.saturating_sub(cut.time) <= PROMPT {
            return Ok(None);
        }
        let first = self.entry(cut.sequence).await?.author;
        let (mut last, mut sequence) = (cut, cut.sequence);
        let mut entries = pin!(read_entries(self.bucket, sequence.next(), READS_AT_ONCE));
        let (next, author) = loop {
            sequence = sequence.next();
            let entry = entries.try_next().await?.ok_or_else(|| PastError::missing(&entry_key(sequence)))?;
            if let Some(next) = Cut::in_entry(&entry) {
                break (next, entry.author);
            }
            // An author's clock is unchecked, so it counts only as far as the cut's date bears it out.
            let wall = entry.author.wall_time;
            let made = wall.max(cut.time.saturating_add(wall.saturating_sub(first.wall_time)));
            let is_dated = entry.author.incarnation == first.incarnation && wall >= first.wall_time;
            if is_dated && made <= time && last.sequence.next() == sequence {
                last = Cut { sequence, time: made };
            }
            if made.saturating_add(PROMPT) < time
                && Records::new(&entry.records).flatten().any(|it| it.id == DESCENT)
            {
                return Err(PastError::Unproved("the level was being lowered, and no cut was made"));
            }
        };
        let newest = catalog.last_cut().map(|it| Cut { time: it.time.saturating_add(Cut::SKEW), ..it });
        if catalog
            .setbacks()
            .into_iter()
            .chain(newest)
            .any(|it| it.sequence > next.sequence && it.time < next.time)
        {
            return Err(PastError::Unproved(
                "the clocks were ahead at about that time, and have been set back since",
            ));
        }
        // A coordinator that lives makes a cut after each entry.
        Ok(Some(Lull { last: if author.incarnation == first.incarnation { cut } else { last }, next }))
    }

    /// The same, unless that cut was held up on its way until well after `time`, and may hold what was sent meanwhile.
    pub async fn cut_before(self, catalog: &Catalog, time: i64) -> Result<Option<Cut>, PastError> {
        let Some(cut) = self.cut_at(catalog, time).await? else { return Ok(None) };
        match HELD_UP.contains(&self.entry(cut.sequence).await?.author.wall_time.saturating_sub(time)) {
            true => Ok(self.cut_at(catalog, cut.time - 1).await?.or(Some(cut))),
            false => Ok(Some(cut)),
        }
    }

    /// An entry that has been committed.
    pub async fn entry(self, sequence: Sequence) -> Result<Entry, PastError> {
        let entry = pin!(read_entries(self.bucket, sequence, 1)).try_next().await?;
        entry.ok_or_else(|| PastError::missing(&entry_key(sequence)))
    }

    /// It passes over those that are dated after `latest`.
    async fn first_cut(
        self,
        from: Sequence,
        before: Sequence,
        latest: i64,
    ) -> Result<Option<Cut>, PastError> {
        let mut entries = pin!(read_entries(self.bucket, from, READS_AT_ONCE));
        for sequence in (from.0..before.0).map(Sequence) {
            let entry = entries.try_next().await?.ok_or_else(|| PastError::missing(&entry_key(sequence)))?;
            if let Some(cut) = Cut::in_entry(&entry).filter(|it| it.time <= latest) {
                return Ok(Some(cut));
            }
        }
        Ok(None)
    }
}
