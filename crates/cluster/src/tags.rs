//! By which tags a database should be cut. No I/O: samples of its traffic go in, and an order comes out.
//!
//! An order costs a scan for each shard that a query visits, and a hop for each row that lies apart from the rest of its request.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use windlass_base::{ColumnId, ColumnKind, HashMap, TableId};
use windlass_catalog::{Database, Group, Order, OrderId, TableSchema};
use windlass_shard::{POINTS_PER_SCAN, RowSample, ScanSample};

use crate::loads::{Load, Loads};

/// What passing a point on to another shard costs, where applying and flushing it costs 1. Where bodies are parsed by
/// whichever node they come to, every point is passed on anyway.
const STRAY_COST: f64 = 0.5;
/// A database is judged as if it had at least this many shards, since a change is cheapest before it has any history.
const MIN_SHARDS: usize = 4;
/// Runs of rows that are longer than the inverse of this are all as good.
const FEW_BREAKS: f64 = 0.02;
/// A table with less than this share of a shard's load gets no tag of its own.
const SMALL_TABLE: f64 = 1.0 / 16.0;
/// A tag with fewer values than this among the samples is not guessed at.
const FEW_VALUES: usize = 16;
/// A gain of less than this share of a database's work may be chance.
const MARGIN: f64 = 0.1;
/// What a change costs, in points: for each shard, and for each stored byte, which wide scans then read once for each shard.
const SHARD_PRICE: f64 = 1e6;
const BYTE_PRICE: f64 = 0.5;
/// Each new shard sifts all of the database's rows since the flush, and all series get a thin segment that must be sorted anew.
/// For each shard, that measures as this many seconds of the database's writes.
const SIFTED_SECONDS: f64 = 30.0;
/// Work is this many times as dear while an owner is pressed, or is taking a shard over. A change then starts a queue that feeds itself.
const UNREST_FACTOR: f64 = 10.0;
/// Most queries are of recent rows, so history beyond this does not count.
const PRICED_BYTES: u64 = 2 << 30;

pub(crate) type Schemas = BTreeMap<TableId, Arc<TableSchema>>;

/// A database's samples, each with the points a second that it stands for.
#[derive(Default)]
pub(crate) struct Usage {
    rows: Vec<(f64, RowSample)>,
    scans: Vec<(f64, ScanSample)>,
    shards: usize,
    stored_bytes: u64,
    bodies_are_passed: bool,
    is_restless: bool,
}

/// Another order for a database.
#[derive(Debug, PartialEq)]
pub(crate) enum Choice {
    /// Every table that has this tag is cut by it, together.
    Shared(String),
    Each(Vec<Group>),
}

impl Choice {
    pub fn groups(&self, schemas: &Schemas) -> Vec<Group> {
        let tag = match self {
            Self::Shared(tag) => tag,
            Self::Each(groups) => return groups.clone(),
        };
        let tables = schemas.values().filter_map(|it| Some((it.id, tag_column(it, tag)?)));
        let group = Group { tag: tag.clone(), tables: tables.take(Order::MAX_TABLES).collect() };
        Vec::from_iter((!group.tables.is_empty()).then_some(group))
    }
}

fn tag_column(schema: &TableSchema, tag: &str) -> Option<ColumnId> {
    schema.column(tag).filter(|it| it.kind == ColumnKind::Tag).map(|it| it.id)
}

fn own_group((table, column): (TableId, ColumnId), schemas: &Schemas) -> Option<Group> {
    Some(Group { tag: schemas.get(&table)?.column_by_id(column)?.name.into(), tables: vec![(table, column)] })
}

impl Usage {
    pub fn of(database: &Database, loads: &Loads, bodies_are_passed: bool) -> Self {
        let is_restless = !database.shards().iter().all(|shard| loads.is_calm(shard));
        let mut usage =
            Self { shards: database.shards().len(), bodies_are_passed, is_restless, ..Self::default() };
        database.shards().iter().filter_map(|shard| loads.of(shard)).for_each(|load| usage.add(load));
        usage
    }

    pub fn of_shard(load: &Load) -> Self {
        let mut usage = Self { shards: 1, ..Self::default() };
        usage.add(load);
        usage
    }

