//! Reading a database's rows as they were logged, and making segments of them.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::SemaphorePermit;
use tokio::time::sleep;
use windlass_base::{DatabaseId, Epoch, Sequence, StreamId, TableId};
use windlass_batch::{Packed, Row, RowsBuilder};
use windlass_catalog::{Catalog, Shard, ShardRange};
use windlass_cuts::{PastError, Piece, Rows, keys};
use windlass_files::cache::StoredSegment;
use windlass_files::{Error, STREAMED};
use windlass_manifest::{Part, Rank};
use windlass_segment::{Delete, Engine, Keep, Memtable};
use windlass_stream::slot::{SlotId, directory};
use windlass_stream::{Setback, Want, fill_gap};

use super::lists;
use crate::Keeper;

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A spool holds this share of the working memory, and as much again while it writes that.
const SPOOL_SHARE: usize = 4;

/// A database's rows in one stream, from a slot on and as far as they are stamped below an entry.
pub(super) struct Logged<'a> {
    keeper: &'a Keeper,
    /// That of the state to which the rows are added.
    base: &'a Catalog,
    database: DatabaseId,
    stream: StreamId,
    from: u64,
    end: u64,
    below: Sequence,
}

impl<'a> Logged<'a> {
    pub async fn open(
        keeper: &'a Keeper,
        base: &'a Catalog,
        (database, stream, from): (DatabaseId, StreamId, u64),
        below: Sequence,
    ) -> Result<Self, PastError> {
        let end = keeper.streams.settled_past(stream).await?.unwrap_or(u64::MAX);
        Ok(Self { keeper, base, database, stream, from, end, below })
    }

    /// The next pieces, in write order. Their rows are to be had through [`Self::rows_of`].
    pub async fn next(&mut self) -> Result<Option<Vec<Piece>>, PastError> {
        if self.from >= self.end {
            return Ok(None);
        }
        let Rows { through, stamp, mut pieces } = self.read().await?;
        let is_in =
            |stamp| stamp < self.below || !windlass_base::obeys("A cut has no slot that is stamped after it");
        pieces.truncate(pieces.iter().take_while(|it| is_in(it.stamp)).count());
        self.from = if is_in(stamp) { through } else { self.end };
        Ok(Some(pieces))
    }

