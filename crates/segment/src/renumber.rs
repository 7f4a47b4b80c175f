//! Reading a segment for a database whose tables have other IDs than those that it was written with.

use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use windlass_base::{DecodeError, Reader, TableId, Writer};

use crate::format::Root;
use crate::{Engine, Segment, SegmentError, SegmentId, Summary};

/// Gives some tables consecutive IDs, in the order of their former ones. All other tables vanish.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Renumbering {
    /// No other renumbering in the cluster has the same.
    first: TableId,
    former: Arc<[TableId]>,
}

/// One for each database that a segment was lent to, in turn. Nearly always there is none, which takes one word.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Renumberings(Option<Arc<Vec<Renumbering>>>);

impl Deref for Renumberings {
    type Target = [Renumbering];

    fn deref(&self) -> &[Renumbering] {
        self.0.as_ref().map_or(&[], |steps| steps)
    }
}

impl Extend<Renumbering> for Renumberings {
    fn extend<I: IntoIterator<Item = Renumbering>>(&mut self, steps: I) {
        steps.into_iter().for_each(|step| Arc::make_mut(self.0.get_or_insert_default()).push(step));
    }
}

impl Renumbering {
    pub fn new(first: TableId, former: &[TableId]) -> Result<Self, DecodeError> {
        let fits = u64::from(first.0) + former.len() as u64 <= u32::MAX.into();
        match fits && former.is_sorted_by(|a, b| a < b) {
            true => Ok(Self { first, former: former.into() }),
            false => Err(DecodeError("renumbered tables are out of order")),
        }
    }

    pub fn first(&self) -> TableId {
        self.first
    }

    pub fn former(&self, table: TableId) -> Option<TableId> {
        self.former.get(table.0.checked_sub(self.first.0)? as usize).copied()
    }

    pub fn present(&self, former: TableId) -> Option<TableId> {
        self.of_all(&(former..=former)).map(|only| *only.start())
    }

    /// `None` if all of them vanish.
    pub fn of_all(&self, former: &RangeInclusive<TableId>) -> Option<RangeInclusive<TableId>> {
        let start = self.former.partition_point(|it| it < former.start()) as u32;
        let end = self.former.partition_point(|it| it <= former.end()) as u32;
        (start < end).then(|| TableId(self.first.0 + start)..=TableId(self.first.0 + end - 1))
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        let mut last = 0;
        out.put_varint(self.first);
        out.put_list(self.former.iter(), |out, table| {
            out.put_varint(table.0 - std::mem::replace(&mut last, table.0))
        });
    }

    pub fn take(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (first, mut last) = (input.varint()?, 0u32);
        let former = input.list(|input| {
            last = last.saturating_add(input.varint()?);
            Ok(TableId(last))
        })?;
        Self::new(first, &former)
    }
}

impl Summary {
    /// The ID that a table has in the segment's bytes.
    pub(crate) fn stored_id(&self, table: TableId) -> Option<TableId> {
        self.renumbered.iter().rev().try_fold(table, |table, step| step.former(table))
    }

    /// Names what is decoded of it. That has the present IDs, so each database needs its own.
    pub fn decoded_id(&self) -> SegmentId {
        let salt = self.renumbered.last().map_or(0, |last| last.first.0.into());
        SegmentId { set: self.id.set.wrapping_add(salt), ..self.id }
    }
}

impl Engine {
    /// Whether a segment or a volume has rows of tables that its renumberings leave out.
    pub async fn has_vanished_tables(&self, segment: &Segment) -> Result<bool, SegmentError> {
        let summary = Summary { renumbered: Renumberings::default(), ..segment.summary.clone() };
        let count = |root: Arc<Root>| root.tables.len() + root.listed_tables.len();
        Ok(count(self.root(&Segment { summary, ..segment.clone() }).await?)
            > count(self.root(segment).await?))
    }
}

impl Root {
    pub(crate) fn renumbered(mut self, summary: &Summary) -> Self {
        for step in summary.renumbered.iter() {
            let renumber = |table: &mut TableId| step.present(*table).map(|new| *table = new).is_some();
            self.tables.retain_mut(|entry| renumber(&mut entry.table));
            self.listed_tables.retain_mut(|(table, _)| renumber(table));
        }
        self
    }
}
