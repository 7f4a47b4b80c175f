//! The owner's half of a scan. The protocol is described in [`windlass_gather::message`].

mod admission;
pub(crate) mod burden;
mod linger;
mod run;
mod share;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{
    Budget, DatabaseId, Env, Epoch, HashMap, Incarnation, ShardId, TableId, Turns, has_place, step_aside,
};
use windlass_gather::message::{
    CURSOR_LIFETIME, CursorId, HEARTBEAT, Open, Page, QueryId, Reply, Request, Terms,
};

use self::admission::ScanPermits;
pub(crate) use self::linger::release;
use crate::Config;
use crate::owner::Owner;

/// What one database may have, and half of what all may.
const MAX_CURSORS: usize = 512;
/// A database with more is a flood.
const FEW_CURSORS: usize = 16;
/// The jobs that one database's scans keep with each compute thread: one running, and one ready.
const JOBS_PER_THREAD: usize = 2;
/// How long a scan waits for its snapshot before it gets a cursor and a task, to wait in.
const PIN_PATIENCE: Duration = Duration::from_millis(200);
/// How long a snapshot waits for its query to plan again.
const PIN_LIFETIME: Duration = Duration::from_secs(10);

pub(crate) struct Scans {
    cursors: Mutex<HashMap<CursorId, Arc<Cursor>>>,
    /// Whether this node is about to leave, and opens no more. It is set and read under the lock of `cursors`.
    is_shut: AtomicBool,
    /// The last cursors that were closed before they had been opened.
    closed_early: Mutex<VecDeque<CursorId>>,
    pins: Mutex<HashMap<PinKey, (run::Pinned, Instant)>>,
    /// For large scans that go at their reader's pace, and for those that merge first and go at their own.
    /// They are apart so that stalled exports cannot keep dashboards out.
    paging: ScanPermits,
    merging: ScanPermits,
    computing: OnceLock<Turns>,
    /// The bytes of flushed memtables that scans keep alive.
    lingering: Budget,
    pub handover: windlass_gather::Handover,
}

type PinKey = (QueryId, ShardId, Epoch, TableId);

fn pin_key(open: &Open) -> PinKey {
    (open.query, open.shard, open.epoch, open.scan.table)
}

/// A running scan.
struct Cursor {
    asker: Incarnation,
    /// Whose memtables it may read.
    shard: ShardId,
    query: QueryId,
    /// Unless this node has yet to hear of the shard.
    database: Option<DatabaseId>,
    opened: Instant,
    /// The scope of the task that makes its replies.
    env: Env,
    asked_at: Mutex<Instant>,
    pulled: Arc<Notify>,
    pages: tokio::sync::Mutex<Pages>,
}

/// A reply, as its cursor needs to know it.
struct Encoded {
    bytes: Bytes,
    is_page: bool,
    is_last: bool,
}

impl From<Reply> for Encoded {
    fn from(reply: Reply) -> Self {
        let is_last = !matches!(reply, Reply::Working | Reply::Page(Page { last: false, .. }));
        Self { bytes: reply.encode(), is_page: matches!(reply, Reply::Page(_)), is_last }
    }
}

/// The end of a cursor that its task holds.
#[derive(Clone)]
struct Outlet {
    replies: mpsc::Sender<Encoded>,
    /// The asker has come for the page after one that it was given.
    pulled: Arc<Notify>,
}

struct Pages {
    replies: mpsc::Receiver<Encoded>,
    /// The number and bytes of the last reply, in case it was lost.
    last: Option<(u64, Bytes)>,
    /// Whether any reply so far was a page.
    given: bool,
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.env.cancel();
    }
}

impl Scans {
    pub fn new(config: &Config) -> Self {
        Self {
            computing: OnceLock::new(),
            cursors: Mutex::default(),
            is_shut: AtomicBool::new(false),
            closed_early: Mutex::default(),
            pins: Mutex::default(),
            paging: ScanPermits::with_spares(config.working_bytes / 2),
            merging: ScanPermits::new(config.working_bytes / 2),
            lingering: Budget::new(config.unflushed_bytes / linger::SHARE_OF_UNFLUSHED),
            handover: Default::default(),
        }
    }

