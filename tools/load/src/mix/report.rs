//! The figures of a run, and the gates that it must pass to count.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use serde::Serialize;
use windlass_harness::Cluster;

use super::audit::Audit;
use super::growth::growths;
use super::monitor::{BACKLOG, SEGMENT_BYTES, Second, UNFLUSHED};
use super::{Class, Gates, Phase, PhaseKind, Run, Tally};
use crate::data::Shape;
use crate::local::bytes_per_replica;

/// The phases that the gates for latency apply to.
const CALM: [PhaseKind; 3] = [PhaseKind::Steady, PhaseKind::Burst, PhaseKind::Planned];
const SECONDS_PER_MONTH: f64 = 30.0 * 86_400.0;
const BILLED_NODES: f64 = 150.0;
/// A run stands for [`BILLED_NODES`] if each of its nodes has this many times the load of one of those.
const BILLED_LOAD: RangeInclusive<f64> = 0.99..=1.25;
const UTILITY_CORES: f64 = 8.0;
const MIB: f64 = (1 << 20) as f64;
/// Whether something is level can only be told over several flush cycles.
const SECONDS_TO_JUDGE_GROWTH: usize = 240;
/// The last third's level may be this many times the middle third's.
pub(super) const GROWTH_LIMIT: f64 = 1.25;

#[derive(Serialize)]
pub struct Gate {
    pub name: &'static str,
    /// Absent if this run could not measure it.
    pub value: Option<f64>,
    pub limit: f64,
}

#[derive(Serialize)]
pub struct BytesPerPoint {
    pub segments: Option<f64>,
    /// One replica's disk space, with WAL, catalog and files that wait to be deleted.
    pub disk: Option<f64>,
}

impl BytesPerPoint {
    pub fn of(run: &Run, segments: Option<f64>, disk: Option<f64>) -> Self {
        // Only then does this process know how many points the cluster holds.
        let points = (run.args.parts == 1 && !run.args.skip_preload).then(|| run.recorder.points() as f64);
        let share = |bytes: Option<f64>| Some(bytes? / points?);
        Self { segments: share(segments), disk: share(disk) }
    }
}

impl fmt::Display for BytesPerPoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} in segments, {} on one replica's disk", number(self.segments), number(self.disk))
    }
}

#[derive(Serialize)]
pub struct Report {
    pub shape: Shape,
    pub seconds: usize,
    pub points_per_second: f64,
    /// Average cores by kind of process: `node`, `store`, and `load` for this tool.
    pub cores: BTreeMap<String, f64>,
    /// Those of the nodes and the store together, in each phase.
    pub cluster_cores_by_phase: BTreeMap<&'static str, f64>,
    pub peak_node_memory_mib: Option<f64>,
    /// When the load ended.
    pub bytes_per_point: BytesPerPoint,
    pub compacted_bytes_per_point: Option<BytesPerPoint>,
    pub store_requests_per_second: BTreeMap<String, f64>,
    pub dollars_per_month: f64,
    /// If each of 150 nodes made as many requests as each of these did. Absent unless these had as much of
    /// the mix to carry: flushes and queries follow the load, and only WAL puts the number of nodes.
    pub dollars_per_month_at_150_nodes: Option<f64>,
    /// The last third's level over the middle third's.
    pub growth: BTreeMap<&'static str, f64>,
    pub phases: BTreeMap<Phase, Tally>,
    pub audits: Vec<Audit>,
    pub gates: Vec<Gate>,
    /// The whole utility mix, with no analyst and no backlog.
    #[serde(skip)]
    has_gate_for_cores: bool,
}

impl Report {
    pub(super) fn new(run: &Run, all_seconds: &[Second], cluster: Option<&Cluster>) -> Self {
        // By the clock, since an overloaded tool takes its readings late and then many at once.
        let warm_up = run.args.warm_up.as_secs() as f64;
        let seconds = &all_seconds[all_seconds.partition_point(|it| it.elapsed < warm_up + 1.0)..];
        let before =
            all_seconds.len().checked_sub(seconds.len() + 1).map_or(0.0, |at| all_seconds[at].elapsed);
        let length = seconds.last().map_or(0.0, |last| last.elapsed - before).max(1.0);
        let (mut cores, mut requests) = (BTreeMap::new(), BTreeMap::new());
        for (process, cpu) in seconds.iter().flat_map(|second| &second.cpu) {
            *cores.entry(process.trim_end_matches(char::is_numeric).to_owned()).or_default() += cpu / length;
        }
        for (operation, count) in seconds.iter().flat_map(|second| &second.store_requests) {
            *requests.entry(operation.clone()).or_default() += count / length;
        }
        let dollars =
            requests.iter().map(|(op, rate)| rate * price(op)).fold(0.0, |a, b| a + b) * SECONDS_PER_MONTH;
        let segment_bytes = seconds.last().and_then(|second| second.gauges.get(SEGMENT_BYTES)).copied();
        let disk_bytes = cluster.and_then(bytes_per_replica).map(|bytes| bytes as f64);
        let memory = seconds.iter().flat_map(|second| second.memory.values()).max();
        Self {
            shape: run.fleet.shape.clone(),
            seconds: seconds.len(),
            points_per_second: seconds.iter().map(|second| second.tally.points).sum::<u64>() as f64 / length,
            cores,
            cluster_cores_by_phase: cluster_cores_by_phase(seconds, before),
            peak_node_memory_mib: memory.map(|&bytes| bytes as f64 / MIB),
            bytes_per_point: BytesPerPoint::of(run, segment_bytes, disk_bytes),
            compacted_bytes_per_point: None,
            store_requests_per_second: requests,
            dollars_per_month: dollars,
            dollars_per_month_at_150_nodes: bill_at_150_nodes(dollars, run.args.scale, run.nodes.urls.len()),
            growth: growths(seconds),
            phases: run.recorder.phases(),
            audits: Vec::new(),
            gates: Vec::new(),
            has_gate_for_cores: run.args.is_the_whole_calm_mix(),
        }
    }

