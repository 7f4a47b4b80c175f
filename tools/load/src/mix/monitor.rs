//! Once a second: what the clients saw, what the processes used, and what the nodes report in `/metrics`.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::runtime::Builder;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep_until};
use windlass_harness::{Cluster, Role, Usage};

use super::recorder::Slow;
use super::{Phase, Run, Tally, unix_now};
use crate::client::{Nodes, send};

const SCRAPE_TIMEOUT: Duration = Duration::from_millis(800);
const STORE_OPERATIONS: [&str; 4] = ["get", "put", "list", "delete"];
pub(super) const UNFLUSHED: &str = "windlass_unflushed_bytes";
pub(super) const BACKLOG: &str = "windlass_compaction_backlog";
pub(super) const SEGMENT_BYTES: &str = "windlass_segment_bytes";
/// The work that moves and cold caches cause, and that competes with requests.
const ACTIVITY: [&str; 9] = [
    "windlass_takeover_seconds_count",
    "windlass_takeover_seconds_sum",
    "windlass_wal_seconds_count",
    "windlass_wal_seconds_sum",
    "windlass_wal_replayed_bytes_total",
    "windlass_flushed_bytes_total",
    "windlass_compacted_bytes_total",
    "windlass_segment_fetched_bytes_total",
    "windlass_catalog_schema_loads_total",
];

#[derive(Serialize)]
pub(super) struct Second {
    pub second: u64,
    /// When the reading was really taken, in seconds from the start.
    pub elapsed: f64,
    pub unix_time: f64,
    pub phase: Phase,
    #[serde(flatten)]
    pub tally: Tally,
    slow: Vec<Slow>,
    /// CPU seconds since the line before, by process. This tool's own are under `load`.
    pub cpu: BTreeMap<String, f64>,
    /// Resident bytes of each database node.
    pub memory: BTreeMap<String, u64>,
    /// Requests to the store since the line before, by operation.
    pub store_requests: BTreeMap<String, f64>,
    /// How much the nodes' counters of background work rose since the line before.
    activity: BTreeMap<&'static str, f64>,
    /// Sums over the nodes.
    pub gauges: BTreeMap<&'static str, f64>,
}

/// On a thread of its own, since among the senders of an overloaded tool it would take every reading after the run.
pub(super) fn start(
    run: Arc<Run>,
    cluster: Option<Arc<Cluster>>,
    start: Instant,
    end: Instant,
) -> JoinHandle<Result<Vec<Second>>> {
    spawn_blocking(move || {
        Builder::new_current_thread().enable_all().build()?.block_on(watch(run, cluster, start, end))
    })
}

async fn watch(
    run: Arc<Run>,
    cluster: Option<Arc<Cluster>>,
    start: Instant,
    end: Instant,
) -> Result<Vec<Second>> {
    let create = |path| File::create(path).with_context(|| format!("cannot create {path:?}"));
    let mut file = run.args.seconds.as_ref().map(create).transpose()?;
    let (mut counters, mut seconds) = (Counters::default(), Vec::new());
    let nodes = run.nodes.another_client();
    for second in 0..=(end - start).as_secs() {
        sleep_until(start + Duration::from_secs(second)).await;
        if run.stopped.is_cancelled() {
            break;
        }
        let (phase, tally, slow) = run.recorder.take_second();
        let (cpu, memory, store_requests, activity, gauges) = Default::default();
        let (elapsed, unix_time) = (start.elapsed().as_secs_f64(), unix_now().as_secs_f64());
        let mut line = Second {
            second,
            elapsed,
            unix_time,
            phase,
            tally,
            slow,
            cpu,
            memory,
            store_requests,
            activity,
            gauges,
        };
        line.read_usage(cluster.as_deref(), &mut counters);
        line.read_metrics(&nodes, &mut counters).await;
        // The first reading only sets the counters' starting points.
        if second > 0 {
            if let Some(file) = &mut file {
                writeln!(file, "{}", serde_json::to_value(&line)?)?;
            }
            seconds.push(line);
        }
    }
    Ok(seconds)
}

impl Second {
    fn read_usage(&mut self, cluster: Option<&Cluster>, counters: &mut Counters) {
        let mut usages = vec![("load".to_owned(), Usage::of(std::process::id()).unwrap_or_default())];
        for (cluster, process) in cluster.iter().flat_map(|c| c.processes().into_iter().map(move |p| (c, p)))
        {
            let usage = cluster.usage(&process.name);
            if process.role == Role::Node {
                self.memory.insert(process.name.clone(), usage.memory);
            }
            usages.push((process.name, usage));
        }
        for (name, usage) in usages {
            self.cpu.insert(name.clone(), counters.increase(name, usage.cpu.as_secs_f64()));
        }
    }

    async fn read_metrics(&mut self, nodes: &Nodes, counters: &mut Counters) {
        let scrape = |node| send(nodes.get(node, "/metrics").timeout(SCRAPE_TIMEOUT), 200);
        let pages = futures::future::join_all((0..nodes.urls.len()).map(scrape)).await;
        for (node, page) in
            pages.iter().enumerate().filter_map(|(node, page)| Some((node, page.as_ref().ok()?)))
        {
            for (series, value) in samples(&String::from_utf8_lossy(page)) {
                let name = series.split('{').next().unwrap_or(series);
                if let Some(gauge) =
                    [UNFLUSHED, BACKLOG, SEGMENT_BYTES].into_iter().find(|gauge| *gauge == name)
                {
                    *self.gauges.entry(gauge).or_default() += value;
                } else if let Some(counter) = ACTIVITY.into_iter().find(|counter| *counter == name) {
                    *self.activity.entry(counter).or_default() +=
                        counters.increase(format!("{node} {series}"), value);
                } else if let Some(operation) = store_operation(name) {
                    let increase = counters.increase(format!("{node} {series}"), value);
                    *self.store_requests.entry(operation.into()).or_default() += increase;
                }
            }
        }
    }
}

/// The size of all segments that the nodes list, or nothing if one does not say.
pub(crate) async fn segment_bytes(nodes: &Nodes) -> Option<f64> {
    metric_sum(nodes, SEGMENT_BYTES).await
}

pub(crate) async fn metric_sum(nodes: &Nodes, name: &str) -> Option<f64> {
    let mut total = 0.0;
    for node in 0..nodes.urls.len() {
        let page = send(nodes.get(node, "/metrics").timeout(SCRAPE_TIMEOUT), 200).await.ok()?;
        total += samples(&String::from_utf8_lossy(&page)).find(|(series, _)| *series == name)?.1;
    }
    Some(total)
}

fn store_operation(metric: &str) -> Option<&str> {
    let operation = metric.strip_prefix("windlass_blob_")?.strip_suffix("s_total")?;
    STORE_OPERATIONS.contains(&operation).then_some(operation)
}

/// The series and values on a page of metrics.
pub fn samples(page: &str) -> impl Iterator<Item = (&str, f64)> {
    let pairs = page.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
    pairs.filter_map(|(series, value)| Some((series, value.parse().ok()?)))
}

#[derive(Default)]
struct Counters(HashMap<String, f64>);

impl Counters {
    /// A counter that fell belongs to a process that has restarted.
    fn increase(&mut self, name: String, value: f64) -> f64 {
        let before = self.0.insert(name, value).unwrap_or(0.0);
        if value < before { value } else { value - before }
    }
}
