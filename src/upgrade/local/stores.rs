//! The store's part in a roll of a local cluster: its processes are kept running throughout, and restarted in turn at the end.

use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use windlass_local::{Process, Role, http_client};

use super::Local;
use crate::upgrade::restart::{POLL, Patience, Release};
use crate::upgrade::store_roll::{StoreProcess, roll_stores};

/// How often the store is asked whether a process that is not ready has been retired.
const RETIREMENT_POLL: Duration = Duration::from_secs(1);

pub(super) struct Store {
    process: Process,
    /// Locked while the process is being stopped or started.
    is_on_trial: Mutex<bool>,
    /// How it ended, if it died while it was on trial.
    crash: OnceLock<String>,
    /// Why it could not be started, while it stays down.
    trouble: parking_lot::Mutex<Option<String>>,
}

impl Store {
    pub fn new(process: Process) -> Self {
        Self { process, is_on_trial: Mutex::new(false), crash: OnceLock::new(), trouble: Default::default() }
    }
}

struct Rolled<'a> {
    local: &'a Local,
    patience: Patience,
    store: &'a Store,
}

/// A store process may have much to catch up on.
fn for_stores(patience: Patience) -> Patience {
    Patience { start: patience.whole, ..patience }
}

impl Local {
    /// Returns the release's fault if it has one, and then the processes have gone back. An error is no fault of the release.
    /// [`Self::keep_stores_running`] must run beside this.
    pub async fn restart_stores(&self, patience: Patience, watch: Duration) -> Result<Option<String>> {
        let serving = self.serving_stores().await;
        let stores =
            self.stores.iter().filter(|store| serving.iter().any(|it| it.name == store.process.name));
        let stores =
            Vec::from_iter(stores.map(|store| Rolled { local: self, patience: for_stores(patience), store }));
        let fault = tokio::select! {
            fault = roll_stores(&stores, watch, Rolled::restart) => fault?,
            trouble = trouble(&stores) => bail!("{trouble}"),
        };
        if fault.is_none() {
            self.binaries.lock().set_on_trial(|_| true, false)?;
        }
        Ok(fault)
    }

    /// `up` starts no process that dies. The nodes need the store, and a process that is being restarted can need both of its peers.
    pub async fn keep_stores_running(&self, patience: Patience) -> Infallible {
        join_all(self.stores.iter().map(|store| self.keep_running(store, for_stores(patience)))).await;
        std::future::pending().await
    }

    async fn keep_running(&self, Store { process, is_on_trial, crash, trouble }: &Store, patience: Patience) {
        loop {
            let mut is_on_trial = is_on_trial.lock().await;
            if process.running_pid().is_some() {
                *trouble.lock() = None;
            } else if trouble.lock().is_none() && self.most_nodes_run() {
                if self.is_retired(process).await {
                    return;
                }
                if std::mem::take(&mut *is_on_trial) {
                    crash.get_or_init(|| format!("{} exited. {}", process.name, process.log_tail()));
                }
                match self.restart(&process.name, Release::Earlier, patience).await {
                    Ok(()) => println!("{}: was down, and is ready again", process.name),
                    // The others may be enough for the nodes, whose turning back must not stop for this.
                    Err(error) => {
                        println!("{}: is still down: {error:#}", process.name);
                        *trouble.lock() = Some(format!("{error:#}"));
                    }
                }
            }
            drop(is_on_trial);
            sleep(POLL).await;
        }
    }

    /// `up` ends the nodes before it ends the store, and a roll starts only one of them at a time again.
    fn most_nodes_run(&self) -> bool {
        let nodes = self.all(Role::Node);
        2 * nodes.iter().filter(|node| node.running_pid().is_some()).count() > nodes.len()
    }

    async fn is_retired(&self, store: &Process) -> bool {
        self.serving_stores().await.iter().all(|it| it.name != store.name)
    }

    /// Ends the wait for a process to be `ready` if it turns out to be retired, which it can come to be at any time.
    pub(super) async fn unless_retired(
        &self,
        process: &Process,
        ready: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let retired = async {
            sleep(RETIREMENT_POLL).await;
            while !self.is_retired(process).await {
                sleep(RETIREMENT_POLL).await;
            }
        };
        tokio::select! {
            ready = ready => ready,
            () = retired, if process.role == Role::Store => Ok(()),
        }
    }
}

async fn trouble(stores: &[Rolled<'_>]) -> String {
    loop {
        if let Some(trouble) = stores.iter().find_map(|it| it.store.trouble.lock().clone()) {
            return trouble;
        }
        sleep(POLL).await;
    }
}

impl StoreProcess for Rolled<'_> {
    async fn until_ready(&self) -> Result<()> {
        let (client, process) = (http_client(), &self.store.process);
        self.local.unless_retired(process, process.wait_ready(&client, self.patience.whole, || false)).await
    }

    async fn restart(&self, release: Release) -> Result<()> {
        let Self { local, patience, store } = *self;
        if local.is_retired(&store.process).await {
            return Ok(());
        }
        let (mut is_on_trial, began) = (store.is_on_trial.lock().await, Instant::now());
        *is_on_trial = release == Release::New;
        local.restart(&store.process.name, release, patience).await?;
        println!("{}: ready again after {:.1?}", store.process.name, began.elapsed());
        Ok(())
    }

    async fn is_on_trial(&self) -> bool {
        *self.store.is_on_trial.lock().await || self.local.binaries.lock().is_on_trial(&self.store.process)
    }

    async fn crash(&self) -> Option<String> {
        self.store.crash.get().cloned()
    }
}
