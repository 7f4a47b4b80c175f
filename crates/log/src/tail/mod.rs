//! Shared reads of the tail.
//!
//! A caller is served by any read that *began* after it asked. Reads are numbered as they begin, so that
//! is a comparison of numbers and never of times. In a large cluster a read is a request to a relay, which
//! is one more caller of the relay's own shared read; only the top of that tree asks the store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use windlass_base::metrics::Counter;
use windlass_base::{Env, Sequence};
use windlass_catalog::Catalog;
use windlass_catalog::wire::Wire;
use windlass_peer::{Address, Service};

use crate::message::News;
use crate::replica::Replica;
use crate::route::tail_relay;
use crate::stored::{entry_key, read_entries, read_entry};
use crate::{Halt, LogError};

/// The most reads in flight at once, and the most to which another is added only because they are slow.
const MAX_READS: usize = 16;
const MAX_HEDGED_READS: usize = 4;
/// The least time between overlapping requests to a relay, which cost nothing at the store.
const RELAY_SPACING: Duration = Duration::from_millis(1);
/// How many reads of the store overlap. A caller waits that fraction of a read for one to begin, and on S3
/// each costs a large cluster about $250 a month.
const STORE_OVERLAP: u32 = 2;
/// A read that takes longer makes room for another. What it applied meanwhile is kept.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// How long callers wait on reads in flight before another is begun for them.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A relay that takes longer is bypassed, and then left alone for a while.
const RELAY_PATIENCE: Duration = Duration::from_millis(200);
const RELAY_REST: Duration = Duration::from_secs(2);
/// A store that answers this fast is not S3, and is read directly.
const NEARBY: Duration = Duration::from_millis(6);
/// Until it takes this long. Then it is busy, perhaps with those very reads, and relays spare it.
const BUSY: Duration = Duration::from_millis(50);
/// How long a push is given to bring an entry that is known to exist.
const PUSH_GRACE: Duration = Duration::from_millis(10);
/// An idle node reads the tail this often, in case it missed a push.
const POLL: Duration = Duration::from_secs(1);
/// Even a node behind a relay looks at its own bucket this often.
const OWN_LOOK: Duration = Duration::from_secs(5);
/// How many entries in a row show that a node is far behind, and how many it then reads at once.
const FAR_BEHIND: usize = 3;
const CATCH_UP_WINDOW: usize = 16;

/// The reads of one log.
pub(crate) struct Tail {
    begun: AtomicU64,
    wanted: AtomicU64,
    /// The highest-numbered read that has succeeded.
    done: watch::Sender<u64>,
    wake: Notify,
    store_is_nearby: AtomicBool,
    failure: Mutex<Option<String>>,
    from_store: Counter,
    from_relay: Counter,
}

impl Tail {
    pub fn new(env: &Env) -> Self {
        let metrics = env.metrics();
        Self {
            begun: AtomicU64::new(0),
            wanted: AtomicU64::new(0),
            done: watch::Sender::new(0),
            wake: Notify::new(),
            store_is_nearby: AtomicBool::new(false),
            failure: Mutex::new(None),
            from_store: metrics.counter("catalog_tail_reads", "Reads of the catalog tail from the store"),
            from_relay: metrics.counter("catalog_relayed_reads", "Reads of the catalog tail through a relay"),
        }
    }

    /// Asks for a read that has not begun yet, and returns its number.
    pub fn request(&self) -> u64 {
        let number = self.begun.load(SeqCst) + 1;
        if self.wanted.fetch_max(number, SeqCst) < number {
            self.wake.notify_one();
        }
        number
    }

    /// The error for a caller who has waited long enough.
    pub fn last_failure(&self) -> LogError {
        let cause = self.failure.lock().clone().unwrap_or_else(|| "no answer in time".into());
        LogError::Unavailable(format!("the catalog is unavailable: {cause}"))
    }
}

impl Replica {
    /// A catalog that holds every entry committed before the call.
    pub async fn fresh(&self) -> Result<Arc<Catalog>, LogError> {
        let number = self.tail.request();
        self.patiently(async {
            let _ = self.tail.done.subscribe().wait_for(|&done| done >= number).await;
            self.live()
        })
        .await
    }

