//! Accepting connections: HTTP/1.1 and HTTP/2 on one port, and PostgreSQL's protocol on another, with TLS or without.

mod buffers;
mod connection;
mod secure;
mod socket;

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::yield_now;
use tokio::time::sleep;
use windlass_base::Env;
use windlass_door::handshakes::Handshakes;
use windlass_door::slots::{CONNECTION_BUFFER_BYTES, Occupant, Order};
use windlass_door::{Door, Proxies};
use windlass_postgres::Postgres;

use self::buffers::{PLAIN_BYTES, SECURE_BYTES};
pub(crate) use self::connection::{Connection, Exchange};
use self::secure::Secure;
use self::socket::{Peer, Socket};
use crate::routes::Routes;

const BACKLOG: u32 = 4096;
/// About what a new connection and its first request cost. A thousand clients that connect at once take equal turns
/// with the node's other work. Turns of a fixed number would leave them in the kernel for seconds when that is busy.
const ACCEPT_TAKES: Duration = Duration::from_micros(300);
/// So many connections of named proxies may have yet to say whose they are.
const MAX_UNNAMED: usize = 256;
const ACCEPT_FAILURE_PAUSE: Duration = Duration::from_millis(100);

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A bound port.
pub struct Listener {
    socket: TcpListener,
    tls: Option<ServerConfig>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<ServerConfig>) -> anyhow::Result<Self> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            // Each connection inherits these two. The second frees the slot of a device that lost power.
            socket.set_nodelay(true)?;
            socket.set_keepalive(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        Ok(Self { socket: listen().with_context(|| format!("cannot listen on {address}"))?, tls })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Takes connections for as long as it is polled. Dropping it closes the port, and none of them.
    pub(crate) async fn accept(self, door: &Door, routes: Routes) -> Infallible {
        let Door { env, slots, .. } = door;
        let mut http = Builder::new(Tasks(env.clone()));
        // `Connection::hung_up` tells a client that has gone from one that has only finished sending.
        // The buffer's size is also the limit on a request's headers.
        http.http1().half_close(true).max_buf_size(CONNECTION_BUFFER_BYTES);
        http.http2().max_header_list_size(CONNECTION_BUFFER_BYTES as u32);
        let tls = self.tls.map(|mut config| {
            config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
            Handshakes::new(config, env.parallelism())
        });
        let bytes = if tls.is_some() { SECURE_BYTES } else { PLAIN_BYTES };
        let port = Arc::new(Port { http, tls, routes });
        let converse = |stream, client| {
            let (port, connection) = (port.clone(), Connection::new(env, slots, stream, client));
            (connection.clone() as _, async move { port.converse(&connection).await })
        };
        Self::take_each(self.socket, door, bytes, converse).await
    }

    /// As [`Self::accept`].
    pub(crate) async fn accept_postgres(self, door: &Arc<Door>) -> Infallible {
        let postgres = Postgres::new(door.clone(), self.tls);
        Self::take_each(self.socket, door, CONNECTION_BUFFER_BYTES, |stream, client| {
            postgres.clone().converse(stream, client)
        })
        .await
    }

    /// Each connection is charged `bytes` from the start.
    async fn take_each<E: std::fmt::Display, F: Future<Output = Result<(), E>> + Send + 'static>(
        socket: TcpListener,
        Door { env, slots, proxies, .. }: &Door,
        bytes: usize,
        converse: impl Fn(TcpStream, SocketAddr) -> (Arc<dyn Occupant>, F),
    ) -> Infallible {
        let (mut turn_left, mut unnamed) = (Duration::ZERO, FuturesUnordered::new());
        loop {
            slots.make_room().await;
            let accepted = tokio::select! {
                biased;
                Some(named) = unnamed.next() => if let Ok(named) = named { Ok(named) } else { continue },
                accepted = socket.accept(), if unnamed.len() < MAX_UNNAMED => match accepted {
                    Ok((stream, peer)) if proxies.include(peer) => {
                        unnamed.push(Proxies::read_header(stream, peer));
                        continue;
                    }
                    direct => direct,
                },
            };
            match accepted {
                Ok((stream, client)) => {
                    let (connection, conversation) = converse(stream, client);
                    let slot = slots.take(connection, bytes);
                    Tasks::spawn(env, async move {
                        let _slot = slot;
                        if let Err(error) = conversation.await {
                            tracing::debug!(%client, %error, "a connection failed");
                        }
                    });
                    turn_left = turn_left.saturating_sub(ACCEPT_TAKES);
                    if turn_left.is_zero() {
                        let yielded = Instant::now();
                        yield_now().await;
                        turn_left = yielded.elapsed();
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_FAILURE_PAUSE).await;
                }
            }
        }
    }
}

struct Port {
    http: Builder<Tasks>,
    tls: Option<Handshakes>,
    routes: Routes,
}

impl Port {
    async fn converse(&self, connection: &Arc<Connection>) -> Result<(), Failure> {
        let socket = Socket(connection.clone());
        let Some(tls) = &self.tls else { return self.serve(connection, socket).await };
        // Boxed, so that a plain connection does not carry the room for it.
        Box::pin(async {
            let watched = connection.clone();
            let stream = tokio::select! {
                stream = tls.accept(socket, move || watched.stream.lock().peer() != Peer::Open) => Secure::new(stream?),
                () = connection.ordered() => return Ok(()),
            };
            connection.tls.get_or_init(|| Arc::downgrade(&stream.0));
            self.serve(connection, stream).await
        })
        .await
    }

    async fn serve(
        &self,
        connection: &Arc<Connection>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> Result<(), Failure> {
        let service = service_fn(|request| {
            let exchange = connection.begin(&request, Routes::is_harmless(&request));
            self.routes.answer(request, exchange).map(Ok::<_, Infallible>)
        });
        let mut serving = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        let mut hung_up = pin!(connection.hung_up());
        poll_fn(|context| {
            connection.stream.lock().follow_task();
            // The request stands still meanwhile. If it is a change, its client may have sent a later one elsewhere.
            let verdict = hung_up.as_mut().poll(context);
            if verdict.is_ready() || connection.is_in_doubt() {
                return verdict.map(Ok);
            }
            // A request that has arrived is read first, since it withdraws an order to close.
            while serving.as_mut().poll(context)?.is_pending() {
                match connection.take_order(context) {
                    Some(Order::Close) => break,
                    Some(Order::Finish) => serving.as_mut().graceful_shutdown(),
                    None => return hung_up.as_mut().poll(context).map(Ok),
                }
            }
            Poll::Ready(Ok(()))
        })
        .await
    }
}

/// Runs connections, and the requests of HTTP/2.
#[derive(Clone)]
struct Tasks(Env);

impl Tasks {
    /// A panic ends only this task, since a request holds nothing that others rely on.
    fn spawn(env: &Env, task: impl Future + Send + 'static) {
        env.detach(AssertUnwindSafe(task).catch_unwind().map(drop));
    }
}

impl<F: Future + Send + 'static> hyper::rt::Executor<F> for Tasks {
    fn execute(&self, task: F) {
        Self::spawn(&self.0, task);
    }
}
