//! Deciding when a writer ends its own generation: to leave the stream to another member, to divide it, to even out its load, to share
//! it with standing streams that are empty, or to fold it into a newer one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use windlass_base::{DatabaseId, HashMap, Incarnation, ShardId};
use windlass_catalog::{Catalog, Database, Destination, Handoff, MemberState, ShardRange, Stream};

use super::{Retirement, Writer};
use crate::config::PING_PATIENCE;

/// How often the load is measured.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A stream is also divided when its writer's threads run, or wait for a core, for this share of the time. A small
/// machine, or one whose network costs it much, gets there long before the stream has many bytes.
const STRAINED: f64 = 0.45;
/// The same where each stream adds to the bill, or takes puts from the others.
const STRAINED_IF_BILLED: f64 = 0.75;
/// Below this many bytes a second, the stream is not what strains its writer.
const SMALLEST_DIVIDED: f64 = (4 << 20) as f64;
/// Towards that, each batch counts as this many bytes more: a storm of one-line writes strains a writer too.
const BATCH_BYTES: f64 = (8 << 10) as f64;
/// With more streams than this, that least load grows with their number. Each new stream costs every node a connection
/// and holds writes up for a moment, and the burst that follows would otherwise divide it again.
const MANY_STREAMS: f64 = 12.0;
/// About how long a stream must be light before it is folded into another.
const CALM: Duration = Duration::from_secs(8);
/// Streams are folded while they take less than this share of the load that divides one, together.
const FOLD_BELOW: f64 = 0.65;
/// A stream that cannot be divided compares itself with this many others, about this often, and gives some shards to the
/// lightest if that has less than this share of its load.
const COMPARED: usize = 3;
const EVEN_OUT_EVERY: Duration = Duration::from_secs(3);
const MUCH_LIGHTER: f64 = 0.7;
/// No stream is opened for less than this share of that load.
const WORTH_A_STREAM: f64 = 0.125;

/// The bytes that each range was sent since the last look.
type Loads = [(DatabaseId, ShardRange, u64)];

impl Writer {
    pub(super) async fn balance(&self) {
        let mut catalogs = self.node.log.subscribe_topology();
        let unsuited = async { drop(catalogs.wait_for(|catalog| self.should_leave(catalog)).await) };
        let retirement = tokio::select! {
            biased;
            () = unsuited => Retirement { leaves: true, handoffs: Vec::new() },
            handoffs = self.watch_load() => Retirement { leaves: false, handoffs },
        };
        self.close_intake(Some(retirement));
    }

    /// Whether another member is better placed, because this one is about to stop or has other work.
    fn should_leave(&self, catalog: &Catalog) -> bool {
        let me = self.node.me;
        let is_active = |id| catalog.member(id).is_some_and(|member| member.state == MemberState::Active);
        let Some(heir) = self.heir(catalog).filter(|&heir| is_active(heir)) else { return false };
        let writes = |id| catalog.streams().filter(move |stream| stream.writer() == id);
        let has_other_work = catalog.coordinator() == Some(me) || writes(me).any(|it| it.id > self.stream.id);
        !is_active(me)
            || has_other_work && writes(heir).next().is_none() && catalog.coordinator() != Some(heir)
    }

