//! An owner's standing question to each stream's writer: here is what I have flushed, now what is due?

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{HashMap, HashSet, Sequence, ShardId, StreamId, obeys};
use windlass_stream::Report;

use super::follow::fetch_together;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::view::Phase;

/// Shards share a fetch up to this many bytes, or this many shards. Their queries wait while it is applied.
const SHARED_BYTES: u64 = 128 << 10;
const SHARED_SHARDS: usize = 256;
/// How often a busy owner looks at all its shards for progress to report.
const REPORT_EVERY: Duration = Duration::from_millis(250);

pub(crate) async fn attend_streams(owner: Arc<Owner>) {
    let (mut topology, mut known) = (owner.log.subscribe_topology(), HashSet::default());
    loop {
        let catalog = owner.log.current();
        known.retain(|&stream| catalog.stream(stream).is_some());
        for stream in catalog.streams().filter(|stream| known.insert(stream.id)) {
            owner.env.spawn(attend(owner.clone(), stream.id));
        }
        if topology.changed().await.is_err() {
            return;
        }
    }
}

async fn attend(owner: Arc<Owner>, id: StreamId) {
    let (mut topology, mut as_of, mut shards) = (owner.log.subscribe_topology(), Sequence(0), Vec::new());
    let (mut generation, mut reported, mut report_due) = (0, HashMap::default(), Instant::now());
    let (mut halted, mut set_aside) = (Vec::new(), owner.set_aside.subscribe());
    loop {
        topology.mark_unchanged();
        let catalog = owner.log.current();
        let Some(stream) = catalog.stream(id) else { return };
        if std::mem::replace(&mut as_of, catalog.topology_sequence()) != as_of {
            owner.reconcile();
            let is_carried = |it: &Arc<Tenure>| catalog.route(&it.shard).is_some_and(|route| route.uses(id));
            shards = owner.tenures().into_iter().filter(is_carried).map(|it| it.shard.id).collect();
            reported.retain(|shard, _| shards.binary_search(shard).is_ok());
        }
        // Looked up each time, so that no memtable is kept alive here.
        let tenures = || shards.iter().filter_map(|&shard| owner.tenure_of(shard));
        if shards.is_empty() {
            let _ = topology.changed().await;
            continue;
        }
        // A new writer knows neither what has been flushed nor what has been fetched.
        if std::mem::replace(&mut generation, stream.current().number) != generation {
            (reported, report_due) = (HashMap::default(), Instant::now());
            fetch(&owner, id, tenures().map(|tenure| (tenure, 0)));
        }
        let mut flushed: Vec<(ShardId, _)> = Vec::new();
        if report_due <= Instant::now() {
            report_due = Instant::now() + REPORT_EVERY;
            flushed.extend(tenures().map(|it| (it.shard.id, it.contents.lock().places.flushed())));
            flushed.retain(|(shard, position)| reported.get(shard) != Some(position));
            // Until the catalog says that a shard has a manifest, one that lost all its objects would be taken for new. The
            // stream must then still have its rows.
            let manifested = catalog.manifested();
            flushed.retain(|&(shard, _)| {
                manifested.contains(shard) || !obeys("A flush counts once the manifest is on record")
            });
            halted = tenures().filter(|it| it.damage().is_some()).map(|it| it.shard.id).collect();
        }
        let report = Report { flushed: flushed.clone(), halted: halted.clone() };
        let due = tokio::select! {
            biased;
            // The writer holds a question for seconds, and would acknowledge rows meanwhile that nobody can read.
            _ = set_aside.changed() => {
                report_due = Instant::now();
                None
            }
            due = owner.streams.due(&catalog, stream, report) => due,
        };
        let Some(due) = due else { continue };
        reported.extend(flushed);
        // By the newest list, since the question may have been asked before some were assigned.
        let find = |shard| owner.tenure_of(shard);
        due.overdue.into_iter().filter_map(find).for_each(|tenure| tenure.flush_wanted.notify_one());
        fetch(&owner, id, due.waiting.into_iter().filter_map(|(shard, bytes)| Some((find(shard)?, bytes))));
    }
}

/// Has tenures fetch their waiting rows: those with few together, and the others each for itself.
fn fetch(owner: &Arc<Owner>, stream: StreamId, waiting: impl Iterator<Item = (Arc<Tenure>, u64)>) {
    let (mut group, mut total) = (Vec::new(), 0);
    for (tenure, bytes) in waiting {
        if bytes >= SHARED_BYTES || tenure.phase() != Phase::Serving {
            tenure.fetching.poked.notify_one();
            continue;
        }
        group.push(tenure);
        total += bytes;
        if total >= SHARED_BYTES || group.len() == SHARED_SHARDS {
            owner.env.spawn(fetch_together(owner.clone(), stream, std::mem::take(&mut group)));
            total = 0;
        }
    }
    if !group.is_empty() {
        owner.env.spawn(fetch_together(owner.clone(), stream, group));
    }
}
