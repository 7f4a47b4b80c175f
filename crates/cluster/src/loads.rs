//! What the steward knows of shards' loads, and of what they cost their owners. No I/O.
//!
//! Work is counted in points. But a point costs more in a small request, in a new series or on a slow machine, by a factor that no
//! report can give. So each shard has a *dearness*: it rises when its owner is full beside idle homes, and falls as far as
//! its owner's time shows that it should.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{Epoch, HashMap, HashSet, Incarnation, ShardId};
use windlass_catalog::{Catalog, Database, Member, Shard};
use windlass_shard::{POINTS_PER_SCAN, Profile, Samples};

use crate::choke::Usual;
use crate::strain::{FULL, Running, Strain};

/// What an idle shard weighs, in points a second, so that quiet shards are spread by their number.
const IDLE_WEIGHT: u64 = 250;
/// This many series, or stored bytes, weigh as much as a point a second, so that large shards are spread however quiet they are.
const SERIES_PER_POINT: u64 = 20;
const BYTES_PER_POINT: u64 = 160 << 10;
/// A new owner's report of a lower load is believed only after this many rounds, since many senders write only every
/// ten seconds.
pub(crate) const SETTLING_ROUNDS: u32 = 2;
/// A shard is as hot as it has been in this many rounds.
const COOLING_ROUNDS: usize = 12;
/// A load is steady if it has stayed within this factor for so many rounds.
const STEADY: (f64, usize) = (1.5, 3);
/// A member that has gained or lost a shard is not judged for this long. It flushes or replays, and its gauge lags.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(4);
/// Shards excuse it only if they have one in so many parts of its work. Quiet ones come and go often, and cost it nothing.
const EXCUSED_FOR: u64 = 20;
/// A home is idle below this strain. Unless half of them are, cutting finer only adds to everybody's work.
const IDLE: f64 = FULL / 2.0;
/// In each round, dearness rises by at least the first factor while the owner stays full, or falls by at most the second.
const RISE: f64 = 1.5;
const FALL: f64 = 0.9;
/// About that of a point with a request of its own.
const MAX_DEARNESS: f64 = 128.0;

/// What a member says of itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Report {
    /// In thousandths of its cores' time, since its last such report. `None` from a member that cannot say.
    pub pressure: Option<u64>,
    pub shards: Vec<(ShardId, Load)>,
    /// As `pressure`, for its event loop alone.
    pub loop_pressure: Option<u64>,
    /// `None` from release 0.8.1.
    pub running: Option<Running>,
    /// What its slots have lately taken. `None` if it logs little or nothing, or is of release 0.8.1.
    pub slot_millis: Option<u64>,
    /// The thousandths of its verdicts that have lately reported a queue.
    pub queued: u64,
}

/// The members that were asked at one time, with what they said in time.
pub(crate) struct Survey {
    pub at: Instant,
    /// Only a regular survey is a round, by which time is counted here.
    pub is_round: bool,
    pub answers: Vec<(Incarnation, Option<Report>)>,
}

/// What a shard's owner says of it.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Load {
    pub points_per_second: u64,
    pub scans_per_second: u64,
    pub stored_bytes: u64,
    /// Only for a shard that may be hot enough to split.
    pub samples: Samples,
    /// The ancestors whose objects it still needs. `None` unless it is serving and lacks no object.
    pub inherits_from: Option<Vec<ShardId>>,
    /// Only at the level of partitions.
    pub profile: Option<Profile>,
    /// Those that its next flush gains, if that has many. Release 0.8.1 does not say.
    pub series_per_second: u64,
}

#[derive(Default)]
pub(crate) struct Loads {
    shards: HashMap<ShardId, Known>,
    strains: HashMap<Incarnation, Strain>,
    /// When each member was last found to have gained or lost a good part of its work.
    unsettled: HashMap<Incarnation, Instant>,
}

struct Known {
    load: Load,
    /// At least 1.
    dearness: f64,
    /// The share of its owner's time that each point a second of that member's work has last taken.
    cost: Option<f64>,
    /// For the piece of a dear shard that has stayed with its owner.
    split: Option<Split>,
    owner: Option<Incarnation>,
    epoch: Epoch,
    /// How many rounds have found it under that epoch.
    rounds: u32,
    /// Its work in the last rounds.
    history: VecDeque<u64>,
}

/// Whether a split has relieved its owner. If every request has lines for every piece, each costs what the whole did.
struct Split {
    cost_before: f64,
    pieces: usize,
    is_vain: bool,
}

