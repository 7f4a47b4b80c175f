//! Keeping each shard's writes in the stream of its home.
//!
//! The steward decides only who owns what. A writer that carries a shard of another home hands it to that home's stream.
//! A shard may only go to a newer stream, so a home whose stream is older gets a fresh one, into which it then folds its
//! own. `models/moves.pml` shows why.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use windlass_base::{DatabaseId, HashSet, Incarnation, ShardId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Destination, Handoff, Homes, Shard, ShardRange};

use super::{Retirement, Writer};
use crate::link::ask;
use crate::message::{Ask, Reply};
use crate::trial::TRIAL_PATIENCE;

/// Shards move in waves, and each hand-over holds this stream's writes up for a put and a commit. So it waits for more.
const GATHER_MOVES: Duration = Duration::from_millis(700);
/// A few strays cost only their owners' fetches, and wait about this long. A generation must last some seconds to trim at all.
const FEW_STRAYS_STAY: Duration = Duration::from_secs(7);
const MANY_ONE_IN: usize = 3;
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A writer that was sealed may still own its shards, and is not offered their writes again for about this long.
const AFTER_SEAL: Duration = Duration::from_secs(4);

/// A stream's shards that belong in another, by that one's writer.
type Strays = BTreeMap<Incarnation, Vec<ShardId>>;

impl Writer {
    /// Returns when this generation should end.
    pub(super) async fn follow_owners(&self) -> Retirement {
        let (mut topology, mut strayed) = (self.node.log.subscribe_topology(), None);
        let [least_wait, wait_of_sealed, most_wait] =
            [GATHER_MOVES, AFTER_SEAL, FEW_STRAYS_STAY].map(|it| self.env.jitter(it));
        let mut strays = None;
        loop {
            let catalog = self.node.log.current();
            if heir(&catalog, self.node.me).is_some() {
                return Retirement { leaves: true, handoffs: Vec::new() };
            }
            let known = strays.get_or_insert_with(|| {
                self.carrying_streams.store(catalog.carrying_streams().count(), Relaxed);
                catalog.homes().map(|homes| self.strays(&catalog, &homes)).unwrap_or_default()
            });
            let (loads, waiting) = {
                let index = &mut self.feed.lock().index;
                (index.take_loads(), index.waiting_bytes())
            };
            self.node.note_backlog(self.stream.id, waiting);
            strayed = (!known.is_empty()).then(|| strayed.unwrap_or_else(Instant::now));
            let least_wait =
                if known.keys().any(|&it| self.may_have_sealed(it)) { wait_of_sealed } else { least_wait };
            let is_due = |since: &mut Instant| {
                since.elapsed() >= least_wait
                    && (since.elapsed() >= most_wait || self.are_many(&catalog, known, &loads))
            };
            let is_due = strayed.take_if(is_due).is_some();
            drop(catalog);
            if is_due {
                let offers = known.iter().map(|(&logger, shards)| self.offer_shards(logger, shards.clone()));
                let handoffs: Vec<_> =
                    join_all(offers.collect::<Vec<_>>()).await.into_iter().flatten().collect();
                if !handoffs.is_empty() {
                    return Retirement { leaves: false, handoffs };
                }
            }
            tokio::select! {
                biased;
                Ok(()) = topology.changed() => strays = None,
                () = self.env.doze(if strayed.is_some() { LOOK_EVERY / 2 } else { LOOK_EVERY }) => {}
            }
        }
    }

    /// Whether this generation may have begun by sealing that member's.
    fn may_have_sealed(&self, member: Incarnation) -> bool {
        let before = self.stream.generations.iter().find(|it| it.number + 1 == self.generation.number);
        self.generation.follows_seal && before.is_none_or(|it| it.writer == member)
    }

    /// Whether strays are a good part of this stream, by their number or by its latest bytes.
    fn are_many(&self, catalog: &Catalog, strays: &Strays, loads: &[(DatabaseId, ShardRange, u64)]) -> bool {
        let strays: HashSet<_> = strays.values().flatten().collect();
        let is_stray = |&&(database, range, _): &&(_, _, u64)| {
            catalog
                .database(database)
                .is_some_and(|it| it.shards_in(range).iter().any(|it| strays.contains(&it.id)))
        };
        let bytes = loads.iter().filter(is_stray).map(|it| it.2).sum::<u64>();
        strays.len() * MANY_ONE_IN >= catalog.shards_on(self.stream.id).count()
            || bytes * MANY_ONE_IN as u64 > loads.iter().map(|it| it.2).sum()
    }

    fn strays(&self, catalog: &Catalog, homes: &Homes) -> Strays {
        let (me, mut strays) = (self.node.me, Strays::new());
        let has_newer = catalog.carrying_streams().any(|it| it.writer() == me && it.id > self.stream.id);
        // Where every home logs, so does a further stand-in, which is there to share the parsing.
        let plan =
            catalog.home_plan().filter(|plan| plan.loggers as usize == plan.names.len()).unwrap_or_default();
        let stands_in = |shard: &Shard, owner| {
            plan.names.contains(&shard.home)
                && catalog
                    .member(owner)
                    .is_some_and(|it| catalog.takes_work(it) && !catalog.is_unfit_writer(owner))
        };
        for shard in catalog.shards_on(self.stream.id) {
            if let Some(owner) = shard.owner
                && let Some(logger) =
                    homes.logger_for(owner).or_else(|| stands_in(shard, owner).then_some(owner))
                && (logger != me || has_newer)
            {
                strays.entry(logger).or_default().push(shard.id);
            }
        }
        strays
    }

    /// `None` if writes would only wait there.
    async fn offer_shards(&self, logger: Incarnation, shards: Vec<ShardId>) -> Option<Handoff> {
        let (what, patience) = match self.generation.follows_seal && logger != self.node.me {
            true => (Ask::TryStore, TRIAL_PATIENCE + LOOK_EVERY),
            false => (Ask::Ping, TRIAL_PATIENCE),
        };
        let (catalog, needs_store) = (self.node.log.current(), what == Ask::TryStore);
        let reply =
            timeout(patience, self.node.send_to(&catalog, logger, ask(&catalog, &self.stream, what, 0)));
        let reply = reply.await.ok()?.ok()?;
        let is_fit = !needs_store || matches!(Reply::decode(&reply), Ok(Reply::Alive { .. }));
        is_fit.then_some(Handoff { shards, to: Destination::New(logger) })
    }
}

/// Who goes on with the streams of a writer that is about to stop, until their shards have new owners.
pub(super) fn heir(catalog: &Catalog, writer: Incarnation) -> Option<Incarnation> {
    if catalog.member(writer).is_some_and(|it| catalog.takes_work(it)) {
        return None;
    }
    let Some(Homes { members, loggers, .. }) = catalog.homes() else {
        // A cluster that has just been founded or migrated has none yet.
        return catalog
            .possible_writers()
            .first()
            .filter(|it| catalog.takes_work(it))
            .map(|it| it.incarnation);
    };
    let writers: Vec<_> = catalog.carrying_streams().map(|it| it.writer()).collect();
    members
        .into_iter()
        .min_by_key(|it| (!loggers.contains(it), writers.iter().filter(|&of| of == it).count()))
}
