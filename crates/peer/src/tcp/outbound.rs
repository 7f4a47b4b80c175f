//! Connections that this node opened.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use windlass_base::HashMap;

use super::frame::{Frame, QUEUE_FRAMES};
use super::handshake::{Role, shake};
use super::{CONNECT_TIMEOUT, Endpoint, Lane, Stream, tune};
use crate::{Address, CallError, Service};

/// A connection that carries no call for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// One lane to one peer. A failed connection is forgotten, and the next call opens another.
pub(super) struct Connection {
    requests: mpsc::Sender<Frame>,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    last: u32,
    waiting: HashMap<u32, Waiter>,
    /// Why the connection ended, once it has.
    closed: Option<String>,
}

struct Waiter {
    reply: oneshot::Sender<Result<Bytes, CallError>>,
    /// Whether any of the request may have left this process.
    written: bool,
}

/// Forgets a call whose caller has gone.
struct Waiting<'a>(&'a Connection, u32);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.calls.lock().waiting.remove(&self.1);
    }
}

impl Connection {
    pub fn to(endpoint: &Arc<Endpoint>, address: &Address, lane: Lane) -> Arc<Self> {
        let mut connections = endpoint.connections.lock();
        let open = connections.entry((address.clone(), lane)).or_insert_with(|| {
            let (requests, queue) = mpsc::channel(QUEUE_FRAMES);
            let connection = Arc::new(Self { requests, calls: Mutex::default() });
            endpoint.env.spawn(connection.clone().live(endpoint.clone(), (address.clone(), lane), queue));
            connection
        });
        open.clone()
    }

    pub async fn call(&self, service: Service, body: Bytes) -> Result<Bytes, CallError> {
        let (reply, outcome) = oneshot::channel();
        let waiting = {
            let mut calls = self.calls.lock();
            if let Some(reason) = &calls.closed {
                return Err(CallError::NotSent(reason.clone()));
            }
            calls.last = calls.last.wrapping_add(1);
            let call = calls.last;
            calls.waiting.insert(call, Waiter { reply, written: false });
            Waiting(self, call)
        };
        // If the queue has closed, the waiter is about to be told why.
        let _ = self.requests.send(Frame { call: waiting.1, code: service as u8, body }).await;
        outcome.await.expect("a waiter is answered before it is dropped")
    }

    async fn live(
        self: Arc<Self>,
        endpoint: Arc<Endpoint>,
        key: (Address, Lane),
        queue: mpsc::Receiver<Frame>,
    ) {
        let Err(error) = self.carry(&endpoint, &key.0, queue).await;
        if error.kind() == io::ErrorKind::PermissionDenied {
            tracing::warn!(peer = %key.0, %error, "cannot use a peer");
        }
        endpoint.connections.lock().remove(&key);
        let reason = format!("{}: {error}", key.0);
        let mut calls = self.calls.lock();
        for (_, waiter) in calls.waiting.drain() {
            let failure = if waiter.written { CallError::Lost } else { CallError::NotSent };
            let _ = waiter.reply.send(Err(failure(reason.clone())));
        }
        calls.closed = Some(reason);
    }

    async fn carry(
        &self,
        endpoint: &Endpoint,
        address: &str,
        mut queue: mpsc::Receiver<Frame>,
    ) -> io::Result<std::convert::Infallible> {
        let stream = timeout(CONNECT_TIMEOUT, connect(endpoint, address)).await??;
        let (reader, mut writer) = tokio::io::split(stream);
        let read = async {
            let mut reader = BufReader::new(reader);
            loop {
                let frame = Frame::read(&mut reader).await?;
                if let Some(waiter) = self.calls.lock().waiting.remove(&frame.call) {
                    let _ = waiter.reply.send(frame.into_outcome());
                }
            }
        };
        let write = async {
            let mut frames = Vec::new();
            loop {
                queue.recv_many(&mut frames, QUEUE_FRAMES).await;
                self.keep_awaited(&mut frames);
                Frame::write_all(&mut writer, &mut frames).await?;
            }
        };
        // Reading comes first so that a connection the peer has closed is noticed before more is written.
        tokio::select! {
            biased;
            ended = read => ended,
            ended = write => ended,
            () = self.idle() => Err(io::Error::other("the connection was closed as idle")),
        }
    }

    /// Drops the requests whose callers have gone, and marks the rest as written.
    fn keep_awaited(&self, frames: &mut Vec<Frame>) {
        let mut calls = self.calls.lock();
        frames
            .retain(|frame| calls.waiting.get_mut(&frame.call).map(|waiter| waiter.written = true).is_some());
    }

    async fn idle(&self) {
        loop {
            let last = self.calls.lock().last;
            sleep(IDLE_TIMEOUT).await;
            let calls = self.calls.lock();
            if calls.last == last && calls.waiting.is_empty() {
                return;
            }
        }
    }
}

async fn connect(endpoint: &Endpoint, address: &str) -> io::Result<Box<dyn Stream>> {
    let socket = TcpStream::connect(address).await?;
    tune(&socket)?;
    let mut stream: Box<dyn Stream> = match &endpoint.config.tls {
        Some(tls) => {
            let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
            let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
            Box::new(TlsConnector::from(tls.client.clone()).connect(name, socket).await?)
        }
        None => Box::new(socket),
    };
    shake(endpoint, &mut *stream, Role::Caller).await?;
    Ok(stream)
}
