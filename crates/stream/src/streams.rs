//! One incarnation's part in the streams: running the writers that the catalog gives it, and answering peers.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::sleep;
use windlass_base::metrics::{Counter, Gauge, Histogram};
use windlass_base::{Budget, Env, Incarnation, Sequence, StreamId};
use windlass_blob::Bucket;
use windlass_catalog::TokenHash;
use windlass_catalog::wire::Wire;
use windlass_log::Log;
use windlass_peer::{Caller, Handler, Network, Service};

use crate::awaited::Awaited;
use crate::cache::SlotCache;
use crate::config::AFTERLIFE;
use crate::link::Links;
use crate::message::{Append, Ask, Reply, Request, bytes_of};
use crate::succession::{Sealing, succeed_departed, take_over};
use crate::writer::Writer;
use crate::{Config, Flushed, Parser, plan};

/// Checking a larger batch is worth a task, which another event loop can take.
const QUICK_BYTES: usize = 64 << 10;

/// How one incarnation writes to streams and reads from them. Clones share everything.
#[derive(Clone)]
pub struct Streams(pub(crate) Arc<Node>);

/// What the writers and the calls of one incarnation share.
pub(crate) struct Node {
    pub env: Env,
    pub bucket: Bucket,
    pub network: Arc<dyn Network>,
    pub log: Log,
    pub config: Config,
    pub me: Incarnation,
    pub links: Links,
    pub awaited: Awaited,
    pub flushed: Flushed,
    pub parser: OnceLock<Parser>,
    /// The catalog that each owner needed for the last scan that this node pushed it rows for.
    pub told: Mutex<BTreeMap<Incarnation, Sequence>>,
    pub metrics: Metrics,
    /// See [`Streams::written`].
    pub written: tokio::sync::watch::Sender<Sequence>,
    /// Memory for batches that have no verdict.
    pub queued: Budget,
    /// Lock a writer's feed before this.
    pub cached: Mutex<SlotCache>,
    pub sealing: Sealing,
    /// See [`Streams::take_slot_time`].
    slot_times: Mutex<(Duration, u32)>,
    /// How many verdicts have reported no queue, and how many one. See [`Streams::take_queued_share`].
    verdicts: [AtomicU64; 2],
    backlogs: Mutex<BTreeMap<StreamId, u64>>,
    writers: OnceLock<Weak<Writers>>,
}

pub(crate) struct Metrics {
    pub puts: Counter,
    pub put_bytes: Counter,
    pub reel_bytes: Counter,
    put_seconds: Histogram,
    pub refused: Counter,
    pub held_up: Counter,
    pub takeovers: Counter,
    pub fetches: Counter,
    pub pushes: Counter,
    pub stored_bytes: Counter,
    pub holes: Gauge,
    writing: Gauge,
    backlog: Gauge,
}

/// The generations that this node writes, or lately did.
struct Writers {
    node: Arc<Node>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The catalog's topology that this reflects.
    as_of: Sequence,
    writers: BTreeMap<(StreamId, u64), Arc<Writer>>,
    /// Each stream's open generation, and whether its writer is known to have departed or been sidelined.
    seen: BTreeMap<StreamId, (u64, bool)>,
}

