//! Running a part of another node's query, with what this node has to spare.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tokio::sync::Semaphore;
use windlass_base::Env;
use windlass_base::metrics::Counter;
use windlass_catalog::wire::Wire;

use crate::engine::Wanted;
use crate::general::{self, Errand};
use crate::parse::{Parsed, Tokens};
use crate::push::Constants;
use crate::session::{Admitted, Session};
use crate::tenants::Account;
use crate::{Engine, Error, Origin, Request, Result, Route, Source};

/// So many parts may run for each thread, since each also waits for its scans.
const PARTS_PER_THREAD: usize = 2;
/// No part begins while the node's queries hold their memory over this.
const BUSY_SHARE: usize = 2;

pub(crate) struct Help {
    places: Semaphore,
    used: Counter,
    returned: Counter,
}

impl Help {
    pub fn new(env: &Env, threads: usize) -> Self {
        let counter = |name, help| env.metrics().counter(name, help);
        Self {
            places: Semaphore::new(PARTS_PER_THREAD * threads),
            used: counter("sql_lent_parts", "Parts of this node's queries that other nodes ran"),
            returned: counter("sql_returned_parts", "Parts that they declined, failed at or were late with"),
        }
    }

    pub fn note_loan(&self, is_used: bool, failure: Option<&Error>) {
        if is_used { &self.used } else { &self.returned }.inc();
        if let Some(why) = failure {
            windlass_quota::call_outside(|| tracing::debug!(%why, "a part of a query has come back"));
        }
    }
}

impl Engine {
    /// Gives the result of a `part` that another node has given to a [`crate::Helper`]. That node has checked the grants, and
    /// counts the query. After any error it runs the part itself.
    pub async fn help(&self, source: &dyn Source, part: Bytes) -> Result<Vec<u8>> {
        let (engine, errand) =
            (&self.shared, Errand::decode(&part).map_err(|it| Error::Internal(it.to_string()))?);
        let is_busy = engine.env.is_giving_way()
            || engine.tenants.memory_used() > engine.limits.memory_bytes / BUSY_SHARE;
        let place = engine.help.places.try_acquire().ok().filter(|_| !is_busy);
        let _place = place.ok_or_else(|| Error::Unavailable("this node is busy".into()))?;

        let view = source.open(&errand.database).await?;
        let database = view.catalog().database_meant(&errand.database).cloned();
        let database = database.ok_or_else(|| Error::DatabaseNotFound(errand.database.clone()))?;
        let request =
            Request { database: errand.database.clone(), sql: errand.text.clone(), ..Request::default() };
        let tenant = engine.tenants.get(Account::of(&database));
        let ticket = engine.running.admit(request, Vec::new(), Origin::default(), tenant, false)?;
        ticket.entry.is_part.store(true, Relaxed);
        let admitted = Arc::new(Admitted { constants: Constants { now: errand.now }, ticket, format: None });
        let session = Arc::new(Session::new(engine, Route::General, &admitted, view, true));
        session.must_spill.store(errand.must_spill, Relaxed);

        let work = async move {
            let parsed = Parsed::new(Tokens::new(&errand.text, None)?.any_statement()?)?;
            errand.run(&general::plan(&parsed, &session).await?, &session).await
        };
        let _wanted = Wanted(admitted.memory.clone());
        admitted.within_limits(engine.pool.run(&admitted, Box::pin(work))).await
    }
}
