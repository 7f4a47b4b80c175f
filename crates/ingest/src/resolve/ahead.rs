//! Loading a body's tables before its lines are deferred for them.
//!
//! A deferred line is read three times, once by the slow parser. A node that has just started would do that to nearly all.
//! This only fills the cache, so it may miss tables, or give up: those lines are then deferred as ever.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use memchr::memchr_iter;
use tokio::task::yield_now;
use tokio::time::timeout;
use windlass_line::{Layouts, Line};

use super::MAX_CONCURRENT_LOADS;
use crate::cache::{Scope, WIDE};
use crate::receiver::Shared;

/// A line that is malformed can be refused without any table, so it must not wait long for one.
const PATIENCE: Duration = Duration::from_millis(100);
/// Only so much of a body is looked through, in one turn.
const MAX_BYTES: usize = 1 << 20;
const MAX_LINES: usize = 4096;

pub(super) fn lacks_table(layouts: &mut impl Layouts, body: &[u8], start: usize) -> bool {
    Line::table(body, start).is_some_and(|table| layouts.get(table.as_bytes()).is_none())
}

/// `text` begins with a line.
pub(super) async fn load_tables(shared: &Shared, scope: Scope<'_>, text: &[u8]) {
    let (text, database) = (&text[..text.len().min(MAX_BYTES)], scope.database.id);
    let starts = std::iter::once(0).chain(memchr_iter(b'\n', text).map(|at| at + 1)).take(MAX_LINES);
    let mut names = Vec::from_iter(starts.filter_map(|start| Line::table(text, start)));
    names.dedup();
    let names = BTreeSet::from_iter(names).into_iter();
    let names = Vec::from_iter(
        names.filter(|it| !it.is_empty() && shared.layouts.get(scope, it.as_bytes()).is_none()),
    );
    let loading = async {
        let _directory =
            if names.len() > 1 { Some(shared.log.hold_tables(database).await.ok()?) } else { None };
        for (turn, some) in names.chunks(MAX_CONCURRENT_LOADS).enumerate() {
            if turn > 0 {
                yield_now().await;
            }
            let loads = Vec::from_iter(some.iter().map(|name| shared.log.table(database, name)));
            for schema in try_join_all(loads).await.ok()?.iter().flatten() {
                if schema.next_column() <= WIDE {
                    shared.layouts.arrange(scope, schema, None);
                }
            }
        }
        Some(())
    };
    let _ = timeout(PATIENCE, loading).await;
}
