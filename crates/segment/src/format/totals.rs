//! The statistics of all of a table in one segment. Runs as short as a sparse table's have none of their own.
//!
//! ```text
//! rows varint;  list of: ID varint, kind u8, count varint, and the least, the greatest and the sum as u64
//! ```

use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind, DecodeError, Reader, Writer};

use crate::cells::Cells;
use crate::codec::decimal;
use crate::codec::run::{self, Statistics};

/// They are in the root, which every scan reads.
const MAX_COLUMNS: usize = 64;
const PENDING_WORDS: usize = 1024;

#[derive(Debug)]
pub struct Totals {
    pub rows: u64,
    columns: Vec<(ColumnId, ColumnKind, Statistics)>,
}

impl Totals {
    pub fn of(&self, id: ColumnId, kind: ColumnKind) -> Statistics {
        self.columns.iter().find(|it| (it.0, it.1) == (id, kind)).map(|it| it.2).unwrap_or_default()
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.columns[..])
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_varint(self.rows);
        out.put_list(&self.columns, |out, &(id, kind, Statistics { count, bounds, sum })| {
            out.put_varint(id);
            out.put_u8(kind.code());
            out.put_count(count);
            let (least, greatest) = bounds.unwrap_or_default();
            [least, greatest, sum.unwrap_or_default()].into_iter().for_each(|word| out.put_u64(word));
        });
    }

    pub fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let column = |it: &mut Reader<'_>| {
            let (id, kind, count) = (it.varint()?, ColumnKind::from_code(it.u8()?)?, it.varint()?);
            Ok((id, kind, Statistics { count, bounds: Some((it.u64()?, it.u64()?)), sum: Some(it.u64()?) }))
        };
        Ok(Self { rows: reader.varint()?, columns: reader.list(column)? })
    }
}

#[derive(Default)]
pub struct TotalsWriter {
    pub rows: u64,
    columns: Vec<Column>,
}

struct Column {
    id: ColumnId,
    kind: ColumnKind,
    statistics: Statistics,
    /// Values that are not in those yet, as mantissas if they have a scale.
    pending: Vec<u64>,
    scale: Option<u8>,
}

impl TotalsWriter {
    /// Adds a `part` of `cells`. False if the table has too many columns.
    #[inline]
    pub fn add(&mut self, id: ColumnId, cells: &Cells, part: Range<usize>) -> bool {
        let at = self.columns.iter().position(|column| column.id == id).unwrap_or_else(|| {
            let (statistics, pending) = Default::default();
            self.columns.push(Column { id, kind: cells.kind, statistics, pending, scale: None });
            self.columns.len() - 1
        });
        let column = &mut self.columns[at];
        if column.scale != cells.scale || column.pending.len() >= PENDING_WORDS {
            column.settle();
            column.scale = cells.scale;
        }
        column.pending.extend_from_slice(&cells.words[part]);
        at < MAX_COLUMNS && column.kind == cells.kind
    }

    pub fn finish(mut self) -> Totals {
        self.columns.iter_mut().for_each(Column::settle);
        Totals {
            rows: self.rows,
            columns: self.columns.iter().map(|it| (it.id, it.kind, it.statistics)).collect(),
        }
    }
}

impl Column {
    fn settle(&mut self) {
        let Self { kind, statistics: Statistics { count, bounds, sum }, pending, scale, .. } = self;
        if pending.is_empty() {
            return;
        }
        scale.inspect(|&scale| decimal::restore(pending, scale));
        *count += pending.len();
        let added = run::sum(*kind, pending);
        *sum = Some(sum.map_or(added, |before| run::sum(*kind, &[before, added])));
        pending.extend(bounds.iter().flat_map(|&(least, greatest)| [least, greatest]));
        *bounds = Some(run::bounds(*kind, pending));
        pending.clear();
    }
}