    async fn watch_load(&self) -> Vec<Handoff> {
        let node = &*self.node;
        let (mut looked, mut demand) = (Instant::now(), node.env.cpu_demand());
        let (mut calm_until, mut usual, mut last_strain) = (looked + CALM, 0.0, 0.0);
        let mut even_out_due = looked + self.env.jitter(EVEN_OUT_EVERY);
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
            let (rate, work) = (bytes / seconds, (bytes + batches as f64 * BATCH_BYTES) / seconds);
            let catalog = node.log.current();
            let smallest = SMALLEST_DIVIDED * (catalog.streams().len() as f64 / MANY_STREAMS).max(1.0);
            // A stream is divided above 1.
            let load = (rate / node.config.divide_above as f64).max(lasting.min(work / smallest));
            usual = load.max(usual * 0.8 + load * 0.2);
            self.load_percent.store((usual * 100.0) as u64, Relaxed);
            let handoffs = if load > 1.0 {
                self.divide(&catalog, &loads, bytes / load)
            } else {
                self.share(&catalog, &loads)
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

    pub fn load_percent(&self) -> u64 {
        self.load_percent.load(Relaxed)
    }

    /// This stream's shards, with neighbours side by side.
    fn shards(&self, catalog: &Catalog) -> Vec<ShardId> {
        let all = catalog.databases().flat_map(|database| database.shards());
        all.filter(|it| catalog.route(it).is_some_and(|it| it.stream == self.stream.id))
            .map(|it| it.id)
            .collect()
    }

    /// The same, each with its bytes.
    fn weighed_shards(&self, catalog: &Catalog, loads: &Loads) -> Vec<(ShardId, f64)> {
        let mut by_shard = HashMap::<ShardId, f64>::default();
        for &(database, range, bytes) in loads {
            let shards = catalog.database(database).map_or(&[][..], |database| database.shards_in(range));
            shards
                .iter()
                .for_each(|it| *by_shard.entry(it.id).or_default() += bytes as f64 / shards.len() as f64);
        }
        self.shards(catalog).into_iter().map(|id| (id, by_shard.get(&id).copied().unwrap_or(0.0))).collect()
    }

    /// Cuts the shards into runs of about half of `limit` bytes each, for empty streams and then for members that write none.
    fn divide(&self, catalog: &Catalog, loads: &Loads, limit: f64) -> Vec<Handoff> {
        let is_free = |id: &Incarnation| catalog.streams().all(|stream| stream.writer() != *id);
        let active = catalog.possible_writers().into_iter().filter(|it| it.state == MemberState::Active);
        let mut free: Vec<_> = active.map(|member| member.incarnation).filter(is_free).collect();
        // Other writers may be dividing at this moment, and must not all choose the same members.
        let others = free.iter().filter(|&&it| Some(it) != catalog.coordinator()).count();
        let rank = catalog.streams().position(|stream| stream.id == self.stream.id).unwrap_or(0);
        free[..others].rotate_left(rank * others / catalog.streams().len().max(1));
        let empty = self.empty_streams(catalog);
        let runs = runs(
            self.weighed_shards(catalog, loads),
            limit / 2.0,
            limit * WORTH_A_STREAM,
            empty.len() + free.len() + 1,
        );
        let to_others =
            runs.into_iter().skip(1).zip(empty.into_iter().chain(free.into_iter().map(Destination::New)));
        to_others.map(|(shards, to)| Handoff { shards, to }).collect()
    }

    /// The standing streams that carry nothing, and may take shards from this one.
    fn empty_streams(&self, catalog: &Catalog) -> Vec<Destination> {
        let newer = catalog.standing_streams().map(|stream| stream.id).filter(|&id| id > self.stream.id);
        newer.filter(|&id| !catalog.is_stream_used(id)).map(Destination::Existing).collect()
    }

    /// Gives whole databases to the empty streams, if this stream has the most. That is how a cluster that has grown
    /// comes to use them before the load divides it.
    fn share(&self, catalog: &Catalog, loads: &Loads) -> Vec<Handoff> {
        let empty = self.empty_streams(catalog);
        if empty.is_empty() {
            return Vec::new();
        }
        let mut carried = BTreeMap::<_, Vec<_>>::new();
        for database in catalog.databases() {
            let stream = catalog.route(&database.shards()[0]).map(|route| route.stream);
            carried.entry(stream).or_default().push(database);
        }
        let fullest = carried.iter().max_by_key(|(_, databases)| databases.len());
        let Some((_, mine)) = fullest.filter(|it| *it.0 == Some(self.stream.id)) else { return Vec::new() };
        // Half by their bytes and half by their number, since the load may be yet to come.
        let (mut bytes, total) =
            (HashMap::<_, u64>::default(), loads.iter().map(|it| it.2).sum::<u64>().max(1));
        loads.iter().for_each(|&(database, _, load)| *bytes.entry(database).or_default() += load);
        let weight = |id| 1.0 + (bytes.get(&id).unwrap_or(&0) * mine.len() as u64) as f64 / total as f64;
        let weighted: Vec<_> = mine.iter().map(|&database| (database, weight(database.id))).collect();
        let runs = runs(weighted, 1.0, 1.0, empty.len() + 1).into_iter().skip(1);
        let shards =
            |run: Vec<&Arc<Database>>| run.iter().flat_map(|it| it.shards()).map(|it| it.id).collect();
        runs.map(shards).zip(empty).map(|(shards, to)| Handoff { shards, to }).collect()
    }

    /// Once every member writes a stream, the heaviest limits the whole cluster: requests in flight pile up before it.
    async fn even_out(&self, catalog: &Catalog, loads: &Loads, load: f64) -> Option<Handoff> {
        let is_active = |id| catalog.member(id).is_some_and(|it| it.state == MemberState::Active);
        let is_other = |it: &&Arc<Stream>| it.writer() != self.node.me && is_active(it.writer());
        // A member's newest stream is the one into which it folds its others.
        let newest: BTreeMap<_, _> = catalog.streams().filter(is_other).map(|it| (it.writer(), it)).collect();
        let mut others: Vec<_> = newest.into_values().collect();
        others.sort_by_cached_key(|_| self.env.random());
        let ask = async |stream| Some((self.node.ping(catalog, stream, PING_PATIENCE).await?, stream));
        let answers =
            join_all(others.into_iter().take(COMPARED).map(|it| ask(&**it)).collect::<Vec<_>>()).await;
        let (percent, lightest) = answers.into_iter().flatten().min_by_key(|&(percent, _)| percent)?;
        let share = Some(percent as f64 / 100.0 / load).filter(|&share| share < MUCH_LIGHTER)?;
        let shards = tail_of(self.weighed_shards(catalog, loads), (1.0 - share) / 2.0);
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
        let shards = (!is_kept).then(|| self.shards(catalog)).filter(|shards| !shards.is_empty())?;
        Some(Handoff { shards, to: Destination::Existing(newest) })
    }

    /// Gives everything to the next stream, if its load is below `room`.
    async fn fold(&self, catalog: &Catalog, room: f64) -> Option<Handoff> {
        let shards = Some(self.shards(catalog)).filter(|shards| !shards.is_empty())?;
        let carries =
            |id| catalog.shards().any(|shard| catalog.route(shard).is_some_and(|it| it.stream == id));
        let newer: Vec<_> = catalog.streams().filter(|stream| stream.id > self.stream.id).collect();
        let next = newer.iter().find(|stream| carries(stream.id)).or(newer.last())?;
        let load = self.node.ping(catalog, next, PING_PATIENCE).await?;
        (load as f64 / 100.0 < room).then_some(Handoff { shards, to: Destination::Existing(next.id) })
    }
}

/// Cuts a list into at most `most` runs of equal load, each of about `usual` and none below `least`.
fn runs<T>(items: Vec<(T, f64)>, usual: f64, least: f64, most: usize) -> Vec<Vec<T>> {
    let mut left: f64 = items.iter().map(|(_, load)| load).sum();
    let mut to_make = ((left / usual).ceil() as usize).clamp(1, most);
    let (mut runs, mut last) = (vec![Vec::new()], 0.0);
    for (item, load) in items {
        let share = (last + left) / to_make as f64;
        if to_make > 1 && last + load / 2.0 > share && last >= least && left >= least {
            runs.push(Vec::new());
            (to_make, last) = (to_make - 1, 0.0);
        }
        runs.last_mut().expect("there is one").push(item);
        (last, left) = (last + load, left - load);
    }
    runs
}

/// Items from the end of a list that have at most about this share of its load, and at least half of that.
fn tail_of<T>(items: Vec<(T, f64)>, share: f64) -> Vec<T> {
    let wanted = share * items.iter().map(|(_, load)| load).sum::<f64>();
    let mut left = wanted;
    let fits = |&(_, load): &(T, f64)| {
        let fits = load > 0.0 && load < left * 1.5;
        left -= if fits { load } else { 0.0 };
        fits
    };
    let taken = items.into_iter().rev().filter(fits).map(|(item, _)| item).collect();
    if left <= wanted / 2.0 { taken } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use super::runs;

    #[test]
    fn a_stream_is_cut_into_even_runs_and_never_for_next_to_nothing() {
        let cut = |loads: &[f64], most| runs(loads.iter().copied().enumerate().collect(), 16.0, 4.0, most);
        assert_eq!(cut(&[8.0; 6], 9), [[0, 1], [2, 3], [4, 5]]);
        assert_eq!(cut(&[8.0; 6], 2), [[0, 1, 2], [3, 4, 5]]);
        assert_eq!(cut(&[3.0, 3.0, 90.0, 3.0, 3.0], 9), [vec![0, 1], vec![2], vec![3, 4]]);
        assert_eq!(cut(&[1.0, 90.0, 1.0], 9), [[0, 1, 2]]);
    }
}
