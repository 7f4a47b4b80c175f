//! Giving up the last entries of the catalog, when they are lost and no backup has them.
//!
//! The IDs of their tables and fields will be given again, so no row that may name one can stay: it could turn up in
//! another table or field. Empty entries then take their places, which keeps later epochs above every claim. Those are
//! put last, so a run that is cut short leaves nothing misfiled, and the next goes on.

mod reshaped;
mod stream_ends;

use std::collections::{BTreeMap, BTreeSet};

use windlass_base::{ColumnId, DatabaseId, Env, Sequence, StreamPosition, TableId};
use windlass_blob::{Bucket, Created, StoreError};
use windlass_catalog::{Author, Reach};
use windlass_files::layout::{WAL_ROOT, manifest_key, parse_wal_key};
use windlass_files::wal::format::Identity;
use windlass_files::{Damage, Error};
use windlass_log::stored::entry_key;
use windlass_manifest::{Manifest, Part};
use windlass_stream::slot::{Head, SEAL_BYTES, SlotId, SlotIndex, landmark};

use self::reshaped::Remains;
use super::census::Census;
use super::{Finding, Object, Outcome, Rows, add_rows, give_up, logs, strays};

const UNDONE: &str = "what the lost entries changed is undone: the databases, tables and fields that they made are gone \
                      with their rows, and a drop, deletion or revocation must be repeated";

const KNOWN_ROWS: &str = "it loses the tables and fields that the lost entries made, and the series with a tag that they made; \
                          a rollup's loses all its figures";

const TAKEN_BACK: &str = "its shard may have been split or merged under the lost entries, and takes back what its heirs \
                          have flushed, except into the tables and fields that those entries made";

/// A start reads no more than this of the segments whose manifests are damaged. A repair reads them all.
const STRAY_BYTES_AT_START: u64 = 256 << 20;

/// Tells what it costs, and with `accept_loss` does it.
pub(super) async fn give_up(
    census: &mut Census,
    accept_loss: bool,
    tell: &mut impl FnMut(&str, Option<&Finding>, &Outcome),
) -> Result<(), Error> {
    let (end, named) = (census.catalog.sequence(), census.named);
    let first = entry_key(end.next());
    if census.bucket.get(&first).await?.is_some() {
        return Ok(());
    }
    let outcome = outcome_of(accept_loss);
    let remains = Remains::find(census).await?;
    if accept_loss {
        // Epochs are given out again, and the IDs of shards may be. The next owners put them anew.
        let landmarks = census.bucket.list(windlass_blob::SHARD_LANDMARKS, None).await?;
        census.bucket.delete_all(&Vec::from_iter(landmarks.into_iter().map(|it| it.key))).await?;
    }
    give_up_batches(census, end, accept_loss, tell).await?;
    for shard in remains.parents(census) {
        check_end(census, end).await?;
        if accept_loss {
            remains.take_back(census, &shard, named.max(remains.kept_until)).await?;
        }
        let key = manifest_key(shard.database, shard.id);
        let found = finding(key, Vec::from_iter(census.rows_of(shard.id)), Object::Manifest(shard.id));
        tell(&found.damage.key, Some(&found), &outcome(vec![TAKEN_BACK.into()]));
    }
    census.refresh().await?;
    census.heed_strays(u64::MAX).await?;
    let last = named.max(census.named).max(remains.kept_until);
    give_up_misfiled(census, end, accept_loss, tell).await?;
    give_up_strays(census, end, accept_loss, tell).await?;
    for (id, index) in later_slots(census, end).await? {
        let mut holds = Vec::new();
        for part in &index.parts {
            add_rows(&mut holds, census.rows_in(part.database, &census.region(part.database, part.range)));
        }
        if accept_loss {
            empty(census, id, index).await?;
        }
        tell(&id.key(), Some(&finding(id.key(), holds, Object::Slot(id))), &outcome(Vec::new()));
    }
    if accept_loss {
        check_end(census, end).await?;
        remains.delete(census).await?;
        let ends =
            stream_ends::fit(census, &Vec::from_iter(census.catalog.streams().map(|it| &**it))).await?;
        fill(census, last, &remains.reach(&census.catalog), &ends).await?;
    }
    tell(&first, None, &outcome(vec![UNDONE.into()]));
    Ok(())
}

/// Finishes the work of an earlier release's repair, which took the close of a stream for its last slot.
pub(super) async fn mend_endless(
    census: &mut Census,
    tell: &mut impl FnMut(&str, Option<&Finding>, &Outcome),
) -> Result<(), Error> {
    let endless = stream_ends::endless(census).await?;
    if endless.is_empty() || census.is_behind {
        return Ok(());
    }
    stream_ends::fit(census, &endless).await?;
    endless.iter().for_each(|it| tell(&landmark::key((it.id, it.current().number)), None, &Outcome::Derived));
    census.refresh().await
}

fn outcome_of(accept_loss: bool) -> fn(Vec<String>) -> Outcome {
    if accept_loss { Outcome::GivenUp } else { Outcome::Left }
}

