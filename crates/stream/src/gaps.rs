//! Taking a slot apart for the past, and filling the [gap](windlass_cuts::Gap) of one that is back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{ClusterId, DatabaseId, Sequence, StreamId};
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::Catalog;
use windlass_catalog::records::CUTS;
use windlass_cuts::{Erased, GapId, Past, Piece, Reel, ReelId, keys};

use crate::slot::{Head, SlotId};

/// What can be read of a slot.
#[derive(Default)]
pub(crate) struct Remains {
    pub stamp: Sequence,
    /// None is of a database that is `lacking`.
    pub pieces: Vec<(DatabaseId, Piece)>,
    pub lacking: Vec<DatabaseId>,
}

impl From<GapId> for SlotId {
    fn from(GapId { stream, generation, slot }: GapId) -> Self {
        Self { stream, generation, slot }
    }
}

impl From<SlotId> for GapId {
    fn from(SlotId { stream, generation, slot }: SlotId) -> Self {
        Self { stream, generation, slot }
    }
}

impl Remains {
    /// `None` if its head is damaged.
    pub fn of(cluster: ClusterId, id: SlotId, object: &Bytes) -> Option<Self> {
        let own = Head::decode(cluster, id, object).ok()?.own;
        let (stamp, mut pieces, mut lacking) = (own.stamp, Vec::new(), Vec::new());
        for (part, place) in own.places() {
            let rows = object.get(place.start as usize..place.end as usize).and_then(|bytes| {
                // A small part would keep its whole slot in memory.
                let is_small = bytes.len() < object.len() / 2;
                part.rows(if is_small { Bytes::copy_from_slice(bytes) } else { object.slice_ref(bytes) }).ok()
            });
            match rows {
                Some(rows) => {
                    pieces.push((part.database, Piece { slot: id.slot, stamp, range: part.range, rows }))
                }
                None => lacking.push(part.database),
            }
        }
        pieces.retain(|(database, _)| !lacking.contains(database));
        Some(Self { stamp, pieces, lacking })
    }
}

/// Puts the reels of one slot's pieces. A scrub may be over by now, so they lack what `catalog` has erased.
pub(crate) async fn put_reels(
    past: Past<'_>,
    catalog: &Arc<Catalog>,
    stream: StreamId,
    pieces: Vec<(DatabaseId, Piece)>,
) -> Result<Vec<(DatabaseId, ReelId)>, StoreError> {
    let (mut by_database, mut reels) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    pieces.into_iter().for_each(|(database, piece)| by_database.entry(database).or_default().push(piece));
    for (database, pieces) in by_database {
        let mut reel = Reel::of(database, stream, pieces).expect("it has a piece");
        Erased::scrub(catalog, &mut reel);
        reels.push((database, reel.id));
        past.put_reel(&reel.key(), reel.encode(past.cluster, CUTS.level())).await?;
    }
    Ok(reels)
}

/// Keeps a slot for the past in place of its gap, and returns whether `object` was an intact copy of it.
pub async fn fill_gap(
    bucket: &Bucket,
    catalog: &Arc<Catalog>,
    id: SlotId,
    object: &Bytes,
) -> Result<bool, StoreError> {
    let past = Past { bucket, cluster: catalog.cluster() };
    let Some(whole) = Remains::of(past.cluster, id, object).filter(|it| it.lacking.is_empty()) else {
        return Ok(false);
    };
    let reels = put_reels(past, catalog, id.stream, whole.pieces).await?;
    past.put_contents(id.stream, id.slot..id.slot + 1, whole.stamp, reels).await?;
    bucket.delete(&keys::gap(id.into())).await.map(|()| true)
}
