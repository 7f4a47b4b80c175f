//! What the log's entries mean to feeds. A node reads each entry once, for all its consumers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_catalog::records::FEED;
use windlass_catalog::{Cut, Entry, Happened, Happening, RowDelete};
use windlass_log::Log;
use windlass_log::stored::{entry_key, read_entries};

use crate::Error;

/// A cursor that is more entries behind is too old. The fastest log takes 20 minutes for these.
const MAX_ENTRIES: u64 = windlass_catalog::CURSOR_ENTRIES;
/// The entries of one read. A history that has fallen further behind than this starts anew.
const STRIDE: u64 = 1024;
const GETS_AT_ONCE: usize = 32;
/// An entry is forgotten once nobody has asked for it for between one and two of these.
const KEPT_FOR: Duration = Duration::from_secs(30);

pub(crate) struct History {
    log: Log,
    known: Mutex<Known>,
    /// Held while newer, or older, entries are read. They are two so that a laggard holds up nobody.
    turns: [tokio::sync::Mutex<()>; 2],
}

/// Consecutive entries.
#[derive(Default)]
struct Known {
    first: u64,
    hashes: VecDeque<u32>,
    happened: BTreeMap<(DatabaseId, Sequence), Vec<Arc<Happened>>>,
    /// The time of each cut.
    cuts: BTreeMap<Sequence, i64>,
    /// The last that lacks its remarks, since the level had fallen.
    last_unremarked: u64,
    /// The oldest that has been asked for, and since when.
    wanted: Option<(u64, Instant)>,
}

/// What lies between two entries, for one database.
#[derive(Default)]
pub(crate) struct Ahead {
    pub happened: Vec<Arc<Happened>>,
    /// Of the earlier entry, and of the first in `happened`.
    pub hashes: [u32; 2],
}

impl History {
    pub fn new(log: Log) -> Self {
        Self { log, known: Mutex::default(), turns: Default::default() }
    }

    /// What has happened after the entry `after`, up to one that this node has applied.
    pub async fn between(
        &self,
        database: DatabaseId,
        after: Sequence,
        through: Sequence,
    ) -> Result<Ahead, Error> {
        let (ahead, is_remarked) = self.look_up(database, after, through).await?;
        is_remarked.then_some(ahead).ok_or_else(Error::too_old)
    }

    /// The same, and whether all those entries have their remarks.
    async fn look_up(
        &self,
        database: DatabaseId,
        after: Sequence,
        through: Sequence,
    ) -> Result<(Ahead, bool), Error> {
        if through.0 - after.0 > MAX_ENTRIES {
            return Err(Error::too_old());
        }
        loop {
            let (side, missing) = {
                let mut known = self.known.lock();
                known.note_want(after.0);
                match known.missing(after.0, through.0) {
                    None => {
                        return Ok((known.ahead(database, after, through), known.last_unremarked <= after.0));
                    }
                    Some(missing) => missing,
                }
            };
            let _turn = self.turns[side].lock().await;
            if self.known.lock().missing(after.0, through.0) == Some((side, missing.clone())) {
                let read = self.read(missing).await?;
                self.known.lock().join(read);
            }
        }
    }

    /// The deletions among `happened` that can no longer be taken back, and were not. That is so before the entry `kept`,
    /// and before a cut that was made by the time `lapsed`.
    pub fn lapsed_deletes(
        &self,
        happened: &[Arc<Happened>],
        kept: Sequence,
        lapsed: i64,
    ) -> Vec<(TableId, RowDelete)> {
        let has_lapsed = |entry: Sequence| {
            entry < kept
                || self.known.lock().cuts.range(entry.next()..).next().is_some_and(|it| *it.1 <= lapsed)
        };
        let mut all = Vec::new();
        for Happened { scope, what, .. } in happened.iter().map(Arc::as_ref) {
            match (scope.table(), what) {
                (Some((_, table)), Happening::Deleted(it)) if has_lapsed(it.sequence) => {
                    all.push((table, it.clone()))
                }
                (Some((_, table)), Happening::Undeleting { deletes, .. }) => {
                    all.retain(|it| it.0 != table || !deletes.contains(&it.1));
                }
                _ => {}
            }
        }
        all
    }

