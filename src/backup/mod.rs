//! `windlass backup` and `windlass restore`.

mod assets;
mod family;
mod lines;
mod moving;
pub mod notices;
mod one_database;
mod pin;
mod sandbox;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use chrono::{DateTime, FixedOffset};
use windlass_backup::{Backup, BackupArgs, Beside, Contents, Copied, IsLater, Needs, OldBucket, Place};
use windlass_base::{ClusterId, Env, Incarnation, Level, Reader};
use windlass_blob::Bucket;
use windlass_blob::s3::{S3Args, SegmentStoreArgs};
use windlass_catalog::records::SEGMENT_STORE;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Entry, RawRecord, RecordId};
use windlass_repair::{self as audit, Kinship, Replay};

use crate::bucket::{WhichBuckets, cluster_in, is_same_bucket, refuse_standby};
use crate::client::Connection;
use crate::verify::backup::BackupBackend;

pub const CONTENTS: Contents = Contents {
    cluster_after: |last, bucket| Box::pin(cluster_after(last, bucket)),
    fault_shown_by: |last, bucket| Box::pin(fault_shown_by(last, bucket)),
    stands_alone,
    pin: |bucket| Box::pin(pin::take(bucket)),
    close_if_still: |bucket, cluster| Box::pin(moving::close_if_still(bucket, cluster)),
    is_segment: audit::is_segment,
    dropped_folders: |bucket| Box::pin(async move { Ok(audit::dropped_folders(&bucket).await?) }),
    marked_segment: audit::marked_segment,
    fault_in: audit::fault_in,
    old_manifests: |bucket, keys| Box::pin(async move { Ok(audit::old_manifests(&bucket, keys).await?) }),
    cut_of: |backup| Box::pin(cut_of(backup)),
    needs: |backup, beside| Box::pin(needs(backup, beside)),
    pairing_of: |backup| Box::pin(pairing_of(backup)),
    last_run: |backup| Box::pin(last_run(backup)),
    time_passed: |bucket, cluster| Box::pin(async move { Ok(audit::time_passed(&bucket, cluster).await?) }),
    mark_ends: |backup, bucket, name| Box::pin(mark_ends(backup, bucket, name)),
};

/// A restore that ends a move undoes nothing.
const UNDONE: &str = "whatever was done after this backup is undone. Before clients connect, revoke again each token, grant \
                      and group that was revoked since, and erase again what was erased since";

#[derive(clap::Args)]
pub struct Args {
    /// The backup's folder, or s3://BUCKET/PREFIX
    ///
    /// That bucket is reached as AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY say or,
    /// without them, at --store with its keys
    #[arg(required = true)]
    place: Option<PathBuf>,
    /// Finish even if some objects cannot be copied, for which the exit status is still not 0, or end a move without its last backup
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    bucket: WhichBuckets,
}

#[derive(clap::Args)]
#[command(mut_arg("place", |place| place.required(false).required_unless_present("at")))]
pub struct RestoreArgs {
    /// Leave the bucket closed to nodes, so that a later restore has only to add what is new
    #[arg(long)]
    prepare: bool,
    /// Bring only this database back, with its retention policies, into a running cluster
    #[arg(long, conflicts_with = "prepare")]
    db: Option<String>,
    /// The name of the new database [default: the one it had]
    #[arg(long = "as", value_name = "NAME", requires = "db")]
    new_name: Option<String>,
    /// A time such as 2025-03-01T12:00:00Z: within the undo window, or with a backup the last one that it keeps up to then
    #[arg(long, value_name = "TIME", value_parser = DateTime::parse_from_rfc3339)]
    at: Option<DateTime<FixedOffset>>,
    /// Without a backup: only this table
    #[arg(long, requires = "at", conflicts_with = "place")]
    table: Option<String>,
    #[command(flatten)]
    ends: Args,
    #[command(flatten)]
    connection: Connection,
}

impl Args {
    /// The cluster's store is needed only to find an s3:// backup beside it.
    fn place_alone(&self) -> Result<Place> {
        let own = self.bucket.main.store().unwrap_or_else(|_| S3Args::new(Vec::new(), "", ""));
        place(&self.place.clone().unwrap_or_default(), &own)
    }

