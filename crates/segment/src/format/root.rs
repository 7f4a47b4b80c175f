//! The directory of tables that ends a segment.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{ClusterId, ColumnId, DecodeError, Reader, Seal, TableId, Writer};
use windlass_batch::{PlaceBy, Places};
use windlass_scan::TimeRange;

use super::{Extents, Guide, Spread, Totals};
use crate::order::Order;
use crate::{SegmentError, SegmentFormat, SegmentId, Summary};

const MAGIC: [u8; 4] = *b"WLSG";

/// The tags of the extras. A reader passes over any other.
const PIECES: u64 = 1;
const SPAN: u64 = 2;
const LISTING: u64 = 3;
const LISTING_GUIDE: u64 = 4;
const LISTED_TABLES: u64 = 5;
const SPREAD: u64 = 6;
const TOTALS: u64 = 7;

/// So many pieces take a few megabytes when they are decoded.
const PORTION_PIECES: u32 = 32;

/// Where one table is.
#[derive(Clone, Debug)]
pub struct TableEntry {
    pub table: TableId,
    /// Empty if the table is small, and its pages are in `index`.
    pub pages: Range<u64>,
    /// Follows `pages`, and includes the guides.
    pub index: Range<u64>,
    pub time: TimeRange,
    pub order: Order,
    /// In the third format, unless the table is small.
    pub spread: Option<Arc<Spread>>,
    /// In the third format, if the table has many short series.
    pub totals: Option<Arc<Totals>>,
    /// If the index is in several pieces: where they are, and the guide to them.
    pub pieces: Option<Arc<(Extents, Guide)>>,
    /// If the table began in an earlier segment of the set and ends in this one: how many it spans, and the guide to
    /// them.
    pub span: Option<Arc<(u32, Guide)>>,
}

impl TableEntry {
    /// The index without the guides.
    pub fn whole_index(&self) -> Range<u64> {
        match (&self.pieces, &self.span) {
            (Some(pieces), _) => pieces.0.range(),
            (None, Some(span)) => self.index.start..span.1.range().start,
            (None, None) => self.index.clone(),
        }
    }

    /// Where some of the index's pieces are, of which there is at least one.
    pub fn bytes_of(&self, pieces: &Range<u32>) -> Range<u64> {
        let Some((all, _)) = self.pieces.as_deref() else { return self.whole_index() };
        all.get(pieces.start as usize).start..all.get(pieces.end as usize - 1).end
    }

    pub fn piece_count(&self) -> u32 {
        self.pieces.as_ref().map_or(1, |pieces| pieces.0.len() as u32)
    }

    /// The pieces that may have series in a run of its own order.
    pub fn pieces_in(&self, run: &RangeInclusive<u64>) -> Range<u32> {
        self.spread.as_ref().map_or(0..self.piece_count(), |spread| spread.pieces_in(run))
    }

    pub fn pieces_of(&self, places: &Places) -> Range<u32> {
        self.pieces_in(&self.order.run_of(places))
    }

    /// The same in short runs, for those who need not see all series at once.
    pub fn portions_of(&self, places: &Places) -> Vec<Range<u32>> {
        let Range { start, end } = self.pieces_of(places);
        (start..end).step_by(PORTION_PIECES as usize).map(|at| at..end.min(at + PORTION_PIECES)).collect()
    }

    pub fn guides(&self) -> impl Iterator<Item = &Guide> {
        self.pieces.iter().map(|it| &it.1).chain(self.span.iter().map(|it| &it.1))
    }
}

/// What a segment holds.
#[derive(Default)]
pub struct Root {
    /// By rising ID. A volume has none.
    pub tables: Vec<TableEntry>,
    /// The segments that a volume stands for, as its writer encoded them.
    pub listing: Option<Bytes>,
    /// The tables that those have, by rising ID, each with the times of its rows.
    pub listed_tables: Vec<(TableId, TimeRange)>,
    /// Which tag values those have, unless there are too many.
    pub guide: Option<Guide>,
}

fn seal(cluster: ClusterId, format: SegmentFormat) -> Seal {
    Seal { magic: MAGIC, level: format.level(), cluster }
}

impl Root {
    /// About how many series a table has. Only the segment's are counted, so it is given its index's share of those.
    pub fn series_of(&self, entry: &TableEntry, summary: &Summary) -> u64 {
        let bytes = |entry: &TableEntry| (entry.index.end - entry.index.start) as f64;
        (summary.series as f64 * bytes(entry) / self.tables.iter().map(bytes).sum::<f64>()) as u64
    }

