//! Objects that the bucket loses or garbles. Requests that need them may fail, no others may, and none may be
//! answered wrongly.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::{Args, FromArgMatches};
use futures::future::join_all;
use tokio::time::sleep;
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Backend, BackendError, Condition, Listed};
use windlass_harness::Process;

use super::{Driver, Fault, SERVES_WITHIN};
use crate::event::{Event, Promise};
use crate::keys::database_name;
use crate::rig::{Harm, Rig, STORE_FLAGS, STORE_KEYS};

/// Long enough for takeovers, a flush and a sweep.
const WATCH: Duration = Duration::from_secs(8);
/// One alone is seldom needed by a recorded request, and many may hide one another.
const VICTIMS: [usize; 3] = [1, 8, 24];
/// Nothing names the newest slots of a folder yet, so nobody can tell that they are missing.
const NEWEST_SLOTS: usize = 16;
/// Nor is a seal, which holds no rows, among the victims.
const LONGEST_SEAL: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Slot,
    Manifest,
    Segment,
    Checkpoint,
}

impl Kind {
    fn directory(self) -> &'static str {
        match self {
            Self::Slot => "wal/",
            Self::Manifest | Self::Segment => "shard/",
            Self::Checkpoint => "catalog/checkpoint/",
        }
    }

    /// The keys of this kind in a listing of its directory.
    fn among(self, listing: &[Listed]) -> Vec<&str> {
        let folder = |it: &Listed| it.key.rsplit_once('/').map(|(folder, _)| folder.to_owned());
        let suits = |at: usize, it: &Listed| match self {
            Self::Slot => {
                it.size > LONGEST_SEAL
                    && listing.get(at + NEWEST_SLOTS).is_some_and(|later| folder(later) == folder(it))
            }
            Self::Manifest => it.key.contains("manifest"),
            Self::Segment => !it.key.contains("manifest"),
            Self::Checkpoint => true,
        };
        listing.iter().enumerate().filter(|(at, it)| suits(*at, it)).map(|(_, it)| it.key.as_str()).collect()
    }
}

impl Driver {
    pub fn bucket(&self) -> Result<S3> {
        connect(&self.rig.cluster.process(&self.rig.nodes[0])?)
    }

    /// Spoils objects while all nodes are down, starts the nodes without their caches, and then puts the objects back.
    pub(super) async fn spoil_objects(&mut self, fault: Fault) -> Result<Vec<String>> {
        let nodes = self.rig.nodes.clone();
        let kills: Vec<Harm> = nodes.iter().cloned().map(Harm::Destroy).collect();
        self.inflict(&format!("{fault:?}"), &kills).await?;
        let store = connect(&self.rig.cluster.process(&nodes[0])?)?;
        let kind = *self.rng.pick(&[Kind::Slot, Kind::Slot, Kind::Manifest, Kind::Segment, Kind::Checkpoint]);
        let listing = insist(async || store.list(kind.directory(), None).await).await?;
        let mut keys = kind.among(&listing);
        self.rng.shuffle(&mut keys);
        keys.truncate(*self.rng.pick(&VICTIMS));
        self.workload.history.note(format!("  the victims are {keys:?}"));
        // The log is a good copy of a checkpoint.
        if kind != Kind::Checkpoint {
            self.workload.history.record(Event::Spoiled(keys.iter().map(|&key| key.into()).collect()));
        }
        let mut victims = Vec::new();
        for key in keys {
            // A dead node's last request may have deleted it.
            let Some(intact) = read(&store, key).await?.filter(|body| !body.is_empty()) else { continue };
            let spoiled = (fault == Fault::GarbledObjects).then(|| {
                let mut bytes = intact.to_vec();
                bytes[self.rng.below(intact.len())] ^= 1 << self.rng.below(8);
                Bytes::from(bytes)
            });
            write(&store, key, spoiled.clone()).await?;
            victims.push((key, intact, spoiled));
        }

        nodes.iter().try_for_each(|node| self.rig.cluster.spawn(node))?;
        tokio::join!(self.expect_the_rest_to_serve(kind), sleep(WATCH)).0?;
        self.rig.inflict(&kills).await?;
        for (key, intact, spoiled) in victims {
            // The cluster may have rebuilt it. A garbled slot that it has trimmed leaves a gap until it is put back.
            let found = read(&store, key).await?;
            if found == spoiled || kind == Kind::Slot && found.is_none() {
                write(&store, key, Some(intact)).await?;
            }
        }
        Ok(nodes)
    }

    /// Every database that `windlass verify` does not name must serve. One that lacks only segments must take writes.
    async fn expect_the_rest_to_serve(&self, kind: Kind) -> Result<()> {
        let node = self.rig.cluster.process(&self.rig.nodes[0])?;
        let report = self.rig.on_bucket(&node, &["verify"])?.output().await?.stdout;
        let (report, workload) = (String::from_utf8_lossy(&report), &self.workload);
        let expect = async |database: u8| {
            let name = database_name(database);
            let is_hit = kind != Kind::Checkpoint && report.contains(&format!("database {name:?}"));
            let serves = async || {
                let node = workload.nodes.pick();
                match (is_hit, kind) {
                    (false, _) => {
                        workload.takes_write(node, database).await && workload.answers(node, database).await
                    }
                    (true, Kind::Segment) => workload.takes_write(node, database).await,
                    (true, _) => true,
                }
            };
            if Rig::until(SERVES_WITHIN, serves).await.is_none() {
                let what = format!("damage stops {name}, and `windlass verify` says: {report:.2000}");
                workload.history.broken(Promise::Recovery, what);
            }
            let what = format!("databases that were {} by damage", if is_hit { "hit" } else { "spared" });
            workload.history.record(Event::Counted { what, count: 1 });
        };
        join_all(workload.in_use().map(expect)).await;
        Ok(())
    }
}

async fn read(store: &S3, key: &str) -> Result<Option<Bytes>> {
    insist(async || match store.get(key, None).await {
        Err(BackendError::NotFound) => Ok(None),
        found => found.map(|object| Some(object.body)),
    })
    .await
}

async fn write(store: &S3, key: &str, body: Option<Bytes>) -> Result<()> {
    insist(async || match body.clone() {
        Some(body) => store.put(key, body, Condition::Always).await.map(drop),
        None => store.delete(key).await,
    })
    .await
}

/// A client of the bucket that `node` uses.
pub(crate) fn connect(node: &Process) -> Result<S3> {
    let flags = STORE_FLAGS.into_iter().map(|flag| (flag, node.flag(flag).unwrap_or_default()));
    let keys =
        ["--store-access-key", "--store-secret-key"].into_iter().zip(STORE_KEYS.map(|key| &*node.env[key]));
    let words = flags.chain(keys).map(|(flag, value)| format!("{flag}={value}"));
    let matches =
        S3Args::augment_args(clap::Command::default().no_binary_name(true)).try_get_matches_from(words)?;
    Ok(S3::new(&S3Args::from_arg_matches(&matches)?)?)
}

pub(crate) async fn insist<T>(request: impl AsyncFn() -> Result<T, BackendError>) -> Result<T> {
    let mut last = None;
    Rig::until(SERVES_WITHIN, async || last.insert(request().await).is_ok()).await;
    last.context("nothing was tried")?.context("the store does not answer the checker")
}
