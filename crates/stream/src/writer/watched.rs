//! Giving the change feed a database's rows as they settle.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use windlass_base::{DatabaseId, Sequence};

use super::Writer;
use crate::message::{Reply, Until, Want, bytes_of};

/// How long a question waits for rows.
pub(crate) const WATCH_HELD: Duration = Duration::from_secs(2);

impl Writer {
    /// It holds nothing back: neither the floor, nor the owner's turn to fetch.
    pub async fn watch(
        &self,
        database: DatabaseId,
        from: u64,
        until: Until,
        sequence: Sequence,
    ) -> Option<Bytes> {
        let want = Want::all_of(database, from);
        self.node.log.catch_up(sequence).await.ok()?;
        if until == Until::Rows && from >= self.generation.first_slot {
            _ = self.env.run(timeout(WATCH_HELD, self.has_rows(want))).await?;
        }
        let (cut, catalog) = {
            let intake = self.intake.lock();
            (intake.next_slot, self.node.log.current())
        };
        self.is_open_in(&catalog).then_some(())?;
        if until == Until::Settled {
            self.env.run(self.settled.subscribe().wait_for(|&settled| settled >= cut)).await?.ok()?;
        }
        let horizon = if self.settled() >= cut { catalog.sequence() } else { Sequence(0) };
        let rows = self.follow(&[want], sequence).await?;
        Some(bytes_of(&Reply::Watched { horizon, rows: &rows }, rows.len()))
    }

    async fn has_rows(&self, Want { database, range, from }: Want) {
        let mut written = {
            let mut feed = self.feed.lock();
            if from < feed.floor || feed.index.slots(database, range, from).flatten().next().is_some() {
                return;
            }
            feed.watched.entry(database).or_default().subscribe()
        };
        _ = written.changed().await;
    }
}
