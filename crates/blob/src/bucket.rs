//! Retries, and the settling of conditional puts.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::Env;
use windlass_base::metrics::Counter;

use crate::kind::Distance;
use crate::s3::ranges::MAX_RANGES;
use crate::throttle::{Flow, Throttle, Verb};
use crate::tiers::{SegmentStore, Segments};
use crate::{
    Backend, BackendError, Condition, Listed, MemoryBackend, Object, Page, StoreKind, Version, trial,
};

/// How long a request is retried unless [`Bucket::with_patience`] says otherwise.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(20);
/// An attempt that takes longer is given up, unless its backend can tell slow progress from none.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// A put or ranged get is allowed a further second for each this many bytes.
const SLOWEST_BYTES_PER_SECOND: u64 = 2 << 20;
/// More than an Ethernet frame holds.
const LARGE_PUT_BYTES: usize = 1500;
/// S3's limit.
pub(crate) const KEYS_PER_DELETE: usize = 1000;
/// For a store that takes one key a request.
const DELETES_AT_ONCE: usize = 16;
const FIRST_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(200);
/// The same two after the store has asked for fewer requests.
const FIRST_THROTTLED_BACKOFF: Duration = Duration::from_millis(100);
const MAX_THROTTLED_BACKOFF: Duration = Duration::from_secs(2);

/// A request that got no answer. A put or delete may have been applied, or may yet be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the blob store is unavailable: {0}")]
    Unavailable(String),
    /// Trying again cannot help.
    #[error("the blob store refused a request: {0}")]
    Refused(String),
}

impl StoreError {
    /// Whether the store answered with status 507, as `windlass store` and MinIO do when their disks are full.
    /// A write channel gives only the code.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Unavailable(why) if why.contains(": 507 ") || why.contains(": StorageFull "))
    }
}

/// The settled outcome of [`Bucket::create`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Created {
    Won(Version),
    /// The key holds this other object.
    Lost(Object),
}

/// The settled outcome of [`Bucket::swap`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Swapped {
    Won(Version),
    /// The key now holds this other object, or none. An attempt of ours whose reply went missing may have
    /// won and been overwritten since, so this never licenses deleting what our body names.
    Lost(Option<Object>),
}

/// A cluster's bucket. Clones are cheap. Dropping a call leaves its outcome unknown.
#[derive(Clone)]
pub struct Bucket {
    shared: Arc<Shared>,
    patience: Duration,
    segment_store: Option<Arc<SegmentStore>>,
}

struct Shared {
    env: Env,
    backend: Arc<dyn Backend>,
    /// When the oldest request began that no answer, to it or to any other, has followed.
    unanswered_since: Mutex<Option<Instant>>,
    /// The same for large puts alone.
    large_unanswered_since: Mutex<Option<Instant>>,
    throttle: Throttle,
    distance: Distance,
    counters: Counters,
}

struct Counters {
    gets: Counter,
    puts: Counter,
    lists: Counter,
    deletes: Counter,
    put_bytes: Counter,
    failures: Counter,
}

macro_rules! counters {
    ($metrics:expr, $prefix:literal, $store:literal) => {{
        let counter = |name, help: &str| $metrics.counter(name, &format!("{help} {}", $store));
        Counters {
            gets: counter(concat!($prefix, "_gets"), "Get requests sent to"),
            puts: counter(concat!($prefix, "_puts"), "Put requests sent to"),
            lists: counter(concat!($prefix, "_lists"), "List requests sent to"),
            deletes: counter(concat!($prefix, "_deletes"), "Delete requests sent to"),
            put_bytes: counter(concat!($prefix, "_put_bytes"), "Bytes sent to"),
            failures: counter(
                concat!($prefix, "_failures"),
                "Requests that were refused by, or got no answer from,",
            ),
        }
    }};
}

impl Bucket {
    pub fn new(env: &Env, backend: Arc<dyn Backend>) -> Self {
        backend.count_in(env.metrics());
        Self::counted(env, backend, counters!(env.metrics(), "blob", "the blob store"))
    }

    fn counted(env: &Env, backend: Arc<dyn Backend>, counters: Counters) -> Self {
        let shared = Shared {
            env: env.clone(),
            backend,
            unanswered_since: Mutex::default(),
            large_unanswered_since: Mutex::default(),
            throttle: Throttle::default(),
            distance: Distance::default(),
            counters,
        };
        Self { shared: Arc::new(shared), patience: DEFAULT_PATIENCE, segment_store: None }
    }

