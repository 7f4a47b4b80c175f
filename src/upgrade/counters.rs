//! What a node's `/metrics` says of its clients and its CPU. Every release names these alike.

use std::collections::BTreeMap;

use tokio::time::Instant;
use windlass_roll::{Figures, Tally};

const SERIES: [&str; 5] = [
    "windlass_http_requests_total{",
    "windlass_http_write_seconds_bucket{",
    "windlass_http_query_seconds_bucket{",
    CPU,
    GATED,
];
/// Those queries wait for the upgrade to end, and say nothing of the release. Before 0.8.1 they are not counted.
const GATED: &str = "windlass_gated_queries_total";
const UNAVAILABLE: &str = r#"windlass_http_requests_total{kind="query",status="503"}"#;
const PROMPT: &str = r#"windlass_http_query_seconds_bucket{le="0.512"}"#;
const CPU: &str = "windlass_cpu_seconds_total";
/// What stands for the bucket that has no bound.
const LONGEST_SECONDS: f64 = 32.768;

/// Totals since a process began.
pub struct Counters {
    totals: BTreeMap<String, f64>,
    at: Instant,
    /// When it began, if it says.
    started: Option<i64>,
}

impl Counters {
    pub fn parse(metrics: &str, started: Option<i64>) -> Self {
        let wanted = metrics.lines().filter(|line| SERIES.iter().any(|series| line.starts_with(series)));
        let totals = wanted.filter_map(|line| {
            let (series, total) = line.rsplit_once(' ')?;
            Some((series.into(), total.parse().ok().filter(|it: &f64| it.is_finite())?))
        });
        Self { totals: totals.collect(), at: Instant::now(), started }
    }

    /// What happened after `earlier`, or `None` if that was another process. `awaits_level` if the cluster's has yet to rise.
    pub fn since(&self, earlier: &Self, awaits_level: bool) -> Option<Figures> {
        let total = |of: &Self, series: &str| of.totals.get(series).copied().unwrap_or(0.0);
        let is_another = self.started.zip(earlier.started).is_some_and(|(now, then)| now != then);
        if is_another || earlier.totals.iter().any(|(series, then)| total(self, series) < *then) {
            return None;
        }
        let growth = |prefix: String| {
            self.totals.iter().filter_map(move |(series, now)| {
                Some((
                    series.strip_prefix(&prefix)?.trim_end_matches(['"', '}']),
                    now - total(earlier, series),
                ))
            })
        };
        let tally = |kind: &str| {
            let mut tally = Tally::default();
            for (status, count) in growth(format!("windlass_http_requests_total{{kind=\"{kind}\",status=\""))
            {
                tally.requests += count as u64;
                tally.failed += if status.starts_with('5') { count as u64 } else { 0 };
                tally.refused += if status.starts_with('4') { count as u64 } else { 0 };
            }
            let mut buckets: Vec<_> = growth(format!("windlass_http_{kind}_seconds_bucket{{le=\""))
                .filter_map(|(bound, count)| Some((bound.parse::<f64>().ok()?.min(LONGEST_SECONDS), count)))
                .collect();
            buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
            buckets.into_iter().fold(0.0, |below, (bound, up_to)| {
                tally.latencies.record_doubling(bound, up_to - below);
                up_to
            });
            tally
        };
        let mut queries = tally("query");
        let count = |series| (total(self, series) - total(earlier, series)) as u64;
        let gated = match self.totals.contains_key(GATED) || !awaits_level {
            true => count(GATED),
            // A query that another node fails is tried again for seconds, where one that is gated ends at once.
            false => count(UNAVAILABLE).saturating_sub(queries.requests.saturating_sub(count(PROMPT))),
        };
        queries.failed = queries.failed.saturating_sub(gated);
        Some(Figures {
            writes: tally("write"),
            queries,
            cpu_seconds: total(self, CPU) - total(earlier, CPU),
            seconds: (self.at - earlier.at).as_secs_f64(),
            ..Figures::default()
        })
    }
}

#[test]
fn figures_are_the_growth_of_one_process() {
    let of_process = |scale: u32, started| {
        let lines = [
            ("http_requests_total{kind=\"query\",status=\"200\"}", 17),
            ("http_requests_total{kind=\"query\",status=\"400\"}", 1),
            ("http_requests_total{kind=\"query\",status=\"503\"}", 2),
            ("http_query_seconds_bucket{le=\"0.008\"}", 4),
            ("http_query_seconds_bucket{le=\"0.016\"}", 19),
            ("http_query_seconds_bucket{le=\"0.512\"}", 19),
            ("http_query_seconds_bucket{le=\"+Inf\"}", 20),
            ("cpu_seconds_total", 3),
        ];
        Counters::parse(
            &lines.map(|(series, total)| format!("windlass_{series} {}\n", total * scale)).concat(),
            Some(started),
        )
    };
    let counters = |scale| of_process(scale, 7);
    assert!(of_process(2, 8).since(&counters(1), false).is_none());
    let Figures { queries, writes, cpu_seconds, .. } = counters(2).since(&counters(1), false).unwrap();
    assert_eq!(
        (queries.requests, queries.refused, queries.failed, writes.requests, cpu_seconds),
        (20, 1, 2, 0, 3.0)
    );
    assert_eq!(counters(2).since(&counters(1), true).unwrap().queries.failed, 1, "one of them was slow");
    assert!((0.008..0.016).contains(&queries.latencies.quantile(0.5).unwrap()));
    assert!(counters(1).since(&counters(2), false).is_none());
}
