//! Two sites, and what can be done to them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use windlass_blob::Backend;
use windlass_harness::{Cluster, Minio, Options, Process, Role};
use windlass_load::data::Rng;
use windlass_load::local::ClusterArgs;

use crate::faults::objects::{connect, insist};
use crate::network::{Loss, Network};

/// The second site's ports begin this far above the first's.
const PORTS: u16 = 1000;

pub struct Pair {
    pub sites: [Cluster; 2],
    network: Option<Network>,
    args: ClusterArgs,
    _stores: [Option<Minio>; 2],
}

impl Pair {
    /// Site 0 begins as the primary.
    pub async fn start(args: &ClusterArgs, network: Option<Network>) -> Result<Self> {
        let options = async |site: u16| {
            let (options, store) = args.options().await?;
            let dir = options.dir.as_ref().map(|dir| dir.join(format!("site{site}")));
            anyhow::Ok((
                Options { dir, port: options.port.map(|port| port + site * PORTS), ..options },
                store,
            ))
        };
        let ((first, first_store), (second, second_store)) = (options(0).await?, options(1).await?);
        let primary = Cluster::start(first).await?;
        let standby = Cluster::start(Options { standby_of: Some(primary.dir().into()), ..second }).await?;
        let pair = Self {
            sites: [primary, standby],
            network,
            args: args.clone(),
            _stores: [first_store, second_store],
        };
        // Started by the checker, a node gets the group ID by which its packets are known.
        for (number, (site, node)) in pair.nodes().into_iter().enumerate() {
            let prefix = network.map(|network| network.prefix(number)).unwrap_or_default();
            pair.sites[site].edit(&node.name, |process| drop(process.argv.splice(..0, prefix)))?;
            pair.sites[site].kill(&node.name).await?;
            pair.sites[site].launch(&node.name).await?;
        }
        Ok(pair)
    }

    fn nodes(&self) -> Vec<(usize, Process)> {
        let all = (0..2).flat_map(|site| self.sites[site].processes().into_iter().map(move |it| (site, it)));
        all.filter(|(_, it)| it.role == Role::Node).collect()
    }

    pub fn can_cut(&self) -> bool {
        self.network.is_some()
    }

    /// Drops packets between the sites' nodes, or with `None` ends that.
    pub fn cut_link(&self, loss: Option<Loss>) -> Result<()> {
        let (nodes, mut cuts) = (self.nodes(), Vec::new());
        for (number, (site, _)) in nodes.iter().enumerate() {
            let others = nodes.iter().filter(|other| other.0 != *site);
            let addresses =
                others.flat_map(|(_, it)| ["--listen", "--peer-listen"].map(|flag| it.flag(flag)));
            cuts.extend(
                addresses.filter_map(|it| Some((number, it?.rsplit(':').next()?.parse().ok()?, loss?))),
            );
        }
        self.network.map_or(Ok(()), |network| network.set(nodes.len(), &cuts))
    }

    pub async fn kill_site(&self, site: usize) -> Result<()> {
        let (site, processes) = (&self.sites[site], self.sites[site].processes());
        try_join_all(processes.iter().map(|it| site.kill(&it.name))).await.map(drop)
    }

    /// Starts those of its processes that are not running.
    pub fn revive(&self, site: usize) -> Result<()> {
        let site = &self.sites[site];
        for process in site.processes().iter().filter(|it| !site.is_running(&it.name)) {
            let code = site.exit_status(&process.name).and_then(|status| status.code());
            ensure!(code.is_none(), "{} has exited by itself. {}", process.name, process.log_tail());
            site.spawn(&process.name)?;
        }
        Ok(())
    }

    /// Inflicts one fault, ends it, and says what it was.
    pub async fn harm(&self, rng: &mut Rng) -> Result<String> {
        let (number, length) = (rng.below(2), Duration::from_secs_f64(0.5 + 4.0 * rng.unit()));
        let site = &self.sites[number];
        let (node, any) =
            (rng.pick(&site.names(Role::Node)).clone(), rng.pick(&site.processes()).name.clone());
        let what = match rng.below(if self.can_cut() { 8 } else { 6 }) {
            0 => site.kill(&node).await.map(|()| format!("killed {node}"))?,
            1 => site.kill(&any).await.map(|()| format!("killed {any}"))?,
            2 => site.pause(&node).map(|()| format!("paused {node}"))?,
            3 => self.kill_site(number).await.map(|()| "killed all".to_owned())?,
            4 => Self::restart(site, &node).await.map(|()| format!("restarted {node}, and waited"))?,
            5 => Self::slow_down_store(site, length).await.map(|()| "slowed the store down".to_owned())?,
            6 => self.cut_link(Some(Loss::Everything)).map(|()| "cut the link".to_owned())?,
            _ => self.cut_link(Some(Loss::Replies)).map(|()| "lost the link's replies".to_owned())?,
        };
        sleep(length).await;
        self.cut_link(None)?;
        self.revive(number)?;
        let _ = site.resume(&node);
        Ok(format!("site {number}: {what} for {length:.1?}"))
    }

    async fn restart(site: &Cluster, node: &str) -> Result<()> {
        // One that has only just been started dies of the signal.
        site.wait_ready(node).await?;
        site.drain(node).await?;
        site.spawn(node)
    }

    /// Leaves the bundled store a twentieth of the time.
    async fn slow_down_store(site: &Cluster, length: Duration) -> Result<()> {
        let (stores, until) = (site.names(Role::Store), Instant::now() + length);
        while Instant::now() < until {
            stores.iter().try_for_each(|it| site.pause(it))?;
            sleep(Duration::from_millis(380)).await;
            stores.iter().try_for_each(|it| site.resume(it))?;
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    /// Has a standby's store lose one object of each kind that it can fetch again. Each is noted first.
    pub async fn lose_objects(&self, standby: usize, rng: &mut Rng, note: impl Fn(&str)) -> Result<()> {
        let site = &self.sites[standby];
        let store = connect(&site.process(&site.names(Role::Node)[0])?)?;
        for directory in ["catalog/log/", "site/manifests/", "shard/", "wal/"] {
            let listed = insist(async || store.list(directory, None).await).await?;
            if !listed.is_empty() {
                let key = &rng.pick(&listed).key;
                note(key);
                insist(async || store.delete(key).await).await?;
                eprintln!("site {standby}: lost {key}");
            }
        }
        Ok(())
    }

    /// Runs `windlass standby …` against a node, in its site's folder, and returns what it printed.
    pub async fn command(&self, site: usize, url: &str, words: &[&str]) -> Result<String> {
        let mut command = tokio::process::Command::new(self.args.binary()?);
        command.arg("standby").args(words).current_dir(self.sites[site].dir()).kill_on_drop(true);
        let output =
            command.env("WINDLASS_URL", url).env("WINDLASS_TOKEN", self.sites[site].token()).output().await?;
        ensure!(
            output.status.success(),
            "standby {}: {}",
            words[0],
            String::from_utf8_lossy(&output.stderr).trim()
        );
        String::from_utf8(output.stdout).context("it printed no text")
    }
}
