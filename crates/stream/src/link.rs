//! Reaching a stream's writer. A call is given up when the generation ends, as it does once the writer is sidelined.

mod level83;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{Env, HashMap, Incarnation, StreamId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Stream};
use windlass_peer::{CallError, Service};

use crate::config::{
    MAX_DOUBLINGS, MAX_QUIET, OPENING, OPENING_PATIENCE, PING_PATIENCE, QUIET, SEALS_REMEMBERED,
};
use crate::message::{Ask, Reply, Request, bytes_of};
use crate::streams::Node;
use crate::succession::ended;
use crate::window::Window;

/// How many peers are asked for help.
pub(crate) const HELPERS: usize = 3;
/// A writer that ends its own generation has answered every call, but the catalog's news may come first.
const LAST_REPLIES: Duration = Duration::from_millis(10);
/// A ping's patience is counted in this many sleeps. If this node is the one that stalled, that uses up only one.
const PING_TICKS: u32 = 3;
/// A writer gets this many times as long for a ping as its slowest recent answer took.
const SLOWNESS_ALLOWED: u32 = 4;
const SLOWNESS_REMEMBERED: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Links(Mutex<HashMap<StreamId, Link>>);

/// What this node has heard of one stream.
#[derive(Default)]
struct Link {
    heard: Option<Instant>,
    /// The slots before this have settled.
    settled: u64,
    /// A moving average of how long a write takes.
    usual: Duration,
    /// For one generation, the peer through which its writer is called, and until when.
    detour: Option<(u64, Incarnation, Instant)>,
    /// The slowest recent answer to a ping: when it came, and how long it took.
    slowest: Option<(Instant, Duration)>,
    investigating: bool,
    seals: VecDeque<Instant>,
    /// When the open generation was first seen, and how many members there were.
    opened: Option<(Instant, u32)>,
    window: Window,
}

impl Link {
    fn quiet(&self) -> Duration {
        (self.usual * 2).clamp(QUIET, MAX_QUIET)
    }

    fn helper(&self, generation: u64) -> Option<Incarnation> {
        self.detour.filter(|&(of, _, until)| of == generation && Instant::now() < until).map(|it| it.1)
    }
}

impl Links {
    fn with<T>(&self, stream: StreamId, look: impl FnOnce(&mut Link) -> T) -> T {
        look(self.0.lock().entry(stream).or_default())
    }

    pub fn settled(&self, stream: StreamId) -> u64 {
        self.with(stream, |link| link.settled)
    }

    /// Notes a reply's word on the settled slots and, if it saved a write, how long that took.
    pub fn note(&self, stream: StreamId, settled: u64, took: Option<Duration>) {
        self.with(stream, |link| {
            link.settled = link.settled.max(settled);
            link.usual = took.map_or(link.usual, |took| (link.usual * 7 + took.min(MAX_QUIET)) / 8);
        });
    }

    pub fn window(&self, stream: StreamId) -> Window {
        self.with(stream, |link| link.window.clone())
    }

    pub fn note_seal(&self, stream: StreamId) {
        self.with(stream, |link| link.seals.push_back(Instant::now()));
    }

    /// Whether a writer that was still a member has lately lost the stream by a seal.
    pub fn follows_recent_seal(&self, stream: StreamId) -> bool {
        self.with(stream, |link| link.seals.back().is_some_and(|at| at.elapsed() < SEALS_REMEMBERED))
    }

    pub fn note_opening(&self, stream: StreamId, members: usize) {
        self.with(stream, |link| link.opened = Some((Instant::now(), members as u32)));
    }

    pub fn forget_closed(&self, catalog: &Catalog) {
        self.0.lock().retain(|&stream, _| catalog.stream(stream).is_some());
    }

    fn note_ping(&self, stream: StreamId, took: Duration) {
        self.with(stream, |link| {
            link.slowest.take_if(|(at, slowest)| at.elapsed() > SLOWNESS_REMEMBERED || *slowest < took);
            link.slowest.get_or_insert((Instant::now(), took));
        });
    }