impl Split {
    /// It is in vain once it saves under half of what it should, and until it saves three quarters.
    fn judge(&mut self, cost: f64) {
        let share = (self.pieces as f64).recip();
        let saved = (1.0 - share * cost / self.cost_before) / (1.0 - share);
        self.is_vain = saved < if self.is_vain { 0.75 } else { 0.5 };
    }
}

impl Known {
    fn new(shard: &Shard) -> Self {
        let (load, history) = Default::default();
        Self {
            load,
            dearness: 1.0,
            cost: None,
            split: None,
            owner: shard.owner,
            epoch: shard.epoch,
            rounds: 0,
            history,
        }
    }

    fn note(&mut self, mut load: Load, is_round: bool) {
        if self.rounds < SETTLING_ROUNDS {
            load.points_per_second = load.points_per_second.max(self.load.points_per_second);
            load.scans_per_second = load.scans_per_second.max(self.load.scans_per_second);
        }
        if is_round {
            self.rounds = self.rounds.saturating_add(1);
            self.history.truncate(COOLING_ROUNDS - 1);
            self.history.push_front(load.work());
        }
        self.load = load;
    }

    fn dear(&self, work: u64) -> u64 {
        (work as f64 * self.dearness) as u64
    }
}

impl Load {
    pub fn series(&self) -> u64 {
        self.profile.as_ref().map_or(0, |it| it.series)
    }

    /// What its size weighs.
    fn bulk(&self) -> u64 {
        self.profile
            .as_ref()
            .map_or(0, |it| it.series / SERIES_PER_POINT + self.stored_bytes / BYTES_PER_POINT)
    }

    pub fn work(&self) -> u64 {
        self.points_per_second.saturating_add(self.scans_per_second.saturating_mul(POINTS_PER_SCAN))
    }
}

impl Loads {
    pub fn of(&self, shard: &Shard) -> Option<&Load> {
        self.shards.get(&shard.id).map(|known| &known.load)
    }

    pub fn weight(&self, shard: &Shard) -> u64 {
        IDLE_WEIGHT + self.shards.get(&shard.id).map_or(0, |it| it.dear(it.load.work()) + it.load.bulk())
    }

    pub fn dearness(&self, shard: &Shard) -> f64 {
        self.shards.get(&shard.id).map_or(1.0, |it| it.dearness)
    }

    /// Whether a database's last split has not relieved its owner.
    pub fn was_split_in_vain(&self, database: &Database) -> bool {
        let mut known = database.shards().iter().filter_map(|it| self.shards.get(&it.id));
        known.any(|it| it.split.as_ref().is_some_and(|it| it.is_vain))
    }

    /// The most work that it has had lately, once it has been watched for long enough.
    pub fn recent_peak(&self, shard: &Shard) -> Option<u64> {
        let history = &self.shards.get(&shard.id)?.history;
        history.iter().copied().max().filter(|_| history.len() == COOLING_ROUNDS)
    }

    /// Whether its owner has had it for a while.
    pub fn is_settled(&self, shard: &Shard) -> bool {
        self.shards.get(&shard.id).is_some_and(|it| it.epoch == shard.epoch && it.rounds >= SETTLING_ROUNDS)
    }

    /// Whether its owner has had it for a while, and has time to spare.
    pub fn is_calm(&self, shard: &Shard) -> bool {
        self.is_settled(shard) && shard.owner.is_some_and(|it| self.level(it) < IDLE)
    }

    /// Whether every shard with `busy` work has had about as much for a while. Moves that follow a burst would soon be undone.
    pub fn is_steady(&self, busy: u64) -> bool {
        let (factor, rounds) = STEADY;
        self.shards.values().all(|it| {
            let past = (0..rounds).map(|back| it.history.get(back).copied().unwrap_or(0));
            let works = past.chain([it.load.work()]);
            let (least, most) = (works.clone().min().unwrap_or(0), works.max().unwrap_or(0));
            most < busy || most as f64 <= least as f64 * factor
        })
    }

    /// False of a member that has yet to be surveyed.
    pub fn finds(&self, member: Incarnation, that: fn(&Strain) -> bool) -> bool {
        self.strains.get(&member).is_some_and(that)
    }

    /// Those of `members` of which `that` is found, if most are sound. Otherwise the few sound ones would get all the work.
    pub fn minority(
        &self,
        members: impl ExactSizeIterator<Item = Incarnation>,
        that: fn(&Strain) -> bool,
    ) -> BTreeSet<Incarnation> {
        let all = members.len();
        let found = BTreeSet::from_iter(members.filter(|&it| self.finds(it, that)));
        if found.len() * 2 < all { found } else { BTreeSet::new() }
    }

