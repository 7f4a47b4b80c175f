//! Checking the WALs that owners wrote before there were streams, by the rule of the replay.

pub(crate) mod ends;
pub(crate) mod front;

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{Incarnation, Sequence, ShardId};
use windlass_files::layout::wal_key;
use windlass_files::wal::Survey;
use windlass_files::wal::format::{self, Identity, Logged};
use windlass_files::wal::has_landed;
use windlass_files::{Damage, Error};
use windlass_manifest::{Slot, Unflushed};

use super::census::{Census, READS_AT_ONCE};
use super::reading::Read;
use super::{Finding, Object, Report, add_rows};

pub(super) fn by_wal(census: &Census) -> BTreeMap<Incarnation, Vec<(ShardId, Unflushed)>> {
    let mut by_wal = BTreeMap::<_, Vec<_>>::new();
    for (shard, manifest) in census.sound() {
        manifest
            .logs
            .iter()
            .for_each(|log| by_wal.entry(log.incarnation).or_default().push((shard.id, log.clone())));
    }
    by_wal
}

pub(super) async fn check(census: &Census, report: &mut Report) -> Result<(), Error> {
    for (incarnation, logs) in by_wal(census) {
        check_wal(census, incarnation, &logs, report).await?;
    }
    Ok(())
}

async fn check_wal(
    census: &Census,
    incarnation: Incarnation,
    logs: &[(ShardId, Unflushed)],
    report: &mut Report,
) -> Result<(), Error> {
    let from = logs.iter().map(|(_, log)| log.from).min().unwrap_or(Slot::FIRST);
    let listed = Survey::new(census.bucket.clone()).slots(incarnation, from).await?;
    let Some((first, last)) = listed.first().zip(listed.last()) else { return Ok(()) };
    let until = |log: &Unflushed| log.until.unwrap_or(last.0.next());
    let readers = |slot| logs.iter().filter(move |(_, log)| (log.from..until(log)).contains(&slot));
    let end = logs.iter().map(|(_, log)| until(log)).max().unwrap_or(from);
    let start = front::kept_from(census, (incarnation, logs), first.0).await?;
    let slots = (start.0..end.0).map(Slot).filter(|&slot| readers(slot).next().is_some());
    let get =
        |slot| async move { Ok::<_, Error>((slot, census.read_object(&wal_key(incarnation, slot)).await?)) };
    let (mut objects, mut is_kept) = (stream::iter(slots).map(get).buffered(READS_AT_ONCE), start < first.0);
    while let Some((slot, object)) = objects.try_next().await? {
        let (id, key) =
            (Identity { cluster: census.catalog.cluster(), incarnation, slot }, wal_key(incarnation, slot));
        let (mut damage, mut hit) = (Damage::missing(&key), Vec::new());
        let object = match object {
            Read::Gone => None,
            Read::Withheld(why) => Some((Err(why.to_string()), Bytes::new())),
            Read::Found(body) => Some((format::decode_index(id, &body).map_err(|it| it.to_string()), body)),
        };
        report.wal_objects += usize::from(object.is_some());
        match object {
            None if !is_kept => {}
            None => {
                hit.extend(readers(slot).filter(|(_, log)| slot < first.0 || has_landed(slot, until(log))))
            }
            Some((Err(error), _)) => {
                (damage, hit) = (Damage::unreadable(&key, error), readers(slot).collect())
            }
            Some((Ok(index), body)) => {
                for reader @ (_, log) in readers(slot) {
                    for entry in index.iter().filter(|it| (it.shard, it.epoch) == (log.shard, log.epoch)) {
                        is_kept = true;
                        if let Err(error) = entry.rows(&body) {
                            damage = Damage::unreadable(&key, error);
                            hit.push(reader);
                        }
                    }
                }
            }
        }
        if is_kept || !hit.is_empty() {
            report.needed.insert(key);
        }
        if !hit.is_empty() {
            let mut holds = Vec::new();
            hit.iter().for_each(|&&(shard, _)| add_rows(&mut holds, census.rows_of(shard)));
            report.findings.push(Finding { damage, holds, object: Object::Wal(id) });
        }
    }
    Ok(())
}

pub(super) fn is_sound(id: Identity, object: &Bytes) -> bool {
    format::decode_index(id, object).is_ok_and(|index| index.iter().all(|entry| entry.rows(object).is_ok()))
}

/// Whether it is sound, and has a batch that one of its WAL's readers would replay.
pub(super) fn is_awaited(readers: &[(ShardId, Unflushed)], id: Identity, object: &Bytes) -> bool {
    let index = format::decode_index(id, object).unwrap_or_default();
    let awaits = |(_, log): &(ShardId, Unflushed)| {
        log.from <= id.slot
            && log.until.is_none_or(|until| id.slot < until)
            && index.iter().any(|it| (it.shard, it.epoch) == (log.shard, log.epoch))
    };
    readers.iter().any(awaits) && is_sound(id, object)
}

/// The newest catalog under which any of its batches was resolved.
pub(super) fn stamp(id: Identity, object: &Bytes) -> Sequence {
    format::decode_index(id, object).iter().flatten().map(|entry| entry.stamp).max().unwrap_or_default()
}

/// A WAL object with those batches of `damaged` that are intact.
pub(super) fn salvage(id: Identity, damaged: Option<&Bytes>) -> Bytes {
    let index = damaged.and_then(|object| format::decode_index(id, object).ok()).unwrap_or_default();
    encode(id, index.iter(), damaged)
}

/// The shards that have batches from after entry `end` in an object, and the object without those.
pub(super) fn without_later(end: Sequence, id: Identity, object: &Bytes) -> Option<(Vec<ShardId>, Bytes)> {
    let index = format::decode_index(id, object).ok()?;
    let (later, rest): (Vec<_>, Vec<_>) = index.iter().partition(|entry| entry.stamp > end);
    let shards: Vec<_> = later.iter().map(|entry| entry.shard).collect();
    (!shards.is_empty()).then(|| (shards, encode(id, rest.into_iter(), Some(object))))
}

fn encode<'a>(id: Identity, index: impl Iterator<Item = &'a format::Entry>, object: Option<&Bytes>) -> Bytes {
    let batch = |entry: &format::Entry| {
        Some(Logged {
            shard: entry.shard,
            epoch: entry.epoch,
            stamp: entry.stamp,
            rows: entry.rows(object?).ok()?,
        })
    };
    format::encode(id, &Vec::from_iter(index.filter_map(batch)))
}
