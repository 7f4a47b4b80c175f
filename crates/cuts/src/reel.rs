//! The rows of trimmed slots.
//!
//! ```text
//! reel       seal | database | stream | first | end | unpacked size | LZ4 of the pieces
//!   piece    slot less the one before | stamp less the one before | range | rows
//! contents   seal | stream | first | end | the last stamp | for each reel: database | first | end | stamp
//! ```
//!
//! A table of contents is put after its reels, and names all that hold rows of its slots. So a reader can tell a
//! database that had no rows from a reel that is lost, and never skips.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ClusterId, DatabaseId, DecodeError, Level, Reader, Seal, Sequence, StreamId, Writer};
use windlass_batch::{Form, Packed};
use windlass_blob::StoreError;
use windlass_catalog::records::{CUTS, DENSE_ROWS};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, ShardRange, wire_struct};

use crate::keys::{self, Kept, Table};
use crate::{FormatError, Gap, Past, PastError, seal};

const REEL: &[u8; 4] = b"WLRE";
const CONTENTS: &[u8; 4] = b"WLRC";
/// LZ4 cannot pack tighter, so a larger size is damage.
const MOST_GAIN: usize = 256;
/// One call looks through this many tables of contents for a database's next reel.
const CONTENTS_AT_ONCE: usize = 8;
/// A reader of small reels gets this many further tables of contents and reels at once, and keeps about so many bytes of rows.
const READS_AHEAD: usize = 32;
const BYTES_AHEAD: usize = 1 << 20;
/// A reel is small if its object has no more than this.
const SMALL_REEL_BYTES: usize = 64 << 10;
const STREAMS_AT_ONCE: usize = 32;

type Runs = Vec<(String, Vec<String>)>;

/// Names one of a database's reels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReelId {
    pub stream: StreamId,
    /// It has all the database's rows from this slot until `end`.
    pub first: u64,
    pub end: u64,
    /// That of the first.
    pub stamp: Sequence,
}

/// What one slot held for one range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub slot: u64,
    pub stamp: Sequence,
    pub range: ShardRange,
    pub rows: Packed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reel {
    pub database: DatabaseId,
    pub id: ReelId,
    /// In write order.
    pub pieces: Vec<Piece>,
}

/// All of a database's rows from some slot until `through`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rows {
    /// `u64::MAX` at the end of a stream that was closed.
    pub through: u64,
    /// No slot from `through` on has a lower stamp.
    pub stamp: Sequence,
    pub pieces: Vec<Piece>,
}

pub(crate) struct Contents {
    stream: StreamId,
    slots: [u64; 2],
    stamp: Sequence,
    pub reels: Vec<(DatabaseId, ReelId)>,
}

wire_struct!(ReelId { stream, first, end, stamp });
wire_struct!(Contents { stream, slots, stamp, reels });

impl Rows {
    fn bytes(&self) -> usize {
        self.pieces.iter().map(|it| it.rows.as_bytes().len()).sum()
    }
}

impl Reel {
    /// `None` if there are no pieces.
    pub fn of(database: DatabaseId, stream: StreamId, pieces: Vec<Piece>) -> Option<Self> {
        let (first, last) = pieces.first().zip(pieces.last())?;
        let id = ReelId { stream, first: first.slot, end: last.slot + 1, stamp: first.stamp };
        Some(Self { database, id, pieces })
    }

    pub fn key(&self) -> String {
        Kept::Reel(self.id).key(self.database)
    }

    /// That which a reader of its rows needs.
    pub fn level(&self) -> Level {
        let is_dense = |piece: &Piece| Form::newest_in(piece.rows.as_bytes()) == Form::Dense;
        if self.pieces.iter().any(is_dense) { DENSE_ROWS.level() } else { CUTS.level() }
    }

    /// For a cluster at `level`. The rows keep their order, by which cursors know them.
    pub fn encode(mut self, cluster: ClusterId, level: Level) -> Bytes {
        if level < DENSE_ROWS.level() {
            self.pieces
                .iter_mut()
                .for_each(|piece| piece.rows = piece.rows.no_newer_than(Form::Numbered).into_owned());
        }
        let mut plain = Vec::with_capacity(self.pieces.iter().map(|it| it.rows.as_bytes().len() + 32).sum());
        let mut last = (self.id.first, self.id.stamp);
        for piece in &self.pieces {
            ((piece.slot - last.0, piece.stamp.0.wrapping_sub(last.1.0)), piece.range).put(&mut plain);
            plain.put_bytes(piece.rows.as_bytes());
            last = (piece.slot, piece.stamp);
        }
        let object = Seal { level: self.level(), ..seal(REEL, cluster) }.wrap(|out| {
            ((self.database, self.id), plain.len() as u64).put(out);
            out.put_raw(&lz4_flex::block::compress(&plain));
        });
        object.into()
    }

