//! Which bodies are referred in a cluster that has no homes. Its writers give no credit, so each receiver limits itself.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{HashMap, StreamId};
use windlass_catalog::Catalog;

/// A larger body repays the loading of its tables, and would hold up a writer's other batches.
const MAX_SENT_BYTES: usize = 128 << 10;
const MAX_TEXT_BYTES: usize = 2 << 20;
/// Text is many times as large as its rows. So all the receivers together refer this many bytes a second to a writer
/// for each of its first few cores, after a burst, and parse the rest themselves.
const BYTES_PER_SECOND: usize = 2 << 20;
const MAX_CORES: usize = 4;
const BURST: Duration = Duration::from_secs(4);
/// A body this small costs its writer hardly more than its rows would, and is not counted.
const TRIFLE_BYTES: usize = 2 << 10;

/// When this node's share of each writer will be whole again.
#[derive(Default)]
pub(crate) struct Shares(Mutex<HashMap<StreamId, Instant>>);

impl Shares {
    pub fn admit(
        &self,
        catalog: &Catalog,
        cores: usize,
        stream: StreamId,
        sent_bytes: usize,
        text_bytes: usize,
    ) -> bool {
        sent_bytes <= MAX_SENT_BYTES
            && text_bytes <= MAX_TEXT_BYTES
            && (text_bytes <= TRIFLE_BYTES || self.take(catalog, cores, stream, sent_bytes))
    }

    fn take(&self, catalog: &Catalog, cores: usize, stream: StreamId, bytes: usize) -> bool {
        let (mut shares, now) = (self.0.lock(), Instant::now());
        if !shares.contains_key(&stream) {
            shares.retain(|_, whole_at| now < *whole_at);
        }
        let whole_at = shares.entry(stream).or_insert(now);
        let is_left = *whole_at <= now + BURST;
        if is_left {
            let rate = BYTES_PER_SECOND * cores.clamp(1, MAX_CORES) / catalog.members().len();
            *whole_at = now.max(*whole_at) + Duration::from_secs_f64(bytes as f64 / rate as f64);
        }
        is_left
    }
}
