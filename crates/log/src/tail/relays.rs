//! Who reads the tail for whom.
//!
//! Members have a fixed rank, and a node only ever asks those above it, so nodes with different views cannot
//! form a cycle. The rank is a hash of the name, which a restart keeps: a roll meets each relay once. Newer
//! binaries rank first, since the roll has passed them.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use windlass_base::{Hasher, Incarnation};
use windlass_catalog::{Catalog, Member, MemberState};
use windlass_peer::Address;

use crate::LogConfig;
use crate::share::Tariff;

/// How many relays read a store that charges for each request, and how many a nearby one.
const FAR_RELAYS: usize = 2;
const NEARBY_RELAYS: usize = 4;
/// How many members one relay serves. Every level adds a round trip to every query, so the tree is wide.
const FAN_OUT: usize = 128;
/// Releases up to 0.2.0 take this many of the oldest members for relays.
const ELDER_RELAYS: usize = 2;

/// How one node reads the tail.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    pub tariff: Tariff,
    /// Whom to ask, the best first.
    pub relays: Vec<Address>,
}

impl Plan {
    pub fn new(catalog: &Catalog, me: Option<Incarnation>, config: &LogConfig, nearby: bool) -> Self {
        let (members, tariff) = (catalog.members().len(), Tariff::of_member(catalog, config));
        let alone = |tariff| Self { tariff, relays: Vec::new() };
        let Some(me) = me.and_then(|me| catalog.member(me)).filter(|_| tariff != Tariff::Free) else {
            return alone(Tariff::Free);
        };
        let top = if nearby { NEARBY_RELAYS } else { FAR_RELAYS };
        let mut above: Vec<_> = catalog.members().filter(|member| rank(member) < rank(me)).collect();
        // Nobody asks a draining member, so it need not step up when those above it drain too.
        let outranked = above.len() >= top && !is_active(me);
        above.retain(|member| is_active(member));
        if above.len() < top && !outranked || serves_older_releases(catalog, me) {
            return alone(Tariff::Relay);
        }
        above.sort_by_cached_key(|member| rank(member));
        let level = match above.len().saturating_sub(top) < top * FAN_OUT {
            true => &above[..top.min(above.len())],
            false => &above[top..][..members.div_ceil(FAN_OUT).clamp(top, top * FAN_OUT)],
        };
        // Incarnations are consecutive, so they spread the members evenly.
        let turns = level.iter().cycle().skip(me.incarnation.0 as usize % level.len().max(1));
        let relays = turns.take(level.len()).map(|relay| relay.peer_address.as_str().into()).collect();
        Self { tariff, relays }
    }
}

fn is_active(member: &Member) -> bool {
    member.state == MemberState::Active
}

/// Lower is better.
fn rank(member: &Member) -> impl Ord + use<> {
    (Reverse(member.level), Hasher::default().hash_one(&member.name), member.incarnation)
}

/// Whether members that run something else may be asking `me`, which must then not ask them in turn.
fn serves_older_releases(catalog: &Catalog, me: &Member) -> bool {
    let mut elders = catalog.members().filter(|member| is_active(member)).take(ELDER_RELAYS);
    elders.any(|elder| elder.incarnation == me.incarnation)
        && catalog.members().any(|member| member.version != me.version)
}
