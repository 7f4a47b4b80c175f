//! The change feed. A ticket `{"feed": {…}}` has the parameters of `/api/feed`, and each of its lines is a row here.

use std::sync::Arc;

use arrow::array::{ArrayRef, MapBuilder, RecordBatch, StringBuilder, TimestampNanosecondBuilder};
use futures::future::BoxFuture;
use serde::Deserialize;
use tonic::Status;
use windlass_feed::{Line, Page};

/// A batch ends once its texts take this much.
const BATCH_BYTES: usize = 256 << 10;
const SOUND: &str = "the columns are of one length";

/// Answers the parameters of a ticket, for the caller.
pub type Feed = Box<dyn Fn(serde_json::Value) -> BoxFuture<'static, Result<Page, Status>> + Send + Sync>;

/// The parameters, if the ticket is for the feed.
pub(crate) fn parameters(ticket: &[u8]) -> Option<serde_json::Value> {
    #[derive(Deserialize)]
    struct Ticket {
        feed: serde_json::Value,
    }
    serde_json::from_slice(ticket).ok().map(|Ticket { feed }| feed)
}

/// There is at least one, since the cursor has a row.
pub(crate) fn batches(page: Page) -> impl Iterator<Item = RecordBatch> {
    let mut done = 0;
    std::iter::from_fn(move || {
        Some(batch(page.lines(done))).filter(|it| it.num_rows() > 0).inspect(|it| done += it.num_rows())
    })
}

fn batch<'a>(mut lines: impl Iterator<Item = Line<'a>>) -> RecordBatch {
    let [mut tables, mut fields, mut events, mut cursors] = [(); 4].map(|()| StringBuilder::new());
    let mut tags = MapBuilder::new(None, StringBuilder::new(), StringBuilder::new());
    let (mut times, mut json) = (TimestampNanosecondBuilder::new(), Vec::new());
    let mut tag_bytes = 0;
    while tag_bytes + [&tables, &fields, &events].map(|it| it.values_slice().len()).iter().sum::<usize>()
        < BATCH_BYTES
        && let Some(line) = lines.next()
    {
        let row = if let Line::Row(row) = &line { Some(row) } else { None };
        json.clear();
        if let Some(row) = row {
            row.write_fields(&mut json);
            for (name, value) in row.tags() {
                tags.keys().append_value(name);
                tags.values().append_value(value);
                tag_bytes += name.len() + value.len();
            }
        }
        tables.append_option(row.map(|it| it.table()));
        times.append_option(row.map(|it| it.time()));
        tags.append(row.is_some()).expect(SOUND);
        fields.append_option(row.map(|_| String::from_utf8_lossy(&json)));
        events.append_option(if let Line::Event(event) = line { Some(event) } else { None });
        cursors.append_option(if let Line::Cursor(cursor) = line { Some(cursor) } else { None });
    }
    let columns: [(_, ArrayRef); 6] = [
        ("table", Arc::new(tables.finish())),
        ("time", Arc::new(times.finish())),
        ("tags", Arc::new(tags.finish())),
        ("fields", Arc::new(fields.finish())),
        ("event", Arc::new(events.finish())),
        ("cursor", Arc::new(cursors.finish())),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true))).expect(SOUND)
}
