//! How streams are placed in a cluster that has no homes, as at level 67. It can go once no such level can be held.
//!
//! Each writer decides by its own load when to end its generation: to leave the stream to another member, to divide it, to
//! even out its load, to share it with standing streams that are empty, or to fold it into a newer one.

mod division;
mod heirs;
pub(crate) mod standing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use windlass_catalog::{Catalog, Destination, Handoff, Stream};

use self::division::{BATCH_BYTES, Division, Loads, tail_of};
pub(super) use self::heirs::heir;
use self::heirs::is_active;
use super::{Retirement, Writer};
use crate::config::PING_PATIENCE;
use crate::history;
use crate::slot::SUMMARY_SLOTS;
use crate::streams::Node;

/// How often the load is measured.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A stream is also divided when its writer's threads run, or wait for a core, for this share of the time. A small
/// machine, or one whose network costs it much, gets there long before the stream has many bytes.
const STRAINED: f64 = 0.45;
/// The same where each stream adds to the bill, or takes puts from the others.
const STRAINED_IF_BILLED: f64 = 0.75;
/// Below this many bytes a second, the stream is not what strains its writer.
const SMALLEST_DIVIDED: f64 = (3 << 20) as f64;
/// With more streams than this, that least load grows with their number, unless it lasts for this many looks. Each new stream
/// costs every node a connection and holds writes up for a moment, and the burst that follows would otherwise divide it again.
const MANY_STREAMS: f64 = 12.0;
const LASTING_LOOKS: u32 = 4;
/// About how long a stream must be light before it is folded into another.
const CALM: Duration = Duration::from_secs(5);
/// Streams are folded while they take less than this share of the load that divides one, together.
const FOLD_BELOW: f64 = 0.65;
/// A stream that cannot be divided compares itself with this many others, about this often, and gives some shards to the
/// lightest if that has less than this share of its load.
const COMPARED: usize = 3;
const EVEN_OUT_EVERY: Duration = Duration::from_secs(3);
const MUCH_LIGHTER: f64 = 0.7;

/// Divides a stream whose writers fall silent one after another, by the load in its last slots. It is most likely more than one
/// member can take, and the next would drown before it could divide it.
pub(crate) async fn relief(node: &Node, catalog: &Catalog, stream: &Stream, end: u64) -> Vec<Handoff> {
    if !node.links.follows_recent_seal(stream.id) || catalog.home_plan().is_some() {
        return Vec::new();
    }
    let mut last = (end.saturating_sub(SUMMARY_SLOTS).max(stream.trimmed_to())..end).collect();
    let slots = history::load(&node.bucket, catalog.cluster(), stream, &mut last).await.unwrap_or_default();
    let parts = slots.values().flat_map(|slot| &slot.parts);
    let loads: Vec<_> = parts.map(|it| (it.database, it.range, u64::from(it.length) + BATCH_BYTES)).collect();
    let total = loads.iter().map(|&(.., bytes)| bytes as f64).sum::<f64>();
    // Into three, which is as many as this node and the other reserves can take.
    match loads.is_empty() {
        true => Vec::new(),
        false => Division { catalog, stream: stream.id }.divide(&loads, total * 0.7, node.me),
    }
}

impl Writer {
    /// Returns when this generation should end.
    pub(super) async fn balance(&self) -> Retirement {
        let mut catalogs = self.node.log.subscribe_topology();
        let unsuited = async { drop(catalogs.wait_for(|catalog| self.should_leave(catalog)).await) };
        tokio::select! {
            biased;
            () = unsuited => Retirement { leaves: true, handoffs: Vec::new() },
            handoffs = self.watch_load() => Retirement { leaves: false, handoffs },
        }
    }

    /// Whether another member is better placed, because this one is about to stop or has other work.
    fn should_leave(&self, catalog: &Catalog) -> bool {
        heir(catalog, &self.stream).is_some_and(|heir| is_active(catalog, heir))
    }

