//! Keeps shards splitting and moving under the recorded requests.
//!
//! A shard splits only if it carries much of the cluster's load, and a database stops splitting at some number
//! of shards. So unrecorded ballast heats one table at a time, and old databases give way to new ones.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep, sleep_until};
use windlass_load::client::Body;

use super::{Batch, DATABASES_IN_USE, Workload, is_saved};
use crate::keys::{HOT_SLOTS, SERIES, Table, database_name, time_before_slots};
use crate::rig::Rig;

const NEW_DATABASE_EVERY: Duration = Duration::from_secs(45);
const HEAT_LASTS: Duration = Duration::from_secs(10);
/// With 32 series, this makes 12,800 points a second.
pub(super) const BALLAST_FIELDS: usize = 40;
const BALLAST_INTERVAL: Duration = Duration::from_millis(100);
const BALLAST_TIMEOUT: Duration = Duration::from_millis(500);

impl Workload {
    /// Opens the first databases.
    pub async fn seed(&self) -> Result<()> {
        for _ in 0..DATABASES_IN_USE {
            let opened = Rig::until(Duration::from_secs(60), async || self.open_database().await).await;
            ensure!(opened.is_some(), "the first writes fail");
        }
        Ok(())
    }

    pub(super) async fn open_databases(&self) {
        while self.databases.load(Relaxed) < u8::MAX {
            sleep(NEW_DATABASE_EVERY).await;
            self.open_database().await;
        }
    }

    /// Writes every hot slot of the next database. That fixes the type of `a`, on which some bad lines rely.
    async fn open_database(&self) -> bool {
        let lines = (0..HOT_SLOTS).map(|slot| self.line(slot)).collect();
        let batch = Batch { database: self.databases.load(Relaxed), lines, all_or_nothing: false };
        let saved = is_saved(&self.write(self.call(self.nodes.pick(), true), &batch).await);
        self.databases.fetch_add(saved.into(), Relaxed);
        saved
    }

    pub(super) async fn heat_tables(&self) {
        let fields: Vec<_> = (0..BALLAST_FIELDS).map(|field| format!("ballast_{field}=1")).collect();
        let (fields, mut written) = (fields.join(","), 0);
        loop {
            let (database, end) = (self.choose_database(&mut self.rng.lock()), Instant::now() + HEAT_LASTS);
            let table = Table::of(database, self.newest_slot(database)).name();
            while Instant::now() < end {
                let (next, time) = (Instant::now() + BALLAST_INTERVAL, time_before_slots(written));
                let lines: String =
                    (0..SERIES).map(|n| format!("{table},series=s{n} {fields} {time}\n")).collect();
                // Nothing is claimed of ballast, so its answer does not matter.
                _ = self
                    .nodes
                    .write(self.nodes.pick(), &database_name(database), &Body::plain(lines), BALLAST_TIMEOUT)
                    .await;
                written += 1;
                sleep_until(next).await;
            }
        }
    }
}
