//! Shared reads of the tail.
//!
//! A caller is served by any read that *began* after it asked. Reads are numbered as they begin, so that
//! is a comparison of numbers and never of times. In a large cluster a read may be a request to a relay, which
//! is one more caller of the relay's own shared read.

mod hole;
mod pace;
mod read;
mod relays;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use windlass_base::metrics::Counter;
use windlass_base::{Env, Sequence};
use windlass_catalog::{Catalog, Member};

pub(crate) use self::pace::serve_readers;
use crate::LogError;
use crate::message::News;
use crate::repair::ask_for_entry;
use crate::replica::Replica;
use crate::share::Share;

/// A read that takes longer makes room for another. What it applied meanwhile is kept.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a push or a fetch is given to bring an entry that is known to exist.
const PUSH_GRACE: Duration = Duration::from_millis(10);
/// An idle node reads the tail this often, in case it missed a push. In a large cluster it waits longer.
const POLL: Duration = Duration::from_secs(1);
const POLL_PER_MEMBER: Duration = Duration::from_millis(25);
const LONGEST_POLL: Duration = Duration::from_secs(4);
/// Even a node behind a relay looks at its own bucket this often, or in a large cluster less often.
const OWN_LOOK: Duration = Duration::from_secs(5);
const OWN_LOOK_PER_MEMBER: Duration = Duration::from_millis(200);

/// The reads of one log.
pub(crate) struct Tail {
    begun: AtomicU64,
    wanted: AtomicU64,
    /// The highest-numbered read that has succeeded.
    done: watch::Sender<u64>,
    /// The latest moment at which a caller asked for a read that then succeeded.
    confirmed: Mutex<Option<Instant>>,
    /// When the last read that found the tail began.
    found_at: Mutex<Instant>,
    /// When a node that cannot read on may next look at the checkpoint.
    root_due: Mutex<Instant>,
    /// How long the store took over the first answer of the last read.
    round_trip: Mutex<Duration>,
    wake: Notify,
    /// Whether this node has read the store itself since [`poll`] last asked.
    has_looked: AtomicBool,
    pub share: Share,
    /// Apart from the node's own, so that its debts never hold up those for whom it reads.
    relay_share: Share,
    /// With the topology that they are for.
    stream_relays: Mutex<(Sequence, Arc<[Arc<Member>]>)>,
    failure: Mutex<Option<String>>,
    from_store: Counter,
    from_relay: Counter,
    fetches: Counter,
    /// Held while entries are fetched, so that all who lack one share the call.
    fetching: tokio::sync::Mutex<()>,
}

impl Tail {
    pub fn new(env: &Env) -> Self {
        let metrics = env.metrics();
        Self {
            begun: AtomicU64::new(0),
            wanted: AtomicU64::new(0),
            done: watch::Sender::new(0),
            confirmed: Mutex::new(None),
            found_at: Mutex::new(Instant::now()),
            root_due: Mutex::new(Instant::now()),
            round_trip: Mutex::default(),
            wake: Notify::new(),
            has_looked: AtomicBool::new(false),
            share: Share::new(),
            relay_share: Share::new(),
            stream_relays: Mutex::default(),
            failure: Mutex::new(None),
            from_store: metrics.counter("catalog_tail_reads", "Reads of the catalog tail from the store"),
            from_relay: metrics.counter("catalog_relayed_reads", "Reads of the catalog tail through a relay"),
            fetches: metrics.counter("catalog_fetches", "Calls to a peer for entries that were not pushed"),
            fetching: tokio::sync::Mutex::default(),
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
        let asked = Some(Instant::now());
        let number = self.tail.request();
        self.patiently(async {
            let _ = self.tail.done.subscribe().wait_for(|&done| done >= number).await;
            let mut confirmed = self.tail.confirmed.lock();
            *confirmed = asked.max(*confirmed);
            drop(confirmed);
            self.chain.live()
        })
        .await
    }

    /// A moment at most `age` before the call, and a catalog that holds every entry committed before then.
    pub async fn recent(&self, age: Duration) -> Result<(Instant, Arc<Catalog>), LogError> {
        let (now, confirmed) = (Instant::now(), *self.tail.confirmed.lock());
        match confirmed.filter(|&at| now.duration_since(at) <= age) {
            Some(at) => Ok((at, self.chain.live()?)),
            None => Ok((now, Box::pin(self.fresh()).await?)),
        }
    }

    /// A catalog that holds an entry which is known to exist.
    pub async fn catch_up(&self, sequence: Sequence) -> Result<Arc<Catalog>, LogError> {
        if self.chain.sequence() >= sequence {
            return self.chain.live();
        }
        let fetch = async {
            if let Some(relay) = self.source_of_entries() {
                let _alone = self.tail.fetching.lock().await;
                if self.chain.sequence() < sequence {
                    self.fetch(&relay, sequence).await;
                }
            }
            std::future::pending().await
        };
        let read = async {
            sleep(PUSH_GRACE).await;
            self.fresh().await
        };
        let catalog = tokio::select! {
            biased;
            () = self.reach(sequence) => self.chain.live()?,
            never = fetch => never,
            catalog = read => catalog?,
        };
        if catalog.sequence() < sequence {
            ask_for_entry(&*self.network, &catalog, catalog.sequence().next()).await;
            return Err(LogError::Unavailable(format!("the catalog has no entry {sequence}")));
        }
        Ok(catalog)
    }

    /// Applies the entries that came with some news, and returns how far the log is said to go.
    pub fn hear(&self, news: News) -> Result<Sequence, LogError> {
        news.entries.into_iter().try_for_each(|entry| self.chain.accept_from_peer(entry))?;
        Ok(news.sequence)
    }

    /// A catalog that is as new as some news says.
    pub async fn learn(&self, news: News) -> Result<Arc<Catalog>, LogError> {
        let sequence = self.hear(news)?;
        self.catch_up(sequence).await
    }

    /// Gives an entry's push a moment to arrive.
    async fn pushed_in_time(&self, sequence: Sequence) {
        let _ = timeout(PUSH_GRACE, self.reach(sequence)).await;
    }

    /// Waits for an entry to arrive, by whatever way.
    async fn reach(&self, sequence: Sequence) {
        if self.chain.sequence() < sequence {
            let _ =
                self.chain.every_entry.subscribe().wait_for(|catalog| catalog.sequence() >= sequence).await;
        }
    }
}

/// Keeps an idle node up to date, and a relayed one sure of its own bucket.
pub(crate) async fn poll(replica: Arc<Replica>) {
    let tail = &replica.tail;
    let mut looked = Instant::now();
    loop {
        let begun = tail.begun.load(SeqCst);
        let members = replica.chain.current().members().len() as u32;
        sleep(replica.env.jitter((POLL_PER_MEMBER * members).clamp(POLL, LONGEST_POLL))).await;
        if tail.begun.load(SeqCst) == begun {
            tail.request();
        }
        if looked.elapsed() >= OWN_LOOK.max(OWN_LOOK_PER_MEMBER * members) {
            if !tail.has_looked.swap(false, SeqCst) {
                let _permit = replica.permit().await;
                let _ = timeout(READ_TIMEOUT, replica.check_newest()).await;
            }
            looked = Instant::now();
        }
    }
}
