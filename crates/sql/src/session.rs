//! What the parts of one running query share.

use std::ops::Deref;
use std::sync::Arc;

use windlass_scan::Scan;

use crate::engine::Shared;
use crate::push::Constants;
use crate::running::{Entry, Ticket};
use crate::{Error, Frames, Result, Route, View};

/// A query that counts as running until this is dropped.
pub(crate) struct Admitted {
    pub constants: Constants,
    pub ticket: Ticket,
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
}

impl Session {
    /// Scans a table that this query has scanned before, and so cannot need a newer schema for.
    pub async fn scan_again(&self, scan: &Scan) -> Result<Frames> {
        self.view.scan(scan).await?.ok_or_else(unsettled)
    }
}

pub(crate) fn unsettled() -> Error {
    Error::Unavailable("the schema kept changing while the query was planned".into())
}
