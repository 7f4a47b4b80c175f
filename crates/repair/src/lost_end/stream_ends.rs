//! Fitting the ends of streams, and the shards' places in them, to a catalog that has lost a change of stream.

use std::collections::BTreeMap;

use windlass_base::{StreamId, StreamPosition};
use windlass_catalog::{Catalog, Stream};
use windlass_cuts::keys;
use windlass_files::{Error, is_off_route};
use windlass_stream::slot::landmark::{Landmark, NO_END};

use crate::census::Census;
use crate::{give_up, slots};

/// The streams whose landmark or manifests name [`NO_END`], as a repair by 0.9.0 or 0.8.1 may have left them.
pub(super) async fn endless(census: &Census) -> Result<Vec<&Stream>, Error> {
    let mut found = Vec::new();
    for stream in census.catalog.streams() {
        if slots::named_ends(census, stream).await?.contains(&NO_END) {
            found.push(&**stream);
        }
    }
    Ok(found)
}

/// Has `streams` go on after the last slots that were ever used. A shard that has flushed a stream to which the catalog does
/// not send it goes on from the end of its own, in which it had flushed all its rows before. Returns their ends.
pub(super) async fn fit(census: &Census, streams: &[&Stream]) -> Result<Vec<StreamPosition>, Error> {
    let (catalog, mut ends, mut closings) = (&census.catalog, BTreeMap::new(), Vec::new());
    for stream in streams {
        let noted = noted_places(catalog).filter(|it| it.stream == stream.id).map(|it| it.slot);
        let mut used = Vec::from_iter(noted.chain(slots::named_ends(census, stream).await?));
        for listed in census.bucket.list(&keys::contents_of(stream.id), None).await? {
            let Some((_, slots)) = keys::parse_contents(&listed.key) else { continue };
            used.extend([slots.start, slots.end]);
            // It says that the stream was about to be closed at its start.
            closings.extend((slots.end == NO_END).then_some(listed.key));
        }
        let last = used.into_iter().filter(|&it| it != NO_END).max().unwrap_or(0);
        let end = slots::end_after(census, stream, last).await?;
        // Those numbers must not be used again, though their slots may have been trimmed.
        Landmark::new(catalog, end).put(&census.landmarks, (stream.id, stream.current().number)).await?;
        ends.insert(stream.id, StreamPosition { stream: stream.id, slot: end });
    }
    return_to_routes(census, &ends).await?;
    census.bucket.delete_all(&closings).await?;
    Ok(ends.into_values().collect())
}

async fn return_to_routes(census: &Census, ends: &BTreeMap<StreamId, StreamPosition>) -> Result<(), Error> {
    let catalog = &census.catalog;
    for (shard, seen) in Vec::from_iter(census.sound().filter(|(shard, it)| it.shard == shard.id)) {
        let fitted = |place: StreamPosition| match place.slot {
            _ if is_off_route(catalog, shard, place) => ends.get(&catalog.route(shard)?.stream).copied(),
            NO_END => Some(*ends.get(&place.stream).unwrap_or(&place)),
            _ => Some(place),
        };
        if seen.streamed.iter().all(|&(_, place)| fitted(place) == Some(place))
            && seen.ahead.iter().all(|&(_, place)| fitted(place) == Some(place))
        {
            continue;
        }
        let Some(stored) = census.manifests(shard.database).read(shard.id).await? else { continue };
        let (mut next, fit) =
            (stored.manifest, |place: &mut _| fitted(*place).map(|it| *place = it).is_some());
        next.streamed.retain_mut(|(_, place)| fit(place));
        next.ahead.retain_mut(|(_, place)| fit(place));
        give_up::put_manifest(census, shard.database, Some(stored.version), next).await?;
    }
    Ok(())
}

fn noted_places(catalog: &Catalog) -> impl Iterator<Item = StreamPosition> {
    let notes = catalog.shards().filter_map(|shard| catalog.progress(shard.database, shard.id));
    notes.flat_map(|noted| noted.places).map(|(_, place)| place)
}