    /// Whether it has lately gained or lost a good part of its work.
    pub fn is_settling(&self, member: Incarnation) -> bool {
        self.unsettled.contains_key(&member)
    }

    /// See [`Strain::level`].
    pub fn level(&self, member: Incarnation) -> f64 {
        self.strains.get(&member).map_or(0.0, Strain::level)
    }

    /// When it last answered, unless it has since missed a round or been sidelined.
    pub fn heard_at(&self, member: Incarnation) -> Option<Instant> {
        self.strains.get(&member)?.heard_at
    }

    /// It has failed to catch up with shards that it was to get, and is passed over for a while.
    pub fn note_lag(&mut self, member: Incarnation, now: Instant) {
        self.strains.entry(member).or_default().lagged_at = Some(now);
    }

    pub fn lagged_at(&self, member: Incarnation) -> Option<Instant> {
        self.strains.get(&member)?.lagged_at
    }

    /// Those of the middle member, or of the larger of two.
    pub fn usual_cores(&self) -> Option<f64> {
        self.median(Strain::cores)
    }

    fn median(&self, of: fn(&Strain) -> Option<f64>) -> Option<f64> {
        let mut all = Vec::from_iter(self.strains.values().filter_map(of));
        all.sort_by(f64::total_cmp);
        all.get(all.len() / 2).copied()
    }

    /// How many homes the owners' load would fill.
    pub fn filled_homes(&self, catalog: &Catalog) -> f64 {
        let owners = BTreeSet::from_iter(catalog.shards().filter_map(|shard| shard.owner));
        owners.iter().filter_map(|owner| self.strains.get(owner)).map(Strain::filled).sum()
    }

    /// All shards' work, each by its dearness.
    pub fn dear_work(&self) -> u64 {
        self.shards.values().map(|known| known.dear(known.load.work())).sum()
    }

    pub fn total(&self, of: impl Fn(&Load) -> u64) -> u64 {
        self.shards.values().map(|known| of(&known.load)).sum()
    }

    /// For the log: each member's strain, and each database's shards; points, scans and series a second; series, bytes and dearness.
    pub fn describe(&self, catalog: &Catalog) -> String {
        let level =
            |it: &Arc<Member>| Some(format!("{}={:.2}", it.name, self.strains.get(&it.incarnation)?.level()));
        let database = |it: &Arc<Database>| {
            let sum =
                |of: fn(&Load) -> u64| it.shards().iter().filter_map(|it| self.of(it)).map(of).sum::<u64>();
            let [points, scans, new, series, bytes] = [
                |it: &Load| it.points_per_second,
                |it: &Load| it.scans_per_second,
                |it: &Load| it.series_per_second,
                Load::series,
                |it: &Load| it.stored_bytes,
            ]
            .map(sum);
            let dearness = it.shards().iter().map(|it| self.dearness(it)).fold(1.0, f64::max);
            format!("{}={},{points},{scans},{new},{series},{bytes},{dearness:.1}", it.name, it.shards().len())
        };
        Vec::from_iter(catalog.members().filter_map(level).chain(catalog.databases().map(database))).join(" ")
    }

    /// Shares the load of shards that are gone among their heirs, whose own meters have yet to settle.
    pub fn inherit(&mut self, catalog: &Catalog, now: Instant) {
        let gone: Vec<_> = self.shards.extract_if(|&id, _| catalog.shard(id).is_none()).collect();
        for (id, Known { load, dearness, cost, owner, .. }) in gone {
            let heirs: Vec<_> = catalog.heirs_of(id).collect();
            for heir in &heirs {
                self.unsettled.extend(owner.into_iter().chain(heir.owner).map(|member| (member, now)));
                let known = self.shards.entry(heir.id).or_insert_with(|| Known::new(heir));
                known.dearness = known.dearness.max(dearness);
                if dearness > 1.0 && heirs.len() > 1 && heir.owner == owner {
                    let split = |cost_before| Split { cost_before, pieces: heirs.len(), is_vain: false };
                    known.split = cost.filter(|&it| it > 0.0).map(split);
                }
                known.load.points_per_second += load.points_per_second / heirs.len() as u64;
                known.load.scans_per_second += load.scans_per_second / heirs.len() as u64;
                if let Some(profile) = &load.profile {
                    known.load.stored_bytes += load.stored_bytes / heirs.len() as u64;
                    known.load.profile.get_or_insert_default().series += profile.series / heirs.len() as u64;
                }
            }
        }
    }

