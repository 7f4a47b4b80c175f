//! A synthetic past.
//!
//! Each shard gets as many segments as its devices would have filled, under real keys and in real volumes. But each
//! holds one row in place of 16 MiB. The catalog gets some real commits, and a key for each pack of the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ColumnId, ColumnKind, Env, Epoch, Sequence, TableId};
use windlass_batch::{RowsBuilder, SeriesKey, Value};
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args};
use windlass_catalog::{PartState, Shard};
use windlass_harness::{Cluster, Role};
use windlass_load::client::{Body, Nodes, WRITE_TIMEOUT};
use windlass_load::data::SECOND;
use windlass_load::mix::Run;
use windlass_manifest::{Manifest, Part, Rank, Volume};
use windlass_segment::{
    Binding, Built, Engine, Memtable, Segment, SegmentFormat, Sizes, WriteOrder, plan_volume,
};

/// The device whose only row is the oldest.
pub const RETIRED: &str = "retired";
const DAY_SECONDS: u64 = 86_400;
const BYTES_PER_POINT: f64 = 1.2;
/// At scale 1.
const COMMITS_PER_SECOND: f64 = 20.0;
const COMMITS_PER_PACK: f64 = 128.0;
const PUTS_AT_ONCE: usize = 256;

/// Makes `count` catalog commits, each of which adds a column.
pub async fn commit(nodes: &Nodes, count: u32) -> Result<()> {
    for column in 0..count {
        let line = Body::plain(format!("t{} c{column}=1 0", column / 100));
        nodes.write(0, "commits", &line, WRITE_TIMEOUT).await?;
    }
    Ok(())
}

/// A table that has devices.
struct Table {
    id: TableId,
    device_tag: ColumnId,
    field: (ColumnId, ColumnKind),
    /// The series' keys are not known here, so a table's load is taken to be shared evenly by its shards.
    points_per_second: f64,
}

/// Gives a cluster whose nodes are stopped `days` of history before its last hour. Returns the database and the
/// table of the [`RETIRED`] device.
pub async fn invent(cluster: &Cluster, run: &Run, days: u32) -> Result<(String, String)> {
    let (env, fleet) = (Env::system(), &run.fleet);
    let bucket = bucket_of(&env, cluster)?;
    let whole = windlass_log::audit(&bucket).await?.whole;
    let (catalog, states) = (whole.catalog, whole.parts.into_iter().filter(|(part, _)| part.table.is_some()));
    let schemas: BTreeMap<_, _> = states
        .filter_map(|(_, state)| PartState::into_table(state))
        .map(|table| ((table.database, table.name.to_string()), table))
        .collect();
    let largest =
        fleet.tables.iter().max_by_key(|table| table.devices.len()).context("the mix has no table")?;
    let engine = Engine::new(env.clone(), catalog.cluster(), 0).writing(SegmentFormat::SECOND);
    let (seconds, mut keys) = (u64::from(days) * DAY_SECONDS, 0);
    for (index, name) in fleet.databases.iter().enumerate() {
        let database = catalog.database_named(name).context("a database of the mix is missing")?;
        let mut written: Vec<_> =
            fleet.tables.iter().filter(|it| it.database == index && !it.devices.is_empty()).collect();
        written.sort_by_key(|table| (!std::ptr::eq(*table, largest), &table.name));
        for shard in database.shards() {
            let mut tables = Vec::new();
            for table in &written {
                let schema = &schemas[&(database.id, table.name.clone())];
                let column =
                    |name: &str| schema.columns().find(|it| it.name == name).context("a column is missing");
                let (field, sharers) =
                    (column(&table.fields[0].name)?, database.shards_of_table(schema.id).len());
                tables.extend(shard.places(schema.id).is_some().then_some(Table {
                    id: schema.id,
                    device_tag: column("device")?.id,
                    field: (field.id, field.kind),
                    points_per_second: (table.devices.len() * table.fields.len()) as f64 / sharers as f64,
                }));
            }
            let end = (fleet.shape.origin - 3600) * SECOND;
            let past = Past {
                engine: &engine,
                shard,
                stamp: catalog.sequence(),
                objects: Vec::new(),
                listed: Vec::new(),
            };
            let (parts, objects) = past.fill(&tables, end - seconds as i64 * SECOND..end).await?;
            keys += objects.len();
            put_all(&bucket, objects.into_iter()).await?;
            if !parts.is_empty() {
                let key = manifest_key(shard);
                let stored = bucket.get(&key).await?.context("a shard has no manifest")?;
                let mut manifest = Manifest::decode(catalog.cluster(), shard.id, &stored.body)?;
                manifest.parts.splice(..0, parts);
                manifest.counter += 1;
                bucket.put(&key, manifest.encode(catalog.cluster()).into()).await?;
            }
        }
    }
    // Under their true names, nodes would take these for packs of the real log.
    let packs = (seconds as f64 * COMMITS_PER_SECOND * run.args.scale / COMMITS_PER_PACK) as u64;
    put_all(
        &bucket,
        (0..packs).map(|pack| (format!("catalog/synthetic/{pack:020}"), Bytes::from_static(b"-"))),
    )
    .await?;
    let entries = catalog.sequence();
    println!(
        "{days} days: {keys} synthetic segments and volumes, {packs} keys for packs, {entries} real catalog entries"
    );
    Ok((fleet.databases[largest.database].clone(), largest.name.clone()))
}