    pub fn decode(
        cluster: ClusterId,
        database: DatabaseId,
        id: ReelId,
        object: &[u8],
    ) -> Result<Self, FormatError> {
        let input =
            &mut Reader::new(Seal { level: DENSE_ROWS.level(), ..seal(REEL, cluster) }.open(object)?.1);
        let (named, size): ((DatabaseId, ReelId), u64) = Wire::take(input)?;
        if named != (database, id) || size > (input.rest().len() * MOST_GAIN) as u64 {
            return Err(DecodeError("a reel is filed under another's key").into());
        }
        let plain = lz4_flex::block::decompress(input.rest(), size as usize);
        let plain = Bytes::from(plain.map_err(|_| DecodeError("a reel cannot be unpacked"))?);
        let (mut input, mut pieces, mut last) = (Reader::new(&plain), Vec::new(), (id.first, id.stamp));
        while !input.is_empty() {
            let ((slots, entries), range): ((u64, u64), _) = Wire::take(&mut input)?;
            last = (last.0.saturating_add(slots), Sequence(last.1.0.wrapping_add(entries)));
            let rows = Packed::reopen(plain.slice_ref(input.bytes()?))?;
            pieces.push(Piece { slot: last.0, stamp: last.1, range, rows });
        }
        Ok(Self { database, id, pieces })
    }
}

impl Contents {
    fn read(
        cluster: ClusterId,
        stream: StreamId,
        slots: &Range<u64>,
        object: &[u8],
    ) -> Result<Self, FormatError> {
        let contents = Self::decode(seal(CONTENTS, cluster).open(object)?.1)?;
        match (contents.stream, contents.slots) == (stream, [slots.start, slots.end]) {
            true => Ok(contents),
            false => Err(DecodeError("a table of contents is filed under another's key").into()),
        }
    }
}

