//! The real network: requests multiplexed over TCP, with a shared secret, and encrypted between machines.
//!
//! A node opens a connection to a peer for each [`Lane`] when it first needs it, and for the busy lanes one from each
//! event loop. It closes them when idle, and keeps at most [`MAX_KEPT_CONNECTIONS`], whatever the size of the cluster.

mod frame;
mod handshake;
mod inbound;
mod outbound;
mod pool;
mod socket;

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use windlass_base::metrics::Counter;
use windlass_base::{ClusterId, Env, Level};
use windlass_tls::{Certificates, Complaints};

use self::handshake::Keys;
pub use self::pool::MAX_KEPT_CONNECTIONS;
use self::pool::Pool;
use crate::{Address, CallError, Handler, MAX_MESSAGE_BYTES, Network, Service, Services};

/// How long connecting and the handshake may take together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection whose bytes go unacknowledged this long is closed. Left open, TCP's back-off would keep it
/// silent long after a partition has healed.
const DEAD_LINK_TIMEOUT: Duration = Duration::from_secs(4);
/// Only an idle link is probed, and a large cluster has thousands.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(20);

/// How a node meets its peers.
#[derive(Clone)]
pub struct TcpConfig {
    /// The `host:port` at which peers reach the listener.
    pub advertise: Address,
    /// The same on every node. It is proved, never sent. `NEW,OLD` stands for both.
    pub secret: String,
    pub certificates: Option<Arc<Certificates>>,
}

/// Keeps a probe from queueing behind a batch or the catalog's entries, and a batch from queueing behind a scan's result.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Control,
    Log,
    Write,
    Scan,
    /// These two are encrypted even on loopback, where a tunnel to the other site may begin.
    Site,
    SiteObjects,
}

impl Lane {
    fn is_busy(self) -> bool {
        matches!(self, Self::Write | Self::Scan)
    }
}

impl From<Service> for Lane {
    fn from(service: Service) -> Self {
        match service {
            Service::Probe | Service::Placement | Service::Liveness => Self::Control,
            Service::Log | Service::Tail => Self::Log,
            Service::Write | Service::Stream | Service::Referral | Service::Limits => Self::Write,
            Service::Scan | Service::Block | Service::Queries | Service::Detour | Service::Help => Self::Scan,
            Service::Site => Self::Site,
            Service::SiteObjects => Self::SiteObjects,
        }
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// What both directions need.
struct Endpoint {
    env: Env,
    advertise: Address,
    keys: Keys,
    complaints: Complaints,
    identity: OnceLock<(ClusterId, Level)>,
    services: Services,
    connections: Pool,
    /// Calls to other nodes, by the number of the service.
    calls: [Counter; Service::ALL.len()],
}

/// A [`Network`] over TCP.
pub struct TcpNetwork(Arc<Endpoint>);

impl TcpNetwork {
    /// Takes peers' connections on `listener` until `env` is cancelled.
    pub fn start(env: &Env, listener: TcpListener, config: TcpConfig) -> Arc<Self> {
        let endpoint = Arc::new(Endpoint {
            env: env.clone(),
            keys: Keys::new(&config),
            advertise: config.advertise,
            complaints: Complaints::default(),
            identity: OnceLock::new(),
            services: Services::default(),
            connections: Pool::default(),
            calls: Service::ALL.map(|service| env.metrics().counter(calls_metric(service), "Calls to peers")),
        });
        env.spawn(inbound::listen(endpoint.clone(), listener));
        let shared = endpoint.clone();
        env.spawn(async move { shared.connections.close_idle().await });
        Arc::new(Self(endpoint))
    }
}

#[async_trait]
impl Network for TcpNetwork {
    fn address(&self) -> &Address {
        &self.0.advertise
    }

    fn identify(&self, cluster: ClusterId, level: Level) {
        self.0.identity.get_or_init(|| (cluster, level));
    }

    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.0.services.serve(env, service, handler);
    }

    async fn call(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        if request.len() > MAX_MESSAGE_BYTES {
            return Err(CallError::NotSent(format!("the request is over {MAX_MESSAGE_BYTES} bytes")));
        }
        if to == self.address() {
            return self.0.services.dispatch(service, request).await;
        }
        self.0.calls[service as usize].inc();
        self.0.connections.get(&self.0, to, service.into()).call(service, request).await
    }
}

fn calls_metric(service: Service) -> &'static str {
    match service {
        Service::Probe => "peer_probe_calls",
        Service::Placement => "peer_placement_calls",
        Service::Log => "peer_log_calls",
        Service::Tail => "peer_tail_calls",
        Service::Write => "peer_write_calls",
        Service::Scan => "peer_scan_calls",
        Service::Block => "peer_block_calls",
        Service::Queries => "peer_queries_calls",
        Service::Referral => "peer_referral_calls",
        Service::Stream => "peer_stream_calls",
        Service::Detour => "peer_detour_calls",
        Service::Site | Service::SiteObjects => "peer_site_calls",
        Service::Liveness => "peer_liveness_calls",
        Service::Limits => "peer_limits_calls",
        Service::Help => "peer_help_calls",
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_AFTER)?;
    sockopt::set_tcp_keepintvl(socket, Duration::from_secs(1))?;
    #[cfg(target_os = "linux")]
    sockopt::set_tcp_user_timeout(socket, DEAD_LINK_TIMEOUT.as_millis() as u32)?;
    Ok(())
}
