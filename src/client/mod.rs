//! The commands that talk to a running cluster, and the HTTP client that they share.

pub mod follow;
mod nodes;
pub mod query;
mod shell;
pub mod subscribe;
pub mod write;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use reqwest::{Certificate, ClientBuilder, Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use serde_json::Value;
use windlass_local::{Cluster, Role};
use windlass_server::api::{ClusterView, NodeView};

use crate::up::usual_dir;
use crate::which_cluster::WhichCluster;

const DEFAULT_URL: &str = "http://127.0.0.1:8181";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For requests that a node answers within seconds whatever happens.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// In bytes a second. At this rate a chunk of a load takes the 90 s that a node waits for a body.
const SLOW_UPLOAD_RATE: u64 = 46_000;
const WRITE_PATH: &str = "/api/v3/write_lp";

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// Any node [default: the cluster that `up` runs in this folder, or http://127.0.0.1:8181]
    #[arg(long, env = "WINDLASS_URL", global = true)]
    url: Option<String>,

    /// The token [default: that of the cluster that `up` runs in this folder]
    #[arg(long, env = "WINDLASS_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,

    /// PEM certificates to trust in place of the system's
    #[arg(long, env = "WINDLASS_CA", global = true)]
    ca: Option<PathBuf>,

    #[arg(skip)]
    named: Option<Cluster>,
}

impl Connection {
    /// The URL that was asked for, if any.
    pub fn url(&self) -> Option<&str> {
        Some(self.url.as_deref()?.trim_end_matches('/'))
    }

    /// For a command whose --dir may name a local cluster, which is then the one that is meant.
    pub fn at(self, local: &WhichCluster) -> Result<Self> {
        let is_its_node = |it: &Cluster| it.with_role(Role::Node).any(|node| self.url() == Some(&node.url));
        Ok(Self { named: local.beside("url", is_its_node)?, ..self })
    }

    pub fn open(&self) -> Result<Client> {
        let local = self.named.clone().or_else(|| Cluster::read(&usual_dir()).ok());
        let nodes = || local.iter().flat_map(|cluster| cluster.with_role(Role::Node));
        // During a roll, a node's process outlives its port.
        let listens = |url: &&str| {
            url.rsplit('/').next().is_some_and(|address| std::net::TcpStream::connect(address).is_ok())
        };
        let running = || {
            nodes().filter(|node| node.running_pid().is_some()).map(|node| node.url.as_str()).find(listens)
        };
        let url = self.url().or_else(running).or(self.named.is_none().then_some(DEFAULT_URL));
        let url = url.context("no node of the cluster in --dir is running")?;
        if !url.starts_with("http://") && !url.starts_with("https://") {
            bail!("--url must start with http:// or https://, as in {DEFAULT_URL}");
        }
        // The local cluster's token goes to that cluster only.
        let local_token =
            local.as_ref().filter(|_| nodes().any(|node| node.url == url)).map(|local| &local.token);
        let token =
            self.token.as_ref().or(local_token).context("no token: pass --token or set WINDLASS_TOKEN")?;

        let read = |path: &PathBuf| {
            let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            anyhow::Ok(Certificate::from_pem_bundle(&pem)?)
        };
        let roots = self.ca.as_ref().map(read).transpose()?;
        let is_loopback = ["://127.", "://localhost:", "://[::1]"].iter().any(|it| url.contains(it));
        let settings = move || {
            let mut http = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT);
            if let Some(roots) = &roots {
                http = http.tls_certs_only(roots.clone());
            }
            if is_loopback { http.no_proxy() } else { http }
        };
        Client::new(settings, url, token)
    }
}

type Deferred<T> = LazyLock<T, Box<dyn FnOnce() -> T + Send>>;

/// One node, and the token for it.
#[derive(Clone)]
pub struct Client {
    plain: reqwest::Client,
    /// Made when the first `https` URL is met: loading the system's certificates takes longer than most commands.
    secure: Arc<Deferred<reqwest::Client>>,
    /// Whether the first URL was `https`. The token then stays within TLS, which may end at a proxy before plain nodes.
    needs_tls: bool,
    url: String,
    token: String,
}

fn has_tls(url: &str) -> bool {
    url.starts_with("https:")
}

impl Client {
    pub fn local(url: &str, token: &str) -> Self {
        Self::new(|| reqwest::Client::builder().no_proxy(), url, token).expect("the settings are valid")
    }

    pub fn new(
        settings: impl Fn() -> ClientBuilder + Send + 'static,
        url: &str,
        token: &str,
    ) -> Result<Self> {
        let plain = settings().tls_certs_only([]).build()?;
        // A system may have no certificates at all. A request then fails as for any unknown issuer.
        let distrusting = plain.clone();
        let secure = Deferred::new(Box::new(move || settings().build().unwrap_or(distrusting)));
        Ok(Self {
            plain,
            secure: Arc::new(secure),
            needs_tls: has_tls(url),
            url: url.into(),
            token: token.into(),
        })
    }