    fn add(&mut self, load: &Load) {
        let Some(traffic) = load.profile.as_ref().map(|it| &it.traffic) else { return };
        self.rows.extend(weighed(&traffic.rows, load.points_per_second));
        self.scans.extend(weighed(&traffic.scans, load.scans_per_second * POINTS_PER_SCAN));
        self.stored_bytes += load.stored_bytes;
    }

    /// Each table with `busy` points a second, and the tag to cut it by before anything has been paid for.
    ///
    /// That is the one that most of its scans name, or else the one with most values, since a load often comes before any
    /// query. Such a tag spreads rows as well as their hash does, so a wrong guess costs no more than none.
    pub fn first_tags(&self, busy: u64) -> Vec<(TableId, ColumnId)> {
        let points = totals(self.rows.iter().map(|(weight, row)| (row.table, *weight)));
        let tag = |table: TableId| {
            let tags = self.rows.iter().filter(|it| it.1.table == table).flat_map(|it| &it.1.tags);
            let values = BTreeSet::from_iter(tags.map(|tag| (tag.column, tag.value)));
            let counts = totals(values.into_iter().map(|it| (it.0, 1.0)));
            let named = |column| {
                let names =
                    |scan: &ScanSample| scan.table == table && scan.named.iter().any(|it| it.0 == column);
                self.scans.iter().filter(|it| names(&it.1)).count()
            };
            let varied = counts.into_iter().map(|it| (it.0, it.1 as usize)).filter(|it| it.1 >= FEW_VALUES);
            Some((table, varied.max_by_key(|&(column, values)| (named(column), values, Reverse(column)))?.0))
        };
        let tables = BTreeSet::from_iter(points.iter().filter(|it| *it.1 >= busy as f64).map(|it| *it.0));
        tables.into_iter().filter_map(tag).collect()
    }

    pub fn first_groups(&self, busy: u64, schemas: &Schemas) -> Vec<Group> {
        self.first_tags(busy).into_iter().filter_map(|it| own_group(it, schemas)).collect()
    }

