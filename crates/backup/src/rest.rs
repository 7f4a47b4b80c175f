//! Telling a backup of a cluster that has stopped from one that later writes may have left behind.
//!
//! Only the first kind may end a move to another store. The members in the catalog do not tell them apart, since a
//! crash leaves its own there. But while any node runs, one of them rewrites the heartbeat.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};
use windlass_blob::Bucket;

use crate::counts_for_nothing;
use crate::look::WAL;
use crate::source::{HINTS, Source};
use crate::take::{CATALOG_LOG, Run};

/// A backup has this empty object if a node ran while it was taken. No bucket is given it.
pub(crate) const STILL_RUNNING: &str = "cluster/ran-during-the-backup";

/// A node that outlives the writer of the heartbeat has evicted it, and taken over, in about half of this.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Whether a node soon shows that it runs on a bucket.
pub async fn has_heartbeat(bucket: &Bucket) -> Result<bool> {
    let (first, began) = (bucket.list(HINTS, None).await?, Instant::now());
    while began.elapsed() < LONGEST_SILENCE {
        sleep(LOOK_EVERY).await;
        if bucket
            .list(HINTS, None)
            .await?
            .iter()
            .any(|it| !counts_for_nothing(&it.key) && !first.contains(it))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Run {
    /// Whether the bucket has gone on from what was copied, or does so soon.
    pub(crate) async fn is_left_behind(&self, live: &Source, has_members: bool) -> Result<bool> {
        let has_news = async |folder| {
            let listing = live.list(folder).await?;
            anyhow::Ok(listing.iter().any(|(key, listed)| !self.has_dealt_with(key, listed)))
        };
        let began = Instant::now();
        while !has_news(HINTS).await? {
            if !has_members || began.elapsed() >= LONGEST_SILENCE {
                return Ok(has_news(WAL).await? || has_news(CATALOG_LOG).await?);
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(true)
    }
}
