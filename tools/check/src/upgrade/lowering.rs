//! The way back after a raise: forward, finalize, use every format, lower, roll back, and forward again.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value as Json;
use tokio::process::Child;
use tokio::time::{Instant, sleep, timeout};
use windlass_load::client::send;

use super::same_level::Uses;
use super::{Upgrade, features, formats, order};
use crate::event::{Event, Lowering};
use crate::faults::Fault;
use crate::rig::{Harm, Rig};

/// In a small cluster every member is a home, and no body is passed on.
pub(super) const FEWEST_NODES: u16 = 12;
/// As far as 0.8.1 can lower. Later releases lower only to its own level.
const LOWEST_LEVEL: u64 = 67;
const LOWERS_WITHIN: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(20);

/// A moment of a lowering, by what `/api/cluster` then shows.
#[derive(Clone, Copy, Debug)]
enum Step {
    Ordered,
    Heard,
    Flushed,
    /// The checkpoint and the base are then written in the older form.
    Fallen,
}

const STEPS: [Step; 4] = [Step::Ordered, Step::Heard, Step::Flushed, Step::Fallen];
const KILLS: [Fault; 4] = [Fault::KillCoordinator, Fault::KillWriter, Fault::KillHalf, Fault::KillAll];
const PAUSES: [Fault; 3] = [Fault::PauseCoordinator, Fault::PauseWriter, Fault::PauseHalf];

