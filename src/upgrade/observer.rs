//! Measures a window: what every node counted, and what test requests showed from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use rand::seq::IndexedRandom;
use reqwest::Method;
use serde_json::Value;
use tokio::time::sleep;
use windlass_roll::{Figures, Latencies, Tally, Window};
use windlass_server::api::{ClusterView, NodeView};

use super::counters::Counters;
use super::fleet::Fleet;
use super::questions::{self, PATIENCE, Question, Reply, counted, difference, timed};
use crate::client::Client;

/// In each round one test request of each kind goes to a node on trial, and one to another. So the load that a roll
/// adds does not grow with the cluster.
const ROUNDS: u32 = 40;
const MOST_DATABASES: usize = 8;
/// The level of release 0.3.0.
const LAST_TO_REFUSE_EMPTY_WRITES: u16 = 32;
/// For how many windows after its shards have moved a [forgetful](Observer::forgetful) observer expects an answer to stay.
const WINDOWS_AFTER_A_MOVE: u32 = 6;

/// A question, with what was seen of it before the roll.
struct Known {
    question: Question,
    answer: Option<Value>,
    latencies: Latencies,
    /// The runs that own its database's shards, and the windows for which they have.
    owners: Vec<u64>,
    unmoved: u32,
}

pub struct Observer {
    length: Duration,
    known: Vec<Known>,
    /// The windows after a move at which a changed answer becomes the expected one.
    memory: u32,
    /// The URLs from which any answer has come, be it an error.
    heard: BTreeSet<String>,
    /// The run of each node, and its totals, at the end of the last window.
    last: BTreeMap<String, (u64, Option<Counters>)>,
}

/// One node's replies in one round.
struct Visit<'a> {
    node: &'a NodeView,
    query: Reply,
    write: Option<Reply>,
    ping: Reply,
}

struct Round<'a> {
    question: usize,
    other: Option<Visit<'a>>,
    trial: Option<Visit<'a>>,
    differing: Option<String>,
}

impl Observer {
    pub fn new(length: Duration) -> Self {
        Self { length, known: Vec::new(), memory: u32::MAX, heard: BTreeSet::new(), last: BTreeMap::new() }
    }

    /// For a watch of hours or days, in which rows expire and people change them. A wrong owner shows as it takes over.
    pub fn forgetful(self) -> Self {
        Self { memory: WINDOWS_AFTER_A_MOVE, ..self }
    }

    pub fn has_heard(&self, node: &NodeView) -> bool {
        self.heard.contains(&node.url)
    }

    /// Chooses the test queries. Up to half are about databases that have shards on the `first` nodes to restart.
    pub async fn choose(&mut self, client: &Client, first: &[String]) {
        let databases = questions::databases(client).await;
        let (theirs, rest): (Vec<_>, Vec<_>) =
            databases.iter().partition(|(_, owners)| owners.iter().any(|owner| first.contains(owner)));
        let (early, late) = theirs.split_at(theirs.len().min(MOST_DATABASES / 2));
        let chosen = early.iter().chain(&rest).chain(late).take(MOST_DATABASES);
        let questions = join_all(chosen.map(|(database, _)| Question::about(client, database))).await;
        let unseen = |question| Known {
            question,
            answer: None,
            latencies: Latencies::default(),
            owners: Vec::new(),
            unmoved: 0,
        };
        self.known = questions.into_iter().flatten().map(unseen).collect();
    }

    pub fn has_questions(&self) -> bool {
        !self.known.is_empty()
    }

    /// Notes the runs that have just been started on purpose, so that only later ones count as crashes.
    pub async fn expect(&mut self, fleet: &Fleet, names: &[String]) {
        names.iter().for_each(|name| drop(self.last.remove(name)));
        self.meet(fleet).await;
    }

    async fn meet(&mut self, fleet: &Fleet) {
        let strangers: Vec<_> =
            fleet.view.nodes.iter().filter(|node| !self.last.contains_key(&node.name)).collect();
        self.last.extend(read_counters(fleet, strangers).await);
    }