/// One shard's past, as it is being made.
struct Past<'a> {
    engine: &'a Engine,
    shard: &'a Shard,
    stamp: Sequence,
    objects: Vec<(String, Bytes)>,
    listed: Vec<(Part, Segment)>,
}

impl Past<'_> {
    /// Returns the manifest's parts, and all objects.
    async fn fill(
        mut self,
        tables: &[Table],
        time: std::ops::Range<i64>,
    ) -> Result<(Vec<Part>, Vec<(String, Bytes)>)> {
        let points = tables.iter().map(|it| it.points_per_second).sum::<f64>()
            * ((time.end - time.start) / SECOND) as f64;
        let count = (points * BYTES_PER_POINT / Sizes::default().segment_bytes as f64).ceil() as i64;
        for (number, table) in (0..count).zip(tables.iter().cycle()) {
            let built = self
                .segment(table, number == 0, time.start + (time.end - time.start) / count * number)
                .await?;
            let listed = self.keep(built, Rank(number as u64 + 1), None);
            self.listed.push(listed);
            self.bind().await?;
        }
        Ok((self.listed.into_iter().map(|it| it.0).collect(), self.objects))
    }

    async fn segment(&self, table: &Table, is_oldest: bool, time: i64) -> Result<Built> {
        let names =
            is_oldest.then(|| RETIRED.to_owned()).into_iter().chain((0..).map(|it| format!("old{it}")));
        let mut keys = names.map(|name| SeriesKey::encode([(table.device_tag, name.as_str())]));
        let key = keys
            .find(|key| self.shard.range.holds(self.shard.order.position(table.id, key)))
            .expect("the names never end");
        let value = match table.field.1 {
            ColumnKind::Float => Value::Float(1.0),
            _ => Value::Integer(1),
        };
        let (mut rows, memtable) = (RowsBuilder::default(), Memtable::default());
        rows.push(table.id, &key, time, [(table.field.0, value)]);
        memtable.append(WriteOrder { epoch: Epoch(0), slot: 0, position: 0 }, self.stamp, &rows.finish());
        let mut flush =
            self.engine.flush(vec![memtable.snapshot()], Arc::new(|_| Some(windlass_batch::Places::ALL)));
        flush.next().await.context("a flush wrote nothing")
    }

    /// As an owner would, if the segments were of full size.
    async fn bind(&mut self) -> Result<()> {
        loop {
            let listed: Vec<_> = self.listed.iter().map(|(part, _)| (&part.summary, part.depth())).collect();
            let Some(plan) = plan_volume(&listed, Binding { settled_bytes: 0, ..Binding::default() }) else {
                return Ok(());
            };
            let (parts, segments): (Vec<_>, Vec<_>) =
                self.listed.drain(plan.place..plan.place + plan.inputs.len()).unzip();
            let built = self.engine.bind(&segments, Part::encode_all(parts.iter()).into()).await?;
            let volume = self.keep(built, parts[parts.len() - 1].rank, Some(Volume::of(parts.iter())));
            self.listed.insert(plan.place, volume);
        }
    }

    fn keep(&mut self, built: Built, rank: Rank, volume: Option<Volume>) -> (Part, Segment) {
        let part = Part {
            volume: volume.map(Arc::new),
            ..Part::new(self.shard.id, Epoch(1), rank, built.summary.clone())
        };
        self.objects.push((part.file().key(self.shard.database), Bytes::copy_from_slice(&built.bytes)));
        (part, built.into())
    }
}

pub fn manifest_key(shard: &Shard) -> String {
    format!("shard/{}/{}/manifest", shard.database, shard.id)
}

pub fn bucket_of(env: &Env, cluster: &Cluster) -> Result<Bucket> {
    let stores: Vec<_> =
        cluster.processes().into_iter().filter(|process| process.role == Role::Store).collect();
    let key = |name| stores.first().and_then(|store| store.env.get(name)).context("the store has no keys");
    let urls = stores.iter().map(|store| store.url.clone()).collect();
    let args = S3Args::new(urls, key("WINDLASS_STORE_ACCESS_KEY")?, key("WINDLASS_STORE_SECRET_KEY")?);
    Ok(Bucket::new(env, Arc::new(S3::new(&args)?)))
}

async fn put_all(bucket: &Bucket, objects: impl Iterator<Item = (String, Bytes)>) -> Result<()> {
    let puts = stream::iter(objects).map(async |(key, body)| bucket.put(&key, body).await);
    Ok(puts.buffer_unordered(PUTS_AT_ONCE).try_collect().await?)
}
