//! Taking batches in, and the loop that gives them slots and verdicts.
//!
//! **Read, then put.** A slot is cut under a read of the catalog's tail that began after its batches arrived. No read
//! follows the put: whoever ends the generation first fills its first hole, so a put that wins lies before the end.
//!
//! Several puts run at once, but slots settle strictly in order and none is given up. So the settled slots have no
//! gap, and a batch beyond a hole is never acknowledged.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use windlass_base::{EventLoop, Sequence, insist, obeys};
use windlass_batch::{BatchId, Cause, Packed};
use windlass_blob::{Created, Hedge};
use windlass_catalog::{ShardRange, TokenHash};
use windlass_peer::Caller;

use super::cut::{Cutter, Slot};
use super::late::{Fence, Written, fingerprints};
use super::queue::{Backlog, Queue, Waiting};
use super::{Retirement, Writer};
use crate::config::{
    BILLED_PUTS_PER_SECOND, BILLED_STREAMS, LEAST_BILLED_PUTS_PER_SECOND, MAX_QUEUED, STALLED,
};
use crate::judge::{Awaited, Judge};
use crate::ledger::{Ledger, Sighting};
use crate::message::Append;
use crate::pace::{Pace, Pacing};
use crate::slot::SlotId;
use crate::spare;

/// A slot takes no more batches once it has this many bytes.
const MAX_SLOT_BYTES: usize = 4 << 20;
/// How many slots, and bytes, may be between their read and their verdicts. A small write waits behind them, and
/// during an outage they are the only writes whose fate is unknown.
pub(crate) const MAX_IN_FLIGHT: usize = 8;
const MAX_IN_FLIGHT_BYTES: usize = 8 << 20;
/// A distant store may have more bytes in flight: those that arrive at this rate during its quickest put.
const STORE_BYTES_PER_SECOND: f64 = 400e6;
/// With each put, the quickest so far counts as this much longer. A lasting queue is then not taken for distance.
const QUICKEST_PUT_FADES: f64 = 1.0002;
/// What a waiting batch takes besides its rows.
const BATCH_OVERHEAD_BYTES: usize = 256;
/// Each stream's linger grows with the root of their number, except between these two.
const UNHURRIED_STREAMS: (f64, f64) = (4.0, 16.0);
const COPY_AFTER: Duration = Duration::from_millis(100);
/// After this long without a slot, a blank one names the last, whose loss would otherwise pass for the stream's end.
const BLANK_AFTER: Duration = Duration::from_secs(5);
/// A writer remembers one to two points for so many bytes of its cache, which takes about an eighth as much again.
const CACHE_BYTES_PER_POINT: usize = 512;
const MIN_POINTS: usize = 4096;

pub(super) struct Intake {
    ledger: Ledger,
    queue: Queue,
    pub closed: bool,
    pub unsettled_since: Option<Instant>,
    retirement: Option<Retirement>,
    /// The slot that is cut next. It is locked while one is, so a slot that is not counted here yet has a later stamp
    /// than any catalog that this node has had.
    pub next_slot: u64,
    pub fence: Fence,
}

/// Why no more slots are cut.
pub(super) enum Stop {
    Retired(Retirement),
    Sealed,
}

impl Intake {
    pub fn new(next_slot: u64) -> Self {
        Self {
            ledger: Ledger::default(),
            queue: Queue::default(),
            closed: false,
            unsettled_since: None,
            retirement: None,
            next_slot,
            fence: Fence::default(),
        }
    }
}

impl Writer {
    /// Judges a batch of this generation, once. `None` if there will be no verdict from here. If this is its first copy, the
    /// `caller` is taken, and answered with the verdict.
    pub fn take(
        &self,
        append: Append<'_>,
        token: Option<TokenHash>,
        message: &Bytes,
        caller: &mut Option<Caller>,
    ) -> Option<Awaited> {
        let is_own = append.receiver == self.node.me;
        let mut own = is_own.then(|| self.node.awaited.take_rows(append.id)).into_iter().flatten();
        let parts = append.parts.iter().map(|&(range, rows)| match own.next() {
            Some(own) if own.as_bytes() == rows => Ok((range, own)),
            _ => Ok((range, Packed::decode(message.slice_ref(rows))?)),
        });
        let parts = parts
            .collect::<Result<Vec<_>, windlass_base::DecodeError>>()
            .inspect_err(|error| tracing::warn!(%error, "a peer sent rows that cannot be read"))
            .ok()?;
        let (judge, awaited) = self.sight(&append)?;
        if let Some(mut judge) = judge {
            judge.answer_to(caller.take(), &self.node);
            self.enqueue(&append, token, append.stamp, parts, judge);
        }
        Some(awaited)
    }

