//! Gathering one node's intents into batches, and getting each batch judged.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Intent, Refusal};
use windlass_peer::{Address, Service};

use crate::LogError;
use crate::message::{Batch, Header, Reply, Request};
use crate::replica::{PATIENCE, Replica};
use crate::route::Route;

/// A batch is closed once it has this many intents. Longer calls are cut to this size.
pub(crate) const BATCH_INTENTS: usize = 2048;
/// Further callers wait.
const MAX_QUEUED_CALLS: usize = 4096;
/// Enough for one every [`MAX_SPACING`] over two slow entries. Slots come free just as the next entry is
/// drafted, so a caller who had to wait for one would miss that entry too.
const MAX_BATCHES_IN_FLIGHT: usize = 12;
/// A busy node sends this many batches in the time that one takes, or more if they would be too far apart.
const BATCHES_PER_LATENCY: u32 = 4;
/// How long a member may take to answer before we look at whether the log still moves.
const REPLY_PATIENCE: Duration = Duration::from_secs(1);
/// How long it may take if it shows meanwhile that it is alive. Less than a batch lives in its queue.
const BUSY_PATIENCE: Duration = Duration::from_millis(2500);
/// A coordinator that committed this recently is alive, whatever became of our batch.
const SIGN_OF_LIFE: Duration = Duration::from_millis(400);
/// The entry that moves the role may be the one that grants our batch, with the reply just behind it.
const REPLY_GRACE: Duration = Duration::from_millis(25);
const RESEND_AFTER: Duration = Duration::from_millis(20);
const MAX_SPACING: Duration = Duration::from_millis(25);

/// For each intent, why it was refused, if it was.
pub(crate) type Refusals = Vec<Option<Refusal>>;

struct Call {
    intents: Vec<Intent>,
    answer: oneshot::Sender<Result<Refusals, LogError>>,
}

/// The intents that wait to be sent.
pub(crate) struct Outbox {
    calls: mpsc::Sender<Call>,
    queue: Mutex<Option<mpsc::Receiver<Call>>>,
    next_number: AtomicU64,
    /// How long the last batch took to be judged.
    latency: Mutex<Duration>,
}

impl Default for Outbox {
    fn default() -> Self {
        let (calls, queue) = mpsc::channel(MAX_QUEUED_CALLS);
        Self {
            calls,
            queue: Mutex::new(Some(queue)),
            next_number: AtomicU64::new(1),
            latency: Mutex::default(),
        }
    }
}

/// Sends what callers queue.
pub(crate) async fn send_batches(replica: Arc<Replica>) {
    let mut queue = replica.outbox.queue.lock().take().expect("one task sends batches");
    let slots = Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT));
    let mut next_send = Instant::now();
    while let Some(first) = queue.recv().await {
        // Spread over the time that one takes, the batches keep every caller's wait short.
        if slots.available_permits() < MAX_BATCHES_IN_FLIGHT {
            sleep_until(next_send).await;
        }
        let Ok(slot) = slots.clone().acquire_owned().await else { return };
        let (mut count, mut calls) = (first.intents.len(), vec![first]);
        while count < BATCH_INTENTS
            && let Ok(call) = queue.try_recv()
        {
            count += call.intents.len();
            calls.push(call);
        }
        let spacing = *replica.outbox.latency.lock() / BATCHES_PER_LATENCY;
        next_send = Instant::now() + spacing.min(MAX_SPACING);
        let sender = replica.clone();
        replica.env.spawn(async move {
            sender.send(calls).await;
            drop(slot);
        });
    }
}

impl Replica {
    /// Has intents judged in order. On return the current catalog shows those that were granted.
    pub async fn submit(&self, intents: Vec<Intent>) -> Result<Refusals, LogError> {
        let ((answer, answered), began) = (oneshot::channel(), Instant::now());
        self.patiently(async {
            // The call is dropped unanswered only if the log stops, which `patiently` reports.
            let _ = self.outbox.calls.send(Call { intents, answer }).await;
            let Ok(result) = answered.await else { return std::future::pending().await };
            self.judging.observe(began.elapsed().as_secs_f64());
            result
        })
        .await
    }

