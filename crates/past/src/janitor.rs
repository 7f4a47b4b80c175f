//! The coordinator's care of the past: moving the horizon, and deleting what no cut from there on and no copy needs.
//!
//! `clean` does the deleting in one database's folder, and `scrubs` runs beside all that.
//!
//! The horizon is committed first, and a restore commits only if its cut is still within that. Two janitors at once do no harm.

mod begin;
mod clean;
mod scrubs;
mod way_back;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::metrics::{Counter, Gauge};
use windlass_base::{DatabaseId, Sequence, obeys};
use windlass_blob::Listed;
use windlass_catalog::records::CUTS;
use windlass_catalog::{Borrower, Catalog, Cut, Graft, PastChange};
use windlass_cuts::Past;
use windlass_cuts::keys;
use windlass_files::Error;

pub(super) use self::begin::begin;
use self::clean::{Tally, Terms};
use self::scrubs::keep_scrubbing;
use super::loans;
use super::restore::sealed;
use super::scrub::unrecorded;
use crate::{Keeper, give_up};

/// Reels stay this long whatever the window is, so that a feed's cursor lasts five minutes.
const REELS_KEPT_FOR: Duration = Duration::from_secs(360);
/// With less room than this in the store, not even a graft keeps the past from being shortened. An undelete keeps its rows.
const LAST_ROOM: u64 = 16 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The store is asked for its room at each look while the catalog grows, and otherwise this often.
const IDLE_ROOM_EVERY: Duration = Duration::from_secs(30);
/// The past so lasts up to a sixteenth longer than the window, and half an hour at most.
const PASSES_PER_WINDOW: u32 = 16;
const PASS_EVERY: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(1800)];
/// A past that has a bound, and may be growing, is counted after this, or after so many times as long as that took.
const COUNT_AFTER: (Duration, u32) = (Duration::from_secs(10), 20);
/// A scrub looks so many times in a flush interval.
const SCRUBS_PER_INTERVAL: u32 = 8;

/// For each database that has been scrubbed further, the segments that no list names.
type Scrubbed = Mutex<BTreeMap<DatabaseId, BTreeSet<String>>>;

pub(super) async fn run(keeper: Arc<Keeper>) {
    keeper.env.spawn(sealed::keep_noting(keeper.clone()));
    let is_ours = |catalog: &Catalog| {
        catalog.coordinator() == Some(keeper.me)
            && catalog.closure().is_none()
            && catalog.committed_level() >= CUTS.level()
    };
    let mut topology = keeper.log.subscribe_topology();
    while topology.wait_for(|catalog| is_ours(catalog)).await.is_ok() {
        let (scrubbed, mut janitor) = (Scrubbed::default(), Janitor::new(&keeper));
        tokio::select! {
            biased;
            () = async { drop(topology.wait_for(|catalog| !is_ours(catalog)).await) } => {}
            () = Box::pin(janitor.work(&scrubbed)) => {}
            () = Box::pin(keep_scrubbing(&keeper, &scrubbed)) => {}
            () = Box::pin(super::reels::tend(&keeper)) => {}
        }
        [janitor.metrics.bytes, janitor.metrics.seconds].iter().for_each(|gauge| _ = gauge.set(0));
    }
}

/// How far back the past is to reach.
pub(super) fn window(keeper: &Keeper, catalog: &Catalog) -> Duration {
    catalog.undo_window(keeper.config.undo_window, keeper.clock.for_undoing())
}

fn pass_every(keeper: &Keeper, catalog: &Catalog) -> Duration {
    let least = PASS_EVERY[0].max(keeper.config.flush_interval / SCRUBS_PER_INTERVAL).min(PASS_EVERY[1]);
    (window(keeper, catalog) / PASSES_PER_WINDOW).clamp(least, PASS_EVERY[1])
}

pub(super) struct Metrics {
    bytes: Gauge,
    seconds: Gauge,
    shortenings: Counter,
}

struct Janitor<'a> {
    keeper: &'a Keeper,
    metrics: Metrics,
    /// The catalog at the horizon, whose floors tell which reels are needed.
    at_horizon: Option<Arc<Catalog>>,
    /// Those of the last passes, for the reels that are spared.
    recent: VecDeque<(Instant, Arc<Catalog>)>,
    /// What the last whole pass left, and the store's room then.
    left: Option<(Tally, Option<u64>)>,
}

impl Metrics {
    pub fn new(keeper: &Keeper) -> Self {
        let all = keeper.env.metrics();
        Self {
            bytes: all.gauge(
                "past_bytes",
                "What the store holds only for the past, by the coordinator's last count",
            ),
            seconds: all.gauge("past_seconds", "How far back a restore can reach, on the coordinator"),
            shortenings: all
                .counter("past_shortenings", "Times that the past was cut short for lack of room"),
        }
    }
}

