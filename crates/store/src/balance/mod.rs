//! Keeps replicas in different zones, off processes that are leaving or dead, and disks evenly full. The process that leads
//! the root group does this, one step at a time. Two that both think they lead can only waste each other's work.

mod attest;
mod compare;
pub mod fences;
mod merge;
mod plan;
mod remap;
mod revived;
mod seats;
pub mod sizes;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use windlass_blob::s3::directory;

use self::plan::{Disk, Holding, Survey};
use self::sizes::Sizes;
use crate::beat::next_beat;
use crate::command::{Command, Operation, Query, Refusal};
use crate::group::storage::blocking;
use crate::layout::{GroupId, Slot};
use crate::peer::message::{Ask, Reply};
use crate::router::Router;
use crate::state::State;
use crate::state::routes::{Map, Part};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Sizes are counted this often, or so that counting takes one part in `REST_PER_COUNT` of the time.
const COUNT_EVERY: Duration = Duration::from_secs(3);
const REST_PER_COUNT: u32 = 50;

/// A directory leaves the map when it has been empty for this long, with at most this many others at a look.
const EMPTY_FOR: Duration = Duration::from_secs(20);
const REMOVALS_PER_LOOK: usize = 64;

/// Slices whose move failed, as when one of their objects is damaged, are left alone for this long.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(15);

/// A move costs a dozen log entries whatever it carries. Hundreds of small directories would otherwise be moved at
/// once to even out a few megabytes, beside the clients' writes.
const SMALL_MOVE_BYTES: u64 = 2 << 20;
const REST_AFTER_SMALL_MOVE: Duration = Duration::from_secs(1);

struct Balancer {
    router: Arc<Router>,
    replace_after: Duration,
    /// Since when this process has not reached each of those that are down.
    down_since: BTreeMap<Slot, Instant>,
    /// The same for those that are up, but leave leading to the others.
    draining_since: BTreeMap<Slot, Instant>,
    count_at: Instant,
    reseat_at: Instant,
    merge_at: Instant,
    compare_at: Instant,
    /// For each group, the root group's era and its own when the two were last found to agree.
    compared: BTreeMap<GroupId, (u64, u64)>,
    is_evening: bool,
    empty_since: BTreeMap<String, Instant>,
    failed: Vec<(Instant, Part)>,
}

pub async fn run(router: Arc<Router>, replace_after: Duration) -> anyhow::Result<()> {
    let mut balancer = Balancer {
        router,
        replace_after,
        down_since: BTreeMap::new(),
        draining_since: BTreeMap::new(),
        count_at: Instant::now(),
        reseat_at: Instant::now(),
        merge_at: Instant::now(),
        compare_at: Instant::now(),
        compared: BTreeMap::new(),
        is_evening: false,
        empty_since: BTreeMap::new(),
        failed: Vec::new(),
    };
    loop {
        match balancer.step().await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(refusal) => tracing::debug!("balancing must wait: {refusal}"),
        }
        next_beat(LOOK_EVERY).await;
    }
}