    /// How the graft began that the entry `end` ends.
    pub async fn beginning(
        &self,
        database: DatabaseId,
        graft: u64,
        end: Sequence,
    ) -> Result<Arc<Happened>, Error> {
        let begins = |it: &Arc<Happened>| matches!(it.what, Happening::Undeleting { graft: id, .. } | Happening::Restoring(id) if id == graft);
        let mut reach = 1;
        loop {
            let after = Sequence(end.0.saturating_sub(reach).max(1));
            let (ahead, _) = self.look_up(database, after, end).await?;
            match ahead.happened.into_iter().find(begins) {
                Some(found) => return Ok(found),
                None if after.0 == 1 => return Err(Error::too_old()),
                None => reach *= 2,
            }
        }
    }

    async fn read(&self, wanted: RangeInclusive<u64>) -> Result<Known, Error> {
        let mut read = Known { first: *wanted.start(), ..Known::default() };
        let held: Vec<_> = wanted.clone().rev().map_while(|it| self.log.held_entry(Sequence(it))).collect();
        let stored = wanted.count() - held.len();
        if stored > 0 {
            // No fewer at once for a few entries: they come only once the rest of their stretch has been read.
            let mut entries =
                read_entries(self.log.bucket(), Sequence(read.first), GETS_AT_ONCE).take(stored).boxed();
            while let Some(entry) = entries.try_next().await? {
                read.push(&entry)?;
            }
            if read.hashes.len() < stored {
                return Err(Error::Lost(format!("{} is missing", entry_key(Sequence(read.end())))));
            }
        }
        held.iter().rev().try_for_each(|entry| read.push(entry))?;
        Ok(read)
    }
}

impl Known {
    fn end(&self) -> u64 {
        self.first + self.hashes.len() as u64
    }

    fn push(&mut self, entry: &Entry) -> Result<(), Error> {
        let unreadable = |error| Error::Lost(format!("{}: {error}", entry_key(entry.sequence)));
        for happened in Happened::in_entry(entry).map_err(unreadable)? {
            let Some(database) = happened.scope.database() else { continue };
            self.happened.entry((database, entry.sequence)).or_default().push(happened.into());
        }
        self.cuts.extend(Cut::in_entry(entry).map(|it| (it.sequence, it.time)));
        if entry.level < FEED.level() {
            self.last_unremarked = entry.sequence.0;
        }
        self.hashes.push_back(entry.hash() as u32);
        Ok(())
    }

    /// The next entries to read, with 0 if they are newer than these and 1 if older.
    fn missing(&self, first: u64, last: u64) -> Option<(usize, RangeInclusive<u64>)> {
        if self.hashes.is_empty() || last >= self.end() + STRIDE {
            Some((0, last..=last))
        } else if last >= self.end() {
            Some((0, self.end()..=last))
        } else {
            (first < self.first).then(|| (1, first.max(self.first.saturating_sub(STRIDE))..=self.first - 1))
        }
    }

    /// If the two do not adjoin, the newer stays.
    fn join(&mut self, read: Self) {
        if read.first == self.end() {
            self.hashes.extend(read.hashes);
        } else if read.end() == self.first {
            read.hashes.iter().rev().for_each(|&hash| self.hashes.push_front(hash));
            self.first = read.first;
        } else {
            if read.first > self.end() {
                *self = Self { wanted: self.wanted, ..read };
            }
            return;
        }
        self.happened.extend(read.happened);
        self.cuts.extend(read.cuts);
        self.last_unremarked = self.last_unremarked.max(read.last_unremarked);
    }

    fn note_want(&mut self, entry: u64) {
        let now = Instant::now();
        let (oldest, since) = self.wanted.map_or((entry, now), |(oldest, since)| (oldest.min(entry), since));
        self.wanted = Some((oldest, since));
        if now >= since + KEPT_FOR {
            let first = oldest.clamp(self.first, self.end());
            self.hashes.drain(..(first - self.first) as usize);
            self.happened.retain(|&(_, sequence), _| sequence.0 >= first);
            self.cuts = self.cuts.split_off(&Sequence(first));
            (self.first, self.wanted) = (first, Some((entry, now)));
        }
    }

    fn ahead(&self, database: DatabaseId, after: Sequence, through: Sequence) -> Ahead {
        let entries = self.happened.range((database, after.next())..(database, through.next()));
        let happened: Vec<_> = entries.flat_map(|it| it.1).cloned().collect();
        let hashes = [after, happened.first().map_or(after, |it| it.sequence)];
        let hashes = hashes.map(|it| self.hashes[(it.0 - self.first) as usize]);
        Ahead { happened, hashes }
    }
}
