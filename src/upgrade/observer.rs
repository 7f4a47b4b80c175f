//! Measures a window: what every node counted, and what test requests showed from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use rand::seq::IndexedRandom;
use reqwest::Method;
use serde_json::Value;
use tokio::time::sleep;
use windlass_roll::{Baseline, Figures, Latencies, Question, Tally, Window};
use windlass_server::api::{ClusterView, NodeView};

use super::comparisons::Comparisons;
use super::corrections::Corrections;
use super::counters::Counters;
use super::fleet::Fleet;
use super::overwrites::{Overwrites, Owners};
use super::questions::{self, PATIENCE, Reply, counted, difference, timed};
use super::views::Views;
use crate::client::Client;

/// In each round one test request of each kind goes to a node on trial, and one to another. So the load that a roll
/// adds does not grow with the cluster.
const ROUNDS: u32 = 40;
const MOST_DATABASES: usize = 8;
/// The questions are stored with the figures, in a note of at most 64 KiB.
const MOST_QUESTION_BYTES: usize = 24 << 10;
/// For how many windows after its shards have moved a [forgetful](Observer::forgetful) observer expects an answer to stay.
const WINDOWS_AFTER_A_MOVE: u32 = 6;

/// A question, with what was seen of it before the roll.
#[derive(Default)]
struct Known {
    question: Question,
    /// It is asked no more from then on, since other judges would take its refusals for clients'.
    is_outdated: AtomicBool,
    /// As of its first asking.
    last_erasure: Option<String>,
    answer: Option<Value>,
    latencies: Latencies,
    /// The run that owns each of its database's shards, and the windows for which they have.
    owners: Vec<u64>,
    unmoved: u32,
    /// None of those runs is on trial.
    has_trusted_owners: bool,
    /// Who owned the shards in the last window.
    tenure: Owners,
    overwrites: Overwrites,
    corrections: Corrections,
    comparisons: Comparisons,
}

impl Known {
    fn has_changed<'a>(&self, replies: impl Iterator<Item = &'a Reply>) -> bool {
        let mut answers = replies.filter_map(|reply| reply.rows.as_ref());
        self.answer.as_ref().is_some_and(|then| answers.any(|now| difference(now, then).is_some()))
    }
}

