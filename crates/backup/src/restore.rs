//! Filling a bucket from a backup.
//!
//! [`RESTORE_MARKER`] is put first and deleted last, and no node starts while it is there. So a bucket that
//! holds it has never been served, and a later run may change anything in it. Its body is the index of what
//! has been put so far.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::Env;
use windlass_blob::pairing::{self, Pairer};
use windlass_blob::s3::Unreadable;
use windlass_blob::{Bucket, Created, Listed, RESTORE_MARKER, RESTORED_KEY, StoreError, Swapped};

use crate::index::{Entry, Index, stamp};
use crate::{
    Backup, BackupArgs, CONCURRENT_COPIES, Copied, NOTE_PROGRESS_EVERY, connect, describe_failures,
    is_left_out,
};

/// Makes an empty bucket, or one that an earlier restore left unfinished, equal to the backup. With `prepare` it
/// is left unfinished, so that a later run has only to add what a later backup adds.
pub async fn restore(args: &BackupArgs, prepare: bool) -> Result<Copied> {
    let (backup, bucket) = (
        Backup::open(&args.place).await?,
        args.segment_store.add_to(connect(&args.store)?, Unreadable::Error)?,
    );
    pairing::attach(&bucket).await?;
    let mut pairer = None;
    if bucket.segments().has_store() {
        let (cluster, level) = (args.contents.pairing_of)(backup.clone()).await?;
        pairer
            .insert(Pairer { env: Env::system(), bucket: bucket.clone(), cluster, level })
            .admit(false)
            .await?;
    }
    let mut present = contents(&bucket).await?;
    let mut done = match bucket.get(RESTORE_MARKER).await? {
        Some(marker) => Index::decode(&marker.body).unwrap_or_default(),
        None => {
            let done = recognise(&bucket, &backup, &present).await?;
            // Nothing to do, and a cluster that runs on it must not meet the marker.
            if done.0.len() == backup.index.0.len() && !prepare {
                return Ok(Copied { unchanged: done.0.len(), ..Copied::default() });
            }
            bucket.put(RESTORE_MARKER, done.encode()).await?;
            // A node may have founded a cluster before the marker could stop it.
            if contents(&bucket).await? != present {
                bucket.delete(RESTORE_MARKER).await?;
                bail!("the bucket is in use; stop its nodes, and empty it");
            }
            done
        }
    };
    if let Some(pairer) = pairer {
        pairer.pair_at_once().await?;
    }
    done.0.retain(|key, put| match (*put, backup.index.get(key), present.get(key)) {
        (Some(put), Some(wanted), Some(listed)) => {
            put.sum == wanted.sum && put.stamp == stamp(&listed.version)
        }
        _ => false,
    });
    let stale: Vec<String> =
        present.extract_if(.., |key, _| backup.index.get(key).is_none()).map(|it| it.0).collect();
    delete(&bucket, &stale).await?;

    let (mut copied, mut failures) =
        (Copied { unchanged: done.0.len(), ..Copied::default() }, BTreeMap::new());
    let wanted: Vec<&str> = backup.keys().filter(|key| done.get(key).is_none()).collect();
    let tier_of =
        |key| bucket.segments().store().filter(|_| (args.contents.is_segment)(key)).unwrap_or(&bucket);
    let carry = async |key| (key, carry(&backup, tier_of(key), key, present.get(key)).await);
    let (mut puts, mut noted) =
        (stream::iter(wanted).map(carry).buffer_unordered(CONCURRENT_COPIES), Instant::now());
    while let Some((key, put)) = puts.next().await {
        match put? {
            Ok(entry) => {
                done.0.insert(key.to_owned(), Some(entry));
                (copied.objects, copied.bytes) = (copied.objects + 1, copied.bytes + entry.size);
            }
            Err(reason) => drop(failures.insert(key.to_owned(), reason)),
        }
        if noted.elapsed() >= NOTE_PROGRESS_EVERY {
            bucket.put(RESTORE_MARKER, done.encode()).await?;
            noted = Instant::now();
        }
    }

    let stays_unfinished = prepare || (!failures.is_empty() && !args.accept_loss);
    if stays_unfinished {
        bucket.put(RESTORE_MARKER, done.encode()).await?;
    } else {
        // An older form of a lost object would be taken for the right one.
        delete(&bucket, &Vec::from_iter(failures.keys().filter(|key| present.contains_key(*key)).cloned()))
            .await?;
        bucket.put(RESTORED_KEY, format!("{:016x}", Env::system().random()).into()).await?;
        bucket.delete(RESTORE_MARKER).await?;
    }
    let outcome = if stays_unfinished {
        "The bucket holds all the rest, but no node starts on it. Run this again once that is mended, or with \
         --accept-loss to do without them"
    } else {
        "The bucket holds all the rest"
    };
    ensure!(failures.is_empty(), "{}{outcome}", describe_failures(&failures));
    Ok(copied)
}

async fn delete(bucket: &Bucket, keys: &[String]) -> Result<()> {
    bucket.segments().delete_all(keys).await?;
    Ok(bucket.segments().catch_up().await?)
}

/// What both tiers hold.
async fn contents(bucket: &Bucket) -> Result<BTreeMap<String, Listed>> {
    let listed = bucket.segments().list("").await?.into_iter();
    Ok(listed
        .filter(|it| !is_left_out(&it.key) && it.key != RESTORE_MARKER)
        .map(|it| (it.key.clone(), it))
        .collect())
}

/// Checks that a bucket with no marker holds nothing but objects of this backup, and returns their index.
async fn recognise(bucket: &Bucket, backup: &Backup, present: &BTreeMap<String, Listed>) -> Result<Index> {
    if let Some(stranger) = present.keys().find(|key| backup.index.get(key).is_none()) {
        bail!("the bucket is not empty: it holds {stranger}");
    }
    let check = async |key: &String| {
        let found = bucket.segments().get(key).await?.map(|object| Entry::of(&object.body, &object.version));
        let is_ours = found.map(|it| it.sum) == backup.index.get(key).map(|it| it.sum);
        ensure!(is_ours, "the bucket is not empty: it holds another {key}");
        Ok((key.clone(), found))
    };
    Ok(Index(
        stream::iter(present.keys()).map(check).buffer_unordered(CONCURRENT_COPIES).try_collect().await?,
    ))
}

/// Puts one object in place of `old`. The inner error is about that object alone.
async fn carry(
    backup: &Backup,
    bucket: &Bucket,
    key: &str,
    old: Option<&Listed>,
) -> Result<Result<Entry, String>> {
    let body = match backup.read(key).await {
        Ok(body) => body,
        Err(error) if matches!(error.downcast_ref(), Some(StoreError::Unavailable(_))) => return Err(error),
        Err(error) => return Ok(Err(format!("{error:#}"))),
    };
    // Conditional, since only those puts tell the version that they leave.
    let put = match old {
        Some(old) => bucket.swap(key, &old.version, body.clone()).await,
        None => bucket.create(key, body.clone()).await.map(|created| match created {
            Created::Won(version) => Swapped::Won(version),
            Created::Lost(found) => Swapped::Lost(Some(found)),
        }),
    };
    match put {
        Ok(Swapped::Won(version)) => Ok(Ok(Entry::of(&body, &version))),
        Ok(Swapped::Lost(_)) => bail!("something else is writing {key} in the bucket"),
        Err(error @ StoreError::Refused(_)) => Ok(Err(format!("{key}: {error}"))),
        Err(error) => Err(error.into()),
    }
}
