//! Taking shards back to a node that has returned.
//!
//! A node is at its slowest when it has just been given shards: its caches are cold, and its peers have yet to connect. So a load
//! that is a good part of what it can carry comes in several waves, each once the last has left it at ease.
//! No wave is forced on it. If it stays troubled, or never catches up, the rest get other homes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::Instant;
use windlass_base::{HashSet, Incarnation, ShardId};
use windlass_catalog::{Catalog, Change, Shard};

use super::{Planner, Policy};
use crate::loads::{Loads, SETTLING_TIME};
use crate::strain::Strain;

/// A wave brings about this share of what its home can do, or more if there would be over so many.
const WAVE: f64 = 0.25;
const MAX_WAVES: u64 = 4;

/// The next shards for one home.
#[derive(Debug)]
pub(crate) struct Wave {
    pub home: Incarnation,
    pub moves: Vec<Change>,
    pub is_last: bool,
}

/// The homes that have a wave under way, or have had one and await another. Each of those has the time at which that ended.
#[derive(Default)]
pub(crate) struct Arrivals(BTreeMap<Incarnation, Option<Instant>>);

impl Arrivals {
    pub fn begin(&mut self, wave: &Wave) {
        self.0.insert(wave.home, None);
    }

    pub fn end(&mut self, wave: &Wave, now: Instant) {
        if wave.is_last {
            self.0.remove(&wave.home);
        } else {
            self.0.insert(wave.home, Some(now));
        }
    }

    /// Forgets the homes that await nothing more.
    pub fn keep_to(&mut self, planner: &Planner) {
        let due = HashSet::from_iter(planner.catalog.shards().filter_map(|shard| planner.due_home(shard)));
        self.0.retain(|home, ended| ended.is_none() || due.contains(home));
    }
}

/// How many shards the steward has yet to take back to nodes that have returned.
pub fn shards_due_home(catalog: &Catalog) -> usize {
    let loads = Loads::default();
    let planner = Planner::new(catalog, &loads);
    catalog.shards().filter(|shard| planner.due_home(shard).is_some()).count()
}

impl<'a> Planner<'a> {
    /// The shards that are due at each home, but for those that are `busy`.
    fn due(&self, busy: &HashSet<ShardId>) -> BTreeMap<Incarnation, Vec<&'a Arc<Shard>>> {
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for shard in self.catalog.shards().filter(|shard| !busy.contains(&shard.id)) {
            self.due_home(shard).inspect(|&home| due.entry(home).or_default().push(shard));
        }
        due
    }

    /// Whether the shards would be worse off at their home than they are.
    fn is_worse(&self, home: Incarnation, shards: &[&Arc<Shard>], trouble: fn(&Strain) -> bool) -> bool {
        let is_sound = |owner| !self.loads.finds(owner, Strain::is_troubled);
        self.loads.finds(home, trouble) && shards.iter().filter_map(|it| it.owner).any(is_sound)
    }

    /// Other homes for the shards that theirs cannot take, since nothing is tidied and no roll goes on while they are due there.
    ///
    /// A member cannot follow its own shard, so the stand-in becomes the home only if nobody else is at ease.
    pub fn resettling(mut self, busy: &HashSet<ShardId>) -> Vec<Change> {
        let mut due = self.due(busy);
        due.retain(|&home, shards| {
            self.loads.lagged_at(home).is_some()
                || self.is_worse(home, shards, Strain::has_long_been_troubled)
        });
        let shards = due.into_iter().flat_map(|(home, shards)| shards.into_iter().map(move |it| (home, it)));
        let settle = |(home, shard): (_, &Arc<Shard>)| {
            let others = self.members.iter().filter(|it| *it.0 != home && Some(*it.0) != shard.owner);
            let lightest = others.filter(|it| self.is_at_ease(*it.0)).min_by_key(|it| it.1).map(|it| *it.0);
            Some(self.rehome(shard, lightest.or(shard.owner)?))
        };
        shards.filter_map(settle).collect()
    }

    /// The waves that may begin now. They leave out the shards that are `busy`.
    pub fn homecoming(&self, policy: Policy, arrivals: &Arrivals, busy: &HashSet<ShardId>) -> Vec<Wave> {
        let mut due = self.due(busy);
        due.retain(|&home, shards| {
            let is_due = |ended| self.loads.heard_at(home) >= Some(ended + SETTLING_TIME);
            arrivals.0.get(&home).is_none_or(|ended| ended.is_some_and(is_due))
                && !self.is_worse(home, shards, Strain::is_troubled)
        });
        let wave = |(home, mut shards): (Incarnation, Vec<&Arc<Shard>>)| {
            shards.sort_by_key(|shard| Reverse(self.loads.weight(shard)));
            let (all, size, mut weight) = (shards.len(), self.wave_weight(&shards[0].home, policy), 0);
            shards.retain(|shard| {
                let before = weight;
                weight += self.loads.weight(shard);
                before < size
            });
            let go = |it: &&Arc<Shard>| Change::Assign {
                shard: it.id,
                expected: it.epoch,
                owner: home,
                home: None,
            };
            Wave { home, moves: shards.iter().map(go).collect(), is_last: shards.len() == all }
        };
        due.into_iter().map(wave).collect()
    }

    /// Points say nothing of small requests or new columns, so this also goes by what the shards cost their present owners.
    fn wave_weight(&self, home: &str, policy: Policy) -> u64 {
        let mut weights = BTreeMap::<Incarnation, u64>::new();
        for shard in self.catalog.shards().filter(|shard| shard.home == home) {
            shard.owner.inspect(|&owner| *weights.entry(owner).or_default() += self.loads.weight(shard));
        }
        let cost = |(&owner, &weight): (&Incarnation, &u64)| {
            let owned = self.catalog.shards_of(owner).map(|it| self.loads.weight(it)).sum::<u64>();
            self.loads.level(owner) * weight as f64 / owned as f64
        };
        let whole = weights.values().sum::<u64>();
        let share = policy.share_of(whole).max(weights.iter().map(cost).sum());
        whole.div_ceil(((share / WAVE).ceil() as u64).clamp(1, MAX_WAVES))
    }
}
