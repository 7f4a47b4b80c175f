//! Checking a whole segment without a manifest.

use windlass_base::{ClusterId, DecodeError, Sequence};
use windlass_scan::TimeRange;

use crate::codec::run::Run;
use crate::format::{Root, TableIndex};
use crate::{SegmentError, SegmentId, Summary};

/// What a sound segment says about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inspected {
    /// As its writer made it, except for what the segment does not hold: `bulk` is all of `time`, and the stamp is 0.
    pub summary: Summary,
    /// By rising ID, each with the times of its rows.
    pub tables: Vec<(windlass_base::TableId, TimeRange)>,
}

/// Checks every checksum in the segment `id`, which cover all its bytes.
pub fn inspect(object: &[u8], cluster: ClusterId, id: SegmentId) -> Result<Inspected, SegmentError> {
    let root_bytes = object.last_chunk().map(|&size| u32::from_le_bytes(size));
    let root_at = root_bytes.and_then(|size| object.len().checked_sub(size as usize));
    let (root_bytes, root_at) =
        root_bytes.zip(root_at).ok_or(DecodeError("it does not end in a directory"))?;
    let mut summary = Summary {
        id,
        bytes: object.len() as u64,
        root_bytes,
        tables: Default::default()..=Default::default(),
        hashes: 0..=0,
        time: TimeRange::EMPTY,
        bulk: TimeRange::EMPTY,
        series: 0,
        points: 0,
        stamp: Sequence(0),
    };
    let root = Root::decode(&object[root_at..], cluster, &summary)?;
    let (first, last) = root.tables.first().zip(root.tables.last()).ok_or(DecodeError("it has no table"))?;
    let (mut low, mut high) = (u64::MAX, 0);
    for entry in &root.tables {
        let index = TableIndex::decode(&object[entry.index.start as usize..entry.index.end as usize], entry)?;
        summary.points += count_points(&index, &object[entry.pages.start as usize..])?;
        summary.series += index.series_count() as u64;
        summary.time = summary.time.union(entry.time);
        for hash in (0..index.series_count()).map(|series| index.hash(series)) {
            (low, high) = (low.min(hash), high.max(hash));
        }
    }
    (summary.tables, summary.hashes, summary.bulk) = (first.table..=last.table, low..=high, summary.time);
    Ok(Inspected { summary, tables: root.tables.iter().map(|entry| (entry.table, entry.time)).collect() })
}

/// Opens each page of a table, whose bytes begin `pages`.
fn count_points(index: &TableIndex, pages: &[u8]) -> Result<u64, DecodeError> {
    for (group, bytes) in index.pages(index.times) {
        index.open_page(group, &pages[bytes])?;
    }
    let mut points = 0;
    for (group, bytes) in index.columns.iter().flat_map(|column| index.pages(column.2)) {
        let mut runs = index.open_page(group, &pages[bytes.clone()])?;
        while let Some((chunk, run)) = runs.next_run()? {
            let (bytes, rows) = (&pages[bytes.start + run.start..], index.chunks[chunk].rows.into());
            points += Run { bytes, rows }.statistics()?.count as u64;
        }
    }
    Ok(points)
}