    /// What each large scan may hold.
    pub fn bytes_each(config: &Config) -> usize {
        ScanPermits::bytes_each(config.working_bytes / 2)
    }

    /// The turns at the compute threads of `env`.
    fn computing(&self, env: &Env) -> Turns {
        self.computing.get_or_init(|| Turns::leaving_one(JOBS_PER_THREAD * env.parallelism())).clone()
    }

    pub fn open_count(&self) -> usize {
        self.cursors.lock().len()
    }

    /// Returns whether no cursor is open. If so, none will be.
    pub fn shut_if_idle(&self) -> bool {
        let cursors = self.cursors.lock();
        self.is_shut.fetch_or(cursors.is_empty(), Ordering::Relaxed) || cursors.is_empty()
    }

    fn close_for_asker(&self, id: CursorId) {
        if !self.cursors.lock().contains_key(&id) {
            let mut closed = self.closed_early.lock();
            closed.truncate(MAX_CURSORS - 1);
            closed.push_front(id);
        }
        self.close(id);
    }

    fn close(&self, id: CursorId) {
        let cursor = self.cursors.lock().remove(&id);
        cursor.inspect(|cursor| cursor.env.cancel());
    }
}

/// Closes what askers have abandoned.
pub(crate) async fn expire(owner: Arc<Owner>) {
    loop {
        sleep(PIN_LIFETIME / 2).await;
        let catalog = owner.log.current();
        owner.scans.pins.lock().retain(|_, (_, since)| since.elapsed() < PIN_LIFETIME);
        owner.scans.cursors.lock().retain(|_, cursor| {
            cursor.asked_at.lock().elapsed() < CURSOR_LIFETIME && !catalog.has_departed(cursor.asker)
        });
    }
}

pub(crate) async fn handle(owner: &Arc<Owner>, message: Bytes) -> Bytes {
    let reply = match Request::decode(&message) {
        Ok(Request::Open(open)) => return open_scan(owner, open, None).await,
        Ok(Request::Offer(open, terms)) => return open_scan(owner, open, Some(terms)).await,
        Ok(Request::Release(release)) => Box::pin(crate::pins::release(owner, release)).await,
        Ok(Request::Next { cursor, page }) => return turn_to(owner, cursor, page).await,
        Ok(Request::Close { cursor }) => {
            owner.scans.close_for_asker(cursor);
            Reply::Gone
        }
        Ok(Request::Segments { shard, epoch }) => {
            let listed = run::serving(owner, (shard, epoch)).await.map(|tenure| tenure.segment_infos());
            listed.map_or_else(|reply| reply, Reply::Segments)
        }
        Ok(Request::Purge { shard, epoch, sequence }) => {
            Box::pin(run::purge(owner, (shard, epoch), sequence)).await.err().unwrap_or(Reply::Purged)
        }
        Err(error) => Reply::Failed(error.to_string()),
    };
    reply.encode()
}

async fn open_scan(owner: &Arc<Owner>, open: Open, terms: Option<Terms>) -> Bytes {
    // Nearly every scan waits here for one round trip to its stream's writer, and then for nothing.
    let pinned = match timeout(PIN_PATIENCE, run::pin(owner, &open, terms)).await.ok().transpose() {
        Ok(pinned) => pinned,
        Err(reply) => return reply.encode(),
    };
    let (id, asker, of) = (open.cursor, open.asker, (open.shard, open.query));
    let produce = |owner, outlet| async move { run::open(&owner, open, terms, pinned, &outlet).await };
    match start(owner, id, asker, of, produce) {
        Some(reply) => reply.bytes,
        None => turn_to(owner, id, 0).await,
    }
}

