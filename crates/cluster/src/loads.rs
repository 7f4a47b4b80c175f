//! What the steward knows of shards' loads and of members' strength. No I/O.

use std::collections::VecDeque;

use windlass_base::{Epoch, HashMap, Incarnation, ShardId};
use windlass_catalog::{Catalog, Member, Shard};
use windlass_shard::{POINTS_PER_SCAN, Profile, Samples};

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
/// A member is relieved once its threads run or wait for this share of its cores' time,
const PRESSED: f64 = 0.6;
/// if that is this many times the middle member's.
const MORE_THAN_PEERS: f64 = 1.25;
/// Its strength then falls by this factor in each round, down to the least, and later recovers by the other.
const WEAKENING: f64 = 0.8;
const RECOVERY: f64 = 1.02;
const LEAST_STRENGTH: f64 = 0.1;

/// What a member says of itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Report {
    /// In thousandths of its cores' time, since its last such report. `None` from a member that cannot say.
    pub pressure: Option<u64>,
    pub shards: Vec<(ShardId, Load)>,
    /// As `pressure`, for its event loop alone.
    pub loop_pressure: Option<u64>,
}

impl Report {
    /// How full the member is, from 0 to 1. One with many cores, or on a crowded machine, runs out of its event loop first.
    pub fn fullness(&self) -> Option<f64> {
        Some((self.pressure.max(self.loop_pressure)? as f64 / 1e3).min(1.0))
    }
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
}

#[derive(Default)]
pub(crate) struct Loads {
    shards: HashMap<ShardId, Known>,
    /// By name, which outlasts a restart. A member that is not here has a strength of 1.
    strengths: HashMap<String, f64>,
}

#[derive(Default)]
struct Known {
    load: Load,
    epoch: Epoch,
    /// How many rounds have found it under that epoch.
    rounds: u32,
    /// Whether its owner was pressed in the last of them.
    is_pressed: bool,
    /// Its work in the last rounds.
    history: VecDeque<u64>,
}

impl Load {
    pub fn series(&self) -> u64 {
        self.profile.as_ref().map_or(0, |it| it.series)
    }

    fn weight(&self) -> u64 {
        let bulk = self
            .profile
            .as_ref()
            .map(|it| it.series / SERIES_PER_POINT + self.stored_bytes / BYTES_PER_POINT);
        self.work().saturating_add(bulk.unwrap_or(0))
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
        IDLE_WEIGHT + self.of(shard).map_or(0, Load::weight)
    }

    /// The most work that it has had lately, once it has been watched for long enough.
    pub fn recent_peak(&self, shard: &Shard) -> Option<u64> {
        let history = &self.shards.get(&shard.id)?.history;
        history.iter().copied().max().filter(|_| history.len() == COOLING_ROUNDS)
    }

    /// Whether its owner has had it for a while, and has time to spare.
    pub fn is_calm(&self, shard: &Shard) -> bool {
        let known = self.shards.get(&shard.id);
        known.is_some_and(|it| it.epoch == shard.epoch && it.rounds >= SETTLING_ROUNDS && !it.is_pressed)
    }

    pub fn total_points_per_second(&self) -> u64 {
        self.total(|load| load.points_per_second)
    }

    pub fn total(&self, of: impl Fn(&Load) -> u64) -> u64 {
        self.shards.values().map(|known| of(&known.load)).sum()
    }

    /// How much a member should carry, beside one that is not pressed.
    pub fn strength(&self, member: &Member) -> f64 {
        self.strengths.get(&member.name).copied().unwrap_or(1.0)
    }

    /// Shares the load of shards that are gone among their heirs, whose own meters have yet to settle.
    pub fn inherit(&mut self, catalog: &Catalog) {
        let gone: Vec<_> = self.shards.extract_if(|&id, _| catalog.shard(id).is_none()).collect();
        for (id, Known { load, .. }) in gone {
            let heirs: Vec<_> = catalog.heirs_of(id).collect();
            for heir in &heirs {
                let known = self
                    .shards
                    .entry(heir.id)
                    .or_insert_with(|| Known { epoch: heir.epoch, ..Known::default() });
                known.load.points_per_second += load.points_per_second / heirs.len() as u64;
                known.load.scans_per_second += load.scans_per_second / heirs.len() as u64;
                if let Some(profile) = &load.profile {
                    known.load.stored_bytes += load.stored_bytes / heirs.len() as u64;
                    known.load.profile.get_or_insert_default().series += profile.series / heirs.len() as u64;
                }
            }
        }
    }

    /// Takes in the answers to a survey. Only a regular one is a `round`, by which time is counted here.
    pub fn absorb(&mut self, catalog: &Catalog, reports: Vec<(Incarnation, Report)>, is_round: bool) {
        self.inherit(catalog);
        if is_round {
            self.weigh_members(catalog, &reports);
        }
        for (owner, report) in reports {
            let fullness = report.fullness();
            for (id, mut load) in report.shards {
                let Some(shard) = catalog.shard(id).filter(|shard| shard.owner == Some(owner)) else {
                    continue;
                };
                let known = self.shards.entry(id).or_default();
                if std::mem::replace(&mut known.epoch, shard.epoch) != shard.epoch {
                    known.rounds = 0;
                }
                if known.rounds < SETTLING_ROUNDS {
                    load.points_per_second = load.points_per_second.max(known.load.points_per_second);
                    load.scans_per_second = load.scans_per_second.max(known.load.scans_per_second);
                }
                if is_round {
                    known.rounds = known.rounds.saturating_add(1);
                    known.history.truncate(COOLING_ROUNDS - 1);
                    known.history.push_front(load.work());
                }
                known.is_pressed = fullness.map_or(known.is_pressed, |it| it > PRESSED);
                known.load = load;
            }
        }
    }

    /// A point costs more on a slow or crowded machine, by a factor that no report can give, since members do other work
    /// too. So this takes load off a member step by step, for as long as it is pressed harder than its peers.
    fn weigh_members(&mut self, catalog: &Catalog, reports: &[(Incarnation, Report)]) {
        self.strengths.retain(|name, strength| *strength < 1.0 && catalog.last_run_of(name).is_some());
        let pressure =
            |(member, report): &(_, Report)| Some((catalog.member(*member)?, report.pressure? as f64 / 1e3));
        let mut pressures: Vec<_> = reports.iter().filter_map(pressure).collect();
        pressures.sort_by(|a, b| a.1.total_cmp(&b.1));
        let Some(&(_, middle)) = pressures.get(pressures.len().saturating_sub(1) / 2) else { return };
        for (member, pressure) in pressures {
            let strength =
                (self.strength(member) * change_of_strength(pressure, middle)).clamp(LEAST_STRENGTH, 1.0);
            self.strengths.insert(member.name.clone(), strength);
        }
    }
}

fn change_of_strength(pressure: f64, middle: f64) -> f64 {
    if pressure > PRESSED.max(middle * MORE_THAN_PEERS) {
        WEAKENING
    } else if pressure <= middle.max(PRESSED / MORE_THAN_PEERS) {
        RECOVERY
    } else {
        1.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_member_that_is_pressed_harder_than_its_peers_is_relieved() {
        assert_eq!(
            [0.5, 0.7, 2.0].map(|pressure| change_of_strength(pressure, 0.1)),
            [1.0, WEAKENING, WEAKENING]
        );
        assert_eq!(
            [0.2, 1.9, 2.2, 3.0].map(|pressure| change_of_strength(pressure, 2.0)),
            [RECOVERY, RECOVERY, 1.0, WEAKENING]
        );
    }
}
