//! Gathering one node's intents into batches.
//!
//! There are several lanes, so that no storm of new columns holds up an eviction or a failover.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use windlass_base::metrics::Histogram;
use windlass_base::{Env, HashMap, Level, Sequence};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Change, Database, Fate, Intent, Receipt, Refusal};

use crate::LogError;
use crate::bulk::{self, Credit};
use crate::exchange::Hearing;
use crate::message::{Ask, Outcome};
use crate::replica::{PATIENCE, Replica};

/// Longer calls are cut to this many intents.
pub(crate) const BATCH_INTENTS: usize = 2048;
/// A batch of wishes takes no further call once it has this many. With every gatherer's batches in flight, that
/// gives the coordinator under a second of work.
const BATCH_WISHES: usize = 384;
/// Further callers wait.
const MAX_QUEUED_CALLS: usize = 4096;
/// Wishes that have waited this long to be sent are turned away, so that those that are sent are still wanted.
const MAX_WISH_WAIT: Duration = Duration::from_secs(1);
/// Enough for one every [`MAX_SPACING`] over two slow entries. Slots come free just as the next entry is
/// drafted, so a caller who had to wait for one would miss that entry too.
const MAX_BATCHES_IN_FLIGHT: usize = 12;
/// A busy node sends this many batches in the time that one takes, or more if they would be too far apart.
const BATCHES_PER_LATENCY: u32 = 4;
const MAX_SPACING: Duration = Duration::from_millis(25);
/// Keeps the batches of wishes that reach the coordinator to about 700 a second, however large the cluster is.
const SPACING_PER_GATHERER: Duration = Duration::from_micros(1400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Any intents. They go straight to the coordinator, and are judged in the order of their batches.
    Orders,
    /// See [`crate::wish`].
    Wishes,
    /// Like `Orders`, but only this node's release may judge them. See [`Replica::route_in`].
    OwnRelease,
    /// Wishes for many tables or columns at once. See [`crate::bulk`].
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Orders, Self::Wishes, Self::OwnRelease, Self::Bulk];

    pub fn has_wishes(self) -> bool {
        matches!(self, Self::Wishes | Self::Bulk)
    }
}

/// What holds for all the asks of a call.
#[derive(Clone, Default)]
struct Terms {
    /// Of the asks that are signed.
    receipts: Vec<Receipt>,
    /// The highest level that an ask needs.
    level: Level,
    /// The database that the asks name, if they must not reach or create another of that name.
    within: Option<Arc<Database>>,
}

struct Call {
    asks: Vec<Ask>,
    terms: Terms,
    _credit: Option<OwnedSemaphorePermit>,
    queued: Instant,
    answer: oneshot::Sender<Result<Vec<Outcome>, LogError>>,
}

impl Call {
    /// The answer, if `catalog` shows that the call need not or must not be sent again.
    fn settled_by(&self, catalog: &Catalog) -> Option<Result<Vec<Outcome>, LogError>> {
        // The coordinator sends the call back if the name is given up after `catalog`.
        if let Some(meant) = &self.terms.within
            && catalog.database_named(&meant.name).is_none_or(|named| named.id != meant.id)
        {
            return Some(Err(LogError::Unavailable("its database has been dropped".into())));
        }
        let fates: Vec<_> = self.terms.receipts.iter().map(|receipt| receipt.fate(catalog)).collect();
        if fates.contains(&Fate::Unknown) {
            return Some(Err(LogError::Unavailable("too many other changes have overtaken it".into())));
        }
        // A coordinator before release 0.6.0 would carry them out again.
        if fates.iter().filter(|&&fate| fate == Fate::Granted).count() == self.asks.len() {
            return Some(Ok(vec![Outcome::Granted; self.asks.len()]));
        }
        // The coordinator may by now be of a release that cannot read them.
        (catalog.committed_level() < self.terms.level)
            .then(|| Err(LogError::Unavailable("the level has been lowered".into())))
    }
}

/// The intents that wait to be sent.
pub(crate) struct Outbox {
    lanes: [Queue; Lane::ALL.len()],
    credit: Credit,
    /// How many batches have been sent.
    pub sent: AtomicU64,
    pub hearing: Hearing,
    judging: Histogram,
}