    /// The same bucket, with a second one that [`crate::pairing`] may take into use. Messages call that one `place`.
    #[must_use]
    pub fn with_segment_store(self, backend: Arc<dyn Backend>, place: String) -> Self {
        let env = &self.shared.env;
        let store =
            Self::counted(env, backend, counters!(env.metrics(), "segment_store", "the segment store"));
        Self { segment_store: Some(Arc::new(SegmentStore::new(store, place))), ..self }
    }

    /// The way to segments. Every other method is about the main bucket alone.
    pub fn segments(&self) -> Segments<'_> {
        Segments { main: self, store: self.segment_store.as_ref() }
    }

    /// A new, empty bucket in memory.
    pub fn in_memory(env: &Env) -> Self {
        Self::new(env, Arc::new(MemoryBackend::new(env.clone())))
    }

    /// The same bucket, starting no new attempt once a request has taken `patience`.
    #[must_use]
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// How long this node has been asking the store without getting any answer. A refusal is no answer.
    pub fn silence(&self) -> Duration {
        self.shared.unanswered_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The same for puts that take more than one packet. A link that loses only large packets passes all else.
    pub fn silence_of_large_puts(&self) -> Duration {
        self.shared.large_unanswered_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Has the bundled store's processes in a zone lead nothing for some seconds. Returns false if one still leads, or
    /// none answers, and `None` if one runs a release that does not know the order.
    pub async fn spare_zone(&self, zone: &str) -> Option<bool> {
        self.shared.backend.spare_zone(zone).await
    }

    /// Sends each of the store's endpoints some probes, and turns away from those that are far slower than most. Otherwise
    /// the next request to one would have to find that out.
    pub async fn leave_slow_endpoints(&self, probes: usize) {
        self.shared.backend.leave_slow_endpoints(probes).await;
    }

    /// What kind of store this is. It is cheap to ask, and is known once [`Self::test_conditions`] has passed.
    pub fn kind(&self) -> StoreKind {
        if self.shared.backend.is_bundled() { StoreKind::Bundled } else { self.shared.distance.kind() }
    }

    pub async fn get(&self, key: &str) -> Result<Option<Object>, StoreError> {
        self.retry(Verb::Get, key, 0, || self.shared.backend.get(key, None)).await
    }

    /// Reads a non-empty range, cut at the object's end.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        let bytes = range.end.saturating_sub(range.start);
        let get = || self.shared.backend.get(key, Some(range.clone()));
        Ok(self.retry(Verb::Get, key, bytes, get).await?.map(|object| object.body))
    }

    /// Reads as many of these non-empty ranges as the store gives cheaply, which may be none. They may be from an earlier
    /// version of their object, so the caller needs a checksum of its own, and [`Self::get_range`] for the rest.
    pub async fn glean(&self, wanted: &[(String, Range<u64>)]) -> Vec<Option<Bytes>> {
        let (Shared { backend, counters, .. }, mut found) = (&*self.shared, vec![None; wanted.len()]);
        let mut left: Vec<_> = (0..wanted.len()).filter(|_| backend.is_bundled()).collect();
        // A process of a large store holds only some of the objects, and the first key chooses the process.
        while left.len() > 1 {
            let asked: Vec<_> = left.iter().take(MAX_RANGES).map(|&at| wanted[at].clone()).collect();
            counters.gets.inc();
            let (answers, before) = (backend.glean(&asked).await.unwrap_or_default(), left.len());
            left.iter().zip(answers).for_each(|(&at, answer)| found[at] = answer);
            left.retain(|&at| found[at].is_none());
            if before - left.len() < 2 {
                break;
            }
        }
        found
    }

    /// Puts unconditionally: for hints, and for keys that only ever get these bytes.
    pub async fn put(&self, key: &str, body: Bytes) -> Result<(), StoreError> {
        self.put_if(key, &body, Condition::Always).await.map(drop)
    }

    /// Puts unless the key exists. No rival may put the same bytes: they are how we know our own put when
    /// its reply was lost and the resend finds the key taken.
    pub async fn create(&self, key: &str, body: Bytes) -> Result<Created, StoreError> {
        Ok(match self.settle(key, body, None).await? {
            Swapped::Won(version) => Created::Won(version),
            Swapped::Lost(found) => Created::Lost(found.expect("an absent key is what a create expects")),
        })
    }

    /// Puts if the key still holds `expected`. As with [`Self::create`], no rival may put the same bytes.
    pub async fn swap(&self, key: &str, expected: &Version, body: Bytes) -> Result<Swapped, StoreError> {
        self.settle(key, body, Some(expected)).await
    }

    pub async fn delete(&self, key: &str) -> Result<(), StoreError> {
        self.retry(Verb::Delete, key, 0, || self.shared.backend.delete(key)).await.map(drop)
    }

    /// Deletes keys with one request for each thousand, if the store can. After an error any of them may be gone.
    pub async fn delete_all(&self, keys: &[String]) -> Result<(), StoreError> {
        for keys in keys.chunks(KEYS_PER_DELETE) {
            if self.deletes_in_bulk() {
                self.retry(Verb::Delete, &keys[0], 0, || self.shared.backend.delete_many(keys)).await?;
            } else {
                let deletes = stream::iter(0..keys.len()).map(|at| self.delete(&keys[at]));
                Box::pin(deletes.buffer_unordered(DELETES_AT_ONCE).try_collect::<()>()).await?;
            }
        }
        Ok(())
    }

    pub(crate) fn deletes_in_bulk(&self) -> bool {
        self.shared.backend.deletes_in_bulk()
    }

    /// See [`Backend::list`].
    pub async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, StoreError> {
        let (mut listed, mut next) = (Vec::new(), None);
        loop {
            let page = self.list_page(directory, after, next.as_deref()).await?;
            listed.extend(page.listed);
            next = page.next;
            if next.is_none() {
                return Ok(listed);
            }
        }
    }

    /// As [`Self::list`], without the keys in the `spared` directories, of which none may lie in another. Each of those
    /// costs a request at most, however much it holds.
    pub async fn list_outside(
        &self,
        directory: &str,
        spared: &BTreeSet<String>,
    ) -> Result<Vec<Listed>, StoreError> {
        let spared_for = |it: &Listed| {
            spared.range::<String, _>(..=&it.key).next_back().filter(|spared| it.key.starts_with(*spared))
        };
        let (mut listed, mut after, mut next) = (Vec::new(), None, None);
        loop {
            let page = self.list_page(directory, after.as_deref(), next.as_deref()).await?;
            let beyond = |last| Some(format!("{}~", spared_for(last)?)).filter(|beyond| *beyond > last.key);
            let beyond = page.listed.last().and_then(beyond);
            listed.extend(page.listed.into_iter().filter(|it| spared_for(it).is_none()));
            match (page.next, beyond) {
                (None, _) => return Ok(listed),
                (page, None) => next = page,
                (_, beyond) => (after, next) = (beyond, None),
            }
        }
    }

    /// Whether there is any key under `directory`.
    pub async fn has_any(&self, directory: &str) -> Result<bool, StoreError> {
        Ok(!self.list_some(directory, None).await?.is_empty())
    }

    /// Asks the store how many more bytes it can take. `None` if it does not say.
    pub async fn room(&self) -> Option<u64> {
        let backend = Some(&self.shared.backend).filter(|it| it.is_bundled())?;
        // Any answer to an S3 request has it, and nothing is stored here.
        self.has_any("past/room/").await.ok().and(backend.room())
    }

    /// The first keys of [`Self::list`], of which there is one if there is any.
    pub async fn list_some(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, StoreError> {
        let mut page = self.list_page(directory, after, None).await?;
        // Where a bucket keeps versions, a page may pass over nothing but deleted keys.
        while let Some(next) = page.next.filter(|_| page.listed.is_empty()) {
            page = self.list_page(directory, after, Some(&next)).await?;
        }
        Ok(page.listed)
    }

    async fn list_page(
        &self,
        directory: &str,
        after: Option<&str>,
        page: Option<&str>,
    ) -> Result<Page, StoreError> {
        let list = || self.shared.backend.list_page(directory, after, page);
        // An empty listing would read as "nothing to replay".
        let page = self.retry(Verb::List, directory, 0, list).await?;
        page.ok_or_else(|| StoreError::Refused(format!("{directory} cannot be listed: no such bucket")))
    }

    /// Refuses a store whose conditional put is ignored or is not atomic, as in some S3 look-alikes.
    pub async fn test_conditions(&self) -> Result<(), StoreError> {
        trial::run(self, &self.shared.env).await
    }

    async fn settle(
        &self,
        key: &str,
        body: Bytes,
        expected: Option<&Version>,
    ) -> Result<Swapped, StoreError> {
        let started = Instant::now();
        loop {
            let condition = expected.map_or(Condition::Absent, |version| Condition::Holds(version.clone()));
            if let Some(version) = self.put_if(key, &body, condition).await? {
                return Ok(Swapped::Won(version));
            }
            match self.get(key).await? {
                Some(found) if found.body == body => return Ok(Swapped::Won(found.version)),
                // S3 also refuses a put that merely overlaps a rival's, and then nothing is decided.
                found if found.as_ref().map(|object| &object.version) == expected => {}
                found => return Ok(Swapped::Lost(found)),
            }
            if started.elapsed() >= self.patience {
                return Err(StoreError::Unavailable(format!("the put of {key} keeps meeting rivals")));
            }
            sleep(self.shared.env.jitter(FIRST_BACKOFF)).await;
        }
    }

    /// Puts until the store answers. `None` if the attempt that it answered did nothing.
    pub(crate) async fn put_if(
        &self,
        key: &str,
        body: &Bytes,
        when: Condition,
    ) -> Result<Option<Version>, StoreError> {
        let Shared { backend, counters: Counters { put_bytes, .. }, distance, .. } = &*self.shared;
        let put = || async {
            let began = Instant::now();
            put_bytes.inc_by(body.len() as u64);
            let outcome = backend.put(key, body.clone(), when.clone()).await;
            if matches!(outcome, Ok(_) | Err(BackendError::Precondition)) {
                distance.note_put(body.len(), began.elapsed());
            }
            match outcome {
                // S3 turns away any put that overlaps another, and asks for it again.
                Err(BackendError::Precondition | BackendError::NotFound) if when == Condition::Always => {
                    Err(BackendError::Unavailable(format!("the put of {key} met a rival")))
                }
                outcome => outcome,
            }
        };
        let unanswered = (body.len() > LARGE_PUT_BYTES).then_some(&self.shared.large_unanswered_since);
        unanswered.inspect(|since| _ = since.lock().get_or_insert_with(Instant::now));
        let version = self.retry(Verb::Put, key, body.len() as u64, put).await?;
        unanswered.inspect(|since| *since.lock() = None);
        Ok(version)
    }

    /// Repeats `attempt` until the store answers. `None` is a missing key or a failed condition.
    async fn retry<T, F>(
        &self,
        verb: Verb,
        key: &str,
        bytes: u64,
        attempt: impl Fn() -> F,
    ) -> Result<Option<T>, StoreError>
    where
        F: Future<Output = Result<T, BackendError>>,
    {
        let Shared { env, throttle, unanswered_since, counters, .. } = &*self.shared;
        let requests = match verb {
            Verb::Get => &counters.gets,
            Verb::Put => &counters.puts,
            Verb::List => &counters.lists,
            Verb::Delete => &counters.deletes,
        };
        let (started, flow) = (Instant::now(), Flow { verb, key });
        let mut backoff = FIRST_BACKOFF;
        let answer = loop {
            if !throttle.wait_turn(flow, self.patience.saturating_sub(started.elapsed())).await {
                return Err(StoreError::Unavailable("it has asked for fewer requests".into()));
            }
            requests.inc();
            unanswered_since.lock().get_or_insert_with(Instant::now);
            let (reason, longest_backoff) = match self.in_time(bytes, attempt()).await {
                Ok(value) => break Some(value),
                Err(BackendError::NotFound | BackendError::Precondition) => break None,
                Err(BackendError::Refused(reason)) => {
                    counters.failures.inc();
                    return Err(StoreError::Refused(reason));
                }
                Err(BackendError::Unavailable(reason)) => (reason, MAX_BACKOFF),
                Err(BackendError::Throttled(reason)) => {
                    throttle.slow_down(flow);
                    backoff = backoff.max(FIRST_THROTTLED_BACKOFF);
                    (reason, MAX_THROTTLED_BACKOFF)
                }
            };
            counters.failures.inc();
            if started.elapsed() >= self.patience {
                return Err(StoreError::Unavailable(reason));
            }
            sleep(env.jitter(backoff)).await;
            backoff = longest_backoff.min(backoff * 2);
        };
        *unanswered_since.lock() = None;
        throttle.speed_up(flow);
        Ok(answer)
    }

    async fn in_time<T>(
        &self,
        bytes: u64,
        attempt: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BackendError> {
        if self.shared.backend.notices_stalls() {
            return attempt.await;
        }
        let allowed = ATTEMPT_TIMEOUT + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND);
        let timed_out = |_| Err(BackendError::Unavailable(format!("no answer in {allowed:?}")));
        timeout(allowed, attempt).await.unwrap_or_else(timed_out)
    }
}