    /// Enters a batch's ID. Only its first copy gets the judge, who must give the verdict.
    pub(super) fn sight(&self, append: &Append<'_>) -> Option<(Option<Judge>, Awaited)> {
        let mut intake = self.intake.lock();
        // Asked under the lock, so that the catalog is at least as new as any that made the ledger forget.
        if self.node.log.current().has_departed(append.receiver) {
            return None;
        }
        match intake.ledger.account(append.receiver, BatchId(append.low_water)).sight(BatchId(append.id)) {
            Sighting::First(judge, verdict) => Some((Some(judge), verdict)),
            Sighting::Again(verdict) => Some((None, verdict)),
            Sighting::Forgotten => None,
        }
    }

    pub(super) fn is_given_up(&self, append: &Append<'_>) -> bool {
        self.intake.lock().ledger.is_given_up(append.receiver, BatchId(append.id))
    }

    /// Every ID in `parts` is live at `stamp`.
    pub(super) fn enqueue(
        &self,
        append: &Append<'_>,
        token: Option<TokenHash>,
        stamp: Sequence,
        parts: Vec<(ShardRange, Packed)>,
        judge: Judge,
    ) {
        let Append { receiver, id, database, not_before, stamp: awaited_at, .. } = *append;
        let (arrived, points) = (Instant::now(), fingerprints(&parts));
        let mut intake = self.intake.lock();
        let budget = &self.node.queued;
        // Capped, so that a batch larger than the whole bound can still be saved.
        let bytes = parts.iter().map(|(_, rows)| rows.weight()).sum::<usize>() + BATCH_OVERHEAD_BYTES;
        let objection = intake.closed.then_some(Cause::Moved);
        let reserve = || {
            let is_fair = intake.queue.bytes_of(database) < budget.limit() / 2;
            let memory = is_fair.then(|| budget.try_reserve(bytes.min(budget.limit() / 2))).flatten();
            if memory.is_none() {
                self.congestion.lock().overflowed = Some(arrived);
            }
            memory.ok_or(Cause::Overloaded)
        };
        let ranges = parts.iter().map(|&(range, _)| range);
        match objection.or_else(|| self.holds_back(database, ranges)).map_or_else(reserve, Err) {
            Err(cause) => self.refuse(judge, cause),
            Ok(memory) => {
                let began = arrived.checked_sub(append.waited).unwrap_or(arrived);
                intake.queue.push(Waiting {
                    receiver,
                    id,
                    database,
                    token,
                    stamp,
                    not_before,
                    awaited_at,
                    parts,
                    points,
                    shares_point: false,
                    was_held: false,
                    judge,
                    memory,
                    arrived,
                    began,
                });
                self.stirred.notify_one();
            }
        }
    }

    pub(super) fn requeue(&self, batch: Waiting) {
        let mut intake = self.intake.lock();
        if intake.closed {
            return self.refuse(batch.judge, Cause::Moved);
        }
        intake.queue.push(batch);
        self.stirred.notify_one();
    }

    /// Refuses what waits and all that comes later.
    pub(super) fn close_intake(&self, retirement: Option<Retirement>) {
        let mut intake = self.intake.lock();
        if !std::mem::replace(&mut intake.closed, true) {
            intake.retirement = retirement;
        }
        for batch in intake.queue.take(Instant::now(), usize::MAX) {
            self.refuse(batch.judge, Cause::Moved);
        }
        self.stirred.notify_one();
    }

    /// Forgets the receivers that have departed, and the batches that the others have finished with.
    pub(super) fn forget_finished(&self) {
        let mut intake = self.intake.lock();
        let catalog = self.node.log.current();
        intake.ledger.forget(|receiver| catalog.has_departed(receiver));
        let low_waters = intake.ledger.low_waters();
        drop(intake);
        let trimmed_to = catalog.stream(self.stream.id).map_or(0, |stream| stream.trimmed_to());
        self.feed.lock().receipts.forget(&low_waters, trimmed_to, Instant::now());
    }