impl Streams {
    /// Writes whatever streams the log gives its incarnation, until `env` is cancelled. The log must have joined.
    pub fn start(
        env: &Env,
        bucket: Bucket,
        network: Arc<dyn Network>,
        log: Log,
        config: Config,
        flushed: Flushed,
    ) -> Self {
        let node = Arc::new(Node {
            env: env.clone(),
            me: log.incarnation(),
            links: Links::default(),
            awaited: Awaited::default(),
            flushed,
            parser: OnceLock::new(),
            told: Mutex::default(),
            metrics: Metrics::new(env),
            written: Default::default(),
            queued: Budget::new(config.queue_bytes),
            cached: Mutex::new(SlotCache::new(config.cache_bytes)),
            sealing: Default::default(),
            slot_times: Mutex::default(),
            verdicts: Default::default(),
            backlogs: Mutex::default(),
            writers: OnceLock::new(),
            network: network.clone(),
            bucket,
            log,
            config,
        });
        if node.log.is_mirror() {
            return Self(node);
        }
        let writers = Arc::new(Writers { node: node.clone(), state: Mutex::default() });
        // The network outlives an incarnation, and must not keep its slots in memory.
        let weak = node.writers.get_or_init(|| Arc::downgrade(&writers)).clone();
        network.serve(env, Service::Stream, Arc::new(Desk(weak)));
        env.spawn(async move {
            let mut topology = writers.node.log.subscribe_topology();
            writers.reconcile();
            while topology.changed().await.is_ok() {
                writers.reconcile();
            }
        });
        env.spawn(plan::stay_connected(node.clone()));
        Self(node)
    }

    /// Whether this node can promptly do with the store what a writer must.
    pub async fn store_works(&self) -> bool {
        self.0.store_works(StreamId(0)).await
    }

    /// The mean time of the slots that this node has put since the last call, if it has put any.
    pub fn take_slot_time(&self) -> Option<Duration> {
        let (time, count) = std::mem::take(&mut *self.0.slot_times.lock());
        time.checked_div(count)
    }

    /// The share of this node's verdicts since the last call that have reported a queue.
    pub fn take_queued_share(&self) -> f64 {
        let [clear, queued] = self.0.verdicts.each_ref().map(|count| count.swap(0, Relaxed));
        queued as f64 / (clear + queued).max(1) as f64
    }

    /// For how long the oldest slot that this node is writing has failed to settle.
    pub fn stuck_for(&self) -> Duration {
        let Some(writers) = self.0.writers.get().and_then(Weak::upgrade) else { return Duration::ZERO };
        let open =
            Vec::from_iter(writers.state.lock().writers.values().filter(|it| !it.has_ended()).cloned());
        open.iter()
            .filter_map(|it| it.unsettled_since())
            .min()
            .map_or(Duration::ZERO, |since| since.elapsed())
    }
}

impl Node {
    pub fn note_slot_time(&self, took: Duration) {
        self.metrics.put_seconds.observe(took.as_secs_f64());
        let (time, count) = &mut *self.slot_times.lock();
        (*time, *count) = (*time + took, count.saturating_add(1));
    }

    pub fn note_verdict(&self, reports_queue: bool) {
        self.verdicts[usize::from(reports_queue)].fetch_add(1, Relaxed);
    }

    /// The reply to a request that has no answer here.
    pub fn elsewhere(&self) -> Bytes {
        bytes_of(&Reply::Elsewhere(self.log.current().sequence()), 0)
    }

    /// See [`Streams::ask_for_cut`].
    pub fn ask_for_cut(&self, after: Sequence) {
        self.written.send_if_modified(|newest| std::mem::replace(newest, after.max(*newest)) < after);
    }

    /// Of a generation that this node is writing.
    pub fn writer(&self, id: (StreamId, u64)) -> Option<Arc<Writer>> {
        self.writers.get()?.upgrade()?.open(id)
    }

    pub fn note_backlog(&self, stream: StreamId, bytes: u64) {
        let mut backlogs = self.backlogs.lock();
        backlogs.insert(stream, bytes);
        backlogs.retain(|_, bytes| *bytes > 0);
        self.metrics.backlog.set(backlogs.values().sum::<u64>() as i64);
    }
}

