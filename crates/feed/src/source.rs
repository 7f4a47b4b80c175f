//! Reading a database's rows in one stream: from the writer or, once they are trimmed, from the past.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tokio::time::Instant;
use windlass_base::{Budget, DatabaseId, Env, Reservation, Sequence, StreamId, TableId};
use windlass_batch::{Packed, Row, Rows, RowsBuilder};
use windlass_catalog::Catalog;
use windlass_catalog::records::FEED;
use windlass_cuts::{Past, PastError};
use windlass_stream::message::Until;
use windlass_stream::{Setback, Watched};

use crate::{Error, Node};

/// More than this is unpacked on another thread than those that serve writes.
const INLINE_BYTES: usize = 256 << 10;

/// A database's part of a stream.
pub(crate) type Strand = (DatabaseId, StreamId);

/// All of a database's rows in some consecutive slots.
#[derive(Clone, Default)]
pub(crate) struct Stretch {
    pub pieces: VecDeque<Arc<Piece>>,
    /// The slot after them.
    pub through: u64,
    /// No slot from there on is stamped below this.
    pub horizon: Sequence,
    /// It reaches as far as the writer had come at this moment, by this node's catalog of then.
    pub current_at: Option<Instant>,
}

/// A database's rows in one slot.
pub(crate) struct Piece {
    pub slot: u64,
    pub stamp: Sequence,
    pub plain_bytes: usize,
    parts: Vec<Packed>,
    plain: OnceLock<Plain>,
    budget: Budget,
    _memory: Reservation,
}

pub(crate) struct Plain {
    rows: Rows,
    offsets: Vec<u32>,
    /// The numbers of each run of rows that have one table.
    pub runs: Vec<(TableId, Range<u32>)>,
    order: OnceLock<u32>,
    _memory: Reservation,
}

pub(crate) fn check_level(catalog: &Catalog) -> Result<(), Error> {
    catalog.require("the change feed", FEED.level()).map_err(|gate| Error::Unavailable(gate.to_string()))
}

impl From<Setback> for Error {
    fn from(setback: Setback) -> Self {
        match setback {
            Setback::Passing(why) => {
                Self::Unavailable(format!("the feed cannot be read at the moment: {why}"))
            }
            damaged @ Setback::Damaged { .. } => Self::Lost(damaged.to_string()),
        }
    }
}

impl From<PastError> for Error {
    fn from(error: PastError) -> Self {
        match error {
            PastError::Gone => Self::too_old(),
            PastError::Lost { .. } | PastError::Unproved(_) => Self::Lost(error.to_string()),
            PastError::Store(_) | PastError::Log(_) => Self::Unavailable(error.to_string()),
        }
    }
}

/// One try at reading on from a slot.
pub(crate) async fn read(
    node: &Node,
    (database, stream): Strand,
    from: u64,
    until: Until,
    memory: &Budget,
) -> Result<Stretch, Error> {
    let (began, catalog, mut stretch) = (Instant::now(), node.log.current(), Stretch::default());
    check_level(&catalog)?;
    node.reads.inc();
    let parts: Vec<_> = match catalog.stream(stream).filter(|it| !it.is_trimmed(from)) {
        Some(stream) => {
            let Watched { run, settled, horizon } =
                node.streams.watch(&catalog, stream, (database, from), until).await?;
            if from > settled {
                return Err(Error::forked());
            }
            // The writer says nothing of the slots that it has freed, and may know of more than this node did.
            let passed_over = (run.through - from.min(run.through))
                .saturating_sub(run.pieces.chunk_by(|a, b| a.slot == b.slot).count() as u64);
            if until != Until::Rows
                && passed_over > 0
                && node
                    .log
                    .fresh()
                    .await?
                    .stream(stream.id)
                    .is_none_or(|now| now.freed != stream.freed || now.is_trimmed(from))
            {
                return Err(Error::Unavailable("the stream has just been trimmed".into()));
            }
            stretch.through = run.through;
            if run.through >= settled {
                (stretch.horizon, stretch.current_at) = (horizon, Some(began));
            }
            run.pieces.into_iter().map(|it| (it.slot, it.stamp, it.rows)).collect()
        }
        None => {
            let past = Past { bucket: node.log.bucket(), cluster: catalog.cluster() };
            let past = Box::pin(past.rows(database, stream, from)).await?;
            (stretch.through, stretch.horizon) = (past.through, past.stamp);
            past.pieces.into_iter().map(|it| (it.slot, it.stamp, it.rows)).collect()
        }
    };
    for parts in parts.chunk_by(|a, b| a.0 == b.0) {
        let ((slot, stamp, _), parts) = (&parts[0], Vec::from_iter(parts.iter().map(|it| it.2.clone())));
        if parts.iter().any(Packed::is_empty) {
            return Err(Error::Lost(format!("a repair has given up rows in slot {slot} of stream {stream}")));
        }
        let plain_bytes = parts.iter().map(Packed::plain_bytes).sum();
        let _memory = memory.reserve_anyway(parts.iter().map(|it| it.as_bytes().len()).sum());
        stretch.horizon = stretch.horizon.max(*stamp);
        let piece = Piece {
            slot: *slot,
            stamp: *stamp,
            plain_bytes,
            parts,
            plain: OnceLock::new(),
            budget: memory.clone(),
            _memory,
        };
        stretch.pieces.push_back(piece.into());
    }
    if let Some(last) = stretch.pieces.back() {
        node.log.catch_up(last.stamp).await?;
    }
    Ok(stretch)
}

impl Piece {
    /// Readies [`Self::plain`].
    pub async fn unpack(self: &Arc<Self>, env: &Env) {
        if self.plain_bytes > INLINE_BYTES && self.plain.get().is_none() {
            let piece = self.clone();
            env.compute(move || _ = piece.plain()).await;
        }
    }

    pub fn plain(&self) -> &Plain {
        self.plain.get_or_init(|| {
            let mut rows = RowsBuilder::with_capacity(self.plain_bytes);
            let (mut offsets, mut runs) = (Vec::new(), Vec::<(TableId, Range<u32>)>::new());
            for mut cursor in self.parts.iter().map(Packed::cursor) {
                while let Some((row, _)) = cursor.next_row() {
                    let number = offsets.len() as u32;
                    match runs.last_mut() {
                        Some((table, run)) if *table == row.table() => run.end += 1,
                        _ => runs.push((row.table(), number..number + 1)),
                    }
                    offsets.push(rows.byte_len() as u32);
                    rows.push_row(row);
                }
            }
            Plain {
                rows: rows.finish(),
                offsets,
                runs,
                order: OnceLock::new(),
                _memory: self.budget.reserve_anyway(self.plain_bytes),
            }
        })
    }
}

impl Plain {
    pub fn len(&self) -> u32 {
        self.offsets.len() as u32
    }

    /// A checksum of which row has which number. Its top bit is set, so release 0.8.0, which takes it for a count of rows,
    /// begins the slot again.
    pub fn order(&self) -> u32 {
        *self.order.get_or_init(|| {
            let mut sum = crc32fast::Hasher::new();
            for row in (0..self.len()).map(|number| self.row(number)) {
                [&row.table().0.to_le_bytes()[..], &row.time().to_le_bytes(), row.key()]
                    .into_iter()
                    .for_each(|bytes| sum.update(bytes));
            }
            sum.finalize() | 1 << 31
        })
    }

    pub fn row(&self, number: u32) -> Row<'_> {
        Row::at(self.rows.as_bytes(), self.offsets[number as usize] as usize)
    }
}
