//! `windlass upgrade roll` leads the upgrade. It must find a sound release sound, under the checker's restless load.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::process::Command;
use tokio::time::sleep;

use super::{Upgrade, features};
use crate::rig::run;

const POLL: Duration = Duration::from_millis(20);
/// In the cluster's folder. The roll adds the name of each node that is to restart.
const ORDERS: &str = "orders";

impl Upgrade<'_> {
    /// No fault is inflicted, so no request may fail.
    pub(super) async fn judged_story(&mut self) -> Result<()> {
        let rig = &self.driver.rig;
        let mut roll =
            self.new_command(&["upgrade", "roll", "--exec", &format!("echo $NODE_NAME >> {ORDERS}")])?;
        tokio::select! {
            verdict = run(&mut roll) => verdict.context("the roll did not pass")?,
            failure = self.obey() => failure?,
        }
        for node in &rig.nodes {
            ensure!(rig.binary(node)? == self.new, "the roll passed over {node}");
        }
        self.level_must_rise().await?;
        features::use_all(self.driver, &rig.nodes).await
    }

    /// A command of the later binary to the first node.
    pub(super) fn new_command(&self, arguments: &[&str]) -> Result<Command> {
        let (rig, mut command) = (&self.driver.rig, Command::new(&self.new));
        command
            .args(arguments)
            .current_dir(rig.cluster.dir())
            .env("WINDLASS_URL", rig.cluster.process(&rig.nodes[0])?.url)
            .env("WINDLASS_TOKEN", rig.cluster.token())
            .kill_on_drop(true);
        Ok(command)
    }

    async fn obey(&self) -> Result<()> {
        let (orders, mut obeyed) = (self.driver.rig.cluster.dir().join(ORDERS), 0);
        loop {
            sleep(POLL).await;
            let names = std::fs::read_to_string(&orders).unwrap_or_default();
            let switches = names.lines().skip(obeyed).map(|name| self.switch(name, &self.new));
            obeyed += try_join_all(switches).await?.len();
        }
    }
}
