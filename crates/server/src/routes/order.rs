//! Giving an operator's request its turn.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use windlass_door::with_patience;

use super::Shared;
use crate::error::ApiResult;

/// Runs a request once the orders before it have their outcomes, and for as long as its client is ready to wait.
pub(super) async fn in_turn(State(server): Shared, request: Request, next: Next) -> ApiResult {
    if request.method() != Method::GET {
        server.door.before_change().await?;
    }
    let patience = preferred_wait(request.headers()).unwrap_or_default();
    Ok(with_patience(patience, next.run(request)).await)
}

/// From `Prefer: wait=SECONDS` of RFC 7240. A client that repeats a drop may hit what has taken the name since, while
/// this node goes on by IDs.
fn preferred_wait(headers: &HeaderMap) -> Option<Duration> {
    let mut preferences = headers.get("prefer")?.to_str().ok()?.split(',');
    preferences.find_map(|it| it.trim().strip_prefix("wait=")?.parse().ok()).map(Duration::from_secs)
}
