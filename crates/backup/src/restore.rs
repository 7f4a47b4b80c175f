//! Filling a bucket from a backup.
//!
//! [`RESTORE_MARKER`] is put first and deleted last, and no node starts while it is there. Its body is the index of what
//! has been put so far, with a gap for each key that is about to be. A later run changes those keys, and no others.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::Env;
use windlass_blob::pairing::{self, Pairer};
use windlass_blob::s3::{CATALOG, Unreadable};
use windlass_blob::{
    Bucket, Created, LANDMARKS, Listed, MOVED_IN_KEY, RESTORE_MARKER, RESTORED_KEY, StoreError, Swapped,
    Version, is_being_restored, note_inherited,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::index::{Entry, Index, stamp};
use crate::moving::{Ending, OldBucket};
use crate::rest::STILL_RUNNING;
use crate::source::is_hint;
use crate::uplink::Uplink;
use crate::{
    Backup, BackupArgs, CONCURRENT_COPIES, Copied, NOTE_PROGRESS_EVERY, PARTIAL_INDEX, connect,
    counts_for_nothing, describe_failures, is_left_out, moving, read_copy,
};

/// In the marker, a key that begins with this is the restore's name, which all its runs share. It has the checksum of the
/// index that the last run went by.
pub(crate) const NAME: &str = "restore-";
/// The marker of a prepared bucket has the same checksum under this key, with those of what later runs left in the place.
const PREPARED: &str = "prepared";

/// Makes an empty bucket, or one that an earlier restore left unfinished, equal to the backup. With `prepare` it
/// is left unfinished, so that a later run has only to add what a later backup adds.
pub async fn restore(args: &BackupArgs, prepare: bool) -> Result<Copied> {
    let (mut backup, bucket) = (
        Backup::open_at(&args.place, args.at).await?,
        args.segment_store.add_to(connect(&args.store)?, Unreadable::Error)?,
    );
    ensure!(backup.keys().any(|key| key.starts_with(CATALOG)), "the backup holds no cluster");
    let (own, was_running) =
        (Entry::of(&backup.index.encode(), &Version("".into())), backup.index.get(STILL_RUNNING).is_some());
    let last = args.at.is_none().then(|| backup.clone());
    backup.index.0.retain(|key, _| !is_left_out(key));
    let marker = bucket.get(RESTORE_MARKER).await?.map(|it| Index::decode(&it.body).unwrap_or_default());
    let named = marker.iter().flat_map(|it| &it.0).find(|(key, _)| key.starts_with(NAME));
    if let Some((_, finished)) = named
        && !is_being_restored(&bucket).await?
    {
        // Older releases take it at its word.
        bucket.delete(RESTORE_MARKER).await?;
        ensure!(
            *finished == Some(own) && !prepare,
            "the bucket is not empty: an earlier restore into it has finished"
        );
        return Ok(Copied { unchanged: backup.index.0.len(), ..Copied::default() });
    }
    let name = named.map_or_else(|| format!("{NAME}{:016x}", Env::system().random()), |(key, _)| key.clone());
    let is_of_another = named.is_some_and(|(_, last)| *last != Some(own));
    let prepared_from = marker.as_ref().and_then(|it| it.get(PREPARED));
    let (unfinished, state) = (backup.files.read(PARTIAL_INDEX).await?, moving::state(&backup.files).await?);
    let marks = [unfinished.as_deref(), state.as_deref()].into_iter().flatten();
    let place = Entry { sum: marks.fold(own.sum, |sum, mark| sum.wrapping_add(xxh3_128(mark))), ..own };
    let mut old_bucket = OldBucket::Untouched;
    if !prepare && prepared_from.is_some() {
        let ending = Ending {
            state,
            is_dated: args.at.is_some(),
            was_running,
            is_changed: prepared_from != Some(place),
            has_unfinished_run: unfinished.is_some(),
        };
        old_bucket = match ending.judge(&backup.files, &name).await? {
            Ok(old_bucket) => old_bucket,
            Err(_) if args.accept_loss => OldBucket::GivenUp,
            Err(why) => bail!(
                "{why}, so the new store may lack what has been acknowledged since; stop every node, back up to {} \
                 again, and then run this. If the old cluster is lost, and this backup is all that is left, give \
                 --accept-loss",
                args.place
            ),
        };
    }
    let pairer = pairer_for(args, &backup, &bucket).await?;
    let env = Env::system();
    let check_deletes = async || {
        let advice = "the restore cannot go on in this bucket yet, though it can begin anew in an empty one";
        bucket.check_deletes_have_ended(&env).await.context(advice)
    };
    check_deletes().await?;
    let mut present = contents(&bucket).await?;
    let note = |done: &Index| {
        let planned = backup.keys().map(|key| (key.to_owned(), done.get(key)));
        let prepared = (prepare || prepared_from.is_some()).then(|| (PREPARED.to_owned(), Some(place)));
        Index(planned.chain(prepared).chain([(name.clone(), Some(own))]).collect()).encode()
    };
    let mut done = match marker {
        Some(done) => {
            if let Some(stranger) = present
                .keys()
                .find(|key| !is_hint(key) && !done.0.contains_key(*key) && !backup.index.0.contains_key(*key))
            {
                bail!(
                    "the bucket holds {stranger}, which no restore has put there. If a cluster has run on it, the \
                     restore had finished: delete the object {RESTORE_MARKER}"
                );
            }
            done
        }
        None => {
            let done = recognise(&bucket, &backup, &present).await?;
            // Nothing to do, and a cluster that runs on it must not meet the marker.
            if done.0.len() == backup.index.0.len() {
                ensure!(!prepare, "the bucket is not empty: it holds this backup, and is open to nodes");
                ensure!(
                    backup.index.gaps().next().is_none(),
                    "the bucket holds this backup, with its damaged objects"
                );
                return Ok(Copied { unchanged: done.0.len(), ..Copied::default() });
            }
            bucket.put(RESTORE_MARKER, note(&done)).await?;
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
    let mut stale: Vec<String> =
        present.extract_if(.., |key, _| backup.index.get(key).is_none()).map(|it| it.0).collect();
    // A run that got as far as its last step has marked the ends of its backup.
    if is_of_another {
        stale.extend(bucket.list(LANDMARKS, None).await?.into_iter().map(|it| it.key));
    }
    // What an earlier backup of the same cluster had stays garbage. The keys of a later one are used again.
    match prepared_from.is_some() && args.at.is_none() && !stale.iter().any(|it| it.starts_with(LANDMARKS)) {
        true => bucket.segments().delete_all(&stale).await?,
        false => bucket.delete_for_reuse(&env, &stale).await?,
    }
    bucket.segments().catch_up().await?;
    check_deletes().await?;
    bucket.put(RESTORE_MARKER, note(&done)).await?;

    let (mut copied, mut failures) =
        (Copied { unchanged: done.0.len(), old_bucket, ..Copied::default() }, BTreeMap::new());
    let wanted: Vec<&str> = backup.keys().filter(|key| done.get(key).is_none()).collect();
    let tier_of =
        |key| bucket.segments().store().filter(|_| (args.contents.is_segment)(key)).unwrap_or(&bucket);
    let uplink = Uplink::default();
    let carry = async |key| (key, carry(&backup, (tier_of(key), &uplink), key, present.get(key)).await);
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
            bucket.put(RESTORE_MARKER, note(&done)).await?;
            noted = Instant::now();
        }
    }

    if let Some(last) = last.filter(|_| !failures.is_empty()) {
        bucket.put(RESTORE_MARKER, note(&done)).await?;
        last.check_not_replaced().await?;
    }
    let not_put: Vec<String> = failures.keys().filter(|key| present.contains_key(*key)).cloned().collect();
    for key in backup.index.gaps() {
        failures.entry(key.clone()).or_insert(format!("{key} was damaged when the backup was taken"));
    }
    let stays_unfinished = prepare || (!failures.is_empty() && !args.accept_loss);
    if stays_unfinished {
        bucket.put(RESTORE_MARKER, note(&done)).await?;
        if prepare {
            copied.old_bucket = moving::begin(&backup.files, &name).await;
        }
    } else {
        // An older form of a lost object would be taken for the right one.
        bucket.delete_for_reuse(&env, &not_put).await?;
        bucket.segments().catch_up().await?;
        check_deletes().await?;
        if let Some((cluster, last)) = (args.contents.last_run)(backup.clone()).await? {
            note_inherited(&bucket, cluster, last).await?;
        }
        (args.contents.mark_ends)(backup.clone(), bucket.clone(), name.clone()).await?;
        if matches!(old_bucket, OldBucket::Closed | OldBucket::StaysOpen) {
            bucket.put(MOVED_IN_KEY, name.clone().into()).await?;
        }
        bucket.put(RESTORED_KEY, name.clone().into()).await?;
        bucket.delete(RESTORE_MARKER).await?;
        if prepared_from.is_some() {
            moving::end(&backup.files, &name).await;
        }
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

/// Checks the segment store, if one is given.
async fn pairer_for(args: &BackupArgs, backup: &Backup, bucket: &Bucket) -> Result<Option<Pairer>> {
    let Some(store) = bucket.segments().given_store() else {
        return Ok(pairing::attach(bucket).await.map(|()| None)?);
    };
    let (cluster, level) = (args.contents.pairing_of)(backup.clone()).await?;
    let pairer = Pairer { env: Env::system(), bucket: bucket.clone(), cluster, level };
    pairer.admit(false).await?;
    pairing::attach(bucket).await?;
    if !bucket.segments().are_tiered()
        && let Some(stranger) = store.list("", None).await?.iter().find(|it| !counts_for_nothing(&it.key))
    {
        bail!("the segment store holds {}; give --segment-store an empty bucket", stranger.key);
    }
    Ok(Some(pairer))
}

/// What both tiers hold.
async fn contents(bucket: &Bucket) -> Result<BTreeMap<String, Listed>> {
    let listed = bucket.segments().list("").await?.into_iter();
    Ok(listed.filter(|it| !counts_for_nothing(&it.key)).map(|it| (it.key.clone(), it)).collect())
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
    (bucket, uplink): (&Bucket, &Uplink),
    key: &str,
    old: Option<&Listed>,
) -> Result<Result<Entry, String>> {
    // A damaged copy is put too, so that a repair can keep its intact parts.
    let read = match backup.index.get(key) {
        Some(entry) => read_copy(&backup.files, key, entry).await,
        None => backup.try_read(key).await,
    };
    let body = match read {
        Ok(Ok(body)) => body,
        Ok(Err(why)) => return Ok(Err(why)),
        Err(error) if matches!(error.downcast_ref(), Some(StoreError::Unavailable(_))) => return Err(error),
        Err(error) => return Ok(Err(format!("{error:#}"))),
    };
    // Conditional, since only those puts tell the version that they leave.
    let put = async || match old {
        Some(old) => bucket.swap(key, &old.version, body.clone()).await,
        None => bucket.create(key, body.clone()).await.map(|created| match created {
            Created::Won(version) => Swapped::Won(version),
            Created::Lost(found) => Swapped::Lost(Some(found)),
        }),
    };
    match uplink.send(body.len(), async || Ok(put().await?)).await {
        Ok(Swapped::Won(version)) => Ok(Ok(Entry::of(&body, &version))),
        Ok(Swapped::Lost(_)) => bail!("something else is writing {key} in the bucket"),
        Err(error) if matches!(error.downcast_ref(), Some(StoreError::Refused(_))) => {
            Ok(Err(format!("{key}: {error}")))
        }
        Err(error) => Err(error),
    }
}
