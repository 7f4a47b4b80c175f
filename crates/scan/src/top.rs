//! The first rows in some order, kept in bounded memory.

use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use windlass_base::ColumnKind;
use windlass_base::cpu::vectorised;

use crate::{Datum, Frame, SortKey, Top, rank};

/// Rows that wait to be sorted may take this much, and a quarter of what the kept rows do.
const WAITING_BYTES: usize = 4 << 20;

/// What the lists of one scan's slices share: the best score that a full one has ended with. No row below it can be
/// among the first of them all.
#[derive(Clone, Debug, Default)]
pub struct Bar(Arc<AtomicU64>);

/// The result of an [`crate::Output::Top`] while it is being computed.
#[derive(Debug)]
pub struct TopRows {
    key: SortKey,
    key_kind: ColumnKind,
    descending: bool,
    limit: usize,
    rows: Frame,
    /// Whether `rows` begins with `limit` sorted rows, the last of which is the one to beat.
    full: bool,
    /// The size of `rows` when they were last cut.
    kept_bytes: usize,
    bar: Option<Bar>,
}

impl TopRows {
    pub fn new(top: &Top) -> Self {
        let key_kind = match top.key {
            SortKey::Time => ColumnKind::Integer,
            SortKey::Column { index, .. } => top.columns[index as usize].kind,
        };
        let rows = Frame::new(top.columns.iter().map(|column| column.kind));
        Self {
            key: top.key,
            key_kind,
            descending: top.descending,
            limit: top.limit as usize,
            rows,
            full: false,
            kept_bytes: 0,
            bar: None,
        }
    }

    /// One of several lists of different rows, which will be merged. It may end with fewer rows than its limit.
    #[must_use]
    pub fn sharing(self, bar: Option<Bar>) -> Self {
        Self { bar, ..self }
    }

    /// Higher for a number that comes sooner in the result.
    #[inline(always)]
    fn score(&self, word: u64) -> u64 {
        rank(self.key_kind, word) ^ if self.descending { 0 } else { u64::MAX }
    }

    #[inline]
    fn least_score(&self) -> u64 {
        self.bar.as_ref().map_or(0, |bar| bar.0.load(Relaxed))
    }

    /// The positions of those of `words`, which are sort keys, that it [admits](Self::admits).
    pub fn admitted(&self, words: &[u64]) -> Vec<u32> {
        const BLOCK: usize = 32;
        let (least, mut found) = (self.least_score(), Vec::new());
        vectorised(
            words.len(),
            #[inline(always)]
            || {
                for (start, block) in (0..).step_by(BLOCK).zip(words.chunks(BLOCK)) {
                    let mut has_any = false;
                    for &word in block {
                        has_any |= self.score(word) >= least;
                    }
                    if has_any {
                        let admitted =
                            (start..).zip(block).filter(|(_, word)| self.admits(Datum::Word(**word)));
                        found.extend(admitted.map(|(position, _)| position));
                    }
                }
            },
        );
        found
    }

    fn raise_bar(&self) {
        if let Some(bar) = self.bar.as_ref().filter(|_| self.full && self.limit > 0)
            && let Datum::Word(word) = self.key_of(&self.rows, self.limit - 1)
        {
            bar.0.fetch_max(self.score(word), Relaxed);
        }
    }

    /// Whether `limit` rows have been seen.
    pub fn is_full(&self) -> bool {
        self.rows.len() >= self.limit
    }

    /// Roughly the memory that the rows take.
    pub fn bytes(&self) -> usize {
        self.rows.bytes()
    }

    /// False if a row with this sort key cannot improve the result. A time is given as a word.
    #[inline]
    pub fn admits(&self, key: Datum<'_>) -> bool {
        self.limit > 0
            && !matches!(key, Datum::Word(word) if self.score(word) < self.least_score())
            && (!self.full || self.order(key, self.key_of(&self.rows, self.limit - 1)).is_lt())
    }

    /// The order of two sort keys in the result.
    #[inline]
    pub fn order(&self, left: Datum<'_>, right: Datum<'_>) -> Ordering {
        let reversed = match self.key {
            SortKey::Column { nulls_first, .. } if left == Datum::Null || right == Datum::Null => {
                !nulls_first
            }
            _ => self.descending,
        };
        let order = left.total_compare(right, self.key_kind);
        if reversed { order.reverse() } else { order }
    }

    /// Offers rows of the same shape.
    pub fn push(&mut self, frame: &Frame) {
        let admitted: Vec<_> = (0..frame.len()).filter(|&row| self.admits(self.key_of(frame, row))).collect();
        append(&mut self.rows, frame, &admitted);
        // Waiting for twice the limit makes the sorting cost logarithmic for each row.
        let is_due = || {
            self.rows.len() >= self.limit * (1 + usize::from(self.full))
                || self.is_full() && self.bytes() > WAITING_BYTES + self.kept_bytes + self.kept_bytes / 4
        };
        if !admitted.is_empty() && is_due() {
            self.sort_and_cut();
            self.raise_bar();
        }
    }

    /// As [`Self::push`], and leaves `frame` empty. The latest row of one series is so never copied.
    pub fn take_from(&mut self, frame: &mut Frame) {
        if self.limit == 1 && frame.len() == 1 && self.admits(self.key_of(frame, 0)) {
            std::mem::swap(&mut self.rows, frame);
            self.full = true;
            self.raise_bar();
        } else {
            self.push(frame);
        }
        frame.clear();
    }

    /// At most `limit` rows, in order.
    pub fn finish(mut self) -> Frame {
        if self.rows.len() > 1 {
            self.sort_and_cut();
            self.raise_bar();
        }
        self.rows
    }

    fn sort_and_cut(&mut self) {
        self.full = self.is_full();
        if self.rows.len() == 1 {
            return;
        }
        let mut order: Vec<_> = (0..self.rows.len()).collect();
        order.sort_by(|&left, &right| {
            self.order(self.key_of(&self.rows, left), self.key_of(&self.rows, right))
        });
        let mut kept = Frame::new(self.rows.vectors.iter().map(|vector| vector.kind));
        append(&mut kept, &self.rows, &order[..order.len().min(self.limit)]);
        (self.kept_bytes, self.rows) = (kept.bytes(), kept);
    }

    #[inline]
    fn key_of<'a>(&self, frame: &'a Frame, row: usize) -> Datum<'a> {
        match self.key {
            SortKey::Time => Datum::Word(frame.time[row] as u64),
            SortKey::Column { index, .. } => frame.vectors[index as usize].get(row),
        }
    }
}

/// As [`Frame::extend_from`], but room for much text grows by a quarter and not by as much again, since a query is
/// charged for all of it.
fn append(to: &mut Frame, from: &Frame, rows: &[usize]) {
    for (vector, source) in to.vectors.iter_mut().zip(&from.vectors) {
        let data = &mut vector.texts.data;
        if data.len() + source.texts.data.len() > WAITING_BYTES {
            let length = |&row: &usize| if let Datum::Text(text) = source.get(row) { text.len() } else { 0 };
            // A text that many rows share is mostly copied once.
            let more = rows.iter().map(length).sum::<usize>().min(source.texts.data.len());
            if data.capacity() - data.len() < more {
                data.reserve_exact(more.max(data.len() / 4));
            }
        }
    }
    to.extend_from(from, rows.iter().copied());
}
