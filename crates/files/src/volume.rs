//! Finding parts in the volumes that list them.

use bytes::Bytes;
use futures::{StreamExt, stream};
use windlass_base::{ClusterId, DatabaseId};
use windlass_blob::Bucket;
use windlass_catalog::Region;
use windlass_manifest::Part;
use windlass_scan::TimeRange;
use windlass_segment::{RangeReader, SegmentError, listing_of};

use crate::Error;
use crate::cache::StoredSegment;

const READS_AT_ONCE: usize = 8;

/// The parts that a volume lists and that may have rows in `region`.
pub async fn contents(
    cluster: ClusterId,
    volume: &StoredSegment,
    region: &Region,
) -> Result<Vec<Part>, SegmentError> {
    let root = volume.read(std::slice::from_ref(&root_of(&volume.part))).await?;
    decode(cluster, &volume.part, &root[0], region).inspect_err(|_| volume.suspect())
}

fn root_of(volume: &Part) -> std::ops::Range<u64> {
    volume.summary.bytes - u64::from(volume.summary.root_bytes)..volume.summary.bytes
}

fn decode(
    cluster: ClusterId,
    volume: &Part,
    root: &[u8],
    region: &Region,
) -> Result<Vec<Part>, SegmentError> {
    Ok(volume.listed(&listing_of(root, cluster, &volume.summary)?, region)?)
}

/// How [`Volumes::walk`] came upon a part.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Met {
    Segment,
    /// A volume, whose parts follow.
    Opened,
    /// A volume that is missing or damaged.
    Unreadable,
}

/// The volumes of one database, as the store has them.
#[derive(Clone, Copy)]
pub struct Volumes<'a> {
    pub bucket: &'a Bucket,
    pub cluster: ClusterId,
    pub database: DatabaseId,
    /// Parts with no row in it are passed over.
    pub time: TimeRange,
}

impl Volumes<'_> {
    /// Visits `parts` and all that they list, in order.
    pub async fn walk(
        self,
        mut parts: Vec<Part>,
        visit: &mut (impl FnMut(Part, Met) + Send),
    ) -> Result<(), Error> {
        parts.retain(|part| part.summary.time.overlaps(self.time));
        let mut read = stream::iter(parts).map(|part| self.read(part)).buffered(READS_AT_ONCE);
        while let Some((part, root)) = read.next().await.transpose()? {
            match root.and_then(|root| decode(self.cluster, &part, &root, &Region::ALL).ok()) {
                Some(listed) => {
                    visit(part, Met::Opened);
                    Box::pin(self.walk(listed, visit)).await?;
                }
                None if part.volume.is_some() => visit(part, Met::Unreadable),
                None => visit(part, Met::Segment),
            }
        }
        Ok(())
    }

    /// `parts`, with each volume that can be read replaced by what it lists.
    pub async fn flatten(self, parts: Vec<Part>) -> Result<Vec<Part>, Error> {
        let mut flat = Vec::new();
        self.walk(parts, &mut |part, met| flat.extend((met != Met::Opened).then_some(part))).await?;
        Ok(flat)
    }

    async fn read(self, part: Part) -> Result<(Part, Option<Bytes>), Error> {
        if part.volume.is_none() {
            return Ok((part, None));
        }
        let root = self.bucket.segments().get_range(&part.file().key(self.database), root_of(&part)).await?;
        Ok((part, root))
    }
}
