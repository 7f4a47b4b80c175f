//! `windlass upgrade roll`: carries out what [`windlass_roll::step`] decides, and keeps its state in the catalog.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use windlass_roll::{Action, Node, Observation, Outcome, Phase, Plan, Roll, judge, step};

use super::fleet::Fleet;
use super::local::Local;
use super::observer::Observer;
use super::restart::{POLL, Patience, Release, Restart, Restarter, shell};
use crate::client::Connection;
use crate::up::DEFAULT_DIR;

const PATIENCE: Patience = Patience { whole: Duration::from_secs(300), start: Duration::from_secs(40) };
const SHORTEST_WINDOW: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// A shell command that restarts one node into the new release. It is given $NODE_NAME, $NODE_HOST and $NODE_URL.
    /// Without it, the cluster that `up` runs in --dir is restarted, its store included
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["binary", "dir"])]
    exec: Option<String>,

    /// The same for the earlier release. After a bad verdict it is run for each node that was restarted
    #[arg(long, value_name = "COMMAND", requires = "exec")]
    undo_exec: Option<String>,

    /// A shell command that is run for each restarted node before the next step. If it fails, the verdict is bad
    #[arg(long, value_name = "COMMAND")]
    check: Option<String>,

    /// The folder of a cluster started with `up`
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,

    /// The binary that such a cluster is to run [default: each process's present path]
    #[arg(long)]
    binary: Option<PathBuf>,

    /// Pass over nodes that run this version, and stop if a restarted one runs another
    #[arg(long, value_name = "VERSION")]
    to: Option<String>,

    /// The most nodes that restart at once [default: a sixth of them]
    #[arg(long, value_name = "N")]
    batch: Option<NonZeroUsize>,

    /// The least time for which each step is watched before the next
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pause: Duration,

    /// The time over which figures are compared. Three bad windows make a verdict
    #[arg(long, default_value = "4s", value_parser = humantime::parse_duration)]
    window: Duration,

    /// Compare nothing: only a node that does not come back, or --check, makes a bad verdict
    #[arg(long)]
    no_judge: bool,

    /// How long a node may take to come back [default: 5m, of which 40s once it has stopped and its command has ended]
    #[arg(long, value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,

    /// Carry on a roll that stopped, or its turning back. A MARK passes over the nodes that have joined since it was printed
    #[arg(long, value_name = "MARK")]
    resume: Option<Option<u64>>,
}

struct Driver<'a> {
    args: &'a Args,
    patience: Patience,
    restarter: Restarter,
    fleet: Fleet,
    observer: Observer,
    roll: Roll,
    /// The driver of the roll in the catalog, once that has been read. Only a node of 0.5.0 or later can read it.
    follows: Option<String>,
    saved: String,
    was_judged: bool,
    /// Why the roll cannot go on, if not for its verdict.
    obstacle: Option<String>,
}

pub async fn run(args: Args, connection: &Connection) -> Result<()> {
    ensure!(args.window >= SHORTEST_WINDOW, "--window must be at least {SHORTEST_WINDOW:?}");
    let patience = args.timeout.map_or(PATIENCE, |whole| Patience { whole, start: whole });
    let (restarter, client) = match &args.exec {
        Some(exec) => {
            (Restarter::Commands { exec: exec.clone(), undo: args.undo_exec.clone() }, connection.open()?)
        }
        None => {
            let local = Local::open(&args.dir, args.binary.as_deref())?;
            let client = local.start_essentials(patience).await?;
            (Restarter::Local(local), client)
        }
    };
    let fleet = Fleet::open(client).await?;
    let size = fleet.view.nodes.len() + fleet.view.absent.len();
    ensure!(
        size == 1 || args.batch.is_none_or(|batch| batch.get() < size),
        "--batch must leave a node running"
    );
    let observer = Observer::new(args.window);
    let (roll, follows, saved, was_judged, obstacle) = Default::default();
    let mut driver = Driver {
        args: &args,
        patience,
        restarter,
        fleet,
        observer,
        roll,
        follows,
        saved,
        was_judged,
        obstacle,
    };
    driver.begin().await?;
    driver.drive().await.context("the roll has stopped; mend the cause and run it again with --resume")?;
    driver.conclude().await
}

