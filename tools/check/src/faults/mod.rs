//! What goes wrong, and what the cluster must do about it besides answering truthfully.

mod backup;
mod bucket;
mod catalog;
mod clock;
mod disks;
mod floods;
mod kinds;
mod logs;
mod mounts;
mod moves;
pub(crate) mod objects;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::ValueEnum;
use tokio::time::{Instant, sleep, sleep_until};
use windlass_load::client::send;
use windlass_load::data::Rng;
use windlass_load::local::{COMPACT_PATH, FLUSH_PATH};
use windlass_load::mix::{Phase, PhaseKind, Run};

use self::catalog::Blow;
pub use self::kinds::Fault;
pub use self::moves::MoveArgs;
use crate::event::{Event, Promise, View};
use crate::rig::{Harm, Rig};
use crate::workload::Workload;

/// Beyond this the cluster is stuck.
const SERVES_WITHIN: Duration = Duration::from_secs(45);
/// For serving beside a fault, and again after it: a few failure timeouts and a start.
const RECOVERS_WITHIN: Duration = Duration::from_secs(15);
const STALE_PAUSE: Duration = Duration::from_secs(90);
const LONG_OUTAGE: Duration = Duration::from_secs(60);
/// That of the emptied bucket.
const LONGEST_SHORT_OUTAGE: Duration = Duration::from_secs(20);
/// After service is back, requests that were caught by the fault may still fail for this long.
const AFTERMATH: Duration = Duration::from_secs(1);
const FLUSHED_TAKEOVER_SHARE: f64 = 0.3;
/// Covers the eviction of a silent node and the replay that follows.
const TAKEOVER: Duration = Duration::from_secs(3);
/// One more than a large cluster has reserves, after the writer itself.
const CHAINED_WRITERS: usize = 5;
/// The default budget of a node.
const MEMORY_LIMIT: u64 = 2 << 30;

/// Inflicts faults and watches the cluster get over them.
pub struct Driver {
    pub rig: Rig,
    pub workload: Arc<Workload>,
    pub mix: Arc<Run>,
    pub rng: Rng,
    /// Off on a machine so starved that nodes may be evicted for being slow.
    pub timely: bool,
}

impl Driver {
    /// Runs one fault from a calm cluster back to a calm one. An error means that the cluster is beyond help.
    pub async fn strike(&mut self, fault: Fault) -> Result<()> {
        if fault.is_long() && !matches!(fault, Fault::Stale | Fault::StaleCoordinator | Fault::StaleWriter) {
            self.mix.expect_outage_until(Instant::now() + LONG_OUTAGE);
        }
        let before = self.view().await?;
        let nodes = self.line_up(fault, &before);
        let victims = match catalog::aim(fault, &self.rig, &nodes, &mut self.rng) {
            Some(blow) => self.deal(fault, blow).await?,
            None => self.play(fault, &nodes).await?,
        };
        if !fault.is_planned() {
            self.recover().await?;
        }
        let after = self.view().await?;
        let bystanders = before.nodes.iter().filter(|member| !victims.contains(&member.name));
        for member in bystanders.filter(|member| self.timely && !after.nodes.contains(member)) {
            self.workload.history.broken(Promise::Bystanders, format!("{} was evicted", member.name));
        }
        Ok(())
    }

    /// The nodes in random order, but with those first that `fault` is aimed at.
    fn line_up(&mut self, fault: Fault, view: &View) -> Vec<String> {
        let mut nodes = self.rig.nodes.clone();
        self.rng.shuffle(&mut nodes);
        if fault.strikes_coordinator() {
            nodes.sort_by_key(|node| Some(node) != view.coordinator.as_ref());
        }
        if fault.strikes_writer() {
            nodes.sort_by_key(|node| !view.writers.contains(node));
        }
        nodes
    }

    /// Deals one of the short blows, and does not heal it. Returns the victims.
    async fn deal_any(&mut self) -> Result<Vec<String>> {
        let view = self.view().await?;
        loop {
            let fault = *self.rng.pick(Fault::value_variants());
            let nodes = self.line_up(fault, &view);
            if !fault.is_long()
                && fault.is_possible(&self.rig)
                && let Some(blow) = catalog::aim(fault, &self.rig, &nodes, &mut self.rng)
            {
                return self.deal(fault, blow).await;
            }
        }
    }