    async fn send(&self, mut calls: Vec<Call>) {
        let began = Instant::now();
        let outcome = loop {
            // What nobody waits for any more is not sent again.
            calls.retain(|call| !call.answer.is_closed());
            if calls.is_empty() || began.elapsed() > PATIENCE {
                return;
            }
            let intents = calls.iter().flat_map(|call| call.intents.iter().cloned()).collect();
            if let Some(outcome) = self.attempt(intents).await.transpose() {
                break outcome;
            }
            self.env.metrics().counter("catalog_resends", "Batches of intents that were sent again").inc();
        };
        *self.outbox.latency.lock() = began.elapsed();
        let mut outcome = outcome.map(Vec::into_iter);
        for Call { intents, answer } in calls {
            let share = outcome.as_mut().map(|refusals| refusals.take(intents.len()).collect());
            let _ = answer.send(share.map_err(|error| error.clone()));
        }
    }

    /// Sends a batch once. `None` means that it should be sent again.
    async fn attempt(&self, intents: Vec<Intent>) -> Result<Option<Refusals>, LogError> {
        let (catalog, count) = (self.live()?, intents.len());
        let route = self.route(&catalog);
        let header = Header {
            to: route.to.as_ref().map(|member| member.incarnation).or(self.me()),
            term: route.term,
            role: route.role,
            sender: self.me(),
            channel: self.nonce,
            number: self.outbox.next_number.fetch_add(1, Relaxed),
            have: catalog.sequence(),
        };
        match self.exchange(&route, Batch { header, intents }).await? {
            Some(Reply::Judged { refusals, news }) if refusals.len() == count => {
                self.learn(news).await?;
                return Ok(Some(refusals));
            }
            Some(Reply::Again(news)) => drop(self.learn(news).await?),
            Some(_) => self.doubt(&route).await?,
            None => return Ok(None),
        }
        if self.route(&self.current()) == route {
            sleep(self.env.jitter(RESEND_AFTER)).await;
        }
        Ok(None)
    }

    /// Waits for the reply to a batch, or gives `None` once it is better sent again.
    async fn exchange(&self, route: &Route, batch: Batch) -> Result<Option<Reply>, LogError> {
        let Some(member) = &route.to else { return Ok(Some(self.take_batch(batch).await)) };
        let (address, request) =
            (member.peer_address.as_str().into(), Request::Commit(batch).encode().into());
        let mut reply = std::pin::pin!(async {
            let reply = self.network.call(&address, Service::Log, request).await;
            reply.ok().and_then(|reply| Reply::decode(&reply).ok()).unwrap_or(Reply::Gone)
        });
        let overdue = async {
            let _ = timeout(BUSY_PATIENCE, self.falls_silent(&address)).await;
            self.doubt(route).await
        };
        tokio::select! {
            biased;
            reply = &mut reply => return Ok(Some(reply)),
            () = self.rerouted(route) => {}
            doubted = overdue => doubted?,
        }
        Ok(timeout(REPLY_GRACE, reply).await.ok())
    }

    /// Waits until a member has shown no life for [`REPLY_PATIENCE`].
    ///
    /// One that is only slow is left alone. A resend would add to its work, and a successor would have the same
    /// backlog and none of the tables in memory, so the role would never come to rest.
    async fn falls_silent(&self, member: &Address) {
        loop {
            let deadline = Instant::now() + REPLY_PATIENCE;
            sleep(REPLY_PATIENCE / 2).await;
            if !matches!(timeout_at(deadline, self.ask_relay(member)).await, Ok(Some(()))) {
                return sleep_until(deadline).await;
            }
        }
    }

    /// Waits until batches should go some other way.
    async fn rerouted(&self, route: &Route) {
        let (mut entries, mut doubts) = (self.every_entry.subscribe(), self.doubts.subscribe());
        while self.route(&self.current()) == *route {
            tokio::select! {
                biased;
                _ = entries.changed() => {}
                _ = doubts.changed() => {}
            }
        }
    }

    /// Holds its silence against a member, unless the log shows that somebody is at work, or the store is
    /// keeping us waiting too and is the likelier cause.
    async fn doubt(&self, route: &Route) -> Result<(), LogError> {
        let began = Instant::now();
        let catalog = self.fresh().await?;
        if let Some(member) = &route.to
            && began.elapsed() < REPLY_PATIENCE / 2
            && catalog.term() == route.term
            && !self.coordinator_is_at_work(SIGN_OF_LIFE)
        {
            self.doubts.send_modify(|doubts| doubts.note_silent(&catalog, member.incarnation));
        }
        Ok(())
    }
}
