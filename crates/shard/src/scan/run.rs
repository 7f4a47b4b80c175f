//! What a cursor's task does: pin a snapshot, run the scan, and send its pages.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout};
use windlass_base::{DatabaseId, Epoch, Sequence, ShardId, TableId};
use windlass_batch::Places;
use windlass_catalog::{Catalog, PinId};
use windlass_files::Fault;
use windlass_files::erase::erasures_for_queries;
use windlass_gather::message::{Answerer, CursorId, Open, Page, QueryId, Reply, Terms};
use windlass_scan::{Frame, Scan};
use windlass_segment::{Execution, Progress, SegmentError, Size, Snapshot};

use super::admission::Seat;
use super::burden::Burden;
use super::{Outlet, share};
use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::pins::Ticket;
use crate::purge;
use crate::stream::{self, Goal, Stuck};
use crate::tenure::Tenure;
use crate::view::ShardSnapshot;

/// How long a scan waits for a takeover or for its stream.
const PATIENCE: Duration = Duration::from_secs(4);
/// A scan that is not small, and has no page after this long, counts as heavy.
const HEAVY_AFTER: Duration = Duration::from_millis(100);
/// How far the time by which a scan hides expired rows may lag, to save it a read of the catalog's tail.
const EXPIRY_LAG: Duration = Duration::from_millis(250);

/// A larger frame is encoded on a compute thread. This much takes about a tenth of a millisecond.
const INLINE_PAGE_BYTES: usize = 256 << 10;

/// A scan and what it reads.
#[derive(Clone)]
pub(super) struct Run {
    pub scan: Scan,
    /// At least as new as the query and as everything that it reads.
    pub catalog: Arc<Catalog>,
    pub database: DatabaseId,
    pub places: Places,
    pub segments: Vec<Arc<StoredSegment>>,
    pub memtables: Vec<Snapshot>,
    /// The time by which rows have expired. Until [`Self::learn_time`], none has.
    now: i64,
    /// Unless another node answers for the segments.
    hold: Option<Arc<Hold>>,
}

/// What keeps a scan's segments from being deleted by another node.
struct Hold {
    _ticket: Option<Ticket>,
    /// A follower's pin, or the one that an owner gets if its shard moves.
    pin: PinId,
}

/// A snapshot, and a catalog sequence such that it has been purged of all deletions that were retired by then.
#[derive(Clone)]
pub(super) struct Pinned {
    pin: ShardSnapshot,
    purged_at: Sequence,
    hold: Option<Arc<Hold>>,
    /// At a standby site, the catalog of its cut.
    as_of: Option<Arc<Catalog>>,
}

pub(super) struct Running {
    execution: Execution,
    database: DatabaseId,
    segments: Vec<Arc<StoredSegment>>,
    hold: Option<Arc<Hold>>,
    log: windlass_log::Log,
    /// For paging, which all the scans of its query share.
    seat: Option<Arc<Seat>>,
}

/// How a scan goes on from its plan.
enum Start {
    /// With this first frame.
    Going(Option<Frame>),
    /// It needs a paging seat first.
    InLine,
    /// It turned out to need one, and must let go of its memory while it waits.
    Again,
}

/// Sends the pages of one run.
struct Pager<'a> {
    owner: &'a Owner,
    cursor: CursorId,
    outlet: &'a Outlet,
    run: u64,
    stamp: Sequence,
    is_burdened: bool,
}

/// A snapshot that holds all that the query must see. This may be dropped and begun again.
pub(super) async fn pin(owner: &Arc<Owner>, open: &Open, terms: Option<Terms>) -> Result<Pinned, Reply> {
    if windlass_base::obeys("A scan names its epoch") {
        if owner.log.current().sequence() < open.sequence {
            owner.streams.hear(&open.pushed);
        }
        catch_up(owner, open.sequence).await?;
    }
    if owner.log.is_mirror() {
        let (pin, catalog) = Box::pin(crate::mirror::snapshot(owner, open)).await?;
        return Ok(Pinned { pin, purged_at: catalog.sequence(), hold: None, as_of: Some(catalog) });
    }
    let kept = owner.scans.pins.lock().get(&super::pin_key(open)).map(|(pin, _)| pin.clone());
    if let Some(kept) = kept.filter(|kept| kept.suits(&owner.log.current(), open.scan.table)) {
        return Ok(kept);
    }
    let pinned = match terms.map_or(Answerer::Owner, |terms| terms.answerer) {
        Answerer::Owner => {
            let hold = Hold::of_owner(owner, open);
            let tenure = serving(owner, (open.shard, open.epoch)).await?;
            up_to_date(owner, &tenure, &open.pushed).await?;
            if is_undeleting(owner, tenure.shard.database, open.scan.table) {
                tenure.env.run(tenure.shows_last_change()).await;
            }
            Pinned::of(owner, open, &tenure, hold)
        }
        answerer => Box::pin(follow(owner, open, answerer == Answerer::Follower)).await?,
    };
    Ok(keep(owner, open, pinned))
}

