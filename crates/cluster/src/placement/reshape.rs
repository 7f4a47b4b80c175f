//! Splitting the shards that are too heavy for one owner, merging those that have cooled, and cutting a database anew.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{DatabaseId, HashMap, Incarnation, ShardId, TableId};
use windlass_catalog::{Change, Database, Group, Manifested, Order, OrderId, Position, Shard};
use windlass_shard::{POINTS_PER_SCAN, SPLIT_BYTES, SPLIT_SERIES, Samples};

use super::{MAX_EXCESS, Planner, Policy, Step, Urgency};
use crate::loads::Load;
use crate::tags::{Schemas, Usage};

/// The most pieces of one split. Each costs a claim, and a place in every query of its table.
const MAX_PIECES: usize = 64;
/// Splits stop when a database has this many shards for each member, until some have merged.
const MAX_SHARDS_PER_MEMBER: usize = 16;
/// The most merges at once. Each costs its parents a flush.
const MAX_MERGES: usize = 8;
/// A shard's history is scanned by its owner and listed in one manifest, so large shards stay apart.
const MAX_MERGED_BYTES: u64 = 8 << 30;

/// A database is given its first tag unasked only while it has stored less than this, all of which is then in the wrong order.
const NEW_BYTES: u64 = 256 << 20;

/// A mix of samples has about this many.
const MIXED_SAMPLES: f64 = 2048.0;

/// How much a shard has of one thing that a split would divide.
struct Burden {
    amount: u64,
    limit: u64,
    samples: Samples,
    urgency: Urgency,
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

impl<'a> Planner<'a> {
    /// The series and the stored bytes above which a shard is split.
    fn size_limits(&self) -> [u64; 2] {
        let limit = |floor: u64, total: u64| floor.max(total / self.members.len().max(1) as u64 * 2 / 3);
        [
            limit(SPLIT_SERIES, self.loads.total(Load::series)),
            limit(SPLIT_BYTES, self.loads.total(|it| it.stored_bytes)),
        ]
    }

    /// A shard's work or its new series if those are over their limit, or else whichever of its series and bytes is further over.
    fn burden(
        &self,
        shard: &Shard,
        policy: Policy,
        [most_work, most_series, most_bytes]: [u64; 3],
        is_steady: bool,
    ) -> Option<Burden> {
        let load = self.loads.of(shard)?;
        let scans = narrow_scans(shard, load);
        let work = load.points_per_second + scans.0;
        // Writes come without samples once they have stopped.
        let work = if load.samples.positions().is_empty() { scans.0 } else { work };
        let owner = shard.owner?;
        // A new piece catches up as fast as it can, which says nothing of its load.
        let is_telling = shard.ancestors.is_empty() || self.loads.is_settled(shard);
        let new_series =
            if is_telling && policy.config.split_above.is_none() { load.series_per_second } else { 0 };
        let may_tidy = load.profile.is_some() && self.is_at_ease(owner);
        let size = |amount, limit| {
            (if may_tidy { amount } else { 0 }, limit, if is_steady { 1 } else { MAX_EXCESS }, false)
        };
        // The gauge lags a step by seconds, in which a first split would only get dearer. Later ones often follow a backlog.
        let allowance = if shard.range.is_whole() { 1 } else { self.allowance(owner, policy) };
        let is_vain = self.loads.was_split_in_vain(self.catalog.database(shard.database)?);
        let all = [
            (if is_vain { work } else { self.cost(shard, work, policy) }, most_work, allowance, true),
            (new_series, policy.series_limit(), 1, true),
            size(load.series(), most_series),
            size(load.stored_bytes, most_bytes),
        ];
        let over = all.into_iter().filter(|&(amount, limit, times, _)| amount > limit.saturating_mul(times));
        let (amount, limit, _, is_work) = over.max_by_key(|it| (it.3, it.0.saturating_mul(100) / it.1))?;
        let samples = match is_work {
            true if scans.0 == 0 => load.samples.clone(),
            true => mix(&[(load.points_per_second, load.samples.positions().to_vec()), scans]),
            false => Samples::new(load.profile.as_ref()?.stored.clone()),
        };
        Some(Burden {
            amount,
            limit,
            samples,
            urgency: if is_work { Urgency::Relief } else { Urgency::Tidying },
        })
    }

    /// What some of a shard's work counts for against [`Policy::floor`].
    fn cost(&self, shard: &Shard, work: u64, policy: Policy) -> u64 {
        let dearness = self.loads.dearness(shard);
        if policy.config.split_above.is_some() || dearness == 1.0 {
            return work;
        }
        // An owner may be full of work that no move changes. So its shards are cut no finer than is needed to use every home.
        let all = self.catalog.database(shard.database).map_or(&[][..], |it| it.shards());
        let whole = all.iter().filter_map(|it| self.loads.of(it)).map(Load::work).sum::<u64>().max(1);
        let most = (policy.limit() * self.members.len() as u64) as f64 / whole as f64;
        (work as f64 * dearness.min(most).max(1.0)) as u64
    }

