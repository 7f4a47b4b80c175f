//! The listening port: S3 requests, lookup and write channels, the operator's pages, and links from other store processes.

mod download;
mod links;
mod listing;
mod lookup;
mod opening;
mod parts;
mod ranges;
mod s3;
mod signatures;
mod status;
mod turns;
mod underlay;
mod upload;
mod writes;

pub use self::status::RESERVED_NAMES;
pub use self::underlay::Underlay;

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use http::header::UPGRADE;
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use s3s::Body;
use tokio::io::AsyncBufReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use windlass_blob::s3::lookup::wire as lookup_wire;
use windlass_blob::s3::writes::wire as write_wire;
use windlass_blob::s3::{
    Identity, KEYED_HEADER, KeyPair, LEADER_HEADER, ROOM_HEADER, STORE_HEADER, StoreName,
};
use windlass_tls::Complaints;

use self::lookup::Lookups;
use self::opening::Opening;
use crate::args::{Args, Latency};
use crate::metrics::METRICS;
use crate::peer::link::{PREAMBLE, Stream};
use crate::router::Router;
use crate::tls::{KEYED_LEVEL, Tls};

/// How long a new connection may take to show what it is.
const OPENING_TIMEOUT: Duration = Duration::from_secs(30);

/// The most descriptors that are shared out, however many the system allows.
const MAX_DESCRIPTORS: u64 = 65_536;

/// Clients get half of the descriptors, and connections from other store processes a further quarter. The
/// rest is for files and for the links that this process opens.
fn quarters_of_descriptors(quarters: usize) -> Semaphore {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(MAX_DESCRIPTORS);
    Semaphore::new(limit as usize / 4 * quarters)
}

/// What the store offers beyond S3.
struct Additions {
    lookups: Lookups,
    /// Who may open a write channel.
    writers: Vec<Identity>,
}

pub struct Front {
    router: Arc<Router>,
    s3: signatures::Services,
    api: s3::Api,
    /// `None` while the store stands in for S3, which has no such things, or has an underlay, of which they know nothing.
    additions: Option<Additions>,
    /// The value of [`STORE_HEADER`], once this process knows which store it is of.
    name: OnceLock<HeaderValue>,
    tls: Tls,
    complaints: Complaints,
    bucket_path: String,
    latency: Latency,
    clients: Semaphore,
    /// Each HTTP connection holds a receiver, and finishes its request when this is signalled.
    closing: watch::Sender<bool>,
}

impl Front {
    pub fn new(
        args: &Args,
        router: Arc<Router>,
        tls: Tls,
        underlay: Option<Arc<dyn Underlay>>,
    ) -> io::Result<Arc<Self>> {
        let is_itself = args.latency.unwrap_or_default() == Latency::default() && underlay.is_none();
        let api = s3::Api::new(router.clone(), args.bucket.clone(), is_itself, underlay);
        let pairs = KeyPair::all(&args.access_key, &args.secret_key);
        let writers = Identity::all(write_wire::PROTOCOL, &pairs, &args.bucket);
        let s3 = signatures::Services::new(&api, &pairs);
        Ok(Arc::new(Self {
            additions: is_itself
                .then(|| Lookups::start(args, &router).map(|lookups| Additions { lookups, writers }))
                .transpose()?,
            api,
            router,
            s3,
            name: OnceLock::new(),
            tls,
            complaints: Complaints::default(),
            bucket_path: format!("/{}/", args.bucket),
            latency: args.latency.unwrap_or_default(),
            clients: quarters_of_descriptors(2),
            closing: watch::Sender::new(false),
        }))
    }