    /// `is_on_trial` is asked of each member. If it is true of none, the window is remembered as the one before the roll.
    pub async fn watch(&mut self, fleet: &mut Fleet, is_on_trial: impl Fn(&NodeView) -> bool) -> Window {
        self.meet(fleet).await;
        let members = fleet.view.nodes.clone();
        let can_be_asked = |node: &&NodeView| node.state == "active" && fleet.client.may_tell(&node.url);
        let (trial, others): (Vec<_>, Vec<_>) =
            members.iter().filter(can_be_asked).partition(|node| is_on_trial(node));
        let rounds = (0..ROUNDS).map(|number| {
            let [trial, other] = [&trial, &others].map(|nodes| nodes.choose(&mut rand::rng()).copied());
            self.round(fleet, number, trial, other)
        });
        let (rounds, ()) = tokio::join!(join_all(rounds), sleep(self.length));
        // Whatever keeps every node from answering shows as failed test requests.
        _ = fleet.look().await;
        // Asked last, so that no answer of a new owner is taken for its predecessor's.
        let owned = self.follow_owners(fleet, &is_on_trial).await;
        let visits = rounds.iter().flat_map(|round| [&round.other, &round.trial]).flatten();
        let answered = visits.filter(|visit| visit.query.status.or(visit.ping.status).is_some());
        self.heard.extend(answered.map(|visit| visit.node.url.clone()));

        let mut window = Window::default();
        self.count(fleet, &mut window).await;
        for Round { question, other, trial, differing } in &rounds {
            window.differing.extend(differing.clone());
            // A table that was dropped meanwhile is refused by all.
            let is_gone = [other, trial].into_iter().flatten().all(|it| it.query.is_refusal());
            for visit in [other, trial].into_iter().flatten().filter(|_| !is_gone) {
                visit.add_to(window.nodes.entry(visit.node.name.clone()).or_default());
            }
            if let Some(other) = other.as_ref().filter(|_| owned.contains(question)) {
                window.owned[0].record(other.query.seconds);
                window.owned[1].add(&self.known[*question].latencies);
            }
        }
        for Figures { writes, queries, test_writes, test_queries, .. } in window.nodes.values_mut() {
            writes.remove(test_writes);
            queries.remove(test_queries);
        }
        // A node that was told to stop is not to blame for the requests that it then missed.
        window.nodes.retain(|name, _| fleet.member(name).is_some_and(|node| node.state == "active"));
        match trial.is_empty() {
            true => self.remember(&rounds),
            false => {
                window.changed = self.changes(&rounds, &owned);
                self.learn(&rounds, &owned);
            }
        }
        window
    }

    /// Adds what the nodes counted themselves, and which of them have gone or restarted.
    async fn count(&mut self, fleet: &Fleet, window: &mut Window) {
        let mut now = read_counters(fleet, fleet.view.nodes.iter().collect()).await;
        for (name, (incarnation, earlier)) in std::mem::take(&mut self.last) {
            let Some((present, counters)) = now.get_mut(&name) else {
                // One that has left was stopped by somebody.
                let is_evicted = fleet.view.absent.iter().any(|it| it.name == name && it.state == "evicted");
                window.crashed.extend(is_evicted.then_some(name));
                continue;
            };
            match counters.as_ref().zip(earlier.as_ref()).map(|(counters, earlier)| counters.since(earlier)) {
                Some(None) => window.crashed.push(name),
                figures => {
                    window.evicted.extend((*present != incarnation).then(|| name.clone()));
                    window.nodes.extend(figures.flatten().map(|figures| (name, figures)));
                    *counters = counters.take().or(earlier);
                }
            }
        }
        self.last = now;
    }