    /// The load above which a shard is split: the floor, or most of one member's share if that is more.
    fn split_limit(&self, policy: Policy) -> u64 {
        let scans = self.catalog.shards().filter_map(|it| Some(narrow_scans(it, self.loads.of(it)?).0));
        let work = self.loads.total(|it| it.points_per_second) + scans.sum::<u64>();
        policy.floor().max(work / self.members.len().max(1) as u64 * 2 / 3).max(1)
    }

    /// The only shard of each database that is new and busy, and has yet to be given an order.
    fn newcomers(&self, policy: Policy) -> impl Iterator<Item = (&'a Arc<Shard>, &'a Load)> {
        let (catalog, loads) = (self.catalog, self.loads);
        let is_free = |it: &&Arc<Database>| it.order().id() == OrderId::HASH && it.wanted_tag().is_none();
        catalog.databases().filter(is_free).filter_map(move |database| {
            let [shard] = database.shards() else { return None };
            let load =
                loads.of(shard).filter(|it| it.stored_bytes < NEW_BYTES && it.work() >= policy.busy())?;
            (self.members.len() > 1 && self.has_active_owner(shard)).then_some((shard, load))
        })
    }

    /// The tables that are due their first tag.
    pub fn untagged(&self, policy: Policy) -> Vec<(DatabaseId, TableId)> {
        let tables = |(shard, load): (&Arc<Shard>, &Load)| {
            let (database, tags) = (shard.database, Usage::of_shard(load).first_tags(policy.busy()));
            tags.into_iter().map(move |(table, _)| (database, table))
        };
        self.newcomers(policy).flat_map(tables).collect()
    }

    /// Splits each shard that is over a limit into pieces of at most three quarters of it, all at once. A new and busy database
    /// is put in the order of its tags meanwhile, split or not.
    pub(super) fn cuts(mut self, policy: Policy, schemas: &Schemas) -> Option<Step> {
        let (catalog, manifested, [series, bytes]) =
            (self.catalog, self.catalog.manifested(), self.size_limits());
        let limits = [self.split_limit(policy), series, bytes];
        let is_steady = self.loads.is_steady(policy.busy());
        let (mut orders, mut waiting) = (HashMap::default(), Vec::new());
        for (shard, load) in self.newcomers(policy) {
            let groups = Usage::of_shard(load).first_groups(policy.busy(), schemas);
            match Order::new(OrderId::TRIAL, groups).ok().filter(|it| !it.groups().is_empty()) {
                Some(order) if self.may_be_reordered(shard, &manifested) => {
                    _ = orders.insert(shard.id, order)
                }
                // The catalog hears of a new shard's manifest within a second or so.
                Some(_) if !self.loads.is_settled(shard) => waiting.push(shard.id),
                _ => {}
            }
        }
        let is_divisible = |shard: &&Arc<Shard>| {
            self.members.len() > 1 && self.has_active_owner(shard) && !waiting.contains(&shard.id)
        };
        let mut due: Vec<_> = (catalog.shards().filter(is_divisible))
            .map(|shard| (shard, self.burden(shard, policy, limits, is_steady), orders.remove(&shard.id)))
            .filter(|(_, burden, order)| burden.is_some() || order.is_some())
            .collect();
        let is_urgent = |it: &Option<Burden>| it.as_ref().is_none_or(|it| it.urgency == Urgency::Relief);
        due.sort_by_key(|it| {
            Reverse((is_urgent(&it.1), self.loads.of(it.0).map(|load| load.points_per_second)))
        });
        let (mut counts, mut plans, mut urgency) = (HashMap::default(), Vec::new(), Urgency::Tidying);
        for (shard, burden, order) in due {
            if urgency == Urgency::Relief && !is_urgent(&burden) && order.is_none() {
                continue;
            }
            let count = counts
                .entry(shard.database)
                .or_insert_with(|| catalog.database(shard.database).map_or(0, |it| it.shards().len()));
            let room =
                (MAX_SHARDS_PER_MEMBER * self.members.len() + 1).saturating_sub(*count).min(MAX_PIECES);
            let pieces = burden.as_ref().map_or(1, |it| self.pieces(it).min(room));
            let cuts = match (&order, &burden) {
                (Some(order), _) => self.samples_in(order, std::slice::from_ref(shard)).cuts(pieces),
                (None, burden) => {
                    let cuts = burden.iter().flat_map(|it| it.samples.cuts(pieces));
                    cuts.filter(|&(at, _)| shard.range.split(at).is_some()).collect()
                }
            };
            if !cuts.is_empty() || order.is_some() {
                *count += cuts.len();
                self.unload(shard);
                // Each second that a first tag waits leaves more rows in the wrong order.
                if is_urgent(&burden) || order.is_some() {
                    urgency = Urgency::Relief;
                }
                plans.push((shard, cuts, order));
            }
        }
        let cut = |(shard, cuts, order): (&Arc<Shard>, Vec<_>, Option<Order>)| {
            let start = order.as_ref().map_or(shard.range.start, |it| Position::first(it.id()));
            let (parents, children) = (std::slice::from_ref(shard), self.place_pieces(shard, start, &cuts)?);
            Some(match order {
                Some(order) => self.reorder(parents, order.groups().into(), children, &manifested),
                None => self.reshard(parents, children, &manifested),
            })
        };
        match Vec::from_iter(plans.into_iter().filter_map(cut)) {
            cuts if cuts.is_empty() => (!waiting.is_empty()).then_some(Step::LookAgain),
            cuts => Some(Step::Cut(cuts, urgency)),
        }
    }