    /// Runs the script of a fault that has no blow. Returns the nodes that may lose their place by it.
    async fn play(&mut self, fault: Fault, nodes: &[String]) -> Result<Vec<String>> {
        let mut stores = self.rig.stores.clone();
        self.rng.shuffle(&mut stores);
        let mut victims = 0;
        match fault {
            Fault::Stale | Fault::StaleCoordinator | Fault::StaleWriter => {
                return self.stale(&nodes[0], async |_| Ok(())).await;
            }
            Fault::Chain => return self.chain(&nodes[1..]).await,
            Fault::ChainWriters => return self.chain_writers().await,
            Fault::WrongBucket => return self.wrong_bucket(&nodes[0]).await,
            Fault::EmptiedBucket => return self.emptied_bucket().await,
            Fault::LostObjects | Fault::GarbledObjects => return self.spoil_objects(fault).await,
            Fault::RotEverywhere => victims = self.rot_everywhere().await.map(|()| nodes.len())?,
            Fault::TwoEmptyReplicas => self.start_without_disks(&stores[..2]).await?,
            _ if fault.floods() => return self.flood(fault).await,
            Fault::Restart | Fault::RestartWriter => victims = self.restart(&nodes[0]).await.map(|()| 1)?,
            Fault::BlockedLog => {
                victims = self.block_log(&nodes[0], &nodes[1..]).await.map(|()| nodes.len())?
            }
            Fault::WrongClock => {
                victims = 1 + self.rng.below(nodes.len());
                self.wrong_clock(&nodes[..victims]).await?;
            }
            Fault::AllClocksWrong => {
                victims = nodes.len();
                self.wrong_clock(&[nodes, &stores].concat()).await?;
            }
            Fault::RestartStore => self.restart(&stores[0]).await?,
            Fault::BlockedStoreLog => self.block_log(&stores[0], &stores[1..2]).await?,
            Fault::FullDisk => self.fill_disks(&stores[..1]).await?,
            Fault::PowerCut => self.cut_power(&stores).await?,
            Fault::AllDisksFull => self.fill_all_disks(&stores).await?,
            Fault::PauseSegmentStore => self.pause_segment_store().await?,
            Fault::RetireStore => self.retire_store(&stores[0]).await?,
            Fault::CordonZone => self.cordon_zone_of(&nodes[0]).await?,
            Fault::DamagedCache => self.damage_caches().await?,
            Fault::Backup => self.backup_and_restore().await?,
            _ if fault.spoils_replica() => self.spoil_replica(fault, &stores).await?,
            _ => unreachable!("{fault:?} has neither a blow nor a script"),
        }
        Ok(nodes[..victims].into())
    }

    /// A planned restart. It is no fault: no request to a ready node may fail.
    pub async fn restart(&self, name: &str) -> Result<()> {
        self.restart_around(name, async { Ok(()) }).await
    }

    /// A planned restart, with `work` done while the process is down.
    async fn restart_around(&self, name: &str, work: impl Future<Output = Result<()>>) -> Result<()> {
        self.workload.history.note(format!("restart {name}"));
        self.rig.cluster.drain(name).await?;
        work.await?;
        self.rig.cluster.launch(name).await
    }

    /// It is no fault either.
    async fn cordon_zone_of(&self, node: &str) -> Result<()> {
        let zone = self.rig.zone_of(node).context("it has no zone")?;
        for command in ["cordon", "uncordon"] {
            self.workload.history.note(format!("{command} {zone}"));
            self.rig.command(node, &[command, &zone]).await?;
            sleep(TAKEOVER).await;
        }
        Ok(())
    }

    /// Returns the victims.
    async fn deal(&mut self, fault: Fault, blow: Blow) -> Result<Vec<String>> {
        // Half the faults end at a random moment of the failover, and half outlast it.
        let outlasts = blow.survivable && self.rng.chance(0.5);
        let lasts = blow
            .lasts
            .unwrap_or(Duration::from_secs(if blow.survivable { 4 } else { 8 }).mul_f64(self.rng.unit()));
        self.inflict(&format!("{fault:?} {:?}", blow.victims), &blow.harms).await?;
        if outlasts {
            self.expect_survivors(&blow.victims).await;
        }
        sleep(lasts).await;
        Ok(blow.victims)
    }

