//! The life of a store process: start, serve, drain.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use std::net::SocketAddr;
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::front::{Front, RESERVED_NAMES, Underlay};
use crate::group::storage::blocking;
use crate::peer::Peers;
use crate::replicas::Replicas;
use crate::router::Router;
use crate::tls::Tls;
use crate::{Args, balance, disk, monitor};

/// How long a draining process goes on forwarding, while clients and peers learn of the new leaders.
const DRAIN_GRACE: Duration = Duration::from_millis(300);

/// The longest wait in a drain for each of: new leaders, the requests in flight, and the last checkpoints.
const STEP_TIMEOUT: Duration = Duration::from_secs(5);

/// A process that leaves leading to the others for longer than this is not stopping.
pub const LONGEST_DRAIN: Duration = STEP_TIMEOUT.saturating_mul(3).saturating_add(DRAIN_GRACE);

const SCRUB_ROSTER_EVERY: Duration = Duration::from_secs(600);

/// A whole fleet may connect at once, and a dropped attempt is repeated only a second later.
const BACKLOG: u32 = 4096;

/// How the names of the store's files and folders begin.
const OWN_NAMES: [&str; 7] = ["group-", "roster", "reserve", "lock", "zones", "moved", "founded"];

pub async fn serve(args: Args, underlay: Option<Arc<dyn Underlay>>) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let _lock = prepare(&args)?;
    let tls = Tls::load(&args)?;
    let peers = Peers::open(&args, tls.clone())?;
    let router = Arc::new(Router::new(peers.clone(), Replicas::open(&args.dir, &peers).await?));
    let listener = listen(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
    tracing::info!("store process {} listens on {}", peers.me, args.listen);

    let front = Front::new(&args, router.clone(), tls, underlay)?;
    let listening = tokio::spawn(front.clone().listen(listener));
    tokio::spawn(peers.clone().gossip());
    let mut work = JoinSet::new();
    work.spawn(balance::run(router.clone(), args.replace_after));
    work.spawn(monitor::run(args, router.clone()));
    work.spawn(run_groups(router.clone()));
    work.spawn(balance::fences::run(router.clone()));
    work.spawn(scrub_roster(peers.clone()));
    tokio::spawn(peers.clone().keep_zones());
    tokio::select! {
        Some(ended) = work.join_next() => return ended?,
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }

    tracing::info!("draining");
    peers.report_stopping();
    let groups = router.groups.all();
    _ = timeout(STEP_TIMEOUT, join_all(groups.iter().map(|group| group.step_down()))).await;
    sleep(DRAIN_GRACE).await;
    listening.abort();
    _ = timeout(STEP_TIMEOUT, front.close()).await;
    let checkpoints = try_join_all(groups.iter().map(|group| group.close()));
    timeout(STEP_TIMEOUT, checkpoints).await.unwrap_or(Ok(Vec::new()))?;
    Ok(())
}

/// Checks the flags and locks the folder for as long as the returned file is open.
fn prepare(args: &Args) -> anyhow::Result<File> {
    ensure!(
        !args.access_key.is_empty() && !args.secret_key.is_empty(),
        "the access and secret keys must not be empty"
    );
    ensure!(
        s3s::path::check_bucket_name(&args.bucket) && !RESERVED_NAMES.contains(&args.bucket.as_str()),
        "{:?} cannot be the name of the bucket",
        args.bucket
    );
    // Every client connection is a descriptor, and the usual soft limit is 1,024.
    let hard = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: hard, maximum: hard });
    let dir = args.dir.display();
    umask(Mode::RWXG | Mode::RWXO);
    disk::create_dir(&args.dir).with_context(|| format!("cannot create {dir}"))?;
    let lock = File::create(args.dir.join("lock")).with_context(|| format!("cannot write in {dir}"))?;
    lock.try_lock().with_context(|| format!("another store process is using {dir}"))?;
    keep_private(&args.dir).with_context(|| format!("cannot keep other users out of {dir}"))?;
    if args.accept_loss {
        tracing::warn!("--accept-loss is on; take it off once this process is ready");
    }
    if args.found {
        tracing::warn!("--found is on; take it off once this process is ready");
    }
    disk::room::keep_reserve_in(&args.dir);
    Ok(lock)
}

/// The folder itself may be a volume's root, which is another user's and holds things that are not ours.
fn keep_private(dir: &Path) -> std::io::Result<()> {
    for entry in std::fs::read_dir(dir)? {
        let entry = entry?;
        if OWN_NAMES.iter().any(|name| entry.file_name().to_string_lossy().starts_with(name)) {
            disk::make_private(&entry.path())?;
        }
    }
    Ok(())
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn run_groups(router: Arc<Router>) -> anyhow::Result<()> {
    router.groups.run().await
}

async fn scrub_roster(peers: Arc<Peers>) -> anyhow::Result<()> {
    loop {
        let peers = peers.clone();
        blocking(move || peers.scrub_roster()).await.context("cannot check the roster")?;
        sleep(SCRUB_ROSTER_EVERY).await;
    }
}
