//! Links that sign in to the console once.
//!
//! A browser keeps every address that it has opened, fragment and all, and no page can take one out of its history. So a
//! link holds a code, which the node that made it exchanges for the token a single time.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use subtle::ConstantTimeEq;

use super::Shared;
use crate::auth;
use crate::error::{ApiError, ApiResult};

pub(super) const SIGN_IN_PATH: &str = "/api/console/sign-in";

/// Past this many, the oldest is forgotten.
const MAX_UNUSED: usize = 16;
/// Anybody may send a sign-in, so its body is small, soon over, and takes none of the memory that writes share.
const MAX_BODY_BYTES: usize = 512;
const BODY_PATIENCE: Duration = Duration::from_secs(10);

/// The codes that have not been used, each with its token.
#[derive(Default)]
pub(crate) struct Links(Mutex<VecDeque<(String, String)>>);

#[derive(Deserialize, Serialize)]
pub(super) struct Link {
    code: String,
}

/// Makes a code for the request's own token.
pub(super) async fn make(State(server): Shared, request: Request) -> Json<Link> {
    let token = auth::presented(request.headers(), request.uri()).expect("the request was let in");
    let (code, mut unused) = (hex::encode(rand::random::<[u8; 24]>()), server.links.0.lock());
    unused.truncate(MAX_UNUSED - 1);
    unused.push_front((code.clone(), String::from_utf8_lossy(&token).into()));
    Json(Link { code })
}

pub(super) async fn sign_in(State(server): Shared, request: Request) -> ApiResult<Json<Value>> {
    let body = tokio::time::timeout(BODY_PATIENCE, axum::body::to_bytes(request.into_body(), MAX_BODY_BYTES))
        .await
        .map_err(|_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "the body did not arrive in time"))?
        .map_err(|error| ApiError::invalid(format!("the body cannot be read: {error}")))?;
    let link: Link = serde_json::from_slice(&body)
        .map_err(|error| ApiError::invalid(format!("the body is not a link's code: {error}")))?;
    let mut unused = server.links.0.lock();
    let place = unused.iter().position(|(code, _)| code.as_bytes().ct_eq(link.code.as_bytes()).into());
    match place.and_then(|place| unused.remove(place)) {
        Some((_, token)) => {
            windlass_door::note(|entry| {
                entry.who = server.door.name_of(token.as_bytes()).unwrap_or_default()
            });
            Ok(Json(json!({"token": token})))
        }
        None => {
            Err(ApiError::new(StatusCode::UNAUTHORIZED, "the link has been used, or its node has restarted"))
        }
    }
}
