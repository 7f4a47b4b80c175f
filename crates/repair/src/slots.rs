//! Checking streams, from their floors on.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ClusterId, StreamId, StreamPosition};
use windlass_blob::Created;
use windlass_catalog::records::FEED;
use windlass_catalog::{Shard, ShardRange, Stream};
use windlass_files::{Damage, Error, Files, Places};
use windlass_log::{Halt, LogError};
use windlass_stream::history::Holes;
use windlass_stream::slot::landmark::{Landmark, NO_END};
use windlass_stream::slot::{self, Head, Part, SlotId, SlotIndex};

use super::census::{Census, READS_AT_ONCE};
use super::reading::Read;
use super::{Finding, Object, Report, Rows, add_rows};

/// The end of a stream's settled slots is taken from the heads of this many of its last.
const LAST_HEADS: usize = 4;
/// A number that would leave more of a stream's slots missing is not believed, since a check holds a finding for each.
const MOST_MISSING: u64 = 1 << 20;

pub(super) async fn check(
    census: &Census,
    only: Option<&BTreeSet<String>>,
    report: &mut Report,
) -> Result<(), Error> {
    for stream in census.catalog.streams() {
        let ids = stream.kept(known_end(census, stream).await?).map(|slot| SlotId::of(stream, slot));
        let ids = ids.filter(|id| only.is_none_or(|only| only.contains(&id.key())));
        let ids = Vec::from_iter(ids.inspect(|id| _ = report.needed.insert(id.key())));
        report.wal_objects += ids.len();
        let checks = stream::iter(ids).map(|id| check_slot(census, id, only.is_some()));
        let findings: Vec<_> = checks.buffered(READS_AT_ONCE).try_collect().await?;
        report.findings.extend(findings.into_iter().flatten());
        for pair in stream.generations.windows(2).filter(|pair| pair[1].follows_seal) {
            let key =
                SlotId { stream: stream.id, generation: pair[0].number, slot: pair[1].first_slot }.key();
            report.needed.insert(key.clone());
            let damage = match census.bucket.get(&key).await? {
                None => Damage::missing(key),
                Some(seal) if seal.body == slot::seal(census.catalog.cluster()) => continue,
                Some(_) => Damage::unreadable(key, "it is not the seal of its generation"),
            };
            report.findings.push(Finding { damage, holds: Vec::new(), object: Object::Seal });
        }
    }
    Ok(())
}

/// Every slot before this must exist: those that a later one, a manifest or its landmark says have settled, and those that follow with no gap.
pub(super) async fn known_end(census: &Census, stream: &Stream) -> Result<u64, Error> {
    end_after(census, stream, named_ends(census, stream).await?.into_iter().max().unwrap_or(0)).await
}

/// Where the settled slots end by the stream's landmark, and by each manifest.
pub(super) async fn named_ends(census: &Census, stream: &Stream) -> Result<Vec<u64>, Error> {
    let landmark = Landmark::of(&census.landmarks, stream).await?;
    let named = landmark.end(&census.bucket, stream.current().first_slot.max(stream.trimmed_to())).await;
    let places = census.sound().flat_map(|(_, manifest)| &manifest.streamed).map(|(_, place)| place);
    Ok(places.filter(|it| it.stream == stream.id).map(|it| it.slot).chain([named]).collect())
}

/// The same as [`known_end`], given that the slots before `named` have settled.
pub(super) async fn end_after(census: &Census, stream: &Stream, named: u64) -> Result<u64, Error> {
    let (open, listed) = (stream.current(), census.bucket.list(&slot::directory(stream.id), None).await?);
    let slots =
        listed.iter().filter(|it| it.size != slot::SEAL_BYTES).filter_map(|it| SlotId::parse(&it.key));
    let slots: Vec<_> = slots.filter(|id| id.generation == open.number).collect();
    let mut end = named.max(open.first_slot).max(stream.trimmed_to());
    for id in slots.iter().rev().take(LAST_HEADS) {
        let head = id.read_head(&census.bucket, census.catalog.cluster()).await?;
        end = end.max(head.map_or(0, |head| head.own.settled));
    }
    if end - stream.trimmed_to() > listed.len() as u64 + MOST_MISSING {
        let remedy = if end == NO_END {
            "; an earlier repair has left that, and `windlass repair` mends it"
        } else {
            ""
        };
        let why = format!(
            "a manifest or a landmark says that stream {} has {end} slots, which cannot be{remedy}",
            stream.id
        );
        return Err(LogError::from(Halt::Damaged(why)).into());
    }
    Ok(slots.iter().fold(end, |end, id| if id.slot == end { end + 1 } else { end }))
}

