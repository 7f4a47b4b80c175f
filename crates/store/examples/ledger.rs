//! Writes to a store on other machines for a while, and then checks that nothing acknowledged was lost.
//! Cut the machines' power meanwhile.
//!
//! `cargo run --release -p windlass-store --example ledger -- --store URL,URL,URL --seconds 120`

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use clap::Parser;
use futures::future::try_join_all;
use windlass_base::Env;
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Bucket, Created};

const WRITERS: usize = 12;

/// Each writer deletes all but every tenth object this far behind itself, so that files get reclaimed.
const WINDOW: usize = 200;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    store: S3Args,
    #[arg(long)]
    seconds: u64,
}

fn body(n: usize) -> Bytes {
    let words = if n.is_multiple_of(499) { 400_000 } else { 1 + n * 7919 % 4000 };
    (0..words).flat_map(|word| ((n * 1_000_003 + word) as u64).to_le_bytes()).collect()
}

/// Returns the number of acknowledged puts and the longest wait for one.
async fn write_then_check(
    bucket: &Bucket,
    directory: String,
    end: Instant,
) -> anyhow::Result<(usize, Duration)> {
    let key = |n: usize| format!("{directory}/{n:09}");
    let (mut count, mut longest) = (0usize, Duration::ZERO);
    while Instant::now() < end {
        let sent = Instant::now();
        ensure!(
            matches!(bucket.create(&key(count), body(count)).await?, Created::Won(_)),
            "{} exists",
            key(count)
        );
        if let Some(old) = count.checked_sub(WINDOW).filter(|old| old % 10 != 0) {
            ensure!(
                bucket.get(&key(old)).await?.is_some_and(|it| it.body == body(old)),
                "{} was lost",
                key(old)
            );
            bucket.delete(&key(old)).await?;
        }
        (count, longest) = (count + 1, longest.max(sent.elapsed()));
    }
    let kept: Vec<usize> = (0..count).filter(|n| n % 10 == 0 || n + WINDOW >= count).collect();
    let listed = bucket.list(&format!("{directory}/"), None).await?;
    ensure!(
        listed.into_iter().map(|it| it.key).eq(kept.iter().map(|n| key(*n))),
        "{directory} has the wrong keys"
    );
    for n in kept {
        ensure!(bucket.get(&key(n)).await?.is_some_and(|it| it.body == body(n)), "{} was lost", key(n));
    }
    Ok((count, longest))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let bucket =
        Bucket::new(&Env::system(), Arc::new(S3::new(&args.store)?)).with_patience(Duration::from_secs(120));
    let (end, run) = (Instant::now() + Duration::from_secs(args.seconds), rand::random::<u32>());
    let directory =
        |writer| format!("{}/ledger-{run}-{writer}", if writer % 4 == 0 { "catalog" } else { "wal" });
    let results =
        try_join_all((0..WRITERS).map(|writer| write_then_check(&bucket, directory(writer), end))).await?;
    let (puts, longest): (Vec<usize>, Vec<Duration>) = results.into_iter().unzip();
    let longest = longest.into_iter().max().unwrap_or_default();
    println!(
        "{} acknowledged puts, none lost; the longest wait was {longest:.1?}",
        puts.iter().sum::<usize>()
    );
    Ok(())
}