    /// Many streams would otherwise make as many puts as a WAL on each node did.
    fn pacing(&self) -> Pacing {
        let (config, streams) = (&self.node.config, self.carrying_streams.load(Relaxed).max(1) as f64);
        let share = BILLED_PUTS_PER_SECOND * f64::from(BILLED_STREAMS) / streams;
        let (few, many) = UNHURRIED_STREAMS;
        Pacing {
            linger: config.linger.mul_f64((streams.min(few) * (streams / many).max(1.0)).sqrt()),
            budget: config.budget,
            billed_puts: share.clamp(LEAST_BILLED_PUTS_PER_SECOND, BILLED_PUTS_PER_SECOND),
            billed_full_bytes: MAX_SLOT_BYTES,
        }
    }

    pub(super) async fn append(&self) -> Stop {
        // That of the reads of the tail. On a crowd's beat, each step to another loop and back would cost a slot two.
        EventLoop::default().keep_this_task();
        let (node, pacing) = (&*self.node, self.pacing());
        let (mut pace, hedge) = (Pace::new(pacing, Instant::now()), Mutex::new(Hedge::new(COPY_AFTER, 2)));
        let (mut cutter, mut reads, mut puts) =
            (Cutter::default(), FuturesOrdered::new(), FuturesOrdered::new());
        // When each read and put in flight began, and its bytes. The puts come first.
        let mut in_flight = VecDeque::<(Instant, usize)>::new();
        let mut written = Written::new((node.config.cache_bytes / CACHE_BYTES_PER_POINT).max(MIN_POINTS));
        let (mut blank_due, mut held) = (None, FuturesUnordered::new());
        let mut quickest_put = None::<f64>;
        // They are acknowledged once the room that they leave has been used, so that only a queue that remains is reported.
        let mut saved = Vec::new();
        loop {
            pace.is_billed = node.bucket.kind().is_billed();
            let now = Instant::now();
            let stalled = in_flight.front().is_some_and(|&(began, _)| now >= began + STALLED);
            let is_heavy = in_flight.iter().map(|&(_, bytes)| bytes).sum::<usize>()
                >= MAX_IN_FLIGHT_BYTES.max((STORE_BYTES_PER_SECOND * quickest_put.unwrap_or(0.0)) as usize);
            let full = is_heavy || in_flight.len() >= MAX_IN_FLIGHT;
            let wake = {
                let mut intake = self.intake.lock();
                let is_blocked = |it: &Backlog| stalled || is_heavy || full && it.bytes >= MAX_SLOT_BYTES;
                self.congestion.lock().blocked_since =
                    intake.queue.backlog().filter(is_blocked).map(|it| it.arrived);
                intake.unsettled_since = in_flight.front().map(|&(began, _)| began);
                if in_flight.is_empty()
                    && held.is_empty()
                    && let Some(retirement) = intake.retirement.take()
                {
                    self.acknowledge(&mut saved);
                    return Stop::Retired(retirement);
                }
                pace.is_bulk = intake.queue.is_bulk();
                let wake = intake.queue.backlog().map(|backlog| match stalled || full {
                    true => backlog.arrived + MAX_QUEUED,
                    false => pace.due(now, backlog.batches, backlog.bytes, backlog.began),
                });
                if wake.is_some_and(|wake| wake <= now) {
                    if stalled || full {
                        let cause = if stalled { Cause::Store } else { Cause::Overloaded };
                        let late = intake.queue.take(now - MAX_QUEUED, usize::MAX);
                        late.into_iter().for_each(|batch| self.refuse(batch.judge, cause));
                        continue;
                    }
                    let mut batches = intake.queue.take(now, MAX_SLOT_BYTES);
                    let given_up =
                        batches.extract_if(.., |it| intake.ledger.is_given_up(it.receiver, BatchId(it.id)));
                    given_up.for_each(|batch| self.refuse(batch.judge, Cause::Overloaded));
                    let Some(arrived) = batches.iter().map(|it| it.arrived).min() else { continue };
                    written.fenced = intake.fence.line_up();
                    written.line_up(&mut batches, intake.next_slot);
                    pace.pacing = self.pacing();
                    pace.began(now, arrived);
                    in_flight.push_back((now, batches.iter().map(|batch| batch.memory.bytes()).sum()));
                    reads.push_back(async move {
                        let has_read = self.read_tail().await;
                        (has_read, if has_read { self.refuse_abandoned(batches).await } else { batches })
                    });
                    continue;
                }
                wake
            };
            self.acknowledge(&mut saved);
            tokio::select! {
                biased;
                Some((slot, won)) = puts.next() => {
                    let (slot, won): (Slot, bool) = (slot, won);
                    if !won {
                        self.close_intake(None);
                        return Stop::Sealed;
                    }
                    let (began, _) = in_flight.pop_front().expect("its put was in flight");
                    let took = began.elapsed().as_secs_f64();
                    node.note_slot_time(began.elapsed());
                    quickest_put = Some(quickest_put.map_or(took, |it| took.min(it * QUICKEST_PUT_FADES)));
                    let alone = in_flight.is_empty() && self.intake.lock().queue.backlog().is_none();
                    pace.settled(slot.judges.len(), alone && !slot.judges.is_empty());
                    blank_due = (!slot.judges.is_empty()).then(|| Instant::now() + BLANK_AFTER);
                    if !slot.judges.is_empty() {
                        self.end_of_rows.send_replace((slot.index.slot + 1, slot.index.stamp));
                    }
                    self.settle(slot.index, &slot.plain_bytes, slot.object);
                    saved = slot.judges;
                }
                Some((read, batches)) = reads.next() => {
                    let (mut batches, slot): (Vec<_>, _) = (batches, self.intake.lock().next_slot);
                    let catalog = node.log.current();
                    for batch in std::mem::take(&mut batches) {
                        match batch.threats(&catalog).filter(|_| read) {
                            Some(announced) => held.push(self.hold(batch, announced)),
                            None => batches.push(batch),
                        }
                    }
                    written.decide(&mut batches, slot);
                    // Or the fence of an idle stream would contest a merge of stranded rows for ever.
                    let is_fenced = written.fenced == Some(slot) && puts.is_empty() && catalog.site_term() > 0;
                    match cutter.cut(self, read, batches).or_else(|| is_fenced.then(|| cutter.cut_blank(self, true))?) {
                        Some(slot) => puts.push_back(self.put(&hedge, slot)),
                        None => drop(in_flight.remove(puts.len())),
                    }
                    self.intake.lock().fence.note_cut();
                }
                Some(()) = held.next() => {}
                () = self.stirred.notified() => {}
                () = sleep_until(wake.unwrap_or(now)), if wake.is_some() => {}
                () = sleep_until(blank_due.unwrap_or(now)), if blank_due.is_some() && in_flight.is_empty() => {
                    blank_due = None;
                    if let Some(slot) = cutter.cut_blank(self, false) {
                        in_flight.push_back((Instant::now(), 0));
                        puts.push_back(self.put(&hedge, slot));
                    }
                }
            }
        }
    }

