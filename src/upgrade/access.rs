//! How a node reaches itself and the others at their URLs, as their clients do.

use std::path::PathBuf;

use reqwest::header::{CONTENT_TYPE, TE};
use reqwest::{Certificate, ClientBuilder, Method, RequestBuilder};

use crate::client::Client;

#[derive(Clone)]
pub struct Access {
    pub url: String,
    pub token: String,
    /// PEM certificates to trust beside the system's.
    pub trusted: Vec<PathBuf>,
}

impl Access {
    pub fn client(&self) -> anyhow::Result<Client> {
        self.client_with(|settings| settings)
    }

    pub(super) fn flight_client(&self) -> anyhow::Result<FlightClient> {
        self.client_with(ClientBuilder::http2_prior_knowledge).map(FlightClient)
    }

    fn client_with(&self, adjust: fn(ClientBuilder) -> ClientBuilder) -> anyhow::Result<Client> {
        let mut roots = Vec::new();
        for path in &self.trusted {
            roots.extend(Certificate::from_pem_bundle(&std::fs::read(path)?)?);
        }
        let settings = move || adjust(reqwest::Client::builder().no_proxy().tls_certs_merge(roots.clone()));
        Client::new(settings, &self.url, &self.token)
    }
}

/// Makes gRPC calls of one message each way, over one connection to each node.
#[derive(Clone)]
pub(super) struct FlightClient(Client);

impl FlightClient {
    /// The flag for compression and the length, which come before a message.
    const PREFIX_BYTES: usize = 5;

    /// `None` if no token [may be sent](Client::may_tell) there.
    pub fn request(&self, url: &str, method: &str) -> Option<RequestBuilder> {
        let path = format!("/arrow.flight.protocol.FlightService/{method}");
        let request = self.0.may_tell(url).then(|| self.0.at(url).request(Method::POST, &path))?;
        Some(request.header(CONTENT_TYPE, "application/grpc").header(TE, "trailers"))
    }

    pub fn body(message: &[u8]) -> Vec<u8> {
        [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
    }

    pub fn message(body: &[u8]) -> Option<&[u8]> {
        body.get(Self::PREFIX_BYTES..)
    }
}
