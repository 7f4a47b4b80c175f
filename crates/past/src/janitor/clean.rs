//! Deleting from one database's past what no cut from the horizon on and no copy needs, and forgetting its final erasures.

use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{DatabaseId, Sequence, StreamId};
use windlass_blob::Listed;
use windlass_catalog::{Catalog, Intent};
use windlass_cuts::keys::{self, Kept};
use windlass_files::Error;
use windlass_files::layout::database_directory;

use crate::Keeper;
use crate::graft::needs::objects_of_graft;
use crate::lists::StandIns;

#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub bytes: u64,
    /// Those in the main bucket.
    pub near_bytes: u64,
    /// The last entry below which a state needs any of it.
    pub until: Sequence,
}

/// What one pass goes by.
pub(super) struct Terms {
    pub catalog: Arc<Catalog>,
    /// Reels below its floors may go.
    pub floors: Option<Arc<Catalog>>,
    pub lent: BTreeSet<String>,
    /// The lenders of a copy that could not tell what it needs.
    pub unsure: BTreeSet<DatabaseId>,
}

impl Tally {
    pub fn add(&mut self, bytes: u64, is_near: bool, until: Option<Sequence>) {
        self.bytes += bytes.max(1);
        self.near_bytes += if is_near { bytes } else { 0 };
        self.until = self.until.max(until.unwrap_or_default());
    }
}

impl Terms {
    /// Whether the slots before `end` are needed no more.
    pub fn is_behind(&self, stream: StreamId, end: u64) -> bool {
        self.floors.as_ref().is_some_and(|then| match then.stream(stream) {
            Some(open) => end <= open.trimmed_to(),
            None => then.streams().any(|later| later.id > stream),
        })
    }

    /// Call this after a listing. A lowering may have been abandoned, and a new past begun, since the catalog was read.
    pub async fn keeps_none(&self, keeper: &Keeper) -> Result<bool, Error> {
        Ok(self.catalog.horizon().is_none() && keeper.log.fresh().await?.horizon().is_none())
    }

    /// Whether shards may be listing parts of a database's past that `lent` does not show. Those of a graft that begins after
    /// the stand-ins were listed go by them.
    async fn may_be_grafting(
        &self,
        keeper: &Keeper,
        source: DatabaseId,
        has_stand_ins: bool,
    ) -> Result<bool, Error> {
        let later = match has_stand_ins {
            true => &keeper.log.fresh().await?,
            false => &self.catalog,
        };
        let copies = |catalog: &Catalog| Vec::from_iter(catalog.borrowers_of(source).map(|it| it.borrower()));
        let mut grafts = self.catalog.grafts().chain(later.grafts());
        Ok(grafts.any(|(_, graft)| graft.source == source) || copies(later) != copies(&self.catalog))
    }

    /// The keys that hold the rows of undeletes which have outlasted their past. They are the table's, and no longer the past's.
    async fn read_by_late_undeletes(
        &self,
        keeper: &Keeper,
        id: DatabaseId,
    ) -> Result<BTreeSet<String>, Error> {
        let (grafts, mut read) =
            (self.catalog.database(id).into_iter().flat_map(|it| it.grafts()), BTreeSet::new());
        for graft in Vec::from_iter(grafts.filter(|it| self.catalog.has_outlasted_its_past(it))) {
            let stand_ins = keeper.bucket.list(&keys::stand_ins(id), None).await?;
            let stand_ins = Vec::from_iter(stand_ins.into_iter().map(|it| it.key));
            let objects =
                objects_of_graft(&keeper.bucket, keeper.cluster, (&graft, &self.catalog), &stand_ins).await?;
            read.extend(objects.into_iter().map(|it| it.0));
        }
        Ok(read)
    }

