//! The addresses of one store: which to ask, how many requests each may have, and when to leave one.

use std::future::ready;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::pin::pin;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use reqwest::header::{CONNECTION, HeaderMap, UPGRADE};
use reqwest::{Certificate, Client, ClientBuilder, Response, Url};
use tokio::time::timeout;
use windlass_base::metrics::Counter;
use windlass_tls::keyed::{self, Purpose};

use super::fault::{Fault, describe};
use super::keys::{BLOCK_LANE, CHECKPOINTS, LANES, MANIFEST_LANE};
use super::lane::{Lane, Place};
use super::liveness::Liveness;
use super::lookup::wire::OFFER_HEADER;
use super::nameless::Strays;
use super::routes::Routes;
use super::store_name::{OwnStore, STORE_HEADER, StoreName};
use super::way::{KEYED_HEADER, Tried, Way};
use super::{LEADER_HEADER, ROOM_HEADER, S3Args, writes};
use crate::BackendError;

/// Requests in flight to one endpoint, in each lane. Each is a connection, and when the store slows down every
/// node fills its lanes, so this bounds the store's load and descriptors.
const LANE_WIDTH: usize = 16;
/// A get of a block is all round trips, so more of those are in flight.
const BLOCK_LANE_WIDTH: usize = 48;

/// The same where one endpoint stands for a whole service, such as S3.
const SOLE_LANE_WIDTH: usize = 128;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// S3 closes a connection after about 20 idle seconds, and a put that races with that is an unknown.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// A request is given up when none of its bytes have moved for this long. One that moves may take any time.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// How long an endpoint is given to say which store it is of.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// How far behind the others an endpoint may be in a trial of all.
const STRAGGLING: Duration = Duration::from_millis(60);

struct Endpoint {
    url: String,
    /// As [`LEADER_HEADER`] gives it.
    address: String,
    lanes: [Lane; LANES],
    /// As of its latest response. The processes of one store differ while it is upgraded or rolled back.
    takes_writes: AtomicBool,
    /// It was left after the last trial of many probes.
    is_lossy: AtomicBool,
    way: Way,
    /// The same port, for keyed TLS.
    keyed_url: String,
}

pub struct Endpoints {
    all: Vec<Endpoint>,
    client: Client,
    /// For keyed TLS, if we have a secret key and a use for that.
    keyed_client: Option<Client>,
    pub routes: Mutex<Routes>,
    pub liveness: Liveness,
    pub own_store: OwnStore,
    strays: Strays,
    /// Counts the requests that no caller asked for.
    pub probes: OnceLock<Counter>,
    is_bundled: AtomicBool,
    room: parking_lot::Mutex<Option<u64>>,
}

impl Endpoint {
    fn new(text: &str, width: usize) -> Result<Self, String> {
        let url =
            Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https") && url.path() == "/");
        let address = |url: &Url| Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?));
        let (address, url) = url
            .and_then(|url| Some((address(&url)?, url.origin().ascii_serialization())))
            .ok_or(format!("--store takes http(s)://HOST:PORT, not {text:?}"))?;
        let lane = |lane| match lane {
            MANIFEST_LANE => Lane::new(SOLE_LANE_WIDTH),
            BLOCK_LANE => Lane::new(width.max(BLOCK_LANE_WIDTH)),
            _ => Lane::new(width),
        };
        Ok(Self {
            is_lossy: AtomicBool::new(false),
            way: Way::default(),
            keyed_url: format!("https://{address}"),
            url,
            address,
            lanes: std::array::from_fn(lane),
            takes_writes: AtomicBool::new(false),
        })
    }

    /// Has keyed TLS tried before the next request, unless the URL itself asks for TLS.
    fn reconsider(&self) {
        if !self.url.starts_with("https:") {
            self.way.reconsider();
        }
    }
}

fn builder() -> ClientBuilder {
    Client::builder()
        .http1_only()
        .redirect(reqwest::redirect::Policy::none())
        .retry(reqwest::retry::never())
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(IDLE_TIMEOUT)
}

fn keyed_client(args: &S3Args) -> Result<Option<Client>, String> {
    let pairs = args.key_pairs();
    if pairs.is_empty() || args.endpoints.iter().all(|url| url.starts_with("https:")) {
        return Ok(None);
    }
    let config = keyed::client(keyed::keys(Purpose::StoreClients, pairs.iter().map(|pair| &pair.secret)));
    builder().no_proxy().tls_backend_preconfigured(config).build().map(Some).map_err(|error| describe(&error))
}

