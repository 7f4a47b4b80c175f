//! The values that were bound to a prepared statement, until it is run.
//!
//! In Flight SQL, binding returns a new handle that holds them. `flightsql-dbapi` and other clients that are older than
//! this part of the protocol go on with the first handle, and bind before each run. A balancer may send those two calls
//! to any nodes, so a run takes what every node holds.
//!
//! A run that fails can leave its values behind, and nothing in them says so. So values are used only if no later ones
//! can have been missed: every node has answered, and since they were bound none has been lost or has forgotten later ones.
//! Nor may later ones go while earlier ones can still be used. So a run first marks what it takes, which keeps any other run from using
//! it, and removes it only once every member has done so. A node that leaves in the planned way does not count as lost,
//! so it first marks what the others hold for its statements. One that the others do not ask does so at each binding.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use windlass_catalog::Departure;
use windlass_gather::Reader;

use crate::{Ask, Engine, Error, Report, Result, Source, View};

/// Past either, the oldest of the token that holds most is forgotten, and its query is told that it has no parameters.
const MAX_STATEMENTS: usize = 1024;
const MAX_BYTES: usize = 16 << 20;
/// Statements share so many places in the record of what was forgotten.
const FORGOTTEN_PLACES: u64 = 4096;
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
    /// At a standby, whose nodes are no members, this counts in their place.
    #[serde(skip_serializing_if = "Option::is_none")]
    seats: Option<u64>,
}

impl Departures {
    fn of(view: &dyn View) -> Self {
        let catalog = view.catalog();
        let joins = catalog.roster().map(|entry| entry.incarnation.0 + 1).max().unwrap_or(0);
        let planned = catalog.roster().filter(|entry| entry.departure == Some(Departure::Left));
        Self {
            all: joins - catalog.members().count() as u64,
            planned: planned.map(|entry| entry.incarnation.0).collect(),
            seats: view.reader().and_then(Reader::seating).map(|it| it.losses),
        }
    }

