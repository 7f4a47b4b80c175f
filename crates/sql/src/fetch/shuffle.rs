//! Reading a table once for parts that divide it otherwise than it is stored.
//!
//! Each such part would decode all the indexes and pages. So the table is read in its own stripes, side by side, and its rows
//! are dealt into a bin for each part.

use std::fmt;
use std::sync::Arc;

use datafusion::common::runtime::SpawnedTask;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use windlass_base::ColumnId;
use windlass_batch::PlaceBy;
use windlass_scan::{Datum, Frame, Output, Scan, Stripe};

use super::Fetch;
use crate::bins::{FilledBins, FrameBins};
use crate::pool::give_way;
use crate::session::Session;
use crate::{Error, Frames, Result};

/// So many threads' waiting rows take as much memory as those of one that spills.
const THREADS_PER_STAGE: u32 = 4;

pub(crate) struct Shuffle {
    /// Of all the parts' rows.
    fetch: Arc<Fetch>,
    stored_by: Option<ColumnId>,
    tag: ColumnId,
    /// The first place of each part's stripe by `tag`. The bin after theirs has the rows without it.
    starts: Vec<u64>,
    threads: u32,
    bins: OnceCell<Result<Vec<FilledBins>>>,
}

impl Shuffle {
    pub fn new(
        fetch: Arc<Fetch>,
        stored_by: Option<ColumnId>,
        tag: ColumnId,
        stripes: u32,
        threads: u32,
    ) -> Self {
        let starts = (0..stripes).map(|index| Stripe::nth(Some(tag), index, stripes).first).collect();
        Self { fetch, stored_by, tag, starts, threads, bins: OnceCell::new() }
    }

    /// The first part to ask reads the table for all.
    pub async fn frames(self: &Arc<Self>, part: usize, session: &Arc<Session>) -> Result<Frames> {
        let on_thread = |index| {
            let task = SpawnedTask::spawn(self.clone().fill(index, session.clone()));
            async { task.join_unwind().await.map_err(|error| Error::Internal(error.to_string()))? }
        };
        let filled = self.bins.get_or_init(|| try_join_all((0..self.threads).map(on_thread))).await;
        let frames =
            Vec::from_iter(filled.as_ref().map_err(Error::clone)?.iter().map(|it| it.read(part..part + 1)));
        Ok(stream::iter(frames.into_iter().flatten()).boxed())
    }

    async fn fill(self: Arc<Self>, index: u32, session: Arc<Session>) -> Result<FilledBins> {
        let scan = Scan {
            stripe: Some(Stripe::nth(self.stored_by, index, self.threads)),
            ..self.fetch.scan.clone()
        };
        let position = match &scan.output {
            Output::Aggregate { group_by, .. } => group_by.iter().position(|&it| it == self.tag),
            Output::Rows(columns) => columns.iter().position(|it| it.id == self.tag),
            Output::Top(_) => None,
        };
        let position = position.expect("a scan gives the tag that divides it");
        let sharers = self.threads.div_ceil(THREADS_PER_STAGE) as usize;
        let mut bins = FrameBins::new(&Frame::new(scan.output.kinds()), 0..0, sharers, &session)?;
        let mut frames = session.scan_alike(&self.fetch.table, &scan).await?;
        while let Some(frame) = frames.try_next().await? {
            crate::guard::claim(frame.bytes())?;
            let mut last = None;
            bins.push_by(&frame, |row| {
                let tag = &frame.vectors[position];
                let word = (tag.valid[row], tag.words[row]);
                last.take_if(|(seen, _)| *seen != word);
                last.get_or_insert_with(|| (word, self.bin_of(tag.get(row)))).1
            })?;
            give_way().await;
        }
        bins.finish()
    }

    fn bin_of(&self, value: Datum<'_>) -> usize {
        let Datum::Text(value) = value else { return self.starts.len() };
        let place = *PlaceBy::places_of(value).start();
        self.starts.partition_point(|&start| start <= place) - 1
    }
}

impl fmt::Debug for Shuffle {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a shuffle into {} stripes", self.starts.len())
    }
}
