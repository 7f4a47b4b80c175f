//! What clients have asked of this node: totals for Prometheus, and the last minutes for the console.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use http::StatusCode;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use serde::Serialize;
use windlass_base::Env;
use windlass_base::metrics::{Counter, Histogram};
use windlass_catalog::Gate;

const KEPT_SECONDS: usize = 300;
/// Latencies are kept to within 19%: four buckets for each doubling of microseconds.
const BUCKETS_PER_DOUBLING: f64 = 4.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Write,
    Query,
}

/// One second of one node. Histograms, unlike percentiles, can be added up across nodes.
#[derive(Clone, Default, Serialize)]
pub struct Second {
    /// Since 1970.
    second: i64,
    points: u64,
    /// Answers of 500 and above.
    failures: u32,
    /// Writes that got an error, and the lines that those listed.
    refused_writes: u32,
    refused_lines: u64,
    /// Acknowledged writes, and queries, by latency bucket: bucket N took at most 2^(N/4) microseconds.
    writes: BTreeMap<u8, u32>,
    queries: BTreeMap<u8, u32>,
}

pub struct Traffic {
    env: Env,
    requests: Family<[(&'static str, Label); 2], Counter>,
    pub refused_tokens: Counter,
    gated_queries: Counter,
    write_seconds: Histogram,
    query_seconds: Histogram,
    /// The receiver's totals, and how much of each is already counted in `recent`.
    points: (Counter, AtomicU64),
    refused_lines: (Counter, AtomicU64),
    /// When this process began, in milliseconds since 1970.
    pub started: i64,
    recent: Mutex<VecDeque<Second>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Label {
    Kind(&'static str),
    Status(u16),
}

impl prometheus_client::encoding::EncodeLabelValue for Label {
    fn encode(&self, encoder: &mut prometheus_client::encoding::LabelValueEncoder) -> std::fmt::Result {
        match self {
            Self::Kind(kind) => kind.encode(encoder),
            Self::Status(status) => status.encode(encoder),
        }
    }
}

impl Traffic {
    pub fn new(env: &Env) -> Self {
        let metrics = env.metrics();
        Self {
            env: env.clone(),
            requests: metrics.metric(
                "http_requests",
                "Writes and queries answered, by status",
                Family::default,
            ),
            refused_tokens: metrics
                .counter("refused_tokens", "Requests of any kind that came with no valid token"),
            gated_queries: metrics
                .counter("gated_queries", "Queries that got 503 since they need a higher feature level"),
            write_seconds: metrics.seconds("http_write_seconds", "Time from a write's headers to its answer"),
            query_seconds: metrics
                .seconds("http_query_seconds", "Time from a query's headers to its first rows"),
            points: (metrics.counter("points_written", "Field values acknowledged to clients"), 0.into()),
            refused_lines: (
                metrics.counter("write_refused_lines", "Lines refused as malformed or mistyped"),
                0.into(),
            ),
            started: env.wall_nanos() / 1_000_000,
            recent: Mutex::default(),
        }
    }

    /// Takes the error of a query, before that is [`Self::answered`].
    pub fn note_failure(&self, status: StatusCode, message: &str) {
        if status == StatusCode::SERVICE_UNAVAILABLE && Gate::is_told_by(message) {
            self.gated_queries.inc();
        }
    }

    pub fn answered(&self, kind: Kind, status: StatusCode, took: Duration) {
        let (name, histogram) = match kind {
            Kind::Write => ("write", &self.write_seconds),
            Kind::Query => ("query", &self.query_seconds),
        };
        self.requests
            .get_or_create(&[("kind", Label::Kind(name)), ("status", Label::Status(status.as_u16()))])
            .inc();
        histogram.observe(took.as_secs_f64());

        let bucket = ((took.as_micros() as f64).log2() * BUCKETS_PER_DOUBLING).ceil() as u8;
        let (now, mut recent) = (self.now(), self.recent.lock());
        if recent.back().is_none_or(|last| last.second < now || last.second > now + 1) {
            if recent.len() == KEPT_SECONDS {
                recent.pop_front();
            }
            recent.push_back(Second { second: now, ..Second::default() });
        }
        let second = recent.back_mut().expect("one was just added");
        let news = |(total, counted): &(Counter, AtomicU64)| {
            let total = total.get();
            total - counted.swap(total, Relaxed)
        };
        second.points += news(&self.points);
        second.refused_lines += news(&self.refused_lines);
        second.failures += u32::from(status.is_server_error());
        *match kind {
            Kind::Write if status.is_success() => second.writes.entry(bucket).or_default(),
            Kind::Write => &mut second.refused_writes,
            Kind::Query => second.queries.entry(bucket).or_default(),
        } += 1;
    }

    pub fn now(&self) -> i64 {
        self.env.wall_nanos() / 1_000_000_000
    }

    /// How many queries were answered in this second and the one before.
    pub fn latest_queries(&self) -> u32 {
        let (since, recent) = (self.now() - 1, self.recent.lock());
        recent.iter().rev().take_while(|it| it.second >= since).flat_map(|it| it.queries.values()).sum()
    }

    /// The seconds in `range` that had any request.
    pub fn seconds(&self, range: std::ops::Range<i64>) -> Vec<Second> {
        self.recent.lock().iter().filter(|kept| range.contains(&kept.second)).cloned().collect()
    }
}

#[tokio::test]
async fn only_a_refusal_for_the_level_is_kept_out_of_a_roll_s_failures() {
    use windlass_base::Level;
    let traffic = Traffic::new(&Env::system());
    let gate = Gate {
        feature: "a view".into(),
        required: Level(96),
        committed: Level(94),
        blockers: Vec::new(),
        held: false,
    };
    let refusal = format!("Error during planning: {gate}");
    traffic.note_failure(StatusCode::BAD_REQUEST, &refusal);
    traffic.note_failure(StatusCode::SERVICE_UNAVAILABLE, "the catalog is unavailable");
    assert_eq!(traffic.gated_queries.get(), 0);
    traffic.note_failure(StatusCode::SERVICE_UNAVAILABLE, &refusal);
    assert_eq!(traffic.gated_queries.get(), 1);
}
