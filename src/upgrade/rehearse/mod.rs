//! `windlass upgrade rehearse`: the whole upgrade and the way back, on one fork, beside another that stays as it is.

mod answer;
mod inputs;
mod judge;
mod probes;
mod recent;
mod report;
mod rows;
mod samples;
mod shape;
mod twin;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, stream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};
use windlass_fork::Seed;
use windlass_local::{Layout, PORTS, Role, is_taken};

use self::judge::{Outcome, changed, failed};
use self::probes::{Probe, Survey};
use self::recent::Recent;
use self::report::Report;
use self::samples::Samples;
use self::twin::{Release, Twin};
use crate::bucket::WhichBuckets;
use crate::client::Connection;
use crate::up::fork::{Source, check_flags, check_ports};

/// The exit status that says neither that nothing changes nor that something does.
const CANNOT_TELL: i32 = 2;
const QUERIES_AT_ONCE: usize = 4;
/// By default the forks' ports are chosen at random from here, which is below those of outgoing connections.
const FIRST_PORTS: std::ops::Range<u16> = 30_000..31_700;
const PORT_TRIES: usize = 100;
/// So many flushes give a shard a merge of its own accord, which may take this long.
const FLUSHES_FOR_A_MERGE: i64 = 10;
const MERGE_PATIENCE: Duration = Duration::from_secs(120);

const BEFORE: &str = "before the raise";
const RAISED: &str = "after the raise";
const FLUSHED: &str = "after a flush";
const MERGED: &str = "after a merge";
const LOWERED: &str = "after the lowering";
const BACK: &str = "after going back";

#[derive(clap::Args)]
#[group(id = "rehearse")]
pub struct Args {
    /// The new release
    #[arg(long, value_name = "PATH")]
    binary: PathBuf,

    /// The release that the cluster runs [default: that of the cluster in --dir]
    #[arg(long, value_name = "PATH")]
    old: Option<PathBuf>,

    /// Queries to compare as well, as JSON lines with "name", "db" and "q"
    #[arg(long, value_name = "FILE")]
    queries: Option<PathBuf>,

    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,

    /// How many tables, taken at random, it makes queries of its own for
    #[arg(long, default_value_t = 24)]
    tables: usize,

    /// Merge the cluster's own segments too if they take no more than this. That reads them all, and writes them here
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    merge_up_to: ByteSize,

    /// The forks' ports lie in the 1,000 from here [default: free ones]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=(u16::MAX - PORTS) as i64))]
    port: Option<u16>,

    #[command(flatten)]
    source: WhichBuckets,

    /// Flags for `windlass serve` on both forks, such as --memory
    #[arg(last = true, value_name = "SERVE_FLAGS")]
    serve_flags: Vec<String>,
}

/// Returns the exit status.
pub async fn run(args: Args, connection: &Connection) -> i32 {
    let printed = rehearse(&args, connection).await.and_then(|report| {
        match args.json {
            true => println!("{}", serde_json::to_string_pretty(&report)?),
            false => print!("{report}"),
        }
        Ok(report.exit_code())
    });
    printed.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        CANNOT_TELL
    })
}