    /// Harms processes at a moment when the nodes among them are busy with everything at once.
    pub async fn inflict(&mut self, what: &str, harms: &[Harm]) -> Result<()> {
        let stopped = harms.iter().filter_map(|harm| match harm {
            Harm::Kill(name) | Harm::Destroy(name) | Harm::Pause(name) => Some(name),
            Harm::Cut(..) => None,
        });
        let stopped: Vec<&String> = stopped.collect();
        let silenced: Vec<usize> = stopped.iter().filter_map(|name| self.rig.node_number(name)).collect();
        let busy = match harms.first() {
            Some(Harm::Cut(name, ..)) => self.rig.node_number(name),
            _ => silenced.first().copied(),
        };
        self.begin(format!("{what}, stopping {stopped:?}"), silenced);
        let busy = busy.unwrap_or(self.rng.below(self.rig.nodes.len()));
        let chore = *self.rng.pick(&[FLUSH_PATH, COMPACT_PATH]);
        self.ask(busy, chore);
        self.workload.burst(busy);
        sleep(Duration::from_millis(30).mul_f64(self.rng.unit().powi(2))).await;
        if 2 * stopped.iter().filter(|name| self.rig.stores.contains(name)).count() > self.rig.stores.len() {
            self.workload.history.record(Event::StoreStopped(true));
        }
        self.rig.inflict(harms).await?;
        if self.rng.chance(FLUSHED_TAKEOVER_SHARE) {
            self.flush_throughout_takeover();
        }
        Ok(())
    }

    /// Left to themselves, new owners hardly ever try to flush while they still replay.
    fn flush_throughout_takeover(&self) {
        for node in 0..self.rig.nodes.len() {
            let workload = self.workload.clone();
            self.workload.tasks.spawn(tokio::time::timeout(TAKEOVER, async move {
                loop {
                    _ = send(workload.nodes.post(node, FLUSH_PATH), 200).await;
                    sleep(Duration::from_millis(5)).await;
                }
            }));
        }
    }

    pub fn begin(&self, what: String, silenced: Vec<usize>) {
        self.mix.enter(Phase { kind: PhaseKind::Outage, name: "faults" }, None);
        self.workload.history.record(Event::Fault { what, silenced });
    }

    /// Starts a flush or a compaction on a node, and does not wait for it.
    fn ask(&self, node: usize, chore: &str) {
        self.workload.tasks.spawn(send(self.workload.nodes.post(node, chore).timeout(SERVES_WITHIN), 200));
    }

    fn time_to_recover(&self) -> Duration {
        if self.timely { RECOVERS_WITHIN } else { SERVES_WITHIN }
    }

    /// While the fault lasts, every node but the victims must serve; if all are victims, some node must.
    pub async fn expect_survivors(&self, victims: &[String]) {
        let (nodes, workload) = (&self.rig.nodes, &self.workload);
        let others: Vec<usize> = (0..nodes.len()).filter(|&node| !victims.contains(&nodes[node])).collect();
        let serving = async || match others.is_empty() {
            true => self.serving(0..nodes.len()).await.contains(&true),
            false => !self.serving(others.iter().copied()).await.contains(&false),
        };
        let limit = self.time_to_recover();
        match Rig::until(limit, serving).await {
            Some(took) => workload.history.note(format!("  the others serve after {took:.1?}")),
            None => workload
                .history
                .broken(Promise::Recovery, format!("the others do not serve within {limit:?}")),
        }
    }

    async fn serving(&self, nodes: impl Iterator<Item = usize>) -> Vec<bool> {
        futures::future::join_all(nodes.map(|node| self.workload.serves(node))).await
    }

