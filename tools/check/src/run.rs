//! One whole check: start a cluster, offer load, inflict faults, read everything back, give the verdict.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use windlass_load::client::Nodes;
use windlass_load::data::Rng;
use windlass_load::local::ClusterArgs;
use windlass_load::mix::{MixArgs, Run, unix_now};

use crate::event::Promise;
use crate::faults::{Driver, Fault, MoveArgs};
use crate::history::History;
use crate::judge::{Findings, Judge};
use crate::network::Network;
use crate::rig::Rig;
use crate::stalls;
use crate::workload::Workload;

/// Makes flushes, compactions, splits and moves frequent under a small load.
pub(crate) const RESTLESS_FLAGS: &str = "--flush-interval 3s --split-above 40 --balance-interval 2s";
/// Among random faults, those that take a minute or more are drawn this much less often.
const LONG_FAULT_WEIGHT: f64 = 0.4;
const LONGEST_CALM: Duration = Duration::from_secs(2);
/// Parsing a node's answers keeps one of the checker's threads busy.
const READ_BACK_AT_ONCE: usize = 4;
const READ_BACK_PATIENCE: Duration = Duration::from_secs(30);

/// After an outage the mix works off its backlog in a burst. On the threads of the recorded clients, that kept
/// them from reading their answers for over half a second.
static MIX_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(4).enable_all().build().expect("threads can be started")
});

#[derive(clap::Args, Clone, Debug)]
pub struct CheckArgs {
    /// The faults to inflict, in order [default: every one that this machine allows]
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// Faults to leave out
    #[arg(long, value_delimiter = ',', hide_possible_values = true)]
    pub without: Vec<Fault>,
    /// Draw from those faults at random for this long, instead of once each
    #[arg(long, value_parser = humantime::parse_duration)]
    pub random_for: Option<Duration>,
    /// Leave out the faults that take a minute or more
    #[arg(long)]
    pub quick: bool,
    /// Decides the data, the faults and their victims [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Recorded writes a second; there are half as many recorded queries
    #[arg(long, default_value_t = 100.0)]
    pub rate: f64,
    /// The scale of the Brightwater mix that runs beside them
    #[arg(long, default_value_t = 0.005)]
    pub scale: f64,
    /// New columns a second in the mix's schema storm
    #[arg(long, default_value_t = 100.0)]
    pub storm: f64,
    /// Leave out the rules that an overloaded machine would break: answers within 5 s, no failure while
    /// calm, no eviction of bystanders
    #[arg(long)]
    pub untimed: bool,
    #[command(flatten)]
    pub moves: MoveArgs,
    #[command(flatten)]
    pub cluster: ClusterArgs,
}

pub struct Verdict {
    pub seed: u64,
    pub findings: Findings,
    /// Points of the mix that the final audit found.
    pub audited: u64,
    /// Holds the history and the logs. It is deleted if the check passed and no folder was asked for.
    pub dir: PathBuf,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.findings.violations.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}{:>10} points of the mix audited", self.findings, self.audited)?;
        match self.passed() {
            true => write!(f, "no violation with seed {}", self.seed),
            false => write!(
                f,
                "FAILED with seed {}; the history and logs are in {}",
                self.seed,
                self.dir.display()
            ),
        }
    }
}

/// A check of under a minute that needs no privileges and makes no demands on timing.
pub async fn short_check(binary: &Path, minio: Option<&Path>) -> Result<()> {
    use Fault::*;
    let args = CheckArgs {
        faults: vec![
            Restart,
            KillCoordinator,
            Pause,
            KillNodeAndStore,
            PauseAllStores,
            KillHalf,
            KillEverything,
        ],
        without: Vec::new(),
        random_for: None,
        quick: true,
        seed: Some(1),
        rate: 30.0,
        scale: 0.001,
        storm: 20.0,
        untimed: true,
        moves: MoveArgs::default(),
        cluster: ClusterArgs { minio: minio.map(PathBuf::from), ..ClusterArgs::new(binary, 3) },
    };
    let verdict = check(&args, None).await?;
    let count = |what: &str| verdict.findings.counts.get(what).copied().unwrap_or(0);
    let tested = count("writes answered 204") > 0 && count("rows checked") > 0 && verdict.audited > 0;
    ensure!(verdict.passed() && tested, "{verdict}");
    Ok(())
}