fn finding(key: String, holds: Vec<Rows>, object: Object) -> Finding {
    Finding { damage: Damage::unreadable(key, "it was written under an entry that is lost"), holds, object }
}

async fn give_up_misfiled(
    census: &mut Census,
    end: Sequence,
    accept_loss: bool,
    tell: &mut impl FnMut(&str, Option<&Finding>, &Outcome),
) -> Result<(), Error> {
    // Taking rows out of a rollup writes its segments anew.
    while let segments = misfiled_segments(census, end).await?
        && !segments.is_empty()
    {
        // They could be of a table that a running node has just made.
        check_end(census, end).await?;
        for (key, (database, part)) in segments {
            let named =
                named_tables(census, database, &key, &part).await?.filter(|_| part.summary.rollup.is_none());
            let known = BTreeSet::from_iter(named.into_iter().flatten().filter(|it| it.1).map(|it| it.0));
            let is_lost = |table| part.summary.tables.contains(&table) && !known.contains(&table);
            let rows = census.rows(database, is_lost, Some(part.summary.time));
            if accept_loss {
                give_up::unlist(census, database, &part, give_up::Remains::Known).await?;
            }
            let found = finding(key, Vec::from_iter(rows), Object::Segment(database, Box::new(part)));
            tell(&found.damage.key, Some(&found), &outcome_of(accept_loss)(vec![KNOWN_ROWS.into()]));
        }
        if !accept_loss {
            break;
        }
    }
    Ok(())
}

/// A rebuilt manifest would list them.
async fn give_up_strays(
    census: &Census,
    end: Sequence,
    accept_loss: bool,
    tell: &mut impl FnMut(&str, Option<&Finding>, &Outcome),
) -> Result<(), Error> {
    for (database, part) in census.strays.clone() {
        check_end(census, end).await?;
        let key = part.file().key(database);
        if accept_loss {
            give_up::known_rows(census, database, &Manifest::empty(part.shard), &part).await?;
            census.bucket.segments().delete_all(std::slice::from_ref(&key)).await?;
        }
        let rows = census.rows(database, |it| part.summary.tables.contains(&it), Some(part.summary.time));
        let found = finding(key, Vec::from_iter(rows), Object::Segment(database, Box::new(part)));
        tell(&found.damage.key, Some(&found), &outcome_of(accept_loss)(vec![KNOWN_ROWS.into()]));
    }
    Ok(())
}

/// Fails if the log goes on after all.
async fn check_end(census: &Census, end: Sequence) -> Result<(), StoreError> {
    let first = entry_key(end.next());
    census.bucket.get(&first).await?.map_or(Ok(()), |_| Err(overtaken(&first)))
}

fn overtaken(key: &str) -> StoreError {
    StoreError::Unavailable(format!("a running node has put {key}; run this again"))
}

/// An entry after `end` that a segment of a shard without a sound manifest shows to be lost, with its key.
pub(crate) async fn misfiled_segment(
    env: &Env,
    bucket: &Bucket,
    end: Sequence,
) -> Result<Option<(Sequence, String)>, Error> {
    if bucket.get(&entry_key(end.next())).await?.is_some() {
        return Ok(None);
    }
    let mut census = Census::take_for_start(env, bucket).await?;
    // A start has not waited for the segment store to show its mark.
    if bucket.segments().are_tiered() {
        census.check_pairing().await?;
    }
    census.heed_strays(STRAY_BYTES_AT_START).await?;
    if !census.has_lost_end || census.catalog.sequence() != end {
        return Ok(None);
    }
    let tenure = strays::newest_tenure(&census).await?;
    let strays = census.strays.iter().map(|(database, part)| (end.next(), part.file().key(*database)));
    Ok(strays.chain(tenure).max())
}

/// Below the level of streams, an owner's batches go as slots do.
async fn give_up_batches(
    census: &Census,
    end: Sequence,
    accept_loss: bool,
    tell: &mut impl FnMut(&str, Option<&Finding>, &Outcome),
) -> Result<(), StoreError> {
    let cluster = census.catalog.cluster();
    for listed in census.bucket.list(WAL_ROOT, None).await? {
        if let Some((incarnation, slot)) = parse_wal_key(&listed.key)
            && let id = (Identity { cluster, incarnation, slot })
            && let Some(object) = census.bucket.get(&listed.key).await?
            && let Some((shards, rest)) = logs::without_later(end, id, &object.body)
        {
            check_end(census, end).await?;
            if accept_loss {
                census.bucket.put(&listed.key, rest).await?;
            }
            let mut holds = Vec::new();
            shards.into_iter().for_each(|shard| add_rows(&mut holds, census.rows_of(shard)));
            let found = finding(listed.key, holds, Object::Wal(id));
            tell(&found.damage.key, Some(&found), &outcome_of(accept_loss)(Vec::new()));
        }
    }
    Ok(())
}