    async fn watch_load(&self) -> Vec<Handoff> {
        let node = &*self.node;
        let (mut looked, mut demand) = (Instant::now(), node.env.cpu_demand());
        let (mut calm_until, mut usual, mut last_strain) = (looked + CALM, 0.0, 0.0);
        let (mut even_out_due, mut heavy_looks) = (looked + self.env.jitter(EVEN_OUT_EVERY), 0);
        loop {
            sleep(LOOK_EVERY).await;
            let seconds = std::mem::replace(&mut looked, Instant::now()).elapsed().as_secs_f64();
            let (loads, waiting, batches) = {
                let index = &mut self.feed.lock().index;
                (index.take_loads(), index.waiting_bytes(), std::mem::take(&mut index.recent_batches))
            };
            node.note_backlog(self.stream.id, waiting);
            let bytes = loads.iter().map(|&(.., bytes)| bytes as f64).sum::<f64>();
            let before = std::mem::replace(&mut demand, node.env.cpu_demand());
            let strained = if node.bucket.kind().is_billed() { STRAINED_IF_BILLED } else { STRAINED };
            let strain = demand.saturating_sub(before).as_secs_f64() / seconds / strained;
            // Over two looks, since a flush takes a whole core for a moment.
            let lasting = strain.min(std::mem::replace(&mut last_strain, strain));
            let (rate, work) = (bytes / seconds, (bytes + (batches as u64 * BATCH_BYTES) as f64) / seconds);
            let catalog = node.log.current();
            let carrying = catalog.carrying_streams().count();
            self.carrying_streams.store(carrying, Relaxed);
            let load_over =
                |smallest: f64| (rate / node.config.divide_above as f64).max(lasting.min(work / smallest));
            // A stream is divided above 1.
            let load = load_over(SMALLEST_DIVIDED);
            usual = load.max(usual * 0.8 + load * 0.2);
            self.load_percent.store((usual * 100.0) as u64, Relaxed);
            heavy_looks = if load > 1.0 { heavy_looks + 1 } else { 0 };
            let is_sudden = load_over(SMALLEST_DIVIDED * (carrying as f64 / MANY_STREAMS).max(1.0)) > 1.0;
            let handoffs = match is_sudden || heavy_looks >= LASTING_LOOKS {
                true => self.division(&catalog).divide(&loads, bytes / load, node.me),
                false => self.division(&catalog).share(&loads),
            };
            if !handoffs.is_empty() {
                return handoffs;
            }
            if let Some(fold) = self.fold_into_own(&catalog) {
                return vec![fold];
            }
            if load > 1.0 && even_out_due <= looked {
                even_out_due = looked + self.env.jitter(EVEN_OUT_EVERY);
                if let Some(handoff) = self.even_out(&catalog, &loads, usual).await {
                    return vec![handoff];
                }
            }
            if usual > FOLD_BELOW || catalog.standing_streams().any(|it| it.id == self.stream.id) {
                calm_until = looked + CALM;
            } else if calm_until <= looked {
                calm_until = looked + self.env.jitter(CALM / 2);
                if let Some(fold) = self.fold(&catalog, FOLD_BELOW - usual).await {
                    return vec![fold];
                }
            }
        }
    }

    fn division<'a>(&self, catalog: &'a Catalog) -> Division<'a> {
        Division { catalog, stream: self.stream.id }
    }

    pub fn load_percent(&self) -> u64 {
        self.load_percent.load(Relaxed)
    }

    /// Once every member writes a stream, the heaviest limits the whole cluster: requests in flight pile up before it.
    async fn even_out(&self, catalog: &Catalog, loads: &Loads, load: f64) -> Option<Handoff> {
        let is_other = |it: &&Arc<Stream>| it.writer() != self.node.me && is_active(catalog, it.writer());
        // A member's newest stream is the one into which it folds its others.
        let newest: BTreeMap<_, _> = catalog.streams().filter(is_other).map(|it| (it.writer(), it)).collect();
        let mut others: Vec<_> = newest.into_values().collect();
        others.sort_by_cached_key(|_| self.env.random());
        let ask = async |stream| Some((self.node.ping(catalog, stream, PING_PATIENCE).await?, stream));
        let answers =
            join_all(others.into_iter().take(COMPARED).map(|it| ask(&**it)).collect::<Vec<_>>()).await;
        let (percent, lightest) = answers.into_iter().flatten().min_by_key(|&(percent, _)| percent)?;
        let share = Some(percent as f64 / 100.0 / load).filter(|&share| share < MUCH_LIGHTER)?;
        let shards = tail_of(self.division(catalog).weighed_shards(loads), (1.0 - share) / 2.0);
        let is_newer = lightest.id > self.stream.id;
        let to =
            if is_newer { Destination::Existing(lightest.id) } else { Destination::New(lightest.writer()) };
        (!shards.is_empty()).then_some(Handoff { shards, to })
    }

    /// A member that writes two streams makes twice the puts for nothing.
    fn fold_into_own(&self, catalog: &Catalog) -> Option<Handoff> {
        let newest = catalog.streams().filter(|it| it.writer() == self.node.me).last()?.id;
        let is_kept =
            newest == self.stream.id || catalog.standing_streams().any(|it| it.id == self.stream.id);
        let shards =
            (!is_kept).then(|| self.division(catalog).shards()).filter(|shards| !shards.is_empty())?;
        Some(Handoff { shards, to: Destination::Existing(newest) })
    }

    /// Gives everything to the next stream, if its load is below `room`.
    async fn fold(&self, catalog: &Catalog, room: f64) -> Option<Handoff> {
        let shards = Some(self.division(catalog).shards()).filter(|shards| !shards.is_empty())?;
        let carries =
            |id| catalog.shards().any(|shard| catalog.route(shard).is_some_and(|it| it.stream == id));
        let newer: Vec<_> = catalog.streams().filter(|stream| stream.id > self.stream.id).collect();
        let next = newer.iter().find(|stream| carries(stream.id)).or(newer.last())?;
        let load = self.node.ping(catalog, next, PING_PATIENCE).await?;
        (load as f64 / 100.0 < room).then_some(Handoff { shards, to: Destination::Existing(next.id) })
    }
}
