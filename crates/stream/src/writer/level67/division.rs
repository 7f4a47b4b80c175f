//! Which of a stream's shards should go to which other streams. This does no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use windlass_base::{DatabaseId, HashMap, Incarnation, ShardId, StreamId};
use windlass_catalog::{Catalog, Database, Destination, Handoff, MemberState, ShardRange};

/// No stream is opened for less than this share of the load that divides one.
const WORTH_A_STREAM: f64 = 0.125;

/// Each batch counts as this many bytes more: a storm of one-line writes strains a writer too.
pub(crate) const BATCH_BYTES: u64 = 8 << 10;

/// The bytes that each range was lately sent.
pub(crate) type Loads = [(DatabaseId, ShardRange, u64)];

#[derive(Clone, Copy)]
pub(crate) struct Division<'a> {
    pub catalog: &'a Catalog,
    pub stream: StreamId,
}

impl Division<'_> {
    /// This stream's shards, with neighbours side by side.
    pub fn shards(self) -> Vec<ShardId> {
        self.catalog.shards_on(self.stream).map(|it| it.id).collect()
    }

    /// The same, each with its bytes.
    pub fn weighed_shards(self, loads: &Loads) -> Vec<(ShardId, f64)> {
        let mut by_shard = HashMap::<ShardId, f64>::default();
        for &(database, range, bytes) in loads {
            let shards =
                self.catalog.database(database).map_or(&[][..], |database| database.shards_in(range));
            shards
                .iter()
                .for_each(|it| *by_shard.entry(it.id).or_default() += bytes as f64 / shards.len() as f64);
        }
        self.shards().into_iter().map(|id| (id, by_shard.get(&id).copied().unwrap_or(0.0))).collect()
    }

    /// Cuts the shards into runs of about half of `limit` bytes each, for empty streams and then for members that write none.
    /// The first run stays with `keeper`.
    pub fn divide(self, loads: &Loads, limit: f64, keeper: Incarnation) -> Vec<Handoff> {
        let is_free =
            |id: &Incarnation| *id != keeper && self.catalog.streams().all(|stream| stream.writer() != *id);
        let active = self.catalog.possible_writers().into_iter().filter(|it| it.state == MemberState::Active);
        let fit = active.map(|member| member.incarnation).filter(|&it| !self.catalog.is_unfit_writer(it));
        let mut free: Vec<_> = fit.filter(is_free).collect();
        // Other writers may be dividing at this moment, and must not all choose the same members. But after a seal, only
        // the reserves are ready for the rush.
        let others = free.iter().filter(|&&it| Some(it) != self.catalog.coordinator()).count();
        let rank = self.catalog.streams().position(|stream| stream.id == self.stream).unwrap_or(0);
        let is_sealed = self.catalog.stream(self.stream).is_some_and(|stream| stream.writer() != keeper);
        let rank = if is_sealed { 0 } else { rank };
        free[..others].rotate_left(rank * others / self.catalog.streams().len().max(1));
        let empty = self.empty_streams();
        let runs = runs(
            self.weighed_shards(loads),
            limit / 2.0,
            limit * WORTH_A_STREAM,
            empty.len() + free.len() + 1,
        );
        let to_others =
            runs.into_iter().skip(1).zip(empty.into_iter().chain(free.into_iter().map(Destination::New)));
        to_others.map(|(shards, to)| Handoff { shards, to }).collect()
    }

    /// The standing streams that carry nothing, and may take shards from this one.
    fn empty_streams(self) -> Vec<Destination> {
        let newer = self.catalog.standing_streams().map(|stream| stream.id).filter(|&id| id > self.stream);
        newer.filter(|&id| !self.catalog.is_stream_used(id)).map(Destination::Existing).collect()
    }

    /// Gives whole databases to the empty streams, if this stream has the most. That is how a cluster that has grown
    /// comes to use them before the load divides it.
    pub fn share(self, loads: &Loads) -> Vec<Handoff> {
        let empty = self.empty_streams();
        if empty.is_empty() {
            return Vec::new();
        }
        let mut carried = BTreeMap::<_, Vec<_>>::new();
        for database in self.catalog.databases() {
            let stream = self.catalog.route(&database.shards()[0]).map(|route| route.stream);
            carried.entry(stream).or_default().push(database);
        }
        let fullest = carried.iter().max_by_key(|(_, databases)| databases.len());
        let Some((_, mine)) = fullest.filter(|it| *it.0 == Some(self.stream)) else { return Vec::new() };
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
pub(crate) fn tail_of<T>(items: Vec<(T, f64)>, share: f64) -> Vec<T> {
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
