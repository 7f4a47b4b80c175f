//! Random writes, flushes, deletions, splits, merges and changes of order, against a plain map of what each series holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use windlass_base::{
    ClusterId, ColumnId, Env, Epoch, Seal, Sequence, ShardId, StreamId, StreamPosition, TableId,
};
use windlass_catalog::{Group, LOWEST_LEVEL, Order, OrderId, PlaceBy, Position, Region, ShardRange};
use windlass_manifest::{Edit, FileId, Inheritance, Manifest, Part, Rank};
use windlass_scan::TimeRange;
use windlass_segment::{SegmentFormat, SegmentId, Summary};

type Series = (TableId, Vec<u8>);
type Rows = BTreeMap<Series, u64>;

const OLD_SEAL: Seal = Seal { magic: *b"WLMA", level: LOWEST_LEVEL, cluster: ClusterId(1) };
const TABLES: Range<u32> = 1..6;

struct World {
    env: Env,
    /// Gives out IDs and epochs.
    counter: u32,
    /// In range order.
    shards: Vec<Manifest>,
    files: BTreeMap<FileId, Rows>,
    /// Each slot writes its number to one series.
    stream: Vec<Series>,
    expected: Rows,
}

fn at(slot: u64) -> StreamPosition {
    StreamPosition { stream: StreamId(1), slot }
}

fn region_of(manifest: &Manifest) -> Region {
    Region::new(&manifest.order, manifest.range.unwrap())
}

/// Asks in both ways, which must agree.
fn holds(region: &Region, (table, key): &Series) -> bool {
    let is_held = region.contains(*table, key);
    assert_eq!(region.places(*table).is_some_and(|it| it.contains(key)), is_held);
    is_held
}

impl World {
    fn new(seed: u64) -> Self {
        let (files, stream, expected) = Default::default();
        let shards = vec![Manifest { range: Some(ShardRange::ALL), ..Manifest::empty(ShardId(1)) }];
        Self { env: Env::seeded(seed), counter: 1, shards, files, stream, expected }
    }

    fn next(&mut self) -> u32 {
        self.counter += 1;
        self.counter
    }

    fn below(&self, bound: usize) -> usize {
        self.env.random() as usize % bound
    }

    /// With either of two tags, both, or none.
    fn any_series(&self) -> Series {
        let tags =
            (0..2).filter(|_| self.below(5) > 0).flat_map(|column| [column, 1, b'a' + self.below(3) as u8]);
        (TableId(TABLES.start + self.below(TABLES.len()) as u32), tags.collect())
    }

    fn write(&mut self) {
        let series = self.any_series();
        self.expected.insert(series.clone(), self.stream.len() as u64);
        self.stream.push(series);
    }

    fn stored(&self, manifest: &Manifest) -> Rows {
        let (own, mut rows) = (region_of(manifest), Rows::new());
        for part in &manifest.parts {
            let all = self.files[&part.file()].clone().into_iter();
            rows.extend(all.filter(|it| holds(&own, &it.0) && holds(&part.visible, &it.0)));
        }
        rows
    }

    /// What a new owner would replay.
    fn unflushed(&self, manifest: &Manifest) -> Rows {
        let streamed = manifest.streamed.iter().map(|it| (Region::new(&manifest.order, it.0), it.1));
        let (own, flushed) = (region_of(manifest), Vec::from_iter(streamed.chain(manifest.ahead.clone())));
        let is_due = |&((table, key), slot): &(&Series, u64)| {
            own.contains(*table, key)
                && !flushed.iter().any(|it| at(slot) < it.1 && it.0.contains(*table, key))
        };
        self.stream.iter().zip(0..).filter(is_due).map(|(series, slot)| (series.clone(), slot)).collect()
    }

