//! Getting a segment's blocks from the store, each once however many readers lack it.
//!
//! The slices of a cold scan run side by side, and neighbours share a block. A get is as large as what is
//! read, unless one read would then need too many.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, WeakShared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use windlass_base::DecodeError;
use windlass_segment::{RangeReader, SegmentError};

use super::{BLOCK_BYTES, Reads, StoredSegment, blocks, missing};

/// Fetching this much takes about as long as asking. An object up to this size is fetched whole. A larger one that is read
/// whole is being compacted, and would only push others out.
pub(super) const SMALL_BYTES: usize = 128 << 10;
const FETCHES_AT_ONCE: usize = 32;
const BLOCKS_PER_LARGE_GET: usize = 256;

type Get = BoxFuture<'static, Result<Bytes, SegmentError>>;
/// A run of blocks, and its get. That lasts as long as some reader holds it, and whichever is awake drives it.
pub(super) type UnderWay = (Range<usize>, WeakShared<Get>);
type Fetch = (Range<usize>, Shared<Get>);

impl StoredSegment {
    /// Fills the missing ranges. The cache often has the first or last block of one, from the read of its neighbour.
    pub(super) async fn read_by_block(&self, reads: &mut Reads) -> Result<(), SegmentError> {
        if missing(reads).all(|range| blocks(range).len() == 1)
            || missing(reads).any(|range| range.len() == self.size())
        {
            return self.read_store(reads).await;
        }
        let piece = |range: &Range<usize>, block: usize| {
            range.start.max(block * BLOCK_BYTES) as u64..range.end.min((block + 1) * BLOCK_BYTES) as u64
        };
        let pieces: Vec<_> =
            missing(reads).flat_map(|range| blocks(range).map(|block| piece(range, block))).collect();
        let mut pieces = self.look_up(&pieces, 0);
        self.read_device(&mut pieces).await;
        self.read_store(&mut pieces).await?;
        let mut pieces = pieces.into_iter().filter_map(|(_, bytes)| bytes);
        for (range, bytes) in reads.iter_mut().filter(|(_, bytes)| bytes.is_none()) {
            *bytes = Some(join(pieces.by_ref().take(blocks(range).len()).collect()));
        }
        Ok(())
    }

    /// Makes one get for each run of adjacent blocks that nobody is fetching yet.
    async fn read_store(&self, reads: &mut Reads) -> Result<(), SegmentError> {
        let runs = match self.size() <= SMALL_BYTES {
            true => Vec::from_iter(missing(reads).take(1).map(|_| blocks(&(0..self.size())))),
            false => plan_gets(missing(reads).map(blocks).collect()),
        };
        let is_whole = reads.iter().any(|(range, _)| range.len() == self.size());
        let fetches = match is_whole && self.size() > SMALL_BYTES {
            true => runs.into_iter().map(|run| (run.clone(), self.get(run, false).shared())).collect(),
            false => {
                self.note_misses(runs.len());
                self.share(runs)
            }
        };
        let fetched = self.wait_for(fetches).await?;
        for (range, bytes) in reads.iter_mut().filter(|(_, bytes)| bytes.is_none()) {
            *bytes = Some(cut(&fetched, range.clone()));
        }
        Ok(())
    }

    /// Puts a range in the cache, with one get at a time. After each it rests so many times as long as that took.
    ///
    /// It begins at the end, where the indexes are. It joins no reader's get, since those can queue for seconds.
    pub async fn fetch(&self, range: Range<usize>, rest: u32) -> Result<(), SegmentError> {
        let blocks = blocks(&range);
        let gets = blocks.len().div_ceil(BLOCKS_PER_LARGE_GET);
        let start = |get: usize| blocks.start + blocks.len() * get / gets;
        for run in (0..gets).rev().map(|get| start(get)..start(get + 1)) {
            let began = Instant::now();
            self.wait_for(vec![(run.clone(), self.get(run, true).shared())]).await?;
            sleep(began.elapsed() * rest).await;
        }
        Ok(())
    }

    pub(super) fn fetches_under_way(&self) -> Vec<Fetch> {
        live(&mut self.fetching.lock())
    }

    /// Gets that cover `runs` in order, and do not overlap.
    fn share(&self, runs: Vec<Range<usize>>) -> Vec<Fetch> {
        let mut under_way = self.fetching.lock();
        let (others, mut fetches) = (live(&mut under_way), Vec::<Fetch>::new());
        for run in runs {
            let mut next = run.start.max(fetches.last().map_or(0, |last| last.0.end));
            while next < run.end {
                let fetch =
                    others.iter().find(|other| other.0.contains(&next)).cloned().unwrap_or_else(|| {
                        let starts = others.iter().map(|other| other.0.start).filter(|&start| start > next);
                        let blocks = next..starts.fold(run.end, usize::min);
                        let get = self.get(blocks.clone(), true).shared();
                        under_way.extend(get.downgrade().map(|get| (blocks.clone(), get)));
                        (blocks, get)
                    });
                next = fetch.0.end;
                fetches.push(fetch);
            }
        }
        fetches
    }