/// The segments that may name a table, a column or a rollup which the lost entries made. Those of rollups come first,
/// since this catalog is too old to rewrite them.
async fn misfiled_segments(
    census: &Census,
    end: Sequence,
) -> Result<Vec<(String, (DatabaseId, Part))>, Error> {
    let (rolled_up, raw): (Vec<_>, Vec<_>) = later_segments(census, end)
        .await?
        .into_iter()
        .partition(|(_, (_, part))| part.summary.rollup.is_some());
    let mut misfiled = Vec::new();
    for (key, (database, part)) in raw {
        if !named_tables(census, database, &key, &part).await?.is_some_and(|all| all.iter().all(|it| it.1)) {
            misfiled.push((key, (database, part)));
        }
    }
    let is_spoiled = |(_, (database, part)): &(String, (DatabaseId, Part))| {
        let rollup = census.catalog.database(*database).zip(part.summary.rollup);
        rollup.and_then(|(it, id)| it.rollup(id)).is_none()
            || misfiled.iter().any(|(_, raw)| raw.0 == *database)
    };
    let spoiled: Vec<_> = rolled_up.into_iter().filter(is_spoiled).collect();
    Ok(spoiled.into_iter().chain(misfiled).collect())
}

/// A segment's stamp is that of its flush, and its rows may all be older. So it is read, for its tables and for whether the
/// catalog knows all that each names. `None` if it cannot be.
async fn named_tables(
    census: &Census,
    database: DatabaseId,
    key: &str,
    part: &Part,
) -> Result<Option<Vec<(TableId, bool)>>, Error> {
    let Some(object) = census.bucket.segments().get(key).await? else { return Ok(None) };
    let tables = census.tables_of(database).unwrap_or_default();
    let is_known = |(id, highest): (TableId, Option<ColumnId>)| {
        census.catalog.is_table_dropped(database, id)
            || tables
                .binary_search_by_key(&id, |it| it.id)
                .is_ok_and(|at| highest < Some(tables[at].next_column()))
    };
    let named = part.summary.highest_columns(&object.body, census.catalog.cluster());
    Ok(named.ok().map(|named| named.into_iter().map(|it| (it.0, is_known(it))).collect()))
}

async fn later_segments(
    census: &Census,
    end: Sequence,
) -> Result<BTreeMap<String, (DatabaseId, Part)>, Error> {
    let mut later = BTreeMap::new();
    for (shard, manifest) in census.sound().collect::<Vec<_>>() {
        let is_later = |part: &Part| part.newest_stamp() > end;
        let parts = manifest.parts.iter().filter(|part| is_later(part)).cloned().collect();
        let parts = census.volumes(shard.database).flatten(parts).await?.into_iter().filter(is_later);
        later.extend(parts.map(|part| (part.file().key(shard.database), (shard.database, part))));
    }
    Ok(later)
}

/// The slots that were cut after entry `end`, which are the last of their streams. The oldest come first.
async fn later_slots(census: &Census, end: Sequence) -> Result<Vec<(SlotId, SlotIndex)>, Error> {
    let listed = census.bucket.list(WAL_ROOT, None).await?;
    let slots = listed.iter().filter(|it| it.size != SEAL_BYTES).filter_map(|it| SlotId::parse(&it.key));
    let (slots, mut later) = (slots.collect::<Vec<_>>(), Vec::new());
    for generation in slots.chunk_by(|a, b| (a.stream, a.generation) == (b.stream, b.generation)) {
        let at = later.len();
        for &id in generation.iter().rev() {
            match id.read_head(&census.bucket, census.catalog.cluster()).await? {
                Ok(head) if head.own.stamp > end => later.push((id, head.own)),
                Ok(head) if !head.salvaged => break,
                _ => {}
            }
        }
        later[at..].reverse();
    }
    Ok(later)
}

/// Leaves a slot with no rows, or deletes it if the lost entries began its generation.
async fn empty(census: &Census, id: SlotId, index: SlotIndex) -> Result<(), StoreError> {
    if census.catalog.stream(id.stream).is_none_or(|stream| stream.current().number < id.generation) {
        return census.bucket.delete(&id.key()).await;
    }
    let own = SlotIndex { stamp: census.catalog.sequence(), parts: Vec::new(), ..index };
    let (stream, generation) = (id.stream, id.generation);
    let mut head = Head { stream, generation, salvaged: true, earlier: Vec::new(), own, trail: None };
    census.bucket.put(&id.key(), head.encode(census.catalog.cluster(), std::iter::empty())).await
}

/// Adds entries up to `last`, which only pass over the IDs and generations within `reach`.
async fn fill(
    census: &Census,
    last: Sequence,
    reach: &Reach,
    ends: &[StreamPosition],
) -> Result<(), StoreError> {
    let author =
        Author { nonce: census.env.random(), wall_time: census.env.wall_nanos(), ..Author::default() };
    for entry in census.catalog.passing_over(reach, ends, last, author).1 {
        let key = entry_key(entry.sequence);
        if let Created::Lost(_) = census.bucket.create(&key, entry.object).await? {
            return Err(overtaken(&key));
        }
    }
    Ok(())
}