impl Writers {
    /// Begins and ends writers to match the newest catalog that this node has.
    fn reconcile(self: &Arc<Self>) {
        let (node, mut state) = (&self.node, self.state.lock());
        let catalog = node.log.current();
        if std::mem::replace(&mut state.as_of, catalog.topology_sequence()) == state.as_of {
            return;
        }
        for (&id, writer) in &state.writers {
            if !writer.is_open_in(&catalog) && state.seen.get(&id.0).is_some_and(|seen| seen.0 == id.1) {
                writer.end();
                node.note_backlog(id.0, 0);
                let writers = self.clone();
                node.env.spawn(async move {
                    sleep(AFTERLIFE).await;
                    let mut state = writers.state.lock();
                    state.writers.remove(&id);
                    if state.writers.keys().all(|other| other.0 != id.0) {
                        writers.node.cached.lock().forget(id.0);
                    }
                });
            }
        }
        let before = std::mem::take(&mut state.seen);
        for stream in catalog.streams() {
            let (open, seen) = (stream.current(), before.get(&stream.id));
            let id = (stream.id, open.number);
            let departed = catalog.has_departed(open.writer) || catalog.is_sidelined(open.writer);
            if open.writer == node.me {
                state.writers.entry(id).or_insert_with(|| Writer::start(node, stream.clone()));
            } else if departed && seen != Some(&(open.number, true)) {
                node.env.spawn(succeed_departed(node.clone(), id));
            }
            state.seen.insert(stream.id, (open.number, departed));
        }
        node.links.forget_closed(&catalog);
        node.metrics
            .writing
            .set(catalog.streams().filter(|stream| stream.writer() == node.me).count() as i64);
    }

    /// A request that cannot be read gets an empty reply, which nobody takes for an answer.
    async fn handle(writers: Weak<Self>, message: Bytes) -> Bytes {
        let (Some(writers), Ok(request)) = (writers.upgrade(), Request::decode(&message)) else {
            return Bytes::new();
        };
        writers.answer(request, &message).await.unwrap_or_else(|| writers.node.elsewhere())
    }

    /// Takes the caller if that needs no task: for the first copy of a batch of rows, and for a fetch that has nothing to wait
    /// for, of a generation that this node is writing. Otherwise it leaves no trace.
    fn take(&self, message: &Bytes, caller: &mut Option<Caller>) -> Option<()> {
        let Request { stream, generation, sequence, ask } = Request::decode(message).ok()?;
        let writer = || self.open((stream, generation));
        match ask {
            Ask::Append(append) => writer()?.take(append, None, message, caller).map(drop),
            Ask::Signed { token, append, text: None } => {
                writer()?.take(append, Some(token), message, caller).map(drop)
            }
            Ask::Fetch { wants, barrier: false } => {
                let rows = writer()?.fetch(&wants, false, sequence).now_or_never()??;
                caller.take().map(|caller| caller.answer(rows))
            }
            _ => None,
        }
    }

    async fn answer(self: &Arc<Self>, request: Request<'_>, message: &Bytes) -> Option<Bytes> {
        let Request { stream, generation, sequence, ask } = request;
        let (node, id) = (&self.node, (stream, generation));
        let reply = match ask {
            Ask::Append(append) => return self.judge(id, sequence, (append, None, None), message).await,
            Ask::Text { append, text } => {
                return self.judge(id, sequence, (append, Some(text), None), message).await;
            }
            Ask::Signed { token, append, text } => {
                return self.judge(id, sequence, (append, text, Some(token)), message).await;
            }
            Ask::Fetch { wants, barrier } => {
                return self.find(id, sequence).await?.fetch(&wants, barrier, sequence).await;
            }
            Ask::Follow { wants } => return self.find(id, sequence).await?.follow(&wants, sequence).await,
            Ask::Watch { database, from, until } => {
                return self.find(id, sequence).await?.watch(database, from, until, sequence).await;
            }
            Ask::Due { owner, report } => self.find(id, sequence).await?.due(owner, report).await?,
            Ask::End { below } => Reply::End(self.find(id, sequence).await?.end_below(below).await?),
            Ask::Ping => Reply::Alive { load_percent: 0 },
            Ask::Indexes => return self.state.lock().writers.get(&id).map(|writer| writer.indexes()),
            Ask::Awaited { receiver, ids } => node.awaited_of(receiver, ids),
            Ask::Relay { to, request } => {
                let catalog = node.log.catch_up(sequence).await.ok()?;
                return node.send_to(&catalog, to, message.slice_ref(request)).await.ok();
            }
            Ask::TryStore => node.store_works(stream).await.then_some(Reply::Alive { load_percent: 0 })?,
            Ask::Relieve { settled } => {
                node.log.catch_up(sequence).await.ok()?;
                take_over(node, id, settled).await;
                return None;
            }
        };
        Some(bytes_of(&reply, 0))
    }