    pub async fn listen(self: Arc<Self>, listener: TcpListener) {
        let room = Arc::new(quarters_of_descriptors(3));
        loop {
            let permit = room.clone().acquire_owned().await;
            match listener.accept().await {
                Ok((tcp, from)) => {
                    let front = self.clone();
                    tokio::spawn(async move {
                        if let Err(error) = front.serve(tcp).await {
                            front.complaints.note(&from.ip().to_string(), &error);
                        }
                        drop(permit);
                    });
                }
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    /// Lets the S3 requests in flight finish, and takes no more.
    pub async fn close(&self) {
        self.closing.send_replace(true);
        self.closing.closed().await;
    }

    async fn serve(&self, tcp: TcpStream) -> io::Result<()> {
        let (mut stream, is_exposed) = timeout(OPENING_TIMEOUT, Box::pin(self.tls.accept(tcp))).await??;
        if timeout(OPENING_TIMEOUT, stream.fill_buf()).await??.first() != PREAMBLE.first() {
            let _room = self.clients.try_acquire().map_err(|_| io::Error::other("too many clients"))?;
            return self.serve_client(stream, is_exposed).await;
        }
        let (link, from) = timeout(OPENING_TIMEOUT, self.router.peers.accept(stream)).await??;
        links::serve(self.router.clone(), link, from).await
    }

    async fn serve_client(&self, stream: Stream, is_exposed: bool) -> io::Result<()> {
        let opening = Mutex::new(None);
        self.serve_http(stream, is_exposed, &opening).await.map_err(io::Error::other)?;
        match self.additions.as_ref().zip(opening.into_inner()) {
            Some((additions, opening)) if opening.protocol == write_wire::PROTOCOL => {
                self.serve_writes(opening, &additions.writers).await
            }
            Some((additions, opening)) => additions.lookups.serve(opening).await,
            None => Ok(()),
        }
    }

    /// Returns when the connection ends, or when it has become the channel left in `opening`.
    async fn serve_http(
        &self,
        stream: Stream,
        is_exposed: bool,
        opening: &Mutex<Option<Opening>>,
    ) -> hyper::Result<()> {
        let service = hyper::service::service_fn(|request: Request<Incoming>| async move {
            let mut response;
            match (&self.additions, request.uri().path()) {
                _ if let Some(refusal) = self.refuse_if_misdirected(&request) => response = refusal,
                (Some(additions), lookup_wire::PATH) => {
                    (response, *opening.lock()) = additions.lookups.open(request)
                }
                (Some(_), write_wire::PATH) => {
                    (response, *opening.lock()) = Opening::agree(request, write_wire::PROTOCOL)
                }
                _ => response = self.respond(request).await,
            }
            self.introduce(response.headers_mut(), is_exposed);
            Ok::<_, Infallible>(response)
        });
        let http = hyper::server::conn::http1::Builder::new();
        let connection = http.serve_connection(TokioIo::new(stream), service).with_upgrades();
        let mut connection = std::pin::pin!(connection);
        let mut closing = self.closing.subscribe();
        tokio::select! {
            biased;
            result = connection.as_mut() => return result,
            _ = closing.wait_for(|closing| *closing) => connection.as_mut().graceful_shutdown(),
        }
        connection.await
    }

    fn name(&self) -> Option<&HeaderValue> {
        self.name.get().or_else(|| {
            let roster = self.router.peers.roster();
            let name = StoreName { id: roster.store?, is_lone: roster.members.len() == 1 };
            Some(self.name.get_or_init(|| name.to_string().try_into().expect("it is plain text")))
        })
    }

    /// Says which store this is, and what it adds to S3.
    fn introduce(&self, headers: &mut HeaderMap, is_exposed: bool) {
        if let Some(name) = self.name() {
            headers.insert(STORE_HEADER, name.clone());
        }
        // Without this, a node of 0.8.1 would believe an endpoint that names no store.
        headers.insert("x-windlass-nameless", HeaderValue::from_static("never"));
        headers.insert(ROOM_HEADER, self.router.peers.room().into());
        let keyed = (is_exposed && self.router.peers.level() >= KEYED_LEVEL).then_some(KEYED_HEADER);
        let offers = [lookup_wire::OFFER_HEADER, write_wire::OFFER_HEADER].into_iter().chain(keyed);
        for offer in offers.filter(|_| self.additions.is_some()) {
            headers.insert(offer, HeaderValue::from_static("1"));
        }
    }

    /// A put or delete that is meant for another store must not touch this one's keys. And until this process
    /// can say which store it is of, it opens no channel, since the client could never check that later.
    fn refuse_if_misdirected(&self, request: &Request<Incoming>) -> Option<Response<Body>> {
        let meant_for = request.headers().get(STORE_HEADER);
        let (status, text) = match self.name() {
            Some(name) if meant_for.is_some_and(|meant_for| meant_for != name) => {
                (StatusCode::MISDIRECTED_REQUEST, "this process is of another store\n")
            }
            None if meant_for.is_some() || request.headers().contains_key(UPGRADE) => {
                (StatusCode::SERVICE_UNAVAILABLE, "this process has not joined a store yet\n")
            }
            _ => return None,
        };
        Some(status::text(status, text.into()))
    }

    async fn respond(&self, request: Request<Incoming>) -> Response<Body> {
        if let Some(page) = status::page(&self.router, request.uri().path()) {
            return page;
        }
        let (started, method, uri) = (Instant::now(), request.method().clone(), request.uri().clone());
        let delay =
            if matches!(method, Method::GET | Method::HEAD) { self.latency.get } else { self.latency.put };
        // Half before and half after, so the operation takes effect in the middle, as it does far away.
        lag(delay / 2).await;
        let mut response =
            self.s3.call(request).await.unwrap_or_else(|error| {
                status::text(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:?}"))
            });
        lag(delay / 2).await;
        let key = uri.path().strip_prefix(&self.bucket_path).filter(|_| self.additions.is_some());
        if let Some(leader) = key.and_then(|key| self.better_address(key)?.try_into().ok()) {
            response.headers_mut().insert(LEADER_HEADER, leader);
        }
        METRICS.observe(&method, response.status(), started.elapsed());
        response
    }

    /// Where requests for this key would not need forwarding, if not here.
    fn better_address(&self, key: &str) -> Option<String> {
        let group = self.router.cached_group(key)?;
        let peers = &self.router.peers;
        let leader =
            self.router.leader(group).filter(|leader| *leader != peers.me && peers.is_up(*leader))?;
        peers.address(leader)
    }
}

/// Sleeps for 70% of `mean` and an exponentially distributed rest, which gives the long tail that S3 has.
async fn lag(mean: Duration) {
    if !mean.is_zero() {
        tokio::time::sleep(mean.mul_f64(0.7 - 0.3 * (1.0 - rand::random::<f64>()).ln())).await;
    }
}
