//! `windlass upgrade roll`: restarts the nodes in turn, and only while all the others are healthy.
//!
//! A roll keeps no state of its own. Joins are numbered, so the newest number at its start, the *mark*,
//! tells the nodes that have restarted since from those that have not, on any machine.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use reqwest::Method;
use tokio::time::{Instant, sleep};
use windlass_local::Role;
use windlass_server::api::{ClusterView, NodeView};

use super::restart::{Local, Restarter};
use crate::client::{Client, Connection};
use crate::up::DEFAULT_DIR;

const POLL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// A shell command that restarts one node. It is given $NODE_NAME, $NODE_HOST and $NODE_URL.
    /// Without it, the cluster that `up` runs in --dir is restarted, its store included
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["binary", "dir"])]
    exec: Option<String>,

    /// The folder of a cluster started with `up`
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,

    /// The binary that such a cluster is to run [default: each process's present path]
    #[arg(long)]
    binary: Option<PathBuf>,

    /// Pass over nodes that run this version, and stop if a restarted one runs another
    #[arg(long, value_name = "VERSION")]
    to: Option<String>,

    /// How many nodes restart at once
    #[arg(long, value_name = "N", default_value = "1")]
    batch: NonZeroUsize,

    /// Time to wait after each batch, to watch it carry load
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pause: Duration,

    /// How long a node may take to come back
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    timeout: Duration,

    /// Carry on a roll that stopped, given the mark that it printed
    #[arg(long, value_name = "MARK")]
    resume: Option<u64>,
}

struct Roll<'a> {
    args: &'a Args,
    client: Client,
    restarter: Restarter,
    /// The members at the start, all of which must be healthy before each step.
    fleet: Vec<NodeView>,
}

pub async fn run(args: Args, connection: &Connection) -> Result<()> {
    let (restarter, client) = match &args.exec {
        Some(command) => (Restarter::Command(command.clone()), connection.open()?),
        None => {
            let local = Local::open(&args.dir, args.binary.as_deref(), args.timeout)?;
            let client = local.client()?;
            (Restarter::Local(local), client)
        }
    };
    let mut view: ClusterView = client.get("/api/cluster").await?;
    let mark = args.resume.or(view.nodes.iter().map(|node| node.incarnation).max()).unwrap_or(0);
    if let Restarter::Local(local) = &restarter {
        local.check_levels(&view).await?;
        local.start_stopped(&view).await?;
        view = client.get("/api/cluster").await?;
    }
    if let Some(absent) = view.absent.first() {
        bail!("{0} is down. Start it, or if it is retired run `windlass upgrade forget {0}`", absent.name);
    }
    let fleet = view.nodes;
    ensure!(fleet.len() == 1 || args.batch.get() < fleet.len(), "--batch must leave a node running");
    let mut due: Vec<_> = fleet.iter().filter(|node| node.incarnation <= mark).cloned().collect();
    due.retain(|node| args.to.as_ref() != Some(&node.version));
    // Last, so that the role moves once and not at every step.
    due.sort_by_key(|node| Some(&node.name) == view.coordinator.as_ref());

    println!(
        "restarting {} of {} nodes; if this stops, carry on with --resume {mark}",
        due.len(),
        fleet.len()
    );
    let roll = Roll { args: &args, client, restarter, fleet };
    roll.all(&due).await.with_context(|| {
        format!("the roll has stopped; mend the cause and run it again with --resume {mark}")
    })?;
    println!("done; `windlass upgrade status` says when the feature level will rise");
    Ok(())
}

impl Roll<'_> {
    async fn all(&self, due: &[NodeView]) -> Result<()> {
        let mut done = 0;
        for batch in due.chunks(self.args.batch.get()) {
            if done > 0 {
                sleep(self.args.pause).await;
            }
            self.wait_healthy(&self.fleet).await?;
            for outcome in join_all(batch.iter().map(|node| self.one(node))).await {
                done += 1;
                println!("[{done}/{}] {}", due.len(), outcome?);
            }
        }
        self.wait_healthy(&self.fleet).await?;
        if let Restarter::Local(local) = &self.restarter {
            for name in local.names(Role::Store) {
                local.wait_for_store().await?;
                let started = Instant::now();
                local.restart(&name).await?;
                println!("{name}: ready again after {:.1?}", started.elapsed());
            }
        }
        Ok(())
    }

    /// Restarts one node and describes the result.
    async fn one(&self, before: &NodeView) -> Result<String> {
        let (name, started) = (&before.name, Instant::now());
        let restart = tokio::time::timeout(self.args.timeout, self.restarter.restart(before));
        restart.await.with_context(|| format!("restarting {name} took over {:?}", self.args.timeout))??;
        // The command may return while the old run is still serving, so only a new join counts.
        let after = self.wait_ready(name, before.incarnation + 1).await?;
        if let Some(wanted) = &self.args.to {
            ensure!(&after.version == wanted, "{name} came back as version {}, not {wanted}", after.version);
        }
        Ok(format!(
            "{name}: {} -> {}, ready again after {:.1?}",
            before.version,
            after.version,
            started.elapsed()
        ))
    }

    async fn wait_healthy(&self, nodes: &[NodeView]) -> Result<()> {
        join_all(nodes.iter().map(|node| self.wait_ready(&node.name, 0)))
            .await
            .into_iter()
            .try_for_each(|node| node.map(drop))
    }

    /// Waits until a run of the node no older than `incarnation` is an active member and answers `/ready`.
    async fn wait_ready(&self, name: &str, incarnation: u64) -> Result<NodeView> {
        let deadline = Instant::now() + self.args.timeout;
        loop {
            match self.probe(name, incarnation).await {
                Ok(node) => return Ok(node),
                Err(error) if Instant::now() > deadline => {
                    return Err(error.context(format!("{name} was not ready within {:?}", self.args.timeout)));
                }
                Err(_) => sleep(POLL).await,
            }
        }
    }

    async fn probe(&self, name: &str, incarnation: u64) -> Result<NodeView> {
        let node = self.view(name).await?.nodes.into_iter().find(|node| node.name == name);
        let node = node.context("it is not a member")?;
        ensure!(node.incarnation >= incarnation, "it has not restarted");
        ensure!(node.state == "active", "it is {}", node.state);
        let client = self.client.at(&node.url);
        client.send(client.request(Method::GET, "/ready").timeout(PROBE_TIMEOUT)).await?;
        Ok(node)
    }

    /// Asks the node itself, then the URL we were given, then a few others: its address may have changed.
    async fn view(&self, name: &str) -> Result<ClusterView> {
        let (named, others): (Vec<_>, Vec<_>) = self.fleet.iter().partition(|node| node.name == name);
        let at = |node: &NodeView| self.client.at(&node.url);
        let spare = others.into_iter().take(self.args.batch.get()).map(at);
        let mut outcome = Err(anyhow::anyhow!("there is no node to ask"));
        for client in named.into_iter().map(at).chain([self.client.clone()]).chain(spare) {
            let request = client.request(Method::GET, "/api/cluster").timeout(PROBE_TIMEOUT);
            outcome = async { Ok(client.send(request).await?.json().await?) }.await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}