    pub fn encode(&self, cluster: ClusterId, id: SegmentId, format: SegmentFormat) -> Vec<u8> {
        seal(cluster, format).wrap(|out| {
            out.put_u64(id.set);
            out.put_varint(id.part);
            let (mut table, mut time) = (0, TimeRange::at(0));
            out.put_list(&self.tables, |out, entry| {
                out.put_varint(entry.table.0 - table);
                out.put_varint(entry.pages.end - entry.pages.start);
                out.put_varint(entry.index.end - entry.index.start);
                out.put_signed(entry.time.min.wrapping_sub(time.min));
                out.put_signed(entry.time.max.wrapping_sub(time.max));
                if let Order::Place(PlaceBy(tag)) = entry.order {
                    out.put_varint(tag.map_or(0, |tag| u64::from(tag) + 1));
                }
                (table, time) = (entry.table.0, entry.time);
            });
            if format != SegmentFormat::FIRST {
                out.put_list(self.extras(), |out, (tag, body)| {
                    out.put_varint(tag);
                    out.put_bytes(&body);
                });
            }
            // Lets a segment be read from its end, should its manifest ever be lost.
            out.put_u32((out.len() + size_of::<u32>()) as u32);
        })
    }

    fn extras(&self) -> Vec<(u64, Vec<u8>)> {
        let mut extras = Vec::new();
        let mut add = |tag, put: &dyn Fn(&mut Vec<u8>)| {
            let mut body = Vec::new();
            put(&mut body);
            extras.push((tag, body));
        };
        for (position, entry) in self.tables.iter().enumerate() {
            if let Some((pieces, guide)) = entry.pieces.as_deref() {
                add(PIECES, &|out| {
                    out.put_count(position);
                    pieces.put(out);
                    guide.0.put(out);
                });
            }
            if let Some(spread) = &entry.spread {
                add(SPREAD, &|out| {
                    out.put_count(position);
                    spread.put(out);
                });
            }
            if let Some(totals) = &entry.totals {
                add(TOTALS, &|out| {
                    out.put_count(position);
                    totals.put(out);
                });
            }
            if let Some((segments, guide)) = entry.span.as_deref() {
                add(SPAN, &|out| {
                    out.put_count(position);
                    out.put_varint(*segments);
                    guide.0.put(out);
                });
            }
        }
        self.listing.iter().for_each(|listing| add(LISTING, &|out| out.put_raw(listing)));
        self.guide.iter().for_each(|guide| add(LISTING_GUIDE, &|out| guide.0.put(out)));
        if self.listing.is_some() {
            add(LISTED_TABLES, &|out| {
                out.put_list(&self.listed_tables, |out, &(table, time)| {
                    out.put_varint(table);
                    out.put_signed(time.min);
                    out.put_varint(time.max.abs_diff(time.min));
                });
            });
        }
        extras
    }

    /// The place of the root in its segment.
    pub fn range(summary: &Summary) -> Range<u64> {
        summary.bytes - u64::from(summary.root_bytes)..summary.bytes
    }

    /// Also checks that this is the segment that `summary` describes.
    pub fn decode(bytes: &[u8], cluster: ClusterId, summary: &Summary) -> Result<Self, SegmentError> {
        match Self::decode_any(bytes, cluster, summary)? {
            (root, format) if format == summary.format => Ok(root.renumbered(summary)),
            _ => Err(DecodeError("the object is not of the format that its manifest says").into()),
        }
    }

