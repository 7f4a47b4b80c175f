//! One node's part in the cluster, from admission to departure.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{ClusterId, Env, Incarnation};
use windlass_blob::Bucket;
use windlass_log::{CommitError, Log};
use windlass_shard::Shards;

use crate::admission::{await_admission, check_not_moved};
use crate::config::Timing;
use crate::gauge::Gauge;
use crate::heartbeat::Heartbeat;
use crate::liveness::Liveness;
use crate::placement::Policy;
use crate::probe::{Prober, Standing};
use crate::steward::Steward;
use crate::undo::finalize_overdue;
use crate::watched::Watched;
use crate::{Arrival, ClusterConfig, OLDEST_RELEASE, capacity, detour, migration, survey};

/// What a process knows of its peers. It outlives incarnations, since an outsider answers probes too.
pub struct Membership {
    pub(crate) config: ClusterConfig,
    pub(crate) timing: Timing,
    pub(crate) bucket: Bucket,
    pub(crate) network: Arc<Watched>,
    pub(crate) prober: Arc<Prober>,
    pub(crate) heartbeat: Heartbeat,
    pub(crate) gauge: Arc<Gauge>,
    /// When it last knew itself to be a member, with no gap since in which it could have been evicted unawares.
    pub(crate) current_at: Mutex<Instant>,
}

impl Membership {
    /// Starts answering probes.
    pub fn start(
        env: &Env,
        bucket: Bucket,
        network: Arc<Watched>,
        cluster: ClusterId,
        config: ClusterConfig,
    ) -> Arc<Self> {
        let timing = Timing(config.failure_timeout);
        let (gauge, current_at) = (Arc::new(Gauge::new(env)), Mutex::new(Instant::now()));
        let read = gauge.clone();
        let prober =
            Prober::start(env, network.unwatched(), bucket.clone(), move || read.running().is_full(), timing);
        detour::serve(env, &network.unwatched());
        let heartbeat = Heartbeat::new(&bucket, cluster, timing);
        Arc::new(Self { config, timing, bucket, network, prober, heartbeat, gauge, current_at })
    }

    /// Waits until this node and the members can reach each other, and then joins.
    pub async fn join(
        &self,
        env: &Env,
        log: &Log,
        [name, url, version]: [&str; 3],
        arrival: Arrival,
    ) -> Result<Incarnation, CommitError> {
        // Side by side, since each may have to watch the heartbeat for a while.
        let admission = async { Ok(await_admission(env, self, log, name, arrival).await?) };
        let ((), migrates, mut dead) =
            futures::try_join!(check_not_moved(self, log), migration::check(env, self, log), admission)?;
        let (before, oldest) = (log.current(), OLDEST_RELEASE.1);
        let migrates = migrates && before.committed_level() < oldest;
        if migrates {
            dead.extend(before.members().map(|member| member.incarnation));
        }
        // Once sent, a join may land at any time. Until we know how it ended, we prove nobody's death.
        self.prober.set_standing(Standing::Joining);
        log.suspect(dead);
        let joined = match arrival {
            Arrival::Start if migrates => log.join_with([name, url, version], migration::changes).await,
            Arrival::Start => log.join(name, url, version).await,
            Arrival::AfterEviction => log.rejoin(name, url, version).await,
        };
        log.suspect([]);
        if joined.is_ok() && migrates {
            tracing::info!(from = %before.committed_level(), to = %oldest, "migrated the cluster");
        }
        self.prober.set_standing(joined.as_ref().map_or(Standing::Outside, |me| Standing::Member(*me)));
        let me = joined?;
        migration::check_again(log).await?;
        check_not_moved(self, log).await.map(|()| me)
    }

    /// Watches peers, and acts as the steward when its turn comes, until `env` is cancelled.
    pub fn serve(self: &Arc<Self>, env: &Env, log: &Log, me: Incarnation, shards: Shards) {
        env.spawn(finalize_overdue(env.clone(), log.clone(), me, shards.clone()));
        let loads = Arc::default();
        let streams = shards.streams().clone();
        Liveness::start(env, self.clone(), log.clone(), streams, Arc::clone(&loads));
        *self.current_at.lock() = Instant::now();
        env.spawn(self.clone().stay_current(env.clone(), log.clone()));
        let surges = survey::serve(env, &*self.network, shards.clone(), self.gauge.clone(), log.own_limits());
        env.spawn(capacity::keep_to_smallest(self.clone(), log.clone()));
        env.spawn(survey::tell_of_surges(self.clone(), env.clone(), log.clone(), shards));
        env.spawn(Steward::new(env.clone(), self.clone(), log.clone(), loads).run(surges));
    }

    pub(crate) fn policy(&self, env: &Env) -> Policy {
        Policy { config: self.config, cores: env.cores(), is_store_billed: self.bucket.kind().is_billed() }
    }

    /// Records that the incarnation has ended.
    pub fn depart(&self) {
        self.prober.set_standing(Standing::Outside);
        self.network.set_judged(false);
    }

    /// Whether the store has been silent for so long that clients should try another node.
    pub fn is_blind(&self) -> bool {
        self.bucket.silence() > self.timing.minority_wait()
    }
}