/// Stops the writers of all streams, from outside the cluster. The next node to run commits their ends.
pub async fn seal_streams(files: Files<'_>) -> Result<(), Error> {
    let census = Census::take(files.env, files.bucket).await?;
    for stream in census.catalog.streams() {
        let mut end = SlotId::of(stream, known_end(&census, stream).await?);
        while let Created::Lost(_) = files.bucket.create(&end.key(), slot::seal(files.cluster)).await? {
            end.slot += 1;
        }
    }
    Ok(())
}

/// Slots are trimmed all the time, so what one held is worked out only when it has failed twice.
async fn check_slot(census: &Census, id: SlotId, is_suspect: bool) -> Result<Option<Finding>, Error> {
    let (damage, body) = match census.read_object(&id.key()).await? {
        Read::Gone => (Damage::missing(id.key()), None),
        Read::Withheld(why) => (Damage::unreadable(id.key(), why), None),
        Read::Found(body) => match read(census.catalog.cluster(), id, &body) {
            Err(damage) => (Damage::of_slot(id.key(), damage), Some(body)),
            Ok(()) => return Ok(None),
        },
    };
    let holds = if is_suspect { salvage(census, id, body).await?.1 } else { Vec::new() };
    Ok(Some(Finding { damage, holds, object: Object::Slot(id) }))
}

pub(super) fn read(cluster: ClusterId, id: SlotId, object: &Bytes) -> Result<(), slot::Damage> {
    let head = Head::decode(cluster, id, object)?;
    head.own.places().try_for_each(|(part, place)| part.rows_in(object, place).map(drop))
}

/// A slot with the intact parts of `damaged`, and the unflushed rows that it would lack.
pub(super) async fn salvage(
    census: &Census,
    id: SlotId,
    damaged: Option<Bytes>,
) -> Result<(Bytes, Vec<Rows>), Error> {
    let (cluster, damaged, mut lost) = (census.catalog.cluster(), damaged.unwrap_or_default(), Vec::new());
    let (earlier, index) = match Head::decode(cluster, id, &damaged) {
        Ok(head) => (head.earlier, Some(head.own)),
        Err(_) => {
            let next = SlotId { slot: id.slot + 1, ..id }.read_head(&census.bucket, cluster).await?;
            (Vec::new(), next.into_iter().flat_map(|head| head.earlier).find(|index| index.slot == id.slot))
        }
    };
    let (mut parts, mut rows) = (Vec::new(), Vec::new());
    // So that a change feed fails here, and does not pass over the lost rows.
    let mark = |database, range| {
        (census.catalog.level() >= FEED.level()).then_some(Part { database, range, length: 0, checksum: 0 })
    };
    let mut lose = |shard: &Shard, range: ShardRange| {
        if let Some(region) = census
            .region(shard.database, range)
            .intersect(&shard.region())
            .filter(|_| needs(census, shard, id.stream, id.slot))
        {
            add_rows(&mut lost, census.rows_in(shard.database, &region));
        }
    };
    for (part, place) in index.iter().flat_map(SlotIndex::places) {
        if let Ok(intact) = part.rows_in(&damaged, place) {
            parts.push(*part);
            rows.push(intact);
        } else if let Some(database) = census.catalog.database(part.database) {
            parts.extend(mark(part.database, part.range));
            database.shards_in(part.range).iter().for_each(|shard| lose(shard, part.range));
        }
    }
    if let Some(stream) = census.catalog.stream(id.stream).filter(|_| index.is_none()) {
        let end = known_end(census, stream).await?;
        let hole = Holes::trace(&census.bucket, cluster, stream, &[id.slot].into(), end).await?;
        let may_have_rows = |it: &&Arc<Shard>| hole.of(it.database, it.range, 0).next().is_some();
        for shard in census.catalog.shards().filter(may_have_rows) {
            parts.extend(mark(shard.database, shard.range));
            lose(shard, ShardRange::ALL);
        }
    }
    let own = SlotIndex { slot: id.slot, parts, ..index.unwrap_or_default() };
    let mut head =
        Head { stream: id.stream, generation: id.generation, salvaged: true, earlier, own, trail: None };
    Ok((head.encode(cluster, rows.iter().map(|rows| &rows.as_bytes()[..])), lost))
}

/// Whether a shard's rows in a slot would be in no segment.
fn needs(census: &Census, shard: &Shard, stream: StreamId, slot: u64) -> bool {
    let own = census.sound().find(|(of, manifest)| of.id == shard.id && manifest.shard == shard.id);
    let flushed = own.map(|(_, manifest)| Places::from_manifest(shard.range, manifest).least());
    census.catalog.route(shard).is_some_and(|route| route.uses(stream))
        && flushed <= Some(StreamPosition { stream, slot })
}
