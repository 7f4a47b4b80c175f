//! What `up --fork-of` and a rehearsal do beyond starting a cluster, and the store process that they start.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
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
        Ok(Taken { seed: Seed::take(&args).await.context("cannot fork the source")?, _objects: objects })
    }

    /// The ports of this machine that are the source's. Its clients would take a fork on one of them for it.
    pub fn ports(&self, seed: Option<&Seed>) -> Vec<u16> {
        let processes = self.local.iter().flat_map(|it| &it.processes);
        let own =
            processes.flat_map(|it| [Some(&*it.url), it.flag("--peer-listen"), it.pg_address.as_deref()]);
        let known = seed.map_or_else(Vec::new, Seed::addresses);
        let all = own.flatten().chain(known.iter().chain(&self.store.endpoints).map(String::as_str));
        all.filter_map(port_here).collect()
    }
}

const SEED: &str = "seed-";

/// Of a URL or a `HOST:PORT` on loopback.
pub fn port_here(address: &str) -> Option<u16> {
    let (host, port) = address.rsplit("://").next()?.trim_end_matches('/').rsplit_once(':')?;
    (host.starts_with("127.") || ["localhost", "[::1]"].contains(&host)).then(|| port.parse().ok())?
}

pub fn check_flags(serve_flags: &[String]) -> Result<()> {
    let is_refused = |word: &&String| {
        REFUSED_FLAGS.iter().any(|it| word.trim_start_matches("--optional=").starts_with(it))
    };
    let refused = serve_flags.iter().find(is_refused).map(|word| crate::flags::flag_name(word));
    refused.map_or(Ok(()), |flag| Err(anyhow::anyhow!("a fork's nodes cannot be given {flag}")))
}

/// Removes what an interrupted run has left of a fork that was never whole.
pub fn clear_unfinished(dir: &Path, earlier: Option<&Cluster>) -> Result<()> {
    let stores = earlier.iter().flat_map(|it| it.with_role(Role::Store)).map(|it| dir.join(&it.name));
    let seeds = dir.read_dir()?.flatten().filter(|it| it.file_name().to_string_lossy().starts_with(SEED));
    for path in stores.chain(seeds.map(|it| it.path())).filter(|it| it.exists()) {
        std::fs::remove_dir_all(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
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
