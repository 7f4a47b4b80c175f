//! Reaching a stream's writer. A call is given up when the generation ends, as it does once the writer is sidelined.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{HashMap, Incarnation, Sequence, StreamId};
use windlass_catalog::{Catalog, Stream};
use windlass_peer::{Address, CallError, Service};

use crate::author::Sightings;
use crate::config::QUIET;
use crate::credit::Credit;
use crate::message::{Ask, Request, bytes_of};
use crate::streams::Node;
use crate::succession::ended;

/// A writer that ends its own generation has answered every call, but the catalog's news may come first.
const LAST_REPLIES: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Links {
    streams: Mutex<HashMap<StreamId, Link>>,
    credits: Mutex<HashMap<Incarnation, Credit>>,
}

/// What this node has heard of one stream.
#[derive(Default)]
struct Link {
    /// The slots before this have settled.
    settled: u64,
    sightings: Sightings,
}

impl Links {
    fn with<T>(&self, stream: StreamId, look: impl FnOnce(&mut Link) -> T) -> T {
        look(self.streams.lock().entry(stream).or_default())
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

    pub fn forget_closed(&self, catalog: &Catalog) {
        self.streams.lock().retain(|&stream, _| catalog.stream(stream).is_some());
        let mut credits = self.credits.lock();
        credits.retain(|&home, _| !catalog.has_departed(home));
        credits.values().for_each(|credit| credit.share_among(catalog.members().len()));
    }
}

impl Node {
    /// This node's credit with the writer of a stream.
    pub fn credit(&self, catalog: &Catalog, stream: &Stream) -> Credit {
        let open = || {
            let (network, to) = (self.network.clone(), address(catalog, stream.writer()));
            let request = ask(catalog, stream, Ask::Ping, 0);
            let ping = move || {
                let (network, to, request) = (network.clone(), to.clone(), request.clone());
                async move { network.call_held(&to?, Service::Stream, request).await }
                    .map(|it| it.is_ok())
                    .boxed()
            };
            Credit::new(&self.env, catalog.members().len().max(1), Box::new(ping))
        };
        self.links.credits.lock().entry(stream.writer()).or_insert_with(open).clone()
    }

    /// Sends a request to the writer of a stream's open generation. Gives up when that ends.
    pub async fn call(&self, catalog: &Catalog, stream: &Stream, request: Bytes) -> Result<Bytes, CallError> {
        self.call_at(address(catalog, stream.writer())?, (stream.id, stream.current().number), request).await
    }

    pub async fn call_at(
        &self,
        writer: Address,
        generation: (StreamId, u64),
        request: Bytes,
    ) -> Result<Bytes, CallError> {
        let mut sending = self.network.call(&writer, Service::Stream, request);
        // Most calls are spared the watch on the catalog.
        if let Ok(reply) = timeout(QUIET, &mut sending).await {
            return reply;
        }
        let has_ended = Box::pin(async {
            ended(self, generation).await;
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

pub(crate) fn address(catalog: &Catalog, member: Incarnation) -> Result<Address, CallError> {
    let member =
        catalog.member(member).ok_or_else(|| CallError::NotSent("it has left the cluster".into()))?;
    Ok(member.peer_address.as_str().into())
}

/// A request to the open generation, with about `payload` bytes of rows.
pub(crate) fn ask(catalog: &Catalog, stream: &Stream, ask: Ask<'_>, payload: usize) -> Bytes {
    let (generation, sequence) = (stream.current().number, catalog.sequence());
    bytes_of(&Request { stream: stream.id, generation, sequence, ask }, payload)
}