    fn resolve(self) -> Result<BackupArgs> {
        let (store, segment_store) = (self.bucket.main.store()?, self.bucket.segment_store()?);
        let (place, accept_loss) = (place(&self.place.unwrap_or_default(), &store)?, self.accept_loss);
        if let (Place::Bucket { store, .. }, Some(segments)) = (&place, segment_store.store()) {
            ensure!(
                !is_same_bucket(store, &segments),
                "a backup cannot be kept in the cluster's segment store"
            );
        }
        Ok(BackupArgs { accept_loss, ..args(place, &store, &segment_store) })
    }
}

/// The two ends, with nothing else asked for.
pub fn args(place: Place, store: &S3Args, segment_store: &SegmentStoreArgs) -> BackupArgs {
    let (store, segment_store) = (store.clone(), segment_store.clone());
    BackupArgs { place, store, segment_store, accept_loss: false, contents: CONTENTS, keep: None, at: None }
}

#[derive(clap::Args)]
pub struct TakeArgs {
    /// From now on, keep each earlier backup in this place for so long, such as 30d. They share their segments
    #[arg(long, value_name = "PERIOD", value_parser = period_to_keep)]
    keep: Option<std::time::Duration>,
    /// Only show the times of the backups that are kept so
    #[arg(long, conflicts_with = "keep")]
    list: bool,
    /// Only let nodes start again on a bucket that a move's last backup has closed
    #[arg(long, conflicts_with_all = ["keep", "list"])]
    reopen: bool,
    /// With --reopen: no later backup into this place is to close the bucket
    #[arg(long, requires = "reopen")]
    give_up_move: bool,
    #[command(flatten)]
    ends: Args,
}

