//! Ending the running queries of tokens that have expired, been revoked or lost a grant.
//!
//! A push can be missed, so while such queries run the node reads the log's tail. If it cannot, it does not know whether
//! their tokens hold. They then hand out nothing, and end unless it soon can: a failover in the store only delays them.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use tokio::time::timeout;

use crate::access::Caller;
use crate::error::ApiResult;
use crate::{Server, patiently};

/// Twice this and [`DOUBT_AFTER`] are together under the second in which a revocation must take hold.
const INTERVAL: Duration = Duration::from_millis(250);
const DOUBT_AFTER: Duration = Duration::from_millis(400);

pub(crate) async fn end_revoked_queries(server: &Server) -> Infallible {
    loop {
        server.env.doze(INTERVAL).await;
        if !server.engine.runs_for_tokens() {
            continue;
        }
        let mut review = pin!(review(server));
        let reviewed = match timeout(DOUBT_AFTER, &mut review).await {
            Ok(reviewed) => reviewed,
            Err(_) => {
                server.engine.doubt_tokens(true);
                review.await
            }
        };
        if let Err(failure) = reviewed {
            let why = format!("this node cannot tell whether the query's token holds: {}", failure.message);
            server.engine.end_unless(|_, _| Err(windlass_sql::Error::Unavailable(why.clone())));
        }
        server.engine.doubt_tokens(false);
    }
}

async fn review(server: &Server) -> ApiResult<()> {
    let session = server.session().await?;
    patiently(session.log.recent(INTERVAL)).await?;
    server.engine.end_unless(|token, databases| {
        // Taken for each query in turn, so that it is no older than that query's token and views.
        let catalog = session.log.current();
        let rights = Caller::Scoped(token.clone()).confirm(&session, &catalog)?;
        Ok(databases.iter().try_for_each(|database| rights.check_read(database))?)
    });
    Ok(())
}
