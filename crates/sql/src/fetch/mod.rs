//! Running one scan and turning its frames into Arrow batches. Both routes read tables only through here.

mod arrays;
mod courses;
mod describe;
mod merge;
mod shuffle;
mod ties;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ColumnId, ColumnKind};
use windlass_catalog::TableSchema;
use windlass_scan::{Aggregate, Datum, Frame, Function, Output, Scan, SortKey, Top};

pub(crate) use self::arrays::{column, row_bytes, sum_over};
pub(crate) use self::courses::Followed;
use self::merge::{Merged, merge_or_spill, needs_no_merge};
pub(crate) use self::shuffle::Shuffle;
pub(crate) use self::ties::mixes_rows;
use crate::answer::Batches;
use crate::courses::Want;
use crate::push::{MAX_TOP_ROWS, Order, Pick, Wanted};
use crate::session::Session;
use crate::{Frames, Result};

/// How many rows beyond a limit are asked for in the hope of getting all that tie with the last.
const SPARE_ROWS: usize = 32;
/// How much longer the list gets each time that was not enough.
const WIDENING: u32 = 32;

/// A group costs one thread about as much as this many rows cost all of them together.
const MIN_ROWS_PER_GROUP: u64 = 32;
/// Fewer groups cost less than planning again.
const MANY_GROUPS: usize = 8192;

/// A scan, and how to read a result's columns out of its frames.
#[derive(Clone, Debug)]
pub(crate) struct Fetch {
    pub table: Arc<TableSchema>,
    pub scan: Scan,
    pub picks: Vec<Pick>,
    /// A top list must hold this many rows, and every row that ties with the last of them.
    pub ties_after: Option<usize>,
    /// Whether a group may come in several parts, because an aggregate above will combine them.
    unmerged: bool,
    /// Whether an aggregate above takes each row for a part of a group, so that none may be made up.
    is_partial: bool,
    /// Whether it is all that a query of first or last rows needs.
    is_of_end_rows: bool,
    /// How many of the tags that the scan groups by are only there to keep tied rows apart.
    extra_tags: usize,
    followed: Vec<Followed>,
    /// Where its frames are, if they are those of one part.
    pub shuffled: Option<(Arc<Shuffle>, usize)>,
}

impl Fetch {
    pub fn new(table: Arc<TableSchema>, scan: Scan, wanted: Wanted, picks: Vec<Pick>) -> Self {
        let (mut scan, followed) = wanted.finish(scan);
        let wants_ends = followed.iter().any(|it| matches!(it.want, Want::End { .. }));
        let extra_tags = ties::keep_series_apart(&mut scan.output, &table, wants_ends);
        Self {
            table,
            scan,
            picks,
            ties_after: None,
            unmerged: false,
            is_partial: false,
            is_of_end_rows: false,
            extra_tags,
            followed,
            shuffled: None,
        }
    }

    /// The same, for an aggregate above that combines the parts of a group.
    pub fn unmerged(self) -> Self {
        Self { unmerged: true, ..self }
    }

    /// The same, for such an aggregate that needs each of the scan's own groups whole.
    pub fn partial(self) -> Self {
        Self { is_partial: true, ..self }
    }

    /// The same, for a query that wants only the first or last row of each group.
    pub fn of_end_rows(self) -> Self {
        Self { is_of_end_rows: true, ..self }
    }

    /// Whether it holds all the series of a group to pick that group's first or last row, which another plan need not.
    pub fn picks_among_series(&self) -> bool {
        self.is_of_end_rows && self.extra_tags > 0
    }

    /// Whether a group's state is a few numbers, or one row.
    pub fn has_small_groups(&self) -> bool {
        use Function::{Count, FloatSum, Max, Min, Sum};
        let is_plain = |it: &Aggregate| {
            use Aggregate::{CountRows, MaxTime, MinTime, Of};
            matches!(it, CountRows | MinTime | MaxTime | Of(Count | Sum | FloatSum | Min | Max, _))
        };
        self.is_of_end_rows
            || matches!(&self.scan.output, Output::Aggregate { aggregates, .. } if aggregates.iter().all(is_plain))
    }

    /// The kinds of the vectors that the picks refer to.
    pub fn kinds(&self) -> Vec<ColumnKind> {
        self.scan.output.kinds().split_off(self.extra_tags)
    }

    /// The tag that the vector at `index` holds, if leaving out some of its values leaves out only their rows.
    pub fn tag_of(&self, index: usize) -> Option<ColumnId> {
        match &self.scan.output {
            Output::Rows(columns) => {
                Some(columns[index]).filter(|it| it.kind == ColumnKind::Tag).map(|it| it.id)
            }
            Output::Aggregate { group_by, .. } => group_by.get(self.extra_tags + index).copied(),
            Output::Top(_) => None,
        }
    }

    /// Leaves out rows that cannot be among the first `limit` by `order`, of which there are `keys` in all.
    /// Owners sort by one key, so with more the asking node needs every tie to apply the others.
    pub fn first_rows(&mut self, order: Order, keys: usize, limit: usize) {
        let Output::Rows(columns) = &mut self.scan.output else { return };
        let ties_after = (keys > 1 && limit > 0).then_some(limit);
        let limit = limit.saturating_add(ties_after.map_or(0, |_| SPARE_ROWS));
        let key = match order.by {
            _ if limit > MAX_TOP_ROWS => return,
            Pick::Vector(index) => SortKey::Column { index: index as u32, nulls_first: order.nulls_first },
            _ => SortKey::Time,
        };
        let columns = std::mem::take(columns);
        self.scan.output =
            Output::Top(Top { columns, key, descending: order.descending, limit: limit as u32 });
        self.ties_after = ties_after;
    }

