//! Counting a segment's expired rows, where [`Waste`] only estimates them.

use windlass_batch::Places;
use windlass_scan::{Scan, TimeRange};

use crate::erase::Expiring;
use crate::format::Chunk;
use crate::{Engine, Keep, Segment, SegmentError, Waste};

impl Engine {
    /// Whether at least so many `bytes` of a segment are expired rows, however those lie in time. It reads their times only
    /// if the indexes leave that open.
    pub async fn has_expired(
        &self,
        segment: &Segment,
        keep: &Keep,
        bytes: u64,
    ) -> Result<bool, SegmentError> {
        let (root, mut plain) = (self.root(segment).await?, self.for_layer(segment.summary.rollup));
        let erase = plain.erase.take();
        let (waste, expiring, _) = Waste::of(&segment.summary, &root, &segment.narrow(keep), erase.as_ref());
        let (mut most, mut unsure) = (waste.expired_bytes as f64, Vec::new());
        for Expiring { table, keep_from, bytes } in expiring {
            let Some(index) = self.index(segment, table, TimeRange::ALL).await? else { continue };
            let rows: u64 = index.chunks.iter().map(|it| u64::from(it.rows)).sum();
            let bound: u64 = index.chunks.iter().map(|it| most_before(it, keep_from)).sum();
            let row_bytes = bytes as f64 / rows.max(1) as f64;
            most += row_bytes * bound as f64;
            if index
                .chunks
                .iter()
                .any(|it| it.irregular && it.time.min < keep_from && keep_from <= it.time.max)
            {
                unsure.push((table, keep_from, bound, row_bytes));
            }
        }
        for (table, keep_from, mut bound, row_bytes) in unsure {
            if most < bytes as f64 {
                break;
            }
            let time = TimeRange { min: i64::MIN, max: keep_from - 1 };
            let scan = Scan { time, ..Scan::rows(table, Vec::new()) };
            let mut frames = plain.scan(scan, Places::ALL, vec![segment.clone()], Vec::new());
            while let Some(frame) = frames.next().await? {
                bound = bound.saturating_sub(frame.len() as u64);
            }
            most -= row_bytes * bound as f64;
        }
        Ok(most >= bytes as f64)
    }
}

/// It is exact for rows that are evenly spaced.
fn most_before(&Chunk { time, rows, irregular, .. }: &Chunk, before: i64) -> u64 {
    let rows = u64::from(rows);
    match () {
        () if before <= time.min => 0,
        () if time.max < before => rows,
        () if irregular => rows.saturating_sub(1),
        () => before.abs_diff(time.min).div_ceil((time.max.abs_diff(time.min) / (rows.max(2) - 1)).max(1)),
    }
}
