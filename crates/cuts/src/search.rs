//! Finding the cut for a time, by bisecting the log.
//!
//! Dates rise within an *era*, which begins at the horizon or where the clocks were set back. The newest era that reaches
//! back to a time has the say, since the present clocks are the ones to believe. But they may have been behind when that
//! began, and mended since. So it has no say over an older era's cuts that may be dated rightly.

use std::ops::RangeInclusive;
use std::pin::pin;

use futures::TryStreamExt;
use windlass_base::Sequence;
use windlass_catalog::records::{CUTS, DESCENT};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Cut, Descent, Entry, Records};
use windlass_log::stored::{entry_key, read_entries, read_one};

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
    /// The wall time by which that had been committed. It may have been held up on its way.
    pub end: i64,
    /// The entries in it whose cut was overdue by the time: when the first was made, and the last.
    pub overdue: Option<(i64, Sequence)>,
}

struct Era {
    first: Cut,
    end: Sequence,
    /// Release 0.8.0 records no setback, so an era may have cuts with other dates than these. They are passed over.
    dates: RangeInclusive<i64>,
}

/// Oldest first.
fn eras(catalog: &Catalog) -> Vec<Era> {
    let Some((horizon, last)) = catalog.horizon().zip(catalog.last_cut()) else { return Vec::new() };
    let firsts = Vec::from_iter([horizon].into_iter().chain(catalog.setbacks()));
    let newest = (last.sequence.next(), last.time.saturating_add(Cut::SKEW));
    let ends = firsts[1..].iter().map(|next| (next.sequence, i64::MAX)).chain([newest]);
    let era = |(&first, (end, latest)): (&Cut, _)| Era {
        first,
        end,
        dates: first.time.saturating_sub(Cut::SKEW)..=latest,
    };
    firsts.iter().zip(ends).map(era).collect()
}

impl Past<'_> {
    /// The last cut of `catalog` that was made by the wall time `time`. `None` if that is before its horizon.
    pub async fn cut_at(self, catalog: &Catalog, time: i64) -> Result<Option<Cut>, PastError> {
        let Some((_, last)) = catalog.horizon().zip(catalog.last_cut()) else { return Ok(None) };
        if last.time <= time {
            return Ok(Some(last));
        }
        match eras(catalog).iter().rfind(|era| era.first.time <= time) {
            Some(era) => self.bisect(era, time).await,
            None => Ok(None),
        }
    }

    /// The last cut that was made by `time`, and follows none that was made between then and `now`. What lies before it is
    /// that old, whichever way the clocks were wrong.
    pub async fn cut_lapsed(self, catalog: &Catalog, time: i64, now: i64) -> Result<Option<Cut>, PastError> {
        let (eras, mut lapsed) = (eras(catalog), None);
        let Some((newest, older)) = eras.split_last() else { return Ok(None) };
        for era in older {
            let found = self.bisect(era, time).await?;
            lapsed = found.or(lapsed);
            if self.bisect(era, now.saturating_add(Cut::SKEW)).await? != found {
                return Ok(lapsed);
            }
        }
        match catalog.last_cut().filter(|last| last.time <= time && newest.dates.contains(&last.time)) {
            None => Ok(self.bisect(newest, time).await?.or(lapsed)),
            last => Ok(last),
        }
    }

    /// It probes the same entries wherever the era ends. So it finds the same cut each time, even among those of release
    /// 0.8.0, whose dates may fall.
    async fn bisect(self, era: &Era, time: i64) -> Result<Option<Cut>, PastError> {
        let (mut found, mut end, mut reached) = (era.first, era.end, 0);
        if found.time > time {
            return Ok(None);
        }
        for bit in (0..=end.0.ilog2()).rev() {
            let probe = Sequence(reached | 1 << bit);
            if probe > found.sequence {
                match self.first_cut(probe, end, &era.dates).await? {
                    Some(cut) if cut.time <= time => found = cut,
                    _ => {
                        end = end.min(probe);
                        continue;
                    }
                }
            }
            reached = probe.0;
        }
        Ok(Some(found))
    }

    /// What the log has between a cut and a later time, unless that is within a second. A cut after the time must exist.
    pub async fn lull_after(self, catalog: &Catalog, cut: Cut, time: i64) -> Result<Option<Lull>, PastError> {
        if time.saturating_sub(cut.time) <= PROMPT {
            return Ok(None);
        }
        let first = self.entry(cut.sequence).await?.author;
        let (mut last, mut sequence, mut overdue) = (cut, cut.sequence, None);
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
            if is_dated && made.saturating_add(PROMPT) < time {
                overdue = Some((overdue.map_or(made, |(since, _)| since), sequence));
            }
            if made.saturating_add(PROMPT) < time && stops_cuts(&entry) {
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
        let last = if author.incarnation == first.incarnation { cut } else { last };
        let overdue = overdue.filter(|(since, _)| since.saturating_add(PROMPT) < author.wall_time);
        Ok(Some(Lull { last, next, end: next.time.max(author.wall_time), overdue }))
    }

    /// The same, unless that cut was held up on its way until well after `time`, and may hold what was sent meanwhile.
    pub async fn cut_before(self, catalog: &Catalog, time: i64) -> Result<Option<Cut>, PastError> {
        let Some(cut) = self.cut_at(catalog, time).await? else { return Ok(None) };
        for older in eras(catalog).iter().filter(|era| era.end <= cut.sequence && time - cut.time > PROMPT) {
            if self.bisect(older, time).await?.is_some_and(|it| it.time > cut.time.saturating_add(Cut::SKEW))
            {
                return Err(PastError::Unproved("the clocks were set back, and have passed that time twice"));
            }
        }
        match HELD_UP.contains(&self.entry(cut.sequence).await?.author.wall_time.saturating_sub(time)) {
            true => Ok(self.cut_at(catalog, cut.time - 1).await?.or(Some(cut))),
            false => Ok(Some(cut)),
        }
    }

    /// The first cut after an entry, if `catalog` has any.
    pub async fn cut_after(self, catalog: &Catalog, entry: Sequence) -> Result<Option<Cut>, PastError> {
        self.first_cut(entry.next(), catalog.sequence().next(), &(i64::MIN..=i64::MAX)).await
    }

    /// An entry that has been committed.
    pub async fn entry(self, sequence: Sequence) -> Result<Entry, PastError> {
        read_one(self.bucket, sequence).await?.ok_or_else(|| PastError::missing(&entry_key(sequence)))
    }

    /// It passes over those that are dated after `latest`.
    async fn first_cut(
        self,
        from: Sequence,
        before: Sequence,
        dates: &RangeInclusive<i64>,
    ) -> Result<Option<Cut>, PastError> {
        let mut entries = pin!(read_entries(self.bucket, from, READS_AT_ONCE));
        for sequence in (from.0..before.0).map(Sequence) {
            let entry = entries.try_next().await?.ok_or_else(|| PastError::missing(&entry_key(sequence)))?;
            if let Some(cut) = Cut::in_entry(&entry).filter(|it| dates.contains(&it.time)) {
                return Ok(Some(cut));
            }
        }
        Ok(None)
    }
}

/// Whether it orders a lowering to a level without cuts, as 0.8.1 can. They go on through any other.
fn stops_cuts(entry: &Entry) -> bool {
    let mut orders = Records::new(&entry.records).flatten().filter(|it| it.id == DESCENT);
    orders.any(|it| Descent::decode(it.body).is_ok_and(|order| order.to < CUTS.level()))
}