impl<'a> Janitor<'a> {
    fn new(keeper: &'a Keeper) -> Self {
        Self { keeper, metrics: Metrics::new(keeper), at_horizon: None, recent: VecDeque::new(), left: None }
    }

    async fn work(&mut self, scrubbed: &Scrubbed) {
        let keeper = self.keeper;
        let (mut due, mut asked, mut room) = (Instant::now(), (Instant::now(), Sequence(0)), None);
        let (mut has_begun, mut counted) = (false, (Instant::now(), [Sequence(0); 2]));
        loop {
            has_begun =
                keeper.log.current().level() >= CUTS.level() && (has_begun || self.begin().await.is_ok());
            keeper.env.doze(LOOK_EVERY).await;
            let catalog = keeper.log.current();
            if asked.1 != catalog.sequence() || asked.0.elapsed() > IDLE_ROOM_EVERY {
                (asked, room) = ((Instant::now(), catalog.sequence()), keeper.bucket.room().await);
            }
            let reach = catalog
                .horizon()
                .map_or(0, |it| keeper.clock.for_tokens().saturating_sub(it.time) / 1_000_000_000);
            self.metrics
                .seconds
                .set(reach.min(keeper.config.undo_window.as_secs().try_into().unwrap_or(i64::MAX)));
            let garbage = std::mem::take(&mut *scrubbed.lock());
            // It is counted twice after the last entry, since a merge may follow that.
            let began = Instant::now();
            let may_outgrow = keeper.config.past_bytes < u64::MAX
                && counted.0 <= began
                && counted.1[0] < catalog.sequence();
            let is_awaited =
                counted.0 <= began && give_up::awaits_finals(&catalog) && !self.spares_reels(&catalog);
            let is_whole = due <= began || may_outgrow || is_awaited || self.may_lack_room(room);
            let outcome = match is_whole {
                true if is_awaited => {
                    self.whole_pass(garbage, room).and_then(|()| give_up::further(keeper)).await
                }
                true => self.whole_pass(garbage, room).await,
                false if garbage.is_empty() => Ok(()),
                false => self.pass(garbage, false, false).await.map(drop),
            };
            if let Err(error) = &outcome {
                tracing::warn!(%error, "cannot clean up the past yet");
            }
            if is_whole {
                let pause = COUNT_AFTER.0.max(began.elapsed() * COUNT_AFTER.1);
                counted = (Instant::now() + pause, [counted.1[1], catalog.sequence()]);
                let rest = pass_every(keeper, &catalog);
                due = Instant::now() + if outcome.is_ok() { rest } else { rest.min(IDLE_ROOM_EVERY) };
            }
        }
    }

    async fn begin(&self) -> Result<(), Error> {
        begin(self.keeper).await?;
        Box::pin(unrecorded::before_the_past(self.keeper)).await
    }

    /// Whether a feed's cursor may lie before the horizon, as under a short window or after a lowering has moved that.
    fn spares_reels(&self, catalog: &Catalog) -> bool {
        let recent = self.keeper.clock.for_undoing().saturating_sub(REELS_KEPT_FOR.as_nanos() as i64);
        catalog.horizon().is_some_and(|it| it.time > recent)
    }

    /// All that the store has lost of its room since the last count may have gone to the past.
    fn may_lack_room(&self, room: Option<u64>) -> bool {
        let (Some((tally, Some(before))), Some(room)) = (self.left, room) else { return false };
        room < before && tally.near_bytes + (before - room) > room
    }