/// The reply for one page of a cursor: the next, or the last one again.
async fn turn_to(owner: &Owner, id: CursorId, number: u64) -> Bytes {
    let cursor = owner.scans.cursors.lock().get(&id).cloned();
    let Some(cursor) = cursor else { return Reply::Gone.encode() };
    *cursor.asked_at.lock() = Instant::now();
    let mut pages = cursor.pages.lock().await;
    match &pages.last {
        Some((last, bytes)) if *last == number => return bytes.clone(),
        last if last.as_ref().map_or(0, |(last, _)| last + 1) == number => {}
        _ => return Reply::Gone.encode(),
    }
    if pages.given {
        cursor.pulled.notify_one();
    }
    let reply =
        timeout(HEARTBEAT, pages.replies.recv()).await.unwrap_or_else(|_| Some(Reply::Working.into()));
    let Encoded { bytes, is_page, is_last } = reply.unwrap_or_else(|| Reply::Gone.into());
    pages.given |= is_page;
    pages.last = Some((number, bytes.clone()));
    // Keeping a finished cursor for a resend would cost every small scan a second message. One that
    // took several pages is worth it, and its asker closes it.
    if number == 0 && is_last {
        owner.scans.close(id);
    }
    bytes
}

/// Opens a cursor, unless a copy of the request has. An error from `produce` is its last reply.
///
/// Most scans are over without having waited for anything. They get no cursor and no task, and their one reply
/// is returned.
fn start<F>(
    owner: &Arc<Owner>,
    id: CursorId,
    asker: Incarnation,
    (shard, query): (ShardId, QueryId),
    produce: impl FnOnce(Arc<Owner>, Outlet) -> F,
) -> Option<Encoded>
where
    F: Future<Output = Result<(), Reply>> + Send + 'static,
{
    if owner.scans.cursors.lock().contains_key(&id) {
        return None;
    }
    let database = || Some(owner.log.current().shard(shard)?.database);
    let count_own = |cursors: &HashMap<_, Arc<Cursor>>| {
        let database = database();
        cursors.values().filter(|cursor| cursor.database == database).count()
    };
    // Even the light steps of a flood's scans would fill the event loop.
    let is_of_flood = owner.env.is_giving_way() && count_own(&owner.scans.cursors.lock()) >= FEW_CURSORS;
    let (sender, mut replies) = mpsc::channel(1);
    let pulled = Arc::new(Notify::new());
    let outlet = Outlet { replies: sender.clone(), pulled: pulled.clone() };
    let mut producing = Box::pin(produce(owner.clone(), outlet));
    if !is_of_flood && let Some(outcome) = producing.as_mut().now_or_never() {
        // The channel holds one page, so a scan that has ended sent no more. An error voids it.
        let only = outcome.err().map(Encoded::from).or_else(|| replies.try_recv().ok());
        return only.or_else(|| Some(Reply::Gone.into()));
    }
    let mut cursors = owner.scans.cursors.lock();
    if cursors.contains_key(&id) {
        return None;
    }
    if owner.scans.is_shut.load(Ordering::Relaxed) {
        return Some(Reply::Retry("its owner is leaving".into()).into());
    }
    if !has_place(MAX_CURSORS, cursors.len(), || count_own(&cursors)) {
        return Some(Reply::Busy.into());
    }
    if owner.scans.closed_early.lock().contains(&id) {
        return Some(Reply::Gone.into());
    }
    let env = owner.env.child();
    env.spawn(async move {
        let _aside = if is_of_flood { Some(step_aside().await) } else { None };
        if let Err(reply) = producing.await {
            let _ = sender.send(reply.into()).await;
        }
    });
    let pages = tokio::sync::Mutex::new(Pages { replies, last: None, given: false });
    cursors.insert(
        id,
        Arc::new(Cursor {
            asker,
            shard,
            query,
            database: database(),
            opened: Instant::now(),
            env,
            asked_at: Mutex::new(Instant::now()),
            pulled,
            pages,
        }),
    );
    None
}