/// Whatever `--store-ca` says of the store, this one must reach AWS's own services.
pub(super) fn client_for_credentials(args: &S3Args) -> Result<Client, String> {
    let roots = args.ca.as_deref().map(roots_in).transpose()?.unwrap_or_default();
    builder().tls_certs_merge(roots).build().map_err(|error| describe(&error))
}

fn roots_in(path: &Path) -> Result<Vec<Certificate>, String> {
    let pem = std::fs::read(path).map_err(|error| format!("cannot read {}: {error}", path.display()))?;
    let roots = Certificate::from_pem_bundle(&pem).ok().filter(|roots| !roots.is_empty());
    roots.ok_or(format!("{} holds no PEM certificate", path.display()))
}

fn client(args: &S3Args) -> Result<Client, String> {
    let client = builder();
    let is_public = args.instance_credentials || args.endpoints.iter().any(|url| url.starts_with("https:"));
    let client = if is_public { client } else { client.no_proxy() };
    let client = match &args.ca {
        Some(path) => client.tls_certs_only(roots_in(path)?),
        None if is_public => client,
        // Loading the system's roots would slow every start for nothing.
        None => client.tls_certs_only([]),
    };
    client.build().map_err(|error| describe(&error))
}

fn store_named_in(headers: &HeaderMap) -> Option<StoreName> {
    headers.get(STORE_HEADER)?.to_str().ok()?.parse().ok()
}

impl Endpoints {
    pub fn new(args: &S3Args) -> Result<Self, String> {
        let width = if args.endpoints.len() == 1 { SOLE_LANE_WIDTH } else { LANE_WIDTH };
        let all =
            args.endpoints.iter().map(|url| Endpoint::new(url, width)).collect::<Result<Vec<_>, _>>()?;
        if all.is_empty() {
            return Err("--store names no endpoint".into());
        }
        // Random, or every node that starts would send its first requests to the same process.
        let first = RandomState::new().hash_one(()) as usize % all.len();
        let keyed_client = keyed_client(args)?;
        // Not even the first request to another machine is to be readable.
        let is_here = |it: &Endpoint| {
            ["localhost:", "127.0.0.1:", "[::1]:"].iter().any(|host| it.address.starts_with(host))
        };
        all.iter().filter(|it| keyed_client.is_some() && !is_here(it)).for_each(Endpoint::reconsider);
        Ok(Self {
            client: client(args)?,
            keyed_client,
            routes: Mutex::new(Routes::new(all.len(), first)),
            liveness: Liveness::new(all.len()),
            own_store: OwnStore::default(),
            strays: Strays::default(),
            probes: OnceLock::new(),
            is_bundled: AtomicBool::new(false),
            room: Default::default(),
            all,
        })
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn url(&self, at: usize) -> &str {
        &self.all[at].url
    }

    pub fn way(&self, at: usize) -> &Way {
        &self.all[at].way
    }

    /// The client and the start of a URL by which an endpoint is reached at present.
    pub fn way_to(&self, at: usize) -> (&Client, &str) {
        match (&self.keyed_client, &self.all[at]) {
            (Some(client), endpoint) if endpoint.way.is_keyed() => (client, &endpoint.keyed_url),
            (_, endpoint) => (&self.client, &endpoint.url),
        }
    }

    /// Whether a response came through keyed TLS.
    pub fn is_keyed(&self, at: usize, response: &Response) -> bool {
        !self.url(at).starts_with("https:") && response.url().scheme() == "https"
    }

    /// Turns to keyed TLS if the endpoint has come to offer it.
    async fn settle_way(&self, at: usize) -> Result<(), Fault> {
        let trial = async || {
            let Ok(Some(plain)) = timeout(CONNECT_TIMEOUT, self.probe(at)).await else {
                return Tried::Silent;
            };
            let Some(client) =
                self.keyed_client.as_ref().filter(|_| plain.headers().contains_key(KEYED_HEADER))
            else {
                return Tried::NotOffered;
            };
            self.count_probe();
            let keyed = client.head(format!("{}/health", self.all[at].keyed_url)).timeout(CONNECT_TIMEOUT);
            let Err(error) = keyed.send().await else { return Tried::Keyed };
            let tried = Tried::of(&error);
            let (store, error) = (self.url(at), describe(&error));
            match tried {
                Tried::Failed => {
                    tracing::warn!(
                        store,
                        error,
                        "cannot encrypt the link, as with a wrong key or an HTTP proxy"
                    )
                }
                _ => tracing::warn!(store, error, "the store offers TLS, but that connection got no answer"),
            }
            tried
        };
        // Requests take turns at the trial, so behind a silent one they would wait without end.
        match timeout(STALL_TIMEOUT, self.way(at).settle(trial)).await {
            Ok(true) => Ok(()),
            _ => Err(self.silence_of(at)),
        }
    }

    pub fn is_bundled(&self) -> bool {
        self.is_bundled.load(Ordering::Relaxed)
    }

    pub fn room(&self) -> Option<u64> {
        *self.room.lock()
    }

    pub fn takes_writes(&self, at: usize) -> bool {
        self.all[at].takes_writes.load(Ordering::Relaxed)
    }

    /// Makes a request of the best endpoint for `key` and, for as long as they turn out unfit, of the others.
    /// It is refused only if all are unfit.
    pub async fn attempt<T, F>(
        &self,
        key: &str,
        lane: usize,
        request: impl Fn(usize) -> F,
    ) -> Result<T, BackendError>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let first = self.routes.lock().choose(key);
        let mut refusal: Option<String> = None;
        for at in (first..self.count()).chain(0..first) {
            if at != first {
                self.count_probe();
            }
            match self.attempt_at(at, lane, request(at)).await {
                Ok(answer) => return Ok(answer),
                Err(Fault::Store(error)) => {
                    if matches!(error, BackendError::Unavailable(_)) {
                        self.routes.lock().refused(key, at);
                    }
                    return Err(error);
                }
                Err(Fault::Silence(reason)) => {
                    self.routes.lock().failed(at);
                    let refusal = refusal.map(|refusal| format!("; {refusal}")).unwrap_or_default();
                    return Err(BackendError::Unavailable(reason + &refusal));
                }
                Err(Fault::Unfit(reason)) => {
                    self.routes.lock().failed(at);
                    refusal = Some(reason);
                }
            }
        }
        Err(BackendError::Refused(refusal.expect("there is an endpoint")))
    }

