//! The handle that a process holds.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_catalog::{NodeInfo, SiteNode};
use windlass_cluster::Membership;
use windlass_peer::Network;
use windlass_standby::Site;

use crate::lifecycle::Lifecycle;
use crate::{NodeConfig, Session};

/// A standby's node is not ready once its store has been silent for this long.
const STANDBY_BLIND_AFTER: Duration = Duration::from_millis(2400);

/// Why a node cannot go on. The process should print it and exit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Fatal(pub String);

#[derive(Clone, Default)]
pub(crate) enum Phase {
    #[default]
    Outside,
    Member(Arc<Session>, Arc<Membership>),
    Standby(Arc<Session>),
    Failed(Fatal),
}

#[derive(Default)]
pub(crate) struct State {
    pub phase: Phase,
    /// The process is stopping, so the node is not ready and does not join again.
    pub draining: bool,
}

/// A database node. Clones are cheap.
#[derive(Clone)]
pub struct Node {
    bucket: Bucket,
    site: Site,
    state: watch::Sender<State>,
}

impl Node {
    /// Joins the cluster in the background, and again after each eviction, until `env` is cancelled.
    pub fn start(env: &Env, bucket: Bucket, network: Arc<dyn Network>, config: NodeConfig) -> Self {
        let state = watch::Sender::new(State::default());
        let NodeConfig { name, url, version, mut site, .. } = config.clone();
        site.undo_window = config.cluster.undo_window;
        let info = NodeInfo { name, url, peer_address: network.address().to_string(), version };
        let site =
            Site::new(env, bucket.clone(), network.clone(), SiteNode { info, level: config.log.level }, site);
        env.spawn(
            Lifecycle::new(env.clone(), bucket.clone(), network, config, site.clone(), state.clone()).run(),
        );
        Self { bucket, site, state }
    }

    pub fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    pub fn site(&self) -> &Site {
        &self.site
    }

    /// The current incarnation, unless the node is between two.
    pub fn session(&self) -> Option<Arc<Session>> {
        match &self.state.borrow().phase {
            Phase::Member(session, _) | Phase::Standby(session) => Some(session.clone()),
            Phase::Outside | Phase::Failed(_) => None,
        }
    }

    /// Waits until the node is a member.
    pub async fn joined(&self) -> Result<Arc<Session>, Fatal> {
        self.phase(|phase| match phase {
            Phase::Outside => None,
            Phase::Member(session, _) | Phase::Standby(session) => Some(Ok(session.clone())),
            Phase::Failed(fatal) => Some(Err(fatal.clone())),
        })
        .await
    }

    /// Waits until the node cannot go on.
    pub async fn fatal(&self) -> Fatal {
        self.phase(|phase| if let Phase::Failed(fatal) = phase { Some(fatal.clone()) } else { None }).await
    }

    /// Whether the node should get traffic.
    pub fn is_ready(&self) -> bool {
        let state = self.state.borrow();
        !state.draining
            && match &state.phase {
                Phase::Member(session, membership) => {
                    membership.is_current() && session.why_shunned().is_none()
                }
                Phase::Standby(_) => self.bucket.silence() < STANDBY_BLIND_AFTER,
                Phase::Outside | Phase::Failed(_) => false,
            }
    }

    /// The first half of a drain: turns readiness off and gives the shards to others. The node still takes
    /// writes and queries.
    pub async fn hand_over(&self) {
        self.state.send_modify(|state| state.draining = true);
        self.site.retire().await;
        let phase = self.state.borrow().phase.clone();
        if let Phase::Member(session, membership) = phase {
            session.hand_over(|| membership.is_blind()).await;
        }
    }

    /// Waits for the scans that began here before the shards moved, for as long as their queries read them.
    pub async fn finish_scans(&self) {
        if let Some(session) = self.session() {
            session.shards.finish_scans().await;
        }
    }

    /// The second half of a drain, for when the last client has been answered.
    pub async fn leave(&self) {
        self.state.send_modify(|state| state.draining = true);
        if let Some(session) = self.session().filter(|it| !it.log.is_mirror()) {
            session.leave().await;
        }
    }

    async fn phase<T>(&self, pick: impl Fn(&Phase) -> Option<T>) -> T {
        let mut states = self.state.subscribe();
        loop {
            if let Some(picked) = pick(&states.borrow_and_update().phase) {
                return picked;
            }
            states.changed().await.expect("this handle is a sender");
        }
    }
}
