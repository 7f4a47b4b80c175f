//! Combining partial results.

use windlass_base::ColumnKind;

use crate::{Bar, Frame, Groups, Output, ScanInvalid, TopRows};

/// Merges the frames that answer one scan into a single frame of the same shape.
///
/// Rows are concatenated, a top list comes out sorted and cut to its limit, and each group appears
/// once. An aggregate over no rows has no groups, even without `group_by`.
#[derive(Debug)]
pub struct Merger {
    kinds: Vec<ColumnKind>,
    state: State,
    /// Has all the groups so far, until one comes twice.
    apart: Option<Box<Apart>>,
}

#[derive(Debug)]
enum State {
    Rows(Frame),
    Top(TopRows),
    Aggregate(Groups),
}

/// Frames that have no group in common, as when each series is one. They need only be put end to end.
#[derive(Debug)]
struct Apart {
    keys: Groups,
    rows: Frame,
}

impl Merger {
    /// `output` belongs to a scan that passes [`crate::Scan::validate`].
    pub fn new(output: &Output) -> Self {
        let kinds = output.kinds();
        let state = match output {
            Output::Rows(_) => State::Rows(Frame::new(kinds.iter().copied())),
            Output::Top(top) => State::Top(TopRows::new(top)),
            Output::Aggregate { group_by, aggregates, .. } => {
                State::Aggregate(Groups::new(group_by.len(), aggregates))
            }
        };
        let apart = match output {
            Output::Aggregate { group_by, .. } if !group_by.is_empty() && !output.has_keys() => {
                Some(Box::new(Apart {
                    keys: Groups::new(group_by.len(), &[]),
                    rows: Frame::new(kinds.iter().copied()),
                }))
            }
            _ => None,
        };
        Self { kinds, state, apart }
    }

    /// Has a top list tell the slices that are still to run what they must beat.
    #[must_use]
    pub fn sharing(mut self, bar: Option<Bar>) -> Self {
        if let State::Top(top_rows) = self.state {
            self.state = State::Top(top_rows.sharing(bar));
        }
        self
    }

    pub fn push(&mut self, frame: &Frame) -> Result<(), ScanInvalid> {
        if !frame.vectors.iter().map(|vector| &vector.kind).eq(&self.kinds) {
            return Err(ScanInvalid("a frame has other columns than were asked for"));
        }
        match &mut self.state {
            State::Rows(rows) => rows.append(frame),
            State::Top(top_rows) => top_rows.push(frame),
            State::Aggregate(groups) => {
                if let Some(Apart { keys, rows }) = self.apart.as_deref_mut() {
                    keys.slots_of(frame);
                    if keys.len() == rows.len() + frame.len() {
                        rows.append(frame);
                        return Ok(());
                    }
                }
                self.apart.take().map(|apart| apart.rows).inspect(|rows| groups.push(rows));
                groups.push(frame);
            }
        }
        Ok(())
    }

    /// The number of groups held; 0 for other outputs.
    pub fn groups(&self) -> usize {
        match &self.state {
            State::Aggregate(groups) => groups.len() + self.apart.as_ref().map_or(0, |it| it.rows.len()),
            State::Rows(_) | State::Top(_) => 0,
        }
    }

    /// Roughly the memory that the result so far takes.
    pub fn bytes(&self) -> usize {
        match &self.state {
            State::Rows(rows) => rows.bytes(),
            State::Top(top_rows) => top_rows.bytes(),
            State::Aggregate(groups) => groups.bytes() + self.apart.as_ref().map_or(0, |it| it.rows.bytes()),
        }
    }

    pub fn finish(self) -> Frame {
        match self.state {
            State::Rows(rows) => rows,
            State::Top(top_rows) => top_rows.finish(),
            State::Aggregate(groups) => self.apart.map_or_else(|| groups.finish(), |it| it.rows),
        }
    }
}
