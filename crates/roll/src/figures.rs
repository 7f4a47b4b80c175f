//! What is measured. Every figure can be added up across nodes, so a fleet's take no more room than one node's.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Latencies are kept to within 19%.
const BUCKETS_PER_DOUBLING: u8 = 4;
/// A quantile is given only if this many requests lie above it.
const LEAST_ABOVE: f64 = 3.0;

/// Requests by latency: those of bucket N took at most 2^(N/4) microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies(BTreeMap<u8, f64>);

impl Latencies {
    fn bucket(seconds: f64) -> u8 {
        ((seconds * 1e6).log2() * f64::from(BUCKETS_PER_DOUBLING)).ceil() as u8
    }

    pub fn record(&mut self, seconds: f64) {
        *self.0.entry(Self::bucket(seconds)).or_default() += 1.0;
    }

    /// Adds requests of which it is only known that they took between half of `seconds` and all of it.
    pub fn record_doubling(&mut self, seconds: f64, requests: f64) {
        for below in (0..BUCKETS_PER_DOUBLING).filter(|_| requests > 0.0) {
            *self.0.entry(Self::bucket(seconds).saturating_sub(below)).or_default() +=
                requests / f64::from(BUCKETS_PER_DOUBLING);
        }
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(&bucket, count)| *self.0.entry(bucket).or_default() += count);
    }

    /// Takes out requests that were timed from further away, each from the nearest bucket that has one.
    fn remove(&mut self, other: &Self) {
        for (&timed, &count) in &other.0 {
            let mut nearest: Vec<_> = self.0.iter_mut().collect();
            nearest.sort_by_key(|(bucket, _)| {
                (**bucket >= timed.saturating_add(BUCKETS_PER_DOUBLING), bucket.abs_diff(timed))
            });
            nearest.into_iter().fold(count, |left, (_, held)| {
                let taken = left.min(*held);
                *held -= taken;
                left - taken
            });
        }
    }

    /// In seconds, or `None` if there are too few requests to tell.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let mut above = self.0.values().sum::<f64>() * (1.0 - share);
        if above < LEAST_ABOVE {
            return None;
        }
        let (&bucket, _) = self.0.iter().rev().find(|(_, count)| {
            above -= **count;
            above < 0.0
        })?;
        Some((f64::from(bucket) / f64::from(BUCKETS_PER_DOUBLING)).exp2() / 1e6)
    }
}

/// The requests of one kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tally {
    pub requests: u64,
    /// Those with no answer, or one of 500 or above.
    pub failed: u64,
    /// Those with an answer from 400 to 499.
    pub refused: u64,
    pub latencies: Latencies,
}

impl Tally {
    /// Takes test requests out of what a node counted. It may never have seen those that failed.
    pub fn remove(&mut self, tests: &Self) {
        self.failed = self.failed.saturating_sub(tests.failed);
        self.refused = self.refused.saturating_sub(tests.refused);
        self.requests = self.requests.saturating_sub(tests.requests).max(self.failed + self.refused);
        self.latencies.remove(&tests.latencies);
    }

    fn add(&mut self, other: &Self) {
        self.requests += other.requests;
        self.failed += other.failed;
        self.refused += other.refused;
        self.latencies.add(&other.latencies);
    }
}

/// What some nodes did in some time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Figures {
    /// Clients' requests, as the nodes count them.
    pub writes: Tally,
    pub queries: Tally,
    /// The judge's own requests, as it saw them. They mean something only beside the [`Baseline::questions`].
    pub test_writes: Tally,
    pub test_queries: Tally,
    /// Requests for `/health`, which show how slow the machines and the network are.
    pub pings: Latencies,
    pub cpu_seconds: f64,
    /// The time measured, summed over the nodes.
    pub seconds: f64,
}

