//! The store's end of a write channel. `windlass_blob::s3::writes` is the other end.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Method, StatusCode};
use s3s::{S3ErrorCode, S3Result};
use tokio::time::timeout;
use windlass_blob::s3::writes::wire::{Channel, Outcome, Reply, Write};
use windlass_blob::s3::{Identity, MAX_KEY_BYTES};

use super::opening::Opening;
use super::parts::STALL_TIMEOUT;
use super::s3::{MAX_KEYS_PER_DELETE, parse_version, version};
use super::{Front, OPENING_TIMEOUT};
use crate::command::Condition;
use crate::metrics::METRICS;
use crate::peer::link::Stream;
use crate::{orders, snapshot};

/// Clients let go of an idle channel much sooner, but only when they next write.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

fn is_plain(key: &str) -> bool {
    (1..=MAX_KEY_BYTES).contains(&key.len())
        && ![snapshot::FOLDER, orders::FOLDER].iter().any(|it| key.starts_with(it))
}

impl Front {
    /// Answers the writes on a channel until it closes, or until this process does.
    pub(super) async fn serve_writes(&self, opening: Opening, identities: &[Identity]) -> io::Result<()> {
        let (stream, challenge) = opening.complete().await?;
        let mut channel = Channel::new(stream, identities, challenge.as_bytes());
        let (mut closing, mut patience) = (self.closing.subscribe(), OPENING_TIMEOUT);
        loop {
            let has_more = tokio::select! {
                biased;
                has_more = timeout(patience, channel.has_more()) => has_more == Ok(true),
                _ = closing.wait_for(|closing| *closing) => false,
            };
            if !has_more {
                return Ok(());
            }
            let reply = self.answer_write(&mut channel).await?;
            timeout(STALL_TIMEOUT, channel.send(&reply.encode(), &[])).await??;
            patience = IDLE_TIMEOUT;
        }
    }

    async fn answer_write(&self, channel: &mut Channel<Stream>) -> io::Result<Reply> {
        let (head, body_bytes) = timeout(STALL_TIMEOUT, channel.receive_head()).await??;
        let (started, write) = (Instant::now(), Write::decode(&head));
        let memory = self.api.memory.for_key(if let Ok(Write::Put { key, .. }) = &write { key } else { "" });
        let _memory = memory.reserve(body_bytes).await;
        let body = timeout(STALL_TIMEOUT, channel.receive_bytes(body_bytes)).await??;
        let (method, key, outcome) = match write {
            Ok(Write::Hello) => return Ok(Reply { outcome: Outcome::Done, leader: String::new() }),
            Ok(Write::Put { key, condition, checksum }) if is_plain(&key) => {
                let outcome = self.put(key.clone(), condition, checksum, body).await;
                (Method::PUT, key, outcome)
            }
            Ok(Write::Delete { mut keys })
                if (1..=MAX_KEYS_PER_DELETE).contains(&keys.len())
                    && keys.iter().all(|key| is_plain(key)) =>
            {
                let outcome = self.api.delete(keys.iter()).await.map(|()| Outcome::Done);
                (Method::POST, keys.swap_remove(0), outcome)
            }
            _ => return Ok(Reply { outcome: Outcome::Declined, leader: String::new() }),
        };
        let status = outcome.as_ref().map_or_else(|error| error.status_code(), |_| Some(StatusCode::OK));
        METRICS.observe(&method, status.unwrap_or(StatusCode::INTERNAL_SERVER_ERROR), started.elapsed());
        METRICS.channel_writes.inc();
        let outcome = outcome.unwrap_or_else(|error| match error.code() {
            S3ErrorCode::PreconditionFailed | S3ErrorCode::NoSuchKey => Outcome::ConditionFailed,
            code => {
                Outcome::Unavailable(format!("{} {}", code.as_str(), error.message().unwrap_or_default()))
            }
        });
        Ok(Reply { outcome, leader: self.better_address(&key).unwrap_or_default() })
    }

    async fn put(
        &self,
        key: String,
        condition: windlass_blob::Condition,
        checksum: u128,
        body: Bytes,
    ) -> S3Result<Outcome> {
        let condition = match condition {
            windlass_blob::Condition::Always => Condition::Always,
            windlass_blob::Condition::Absent => Condition::Absent,
            windlass_blob::Condition::Holds(held) => match parse_version(&held) {
                Some(etag) => Condition::Matches(etag),
                None => return Ok(Outcome::ConditionFailed),
            },
        };
        let _turn = self.api.turns.take(&key, body.len()).await;
        let meta = super::upload::put_whole(&self.router, key, condition, checksum, body).await?;
        Ok(Outcome::Stored(version(&meta)))
    }
}