    fn store(&mut self, shard: ShardId, rank: Rank, rows: Rows) -> Vec<Part> {
        let (set, rows) = (self.next().into(), Vec::from_iter(rows));
        let store = |(rows, part): (&[(Series, u64)], u32)| {
            let hashes = BTreeSet::from_iter(rows.iter().map(|row| PlaceBy::HASH.place(&row.0.1)));
            let (time, bulk) = (TimeRange::ALL, TimeRange::ALL);
            let (id, format, stamp) = (SegmentId { set, part }, SegmentFormat::FIRST, Sequence(0));
            let (tables, hashes) =
                (rows[0].0.0..=rows[rows.len() - 1].0.0, *hashes.first()?..=*hashes.last()?);
            let (bytes, root_bytes, series, points, rollup) = (1000, 1, 1, 1, None);
            let summary = Summary {
                renumbered: Default::default(),
                rollup,
                format,
                id,
                bytes,
                root_bytes,
                tables,
                hashes,
                time,
                bulk,
                series,
                points,
                stamp,
            };
            let part = Part::new(shard, Epoch(1), rank, summary);
            self.files.insert(part.file(), rows.iter().cloned().collect());
            Some(part)
        };
        rows.chunks(7).zip(0..).filter_map(store).collect()
    }

    fn flush(&mut self, index: usize) {
        let (Manifest { shard, range, .. }, rank) = (self.shards[index].clone(), Rank(self.next().into()));
        let parts = self.store(shard, rank, self.unflushed(&self.shards[index]));
        let streamed = vec![(range.unwrap(), at(self.stream.len() as u64))];
        self.shards[index].apply(&Edit::Flush { parts, streamed }).unwrap();
        assert_eq!(self.shards[index].ahead, []);
    }

    /// A deletion that is carried out and retired, while the stream and other shards' segments still have the rows.
    fn delete(&mut self, index: usize) {
        self.flush(index);
        let (mut rows, inputs) = (self.stored(&self.shards[index]), self.shards[index].parts.clone());
        if let Some(series) = rows.keys().nth(self.below(rows.len() + 1)).cloned() {
            rows.remove(&series);
            self.expected.remove(&series);
            let outputs = self.store(self.shards[index].shard, inputs[0].rank, rows);
            self.shards[index].apply(&Edit::Replace { inputs, anchor: 0, outputs }).unwrap();
        }
    }

    fn any_order(&mut self) -> Order {
        let mut groups = ["a", "b", "none"].map(|tag| Group { tag: tag.into(), tables: Vec::new() });
        for table in TABLES {
            groups[self.below(3)].tables.push((TableId(table), ColumnId(self.below(2) as u32)));
        }
        let groups = groups.into_iter().take(self.below(3)).filter(|it| !it.tables.is_empty()).collect();
        Order::new(OrderId(self.next()), groups).unwrap()
    }

    fn replace(&mut self, parents: Range<usize>, order: &Order, range: ShardRange) {
        let cuts =
            (0..self.below(5)).map(|_| self.any_series()).map(|(table, key)| order.position(table, &key));
        let starts: BTreeSet<Position> = cuts.filter(|&at| range.holds(at)).chain([range.start]).collect();
        let mut children = Vec::new();
        for range in range.divide(&Vec::from_iter(starts)).unwrap() {
            let mut inheritance = Inheritance::new(ShardId(self.next()), order, range);
            self.shards[parents.clone()].iter().rev().for_each(|parent| _ = inheritance.offer(parent));
            children.push(inheritance.finish().unwrap());
        }
        self.shards.splice(parents, children);
    }

    fn step(&mut self) {
        let (index, count) = (self.below(self.shards.len()), self.shards.len());
        match self.below(12) {
            0..4 => (0..4).for_each(|_| self.write()),
            4..7 => self.flush(index),
            7 => self.delete(index),
            8 | 9 => {
                let (end, first) = (count.min(index + 1 + self.below(3)), self.shards[index].clone());
                let range =
                    ShardRange { end: self.shards[end - 1].range.unwrap().end, ..first.range.unwrap() };
                self.replace(index..end, &first.order, range);
            }
            _ => {
                let order = self.any_order();
                self.replace(0..count, &order, ShardRange::whole(order.id()));
            }
        }
    }