async fn follow(owner: &Arc<Owner>, open: &Open, waits_to_open: bool) -> Result<Pinned, Reply> {
    let shard = owner.log.current().shard(open.shard).cloned();
    let shard = shard.ok_or_else(|| Reply::Moved(owner.log.current().sequence()))?;
    let (_ticket, follower) = (Some(owner.tickets.take(shard.clone())), owner.followers.of(owner, &shard));
    let must_be_purged = windlass_base::obeys("A follower reads the manifest after a retirement");
    let purged_for = || purged_for(&owner.log.current(), shard.database, open.scan.table);
    let snapshot =
        follower.snapshot(owner, waits_to_open, || if must_be_purged { purged_for() } else { Sequence(0) });
    let snapshot = async {
        if is_undeleting(owner, shard.database, open.scan.table) {
            owner.followers.renew(&|it| it.id == shard.id).await;
        }
        snapshot.await
    };
    match timeout(PATIENCE, snapshot).await {
        Ok(Ok((pin, basis))) => {
            owner.metrics.follower_scans.inc();
            let purged_at = if must_be_purged { basis } else { purged_for() };
            Ok(Pinned {
                pin,
                purged_at,
                hold: Some(Arc::new(Hold { _ticket, pin: follower.pin.id })),
                as_of: None,
            })
        }
        Ok(Err(declined)) => Err(Reply::Retry(declined.to_string())),
        Err(_) => Err(Reply::Retry("its follower has not caught up with its stream".into())),
    }
}

/// Scans a shard. An error is the reply that ends the scan.
pub(super) async fn open(
    owner: &Arc<Owner>,
    open: Open,
    terms: Option<Terms>,
    pinned: Option<Pinned>,
    outlet: &Outlet,
) -> Result<(), Reply> {
    let pin = match pinned {
        Some(pinned) => pinned,
        None => Box::pin(pin(owner, &open, terms)).await?,
    };
    let burden = pin.pin.burden.clone();
    let is_burdened = terms.is_some()
        && burden.is_worth_following(pin.pin.segments.iter().map(|it| it.part.summary.bytes).sum());
    let (mut run, stamp) = Run::of(owner, &open.scan, pin)?;
    run.learn_time(owner).await?;
    let pager = Pager { owner, cursor: open.cursor, outlet, run: owner.env.random(), stamp, is_burdened };
    let mut running = run.clone().start(owner);
    let (parts, pace) = (terms.map_or(1, |terms| terms.parts.into()), OnceLock::new());
    let cuts = || share::cuts_of_heavy(owner, &run, parts);
    let begin = async {
        if parts > 1 && running.size().await? == Size::Merged {
            running.execution.report_to(pace.get_or_init(|| (Instant::now(), Progress::default())).1.clone());
        }
        if terms.is_none_or(|terms| terms.may_be_heavy) {
            return running.begin(owner, open.query, &burden).await;
        }
        let begun = match running.size().await? {
            Size::Small => Some(running.begin(owner, open.query, &burden).await),
            Size::Merged => timeout(HEAVY_AFTER, running.begin(owner, open.query, &burden)).await.ok(),
            Size::Paged => None,
        };
        begun.unwrap_or_else(|| Err(Reply::Heavy { cuts: cuts() }))
    };
    let hand_back = share::when_worth_it(owner, &run, parts, (&pace, &burden));
    tokio::select! {
        biased;
        start = begin => match start? {
            Start::Going(first) => pager.finish(first, running).await,
            Start::InLine => pager.in_line(owner, open.query, running).await,
            Start::Again => {
                drop(running);
                pager.in_line(owner, open.query, run.clone().start(owner)).await
            }
        },
        cuts = hand_back => Err(Reply::Heavy { cuts }),
    }
}

