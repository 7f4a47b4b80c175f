//! Waiting until a step's nodes can be spared: the others are ready, the shards are at rest, and those nodes have no work.
//!
//! A stop cannot be called off, and a cordon can. So a node is cordoned first, and stopped only once it is empty.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use windlass_catalog::records::WORKER_MEANS;
use windlass_roll::Phase;
use windlass_server::api::NodeView;

use super::{Driver, PATIENCE};
use crate::upgrade::restart::POLL;

/// How long it tries to end its cordons.
const UNCORDON_PATIENCE: Duration = Duration::from_secs(10);

impl Driver<'_> {
    /// Returns false if a node has gone down meanwhile, which changes what comes next.
    pub(super) async fn await_turn_of(&mut self, restarting: &[String]) -> Result<bool> {
        let (began, mut refused) = (Instant::now(), Vec::new());
        loop {
            let looked = self.fleet.look().await;
            let is_news = |name: &String| match restarting.contains(name) {
                true => self.args.skip_down && !self.cut_short.contains(name),
                false => !self.passes_over(name),
            };
            if self.fleet.view.absent.iter().any(|node| is_news(&node.name)) {
                return Ok(false);
            }
            let (own, others): (Vec<_>, Vec<_>) =
                self.fleet.unready().await.into_iter().partition(|node| restarting.contains(&node.name));
            // A machine that has just died is still a member, and its failed restart would count against the release.
            let may_be_dead = self.args.skip_down
                && began.elapsed() < self.patience.start
                && join_all(own.iter().map(|node| self.fleet.start_of(node)))
                    .await
                    .iter()
                    .any(Result::is_err);
            match (looked, others.first()) {
                (Ok(()), None) if may_be_dead => {}
                (Ok(()), None) => {
                    let unrest = match self.unrest().await {
                        None => self.cordon(restarting, &mut refused).await?,
                        unrest => unrest,
                    };
                    if self.may_go_on(unrest, began)? {
                        return Ok(true);
                    }
                }
                _ if began.elapsed() < self.patience.whole => {}
                (Err(error), _) => return Err(error),
                (_, Some(node)) => {
                    bail!("{} was not ready at {} within {:?}", node.name, node.url, self.patience.whole)
                }
            }
            sleep(POLL).await;
        }
    }

    pub(super) async fn await_rest(&mut self) -> Result<()> {
        let began = Instant::now();
        while !self.may_go_on(self.unrest().await, began)? {
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Why the shards are not at rest. Until restarted nodes have theirs back, their stand-ins carry two loads, and the next step
    /// would give them a third.
    async fn unrest(&self) -> Option<String> {
        match self.fleet.shards_due_home().await {
            0 => {}
            due => return Some(format!("{due} shards have yet to return to their nodes")),
        }
        let nodes = &self.fleet.view.nodes;
        let behind = join_all(nodes.iter().map(|node| self.fleet.shards_behind_at(node))).await;
        let (node, count) = nodes.iter().zip(behind).find(|it| it.1 > 0)?;
        Some(format!("{} has yet to catch up with the writes of {count} shards", node.name))
    }

    /// Only a roll back goes on amid unrest, since the release that it leaves may be the reason.
    fn may_go_on(&self, unrest: Option<String>, awaited_since: Instant) -> Result<bool> {
        let Some(unrest) = unrest else { return Ok(true) };
        match awaited_since.elapsed() {
            waited
                if self.roll.phase == Phase::RollingBack
                    && waited >= self.patience.start.min(PATIENCE.start) =>
            {
                println!("going on, although {unrest}");
                Ok(true)
            }
            waited if waited < self.patience.whole => Ok(false),
            _ => {
                bail!("{unrest} after {:?}. A node may be too busy, or unable to flush", self.patience.whole)
            }
        }
    }

    /// Cordons those of the nodes that have not `refused` it, and says which of them still has work.
    ///
    /// The steward of an earlier release would move their shards unflushed, whereas a node that stops flushes them first.
    async fn cordon(&mut self, restarting: &[String], refused: &mut Vec<String>) -> Result<Option<String>> {
        let view = self.fleet.view.clone();
        let (own, others): (Vec<_>, Vec<_>) =
            view.nodes.iter().filter(|it| it.role != "query").partition(|it| restarting.contains(&it.name));
        let steward = others.iter().filter(|it| it.off_duty.is_none()).min_by_key(|it| it.incarnation);
        if view.standby || steward.is_none_or(|it| it.level < WORKER_MEANS.level().0) {
            return Ok(None);
        }
        let is_zone = |name: &String| view.nodes.iter().any(|it| it.zone.as_ref() == Some(name));
        let own = Vec::from_iter(own.iter().filter(|it| !refused.contains(&it.name) && !is_zone(&it.name)));
        let has_work = |it: &NodeView| it.shards > 0 || view.writers.contains(&it.name);
        let Some(busy) = own.iter().find(|it| has_work(it)) else { return Ok(None) };
        for node in own.iter().filter(|it| it.off_duty.is_none() && !view.cordons.contains(&it.name)) {
            if !self.roll.cordoned.contains(&node.name) {
                self.roll.cordoned.push(node.name.clone());
                self.save(true).await?;
            }
            if self.fleet.set_cordon(&node.name, true).await == Some(false) {
                refused.push(node.name.clone());
            }
        }
        Ok(Some(format!("{} has yet to hand over its work ({} shards)", busy.name, busy.shards)))
    }

    /// Ends the cordons that this roll has put up.
    pub(super) async fn uncordon(&mut self) -> Result<()> {
        let began = Instant::now();
        loop {
            self.fleet.uncordon(&mut self.roll.cordoned, |_| true).await;
            match self.roll.cordoned.first() {
                None => return Ok(()),
                Some(name) if began.elapsed() >= UNCORDON_PATIENCE => {
                    bail!("no node could end the roll's cordon. `windlass uncordon {name}` does")
                }
                Some(_) => sleep(POLL).await,
            }
            _ = self.fleet.look().await;
        }
    }
}
