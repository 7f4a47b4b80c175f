//! Ending the running queries of tokens that have expired, been revoked or lost a grant.
//!
//! A push can be missed, so while such queries run the node reads the log's tail. If it cannot, it does not know whether
//! their tokens hold. They then hand out nothing, and each ends once it has waited for [`CATALOG_PATIENCE`]:
//! a failover in the store only delays them.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::access::Caller;
use crate::error::Result;
use crate::{CATALOG_PATIENCE, Door, patiently};

/// Twice this and [`DOUBT_AFTER`] are together under the second in which a revocation must take hold.
const INTERVAL: Duration = Duration::from_millis(250);
const DOUBT_AFTER: Duration = Duration::from_millis(400);

pub async fn end_revoked_queries(door: &Door) -> Infallible {
    loop {
        door.env.doze(INTERVAL).await;
        let (began, cause) = (Instant::now(), watch::Sender::new("the store is not answering".to_owned()));
        let mut reviewed = pin!(async {
            while door.engine.runs_for_token(|_| true)
                && let Err(failure) = review(door).await
            {
                cause.send_replace(failure.message);
                sleep(INTERVAL).await;
            }
        });
        if timeout(DOUBT_AFTER, &mut reviewed).await.is_ok() {
            continue;
        }
        door.engine.doubt_tokens(true);
        while timeout(INTERVAL, &mut reviewed).await.is_err() {
            if began.elapsed() >= CATALOG_PATIENCE {
                let why =
                    format!("this node cannot tell whether the query's token holds: {}", *cause.borrow());
                door.engine.end_older_than(CATALOG_PATIENCE, &windlass_sql::Error::Unavailable(why));
            }
        }
        door.engine.doubt_tokens(false);
    }
}

async fn review(door: &Door) -> Result<()> {
    let session = door.session().await?;
    patiently(session.log.recent(INTERVAL)).await?;
    if door.engine.runs_for_token(|token| token.terms.expires_at.is_some()) {
        session.shards.clock().check_wall().await;
    }
    // The catalog is taken for each query in turn, so that it is no older than that query's token and views.
    door.engine.end_unless(|permit| {
        Ok(Caller::Scoped(permit.clone()).confirm(&session, &session.log.current()).map(drop)?)
    });
    Ok(())
}