    /// The tables that are being written. Some come more than once.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.rows.iter().flat_map(|(_, row)| [row.table, row.next_table])
    }

    /// The best order, and how many points a second it surely saves over `present`, which may be less than none.
    pub fn best(&self, present: &Order, schemas: &Schemas) -> (Choice, f64) {
        let name = |row: &RowSample, column| Some(schemas.get(&row.table)?.column_by_id(column)?.name);
        let tags = self.rows.iter().flat_map(|(_, row)| {
            row.tags.iter().filter(|tag| tag.repeats).filter_map(move |tag| name(row, tag.column))
        });
        let mut tags = Vec::from_iter(totals(tags.map(|tag| (tag, 1.0))));
        tags.retain(|it| it.1 * 4.0 >= self.rows.len() as f64);
        tags.sort_by_key(|it| it.0);
        let shared = tags.into_iter().map(|it| Choice::Shared(it.0.into()));
        let choices =
            [Choice::Each(Vec::new()), Choice::Each(self.most_named(schemas))].into_iter().chain(shared);
        let costs = choices
            .filter_map(|it| Some((self.cost(&Order::new(OrderId::TRIAL, it.groups(schemas)).ok()?), it)));
        let (cost, choice) = costs.min_by(|a, b| a.0.total_cmp(&b.0)).expect("no groups make an order");
        (choice, self.cost(present) - cost - MARGIN * (total(&self.rows) + total(&self.scans)))
    }

    /// Adds what `gain` would have saved in some time to what had been `missed`. Returns whether a change has paid for itself by
    /// now. So traffic that keeps changing costs at most twice what the best choices would.
    pub fn has_paid(&self, missed: &mut f64, gain: f64, time: Duration) -> bool {
        *missed = (*missed + gain * time.as_secs_f64()).max(0.0);
        let price =
            SHARD_PRICE * self.shards as f64 + BYTE_PRICE * self.stored_bytes.min(PRICED_BYTES) as f64;
        let price = price + SIFTED_SECONDS * total(&self.rows) * self.pieces();
        gain > 0.0 && *missed > price * if self.is_restless { UNREST_FACTOR } else { 1.0 }
    }

    /// Each table that may come to be cut, by the tag that most of its scans name.
    fn most_named(&self, schemas: &Schemas) -> Vec<Group> {
        let points = totals(self.rows.iter().map(|(weight, row)| (row.table, *weight)));
        let least = total(&self.rows) / self.pieces() * SMALL_TABLE;
        let scans =
            self.scans.iter().filter(|(_, scan)| points.get(&scan.table).is_some_and(|&it| it >= least));
        let named =
            scans.flat_map(|(weight, scan)| scan.named.iter().map(|tag| ((scan.table, tag.0), *weight)));
        let mut named = Vec::from_iter(totals(named));
        named.sort_by(|a, b| a.0.0.cmp(&b.0.0).then(b.1.total_cmp(&a.1)).then(a.0.cmp(&b.0)));
        named.dedup_by_key(|it| it.0.0);
        named.into_iter().filter_map(|it| own_group(it.0, schemas)).collect()
    }

    fn pieces(&self) -> f64 {
        self.shards.max(MIN_SHARDS) as f64
    }

    /// In points a second.
    fn cost(&self, order: &Order) -> f64 {
        let (points, place) = (total(&self.rows).max(1.0), |table| order.at(table, 0).table);
        let value = |row: &RowSample| Some((place(row.table), row.tag_in(order)?.value));
        let by_place = totals(self.rows.iter().map(|(weight, row)| (place(row.table), weight / points)));
        let by_value =
            totals(self.rows.iter().filter_map(|(weight, row)| Some((value(row)?, weight / points))));
        let shards = |share: Option<&f64>| (share.unwrap_or(&0.0) * self.pieces()).max(1.0);

        let visits = |scan: &ScanSample| match scan.position(order) {
            Some(at) => shards(by_value.get(&(at.table, (at.hash >> u32::BITS) as u32))),
            None => shards(by_place.get(&place(scan.table))),
        };
        // The chance that the next row lies in the same shard.
        let together = |row: &RowSample| match row.tag_in(order).filter(|tag| tag.repeats) {
            _ if place(row.next_table) != place(row.table) => 0.0,
            Some(tag) => shards(by_value.get(&(place(row.table), tag.value))).recip(),
            None => shards(by_place.get(&place(row.table))).recip(),
        };
        let breaks =
            self.rows.iter().map(|(weight, row)| weight / points * (1.0 - together(row))).sum::<f64>();
        let strays = (1.0 - self.pieces().recip())
            * (1.0 - (self.request_ends() + FEW_BREAKS) / (breaks + FEW_BREAKS));
        // Of two tags that do as well, the one with more values leaves more room to grow.
        let crowding = by_value.values().map(|share| share * share).sum::<f64>();
        let scans = self.scans.iter().map(|(weight, scan)| weight * visits(scan)).sum::<f64>();
        scans + points * STRAY_COST * (if self.bodies_are_passed { strays.max(0.0) } else { 0.0 } + crowding)
    }

    /// The share of rows that have no tag in common with the next, and so probably end a sender's request.
    fn request_ends(&self) -> f64 {
        let points = total(&self.rows).max(1.0);
        let values = self
            .rows
            .iter()
            .flat_map(|(weight, row)| row.tags.iter().map(move |tag| (tag.value, weight / points)));
        let shares = totals(values);
        // A value that fills a shard says nothing about who sent it.
        let goes_on = |row: &RowSample| {
            row.tags.iter().any(|tag| tag.repeats && shares[&tag.value] * self.pieces() <= 1.0)
        };
        self.rows.iter().filter(|(_, row)| !goes_on(row)).map(|it| it.0).sum::<f64>() / points
    }
}

fn weighed<T: Clone>(samples: &[T], rate: u64) -> impl Iterator<Item = (f64, T)> {
    samples.iter().filter(move |_| rate > 0).map(move |it| (rate as f64 / samples.len() as f64, it.clone()))
}

fn total<T>(samples: &[(f64, T)]) -> f64 {
    samples.iter().map(|it| it.0).sum()
}

fn totals<K: Eq + std::hash::Hash>(amounts: impl Iterator<Item = (K, f64)>) -> HashMap<K, f64> {
    let mut totals = HashMap::default();
    amounts.for_each(|(key, amount)| *totals.entry(key).or_default() += amount);
    totals
}

#[cfg(test)]
mod tests {
    use windlass_base::{DatabaseId, Env};
    use windlass_shard::TagSample;