    fn check(&self) {
        let mut shown = Vec::new();
        for manifest in &self.shards {
            shown.extend(Rows::from_iter(self.stored(manifest).into_iter().chain(self.unflushed(manifest))));
            let stored = manifest.encode(ClusterId(1));
            assert_eq!(Manifest::decode(ClusterId(1), manifest.shard, &stored).as_ref(), Ok(manifest));
            let is_old = |object: &[u8]| OLD_SEAL.open(object).is_ok();
            assert_eq!(is_old(&stored), manifest.level() == LOWEST_LEVEL);
            assert!(is_old(&manifest.spent().encode(ClusterId(1))));
            assert_eq!(
                Part::decode_all(&Part::encode_all(manifest.parts.iter())).as_ref(),
                Ok(&manifest.parts)
            );
        }
        shown.sort();
        assert_eq!(shown, Vec::from_iter(self.expected.clone()));
    }
}

#[test]
fn no_history_of_orders_changes_what_a_series_holds() {
    for seed in 0..60 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for _ in 0..60 {
            world.step();
            world.check();
        }
    }
}

/// So a lowering has only what was written under that order to rewrite.
#[test]
fn a_part_that_has_only_lived_through_an_order_by_a_tag_keeps_no_trace_of_it() {
    for seed in 0..120 {
        let mut world = World::new(seed);
        let live_through = |world: &mut World, order: &Order, reshapes: usize| {
            for _ in 0..reshapes {
                world.replace(0..world.shards.len(), order, ShardRange::whole(order.id()));
                (0..20).for_each(|_| world.write());
                (0..world.shards.len()).for_each(|index| world.flush(index));
            }
        };
        live_through(&mut world, &Order::HASH, 3);
        // Shards that began together give out the same ranks, and volumes leave ranks out of order.
        let shuffled = |rank: Rank| [rank, Rank(rank.0 / 16), Rank(rank.0 % 3)][seed as usize % 3];
        let files = std::mem::take(&mut world.files).into_iter();
        world.files =
            files.map(|(file, rows)| (FileId { rank: shuffled(file.rank), ..file }, rows)).collect();
        world.shards.iter_mut().flat_map(|it| &mut it.parts).for_each(|it| it.rank = shuffled(it.rank));
        let (old, order) = (world.files.clone(), world.any_order());
        // Where ranks tell nothing, two merges may put two segments in opposite orders.
        live_through(&mut world, &order, if seed % 3 == 2 { 1 } else { 3 });
        world.replace(0..world.shards.len(), &Order::HASH, ShardRange::ALL);
        world.check();
        let mut inherited =
            world.shards.iter().flat_map(|it| &it.parts).filter(|it| old.contains_key(&it.file()));
        assert!(inherited.all(|part| part.level() == LOWEST_LEVEL), "seed {seed}");
    }
}

#[test]
fn the_fourth_form_is_pinned() {
    let group = Group { tag: "s".into(), tables: vec![(TableId(3), ColumnId(4))] };
    let order = Order::new(OrderId(2), vec![group]).unwrap();
    let ahead = vec![(ShardRange::ALL.split(Position::new(TableId(5), 6)).unwrap().1.into(), at(7))];
    let manifest =
        Manifest { range: Some(ShardRange::whole(order.id())), order, ahead, ..Manifest::empty(ShardId(9)) };
    let (orders, range, ahead) =
        ([1, 2, 1, 1, b's', 1, 3, 4], [128, 128, 128, 128, 32, 0, 0], [1, 1, 5, 6, 0, 1, 7]);
    let body = [&orders[..], &[9, 0, 0, 0, 0], &range, &[0, 0, 0, 0], &ahead].concat();
    assert_eq!(manifest.encode(ClusterId(1))[windlass_base::SEAL_HEADER_BYTES..], body);
}
