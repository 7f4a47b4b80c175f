//! Random writes, deletions, flushes, compactions, splits and merges, against a plain map of what each series holds.

use std::collections::BTreeMap;

use windlass_base::{
    ClusterId, Env, Epoch, Incarnation, Sequence, ShardId, StreamId, StreamPosition, TableId,
};
use windlass_catalog::{Position, ShardRange};
use windlass_manifest::{Edit, FileId, Manifest, Outdated, Part, Rank, Slot, Unflushed};
use windlass_scan::TimeRange;
use windlass_segment::{SegmentId, Summary};

/// One value for each series.
type Rows = BTreeMap<Position, u64>;

const TABLES: u64 = 3;
const HASHES: u64 = 6;

struct World {
    env: Env,
    /// Gives out IDs, epochs and values.
    counter: u64,
    /// In range order.
    shards: Vec<Manifest>,
    files: BTreeMap<FileId, Rows>,
    wals: BTreeMap<(ShardId, Epoch), Rows>,
    expected: Rows,
    /// For each series, how far its shards have flushed the stream.
    streamed: BTreeMap<Position, u64>,
}

fn all_series() -> impl Iterator<Item = Position> {
    (0..TABLES * HASHES).map(|n| Position::new(TableId(1 + (n / HASHES) as u32), n % HASHES))
}

fn within(rows: &Rows, range: ShardRange) -> impl Iterator<Item = (Position, u64)> {
    rows.iter().filter(move |(at, _)| range.holds(**at)).map(|(&at, &value)| (at, value))
}

impl World {
    fn new(seed: u64) -> Self {
        let (files, wals, expected, streamed) = Default::default();
        let shards = vec![Manifest { range: Some(ShardRange::ALL), ..Manifest::empty(ShardId(1)) }];
        let mut world = Self { env: Env::seeded(seed), counter: 1, shards, files, wals, expected, streamed };
        world.claim(0);
        world
    }

