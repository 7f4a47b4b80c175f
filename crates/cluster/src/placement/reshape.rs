//! Splitting the shards that are too heavy to balance, merging those that have cooled, and cutting a database anew.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{HashMap, Incarnation, ShardId};
use windlass_catalog::{Change, Database, Group, Manifested, Order, OrderId, Position, Shard};
use windlass_shard::{POINTS_PER_SCAN, SPLIT_BYTES, SPLIT_SERIES, Samples};

use super::Planner;
use crate::loads::Load;

/// The most pieces of one split. Each costs a claim, and a place in every query of its table.
const MAX_PIECES: usize = 64;
/// Splits stop when a database has this many shards for each member, until some have merged.
const MAX_SHARDS_PER_MEMBER: usize = 16;
/// The most merges at once. Each costs its parents a flush.
const MAX_MERGES: usize = 8;
/// A shard's history is scanned by its owner and listed in one manifest, so large shards stay apart.
const MAX_MERGED_BYTES: u64 = 8 << 30;

/// A mix of samples has about this many.
const MIXED_SAMPLES: f64 = 2048.0;

/// How much a shard has of one thing that a split would divide.
struct Burden {
    amount: u64,
    limit: u64,
    samples: Samples,
}

/// Samples in which each list has the share that comes with it.
fn mix(lists: &[(u64, Vec<Position>)]) -> Samples {
    let total = lists.iter().filter(|it| !it.1.is_empty()).map(|it| it.0).sum::<u64>().max(1) as f64;
    let count = MIXED_SAMPLES.min(lists.iter().map(|it| it.1.len() as f64).sum());
    let draws = lists.iter().flat_map(|(weight, list)| {
        let draws = (count * *weight as f64 / total) as usize;
        (0..draws).filter_map(move |draw| list.get(draw * list.len() / draws))
    });
    Samples::new(draws.copied().collect())
}

/// The work of a shard's scans that would each still be one after a split, and where they go.
fn narrow_scans(shard: &Shard, load: &Load) -> (u64, Vec<Position>) {
    let scans = load.profile.as_ref().map_or(&[][..], |it| &it.traffic.scans);
    let whole = |table| {
        let is_uncut = shard.order.group_of(table).is_none() && shard.places(table)?.is_all();
        is_uncut.then(|| shard.order.at(table, 0))
    };
    let narrow: Vec<_> =
        scans.iter().filter_map(|it| it.position(&shard.order).or_else(|| whole(it.table))).collect();
    (load.scans_per_second * POINTS_PER_SCAN * narrow.len() as u64 / scans.len().max(1) as u64, narrow)
}

