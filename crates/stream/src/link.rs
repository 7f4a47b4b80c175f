//! Reaching a stream's writer. A call is given up when the generation ends, as it does once the writer is sidelined.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{HashMap, Incarnation, Sequence, StreamId};
use windlass_catalog::{Catalog, Stream};
use windlass_peer::{Address, CallError, Service};

use crate::author::Sightings;
use crate::config::QUIET;
use crate::message::{Ask, Request, bytes_of};
use crate::streams::Node;
use crate::succession::ended;
use crate::window::Window;

/// A writer that ends its own generation has answered every call, but the catalog's news may come first.
const LAST_REPLIES: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Links(Mutex<HashMap<StreamId, Link>>);

/// What this node has heard of one stream.
#[derive(Default)]
struct Link {
    /// The slots before this have settled.
    settled: u64,
    sightings: Sightings,
    window: Window,
}

impl Links {
    fn with<T>(&self, stream: StreamId, look: impl FnOnce(&mut Link) -> T) -> T {
        look(self.0.lock().entry(stream).or_default())
    }

    pub fn settled(&self, stream: StreamId) -> u64 {
        self.with(stream, |link| link.settled)
    }

    /// Notes a reply's word on the settled slots and the catalog.
    pub fn note(&self, stream: StreamId, settled: u64, sequence: Sequence) {
        self.with(stream, |link| {
            link.settled = link.settled.max(settled);
            link.sightings.note(Instant::now(), link.settled, sequence);
        });
    }

    /// The first unsettled slot and a catalog that a stream had reached by `moment`, if this node remembers any.
    pub fn known_by(&self, stream: StreamId, moment: Instant) -> Option<(u64, Sequence)> {
        self.with(stream, |link| link.sightings.by(moment))
    }

    pub fn window(&self, stream: StreamId) -> Window {
        self.with(stream, |link| link.window.clone())
    }

    pub fn forget_closed(&self, catalog: &Catalog) {
        self.0.lock().retain(|&stream, _| catalog.stream(stream).is_some());
    }
}

impl Node {
    /// Sends a request to the writer of a stream's open generation. Gives up when that ends.
    pub async fn call(&self, catalog: &Catalog, stream: &Stream, request: Bytes) -> Result<Bytes, CallError> {
        let mut sending = pin!(self.send_to(catalog, stream.writer(), request));
        // Most calls are spared the watch on the catalog.
        if let Ok(reply) = timeout(QUIET, &mut sending).await {
            return reply;
        }
        let has_ended = Box::pin(async {
            ended(self, (stream.id, stream.current().number)).await;
            sleep(LAST_REPLIES).await;
        });
        tokio::select! {
            biased;
            reply = sending => reply,
            () = has_ended => Err(CallError::Lost("the stream's writer is silent".into())),
        }
    }

    /// Like [`Self::call`], for a request that the writer may rightly hold for long.
    pub async fn send(&self, catalog: &Catalog, stream: &Stream, request: Bytes) -> Result<Bytes, CallError> {
        self.network.call_held(&address(catalog, stream.writer())?, Service::Stream, request).await
    }

    pub async fn send_to(
        &self,
        catalog: &Catalog,
        to: Incarnation,
        request: Bytes,
    ) -> Result<Bytes, CallError> {
        self.network.call(&address(catalog, to)?, Service::Stream, request).await
    }
}

fn address(catalog: &Catalog, member: Incarnation) -> Result<Address, CallError> {
    let member =
        catalog.member(member).ok_or_else(|| CallError::NotSent("it has left the cluster".into()))?;
    Ok(member.peer_address.as_str().into())
}

/// A request to the open generation, with about `payload` bytes of rows.
pub(crate) fn ask(catalog: &Catalog, stream: &Stream, ask: Ask<'_>, payload: usize) -> Bytes {
    let (generation, sequence) = (stream.current().number, catalog.sequence());
    bytes_of(&Request { stream: stream.id, generation, sequence, ask }, payload)
}
