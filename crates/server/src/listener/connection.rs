//! One client's connection: what it is doing, and whether the client is still there.
//!
//! A client that has given up and one that has closed only its sending side, as `nc` does, send the same packet. One
//! that resets what it is sent next has gone. One that does not may have left the network, behind a proxy that answers for
//! it. So only a client that closed [at once](AT_ONCE) is known to wait. After any later close, nothing may undo what the
//! client has done since: a query goes on, a write is saved only where nothing newer is, and any other change is dropped.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures::StreamExt;
use hyper::body::{Body, Incoming};
use hyper::{Request, Version};
use parking_lot::Mutex;
use tokio::io::ReadBuf;
use tokio::net::TcpStream;
use tokio::time::sleep;
use windlass_base::Env;
use windlass_door::slots::{CONNECTION_BUFFER_BYTES, Occupant, Order, Passing, Slots, Wait};
use windlass_door::spread::{Spread, Stay};
use windlass_ingest::Presence;

use super::buffers::Buffers;
use super::secure::Session;
use super::socket::{AT_ONCE, FIRST_BYTES, Peer, Stream};

/// The longest round trip to a client that is allowed for.
const ROUND_TRIP: Duration = Duration::from_secs(1);
const PROBE_POLL: Duration = Duration::from_millis(5);
/// Nothing wakes a reader for a close behind unread bytes, or for a reset after a close.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(crate) struct Connection {
    pub client: SocketAddr,
    /// In doubt after a late close.
    pub presence: Presence,
    /// Set after the handshake. Lock it before `stream`.
    pub(super) tls: OnceLock<Weak<Mutex<Session>>>,
    pub(super) stream: Mutex<Stream>,
    buffers: Buffers,
    state: Mutex<State>,
}

struct State {
    /// When it opened, or a request last began or ended.
    since: Instant,
    /// How long it was idle between its last two requests.
    pause: Duration,
    passing: Option<Passing>,
    /// That of its last request.
    version: Option<Version>,
    requests: usize,
    /// How many of them have not been read to their end.
    arriving: usize,
    is_streaming: bool,
    is_in_doubt: bool,
    /// The loads that are busy with what they have read, and when one last began to wait for more.
    busy_loads: usize,
    fed: Instant,
    /// Its last request can undo nothing that its client has sent since.
    is_harmless: bool,
    /// That is a write, for whose turn others may be waiting.
    has_turn: bool,
    probe: Option<Probe>,
    order: Option<Order>,
    task: Waker,
    stay: Stay,
}

/// The sending of [`FIRST_BYTES`], one by one, to a client that has closed its side.
#[derive(Clone, Copy)]
struct Probe {
    sent: usize,
    pause: Duration,
    next: Instant,
}

impl Connection {
    pub(super) fn new(env: &Env, slots: &Slots, tcp: TcpStream, client: SocketAddr) -> Arc<Self> {
        let state = State {
            since: Instant::now(),
            pause: Duration::ZERO,
            passing: Some(slots.passing()),
            version: None,
            requests: 0,
            arriving: 0,
            is_streaming: false,
            is_in_doubt: false,
            busy_loads: 0,
            fed: Instant::now(),
            is_harmless: false,
            has_turn: false,
            probe: None,
            order: None,
            task: Waker::noop().clone(),
            stay: Stay::begin(env),
        };
        Arc::new(Self {
            client,
            presence: Presence::default(),
            tls: OnceLock::new(),
            stream: Mutex::new(Stream::new(tcp)),
            buffers: Buffers::new(slots),
            state: Mutex::new(state),
        })
    }

    pub(super) fn begin(self: &Arc<Self>, request: &Request<Incoming>, is_harmless: bool) -> Exchange {
        let (arrived, has_body) = (Instant::now(), !request.body().is_end_stream());
        if request.version() >= Version::HTTP_2 {
            self.buffers.hold(CONNECTION_BUFFER_BYTES);
        }
        let mut state = self.state.lock();
        state.pause = state.version.map_or(Duration::ZERO, |_| arrived - state.since);
        (state.since, state.version, state.is_streaming) = (arrived, Some(request.version()), false);
        (state.is_harmless, state.has_turn) = (is_harmless, false);
        state.order.take_if(|order| *order == Order::Close);
        state.requests += 1;
        state.arriving += usize::from(has_body);
        Exchange { connection: self.clone(), arrived, version: request.version() }
    }