impl Figures {
    pub fn add(&mut self, other: &Self) {
        self.writes.add(&other.writes);
        self.queries.add(&other.queries);
        self.test_writes.add(&other.test_writes);
        self.test_queries.add(&other.test_queries);
        self.pings.add(&other.pings);
        self.cpu_seconds += other.cpu_seconds;
        self.seconds += other.seconds;
    }

    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.add(part));
        sum
    }

    /// The cores that the average node kept busy.
    pub(crate) fn cores(&self) -> Option<f64> {
        (self.seconds > 0.0).then(|| self.cpu_seconds / self.seconds)
    }

    /// Requests a second at the average node.
    pub(crate) fn rate(&self) -> Option<f64> {
        (self.seconds > 0.0).then(|| (self.writes.requests + self.queries.requests) as f64 / self.seconds)
    }
}

/// Figures from the earlier release.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Baseline {
    /// Of every node, before the first restart.
    pub fleet: Figures,
    /// Of the nodes that are now on trial, each just before its restart.
    pub own: Figures,
    /// The part of `fleet` that is not on trial. Releases before 0.8.1 store none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rest: Option<Figures>,
    /// The test queries that the figures are of. Whoever judges by them must ask the same.
    pub questions: Vec<Question>,
    /// The parts of `fleet`. Those of a large cluster would not fit in the catalog.
    #[serde(skip)]
    pub nodes: BTreeMap<String, Figures>,
}

impl Baseline {
    /// Takes the figures of the nodes in `window` that are not on trial.
    pub fn measure(&mut self, window: &Window, on_trial: &[String]) {
        self.measure_nodes(window, on_trial);
        self.fleet = Figures::sum(self.nodes.values());
    }

    /// Measures the nodes anew that have yet to restart, if this baseline was stored without them. The release may be harming
    /// them by now, so that takes a window which is clean by their stored sum.
    pub(crate) fn recover_nodes(&mut self, window: &Window, on_trial: &[String], is_clean: bool) {
        if self.nodes.is_empty() && (is_clean || self.rest.is_none()) {
            self.measure_nodes(window, on_trial);
        }
    }

    fn measure_nodes(&mut self, window: &Window, on_trial: &[String]) {
        self.nodes = window.nodes.clone();
        self.nodes.retain(|name, _| !on_trial.contains(name));
    }

    pub(crate) fn sum_up_rest(&mut self, on_trial: &[String]) {
        if !self.nodes.is_empty() {
            let rest = self.nodes.iter().filter(|(name, _)| !on_trial.contains(name));
            self.rest = Some(Figures::sum(rest.map(|(_, figures)| figures)));
        }
    }

    /// Turns to other test queries, of which the earlier ones are no measure.
    pub fn ask(&mut self, questions: Vec<Question>) {
        self.questions = questions;
        for figures in self.nodes.values_mut().chain([&mut self.fleet, &mut self.own]).chain(&mut self.rest) {
            figures.test_queries = Tally::default();
        }
    }
}

/// The baseline of the node that judges an upgrade by a script. It is stored as a [`Roll`](crate::Roll) is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct KeptBaseline {
    /// The committed level when it was measured.
    pub level: u16,
    pub before: Baseline,
    /// The judge's incarnation, once it has had figures of the new release to set against these.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub compared_by: Option<u64>,
}

/// A test query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Question {
    pub database: String,
    pub table: String,
    /// The columns that it names.
    pub columns: Vec<String>,
    /// The time of the oldest row that it can find, in seconds since 1970.
    pub from: i64,
    pub sql: String,
}

/// A few seconds of the whole cluster.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Window {
    pub nodes: BTreeMap<String, Figures>,
    /// Test queries that other nodes were asked about shards of the nodes on trial: now, and the same ones before the roll.
    pub owned: [Latencies; 2],
    /// A sentence for each answer of a node on trial that differed from two equal ones, before and after, of another node.
    pub differing: Vec<String>,
    /// A sentence for each answer about rows from before the roll that has changed since a node on trial took them over.
    pub changed: Vec<String>,
    /// Nodes whose process has ended, whether or not it was started again.
    pub crashed: Vec<String>,
    /// Nodes that ran on, but had to join again.
    pub evicted: Vec<String>,
}