impl Outbox {
    pub fn new(env: &Env) -> Self {
        let judging = env.metrics().seconds("catalog_verdict_seconds", "Time from an intent to its verdict");
        Self {
            lanes: Default::default(),
            credit: Credit::default(),
            sent: AtomicU64::new(0),
            hearing: Hearing::default(),
            judging,
        }
    }
}

struct Queue {
    calls: mpsc::Sender<Call>,
    receiver: Mutex<Option<mpsc::Receiver<Call>>>,
    /// How long the last batch took to be judged.
    latency: Mutex<Duration>,
}

impl Default for Queue {
    fn default() -> Self {
        let (calls, receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        Self { calls, receiver: Mutex::new(Some(receiver)), latency: Mutex::default() }
    }
}

/// Sends what callers queue in one lane.
pub(crate) async fn send_batches(replica: Arc<Replica>, lane: Lane) {
    let queue = &replica.outbox.lanes[lane as usize];
    let mut receiver = queue.receiver.lock().take().expect("one task sends a lane's batches");
    let slots = Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT));
    let full = if lane.has_wishes() { BATCH_WISHES } else { BATCH_INTENTS };
    let mut next_send = Instant::now();
    while let Some(first) = receiver.recv().await {
        // Spread over the time that one takes, the batches keep every caller's wait short.
        if slots.available_permits() < MAX_BATCHES_IN_FLIGHT {
            sleep_until(next_send).await;
        }
        let Ok(slot) = slots.clone().acquire_owned().await else { return };
        let (mut first, mut count, mut calls) = (Some(first), 0, Vec::new());
        while count < full
            && let Some(call) = first.take().or_else(|| receiver.try_recv().ok())
        {
            if lane.has_wishes() && call.queued.elapsed() > MAX_WISH_WAIT {
                let _ = call.answer.send(Err(replica.shed()));
            } else {
                count += call.asks.len();
                calls.push(call);
            }
        }
        let gatherers = if lane.has_wishes() { replica.chain.current().members().len().isqrt() } else { 0 };
        let least = SPACING_PER_GATHERER * gatherers as u32;
        let spacing = (*queue.latency.lock() / BATCHES_PER_LATENCY).max(least).min(MAX_SPACING);
        next_send = Instant::now() + if count < full { spacing } else { Duration::ZERO };
        let sender = replica.clone();
        replica.env.spawn(async move {
            sender.send(lane, calls).await;
            drop(slot);
        });
    }
}

impl Replica {
    /// Has intents judged in order, and gives for each why it was refused, if it was. On return the current
    /// catalog shows those that were granted. They take `lane` unless they are wishes.
    pub async fn submit(
        &self,
        lane: Lane,
        intents: Vec<Intent>,
        within: Option<&Arc<Database>>,
    ) -> Result<Vec<Option<Refusal>>, LogError> {
        let (began, _lease) = (Instant::now(), self.lease_list_for(&intents).await?);
        let verdicts = |outcomes: Vec<Outcome>| outcomes.into_iter().map(Outcome::into_verdict).collect();
        let mut judged: Option<Vec<_>> = None;
        if let Some(wishes) = self.wishes_for(&intents) {
            judged = verdicts(self.wish(wishes, within.cloned()).await?);
        }
        if judged.is_none() {
            let order = |intent: &Intent| Ask { seen: Sequence(0), intent: intent.encode().into() };
            let catalog = self.chain.current();
            let receipts = intents.iter().filter_map(|intent| Receipt::of(intent, &catalog)).collect();
            let asks = intents.iter().map(order).collect();
            let rows = intents.iter().flat_map(|intent| &intent.changes).filter_map(Change::gated_by);
            let level = rows.max().map_or(Level(0), |row| row.level());
            let terms = Terms { receipts, level, within: within.cloned() };
            judged = verdicts(match bulk::schema_bytes(&intents).is_some_and(bulk::is_bulk) {
                true => self.call_in_pieces(lane, asks, terms).await?,
                false => self.call(lane, asks, terms, None).await?,
            });
        }
        self.outbox.judging.observe(began.elapsed().as_secs_f64());
        Ok(judged.expect("only a wish can be outdated"))
    }

