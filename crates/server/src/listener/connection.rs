//! One client's connection: what it is doing, and whether the client is still there.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use hyper::body::{Body, Incoming};
use hyper::{Method, Request, Version};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::sleep;
use windlass_door::slots::{Occupant, Order, Wait};

use super::secure::Session;
use super::socket::{FIRST_BYTES, Peer, Stream};

/// The longest round trip to a client that is allowed for.
const ROUND_TRIP: Duration = Duration::from_secs(1);
/// A client that closes its side within this of its request has not waited for the answer.
const AT_ONCE: Duration = Duration::from_millis(100);
const PROBE_POLL: Duration = Duration::from_millis(5);
/// Nothing wakes a reader for a close behind unread bytes, or for a reset after a close.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(crate) struct Connection {
    pub client: SocketAddr,
    /// Set after the handshake. Lock it before `stream`.
    pub(super) tls: OnceLock<Weak<Mutex<Session>>>,
    pub(super) stream: Mutex<Stream>,
    state: Mutex<State>,
}

struct State {
    /// When it opened, or a request last began or ended.
    since: Instant,
    /// That of its last request.
    version: Option<Version>,
    requests: usize,
    /// How many of them have not been read to their end.
    arriving: usize,
    is_streaming: bool,
    is_in_doubt: bool,
    /// Its last request is known to change nothing.
    only_reads: bool,
    /// That is a write, for whose turn others may be waiting.
    has_turn: bool,
    probe: Option<Probe>,
    order: Option<Order>,
    task: Waker,
}

/// The sending of [`FIRST_BYTES`], one by one, to a client that has closed its side.
#[derive(Clone, Copy)]
struct Probe {
    sent: usize,
    pause: Duration,
    next: Instant,
    /// When it closed, unless it did so at once.
    late_close: Option<Instant>,
}

impl Connection {
    pub(super) fn new(tcp: TcpStream, client: SocketAddr) -> Arc<Self> {
        let state = State {
            since: Instant::now(),
            version: None,
            requests: 0,
            arriving: 0,
            is_streaming: false,
            is_in_doubt: false,
            only_reads: false,
            has_turn: false,
            probe: None,
            order: None,
            task: Waker::noop().clone(),
        };
        Arc::new(Self {
            client,
            tls: OnceLock::new(),
            stream: Mutex::new(Stream::new(tcp)),
            state: Mutex::new(state),
        })
    }

    pub(super) fn begin(self: &Arc<Self>, request: &Request<Incoming>) -> Exchange {
        let (arrived, has_body) = (Instant::now(), !request.body().is_end_stream());
        let mut state = self.state.lock();
        (state.since, state.version, state.is_streaming) = (arrived, Some(request.version()), false);
        state.only_reads = request.method() == Method::GET && request.uri().path() != "/query";
        state.has_turn = false;
        state.order.take_if(|order| *order == Order::Close);
        state.requests += 1;
        state.arriving += usize::from(has_body);
        Exchange { connection: self.clone(), arrived, version: request.version() }
    }

    /// Wakes the reader only for so many bytes, which the client must be certain to send. HTTP/2 never is: its
    /// client waits to hear that earlier ones were read.
    pub fn wake_at(&self, bytes: u64) {
        if self.state.lock().version < Some(Version::HTTP_2) {
            self.stream.lock().wake_at(bytes as i32);
        }
    }

    /// Call this once for each request that had a body.
    pub fn body_ended(&self) {
        self.state.lock().arriving -= 1;
    }

    pub(super) fn take_order(&self, context: &Context<'_>) -> Option<Order> {
        let mut state = self.state.lock();
        state.task.clone_from(context.waker());
        state.order.take()
    }

    /// Waits for any order. Either ends a connection that has no request yet.
    pub(super) async fn ordered(&self) {
        poll_fn(|context| self.take_order(context).map_or(Poll::Pending, |_| Poll::Ready(()))).await;
    }

