//! What stands for a slot that was lost before it was packed, so that its stream can be trimmed and the loss is still named.
//!
//! ```text
//! gap   seal | stream | generation | slot | the slot's key | stamp | reels | the databases that lack rows | given up
//! ```
//!
//! Release 0.8.0 does not know its key, and so finds nothing for that slot, as if it had expired.

use windlass_base::{DatabaseId, DecodeError, Sequence, StreamId};
use windlass_blob::StoreError;
use windlass_catalog::wire::Wire;
use windlass_catalog::wire_struct;

use crate::{FormatError, Past, PastError, ReelId, keys, seal};

const GAP: &[u8; 4] = b"WLRG";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GapId {
    pub stream: StreamId,
    pub generation: u64,
    pub slot: u64,
}

/// It takes the place of the slot's table of contents, until there is one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub id: GapId,
    pub slot_key: String,
    /// The slot's stamp was no lower.
    pub stamp: Sequence,
    /// Those of the databases whose rows were intact.
    pub reels: Vec<(DatabaseId, ReelId)>,
    /// The others that may have had rows in it.
    pub lacking: Vec<DatabaseId>,
    /// A repair has found no copy, so a check reports it no more.
    pub is_given_up: bool,
}

wire_struct!(GapId { stream, generation, slot });
wire_struct!(Gap { id, slot_key, stamp, reels, lacking, is_given_up });

impl Past<'_> {
    /// Those of one stream, or of all, that no table of contents has filled.
    pub async fn gaps(self, stream: Option<StreamId>) -> Result<Vec<GapId>, StoreError> {
        let tables = self.tables(stream).await?;
        let is_filled = |gap: &GapId| {
            tables
                .iter()
                .any(|it| it.gap.is_none() && it.stream == gap.stream && it.slots.contains(&gap.slot))
        };
        Ok(tables.iter().filter_map(|it| it.gap).filter(|gap| !is_filled(gap)).collect())
    }

    pub async fn gap(self, id: GapId) -> Result<Option<Gap>, PastError> {
        let key = keys::gap(id);
        let decode = |object: &[u8]| match Gap::decode(seal(GAP, self.cluster).open(object)?.1)? {
            gap if gap.id == id => Ok(gap),
            _ => Err(FormatError::from(DecodeError("a gap is filed under another's key"))),
        };
        let object = self.bucket.get(&key).await?;
        object.map(|it| decode(&it.body).map_err(|why| PastError::lost(&key, why))).transpose()
    }

    /// Call this after its reels have been put.
    pub async fn put_gap(self, gap: &Gap) -> Result<(), StoreError> {
        self.bucket.put(&keys::gap(gap.id), seal(GAP, self.cluster).wrap(|out| gap.put(out)).into()).await
    }
}