    /// Another node of the same cluster. Its requests carry the token only if it [may be sent](Self::may_tell) there.
    pub fn at(&self, url: &str) -> Self {
        Self { url: url.into(), ..self.clone() }
    }

    pub fn may_tell(&self, url: &str) -> bool {
        has_tls(url) || !self.needs_tls
    }

    /// Gives up soon, since another node may answer.
    async fn view(&self) -> Result<ClusterView> {
        let request = self.request(Method::GET, "/api/cluster").timeout(CONNECT_TIMEOUT);
        Ok(self.send(request).await?.json().await?)
    }

    /// Whether this URL leads to the cluster of `view`. From another machine, a node's own URL may lead anywhere.
    /// A cluster that was restored from a backup has the same ID, so a run of some node must be common to both.
    pub async fn is_of(&self, view: &ClusterView) -> bool {
        let Ok(other) = self.view().await else { return false };
        let run = |node: &NodeView| (node.incarnation, node.joined_at.clone());
        let runs: BTreeSet<_> = view.nodes.iter().map(run).collect();
        other.cluster_id == view.cluster_id
            && !other.is_copy_of(view)
            && other.nodes.iter().any(|node| runs.contains(&run(node)))
    }

    /// This node or, while releases are mixed, one of the newest if it can be reached. Only that one knows
    /// the new features: it can name what an upgrade unlocks, and say why one is still refused.
    pub async fn best_informed(self) -> Result<Self> {
        let view: ClusterView = self.get("/api/cluster").await?;
        let newest = view
            .nodes
            .iter()
            .filter(|node| node.level == view.upgrade.newest_level && node.state == "active");
        if let Some(node) =
            newest.min_by_key(|node| node.url != self.url).filter(|_| !view.upgrade.blockers.is_empty())
        {
            let other = self.at(&node.url);
            if self.may_tell(&node.url)
                && other.send(other.request(Method::GET, "/ready").timeout(CONNECT_TIMEOUT)).await.is_ok()
                && other.is_of(&view).await
            {
                return Ok(other);
            }
        }
        Ok(self)
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.without_token(method, path);
        if self.may_tell(&self.url) { request.bearer_auth(&self.token) } else { request }
    }

    pub fn without_token(&self, method: Method, path: &str) -> RequestBuilder {
        let http = if has_tls(&self.url) { &self.secure } else { &self.plain };
        http.request(method, format!("{}{path}", self.url))
    }

    /// Sends a request. A refusal becomes an error with the node's own reason.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let response = request.send().await.map_err(|error| self.unreachable(error))?;
        if response.status().is_success() { Ok(response) } else { bail!("{}", reason(response).await.0) }
    }

    /// Sends a short request and reads its JSON answer.
    pub async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let response = self.send(request.timeout(ANSWER_TIMEOUT)).await?;
        response.json().await.with_context(|| format!("{} did not answer as a Windlass node does", self.url))
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.json(self.request(Method::GET, path)).await
    }

    fn write_request(&self, path: &str, database: &str, lines: Bytes) -> RequestBuilder {
        let upload = Duration::from_secs(lines.len() as u64 / SLOW_UPLOAD_RATE);
        self.request(Method::POST, path)
            .query(&[("db", database)])
            .body(lines)
            .timeout(ANSWER_TIMEOUT + upload)
    }

    /// A name, as InfluxQL takes it.
    pub fn quoted(name: &str) -> String {
        format!("\"{}\"", name.replace('\\', "\\\\").replace('"', "\\\""))
    }

    /// Sends a statement of InfluxQL that gives no rows.
    pub async fn carry_out(&self, statement: &str) -> Result<()> {
        let answer: serde_json::Value =
            self.json(self.request(Method::POST, "/query").form(&[("q", statement)])).await?;
        answer["results"][0]["error"].as_str().map_or(Ok(()), |error| Err(anyhow::anyhow!("{error}")))
    }

    /// One attempt to write lines that are all well formed.
    pub async fn write_all(&self, database: &str, lines: Bytes) -> Result<()> {
        self.send(self.write_request(WRITE_PATH, database, lines)).await.map(drop)
    }

    fn unreachable(&self, error: reqwest::Error) -> anyhow::Error {
        let cause = anyhow::Error::from(error).root_cause().to_string();
        let advice =
            if cause.contains("UnknownIssuer") { "; name its issuer's certificate with --ca" } else { "" };
        anyhow::anyhow!("no answer from {}: {cause}{advice}", self.url)
    }
}

/// The message of a refusal, and its whole body if that is JSON.
pub async fn reason(response: Response) -> (String, Value) {
    let status = response.status();
    let body: Value = response.json().await.unwrap_or_default();
    (body["error"].as_str().map_or_else(|| format!("the server answered {status}"), String::from), body)
}