    /// Whether it pays only if a field has few values. If that has many, the query is planned again without it.
    pub fn is_a_guess(&self) -> bool {
        let counts_on_few = |it: &Aggregate| matches!(it, Aggregate::Key(_) | Aggregate::Distinct(_));
        matches!(&self.scan.output, Output::Aggregate { aggregates, .. } if aggregates.iter().any(counts_on_few))
    }

    /// Whether `frame` shows that groups by a field are too many to be worth making at the owners.
    pub fn groups_too_finely(&self, frame: &Frame) -> bool {
        let Output::Aggregate { group_by, .. } = &self.scan.output else { return false };
        let counts = frame
            .vectors
            .get(group_by.len())
            .filter(|_| self.scan.output.has_keys() && frame.len() >= MANY_GROUPS);
        counts.is_some_and(|it| it.words.iter().sum::<u64>() < frame.len() as u64 * MIN_ROWS_PER_GROUP)
    }

    /// The same only for fetches that make the same rows of the same series.
    pub fn identity(&self) -> String {
        let Self {
            table,
            scan,
            picks,
            ties_after,
            unmerged,
            is_partial,
            is_of_end_rows,
            extra_tags,
            followed,
            shuffled: _,
        } = self;
        let (tags, flags) = (Vec::from_iter(self.tags()), (unmerged, is_partial, is_of_end_rows));
        format!("{:?}", (table.id, tags, scan, picks, ties_after, flags, extra_tags, followed))
    }

    /// Those of its table.
    pub fn tags(&self) -> impl Iterator<Item = ColumnId> {
        self.table.columns().filter(|column| column.kind == ColumnKind::Tag).map(|column| column.id)
    }

    /// Whether its frames are merged into one before any row is handed on.
    pub fn is_merged(&self) -> bool {
        !self.unmerged && !matches!(self.scan.output, Output::Rows(_))
    }

    /// The result, from the frames that `session` opened for this scan. A top list comes sorted.
    pub fn batches(self, frames: Frames, schema: SchemaRef, session: Arc<Session>) -> Batches {
        let picks: Arc<[Pick]> = self.picks.as_slice().into();
        let frames = match self.is_merged() {
            true => stream::once(self.complete(frames, session)).try_flatten().boxed(),
            false => frames,
        };
        frames
            .map_ok(move |frame| stream::iter(arrays::batches(frame, picks.clone(), schema.clone())))
            .try_flatten()
            .boxed()
    }

    /// Whether [`Self::complete`] would leave the only frame that the owners have sent as it is.
    pub fn is_whole(&self, only: &Frame) -> bool {
        self.extra_tags == 0
            && self.ties_after.is_none()
            && !only.is_empty()
            && needs_no_merge(only, &self.scan.output)
    }

    /// Merges partial results, asking again for a top list that may have left out a tie.
    pub async fn complete(mut self, mut frames: Frames, session: Arc<Session>) -> Result<Frames> {
        loop {
            let merged = match merge_or_spill(frames, &self, &session).await? {
                Merged::Whole(merged) => merged,
                Merged::InPasses(passes) => {
                    return Ok(passes
                        .and_then(move |pass| self.clone().finish(pass, session.clone()))
                        .boxed());
                }
            };
            match &mut self.scan.output {
                Output::Top(top)
                    if self.ties_after.is_some_and(|limit| may_lack_ties(&merged, top, limit)) =>
                {
                    top.limit = top.limit.saturating_mul(WIDENING);
                    if top.limit as usize > MAX_TOP_ROWS {
                        self.scan.output = Output::Rows(std::mem::take(&mut top.columns));
                        return session.scan_alike(&self.table, &self.scan).await;
                    }
                    frames = session.scan_alike(&self.table, &self.scan).await?;
                }
                _ => return Ok(stream::iter([Ok(self.finish(merged, session).await?)]).boxed()),
            }
        }
    }

    /// Makes the groups that were wanted of some `merged` ones, which have all the series of each.
    async fn finish(mut self, mut merged: Frame, session: Arc<Session>) -> Result<Frame> {
        if self.extra_tags > 0 {
            merged = ties::merge_series(merged, &mut self.scan.output, self.extra_tags, &self.followed)?;
        }
        // Without GROUP BY, SQL gives one row even when there is nothing to aggregate.
        if matches!(&self.scan.output, Output::Aggregate { group_by, bucket: None, .. } if group_by.is_empty())
            && merged.is_empty()
            && !self.is_partial
        {
            merged.time.push(0);
            merged.vectors.iter_mut().for_each(|vector| vector.push(Datum::Null));
        }
        if !self.followed.is_empty() {
            Box::pin(courses::add_pieces(&self, &mut merged, &session)).await?;
        }
        Ok(merged)
    }
}

/// Whether the list is full, and ends in a row that ties with the last of the first `limit`.
fn may_lack_ties(list: &Frame, top: &Top, limit: usize) -> bool {
    let key = |row: usize| match top.key {
        SortKey::Time => Datum::Word(list.time[row] as u64),
        SortKey::Column { index, .. } => match list.vectors[index as usize].get(row) {
            // Owners rank -0.0 apart from 0.0, and SQL may not.
            Datum::Word(word) if word == (-0f64).to_bits() => Datum::Word(0),
            other => other,
        },
    };
    list.len() == top.limit as usize && key(limit - 1) == key(list.len() - 1)
}
