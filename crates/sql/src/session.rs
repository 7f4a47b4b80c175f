//! What the parts of one running query share.

use std::borrow::Cow;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use datafusion::execution::runtime_env::RuntimeEnv;
use parking_lot::Mutex;
use windlass_assets::Shelf;
use windlass_base::TableId;
use windlass_catalog::TableSchema;
use windlass_scan::Scan;

use crate::engine::Shared;
use crate::overtaken::{check_new_fields, reads_dropped, without_new_tags};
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
    /// Whether its sender may read the request's own database. If not, it may write there.
    pub may_read_own: bool,
    pub runtime: OnceLock<Arc<RuntimeEnv>>,
    /// Whether a scan has found its table changed.
    pub was_overtaken: AtomicBool,
    /// Whether one has met a new column that the plan would have read.
    pub met_new_column: AtomicBool,
    /// The tables whose every column the result shows.
    pub shown_whole: Mutex<Vec<TableId>>,
    /// Whether an earlier plan has found its rows or groups too many to hold.
    pub must_spill: AtomicBool,
    /// Whether its one scan has turned out to be better run in parts.
    pub wants_parts: AtomicBool,
    /// For [`crate::Pass::reads_clock`].
    pub reads_clock: Arc<AtomicBool>,
}

impl Session {
    pub fn new(
        engine: &Arc<Shared>,
        route: Route,
        admitted: &Arc<Admitted>,
        view: Box<dyn View>,
        reads_own: bool,
    ) -> Self {
        let (catalog, own) = (view.catalog(), &admitted.request.database);
        catalog.database_meant(own).inspect(|database| admitted.opens(database, &engine.tenants));
        let may_read_own = reads_own && admitted.opens_to_read(&catalog, own, &engine.tenants).is_ok();
        // The direct routes take that grant as checked.
        let route = if may_read_own { route } else { Route::General };
        Self {
            engine: engine.clone(),
            route,
            admitted: admitted.clone(),
            view,
            may_read_own,
            runtime: Default::default(),
            was_overtaken: false.into(),
            met_new_column: false.into(),
            shown_whole: Mutex::default(),
            must_spill: false.into(),
            wants_parts: false.into(),
            reads_clock: Arc::default(),
        }
    }

    /// The way to the rows of tables without time.
    pub fn shelf(&self) -> Result<Shelf> {
        let bucket = self.view.bucket().ok_or_else(|| Error::Internal("this view has no bucket".into()))?;
        Ok(Shelf::new(bucket, self.view.catalog().cluster(), self.engine.asset_pages.clone()))
    }

    /// Scans a table when it is too late to plan again. Columns go by their IDs, and series that have a new tag are left out.
    /// It fails at the drop of the table or of a field that it reads, and at a new field that the result would show.
    pub async fn scan_alike(&self, planned: &TableSchema, scan: &Scan) -> Result<Frames> {
        let (own_filters, mut scan) = (scan.filters.len(), Cow::Borrowed(scan));
        for _ in 0..MAX_PLANS {
            let frames = self.view.scan(&scan).await?;
            // Another scan may have been the one to be told.
            if self.was_overtaken.fetch_or(frames.is_none(), Relaxed) || frames.is_none() {
                let current = self.view.table_in(planned.database, &planned.name).await?;
                let current = current.filter(|it| it.id == planned.id && !reads_dropped(&scan, planned, it));
                let current = current.ok_or_else(unsettled)?;
                let absent = without_new_tags(planned, &current);
                if scan.filters.len() != own_filters + absent.len() {
                    self.met_new_column.store(true, Relaxed);
                    scan.to_mut().filters.splice(own_filters.., absent);
                    continue;
                }
                let has_grown = current.next_column() > planned.next_column();
                if has_grown && frames.is_some() && self.shown_whole.lock().contains(&planned.id) {
                    self.met_new_column.store(true, Relaxed);
                    Box::pin(check_new_fields(&*self.view, &scan, planned, &current, |_| true)).await?;
                }
            }
            if let Some(frames) = frames {
                return Ok(frames);
            }
        }
        Err(unsettled())
    }

    /// How many threads the query may keep busy, given the others of its database that are starting.
    pub fn threads(&self) -> usize {
        (self.engine.pool.threads / self.admitted.tenant.starting_now().max(1)).max(1)
    }

    /// Whether the node has a folder for what does not fit in memory.
    pub fn can_spill(&self) -> bool {
        self.runtime().disk_manager.tmp_files_enabled()
    }

    pub fn runtime(&self) -> Arc<RuntimeEnv> {
        let new = || self.engine.spills.lock().runtime(self.engine.limits.working_bytes());
        self.runtime.get_or_init(new).clone()
    }
}

pub(crate) fn unsettled() -> Error {
    Error::Unavailable("the schema kept changing while the query was planned".into())
}