pub(super) async fn purge(owner: &Arc<Owner>, id: (ShardId, Epoch), sequence: Sequence) -> Result<(), Reply> {
    catch_up(owner, sequence).await?;
    match purge::purge(owner, &serving(owner, id).await?).await {
        Ok(true) => Ok(()),
        Ok(false) => Err(Reply::Moved(owner.log.current().sequence())),
        Err(error) => Err(Reply::Retry(error.to_string())),
    }
}

/// Such rows come by the manifest and not by the stream. For one query to show what another has, each goes by the store's.
fn is_undeleting(owner: &Owner, database: DatabaseId, table: TableId) -> bool {
    owner.log.current().database(database).is_some_and(|it| it.undeleting(table).is_some())
}

fn invalidated(catalog: &Catalog, database: DatabaseId, table: TableId) -> Sequence {
    catalog.database(database).map_or(Sequence(0), |database| database.rules(table).invalidated)
}

/// The last entry that may have relied on a purge: a retirement of deletions, the sealing of a rollup, or a graft's end.
fn purged_for(catalog: &Catalog, database: DatabaseId, table: TableId) -> Sequence {
    let sealed = catalog.database(database).map(|database| {
        database.sealed_at(table).max(database.borrower().and_then(|it| it.whole_since).unwrap_or_default())
    });
    invalidated(catalog, database, table).max(sealed.unwrap_or_default())
}

async fn catch_up(owner: &Owner, sequence: Sequence) -> Result<Arc<Catalog>, Reply> {
    owner.log.catch_up(sequence).await.map_err(|error| Reply::Retry(error.to_string()))
}

/// Exactly the tenure that the asker names. An earlier one may lack writes that the query must see.
pub(super) async fn serving(owner: &Arc<Owner>, id: (ShardId, Epoch)) -> Result<Arc<Tenure>, Reply> {
    let id = match windlass_base::obeys("A scan names its epoch") {
        true => id,
        false => owner.tenures().iter().map(|it| it.id()).find(|it| it.0 == id.0).unwrap_or(id),
    };
    let moved = || Reply::Moved(owner.log.current().sequence());
    let tenure =
        owner.tenure(id).await.map_err(|error| Reply::Retry(error.to_string()))?.ok_or_else(moved)?;
    let settled = timeout(PATIENCE, tenure.settled()).await;
    settled
        .map_err(|_| Reply::Retry("its owner has not finished taking it over".into()))?
        .map_err(|damage| Reply::Failed(damage.with_advice()))?;
    if tenure.has_ended() { Err(moved()) } else { Ok(tenure) }
}

/// Fetches from the shard's stream every write that was acknowledged before the scan began.
async fn up_to_date(owner: &Owner, tenure: &Tenure, pushed: &Bytes) -> Result<(), Reply> {
    if !windlass_base::obeys("A scan waits for its stream's mark") {
        return Ok(());
    }
    match timeout(PATIENCE, stream::catch_up_from(owner, tenure, Goal::Query, pushed)).await {
        Ok(Ok(_)) => Ok(()),
        Ok(Err(Stuck::Moved | Stuck::Outrun | Stuck::Full)) => {
            Err(Reply::Moved(owner.log.current().sequence()))
        }
        Ok(Err(Stuck::Damaged(damage))) => Err(Reply::Failed(damage.with_advice())),
        Err(_) => Err(Reply::Retry("its owner has not caught up with its stream".into())),
    }
}

/// Keeps a snapshot for the query's next scan, if it may have to plan again.
fn keep(owner: &Owner, open: &Open, pin: Pinned) -> Pinned {
    if pin.pin.stamp > open.keep_above {
        owner.scans.pins.lock().insert(super::pin_key(open), (pin.clone(), Instant::now()));
    }
    pin
}

impl Hold {
    fn of_owner(owner: &Owner, open: &Open) -> Arc<Self> {
        let _ticket = owner.log.current().shard(open.shard).map(|shard| owner.tickets.take(shard.clone()));
        Arc::new(Self {
            _ticket,
            pin: PinId { holder: Some(owner.me), shard: Some(open.shard), number: open.epoch.0 },
        })
    }

    fn has_ended(&self, catalog: &Catalog) -> bool {
        let PinId { holder, shard, number } = self.pin;
        let is_owner = shard
            .and_then(|it| catalog.shard(it))
            .is_some_and(|it| (it.owner, it.epoch.0) == (holder, number));
        !is_owner && !catalog.has_pin(self.pin)
    }
}

