//! `windlass upgrade roll`: carries out what [`windlass_roll::step`] decides, and keeps its state in the catalog.

mod args;
mod obstacles;
mod rest;
mod twins;

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};
use windlass_roll::{Action, Node, Observation, Outcome, Phase, Roll, due, goes_back, judge, step};

pub use self::args::Args;
use self::obstacles::{check_balancer, check_order, check_site, check_soak};
use super::fleet::Fleet;
use super::ledger::Ledger;
use super::levels::check_release;
use super::local::Local;
use super::observer::Observer;
use super::remote_stores::RemoteStores;
use super::restart::{POLL, Patience, Release, Restart, Restarter, shell};
use crate::client::{Client, Connection};

const PATIENCE: Patience = Patience { whole: Duration::from_secs(300), start: Duration::from_secs(40) };
/// A step may wait for the other nodes, for its command and for its own nodes before the roll is saved again.
const WAITS_IN_A_STEP: u32 = 3;
const SLACK_MINUTES: i64 = 3;
const SHORTEST_WINDOW: Duration = Duration::from_millis(500);

struct Driver<'a> {
    args: &'a Args,
    patience: Patience,
    restarter: Restarter,
    /// The store processes that --store-exec restarts.
    stores: Option<RemoteStores>,
    fleet: Fleet,
    observer: Observer,
    roll: Roll,
    ledger: Ledger,
    /// The version that every node must come back with, if one was named.
    wanted: Option<String>,
    /// The nodes that an earlier command had begun to restart when it was cut short.
    cut_short: Vec<String>,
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
            if let Some(url) = connection.url().filter(|url| !local.has_node_at(url)) {
                ensure!(
                    is_same_cluster(connection, &client).await?,
                    "{url} does not answer as the cluster in {}, so no node was restarted. To roll the cluster at \
                     that URL pass --exec, and for the one in the folder leave out --url and WINDLASS_URL",
                    args.dir.display()
                );
            }
            (Restarter::Local(local.into()), client)
        }
    };
    let mut fleet = Fleet::open(client).await?;
    check_site(&args, &fleet).await?;
    fleet.check_tls()?;
    twins::check_twins(&fleet).await?;
    let (ledger, stored) = Ledger::open(&fleet).await;
    if args.exec.is_some() {
        // A rejected release may be the very reason why the view is stale.
        let turns_back =
            args.resume.is_some() && stored.as_ref().is_some_and(|it| it.phase == Phase::Rejected);
        fleet.check_none_inherited(Some(patience.start).filter(|_| !turns_back)).await?;
    }
    let size = fleet.view.nodes.len() + fleet.view.absent.len();
    ensure!(
        size == 1 || args.batch.is_none_or(|batch| batch.get() < size),
        "--batch must leave a node running"
    );
    let stores = args.store_exec.clone().map(|exec| RemoteStores {
        client: fleet.client.clone(),
        urls: args.store_urls.clone(),
        exec,
        undo: args.store_undo_exec.clone(),
        wanted: args.to.clone(),
        patience: patience.whole,
    });
    let observer = Observer::new(args.window);
    let (roll, cut_short, was_judged, obstacle) = Default::default();
    let mut driver = Driver {
        args: &args,
        patience,
        restarter,
        stores,
        fleet,
        observer,
        roll,
        ledger,
        wanted: args.to.clone(),
        cut_short,
        was_judged,
        obstacle,
    };
    driver.begin(stored).await?;
    let mut terminate = signal(SignalKind::terminate())?;
    let upkeep = driver.restarter.upkeep(patience);
    let driven = tokio::select! {
        driven = driver.drive() => driven,
        () = upkeep => Err(anyhow!("the cluster was stopped")),
        _ = tokio::signal::ctrl_c() => Err(anyhow!("it was interrupted")),
        _ = terminate.recv() => Err(anyhow!("it was interrupted")),
    };
    if let Err(error) = driver.uncordon().await {
        println!("{error}");
    }
    if let Restarter::Local(local) = &driver.restarter {
        local.end_with_up()?;
    }
    driver.sign_off().await;
    driven.context("the roll has stopped; mend the cause and run it again with --resume")?;
    driver.conclude().await
}

async fn is_same_cluster(connection: &Connection, local: &Client) -> Result<bool> {
    let view = local.get("/api/cluster").await?;
    let Ok(named) = connection.open() else { return Ok(false) };
    Ok(named.is_of(&view).await)
}

