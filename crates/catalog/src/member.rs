//! Who belongs to the cluster, and who used to.

use windlass_base::{Incarnation, Level};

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