    fn next(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn below(&self, bound: usize) -> usize {
        self.env.random() as usize % bound
    }

    fn range(&self, index: usize) -> ShardRange {
        self.shards[index].range.unwrap()
    }

    fn series(&self, index: usize) -> Vec<Position> {
        all_series().filter(|at| self.range(index).holds(*at)).collect()
    }

    fn claim(&mut self, index: usize) {
        let epoch = Epoch(self.next());
        self.shards[index].apply(&Edit::Claim { epoch }).unwrap();
        self.begin_log(index);
    }

    /// As an owner does that has a WAL of its own.
    fn begin_log(&mut self, index: usize) {
        let Manifest { shard, claimed, ref mut logs, .. } = self.shards[index];
        let (incarnation, from, visible) = (Incarnation(1), Slot::FIRST, ShardRange::ALL.into());
        logs.push(Unflushed { shard, epoch: claimed.unwrap(), incarnation, from, until: None, visible });
    }

    fn stored(&self, parts: &[Part], range: ShardRange) -> Rows {
        let rows = parts
            .iter()
            .flat_map(|part| within(&self.files[&part.file()], part.visible.ungrouped().unwrap()));
        within(&rows.collect(), range).collect()
    }

    fn logged(&self, index: usize) -> Rows {
        let logs = self.shards[index].logs.iter();
        let rows = logs.filter_map(|log| {
            Some(within(self.wals.get(&(log.shard, log.epoch))?, log.visible.ungrouped().unwrap()))
        });
        within(&rows.flatten().collect(), self.range(index)).collect()
    }

    /// Writes a set of up to two segments.
    fn store(&mut self, index: usize, rank: Rank, rows: Rows) -> Vec<Part> {
        let (set, rows) = (self.next(), Vec::from_iter(rows));
        let Manifest { shard, claimed, .. } = self.shards[index];
        let store = |(rows, part): (&[(Position, u64)], u32)| {
            let hashes = rows.iter().map(|row| row.0.hash);
            let summary = Summary {
                renumbered: Default::default(),
                rollup: None,
                format: windlass_segment::SegmentFormat::FIRST,
                id: SegmentId { set, part },
                bytes: 1000,
                root_bytes: 1,
                tables: rows[0].0.table..=rows[rows.len() - 1].0.table,
                hashes: hashes.clone().min().unwrap()..=hashes.max().unwrap(),
                time: TimeRange::at(0),
                bulk: TimeRange::at(0),
                series: 1,
                points: 1,
                stamp: Sequence(0),
            };
            let part = Part::new(shard, claimed.unwrap(), rank, summary);
            self.files.insert(part.file(), rows.iter().copied().collect());
            part
        };
        rows.chunks(rows.len().div_ceil(2).max(1)).zip(0..).map(store).collect()
    }

    fn write(&mut self, index: usize) {
        let (series, value) = (self.series(index), self.next());
        let (at, Manifest { shard, claimed, .. }) = (series[self.below(series.len())], &self.shards[index]);
        self.wals.entry((*shard, claimed.unwrap())).or_default().insert(at, value);
        self.expected.insert(at, value);
    }

    fn flush(&mut self, index: usize) {
        let Manifest { shard, claimed, ref parts, .. } = self.shards[index];
        let rank = parts.last().map_or(Rank::NONE, |part| part.rank).next(claimed.unwrap());
        let (parts, slot) = (self.store(index, rank, self.logged(index)), self.next());
        let streamed =
            vec![(self.shards[index].range.unwrap(), StreamPosition { stream: StreamId(1), slot })];
        self.shards[index].apply(&Edit::Flush { parts, streamed }).unwrap();
        self.begin_log(index);
        self.wals.remove(&(shard, claimed.unwrap()));
        self.streamed.extend(self.series(index).into_iter().map(|at| (at, slot)));
    }

    /// Rewrites adjacent parts, leaving out one series if it is given.
    fn compact(&mut self, index: usize, inputs: Vec<Part>, without: Option<Position>) {
        if inputs.is_empty() {
            return;
        }
        let (mut rows, anchor) = (self.stored(&inputs, self.range(index)), self.below(inputs.len()));
        rows.retain(|&at, _| Some(at) != without);
        let outputs = self.store(index, inputs[anchor].rank, rows);
        let edit = Edit::Replace { inputs, anchor, outputs };
        self.shards[index].apply(&edit).unwrap();
        assert_eq!(self.shards[index].apply(&edit), Err(Outdated));
    }

    /// A deletion that is carried out and retired, so that nothing remembers it.
    fn delete(&mut self, index: usize) {
        let series = self.series(index);
        let at = series[self.below(series.len())];
        self.flush(index);
        self.compact(index, self.shards[index].parts.clone(), Some(at));
        self.expected.remove(&at);
    }

    fn split(&mut self, index: usize) {
        let cuts = self.series(index).into_iter().skip(1).filter(|_| self.below(4) == 0);
        let starts: Vec<_> = [self.range(index).start].into_iter().chain(cuts).collect();
        let parent = self.shards.remove(index);
        for (child, &start) in starts.iter().enumerate() {
            let end = starts.get(child + 1).copied().or(parent.range.unwrap().end);
            let id = ShardId(self.next() as u32);
            self.shards.insert(index + child, parent.project(id, ShardRange { start, end }));
            self.claim(index + child);
        }
        let children = &self.shards[index..][..starts.len()];
        for part in &parent.parts {
            let shares = children.iter().map(|child| part.bytes_in(&child.range.unwrap().into()));
            assert_eq!(shares.sum::<u64>(), part.bytes_in(&parent.range.unwrap().into()));
        }
    }

    fn merge(&mut self, index: usize) {
        let (id, end) = (ShardId(self.next() as u32), self.shards.len().min(index + 2 + self.below(3)));
        let parents = self.shards.drain(index..end).map(|parent| parent.project(id, parent.range.unwrap()));
        let merged = parents.reduce(|lower, upper| lower.union(upper).unwrap()).unwrap();
        self.shards.insert(index, merged);
        self.claim(index);
    }

    fn step(&mut self) {
        let index = self.below(self.shards.len());
        match self.below(16) {
            0..6 => (0..4).for_each(|_| self.write(index)),
            6..9 => self.flush(index),
            9..11 => {
                let parts = &self.shards[index].parts;
                let inputs = parts.iter().skip(self.below(parts.len() + 1)).take(self.below(4));
                self.compact(index, inputs.cloned().collect(), None);
            }
            11 => self.delete(index),
            12 => self.claim(index),
            13 => self.split(index),
            _ => self.merge(index),
        }
    }

    fn check(&self) {
        let (mut shown, mut streamed) = (Rows::new(), BTreeMap::new());
        for (index, manifest) in self.shards.iter().enumerate() {
            shown.extend(self.stored(&manifest.parts, self.range(index)));
            shown.extend(self.logged(index));
            for (range, position) in &manifest.streamed {
                let series = all_series().filter(|at| range.holds(*at));
                series.for_each(|at| assert_eq!(streamed.insert(at, position.slot), None));
            }
            assert!(manifest.parts.is_sorted_by_key(|part| part.rank));
            assert!(manifest.logs.iter().all(|log| !manifest.is_past(log.epoch)));
            let stored = manifest.encode(ClusterId(1));
            assert_eq!(Manifest::decode(ClusterId(1), manifest.shard, &stored).as_ref(), Ok(manifest));
        }
        assert_eq!((&shown, &streamed), (&self.expected, &self.streamed));
    }
}

#[test]
fn no_history_of_splits_and_merges_changes_what_a_series_holds() {
    for seed in 0..200 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for _ in 0..150 {
            world.step();
            world.check();
        }
    }
}

#[test]
fn a_split_and_a_merge_leave_each_segment_listed_once() {
    let mut world = World::new(1);
    for _ in 0..5 {
        (0..20).for_each(|_| world.write(0));
        world.flush(0);
    }
    let files = |world: &World| world.shards[0].parts.iter().map(Part::file).collect::<Vec<_>>();
    let before = files(&world);
    for _ in 0..10 {
        world.split(0);
        while world.shards.len() > 1 {
            world.merge(0);
        }
        assert_eq!(files(&world), before);
    }
}