impl Upgrade<'_> {
    pub(super) async fn there_and_back_story(&mut self) -> Result<()> {
        let (nodes, mut uses) = (self.driver.rig.nodes.clone(), Uses::default());
        order(self.driver, "hold").await?;
        self.switch(&nodes[0], &self.new).await?;
        self.deep_lowering_is_abandoned(&nodes[1]).await?;
        features::expect_refusals(self.driver, 0, &nodes[1]).await?;
        uses.add(self.driver, 1).await?;
        self.switch_all(&self.new).await?;
        self.finalize().await?;
        uses.add(self.driver, 0).await?;
        let mut command = self.begin_lowering().await?;
        command.kill().await?;
        self.faults().await?;
        self.lower().await?;
        uses.take_deletes_back(self.driver).await?;
        uses.add(self.driver, 0).await?;
        self.switch_all(&self.old).await?;
        self.faults().await?;
        uses.take_deletes_back(self.driver).await?;
        self.verify_with_old_binary().await
    }

    /// An old node in a mixed cluster orders a lowering that the new release cannot take part in.
    pub(super) async fn deep_lowering_is_abandoned(&self, old_node: &str) -> Result<()> {
        let deeper = LOWEST_LEVEL.to_string();
        let mut order = vec!["upgrade", "lower", "--to", &deeper];
        let may_order = self.old_version == "0.8.1";
        order.extend(may_order.then_some("--forget-past"));
        let reason = if may_order { "abandoned" } else { "0.8.1" };
        self.driver.workload.history.note(format!("{old_node} orders a lowering to level {deeper}"));
        let outcome = timeout(LOWERS_WITHIN, self.driver.rig.command(old_node, &order)).await?;
        let status = self.status().await;
        let has_stayed =
            status["committed_level"] == self.old_level && status["upgrade"]["lowering"].is_null();
        if !(has_stayed && outcome.as_ref().is_err_and(|it| format!("{it:#}").contains(reason))) {
            self.broken(format!(
                "the lowering to {deeper} should be refused or abandoned: {outcome:?}, {}",
                status["upgrade"]
            ));
        }
        Ok(())
    }

    /// No fault is inflicted, so no request may fail.
    pub(super) async fn lower_story(&mut self) -> Result<()> {
        self.forward_and_use_all().await?;
        let mut command = self.begin_lowering().await?;
        self.driver.rig.command(&self.driver.rig.nodes[0], &["upgrade", "lower", "--abandon"]).await?;
        ensure!(!command.wait().await?.success(), "the command takes an abandoned lowering for done");
        self.driver.workload.history.record(Event::Lowering(Lowering::Abandoned));
        formats::use_unasked(self.driver).await?;
        self.lower().await?;
        self.back_and_forward_again().await
    }

    /// A lowering ends sooner than the cluster gets over a fault, so each fault has one of its own.
    pub(super) async fn lower_amid_faults_story(&mut self) -> Result<()> {
        self.forward_and_use_all().await?;
        for (step, faults) in STEPS.into_iter().flat_map(|step| [(step, &KILLS[..]), (step, &PAUSES)]) {
            let (fault, mut command) = (*self.driver.rng.pick(faults), self.begin_lowering().await?);
            self.reach(step).await?;
            command.kill().await?;
            self.driver.strike(fault).await?;
            self.lower().await?;
            self.finalize().await?;
            formats::use_unasked(self.driver).await?;
        }
        self.sleep_across_the_lowering().await?;
        self.back_and_forward_again().await
    }

    /// A writer is paused at the higher level, and wakes among nodes of the older release.
    async fn sleep_across_the_lowering(&mut self) -> Result<()> {
        let (nodes, view) = (self.driver.rig.nodes.clone(), self.driver.view().await?);
        let sleeper = view.writers.iter().find(|&it| *it != nodes[0]).unwrap_or(&nodes[1]).clone();
        self.driver.inflict("SleepAcrossLowering", &[Harm::Pause(sleeper.clone())]).await?;
        self.driver.expect_survivors(std::slice::from_ref(&sleeper)).await;
        self.lower().await?;
        for node in nodes.iter().filter(|&it| *it != sleeper) {
            self.switch(node, &self.old).await?;
        }
        self.driver.workload.burst(self.driver.rig.node_number(&sleeper).context("no such node")?);
        self.driver.recover().await
    }

    async fn forward_and_use_all(&mut self) -> Result<()> {
        order(self.driver, "hold").await?;
        self.switch_all(&self.new).await?;
        self.finalize().await?;
        formats::use_all(self.driver).await
    }

    async fn back_and_forward_again(&mut self) -> Result<()> {
        self.switch_all(&self.old).await?;
        self.verify_with_old_binary().await?;
        // The old binary alone must then answer from the bucket.
        self.driver.strike(Fault::KillAll).await?;
        for node in 0..self.driver.rig.nodes.len().min(2) {
            let read =
                Rig::until(LOWERS_WITHIN, async || self.driver.workload.read_everything(node).await).await;
            read.context("the old binary cannot read everything back")?;
        }
        formats::expect_kept(self.driver).await?;
        self.switch_all(&self.new).await?;
        self.finalize().await?;
        formats::expect_kept(self.driver).await
    }

    /// The cluster's own judgement may hold the level until the restarts have worn off.
    async fn finalize(&self) -> Result<()> {
        // At the higher level that would have a lowering refused, and then wait for the undo window to pass.
        *self.driver.workload.may_divide_buckets.write().await = false;
        let (rig, mut outcome) = (&self.driver.rig, Ok(()));
        let finalize = async || {
            if !self.driver.timely {
                _ = rig.command(&rig.nodes[0], &["upgrade", "resume", "figures"]).await;
            }
            outcome = rig.command(&rig.nodes[0], &["upgrade", "finalize"]).await;
            outcome.is_ok()
        };
        Rig::until(LOWERS_WITHIN, finalize).await;
        outcome
    }

    async fn switch_all(&self, binary: &std::path::Path) -> Result<()> {
        for node in &self.driver.rig.nodes {
            if self.driver.rig.binary(node)? != binary {
                self.switch(node, binary).await?;
            }
        }
        Ok(())
    }

    fn lowering_command(&self) -> Result<tokio::process::Command> {
        self.new_command(&["upgrade", "lower", "--to", &self.old_version])
    }

    async fn begin_lowering(&self) -> Result<Child> {
        self.driver.workload.history.record(Event::Lowering(Lowering::Ordered));
        let mut command = self.lowering_command()?.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
        tokio::select! {
            reached = self.reach(Step::Ordered) => reached?,
            Ok(false) = async { command.wait().await.map(|it| it.success()) } => {
                let output = command.wait_with_output().await?;
                anyhow::bail!("the lowering failed: {}", String::from_utf8_lossy(&output.stderr));
            }
        }
        Ok(command)
    }

    /// Begins a lowering or follows the one that is under way, to its end.
    async fn lower(&self) -> Result<()> {
        let (history, began) = (&self.driver.workload.history, Instant::now());
        history.record(Event::Lowering(Lowering::Ordered));
        let Ok(output) = timeout(LOWERS_WITHIN, self.lowering_command()?.output()).await else {
            anyhow::bail!("the lowering does not end: {}", self.status().await["upgrade"]["summary"]);
        };
        let output = output?;
        let printed = String::from_utf8_lossy(&output.stdout);
        printed
            .lines()
            .filter(|line| line.contains("Left:"))
            .for_each(|line| history.note(format!("  {line}")));
        ensure!(output.status.success(), "the lowering failed: {}", String::from_utf8_lossy(&output.stderr));
        ensure!(self.status().await["committed_level"] == self.old_level, "the level has not fallen");
        history.record(Event::Lowering(Lowering::Done));
        *self.driver.workload.may_divide_buckets.write().await = true;
        history.note(format!("the level is lowered after {:.1?}", began.elapsed()));
        self.verify_with_old_binary().await
    }

    async fn verify_with_old_binary(&self) -> Result<()> {
        let (rig, node) = (&self.driver.rig, self.driver.rig.cluster.process(&self.driver.rig.nodes[0])?);
        for words in [&["catalog", "verify"][..], &["verify"]] {
            let (like, mut command) = (rig.on_bucket(&node, words)?, tokio::process::Command::new(&self.old));
            let ran = crate::rig::run(command.args(like.as_std().get_args()).envs(&node.env)).await;
            ran.with_context(|| format!("the old binary's `{}` fails after the lowering", words.join(" ")))?;
        }
        Ok(())
    }

    /// Returns at that step, or as soon as it is past.
    async fn reach(&self, step: Step) -> Result<()> {
        let deadline = Instant::now() + LOWERS_WITHIN;
        loop {
            let status = self.status().await;
            let left = status["upgrade"]["lowering"]["left"].as_array();
            let has_no =
                |word| left.is_some_and(|left| left.iter().all(|it| !it["what"].to_string().contains(word)));
            let is_reached = match step {
                _ if status["committed_level"] == self.old_level => true,
                Step::Ordered => left.is_some(),
                Step::Heard => has_no("nodes"),
                Step::Flushed => has_no("streams"),
                Step::Fallen => false,
            };
            if is_reached {
                self.driver.workload.history.note(format!("{step:?}: {}", status["upgrade"]["summary"]));
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "the lowering is never {step:?}: {}",
                status["upgrade"]["summary"]
            );
            sleep(POLL).await;
        }
    }

    /// Null if the first node does not answer.
    async fn status(&self) -> Json {
        let answer = send(self.driver.workload.nodes.get(0, "/api/cluster"), 200).await;
        answer.ok().and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default()
    }
}
