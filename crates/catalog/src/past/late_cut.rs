//! The cuts that came late: after a writer was held up with writes that no cut had yet, or long after their own date.

use windlass_base::Sequence;

use super::{note, tombstone};
use crate::records::{HELD_UP_CUT, LATE_CUT};
use crate::wire::Wire;
use crate::{Catalog, Change, Record, Scope, wire_enum};

/// Every checkpoint's root carries them. Past so many of a kind, a note is of a whole stretch of entries.
const MOST: usize = 4096;
const STRETCH: u64 = 4096;

/// The keys of [`HELD_UP_CUT`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum HeldUp {
    /// The cut was stored only by this wall time.
    Landed { cut: Sequence, by: i64 },
    /// Any cut in the stretch that ends with this entry may have come late, in either way.
    Stretch { last: Sequence },
}

wire_enum!(HeldUp { 1 => Landed { cut, by }, 2 => Stretch { last } });

impl HeldUp {
    fn stretch_of(cut: Sequence) -> Self {
        Self::Stretch { last: Sequence(cut.0 | (STRETCH - 1)) }
    }

    fn note(self) -> Change {
        Change::Attach(note(HELD_UP_CUT, Scope::Cluster, &self.encode(), Vec::new()))
    }
}

impl Catalog {
    /// The change by which a writer tells that it has owed the cut `after` another `since` a wall time, if that is news.
    pub fn note_late_cut(&self, after: Sequence, since: i64) -> Option<Change> {
        let is_news = self.keeps(after) && self.cut_owed_since(after).is_none_or(|known| since < known);
        is_news.then(|| match self.attachments.of_type(LATE_CUT).count() < MOST {
            true => Change::Attach(note(LATE_CUT, Scope::Cluster, &(after, since).encode(), Vec::new())),
            false => HeldUp::stretch_of(after).note(),
        })
    }

    /// The earliest such time. It is `i64::MIN` if nothing is known but that there may be one.
    pub fn cut_owed_since(&self, after: Sequence) -> Option<i64> {
        let noted =
            self.attachments.of_type(LATE_CUT).filter_map(read).filter(|it| it.0 == after).map(|it| it.1);
        noted.chain(self.is_in_late_stretch(after).then_some(i64::MIN)).min()
    }

    /// The change by which a member that has waited for a cut tells `by` which wall time that came, if that is news.
    pub fn note_landing(&self, cut: Sequence, by: i64) -> Option<Change> {
        let is_news = self.keeps(cut) && self.cut_landed_by(cut).is_none();
        is_news.then(|| match self.held_up().count() < MOST {
            true => HeldUp::Landed { cut, by }.note(),
            false => HeldUp::stretch_of(cut).note(),
        })
    }

    /// The earliest such time. It is `i64::MAX` if nothing is known but that there may be one.
    pub fn cut_landed_by(&self, cut: Sequence) -> Option<i64> {
        let time =
            |it| if let HeldUp::Landed { cut: its, by } = it { (its == cut).then_some(by) } else { None };
        self.held_up().filter_map(time).chain(self.is_in_late_stretch(cut).then_some(i64::MAX)).min()
    }

    fn is_in_late_stretch(&self, cut: Sequence) -> bool {
        self.attachments.get(HELD_UP_CUT, Scope::Cluster, &HeldUp::stretch_of(cut).encode()).is_some()
    }

    fn held_up(&self) -> impl Iterator<Item = HeldUp> {
        self.attachments.of_type(HELD_UP_CUT).filter_map(|it| HeldUp::decode(&it.key).ok())
    }

    /// The records that remove those from before the horizon.
    pub(crate) fn spent_late_cuts(&self) -> impl Iterator<Item = Record> {
        let entry = |it: &Record| match it.id {
            LATE_CUT => read(it).map(|it| it.0),
            _ => HeldUp::decode(&it.key)
                .ok()
                .map(|(HeldUp::Landed { cut: last, .. } | HeldUp::Stretch { last })| last),
        };
        let all = [LATE_CUT, HELD_UP_CUT].into_iter().flat_map(|id| self.attachments.of_type(id));
        all.filter(move |it| entry(it).is_some_and(|it| !self.keeps(it))).map(tombstone)
    }
}

fn read(record: &Record) -> Option<(Sequence, i64)> {
    Wire::decode(&record.key).ok()
}
