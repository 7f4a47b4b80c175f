//! What is remembered of the tables of contents that have expired: where each database last had rows in them. So the cursor of
//! a database that had none there goes on, however old it is.
//!
//! ```text
//! expired   seal | for each stream: stream | first | end | the entry when that was noted | for each database: database | end
//! ```

use futures::{StreamExt, stream};
use windlass_base::{DatabaseId, Sequence, StreamId};
use windlass_blob::StoreError;
use windlass_catalog::wire::Wire;
use windlass_catalog::{CURSOR_ENTRIES, Catalog, wire_struct};

use crate::keys::{self, Table};
use crate::{Past, PastError, seal};

const MAGIC: &[u8; 4] = b"WLRX";
const READS_AT_ONCE: usize = 16;

/// Consecutive slots.
struct Span {
    stream: StreamId,
    first: u64,
    end: u64,
    noted: Sequence,
    /// By their IDs, the databases that may have had rows in them, each with the slot after its last.
    lasts: Vec<(DatabaseId, u64)>,
}

wire_struct!(Span { stream, first, end, noted, lasts });

impl Span {
    fn note(&mut self, database: DatabaseId, end: u64) {
        match self.lasts.binary_search_by_key(&database, |it| it.0) {
            Ok(at) => self.lasts[at].1 = end.max(self.lasts[at].1),
            Err(at) => self.lasts.insert(at, (database, end)),
        }
    }
}

impl Past<'_> {
    /// If the object is damaged, nothing is remembered.
    async fn spans(self) -> Result<Vec<Span>, StoreError> {
        let decode = |object: &[u8]| Wire::decode(seal(MAGIC, self.cluster).open(object).ok()?.1).ok();
        Ok(self.bucket.get(keys::EXPIRED).await?.and_then(|it| decode(&it.body)).unwrap_or_default())
    }

    /// The end of the expired slots from `from` on, if it is known that a database had no rows in them.
    pub(crate) async fn quiet_until(
        self,
        database: DatabaseId,
        stream: StreamId,
        from: u64,
    ) -> Result<Option<u64>, StoreError> {
        let span = self
            .spans()
            .await?
            .into_iter()
            .find(|it| it.stream == stream && (it.first..it.end).contains(&from));
        Ok(span.filter(|it| it.lasts.iter().all(|&(of, end)| of != database || end <= from)).map(|it| it.end))
    }

    /// Call this with the keys of one stream's tables of contents, in their order, before they are deleted. Whatever a rival
    /// puts in its place is true as well.
    pub async fn remember(self, catalog: &Catalog, expired: &[String]) -> Result<(), PastError> {
        let mut tables = Vec::from_iter(expired.iter().filter_map(|key| Table::parse(key)));
        // Only the last end of a stream is true.
        let last = tables.iter().map(|it| it.slots.start + u64::from(it.slots.end < u64::MAX)).max();
        tables.retain(|it| it.slots.end < u64::MAX || Some(it.slots.start) == last);
        let Some(stream) = tables.first().map(|it| it.stream) else { return Ok(()) };
        let (mut spans, noted) = (self.spans().await?, catalog.sequence());
        let begin = |first| Span { stream, first, end: first, noted, lasts: Vec::new() };
        let mut span = spans.extract_if(.., |it| it.stream == stream).next().unwrap_or(begin(0));
        let mut reads =
            stream::iter(Vec::from_iter(tables.iter().map(|it| self.contents(it)))).buffered(READS_AT_ONCE);
        for Table { slots, .. } in &tables {
            let (contents, gap) = match reads.next().await.expect("each has its read") {
                Ok(Some(read)) => read,
                Ok(None) | Err(PastError::Lost { .. }) => continue,
                Err(error) => return Err(error),
            };
            if slots.start > span.end {
                span = begin(slots.start);
            }
            span.end = span.end.max(slots.end);
            contents.reels.into_iter().for_each(|(database, reel)| span.note(database, reel.end));
            gap.into_iter().flat_map(|it| it.lacking).for_each(|database| span.note(database, slots.end));
        }
        span.lasts.retain(|it| !catalog.is_database_dropped(it.0));
        spans.retain(|it| it.noted.0 + CURSOR_ENTRIES > noted.0);
        spans.push(Span { noted, ..span });
        Ok(self
            .bucket
            .put(keys::EXPIRED, seal(MAGIC, self.cluster).wrap(|out| spans.put(out)).into())
            .await?)
    }
}
