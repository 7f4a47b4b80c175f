//! A sign of life that crosses partitions: one object on the store, rewritten by the steward.
//!
//! A node that cannot reach its peers reads it to tell "they are dead" from "I am cut off". Members of a
//! majority that has lost the steward write it too, until they have a new one.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_base::{ClusterId, Incarnation, Level, Reader, Seal, Writer};
use windlass_blob::Bucket;

use crate::config::Timing;

const KEY: &str = "cluster/heartbeat";

/// What watching the heartbeat showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pulse {
    /// One of the members asked about wrote it.
    Beating,
    /// None of them did, and the store answered throughout.
    Still,
    /// The store did not answer, so they may have been unable to.
    Unknown,
}

#[derive(Clone)]
pub(crate) struct Heartbeat {
    bucket: Bucket,
    seal: Seal,
    timing: Timing,
}

impl Heartbeat {
    pub fn new(bucket: &Bucket, cluster: ClusterId, timing: Timing) -> Self {
        let seal = Seal { magic: *b"WLHB", level: Level(0), cluster };
        Self { bucket: bucket.clone(), seal, timing }
    }

    pub async fn beat(&self, me: Incarnation, count: u64) {
        let body = self.seal.wrap(|body| {
            body.put_varint(me);
            body.put_varint(count);
        });
        let _ = timeout(self.timing.suspect_after(), self.bucket.put(KEY, body.into())).await;
    }

    /// Whether the store answers this node just now.
    pub async fn store_answers(&self) -> bool {
        self.read().await.is_some()
    }

    /// Watches for `duration`, or until a member for which `asked_about` holds writes the heartbeat.
    pub async fn watch(&self, duration: Duration, asked_about: impl Fn(Incarnation) -> bool) -> Pulse {
        let Some(first) = self.read().await else { return Pulse::Unknown };
        // Counting reads and not time means that a pause of this process shortens nothing.
        let interval = self.timing.probe_interval();
        for _ in 0..duration.div_duration_f64(interval).ceil() as u32 {
            sleep(interval).await;
            match self.read().await {
                None => return Pulse::Unknown,
                Some(Some(beat)) if Some(beat) != first && asked_about(beat.0) => return Pulse::Beating,
                Some(_) => {}
            }
        }
        Pulse::Still
    }

    /// `None` if the store does not answer; `Some(None)` if it holds no heartbeat of this cluster.
    async fn read(&self) -> Option<Option<(Incarnation, u64)>> {
        let object = timeout(self.timing.suspect_after(), self.bucket.get(KEY)).await.ok()?.ok()?;
        Some(object.and_then(|object| {
            let mut reader = Reader::new(self.seal.open(&object.body).ok()?.1);
            Some((reader.varint().ok()?, reader.varint().ok()?))
        }))
    }
}
