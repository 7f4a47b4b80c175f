//! Batches that have their place in the write order, and no slot yet.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use windlass_base::Reservation;
use windlass_batch::Batch;

use crate::tenure::Tenure;
use windlass_stream::ledger::VerdictSender;

/// An object takes no more batches once it has this many bytes.
const MAX_OBJECT_BYTES: usize = 16 << 20;

/// An admitted batch.
pub(crate) struct Waiting {
    pub batch: Batch,
    pub tenure: Arc<Tenure>,
    pub judge: VerdictSender,
    /// Its share of the bound on unflushed bytes, which therefore bounds this queue too.
    pub memory: Reservation,
}

#[derive(Default)]
pub(crate) struct Queue {
    state: Mutex<State>,
    pub(super) arrived: Notify,
}

#[derive(Default)]
struct State {
    requests: std::collections::VecDeque<Request>,
    bytes: usize,
    /// The least of the requests'.
    began: Option<Instant>,
}

/// The batches that came in one message. Keeping them together lets their client wait for one put.
struct Request {
    batches: Vec<Waiting>,
    bytes: usize,
    since: Instant,
    began: Instant,
}

/// How much is waiting.
pub(super) struct Backlog {
    pub requests: usize,
    pub bytes: usize,
    /// When the first of it arrived here.
    pub since: Instant,
    /// When the first of it arrived at its receiver.
    pub began: Instant,
}

impl Queue {
    pub fn push(&self, batches: Vec<Waiting>, began: Instant) {
        let bytes = batches.iter().map(|waiting| waiting.batch.rows.as_bytes().len()).sum();
        let mut state = self.state.lock();
        state.bytes += bytes;
        state.began = Some(state.began.map_or(began, |earlier| earlier.min(began)));
        state.requests.push_back(Request { batches, bytes, since: Instant::now(), began });
        drop(state);
        self.arrived.notify_one();
    }

    pub(super) fn backlog(&self) -> Option<Backlog> {
        let state = self.state.lock();
        let since = state.requests.front()?.since;
        Some(Backlog { requests: state.requests.len(), bytes: state.bytes, since, began: state.began? })
    }

    /// Takes up to an object's worth of the requests that arrived by `arrived_by`, and counts them.
    pub(super) fn take(&self, arrived_by: Instant) -> (Vec<Waiting>, usize) {
        let mut state = self.state.lock();
        let (mut batches, mut requests, mut bytes) = (Vec::new(), 0, 0);
        while let Some(request) =
            state.requests.pop_front_if(|request| request.since <= arrived_by && bytes < MAX_OBJECT_BYTES)
        {
            batches.extend(request.batches);
            requests += 1;
            bytes += request.bytes;
        }
        state.bytes -= bytes;
        state.began = state.requests.iter().map(|request| request.began).min();
        (batches, requests)
    }
}