    async fn round<'a>(
        &self,
        fleet: &Fleet,
        number: u32,
        trial: Option<&'a NodeView>,
        other: Option<&'a NodeView>,
    ) -> Round<'a> {
        sleep(self.length * number / ROUNDS).await;
        let index = number as usize % self.known.len().max(1);
        let question = self.known.get(index).map(|known| &known.question);
        let visit = async |node: &'a NodeView| {
            let client = fleet.at(node);
            let query = match question {
                Some(question) => question.ask(&client).await,
                None => questions::list_databases(&client).await,
            };
            let written = question.filter(|_| node.level > LAST_TO_REFUSE_EMPTY_WRITES);
            let write = OptionFuture::from(written.map(|question| question.write_nothing(&client)));
            let (write, ping) = tokio::join!(write, timed(client.request(Method::GET, "/health")));
            Visit { node, query, write, ping }
        };
        let other = OptionFuture::from(other.map(visit)).await;
        let trial = OptionFuture::from(trial.map(visit)).await;
        let differing = async {
            let (question, other, trial) = (question?, other.as_ref()?, trial.as_ref()?);
            let usual = other.query.rows.as_ref()?;
            let [found, expected] = difference(trial.query.rows.as_ref()?, usual)?;
            // A write may have come between the two.
            let again = question.ask(&fleet.at(other.node)).await.rows?;
            let (Question { database, sql, .. }, [tried, other]) =
                (question, [trial, other].map(|it| &it.node.name));
            difference(usual, &again).is_none().then(|| {
                format!("{tried} answered {found} and {other} {expected}, in database {database}, to: {sql}")
            })
        };
        let differing = differing.await;
        Round { question: index, other, trial, differing }
    }

    /// Notes whose shards have moved. Returns the numbers of the questions about databases with a shard on trial.
    async fn follow_owners(&mut self, fleet: &Fleet, is_on_trial: impl Fn(&NodeView) -> bool) -> Vec<usize> {
        let databases: BTreeSet<_> = self.known.iter().map(|known| known.question.database.clone()).collect();
        let found =
            join_all(databases.iter().map(|database| questions::owners(&fleet.client, database))).await;
        let found: BTreeMap<_, _> = databases.iter().zip(found).collect();
        let mut owned = Vec::new();
        for (index, known) in self.known.iter_mut().enumerate() {
            let names = &found[&known.question.database];
            let owners: Vec<_> = fleet.view.nodes.iter().filter(|node| names.contains(&node.name)).collect();
            let runs: Vec<_> = owners.iter().map(|node| node.incarnation).collect();
            known.unmoved =
                if runs == known.owners && !runs.is_empty() { known.unmoved.saturating_add(1) } else { 0 };
            known.owners = runs;
            owned.extend(owners.into_iter().any(&is_on_trial).then_some(index));
        }
        owned
    }

    /// A watch that began with nodes on trial has no window from before, but the earlier release still owns shards.
    fn learn(&mut self, rounds: &[Round<'_>], owned: &[usize]) {
        for (index, known) in self.known.iter_mut().enumerate() {
            let is_first = known.answer.is_none() && !known.owners.is_empty() && !owned.contains(&index);
            if is_first || known.unmoved > self.memory {
                known.answer = settled(replies(rounds, index)).cloned().or(known.answer.take());
            }
        }
    }

    /// Keeps each question's latencies, and its answer if that stood still.
    fn remember(&mut self, rounds: &[Round<'_>]) {
        for (index, known) in self.known.iter_mut().enumerate() {
            let replies: Vec<_> = replies(rounds, index).collect();
            replies.iter().for_each(|reply| known.latencies.record(reply.seconds));
            known.answer = settled(replies).cloned();
        }
    }

    /// A wrong owner makes every node answer alike, so only the past can show it. People change old rows too, so it
    /// counts only if no rows were added, and if most of the tables that the nodes on trial own are affected.
    fn changes(&self, rounds: &[Round<'_>], owned: &[usize]) -> Vec<String> {
        let mut tables = BTreeMap::new();
        for &index in owned {
            let Known { question: Question { database, table, sql }, answer, .. } = &self.known[index];
            let Some((then, now)) = answer.as_ref().zip(settled(replies(rounds, index))) else { continue };
            let Some((count_then, count_now)) = counted(then).zip(counted(now)) else { continue };
            let change = difference(now, then).filter(|_| count_now <= count_then).map(|[now, then]| {
                format!("the answer was {then} before the roll and is now {now}, in database {database}, to: {sql}")
            });
            // The first question about a table counts all of its rows in the span.
            tables.entry((database, table)).or_insert(change);
        }
        let changed: Vec<_> = tables.values().flatten().cloned().collect();
        if changed.len() * 2 > tables.len() { changed } else { Vec::new() }
    }
}

impl Visit<'_> {
    fn add_to(&self, figures: &mut Figures) {
        let add = |tally: &mut Tally, reply: &Reply| {
            tally.requests += 1;
            tally.failed += u64::from(reply.status.is_none_or(|status| status >= 500));
            tally.refused += u64::from(reply.is_refusal());
            tally.latencies.record(reply.seconds);
        };
        add(&mut figures.test_queries, &self.query);
        self.write.iter().for_each(|write| add(&mut figures.test_writes, write));
        figures.pings.record(self.ping.seconds);
    }
}

fn replies<'a>(rounds: &'a [Round<'_>], question: usize) -> impl Iterator<Item = &'a Reply> {
    let asked = rounds.iter().filter(move |round| round.question == question);
    asked.flat_map(|round| [&round.other, &round.trial]).flatten().map(|visit| &visit.query)
}

/// The answer, if all that were given agree.
fn settled<'a>(replies: impl IntoIterator<Item = &'a Reply>) -> Option<&'a Value> {
    let mut answers = replies.into_iter().filter_map(|reply| reply.rows.as_ref());
    answers.next().filter(|first| answers.all(|answer| difference(first, answer).is_none()))
}

async fn read_counters(fleet: &Fleet, nodes: Vec<&NodeView>) -> BTreeMap<String, (u64, Option<Counters>)> {
    let read = async |node: &NodeView| {
        let client = fleet.at(node);
        let response = client.send(client.request(Method::GET, "/metrics").timeout(PATIENCE)).await.ok()?;
        Some(Counters::parse(&response.text().await.ok()?))
    };
    let counters = join_all(nodes.iter().map(|node| read(node))).await;
    nodes
        .iter()
        .zip(counters)
        .map(|(node, counters)| (node.name.clone(), (node.incarnation, counters)))
        .collect()
}

/// The names of the members of which `test` is true.
pub fn names(view: &ClusterView, test: impl Fn(&NodeView) -> bool) -> Vec<String> {
    view.nodes.iter().filter(|node| test(node)).map(|node| node.name.clone()).collect()
}