    use super::*;

    const TAGS: [&str; 4] = ["device", "site", "region", "owner"];
    const DEVICES_PER_VALUE: [u64; 4] = [1, 50, 2_500, 10_000];

    /// The tags of the order that gains, if any does. A request has `run` rows of one site in a row, and `scans` a second name the device.
    fn chosen(seed: u64, tables: u64, run: u64, scans: f64) -> Option<Vec<String>> {
        let env = Env::seeded(seed);
        let table = || TableId(1 + (env.random() % tables) as u32);
        let value = |tag: usize, device: u64| (device / DEVICES_PER_VALUE[tag] * 4 + tag as u64) as u32;
        let row = |_| {
            let (device, other) = (env.random() % 10_000, env.random() % 10_000);
            let next = if env.random().is_multiple_of(run) { other } else { device / 50 * 50 + other % 50 };
            let tag = |tag| TagSample {
                column: ColumnId(tag as u32),
                value: value(tag, device),
                repeats: value(tag, device) == value(tag, next),
            };
            let tags = (0..TAGS.len()).map(tag).collect();
            (1e6 / 256.0, RowSample { table: table(), series: device as u32, tags, next_table: table() })
        };
        let scan =
            |_| ScanSample { table: table(), named: vec![(ColumnId(0), value(0, env.random() % 10_000))] };
        let scans = (0..64).map(scan).map(|it| (scans * 1e3 / 64.0, it)).collect();
        let usage = Usage {
            rows: (0..256).map(row).collect(),
            scans,
            shards: 8,
            bodies_are_passed: true,
            ..Usage::default()
        };
        let schema = |table| {
            let mut schema = TableSchema::new(DatabaseId(1), TableId(table), "t");
            TAGS.iter().for_each(|tag| _ = schema.push(tag, ColumnKind::Tag));
            (schema.id, Arc::new(schema))
        };
        let schemas = (1..=tables as u32).map(schema).collect();
        let (choice, gain) = usage.best(&Order::HASH, &schemas);
        let groups = choice.groups(&schemas);
        assert!(
            usage.best(&Order::new(OrderId(1), groups.clone()).unwrap(), &schemas).1 < 0.0,
            "the best stays"
        );
        (gain > 0.0).then(|| groups.into_iter().map(|it| it.tag).collect())
    }

    #[test]
    fn the_tag_follows_the_senders_or_the_queries_whichever_cost_more() {
        for seed in 0..20 {
            assert_eq!(chosen(seed, 10, 100, 0.0).unwrap(), ["site"], "gateways of many tables");
            assert_eq!(chosen(seed, 1, 100, 10.0).unwrap(), ["site"], "few queries");
            assert_eq!(chosen(seed, 1, 100, 1000.0).unwrap(), ["device"], "many");
            assert_eq!(chosen(seed, 2, 1, 200.0).unwrap(), ["device", "device"], "brokers' batches");
            assert_eq!(chosen(seed, 1, 1, 0.0), None, "nothing to gain");
            assert_eq!(chosen(seed, 200, 100, 1000.0), None, "each table lies in one shard");
        }
    }

    #[test]
    fn a_change_waits_longer_the_more_is_stored() {
        let rounds = |stored_bytes| {
            let (usage, mut missed) = (Usage { shards: 1, stored_bytes, ..Usage::default() }, 0.0);
            (1..).find(|_| usage.has_paid(&mut missed, 1e5, Duration::from_secs(5))).unwrap()
        };
        assert_eq!([0, 1 << 30, 1 << 40].map(rounds), [3, 1076, 2150]);
    }

    #[test]
    fn a_change_waits_longer_under_many_writes_and_far_longer_amid_unrest() {
        let rounds = |(points, is_restless)| {
            let row = RowSample { table: TableId(1), series: 0, tags: Vec::new(), next_table: TableId(1) };
            let usage = Usage { rows: vec![(points, row)], shards: 4, is_restless, ..Usage::default() };
            let mut missed = 0.0;
            (1..).find(|_| usage.has_paid(&mut missed, 1e6, Duration::from_secs(5))).unwrap()
        };
        assert_eq!([(1e3, false), (3e6, false), (3e6, true)].map(rounds), [1, 73, 729]);
    }
}