    fn pieces(&self, burden: &Burden) -> usize {
        let (needed, members) = ((burden.amount * 4).div_ceil(burden.limit * 3) as usize, self.members.len());
        // With a few more pieces than members, some members would carry twice as much as the rest.
        if needed > members { needed.next_multiple_of(members) } else { needed }
    }

    /// The `first` piece stays with the shard's owner, whose cache is warm.
    fn place_pieces(
        &mut self,
        shard: &Shard,
        first: Position,
        cuts: &[(Position, f64)],
    ) -> Option<Vec<(Position, Incarnation)>> {
        let starts = [(first, 0.0)].into_iter().chain(cuts.iter().copied());
        let ends = cuts.iter().map(|cut| cut.1).chain([1.0]);
        let place = |((start, below), end): ((_, f64), f64)| {
            let owner = if start == first { shard.owner } else { self.lightest() }?;
            self.load(owner, (self.loads.weight(shard) as f64 * (end - below)) as u64);
            Some((start, owner))
        };
        starts.zip(ends).map(place).collect()
    }

    /// Merges adjoining shards that together have stayed under half of the limit for a while.
    pub(super) fn merges(&self, policy: Policy) -> Vec<Change> {
        // Their rewrite for a lowering would then be one node's work.
        if self.catalog.descent().is_some() {
            return Vec::new();
        }
        let (catalog, manifested) = (self.catalog, self.catalog.manifested());
        let most_work = self.split_limit(policy) / 2;
        let size = |shard: &Shard| {
            let load = self.loads.of(shard).filter(|load| load.inherits_from.is_some())?;
            let is_ready = manifested.contains(shard.id) && self.has_active_owner(shard);
            let work = self.cost(shard, self.loads.recent_peak(shard)?, policy);
            (is_ready && self.is_at_ease(shard.owner?)).then(|| (work, load.stored_bytes, load.series()))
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
        let is_ready = shards.iter().all(|it| self.may_be_reordered(it, &manifested));
        let order = Order::new(OrderId::TRIAL, groups.clone()).ok().filter(|_| is_ready)?;
        let samples = self.samples_in(&order, shards);
        let mut starts = BTreeSet::from_iter(samples.cuts(shards.len()).into_iter().map(|cut| cut.0));
        // An idle database has few samples. One owner would get all its history, which an older release never splits.
        if groups.is_empty() && starts.len() + 1 < shards.len() {
            starts = shards.iter().map(|shard| shard.order.by_hash(shard.range.start)).collect();
        }
        starts.insert(Position::first(order.id()));
        let children = starts.into_iter().zip(shards.iter().filter_map(|it| it.owner)).collect();
        Some(self.reorder(shards, groups, children, &manifested))
    }

    /// A lost object would stop all the new shards, where it now stops one.
    fn may_be_reordered(&self, shard: &Shard, manifested: &Manifested) -> bool {
        let is_sound = self.loads.of(shard).is_some_and(|load| load.inherits_from.is_some());
        is_sound && manifested.contains(shard.id) && self.has_active_owner(shard)
    }

    /// Where some shards' rows would go in another order.
    fn samples_in(&self, order: &Order, shards: &[Arc<Shard>]) -> Samples {
        let positions = |load: &Load| {
            let rows = load.profile.iter().flat_map(|it| &it.traffic.rows);
            (load.points_per_second.max(1), rows.map(|row| row.position(order)).collect())
        };
        mix(&Vec::from_iter(shards.iter().filter_map(|it| self.loads.of(it)).map(positions)))
    }

    fn reorder(
        &self,
        parents: &[Arc<Shard>],
        groups: Vec<Group>,
        children: Vec<(Position, Incarnation)>,
        manifested: &Manifested,
    ) -> Change {
        let forgotten = self.forgotten(parents, manifested);
        Change::Repartition {
            parents: parents.iter().map(|it| (it.id, it.epoch)).collect(),
            forgotten,
            groups,
            children,
        }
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
