//! Taking shards back to a node that has returned.
//!
//! A node is at its slowest when it has just been given shards: its caches are cold, and its peers have yet to connect. So a load
//! that is a good part of what it can carry comes in several waves, each once the last has left it at ease.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{HashSet, Incarnation, ShardId};
use windlass_catalog::{Catalog, Change, Shard};

use super::{Planner, Policy};
use crate::loads::{Loads, SETTLING_TIME};

/// A wave brings about this share of what its home can do, or more if there would be over so many.
const WAVE: f64 = 0.25;
const MAX_WAVES: u64 = 4;
/// A home that is not at ease after this long gets its next wave all the same, and is then relieved as any other is.
const PATIENCE: Duration = Duration::from_secs(30);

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
        self.0.insert(wave.home, Some(now));
        self.0.retain(|&home, ended| {
            !(home == wave.home && wave.is_last) && ended.is_none_or(|at| now < at + PATIENCE)
        });
    }

    fn admits(&self, home: Incarnation, loads: &Loads, now: Instant) -> bool {
        let is_due = |at| now >= at + PATIENCE || loads.has_found_at_ease(home, at + SETTLING_TIME);
        self.0.get(&home).is_none_or(|ended| ended.is_some_and(is_due))
    }
}

/// How many shards the steward has yet to take back to nodes that have returned.
pub fn shards_due_home(catalog: &Catalog) -> usize {
    let loads = Loads::default();
    let planner = Planner::new(catalog, &loads);
    catalog.shards().filter(|shard| planner.due_home(shard).is_some()).count()
}

impl Planner<'_> {
    /// The waves that may begin now. They leave out the shards that are `busy`.
    pub fn homecoming(
        &self,
        policy: Policy,
        arrivals: &Arrivals,
        busy: &HashSet<ShardId>,
        now: Instant,
    ) -> Vec<Wave> {
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for shard in self.catalog.shards().filter(|shard| !busy.contains(&shard.id)) {
            self.due_home(shard).inspect(|&home| due.entry(home).or_default().push(shard));
        }
        due.retain(|&home, _| arrivals.admits(home, self.loads, now));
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
