//! Joining, and joining again.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use windlass_base::Env;
use windlass_blob::pairing::PairingError;
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::Departure;
use windlass_cluster::{Arrival, Membership, Watched};
use windlass_gather::Reader;
use windlass_ingest::{Neighbours, Receiver, TimeSource};
use windlass_limits::Limits;
use windlass_log::{CommitError, Halt, Log, LogError};
use windlass_peer::Network;
use windlass_shard::Shards;
use windlass_standby::{Mirror, Site};

use crate::node::{Phase, State};
use crate::segment_store::SegmentStore;
use crate::{Fatal, NodeConfig, Session};

/// The mean pause between two attempts to join.
const REJOIN_PAUSE: Duration = Duration::from_millis(200);
/// How long a restarted node may load schemas before it joins. Requests load the rest.
const WARM_UP: Duration = Duration::from_millis(1200);

const REMEDY_FOR_A_COPY: &str = "If this bucket is a restored copy, stop every node of the original first, or \
                                 give the copy's nodes another peer secret";

pub(crate) struct Lifecycle {
    env: Env,
    bucket: Bucket,
    network: Arc<Watched>,
    config: NodeConfig,
    site: Site,
    state: watch::Sender<State>,
    /// There once the cluster's ID is known.
    membership: Option<Arc<Membership>>,
    arrival: Arrival,
}

impl Lifecycle {
    pub fn new(
        env: Env,
        bucket: Bucket,
        network: Arc<dyn Network>,
        config: NodeConfig,
        site: Site,
        state: watch::Sender<State>,
    ) -> Self {
        let network = Arc::new(Watched::new(network));
        Self { env, bucket, network, config, site, state, membership: None, arrival: Arrival::Start }
    }

    pub async fn run(mut self) {
        let evictions = self.env.metrics().counter("evictions", "Times that this node was evicted");
        while !self.state.borrow().draining {
            let scope = self.env.child();
            let Err(ended) = self.stay(&scope).await;
            scope.cancel();
            self.membership.iter().for_each(|membership| membership.depart());
            self.set_phase(Phase::Outside);
            match ended {
                Ended::StoreAway(reason) => tracing::warn!(reason, "cannot join yet"),
                Ended::Evicted => {
                    tracing::warn!("this node was evicted; it has dropped all work and will join afresh");
                    evictions.inc();
                    self.arrival = Arrival::AfterEviction;
                }
                Ended::Left => return,
                Ended::RoleChanged => {
                    self.arrival = Arrival::Start;
                    continue;
                }
                Ended::Fatal(reason) => return self.set_phase(Phase::Failed(Fatal(reason))),
            }
            sleep(self.env.jitter(REJOIN_PAUSE)).await;
        }
    }

    /// Runs one incarnation in `scope`, and returns why it ended or never began.
    async fn stay(&mut self, scope: &Env) -> Result<std::convert::Infallible, Ended> {
        if let Some(mirror) = self.site.stand_by(scope, &self.config.log).await? {
            return Err(Box::pin(self.stand_by(scope, mirror)).await);
        }
        match self.be_member(scope).await {
            // It slept while its site became a standby, and has found the bucket changed.
            Err(Ended::Fatal(_)) if self.site.is_standby().await => Err(Ended::RoleChanged),
            ended => ended,
        }
    }

    /// Before the join, which has this node's last streams sealed.
    async fn put_spares_back(&self, log: &Log) -> Result<(), windlass_blob::StoreError> {
        let Some(spares) = &self.config.shards.streams.spares else { return Ok(()) };
        let left = spares.left();
        if let Some(bookmark) = self.config.log.bookmark.as_ref().filter(|_| !left.is_empty())
            && bookmark.is_continued_by(&self.bucket, log).await?
        {
            let won = Vec::from_iter(left.iter().filter(|it| spares.had_won(it.0)).cloned());
            windlass_stream::spare::put_back(&self.bucket, &log.current(), left).await?;
            windlass_stream::spare::keep_sealed_over(&self.bucket, &log.current(), won).await?;
        }
        spares.discard_left();
        Ok(())
    }

