//! The settings of membership, placement and upgrades. None of them bears on correctness.

use std::time::Duration;

/// How a node behaves towards the rest of the cluster.
#[derive(Clone, Copy, Debug)]
pub struct ClusterConfig {
    /// How long a probe may go unanswered before its target is suspected. A silent node is evicted after
    /// about twice this; one whose port is closed, at once.
    pub failure_timeout: Duration,
    /// How long every member must have run a new level before it is committed.
    pub soak: Duration,
    /// Whether it may raise a stopped cluster to the oldest level at which it runs, which ends the way back to older releases.
    pub migrate: bool,
    /// Whether a migration may replay old WALs that no backup has shown to be whole.
    pub accept_loss: bool,
    /// How long a drop or a shortened retention that this node is asked for can be undone.
    pub undo_window: Duration,
    /// The points a second above which a shard is split. Without it, that follows from what its owner can carry.
    pub split_above: Option<u64>,
    /// A shard that takes this many points a second has a standing follower in another zone.
    pub heir_above: u64,
    /// There is a home for each so many stored bytes, which is what one can cache.
    pub home_bytes: u64,
    /// At least this many homes write a stream, if there are as many members.
    pub least_streams: usize,
    /// Only the simulation's staged races turn this off. Homes move a stream after its shard, where a script must decide who writes.
    pub chooses_homes: bool,
    /// How often load is surveyed, and shards are split and moved to even it out.
    pub balance_interval: Duration,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            failure_timeout: Duration::from_millis(1200),
            soak: Duration::from_secs(3600),
            migrate: false,
            accept_loss: false,
            undo_window: Duration::from_secs(24 * 3600),
            split_above: None,
            heir_above: 20_000,
            home_bytes: 8 << 30,
            least_streams: 1,
            chooses_homes: true,
            balance_interval: Duration::from_secs(5),
        }
    }
}

/// Every timer of failure detection, as a multiple of the failure timeout, so that they stay in order.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing(pub Duration);

impl Timing {
    pub fn probe_interval(self) -> Duration {
        self.0 / 6
    }

    /// How long a neighbour holds a probe back before it answers.
    pub fn hold(self) -> Duration {
        self.0 / 3
    }

    /// How long a slow answer earns a peer more time, and how much more at most.
    pub fn slowness_memory(self) -> Duration {
        self.0 * 4
    }

    pub fn longest_allowance(self) -> Duration {
        self.0 * 3
    }

    pub fn suspect_after(self) -> Duration {
        self.0
    }

    /// For the roll call that follows a suspicion, and again for a witness's attempt.
    pub fn second_opinion(self) -> Duration {
        self.0 / 3
    }

    /// How long a silent member is left to its own watchers.
    pub fn watchers_turn(self) -> Duration {
        self.0 * 2
    }

    /// For a ping that asks its receiver to try others.
    pub fn witness_patience(self) -> Duration {
        self.0 * 3 / 4
    }

    /// How long the store must be silent for a node to report itself blind.
    pub fn blind_after(self) -> Duration {
        self.0 / 2
    }

    /// How long a member may stay blind while the store answers its watcher. After an outage, every node
    /// hears from the store again well within this.
    pub fn blind_limit(self) -> Duration {
        self.0 * 3 / 2
    }

    /// The same when other members are blind too.
    pub fn shared_blind_limit(self) -> Duration {
        self.0 * 20
    }

    /// How long a member that no write waits for may be silent before it loses its work.
    pub fn owner_patience(self) -> Duration {
        self.0 / 12
    }

    /// How long a judge and its witnesses wait before a member loses its work. Writes wait meanwhile, so it has a bound.
    pub fn sideline_after(self) -> Duration {
        self.owner_patience().min(Duration::from_millis(100))
    }

    /// A backup takes 10 s without one for a cluster that has stopped.
    pub fn heartbeat_interval(self) -> Duration {
        (self.0 * 3 / 4).min(Duration::from_secs(2))
    }

    /// How long a minority waits for a majority, if there is one, to evict it.
    pub fn minority_wait(self) -> Duration {
        self.0 * 2
    }

    /// How long the heartbeat must stand still for an outsider to take the whole cluster for dead. It is
    /// longer than any survivors need to evict a dead steward and take over the heartbeat.
    pub fn dead_cluster_wait(self) -> Duration {
        self.0 * 5
    }
}
