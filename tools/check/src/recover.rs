//! The time to recover: how long clients of healthy nodes wait when one process fails under the mix.
//!
//! Requests are due at fixed times, hundreds a second, and some touch the failed process's shards. So the
//! slowest acknowledgement during a fault is how long those shards took no writes.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;
use windlass_load::client::{Nodes, send};
use windlass_load::local::ClusterArgs;
use windlass_load::mix::{Class, MixArgs, Phase, Run, Tally};

use crate::event::View;
use crate::network::{Loss, Network};
use crate::rig::{Harm, Rig};

const FAULT_LASTS: Duration = Duration::from_secs(7);
/// Lets shards move back, and requests caught at the faulty node drain.
const SETTLE: Duration = Duration::from_secs(6);
/// So that no request spans two trials.
const GAP: Duration = Duration::from_secs(1);
const WRITES: [Class; 3] = [Class::Write, Class::SchemaWrite, Class::StormWrite];

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Failure {
    Kill,
    KillCoordinator,
    Pause,
    PauseCoordinator,
    /// Cut from peers and store
    Isolate,
    /// Cut from peers only
    CutPeers,
    /// Each store process in turn, so that every leader is among them
    KillStore,
    PauseStore,
}

impl Failure {
    fn target_millis(self) -> f64 {
        match self {
            Self::Kill | Self::KillCoordinator => 1000.0,
            Self::KillStore | Self::PauseStore => 1500.0,
            _ => 3000.0,
        }
    }
}

#[derive(clap::Args, Clone, Debug)]
pub struct RecoverArgs {
    /// [default: every one that this machine allows]
    #[arg(long, value_delimiter = ',')]
    pub failures: Vec<Failure>,
    /// How often each is tried
    #[arg(long, default_value_t = 3)]
    pub trials: usize,
    #[command(flatten)]
    pub cluster: ClusterArgs,
    #[command(flatten)]
    pub mix: MixArgs,
}

pub struct Recovery {
    /// What clients saw in each trial of each failure.
    trials: Vec<(Failure, Vec<Tally>)>,
    wrong: u64,
}

impl Recovery {
    pub fn passed(&self) -> bool {
        let met = |failure: Failure, trial: &Tally| {
            slowest(trial) <= failure.target_millis() && trial.failures == 0
        };
        self.wrong == 0
            && self.trials.iter().all(|(failure, trials)| trials.iter().all(|trial| met(*failure, trial)))
    }
}

fn slowest(trial: &Tally) -> f64 {
    trial.of(&WRITES).millis(1.0)
}

impl fmt::Display for Recovery {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "{:<18}{:>10}{:>8}  slowest acknowledgement in each trial, ms",
            "failure", "target ms", "errors"
        )?;
        for (failure, trials) in &self.trials {
            let (errors, times): (Vec<u64>, Vec<f64>) =
                trials.iter().map(|t| (t.failures, slowest(t))).unzip();
            let (name, errors) = (format!("{failure:?}"), errors.iter().sum::<u64>());
            writeln!(f, "{name:<18}{:>10}{errors:>8}  {times:.0?}", failure.target_millis())?;
        }
        write!(
            f,
            "{} wrong answers; {}",
            self.wrong,
            if self.passed() { "targets met" } else { "TARGETS MISSED" }
        )
    }
}

pub async fn measure(args: &RecoverArgs, network: Option<Network>) -> Result<Recovery> {
    let rig = Rig::start(&args.cluster, network).await?;
    let mut failures = args.failures.clone();
    if failures.is_empty() {
        failures.extend(<Failure as clap::ValueEnum>::value_variants());
        failures
            .retain(|failure| network.is_some() || !matches!(failure, Failure::Isolate | Failure::CutPeers));
        failures.retain(|failure| {
            !rig.on_minio() || !matches!(failure, Failure::KillStore | Failure::PauseStore)
        });
    }
    let mix = MixArgs { duration: Duration::from_secs(86_400), ..args.mix.clone() };
    let run = Run::new(mix, Nodes::new(rig.cluster.urls(), rig.cluster.token()))?;
    run.preload().await?;
    let mut phases = Vec::new();
    let operator = async {
        for (&failure, trial) in failures.iter().flat_map(|f| (0..args.trials).map(move |trial| (f, trial))) {
            let phase = Phase::fault(format!("{failure:?} {trial}").leak());
            phases.push((failure, phase));
            try_once(&rig, &run, failure, trial, phase).await?;
        }
        run.stop();
        Ok(())
    };
    let mut report = run.offer(Some(rig.cluster.clone()), operator).await?;
    report.audits.push(run.audit().await);
    let tallies = |failure| {
        let of_failure = phases.iter().filter(|(other, _)| *other == failure);
        of_failure.map(|(_, phase)| report.phases.get(phase).cloned().unwrap_or_default()).collect()
    };
    Ok(Recovery {
        trials: failures.iter().map(|&failure| (failure, tallies(failure))).collect(),
        wrong: report.wrong(),
    })
}

async fn try_once(rig: &Rig, run: &Run, failure: Failure, trial: usize, phase: Phase) -> Result<()> {
    let view: View =
        serde_json::from_slice(&send(run.nodes.get(run.nodes.pick(), "/api/cluster"), 200).await?)?;
    let (coordinator, others): (Vec<_>, Vec<_>) =
        rig.nodes.iter().partition(|n| Some(*n) == view.coordinator.as_ref());
    let victim = match failure {
        Failure::KillStore | Failure::PauseStore => &rig.stores[trial % rig.stores.len()],
        Failure::KillCoordinator | Failure::PauseCoordinator => coordinator.first().unwrap_or(&others[0]),
        _ => others[trial % others.len()],
    };
    let cut = |other: &String| {
        [
            Harm::Cut(victim.clone(), other.clone(), Loss::Everything),
            Harm::Cut(other.clone(), victim.clone(), Loss::Everything),
        ]
    };
    let peers = rig.nodes.iter().filter(|node| *node != victim);
    let harms = match failure {
        Failure::Kill | Failure::KillCoordinator | Failure::KillStore => vec![Harm::Kill(victim.clone())],
        Failure::Pause | Failure::PauseCoordinator | Failure::PauseStore => vec![Harm::Pause(victim.clone())],
        Failure::Isolate => peers.chain(&rig.stores).flat_map(cut).collect(),
        Failure::CutPeers => peers.flat_map(cut).collect(),
    };
    ensure!(rig.network.is_some() || !matches!(harms[0], Harm::Cut(..)), "partitions cannot be made here");
    eprintln!("{} {failure:?} {victim}", humantime::format_rfc3339_millis(std::time::SystemTime::now()));
    run.enter(phase, rig.node_number(victim));
    rig.inflict(&harms).await?;
    sleep(FAULT_LASTS).await;
    rig.heal().await?;
    sleep(SETTLE).await;
    run.enter(Phase::STEADY, None);
    sleep(GAP).await;
    Ok(())
}
