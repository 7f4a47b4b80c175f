//! Connections that this node opened.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::BufReader;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use windlass_base::{EventLoop, HashMap};

use super::frame::{Frame, QUEUE_FRAMES, READ_BYTES};
use super::handshake::connect;
use super::{CONNECT_TIMEOUT, Endpoint, Lane};
use crate::{Address, CallError, Service};

/// One lane to one peer. It closes when dropped.
pub(super) struct Connection {
    requests: mpsc::Sender<Frame>,
    calls: Arc<Mutex<Calls>>,
}

#[derive(Default)]
struct Calls {
    last: u32,
    waiting: HashMap<u32, Waiter>,
    /// Why the connection ended, once it has.
    closed: Option<String>,
}

impl Calls {
    /// Drops the requests whose callers have gone, and marks the rest as written.
    fn keep_awaited(&mut self, frames: &mut Vec<Frame>) {
        frames
            .retain(|frame| self.waiting.get_mut(&frame.call).map(|waiter| waiter.written = true).is_some());
    }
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
    pub fn open(
        endpoint: &Arc<Endpoint>,
        address: Address,
        lane: Lane,
        home: Option<EventLoop>,
    ) -> Arc<Self> {
        let (requests, queue) = mpsc::channel(QUEUE_FRAMES);
        let calls = Arc::new(Mutex::default());
        endpoint.env.spawn(live(endpoint.clone(), (address, lane, home), calls.clone(), queue));
        Arc::new(Self { requests, calls })
    }

    pub fn has_failed(&self) -> bool {
        self.calls.lock().closed.is_some()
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
}

async fn live(
    endpoint: Arc<Endpoint>,
    (address, lane, home): (Address, Lane, Option<EventLoop>),
    calls: Arc<Mutex<Calls>>,
    queue: mpsc::Receiver<Frame>,
) {
    home.inspect(|it| it.keep_this_task());
    let Err(error) = carry(&endpoint, (&address, lane), &calls, queue).await;
    endpoint.complaints.note(&address, &error);
    let reason = format!("{address}: {error}");
    let mut calls = calls.lock();
    for (_, waiter) in calls.waiting.drain() {
        let failure = if waiter.written { CallError::Lost } else { CallError::NotSent };
        let _ = waiter.reply.send(Err(failure(reason.clone())));
    }
    calls.closed = Some(reason);
}

async fn carry(
    endpoint: &Endpoint,
    (address, lane): (&str, Lane),
    calls: &Mutex<Calls>,
    mut queue: mpsc::Receiver<Frame>,
) -> io::Result<Infallible> {
    let stream = timeout(CONNECT_TIMEOUT, connect(endpoint, address, lane)).await??;
    let (reader, mut writer) = tokio::io::split(stream);
    let read = async {
        let mut reader = BufReader::with_capacity(READ_BYTES, reader);
        loop {
            let frame = Frame::read(&mut reader).await?;
            if let Some(waiter) = calls.lock().waiting.remove(&frame.call) {
                let _ = waiter.reply.send(frame.into_outcome());
            }
        }
    };
    let write = async {
        let (mut frames, mut buffer) = (Vec::new(), Vec::new());
        while queue.recv_many(&mut frames, QUEUE_FRAMES).await > 0 {
            calls.lock().keep_awaited(&mut frames);
            Frame::write_all(&mut writer, &mut frames, &mut buffer).await?;
        }
        Err(io::Error::other("the connection is no longer wanted"))
    };
    // Reading comes first so that a connection the peer has closed is noticed before more is written.
    tokio::select! {
        biased;
        ended = read => ended,
        ended = write => ended,
    }
}