    /// The past takes no more than the store has left besides. So it is gone by the time that the store is full.
    async fn whole_pass(
        &mut self,
        garbage: BTreeMap<DatabaseId, BTreeSet<String>>,
        room: Option<u64>,
    ) -> Result<(), Error> {
        let keeper = self.keeper;
        let has_finals = keeper
            .log
            .current()
            .databases()
            .any(|it| it.has_finals() || it.final_expiries().chain(it.veils()).next().is_some());
        if has_finals || self.left.is_none_or(|(tally, _)| tally.bytes > 0) {
            keeper.clock.catch_up().await?;
            self.move_horizon().await?;
        }
        let first = self.pass(garbage, true, false).await?;
        let (mut tally, mut share) = (first, 2);
        let room_with =
            |tally: Tally| room.map(|room| room + first.near_bytes.saturating_sub(tally.near_bytes));
        while let Some(why) = self.shortage(tally, room_with(tally))
            && let (Some(horizon), now) = (keeper.log.current().horizon(), keeper.clock.for_cuts())
            && share > 0
            && !self.spares_grafts(room_with(tally), horizon)
        {
            // Half of it first. If that is not enough, most of it is recent, or a long quiet has no cut to move to.
            let kept = now.saturating_sub(horizon.time) / share;
            share = if kept < LOOK_EVERY.as_nanos() as i64 { 0 } else { share * 2 };
            self.shorten((share > 0).then_some(now - kept), room_with(tally)).await?;
            tally = self.pass(BTreeMap::new(), true, true).await?;
            self.metrics.shortenings.inc();
            tracing::warn!("{why}, so the past has been shortened to {} s", kept / 1_000_000_000);
        }
        self.left = Some((tally, room_with(tally)));
        self.metrics.bytes.set(tally.bytes as i64);
        let catalog = keeper.log.current();
        // What was replaced after the last cut expires only with a later one.
        if catalog.last_cut().is_some_and(|cut| cut.sequence <= tally.until) {
            windlass_cuts::make(&keeper.log, || keeper.clock.for_cuts()).await?;
        }
        if let Some(horizon) = catalog.horizon() {
            keeper.past().tend_anchors(&catalog, horizon.sequence).await?;
        }
        Ok(())
    }