    async fn attempt_at<T>(
        &self,
        at: usize,
        lane: usize,
        request: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let send = async {
            let place = self.place_in_lane(at, lane).await?;
            let request = pin!(request);
            place.hold_for(self.settle_way(at).and_then(|()| request)).await
        };
        let probe = |at| self.probe(at).map(|answer| answer.is_some());
        tokio::select! {
            biased;
            result = send => result,
            () = self.liveness.silence(at, self.is_bundled(), probe), if self.count() > 1 => Err(self.silence_of(at)),
        }
    }

    pub fn silence_of(&self, at: usize) -> Fault {
        Fault::Silence(format!("{} does not answer", self.url(at)))
    }

    /// Waits for as long as the requests ahead are moving.
    async fn place_in_lane(&self, at: usize, lane: usize) -> Result<Place<'_>, Fault> {
        let mut place = pin!(self.all[at].lanes[lane].enter());
        loop {
            match timeout(STALL_TIMEOUT, &mut place).await {
                Ok(place) => return Ok(place),
                Err(_) if self.liveness.quiet_for(at) >= STALL_TIMEOUT => return Err(self.silence_of(at)),
                Err(_) => {}
            }
        }
    }

    /// Half of the endpoints must have answered all their probes before any is left.
    pub async fn leave_the_slow(&self, probes: usize) {
        if self.count() == 1 {
            return;
        }
        let trial = |at| async move {
            for _ in 0..probes {
                self.probe(at).await?;
            }
            Some(at)
        };
        let mut passing = (0..self.count()).map(trial).collect::<FuturesUnordered<_>>().filter_map(ready);
        let (mut slow, mut patience): (Vec<_>, _) = ((0..self.count()).collect(), POLL_TIMEOUT);
        while let Ok(Some(passed)) = timeout(patience, passing.next()).await {
            slow.retain(|&at| at != passed);
            patience = if slow.len() * 2 <= self.count() { STRAGGLING } else { patience };
        }
        slow.retain(|_| patience == STRAGGLING);
        for (at, endpoint) in self.all.iter().enumerate().filter(|_| probes > 1) {
            endpoint.is_lossy.store(slow.contains(&at), Ordering::Relaxed);
        }
        slow.into_iter().for_each(|at| self.routes.lock().failed(at));
    }

    pub fn is_lossy(&self, at: usize) -> bool {
        self.all[at].is_lossy.load(Ordering::Relaxed)
    }

    pub fn count_probe(&self) {
        self.probes.get().map(Counter::inc);
    }

    /// Whether MinIO says that one of its erasure sets has too few disks to be read.
    pub async fn lacks_disks(&self) -> bool {
        self.count_probe();
        let (client, origin) = self.way_to(self.routes.lock().choose(""));
        let answer =
            client.get(format!("{origin}/minio/health/cluster/read")).timeout(STALL_TIMEOUT).send().await;
        answer.is_ok_and(|it| it.status() == http::StatusCode::SERVICE_UNAVAILABLE)
    }

    async fn probe(&self, at: usize) -> Option<Response> {
        self.count_probe();
        let (client, origin) = self.way_to(at);
        client.head(format!("{origin}/health")).send().await.ok()
    }

    /// Takes in what the headers of a response say about the store, and fails if that is not ours.
    pub async fn hear(&self, at: usize, key: &str, headers: &HeaderMap) -> Result<(), Fault> {
        self.liveness.heard(at);
        let named = store_named_in(headers);
        let ask = |at| async move { timeout(POLL_TIMEOUT, self.probe(at)).await.ok()? };
        let poll = || (0..self.count()).map(ask).collect::<FuturesUnordered<_>>();
        if let Some(named) = named {
            let poll = || poll().map(|answer| store_named_in(answer?.headers()));
            if !self.own_store.is(named, self.count(), poll).await {
                let url = self.url(at);
                return Err(match self.own_store.name() {
                    Some(own) => Fault::Unfit(format!(
                        "{url} is of the store {named}, but this process began with {own}"
                    )),
                    None => Fault::Silence(format!(
                        "{url} is of the store {named}, which no other endpoint bears out"
                    )),
                });
            }
            self.strays.note_a_name();
        } else {
            // The word of a lone process, or of another store's, says nothing of ours.
            let counts = |name: StoreName| self.own_store.name().map_or(!name.is_lone, |own| own == name);
            let word = |answer: Response| match store_named_in(answer.headers()) {
                Some(name) => counts(name).then_some(true),
                None => Some(false),
            };
            let poll = || poll().filter_map(|answer| ready(answer.and_then(word)));
            if self.strays.is_one(self.count(), poll).await {
                let url = self.url(at);
                return Err(Fault::Silence(format!(
                    "{url} is answered by something that is not of this store"
                )));
            }
        }
        self.all[at].takes_writes.store(headers.contains_key(writes::wire::OFFER_HEADER), Ordering::Relaxed);
        if self.keyed_client.is_some() && headers.contains_key(KEYED_HEADER) {
            self.all.iter().for_each(Endpoint::reconsider);
        }
        let offers = headers.contains_key(OFFER_HEADER);
        if offers || named.is_some() {
            self.is_bundled.store(offers, Ordering::Relaxed);
        }
        if let Some(room) = headers.get(ROOM_HEADER) {
            *self.room.lock() = room.to_str().ok().and_then(|it| it.parse().ok());
        }
        if let Some(leader) = headers.get(LEADER_HEADER) {
            self.advise(key, leader.as_bytes());
        }
        Ok(())
    }

    /// Notes that the process at the address `leader` serves `key` without forwarding.
    pub fn advise(&self, key: &str, leader: &[u8]) {
        // Every node wants the same checkpoint at once. Any process reads it out, so the leader is spared.
        if let Some(leader) = self.all.iter().position(|it| it.address.as_bytes() == leader)
            && !key.starts_with(CHECKPOINTS)
        {
            self.routes.lock().advise(key, leader);
        }
    }

    /// Asks an endpoint of our store to turn a connection into a channel of `protocol`.
    pub async fn upgrade(&self, at: usize, path: &str, protocol: &str) -> Result<Response, Fault> {
        self.settle_way(at).await?;
        self.count_probe();
        let (client, origin) = self.way_to(at);
        let request = client.get(format!("{origin}{path}"));
        let request = request.header(CONNECTION, "upgrade").header(UPGRADE, protocol);
        let response = request.send().await.map_err(Fault::silence)?;
        self.hear(at, "", response.headers()).await?;
        Ok(response)
    }
}