    /// Takes in a survey. A shard with `limit` of work should by itself just fill its owner.
    pub fn absorb(&mut self, catalog: &Catalog, Survey { at, is_round, answers }: Survey, limit: u64) {
        self.inherit(catalog, at);
        self.strains.retain(|&member, _| catalog.member(member).is_some());
        catalog.sidelined().for_each(|it| self.strains.entry(it.0).or_default().note_sidelined());
        self.unsettled.retain(|_, since| at < *since + SETTLING_TIME);
        // Each member's work that has come or gone, and all that it has or had.
        let mut works = HashMap::<Incarnation, (u64, u64)>::default();
        for shard in catalog.shards() {
            let Some(known) = self.shards.get_mut(&shard.id) else { continue };
            let (work, has_moved) = (IDLE_WEIGHT + known.dear(known.load.work()), known.epoch != shard.epoch);
            for member in shard.owner.into_iter().chain(known.owner.filter(|_| has_moved)) {
                let (moved, all) = works.entry(member).or_default();
                (*moved, *all) = (*moved + if has_moved { work } else { 0 }, *all + work);
            }
            if has_moved {
                (known.owner, known.epoch, known.rounds) = (shard.owner, shard.epoch, 0);
            }
        }
        works.retain(|_, (moved, all)| *moved >= *all / EXCUSED_FOR);
        self.unsettled.extend(works.into_keys().map(|member| (member, at)));
        let (mut answered, usual) = (Vec::new(), Usual::of(answers.iter().filter_map(|it| it.1.as_ref())));
        for (member, report) in answers {
            let strain = self.strains.entry(member).or_default();
            strain.note(report.as_ref(), usual, at, is_round);
            if self.unsettled.contains_key(&member) {
                strain.choke.excuse();
            }
            answered.extend(report.is_some().then_some(member));
            for (id, load) in report.into_iter().flat_map(|it| it.shards) {
                if let Some(shard) = catalog.shard(id).filter(|shard| shard.owner == Some(member)) {
                    self.shards.entry(id).or_insert_with(|| Known::new(shard)).note(load, is_round);
                }
            }
        }
        let usual = self.median(Strain::pace).unwrap_or(0.0);
        self.strains.values_mut().for_each(|it| it.compare_pace(usual));
        self.price(catalog, &answered, limit, is_round);
    }

    /// Sets the dearness of the shards of `members`. What the idlest home has to do is taken for work that no move changes.
    fn price(&mut self, catalog: &Catalog, members: &[Incarnation], limit: u64, is_round: bool) {
        let level = |member: &Incarnation| Some(self.strains.get(member)?.level());
        let homes = Vec::from_iter(crate::placement::homes(catalog).iter().filter_map(level));
        let idlest = homes.iter().copied().fold(1.0, f64::min);
        let has_room = homes.iter().filter(|&&level| level < IDLE).count() * 2 >= homes.len();
        let mut works = HashMap::<_, u64>::default();
        self.shards.values().for_each(|it| *works.entry(it.owner).or_default() += it.load.work());
        let judged = members
            .iter()
            .filter(|it| idlest < FULL && !self.unsettled.contains_key(it) && !self.strains[it].crawls);
        let levels: HashMap<_, _> = judged.filter_map(|it| Some((Some(*it), level(it)?))).collect();
        let in_vain = catalog.databases().filter(|it| self.was_split_in_vain(it));
        let in_vain = HashSet::from_iter(in_vain.flat_map(|it| it.shards()).map(|it| it.id));
        for (id, known) in &mut self.shards {
            let Some(&level) = levels.get(&known.owner) else { continue };
            let seen = (level - idlest) / (FULL - idlest) * limit as f64 / works[&known.owner].max(1) as f64;
            // Others' cores can be busy, and still have room for what one link does not carry.
            let is_choked = known.owner.is_some_and(|it| self.strains[&it].is_choked());
            // A split does divide what a link carries. And later the traffic may be another.
            known.cost = (!is_choked).then(|| level / works[&known.owner].max(1) as f64);
            known.split.take_if(|it| is_choked || !it.is_vain && known.history.len() == COOLING_ROUNDS);
            known.split.iter_mut().zip(known.cost).for_each(|(split, cost)| split.judge(cost));
            let dearness = match (level >= FULL, is_round) {
                (true, _) if !has_room && !is_choked => known.dearness,
                (true, true) if !in_vain.contains(id) => seen.max(known.dearness * RISE),
                (true, _) => seen.max(known.dearness),
                (false, true) => seen.clamp(known.dearness * FALL, known.dearness),
                (false, false) => known.dearness,
            };
            known.dearness = dearness.clamp(1.0, MAX_DEARNESS);
        }
    }
}