async fn rehearse(args: &Args, connection: &Connection) -> Result<Report> {
    check_flags(&args.serve_flags)?;
    let (mut given, source) =
        (args.queries.as_deref().map_or(Ok(Vec::new()), probes::from_file)?, args.source.for_fork()?);
    if let Some((url, local)) = connection.url().zip(source.local.as_ref()) {
        ensure!(
            local.with_role(Role::Node).any(|it| it.url == url),
            "{url} is no node of the cluster in --dir. A rehearsal reads the bucket: give --store, or leave out --url and WINDLASS_URL"
        );
    }
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // Its folder has the source's keys and data, so a lost terminal must not leave that behind. Under `nohup` it goes on.
    let mut hangup = (!crate::daemon::ignore_hangups()).then(|| signal(SignalKind::hangup())).transpose()?;
    let mut interrupted = async || {
        let hangup = async { hangup.as_mut()?.recv().await };
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {}, Some(()) = hangup => {} };
        anyhow!("the rehearsal was interrupted")
    };
    let folder = tempfile::Builder::new()
        .prefix("windlass-rehearsal-")
        .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
        .tempdir()?;
    let (old, new) =
        (Release::of(&running_binary(args, &source, folder.path())?)?, Release::of(&args.binary)?);
    let began = Instant::now();
    // Before the fork, so that it has every table which these read.
    let recent = Recent::of(&source, connection).await;
    eprintln!("Forking the cluster twice, in {}.", folder.path().display());
    let taken = tokio::select! { taken = source.take(folder.path()) => taken?, why = interrupted() => return Err(why) };
    let (seed, level) = (&taken.seed, taken.seed.level().0);
    for Release { version, level: own, .. } in [&old, &new] {
        ensure!(*own >= level, "the cluster is at level {level}, and release {version} has only level {own}");
    }
    let running = seed.versions();
    ensure!(
        running.is_empty() || running.contains(&*old.version),
        "--old is release {}, but the cluster runs {}",
        old.version,
        Vec::from_iter(running).join(" and ")
    );
    let port = free_ports(args.port, &seed.lineage().addresses).await?;
    let twin = |name, port, release: &Release| {
        Twin::plan(&folder.path().join(name), port, &release.binary, &args.serve_flags)
    };
    let (control, trial) = (twin("old", port, &old)?, twin("new", port + 1, &new)?);
    let mut report = Report::default();
    (report.old, report.new) = (old.version.clone(), new.version.clone());
    report.as_of = humantime::format_rfc3339_seconds(seed.as_of).to_string();
    match recent {
        Ok(Recent { probes, note }) => {
            given.extend(probes);
            report.notes.push(note);
        }
        Err(why) => report.add_step(BEFORE, "recent queries", Outcome::Unknown(format!("{why:#}"))),
    }
    let mut rehearsal = Rehearsal {
        control,
        trial,
        report,
        probes: given,
        samples: Samples::new(),
        round: 0,
        stage: BEFORE,
        began,
    };
    let ended = tokio::select! { ended = rehearsal.run(args, seed, [&old, &new]) => Ok(ended), why = interrupted() => Err(why) };
    let concluded = ended.map(|ended| rehearsal.conclude(ended));
    tokio::join!(rehearsal.control.kill(), rehearsal.trial.kill());
    concluded.map(|()| rehearsal.report)
}

fn running_binary(args: &Args, source: &Source, folder: &Path) -> Result<PathBuf> {
    if let Some(given) = &args.old {
        return Ok(given.clone());
    }
    let nodes = source.local.iter().flat_map(|it| it.with_role(Role::Node));
    // In a roll, the earliest.
    let mut found = Vec::new();
    for node in nodes {
        let binary = super::binaries::copy_if_replaced(node, folder)?.unwrap_or(node.argv[0].clone().into());
        found.push((Release::of(&binary)?.level, binary));
    }
    Ok(found.into_iter().min().context("give --old, the binary of the release that the cluster runs")?.1)
}

/// The first of two clusters' that lie side by side.
async fn free_ports(given: Option<u16>, sources: &[String]) -> Result<u16> {
    for first in (0..PORT_TRIES).map(|_| given.unwrap_or_else(|| rand::random_range(FIRST_PORTS))) {
        if !Layout::ports(first, 2).any(|it| is_taken((Ipv4Addr::LOCALHOST, it).into()))
            && check_ports(Layout::ports(first, 2), sources).await.is_ok()
        {
            return Ok(first);
        }
    }
    bail!("the forks' ports are taken; give another --port")
}

struct Rehearsal {
    /// It runs the present release throughout.
    control: Twin,
    trial: Twin,
    report: Report,
    probes: Vec<Probe>,
    samples: Samples,
    /// How many rounds of samples have been sent.
    round: i64,
    stage: &'static str,
    began: Instant,
}