impl Planner<'_> {
    /// The series and the stored bytes above which a shard is split.
    fn size_limits(&self) -> [u64; 2] {
        let limit = |floor: u64, total: u64| floor.max(total / self.members.len().max(1) as u64 * 2 / 3);
        [
            limit(SPLIT_SERIES, self.loads.total(Load::series)),
            limit(SPLIT_BYTES, self.loads.total(|it| it.stored_bytes)),
        ]
    }

    /// Of a shard's work, series and bytes, the one that is furthest over its limit, if any is over.
    fn burden(&self, shard: &Shard, [most_work, most_series, most_bytes]: [u64; 3]) -> Option<Burden> {
        let load = self.loads.of(shard)?;
        let scans = narrow_scans(shard, load);
        let work = load.points_per_second + scans.0;
        // Writes come without samples once they have stopped.
        let work = if load.samples.positions().is_empty() { scans.0 } else { work };
        let all = [
            (work, most_work, true),
            (load.series(), most_series, false),
            (load.stored_bytes, most_bytes, false),
        ];
        let over = all
            .into_iter()
            .filter(|&(amount, limit, is_work)| amount > limit && (is_work || load.profile.is_some()));
        let (amount, limit, is_work) = over.max_by_key(|it| it.0.saturating_mul(100) / it.1)?;
        let samples = match is_work {
            true if scans.0 == 0 => load.samples.clone(),
            true => mix(&[(load.points_per_second, load.samples.positions().to_vec()), scans]),
            false => Samples::new(load.profile.as_ref()?.stored.clone()),
        };
        Some(Burden { amount, limit, samples })
    }

    /// The load above which a shard is split: `floor`, or most of one member's share if that is more.
    fn split_limit(&self, floor: u64) -> u64 {
        let scans = self.catalog.shards().filter_map(|it| Some(narrow_scans(it, self.loads.of(it)?).0));
        let work = self.loads.total_points_per_second() + scans.sum::<u64>();
        floor.max(work / self.members.len().max(1) as u64 * 2 / 3).max(1)
    }

    /// Splits each shard that is over a limit into pieces of at most three quarters of it, all at once.
    pub fn splits(mut self, floor: u64) -> Vec<Change> {
        let (catalog, manifested, [series, bytes]) =
            (self.catalog, self.catalog.manifested(), self.size_limits());
        let limits = [self.split_limit(floor), series, bytes];
        let divisible =
            catalog.shards().filter(|shard| self.members.len() > 1 && self.has_active_owner(shard));
        let mut hot: Vec<_> =
            divisible.filter_map(|shard| Some((shard, self.burden(shard, limits)?))).collect();
        hot.sort_by_key(|(shard, _)| Reverse(self.loads.of(shard).map(|load| load.points_per_second)));
        let (mut counts, mut plans) = (HashMap::default(), Vec::new());
        for (shard, burden) in hot {
            let count = counts
                .entry(shard.database)
                .or_insert_with(|| catalog.database(shard.database).map_or(0, |it| it.shards().len()));
            let room =
                (MAX_SHARDS_PER_MEMBER * self.members.len() + 1).saturating_sub(*count).min(MAX_PIECES);
            let needed = (burden.amount * 4).div_ceil(burden.limit * 3) as usize;
            // With a few more pieces than members, some members would carry twice as much as the rest.
            let members = self.members.len();
            let pieces = if needed > members { needed.next_multiple_of(members) } else { needed }.min(room);
            let mut cuts = burden.samples.cuts(pieces);
            cuts.retain(|&(at, _)| shard.range.split(at).is_some());
            if !cuts.is_empty() {
                *count += cuts.len();
                self.unload(shard);
                plans.push((shard, cuts));
            }
        }
        let split = |(shard, cuts): (&Arc<Shard>, Vec<_>)| {
            let children = self.place_pieces(shard, &cuts)?;
            Some(self.reshard(std::slice::from_ref(shard), children, &manifested))
        };
        plans.into_iter().filter_map(split).collect()
    }

    /// The first piece stays with the shard's owner, whose cache is warm.
    fn place_pieces(
        &mut self,
        shard: &Shard,
        cuts: &[(Position, f64)],
    ) -> Option<Vec<(Position, Incarnation)>> {
        let starts = [(shard.range.start, 0.0)].into_iter().chain(cuts.iter().copied());
        let ends = cuts.iter().map(|cut| cut.1).chain([1.0]);
        let place = |((start, below), end): ((_, f64), f64)| {
            let weight = (self.loads.weight(shard) as f64 * (end - below)) as u64;
            let owner = if start == shard.range.start { shard.owner } else { self.best_for(weight) }?;
            self.load(owner, weight);
            Some((start, owner))
        };
        starts.zip(ends).map(place).collect()
    }

    /// Merges adjoining shards that together have stayed under half of the limit for a while.
    pub fn merges(self, floor: u64) -> Vec<Change> {
        // Their rewrite for a lowering would then be one node's work.
        if self.catalog.descent().is_some() {
            return Vec::new();
        }
        let (catalog, manifested) = (self.catalog, self.catalog.manifested());
        let most_work = self.split_limit(floor) / 2;
        let size = |shard: &Shard| {
            let load = self.loads.of(shard).filter(|load| load.inherits_from.is_some())?;
            let is_ready = manifested.contains(shard.id) && self.has_active_owner(shard);
            Some((self.loads.recent_peak(shard)?, load.stored_bytes, load.series())).filter(|_| is_ready)
        };
        let (mut merges, has_homes) = (Vec::new(), catalog.home_plan().is_some());
        for database in catalog.databases() {
            let mut rest = database.shards();
            while rest.len() > 1 && merges.len() < MAX_MERGES {
                let (mut work, mut bytes, mut series) = (0, 0, 0);
                let fits = |shard: &&Arc<Shard>| {
                    size(shard).is_some_and(|size| {
                        (work, bytes, series) = (work + size.0, bytes + size.1, series + size.2);
                        work <= most_work
                            && bytes <= MAX_MERGED_BYTES
                            && series <= SPLIT_SERIES / 2
                            && (has_homes || catalog.route(shard) == catalog.route(&rest[0]))
                    })
                };
                let parents;
                (parents, rest) = rest.split_at(rest.iter().take(MAX_PIECES).take_while(fits).count().max(1));
                let largest = parents.iter().max_by_key(|shard| size(shard).map(|size| size.1));
                if let Some(owner) = largest.and_then(|shard| shard.owner).filter(|_| parents.len() > 1) {
                    if parents.iter().all(|it| catalog.route(it) == catalog.route(&parents[0])) {
                        merges.push(self.reshard(
                            parents,
                            vec![(parents[0].range.start, owner)],
                            &manifested,
                        ));
                        continue;
                    }
                    // At one home their routes become alike, once the streams that they left are trimmed.
                    let home = catalog.member(owner).map(|member| &member.name);
                    merges.extend(parents.iter().filter(|it| it.owner != Some(owner)).map(|it| {
                        Change::Assign { shard: it.id, expected: it.epoch, owner, home: home.cloned() }
                    }));
                }
            }
        }
        merges
    }

    /// Cuts a database in the order of `groups`, into as many shards as it has, for the same owners.
    pub fn repartition(self, database: &Database, groups: Vec<Group>) -> Option<Change> {
        let (shards, manifested) = (database.shards(), self.catalog.manifested());
        // A lost object would stop all the new shards, where it now stops one.
        let is_ready = |it: &Arc<Shard>| {
            let is_sound = self.loads.of(it).is_some_and(|load| load.inherits_from.is_some());
            is_sound && manifested.contains(it.id) && self.has_active_owner(it)
        };
        let order =
            Order::new(OrderId::TRIAL, groups.clone()).ok().filter(|_| shards.iter().all(is_ready))?;
        let positions = |load: &Load| {
            let rows = load.profile.iter().flat_map(|it| &it.traffic.rows);
            (load.points_per_second.max(1), rows.map(|row| row.position(&order)).collect())
        };
        let samples = mix(&Vec::from_iter(shards.iter().filter_map(|it| self.loads.of(it)).map(positions)));
        let mut starts = BTreeSet::from_iter(samples.cuts(shards.len()).into_iter().map(|cut| cut.0));
        // An idle database has few samples. One owner would get all its history, which an older release never splits.
        if groups.is_empty() && starts.len() + 1 < shards.len() {
            starts = shards.iter().map(|shard| shard.order.by_hash(shard.range.start)).collect();
        }
        starts.insert(Position::first(order.id()));
        let children = starts.into_iter().zip(shards.iter().filter_map(|it| it.owner)).collect();
        let parents = shards.iter().map(|it| (it.id, it.epoch)).collect();
        Some(Change::Repartition {
            parents,
            forgotten: self.forgotten(shards, &manifested),
            groups,
            children,
        })
    }

    fn reshard(
        &self,
        parents: &[Arc<Shard>],
        children: Vec<(Position, Incarnation)>,
        manifested: &Manifested,
    ) -> Change {
        let forgotten = self.forgotten(parents, manifested);
        Change::Reshard { parents: parents.iter().map(|it| (it.id, it.epoch)).collect(), forgotten, children }
    }

    /// The ancestors that no parent needs any more. They are dropped, so that the list does not grow with each split and merge.
    fn forgotten(&self, parents: &[Arc<Shard>], manifested: &Manifested) -> Vec<ShardId> {
        let may_need = |parent: &Shard, id: &ShardId| {
            let needed = self.loads.of(parent).and_then(|load| load.inherits_from.as_ref());
            needed.filter(|_| manifested.contains(parent.id)).is_none_or(|needed| needed.contains(id))
        };
        let mut forgotten: Vec<_> = parents.iter().flat_map(|parent| &parent.ancestors).copied().collect();
        forgotten.sort_unstable();
        forgotten.dedup();
        forgotten.retain(|id| !parents.iter().any(|parent| may_need(parent, id)));
        forgotten
    }
}