    async fn be_member(&mut self, scope: &Env) -> Result<std::convert::Infallible, Ended> {
        let network: Arc<dyn Network> = self.network.clone();
        let open = Log::open(scope, self.bucket.clone(), network.clone(), self.config.log.clone());
        let (trial, log) = tokio::join!(biased; self.bucket.test_conditions(), open);
        trial?;
        let log = log.map_err(|error| match error {
            LogError::Halted(halt @ Halt::TooOld { .. }) => Ended::Fatal(halt.to_string()),
            error => CommitError::Log(error).into(),
        })?;
        let segment_store = SegmentStore::new(scope, &self.bucket, &log);
        segment_store.admit(false).await?;
        let membership = self.meet(&log);
        if !self.site.may_join(&log).await? {
            return Err(Ended::RoleChanged);
        }
        self.put_spares_back(&log).await?;
        let _ = timeout(WARM_UP, log.preload(std::mem::take(&mut self.config.familiar))).await;
        let NodeConfig { name, url, version, .. } = &self.config;
        let joined = tokio::select! {
            biased;
            halt = log.stopped() => Err(LogError::Halted(halt).into()),
            joined = membership.join(scope, &log, [name, url, version], self.arrival) => joined,
        };
        let term = log.current().site_term();
        let incarnation = joined.map_err(|error| match error {
            CommitError::Log(LogError::Halted(halt @ Halt::WrongBucket(_))) => {
                Ended::Fatal(format!("{halt}. {REMEDY_FOR_A_COPY}"))
            }
            error => error.into(),
        })?;
        segment_store.admit(true).await?;
        let shards = self.shards(scope, &log);
        let reader = Reader::new(scope, network.clone(), log.clone());
        windlass_chores::start(
            scope,
            self.bucket.clone(),
            reader,
            shards.clock(),
            self.config.shards.flush_interval,
        );
        membership.serve(scope, &log, incarnation, shards.clone());
        let moved = log.current().note_zone(name, self.config.zone.as_deref());
        if !moved.is_empty() {
            log.commit(moved).await?;
        }
        let session = self.session(scope, &log, shards);
        self.site.lead(scope, log.clone(), session.shards.clone()).await?;
        tracing::info!(name, %incarnation, level = %log.current().level(), "joined the cluster");
        let session = Arc::new(session);
        scope.spawn(crate::descent::run(session.clone()));
        self.set_phase(Phase::Member(session, membership));
        tokio::select! {
            biased;
            halt = log.stopped() => Err(if log.current().site_term() > term { Ended::RoleChanged } else { halt.into() }),
            () = self.site.rejoined() => Err(Ended::RoleChanged),
            why = segment_store.agree() => Err(Ended::Fatal(why)),
        }
    }

    /// Answers queries as a standby's node in `scope`, and returns why that ended.
    async fn stand_by(&mut self, scope: &Env, mirror: Arc<Mirror>) -> Ended {
        self.config.log.cluster = Some(mirror.cluster());
        // They are of a history that has ended, and no erasure would reach them.
        self.config.shards.streams.spares.iter().for_each(|spares| spares.discard_left());
        let serve = async {
            let log = loop {
                match mirror.log().await.map_err(Ended::from) {
                    Ok(log) => break log,
                    Err(Ended::StoreAway(reason)) => {
                        tracing::warn!(reason, "cannot read the standby's catalog yet")
                    }
                    Err(ended) => return ended,
                }
                sleep(REJOIN_PAUSE).await;
            };
            let session = self.session(scope, &log, self.shards(scope, &log));
            let reader = session.reader.clone().as_of(mirror.moments());
            let limits = Limits::start(scope, self.network.clone(), reader.clone());
            let session = Session { reader, limits, ..session };
            tracing::info!(name = self.config.name, "answering queries at a standby site");
            self.set_phase(Phase::Standby(Arc::new(session)));
            // Unlike a member, it has no eviction to read first.
            Ended::Fatal(log.stopped().await.to_string())
        };
        tokio::select! {
            biased;
            () = mirror.ended() => Ended::RoleChanged,
            ended = serve => ended,
        }
    }

