//! A cluster, and short ways to talk to it.

use std::ops::Deref;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use windlass_harness::{Cluster, Minio, Options, Role};

pub const BINARY: &str = env!("CARGO_BIN_EXE_windlass");

/// For one request or command. It is above every limit that a test sets itself.
const HUNG_AFTER: Duration = Duration::from_secs(300);

/// Waits until this test may run clusters, which it then may until its thread ends.
///
/// Each cluster is up to nine processes, and the machine may have two cores. A test takes one place however many it
/// starts, so none waits while it holds one. Under nextest, where each test is a process, a test group does the same.
pub async fn take_room() {
    static ROOM: Semaphore = Semaphore::const_new(2);
    thread_local!(static PLACE: Arc<OnceCell<SemaphorePermit<'static>>> = Arc::default());
    PLACE.with(Arc::clone).get_or_init(async || ROOM.acquire().await.unwrap()).await;
}

pub struct Fixture {
    cluster: Cluster,
    own_minio: Option<Minio>,
}

impl Deref for Fixture {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl Answer {
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }

    #[track_caller]
    pub fn expect(self, status: u16) -> Self {
        assert_eq!(self.status, status, "{}", self.text);
        self
    }
}

pub async fn send(request: RequestBuilder) -> Answer {
    let response = request.send().await.unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    Answer { status, headers, text: String::from_utf8_lossy(&response.bytes().await.unwrap()).into() }
}

/// What a command of the binary did.
#[derive(Debug)]
pub struct Ran {
    pub succeeded: bool,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn ok(self) -> String {
        assert!(self.succeeded, "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn failed(self) -> String {
        assert!(!self.succeeded, "{self:?}");
        self.stderr
    }
}

pub async fn run(command: &mut Command, input: &[u8]) -> Ran {
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.kill_on_drop(true).spawn().unwrap();
    let output = tokio::time::timeout(HUNG_AFTER, async {
        child.stdin.take().unwrap().write_all(input).await.unwrap();
        child.wait_with_output().await.unwrap()
    });
    let output = output.await.unwrap_or_else(|_| panic!("{:?} hangs", command.as_std().get_args()));
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    Ran { succeeded: output.status.success(), stdout: text(&output.stdout), stderr: text(&output.stderr) }
}

pub fn minio() -> Option<PathBuf> {
    std::env::var_os("WINDLASS_MINIO").map(PathBuf::from)
}

/// The binary of the release before this one. Without it a test passes itself over, where that is allowed.
pub fn last_release() -> Option<String> {
    let last = std::env::var("WINDLASS_PREVIOUS_BINARY").ok();
    assert!(
        last.is_some() || std::env::var_os("WINDLASS_NO_SKIPS").is_none(),
        "WINDLASS_PREVIOUS_BINARY is not set"
    );
    last
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    std::io::Write::write_all(&mut encoder, bytes).unwrap();
    encoder.finish().unwrap()
}

impl Fixture {
    pub async fn start(nodes: u16, serve_flags: &[&str]) -> Self {
        let serve_flags = serve_flags.iter().map(|flag| flag.to_string()).collect();
        Self::with(Options { nodes, serve_flags, ..Options::new(BINARY) }).await
    }

    pub async fn with(options: Options) -> Self {
        Self::on(minio(), options).await
    }

    /// On the bundled store, unless it is given a MinIO binary.
    pub async fn on(minio: Option<PathBuf>, mut options: Options) -> Self {
        take_room().await;
        let own_minio = match minio {
            Some(binary) => Some(Minio::start(&binary).await.unwrap()),
            None => None,
        };
        options.s3 = own_minio.as_ref().map(|minio| minio.s3.clone());
        Self { cluster: Cluster::start(options).await.unwrap(), own_minio }
    }

    /// Gives a stopped cluster's nodes an empty bucket.
    pub async fn start_empty_store(&mut self) {
        if let Some(binary) = minio().filter(|_| self.own_minio.is_some()) {
            let s3 = self.own_minio.insert(Minio::start(&binary).await.unwrap()).s3.clone();
            for node in self.names(Role::Node) {
                let point = |node: &mut windlass_harness::Process| {
                    node.set_flag("--store", &s3.url);
                    node.env.insert("WINDLASS_STORE_SECRET_KEY".into(), s3.secret_key.clone());
                };
                self.edit(&node, point).unwrap();
            }
        }
        for store in self.names(Role::Store) {
            self.wipe(&store).unwrap();
        }
        self.found_store().unwrap();
    }

    /// A request without a token to node number `node`, counted from zero and round.
    pub fn anonymous(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        let urls = self.urls();
        self.client().request(method, format!("{}{path}", urls[node % urls.len()])).timeout(HUNG_AFTER)
    }

    pub fn request(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        self.anonymous(node, method, path).bearer_auth(self.token())
    }

    pub async fn get(&self, node: usize, path: &str) -> Answer {
        send(self.request(node, Method::GET, path)).await
    }

    pub async fn post(&self, node: usize, path: &str, body: impl Into<reqwest::Body>) -> Answer {
        send(self.request(node, Method::POST, path).body(body)).await
    }

    pub async fn write(&self, node: usize, database: &str, lines: impl Into<reqwest::Body>) -> Answer {
        self.post(node, &format!("/api/v3/write_lp?db={database}"), lines).await
    }

    pub async fn sql(&self, node: usize, database: &str, sql: &str) -> Answer {
        self.post(node, "/api/v3/query_sql", json!({"db": database, "q": sql}).to_string()).await
    }

    pub async fn count(&self, node: usize, database: &str, table: &str) -> u64 {
        let answer = self.sql(node, database, &format!("SELECT count(*) AS n FROM {table}")).await;
        answer.expect(200).json()[0]["n"].as_u64().unwrap()
    }

    /// Runs a command whose arguments hold no spaces.
    pub async fn typed(&self, line: &str) -> Ran {
        self.command(&line.split(' ').collect::<Vec<_>>(), b"").await
    }

    /// Runs the binary with the first node's URL and the token in its environment.
    pub async fn command(&self, arguments: &[&str], input: &[u8]) -> Ran {
        let mut command = Command::new(BINARY);
        command.args(arguments).env("WINDLASS_URL", &self.urls()[0]).env("WINDLASS_TOKEN", self.token());
        run(command.current_dir(self.dir()), input).await
    }
}
