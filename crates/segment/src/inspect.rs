//! Checking a whole segment without a manifest.

use std::collections::{BTreeMap, BTreeSet};

use windlass_base::{ClusterId, ColumnId, DecodeError, Sequence, TableId};
use windlass_batch::SeriesKey;
use windlass_scan::TimeRange;

use crate::codec::run::Run;
use crate::format::{GuideWriter, Root, TableEntry, TableIndex, bytes_at};
use crate::{Delete, Erasures, SegmentError, SegmentFormat, SegmentId, Summary};

/// Checks every checksum in the segment `id`, which cover all its bytes. Returns its summary as its writer made it,
/// except for what the segment does not hold: `bulk` is all of `time`, and the stamp is 0. Of a volume it gives
/// only the format and the sizes.
pub fn inspect(object: &[u8], cluster: ClusterId, id: SegmentId) -> Result<Summary, SegmentError> {
    let root_bytes = object.last_chunk().map(|&size| u32::from_le_bytes(size));
    let root_at = root_bytes.and_then(|size| object.len().checked_sub(size as usize));
    let (root_bytes, root_at) =
        root_bytes.zip(root_at).ok_or(DecodeError("it does not end in a directory"))?;
    let mut summary = Summary {
        rollup: None,
        renumbered: Default::default(),
        id,
        format: SegmentFormat::FIRST,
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
    let root;
    (root, summary.format) = Root::decode_any(&object[root_at..], cluster, &summary)?;
    for guide in root.guides() {
        GuideWriter::default().add_stored(guide, bytes_at(object, guide.range()), 0)?;
    }
    if summary.is_volume() {
        return Ok(summary);
    }
    let (first, last) = root.tables.first().zip(root.tables.last()).ok_or(DecodeError("it has no table"))?;
    let (mut low, mut high) = (u64::MAX, 0);
    for entry in &root.tables {
        let (index, points) = check_table(object, entry)?;
        summary.points += points;
        summary.series += index.series_count() as u64;
        summary.time = summary.time.union(entry.time);
        for hash in (0..index.series_count()).map(|series| index.hash(series)) {
            (low, high) = (low.min(hash), high.max(hash));
        }
    }
    (summary.tables, summary.hashes, summary.bulk) = (first.table..=last.table, low..=high, summary.time);
    Ok(summary)
}

/// The tables of a segment that may be damaged, each with the times of its rows and whether it is intact.
pub fn inspect_tables(
    object: &[u8],
    cluster: ClusterId,
    summary: &Summary,
) -> Result<Vec<(TableId, TimeRange, bool)>, SegmentError> {
    Ok(root_of(object, cluster, summary)?
        .tables
        .iter()
        .map(|entry| (entry.table, entry.time, check_table(object, entry).is_ok()))
        .collect())
}

/// Opens each page of a table, and returns its index and the number of its points.
fn check_table(object: &[u8], entry: &TableEntry) -> Result<(TableIndex, u64), DecodeError> {
    let index = TableIndex::decode(bytes_at(object, entry.whole_index()), entry)?;
    let pages = &object[entry.pages.start as usize..];
    for (group, bytes) in index.pages(index.times) {
        index.open_page(group, &pages[bytes], &mut Vec::new())?;
    }
    let (mut points, mut unfolded) = (0, Vec::new());
    for (group, bytes) in index.columns.iter().flat_map(|column| index.pages(column.2)) {
        unfolded.clear();
        let mut runs = index.open_page(group, &pages[bytes], &mut unfolded)?;
        while let Some((chunk, run)) = runs.next_run()? {
            let (bytes, rows) = (&runs.page[run.start..], index.chunks[chunk].rows.into());
            points += Run { bytes, rows }.statistics()?.count as u64;
        }
    }
    Ok((index, points))
}

impl Summary {
    /// The tables of its segment, each with the highest ID among its tags and fields.
    pub fn highest_columns(
        &self,
        object: &[u8],
        cluster: ClusterId,
    ) -> Result<Vec<(TableId, Option<ColumnId>)>, SegmentError> {
        let highest = |entry: &TableEntry| {
            let index = TableIndex::decode(bytes_at(object, entry.whole_index()), entry)?;
            let tags = (0..index.series_count()).flat_map(|series| SeriesKey::tags(index.key(series)));
            Ok((entry.table, tags.map(|tag| tag.0).chain(index.columns.iter().map(|column| column.0)).max()))
        };
        root_of(object, cluster, self)?.tables.iter().map(highest).collect()
    }

    /// For each table of its segment, what takes out the fields from `first` on, and the series with such a tag.
    pub fn erasures_from(
        &self,
        object: &[u8],
        cluster: ClusterId,
        first: impl Fn(TableId) -> Option<ColumnId>,
    ) -> Result<BTreeMap<TableId, Erasures>, SegmentError> {
        const ALWAYS: Sequence = Sequence(u64::MAX);
        let mut all = BTreeMap::new();
        for entry in &root_of(object, cluster, self)?.tables {
            let Some(first) = first(entry.table) else { continue };
            let index = TableIndex::decode(bytes_at(object, entry.whole_index()), entry)?;
            let later_tag = |series| SeriesKey::tags(index.key(series)).find(|tag| tag.0 >= first);
            let delete = |(tag, value): (_, &str)| Delete {
                sequence: ALWAYS,
                time: TimeRange::ALL,
                tags: vec![(tag, value.into())],
            };
            let deletes = BTreeSet::from_iter((0..index.series_count()).filter_map(later_tag))
                .into_iter()
                .map(delete)
                .collect();
            let dropped_columns =
                index.columns.iter().filter(|it| it.0 >= first).map(|it| (it.0, ALWAYS)).collect();
            all.insert(entry.table, Erasures { deletes, dropped_columns, ..Erasures::default() });
        }
        Ok(all)
    }
}

fn root_of(object: &[u8], cluster: ClusterId, summary: &Summary) -> Result<Root, SegmentError> {
    if object.len() as u64 != summary.bytes {
        return Err(DecodeError("it is not as long as its manifest says").into());
    }
    Root::decode(&object[Root::range(summary).start as usize..], cluster, summary)
}