pub struct Observer {
    length: Duration,
    known: Vec<Known>,
    /// Questions that were given up because the schema has changed.
    outdated: Vec<Question>,
    /// The windows after a move at which a changed answer becomes the expected one.
    memory: u32,
    /// The URLs from which any answer has come, be it an error.
    heard: BTreeSet<String>,
    /// The run of each node, and its totals, at the end of the last window.
    last: BTreeMap<String, (u64, Option<Counters>)>,
    pub views: Views,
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
        Self {
            length,
            known: Vec::new(),
            outdated: Vec::new(),
            memory: u32::MAX,
            heard: BTreeSet::new(),
            last: BTreeMap::new(),
            views: Views::default(),
        }
    }

    /// For a watch of hours or days, in which rows expire and people change them. A wrong owner shows as it takes over.
    pub fn forgetful(self) -> Self {
        Self { memory: WINDOWS_AFTER_A_MOVE, ..self }
    }

    pub fn has_heard(&self, node: &NodeView) -> bool {
        self.heard.contains(&node.url)
    }

    /// Makes sure of test queries: those that `before` was measured with or, if none of them is left, new ones.
    pub async fn prepare(&mut self, client: &Client, first: &[String], before: &mut Baseline) {
        before.questions.retain(|question| !self.outdated.contains(question));
        self.outdated.clear();
        if before.questions.is_empty() {
            let chosen = choose(client, first).await;
            if !chosen.is_empty() {
                before.ask(chosen);
            }
        }
        if self.known.is_empty() {
            let know = async |question: &Question| Known {
                last_erasure: questions::last_erasure(client, question).await,
                question: question.clone(),
                ..Known::default()
            };
            self.known = join_all(before.questions.iter().map(know)).await;
        }
    }

    /// Whether the rows of every question change so fast that nodes have neither agreed nor been shown to differ.
    pub fn is_outpaced(&self) -> bool {
        !self.known.is_empty() && self.known.iter().all(|known| known.comparisons.are_undecided())
    }

    pub fn has_given_up_questions(&self) -> bool {
        !self.outdated.is_empty()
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
        let first_owners = self.owners(&fleet.client).await;
        let first_runs = Vec::from_iter(first_owners.iter().map(|names| runs_of(fleet, names)));
        let beginnings =
            join_all(self.known.iter().map(|it| Corrections::from_now(&fleet.client, &it.question))).await;
        let rounds = (0..ROUNDS).map(|number| {
            let [trial, other] = [&trial, &others].map(|nodes| nodes.choose(&mut rand::rng()).copied());
            self.round(fleet, number, trial, other)
        });
        let (rounds, ()) = tokio::join!(join_all(rounds), sleep(self.length));
        // Whatever keeps every node from answering shows as failed test requests.
        _ = fleet.look().await;
        // Asked last, so that no answer of a new owner is taken for its predecessor's.
        let mut owned = self.follow_owners(fleet, &first_runs, &is_on_trial).await;
        self.look_for_overwrites(&rounds);
        self.look_for_corrections(&fleet.client, &rounds, beginnings).await;
        let visits = rounds.iter().flat_map(|round| [&round.other, &round.trial]).flatten();
        let answered = visits.filter(|visit| visit.query.status.or(visit.ping.status).is_some());
        self.heard.extend(answered.map(|visit| visit.node.url.clone()));

        let outdated = self.find_outdated(&fleet.client, &rounds).await;
        owned.retain(|index| !outdated.contains(index));
        let (mut window, mut sent) = (Window::default(), BTreeMap::<_, Figures>::new());
        self.count(fleet, &mut window).await;
        for Round { question, other, trial, differing } in &rounds {
            window.differing.extend(differing.clone());
            for visit in [other, trial].into_iter().flatten() {
                visit.add_to(sent.entry(&visit.node.name).or_default());
                if !outdated.contains(question) {
                    visit.add_to(window.nodes.entry(visit.node.name.clone()).or_default());
                }
            }
            if let Some(other) = other.as_ref().filter(|_| owned.contains(question)) {
                window.owned[0].record(other.query.seconds);
                window.owned[1].add(&self.known[*question].latencies);
            }
        }
        for (name, Figures { test_writes, test_queries, .. }) in &sent {
            if let Some(Figures { writes, queries, .. }) = window.nodes.get_mut(*name) {
                writes.remove(test_writes);
                queries.remove(test_queries);
            }
        }
        // A node that was told to stop is not to blame for the requests that it then missed.
        window.nodes.retain(|name, _| fleet.member(name).is_some_and(|node| node.state == "active"));
        match trial.is_empty() {
            true => self.remember(&rounds),
            false => {
                window.changed = self.changes(&fleet.client, &rounds, &owned).await;
                self.learn(&rounds, &owned);
            }
        }
        let asked = |nodes: &[&'_ NodeView]| {
            let heard = nodes.iter().filter(|node| self.heard.contains(&node.url));
            Vec::from_iter(heard.map(|node| (node.name.clone(), fleet.at(node))))
        };
        let (trial, others) = (asked(&trial), asked(&others));
        if let Some(trial) = trial.first().filter(|_| !others.is_empty()) {
            window.differing.extend(self.views.compare(trial, &others).await);
        }
        self.outdated.extend(outdated.into_iter().rev().map(|index| self.known.remove(index).question));
        window
    }

    /// The numbers of the questions that were refused, or answered otherwise, for a good reason. Any other may be the release's fault.
    async fn find_outdated(&self, client: &Client, rounds: &[Round<'_>]) -> Vec<usize> {
        let checks = self.known.iter().enumerate().map(async |(index, known)| {
            let is_refused = replies(rounds, index).any(Reply::is_refusal);
            let has_changed = known.has_changed(replies(rounds, index));
            let was_erased =
                async || questions::last_erasure(client, &known.question).await > known.last_erasure;
            (known.is_outdated.load(Relaxed) || (is_refused || has_changed) && was_erased().await)
                .then_some(index)
        });
        join_all(checks).await.into_iter().flatten().collect()
    }

    /// Adds what the nodes counted themselves, and which of them have gone or restarted.
    async fn count(&mut self, fleet: &Fleet, window: &mut Window) {
        let mut now = read_counters(fleet, fleet.view.nodes.iter().collect()).await;
        let awaits_level = fleet.view.upgrade.newest_level > fleet.view.committed_level;
        for (name, (incarnation, earlier)) in std::mem::take(&mut self.last) {
            let Some((present, counters)) = now.get_mut(&name) else {
                // One that has left was stopped by somebody.
                let is_evicted = fleet.view.absent.iter().any(|it| it.name == name && it.state == "evicted");
                window.crashed.extend(is_evicted.then_some(name));
                continue;
            };
            match counters
                .as_ref()
                .zip(earlier.as_ref())
                .map(|(counters, earlier)| counters.since(earlier, awaits_level))
            {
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
        let known = self.known.get(index).filter(|known| !known.is_outdated.load(Relaxed));
        let question = known.map(|known| &known.question);
        let visit = async |node: &'a NodeView| {
            let client = fleet.at(node);
            let query = match question {
                Some(question) => questions::put(&client, question).await,
                None => questions::list_databases(&client).await,
            };
            let write = OptionFuture::from(
                question.map(|question| questions::write_nothing(&client, &question.database)),
            );
            let (write, ping) = tokio::join!(write, timed(client.request(Method::GET, "/health")));
            Visit { node, query, write, ping }
        };
        let other = OptionFuture::from(other.map(visit)).await;
        let trial = OptionFuture::from(trial.map(visit)).await;
        if let Some(known) = known
            && other.iter().chain(&trial).any(|visit| visit.query.is_refusal())
            && questions::is_outdated(&fleet.client, &known.question).await
        {
            known.is_outdated.store(true, Relaxed);
        }
        let differing = async {
            let (question, other, trial) = (question?, other.as_ref()?, trial.as_ref()?);
            let (usual, tried) = (other.query.rows.as_ref()?, trial.query.rows.as_ref()?);
            let ask = async |visit: &Visit<'_>| questions::put(&fleet.at(visit.node), question).await.rows;
            let comparisons = &self.known[index].comparisons;
            let [found, expected] = if self.known[index].overwrites.are_seen() {
                comparisons.make(&trial.node.name, [tried, usual], || ask(trial), || ask(other)).await?
            } else {
                let differing = difference(tried, usual)?;
                // A write may have come between the two.
                ask(other).await.filter(|again| difference(usual, again).is_none()).and(Some(differing))?
            };
            let (Question { database, sql, .. }, [tried, other]) =
                (question, [trial, other].map(|it| &it.node.name));
            Some(format!(
                "{tried} answered {found} and {other} {expected}, in database {database}, to: {sql}"
            ))
        };
        let differing = differing.await;
        Round { question: index, other, trial, differing }
    }

    /// For each question, the owner of each of its database's shards.
    async fn owners(&self, client: &Client) -> Vec<Vec<String>> {
        let databases = BTreeSet::from_iter(self.known.iter().map(|known| &known.question.database));
        let found = join_all(databases.iter().map(|database| questions::owners(client, database))).await;
        let found = BTreeMap::from_iter(databases.into_iter().zip(found));
        self.known.iter().map(|known| found[&known.question.database].clone()).collect()
    }

    /// Notes whose shards have moved. Returns the numbers of the questions about databases with a shard on trial.
    /// `first_runs` owned them as the window began.
    async fn follow_owners(
        &mut self,
        fleet: &Fleet,
        first_runs: &[Vec<u64>],
        is_on_trial: impl Fn(&NodeView) -> bool,
    ) -> Vec<usize> {
        let found = self.owners(&fleet.client).await;
        let (mut owned, has_begun) = (Vec::new(), fleet.view.nodes.iter().any(&is_on_trial));
        for (index, known) in self.known.iter_mut().enumerate() {
            let (names, runs) = (&found[index], runs_of(fleet, &found[index]));
            known.unmoved =
                if runs == known.owners && !runs.is_empty() { known.unmoved.saturating_add(1) } else { 0 };
            let is_owned = names.iter().filter_map(|name| fleet.member(name)).any(&is_on_trial);
            let are_trusted = !is_owned && !runs.is_empty() && runs.len() == names.len();
            known.tenure = match known.unmoved {
                _ if !has_begun || known.has_trusted_owners && are_trusted => Owners::Trusted,
                0 if runs == first_runs[index] && !runs.is_empty() => Owners::New,
                0 => Owners::Unknown,
                _ => Owners::Unmoved,
            };
            (known.owners, known.has_trusted_owners) = (runs, are_trusted);
            owned.extend(is_owned.then_some(index));
        }
        owned
    }

    /// Goes by the nodes that are not on trial, while there are any.
    fn look_for_overwrites(&mut self, rounds: &[Round<'_>]) {
        for (index, known) in self.known.iter_mut().enumerate() {
            let asked = rounds.iter().filter(|round| round.question == index);
            let answers =
                asked.filter_map(|round| round.other.as_ref().or(round.trial.as_ref())?.query.rows.as_ref());
            known.overwrites.look(known.tenure, known.answer.as_ref(), answers);
        }
    }

    /// The feed is read only where an answer has changed, and only from the beginning of the last window in which it had not.
    async fn look_for_corrections(
        &mut self,
        client: &Client,
        rounds: &[Round<'_>],
        beginnings: Vec<Option<Corrections>>,
    ) {
        let looks =
            self.known.iter_mut().zip(beginnings).enumerate().map(async |(index, (known, beginning))| {
                if known.has_changed(replies(rounds, index)) {
                    if known.corrections.find(client, &known.question).await {
                        known.overwrites.note();
                    }
                } else if let Some(beginning) = beginning
                    && replies(rounds, index).any(|reply| reply.rows.is_some())
                {
                    known.corrections = beginning;
                }
            });
        join_all(looks).await;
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
    /// counts only if no rows were added, overwritten or expired, and if most of the tables that the nodes on trial own are affected.
    async fn changes(&self, client: &Client, rounds: &[Round<'_>], owned: &[usize]) -> Vec<String> {
        let mut tables = BTreeMap::new();
        for &index in owned {
            let Known { question, answer, overwrites, .. } = &self.known[index];
            let Question { database, table, sql, .. } = question;
            let Some((then, now)) = answer.as_ref().zip(settled(replies(rounds, index))) else { continue };
            let Some((count_then, count_now)) = counted(then).zip(counted(now)) else { continue };
            if overwrites.are_seen() && count_now >= count_then {
                continue;
            }
            let change = difference(now, then).filter(|_| count_now <= count_then).map(|[now, then]| {
                format!("the answer was {then} before the roll and is now {now}, in database {database}, to: {sql}")
            });
            if change.is_some() && questions::has_expired(client, question).await {
                continue;
            }
            // The first question about a table counts all of its rows in the span.
            tables.entry((database, table)).or_insert(change);
        }
        let changed: Vec<_> = tables.values().flatten().cloned().collect();
        if changed.len() * 2 > tables.len() { changed } else { Vec::new() }
    }
}

fn runs_of(fleet: &Fleet, names: &[String]) -> Vec<u64> {
    let mut runs = Vec::from_iter(names.iter().filter_map(|name| Some(fleet.member(name)?.incarnation)));
    runs.sort_unstable();
    runs
}

/// Up to half of the questions are about databases that have shards on the `first` nodes to restart.
async fn choose(client: &Client, first: &[String]) -> Vec<Question> {
    let databases = questions::databases(client).await;
    let (theirs, rest): (Vec<_>, Vec<_>) =
        databases.iter().partition(|(_, owners)| owners.iter().any(|owner| first.contains(owner)));
    let (early, late) = theirs.split_at(theirs.len().min(MOST_DATABASES / 2));
    let in_turn = early.iter().chain(&rest).chain(late).map(|(database, _)| database.clone()).collect();
    let questions = questions::about_first(client, in_turn, MOST_DATABASES).await;
    let mut bytes = 0;
    let fits = |question: &Question| {
        bytes += serde_json::to_vec(question).map_or(0, |json| json.len());
        bytes <= MOST_QUESTION_BYTES
    };
    questions.into_iter().take_while(fits).collect()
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
        let metrics = response.text().await.ok()?;
        Some(Counters::parse(&metrics, fleet.start_of(node).await.ok().flatten()))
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
