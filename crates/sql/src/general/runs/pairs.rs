//! A join in which a row can have many matches, as when readings meet the stops of their device.
//!
//! DataFusion puts the condition to every pair of rows with one key. Here [`Candidates`] finds just those whose times
//! overlap.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array};
use arrow::compute::{concat_batches, filter, take};
use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinType, Result};
use datafusion::execution::SendableRecordBatchStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::candidates::{Candidates, Search};
use super::sides::{Origin, Sides};
use super::{ADDED_BYTES, Plan, evaluate};
use crate::guard::{bytes, check, claim, row_needs, widest};
use crate::operator::Operator;
use crate::pool::give_way;

const MAX_PAIRS: usize = 8192;

pub(super) struct Pairs {
    sides: Sides,
    candidates: Candidates,
    held: Rows,
    /// The streamed batch that is being matched.
    current: Option<(Rows, Search)>,
    /// `None` once it has ended.
    streamed: Option<SendableRecordBatchStream>,
}

struct Rows {
    batch: RecordBatch,
    /// The bytes of the largest value in each column.
    widths: Vec<usize>,
    is_matched: Vec<bool>,
    /// Those before this have had their turn to be in the result without a match.
    passed: usize,
}

impl Rows {
    fn new(batch: RecordBatch) -> Self {
        let widths = batch.columns().iter().map(|column| size_of::<u64>() + widest(column)).collect();
        Self { widths, is_matched: vec![false; batch.num_rows()], batch, passed: 0 }
    }

    /// The next rows that a join of this `kind` shows alone, if these are its left side.
    fn next_alone(&mut self, kind: JoinType, most: usize) -> Option<UInt32Array> {
        let is_matched = match kind {
            JoinType::LeftSemi => true,
            JoinType::Left | JoinType::Full | JoinType::LeftAnti => false,
            _ => return None,
        };
        let rows = (self.passed..self.is_matched.len()).filter(|&row| self.is_matched[row] == is_matched);
        let rows: Vec<_> = rows.take(most).map(|row| row as u32).collect();
        self.passed = *rows.last()? as usize + 1;
        Some(rows.into())
    }
}

impl Pairs {
    /// `None` unless the join can run so, with `rows` as the whole of the held side and `most` bytes for their index.
    pub fn new(sides: &Sides, rows: &[RecordBatch], most: usize) -> Result<Option<Self>> {
        let Some(candidates) = Candidates::new(sides, rows, most)? else { return Ok(None) };
        claim(rows.iter().flat_map(RecordBatch::columns).map(|column| bytes(column)).sum())?;
        let held = Rows::new(concat_batches(&sides.held_schema, rows)?);
        Ok(Some(Self { sides: sides.clone(), candidates, held, current: None, streamed: None }))
    }

    /// A plan with the result of the join, which runs once.
    pub fn plan(self, streamed: Plan) -> Plan {
        let (schema, this) = (self.sides.schema.clone(), Mutex::new(Some(self)));
        Operator::plan("Pairs", Arc::new(""), schema, vec![streamed], move |mut inputs| {
            let this = Self { streamed: inputs.pop(), ..this.lock().take().expect("it runs once") };
            stream::try_unfold(this, async |mut this| Ok(this.next().await?.map(|rows| (rows, this)))).boxed()
        })
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            check()?;
            if let Some((mut rows, mut search)) = self.current.take() {
                let most = self.claim_pairs(Some(&rows))?;
                let result = if !search.is_finished() {
                    self.matches(&mut rows, &mut search, most)?
                } else if let Some(alone) = rows.next_alone(self.sides.kind, most) {
                    Some(self.shown([Some((&rows, &alone)), None])?)
                } else {
                    continue;
                };
                self.current = Some((rows, search));
                if result.is_some() {
                    return Ok(result);
                }
                give_way().await;
            } else if let Some(streamed) = &mut self.streamed {
                match streamed.try_next().await? {
                    None => self.streamed = None,
                    Some(batch) if batch.num_rows() == 0 => {}
                    Some(batch) => {
                        let search = self.candidates.search(&self.sides, &batch)?;
                        self.current = Some((Rows::new(batch), search));
                    }
                }
            } else {
                let alone = self.held.next_alone(self.sides.kind.swap(), self.claim_pairs(None)?);
                return alone.map(|alone| self.shown([None, Some((&self.held, &alone))])).transpose();
            }
        }
    }

    /// Claims the memory for one step, and gives how many pairs that may make.
    fn claim_pairs(&self, streamed: Option<&Rows>) -> Result<usize> {
        let width = |origin: &Origin| {
            if origin.is_held { Some(&self.held) } else { streamed }
                .map_or(size_of::<u64>(), |it| it.widths[origin.index])
        };
        let tested: Vec<_> = self.sides.tested.iter().map(width).collect();
        let of_filter = self.sides.filter.as_ref().map_or(Ok(0), |it| row_needs(it.expression(), &tested))?;
        let each = of_filter + self.sides.shown.iter().map(width).sum::<usize>();
        let most = ADDED_BYTES.div_ceil(each.max(1)).min(MAX_PAIRS);
        Ok(claim(most * each).map(|()| most)?)
    }

    /// Tests and marks the next pairs. Gives those that are in the result, if there are any.
    fn matches(&mut self, rows: &mut Rows, search: &mut Search, most: usize) -> Result<Option<RecordBatch>> {
        let mut pairs = self.candidates.next_pairs(search, most).map(UInt32Array::from);
        if let Some(whole) = self.sides.filter.as_ref().filter(|_| !pairs[0].is_empty())
            && let Some(test) = match &self.candidates.spans {
                Some(spans) if search.is_by_spans() => spans.rest.as_ref(),
                _ => Some(whole.expression()),
            }
        {
            let both = [Some((&*rows, &pairs[0])), Some((&self.held, &pairs[1]))];
            let passes = evaluate([test], &gather(whole.schema(), &self.sides.tested, both)?)?.remove(0);
            for side in &mut pairs {
                *side = filter(side, passes.as_boolean())?.as_primitive().clone();
            }
        }
        if self.sides.kind != JoinType::Inner {
            for (side, matched) in [&mut *rows, &mut self.held].into_iter().zip(&pairs) {
                matched.values().iter().for_each(|&row| side.is_matched[row as usize] = true);
            }
        }
        let are_shown =
            (self.sides.kind == JoinType::Inner || self.sides.kind.is_outer()) && !pairs[0].is_empty();
        are_shown.then(|| self.shown([Some((rows, &pairs[0])), Some((&self.held, &pairs[1]))])).transpose()
    }

    fn shown(&self, picked: Picked) -> Result<RecordBatch> {
        gather(&self.sides.schema, &self.sides.shown, picked)
    }
}

/// Some streamed rows and as many held ones. A side that has none is NULL.
type Picked<'a> = [Option<(&'a Rows, &'a UInt32Array)>; 2];

fn gather(schema: &SchemaRef, origins: &[Origin], picked: Picked) -> Result<RecordBatch> {
    let count = picked.iter().flatten().map(|(_, rows)| rows.len()).next().unwrap_or(0);
    let column = |(position, origin): (usize, &Origin)| match picked[usize::from(origin.is_held)] {
        Some((side, rows)) => take(side.batch.column(origin.index), rows, None),
        None => Ok(new_null_array(schema.field(position).data_type(), count)),
    };
    let columns = origins.iter().enumerate().map(column).collect::<Result<Vec<ArrayRef>, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(count));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}
