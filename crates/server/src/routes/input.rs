//! A request's parameters and small bodies, refused in the same form as everything else.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{Method, Uri};
use axum::middleware::Next;
use bytes::Bytes;
use percent_encoding::percent_decode;
use serde::de::DeserializeOwned;
use windlass_door::body::Limits;

use super::Shared;
use crate::error::{ApiError, ApiResult};
use crate::{Server, body};

/// For every body but a write's.
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

/// The parameters in the URL.
pub(super) struct Parameters<T>(pub T);

/// A JSON body, whatever its `Content-Type`.
pub(super) struct Document<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, _: &S) -> ApiResult<Self> {
        parameters(&head.uri).map(Self)
    }
}

impl<T: DeserializeOwned> FromRequest<Arc<Server>> for Document<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, server: &Arc<Server>) -> ApiResult<Self> {
        let parsed = serde_json::from_slice(&small_body(server, request).await?);
        parsed.map(Self).map_err(|error| {
            let (message, place) =
                (error.to_string(), format!(" at line {} column {}", error.line(), error.column()));
            // A wrong value is named by itself, and its sender may have typed a command and no JSON.
            let about_value = message.strip_suffix(&place).filter(|_| error.is_data());
            ApiError::invalid(about_value.map_or_else(|| format!("bad JSON body: {message}"), String::from))
        })
    }
}

/// A `DELETE` takes its keys in the URL, and other changes in the body. One in the other place would go unread.
pub(super) async fn refuse_misplaced_keys(State(server): Shared, request: Request, next: Next) -> ApiResult {
    match *request.method() {
        Method::DELETE => {
            let (head, body) = request.into_parts();
            let body = small_body(&server, Request::from_parts(head.clone(), body)).await?;
            if !matches!(body.trim_ascii(), b"" | b"{}" | b"null") {
                return Err(ApiError::invalid("a DELETE takes its keys in the URL, and no body"));
            }
            Ok(next.run(Request::from_parts(head, Body::empty())).await)
        }
        Method::POST | Method::PUT if request.uri().query().is_some_and(|query| !query.is_empty()) => {
            Err(ApiError::invalid("this request takes its keys in a JSON body, and none in the URL"))
        }
        _ => Ok(next.run(request).await),
    }
}

pub(super) fn parameters<T: DeserializeOwned>(uri: &Uri) -> ApiResult<T> {
    form(uri.query().unwrap_or_default().as_bytes())
        .map_err(|error| ApiError::invalid(format!("bad parameters in the URL: {error}")))
}

/// The decoder would put one mark in the place of any bytes that are not UTF-8, and so make one name of several.
pub(super) fn form<T: DeserializeOwned>(encoded: &[u8]) -> Result<T, String> {
    percent_decode(encoded).decode_utf8().map_err(|_| "a name or value is not text in UTF-8")?;
    serde_urlencoded::from_bytes(encoded).map_err(|error| error.to_string())
}

pub(super) async fn small_body(server: &Server, request: Request) -> ApiResult<Bytes> {
    let (head, body) = request.into_parts();
    let limits = Limits { max_bytes: MAX_DOCUMENT_BYTES, budget: server.door.bodies.budget.clone() };
    Ok(limits.read(body::is_gzipped(&head.headers)?, body).await?)
}
