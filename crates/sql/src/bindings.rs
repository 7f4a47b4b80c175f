//! The values that were bound to a prepared statement, until it is run.
//!
//! In Flight SQL, binding returns a new handle that holds them. `flightsql-dbapi` and other clients that are older than
//! this part of the protocol go on with the first handle, and bind before each run. A balancer may send those two calls
//! to any nodes, so a run takes what every node holds.
//!
//! A run that fails can leave its values behind, and nothing in them says so. So values are used only if no later ones
//! can have been missed: every member has answered, and none has been lost since they were bound. Nor may later
//! ones go while earlier ones can still be used. So a run first marks what it takes, which keeps any other run from using
//! it, and removes it only once every member has done so. A node that leaves in the planned way does not count as lost,
//! so it first marks what the others hold for its statements.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use windlass_base::Incarnation;
use windlass_catalog::{Catalog, Departure};
use windlass_gather::Reader;

use crate::{Ask, Engine, Error, Report, Result, Source};

/// Past either, the oldest is forgotten, and its query is told that it has no parameters.
const MAX_STATEMENTS: usize = 1024;
const MAX_BYTES: usize = 16 << 20;
/// How long a leaving node tries to spend its statements. It outlasts the eviction of a silent member.
const SPEND_PATIENCE: Duration = Duration::from_secs(10);
const SPEND_RETRY: Duration = Duration::from_millis(100);
const SPENT_AT_ONCE: usize = 32;

/// The incarnations that are no longer members.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub(crate) struct Departures {
    all: u64,
    /// Those that the roster shows to have left in the planned way, and so spent their statements before.
    planned: BTreeSet<u64>,
}

impl Departures {
    fn of(catalog: &Catalog) -> Self {
        let joins = catalog.roster().map(|entry| entry.incarnation.0 + 1).max().unwrap_or(0);
        let planned = catalog.roster().filter(|entry| entry.departure == Some(Departure::Left));
        Self {
            all: joins - catalog.members().count() as u64,
            planned: planned.map(|entry| entry.incarnation.0).collect(),
        }
    }

    /// One that has left and returned since counts as lost, for the roster keeps only a name's last run.
    fn show_a_loss_since(&self, earlier: &Self) -> bool {
        self.all > earlier.all + self.planned.difference(&earlier.planned).count() as u64
    }
}

#[derive(Clone)]
pub(crate) struct Binding {
    statement: String,
    /// The handle that holds the values.
    pub bound: String,
    pub departures: Departures,
    /// The last run that asked for it. Runs have random IDs.
    taken_by: Option<u64>,
    /// Whether another had asked before that one.
    pub is_spent: bool,
}

#[derive(Default)]
pub(crate) struct Bindings(Mutex<VecDeque<Binding>>);

impl Bindings {
    pub fn take(&self, statement: &str, run: u64) -> Option<Binding> {
        let mut all = self.0.lock();
        let binding = all.iter_mut().find(|it| it.statement == statement)?;
        binding.is_spent |= binding.taken_by.replace(run).is_some_and(|earlier| earlier != run);
        Some(binding.clone())
    }

    pub fn remove_taken(&self, run: u64) {
        self.0.lock().retain(|it| it.taken_by != Some(run));
    }

    fn holds(&self, statement: &str) -> bool {
        self.0.lock().iter().any(|it| it.statement == statement)
    }
}

impl Engine {
    /// `catalog` is the current one, if that could be read.
    pub fn keep_binding(&self, statement: String, bound: String, catalog: Option<&Catalog>) {
        let departures = catalog.map(Departures::of).unwrap_or_default();
        let mut all = self.shared.bindings.0.lock();
        all.retain(|it| it.statement != statement);
        all.push_back(Binding { statement, bound, departures, taken_by: None, is_spent: false });
        let size = |it: &Binding| {
            it.statement.len() + it.bound.len() + 2 * size_of::<u64>() * it.departures.planned.len()
        };
        while all.len() > MAX_STATEMENTS || all.iter().map(size).sum::<usize>() > MAX_BYTES {
            all.pop_front();
        }
    }