impl Driver<'_> {
    /// Takes up the stored roll, or makes a new one.
    async fn begin(&mut self, stored: Option<Roll>) -> Result<()> {
        let args = self.args;
        let binary = args.binary.as_deref().map(std::path::absolute).transpose()?;
        let target = args.to.clone().or(binary.map(|path| path.display().to_string())).unwrap_or_default();
        let mut unfinished = stored.filter(|roll| roll.phase != Phase::Passed).unwrap_or_default();
        unfinished.keep_to(&self.nodes());
        let resumes = !unfinished.driver.is_empty()
            && unfinished.is_to(&target)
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
        // Whatever has become of a rejected binary, it must not keep the roll from turning back.
        if !(resumes && unfinished.phase == Phase::Rejected) {
            check_release(&self.fleet.view, self.wanted.as_deref())?;
            if let Some(stores) = &self.stores {
                stores.check().await?;
            }
            if let Restarter::Local(local) = &self.restarter {
                let installed = local.prepare(&self.fleet.view).await?;
                self.wanted = self.wanted.take().or(installed);
            }
            check_balancer(&self.fleet, self.wanted.as_deref()).await?;
        }
        if resumes {
            if unfinished.phase == Phase::Rolling && !goes_back(&unfinished) && !args.no_judge {
                check_soak(&self.fleet.view)?;
            }
            println!("carrying on. {}", unfinished.summary());
            self.cut_short.clone_from(&unfinished.restarting);
            self.roll = unfinished;
        } else {
            (self.roll.target, self.roll.restarting_store) = (target, unfinished.restarting_store);
            self.roll.cordoned = unfinished.cordoned;
        }
        if let Some(wanted) = self.wanted.as_ref().filter(|_| self.roll.phase != Phase::Rejected) {
            self.roll.to.clone_from(wanted);
        }
        let (plan, nodes) = (args.plan(), self.nodes());
        if self.roll.phase != Phase::Rejected {
            check_order(&self.roll.on_trial, &plan, &nodes)?;
        }
        self.roll.was_compared &= !args.no_judge;
        let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        self.roll.driver = format!("{} {:08x}", host.trim(), rand::random::<u32>());
        if !args.no_judge {
            let canary = due(&self.roll, &plan, &nodes).first().map(|it| it.name.clone());
            let first: Vec<_> = self.roll.on_trial.iter().cloned().chain(canary).collect();
            self.observer.prepare(&self.fleet.client, &first, &mut self.roll.before).await;
            if self.roll.before.questions.is_empty() {
                println!("no rows were found to ask about, so answers cannot be compared");
            }
        }
        Ok(())
    }

    fn nodes(&self) -> Vec<Node> {
        let (view, mark) = (&self.fleet.view, self.args.resume.flatten());
        let members = view.nodes.iter().map(|node| Node {
            name: node.name.clone(),
            version: node.version.clone(),
            zone: node.zone.clone().unwrap_or_default(),
            is_member: true,
            takes_no_work: node.role == "query" || node.off_duty.as_deref() == Some("cordoned"),
            leads: view.coordinator.as_ref() == Some(&node.name) || view.writers.contains(&node.name),
            is_done: self.args.to.as_ref() == Some(&node.version)
                || mark.is_some_and(|mark| node.incarnation > mark),
        });
        let absent = view.absent.iter().map(|it| Node {
            name: it.name.clone(),
            version: it.version.clone(),
            zone: it.zone.clone().unwrap_or_default(),
            ..Node::default()
        });
        members.chain(absent).collect()
    }

    async fn drive(&mut self) -> Result<()> {
        let plan = self.args.plan();
        let mut outcome = Outcome::None;
        loop {
            // Those of a step that was put off or has failed, or of a command that was killed.
            if !self.roll.cordoned.is_empty() {
                self.uncordon().await?;
                _ = self.fleet.look().await;
            }
            let (was, nodes) = (self.roll.phase, self.nodes());
            if matches!(outcome, Outcome::Postponed | Outcome::Watched(_)) {
                let restarted = self.roll.on_trial.iter().filter(|name| !self.roll.restarting.contains(name));
                check_order(&Vec::from_iter(restarted.cloned()), &plan, &nodes)?;
            }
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
            self.save(matches!(action, Action::Restart(_)) || self.roll.phase == Phase::Passed).await?;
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

    /// A release that cannot even save the roll must still be judged and turned back. But it spreads only under the
    /// hold, and a pass is reported only once it is stored.
    async fn save(&mut self, is_needed: bool) -> Result<()> {
        // Whole minutes, so that a long watch saves only now and then.
        let minutes = (self.patience.whole * WAITS_IN_A_STEP + self.args.window).as_secs() as i64 / 60;
        self.roll.expires_at = Some((chrono::Utc::now().timestamp() / 60 + minutes + SLACK_MINUTES) * 60);
        let deadline = Instant::now() + self.patience.start;
        while !self.ledger.save(&self.fleet, &self.roll).await? && is_needed {
            // Starting what is down may be the very cure.
            let restarting = &self.roll.restarting;
            if restarting.iter().any(|name| self.fleet.member(name).is_none()) {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "no node could save the roll within {:?}",
                self.patience.start
            );
            sleep(POLL).await;
            _ = self.fleet.look().await;
        }
        Ok(())
    }

    /// Has an unfinished roll shown as stopped. If that fails, it is shown so once it has expired.
    async fn sign_off(&mut self) {
        if matches!(self.roll.phase, Phase::Rolling | Phase::RollingBack) {
            self.roll.expires_at = Some(0);
            _ = self.fleet.look().await;
            _ = self.ledger.save(&self.fleet, &self.roll).await;
        }
    }

    async fn watch(&mut self) -> Outcome {
        let on_trial = &self.roll.on_trial;
        let mut window = self.observer.watch(&mut self.fleet, |node| on_trial.contains(&node.name)).await;
        if self.observer.has_given_up_questions() {
            self.observer.prepare(&self.fleet.client, on_trial, &mut self.roll.before).await;
        }
        // Whoever stopped a node on trial, it cannot pass while it is down.
        let is_lost = |name: &&String| self.fleet.member(name).is_none() && !window.crashed.contains(name);
        let lost: Vec<_> = on_trial.iter().filter(is_lost).cloned().collect();
        window.crashed.extend(lost);
        let (view, judges) = (&self.fleet.view, !self.args.no_judge && self.roll.phase == Phase::Rolling);
        let mut measured = view.nodes.iter().filter(|node| window.nodes.contains_key(&node.name));
        if !on_trial.is_empty() && judges {
            self.roll.was_compared |= measured.any(|node| node.level <= view.committed_level);
            self.was_judged = true;
            judge(&window, on_trial, &self.roll.before)
                .iter()
                .for_each(|it| println!("  doubt: {}", it.evidence));
        }
        Outcome::Watched(window)
    }

    async fn restart(&mut self, names: &[String]) -> Result<Outcome> {
        self.fleet.check_tls()?;
        self.outwait_loads(names).await?;
        // A node that is down is started whatever state the others are in.
        if names.iter().any(|name| self.fleet.member(name).is_some()) && !self.await_turn_of(names).await? {
            return Ok(Outcome::Postponed);
        }
        let before = self.nodes();
        let (fleet, cordoned) = (&mut self.fleet, &mut self.roll.cordoned);
        let fared = self.restarter.restart(fleet, names, cordoned, Release::New, self.patience).await;
        self.fleet.check_tls()?;
        let (mut untouched, mut faults, mut done) = (Vec::new(), Vec::new(), self.roll.restarted());
        let due = before.iter().filter(|it| !it.is_done || self.roll.on_trial.contains(&it.name)).count();
        for (name, fared) in names.iter().zip(fared) {
            let was = before.iter().find(|node| &node.name == name).cloned().unwrap_or_default();
            let version = self.fleet.member(name).map(|node| node.version.clone()).unwrap_or_default();
            // A roll back is not judged, so it must not bring a newer release after all.
            let is_astray = self.roll.phase == Phase::RollingBack && version != was.version;
            let obstacle = match (fared, self.wanted.as_ref().or(is_astray.then_some(&self.roll.to))) {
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
                (Restart::Untouched(fault), _) if self.cut_short.contains(name) => {
                    faults.push(fault);
                    continue;
                }
                (Restart::Untouched(why), _) => {
                    format!(
                        "{name} is down. --skip-down leaves it out, and if it is retired run `windlass upgrade forget {name}`: {why}"
                    )
                }
            };
            self.obstacle = Some(obstacle);
            untouched.push(name.clone());
        }
        self.cut_short.clear();
        self.observer.expect(&self.fleet, names).await;
        Ok(Outcome::Restarted { untouched, faults })
    }

    /// Waits for the loads that are running now. A node that stops gives later ones two minutes.
    async fn outwait_loads(&mut self, names: &[String]) -> Result<()> {
        let seen = join_all(names.iter().map(|name| self.fleet.loads_of(name))).await;
        for (name, seen) in names.iter().zip(seen).filter(|it| it.1.oldest_running.is_some()) {
            println!("waiting for the loads at {name} to end");
            while self.fleet.loads_of(name).await.oldest_running.is_some_and(|it| it < seen.begun) {
                sleep(POLL).await;
                self.save(false).await?;
            }
        }
        Ok(())
    }

    /// Whether a node that is down is left as it is.
    fn passes_over(&self, name: &String) -> bool {
        self.args.skip_down && !self.roll.on_trial.contains(name)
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
        self.await_rest().await?;
        self.fleet.look().await?;
        if let Some(wanted) = &self.wanted
            && let Some(node) = self.fleet.view.nodes.iter().find(|node| &node.version != wanted)
        {
            bail!("{} runs version {}, not {wanted}", node.name, node.version);
        }
        let (passed_over, lost): (Vec<_>, Vec<_>) = self
            .fleet
            .view
            .absent
            .iter()
            .map(|node| node.name.clone())
            .partition(|name| self.passes_over(name));
        self.roll.passed_over = passed_over;
        let is_judged = !self.args.no_judge && self.roll.phase == Phase::Rolling;
        let watch = if is_judged { self.args.window } else { Duration::ZERO };
        let release = Some(self.roll.to.clone()).filter(|to| *to != self.roll.from);
        let faults = match (&self.restarter, self.stores.take()) {
            _ if !lost.is_empty() => lost.iter().map(|name| format!("{name} has gone down")).collect(),
            (Restarter::Local(local), _) => Vec::from_iter(local.restart_stores(self.patience, watch).await?),
            (_, Some(stores)) => {
                if let Some(begun) = &self.roll.restarting_store {
                    stores.outwait(begun).await;
                }
                let announce = async |restarting, is_needed| {
                    self.roll.restarting_store = restarting;
                    self.save(is_needed).await
                };
                Vec::from_iter(stores.restart(release.as_deref(), watch, announce).await?)
            }
            (_, None) => Vec::new(),
        };
        // Every node has run the earlier release, so this is no reason to put them on the newer one again.
        ensure!(faults.is_empty() || self.roll.phase != Phase::RollingBack, "{}", faults.join("; "));
        Ok(faults)
    }

    async fn undo(&mut self, mut names: Vec<String>) -> Result<Outcome> {
        if names.iter().any(|name| self.fleet.member(name).is_some()) {
            names = self.safe_to_turn_back(names).await?;
        }
        let down: Vec<_> = names.iter().filter(|name| self.fleet.member(name).is_none()).cloned().collect();
        let fared = self
            .restarter
            .restart(&mut self.fleet, &names, &mut Vec::new(), Release::Earlier, self.patience)
            .await;
        let (mut back, mut stuck) = (Vec::new(), Vec::new());
        for (name, fared) in names.into_iter().zip(fared) {
            let version = self.fleet.member(&name).map_or("", |node| &node.version);
            match fared {
                Restart::Back(_) if version == self.roll.to && version != self.roll.from => {
                    println!("{name}: was to be turned back, but runs {version} again");
                    stuck.push(name);
                }
                Restart::Back(took) => {
                    println!("{name}: turned back to {version}, ready again after {took:.1?}");
                    back.push(name);
                }
                // Its machine may be gone, which is no reason to leave the others on the rejected release.
                Restart::Untouched(why) | Restart::Failed(why) if down.contains(&name) => {
                    println!("{name}: is still down: {why}");
                    stuck.push(name);
                }
                Restart::Untouched(why) | Restart::Failed(why) => {
                    bail!("{}\nbut turning back failed: {why}", self.rejection())
                }
            }
        }
        Ok(Outcome::Undone { back, stuck })
    }

    /// Nodes on trial that serve nobody go before the `planned` ones. The others are waited for, but not for long,
    /// since the rejected release may be what ails them.
    async fn safe_to_turn_back(&mut self, planned: Vec<String>) -> Result<Vec<String>> {
        let deadline = Instant::now() + self.patience.start;
        loop {
            _ = self.fleet.look().await;
            let unready = self.fleet.unready().await;
            let is_idle = |name: &&String| {
                let is_down = self.fleet.member(name).is_none() || unready.iter().any(|it| it.name == **name);
                is_down && !self.roll.stuck.contains(name)
            };
            let idle: Vec<_> =
                self.roll.on_trial.iter().filter(is_idle).take(planned.len()).cloned().collect();
            if !idle.is_empty() {
                return Ok(idle);
            } else if unready.is_empty() || Instant::now() >= deadline {
                let nodes = self.nodes();
                let has_lone_worker = nodes.iter().filter(|node| node.works()).count() <= 1;
                let serves_on = |node: &Node| {
                    let is_ready = node.is_member && unready.iter().all(|it| it.name != node.name);
                    is_ready && !planned.contains(&node.name) && (node.works() || has_lone_worker)
                };
                ensure!(
                    nodes.len() == 1 || nodes.iter().any(serves_on),
                    "{}\nbut turning back would stop the last node that is ready",
                    self.rejection()
                );
                return Ok(planned);
            }
            sleep(POLL).await;
        }
    }

    fn rejection(&self) -> String {
        format!("the release was rejected:\n  {}", self.roll.evidence.join("\n  "))
    }

    async fn conclude(&mut self) -> Result<()> {
        let way_back = match Ledger::open(&self.fleet).await.1 {
            Some(roll) if roll.phase == Phase::Rejected => {
                "this command again with --resume --undo-exec".into()
            }
            _ => format!("windlass upgrade roll --to {} --exec", self.roll.from),
        };
        let held = match self.ledger.holds_level() {
            true => "The level is held until a roll passes, or until `windlass upgrade resume roll`.",
            false if self.fleet.view.standby => {
                "`windlass upgrade hold` at the primary keeps the level down."
            }
            false => "No node could store a hold. `windlass upgrade hold` keeps the level down.",
        };
        match self.roll.phase {
            Phase::Passed => {}
            _ if self.roll.is_waiting && self.fleet.view.standby => {
                println!("stopped as asked. A standby keeps no roll, so carry on with --to {}", self.roll.to);
                return Ok(());
            }
            _ if self.roll.is_waiting => {
                println!(
                    "stopped as asked, with {} of {} nodes restarted. The cluster goes on judging them, and `windlass \
                     upgrade status` shows what it finds. --resume carries on. {held}",
                    self.roll.restarted(),
                    self.roll.fleet
                );
                return Ok(());
            }
            Phase::TurnedBack => {
                let which = if goes_back(&self.roll) { "newer" } else { "earlier" };
                bail!("{}\nEvery node runs the {which} release again. {held}", self.rejection())
            }
            Phase::Rejected => bail!(
                "{}\nThese nodes still have it: {}. To turn them back, run\n  \
                 {way_back} 'A COMMAND THAT RESTARTS $NODE_HOST INTO THE EARLIER RELEASE'\n\
                 {held}",
                self.rejection(),
                self.roll.on_trial.join(", "),
            ),
            _ => bail!(
                "the roll has stopped; mend the cause and run it again with --resume: {}",
                self.obstacle.take().unwrap_or_default()
            ),
        }
        self.fleet.look().await?;
        if self.was_judged && self.observer.is_outpaced() {
            println!("the rows that were asked about change too fast, so the roll cannot compare answers");
        }
        if let views @ [_, ..] = &self.observer.views.not_compared()[..]
            && self.was_judged
        {
            println!(
                "these views take too long or have no steady rows, so compare them yourself: {}",
                views.join(", ")
            );
        }
        if !self.roll.passed_over.is_empty() {
            let names = self.roll.passed_over.join(", ");
            println!(
                "these are down and were left out, so install the release before you start them: {names}"
            );
        }
        let passed = if self.was_judged { "the release passed; " } else { "" };
        let level = match self.fleet.view.held || !self.fleet.view.upgrade.holds.is_empty() {
            true => "the feature level is still on hold, as `windlass upgrade status` shows",
            false => "`windlass upgrade status` says when the feature level will rise",
        };
        println!("done; {passed}{level}");
        Ok(())
    }
}
