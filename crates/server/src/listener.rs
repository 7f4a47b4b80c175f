//! Accepting connections: HTTP/1.1 and HTTP/2 on one port, with TLS or without.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

const BACKLOG: u32 = 4096;
/// Longer than clients and load balancers keep an idle connection, so that it is they who close it. A
/// server that closes first races with the next request, and that request fails.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also the limit on a request's headers.
const CONNECTION_BUFFER_BYTES: usize = 64 << 10;
const ACCEPT_FAILURE_PAUSE: Duration = Duration::from_millis(100);
/// How long open requests may take once the port is closed. Only a long query needs more.
const FINISH_TIMEOUT: Duration = Duration::from_secs(20);

/// Room for open connections, each of which keeps a buffer.
#[derive(Clone)]
pub(crate) struct Slots {
    free: Arc<Semaphore>,
    kept_alive: usize,
}

impl Slots {
    /// Connections are kept alive while their buffers fit in `memory_bytes`. As many again are let in for one
    /// request each, so that a fleet's idle connections never lock a probe out. The rest wait in the kernel.
    pub fn new(memory_bytes: usize) -> Self {
        let kept_alive = memory_bytes / CONNECTION_BUFFER_BYTES;
        Self { free: Arc::new(Semaphore::new(2 * kept_alive)), kept_alive }
    }

    pub fn open(&self) -> usize {
        2 * self.kept_alive - self.free.available_permits()
    }

    pub fn are_scarce(&self) -> bool {
        self.open() > self.kept_alive
    }
}

/// A bound port.
pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<ServerConfig>) -> anyhow::Result<Self> {
        let tls = tls.map(|mut config| {
            config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
            Arc::new(config).into()
        });
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        Ok(Self { socket: listen().with_context(|| format!("cannot listen on {address}"))?, tls })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Serves until `closing` resolves, then closes the port and lets open requests finish.
    pub(crate) async fn serve(self, router: Router, slots: Slots, closing: impl Future<Output = ()>) {
        let open = GracefulShutdown::new();
        tokio::select! {
            () = self.accept(router, slots, &open) => {}
            () = closing => {}
        }
        if timeout(FINISH_TIMEOUT, open.shutdown()).await.is_err() {
            tracing::warn!("some requests were still running after {FINISH_TIMEOUT:?} and are cut off");
        }
    }

    async fn accept(self, router: Router, slots: Slots, open: &GracefulShutdown) {
        loop {
            let slot = slots.free.clone().acquire_owned().await.expect("the semaphore is never closed");
            match self.socket.accept().await {
                Ok((stream, client)) => {
                    let connection = converse(stream, self.tls.clone(), router.clone(), open.watcher());
                    tokio::spawn(async move {
                        if let Err(error) = connection.await {
                            tracing::debug!(%client, %error, "a connection failed");
                        }
                        drop(slot);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_FAILURE_PAUSE).await;
                }
            }
        }
    }
}

async fn converse(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    open: Watcher,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    stream.set_nodelay(true)?;
    // Frees the slot of a device that lost power.
    rustix::net::sockopt::set_socket_keepalive(&stream, true)?;
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(CONNECTION_BUFFER_BYTES);
    let service = TowerToHyperService::new(router);
    match tls {
        None => open.watch(builder.serve_connection(TokioIo::new(stream), service)).await,
        Some(tls) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await??;
            open.watch(builder.serve_connection(TokioIo::new(stream), service)).await
        }
    }
}
