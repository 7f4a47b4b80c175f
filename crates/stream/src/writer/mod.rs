//! One generation of a stream, on the node that writes it.

mod announced;
mod append;
mod cut;
mod feed;
mod follow;
mod full;
mod inherit;
mod late;
mod queue;
mod receipts;
mod text;
mod trim;
mod verdicts;
mod watched;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use windlass_base::{Env, StreamId};
use windlass_catalog::{Catalog, Change, Generation, Handoff, Stream};

pub(crate) use self::append::MAX_IN_FLIGHT;
use self::append::{Intake, Stop};
pub use self::cut::stale_rows;
use self::feed::Feed;
use self::inherit::Latest;
pub use self::text::{Parsed, Parser, Parsing, Referred};
use self::verdicts::Congestion;
pub(crate) use self::watched::WATCH_HELD;
use crate::history::Holes;
use crate::slot::landmark;
use crate::streams::Node;
use crate::succession::{self, TURN};

pub(crate) struct Writer {
    node: Arc<Node>,
    /// The stream as the catalog had it when this generation began here.
    stream: Arc<Stream>,
    generation: Generation,
    /// Ends when the catalog shows that the generation has.
    env: Env,
    intake: Mutex<Intake>,
    congestion: Mutex<Congestion>,
    /// A batch has joined the queue, or the intake has closed.
    stirred: Notify,
    feed: Mutex<Feed>,
    /// The first slot that has not settled.
    settled: watch::Sender<u64>,
    /// Of the slots that this generation has settled.
    end_of_rows: watch::Sender<landmark::End>,
    /// There once the indexes of earlier generations have been read. A shard that may have had rows in one of these
    /// holes, and has not got past it, waits for it to be repaired.
    inheritance: watch::Sender<Option<Arc<Holes>>>,
    /// There sooner, for the batches in doubt.
    latest: watch::Sender<Option<Latest>>,
    /// How many streams take writes. Those that were folded stay open until they are flushed.
    carrying_streams: AtomicUsize,
}

/// How a writer means to end its own generation.
struct Retirement {
    /// Whether another member is to go on.
    leaves: bool,
    handoffs: Vec<Handoff>,
}

impl Writer {
    pub fn start(node: &Arc<Node>, stream: Arc<Stream>) -> Arc<Self> {
        let generation = *stream.current();
        let writer = Arc::new(Self {
            node: node.clone(),
            env: node.env.child(),
            intake: Mutex::new(Intake::new(generation.first_slot)),
            congestion: Mutex::default(),
            stirred: Notify::new(),
            feed: Mutex::new(Feed::new(stream.floor)),
            settled: watch::Sender::new(generation.first_slot),
            end_of_rows: watch::Sender::default(),
            inheritance: watch::Sender::new(None),
            latest: watch::Sender::new(None),
            carrying_streams: AtomicUsize::new(1),
            generation,
            stream,
        });
        let it = writer.clone();
        writer.env.spawn(async move { it.run().await });
        let it = writer.clone();
        writer.env.spawn(async move {
            let marks = landmark::keep(&it.node, it.id(), it.end_of_rows.subscribe());
            futures::join!(it.inherit(), it.trim(), it.retire_when_due(), marks)
        });
        writer
    }

    pub fn id(&self) -> (StreamId, u64) {
        (self.stream.id, self.generation.number)
    }

    /// Whether `catalog` has this generation open.
    pub fn is_open_in(&self, catalog: &Catalog) -> bool {
        succession::is_open(catalog, self.id())
    }

    pub fn settled(&self) -> u64 {
        *self.settled.borrow()
    }

    /// When the oldest slot in flight was begun.
    pub fn unsettled_since(&self) -> Option<Instant> {
        self.intake.lock().unsettled_since
    }

    pub fn has_ended(&self) -> bool {
        self.env.is_cancelled()
    }

    /// Stops all work. Batches that have a slot get no verdict here, and the next writer looks for them.
    pub fn end(&self) {
        self.close_intake(None);
        self.env.cancel();
    }

    async fn run(&self) {
        match self.append().await {
            Stop::Retired(retirement) => self.commit_end(retirement).await,
            // Whoever put the seal commits the end, unless it has failed since.
            Stop::Sealed => loop {
                sleep(self.env.jitter(2 * TURN)).await;
                succession::take_over(&self.node, self.id(), self.settled()).await;
            },
        }
    }

    async fn retire_when_due(&self) {
        let mut routes = self.node.log.subscribe_topology();
        let awaited = async { routes.wait_for(|it| self.must_end_in(it)).await.is_ok() };
        let retirement = tokio::select! {
            biased;
            retirement = self.follow_owners() => retirement,
            true = awaited => Retirement { leaves: false, handoffs: Vec::new() },
        };
        self.close_intake(Some(retirement));
    }

    fn must_end_in(&self, catalog: &Catalog) -> bool {
        let (stream, generation) = self.id();
        catalog.is_end_awaited(stream) || catalog.descent().is_some_and(|it| it.must_end(stream, generation))
    }

    /// Every slot has settled and no more is cut, so this needs no seal. The writer never resumes: an attempt that
    /// seems to have failed may yet be granted.
    async fn commit_end(&self, Retirement { leaves, handoffs }: Retirement) {
        let ((stream, generation), end) = (self.id(), self.settled());
        loop {
            let heir = leaves.then(|| follow::heir(&self.node.log.current(), self.node.me)).flatten();
            let (writer, handoffs) = (heir.unwrap_or(self.node.me), handoffs.clone());
            let change = Change::EndGeneration { stream, generation, end, sealed: false, writer, handoffs };
            match self.node.log.commit(change).await {
                Ok(_) => return tracing::info!(%stream, generation, %writer, "handed a stream on"),
                Err(error) => tracing::info!(%stream, %error, "cannot hand a stream on yet"),
            }
            sleep(self.env.jitter(TURN / 4)).await;
        }
    }
}