    /// A piece without rows is the mark that a repair leaves for those that it could not put back.
    pub fn rows_of<'p>(&self, piece: &'p Piece) -> Result<&'p Packed, PastError> {
        if !piece.rows.is_empty() {
            return Ok(&piece.rows);
        }
        let key = match self.base.stream(self.stream).filter(|_| piece.stamp <= self.base.sequence()) {
            Some(stream) => SlotId::of(stream, piece.slot).key(),
            None => format!("slot {} of {}", piece.slot, directory(self.stream)),
        };
        Err(PastError::lost(&key, "it was lost, and a repair has done without its rows"))
    }

    /// Returns whether `key` is that of a slot whose gap is filled now. Its writer looks for it only once in a round.
    async fn take_back(&self, key: &str) -> Result<bool, PastError> {
        let (past, Some(id)) = (self.keeper.past(), SlotId::parse(key)) else { return Ok(false) };
        let bucket = past.bucket;
        let Some(object) = bucket.get(key).await? else { return Ok(past.gap(id.into()).await?.is_none()) };
        let is_filled = fill_gap(bucket, &self.keeper.log.fresh().await?, id, &object.body).await?;
        if is_filled {
            bucket.delete(key).await?;
        }
        Ok(is_filled)
    }

    /// From the reels or, if the slot is not trimmed yet, from the stream's writer.
    async fn read(&self) -> Result<Rows, PastError> {
        let Self { keeper, database, stream, from, .. } = *self;
        let range = ShardRange::ALL;
        // What had been freed above a stuck floor was in segments.
        let mut freed = self.base.stream(stream).into_iter().flat_map(|it| &it.freed);
        if let Some(&(_, through)) = freed.find(|(first, end)| (*first..*end).contains(&from)) {
            return Ok(Rows { through, stamp: Sequence(0), pieces: Vec::new() });
        }
        loop {
            let catalog = keeper.log.current();
            let Some(live) = catalog.stream(stream).filter(|it| !it.is_trimmed(from)) else {
                return match keeper.past().rows_below(database, (stream, from), self.below).await {
                    // Within the horizon, nothing has expired.
                    Err(PastError::Gone) if keeper.log.fresh().await?.keeps(self.base.sequence()) => {
                        let why = format!("it has no table of contents for slot {from}");
                        Err(PastError::lost(&format!("{}s{stream}/", keys::ROOT), why))
                    }
                    Err(PastError::Lost { key, .. }) if self.take_back(&key).await? => continue,
                    rows => rows,
                };
            };
            let fetched = keeper.streams.follow(&catalog, live, &[Want { database, range, from }]).await;
            match fetched.and_then(|mut it| it.runs.swap_remove(0)) {
                Ok(mut run) => {
                    // The writer says nothing of freed slots, and may know of more than this node did.
                    let catalog = keeper.log.fresh().await?;
                    let Some(live) = catalog.stream(stream).filter(|it| !it.is_trimmed(from)) else {
                        continue;
                    };
                    let firsts = live.freed.iter().map(|&(first, _)| first).filter(|&first| first > from);
                    run.through = firsts.fold(run.through, u64::min);
                    run.pieces.retain(|piece| piece.slot < run.through);
                    let stamp = run.pieces.last().map_or(Sequence(0), |last| last.stamp);
                    let pieces = run.pieces.into_iter().map(|it| Piece {
                        slot: it.slot,
                        stamp: it.stamp,
                        range,
                        rows: it.rows,
                    });
                    return Ok(Rows { through: run.through, stamp, pieces: pieces.collect() });
                }
                Err(Setback::Damaged { key, damage }) => return Err(PastError::lost(&key, damage)),
                Err(Setback::Passing(_)) if !catalog.keeps(self.below) => return Err(PastError::Gone),
                Err(Setback::Passing(_)) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}

/// The streams that may have rows of some shards of a database from after the first catalog, each with its first such slot.
pub(super) fn streams_between(
    [then, now]: [&Catalog; 2],
    database: DatabaseId,
    is_wanted: impl Fn(&Shard) -> bool,
) -> Vec<(StreamId, u64)> {
    let [former, present] = [then, now].map(|catalog| {
        let shards =
            catalog.database(database).into_iter().flat_map(|it| it.shards()).filter(|it| is_wanted(it));
        let routes = shards.filter_map(|it| catalog.route(it));
        Vec::from_iter(routes.flat_map(|it| it.earlier.iter().map(|leg| leg.0.0).chain([it.stream.0])))
    });
    // The streams of a range only ever rise.
    let ids = former.into_iter().min().unwrap_or(0)..=present.into_iter().max().unwrap_or(0);
    let open = ids.map(StreamId).filter(|&it| !then.has_closed(it));
    open.map(|stream| (stream, then.stream(stream).map_or(0, |it| it.trimmed_to()))).collect()
}

/// What a database has logged in some streams since the state that `then` ends with, and `below` an entry.
pub(super) struct Since<'a> {
    pub keeper: &'a Keeper,
    pub then: &'a Catalog,
    pub below: Sequence,
    pub database: DatabaseId,
    pub streams: Vec<(StreamId, u64)>,
}

impl Since<'_> {
    /// Segments of a table's rows in the times of `buckets`.
    pub async fn segments(
        self,
        writer: (Engine, Keep),
        table: TableId,
        buckets: &[Delete],
    ) -> Result<Vec<Arc<StoredSegment>>, Error> {
        let Self { keeper, then, below, database, streams } = self;
        let is_wanted =
            |row: Row<'_>| row.table() == table && buckets.iter().any(|it| it.time.contains(row.time()));
        let mut spool = Spool::after(Vec::new(), keeper, database, writer);
        for (stream, from) in streams {
            let mut logged = Logged::open(keeper, then, (database, stream, from), below).await?;
            while let Some(mut pieces) = logged.next().await? {
                pieces.retain(|it| it.stamp > then.sequence());
                for piece in &pieces {
                    if let Some(rows) = select(logged.rows_of(piece)?, is_wanted) {
                        spool.add(piece.stamp, &rows).await?;
                    }
                    tokio::task::yield_now().await;
                }
            }
        }
        Ok(spool.finish().await?.into_iter().map(|part| keeper.handle(database, part)).collect())
    }
}

fn select(rows: &Packed, is_wanted: impl Fn(Row<'_>) -> bool) -> Option<Packed> {
    let (mut wanted, mut cursor) = (RowsBuilder::default(), rows.cursor());
    while let Some((row, _)) = cursor.next_row() {
        if is_wanted(row) {
            wanted.push_row(row);
        }
    }
    (!wanted.is_empty()).then(|| Packed::new(&wanted.finish()))
}

/// Puts rows in segments that belong to no shard. It takes its memory from that of the node's merges.
pub(super) struct Spool<'a> {
    keeper: &'a Keeper,
    database: DatabaseId,
    writer: (Engine, Keep),
    held: Option<(Memtable, Option<SemaphorePermit<'a>>)>,
    parts: Vec<Part>,
}

impl<'a> Spool<'a> {
    /// Its segments come after `parts`.
    pub fn after(parts: Vec<Part>, keeper: &'a Keeper, database: DatabaseId, writer: (Engine, Keep)) -> Self {
        Self { keeper, database, writer, held: None, parts }
    }

    pub async fn add(&mut self, stamp: Sequence, rows: &Packed) -> Result<(), Error> {
        let most = self.keeper.config.working_bytes / SPOOL_SHARE;
        let (memtable, _) = match &mut self.held {
            Some(held) => held,
            none => {
                let memory = self.keeper.turns.reserve_bytes(2 * most as u64).await;
                none.insert((Memtable::default(), memory))
            }
        };
        memtable.append_packed(STREAMED, stamp, rows, |_| {});
        if memtable.bytes() > most {
            self.flush().await?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<Part>, Error> {
        self.flush().await.map(|()| self.parts)
    }

    async fn flush(&mut self) -> Result<(), Error> {
        let Some((memtable, _memory)) = self.held.take().filter(|it| !it.0.is_empty()) else { return Ok(()) };
        let rank = self.parts.iter().map(|part| part.rank).fold(Rank::NONE, Rank::max).next(Epoch(0));
        let mut flush = self.writer.0.flush(vec![memtable.snapshot()], self.writer.1.clone());
        while let Some(built) = flush.next().await {
            self.parts.push(lists::store(self.keeper, self.database, built, rank).await?);
        }
        Ok(())
    }
}