    async fn judge(
        self: &Arc<Self>,
        id: (StreamId, u64),
        sequence: Sequence,
        (append, text, token): (Append<'_>, Option<&[u8]>, Option<TokenHash>),
        message: &Bytes,
    ) -> Option<Bytes> {
        let writer = self.find(id, sequence).await?;
        let (verdict, remark) = match text {
            _ if writer.id() != id => (writer.look_for(&append).await?, None),
            Some(text) => writer.take_text(append, token, message.slice_ref(text)).await?,
            None => (writer.take(append, token, message, &mut None)?.verdict().await?, None),
        };
        let judged = writer.judged(verdict);
        Some(match remark {
            Some(remark) => bytes_of(&Reply::Remarked { remark: &remark, judged: &judged }, remark.len()),
            None => judged,
        })
    }

    fn open(&self, id: (StreamId, u64)) -> Option<Arc<Writer>> {
        self.state.lock().writers.get(&id).filter(|it| !it.has_ended()).cloned()
    }

    /// This node's writer of a generation or, failing that, its newest of a later one. A peer may have heard first.
    async fn find(self: &Arc<Self>, id: (StreamId, u64), sequence: Sequence) -> Option<Arc<Writer>> {
        if let Some(writer) = self.open(id) {
            return Some(writer);
        }
        self.node.log.catch_up(sequence).await.ok()?;
        self.reconcile();
        self.state.lock().writers.range(id..=(id.0, u64::MAX)).next_back().map(|(_, writer)| writer.clone())
    }
}

struct Desk(Weak<Writers>);

impl Handler for Desk {
    fn handle(&self, message: Bytes) -> BoxFuture<'_, Bytes> {
        Writers::handle(self.0.clone(), message).boxed()
    }

    fn take(&self, message: &Bytes, caller: Caller) -> Option<Caller> {
        let mut caller = Some(caller);
        self.0
            .upgrade()
            .filter(|_| message.len() <= QUICK_BYTES)
            .and_then(|it| it.take(message, &mut caller));
        caller
    }
}

impl Metrics {
    fn new(env: &Env) -> Self {
        let metrics = env.metrics();
        Self {
            puts: metrics.counter("wal_objects", "WAL objects put"),
            put_bytes: metrics.counter("wal_bytes", "Bytes of WAL objects put"),
            reel_bytes: metrics
                .counter("past_reel_bytes", "Bytes of trimmed slots' rows that were kept for the past"),
            put_seconds: metrics.seconds("wal_seconds", "Time to put a WAL object and read the catalog tail"),
            refused: metrics
                .counter("stream_refused_batches", "Batches that this node refused as a stream's writer"),
            held_up: metrics.counter(
                "stream_held_up_batches",
                "Batches from this node to which a writer reported a queue",
            ),
            takeovers: metrics
                .counter("stream_takeovers", "Times that this node sealed a stream and became its writer"),
            pushes: metrics.counter("stream_pushes", "Scans with which this writer sent the owner its rows"),
            fetches: metrics
                .counter("stream_fetches", "Times that this node asked a stream's writer for rows"),
            stored_bytes: metrics
                .counter("stream_stored_read_bytes", "Bytes of slots that were read from the store"),
            holes: metrics
                .gauge("stream_lost_slots", "Slots that are missing or damaged, with no copy of their index"),
            writing: metrics.gauge("streams", "Streams that this node writes"),
            backlog: metrics
                .gauge("stream_backlog_bytes", "Acknowledged rows that no owner has fetched from this node"),
        }
    }
}