impl Balancer {
    /// Returns whether there may be more to do at once.
    async fn step(&mut self) -> Result<bool, Refusal> {
        self.note_who_is_down();
        let router = self.router.clone();
        let root = router.groups.get(GroupId::ROOT).filter(|root| root.leads() && router.peers.level() > 1);
        let Some(root) = root.filter(|_| !router.peers.is_stopping()) else { return Ok(false) };
        let State { map, level, seating, .. } = root.storage.applied.lock().state.clone();
        if level < router.peers.level() {
            // The store was founded at this level. With that in the log, it outlives the loss of every roster.
            let raise = Operation::Write(Command::raise(router.peers.level()).into());
            return router.execute(GroupId::ROOT, raise).await.map(|_| true);
        }
        let founding = router.peers.roster().seating;
        if seating.version < founding.version {
            // The same goes for the seats that it was founded with.
            let seat = Operation::Write(Command::Seat(founding).into());
            return router.execute(GroupId::ROOT, seat).await.map(|_| true);
        }
        if self.reseat().await? {
            return Ok(true);
        }
        if root.doubts_map() {
            return self.remap(&root).await;
        }
        if let Some(moving) = &map.moving {
            return transfer::conclude(&router, moving.id, false).await.map(|_| true);
        }
        if !self.compare_groups(&root).await {
            return Ok(false);
        }
        let began = Instant::now();
        if began < self.count_at {
            return Ok(false);
        }
        let survey = self.survey(map).await;
        self.failed.retain(|(at, _)| at.elapsed() < REST_AFTER_FAILURE);
        let resting: Vec<Part> = self.failed.iter().map(|(_, part)| part.clone()).collect();
        // A backup keeps deleted space in use, so a move would only add to it.
        let (was_evening, may_even) = (self.is_evening, !router.peers.keep_deleted());
        let (rescue, evening, survey) = blocking(move || {
            let is_due = may_even && (was_evening || survey.is_uneven());
            (survey.rescue(&resting), is_due.then(|| survey.evening(&resting)).flatten(), survey)
        })
        .await;
        self.count_at = began + COUNT_EVERY.max(REST_PER_COUNT * began.elapsed());
        self.is_evening = evening.is_some();
        let is_small = evening.as_ref().is_some_and(|(part, _)| survey.bytes_in(part) < SMALL_MOVE_BYTES);
        let rest = if is_small && rescue.is_none() { REST_AFTER_SMALL_MOVE } else { Duration::ZERO };
        let Some((part, to)) = rescue.or(evening) else {
            return self.remove_empty(&survey).await.map(|()| false);
        };
        self.count_at = Instant::now() + rest;
        if !transfer::run(&router, part.clone(), Some(to)).await? {
            self.failed.push((Instant::now(), part));
        }
        Ok(true)
    }

    /// The groups whose replicas have all caught up and are staying, and their disks.
    async fn survey(&self, map: Map) -> Survey {
        let (peers, roster) = (&self.router.peers, self.router.peers.roster());
        let disk = |slot| {
            let profile = peers
                .profile(slot)
                .filter(|_| peers.is_up(slot) && !roster.seating.leaving.contains(&slot))?;
            Some((slot, Disk { free: profile.free, min_free: profile.min_free }))
        };
        let disks: BTreeMap<Slot, Disk> = roster.layout.slots().filter_map(disk).collect();
        let unsettled = peers.groups_to_set_apart();
        let holding = |group| {
            let (replicas, is_changing) =
                (roster.replicas(group), roster.seating.former_holder(group).is_some());
            let is_open = !is_changing
                && replicas.iter().all(|slot| peers.can_hold(*slot) && disks.contains_key(slot))
                && replicas.iter().any(|slot| peers.is_ready(*slot))
                && !unsettled.contains(&group);
            async move { Some((group, Holding { sizes: self.sizes(group).await?, replicas, is_open })) }
        };
        let groups = join_all(roster.layout.groups().map(holding)).await.into_iter().flatten().collect();
        Survey { map, disks, groups }
    }

    async fn sizes(&self, group: GroupId) -> Option<Sizes> {
        // A follower may not have heard of the last move yet. Where this process has no seat, only a request finds the leader.
        self.router.peers.has_majority(group).then_some(())?;
        self.router.execute(group, Operation::Read(Query::Position)).await.ok()?;
        let reply = self.router.ask(self.router.leader(group)?, group, Ask::Sizes).await?;
        if let Reply::Sizes(sizes) = reply { Some(sizes) } else { None }
    }

    async fn remove_empty(&mut self, survey: &Survey) -> Result<(), Refusal> {
        let used: BTreeSet<&str> =
            survey.groups.values().flat_map(|group| group.sizes.keys()).map(|it| directory(it)).collect();
        let is_counted = |name: &&String| {
            let route = survey.map.route(name, 0);
            route.is_some_and(|it| it.groups.iter().all(|group| survey.groups.contains_key(group)))
        };
        let empty = survey.map.directories().filter(|it| !used.contains(it.as_str())).filter(is_counted);
        let since = |name: &String| self.empty_since.get(name).copied().unwrap_or_else(Instant::now);
        self.empty_since = empty.map(|name| (name.clone(), since(name))).collect();
        let due =
            self.empty_since.extract_if(.., |_, since| since.elapsed() >= EMPTY_FOR).take(REMOVALS_PER_LOOK);
        for (directory, _) in due.collect::<Vec<_>>() {
            transfer::run(&self.router, Part { directory, slices: u128::MAX }, None).await?;
        }
        Ok(())
    }
}
