//! Nodes that start with a wrong wall clock must keep and hide the same rows as any other.
//!
//! The clock is faked for those processes alone, by preloading libfaketime.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tokio::time::sleep;
use windlass_load::client::{Body, QUERY_TIMEOUT, send};
use windlass_load::local::settle;
use windlass_load::mix::unix_now;

use super::{Driver, SERVES_WITHIN};
use crate::event::Event;
use crate::rig::{Harm, Rig};

/// A node that is further from the store's clock has its signatures refused, and exits.
const NODE_OFFSETS: [&str; 2] = ["+14m", "-14m"];
const SHARED_OFFSETS: [&str; 2] = ["+400d", "-400d"];
/// Longer than the fault, and far shorter than any offset.
const RETENTION: &str = "5minutes";
const EXPIRED_AGE: Duration = Duration::from_secs(600);
/// Each is a shard, so that the victims own some.
const DATABASES: usize = 12;
/// Long enough for an owner to sweep what it takes for expired.
const WRONG_FOR: Duration = Duration::from_secs(35);

/// Where Debian's `faketime` package puts the library.
pub(super) fn library() -> Option<PathBuf> {
    let folders = std::fs::read_dir("/usr/lib").ok()?.flatten();
    folders.map(|folder| folder.path().join("faketime/libfaketimeMT.so.1")).find(|path| path.exists())
}

/// The library tidies its shared memory up only on a clean exit.
fn remove_leftovers(pid: u32) {
    for name in ["faketime_shm", "sem.faketime_sem"] {
        _ = std::fs::remove_file(format!("/dev/shm/{name}_{pid}"));
    }
}

impl Driver {
    /// Restarts `victims` with a wrong clock while rows with a short retention are stored, and later with the
    /// right one. If the store is among them nobody can know better, so queries may go by that clock meanwhile.
    pub(super) async fn wrong_clock(&mut self, victims: &[String]) -> Result<()> {
        let shared = victims.contains(&self.rig.stores[0]);
        let offset = *self.rng.pick(if shared { &SHARED_OFFSETS } else { &NODE_OFFSETS });
        let library = library().context("libfaketime is missing")?;
        let databases: Vec<String> = (0..DATABASES).map(|number| format!("expiring_{number}")).collect();
        self.write_expiring(&databases).await?;
        let fake = [
            ("LD_PRELOAD", library.display().to_string()),
            ("FAKETIME", offset.into()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ]
        .map(|(name, value)| (name.to_owned(), value));
        let kills: Vec<Harm> = victims.iter().cloned().map(Harm::Kill).collect();
        self.workload.history.record(Event::WrongClocks(true));
        self.workload.history.record(Event::AllClocksWrong(shared));
        for wrong in [true, false] {
            self.inflict(&format!("WrongClock, {}", if wrong { offset } else { "mended" }), &kills).await?;
            for victim in victims {
                self.rig.cluster.edit(victim, |process| match wrong {
                    true => process.env.extend(fake.clone()),
                    false => {
                        fake.iter().for_each(|(name, _)| drop(process.env.remove(name)));
                        remove_leftovers(process.pid);
                    }
                })?;
            }
            if wrong && shared && self.rig.segment_store.is_some() {
                self.outlast_refusing_segment_store(WRONG_FOR).await?;
                continue;
            }
            self.recover().await?;
            self.workload.history.record(Event::WrongClocks(wrong));
            self.workload.history.record(Event::AllClocksWrong(wrong && shared));
            if wrong {
                sleep(WRONG_FOR).await;
                settle(&self.workload.nodes).await?;
            }
            if !(wrong && shared) {
                self.compare_expiring(&databases).await?;
            }
        }
        let nodes = &self.workload.nodes;
        for database in &databases {
            let path = format!("/api/v3/configure/database?db={database}");
            send(nodes.request(nodes.pick(), reqwest::Method::DELETE, &path), 200).await?;
        }
        Ok(())
    }

    /// Gives each database a row that has expired and one that has not, in a segment.
    async fn write_expiring(&self, databases: &[String]) -> Result<()> {
        let (nodes, now) = (&self.workload.nodes, unix_now());
        let lines =
            format!("t live=false {}\nt live=true {}", (now - EXPIRED_AGE).as_nanos(), now.as_nanos());
        for database in databases {
            nodes.write(nodes.pick(), database, &Body::plain(lines.clone()), QUERY_TIMEOUT).await?;
            let settings = json!({ "db": database, "retention_period": RETENTION });
            let retain = nodes.request(nodes.pick(), reqwest::Method::PUT, "/api/v3/configure/database");
            send(retain.json(&settings), 200).await?;
        }
        settle(nodes).await
    }

    async fn compare_expiring(&self, databases: &[String]) -> Result<()> {
        let nodes = &self.workload.nodes;
        for database in databases {
            let mut answer = None;
            let ask = async || {
                answer = nodes.query(nodes.pick(), database, "SELECT live FROM t").await.ok();
                answer.is_some()
            };
            Rig::until(SERVES_WITHIN, ask).await;
            self.workload.history.record(Event::Erased {
                erasure: "a change of clock".into(),
                table: format!("{database}.t"),
                expected: json!([{ "live": true }]),
                actual: serde_json::from_slice(&answer.with_context(|| format!("cannot read {database}"))?)?,
            });
        }
        Ok(())
    }
}
