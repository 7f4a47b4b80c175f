//! What `up --fork-of` and a rehearsal do beyond starting a cluster, and the store process that they start.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;
use windlass_backup::Place;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args, SegmentStoreArgs};
use windlass_fork::{Folder, Loans, Origin, Seed};
use windlass_local::{Cluster, Role};

use super::supervisor::Supervisor;
use crate::bucket::{local_segment_store, local_store};

/// The flags of `serve` by which a fork's node could reach the source, or be taken for one of its nodes.
const REFUSED_FLAGS: [&str; 8] = [
    "--store",
    "--segment-store",
    "--standby-of",
    "--peer-secret",
    "--peer-advertise",
    "--advertise-url",
    "--host",
    "--pg-listen",
];

/// The cluster that is forked.
pub struct Source {
    pub store: S3Args,
    pub segment_store: SegmentStoreArgs,
    /// If `up` runs it.
    pub local: Option<Cluster>,
}

/// A seed, and the folder that holds its objects.
pub struct Taken {
    pub seed: Seed,
    _objects: TempDir,
}

impl Source {
    pub fn local(dir: &Path) -> Result<Self> {
        let local = Some(Cluster::read(dir)?);
        Ok(Self { store: local_store(dir)?, segment_store: local_segment_store(dir)?, local })
    }

    pub fn origin(&self) -> Origin {
        Origin::new(self.store.clone(), self.segment_store.store())
    }

    pub async fn take(&self, within: &Path) -> Result<Taken> {
        let stores = Vec::from_iter(self.local.iter().flat_map(|it| it.with_role(Role::Store)));
        ensure!(
            stores.is_empty() || stores.iter().any(|it| it.running_pid().is_some()),
            "the source's store is not running: start that cluster with `windlass up` first"
        );
        let objects = TempDir::with_prefix_in(SEED, within)?;
        let args =
            crate::backup::args(Place::Folder(objects.path().into()), &self.store, &self.segment_store);
        Ok(Taken {
            seed: Seed::take(&args, self.addresses()).await.context("cannot fork the source")?,
            _objects: objects,
        })
    }

    /// As far as they are known without its catalog.
    pub fn addresses(&self) -> Vec<String> {
        let processes = self.local.iter().flat_map(|it| &it.processes);
        let own =
            processes.flat_map(|it| [Some(&*it.url), it.flag("--peer-listen"), it.pg_address.as_deref()]);
        own.flatten().map(String::from).chain(self.store.endpoints.clone()).collect()
    }
}

const SEED: &str = "seed-";

/// Refuses a fork these `ports` if one is among the source's `addresses`, whose clients would take the fork for it.
pub async fn check_ports(ports: impl Iterator<Item = u16>, addresses: &[String]) -> Result<()> {
    let ports = BTreeSet::from_iter(ports);
    let places = addresses.iter().filter_map(|it| it.rsplit("://").next()).map(|it| it.trim_end_matches('/'));
    for place in BTreeSet::from_iter(places) {
        let port = place.rsplit_once(':').and_then(|it| it.1.parse().ok()).filter(|it| ports.contains(it));
        if let Some(port) = port
            && is_here(place).await
        {
            bail!("the source uses port {port}; give the fork another --port");
        }
    }
    Ok(())
}

/// Whether a `HOST:PORT` is of this machine, which can bind only its own addresses.
async fn is_here(place: &str) -> bool {
    let found = tokio::net::lookup_host(place).await;
    found.is_ok_and(|mut all| all.any(|it| UdpSocket::bind((it.ip(), 0)).is_ok()))
}

pub fn check_flags(serve_flags: &[String]) -> Result<()> {
    let is_refused = |word: &&String| {
        REFUSED_FLAGS.iter().any(|it| word.trim_start_matches("--optional=").starts_with(it))
    };
    let refused = serve_flags.iter().find(is_refused).map(|word| crate::flags::flag_name(word));
    refused.map_or(Ok(()), |flag| Err(anyhow::anyhow!("a fork's nodes cannot be given {flag}")))
}

/// A fork begins only in a folder that is empty, so that all which it later finds there under its own names is its own.
pub fn check_empty(dir: &Path) -> Result<()> {
    let mut entries = dir.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    // A shell makes the file for this command's output before it starts.
    let output = Path::new("/dev/stdout").canonicalize().ok();
    let is_own =
        |it: &PathBuf| *it == Cluster::pid_of_up(dir) || output.is_some() && it.canonicalize().ok() == output;
    let Some(other) = entries.find(|it| !is_own(it)) else { return Ok(()) };
    match Cluster::path(dir).exists() {
        true => bail!("{} holds a cluster; give the fork a --dir and a --port of its own", dir.display()),
        false => bail!("there is {}; give the fork a --dir that is new or empty", other.display()),
    }
}

/// Makes the folder ready for a fork that is not whole yet. That removes what an interrupted run has left of it.
pub fn make_way(dir: &Path, earlier: Option<&Cluster>, plan: &Cluster) -> Result<()> {
    let folder = Folder::of(dir);
    if !folder.was_empty() {
        return check_empty(dir).and_then(|()| folder.begin());
    }
    let stores = earlier.iter().flat_map(|it| it.with_role(Role::Store)).map(|it| dir.join(&it.name));
    let own = folder.path("").read_dir()?.flatten();
    let seeds = own.filter(|it| it.file_name().to_string_lossy().starts_with(SEED));
    for path in stores.chain(seeds.map(|it| it.path())).filter(|it| it.exists()) {
        std::fs::remove_dir_all(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    let taken = plan.processes.iter().find(|it| it.dir.read_dir().is_ok_and(|mut it| it.next().is_some()));
    taken.map_or(Ok(()), |it| {
        bail!("there is {}; give the fork a --dir that is new or empty", it.dir.display())
    })
}

/// Starts a new fork's store, and fills it.
pub async fn plant(supervisor: &mut Supervisor, seed: &Seed) -> Result<()> {
    let (dir, env) = (supervisor.dir().to_owned(), Env::system());
    let folder = Folder::of(&dir);
    seed.lend_to(&folder)?;
    supervisor.start_stores().await?;
    seed.plant(&Bucket::new(&env, Arc::new(S3::new(&local_store(&dir)?)?))).await?;
    folder.finish(&humantime::format_rfc3339_seconds(seed.as_of).to_string())
}

#[derive(clap::Args)]
#[group(id = "fork-store")]
pub struct StoreArgs {
    /// The fork's --dir
    #[arg(long)]
    fork: PathBuf,

    #[command(flatten)]
    store: windlass_store::Args,
}

pub fn serve_store(StoreArgs { fork, store }: StoreArgs) -> Result<()> {
    ensure!(store.peers.is_none(), "a fork's store is one process");
    windlass_store::run_over(store, Some(Arc::new(Loans::open(&Folder::of(&fork))?)))
}
