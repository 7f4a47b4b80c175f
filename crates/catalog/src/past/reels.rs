//! Whether trimmed rows have to be kept as reels, and in which form.
//!
//! Reels serve the undo window and the cursors of feeds. While there is neither, a writer
//! [forgoes](PastChange::ForgoRows) them, and each row is stored once. No rule here asks a clock.

use windlass_base::Sequence;
use windlass_batch::Form;

use super::{note, tombstone};
use crate::records::{DENSE_ROWS, FORGONE_ROWS, NUMBERED_ROWS, REELS, UNDO_OFFER};
use crate::wire::Wire;
use crate::{Catalog, Change, Record, Scope};

/// A feed's cursor lasts for no more entries of the catalog than this.
pub const CURSOR_ENTRIES: u64 = 1 << 17;
/// The note of a feed's use is renewed after so many entries, and lasts until the last cursor since then has ended. Twice
/// its term leaves room for a request that waits.
const FEED_NOTED_EVERY: u64 = CURSOR_ENTRIES / 4;
const FEED_NOTE_LASTS: u64 = 2 * FEED_NOTED_EVERY + CURSOR_ENTRIES;

/// The keys of [`REELS`].
const FEED_USED: &[u8] = b"f";
const NO_WINDOW: &[u8] = b"w";
const MADE_OLDER: &[u8] = b"o";

impl Catalog {
    /// The newest form of rows that may be written.
    pub fn form_of_rows(&self) -> Form {
        let forms = [(DENSE_ROWS, Form::Dense), (NUMBERED_ROWS, Form::Numbered)];
        forms.into_iter().find(|(row, _)| self.level() >= row.level()).map_or(Form::Sorted, |(_, form)| form)
    }

    /// Whether nothing can read the rows that are trimmed now.
    pub fn may_forgo_rows(&self) -> bool {
        self.level() >= FORGONE_ROWS.level()
            && self.horizon().is_some()
            && self.has_no_undo_window()
            && !self.is_feed_noted_within(FEED_NOTE_LASTS)
            && self.grafts().next().is_none()
            && self.reprieved_since().is_none()
    }

    /// What must be committed before a feed gives out a cursor.
    pub fn note_feed(&self) -> Option<Change> {
        let is_due =
            self.committed_level() >= FORGONE_ROWS.level() && !self.is_feed_noted_within(FEED_NOTED_EVERY);
        is_due.then(|| Change::Attach(self.feed_note()))
    }

    pub(crate) fn feed_note(&self) -> Record {
        note(REELS, Scope::Cluster, FEED_USED, self.sequence().encode())
    }

    /// What the coordinator commits if its undo window, with those that are on offer, `is_zero` or is so no longer.
    pub fn note_undo_window(&self, is_zero: bool) -> Option<Change> {
        let record = note(REELS, Scope::Cluster, NO_WINDOW, self.offers());
        let is_zero = is_zero && self.level() >= FORGONE_ROWS.level();
        (is_zero != self.has_no_undo_window())
            .then(|| Change::Attach(if is_zero { record } else { tombstone(&record) }))
    }

    /// Any node may offer an undo, by its own window. That voids the coordinator's note in the same entry.
    fn has_no_undo_window(&self) -> bool {
        self.attachments.get(REELS, Scope::Cluster, NO_WINDOW).is_some_and(|it| *it == self.offers())
    }

    fn offers(&self) -> Vec<u8> {
        let mut sum = xxhash_rust::xxh3::Xxh3::new();
        self.attachments.of_type(UNDO_OFFER).for_each(|offer| sum.update(&offer.body));
        sum.digest().encode()
    }

    fn is_feed_noted_within(&self, entries: u64) -> bool {
        self.entry_of_reels(FEED_USED)
            .is_some_and(|entry| self.sequence().0 <= entry.0.saturating_add(entries))
    }

    /// Whether a lowering waits for the reels to be written again without dense rows.
    pub fn has_reels_to_lower(&self) -> bool {
        self.is_undoing(DENSE_ROWS)
            && self.horizon().is_some()
            && self.descent().map(|it| it.since) != self.entry_of_reels(MADE_OLDER)
    }

    /// Says that they have been, during the lowering that is under way in this catalog.
    pub fn note_lowered_reels(&self) -> Option<Change> {
        Some(Change::Attach(note(REELS, Scope::Cluster, MADE_OLDER, self.descent()?.since.encode())))
    }

    fn entry_of_reels(&self, key: &[u8]) -> Option<Sequence> {
        Sequence::decode(self.attachments.get(REELS, Scope::Cluster, key)?).ok()
    }
}