    /// As [`Self::decode`], but finds the format out.
    pub fn decode_any(
        bytes: &[u8],
        cluster: ClusterId,
        summary: &Summary,
    ) -> Result<(Self, SegmentFormat), SegmentError> {
        let (level, body) = seal(cluster, SegmentFormat::THIRD).open(bytes)?;
        let reader = &mut Reader::new(body);
        if (SegmentId { set: reader.u64()?, part: reader.varint()? }) != summary.id {
            return Err(DecodeError("the object is another segment").into());
        }
        let (mut table, mut offset, mut time) = (0u32, 0u64, TimeRange::at(0));
        let is_placed = level >= SegmentFormat::THIRD.level();
        let tables = reader.list(|reader| {
            table = table.saturating_add(reader.varint()?);
            let pages = offset..offset.saturating_add(reader.varint::<u32>()?.into());
            offset = pages.end.saturating_add(reader.varint::<u32>()?.into());
            time.min = time.min.wrapping_add(reader.signed()?);
            time.max = time.max.wrapping_add(reader.signed()?);
            let index = pages.end..offset;
            let order = match is_placed {
                true => Order::Place(PlaceBy(reader.varint::<u32>()?.checked_sub(1).map(ColumnId))),
                false => Order::Key,
            };
            Ok(TableEntry {
                table: TableId(table),
                index,
                pages,
                time,
                order,
                spread: None,
                totals: None,
                pieces: None,
                span: None,
            })
        })?;
        let (mut root, mut format) = (Self { tables, ..Self::default() }, SegmentFormat::FIRST);
        let after_tables = offset..Self::range(summary).start;
        if level >= SegmentFormat::SECOND.level() {
            for _ in 0..reader.count()? {
                root.take_extra(reader.varint()?, &mut Reader::new(reader.bytes()?), &after_tables)?;
            }
            format = match root.listing {
                Some(_) => SegmentFormat::VOLUME,
                None if is_placed => SegmentFormat::THIRD,
                None => SegmentFormat::SECOND,
            };
        }
        let size = reader.u32()?;
        reader.finish()?;
        if size != summary.root_bytes
            || root.guide.as_ref().map_or(offset..offset, Guide::range) != after_tables
            || !root.tables.is_sorted_by(|a, b| a.table < b.table)
            || root.tables.iter().any(|it| {
                it.spread.as_ref().is_some_and(|spread| spread.pieces.len() as u32 != it.piece_count())
            })
            || !root.listed_tables.is_sorted_by(|a, b| a.0 < b.0)
            || root.listing.is_some() == root.listed_tables.is_empty()
        {
            return Err(DecodeError("the directory does not describe its segment").into());
        }
        Ok((root, format))
    }

    fn take_extra(
        &mut self,
        tag: u64,
        body: &mut Reader<'_>,
        after_tables: &Range<u64>,
    ) -> Result<(), DecodeError> {
        match tag {
            PIECES | SPAN | SPREAD | TOTALS => {
                let entry = self.tables.get_mut(body.varint::<usize>()?);
                let entry = entry.ok_or(DecodeError("the directory names a table that it lacks"))?;
                let guide = |body: &mut Reader<'_>| {
                    Extents::take(body, &entry.index).map(|pages| Guide(pages, entry.order != Order::Key))
                };
                match tag {
                    PIECES => {
                        entry.pieces = Some(Arc::new((Extents::take(body, &entry.index)?, guide(body)?)))
                    }
                    SPAN => entry.span = Some(Arc::new((body.varint()?, guide(body)?))),
                    TOTALS => entry.totals = Some(Arc::new(Totals::take(body)?)),
                    _ => entry.spread = Some(Arc::new(Spread::take(body)?)),
                }
            }
            LISTING => self.listing = Some(Bytes::copy_from_slice(body.rest())),
            LISTING_GUIDE => self.guide = Some(Guide(Extents::take(body, after_tables)?, false)),
            LISTED_TABLES => {
                self.listed_tables = body.list(|body| {
                    let (table, min) = (body.varint()?, body.signed()?);
                    Ok((table, TimeRange { min, max: min.saturating_add_unsigned(body.varint()?) }))
                })?;
            }
            _ => {}
        }
        Ok(())
    }

    pub fn find(&self, table: TableId) -> Option<&TableEntry> {
        self.tables.binary_search_by_key(&table, |entry| entry.table).ok().map(|index| &self.tables[index])
    }

    /// The times of a table's rows in the segments that a volume lists.
    pub fn listed_time(&self, table: TableId) -> Option<TimeRange> {
        self.listed_tables.binary_search_by_key(&table, |it| it.0).ok().map(|at| self.listed_tables[at].1)
    }

    pub fn guides(&self) -> impl Iterator<Item = &Guide> {
        self.tables.iter().flat_map(TableEntry::guides).chain(&self.guide)
    }

    pub fn heap_bytes(&self) -> usize {
        let pieces = self.tables.iter().filter_map(|entry| Some(&entry.pieces.as_ref()?.0));
        size_of_val(&self.tables[..])
            + pieces.chain(self.guides().map(|guide| &guide.0)).map(Extents::heap_bytes).sum::<usize>()
            + self
                .tables
                .iter()
                .flat_map(|it| &it.spread)
                .map(|it| size_of_val(&it.pieces[..]))
                .sum::<usize>()
            + self.tables.iter().flat_map(|it| &it.totals).map(|it| it.heap_bytes()).sum::<usize>()
            + size_of_val(&self.listed_tables[..])
            + self.listing.as_ref().map_or(0, Bytes::len)
    }
}
