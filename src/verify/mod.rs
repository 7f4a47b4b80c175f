//! `windlass verify` and `windlass repair`. They go straight to the bucket, and need no node.

mod aside;
pub mod backup;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use chrono::{DateTime, SecondsFormat};
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::pairing::{self, Pairer};
use windlass_blob::s3::S3Args;
use windlass_catalog::LOWEST_LEVEL;
use windlass_catalog::records::SEGMENT_STORE;
use windlass_repair::{self as audit, Depth, Finding, Outcome, Repair, Report, Rivals, Rows};

use self::backup::BackupBackend;
use crate::bucket::{WhichBuckets, cluster_in, refuse_standby};

#[derive(clap::Args)]
pub struct Args {
    /// Check this backup in place of the bucket: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE", conflicts_with = "quick")]
    backup: Option<PathBuf>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct RepairArgs {
    /// Take objects from this backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    backup: Option<PathBuf>,
    /// Give up for good on the rows that have no copy. A run without this says which they are
    #[arg(long)]
    accept_loss: bool,
    /// Where to save the other value of a point, if the order of two cannot be known
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    set_aside: PathBuf,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    /// Check only that each segment exists and has its size, and do not read it
    #[arg(long)]
    quick: bool,
    #[command(flatten)]
    bucket: WhichBuckets,
}

fn depth(quick: bool) -> Depth {
    if quick { Depth::Listings } else { Depth::Contents }
}

/// A repair that is only asked what it finds.
pub fn look<'a>(env: &'a Env, bucket: &'a Bucket, backup: Option<&'a Bucket>) -> Repair<'a> {
    let set_aside = &|_: Rivals| unreachable!("a look sets nothing aside");
    Repair { env, bucket, backup, depth: Depth::Listings, accept_loss: false, set_aside }
}

pub async fn verify(Args { backup, common }: Args) -> Result<()> {
    let env = Env::system();
    let Some(place) = backup else {
        let bucket = common.bucket.connect()?;
        refuse_standby(&bucket).await?;
        pairing::attach(&bucket).await?;
        let mut report = audit::verify(&env, &bucket, depth(common.quick)).await?;
        report.findings.extend(look(&env, &bucket, None).find_sealed_over().await?);
        if !common.quick {
            report.findings.extend(look(&env, &bucket, None).check_past(|_, _, _| {}).await?);
        }
        print_report(&report);
        ensure!(report.is_sound(), "the bucket is damaged; `windlass repair` says what can be done");
        println!("the bucket is sound");
        return Ok(());
    };
    // A backup in a folder, or in a bucket that the environment names, can be checked without the cluster's store.
    let own = common.bucket.main.store().unwrap_or_else(|_| S3Args::new(Vec::new(), "", ""));
    let backup = BackupBackend::open(&place, &own).await?;
    let report = audit::verify(&env, &Bucket::new(&env, backup.clone()), Depth::Contents).await;
    let failures = backup.failures().await;
    if !failures.is_empty() {
        backup.backup().check_not_replaced().await?;
    }
    failures.values().for_each(|why| println!("{why}"));
    let found = report.iter().flat_map(|report| &report.findings).map(|finding| &finding.damage.key);
    let mut suspects = failures.keys().chain(found).peekable();
    let advice = match suspects.peek().is_some() {
        true if backup.backup().suspect(suspects).await.is_ok() => {
            "the next `windlass backup` into it copies those objects anew"
        }
        _ => "take a new one in another place",
    };
    let report = report?;
    print_report(&report);
    ensure!(report.is_sound() && failures.is_empty(), "the backup is damaged; {advice}");
    println!("the backup is sound");
    Ok(())
}

