//! The accumulators of a percentile over groups. A state is the ranks that are in memory and the extents of the rest.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, ListArray, UInt64Array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, Float64Type, UInt64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use windlass_scan::rank_of_float;

use super::values::{Overflow, Values, percentile};

/// A group with fewer values stays in memory. If there are very many such groups, DataFusion spills them together.
const MIN_MOVED_VALUES: usize = 512;

pub(super) struct OfGroups {
    share: f64,
    is_distinct: bool,
    overflow: Arc<Overflow>,
    groups: Vec<Values>,
    /// The values that all groups together have room for.
    capacity: usize,
    /// The values that have come since the groups were last looked through for some to move.
    added: usize,
}

impl OfGroups {
    pub fn new(share: f64, is_distinct: bool, overflow: Arc<Overflow>) -> Self {
        Self { share, is_distinct, overflow, groups: Vec::new(), capacity: 0, added: 0 }
    }

    fn extend(&mut self, group: usize, ranks: impl ExactSizeIterator<Item = u64>) {
        let held = &mut self.groups[group].held;
        let before = held.capacity();
        self.added += ranks.len();
        held.extend(ranks);
        let grown = held.capacity() - before;
        if grown > 0 {
            self.capacity += grown;
            self.overflow.held_values.fetch_add(grown, Relaxed);
        }
    }

    fn release(&mut self, capacity: usize) {
        self.capacity -= capacity;
        self.overflow.held_values.fetch_sub(capacity, Relaxed);
    }

    fn move_if_due(&mut self) -> Result<()> {
        if self.is_distinct || self.added < self.groups.len() || !self.overflow.is_due() {
            return Ok(());
        }
        let mut freed = 0;
        for group in self.groups.iter_mut().filter(|group| group.held.len() >= MIN_MOVED_VALUES) {
            freed += group.held.capacity();
            group.move_to(&self.overflow)?;
        }
        self.added = 0;
        self.release(freed);
        Ok(())
    }

    fn take(&mut self, which: EmitTo) -> Vec<Values> {
        let taken = which.take_needed(&mut self.groups);
        self.release(taken.iter().map(|group| group.held.capacity()).sum());
        taken
    }
}

impl Drop for OfGroups {
    fn drop(&mut self) {
        self.release(self.capacity);
    }
}

pub(super) fn state_item() -> Field {
    Field::new_list_field(DataType::UInt64, true)
}

fn to_lists(lists: Vec<&[u64]>) -> ArrayRef {
    let offsets = OffsetBuffer::from_lengths(lists.iter().map(|list| list.len()));
    Arc::new(ListArray::new(state_item().into(), offsets, Arc::new(UInt64Array::from(lists.concat())), None))
}

fn from_lists(column: &ArrayRef) -> impl Iterator<Item = &[u64]> {
    let lists = column.as_list::<i32>();
    let words = lists.values().as_primitive::<UInt64Type>().values();
    lists.offsets().windows(2).map(|bounds| &words[bounds[0] as usize..bounds[1] as usize])
}

impl GroupsAccumulator for OfGroups {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.groups.resize_with(count, Values::default);
        let (column, mut start) = (columns[0].as_primitive::<Float64Type>(), 0);
        for run in groups.chunk_by(usize::eq) {
            let rows = start..start + run.len();
            start = rows.end;
            if filter.is_none() && column.null_count() == 0 {
                self.extend(run[0], column.values()[rows].iter().copied().map(rank_of_float));
                continue;
            }
            let passes = |row| filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row));
            for row in rows.filter(|&row| column.is_valid(row) && passes(row)) {
                self.extend(run[0], [rank_of_float(column.value(row))].into_iter());
            }
        }
        self.move_if_due()
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.groups.resize_with(count, Values::default);
        for (&group, (ranks, extents)) in
            groups.iter().zip(from_lists(&states[0]).zip(from_lists(&states[1])))
        {
            self.extend(group, ranks.iter().copied());
            self.groups[group].extents.extend_from_slice(extents.as_chunks().0);
        }
        self.move_if_due()
    }

    fn state(&mut self, which: EmitTo) -> Result<Vec<ArrayRef>> {
        let groups = self.take(which);
        let held = groups.iter().map(|group| &group.held[..]).collect();
        Ok(vec![to_lists(held), to_lists(groups.iter().map(|group| group.extents.as_flattened()).collect())])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) =
            (Self::new(self.share, self.is_distinct, self.overflow.clone()), columns[0].len());
        each.update_batch(columns, &(0..rows).collect::<Vec<_>>(), filter, rows)?;
        each.state(EmitTo::All)
    }

    fn evaluate(&mut self, which: EmitTo) -> Result<ArrayRef> {
        let results = self.take(which).into_iter().map(|group| match group.extents.is_empty() {
            true => percentile(group.held, self.share, self.is_distinct),
            false => group.percentile(self.share, &self.overflow),
        });
        Ok(Arc::new(results.collect::<Result<Float64Array>>()?))
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<Values>() + self.capacity * size_of::<u64>()
    }
}

/// For an aggregate without `GROUP BY`, which is evaluated once.
pub(super) struct OfAll(OfGroups);

impl OfAll {
    pub fn new(mut only: OfGroups) -> Self {
        only.groups.push(Values::default());
        Self(only)
    }
}

impl fmt::Debug for OfAll {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a percentile")
    }
}

impl Accumulator for OfAll {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(columns, &vec![0; columns[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let scalar = |list: ArrayRef| ScalarValue::List(Arc::new(list.as_list().clone()));
        Ok(self.0.state(EmitTo::All)?.into_iter().map(scalar).collect())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.0.evaluate(EmitTo::All)?, 0)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}