    /// Every read into a buffer of HTTP or TLS goes through here.
    pub(super) fn read(
        &self,
        into: &mut ReadBuf<'_>,
        read: impl FnOnce(&mut ReadBuf<'_>) -> Poll<io::Result<()>>,
    ) -> Poll<io::Result<()>> {
        self.buffers.read(into, || self.state.lock().version.is_none(), read)
    }

    /// Whether its sender should now connect anew.
    pub fn has_stayed_enough(&self, spread: &Spread) -> bool {
        spread.is_over(&mut self.state.lock().stay)
    }

    /// Whether the node has room to keep it alive after this answer.
    pub fn has_room(&self, slots: &Slots) -> bool {
        let mut state = self.state.lock();
        slots.keep(state.pause, &mut state.passing)
    }

    /// Wakes the reader only for so many bytes, which the client must be certain to send. HTTP/2 never is: its
    /// client waits to hear that earlier ones were read.
    pub fn wake_at(&self, bytes: u64) {
        if self.state.lock().version < Some(Version::HTTP_2) {
            self.stream.lock().wake_at(bytes as i32);
        }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.stream.lock().sent_bytes
    }

    /// Call this once for each request that had a body.
    pub fn body_ended(&self) {
        self.state.lock().arriving -= 1;
    }

    /// A load's body. It keeps the node waiting only from when that asks for more, however long it has lasted.
    pub fn by_progress<B: futures::Stream + Unpin>(
        &self,
        mut body: B,
    ) -> impl futures::Stream<Item = B::Item> {
        let mut busy = None;
        futures::stream::poll_fn(move |context| {
            let polled = body.poll_next_unpin(context);
            busy = polled.is_ready().then(|| busy.take().unwrap_or_else(|| BusyLoad::new(self)));
            polled
        })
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
        let (is_streaming, since) = {
            let mut state = self.state.lock();
            state.is_in_doubt = true;
            (state.is_streaming, state.since)
        };
        let has_gone = match is_streaming {
            true => since.elapsed() > ROUND_TRIP,
            false => self.has_gone().await,
        };
        if !has_gone {
            self.state.lock().is_in_doubt = false;
            while self.peer() != Peer::Gone && !self.must_drop() {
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
        let has_gone = self.has_closed().await && self.has_gone().await;
        self.state.lock().has_turn = has_turn;
        has_gone
    }

    /// Whether a request that has turned out to be a change other than a write must be dropped.
    pub async fn is_abandoned_change(&self) -> bool {
        self.state.lock().is_harmless = false;
        self.is_abandoned(false).await
    }

    fn is_late(&self) -> bool {
        self.presence.in_doubt_since().is_some()
    }

    fn must_drop(&self) -> bool {
        self.is_late() && !self.state.lock().is_harmless
    }

    /// Whether nobody waits for the answer, once the client has closed its side. Ask only before that begins.
    ///
    /// The answer's first bytes are sent ahead, for a client that has gone to reset. A proxy acknowledges them
    /// until its own client's reset has reached it. So they are spread over as long as the client has waited,
    /// since none gives up in less than a round trip.
    async fn has_gone(&self) -> bool {
        let mut deadline = Instant::now() + ROUND_TRIP;
        loop {
            match self.peer() {
                Peer::Gone => return true,
                // It has ended TLS. One that still reads closes its side of TCP next.
                Peer::Open => {}
                Peer::Finished { has_taken_all, unanswered, lingered, closed } => {
                    let (probe, has_turn, can_probe) = {
                        let state = self.state.lock();
                        (state.probe, state.has_turn, state.can_probe())
                    };
                    let waited = if self.tls().is_some() { unanswered } else { lingered };
                    let (probe, now) =
                        (probe.unwrap_or_else(|| self.begin_probe(closed, waited)), Instant::now());
                    let wanted = if has_turn && !self.is_late() { 1 } else { FIRST_BYTES.len() };
                    if !can_probe || self.must_drop() {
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

    /// Judges a close, when it is first seen.
    fn begin_probe(&self, closed: Instant, waited: Duration) -> Probe {
        let kept_waiting = self.stream.lock().kept_waiting;
        let waited = kept_waiting.map_or(waited, |since| waited.max(closed - since));
        if waited > AT_ONCE {
            // The other half allows for the kernel, which counts in ticks.
            self.presence.doubt(closed.checked_sub(waited - AT_ONCE / 2).unwrap_or(closed).into());
        }
        let pause = waited.clamp(AT_ONCE, ROUND_TRIP) / (FIRST_BYTES.len() as u32 - 1);
        *self.state.lock().probe.insert(Probe { sent: 0, pause, next: Instant::now() })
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
            _ if state.requests == 0 => Some((Wait::after(state.pause), state.since)),
            _ if state.busy_loads > 0 => None,
            _ => (state.arriving == state.requests).then_some((Wait::Slow, state.since.max(state.fed))),
        }
    }

    fn order(&self, order: Order) {
        let mut state = self.state.lock();
        state.order = state.order.max(Some(order));
        state.task.wake_by_ref();
    }
}

struct BusyLoad<'a>(&'a Connection);

impl<'a> BusyLoad<'a> {
    fn new(connection: &'a Connection) -> Self {
        connection.state.lock().busy_loads += 1;
        Self(connection)
    }
}

impl Drop for BusyLoad<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.busy_loads, state.fed) = (state.busy_loads - 1, Instant::now());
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
        self.connection.stream.lock().kept_waiting = None;
        let mut state = self.connection.state.lock();
        state.requests -= 1;
        state.since = Instant::now();
    }
}