    /// Resolves once the client of an HTTP/1 request has gone. HTTP/2 says so itself.
    pub(super) async fn hung_up(&self) {
        loop {
            poll_fn(|context| self.poll_stir(context)).await;
            if self.has_closed().await {
                break;
            }
            sleep(LOOK_EVERY).await;
        }
        let (is_streaming, since, only_reads) = {
            let mut state = self.state.lock();
            state.is_in_doubt = true;
            (state.is_streaming, state.since, state.only_reads)
        };
        let has_gone = match is_streaming {
            true => since.elapsed() > ROUND_TRIP,
            false => self.has_gone((!only_reads).then_some(since)).await,
        };
        if !has_gone {
            self.state.lock().is_in_doubt = false;
            while self.peer() != Peer::Gone {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    fn poll_stir(&self, context: &mut Context<'_>) -> Poll<()> {
        let state = self.state.lock();
        let is_watched = state.requests > state.arriving && state.can_probe();
        drop(state);
        match self.tls() {
            _ if !is_watched => Poll::Pending,
            Some(tls) => tls.lock().poll_has_ended(context).map(drop),
            None => self.stream.lock().poll_stir(context),
        }
    }

    /// Whether the client has ended its side of TCP or, under HTTP/1, of TLS.
    async fn has_closed(&self) -> bool {
        let tls = self.tls().filter(|_| self.state.lock().can_probe());
        let has_ended = |context: &mut Context<'_>| {
            Poll::Ready(
                tls.as_ref().is_some_and(|tls| tls.lock().poll_has_ended(context) == Poll::Ready(true)),
            )
        };
        self.peer() != Peer::Open || poll_fn(has_ended).await
    }

    /// Whether [`Self::hung_up`] has seen the client close, and has yet to learn if it still reads.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.state.lock().is_in_doubt
    }

    /// Whether a write must be dropped. Ask once its body is there, and again when it has its turn.
    pub async fn is_abandoned(&self, has_turn: bool) -> bool {
        let has_gone = self.has_closed().await && self.has_gone(Some(Instant::now())).await;
        self.state.lock().has_turn = has_turn;
        has_gone
    }

    /// Whether nobody waits for the answer, once the client has closed its side. Ask only before that begins.
    ///
    /// A client that has gone and one that has closed only its sending side, as `nc` does, send the same packet.
    /// So the answer's first bytes are sent ahead, which the one resets and the other acknowledges. A proxy acknowledges
    /// them for both, until its own client's reset has reached it. So they are spread over as long as the client has waited,
    /// since none gives up in less than a round trip.
    ///
    /// A client that has left the network resets nothing. So no change begins after a late close.
    async fn has_gone(&self, change_began: Option<Instant>) -> bool {
        let mut deadline = Instant::now() + ROUND_TRIP;
        loop {
            match self.peer() {
                Peer::Gone => return true,
                // It has ended TLS. One that still reads closes its side of TCP next.
                Peer::Open => {}
                Peer::Finished { has_taken_all, unanswered, lingered, ago } => {
                    let now = Instant::now();
                    let waited = if self.tls().is_some() { unanswered } else { lingered };
                    let pause = waited.clamp(AT_ONCE, ROUND_TRIP) / (FIRST_BYTES.len() as u32 - 1);
                    // The kernel counts in ticks.
                    let late_close = now.checked_sub(ago + LOOK_EVERY).filter(|_| lingered > AT_ONCE);
                    let (probe, has_turn, can_probe) = {
                        let mut state = self.state.lock();
                        let probe =
                            *state.probe.get_or_insert(Probe { sent: 0, pause, next: now, late_close });
                        (probe, state.has_turn, state.can_probe())
                    };
                    let wanted = if has_turn && probe.late_close.is_none() { 1 } else { FIRST_BYTES.len() };
                    if !can_probe
                        || probe.late_close.zip(change_began).is_some_and(|(close, began)| close <= began)
                    {
                        return true;
                    } else if probe.sent >= wanted && has_taken_all {
                        return false;
                    } else if probe.sent < wanted && probe.next <= now {
                        if !self.send_ahead() {
                            return true;
                        }
                        self.state.lock().probe =
                            Some(Probe { sent: probe.sent + 1, next: now + probe.pause, ..probe });
                        deadline = now + ROUND_TRIP;
                        continue;
                    }
                }
            }
            if Instant::now() > deadline {
                return true;
            }
            sleep(PROBE_POLL).await;
        }
    }

    fn peer(&self) -> Peer {
        self.stream.lock().peer()
    }

    fn tls(&self) -> Option<Arc<Mutex<Session>>> {
        self.tls.get()?.upgrade()
    }

    fn send_ahead(&self) -> bool {
        let is_blocked = self.stream.lock().blocked_since.is_some();
        !is_blocked
            && self.tls().map_or_else(|| self.stream.lock().send_ahead(), |tls| tls.lock().send_ahead())
    }
}

impl Occupant for Connection {
    fn wait(&self) -> Option<(Wait, Instant)> {
        let blocked_since = self.stream.lock().blocked_since;
        let state = self.state.lock();
        match (blocked_since, state.version) {
            (Some(since), _) => Some((Wait::Slow, since)),
            (None, None) => Some((Wait::Silent, state.since)),
            _ if state.requests == 0 => Some((Wait::BetweenRequests, state.since)),
            _ => (state.arriving == state.requests).then_some((Wait::Slow, state.since)),
        }
    }

    fn order(&self, order: Order) {
        let mut state = self.state.lock();
        state.order = state.order.max(Some(order));
        state.task.wake_by_ref();
    }
}

impl State {
    fn can_probe(&self) -> bool {
        self.version < Some(Version::HTTP_2)
    }
}

/// One request, from its head until its answer has been handed over.
pub(crate) struct Exchange {
    pub connection: Arc<Connection>,
    pub arrived: Instant,
    pub version: Version,
}

impl Exchange {
    /// Notes that the answer has no length, and may yet fail.
    pub fn stream(&self) {
        self.connection.state.lock().is_streaming = true;
        // HTTP/1.0 has no chunks, so a plain close would tell the client that it has the whole answer.
        if self.version < Version::HTTP_11 {
            self.connection.stream.lock().reset_unless_shut_down();
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let mut state = self.connection.state.lock();
        state.requests -= 1;
        state.since = Instant::now();
    }
}