    fn shards(&self, scope: &Env, log: &Log) -> Shards {
        Shards::start(
            scope,
            self.bucket.clone(),
            self.network.clone(),
            log.clone(),
            windlass_shard::Config {
                undo_window: self.config.cluster.undo_window,
                ..self.config.shards.clone()
            },
        )
    }

    fn session(&self, scope: &Env, log: &Log, shards: Shards) -> Session {
        let neighbours = Neighbours { streams: shards.streams().clone(), time: cluster_time(shards.clone()) };
        let reader = Reader::new(scope, self.network.clone(), log.clone())
            .pushing(shards.pusher())
            .taking_from(shards.handover());
        let limits = Limits::start(scope, self.network.clone(), reader.clone());
        let receiver = Receiver::new(scope, log.clone(), neighbours, self.config.receiver.clone());
        Session {
            incarnation: log.incarnation(),
            receiver: receiver.held_to(limits.clone()),
            reader,
            limits,
            feeds: windlass_feed::Feeds::new(
                scope,
                log.clone(),
                shards.streams().clone(),
                shards.clock(),
                self.config.cluster.undo_window,
                self.config.feed_bytes,
            ),
            log: log.clone(),
            shards,
            soak: self.config.cluster.soak,
            undo_window: self.config.cluster.undo_window,
        }
    }

    /// Ties this process to the cluster whose log it has opened. From now on an emptied bucket is an error,
    /// not a new cluster.
    fn meet(&mut self, log: &Log) -> Arc<Membership> {
        let cluster = log.current().cluster();
        self.config.log.cluster = Some(cluster);
        self.network.identify(cluster, self.config.log.level);
        let (bucket, network) = (self.bucket.clone(), self.network.clone());
        let start = || Membership::start(&self.env, bucket, network, cluster, self.config.cluster);
        self.membership.get_or_insert_with(start).clone()
    }

    fn set_phase(&self, phase: Phase) {
        self.state.send_modify(|state| state.phase = phase);
    }
}

fn cluster_time(shards: Shards) -> TimeSource {
    Arc::new(move || {
        let shards = shards.clone();
        Box::pin(async move { shards.settled_time().await.map_err(|error| error.to_string()) })
    })
}

/// Why an incarnation ended or never began, by what the node does next.
enum Ended {
    StoreAway(String),
    Evicted,
    Left,
    /// Its site has become the primary, or a standby.
    RoleChanged,
    Fatal(String),
}

impl From<Halt> for Ended {
    fn from(halt: Halt) -> Self {
        match halt {
            Halt::Departed(Departure::Evicted) => Self::Evicted,
            Halt::Departed(Departure::Left) => Self::Left,
            // This node may have slept, and the level fallen again. Only a log that is opened anew can tell.
            Halt::TooOld { .. } => Self::StoreAway(halt.to_string()),
            _ => Self::Fatal(halt.to_string()),
        }
    }
}

impl From<CommitError> for Ended {
    fn from(error: CommitError) -> Self {
        match error {
            CommitError::Log(LogError::Unavailable(reason)) => Self::StoreAway(reason),
            CommitError::Log(LogError::Halted(halt)) => halt.into(),
            CommitError::Refused(refusal) => Self::Fatal(refusal.to_string()),
        }
    }
}

impl From<windlass_standby::Error> for Ended {
    fn from(error: windlass_standby::Error) -> Self {
        match error {
            windlass_standby::Error::Unavailable(why)
            | windlass_standby::Error::Log(LogError::Unavailable(why)) => Self::StoreAway(why),
            error => Self::Fatal(error.to_string()),
        }
    }
}

impl From<StoreError> for Ended {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unavailable(reason) => Self::StoreAway(reason),
            StoreError::Refused(_) => Self::Fatal(error.to_string()),
        }
    }
}

impl From<PairingError> for Ended {
    fn from(error: PairingError) -> Self {
        match error {
            PairingError::Mismatch(why) => Self::Fatal(why),
            PairingError::Store(error) => error.into(),
        }
    }
}
