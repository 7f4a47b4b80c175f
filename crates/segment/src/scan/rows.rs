//! The sinks whose result is rows.

use windlass_base::{ColumnKind, DecodeError};
use windlass_scan::{Datum, Frame, SortKey, Top, TopRows, Vector};

use super::query::Query;
use super::view::{StoredChunk, View};
use super::walk::Sink;
use crate::cells::Cells;
use crate::tags::tag;

/// Keeps every row, until its frame is full.
pub struct RowsSink {
    frame: Frame,
    max_rows: usize,
    full_at: Option<i64>,
}

impl RowsSink {
    pub fn new(query: &Query) -> Self {
        let max_rows = (query.frame_values / query.inputs.len().max(1)).max(1);
        Self { frame: Frame::new(query.output.kinds()), max_rows, full_at: None }
    }

    /// With room for a slice of this cost, if all its rows will pass. Growing a frame would copy it.
    pub fn for_slice(query: &Query, cost: usize) -> Self {
        let mut sink = Self::new(query);
        let rows =
            if query.filters.is_empty() { sink.max_rows.min(cost / query.columns.len().max(1)) } else { 0 };
        sink.frame.time.reserve(rows);
        for vector in &mut sink.frame.vectors {
            vector.words.as_vec().reserve(rows);
            vector.valid.as_vec().reserve(rows);
        }
        sink
    }
}

impl Sink for RowsSink {
    fn take(&mut self, view: &mut View<'_>) -> Result<(), DecodeError> {
        let room = self.max_rows - self.frame.len();
        if let Some(&first_left) = view.times().get(room) {
            self.full_at.get_or_insert(first_left);
            if room == 0 {
                return Ok(());
            }
            view.retain(&(0..view.times().len()).map(|row| row < room).collect::<Vec<_>>());
        }
        self.frame.time.extend_from_slice(view.times());
        let mut vectors = self.frame.vectors.iter_mut().zip(view.query.inputs.iter().flatten());
        if view.times().len() == 1 {
            return vectors
                .try_for_each(|(vector, &column)| view.only_value(column).map(|it| vector.push(it)));
        }
        for (vector, &column) in vectors {
            if vector.kind == ColumnKind::Tag {
                let value = tag(view.key, view.query.columns[column].id);
                let word = if let Datum::Text(text) = value { vector.texts.push(text) } else { 0 };
                vector.words.as_vec().resize(self.frame.time.len(), word);
                vector.valid.as_vec().resize(self.frame.time.len(), value != Datum::Null);
                continue;
            }
            view.load(column)?;
            append(vector, view.cells(column), view.times().len());
        }
        Ok(())
    }

    fn full_at(&self) -> Option<i64> {
        self.full_at
    }

    fn finish(self) -> Frame {
        self.frame
    }
}

fn append(vector: &mut Vector, cells: &Cells, rows: usize) {
    let (start, words, valid) = (vector.words.len(), vector.words.as_vec(), vector.valid.as_vec());
    valid.resize(start + rows, cells.rows.len() == rows);
    if cells.rows.len() == rows {
        words.extend_from_slice(&cells.words);
    } else {
        words.resize(start + rows, 0);
        for (&row, &word) in cells.rows.iter().zip(&cells.words) {
            (words[start + row as usize], valid[start + row as usize]) = (word, true);
        }
    }
    if cells.is_text() && cells.texts.len() == 1 && cells.rows.len() == rows {
        words[start..].fill(vector.texts.push(cells.texts.get(0)));
    } else if cells.is_text() {
        // Only the strings that are still in use are copied, each once.
        let mut copies = vec![None; cells.texts.len()];
        for &row in &cells.rows {
            let word = &mut words[start + row as usize];
            *word = *copies[*word as usize].get_or_insert_with(|| vector.texts.push(cells.texts.get(*word)));
        }
    }
}

/// Keeps the first rows in some order. Other columns are decoded only for rows whose key qualifies.
pub struct TopSink {
    top_rows: TopRows,
    limit: usize,
    /// The position among the query's columns of the sort key, unless that is the time.
    key: Option<usize>,
    rows: RowsSink,
}

impl TopSink {
    pub fn new(query: &Query, top: &Top) -> Self {
        let key = match top.key {
            SortKey::Time => None,
            SortKey::Column { index, .. } => query.inputs[index as usize],
        };
        Self {
            top_rows: TopRows::new(top).sharing(query.bar.clone()),
            limit: top.limit as usize,
            key,
            rows: RowsSink::new(query),
        }
    }
}

impl Sink for TopSink {
    fn take_summary(&mut self, view: &mut View<'_>, at: StoredChunk, _: bool) -> Result<bool, DecodeError> {
        let (chunk, admits) = (view.chunk(at), |word: u64| self.top_rows.admits(Datum::Word(word)));
        let Some(key) = self.key else {
            return Ok(!admits(chunk.time.min as u64) && !admits(chunk.time.max as u64));
        };
        if matches!(view.query.columns[key].kind, ColumnKind::Tag | ColumnKind::String) {
            return Ok(false);
        }
        let Some(statistics) = view.statistics(at, key)? else { return Ok(false) };
        let some_value =
            statistics.count > 0 && statistics.bounds.is_none_or(|(min, max)| admits(min) || admits(max));
        let some_null = statistics.count < chunk.rows.into() && self.top_rows.admits(Datum::Null);
        Ok(!some_value && !some_null)
    }

    fn take(&mut self, view: &mut View<'_>) -> Result<(), DecodeError> {
        self.key.map(|key| view.load(key)).transpose()?;
        let key_of = |row: u32| match self.key {
            Some(key) => view.cells(key).at_row(row),
            None => Datum::Word(view.times()[row as usize] as u64),
        };
        let mut admitted = match self.key.map(|key| view.cells(key)) {
            Some(keys) if keys.rows.len() == view.times().len() && !keys.is_text() => {
                self.top_rows.admitted(&keys.words)
            }
            _ => (0..view.times().len() as u32).filter(|&row| self.top_rows.admits(key_of(row))).collect(),
        };
        if admitted.is_empty() {
            return Ok(());
        }
        if admitted.len() > self.limit {
            admitted.select_nth_unstable_by(self.limit, |&a, &b| self.top_rows.order(key_of(a), key_of(b)));
        }
        let mut keep = vec![false; view.times().len()];
        admitted.iter().take(self.limit).for_each(|&row| keep[row as usize] = true);
        view.retain(&keep);
        self.rows.take(view)?;
        self.top_rows.take_from(&mut self.rows.frame);
        Ok(())
    }

    fn finish(self) -> Frame {
        self.top_rows.finish()
    }
}