    /// Only a whole pass has deleted the tables of contents. A reel that went before its own would be taken for lost.
    pub async fn clean(
        &self,
        keeper: &Keeper,
        (id, is_whole): (DatabaseId, bool),
        garbage: &BTreeSet<String>,
        tally: &mut Tally,
    ) -> Result<(), Error> {
        let (catalog, tiers) = (&self.catalog, keeper.bucket.segments());
        let (folder, mut near) = (keys::of_database(id), BTreeSet::new());
        let (listed, is_partial) = match tiers.unless_away(tiers.list(&folder)).await {
            Some(listed) => (listed?, false),
            None => (keeper.bucket.list(&folder, None).await?, true),
        };
        // What the segment store did not take in time stays in the main bucket.
        for folder in [folder, database_directory(id)].into_iter().filter(|_| tiers.are_tiered()) {
            near.extend(keeper.bucket.list(&folder, None).await?.into_iter().map(|it| it.key));
        }
        let is_near = |key: &String| !tiers.are_tiered() || near.contains(key);
        let listed = Vec::from_iter(listed.into_iter().filter_map(|it| Some((Kept::parse(&it.key)?.1, it))));
        let stand_ins = StandIns::among(listed.iter().map(|it| it.0.clone()));
        let is_grafting = self.may_be_grafting(keeper, id, !stand_ins.0.is_empty()).await?;
        let spares_reels = !is_whole && !catalog.is_database_dropped(id);
        let is_over = catalog.is_database_dropped(id) && !is_grafting || self.keeps_none(keeper).await?;
        let is_scrubbed = |key: &String| {
            !is_grafting && (garbage.contains(key) || stand_ins.0.contains_key(&StandIns::name_of_own(key)))
        };
        let markers = Vec::from_iter(
            listed.iter().filter(|it| matches!(it.0, Kept::Marker { .. })).map(|it| it.1.key.clone()),
        );
        // A backup may have read a copy's manifest before that let go.
        let is_unsure = self.unsure.contains(&id)
            || catalog.is_being_copied() && catalog.borrowers_of(id).next().is_some();
        let returning = self.read_by_late_undeletes(keeper, id).await?;
        let is_lent = |key: &String| is_unsure || self.lent.contains(key) || returning.contains(key);
        let (mut segments, mut spent, mut oldest_reel) = (Vec::new(), Vec::new(), Sequence(u64::MAX));
        // An undelete that a promotion has brought along is older than the horizon.
        let grafts = catalog.database(id).into_iter().flat_map(|it| it.grafts());
        let grafts = grafts.filter(|it| !catalog.has_outlasted_its_past(it));
        let first = catalog.horizon().map(|it| grafts.map(|graft| graft.below).fold(it.sequence, Ord::min));
        for (kept, Listed { key, size, .. }) in listed {
            let has_expired = is_over || kept.until().zip(first).is_some_and(|(until, first)| until < first);
            match (&kept, keys::marked_segment(&key)) {
                _ if returning.contains(&key) => {}
                (_, Some(segment)) if is_lent(&segment) => {}
                (_, Some(segment)) if has_expired || is_scrubbed(&segment) => {
                    segments.push(segment);
                    spent.push(key);
                }
                (&Kept::Marker { bytes, .. }, Some(segment)) => {
                    tally.add(bytes, is_near(&segment), kept.until())
                }
                (Kept::Reel(reel), _)
                    if spares_reels || !has_expired && !self.is_behind(reel.stream, reel.end) =>
                {
                    oldest_reel = oldest_reel.min(reel.stamp);
                    tally.add(size, is_near(&key), None);
                }
                _ if has_expired || kept.until().is_none() => spent.push(key),
                _ => tally.add(size, true, kept.until()),
            }
        }
        // Each heir of a split marks a segment. It goes with the last marker, or `verify` would take it for lost.
        let going = BTreeSet::from_iter(&spent);
        let lasting = BTreeSet::from_iter(
            markers.iter().filter(|it| !going.contains(it)).filter_map(|it| keys::marked_segment(it)),
        );
        segments.retain(|it| !lasting.contains(it));
        // The coordinator's other chores leave a dropped lender's folder alone.
        if is_over && catalog.is_database_dropped(id) && catalog.borrowers_of(id).next().is_some() {
            segments.extend(keeper.files().of_database(id).await?.into_iter().filter(|key| !is_lent(key)));
        }
        // A marker is the only lasting record that its segment is to go.
        if !tiers.try_to_delete(&segments).await? {
            let left = BTreeSet::from_iter(&segments);
            spent.retain(|key| keys::marked_segment(key).is_none_or(|it| !left.contains(&it)));
        }
        tiers.delete_all(&spent).await?;
        if is_partial { Ok(()) } else { self.forget_finals(keeper, id, oldest_reel).await }
    }

    /// A final deletion is off the record once the horizon's catalog has retired it, and no reel is from before it. So is
    /// a shorter period. Those that were recorded late count from then, since their reels may be yet to come.
    async fn forget_finals(
        &self,
        keeper: &Keeper,
        id: DatabaseId,
        oldest_reel: Sequence,
    ) -> Result<(), Error> {
        let Some((now, floors)) = self.catalog.database(id).zip(self.floors.as_ref()) else { return Ok(()) };
        let Some(then) = floors.database(id) else { return Ok(()) };
        // An undelete that is older than the horizon would bring their rows back.
        let is_undeleting = now.grafts().any(|it| !self.catalog.keeps(it.below));
        if now.late_erasure() >= Some(floors.sequence()) || is_undeleting {
            return Ok(());
        }
        let oldest = floors.sequence().min(oldest_reel);
        let old = now.finals().take_while(|it| it.delete.sequence < oldest);
        let is_retired =
            |table, entry| then.rules(table).deletes.first().is_none_or(|first| first.sequence > entry);
        let retired = old.filter(|it| is_retired(it.table, it.delete.sequence));
        let echoes = now.echoes().take_while(|it| it.delete.sequence < oldest);
        let echoes = echoes.filter(|it| it.tables.iter().all(|&table| is_retired(table, it.delete.sequence)));
        // A settlement goes by its expiries.
        let settled = now.settlements().last().map(|it| it.entry).filter(|&it| it >= oldest);
        let expiries = now
            .final_expiries()
            .filter(|it| it.sequence < oldest && settled < Some(it.sequence))
            .map(|it| it.forget(id));
        let expiries =
            expiries.chain(now.settlements().filter(|it| it.entry < oldest).map(|it| it.forget(id)));
        let veils = now.veils().filter(|it| it.sequence < oldest).map(|it| it.lift(id));
        let fringes = now.fringes().filter(|it| it.delete.sequence < oldest).map(|it| it.forget_fringe(id));
        let seams = Some(self.catalog.spent_seams(id, floors)).filter(|it| !it.is_empty());
        let intents: Vec<Intent> = retired
            .map(|it| it.forget(id))
            .chain(echoes.map(|it| it.forget(id)))
            .chain(expiries)
            .chain(veils)
            .chain(fringes)
            .map(Intent::from)
            .chain(seams.map(Intent::from))
            .collect();
        if !intents.is_empty() {
            keeper.log.commit_all(intents).await?;
        }
        Ok(())
    }
}