impl Pinned {
    fn of(owner: &Owner, open: &Open, tenure: &Tenure, hold: Arc<Hold>) -> Self {
        // A tenure that has ended was left out of later purges, but it lasted when the query began.
        let catalog = owner.log.current();
        let purged_at =
            if owner.holds_in(&catalog, tenure.id()) { catalog.sequence() } else { open.sequence };
        owner.metrics.scans.inc();
        tenure.contents.lock().meter.sampler.offer_scan(&owner.env, &open.scan);
        Self { pin: tenure.snapshot(), purged_at, hold: Some(hold), as_of: None }
    }

    /// Whether `catalog` is sure to have every deletion that the snapshot needs.
    fn suits(&self, catalog: &Catalog, table: TableId) -> bool {
        !windlass_base::obeys("A snapshot is not scanned past a retirement")
            || purged_for(catalog, self.pin.shard.database, table) <= self.purged_at
    }
}

impl Run {
    /// Also returns the catalog that the asker must have planned with. That includes the table's last drop
    /// of a field, which would otherwise read as a column of NULLs.
    fn of(owner: &Owner, scan: &Scan, pinned: Pinned) -> Result<(Self, Sequence), Reply> {
        scan.validate().map_err(|error| Reply::Failed(error.to_string()))?;
        // Asked after pinning: a flush or compaction that left out the table's rows knew of its drop.
        let catalog = pinned.as_of.clone().unwrap_or_else(|| owner.log.current());
        if !pinned.suits(&catalog, scan.table) {
            return Err(Reply::Retry("rows were erased from the table as the scan began".into()));
        }
        let ShardSnapshot { shard, segments, memtables, stamp, .. } = pinned.pin;
        let is_dropped = |id| catalog.database(shard.database).is_none_or(|it| it.rollup(id).is_none());
        if catalog.is_table_dropped(shard.database, scan.table) || scan.rollup.is_some_and(is_dropped) {
            return Err(Reply::Dropped);
        }
        let places = shard.places(scan.table);
        let places = places.ok_or_else(|| Reply::Failed("a scan names a shard without its table".into()))?;
        // A scan of raw rows can do without a rollup that lacks a segment.
        let damaged =
            segments.iter().filter_map(|it| it.part.summary.rollup.filter(|_| it.damage().is_some()));
        let unusable: Vec<_> = damaged.map(Some).filter(|&rollup| rollup != scan.rollup).collect();
        let relevant = |segment: &&Arc<StoredSegment>| {
            segment.part.summary.may_hold(scan.table, scan.time)
                && !unusable.contains(&segment.part.summary.rollup)
        };
        let segments = segments.iter().filter(relevant).cloned().collect();
        let stamp = stamp.max(invalidated(&catalog, shard.database, scan.table));
        let (scan, database) = (scan.clone(), shard.database);
        Ok((
            Self { scan, catalog, database, places, segments, memtables, now: i64::MIN, hold: pinned.hold },
            stamp,
        ))
    }

    /// Picks a time at or after which the table's period was still in force. By a later one, the scan would hide
    /// rows that a lengthening has saved meanwhile.
    async fn learn_time(&mut self, owner: &Owner) -> Result<(), Reply> {
        let period = |catalog: &Catalog| catalog.database(self.database)?.shown_retention_of(self.scan.table);
        let found = self.catalog.database(self.database);
        let rollup_expires =
            found.is_some_and(|it| it.rollups_of(self.scan.table).any(|it| it.terms.retention.is_some()));
        if period(&self.catalog).is_none() && !rollup_expires {
            return Ok(());
        }
        owner.clock.sync().await.map_err(|error| Reply::Retry(error.to_string()))?;
        let (at, mut recent) =
            owner.log.recent(EXPIRY_LAG).await.map_err(|error| Reply::Retry(error.to_string()))?;
        let announced = recent.announced_expiries(self.database, Some(self.scan.table));
        if !announced.is_empty() && windlass_base::obeys("A scan waits for an announced retention") {
            let outcome = timeout(PATIENCE, owner.log.outwait(&announced)).await;
            recent =
                outcome.map_err(|_| Reply::Retry("a change of the table's retention is under way".into()))?;
        }
        if period(&recent) != period(&self.catalog) {
            return Err(Reply::Retry("the table's retention changed as the scan began".into()));
        }
        self.now = owner.clock.for_queries(&recent).saturating_sub(at.elapsed().as_nanos() as i64);
        Ok(())
    }