    fn shortage(&self, tally: Tally, room: Option<u64>) -> Option<&'static str> {
        match () {
            () if room.is_some_and(|room| tally.near_bytes > room) => {
                Some("the store is running short of disk")
            }
            () => (tally.bytes > self.keeper.config.past_bytes)
                .then_some("the past takes more than --undo-space"),
        }
    }

    /// The oldest entry that a restore or an undelete needs, unless the store is about to be full. What a promotion has hidden
    /// stays even then.
    fn needed_by_grafts(&self, room: Option<u64>) -> Option<Sequence> {
        let (catalog, now) = (self.keeper.log.current(), self.keeper.clock.for_undoing());
        let oldest =
            catalog.grafts().filter(|it| catalog.holds_past_for(&it.1, now)).map(|it| it.1.below).min();
        let oldest = oldest.filter(|_| room.is_none_or(|room| room > LAST_ROOM));
        oldest.into_iter().chain(catalog.reprieved_since()).min()
    }

    fn spares_grafts(&self, room: Option<u64>, horizon: Cut) -> bool {
        self.needed_by_grafts(room).is_some_and(|needed| needed <= horizon.sequence)
    }

    /// Gives up the past before a time, or all of it, but for what grafts need.
    async fn shorten(&self, to: Option<i64>, room: Option<u64>) -> Result<(), Error> {
        let (Keeper { log, clock, .. }, past) = (self.keeper, self.keeper.past());
        if to.is_none() {
            windlass_cuts::make(log, || clock.for_cuts()).await?;
        }
        let Some(mut cut) = past.cut_at(&*log.fresh().await?, to.unwrap_or(i64::MAX)).await? else {
            return Ok(());
        };
        if let Some(sequence) = self.needed_by_grafts(room).filter(|&it| it < cut.sequence) {
            let entry = past.entry(sequence).await?;
            cut =
                Cut::in_entry(&entry).unwrap_or(Cut { sequence, time: entry.author.wall_time.min(cut.time) });
        }
        let now = room.is_none_or(|room| room > LAST_ROOM).then(|| clock.for_undoing());
        Ok(log.commit(PastChange::Horizon { cut, now }).await.map(drop)?)
    }

    /// The grafts that are not overdue hold it back.
    async fn move_horizon(&self) -> Result<(), Error> {
        let (keeper, catalog) = (self.keeper, self.keeper.log.fresh().await?);
        let Some(cut) = keeper.lapsed_cut(&catalog).await? else { return Ok(()) };
        if catalog.horizon() != Some(cut) && catalog.reprieved_since().is_none_or(|it| cut.sequence <= it) {
            keeper.log.commit(PastChange::Horizon { cut, now: Some(keeper.clock.for_undoing()) }).await?;
        }
        Ok(())
    }

    /// Cleans all folders, or only those of the scrubbed databases and their lenders. Returns what is left in them.
    async fn pass(
        &mut self,
        mut garbage: BTreeMap<DatabaseId, BTreeSet<String>>,
        is_whole: bool,
        is_pressed: bool,
    ) -> Result<Tally, Error> {
        let (keeper, mut tally) = (self.keeper, Tally::default());
        let terms = self.terms(is_pressed).await?;
        let copies = terms.catalog.databases().filter(|it| is_whole || garbage.contains_key(&it.id));
        let mut databases: BTreeSet<_> =
            copies.filter_map(|it| it.borrower()).flat_map(|it| it.lenders).collect();
        databases.extend(garbage.keys());
        // A copy that nobody has written to has no folder.
        databases.extend(terms.catalog.databases().filter(|it| is_whole && it.has_finals()).map(|it| it.id));
        // The tables of contents go before their reels.
        for folder in if is_whole { keeper.past().folders().await? } else { BTreeSet::new() } {
            if let Some(database) = keys::database_of(&folder) {
                databases.insert(database);
                continue;
            }
            let listed = keeper.bucket.list(&folder, None).await?;
            let keeps_none = terms.keeps_none(keeper).await?;
            let is_spent = |it: &Listed| {
                keys::parse_contents(&it.key).is_some_and(|(id, slots)| terms.is_behind(id, slots.end))
            };
            let (spent, kept): (Vec<_>, Vec<_>) =
                listed.into_iter().partition(|it| keeps_none || is_spent(it));
            // Anchors are as large as the catalog, however short the past is.
            kept.iter()
                .filter(|it| keys::parse_contents(&it.key).is_some())
                .for_each(|it| tally.add(it.size, true, None));
            let spent = Vec::from_iter(spent.into_iter().map(|it| it.key));
            // Nothing may keep a full store from being freed.
            let hasty = Past { bucket: &keeper.bucket.with_patience(LOOK_EVERY), cluster: keeper.cluster };
            if !keeps_none && let Err(error) = Box::pin(hasty.remember(&terms.catalog, &spent)).await {
                tracing::warn!(%error, "the old cursors of quiet databases will end");
            }
            keeper.bucket.delete_all(&spent).await?;
        }
        for database in databases {
            let garbage = garbage.remove(&database).unwrap_or_default();
            terms.clean(keeper, (database, is_whole), &garbage, &mut tally).await?;
        }
        Ok(tally)
    }

    async fn terms(&mut self, is_pressed: bool) -> Result<Terms, Error> {
        let (keeper, catalog) = (self.keeper, self.keeper.log.fresh().await?);
        let floors = self.floors(&catalog, is_pressed).await?;
        let (mut lent, mut unsure) = (BTreeSet::new(), BTreeSet::new());
        for (copy, borrower) in catalog.databases().filter_map(|it| Some((it, it.borrower()?))) {
            match loans::needed(keeper, &catalog, copy).await {
                Ok(keys) if keys.is_empty() && borrower.whole_since.is_some() => {
                    _ = keeper.log.commit(Borrower::end(copy.id)).await;
                }
                Ok(keys) => {
                    lent.extend(keys.into_iter().filter(|_| obeys("A segment stays while a copy needs it")))
                }
                Err(error) => {
                    tracing::warn!(database = %copy.id, %error, "cannot tell which segments a restored database needs");
                    unsure.extend(borrower.lenders);
                }
            }
        }
        Ok(Terms { catalog, floors, lent, unsure })
    }

    async fn floors(
        &mut self,
        catalog: &Arc<Catalog>,
        is_pressed: bool,
    ) -> Result<Option<Arc<Catalog>>, Error> {
        let (past, Some(horizon)) = (self.keeper.past(), catalog.horizon()) else { return Ok(None) };
        // A switch brings the last reels along, and no other past.
        let recent = self.keeper.env.wall_nanos() - REELS_KEPT_FOR.as_nanos() as i64;
        if !is_pressed && catalog.promotions().any(|it| it.from.is_some() && it.as_of > recent) {
            return Ok(None);
        }
        // A promoted site keeps the reels that it has copied for an undelete.
        let has_copied = |it: &Graft| it.below < horizon.sequence && !catalog.has_outlasted_its_past(it);
        if !is_pressed && catalog.grafts().any(|it| has_copied(&it.1)) {
            return Ok(None);
        }
        if self.at_horizon.as_ref().is_none_or(|it| it.sequence() != horizon.sequence) {
            self.at_horizon = Some(past.catalog_after(self.at_horizon.clone(), horizon.sequence).await?);
        }
        if is_pressed || window(self.keeper, catalog) >= REELS_KEPT_FOR && !self.spares_reels(catalog) {
            return Ok(self.at_horizon.clone());
        }
        if self.recent.back().is_none_or(|(at, _)| at.elapsed() > REELS_KEPT_FOR / PASSES_PER_WINDOW) {
            self.recent.extend(self.at_horizon.clone().map(|it| (Instant::now(), it)));
        }
        let old = self.recent.iter().take_while(|(at, _)| at.elapsed() > REELS_KEPT_FOR).count();
        self.recent.drain(..old.saturating_sub(1));
        Ok(self.recent.front().filter(|_| old > 0).map(|it| it.1.clone()))
    }
}