    pub async fn wish(
        &self,
        wishes: Vec<Ask>,
        within: Option<Arc<Database>>,
    ) -> Result<Vec<Outcome>, LogError> {
        let terms = Terms { within, ..Terms::default() };
        match bulk::is_bulk(bulk::bytes_of(&wishes)) {
            true => self.call_in_pieces(Lane::Bulk, wishes, terms).await,
            false => self.call(Lane::Wishes, wishes, terms, None).await,
        }
    }

    async fn call_in_pieces(
        &self,
        lane: Lane,
        asks: Vec<Ask>,
        terms: Terms,
    ) -> Result<Vec<Outcome>, LogError> {
        let (mut outcomes, patience) = (Vec::new(), if lane.has_wishes() { MAX_WISH_WAIT } else { PATIENCE });
        while let rest @ [_, ..] = &asks[outcomes.len()..] {
            let members = self.chain.current().members().len();
            let credit = self.outbox.credit.take(rest, self.config.cache_bytes, members);
            let (count, credit) = timeout(patience, credit).await.map_err(|_| self.shed())?;
            outcomes.extend(self.call(lane, rest[..count].to_vec(), terms.clone(), Some(credit)).await?);
        }
        Ok(outcomes)
    }

    async fn call(
        &self,
        lane: Lane,
        asks: Vec<Ask>,
        terms: Terms,
        credit: Option<OwnedSemaphorePermit>,
    ) -> Result<Vec<Outcome>, LogError> {
        let ((answer, answered), queued) = (oneshot::channel(), Instant::now());
        self.patiently(async {
            // The call is dropped unanswered only if the log stops, which `patiently` reports.
            let call = Call { asks, terms, _credit: credit, queued, answer };
            let _ = self.outbox.lanes[lane as usize].calls.send(call).await;
            let Ok(result) = answered.await else { return std::future::pending().await };
            result
        })
        .await
    }

    /// The error for wishes that are turned away.
    pub fn shed(&self) -> LogError {
        self.env.metrics().counter("catalog_shed", "Requests for new columns that were turned away").inc();
        LogError::Unavailable("more new columns are asked for than the catalog can take".into())
    }

    async fn send(&self, lane: Lane, mut calls: Vec<Call>) {
        let began = Instant::now();
        // The coordinator looks for dropped names before it judges a batch, so no drop may come before these in it.
        calls.sort_by_key(|call| call.terms.within.is_none());
        let (outcomes, places) = loop {
            // What nobody waits for any more is not sent again.
            calls.retain(|call| !call.answer.is_closed());
            let catalog = self.chain.current();
            for call in std::mem::take(&mut calls) {
                match call.settled_by(&catalog) {
                    Some(answer) => drop(call.answer.send(answer)),
                    None => calls.push(call),
                }
            }
            if calls.is_empty() || began.elapsed() > PATIENCE {
                return;
            }
            let (asks, places) = merge(lane, calls.iter().flat_map(|call| &call.asks));
            if let Some(outcomes) = self.attempt(lane, asks, &catalog).await.transpose() {
                break (outcomes, places);
            }
            self.env.metrics().counter("catalog_resends", "Batches of intents that were sent again").inc();
        };
        *self.outbox.lanes[lane as usize].latency.lock() = began.elapsed();
        let mut places = places.into_iter();
        for Call { asks, answer, .. } in calls {
            let share =
                |all: &Vec<Outcome>| places.by_ref().take(asks.len()).map(|at| all[at].clone()).collect();
            let _ = answer.send(outcomes.as_ref().map(share).map_err(LogError::clone));
        }
    }
}

/// The asks to send, with equal wishes as one, and the place among them of each that was given.
fn merge<'a>(lane: Lane, asks: impl Iterator<Item = &'a Ask>) -> (Vec<Ask>, Vec<usize>) {
    let (mut merged, mut known) = (Vec::<Ask>::new(), HashMap::<&Bytes, usize>::default());
    let place = |ask: &'a Ask| {
        let next = merged.len();
        let place = if lane.has_wishes() { *known.entry(&ask.intent).or_insert(next) } else { next };
        match merged.get_mut(place) {
            // It is good if it is for the asker that saw most. The others look at the table again in any case.
            Some(equal) => equal.seen = equal.seen.max(ask.seen),
            None => merged.push(ask.clone()),
        }
        place
    };
    let places = asks.map(place).collect();
    (merged, places)
}
