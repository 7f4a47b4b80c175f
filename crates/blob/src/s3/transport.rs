//! The HTTP client under `object_store`, which also reports what the library's results leave out.

use std::cell::RefCell;
use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use reqwest::{Certificate, Client, StatusCode};

use super::lookup::wire::OFFER_HEADER;
use super::{LEADER_HEADER, S3Args};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// S3 closes a connection after about 20 idle seconds, and a put that races with that is an unknown.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// What the latest response said.
#[derive(Default)]
pub struct Seen {
    pub status: Option<StatusCode>,
    pub leader: Option<String>,
    pub offers_lookups: bool,
}

tokio::task_local! {
    static SEEN: RefCell<Seen>;
}

pub async fn observe<T>(request: impl Future<Output = T>) -> (T, Seen) {
    SEEN.scope(RefCell::default(), async { (request.await, SEEN.with(RefCell::take)) }).await
}

#[derive(Clone, Debug)]
pub struct Transport(pub Client);

impl Transport {
    pub fn new(args: &S3Args) -> Result<Self, String> {
        let client = Client::builder()
            .http1_only()
            .redirect(reqwest::redirect::Policy::none())
            .retry(reqwest::retry::never())
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT);
        let public = args.instance_credentials || args.endpoints.iter().any(|url| url.starts_with("https:"));
        let client = match &args.ca {
            Some(path) => {
                let pem = std::fs::read(path)
                    .map_err(|error| format!("cannot read {}: {error}", path.display()))?;
                let roots = Certificate::from_pem_bundle(&pem).ok().filter(|roots| !roots.is_empty());
                client
                    .no_proxy()
                    .tls_certs_only(roots.ok_or(format!("{} holds no PEM certificate", path.display()))?)
            }
            None if public => client,
            // Loading the system's roots would slow every start for nothing.
            None => client.no_proxy().tls_certs_only([]),
        };
        client.build().map(Self).map_err(|error| super::describe(&error))
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.call(request).await;
        let seen = response.as_ref().map(|response| Seen {
            status: Some(response.status()),
            leader: response.headers().get(LEADER_HEADER).and_then(|it| Some(it.to_str().ok()?.to_owned())),
            offers_lookups: response.headers().contains_key(OFFER_HEADER),
        });
        _ = SEEN.try_with(|slot| slot.replace(seen.unwrap_or_default()));
        response
    }
}