    /// The phases of some kinds together.
    pub fn during(&self, kinds: &[PhaseKind]) -> Tally {
        let mut all = Tally::default();
        self.phases
            .iter()
            .filter(|(phase, _)| kinds.contains(&phase.kind))
            .for_each(|(_, tally)| all.merge(tally));
        all
    }

    /// Wrong answers during the load and mismatches in the audits.
    pub fn wrong(&self) -> u64 {
        let during_load: u64 = self.phases.values().map(|tally| tally.wrong).sum();
        during_load + self.audits.iter().map(|audit| audit.mismatches).sum::<u64>()
    }

    /// Fills in the gates, with the limits for the bundled store or for S3-like latency.
    pub fn judge(&mut self, gates: Gates, s3_like: bool) {
        use Class::*;
        let limits = gates.limits(s3_like);
        let (calm, planned) = (self.during(&CALM), self.during(&[PhaseKind::Planned]));
        let at = |tally: &Tally, classes: &[Class], quantile| {
            Some(tally.of(classes))
                .filter(|latency| latency.count() > 0)
                .map(|latency| latency.millis(quantile))
        };
        let paused = self.phases.get(&Phase::PAUSE).filter(|_| !s3_like);
        let beside_pause = |classes| at(paused?, classes, 1.0);
        let growth =
            |name| self.growth.get(name).copied().filter(|_| self.seconds >= SECONDS_TO_JUDGE_GROWTH);
        let bill = |dollars: Option<f64>| dollars.filter(|dollars| s3_like && *dollars > 0.0);
        let (catch_up, zone) = (self.phases.get(&Phase::CATCH_UP), self.phases.get(&Phase::LOST_ZONE));
        let failures = |tally: Option<&Tally>| tally.map(|it| it.failures as f64);
        let slowest =
            zone.and_then(|it| at(it, &[Write, SchemaWrite, Latest, Buckets, Site, TableWide], 1.0));
        let of_utility = [
            (
                "cores of nodes and store",
                self.cluster_cores().filter(|_| self.has_gate_for_cores),
                UTILITY_CORES,
            ),
            ("failed live requests in the catch-up", failures(catch_up), 0.0),
            ("live acknowledgement p99 in it, ms", catch_up.and_then(|it| at(it, &[Write], 0.99)), 250.0),
        ];
        let of_utility = of_utility.into_iter().filter(|_| gates == Gates::Utility);
        let gates = [
            ("wrong, lost or misfiled answers", Some(self.wrong() as f64), 0.0),
            ("failed requests at ready nodes", Some(calm.failures as f64), 0.0),
            ("acknowledgement p99, ms", at(&calm, &[Write], 0.99), limits.write),
            ("the same with new schema, ms", at(&calm, &[SchemaWrite], 0.99), limits.schema_write),
            ("the same in the storm, ms", at(&calm, &[StormWrite], 0.99), limits.storm_write),
            (
                "slowest acknowledgement in restarts, ms",
                at(&planned, &[Write, SchemaWrite], 1.0),
                limits.slowest_in_restart,
            ),
            ("slowest write beside a paused node, ms", beside_pause(&[Write]), 500.0),
            ("the same with new schema, ms", beside_pause(&[SchemaWrite]), 1e3),
            ("slowest query beside it, ms", beside_pause(&[Latest, Buckets, Site, TableWide]), 1e3),
            ("failed requests beside a lost zone", failures(zone), 0.0),
            ("slowest request beside it, ms", slowest, 1e3),
            ("device query p99, ms", at(&calm, &[Latest, Buckets], 0.99), limits.device_query),
            ("site or table-wide query p99, ms", at(&calm, &[Site, TableWide], 0.99), limits.wide_query),
            ("S3 requests of this cluster, $ a month", bill(Some(self.dollars_per_month)), limits.dollars),
            (
                "S3 requests at 150 nodes, $ a month",
                bill(self.dollars_per_month_at_150_nodes),
                limits.dollars,
            ),
            ("growth of memory", growth("memory"), GROWTH_LIMIT),
            ("growth of unflushed WAL", growth(UNFLUSHED), GROWTH_LIMIT),
            ("growth of compaction backlog", growth(BACKLOG), GROWTH_LIMIT),
        ];
        let gates = gates.into_iter().chain(of_utility);
        self.gates = gates.map(|(name, value, limit)| Gate { name, value, limit }).collect();
    }