    pub fn forget_binding(&self, statement: &str) {
        self.shared.bindings.0.lock().retain(|it| it.statement != statement);
    }

    /// Takes the binding of `statement` from whichever node has it.
    pub async fn take_binding(
        &self,
        source: &dyn Source,
        database: &str,
        statement: String,
    ) -> Result<Option<String>> {
        let mut view = source.enter(database).await?;
        let run = self.env().random();
        let refusal = |doubt: &str| Err(Error::Unavailable(format!("{doubt}: bind them again")));
        // Each further turn takes a member's departure.
        let (own, replies) = loop {
            let own = self.shared.bindings.take(&statement, run);
            let replies =
                view.ask_every_node(Ask::Binding { statement: statement.clone(), run }.encode()).await;
            let asked = view.catalog();
            let silent = replies.iter().filter(|(_, reply)| reply.is_err());
            let silent: Vec<_> = silent.filter_map(|(node, _)| asked.member_named(node)).collect();
            if silent.is_empty() {
                break (own, replies);
            }
            // It may have left meanwhile, and spent the statement after the others had replied.
            view = source.enter(database).await?;
            if let Some(member) = silent.iter().find(|it| !view.catalog().has_departed(it.incarnation)) {
                let name = &member.name;
                return refusal(&format!(
                    "{name} does not answer, and may hold the values of this statement"
                ));
            }
        };
        let Report { mut bindings, mut bound_after, mut is_spent, .. } = Report::of_all(replies);
        self.shared.bindings.remove_taken(run);
        // The replies include this node's own.
        if bindings.len() > usize::from(own.is_some()) {
            view.ask_every_node(Ask::Unbind { run }.encode()).await;
        }
        if let Some(own) = own {
            bindings.push(own.bound);
            bound_after.push(own.departures);
            is_spent |= own.is_spent;
        }
        bindings.dedup();
        let departures = Departures::of(&view.catalog());
        if is_spent {
            refusal("an earlier run, or a node that left, has taken values of this statement")
        } else if bindings.len() > 1 {
            refusal("several nodes held values for this statement")
        } else if bound_after.iter().any(|then| departures.show_a_loss_since(then)) {
            refusal("a node was lost that may have held later values for this statement")
        } else {
            Ok(bindings.pop())
        }
    }

    pub fn holds_bindings(&self) -> bool {
        !self.shared.bindings.0.lock().is_empty()
    }

    /// Keeps any run from using what other nodes hold for the statements that are bound here, since it may be earlier.
    /// Returns whether they have all answered in time. If not, this node must count as lost.
    ///
    /// Its own values serve a run until it has gone. So the others' are only marked, and the run that they refuse removes them.
    pub async fn spend_bindings(&self, reader: &Reader, me: Incarnation) -> bool {
        let (bindings, run) = (&self.shared.bindings, self.env().random());
        let mut left: Vec<_> = bindings.0.lock().iter().map(|it| it.statement.clone()).collect();
        let unless_spent = |statement: String, others: Vec<_>| async move {
            // Once a run has taken ours, the others may have the next run's.
            if !bindings.holds(&statement) {
                return None;
            }
            let ask = Ask::Binding { statement: statement.clone(), run }.encode();
            let replies = reader.ask_members(others, ask).await;
            replies.iter().any(|(_, reply)| reply.is_err()).then_some(statement)
        };
        let spend = async {
            loop {
                if let Ok(query) = reader.begin().await {
                    let others = query.catalog().members().filter(|it| it.incarnation != me);
                    let others: Vec<_> = others.cloned().collect();
                    // A silent member is waited for once in a round, and not for each statement.
                    while !left.is_empty() {
                        let some = left.split_off(left.len().saturating_sub(SPENT_AT_ONCE));
                        let asks = some.into_iter().map(|it| unless_spent(it, others.clone()));
                        let unspent: Vec<_> = join_all(asks).await.into_iter().flatten().collect();
                        if !unspent.is_empty() {
                            left.extend(unspent);
                            break;
                        }
                    }
                }
                if left.is_empty() {
                    return;
                }
                sleep(SPEND_RETRY).await;
            }
        };
        timeout(SPEND_PATIENCE, spend).await.is_ok()
    }
}
