//! Upgrades between two true binaries, under the same load and the same judge as every other fault.
//!
//! The level rises only once in a cluster's life, so each way of raising it is a story of its own.

mod features;
mod formats;
mod judged;
mod lowering;
mod same_level;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use windlass_harness::{Cluster, Options};
use windlass_load::client::{Nodes, send};

use crate::event::{Promise, View};
use crate::faults::{Driver, Fault};
use crate::network::Network;
use crate::rig::{Harm, Rig, STORE_KEYS};
use crate::run::{CheckArgs, RESTLESS_FLAGS, Verdict, check_with};

const SOAK: Duration = Duration::from_secs(3);
/// Long enough for a raise that is wrongly automatic to have happened.
const WATCH: Duration = Duration::from_secs(10);
const EXIT_WITHIN: Duration = Duration::from_secs(30);
const SECRETS: [&str; 4] =
    ["WINDLASS_PEER_SECRET", "WINDLASS_STORE_REPLICA_SECRET", STORE_KEYS[0], STORE_KEYS[1]];
const MOST_RACES: u32 = 40;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Story {
    /// A lone canary; then forward, back and forward again amid faults; then the level rises by itself
    Roll,
    /// The level is raised while an old node is paused for 90 s
    Stale,
    /// An old node starts at the moment of the raise
    Race,
    /// `windlass upgrade roll` restarts the nodes, and must find no fault
    Judged,
    /// Forward, finalize, use every new format, lower the level, roll back and go forward again
    Lower,
    /// The same, with a kill and a pause at each step of a lowering, and a node that sleeps through one
    LowerAmidFaults,
    /// Forward and back amid faults, with the level held
    SameLevel,
    /// A short way through all: forward, finalize, lower and back, amid faults. The earlier release cannot lower meanwhile
    ThereAndBack,
    /// The later binary alone, while every secret between its processes is replaced
    Rotate,
}

#[derive(clap::Args, Clone, Debug)]
pub struct UpgradeArgs {
    /// The binary of the earlier release; --binary is the later one
    #[arg(long)]
    pub from: PathBuf,
    /// [default: all that suit the two binaries' levels]
    #[arg(long, value_delimiter = ',')]
    pub stories: Vec<Story>,
    /// Random faults at each stage of the roll
    #[arg(long, default_value_t = 3)]
    pub faults_per_stage: usize,
    #[command(flatten)]
    pub check: CheckArgs,
}

impl UpgradeArgs {
    pub async fn stories(&self) -> Result<Vec<Story>> {
        if !self.stories.is_empty() {
            return Ok(self.stories.clone());
        }
        let same = level_of(&self.from).await? == level_of(&self.check.cluster.binary()?).await?;
        let upgrades = if same {
            &[Story::SameLevel][..]
        } else {
            &[Story::Roll, Story::ThereAndBack, Story::Stale, Story::Race, Story::Judged]
        };
        Ok([upgrades, &[Story::Rotate]].concat())
    }
}

/// The level at which a binary founds a cluster.
async fn level_of(binary: &Path) -> Result<u64> {
    let cluster =
        Cluster::start(Options { nodes: 1, store_nodes: 1, ..Options::new(binary.canonicalize()?) }).await?;
    let view = send(Nodes::new(cluster.urls(), cluster.token()).get(0, "/api/cluster"), 200).await?;
    Ok(serde_json::from_slice::<View>(&view)?.committed_level)
}

async fn version_of(binary: &Path) -> Result<String> {
    let output = Command::new(binary).arg("--version").output().await?;
    let text = String::from_utf8_lossy(&output.stdout);
    Ok(text.split_whitespace().nth(1).context("the binary gives no version")?.into())
}

pub async fn run(args: &UpgradeArgs, story: Story, network: Option<Network>) -> Result<Verdict> {
    let (old, new) = (args.from.canonicalize().context("no binary at --from")?, args.check.cluster.binary()?);
    let old = if story == Story::Rotate { new.clone() } else { old };
    let mut check = args.check.clone();
    check.cluster.binary = Some(old.clone());
    if matches!(story, Story::Lower | Story::LowerAmidFaults) {
        check.cluster.nodes = check.cluster.nodes.max(lowering::FEWEST_NODES);
    }
    check.cluster.dir = check.cluster.dir.map(|dir| dir.join(format!("{story:?}").to_lowercase()));
    let flags = Some(&*check.cluster.serve_flags).filter(|flags| !flags.is_empty()).unwrap_or(RESTLESS_FLAGS);
    check.cluster.serve_flags = format!("{flags} --soak {}s", SOAK.as_secs());
    check_with(&check, network, async |driver| {
        let old_level = driver.view().await?.committed_level;
        let old_version = version_of(&old).await?;
        let mut upgrade = Upgrade { driver, args, old, new, old_level, old_version };
        match story {
            Story::Roll => upgrade.roll_story().await?,
            Story::Stale => upgrade.stale_story().await?,
            Story::Race => upgrade.race_story().await?,
            Story::Judged => upgrade.judged_story().await?,
            Story::Lower => upgrade.lower_story().await?,
            Story::LowerAmidFaults => upgrade.lower_amid_faults_story().await?,
            Story::ThereAndBack => return upgrade.there_and_back_story().await,
            Story::SameLevel => return upgrade.same_level_story().await,
            Story::Rotate => return upgrade.rotate_story().await,
        }
        upgrade.old_binary_is_refused().await
    })
    .await
}