    fn cluster_cores(&self) -> Option<f64> {
        self.cores.iter().filter(|(kind, _)| *kind != "load").map(|(_, cores)| *cores).reduce(|a, b| a + b)
    }

    pub fn passed(&self) -> bool {
        self.gates.iter().all(|gate| gate.value.is_none_or(|value| value <= gate.limit))
    }
}

/// `before` is the time of the reading before the first.
fn cluster_cores_by_phase(seconds: &[Second], mut before: f64) -> BTreeMap<&'static str, f64> {
    let mut sums = BTreeMap::<_, (f64, f64)>::new();
    for second in seconds {
        let (cpu, length) = sums.entry(second.phase.name).or_default();
        *cpu += second.cpu.iter().filter(|(name, _)| *name != "load").map(|(_, used)| used).sum::<f64>();
        *length += second.elapsed - std::mem::replace(&mut before, second.elapsed);
    }
    sums.into_iter().map(|(phase, (cpu, length))| (phase, cpu / length)).collect()
}

fn bill_at_150_nodes(dollars: f64, scale: f64, nodes: usize) -> Option<f64> {
    let factor = BILLED_NODES / nodes as f64;
    BILLED_LOAD.contains(&(scale * factor)).then_some(dollars * factor)
}

/// Dollars for one request to S3 Standard in US East.
fn price(operation: &str) -> f64 {
    match operation {
        "get" => 0.0004 / 1000.0,
        "delete" => 0.0,
        _ => 0.005 / 1000.0,
    }
}

fn number(value: Option<f64>) -> String {
    value.map_or("-".into(), |value| format!("{value:.2}"))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "{:<16}{:<14}{:>9}{:>10}{:>10}{:>10}",
            "phase", "request", "count", "p50 ms", "p99 ms", "max ms"
        )?;
        for (phase, tally) in &self.phases {
            for (class, latency) in &tally.latency {
                let (class, [p50, p99, max]) =
                    (format!("{class:?}"), [0.5, 0.99, 1.0].map(|q| latency.millis(q)));
                writeln!(
                    f,
                    "{:<16}{class:<14}{:>9}{p50:>10.1}{p99:>10.1}{max:>10.1}",
                    phase.name,
                    latency.count()
                )?;
            }
            for (what, count) in [("FAILED", tally.failures), ("ABANDONED", tally.abandoned)] {
                if count > 0 {
                    writeln!(f, "{:<16}{what:<14}{count:>9}", phase.name)?;
                }
            }
        }
        writeln!(f)?;
        for gate in &self.gates {
            let verdict =
                gate.value.map_or("not measured", |value| if value <= gate.limit { "pass" } else { "FAIL" });
            writeln!(f, "{:<42}{:>10}  limit {:<6} {verdict}", gate.name, number(gate.value), gate.limit)?;
        }
        let (shape, audited) =
            (&self.shape, self.audits.iter().map(|audit| audit.points).collect::<Vec<_>>());
        writeln!(
            f,
            "\nseed {}, history of {} samples {} s apart",
            shape.seed, shape.history_samples, shape.history_interval
        )?;
        writeln!(
            f,
            "{:.0} points/s for {} s; points audited: {audited:?}",
            self.points_per_second, self.seconds
        )?;
        writeln!(f, "bytes a point: {}", self.bytes_per_point)?;
        if let Some(compacted) = &self.compacted_bytes_per_point {
            writeln!(f, "after a full compaction: {compacted}")?;
        }
        let late = self.during(&CALM).lateness;
        let [p99, max] = [0.99, 1.0].map(|quantile| late.millis(quantile));
        writeln!(f, "this tool sent requests late by {p99:.1} ms at p99 and {max:.1} ms at most")?;
        writeln!(f, "store requests a second: {:.1?}", self.store_requests_per_second)?;
        writeln!(f, "S3 requests a month: ${:.0}", self.dollars_per_month)?;
        writeln!(f, "peak memory of a node: {} MiB", number(self.peak_node_memory_mib))?;
        writeln!(f, "cores of the cluster in each phase: {:.2?}", self.cluster_cores_by_phase)?;
        writeln!(f, "{:.2?}\ncluster cores: {}", self.cores, number(self.cluster_cores()))?;
        write!(f, "{}", if self.passed() { "gates passed" } else { "GATES FAILED" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nodes_with_a_150th_of_the_mix_each_stand_for_150() {
        assert_eq!(bill_at_150_nodes(4000.0, 1.0, 150), Some(4000.0));
        assert_eq!(bill_at_150_nodes(160.0, 0.04, 6), Some(4000.0));
        assert_eq!(bill_at_150_nodes(1900.0, 1.0, 6), None, "it would price 25 times the mix");
        assert_eq!(bill_at_150_nodes(40.0, 0.001, 6), None, "idle nodes would pass for nothing");
    }
}
