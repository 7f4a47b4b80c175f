//! Reading an object for what is left of it, and telling one that is gone from one that cannot be had just now.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use windlass_blob::{Bucket, StoreError};
use windlass_cuts::keys::Kept;
use windlass_files::Error;

use super::census::{Census, READS_AT_ONCE};
use super::is_segment;

/// A range that the store has lost in part is halved until it is this short.
const SMALLEST_RANGE: u64 = 4 << 10;

pub(super) enum Read {
    /// With zeros where the store has said that it lost the bytes.
    Found(Bytes),
    Gone,
    /// The store lists it, and answers its get with this error. That may pass, so it is no ground to give anything up.
    Withheld(StoreError),
}

pub(super) fn folder_of(key: &str) -> &str {
    &key[..key.rfind('/').map_or(0, |at| at + 1)]
}

impl Census {
    pub async fn read_object(&self, key: &str) -> Result<Read, Error> {
        let is_tiered = is_segment(key) || matches!(Kept::parse(key), Some((_, Kept::Reel(_))));
        let get = async |bucket: &Bucket| match is_tiered {
            true => bucket.segments().get(key).await,
            false => bucket.get(key).await,
        };
        // What fails here is asked for patiently below.
        match get(&self.bucket.with_patience(Duration::ZERO)).await {
            Ok(None) => return Ok(Read::Gone),
            Ok(Some(object)) if !object.body.is_empty() => return Ok(Read::Found(object.body)),
            _ => {}
        }
        for tier in [&self.bucket].into_iter().chain(self.bucket.segments().store().filter(|_| is_tiered)) {
            if let Some(listed) = tier.list(folder_of(key), None).await?.iter().find(|it| it.key == key) {
                match piece_together(tier, key, listed.size).await {
                    Ok(None) => {}
                    Ok(Some(body)) => return Ok(Read::Found(body)),
                    Err(error) => return Ok(Read::Withheld(error)),
                }
            }
        }
        Ok(get(&self.bucket).await?.map_or(Read::Gone, |object| Read::Found(object.body)))
    }
}

/// The bundled store gives no bytes for a get that begins in a rotten block, and breaks off one that comes to it later.
async fn piece_together(bucket: &Bucket, key: &str, size: u64) -> Result<Option<Bytes>, StoreError> {
    let (mut body, mut left) = (vec![0; size as usize], Vec::from_iter((size > 0).then_some(0..size)));
    let hasty = bucket.with_patience(Duration::ZERO);
    let read = async |range: Range<u64>| match range.end - range.start {
        1 => bucket.get_range(key, range.clone()).await.map(|piece| (range, Ok(piece))),
        _ => Ok((range.clone(), hasty.get_range(key, range).await)),
    };
    // The shortest first, so that an object of which nothing can be had is soon known for one.
    while !left.is_empty() {
        let next = left.split_off(left.len().saturating_sub(READS_AT_ONCE));
        for (Range { start, end }, piece) in try_join_all(next.into_iter().map(read)).await? {
            match piece {
                Ok(None) => return Ok(None),
                Ok(Some(piece)) if piece.len() as u64 == end - start => {
                    body[start as usize..end as usize].copy_from_slice(&piece)
                }
                Ok(_) if end - start <= SMALLEST_RANGE => {}
                _ => left.extend([start.midpoint(end)..end, start..start.midpoint(end)]),
            }
        }
    }
    Ok(Some(body.into()))
}
