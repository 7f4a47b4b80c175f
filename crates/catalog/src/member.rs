//! Who belongs to the cluster, and who used to.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{Incarnation, Level};

use crate::records::QUERY_ROLE;
use crate::{Catalog, Change, Record, Scope};

/// What a node says about itself when it joins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeInfo {
    /// Stays the same across restarts. At most one member has a given name.
    pub name: String,
    /// Where clients reach the node.
    pub url: String,
    /// Where other nodes reach it.
    pub peer_address: String,
    /// The release it runs, for people to read. Decisions use the level.
    pub version: String,
}

/// Whether a release is before 0.8.1. This one cannot work beside those, and 0.8.0 has the same level as 0.8.1. No other
/// decision may go by a version.
pub fn is_outdated_release(version: &str) -> bool {
    let numbers: Vec<u64> = version.split('.').map_while(|it| it.parse().ok()).collect();
    numbers.len() == 3 && numbers[..] < [0, 8, 1][..]
}

/// Whether a member may be given work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberState {
    /// It takes shards.
    Active,
    /// It is handing its shards over and will leave.
    Draining,
}

impl MemberState {
    /// The word that operators see.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Draining => "draining",
        }
    }
}

/// One run of a node, from its join until it leaves, is evicted or is replaced by its next run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Numbers the joins in log order.
    pub incarnation: Incarnation,
    pub name: String,
    pub url: String,
    pub peer_address: String,
    pub version: String,
    /// The highest level its binary supports.
    pub level: Level,
    pub state: MemberState,
    /// Its own wall clock when it joined, in nanoseconds since 1970.
    pub joined_at: i64,
    /// Chosen by the joiner, so that it recognises a join whose answer was lost.
    pub nonce: u64,
}

/// How a member stopped being one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// It drained and asked to leave.
    Left,
    /// Another member gave up on it.
    Evicted,
    /// A later run under the same name joined.
    Replaced,
}

/// The last that was known of a node name, member or not.
///
/// The roster outlives eviction, so that a lone new binary that outlived the rest of the fleet can
/// be told from a fleet that was upgraded. A name goes when an operator forgets it, or when the
/// level is raised past it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterEntry {
    pub name: String,
    /// Its latest run.
    pub incarnation: Incarnation,
    pub version: String,
    pub level: Level,
    /// The wall time of the first join in its unbroken series of runs at this level.
    pub level_since: i64,
    /// `None` while that run is a member.
    pub departure: Option<Departure>,
}

/// The mark of a query node. It is committed with the join, and goes with the member.
pub(crate) fn query_role(name: &str, is_held: bool) -> Record {
    let (scope, key) = (Scope::Cluster, Bytes::copy_from_slice(name.as_bytes()));
    Record { id: QUERY_ROLE, skip_safe: false, tombstone: !is_held, scope, key, body: Bytes::new() }
}

impl Change {
    /// Follows the join of a query node, in the same intent.
    pub fn query_role(name: &str) -> Self {
        Self::Attach(query_role(name, true))
    }
}

impl Catalog {
    /// Whether a member only answers requests. It never writes a stream, owns a shard or coordinates.
    pub fn is_query_node(&self, member: &Member) -> bool {
        self.level >= QUERY_ROLE.level()
            && self.attachments.get(QUERY_ROLE, Scope::Cluster, member.name.as_bytes()).is_some()
    }

    /// The word that operators see.
    pub fn role_of(&self, member: &Member) -> &'static str {
        if self.is_query_node(member) { "query" } else { "node" }
    }

    /// The members that are no query nodes, in the order they joined. Some may be draining.
    pub fn workers(&self) -> impl DoubleEndedIterator<Item = &Arc<Member>> {
        self.members().filter(|member| !self.is_query_node(member))
    }

    /// Whether a member may be given a shard, a stream or the coordinator's role. If none may, any of
    /// [`Self::workers`] has to do.
    pub fn takes_work(&self, member: &Member) -> bool {
        self.is_on_duty(member) && !self.is_query_node(member)
    }
}