impl Rehearsal {
    /// A change after which there is no going on ends it without an error.
    async fn run(&mut self, args: &Args, seed: &Seed, [old, new]: [&Release; 2]) -> Result<()> {
        tokio::try_join!(self.control.plant(seed), self.trial.plant(seed))?;
        self.tell("replaying the catalog with both releases");
        let replayed =
            match tokio::try_join!(self.control.replay(&old.binary), self.trial.replay(&new.binary))? {
                (Err(why), _) => Outcome::Unknown(format!("release {} cannot replay it: {why}", old.version)),
                (_, Err(why)) => failed(format!("release {} cannot replay it: {why}", new.version)),
                (Ok(was), Ok(is)) if was != is => changed(format!("its digest was {was}, and is {is}")),
                _ => Outcome::Same { has_rows: true },
            };
        self.report.add_step(BEFORE, "catalog", replayed);

        self.tell("starting both releases");
        let (control, trial) = tokio::join!(self.control.start(&old.binary), self.trial.start(&new.binary));
        control.context("the present release does not start on a fork")?;
        if self.has_failed("start", trial) {
            return Ok(());
        }
        self.survey(args.tables).await?;
        self.send_samples().await?;
        self.compare(true).await;

        let is_raised = new.level > seed.level().0;
        if is_raised {
            self.stage = RAISED;
            let raised = self.trial.order("/api/upgrade/finalize").await;
            if self.has_failed("raise", raised) {
                return Ok(());
            }
            self.send_samples().await?;
            self.compare(false).await;
        }
        self.stage = FLUSHED;
        self.order_both("/api/node/flush").await?;
        self.compare(false).await;
        self.stage = MERGED;
        self.merge(seed.lent_bytes() <= args.merge_up_to.as_u64()).await?;
        self.compare(true).await;

        if is_raised && new.level > old.level {
            self.stage = LOWERED;
            // These are in the newest form, and in no segment.
            self.send_samples().await?;
            self.tell("lowering the level");
            let lowered = self
                .trial
                .command(&new.binary, &["upgrade", "lower", "--to", &old.level.to_string()])
                .await?;
            if self.has_failed("lowering", lowered.map(drop).map_err(anyhow::Error::msg)) {
                return Ok(());
            }
            self.compare(false).await;
        }
        self.stage = BACK;
        self.tell("starting the present release on what the new one has left");
        let started = self.trial.start(&old.binary).await;
        if self.has_failed("going back", started) {
            return Ok(());
        }
        let replayed = self.trial.replay(&old.binary).await?;
        self.has_failed("catalog", replayed.map(drop).map_err(anyhow::Error::msg));
        self.send_samples().await?;
        self.compare(true).await;
        Ok(())
    }

    fn conclude(&mut self, ended: Result<()>) {
        let Err(why) = ended else { return };
        let outcome = match (self.control.crash(), self.trial.crash()) {
            (None, Some(log)) => changed(format!("the node has ended. {log}")),
            _ => Outcome::Unknown(format!("{why:#}")),
        };
        self.report.add_step(self.stage, "the rest of the rehearsal", outcome);
    }

    /// Of a step that only the new release's fork takes.
    fn has_failed(&mut self, name: &str, outcome: Result<()>) -> bool {
        outcome
            .map_err(|why| self.report.add_step(self.stage, name, failed(format!("it fails: {why:#}"))))
            .is_err()
    }

    fn tell(&self, what: &str) {
        eprintln!("{:>4.0}s  {}: {what}", self.began.elapsed().as_secs_f64(), self.stage);
    }