    /// A writer that is only slow must not be sealed: its successor would get the same load, with cold caches. A ping waits
    /// behind some work, which takes longer on a fraction of a core.
    fn patience(&self, stream: StreamId, env: &Env) -> Duration {
        self.with(stream, |link| {
            link.seals.retain(|at| at.elapsed() < SEALS_REMEMBERED);
            let rush = link.opened.filter(|(at, _)| at.elapsed() < OPENING).map_or(0, |(_, members)| members);
            let usual = PING_PATIENCE * (1 << link.seals.len().saturating_sub(1).min(MAX_DOUBLINGS));
            let slowest = link.slowest.filter(|(at, _)| at.elapsed() < SLOWNESS_REMEMBERED);
            let earned = slowest.map_or(Duration::ZERO, |(_, took)| took * SLOWNESS_ALLOWED);
            let slow = earned.max(env.stretch(PING_PATIENCE)).min(PING_PATIENCE * (1 << MAX_DOUBLINGS));
            usual.max(slow).max(OPENING_PATIENCE * rush)
        })
    }
}

impl Node {
    /// Sends a request to the writer of a stream's open generation. Gives up when that ends.
    pub async fn call(
        self: &Arc<Self>,
        catalog: &Catalog,
        stream: &Stream,
        request: Bytes,
    ) -> Result<Bytes, CallError> {
        let id = (stream.id, stream.current().number);
        let (helper, quiet) = self.links.with(stream.id, |link| (link.helper(id.1), link.quiet()));
        let mut sending = pin!(self.send_by(catalog, stream, helper, request));
        let overdue = async {
            loop {
                if self.links.with(id.0, |link| link.heard.is_none_or(|at| at.elapsed() >= quiet)) {
                    self.suspect(id);
                }
                if timeout(QUIET / 2, ended(self, id)).await.is_ok() {
                    return sleep(LAST_REPLIES).await;
                }
                if self.links.with(id.0, |link| link.helper(id.1)).is_some_and(|now| Some(now) != helper) {
                    return;
                }
            }
        };
        let reply = match timeout(quiet, &mut sending).await {
            Ok(reply) => reply,
            Err(_) => tokio::select! {
                biased;
                reply = sending => reply,
                () = overdue => return Err(CallError::Lost("the stream's writer is silent".into())),
            },
        };
        match reply {
            Ok(_) => self.links.with(id.0, |link| link.heard = Some(Instant::now())),
            Err(_) => self.suspect(id),
        }
        reply
    }

    /// Like [`Self::call`], for a request that the writer may rightly hold for long.
    pub async fn send(&self, catalog: &Catalog, stream: &Stream, request: Bytes) -> Result<Bytes, CallError> {
        let helper = self.links.with(stream.id, |link| link.helper(stream.current().number));
        match catalog.member(stream.writer()).filter(|_| helper.is_none()) {
            Some(to) => {
                self.network.call_held(&to.peer_address.as_str().into(), Service::Stream, request).await
            }
            None => self.send_by(catalog, stream, helper, request).await,
        }
    }

    pub async fn send_by(
        &self,
        catalog: &Catalog,
        stream: &Stream,
        helper: Option<Incarnation>,
        request: Bytes,
    ) -> Result<Bytes, CallError> {
        let Some(helper) = helper else { return self.send_to(catalog, stream.writer(), request).await };
        let forward = ask(catalog, stream, Ask::Forward { request: &request }, request.len());
        let reply = self.send_to(catalog, helper, forward).await?;
        if reply.is_empty() {
            Err(CallError::Lost("a peer could not pass the request on".into()))
        } else {
            Ok(reply)
        }
    }

    pub async fn send_to(
        &self,
        catalog: &Catalog,
        to: Incarnation,
        request: Bytes,
    ) -> Result<Bytes, CallError> {
        let member =
            catalog.member(to).ok_or_else(|| CallError::NotSent("it has left the cluster".into()))?;
        self.network.call(&member.peer_address.as_str().into(), Service::Stream, request).await
    }

    /// The load of a stream, if its writer answers in time.
    pub async fn ping(&self, catalog: &Catalog, stream: &Stream, patience: Duration) -> Option<u64> {
        let mut reply = pin!(self.send_to(catalog, stream.writer(), ask(catalog, stream, Ask::Ping, 0)));
        let began = Instant::now();
        for _ in 0..PING_TICKS {
            if let Ok(reply) = timeout(patience / PING_TICKS, &mut reply).await {
                let Reply::Alive { load_percent } = Reply::decode(&reply.ok()?).ok()? else {
                    return None;
                };
                self.links.note_ping(stream.id, began.elapsed().min(patience));
                return Some(load_percent);
            }
        }
        None
    }
}

/// A request to the open generation, with about `payload` bytes of rows.
pub(crate) fn ask(catalog: &Catalog, stream: &Stream, ask: Ask<'_>, payload: usize) -> Bytes {
    let (generation, sequence) = (stream.current().number, catalog.sequence());
    bytes_of(&Request { stream: stream.id, generation, sequence, ask }, payload)
}
