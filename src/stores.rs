//! The bundled store's commands: running a process, looking at the store as a whole, and giving it orders.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::s3::S3;
use windlass_store::orders;

use crate::bucket::WhichBucket;
use crate::columns::align;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A log is trimmed several times a second, and fresh pages for the next bodies would each be cleared by the kernel.
const KEEP_FREED_PAGES: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show each store process, and the store's level
    Status {
        #[command(flatten)]
        store: WhichBucket,
    },
    /// Raise the store's level to this binary's. Older releases can never run a store process again
    Raise {
        #[command(flatten)]
        store: WhichBucket,
    },
    /// Say that a restarted process has the very disk that it last ran on, so that it can start while a peer is down
    Trust {
        /// The process's --index. If its disk is an old copy, acknowledged data can be lost
        index: u16,
        #[command(flatten)]
        store: WhichBucket,
    },
    /// Move a store process's data to the others, and wait until it can be switched off
    Retire {
        /// The process's --index
        index: u16,
        #[command(flatten)]
        store: WhichBucket,
    },
}

/// `windlass store`: one store process.
pub fn serve(args: windlass_store::Args) -> Result<()> {
    windlass_quota::keep_freed_for(KEEP_FREED_PAGES);
    windlass_store::run(args)
}

pub async fn run(args: Args) -> Result<()> {
    let bucket = match args.command {
        Command::Status { store } => store.connect()?,
        Command::Raise { store } => {
            let bucket = store.connect()?;
            order(&bucket, orders::RAISE).await?;
            bucket
        }
        Command::Trust { index, store } => {
            let address = orders::address_in(&read(&store.connect()?, orders::STATUS).await?, index);
            let bucket =
                connect_to(&store, &address.with_context(|| format!("the store has no process {index}"))?)?;
            order(&bucket, &format!("{}{index}", orders::TRUST)).await?;
            bucket
        }
        Command::Retire { index, store } => {
            let bucket = store.connect()?;
            order(&bucket, &format!("{}{index}", orders::RETIRE)).await?;
            eprintln!("Process {index} is handing its data over. That goes on if this command is stopped.");
            while !orders::shows_retired(&read(&bucket, orders::STATUS).await?, index) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            bucket
        }
    };
    let text = read(&bucket, orders::STATUS).await?;
    let (table, remarks) = text.split_once("\n\n").unwrap_or((&text, ""));
    let rows: Vec<Vec<String>> =
        table.lines().map(|row| row.split('\t').map(String::from).collect()).collect();
    print!("{}\n{remarks}", align(&rows));
    Ok(())
}

/// To one process. If --store names just one, that is taken for it, however it is spelt.
fn connect_to(store: &WhichBucket, address: &str) -> Result<Bucket> {
    let mut store = store.store()?;
    if store.endpoints.len() > 1 {
        store.endpoints.retain(|url| url.trim_end_matches('/').ends_with(&format!("//{address}")));
    }
    ensure!(!store.endpoints.is_empty(), "--store does not name {address}; give that process's URL alone");
    Ok(Bucket::new(&Env::system(), Arc::new(S3::new(&store)?)))
}

async fn order(bucket: &Bucket, key: &str) -> Result<()> {
    // Any other store has no such key, and would take the order for an object to keep.
    let objection = read(bucket, key).await?;
    ensure!(objection.is_empty(), objection);
    Ok(bucket.put(key, Bytes::new()).await?)
}

async fn read(bucket: &Bucket, key: &str) -> Result<String> {
    let found = bucket.get(key).await?;
    let found =
        found.context("this is not `windlass store`, or the process that answered is 0.3.0 or older")?;
    Ok(String::from_utf8_lossy(&found.body).into_owned())
}
