//! Giving up the last entries of the catalog, when they are lost and no backup has them.
//!
//! The IDs that they gave out will be given again, so no row that was written under them may stay: it could turn up in
//! another table or field. Empty entries then take their places, which keeps later epochs above every claim. Those are
//! put last, so a run that is cut short leaves nothing misfiled, and the next goes on.

use std::collections::BTreeMap;

use windlass_base::{DatabaseId, Sequence};
use windlass_blob::{Created, StoreError};
use windlass_catalog::records::STREAM_V1;
use windlass_catalog::{Author, Draft, Limits, SUPPORTED_LEVEL};
use windlass_log::stored::entry_key;
use windlass_manifest::{Manifest, Part};
use windlass_stream::slot::{Head, SEAL_BYTES, SlotId, SlotIndex};

use super::census::Census;
use super::{Finding, Object, Outcome, add_rows, give_up};
use crate::layout::{SHARD_ROOT, WAL_ROOT, database_of};
use crate::{Damage, Error};

const UNDONE: &str = "what the lost entries changed is undone: the databases, tables and fields that they made are gone \
                      with their rows, and a drop, deletion or revocation must be repeated";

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
    if let Some(why) = obstacle(census) {
        tell(&first, None, &Outcome::Unknown(why.into()));
        return Ok(());
    }
    // A segment's stamp is that of its flush, and its rows may all be older. Nodes start all the same.
    if later_slots(census, end).await?.is_empty() {
        tell(
            &first,
            None,
            &Outcome::Unknown("no slot was written under it, so no row is given up for it".into()),
        );
        return Ok(());
    }
    let outcome = if accept_loss { Outcome::GivenUp } else { Outcome::Left };
    let finding = |key, holds, object| {
        let damage = Damage::unreadable(key, "it was written under an entry that is lost");
        Finding { damage, holds, object }
    };
    if accept_loss {
        let listed = census.bucket.list(SHARD_ROOT, None).await?.into_iter().map(|it| it.key);
        let is_unborn = |id| census.catalog.database(id).is_none() && !census.catalog.is_database_dropped(id);
        let unborn: Vec<_> = listed.filter(|key| database_of(key).is_some_and(is_unborn)).collect();
        census.bucket.delete_all(&unborn).await?;
    }
    // Taking rows out of a rollup writes its segments anew.
    while let segments = later_segments(census, end).await?
        && !segments.is_empty()
    {
        for (key, (database, part)) in segments {
            let rows = census.rows(database, |it| part.summary.tables.contains(&it), Some(part.summary.time));
            if accept_loss {
                give_up::unlist(census, database, &part, None).await?;
            }
            let found = finding(key, Vec::from_iter(rows), Object::Segment(database, Box::new(part)));
            tell(&found.damage.key, Some(&found), &outcome(Vec::new()));
        }
        if !accept_loss {
            break;
        }
    }
    for (id, index) in later_slots(census, end).await? {
        let mut holds = Vec::new();
        for part in &index.parts {
            add_rows(&mut holds, census.rows(part.database, |it| part.range.hashes_of(it).is_some(), None));
        }
        if accept_loss {
            empty(census, id, index).await?;
        }
        tell(&id.key(), Some(&finding(id.key(), holds, Object::Slot(id))), &outcome(Vec::new()));
    }
    if accept_loss {
        fill(census, named).await?;
    }
    tell(&first, None, &outcome(vec![UNDONE.into()]));
    Ok(())
}

/// Why the bucket would not be sound without those entries and rows.
fn obstacle(census: &Census) -> Option<&'static str> {
    let has_lost_stream = |it: &Manifest| {
        it.streamed
            .iter()
            .any(|(_, place)| Some(place.stream) > census.catalog.streams().map(|it| it.id).max())
    };
    if census.catalog.level() < STREAM_V1.level() {
        Some("an owner's WAL may hold rows that depend on it")
    } else if census.unknown().next().is_some() {
        Some("a manifest is damaged too")
    } else if census.sound().any(|(shard, it)| it.shard == shard.id && it.sealed || has_lost_stream(it)) {
        Some("a shard was split, merged or given a new stream under the lost entries")
    } else {
        None
    }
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

/// Adds entries that change nothing, up to `last`.
async fn fill(census: &Census, last: Sequence) -> Result<(), StoreError> {
    let mut catalog = census.catalog.clone();
    while catalog.sequence() < last {
        let author =
            Author { nonce: census.env.random(), wall_time: census.env.wall_nanos(), ..Author::default() };
        let entry = Draft::new(&catalog, Limits::default(), &mut |_| None).seal(author);
        let key = entry_key(entry.sequence);
        if let Created::Lost(_) = census.bucket.create(&key, entry.object.clone()).await? {
            return Err(StoreError::Unavailable(format!("a running node has put {key}; run this again")));
        }
        catalog =
            catalog.apply(&entry, SUPPORTED_LEVEL).expect("an empty entry follows the catalog that made it");
    }
    Ok(())
}