struct Upgrade<'a> {
    driver: &'a mut Driver,
    args: &'a UpgradeArgs,
    old: PathBuf,
    new: PathBuf,
    old_level: u64,
    old_version: String,
}

impl Upgrade<'_> {
    async fn roll_story(&mut self) -> Result<()> {
        let (old, new) = (self.old.clone(), self.new.clone());
        let canary = self.lone_canary().await?;
        order(self.driver, "hold").await?;
        self.while_mixed(&canary).await?;

        self.roll(&new).await?;
        self.level_must_stay().await?;
        self.roll(&old).await?;
        // Old nodes alone now write checkpoints, and start cold from those of either release.
        self.driver.strike(Fault::KillAll).await?;
        self.roll(&new).await?;
        features::expect_description(self.driver).await?;

        order(self.driver, "resume").await?;
        self.level_must_stay().await?;
        features::end_named_hold(self.driver).await?;
        self.level_must_rise().await?;
        features::use_all(self.driver, &self.driver.rig.nodes).await?;
        self.driver.begin_moves(&self.args.check.moves).await?;
        self.faults().await
    }

    /// No fault is inflicted, so no request may fail.
    async fn rotate_story(&mut self) -> Result<()> {
        let cluster = &self.driver.rig.cluster;
        // MinIO's keys are not ours to change.
        let secrets = if self.driver.rig.on_minio() { &SECRETS[..1] } else { &SECRETS[..] };
        for keeps_old in [true, false] {
            for name in cluster.processes().into_iter().map(|process| process.name) {
                cluster.edit(&name, |process| {
                    for (variable, value) in
                        process.env.iter_mut().filter(|it| secrets.contains(&it.0.as_str()))
                    {
                        let new = format!("the-next-{variable}");
                        *value = if keeps_old { format!("{new},{value}") } else { new };
                    }
                })?;
                self.driver.restart(&name).await?;
            }
        }
        Ok(())
    }

    /// One new node outlives all the old ones. It must not lock them out. Returns its name.
    async fn lone_canary(&mut self) -> Result<String> {
        let (canary, others) = self.one_and_the_rest();
        self.switch(&canary, &self.new).await?;
        self.driver
            .inflict("LoneCanary", &others.iter().cloned().map(Harm::Kill).collect::<Vec<_>>())
            .await?;
        self.driver.expect_survivors(&others).await;
        self.level_must_stay().await?;
        self.driver.recover().await?;
        Ok(canary)
    }

    async fn while_mixed(&mut self, canary: &str) -> Result<()> {
        // The canary has been coordinator since it was alone. This hands the role to an old node.
        self.driver.restart(canary).await?;
        let view = self.driver.view().await?;
        let laggard = view.nodes.iter().find(|node| node.name != canary).context("no old node")?;
        match order(self.driver, "finalize").await {
            Err(refusal) if format!("{refusal:#}").contains(&laggard.name) => {}
            outcome => self.broken(format!(
                "finalizing a mixed cluster should fail and name the old nodes: {outcome:?}"
            )),
        }
        features::begin_named_hold(self.driver, canary).await?;
        self.deep_lowering_is_abandoned(&laggard.name).await?;
        let canary = self.driver.rig.node_number(canary).context("no such node")?;
        features::expect_refusals(self.driver, canary, &laggard.name).await?;
        features::describe(self.driver, canary).await
    }

    async fn stale_story(&mut self) -> Result<()> {
        order(self.driver, "hold").await?;

        let (laggard, others) = self.one_and_the_rest();
        for node in &others {
            self.switch(node, &self.new).await?;
        }
        let raise = async |driver: &mut Driver| {
            // Not at any node that seems ready: the paused one does until a probe of it has timed out.
            let finalize = async || driver.rig.command(&others[0], &["upgrade", "finalize"]).await.is_ok();
            let raised = Rig::until(EXIT_WITHIN, finalize).await;
            raised.context("cannot finalize without the paused node")?;
            features::use_all(driver, &others).await
        };
        self.driver.stale(&laggard, raise).await?;
        self.driver.rig.release()?;
        self.expect_exit(&laggard).await
    }

    /// Either the old node joins and the raise is refused, or the level rises and the node exits.
    async fn race_story(&mut self) -> Result<()> {
        order(self.driver, "hold").await?;
        let (laggard, others) = self.one_and_the_rest();
        for node in &others {
            self.switch(node, &self.new).await?;
        }
        // The order starts ever earlier, so that the last two races straddle the join.
        let mut delay = Duration::from_millis(400);
        for _ in 0..MOST_RACES {
            let cluster = &self.driver.rig.cluster;
            cluster.drain(&laggard).await?;
            cluster.spawn(&laggard)?;
            sleep(delay).await;
            let raised = order(self.driver, "finalize").await;
            self.driver
                .workload
                .history
                .note(format!("finalize {delay:.0?} after {laggard} starts: {}", raised.is_ok()));
            if self.driver.view().await?.committed_level > self.old_level {
                return self.expect_exit(&laggard).await;
            }
            cluster.wait_ready(&laggard).await?;
            delay = delay.mul_f64(0.6);
        }
        self.driver.rig.cluster.drain(&laggard).await?;
        order(self.driver, "finalize").await?;
        self.driver.rig.cluster.spawn(&laggard)?;
        self.expect_exit(&laggard).await
    }

    async fn old_binary_is_refused(&mut self) -> Result<()> {
        let (node, _) = self.one_and_the_rest();
        self.driver.workload.history.note(format!("start {node} on the old binary after the raise"));
        self.driver.rig.cluster.drain(&node).await?;
        self.driver.rig.set_binary(&node, &self.old)?;
        self.driver.rig.cluster.spawn(&node)?;
        self.expect_exit(&node).await
    }

    /// The old node must exit with a failure and name both levels. It is then started on the new binary.
    async fn expect_exit(&self, node: &str) -> Result<()> {
        let cluster = &self.driver.rig.cluster;
        timeout(EXIT_WITHIN, cluster.wait_exit(node))
            .await
            .with_context(|| format!("{node} runs on below the level"))??;
        let (log, level) = (cluster.process(node)?.log_tail(), self.driver.view().await?.committed_level);
        // From the word on, as the line starts with a time.
        let names = |line: &str, level| {
            line.split_once("level").is_some_and(|(_, rest)| numbers(rest).any(|n| n == level))
        };
        let explained = log.lines().any(|line| names(line, level) && names(line, self.old_level));
        if !explained || cluster.exit_status(node).is_none_or(|status| status.success()) {
            self.broken(format!(
                "{node} should fail and name the levels {} and {level}. {log}",
                self.old_level
            ));
        }
        self.driver.rig.set_binary(node, &self.new)?;
        cluster.spawn(node)?;
        self.driver.recover().await
    }

    /// Restarts nodes and store processes into `binary` in random order, with faults halfway and at the end.
    async fn roll(&mut self, binary: &Path) -> Result<()> {
        let rig = &self.driver.rig;
        let mut names: Vec<String> =
            rig.cluster.processes().into_iter().map(|process| process.name).collect();
        names.retain(|name| rig.binary(name).is_ok_and(|current| current != binary));
        self.driver.rng.shuffle(&mut names);
        for half in names.chunks(names.len().div_ceil(2)) {
            for name in half {
                self.switch(name, binary).await?;
            }
            self.faults().await?;
        }
        Ok(())
    }

    async fn switch(&self, name: &str, binary: &Path) -> Result<()> {
        self.driver.workload.history.note(format!("{name} is to run {}", binary.display()));
        self.driver.rig.set_binary(name, binary)?;
        self.driver.restart(name).await
    }

    async fn faults(&mut self) -> Result<()> {
        let mut faults = self.args.check.possible_faults(self.driver);
        faults.retain(|fault| fault.suits_upgrades());
        for _ in 0..self.args.faults_per_stage {
            let fault = *self.driver.rng.pick(&faults);
            self.driver.strike(fault).await?;
        }
        Ok(())
    }

    async fn level_must_stay(&self) -> Result<()> {
        sleep(WATCH).await;
        let view = self.driver.view().await?;
        ensure!(
            view.nodes.iter().any(|node| node.level > self.old_level),
            "the two binaries have the same level"
        );
        ensure!(
            view.committed_level == self.old_level,
            "the level rose by itself to {}",
            view.committed_level
        );
        Ok(())
    }

    async fn level_must_rise(&self) -> Result<()> {
        let risen = async || self.driver.view().await.is_ok_and(|view| view.committed_level > self.old_level);
        if Rig::until(EXIT_WITHIN, risen).await.is_none() {
            let status = send(self.driver.workload.nodes.get(0, "/api/cluster"), 200).await?;
            bail!("the level did not rise after the soak time: {}", String::from_utf8_lossy(&status));
        }
        Ok(())
    }

    fn one_and_the_rest(&mut self) -> (String, Vec<String>) {
        let mut nodes = self.driver.rig.nodes.clone();
        self.driver.rng.shuffle(&mut nodes);
        (nodes.remove(0), nodes)
    }

    fn broken(&self, what: String) {
        self.driver.workload.history.broken(Promise::P3, what);
    }
}

fn numbers(text: &str) -> impl Iterator<Item = u64> {
    text.split(|c: char| !c.is_ascii_digit()).filter_map(|digits| digits.parse().ok())
}

/// Runs `windlass upgrade ACTION` against a ready node, with that node's own binary.
async fn order(driver: &Driver, action: &str) -> Result<()> {
    let node = driver.workload.nodes.pick();
    driver.rig.command(&driver.rig.nodes[node], &["upgrade", action]).await
}
