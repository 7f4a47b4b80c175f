//! Getting one slice its pages, and running it.

use std::sync::Arc;

use futures::future::try_join_all;
use windlass_base::DecodeError;

use super::pages::{OtherFields, Pages};
use super::query::Query;
use super::slice::Slice;
use super::source::Source;
use super::walk::{self, Walked};
use crate::format::TableIndex;
use crate::{Engine, Segment, SegmentError};

/// One slice, and all that running it needs.
pub struct Job {
    pub query: Arc<Query>,
    pub sources: Arc<[Source]>,
    pub slice: Slice,
}

/// How far a job got without waiting.
enum Progress {
    Ran(Option<Walked>),
    Lacks(Vec<Pages>),
}

impl Job {
    /// Pages are mostly in the cache, and then one visit to a compute thread finds, reads and decodes them.
    pub async fn run(self, engine: Engine, heavy: bool) -> Result<Walked, SegmentError> {
        let job = Arc::new(self);
        for other_fields in [OtherFields::Few, OtherFields::All] {
            let shared = job.clone();
            let frame = match engine.run(heavy, move || shared.run_if_resident(other_fields)).await? {
                Progress::Ran(frame) => frame,
                Progress::Lacks(mut pages) => {
                    let fetches = pages.iter_mut().zip(job.stored());
                    try_join_all(fetches.map(|(pages, (segment, ..))| pages.fetch(segment))).await?;
                    let job = job.clone();
                    engine.run(heavy, move || job.walk(pages)).await?
                }
            };
            if let Some(frame) = frame {
                return Ok(frame);
            }
        }
        unreachable!("all other fields are always enough")
    }

    fn run_if_resident(&self, other_fields: OtherFields) -> Result<Progress, DecodeError> {
        let locate = |(segment, index, series)| {
            let mut pages = Pages::locate(index, series, self.slice.time, &self.query, other_fields);
            pages.fetch_resident(segment);
            pages
        };
        let pages: Vec<_> = self.stored().map(locate).collect();
        match pages.iter().all(Pages::is_fetched) {
            true => self.walk(pages).map(Progress::Ran),
            false => Ok(Progress::Lacks(pages)),
        }
    }

    fn walk(&self, pages: Vec<Pages>) -> Result<Option<Walked>, DecodeError> {
        let frame = walk::run(&self.query, &self.sources, &self.slice, pages);
        frame.inspect_err(|_| self.stored().for_each(|(segment, ..)| segment.reader.suspect()))
    }

    /// The slice's segments, each with its index and its series.
    fn stored(&self) -> impl Iterator<Item = (&Segment, &Arc<TableIndex>, &[u32])> {
        self.slice.parts.iter().filter_map(|(source, positions)| match &self.sources[*source] {
            Source::Stored { segment, index, series } => Some((segment, index, &series[positions.clone()])),
            Source::Memory { .. } => None,
        })
    }
}
