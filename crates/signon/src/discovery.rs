//! Fetching an issuer's keys, by OpenID Connect Discovery.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::redirect::Policy;
use reqwest::{Client, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

/// What an issuer says of itself.
#[derive(Clone, PartialEq)]
pub(crate) struct Published {
    /// As its tokens spell it.
    pub issuer: String,
    pub keys: Vec<Value>,
}

pub(crate) struct Discovery {
    /// Without a last slash.
    issuer: String,
    is_plain: bool,
    client: Client,
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|it| it.is_loopback())
}

/// Whoever could alter the keys on their way could sign in as anybody.
fn is_safe(url: &Url, may_be_plain: bool) -> bool {
    url.scheme() == "https" || may_be_plain && url.scheme() == "http" && is_loopback(url)
}

impl Discovery {
    pub fn new(issuer: &str) -> Result<Self> {
        let url =
            Url::parse(issuer).context("the issuer must be a URL, such as https://login.example.com")?;
        ensure!(is_safe(&url, true), "the issuer's URL must begin with https://, unless it is on loopback");
        let is_plain = url.scheme() == "http";
        let mut client = Client::builder().timeout(TIMEOUT).redirect(Policy::none());
        if is_loopback(&url) {
            client = client.no_proxy();
        }
        if is_plain {
            client = client.tls_certs_only([]);
        }
        Ok(Self { issuer: issuer.trim_end_matches('/').into(), is_plain, client: client.build()? })
    }

    pub async fn fetch(&self) -> Result<Published> {
        #[derive(Deserialize)]
        struct Configuration {
            issuer: String,
            jwks_uri: String,
        }
        #[derive(Deserialize)]
        struct KeySet {
            keys: Vec<Value>,
        }
        let Configuration { issuer, jwks_uri } =
            self.get(&format!("{}/.well-known/openid-configuration", self.issuer)).await?;
        ensure!(
            issuer.trim_end_matches('/') == self.issuer,
            "it calls itself {issuer:?}, and not {}",
            self.issuer
        );
        ensure!(is_safe(&jwks_uri.parse()?, self.is_plain), "its keys are at {jwks_uri:?}, without TLS");
        let KeySet { keys } = self.get(&jwks_uri).await?;
        Ok(Published { issuer, keys })
    }

    async fn get<T: DeserializeOwned>(&self, url: &str) -> Result<T> {
        let (mut response, mut body) = (self.client.get(url).send().await?, Vec::new());
        ensure!(response.status().is_success(), "{url} answers {}", response.status());
        while let Some(chunk) = response.chunk().await? {
            body.extend(chunk);
            ensure!(body.len() <= MAX_DOCUMENT_BYTES, "{url} is longer than {MAX_DOCUMENT_BYTES} bytes");
        }
        serde_json::from_slice(&body).with_context(|| format!("cannot read {url}"))
    }
}

#[test]
fn keys_come_without_tls_only_on_loopback() {
    let is_taken = |url: &str, may_be_plain| is_safe(&url.parse().unwrap(), may_be_plain);
    for url in ["https://example.com", "http://127.0.0.2:1/realm", "http://localhost", "http://[::1]:1"] {
        assert!(is_taken(url, true) && is_taken(url, false) == url.starts_with("https"), "{url}");
    }
    for url in
        ["http://example.com", "http://127.0.0.1.example.com", "http://localhost@example.com", "file:///keys"]
    {
        assert!(!is_taken(url, true), "{url}");
    }
}