    /// A catalog that holds an entry which is known to exist.
    pub async fn catch_up(&self, sequence: Sequence) -> Result<Arc<Catalog>, LogError> {
        let catalog = if self.await_push(sequence).await { self.live()? } else { self.fresh().await? };
        if catalog.sequence() < sequence {
            return Err(LogError::Unavailable(format!("the catalog has no entry {sequence}")));
        }
        Ok(catalog)
    }

    /// Applies the entries that came with some news, and returns how far the log is said to go.
    pub fn hear(&self, news: News) -> Result<Sequence, LogError> {
        news.entries.into_iter().try_for_each(|entry| self.accept_from_peer(entry))?;
        Ok(news.sequence)
    }

    /// Answers a node for which this one is the relay.
    pub async fn relay(&self, request: Bytes) -> Bytes {
        let news = match Sequence::decode(&request) {
            Ok(have) => self.fresh().await.ok().map(|_| self.news(have)),
            Err(_) => None,
        };
        news.encode().into()
    }

    /// Fails, and halts, unless the bucket still has this entry. "No entry N+1" means nothing without it:
    /// an emptied bucket says that too.
    pub async fn check_anchor(&self, (sequence, start): (Sequence, Bytes)) -> Result<(), LogError> {
        let why = match self.bucket.get_range(&entry_key(sequence), 0..start.len() as u64).await? {
            Some(found) if found == start => return Ok(()),
            Some(_) => format!("its entry {sequence} is not the one this node read"),
            None => format!("entry {sequence} is gone"),
        };
        Err(self.stop(Halt::WrongBucket(why)))
    }

    async fn await_push(&self, sequence: Sequence) -> bool {
        if self.sequence() < sequence {
            let mut entries = self.every_entry.subscribe();
            let _ = timeout(PUSH_GRACE, entries.wait_for(|catalog| catalog.sequence() >= sequence)).await;
        }
        self.sequence() >= sequence
    }

    async fn read_store(&self) -> Result<(), LogError> {
        self.tail.from_store.inc();
        let anchor = self.anchor();
        let (first, began) = (read_entry(&self.bucket, anchor.0.next()), Instant::now());
        let (mut next, ()) = futures::try_join!(first, self.check_anchor(anchor))?;
        if !(NEARBY..BUSY).contains(&began.elapsed()) {
            self.tail.store_is_nearby.store(began.elapsed() < NEARBY, SeqCst);
        }
        for _ in 0..FAR_BEHIND {
            let Some(entry) = next else { return Ok(()) };
            self.accept(entry)?;
            next = read_entry(&self.bucket, self.sequence().next()).await?;
        }
        let Some(entry) = next else { return Ok(()) };
        self.accept(entry)?;
        let rest = read_entries(&self.bucket, self.sequence().next(), CATCH_UP_WINDOW);
        rest.try_for_each(|entry| std::future::ready(self.accept(entry))).await
    }

    /// How far the log went when the relay read it, if the relay says.
    async fn ask_relay(&self, relay: &Address) -> Option<Sequence> {
        self.tail.from_relay.inc();
        let call = self.network.call(relay, Service::Tail, self.sequence().encode().into());
        let reply = timeout(RELAY_PATIENCE, call).await.ok()?.ok()?;
        self.hear(Option::<News>::decode(&reply).ok()??).ok()
    }

    /// One read. Returns whether a relay let it down.
    async fn read(&self, relay: Option<Address>) -> Result<bool, LogError> {
        let mut let_down = false;
        if let Some(relay) = relay {
            match self.ask_relay(&relay).await {
                Some(sequence) if self.await_push(sequence).await => return Ok(false),
                answer => let_down = answer.is_none(),
            }
        }
        self.read_store().await.map(|()| let_down).map_err(|error| self.escalate(error))
    }
}

/// Decides when a read begins and whom it asks.
struct Pace {
    /// A moving average of how long a read takes.
    typical: Duration,
    last_begun: Instant,
    /// Whether that read went to a relay.
    relayed: bool,
    failed_at: Option<Instant>,
    /// The relay, and the topology and nearness of the store for which it was chosen.
    relay: ((Sequence, bool), Option<Address>),
    relay_rests_until: Instant,
}