impl Past<'_> {
    /// Some of a database's rows in a stream, from a slot on that is trimmed, or whose stream is closed. It always gets further.
    pub async fn rows(self, database: DatabaseId, stream: StreamId, from: u64) -> Result<Rows, PastError> {
        let tables = self.readable_from(stream, from).await?;
        let mut rows = self.first_rows(database, (stream, from), Sequence(u64::MAX), &tables).await?;
        if (1..=SMALL_REEL_BYTES).contains(&rows.bytes()) {
            self.read_ahead(database, &tables, &mut rows).await;
        }
        Ok(rows)
    }

    /// One at a time, small reels can take longer to read than they took to write. This stops at anything but those, which
    /// is left to the call that begins there.
    async fn read_ahead(self, database: DatabaseId, tables: &[Table], rows: &mut Rows) {
        let plain_at = |slot| {
            let table = tables.iter().find(|it| it.slots.contains(&slot));
            table.filter(|it| it.gap.is_none() && it.slots.end < u64::MAX)
        };
        let (from, run) = (rows.through, successors(plain_at(rows.through), |it| plain_at(it.slots.end)));
        let reads = Vec::from_iter(run.take(READS_AHEAD).map(|it| self.contents(it)));
        let (mut all, mut ids) = (stream::iter(reads).buffered(READS_AHEAD), Vec::new());
        // Where the last table of contents ends, all of whose reels are among `ids`.
        let mut end = (from, rows.stamp);
        while ids.len() < READS_AHEAD
            && let Some(Ok(Some((Contents { slots, stamp, reels, .. }, _)))) = all.next().await
        {
            // The runs of rival writers may overlap.
            let own = reels.into_iter().filter(|(of, id)| *of == database && id.end > end.0);
            ids.extend(BTreeMap::from_iter(own.map(|(_, id)| (id.first, id))).into_values());
            end = (slots[1], stamp);
        }
        drop(all);
        let reads = Vec::from_iter(ids.iter().take(READS_AHEAD).map(|&id| self.small_reel(database, id)));
        let mut reels = stream::iter(reads).buffered(READS_AHEAD);
        for id in &ids {
            let reel = if rows.bytes() < BYTES_AHEAD { reels.next().await.flatten() } else { None };
            let Some(Reel { pieces, .. }) = reel else { return };
            rows.stamp = pieces.last().map_or(id.stamp, |last| last.stamp).max(rows.stamp);
            rows.pieces.extend(pieces.into_iter().filter(|it| it.slot >= rows.through));
            rows.through = id.end.max(rows.through);
        }
        (rows.through, rows.stamp) = (end.0, end.1.max(rows.stamp));
    }

    async fn small_reel(self, database: DatabaseId, id: ReelId) -> Option<Reel> {
        let (key, start) = (Kept::Reel(id).key(database), 0..SMALL_REEL_BYTES as u64);
        // The start of a larger one fails its checksum.
        Reel::decode(self.cluster, database, id, &self.bucket.segments().get_range(&key, start).await.ok()??)
            .ok()
    }

    /// [`Self::rows`] of one reel at most. It may pass over lost rows that are not stamped `below` an entry.
    pub async fn rows_below(
        self,
        database: DatabaseId,
        (stream, from): (StreamId, u64),
        below: Sequence,
    ) -> Result<Rows, PastError> {
        self.first_rows(database, (stream, from), below, &self.readable_from(stream, from).await?).await
    }

    /// The tables of contents by which to read from a slot on. Of those that have one slot, the first is the best.
    async fn readable_from(self, stream: StreamId, from: u64) -> Result<Vec<Table>, StoreError> {
        let mut tables = self.packed_after(stream, from).await?;
        // A stream that was about to be closed may have taken more rows after all. Only the caller knows that it was.
        let is_end = tables.iter().all(|it| it.slots.start <= from);
        tables.retain(|it| it.slots.end < u64::MAX || is_end && it.slots.start == from);
        tables.sort_by_key(|it| (it.slots.end == u64::MAX, it.gap.is_some()));
        Ok(tables)
    }

    async fn first_rows(
        self,
        database: DatabaseId,
        (stream, from): (StreamId, u64),
        below: Sequence,
        tables: &[Table],
    ) -> Result<Rows, PastError> {
        let mut rows = Rows { through: from, stamp: Sequence(0), pieces: Vec::new() };
        for _ in 0..CONTENTS_AT_ONCE {
            let Some(table) = tables.iter().find(|it| it.slots.contains(&rows.through)) else { break };
            let (key, slots) = (table.key(), &table.slots);
            let Some((Contents { stamp, reels, .. }, gap)) = self.contents(table).await? else {
                if table.gap.is_some() && rows.through == from {
                    return Err(StoreError::Unavailable(format!("{key} may have just been filled")).into());
                }
                break;
            };
            if let Some(gap) = gap.filter(|it| it.stamp < below && it.lacking.contains(&database)) {
                let lost = || PastError::lost(&gap.slot_key, "it is missing or damaged");
                return if rows.through > from { Ok(rows) } else { Err(lost()) };
            }
            let own = reels.into_iter().filter(|(of, id)| *of == database && id.end > rows.through);
            if let Some((_, id)) = own.min_by_key(|(_, id)| id.first) {
                let Some(Reel { mut pieces, .. }) = self.reel(database, id).await? else {
                    // When they expire, the table of contents goes first.
                    let is_lost = self.bucket.get(&key).await?.is_some();
                    let reel = Kept::Reel(id).key(database);
                    return Err(if is_lost { PastError::missing(&reel) } else { PastError::Gone });
                };
                let stamp = pieces.last().map_or(id.stamp, |last| last.stamp);
                pieces.retain(|piece| piece.slot >= rows.through);
                return Ok(Rows { through: id.end, stamp, pieces });
            }
            (rows.through, rows.stamp) = (slots.end, stamp);
        }
        if rows.through == from {
            rows.through = self.quiet_until(database, stream, from).await?.ok_or(PastError::Gone)?;
        }
        Ok(rows)
    }

    /// With the gap, if it is one.
    pub(crate) async fn contents(self, table: &Table) -> Result<Option<(Contents, Option<Gap>)>, PastError> {
        let (&Table { stream, ref slots, gap }, key) = (table, table.key());
        if let Some(id) = gap {
            let slots = [slots.start, slots.end];
            let of = |gap: Gap| {
                (Contents { stream, slots, stamp: gap.stamp, reels: gap.reels.clone() }, Some(gap))
            };
            return Ok(self.gap(id).await?.map(of));
        }
        let Some(object) = self.bucket.get(&key).await? else { return Ok(None) };
        let read = Contents::read(self.cluster, stream, slots, &object.body);
        Ok(Some((read.map_err(|why| PastError::lost(&key, why))?, None)))
    }

    pub async fn reel(self, database: DatabaseId, id: ReelId) -> Result<Option<Reel>, PastError> {
        let key = Kept::Reel(id).key(database);
        let Some(object) = self.bucket.segments().get(&key).await? else { return Ok(None) };
        Reel::decode(self.cluster, database, id, &object.body)
            .map(Some)
            .map_err(|why| PastError::lost(&key, why))
    }

    /// For each stream, the keys of the tables of contents that reach back to an entry, newest first, each with those of its reels.
    pub async fn runs_since(self, catalog: &Catalog, since: Sequence) -> Result<Vec<Runs>, PastError> {
        let mut all = self.tables(None).await?;
        all.sort_by_key(|it| (Reverse((it.stream, it.slots.end, it.slots.start)), it.gap.is_some()));
        // Only the last end of a stream that did close is true.
        all.dedup_by_key(|Table { stream, slots, .. }| {
            (*stream, slots.end, (slots.end < u64::MAX).then_some(slots.start))
        });
        all.retain(|it| it.slots.end < u64::MAX || catalog.has_closed(it.stream));
        let reads = Vec::from_iter(
            all.chunk_by(|a, b| a.stream == b.stream).map(|runs| self.read_back_to(runs, since)),
        );
        stream::iter(reads).buffered(STREAMS_AT_ONCE).try_collect().await
    }

    async fn read_back_to(self, listed: &[Table], since: Sequence) -> Result<Runs, PastError> {
        let mut runs = Vec::new();
        for table in listed {
            let Some((Contents { stamp, reels, .. }, _)) = self.contents(table).await? else { break };
            runs.push((
                table.key(),
                reels.into_iter().map(|(database, id)| Kept::Reel(id).key(database)).collect(),
            ));
            if stamp < since && table.slots.end < u64::MAX {
                break;
            }
        }
        Ok(runs)
    }

    /// The first slot from `from` on that has neither a table of contents nor a gap.
    pub async fn packed_to(self, stream: StreamId, from: u64) -> Result<u64, StoreError> {
        let runs = self.packed_after(stream, from).await?;
        let ended = runs.iter().map(|it| &it.slots).filter(|run| run.end < u64::MAX);
        Ok(ended.fold(from, |next, run| if run.contains(&next) { run.end } else { next }))
    }

    /// All those of one stream, or of every one.
    pub(crate) async fn tables(self, stream: Option<StreamId>) -> Result<Vec<Table>, StoreError> {
        let listed = match stream {
            Some(stream) => self.bucket.list(&keys::contents_of(stream), None).await?,
            None => self.bucket.list(keys::ROOT, Some(keys::BEFORE_CONTENTS)).await?,
        };
        Ok(listed.iter().filter_map(|it| Table::parse(&it.key)).collect())
    }

    /// The first runs that end after a slot, by their ends. Those of rival writers may overlap.
    async fn packed_after(self, stream: StreamId, slot: u64) -> Result<Vec<Table>, StoreError> {
        let folder = keys::contents_of(stream);
        let after = format!("{folder}{:020}", slot.saturating_add(1));
        let listed = self.bucket.list_some(&folder, Some(&after)).await?;
        Ok(listed.iter().filter_map(|it| Table::parse(&it.key)).collect())
    }

    /// Puts a new reel where segments go, or in the main bucket if that is slow.
    pub async fn put_reel(self, key: &str, object: Bytes) -> Result<(), StoreError> {
        match self.bucket.segments().offer(key, object.clone()).await {
            true => Ok(()),
            false => self.bucket.put(key, object).await,
        }
    }

    /// Says that `reels` hold all the rows of `slots`, and that no later slot is stamped below `stamp`.
    pub async fn put_contents(
        self,
        stream: StreamId,
        slots: Range<u64>,
        stamp: Sequence,
        reels: Vec<(DatabaseId, ReelId)>,
    ) -> Result<(), StoreError> {
        let contents = Contents { stream, slots: [slots.start, slots.end], stamp, reels };
        let object = seal(CONTENTS, self.cluster).wrap(|out| contents.put(out));
        self.bucket.put(&keys::contents(stream, &slots), object.into()).await
    }
}
