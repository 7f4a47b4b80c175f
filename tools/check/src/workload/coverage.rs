//! How often the nodes took their rarer paths, by their own metrics. A clean run says nothing of a path never taken.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use windlass_load::client::send;
use windlass_load::mix::samples;

use super::Workload;
use crate::event::Event;

const INTERVAL: Duration = Duration::from_secs(2);
const PATHS: [(&str, &str); 8] = [
    ("windlass_write_returned_total", "referred writes that came back"),
    ("windlass_sql_returned_queries_total", "referred queries that came back"),
    ("windlass_stream_pushes_total", "scans sent with their rows"),
    ("windlass_stream_takeovers_total", "streams sealed"),
    ("windlass_evictions_total", "evictions"),
    ("windlass_writes_shed_total", "writes shed"),
    ("windlass_compacted_bytes_total", "bytes compacted"),
    ("windlass_segment_moved_bytes_total", "bytes moved between tiers"),
];

impl Workload {
    /// The counts are floors, since a node that is killed takes its last few with it.
    pub(super) async fn watch_coverage(&self) {
        join_all((0..self.nodes.urls.len()).map(|node| self.watch_counters(node))).await;
    }

    async fn watch_counters(&self, node: usize) {
        let mut seen = [0; PATHS.len()];
        loop {
            sleep(INTERVAL).await;
            let Ok(page) = send(self.nodes.get(node, "/metrics").timeout(INTERVAL), 200).await else {
                continue;
            };
            for (series, value) in samples(&String::from_utf8_lossy(&page)) {
                let Some(at) = PATHS.iter().position(|path| path.0 == series) else { continue };
                let (value, before) = (value as u64, std::mem::replace(&mut seen[at], value as u64));
                if value != before {
                    let count = value.checked_sub(before).unwrap_or(value);
                    self.history.record(Event::Counted { what: PATHS[at].1.into(), count });
                }
            }
        }
    }
}
