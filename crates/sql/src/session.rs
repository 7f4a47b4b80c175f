//! What the parts of one running query share.

use std::sync::Arc;

use tokio::time::Instant;
use windlass_quota::Quota;
use windlass_scan::Scan;

use crate::engine::Shared;
use crate::push::Constants;
use crate::running::Ticket;
use crate::{Error, Frames, Request, Result, Route, View};

/// A query that counts as running until this is dropped.
pub(crate) struct Admitted {
    pub request: Arc<Request>,
    pub constants: Constants,
    pub memory: Quota,
    pub deadline: Instant,
    pub _ticket: Ticket,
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