    /// Returns the bytes of each with their offset.
    async fn wait_for(&self, fetches: Vec<Fetch>) -> Result<Vec<(usize, Bytes)>, SegmentError> {
        let wait = |(blocks, get): Fetch| get.map(move |got| Ok((blocks.start * BLOCK_BYTES, got?))).boxed();
        let waits: Vec<_> = fetches.iter().cloned().map(wait).collect();
        let fetched = stream::iter(waits).buffered(FETCHES_AT_ONCE).try_collect().await;
        if let Err(SegmentError::Gone | SegmentError::Damaged(_)) = fetched {
            self.suspect();
        }
        fetched
    }

    fn get(&self, blocks: Range<usize>, keep: bool) -> Get {
        let (cache, key) = (Arc::clone(&self.cache), self.key.clone());
        let (start, end) = (blocks.start * BLOCK_BYTES, self.size().min(blocks.end * BLOCK_BYTES));
        let get = async move {
            let got = cache.bucket.segments().get_range(&key, start as u64..end as u64).await;
            let bytes = got
                .map_err(|error| SegmentError::Unavailable(error.to_string()))?
                .ok_or(SegmentError::Gone)?;
            if bytes.len() != end - start {
                return Err(DecodeError("a segment is shorter than its manifest says").into());
            }
            cache.fetched_bytes.inc_by(bytes.len() as u64);
            if keep {
                cache.insert(&key, start, bytes.clone()).await;
            }
            Ok(bytes)
        };
        // Its readers may all pause. It would then keep its place among the store's requests, for which flushes wait.
        let env = self.cache.env.clone();
        async move { env.drive(get).await }.boxed()
    }
}

/// Joins runs of blocks that touch, and then those with the smallest gaps, until all can be fetched at once.
fn plan_gets(mut runs: Vec<Range<usize>>) -> Vec<Range<usize>> {
    let join_within = |runs: &mut Vec<Range<usize>>, gap: usize| {
        runs.dedup_by(|next, run| {
            let joins = next.start <= run.end + gap;
            if joins {
                run.end = run.end.max(next.end);
            }
            joins
        });
    };
    runs.sort_unstable_by_key(|run| run.start);
    join_within(&mut runs, 0);
    if let Some(last_joined) = runs.len().checked_sub(FETCHES_AT_ONCE + 1) {
        let mut gaps: Vec<_> = runs.windows(2).map(|pair| pair[1].start - pair[0].end).collect();
        join_within(&mut runs, (*gaps.select_nth_unstable(last_joined).1).min(SMALL_BYTES / BLOCK_BYTES));
    }
    runs
}

/// Forgets the gets that have failed or that nobody holds, and returns the rest.
fn live(under_way: &mut Vec<UnderWay>) -> Vec<Fetch> {
    let mut live = Vec::new();
    under_way.retain(|(blocks, get)| {
        let get = get.upgrade().filter(|get| !matches!(get.peek(), Some(Err(_))));
        get.map(|get| live.push((blocks.clone(), get))).is_some()
    });
    live
}

/// A range out of pieces that cover it, each with its offset.
fn cut(pieces: &[(usize, Bytes)], range: Range<usize>) -> Bytes {
    let first = pieces.partition_point(|&(start, _)| start <= range.start) - 1;
    let reaching = pieces[first..].iter().take_while(|&&(start, _)| start < range.end);
    let slice = |(start, bytes): &(usize, Bytes)| {
        bytes.slice(range.start.saturating_sub(*start)..bytes.len().min(range.end - start))
    };
    join(reaching.map(slice).collect())
}

fn join(pieces: Vec<Bytes>) -> Bytes {
    match &pieces[..] {
        [only] => only.clone(),
        several => several.concat().into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_are_fetched_only_if_they_are_small_and_there_would_be_too_many_gets() {
        let spaced =
            |count: usize, stride: usize| Vec::from_iter((0..count).map(|at| at * stride..at * stride + 1));
        assert_eq!(plan_gets(vec![5..6, 0..2, 1..3, 3..4]), [0..4, 5..6]);
        assert_eq!(plan_gets(spaced(32, 4)), spaced(32, 4));
        assert_eq!(
            plan_gets([spaced(40, 4), vec![900..901, 910..911]].concat()),
            [0..157, 900..901, 910..911]
        );
        assert_eq!(plan_gets(spaced(40, 100)), spaced(40, 100));
    }
}
