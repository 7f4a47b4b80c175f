//! The cuts after which a writer was held up, with writes that no cut had yet.

use windlass_base::Sequence;

use super::{note, tombstone};
use crate::records::LATE_CUT;
use crate::wire::Wire;
use crate::{Catalog, Change, Record, Scope};

/// Every checkpoint's root carries them.
const MOST: usize = 4096;

impl Catalog {
    /// The change by which a writer tells that it has owed the cut `after` another `since` a wall time, if that is news.
    pub fn note_late_cut(&self, after: Sequence, since: i64) -> Option<Change> {
        let is_news = self.keeps(after) && self.cut_owed_since(after).is_none_or(|known| since < known);
        (is_news && self.attachments.of_type(LATE_CUT).count() < MOST)
            .then(|| Change::Attach(note(LATE_CUT, Scope::Cluster, &(after, since).encode(), Vec::new())))
    }

    /// The earliest such time.
    pub fn cut_owed_since(&self, after: Sequence) -> Option<i64> {
        self.attachments.of_type(LATE_CUT).filter_map(read).filter(|it| it.0 == after).map(|it| it.1).min()
    }

    /// The records that remove those from before the horizon.
    pub(crate) fn spent_late_cuts(&self) -> impl Iterator<Item = Record> {
        let is_spent = |it: &&Record| read(it).is_some_and(|(after, _)| !self.keeps(after));
        self.attachments.of_type(LATE_CUT).filter(is_spent).map(tombstone)
    }
}

fn read(record: &Record) -> Option<(Sequence, i64)> {
    Wire::decode(&record.key).ok()
}
