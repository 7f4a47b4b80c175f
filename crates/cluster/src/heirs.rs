//! Which member stands by for each busy shard. No I/O.
//!
//! An heir is a follower in another zone than the owner's. Its pin is the only record of that, and the planner gives a
//! stranded shard to a member that has one. So this decides now how a lost zone's load will be shared out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use windlass_base::{Incarnation, ShardId};
use windlass_catalog::{Catalog, Member, Shard};

use crate::loads::Loads;
use crate::strain::Strain;

/// A member that follows a shard already keeps it unless another would be pressed less than this share as hard.
const KEPT_PERCENT: u64 = 70;

/// Each heir, with its shards. Only those that take `busy` points a second get one.
pub(crate) fn plan(catalog: &Catalog, loads: &Loads, busy: u64) -> Vec<(Arc<Member>, Vec<ShardId>)> {
    let Some(homes) = catalog.homes().map(|it| it.members) else { return Vec::new() };
    let followed = catalog.followed();
    let follows = |member: &Member, shard: &Shard| followed.contains(&(member.incarnation, shard.id));
    // A judge that plans a failover knows no loads, and goes by the heirs.
    let starved = loads.minority(homes.iter().copied(), Strain::has_long_starved);
    let zone = |member: &Member| catalog.zone_of(&member.name);
    let workers = catalog.members().filter(|it| catalog.takes_work(it));
    let (homes, mut spares): (Vec<_>, Vec<_>) = workers.partition(|it| homes.contains(&it.incarnation));
    // A new heir fetches up to a minute of rows, which is not for the time of a roll or a failure.
    let is_at_home =
        |shard: &Arc<Shard>| shard.owner == catalog.member_named(&shard.home).map(|it| it.incarnation);
    let is_calm = catalog.shards().all(is_at_home);

    // What each member would carry without each zone.
    let mut burdens = BTreeMap::<(Option<&str>, Incarnation), u64>::new();
    let own_weight = |member: &Member| catalog.shards_of(member.incarnation).map(|it| loads.weight(it)).sum();
    let mut heirs = BTreeMap::<Incarnation, (Arc<Member>, Vec<ShardId>)>::new();
    for owner in &homes {
        let is_busy = |shard: &&Arc<Shard>| {
            let has_heir = followed.iter().any(|it| it.1 == shard.id);
            loads.of(shard).is_some_and(|it| it.points_per_second >= if has_heir { busy / 4 } else { busy })
        };
        let mut shards: Vec<_> = catalog.shards_of(owner.incarnation).filter(is_busy).collect();
        shards.sort_by_key(|it| Reverse(loads.weight(it)));
        // A spare takes a home's place whole, with its stream.
        let preference = |&at: &usize| {
            let follows_others = followed.iter().any(|it| it.0 == spares[at].incarnation);
            let beside_it = heirs.values().filter(|it| zone(&it.0) == zone(spares[at])).count();
            (!shards.iter().any(|it| follows(spares[at], it)), follows_others, beside_it, Reverse(at))
        };
        let abroad =
            (0..spares.len()).filter(|&at| !shards.is_empty() && catalog.are_zones_apart(owner, spares[at]));
        let candidates = match abroad.min_by_key(preference) {
            Some(at) => vec![spares.remove(at)],
            None => homes.iter().copied().filter(|it| catalog.are_zones_apart(owner, it)).collect(),
        };
        for shard in shards {
            let mut strain = |it: &Member| {
                let burden = *burdens.entry((zone(owner), it.incarnation)).or_insert_with(|| own_weight(it));
                (burden + loads.weight(shard)) * if follows(it, shard) { KEPT_PERCENT } else { 100 }
            };
            let able = candidates.iter().filter(|it| is_calm || follows(it, shard));
            if let Some(&heir) = able.min_by_key(|it| (starved.contains(&it.incarnation), strain(it))) {
                *burdens.entry((zone(owner), heir.incarnation)).or_default() += loads.weight(shard);
                heirs.entry(heir.incarnation).or_insert_with(|| (heir.clone(), Vec::new())).1.push(shard.id);
            }
        }
    }
    heirs.into_values().collect()
}