fn period_to_keep(text: &str) -> Result<std::time::Duration, String> {
    windlass_door::refuse_ambiguous(text)?;
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

pub async fn backup(TakeArgs { keep, list, reopen, give_up_move, ends }: TakeArgs) -> Result<()> {
    if reopen {
        windlass_backup::note_reopening(&ends.place_alone()?, give_up_move).await?;
        moving::reopen(&ends.bucket.main.connect()?).await?;
        println!("the bucket is open to nodes; it lacks whatever has been written to another store since");
        return Ok(());
    }
    if list {
        let dates = Backup::dates(&ends.place_alone()?).await?;
        dates.into_iter().for_each(|date| println!("{}", humantime::format_rfc3339_seconds(date)));
        return Ok(());
    }
    if let Ok(place) = ends.place_alone() {
        windlass_backup::note_attempt(&place).await;
    }
    let (bucket, place) = (ends.bucket.main.connect()?, ends.place.clone().unwrap_or_default());
    let args = BackupArgs { keep, ..ends.resolve()? };
    notices::around(&bucket, &place.to_string_lossy(), windlass_backup::backup(&args)).await.map(report)
}

/// The records that say nothing of what has been flushed, purged or rolled up, of new shards and generations, or of
/// who is running. Beside one, manifests from before it are only those of owners that have not heard of it yet.
const STANDING_ALONE: &[RecordId] = {
    use windlass_catalog::records::*;
    &[
        CREATE_TABLE,
        ADD_COLUMNS,
        DESCRIPTION,
        UNIT,
        RENAME_FIELD,
        DROP_FIELD,
        DROP_FIELDS,
        DELETE_ROWS,
        DROP_TABLE,
        DROP_DATABASE,
        DROPPED_WITH,
        HIDE,
        UNHIDE,
        PURGE,
        ANNOUNCEMENT,
        DEED,
        TOKEN,
        TOKEN_V2,
        TOKEN_LIMIT,
        GROUP,
        DATABASE_LIMIT,
        WRITE_LIMIT,
        ANY_VALUE,
        ASSET_TABLE,
        INSTANTS,
        VIEW,
        ASSIGN,
        STREAM_PLAN,
        SET_HOLD,
        HOLD,
        ROLL,
        BASELINE,
        PIN,
        CUTS,
        UNDOABLE_DELETE,
    ]
};

fn stands_alone(entry: Bytes) -> bool {
    let Ok(entry) = Entry::decode(entry) else { return false };
    let mut records = Reader::new(&entry.records);
    std::iter::from_fn(|| (!records.is_empty()).then(|| RawRecord::take(&mut records)))
        .all(|record| record.is_ok_and(|record| STANDING_ALONE.contains(&record.id)))
}

fn as_bucket(backup: Backup) -> Bucket {
    Bucket::new(&Env::system(), BackupBackend::of(backup))
}

async fn cluster_after(last: Option<Backup>, bucket: Bucket) -> Result<ClusterId> {
    refuse_standby(&bucket).await?;
    let cluster =
        audit::cluster_of(&bucket).await?.context("the bucket holds no cluster, so nothing is backed up")?;
    let Some(last) = last else { return Ok(cluster) };
    let why = match audit::kinship(&bucket, &as_bucket(last)).await? {
        Kinship::Continues => return Ok(cluster),
        Kinship::Behind => {
            "the backup is newer than the bucket, which has been put back or has lost its last entries"
        }
        Kinship::Forked => {
            "the backup is of another cluster or of a history that a restore has left, or this is a fork of that one"
        }
        Kinship::Stranger => "the backup is of another cluster",
    };
    bail!("{why}; back up to a new place")
}

async fn fault_shown_by(last: Backup, bucket: Bucket) -> Result<Option<String>> {
    let (env, last) = (Env::system(), as_bucket(last));
    let look = crate::verify::look(&env, &bucket, Some(&last));
    Ok(look.find_cut_off_slot().await?.map(|finding| finding.to_string()))
}

async fn cut_of(backup: Backup) -> Result<Box<IsLater>> {
    let catalog = audit::last_catalog(&as_bucket(backup)).await?.context("the bucket holds no cluster")?;
    Ok(Box::new(move |key, object| audit::is_after_cut(&catalog, key, object)))
}

async fn needs(backup: Backup, beside: Beside) -> Result<Needs> {
    // An outline has none of the log's older entries, which may be most of a year's.
    let (env, replay) =
        (Env::system(), if beside.lender.is_some() { Replay::FromCheckpoint } else { Replay::Whole });
    let audit::Needs { keys, faults, catalog_fault, unknown, lent, has_members } =
        audit::needs(&env, &Bucket::new(&env, BackupBackend::with(backup, beside)), replay).await?;
    Ok(Needs { keys, faults, catalog_fault, unknown, lent, has_members })
}

async fn pairing_of(backup: Backup) -> Result<(ClusterId, Level)> {
    let backup = as_bucket(backup);
    let (cluster, level) = cluster_in(&backup).await?.context("the backup holds no cluster")?;
    let needed = SEGMENT_STORE.level();
    ensure!(
        level >= needed,
        "the backup is at level {level}, and a segment store needs {needed}; restore it without --segment-store, \
         and give that to the nodes"
    );
    Ok((cluster, needed))
}

/// A catalog that cannot be read, such as a later release's, does not fail a restore.
async fn last_run(backup: Backup) -> Result<Option<(ClusterId, Incarnation)>> {
    let last = audit::last_run(&as_bucket(backup)).await;
    Ok(last.inspect_err(|why| eprintln!("cannot note which nodes ran the original: {why}")).unwrap_or(None))
}

/// Nor does any other object that cannot be read.
async fn mark_ends(backup: Backup, bucket: Bucket, name: String) -> Result<()> {
    if let Err(why) = audit::mark_ends(&Env::system(), &as_bucket(backup), &bucket, &name).await {
        eprintln!("cannot note where the log and the streams end: {why}");
    }
    Ok(())
}

pub async fn restore(args: RestoreArgs) -> Result<()> {
    if let Some(at) = args.at.filter(|_| args.ends.place.is_none()) {
        let (database, name) =
            args.db.zip(args.new_name).context("without a backup, --at needs --db and --as")?;
        return crate::admin::past::restore(
            args.connection.at(&args.ends.bucket.main.local)?,
            &database,
            args.table.as_deref(),
            &at.to_rfc3339(),
            &name,
        )
        .await;
    }
    let at = args.at.map(Into::into);
    let Some(database) = args.db else {
        let copied =
            windlass_backup::restore(&BackupArgs { at, ..args.ends.resolve()? }, args.prepare).await?;
        report(copied);
        if !args.prepare && !matches!(copied.old_bucket, OldBucket::Closed | OldBucket::StaysOpen) {
            println!("{UNDONE}");
        }
        return Ok(());
    };
    let (backup, name) = (
        Backup::open_at(&args.ends.place_alone()?, at).await?,
        args.new_name.unwrap_or_else(|| database.clone()),
    );
    let client = args.connection.at(&args.ends.bucket.main.local)?.open()?;
    let restored = family::restore(backup.clone(), &database, &name, client, args.ends.accept_loss).await;
    if let (Err(error), None) = (&restored, at) {
        backup.check_not_replaced().await.with_context(|| format!("{error:#}"))?;
    }
    restored
}

fn report(Copied { objects, bytes, unchanged, rescued, old_bucket }: Copied) {
    let rest = if unchanged > 0 { format!("; {unchanged} were there already") } else { String::new() };
    println!("copied {objects} objects, {}{rest}", ByteSize(bytes));
    match old_bucket {
        OldBucket::Untouched | OldBucket::InUse => {}
        OldBucket::Closed => {
            println!("this is the last backup of a move, so the old bucket is closed to nodes")
        }
        OldBucket::GivenUp => eprintln!(
            "warning: whatever the old cluster acknowledged after this backup is given up; start the nodes on empty folders"
        ),
        OldBucket::StaysOpen => eprintln!(
            "warning: this move does not close the old bucket, which takes a sound catalog, this release for all steps, and \
             room and the right to write to it and to the backup's place; see to it that no node runs on it after the last backup"
        ),
    }
    if rescued > 0 {
        eprintln!(
            "warning: the bucket has lost or damaged {rescued} objects, of which the backup keeps its earlier copies; \
             `windlass repair --backup` puts them back"
        );
    }
}

/// Reads the name of a backup that is kept beside the bucket `own`.
pub fn place(name: &Path, own: &S3Args) -> Result<Place> {
    let is_scheme =
        |word: &str| word.starts_with(char::is_alphabetic) && word.chars().all(char::is_alphanumeric);
    let url = name.to_str().and_then(|name| name.split_once(":/")).filter(|(scheme, _)| is_scheme(scheme));
    let path = match url {
        None => return Ok(Place::Folder(name.to_owned())),
        Some(("s3", rest)) if let Some(path) = rest.strip_prefix('/') => path.trim_end_matches('/'),
        Some(_) => bail!("a backup is kept in a folder or at s3://BUCKET/PREFIX, not at {}", name.display()),
    };
    let (bucket, prefix) =
        path.split_once('/').map_or((path, String::new()), |(it, rest)| (it, format!("{rest}/")));
    let store = S3Args { bucket: bucket.into(), ..store_in_environment(own).unwrap_or_else(|| own.clone()) };
    ensure!(!is_same_bucket(&store, own), "a backup cannot be kept in the cluster's own bucket");
    Ok(Place::Bucket { store: store.into(), prefix })
}

/// The store that the usual variables of S3 tools name, if they name one.
fn store_in_environment(own: &S3Args) -> Option<S3Args> {
    let var =
        |names: &[&str]| names.iter().find_map(|name| std::env::var(name).ok().filter(|it| !it.is_empty()));
    let (endpoint, access_key) =
        (var(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]), var(&["AWS_ACCESS_KEY_ID"]));
    // With that flag, the keys in the environment are those of --store.
    if endpoint.is_none() && (access_key.is_none() || own.instance_credentials) {
        return None;
    }
    let region = var(&["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or_else(|| own.region.clone());
    let endpoint = endpoint.unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
    let own_ca = own.ca.clone().filter(|_| own.endpoints.contains(&endpoint));
    Some(S3Args {
        instance_credentials: access_key.is_none(),
        secret_key: access_key.as_ref().and_then(|_| var(&["AWS_SECRET_ACCESS_KEY"])),
        session_token: var(&["AWS_SESSION_TOKEN"]),
        ca: var(&["AWS_CA_BUNDLE"]).map(PathBuf::from).or(own_ca),
        endpoints: vec![endpoint],
        access_key,
        region,
        ..own.clone()
    })
}
