//! What `/metrics` reports.

use std::sync::LazyLock;
use std::time::Duration;

use http::{Method, StatusCode};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::group::Group;
use crate::router::Router;

pub static METRICS: LazyLock<Metrics> = LazyLock::new(Metrics::default);

static RUN: LazyLock<u32> = LazyLock::new(rand::random);

type RequestLabels = [(&'static str, &'static str); 2];

struct Requests(Family<RequestLabels, Histogram, fn() -> Histogram>);

impl Default for Requests {
    fn default() -> Self {
        Self(Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.00025, 2.0, 15))))
    }
}

#[derive(Default)]
pub struct Metrics {
    requests: Requests,
    pub put_bytes: Counter,
    pub get_bytes: Counter,
    pub syncs: Counter,
    pub read_rounds: Counter,
    pub lookups: Counter,
    pub channel_writes: Counter,
    pub moved_bytes: Counter,
    pub moves: Counter,
    pub balanced_bytes: Counter,
    pub damaged_chunks: Counter,
    pub damaged_files: Counter,
    pub mended_logs: Counter,
    pub repaired_chunks: Counter,
    pub snapshots_received: Counter,
    pub full_refusals: Counter,
    pub certificate_expiry: Gauge,
    pub free_bytes: Gauge,
    pub waiting_for_room: Gauge,
    pub disk_trouble: Gauge,
}

impl Metrics {
    pub fn observe(&self, method: &Method, status: StatusCode, took: Duration) {
        let method = ["GET", "HEAD", "PUT", "DELETE", "POST"].into_iter().find(|name| method == name);
        let outcome = match status.as_u16() {
            ..400 => "ok",
            404 => "missing",
            412 => "condition_failed",
            400..500 => "rejected",
            500.. => "failed",
        };
        let labels = [("method", method.unwrap_or("other")), ("outcome", outcome)];
        self.requests.0.get_or_create(&labels).observe(took.as_secs_f64());
    }

    pub fn render(&self, router: &Router) -> String {
        let mut registry = Registry::with_prefix("windlass_store");
        registry.register("request_seconds", "Time to answer an S3 request", self.requests.0.clone());
        let build = Family::<_, Gauge>::default();
        build.get_or_create(&[("version", env!("CARGO_PKG_VERSION"))]).set(1);
        registry.register("build_info", "The release that runs here", build);
        registry.register("run", "A number that each start of the process draws anew", ConstGauge::new(*RUN));
        if self.certificate_expiry.get() != 0 {
            let help = "When the certificate expires, in seconds since 1970";
            registry.register("tls_certificate_expiry_seconds", help, self.certificate_expiry.clone());
        }
        for (name, help, counter) in [
            ("put_bytes", "Bytes stored through this process", &self.put_bytes),
            ("get_bytes", "Bytes read through this process", &self.get_bytes),
            ("syncs", "Syncs of a log file", &self.syncs),
            ("read_rounds", "Rounds that confirmed the lead for reads", &self.read_rounds),
            ("lookups", "Gets that were answered on a lookup channel", &self.lookups),
            ("channel_writes", "Puts and deletes that came on a write channel", &self.channel_writes),
            ("full_refusals", "Puts refused for lack of room", &self.full_refusals),
            ("moved_bytes", "Bytes copied to free the files they lay in", &self.moved_bytes),
            (
                "snapshots_received",
                "Times a replica here was too far behind for the log",
                &self.snapshots_received,
            ),
            ("moves", "Changes of the map of directories that this process has made", &self.moves),
            ("balanced_bytes", "Bytes that this process has copied between groups", &self.balanced_bytes),
            ("damaged_chunks", "Chunks that could not be read from this disk", &self.damaged_chunks),
            ("damaged_files", "Checkpoints, logs and rosters that were found damaged", &self.damaged_files),
            ("mended_logs", "Logs that were put together from several replicas", &self.mended_logs),
            ("repaired_chunks", "Chunks copied from another replica", &self.repaired_chunks),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("free_bytes", "Free space on the disk", &self.free_bytes),
            (
                "waiting_for_room",
                "Writes that wait on a disk that is full to the last byte",
                &self.waiting_for_room,
            ),
            ("disk_trouble", "1 while the disk counts as slow, 2 while it is hung", &self.disk_trouble),
        ] {
            registry.register(name, help, gauge.clone());
        }

        let (peers, roster) = (&router.peers, router.peers.roster());
        let mut gauges = |name, help, label, values: Vec<(u16, u64)>| {
            let family = Family::<[(&str, u16); 1], Gauge>::default();
            for (id, value) in values {
                family.get_or_create(&[(label, id)]).set(value as i64);
            }
            registry.register(name, help, family);
        };
        let me = |value: u64| vec![(peers.me.0, value)];
        gauges("ready", "1 while /ready answers 200", "index", me(router.is_ready().into()));
        gauges("committed_level", "The store's level", "index", me(roster.level.into()));
        let crowded = peers.crowded_groups() as u64;
        gauges("crowded_groups", "Groups with two replicas in one zone", "index", me(crowded));
        let levels =
            roster.serving().map(|slot| (slot.0, peers.health(slot).map_or(0, |it| it.level.into())));
        gauges(
            "process_level",
            "The level of each process's binary, or 0 if it is down",
            "index",
            levels.collect(),
        );
        let each = |value: &dyn Fn(&Group) -> u64| {
            router.groups.all().iter().map(|group| (group.id.0, value(group))).collect()
        };
        gauges(
            "leader",
            "1 for the groups led here",
            "group",
            each(&|it| (it.leader() == Some(peers.me)).into()),
        );
        gauges("term", "Raft term", "group", each(&|it| it.storage.vote().leader_id.term));
        gauges(
            "applied",
            "Last applied entry",
            "group",
            each(&|it| it.storage.applied.lock().state.applied.index),
        );
        gauges(
            "marked",
            "Last entry that this disk will know it had, whatever becomes of its log",
            "group",
            each(&|it| it.storage.mark.lock().applied.index),
        );
        gauges(
            "objects",
            "Objects held",
            "group",
            each(&|it| it.storage.applied.lock().state.object_count() as u64),
        );
        gauges(
            "directories",
            "Directories in the map, which group 0 holds",
            "group",
            each(&|it| it.storage.applied.lock().state.map.directories().len() as u64),
        );
        gauges(
            "live_bytes",
            "Bytes in use",
            "group",
            each(&|it| it.storage.applied.lock().chunks.live_bytes().values().sum()),
        );
        gauges(
            "wanted_chunks",
            "Chunks awaiting repair",
            "group",
            each(&|it| it.storage.applied.lock().chunks.wanted_count() as u64),
        );
        gauges(
            "lost_chunks",
            "Chunks that no replica has intact",
            "group",
            each(&|it| it.storage.applied.lock().chunks.lost_count() as u64),
        );
        gauges(
            "needs_operator",
            "1 for a group that cannot start without its disks or --accept-loss",
            "group",
            each(&|it| (it.trouble().is_some() || router.peers.is_disputed()).into()),
        );

        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a string cannot fail");
        text
    }
}
