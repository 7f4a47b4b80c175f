//! Waiting until nobody else reads some segments that are no longer listed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use windlass_base::{DatabaseId, Incarnation, ShardId, insist, obeys};
use windlass_catalog::{Catalog, PinId};
use windlass_gather::message::{HEARTBEAT, Release, Reply};
use windlass_manifest::FileId;

use crate::owner::Owner;

/// A member that gives no answer for this long loses the pins that are in the way.
const SILENCE: Duration = Duration::from_secs(60);

/// Call this after `files`, of about that many `bytes`, were unlisted. The caller answers for its own scans of what `own` wrote.
pub(crate) async fn outlast(owner: &Owner, own: ShardId, files: &[FileId], bytes: u64) {
    if files.is_empty() {
        return;
    }
    let tail = match obeys("A deleter reads the tail for pins") {
        true => insist(&owner.env, "read the catalog tail", || owner.log.fresh()).await,
        false => owner.log.current(),
    };
    let writers = files.iter().map(|file| file.shard).collect();
    outlast_readers(owner, tail, writers, Some(own), bytes).await
}

/// Waits for the scans of a database that are under way, and for every view of it to be as new as its manifests are now.
pub(crate) async fn outlast_database(owner: &Owner, database: DatabaseId) {
    let tail = insist(&owner.env, "read the catalog tail", || owner.log.fresh()).await;
    let shards = tail.database(database).into_iter().flat_map(|it| it.shards());
    let lineage = shards.flat_map(|it| it.ancestors.iter().copied().chain([it.id])).collect();
    outlast_readers(owner, tail, lineage, None, 0).await
}

async fn outlast_readers(
    owner: &Owner,
    tail: Arc<Catalog>,
    writers: BTreeSet<ShardId>,
    own: Option<ShardId>,
    bytes: u64,
) {
    let writers = Vec::from_iter(writers);
    let owners =
        owners_of_heirs(&tail, &writers, own).filter(|_| obeys("A deleter asks the other heirs' owners"));
    let mut readers: BTreeMap<_, Vec<_>> = owners.map(|owner| (Some(owner), Vec::new())).collect();
    for pin in tail.pins().filter(|pin| writers.iter().any(|&writer| pin.keeps(writer))) {
        readers.entry(pin.id.holder).or_default().push(pin.id);
    }
    let _counted = owner.pinned.reserve_anyway(bytes as usize);
    let wait = async |(holder, pins): (Option<Incarnation>, Vec<PinId>)| {
        let waiting = Waiting { owner, tail: &tail, writers: &writers, own, pins };
        match holder {
            Some(holder) => waiting.for_member(holder).await,
            None => waiting.for_outsiders().await,
        }
    };
    join_all(readers.into_iter().map(wait).collect::<Vec<_>>()).await;
}

/// This node may be one of them.
fn owners_of_heirs(
    catalog: &Catalog,
    writers: &[ShardId],
    own: Option<ShardId>,
) -> impl Iterator<Item = Incarnation> + use<> {
    let heirs =
        writers.iter().filter(|&&writer| Some(writer) != own).flat_map(|&writer| catalog.heirs_of(writer));
    heirs.filter_map(|heir| heir.owner).collect::<BTreeSet<_>>().into_iter()
}

/// The wait for one reader.
struct Waiting<'a> {
    owner: &'a Owner,
    tail: &'a Arc<Catalog>,
    writers: &'a [ShardId],
    own: Option<ShardId>,
    /// Those of its pins that were in the way.
    pins: Vec<PinId>,
}

impl Waiting<'_> {
    async fn for_outsiders(&self) {
        while self.pins.iter().any(|&pin| self.owner.log.current().has_pin(pin)) {
            if self.keeps_too_much() {
                self.end(&self.pins, "it keeps too many bytes").await;
            }
            sleep(HEARTBEAT).await;
        }
    }

    async fn for_member(&self, holder: Incarnation) {
        let (mut before, mut heard) = (None, Instant::now());
        loop {
            let catalog = self.owner.log.current();
            let Some(member) = catalog.member(holder) else { return };
            // By the newest catalog, since an heir's owner gets a pin when that moves.
            let keeps = |pin: &windlass_catalog::Pin| self.writers.iter().any(|&writer| pin.keeps(writer));
            let pins: Vec<_> = catalog.pins_of(holder).filter(keeps).map(|pin| pin.id).collect();
            if pins.is_empty() && owners_of_heirs(&catalog, self.writers, self.own).all(|it| it != holder) {
                return;
            }
            let release =
                Release { holder, sequence: self.tail.sequence(), writers: self.writers.into(), before };
            match self.owner.reader.release(member, release).await {
                Some(Reply::Released) => return,
                Some(Reply::StillReading { before: first }) => {
                    (before, heard) = (Some(first), Instant::now())
                }
                _ => sleep(self.owner.env.jitter(HEARTBEAT)).await,
            }
            if heard.elapsed() > SILENCE {
                self.end(&pins, "its holder does not answer").await;
            } else if self.keeps_too_much() {
                self.end(&pins, "it keeps too many bytes").await;
            }
        }
    }

    fn keeps_too_much(&self) -> bool {
        self.owner.pinned.used() > self.owner.pinned.limit()
    }

    async fn end(&self, pins: &[PinId], why: &str) {
        for pin in pins {
            if self.owner.log.commit(pin.end()).await.is_ok() {
                tracing::warn!("ended {pin}, because {why}");
                self.owner.metrics.ended_pins.inc();
            }
        }
    }
}
