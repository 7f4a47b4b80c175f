//! Starts store processes on loopback, and breaks them.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args};

pub const ACCESS_KEY: &str = "test-access";
pub const SECRET_KEY: &str = "the-test-secret-key";

/// How long anything that must happen may take, on a loaded machine.
const PATIENCE: Duration = Duration::from_secs(90);

/// Finds a free port below the range that outgoing connections take theirs from. The returned lock keeps
/// other tests off it while its process is down.
pub fn reserve_port() -> (u16, File) {
    // Not under TMPDIR: runs that keep their data in different places still share the machine's ports.
    let dir = Path::new("/tmp/windlass-store-ports");
    fs::create_dir_all(dir).unwrap();
    let free = (9100..10_000).find_map(|port| {
        let lock = File::create(dir.join(port.to_string())).ok()?;
        lock.try_lock().ok()?;
        // Asked by connecting: a listener could be inherited for a moment by another test's child.
        TcpStream::connect(("127.0.0.1", port)).is_err().then_some((port, lock))
    });
    free.expect("a free port")
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub fn bucket_at(args: &S3Args) -> Bucket {
    Bucket::new(&Env::seeded(0), Arc::new(S3::new(args).unwrap())).with_patience(PATIENCE)
}

pub struct Process {
    pub index: usize,
    pub port: u16,
    pub dir: PathBuf,
    pub flags: Vec<String>,
    pub access_key: String,
    pub secret_key: String,
    pub replica_secret: String,
    /// A `windlass` binary to run in place of this crate's own.
    pub binary: Option<PathBuf>,
    /// Whether its next start is one that may begin the store.
    pub founds: bool,
    child: Option<Child>,
    _port_lock: File,
}

pub struct Cluster {
    pub processes: Vec<Process>,
    pub peers: String,
    pub ca: Option<PathBuf>,
    pub root: TempDir,
}

impl Cluster {
    /// Lays out a store without starting it.
    pub fn new(size: usize) -> Self {
        let mut cluster =
            Self { processes: Vec::new(), peers: String::new(), ca: None, root: TempDir::new().unwrap() };
        cluster.add_ring(size);
        cluster
    }

    /// With process 0 leading its own group and the catalog's, even if another won the first election.
    pub async fn running(size: usize) -> Self {
        let mut cluster = Self::new(size);
        cluster.start_all().await;
        eventually("process 0 leads its groups", async || cluster.metric(0, "leader").await == 2.0).await;
        cluster
    }

    pub fn add_ring(&mut self, size: usize) {
        let first = self.processes.len();
        let added: Vec<usize> = (first..first + size).map(|index| self.add(index)).collect();
        let ring: Vec<String> = added.into_iter().map(|at| self.address(at)).collect();
        self.peers = format!("{}+{}", self.peers, ring.join(",")).trim_start_matches('+').to_owned();
    }

    /// Adds a process with a new port and folder for slot `index`, and returns its place in `processes`.
    pub fn add(&mut self, index: usize) -> usize {
        let ((port, lock), at) = (reserve_port(), self.processes.len());
        let dir = self.root.path().join(format!("store-{at}"));
        self.processes.push(Process {
            index,
            port,
            dir,
            flags: Vec::new(),
            access_key: ACCESS_KEY.into(),
            secret_key: SECRET_KEY.into(),
            replica_secret: "test-replica-secret".into(),
            binary: std::env::var_os("WINDLASS_STORE_BINARY").map(PathBuf::from),
            founds: at == 0,
            child: None,
            _port_lock: lock,
        });
        at
    }

    pub fn address(&self, at: usize) -> String {
        format!("127.0.0.1:{}", self.processes[at].port)
    }

    pub fn url(&self, at: usize) -> String {
        format!("{}://{}", if self.ca.is_some() { "https" } else { "http" }, self.address(at))
    }

    pub fn start(&mut self, at: usize) {
        let log = File::options().create(true).append(true).open(self.log_path(at)).unwrap();
        let (address, process) = (self.address(at), &mut self.processes[at]);
        let own = Path::new(env!("CARGO_BIN_EXE_windlass-store"));
        let child = Command::new(process.binary.as_deref().unwrap_or(own))
            .args(process.binary.as_ref().map(|_| "store"))
            .args(["--listen", &address, "--peers", &self.peers, "--index", &process.index.to_string()])
            .args([
                "--access-key",
                &process.access_key,
                "--secret-key",
                &process.secret_key,
                "--replica-secret",
                &process.replica_secret,
            ])
            .arg("--dir")
            .arg(&process.dir)
            .args(&process.flags)
            .env("WINDLASS_STORE_FOUND", std::mem::take(&mut process.founds).to_string())
            .stderr(log)
            .spawn();
        assert!(process.child.replace(child.unwrap()).is_none(), "already running");
    }

    /// Starts whatever is not running, and waits until all are ready.
    pub async fn start_all(&mut self) {
        for at in 0..self.processes.len() {
            if self.processes[at].child.is_none() {
                self.start(at);
            }
        }
        for at in 0..self.processes.len() {
            self.ready(at).await;
        }
    }

    pub async fn page(&self, at: usize, path: &str) -> Option<(u16, String)> {
        let roots =
            self.ca.iter().map(|path| reqwest::Certificate::from_pem(&fs::read(path).unwrap()).unwrap());
        let client =
            reqwest::Client::builder().no_proxy().tls_certs_only(roots).timeout(Duration::from_secs(5));
        let response = client.build().unwrap().get(format!("{}{path}", self.url(at))).send().await.ok()?;
        Some((response.status().as_u16(), response.text().await.ok()?))
    }

    pub async fn ready(&self, at: usize) {
        let ready = async || matches!(self.page(at, "/ready").await, Some((200, _)));
        eventually(&format!("process {at} is ready"), ready).await;
    }

    /// The sum of the series that begin with `windlass_store_` and then `name`.
    pub async fn metric(&self, at: usize, name: &str) -> f64 {
        let (_, text) = self.page(at, "/metrics").await.expect("metrics are served");
        let series = text.lines().filter(|line| line.starts_with(&format!("windlass_store_{name}")));
        series.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    pub fn pid(&self, at: usize) -> u32 {
        self.processes[at].child.as_ref().expect("running").id()
    }

    pub fn signal(&self, at: usize, signal: Signal) {
        kill(Pid::from_raw(self.pid(at) as i32), signal).unwrap();
    }

    pub async fn exited(&mut self, at: usize) -> ExitStatus {
        let child = self.processes[at].child.as_mut().expect("running");
        eventually(&format!("process {at} exits"), async || child.try_wait().unwrap().is_some()).await;
        self.processes[at].child.take().unwrap().wait().unwrap()
    }

    pub async fn kill(&mut self, at: usize) {
        self.signal(at, Signal::SIGKILL);
        assert_eq!(self.exited(at).await.code(), None, "process {at} had stopped by itself");
    }

    /// The files that a process has open in shared memory.
    pub fn memos(&self, at: usize) -> Vec<PathBuf> {
        let open = fs::read_dir(format!("/proc/{}/fd", self.pid(at))).unwrap();
        let files = open.filter_map(|it| fs::read_link(it.ok()?.path()).ok());
        files.filter(|path| path.to_string_lossy().starts_with("/dev/shm/windlass-store-")).collect()
    }

    /// Kills a process, and empties its part of shared memory.
    pub async fn cut_power(&mut self, at: usize) {
        self.signal(at, Signal::SIGSTOP);
        let stat = format!("/proc/{}/stat", self.pid(at));
        eventually("it has stopped", async || fs::read_to_string(&stat).unwrap().contains(") T ")).await;
        self.memos(at).iter().for_each(|path| _ = fs::remove_file(path));
        self.kill(at).await;
    }

    pub async fn kill_all(&mut self) {
        let running: Vec<usize> =
            (0..self.processes.len()).filter(|at| self.processes[*at].child.is_some()).collect();
        running.iter().for_each(|at| self.signal(*at, Signal::SIGSTOP));
        for at in running {
            self.kill(at).await;
        }
    }

    /// Waits until the three processes have applied the same entries, and have noted that on their disks.
    pub async fn at_rest(&self) {
        let is_level = async || {
            let applied = self.metric(0, "applied").await;
            join_all((0..3).map(|at| self.metric(at, "marked"))).await == [applied; 3]
        };
        eventually("the replicas are level", is_level).await;
    }

    /// Waits until every process is ready, and returns true, or until one says that it needs an operator.
    pub async fn ready_or_held_up(&self) -> bool {
        let mut is_ready = false;
        let is_settled = async || {
            let pages = join_all((0..self.processes.len()).map(|at| self.page(at, "/ready"))).await;
            is_ready = pages.iter().all(|page| matches!(page, Some((200, _))));
            is_ready || pages.iter().flatten().any(|(_, text)| text.contains("--accept-loss"))
        };
        eventually("the store is ready or says why not", is_settled).await;
        is_ready
    }

    pub async fn stop(&mut self, at: usize) {
        self.signal(at, Signal::SIGTERM);
        assert!(self.exited(at).await.success(), "a drain exits with 0");
    }

    fn log_path(&self, at: usize) -> PathBuf {
        self.root.path().join(format!("store-{at}.log"))
    }

    pub fn log(&self, at: usize) -> String {
        fs::read_to_string(self.log_path(at)).unwrap_or_default()
    }

    pub fn args(&self, processes: impl IntoIterator<Item = usize>) -> S3Args {
        let urls = processes.into_iter().map(|at| self.url(at)).collect();
        S3Args { ca: self.ca.clone(), ..S3Args::new(urls, ACCESS_KEY, SECRET_KEY) }
    }

    /// A client that makes one attempt at each request.
    pub fn client(&self) -> Arc<S3> {
        Arc::new(S3::new(&self.args(0..self.processes.len())).unwrap())
    }

    /// A client that retries.
    pub fn bucket(&self) -> Bucket {
        bucket_at(&self.args(0..self.processes.len()))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for at in 0..self.processes.len() {
            if let Some(mut child) = self.processes[at].child.take() {
                _ = child.kill();
                _ = child.wait();
            }
            if std::thread::panicking() {
                eprintln!("--- process {at}\n{}", self.log(at));
            }
        }
    }
}

/// Every file under `dir`, at any depth.
pub fn logs(dir: &Path) -> impl Iterator<Item = PathBuf> {
    files(dir).into_iter().filter(|path| path.extension().is_some_and(|it| it == "log"))
}

pub fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-rp").args([from, to]).status().unwrap().success());
}
