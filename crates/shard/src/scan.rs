//! The owner's half of a scan. The protocol is described in [`windlass_gather::message`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{Env, Epoch, HashMap, Incarnation, ShardId, TableId};
use windlass_gather::message::{CursorId, HEARTBEAT, Open, Page, QueryId, Reply, Request};
use windlass_segment::SegmentError;

use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::tenure::{Phase, Pin, Tenure};

/// Each open cursor holds a snapshot and up to three frames.
const MAX_CURSORS: usize = 512;
/// A cursor that has not been asked for a page for this long is closed. A join may leave one side unread
/// for as long as the other takes.
const CURSOR_LIFETIME: Duration = Duration::from_secs(300);
/// How long a snapshot waits for its query to plan again.
const PIN_LIFETIME: Duration = Duration::from_secs(10);
/// How long a scan waits for a takeover, which a damaged WAL object holds up for good.
const TAKEOVER_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Scans {
    cursors: Mutex<HashMap<CursorId, Arc<Cursor>>>,
    pins: Mutex<HashMap<PinKey, (Pin, Instant)>>,
}

type PinKey = (QueryId, ShardId, Epoch, TableId);

/// A running scan.
struct Cursor {
    asker: Incarnation,
    /// The scope of the task that makes its replies.
    env: Env,
    asked_at: Mutex<Instant>,
    pages: tokio::sync::Mutex<Pages>,
}

struct Pages {
    replies: mpsc::Receiver<Reply>,
    /// The number and bytes of the last reply, in case it was lost.
    last: Option<(u64, Bytes)>,
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.env.cancel();
    }
}

impl Scans {
    pub fn open_count(&self) -> usize {
        self.cursors.lock().len()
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
    let (id, number) = match Request::decode(&message) {
        Ok(Request::Open(open)) => {
            let id = open.cursor;
            let mut cursors = owner.scans.cursors.lock();
            if cursors.len() >= MAX_CURSORS {
                return Reply::Busy.encode();
            }
            cursors.entry(id).or_insert_with(|| start(owner, open));
            (id, 0)
        }
        Ok(Request::Next { cursor, page }) => (cursor, page),
        Ok(Request::Close { cursor }) => {
            owner.scans.close(cursor);
            return Reply::Gone.encode();
        }
        Ok(Request::Segments { shard, epoch }) => {
            let listed = serving(owner, (shard, epoch)).await.map(|tenure| tenure.segment_infos());
            return listed.map_or_else(|reply| reply, Reply::Segments).encode();
        }
        Err(error) => return Reply::Failed(error.to_string()).encode(),
    };
    let cursor = owner.scans.cursors.lock().get(&id).cloned();
    let Some(cursor) = cursor else { return Reply::Gone.encode() };
    *cursor.asked_at.lock() = Instant::now();
    let mut pages = cursor.pages.lock().await;
    match &pages.last {
        Some((last, bytes)) if *last == number => return bytes.clone(),
        last if last.as_ref().map_or(0, |(last, _)| last + 1) == number => {}
        _ => return Reply::Gone.encode(),
    }
    let reply = timeout(HEARTBEAT, pages.replies.recv()).await.unwrap_or(Some(Reply::Working));
    let reply = reply.unwrap_or(Reply::Gone);
    let bytes = reply.encode();
    pages.last = Some((number, bytes.clone()));
    // Keeping a finished cursor for a resend would cost every small scan a second message. One that
    // took several pages is worth it, and its asker closes it.
    if number == 0 && !matches!(reply, Reply::Working | Reply::Page(Page { last: false, .. })) {
        owner.scans.close(id);
    }
    bytes
}

fn start(owner: &Arc<Owner>, open: Open) -> Arc<Cursor> {
    let (sender, replies) = mpsc::channel(1);
    let cursor = Cursor {
        asker: open.asker,
        env: owner.env.child(),
        asked_at: Mutex::new(Instant::now()),
        pages: tokio::sync::Mutex::new(Pages { replies, last: None }),
    };
    let owner = owner.clone();
    cursor.env.spawn(async move {
        if let Err(reply) = produce(&owner, open, &sender).await {
            let _ = sender.send(reply).await;
        }
    });
    Arc::new(cursor)
}

/// Sends the scan's pages, one ahead of the asker. An error is the reply that ends it.
async fn produce(owner: &Arc<Owner>, open: Open, replies: &mpsc::Sender<Reply>) -> Result<(), Reply> {
    open.scan.validate().map_err(|error| Reply::Failed(error.to_string()))?;
    let Pin { shard, segments, memtables, stamp } = pin(owner, &open).await?;
    let (table, time) = (open.scan.table, open.scan.time);
    // Asked after pinning: a flush or compaction that left out the table's rows knew of its drop.
    if owner.log.current().is_table_dropped(shard.database, table) {
        return Err(Reply::Dropped);
    }
    let run = owner.env.random();
    let hashes =
        shard.range.hashes_of(table).ok_or(Reply::Page(Page { run, stamp, frame: None, last: true }))?;
    let relevant = |segment: &&Arc<StoredSegment>| segment.listing.summary.may_hold(table, time);
    let read: Vec<_> = segments.iter().filter(relevant).cloned().collect();
    drop(segments);
    let mut execution =
        owner.engine.scan(open.scan, hashes, read.iter().map(StoredSegment::for_engine).collect(), memtables);
    loop {
        let Ok(room) = replies.reserve().await else { return Ok(()) };
        let frame = match execution.next().await {
            Ok(frame) => frame,
            Err(error) => return Err(failure(&read, error).await),
        };
        let last = frame.is_none() || execution.is_finished();
        room.send(Reply::Page(Page { run, stamp, frame, last }));
        if last {
            return Ok(());
        }
    }
}

/// Exactly the tenure that the asker names. An earlier one may lack writes that the query must see.
async fn serving(owner: &Arc<Owner>, id: (ShardId, Epoch)) -> Result<Arc<Tenure>, Reply> {
    let moved = || Reply::Moved(owner.log.current().sequence());
    let tenure =
        owner.tenure(id).await.map_err(|error| Reply::Retry(error.to_string()))?.ok_or_else(moved)?;
    let reached = timeout(TAKEOVER_PATIENCE, tenure.reached(Phase::Serving)).await;
    reached
        .map_err(|_| Reply::Retry("its owner has not finished taking it over".into()))?
        .map_err(|_| moved())?;
    Ok(tenure)
}

/// The snapshot that this query was given before, or else a new one.
async fn pin(owner: &Arc<Owner>, open: &Open) -> Result<Pin, Reply> {
    let key = (open.query, open.shard, open.epoch, open.scan.table);
    if let Some((pin, _)) = owner.scans.pins.lock().get(&key) {
        return Ok(pin.clone());
    }
    let pin = serving(owner, (open.shard, open.epoch)).await?.pin();
    if pin.stamp > open.keep_above {
        owner.scans.pins.lock().insert(key, (pin.clone(), Instant::now()));
    }
    Ok(pin)
}

async fn failure(segments: &[Arc<StoredSegment>], error: SegmentError) -> Reply {
    StoredSegment::distrust(segments, &error).await;
    match error {
        SegmentError::Gone | SegmentError::Unavailable(_) => Reply::Retry(error.to_string()),
        _ => {
            tracing::error!(%error, "a scan failed");
            Reply::Failed(error.to_string())
        }
    }
}