    async fn survey(&mut self, most_tables: usize) -> Result<()> {
        self.tell("looking for views, rollups and tables");
        let Survey { probes, databases, tables: [asked, all], failures } =
            probes::survey(&self.control.client, most_tables).await?;
        failures
            .into_iter()
            .for_each(|(name, why)| self.report.add_step(BEFORE, &name, Outcome::Unknown(why)));
        // Its database may have been dropped since.
        self.probes.retain(|it| {
            it.kind != "recent query"
                || databases.iter().any(|name| windlass_catalog::goes_with(&it.database, name))
        });
        self.probes.extend(probes.into_iter().chain(self.samples.probes()));
        for (kind, plural) in
            [("view", "views"), ("rollup", "rollups"), ("query", "queries"), ("table", "tables")]
        {
            let of_kind = self.probes.iter().filter(|it| it.kind == kind);
            let things = BTreeSet::from_iter(
                of_kind.map(|it| (&it.database, &it.name, (kind == "query").then_some(&it.sql))),
            );
            self.report.asked.insert(plural, things.len());
        }
        self.report.notes.push(format!(
            "Its own queries read the oldest and the newest rows of {asked} of the {all} tables."
        ));
        Ok(())
    }

    async fn order_both(&self, path: &str) -> Result<()> {
        tokio::try_join!(self.control.order(path), self.trial.order(path)).map(drop)
    }

    async fn send_samples(&mut self) -> Result<()> {
        self.round += 1;
        let [control, trial] =
            [&self.control, &self.trial].map(|it| self.samples.send(&it.client, self.round));
        let (was, is) = tokio::try_join!(control, trial)?;
        if let Some((was, is)) = was.iter().zip(&is).find(|(was, is)| was != is) {
            let told =
                |it: &samples::Reply| format!("{} with the lines {:?} refused", it.status, it.refused_lines);
            let what = format!("{} got {}, and gets {}", was.request, told(was), told(is));
            self.report.add_step(self.stage, "sample writes", changed(what));
        }
        Ok(())
    }

    async fn merge(&mut self, is_all: bool) -> Result<()> {
        self.tell("merging");
        self.send_samples().await?;
        self.order_both("/api/node/flush").await?;
        if is_all {
            return self.order_both("/api/node/compact").await;
        }
        self.report
            .notes
            .push("Only the samples were merged, since the cluster's segments pass --merge-up-to.".into());
        for _ in 0..FLUSHES_FOR_A_MERGE {
            self.round += 1;
            let [control, trial] =
                [&self.control, &self.trial].map(|it| self.samples.send_readings(&it.client, self.round));
            tokio::try_join!(control, trial)?;
            self.order_both("/api/node/flush").await?;
        }
        let (deadline, sql) =
            (Instant::now() + MERGE_PATIENCE, "SELECT 1 AS one FROM system.segments WHERE rollup IS NULL");
        while answer::look_up(&self.trial.client, &self.samples.database, sql).await?.len() as i64
            >= FLUSHES_FOR_A_MERGE
        {
            if Instant::now() > deadline {
                bail!("the new release did not merge the samples within {MERGE_PATIENCE:?}");
            }
            sleep(Duration::from_millis(200)).await;
        }
        Ok(())
    }

    /// Asks all that has not changed yet, or only about the samples.
    async fn compare(&mut self, is_all: bool) {
        let due = Vec::from_iter(
            self.probes.iter().filter(|it| (is_all || it.kind == "sample") && !self.report.has_changed(it)),
        );
        self.tell(&format!("comparing {} queries", due.len()));
        let pair = [&self.control.client, &self.trial.client];
        let glances = stream::iter(&due).map(|it| judge::at_a_glance(pair, it)).buffered(QUERIES_AT_ONCE);
        for (probe, outcome) in due.iter().zip(glances.collect::<Vec<_>>().await) {
            let outcome = match outcome {
                Some(outcome) => outcome,
                None if self.report.has_changed(probe) => continue,
                None => judge::in_turns(pair, probe).await,
            };
            // The next step reports it, and not each query that it has failed.
            if self.control.crash().or(self.trial.crash()).is_some() {
                let why = Outcome::Unknown("a node had ended when this was asked, or soon after".into());
                return self.report.add(self.stage, probe, why);
            }
            self.report.add(self.stage, probe, outcome);
        }
        self.report.stages.push(self.stage);
    }
}
