//! Writing a long history into an empty bucket, through the same log that nodes use.
//!
//! The first half is written at the base level and the second after a raise, so entries and checkpoints of
//! both levels are in it. Every table gets a skip-safe note of a type that no binary knows.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ColumnKind, Env, Level};
use windlass_blob::Bucket;
use windlass_catalog::{BASE_LEVEL, Change, Intent, Record, RecordId, SUPPORTED_LEVEL, Scope};
use windlass_log::{Log, LogConfig};
use windlass_peer::MemoryHub;

use crate::estate::Estate;

const NAME: &str = "seed";
const UNKNOWN_NOTE: RecordId = RecordId(60_000);
/// One batch. An entry holds up to four.
const BATCH_INTENTS: usize = 2000;
/// Tables that come and go together, and the columns that each gets.
const SCRATCH_TABLES: usize = 1000;
const SCRATCH_WIDTH: usize = 60;

pub async fn write_history(host: &Env, bucket: &Bucket, estate: &Estate) -> Result<()> {
    let rounds: Vec<_> = (0..estate.width()).step_by(estate.size.columns_per_record).collect();
    let (early, late) = rounds.split_at(rounds.len().div_ceil(2));

    let (env, log) = join(host, bucket, BASE_LEVEL).await?;
    add_columns(&log, estate, early).await?;
    annotate(&log).await?;
    env.cancel();

    let (env, log) = join(host, bucket, SUPPORTED_LEVEL).await?;
    log.commit(Change::Raise { level: SUPPORTED_LEVEL, despite_hold: false }).await?;
    for _ in 0..estate.size.churn.div_ceil(SCRATCH_TABLES * (SCRATCH_WIDTH + 3)) {
        churn(&log, estate).await?;
    }
    add_columns(&log, estate, late).await?;
    env.cancel();
    Ok(())
}

/// Leaves the shards at home with `node1` to `nodeN` in turn, as if those had been running all along.
pub async fn assign_homes(host: &Env, bucket: &Bucket, nodes: u16) -> Result<()> {
    let (env, log) = join(host, bucket, SUPPORTED_LEVEL).await?;
    let (catalog, owner) = (log.current(), log.incarnation());
    let homes = catalog.shards().zip((1..=nodes).cycle()).map(|(shard, node)| Change::Assign {
        shard: shard.id,
        expected: shard.epoch,
        owner,
        home: Some(format!("node{node}")),
    });
    commit(&log, homes).await?;
    log.commit(Change::Leave { member: log.incarnation() }).await?;
    env.cancel();
    Ok(())
}

async fn join(host: &Env, bucket: &Bucket, level: Level) -> Result<(Env, Log)> {
    let config = LogConfig { level, cache_bytes: 4 << 30, ..LogConfig::default() };
    let env = host.child();
    let log = Log::open(&env, bucket.clone(), MemoryHub::default().network(NAME), config).await?;
    log.join(NAME, "", "").await?;
    Ok((env, log))
}

/// Each round gives every table its next few columns, so a table's records lie far apart, as in a storm.
async fn add_columns(log: &Log, estate: &Estate, rounds: &[usize]) -> Result<()> {
    for &first in rounds {
        let indexes = first..estate.width().min(first + estate.size.columns_per_record);
        let change = |table| {
            let columns = indexes.clone().map(|index| (estate.column(table, index), kind(index))).collect();
            Change::EnsureTable { database: estate.database(table), table: estate.table(table), columns }
        };
        commit(log, (0..estate.size.tables).map(change)).await?;
    }
    Ok(())
}

async fn annotate(log: &Log) -> Result<()> {
    let mut notes = Vec::new();
    for database in log.current().databases() {
        let tables = log.tables(database.id).await?;
        notes.extend(tables.iter().map(|(_, table)| note(Scope::Table(database.id, table))));
    }
    commit(log, notes).await
}

async fn churn(log: &Log, estate: &Estate) -> Result<()> {
    let place = |number: usize| (estate.database(number % estate.size.tables), format!("scratch_{number}"));
    let add = |count: usize| {
        let ((database, table), index) = (place(count % SCRATCH_TABLES), count / SCRATCH_TABLES);
        Change::EnsureTable { database, table, columns: vec![(estate.column(count, index), kind(index))] }
    };
    commit(log, (0..SCRATCH_TABLES * SCRATCH_WIDTH).map(add)).await?;
    let (catalog, mut endings) = (log.current(), Vec::new());
    for (database, name) in (0..SCRATCH_TABLES).map(place) {
        let database = catalog.database_named(&database).expect("the first round made it").id;
        let table = log.tables(database).await?.get(&name).expect("it was just made");
        endings.extend([note(Scope::Database(database)), Change::DropTable { database, table }]);
    }
    commit(log, endings).await
}

async fn commit(log: &Log, changes: impl IntoIterator<Item = Change>) -> Result<()> {
    let batches = stream::iter(changes).map(Intent::from).chunks(BATCH_INTENTS);
    let mut verdicts = batches.map(|intents| log.commit_all(intents)).buffer_unordered(4);
    while let Some(verdicts) = verdicts.try_next().await? {
        verdicts.into_iter().collect::<Result<(), _>>()?;
    }
    Ok(())
}

fn kind(index: usize) -> ColumnKind {
    if index == 0 { ColumnKind::Tag } else { ColumnKind::Float }
}

fn note(scope: Scope) -> Change {
    let (key, body) = ("description".into(), "Commissioned in the second phase".into());
    Change::Attach(Record { id: UNKNOWN_NOTE, skip_safe: true, tombstone: false, scope, key, body })
}