    /// Whether this node's catalog now has every entry that was committed before the call.
    async fn read_tail(&self) -> bool {
        !obeys("Read the tail before cutting a slot")
            || matches!(timeout(MAX_QUEUED, self.node.log.fresh()).await, Ok(Ok(_)))
    }

    /// Returns whether the key holds these bytes. If it holds others, they are a seal.
    async fn put(&self, hedge: &Mutex<Hedge>, slot: Slot) -> (Slot, bool) {
        let ((stream, generation), node) = (self.id(), &*self.node);
        let id = SlotId { stream, generation, slot: slot.index.slot };
        let (key, spares) = (id.key(), node.config.spares.as_deref().filter(|_| !slot.judges.is_empty()));
        node.metrics.puts.inc();
        node.metrics.put_bytes.inc_by(slot.object.len() as u64);
        let put = || insist(&self.env, "put a slot", || node.bucket.create(&key, slot.object.clone()));
        let created = async {
            tokio::select! {
                biased;
                created = Hedge::run(hedge, put) => created,
                sealed = self.seal_if_full_and_closed(&key, &slot.object) => sealed,
            }
        };
        let began = Instant::now();
        spares.inspect(|spares| spares.keep(id, slot.object.clone()));
        let created = created.await;
        if matches!(created, Created::Won(_)) {
            spare::note_won(spares, id, began.elapsed()).await;
        }
        let won = matches!(created, Created::Won(_)) || !obeys("A seal stops the writer");
        (slot, won)
    }
}