    /// One that has left and returned since counts as lost, for the roster keeps only a name's last run.
    fn show_a_loss_since(&self, earlier: &Self) -> bool {
        match self.seats.zip(earlier.seats) {
            Some((now, then)) => now > then,
            None => self.all > earlier.all + self.planned.difference(&earlier.planned).count() as u64,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Binding {
    statement: String,
    token: String,
    pub at: Instant,
    /// The handle that holds the values.
    pub bound: String,
    pub departures: Departures,
    /// The last run that asked for it. Runs have random IDs.
    taken_by: Option<u64>,
    /// Whether another had asked before that one.
    pub is_spent: bool,
}

impl Binding {
    fn bytes(&self) -> usize {
        self.statement.len() + self.bound.len() + 2 * size_of::<u64>() * self.departures.planned.len()
    }
}

#[derive(Default)]
pub(crate) struct Bindings(Mutex<Held>);

#[derive(Default)]
struct Held {
    /// Oldest first.
    all: VecDeque<Binding>,
    /// By [`place_of`] their statements, when the latest were bound that there was no room for.
    forgotten: BTreeMap<u64, Instant>,
    is_leaving: bool,
}

fn place_of(statement: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    statement.hash(&mut hasher);
    hasher.finish() % FORGOTTEN_PLACES
}

impl Held {
    fn add(&mut self, binding: Binding) {
        self.all.retain(|it| it.statement != binding.statement);
        self.all.push_back(binding);
        while self.all.len() > MAX_STATEMENTS
            || self.all.iter().map(Binding::bytes).sum::<usize>() > MAX_BYTES
        {
            // Each token's share, and where its oldest is.
            let mut shares = BTreeMap::new();
            for (at, it) in self.all.iter().enumerate() {
                shares.entry(&it.token).or_insert((0, at)).0 += it.bytes().max(MAX_BYTES / MAX_STATEMENTS);
            }
            let Some(gone) = shares.into_values().max().and_then(|(_, at)| self.all.remove(at)) else {
                return;
            };
            let latest = self.forgotten.entry(place_of(&gone.statement)).or_insert(gone.at);
            *latest = gone.at.max(*latest);
        }
    }
}

impl Bindings {
    pub fn take(&self, statement: &str, run: u64) -> Option<Binding> {
        let mut held = self.0.lock();
        let binding = held.all.iter_mut().find(|it| it.statement == statement)?;
        binding.is_spent |= binding.taken_by.replace(run).is_some_and(|earlier| earlier != run);
        Some(binding.clone())
    }

    /// At least how long ago any values of it were bound that this node has forgotten.
    pub fn forgotten_age(&self, statement: &str) -> Option<Duration> {
        self.0.lock().forgotten.get(&place_of(statement)).map(Instant::elapsed)
    }

    pub fn remove_taken(&self, run: u64) {
        self.0.lock().all.retain(|it| it.taken_by != Some(run));
    }

    pub fn is_leaving(&self) -> bool {
        self.0.lock().is_leaving
    }

    fn holds(&self, statement: &str) -> bool {
        self.0.lock().all.iter().any(|it| it.statement == statement)
    }
}

impl Engine {
    /// It keeps the values even if it fails. A run at another node may then use earlier ones, so that must not follow.
    pub async fn keep_binding(
        &self,
        source: &dyn Source,
        database: &str,
        statement: String,
        bound: String,
    ) -> Result<()> {
        let view = source.enter(database).await;
        let binding = Binding {
            statement: statement.clone(),
            token: source.origin().token_name().into(),
            at: Instant::now(),
            bound,
            departures: view.as_deref().map(Departures::of).unwrap_or_default(),
            taken_by: None,
            is_spent: false,
        };
        let is_leaving = {
            let mut held = self.shared.bindings.0.lock();
            held.add(binding);
            held.is_leaving
        };
        let view = view?;
        match view.reader().filter(|it| it.seating().is_some_and(|it| is_leaving || !it.is_seated)) {
            Some(reader) if !self.spend_at_others(reader, vec![statement]).await => Err(Error::Unavailable(
                "the other nodes cannot be told of these values: bind them again".into(),
            )),
            _ => Ok(()),
        }
    }

    pub fn forget_binding(&self, statement: &str) {
        self.shared.bindings.0.lock().all.retain(|it| it.statement != statement);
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
        let (own, replies, asked) = loop {
            let (own, asked) = (self.shared.bindings.take(&statement, run), Instant::now());
            let Some(reader) = view.reader() else { break (own, Vec::new(), asked) };
            let (nodes, ask) = (reader.nodes(), Ask::Binding { statement: statement.clone(), run }.encode());
            let replies = reader.ask_members(nodes.clone(), ask).await;
            let silent =
                Vec::from_iter(nodes.into_iter().zip(&replies).filter(|it| it.1.1.is_err()).map(|it| it.0));
            if silent.is_empty() {
                break (own, replies, asked);
            }
            // It may have left meanwhile, and spent the statement after the others had replied.
            view = source.enter(database).await?;
            let present = view.reader().map(Reader::nodes).unwrap_or_default();
            if let Some(member) =
                silent.iter().find(|it| present.iter().any(|now| now.incarnation == it.incarnation))
            {
                let name = &member.name;
                return refusal(&format!(
                    "{name} does not answer, and may hold the values of this statement"
                ));
            }
        };
        let Report { mut bindings, mut bound_after, mut is_spent, bound_ago, forgotten_ago, .. } =
            Report::of_all(replies);
        // Each node has timed its own, at some moment of the round.
        let is_outdated = |forgotten| bound_ago.is_none_or(|bound| forgotten <= bound + asked.elapsed());
        let is_outdated = forgotten_ago.is_some_and(is_outdated);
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
        let departures = Departures::of(&*view);
        if is_spent {
            refusal("an earlier run, or a node that left, has taken values of this statement")
        } else if bindings.len() > 1 {
            refusal("several nodes held values for this statement")
        } else if bound_after.iter().any(|then| departures.show_a_loss_since(then)) {
            refusal("a node was lost that may have held later values for this statement")
        } else if is_outdated && !bindings.is_empty() {
            refusal("a node may have had no room for later values of this statement")
        } else if bindings.is_empty() && departures.seats.is_some() {
            refusal("this statement has no values, unless they are on a node of the standby that is stopping")
        } else {
            Ok(bindings.pop())
        }
    }

    pub fn holds_bindings(&self) -> bool {
        !self.shared.bindings.0.lock().all.is_empty()
    }

    /// Keeps any run from using what other nodes hold for the statements that are bound here, since it may be earlier.
    /// Returns whether they have all answered in time. If not, this node must count as lost.
    ///
    /// Its own values serve a run until it has gone. So the others' are only marked, and the run that they refuse removes them.
    pub async fn spend_bindings(&self, reader: &Reader) -> bool {
        let statements = {
            let mut held = self.shared.bindings.0.lock();
            held.is_leaving = true;
            Vec::from_iter(held.all.iter().map(|it| it.statement.clone()))
        };
        statements.is_empty() || self.spend_at_others(reader, statements).await
    }

    async fn spend_at_others(&self, reader: &Reader, mut left: Vec<String>) -> bool {
        let (bindings, run) = (&self.shared.bindings, self.env().random());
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
                if reader.begin().await.is_ok() {
                    let others = reader.other_nodes();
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