/// Runs the faults that `args` names. Without a `network`, partitions are left out.
pub async fn check(args: &CheckArgs, network: Option<Network>) -> Result<Verdict> {
    check_with(args, network, async |driver| {
        driver.workload.adopt_scoped_token().await?;
        driver.begin_moves(&args.moves).await?;
        inflict_faults(driver, args).await
    })
    .await
}

impl CheckArgs {
    /// The faults that were asked for and that the rig can do.
    pub(crate) fn possible_faults(&self, driver: &Driver) -> Vec<Fault> {
        let mut faults =
            if self.faults.is_empty() { Fault::value_variants().into() } else { self.faults.clone() };
        faults.retain(|fault| !(self.without.contains(fault) || self.quick && fault.is_long()));
        let impossible: Vec<Fault> = faults.extract_if(.., |fault| !fault.is_possible(&driver.rig)).collect();
        if !impossible.is_empty() {
            driver.workload.history.note(format!("left out, as they cannot be done here: {impossible:?}"));
        }
        faults
    }
}

async fn inflict_faults(driver: &mut Driver, args: &CheckArgs) -> Result<()> {
    let faults = args.possible_faults(driver);
    let (end, mut listed) = (args.random_for.map(|duration| Instant::now() + duration), faults.iter());
    while end.is_none_or(|end| Instant::now() < end) && !faults.is_empty() {
        let next = if end.is_some() { Some(driver.rng.pick(&faults)) } else { listed.next() };
        let Some(&fault) = next else { break };
        if end.is_none() || !fault.is_long() || driver.rng.chance(LONG_FAULT_WEIGHT) {
            sleep(LONGEST_CALM.mul_f64(driver.rng.unit())).await;
            driver.strike(fault).await?;
        }
    }
    Ok(())
}

/// Runs `script` on a cluster under load, and judges all that happened.
pub(crate) async fn check_with(
    args: &CheckArgs,
    network: Option<Network>,
    script: impl AsyncFnOnce(&mut Driver) -> Result<()>,
) -> Result<Verdict> {
    ensure!(args.cluster.nodes >= 3, "the faults need at least three nodes");
    let seed = args.seed.unwrap_or(u64::from(unix_now().subsec_nanos()));
    let temporary = std::env::temp_dir().join(format!("windlass-check-{}", unix_now().as_nanos()));
    let dir = args.cluster.dir.clone().unwrap_or(temporary);
    ensure!(!dir.join("cluster.json").exists(), "{} already holds a cluster", dir.display());
    let mut cluster = ClusterArgs { dir: Some(dir.clone()), ..args.cluster.clone() };
    if cluster.serve_flags.is_empty() {
        cluster.serve_flags = RESTLESS_FLAGS.into();
    }
    let rig = Rig::start(&cluster, network).await?;
    let nodes = || Nodes::new(rig.cluster.urls(), rig.cluster.token());
    let history = Arc::new(History::create(&dir.join("history.jsonl"), Judge::new(!args.untimed))?);
    let (workload, mix) =
        (Workload::new(nodes(), history.clone(), seed), Run::new(mix_args(args, seed), nodes())?);
    history.note(format!("seed {seed}, in {}", dir.display()));
    workload.seed().await?;
    mix.preload().await?;

    let mut driver = Driver { rig, workload, mix, rng: Rng::new(seed, 101), timely: !args.untimed };
    let audited = drive(&mut driver, args.rate, script).await.unwrap_or_else(|error| {
        history.broken(Promise::Recovery, format!("the run ended early: {error:#}"));
        0
    });
    inspect_logs(&driver)?;
    driver.mix.stop();
    let verdict = Verdict { seed, findings: history.findings()?, audited, dir };
    drop(driver);
    if verdict.passed() && args.cluster.dir.is_none() {
        std::fs::remove_dir_all(&verdict.dir)?;
    }
    Ok(verdict)
}