    pub fn start(self, owner: &Owner) -> Running {
        let Self { scan, catalog, database, places, segments, memtables, now, hold } = self;
        let engine = owner
            .engine
            .erasing(erasures_for_queries(&catalog, database, now))
            .taking_turns(owner.scans.computing(&owner.env), database.into());
        let for_engine = segments.iter().map(StoredSegment::for_engine).collect();
        Running {
            execution: engine.scan(scan, places, for_engine, memtables),
            database,
            segments,
            hold,
            log: owner.log.clone(),
            seat: None,
        }
    }
}

impl Running {
    async fn size(&mut self) -> Result<Size, Reply> {
        let size = self.execution.size().await;
        self.explain(size).await
    }

    async fn begin(&mut self, owner: &Owner, query: QueryId, burden: &Burden) -> Result<Start, Reply> {
        let size = self.size().await?;
        burden.note_scan(self.execution.planned_values());
        match size {
            Size::Small => return Ok(Start::Going(self.next().await?)),
            Size::Paged => return Ok(Start::InLine),
            Size::Merged => {}
        }
        let _merging = owner.scans.merging.take(&owner.env, self.database, query).await?;
        let first = self.next().await?;
        if first.is_none() || self.execution.is_finished() {
            return Ok(Start::Going(first));
        }
        self.seat = owner.scans.paging.try_take(self.database, query);
        Ok(if self.seat.is_some() { Start::Going(first) } else { Start::Again })
    }

    pub async fn next(&mut self) -> Result<Option<Frame>, Reply> {
        self.execution.share_with(self.seat.as_ref().map_or(1, Arc::strong_count));
        let frame = self.execution.next().await;
        self.explain(frame).await
    }

    async fn explain<T>(&mut self, result: Result<T, SegmentError>) -> Result<T, Reply> {
        let error = match result {
            Ok(value) => return Ok(value),
            Err(error @ (SegmentError::RowTooLarge(_) | SegmentError::TooManySeries)) => {
                return Err(Reply::Failed(error.to_string()));
            }
            Err(error) => error,
        };
        if let Some(hold) = self.hold.as_ref().filter(|_| matches!(error, SegmentError::Gone))
            && self.log.fresh().await.is_ok_and(|catalog| hold.has_ended(&catalog))
        {
            return Err(Reply::Retry(format!(
                "{} has been ended, and a segment that it kept is gone",
                hold.pin
            )));
        }
        Err(match StoredSegment::blame(&self.segments).await {
            // The shard's next owner may have compacted it.
            Some(damage) if damage.fault == Fault::Missing => Reply::Retry(damage.with_advice()),
            Some(damage) => Reply::Failed(damage.with_advice()),
            None => Reply::Retry(error.to_string()),
        })
    }
}

impl Pager<'_> {
    async fn in_line(&self, owner: &Owner, query: QueryId, mut running: Running) -> Result<(), Reply> {
        self.page(None, false).await;
        self.outlet.pulled.notified().await;
        running.seat = Some(owner.scans.paging_seat(&owner.env, running.database, query).await?);
        self.finish(running.next().await?, running).await
    }

    /// Sends a scan's first page and the rest.
    async fn finish(&self, mut frame: Option<Frame>, mut running: Running) -> Result<(), Reply> {
        while frame.is_some() && !running.execution.is_finished() {
            self.page(frame, false).await;
            frame = running.next().await?;
        }
        self.page(frame, true).await;
        Ok(())
    }

    /// Waits while the asker is a page behind. If the cursor is closed, this task is about to be dropped.
    async fn page(&self, frame: Option<Frame>, last: bool) {
        let is_large = |frame: &Frame| frame.bytes() > INLINE_PAGE_BYTES;
        let leave = |frame| self.owner.scans.handover.leave(self.cursor, self.run, frame);
        let frame = frame.and_then(|frame| if is_large(&frame) { leave(frame) } else { Some(frame) });
        let is_large = frame.as_ref().is_some_and(is_large);
        let page = Reply::Page(Page {
            run: self.run,
            stamp: self.stamp,
            frame,
            last,
            is_burdened: self.is_burdened,
        });
        let page = if is_large { self.owner.env.compute(|| page.into()).await } else { page.into() };
        let _ = self.outlet.replies.send(page).await;
    }
}