impl Pace {
    fn next_start(&self, tail: &Tail, in_flight: usize) -> Option<Instant> {
        let wanted = tail.wanted.load(SeqCst);
        if in_flight == MAX_READS {
            None
        } else if wanted > tail.begun.load(SeqCst) {
            let after = match in_flight {
                0 => Duration::ZERO,
                _ if self.relayed => RELAY_SPACING.max(self.typical / MAX_READS as u32),
                _ => self.typical / STORE_OVERLAP * (in_flight as u32).div_ceil(STORE_OVERLAP),
            };
            Some(self.last_begun + if self.failed_at.is_some() { RETRY_AFTER } else { after })
        } else if wanted > *tail.done.borrow() && in_flight < MAX_HEDGED_READS {
            Some(
                self.failed_at
                    .filter(|_| in_flight == 0)
                    .map_or(self.last_begun + HEDGE_AFTER, |at| at + RETRY_AFTER),
            )
        } else {
            None
        }
    }

    fn relay(&mut self, replica: &Replica) -> Option<Address> {
        let catalog = replica.current();
        let (config, nearby) = (&replica.config, replica.tail.store_is_nearby.load(SeqCst));
        if self.relay.0 != (catalog.topology_sequence(), nearby) {
            let direct = if nearby { config.nearby_readers } else { config.direct_readers };
            let relay = replica.me().and_then(|me| tail_relay(&catalog, me, direct));
            self.relay = ((catalog.topology_sequence(), nearby), relay);
        }
        self.relay.1.clone().filter(|_| Instant::now() >= self.relay_rests_until)
    }

    fn finished(&mut self, tail: &Tail, number: u64, began: Instant, outcome: Result<bool, LogError>) {
        let now = Instant::now();
        self.failed_at = outcome.is_err().then_some(now);
        *tail.failure.lock() = outcome.as_ref().err().map(LogError::to_string);
        let Ok(let_down) = outcome else { return };
        if let_down {
            self.relay_rests_until = now + RELAY_REST;
        }
        // Capped, so that one slow read does not hold back those after it.
        self.typical =
            (self.typical * 7 + (now - began).min(self.typical * 4 + Duration::from_millis(1))) / 8;
        tail.done.send_if_modified(|done| number > std::mem::replace(done, number.max(*done)));
    }
}

/// Makes the reads that callers want.
pub(crate) async fn serve_readers(replica: Arc<Replica>) {
    let (replica, tail, now) = (&*replica, &replica.tail, Instant::now());
    let relay = ((Sequence(0), false), None);
    let mut pace = Pace {
        typical: Duration::ZERO,
        last_begun: now,
        relayed: false,
        failed_at: None,
        relay,
        relay_rests_until: now,
    };
    let mut reads = FuturesUnordered::new();
    loop {
        let start = pace.next_start(tail, reads.len());
        if start.is_some_and(|start| start <= Instant::now()) {
            let (number, began, relay) =
                (tail.begun.fetch_add(1, SeqCst) + 1, Instant::now(), pace.relay(replica));
            (pace.last_begun, pace.relayed) = (began, relay.is_some());
            reads.push(async move {
                let too_slow = |_| Err(LogError::Unavailable("the blob store does not answer".into()));
                (number, began, timeout(READ_TIMEOUT, replica.read(relay)).await.unwrap_or_else(too_slow))
            });
            continue;
        }
        tokio::select! {
            biased;
            Some((number, began, outcome)) = reads.next() => pace.finished(tail, number, began, outcome),
            () = tail.wake.notified() => {}
            () = sleep_until(start.unwrap_or(now)), if start.is_some() => {}
        }
    }
}

/// Keeps an idle node up to date, and a relayed one sure of its own bucket.
pub(crate) async fn poll(replica: Arc<Replica>) {
    let tail = &replica.tail;
    let (mut looked, mut looks) = (Instant::now(), tail.from_store.get());
    loop {
        let begun = tail.begun.load(SeqCst);
        sleep(replica.env.jitter(POLL)).await;
        if tail.begun.load(SeqCst) == begun {
            tail.request();
        }
        if looked.elapsed() >= OWN_LOOK {
            if tail.from_store.get() == looks {
                let _ = timeout(READ_TIMEOUT, replica.read_store())
                    .await
                    .map(|read| read.map_err(|error| replica.escalate(error)));
            }
            (looked, looks) = (Instant::now(), tail.from_store.get());
        }
    }
}
