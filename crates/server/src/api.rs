//! The answer of `GET /api/cluster`.
//!
//! The command line of one release reads it from nodes of another, so fields are added and never removed,
//! and each has a default.

pub mod sites;

use serde::{Deserialize, Serialize};

/// The header of an answer of `GET /api/feed` that says whether its cursor is past all that was acknowledged before the request.
pub const CAUGHT_UP: &str = "windlass-caught-up";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterView {
    pub cluster_id: String,
    /// The catalog log entry that this view reflects.
    pub sequence: u64,
    /// Equal on all nodes at an equal `sequence`.
    pub digest: String,
    /// The store did not answer, so there may be newer entries.
    pub stale: bool,
    /// This site is a standby. `nodes` and `absent` are its own, and their incarnations are in no order.
    pub standby: bool,
    pub committed_level: u16,
    /// Whether the unnamed hold is set. `upgrade.holds` lists the others.
    pub held: bool,
    /// The entry that last lowered the level, if any has.
    pub lowered_at: Option<u64>,
    /// The highest level before that entry.
    pub lowered_from: Option<u16>,
    pub coordinator: Option<String>,
    /// The members that write streams, by stream.
    #[serde(default)]
    pub writers: Vec<String>,
    /// The zones and nodes that an operator has cordoned.
    pub cordons: Vec<String>,
    /// How many shards have yet to go back to nodes that have returned. Releases before 0.9.1 do not say.
    pub shards_due_home: usize,
    /// Whether the node that answers has had a PROXY header in the last minute. Releases before 0.9.1 do not say.
    pub gets_proxy_headers: bool,
    pub databases: usize,
    pub tables: u64,
    /// Views, and tables without time.
    pub other_tables: usize,
    /// The current members.
    pub nodes: Vec<NodeView>,
    /// Former members that are expected back.
    pub absent: Vec<AbsentView>,
    /// Those of `nodes` and `absent` that have not run since the bucket was restored, and may be running the original.
    pub inherited: Vec<String>,
    /// The last run of a node before that restore, or 0 if there was none. It tells a restored copy from its original, whose
    /// ID it has. Releases before 0.9.1 do not say.
    pub restored_after: Option<u64>,
    pub upgrade: UpgradeView,
}

impl ClusterView {
    /// Whether a restore is known to have parted the two.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        self.restored_after.zip(other.restored_after).is_some_and(|(one, other)| one != other)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeView {
    pub name: String,
    pub url: String,
    pub version: String,
    pub level: u16,
    pub zone: Option<String>,
    /// `node` or `query`.
    pub role: String,
    /// `active` or `draining`.
    pub state: String,
    /// Why it is given no work: `cordoned`, `silent`, `lossy` or `storeless`.
    pub off_duty: Option<String>,
    /// Higher for each later join of any node.
    pub incarnation: u64,
    pub shards: usize,
    pub joined_at: String,
}

/// The work that is still behind a cordon.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct CordonView {
    pub nodes: Vec<String>,
    pub shards: usize,
    pub streams: usize,
    /// A process of the bundled store may still lead there.
    pub store_leads: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct AbsentView {
    pub name: String,
    pub version: String,
    pub level: u16,
    pub zone: Option<String>,
    /// `left` or `evicted`.
    pub state: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct UpgradeView {
    /// The highest level that every member supports.
    pub supported_level: u16,
    /// The highest level that any member supports.
    pub newest_level: u16,
    /// `current`, `mixed`, `held`, `awaiting_operator`, `soaking` or `lowering`.
    pub outlook: String,
    /// The outlook in a sentence or two.
    pub summary: String,
    pub rises_at: Option<String>,
    /// The members below `newest_level`.
    pub blockers: Vec<String>,
    /// What `newest_level` adds, as far as the answering node's release knows.
    pub unlocks: Vec<String>,
    /// The named holds.
    pub holds: Vec<HoldView>,
    /// The latest roll.
    pub roll: Option<RollView>,
    /// The lowering that is under way.
    pub lowering: Option<LoweringView>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct LoweringView {
    pub to_level: u16,
    /// The entry that began it.
    pub since: u64,
    pub left: Vec<LeftView>,
    /// The members that have something left, or have not reported.
    pub waiting_for: Vec<String>,
    pub summary: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct LeftView {
    pub what: String,
    pub count: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct HoldView {
    pub name: String,
    pub owner: String,
    pub since: String,
    /// For operators only, since it may quote data.
    pub reason: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RollView {
    pub phase: windlass_roll::Phase,
    pub summary: String,
    /// How many of all the `nodes` are back, and which are on their way.
    pub restarted: usize,
    pub nodes: usize,
    pub restarting: Vec<String>,
    /// Why the verdict is bad. For operators only, since it may quote data.
    pub evidence: Vec<String>,
}