impl Driver<'_> {
    /// Takes up the stored roll or makes a new one, and holds the level.
    async fn begin(&mut self) -> Result<()> {
        let (args, stored) = (self.args, self.fleet.read_roll().await);
        self.follows =
            stored.as_ref().map(|roll| roll.as_ref().map(|it| it.driver.clone()).unwrap_or_default());
        let binary = args.binary.as_deref().map(std::path::absolute).transpose()?;
        let target = args.to.clone().or(binary.map(|path| path.display().to_string())).unwrap_or_default();
        let unfinished = stored.flatten().filter(|roll| roll.phase != Phase::Passed).unwrap_or_default();
        let resumes = !unfinished.driver.is_empty()
            && match unfinished.phase {
                Phase::Rolling => {
                    args.resume.is_some() || (!target.is_empty() && target == unfinished.target)
                }
                Phase::RollingBack | Phase::Rejected => args.resume.is_some(),
                _ => false,
            };
        let is_rejected = unfinished.phase == Phase::Rejected && args.to.as_ref() == Some(&unfinished.to);
        ensure!(
            resumes || !is_rejected || self.nodes().iter().any(|node| !node.is_done),
            "{} Turn it back with --resume, or overrule the verdict with `windlass upgrade resume roll`",
            unfinished.summary()
        );
        if let Restarter::Local(local) = &mut self.restarter {
            local.check_levels(&self.fleet.view).await?;
            local.note_binaries(if resumes { &unfinished.on_trial } else { &[] })?;
        }
        if resumes {
            println!("carrying on. {}", unfinished.summary());
            self.roll = unfinished;
        } else {
            (self.roll.target, self.roll.took_hold) = (target, unfinished.took_hold);
        }
        let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        self.roll.driver = format!("{} {:08x}", host.trim(), rand::random::<u32>());
        if !self.fleet.view.held {
            // Every release honours this hold, and it is in place before any node could raise the level.
            self.fleet.order("hold").await?;
            self.roll.took_hold = true;
        }
        if !args.no_judge {
            let canary =
                self.nodes().into_iter().filter(|it| !it.is_done).min_by_key(|it| (it.is_member, it.leads));
            let first: Vec<_> = self.roll.on_trial.iter().cloned().chain(canary.map(|it| it.name)).collect();
            self.observer.choose(&self.fleet.client, &first).await;
        }
        Ok(())
    }

    fn nodes(&self) -> Vec<Node> {
        let (view, mark) = (&self.fleet.view, self.args.resume.flatten());
        let members = view.nodes.iter().map(|node| Node {
            name: node.name.clone(),
            version: node.version.clone(),
            is_member: true,
            leads: view.coordinator.as_ref() == Some(&node.name) || view.writers.contains(&node.name),
            is_done: self.args.to.as_ref() == Some(&node.version)
                || mark.is_some_and(|mark| node.incarnation > mark),
        });
        let absent = view.absent.iter().map(|it| Node {
            name: it.name.clone(),
            version: it.version.clone(),
            ..Node::default()
        });
        members.chain(absent).collect()
    }

    async fn drive(&mut self) -> Result<()> {
        let plan = Plan {
            batch: self.args.batch.map(NonZeroUsize::get),
            pause: self.args.pause.div_duration_f64(self.args.window).ceil() as u32,
            judges: !self.args.no_judge,
            can_undo: self.restarter.can_undo(),
        };
        let mut outcome = Outcome::None;
        loop {
            let (was, nodes) = (self.roll.phase, self.nodes());
            let action = step(&mut self.roll, &plan, Observation { nodes, outcome });
            match self.roll.phase {
                phase if phase == was => {}
                Phase::Rejected => println!(
                    "the verdict is bad: {}",
                    self.roll.evidence[0].lines().next().unwrap_or_default()
                ),
                Phase::RollingBack => println!("this is an earlier release, so it is not judged"),
                _ => {}
            }
            self.save().await?;
            outcome = match action {
                Action::Watch => self.watch().await,
                Action::Restart(names) => self.restart(&names).await?,
                Action::Check(names) => Outcome::Checked { faults: self.check(&names).await },
                Action::Finish => Outcome::Finished { faults: self.finish().await? },
                Action::Undo(names) => self.undo(names).await?,
                Action::End => return Ok(()),
            };
        }
    }

    /// A roll goes on while no node can save it: the unnamed hold then keeps the level down.
    async fn save(&mut self) -> Result<()> {
        if self.follows.is_none() {
            let Some(stored) = self.fleet.read_roll().await else { return Ok(()) };
            self.follows = Some(stored.map(|it| it.driver).unwrap_or_default());
        }
        let text = serde_json::to_string(&self.roll)?;
        if text != self.saved
            && self.fleet.save_roll(&self.roll, self.follows.as_deref().unwrap_or("")).await?
        {
            (self.saved, self.follows) = (text, Some(self.roll.driver.clone()));
        }
        Ok(())
    }

    async fn watch(&mut self) -> Outcome {
        let on_trial = &self.roll.on_trial;
        let mut window = self.observer.watch(&mut self.fleet, |node| on_trial.contains(&node.name)).await;
        // Whoever stopped a node on trial, it cannot pass while it is down.
        let is_lost = |name: &&String| self.fleet.member(name).is_none() && !window.crashed.contains(name);
        let lost: Vec<_> = on_trial.iter().filter(is_lost).cloned().collect();
        window.crashed.extend(lost);
        if !on_trial.is_empty() && !self.args.no_judge && self.roll.phase == Phase::Rolling {
            self.was_judged = true;
            judge(&window, on_trial, &self.roll.before)
                .iter()
                .for_each(|it| println!("  doubt: {}", it.evidence));
        }
        Outcome::Watched(window)
    }

    async fn restart(&mut self, names: &[String]) -> Result<Outcome> {
        // A node that is down is started whatever state the others are in.
        if names.iter().any(|name| self.fleet.member(name).is_some()) && !self.others_are_ready(names).await?
        {
            return Ok(Outcome::Postponed);
        }
        let before = self.nodes();
        let fared = self.restarter.restart(&mut self.fleet, names, Release::New, self.patience).await;
        let (mut untouched, mut faults, mut done) = (Vec::new(), Vec::new(), self.roll.restarted());
        let due = before.iter().filter(|it| !it.is_done || self.roll.on_trial.contains(&it.name)).count();
        for (name, fared) in names.iter().zip(fared) {
            let was = before.iter().find(|node| &node.name == name).cloned().unwrap_or_default();
            let version = self.fleet.member(name).map(|node| node.version.clone()).unwrap_or_default();
            let obstacle = match (fared, &self.args.to) {
                (Restart::Back(_), Some(wanted)) if &version != wanted => {
                    format!("{name} came back as version {version}, not {wanted}")
                }
                (Restart::Back(took), _) => {
                    done += 1;
                    let state = if was.is_member { "" } else { "was down; " };
                    println!(
                        "[{done}/{due}] {name}: {state}{} -> {version}, ready again after {took:.1?}",
                        was.version
                    );
                    continue;
                }
                (Restart::Failed(fault), _) => {
                    faults.push(fault);
                    continue;
                }
                (Restart::Untouched(why), _) if was.is_member => why,
                (Restart::Untouched(why), _) => {
                    format!(
                        "{name} is down, and if it is retired run `windlass upgrade forget {name}`: {why}"
                    )
                }
            };
            self.obstacle = Some(obstacle);
            untouched.push(name.clone());
        }
        self.observer.expect(&self.fleet, names).await;
        Ok(Outcome::Restarted { untouched, faults })
    }

    /// Waits until every other member is ready. Returns false if a node has gone down, which changes what comes next.
    async fn others_are_ready(&mut self, restarting: &[String]) -> Result<bool> {
        let deadline = Instant::now() + self.patience.whole;
        loop {
            let looked = self.fleet.look().await;
            if self.fleet.view.absent.iter().any(|node| !restarting.contains(&node.name)) {
                return Ok(false);
            }
            let members = &self.fleet.view.nodes;
            let ready = join_all(members.iter().map(|node| self.fleet.is_ready(node))).await;
            let unready =
                members.iter().zip(ready).find(|(node, ready)| !ready && !restarting.contains(&node.name));
            match (looked, unready) {
                (Ok(()), None) => return Ok(true),
                _ if Instant::now() < deadline => sleep(POLL).await,
                (Err(error), _) => return Err(error),
                (_, Some((node, _))) => {
                    bail!("{} was not ready at {} within {:?}", node.name, node.url, self.patience.whole)
                }
            }
        }
    }

    async fn check(&self, names: &[String]) -> Vec<String> {
        let Some(command) = &self.args.check else { return Vec::new() };
        let checks =
            names.iter().map(|name| shell(command, name, self.fleet.url_of(name), self.patience.whole));
        join_all(checks)
            .await
            .into_iter()
            .filter_map(|it| Some(format!("--check failed: {:#}", it.err()?)))
            .collect()
    }

    async fn finish(&mut self) -> Result<Vec<String>> {
        self.fleet.look().await?;
        let lost: Vec<_> =
            self.fleet.view.absent.iter().map(|node| format!("{} has gone down", node.name)).collect();
        Ok(match &self.restarter {
            Restarter::Local(local) if lost.is_empty() => local
                .restart_stores(self.patience)
                .await
                .err()
                .map(|error| format!("{error:#}"))
                .into_iter()
                .collect(),
            _ => lost,
        })
    }

    async fn undo(&mut self, names: Vec<String>) -> Result<Outcome> {
        let fared = self.restarter.restart(&mut self.fleet, &names, Release::Earlier, self.patience).await;
        for (name, fared) in names.iter().zip(fared) {
            match fared {
                Restart::Back(took) => {
                    let version = self.fleet.member(name).map_or("", |node| &node.version);
                    println!("{name}: turned back to {version}, ready again after {took:.1?}");
                }
                Restart::Untouched(why) | Restart::Failed(why) => {
                    bail!("{}\nbut turning back failed: {why}", self.rejection())
                }
            }
        }
        Ok(Outcome::Undone(names))
    }

    fn rejection(&self) -> String {
        format!("the release was rejected:\n  {}", self.roll.evidence.join("\n  "))
    }

    async fn conclude(&mut self) -> Result<()> {
        // No node of 0.4.0 or earlier can give the roll to the next command.
        let (held, way_back) = match self.fleet.read_roll().await.flatten() {
            Some(_) => (
                "a roll passes, or until `windlass upgrade resume roll`",
                "this command again with --resume --undo-exec".into(),
            ),
            None => {
                ("`windlass upgrade resume`", format!("windlass upgrade roll --to {} --exec", self.roll.from))
            }
        };
        match self.roll.phase {
            Phase::Passed => {}
            Phase::TurnedBack => {
                bail!(
                    "{}\nEvery node runs the earlier release again. The level is held until {held}.",
                    self.rejection()
                )
            }
            Phase::Rejected => bail!(
                "{}\nThese nodes still have it: {}. To turn them back, run\n  \
                 {way_back} 'A COMMAND THAT RESTARTS $NODE_HOST INTO THE EARLIER RELEASE'\n\
                 The level is held until {held}.",
                self.rejection(),
                self.roll.on_trial.join(", "),
            ),
            _ => bail!(
                "the roll has stopped; mend the cause and run it again with --resume: {}",
                self.obstacle.take().unwrap_or_default()
            ),
        }
        // The node that saves a pass ends the hold, but a roll back may have left none that can.
        if self.roll.took_hold && self.saved != serde_json::to_string(&self.roll)? {
            self.fleet.order("resume").await?;
        }
        self.fleet.look().await?;
        let passed = if self.was_judged { "the release passed; " } else { "" };
        let level = match self.fleet.view.held || !self.fleet.view.upgrade.holds.is_empty() {
            true => "the feature level is still on hold, as `windlass upgrade status` shows",
            false => "`windlass upgrade status` says when the feature level will rise",
        };
        println!("done; {passed}{level}");
        Ok(())
    }
}
