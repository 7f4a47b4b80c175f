//! Restarting nodes, in either of two ways, and waiting until they are back.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout};

use super::fleet::Fleet;
use super::local::Local;

pub const POLL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Release {
    New,
    Earlier,
}

pub enum Restarter {
    /// The operator's shell commands.
    Commands {
        exec: String,
        undo: Option<String>,
    },
    Local(Arc<Local>),
}

/// How long a restart may take in all, and how long once the old run has gone and the command has returned.
#[derive(Clone, Copy)]
pub struct Patience {
    pub whole: Duration,
    pub start: Duration,
}

pub enum Restart {
    Back(Duration),
    /// The node runs on as it did, or is still down.
    Untouched(String),
    Failed(String),
}

/// Runs an operator's command about one node.
pub async fn shell(command: &str, name: &str, url: Option<&str>, patience: Duration) -> Result<()> {
    // Unless it is given one, a node's name is its address.
    let url = url.map_or_else(|| format!("http://{name}"), String::from);
    let host = reqwest::Url::parse(&url).ok().and_then(|url| Some(url.host_str()?.replace(['[', ']'], "")));
    // Variables, not substitution: a node chooses its own name, and must not choose what runs here.
    let variables = [("NODE_NAME", name), ("NODE_URL", &url), ("NODE_HOST", host.as_deref().unwrap_or(name))];
    let mut shell = Command::new("sh");
    let ran = shell.args(["-c", command]).envs(variables).stdin(Stdio::null()).kill_on_drop(true).status();
    let status = timeout(patience, ran)
        .await
        .with_context(|| format!("the command for {name} took over {patience:?}"))??;
    ensure!(status.success(), "the command for {name} ended with {status}");
    Ok(())
}

impl Restarter {
    /// What goes on beside the roll's steps. It ends if the cluster is stopped.
    pub fn upkeep(&self, patience: Patience) -> impl Future<Output = ()> + use<> {
        let local = if let Self::Local(local) = self { Some(local.clone()) } else { None };
        async move {
            let Some(local) = local else { return std::future::pending().await };
            let stopped = async {
                while !local.has_up_ended() {
                    sleep(POLL).await;
                }
            };
            tokio::select! {
                never = local.keep_stores_running(patience) => match never {},
                () = stopped => {}
            }
        }
    }

    async fn order(&self, name: &str, url: Option<&str>, release: Release, patience: Patience) -> Result<()> {
        match (self, release) {
            (Self::Local(local), _) => local.restart(name, release, patience).await,
            (Self::Commands { exec, .. }, Release::New) => shell(exec, name, url, patience.whole).await,
            (Self::Commands { undo, .. }, Release::Earlier) => {
                shell(undo.as_deref().context("there is no --undo-exec")?, name, url, patience.whole).await
            }
        }
    }

    /// Restarts the nodes side by side, and says how each fared. One that is `cordoned` is so only until it has stopped, since
    /// its command may wait for `/ready`.
    pub async fn restart(
        &self,
        fleet: &mut Fleet,
        names: &[String],
        cordoned: &mut Vec<String>,
        release: Release,
        patience: Patience,
    ) -> Vec<Restart> {
        let began = Instant::now();
        // A command may return while the old run is still serving, so only a new join counts.
        let runs: BTreeSet<_> = fleet.view.nodes.iter().map(|node| node.incarnation).collect();
        let newest = runs.last().filter(|_| !fleet.view.standby);
        let is_old = |run| runs.contains(&run) || Some(&run) <= newest;
        let was_up: Vec<_> = names.iter().map(|name| fleet.member(name).is_some()).collect();
        // A run that was evicted joins anew too.
        let starts =
            join_all(names.iter().map(async |name| fleet.start_of(fleet.member(name)?).await.ok()?)).await;
        let urls: Vec<_> = names.iter().map(|name| fleet.url_of(name).map(String::from)).collect();
        let orders = RefCell::new(BTreeMap::new());
        let ordering = join_all(names.iter().zip(&urls).map(async |(name, url)| {
            let outcome = self.order(name, url.as_deref(), release, patience).await;
            orders.borrow_mut().insert(name, outcome.map_err(|error| format!("{error:#}")));
        }));
        let waiting = async {
            let mut fared: Vec<Option<Restart>> = names.iter().map(|_| None).collect();
            let mut awaited_since = BTreeMap::new();
            while fared.iter().any(Option::is_none) {
                sleep(POLL).await;
                let ordered = orders.borrow().clone();
                let is_seen = fleet.look().await.is_ok();
                let has_stopped = |name: &str| fleet.member(name).is_none_or(|it| !is_old(it.incarnation));
                let were_cordoned = cordoned.clone();
                fleet.uncordon(cordoned, has_stopped).await;
                for (index, name) in names.iter().enumerate() {
                    let Some(order) = ordered.get(name).filter(|_| fared[index].is_none()) else { continue };
                    let mut member = fleet.member(name).filter(|_| is_seen);
                    let mut old_run = member.filter(|node| is_old(node.incarnation));
                    if let (None, Some(node), Some(start)) = (old_run, member, starts[index]) {
                        match fleet.start_of(node).await {
                            Ok(now) => old_run = member.filter(|_| now == Some(start)),
                            Err(_) => member = None,
                        }
                    }
                    let is_ready =
                        async || member.is_some() && fleet.is_ready(member.expect("a member")).await;
                    let late = match old_run {
                        Some(_) => began.elapsed() > patience.whole,
                        None => {
                            awaited_since.entry(name).or_insert_with(Instant::now).elapsed() > patience.start
                        }
                    };
                    let fault = match order {
                        Ok(()) if old_run.is_none() && !were_cordoned.contains(name) && is_ready().await => {
                            fared[index] = Some(Restart::Back(began.elapsed()));
                            continue;
                        }
                        Ok(()) if !late => continue,
                        Ok(()) if old_run.is_some() => {
                            format!("{name} has not restarted within {:?}", patience.whole)
                        }
                        Ok(()) => format!("{name} was not ready within {:?} of its start", patience.start),
                        Err(error) => error.clone(),
                    };
                    let is_untouched = !was_up[index] || (old_run.is_some() && is_ready().await);
                    fared[index] =
                        Some(if is_untouched { Restart::Untouched(fault) } else { Restart::Failed(fault) });
                }
            }
            fared.into_iter().flatten().collect()
        };
        tokio::join!(ordering, waiting).1
    }
}

#[tokio::test]
async fn a_command_gets_an_ipv6_host_as_ssh_takes_it() {
    shell(r#"test "$NODE_HOST" = fd00::7"#, "[fd00::7]:8181", None, Duration::MAX).await.unwrap();
}