pub async fn repair(RepairArgs { backup, mut accept_loss, set_aside, common }: RepairArgs) -> Result<()> {
    let (env, store) = (Env::system(), common.bucket.main.store()?);
    let backup = match backup {
        Some(place) => Some(Bucket::new(&env, BackupBackend::open_for_repair(&place, &store).await?)),
        None => None,
    };
    let bucket = common.bucket.connect()?;
    refuse_standby(&bucket).await?;
    if let Err(mismatch) = pairing::attach(&bucket).await {
        let Ok(Some((cluster, _))) = cluster_in(&bucket).await else { bail!(mismatch) };
        let pairer =
            Pairer { env: env.clone(), bucket: bucket.clone(), cluster, level: SEGMENT_STORE.level() };
        print_outcome(pairer.mend(accept_loss).await?.ok_or(mismatch)?, None, &Outcome::Derived);
        pairing::attach(&bucket).await?;
        // It may be the wrong bucket, and the right one's segments must not be given up unseen.
        accept_loss = false;
        if let Some(store) = bucket.segments().store() {
            ensure!(
                store.has_any(pairing::SEGMENTS).await?,
                "the segment store is empty; if it is the right bucket, run this again, first without --accept-loss"
            );
        }
    }
    let began = chrono::Utc::now();
    let repair = Repair {
        env: &env,
        bucket: &bucket,
        backup: backup.as_ref(),
        depth: depth(common.quick),
        accept_loss,
        set_aside: &|rivals| aside::save(&set_aside, began, rivals),
    };
    let report = repair.run(print_outcome).await?;
    if let Some(why) = report.catalog_fault {
        bail!(
            "the catalog is still damaged ({why}); give --backup one that has that object, or let a running node mend it"
        );
    }
    let mut left = report.findings.len() + repair.take_cut_off_slots(print_outcome).await?.len();
    if !common.quick {
        left += repair.check_past(print_outcome).await?.len();
    }
    ensure!(
        left == 0,
        "{left} of the objects could not be mended; give --backup one that has them, or --accept-loss"
    );
    println!("the bucket is sound");
    Ok(())
}

fn print_report(report: &Report) {
    let Report { shards, segments, wal_objects, .. } = report;
    let bytes = ByteSize(report.segment_bytes);
    println!(
        "checked the catalog, {shards} shards, {segments} segments of {bytes} and {wal_objects} WAL objects"
    );
    if report.level > LOWEST_LEVEL {
        println!("the shards need feature level {}", report.level);
    }
    report.catalog_fault.iter().for_each(|why| println!("the catalog is damaged: {why}"));
    for finding in &report.findings {
        println!("{finding}");
        finding.holds.iter().for_each(|rows| println!("  affects {}", describe(rows)));
    }
}

fn print_outcome(key: &str, finding: Option<&Finding>, outcome: &Outcome) {
    let (done, lost, doubts) = match outcome {
        Outcome::FromBackup => return println!("{key}: taken from the backup"),
        Outcome::Derived => return println!("{key}: rebuilt, with nothing lost"),
        Outcome::Unknown(why) => return println!("{key}: left as it is, since {why}"),
        Outcome::GivenUp(doubts) if doubts.is_empty() => ("given up", "lost", doubts),
        Outcome::GivenUp(doubts) => ("rebuilt as well as it can be", "affects", doubts),
        Outcome::Left(doubts) if doubts.is_empty() => ("has no copy", "--accept-loss would lose", doubts),
        Outcome::Left(doubts) => ("can be rebuilt only with --accept-loss", "affects", doubts),
    };
    println!("{key}: {done}");
    finding.iter().flat_map(|it| &it.holds).for_each(|rows| println!("  {lost} {}", describe(rows)));
    doubts.iter().for_each(|doubt| println!("  {doubt}"));
}

fn describe(Rows { database, tables, time }: &Rows) -> String {
    let tables = match tables.as_deref() {
        None => "any table".into(),
        Some([table]) => format!("table {table:?}"),
        Some(tables) => format!("tables {tables:?}").replacen('[', "", 1).trim_end_matches(']').into(),
    };
    let format = |nanos| DateTime::from_timestamp_nanos(nanos).to_rfc3339_opts(SecondsFormat::AutoSi, true);
    let time = time.map(|time| format!(", from {} to {}", format(time.min), format(time.max)));
    format!("rows of {tables} in database {database:?}{}", time.unwrap_or_default())
}