    /// Pauses a node until the cluster has long moved on. `meanwhile` runs once the others have taken over.
    pub async fn stale(
        &mut self,
        victim: &str,
        meanwhile: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<Vec<String>> {
        let (victims, wake) = (vec![victim.to_owned()], Instant::now() + STALE_PAUSE);
        self.inflict("Stale", &[Harm::Pause(victim.into())]).await?;
        self.expect_survivors(&victims).await;
        meanwhile(self).await?;
        while Instant::now() < wake {
            (0..self.rig.nodes.len())
                .filter(|&node| self.rig.nodes[node] != victim)
                .for_each(|node| self.ask(node, COMPACT_PATH));
            sleep_until(wake.min(Instant::now() + STALE_PAUSE / 6)).await;
        }
        // These wait in its sockets, and race its discovery that it was evicted.
        self.workload.burst(self.rig.node_number(victim).context("no such node")?);
        sleep(Duration::from_millis(100)).await;
        Ok(victims)
    }

    async fn chain(&mut self, victims: &[String]) -> Result<Vec<String>> {
        for victim in victims {
            let harm = self.rng.pick(&[Harm::Destroy as fn(_) -> _, Harm::Pause])(victim.clone());
            let gap = Duration::from_millis(if matches!(harm, Harm::Pause(_)) { 3000 } else { 500 });
            self.inflict("Chain", &[harm]).await?;
            sleep(gap.mul_f64(self.rng.unit())).await;
        }
        Ok(victims.into())
    }

    /// Strikes each next writer as soon as it is one, until half the nodes are down.
    async fn chain_writers(&mut self) -> Result<Vec<String>> {
        let (mut victims, most) = (Vec::new(), CHAINED_WRITERS.min(self.rig.nodes.len() / 2));
        let deadline = Instant::now() + LONGEST_SHORT_OUTAGE;
        while victims.len() < most && Instant::now() < deadline {
            let asked = self.rig.nodes.iter().position(|node| !victims.contains(node)).context("no node")?;
            let writers = self.workload.view(asked).await.map(|view| view.writers).unwrap_or_default();
            match writers.into_iter().find(|writer| !victims.contains(writer)) {
                Some(writer) => {
                    let harm = self.rng.pick(&[Harm::Destroy as fn(_) -> _, Harm::Pause])(writer.clone());
                    self.inflict("ChainWriters", &[harm]).await?;
                    victims.push(writer);
                    sleep(Duration::from_millis(500).mul_f64(self.rng.unit())).await;
                }
                None => sleep(Duration::from_millis(10)).await,
            }
        }
        self.expect_survivors(&victims).await;
        Ok(victims)
    }

    /// Undoes all harm, after a look at what it has done to the processes.
    async fn heal(&self) -> Result<()> {
        let history = &self.workload.history;
        for process in self.rig.fallen() {
            history.broken(
                Promise::Recovery,
                format!("{} ended by itself. {}", process.name, process.log_tail()),
            );
        }
        for node in self.rig.nodes.iter().filter(|node| self.rig.cluster.usage(node).memory > MEMORY_LIMIT) {
            history
                .broken(Promise::P5, format!("{node} holds {} bytes", self.rig.cluster.usage(node).memory));
        }
        history.note("  heal");
        self.rig.heal().await
    }

    /// Heals everything and demands that every node serves again.
    pub async fn recover(&self) -> Result<()> {
        let (history, start) = (&self.workload.history, Instant::now());
        self.heal().await?;
        let whole = async || {
            let members = self.workload.view(0).await.map_or(0, |view| view.nodes.len());
            members == self.rig.nodes.len() && !self.serving(0..self.rig.nodes.len()).await.contains(&false)
        };
        let Some(took) = Rig::until(SERVES_WITHIN, whole).await else {
            bail!("not every node serves {SERVES_WITHIN:?} after the healing");
        };
        if took > self.time_to_recover() {
            history.broken(
                Promise::Recovery,
                format!("not every node served until {took:.1?} after the healing"),
            );
        }
        history.record(Event::StoreStopped(false));
        history.note(format!("  all serve after {:.1?}", start.elapsed()));
        sleep(AFTERMATH).await;
        self.mix.enter(Phase::STEADY, None);
        history.record(Event::Calm);
        Ok(())
    }

    /// The cluster as any node that answers sees it.
    pub async fn view(&self) -> Result<View> {
        let mut view = None;
        let answered = async || {
            view = self.workload.view(self.workload.nodes.pick()).await;
            view.is_some()
        };
        Rig::until(SERVES_WITHIN, answered).await;
        view.context("no node answers /api/cluster")
    }
}
