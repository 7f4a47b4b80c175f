//! Batches that wait for a slot. Databases take turns, so that a backfill does not stand in front of everybody.

use std::collections::{BTreeMap, VecDeque};

use tokio::time::Instant;
use windlass_base::{DatabaseId, Incarnation, Reservation, Sequence};
use windlass_batch::Packed;
use windlass_catalog::{ShardRange, TokenHash};

use crate::judge::Judge;

/// So many batches in a row, each of this size, are a bulk load. A fleet's large batches come among many small ones.
const BULK_BATCHES: u32 = 16;
const LARGE_BATCH_BYTES: usize = 16 << 10;

/// An admitted batch.
pub(super) struct Waiting {
    pub receiver: Incarnation,
    pub id: u64,
    pub database: DatabaseId,
    /// `None` also if its receiver could not name it yet.
    pub token: Option<TokenHash>,
    pub stamp: Sequence,
    /// A slot and a catalog that were reached while its client still waited.
    pub not_before: u64,
    pub awaited_at: Sequence,
    pub parts: Vec<(ShardRange, Packed)>,
    /// The fingerprints of its rows, until they are noted.
    pub points: Vec<u64>,
    /// Whether one of those may have been written from `not_before` on.
    pub shares_point: bool,
    /// Whether it has outwaited the orders that were announced when it arrived.
    pub was_held: bool,
    pub judge: Judge,
    pub memory: Reservation,
    pub arrived: Instant,
    /// When it arrived at its receiver.
    pub began: Instant,
}

#[derive(Default)]
pub(super) struct Queue {
    /// None is empty. Each has its bytes.
    databases: BTreeMap<DatabaseId, (VecDeque<Waiting>, usize)>,
    /// The database that was served last.
    turn: DatabaseId,
    backlog: Option<Backlog>,
    /// How many of the last batches in a row were large.
    large_batches: u32,
}

/// How much is waiting.
#[derive(Clone, Copy)]
pub(super) struct Backlog {
    pub batches: usize,
    pub bytes: usize,
    /// When the first of it arrived here, and at its receiver.
    pub arrived: Instant,
    pub began: Instant,
}

impl Backlog {
    fn with(backlog: Option<Self>, batch: &Waiting) -> Option<Self> {
        let Waiting { arrived, began, .. } = *batch;
        let so_far = backlog.unwrap_or(Self { batches: 0, bytes: 0, arrived, began });
        Some(Self {
            batches: so_far.batches + 1,
            bytes: so_far.bytes + batch.memory.bytes(),
            arrived: arrived.min(so_far.arrived),
            began: began.min(so_far.began),
        })
    }
}

impl Queue {
    pub fn push(&mut self, batch: Waiting) {
        self.backlog = Backlog::with(self.backlog, &batch);
        let is_large = batch.memory.bytes() >= LARGE_BATCH_BYTES;
        self.large_batches = if is_large { self.large_batches.saturating_add(1) } else { 0 };
        let (batches, bytes) = self.databases.entry(batch.database).or_default();
        *bytes += batch.memory.bytes();
        batches.push_back(batch);
    }

    pub fn backlog(&self) -> Option<Backlog> {
        self.backlog
    }

    /// Whether only a bulk load is writing. One small batch ends that at once.
    pub fn is_bulk(&self) -> bool {
        self.large_batches >= BULK_BATCHES + self.backlog.map_or(0, |backlog| backlog.batches as u32)
    }

    pub fn bytes_of(&self, database: DatabaseId) -> usize {
        self.databases.get(&database).map_or(0, |&(_, bytes)| bytes)
    }

    /// Takes batches that arrived by `arrived_by`, one from each database in turn, until they have `bytes`.
    pub fn take(&mut self, arrived_by: Instant, bytes: usize) -> Vec<Waiting> {
        let (mut taken, mut total, mut passed) = (Vec::new(), 0, 0);
        while total < bytes && passed < self.databases.len() {
            let next = self.databases.range(self.turn.next()..).next().or(self.databases.first_key_value());
            self.turn = *next.expect("there are some").0;
            let (batches, bytes) = self.databases.get_mut(&self.turn).expect("it was just found");
            let Some(batch) = batches.pop_front_if(|batch| batch.arrived <= arrived_by) else {
                passed += 1;
                continue;
            };
            (*bytes, total, passed) = (*bytes - batch.memory.bytes(), total + batch.memory.bytes(), 0);
            if batches.is_empty() {
                self.databases.remove(&self.turn);
            }
            taken.push(batch);
        }
        self.backlog = self.databases.values().flat_map(|(batches, _)| batches).fold(None, Backlog::with);
        taken
    }
}
