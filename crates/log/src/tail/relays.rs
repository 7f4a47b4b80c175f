//! Who reads the tail for whom.
//!
//! Members have a fixed rank, and a node only ever asks those above it, so nodes with different views cannot
//! form a cycle. The rank is a hash of the name, which a restart keeps: a roll meets each relay once. Newer
//! binaries rank first, since the roll has passed them.
//!
//! Once every shard is on a stream, the streams' writers are the relays instead: they read the tail before every slot in any case.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::Arc;

use windlass_base::Hasher;
use windlass_catalog::{Catalog, Member};
use windlass_peer::Address;

use crate::LogConfig;
use crate::replica::Replica;
use crate::share::ReadPrice;

/// How many relays read a store that charges for each request, and how many a nearby one.
const FAR_RELAYS: usize = 2;
const NEARBY_RELAYS: usize = 4;
/// How many members one relay serves. Every level adds a round trip to every query, so the tree is wide.
const FAN_OUT: usize = 128;
/// With fewer writers than this, other members stand by as relays.
const MIN_STREAM_RELAYS: usize = 2;

/// How one node reads the tail.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    pub read_price: ReadPrice,
    /// Whom to ask, the best first.
    pub relays: Vec<Address>,
    /// Whether this node is not pushed every entry, and so should leave the store to the relays.
    pub pulls: bool,
}

impl Plan {
    pub fn new(replica: &Replica, catalog: &Catalog, nearby: bool) -> Self {
        let (me, config) = (replica.chain.me(), &replica.config);
        let (members, read_price) = (catalog.members().len(), ReadPrice::of_member(catalog, config));
        let is_active = |member: &Member| catalog.is_on_duty(member);
        let alone = |read_price| Self { read_price, relays: Vec::new(), pulls: false };
        let Some(me) = me.and_then(|me| catalog.member(me)).filter(|_| read_price != ReadPrice::Free) else {
            return alone(ReadPrice::Free);
        };
        let mut relays = replica.stream_relays(catalog).to_vec();
        if relays.contains(me) {
            return alone(ReadPrice::of_relay(relays.len(), nearby));
        }
        if !relays.is_empty() {
            // A writer is asked first, and the members are spread over the writers of their zone. One that drains is asked last,
            // since it may leave with the call unanswered.
            relays.sort_by_key(|relay| !is_active(relay));
            let writers =
                relays.iter().take_while(|relay| is_active(relay) && is_writer(catalog, relay)).count();
            relays[..writers].rotate_left(me.incarnation.0 as usize % writers.max(1));
            relays[..writers].sort_by_cached_key(|relay| catalog.are_zones_apart(me, relay));
            let relays = relays.iter().map(|relay| relay.peer_address.as_str().into()).collect();
            return Self { read_price, relays, pulls: true };
        }
        let top = if nearby { NEARBY_RELAYS } else { FAR_RELAYS };
        let mut above: Vec<_> = catalog.members().filter(|member| rank(member) < rank(me)).collect();
        // Nobody asks a draining member, so it need not step up when those above it drain too.
        let outranked = above.len() >= top && !is_active(me);
        above.retain(|member| is_active(member));
        if above.len() < top && !outranked {
            return alone(ReadPrice::of_relay(top, nearby));
        }
        above.sort_by_cached_key(|member| rank(member));
        let level = match above.len().saturating_sub(top) < top * FAN_OUT {
            true => &above[..top.min(above.len())],
            false => &above[top..][..members.div_ceil(FAN_OUT).clamp(top, top * FAN_OUT)],
        };
        // Incarnations are consecutive, so they spread the members evenly.
        let turns = level.iter().cycle().skip(me.incarnation.0 as usize % level.len().max(1));
        let relays = turns.take(level.len()).map(|relay| relay.peer_address.as_str().into()).collect();
        Self { read_price, relays, pulls: false }
    }
}

impl Replica {
    /// Found once for each topology, since that takes a look at every shard.
    pub fn stream_relays(&self, catalog: &Catalog) -> Arc<[Arc<Member>]> {
        let (as_of, relays) = &mut *self.tail.stream_relays.lock();
        if std::mem::replace(as_of, catalog.topology_sequence()) != *as_of {
            *relays = stream_relays(catalog, &self.config).into_iter().cloned().collect();
        }
        relays.clone()
    }
}

/// The members that read the store for all the others: the streams' writers, and then any that stand by. Empty in
/// a cluster that is small, and while owners still write WALs: each of those puts takes a read, which would swamp the
/// first writer.
fn stream_relays<'a>(catalog: &'a Catalog, config: &LogConfig) -> Vec<&'a Arc<Member>> {
    let is_streamed =
        || catalog.streams().len() > 0 && catalog.shards().all(|it| catalog.route(it).is_some());
    if catalog.members().len() <= config.direct_readers || !is_streamed() {
        return Vec::new();
    }
    let mut relays: Vec<_> = catalog.streams().filter_map(|stream| catalog.member(stream.writer())).collect();
    relays.sort_by_key(|relay| relay.incarnation);
    relays.dedup_by_key(|relay| relay.incarnation);
    for _ in relays.len()..MIN_STREAM_RELAYS {
        let others =
            catalog.members().filter(|member| catalog.is_on_duty(member) && !relays.contains(member));
        relays.extend(others.min_by_key(|member| rank(member)));
    }
    relays
}

fn is_writer(catalog: &Catalog, member: &Member) -> bool {
    catalog.streams().any(|stream| stream.writer() == member.incarnation)
}

/// Lower is better.
fn rank(member: &Member) -> impl Ord + use<> {
    (Reverse(member.level), Hasher::default().hash_one(&member.name), member.incarnation)
}
