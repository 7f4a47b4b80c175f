//! The HTTP interface of a node: writes, queries, administration and the console.
//!
//! This crate turns requests into calls on the [`Door`], and their outcomes into the
//! statuses and bodies that InfluxDB's clients expect. It knows nothing of shards, the WAL or the store.

pub mod api;
mod auth;
mod body;
mod error;
mod listener;
mod pressure;
mod process;
mod routes;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::OnceCell;
use windlass_base::Incarnation;
use windlass_door::{Door, end_revoked_queries};

pub use crate::listener::Listener;
use crate::routes::{Links, Routes};

/// How much longer than a query may run a stopping node waits for its last rows to be taken.
const FINISH_MARGIN: Duration = Duration::from_secs(5);
/// How long a node that stops gives its loads. With the margins, that is well within the three minutes of `deploy/`.
const LOAD_FINISH: Duration = Duration::from_secs(120);
const LOOK_FOR_LOADS_EVERY: Duration = Duration::from_millis(100);
const COUNT_CLIENTS_EVERY: Duration = Duration::from_secs(1);

pub struct Config {
    /// The release, as `/ping` reports it.
    pub version: String,
    /// For the whole process, in bytes.
    pub memory_limit: usize,
    /// How long a query may run. A node that is stopping waits that long for those in progress.
    pub query_time: Duration,
}

pub struct Server {
    door: Arc<Door>,
    version: String,
    links: Links,
    postgres: Option<Listener>,
    query_time: Duration,
    /// The latest incarnation from before the bucket was restored, once that has been read.
    last_inherited: OnceCell<Option<Incarnation>>,
}

impl Server {
    pub fn new(door: Arc<Door>, config: Config) -> Self {
        let Config { version, memory_limit, query_time } = config;
        door.env.spawn(pressure::enforce(door.clone(), memory_limit));
        Self {
            door,
            version,
            links: Links::default(),
            postgres: None,
            query_time,
            last_inherited: OnceCell::new(),
        }
    }

    /// Also takes PostgreSQL's protocol, on this port.
    #[must_use]
    pub fn with_postgres(self, postgres: Option<Listener>) -> Self {
        Self { postgres, ..self }
    }

    /// Serves until `stop` gives a grace time, and then drains without failing a request:
    ///
    /// 1. `/ready` turns off, and every answer asks its client to close the connection.
    /// 2. The shards are handed over. Requests are served meanwhile, and for at least the grace time.
    /// 3. The ports close, and open requests finish. So do the scans that this node runs for other nodes' queries.
    /// 4. The node spends the prepared statements whose values it holds, and leaves the cluster.
    pub async fn run(mut self, listener: Listener, stop: impl Future<Output = Duration>) {
        let (postgres, server) = (self.postgres.take(), Arc::new(self));
        // Queries run on after the port has closed, and tokens are revoked then too.
        tokio::select! {
            never = end_revoked_queries(&server.door) => match never {},
            () = Self::serve_and_drain(&server, listener, postgres, stop) => {}
        }
    }

    async fn serve_and_drain(
        server: &Arc<Self>,
        listener: Listener,
        postgres: Option<Listener>,
        stop: impl Future<Output = Duration>,
    ) {
        let drained = async {
            let grace = stop.await;
            tracing::info!(?grace, "draining");
            server.door.begin_to_drain();
            tokio::join!(server.hand_over(), tokio::time::sleep(grace));
        };
        tokio::select! {
            never = listener.accept(&server.door, Routes::new(server.clone())) => match never {},
            Some(never) = async { Some(postgres?.accept_postgres(&server.door).await) } => match never {},
            never = server.door.slots.sweep() => match never {},
            never = server.door.spread.watch(&server.door.env, &server.door.node) => match never {},
            never = server.count_clients() => match never {},
            () = drained => {}
        }
        let deadline = tokio::time::Instant::now() + server.query_time + FINISH_MARGIN;
        let finished = tokio::select! {
            () = server.door.slots.finish() => true,
            () = server.outwait_loads(deadline) => false,
        };
        if !finished {
            tracing::warn!("some requests have run for longer than a query may, and are cut off");
        }
        let _ = tokio::time::timeout_at(deadline, server.door.node.finish_scans()).await;
        if !server.spend_bindings().await {
            return tracing::warn!(
                "not every node could be told of the values that are bound here, so this one stops as in a crash"
            );
        }
        server.door.node.leave().await;
        tracing::info!("drained");
    }

    /// Returns at `deadline`, or once the loads have ended and their answers have had time to go out. Those that take too
    /// long are told how far they have come.
    async fn outwait_loads(&self, deadline: tokio::time::Instant) {
        let (loads, mut deadline) = (&self.door.loads, deadline);
        let last_call = tokio::time::Instant::now() + self.query_time.max(LOAD_FINISH);
        while loads.view().oldest_running.is_some() || tokio::time::Instant::now() < deadline {
            let now = tokio::time::Instant::now();
            if now >= last_call + 2 * FINISH_MARGIN {
                return;
            } else if now >= last_call {
                loads.end_all();
            }
            if loads.view().oldest_running.is_some() {
                deadline = deadline.max(now + FINISH_MARGIN);
            }
            tokio::time::sleep(LOOK_FOR_LOADS_EVERY).await;
        }
    }

    async fn count_clients(&self) -> Infallible {
        loop {
            self.door.env.note_clients(self.door.slots.open());
            self.door.env.doze(COUNT_CLIENTS_EVERY).await;
        }
    }

    /// A standby's node is asked for no values once it has left its seat. If it cannot spend them, it keeps that until it is missed.
    async fn hand_over(&self) {
        if self.door.node.session().is_none_or(|it| !it.log.is_mirror()) || self.spend_bindings().await {
            self.door.node.hand_over().await;
        }
    }

    /// Whether the node may leave in the planned way, which tells the others that no values of a prepared statement were lost.
    async fn spend_bindings(&self) -> bool {
        let (engine, Some(session)) = (&self.door.engine, self.door.node.session()) else {
            return !self.door.engine.holds_bindings();
        };
        let are_spent = engine.spend_bindings(&session.reader).await;
        engine.hand_over_runs(&session.reader).await;
        are_spent
    }
}
