//! How fast the log is read with no help from a checkpoint.

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use tokio::time::Instant;
use windlass_base::{Env, Sequence};
use windlass_blob::Bucket;
use windlass_catalog::{Records, SUPPORTED_LEVEL, WholeCatalog};
use windlass_log::stored::{ROOT_KEY, read_entries};
use windlass_log::{Log, LogConfig};
use windlass_peer::MemoryHub;

use crate::history::History;

const WINDOW: usize = 128;

/// Measures on a bucket in memory.
pub async fn run(history: &History) -> Result<()> {
    let bucket = Bucket::in_memory(&Env::system());
    history.put_into(&bucket).await?;
    measure(&bucket).await
}

/// Deletes the checkpoint of a cluster that has stopped, and replays its log in two ways.
pub async fn measure(bucket: &Bucket) -> Result<()> {
    bucket.delete(ROOT_KEY).await?;
    let (env, began) = (Env::system(), Instant::now());
    let log = Log::open(&env, bucket.clone(), MemoryHub::default().network(""), LogConfig::default()).await?;
    let as_a_node = began.elapsed();
    env.cancel();

    let began = Instant::now();
    let mut whole = WholeCatalog::empty(log.current().cluster());
    let mut entries = std::pin::pin!(read_entries(bucket, Sequence(1), WINDOW));
    while let Some(entry) = entries.try_next().await? {
        whole.apply_in_bulk(&entry, SUPPORTED_LEVEL)?;
    }
    whole.settle().context("a table does not replay")?;
    let every_table = began.elapsed();
    ensure!(whole.catalog == *log.current(), "the two replays differ");

    let counts =
        read_entries(bucket, Sequence(1), WINDOW).map_ok(|entry| Records::new(&entry.records).count());
    let records: usize = counts.try_collect::<Vec<_>>().await?.into_iter().sum();
    println!("replay of {records} records in {} entries", whole.catalog.sequence());
    for (how, took) in [("as a node does", as_a_node), ("decoding every table", every_table)] {
        println!(
            "  {how:<21} {took:.2?}, {:.2} million records a second",
            records as f64 / took.as_secs_f64() / 1e6
        );
    }
    Ok(())
}