fn mix_args(args: &CheckArgs, seed: u64) -> MixArgs {
    MixArgs {
        scale: args.scale,
        seed: Some(seed),
        storm: args.storm,
        duration: Duration::from_secs(7 * 86_400),
        warm_up: Duration::ZERO,
        history: Duration::from_secs(3600),
        queries: Some(args.rate / 10.0),
        ..MixArgs::default()
    }
}

/// Returns the number of points that the mix's audit found.
async fn drive(
    driver: &mut Driver,
    rate: f64,
    script: impl AsyncFnOnce(&mut Driver) -> Result<()>,
) -> Result<u64> {
    let (workload, mix) = (driver.workload.clone(), driver.mix.clone());
    let clients = AbortOnDropHandle::new(tokio::spawn(workload.clone().offer(rate)));
    let _stalls = AbortOnDropHandle::new(tokio::spawn(stalls::watch(
        driver.rig.cluster.clone(),
        workload.history.clone(),
    )));
    let (started, warm) = oneshot::channel();
    let offering = mix.clone();
    let offered = MIX_THREADS.spawn(async move {
        offering.offer(None, async { started.send(()).ok().context("the check has ended") }).await
    });
    warm.await.context("the mix did not start")?;
    driver.recover().await?;
    script(driver).await?;
    mix.stop();
    let mut report = offered.await??;
    drop(clients);
    workload.tasks.close();
    workload.tasks.wait().await;

    // Once from the nodes as they are, and once from nothing but the store.
    for cold in [false, true] {
        if cold {
            driver.strike(Fault::KillAll).await?;
        }
        let reads = stream::iter(0..driver.rig.nodes.len())
            .map(|node| tokio::spawn(read_back(workload.clone(), node)))
            .buffer_unordered(READ_BACK_AT_ONCE);
        reads.map(|read| read?).try_collect::<()>().await?;
        report.audits.push(mix.audit().await);
    }
    workload.finish_feeds().await;
    let node = driver.rig.cluster.process(&driver.rig.nodes[0])?;
    if let Err(error) = driver.rig.bucket_command(&node, &["catalog", "verify"]).await {
        workload.history.broken(Promise::P2, format!("{error:#}"));
    }
    if let Err(error) = driver.rig.bucket_command(&node, &["verify"]).await {
        workload.history.broken(Promise::Durable, format!("{error:#}"));
    }
    if report.wrong() > 0 {
        workload
            .history
            .broken(Promise::P1, format!("{} answers of the mix were wrong, as printed", report.wrong()));
    }
    Ok(report.audits[0].points)
}

async fn read_back(workload: Arc<Workload>, node: usize) -> Result<()> {
    let deadline = Instant::now() + READ_BACK_PATIENCE;
    while !workload.read_everything(node).await {
        ensure!(Instant::now() < deadline, "node{} cannot read everything back", node + 1);
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// A panic is a violation even if a kill hid the exit that it caused.
fn inspect_logs(driver: &Driver) -> Result<()> {
    for process in driver.rig.cluster.processes() {
        // A run that ends amid a blocked log leaves the process on a pipe, which would never end.
        let log = String::from_utf8_lossy(&std::fs::read(process.log.with_extension("log"))?).into_owned();
        if let Some(at) = log.find("panicked") {
            let what = format!("{} {:.400}", process.name, &log[at..]);
            driver.workload.history.broken(Promise::Recovery, what);
        }
    }
    Ok(())
}
