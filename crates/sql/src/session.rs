//! What the parts of one running query share.

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use datafusion::execution::runtime_env::RuntimeEnv;
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_scan::Scan;

use crate::engine::Shared;
use crate::push::Constants;
use crate::running::{Entry, Ticket};
use crate::{Error, Format, Frames, Result, Route, View};

/// A scan is overtaken by new columns twice at most, so few plans are ever needed.
pub(crate) const MAX_PLANS: usize = 16;

/// A query that counts as running until this is dropped.
pub(crate) struct Admitted {
    pub constants: Constants,
    pub ticket: Ticket,
    /// Unless its caller wants Arrow.
    pub format: Option<Format>,
}

impl Deref for Admitted {
    type Target = Arc<Entry>;

    fn deref(&self) -> &Arc<Entry> {
        &self.ticket.entry
    }
}

/// One attempt at a query, which keeps its view of the data until this is dropped.
pub(crate) struct Session {
    pub admitted: Arc<Admitted>,
    pub engine: Arc<Shared>,
    pub route: Route,
    pub view: Box<dyn View>,
    pub runtime: OnceLock<Arc<RuntimeEnv>>,
    /// Whether a scan has found its table changed.
    pub was_overtaken: AtomicBool,
}

impl Session {
    /// Scans a table when it is too late to plan again. New fields do not matter to a plan, and other changes do.
    pub async fn scan_alike(&self, planned: &TableSchema, scan: &Scan) -> Result<Frames> {
        for _ in 0..MAX_PLANS {
            let frames = self.view.scan(scan).await?;
            // Another scan may have been the one to be told.
            let has_changed = self.was_overtaken.fetch_or(frames.is_none(), Relaxed) || frames.is_none();
            let is_alike = |current: Arc<TableSchema>| only_gained_fields(planned, &current);
            if has_changed && !self.view.table(&planned.name).await?.is_some_and(is_alike) {
                break;
            } else if let Some(frames) = frames {
                return Ok(frames);
            }
        }
        Err(unsettled())
    }

    /// How many threads the query may keep busy, given the others of its database that are starting.
    pub fn threads(&self) -> usize {
        (self.engine.pool.threads / self.admitted.tenant.starting_now().max(1)).max(1)
    }

    pub fn runtime(&self) -> Arc<RuntimeEnv> {
        let new = || self.engine.spills.lock().runtime(self.engine.limits.query_memory_bytes);
        self.runtime.get_or_init(new).clone()
    }
}

fn only_gained_fields(old: &TableSchema, new: &TableSchema) -> bool {
    let tags = |table: &TableSchema| table.columns().filter(|column| column.kind == ColumnKind::Tag).count();
    let is_kept = |name: &str, id| new.column(name).is_some_and(|column| column.id == id);
    old.id == new.id && tags(old) == tags(new) && old.columns().all(|it| is_kept(it.name, it.id))
}

pub(crate) fn unsettled() -> Error {
    Error::Unavailable("the schema kept changing while the query was planned".into())
}
