//! Refusals, with the status that makes each client do the right thing.
//!
//! Telegraf drops a batch on any 4xx and resends it on any 5xx. So 4xx is only for what can never succeed,
//! and whatever time may cure is a 503.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

/// Failovers and restarts take up to about this many seconds.
const RETRY_WITHIN: u64 = 2;

#[derive(Debug)]
pub(crate) struct ApiError {
    pub status: StatusCode,
    pub message: String,
    /// Further keys of the body, such as the refused lines.
    pub details: Vec<(&'static str, Value)>,
    /// `Retry-After` is drawn from 1 to this, so that clients who failed together do not come back together.
    pub retry_within: u64,
}

pub(crate) type ApiResult<T = Response> = Result<T, ApiError>;

impl ApiError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string(), details: Vec::new(), retry_within: RETRY_WITHIN }
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    pub fn conflict(message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, message)
    }

    /// Nothing of the request took effect, or ever will.
    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// The request may have taken effect, or may yet.
    pub fn unknown_outcome(message: impl Display) -> Self {
        Self::new(StatusCode::GATEWAY_TIMEOUT, message)
    }

    /// The body that clients of InfluxDB 2 parse.
    pub fn into_v2_response(self) -> Response {
        let code = match self.status.as_u16() {
            401 => "unauthorized",
            403 => "forbidden",
            404 => "not found",
            413 => "request too large",
            400..500 => "invalid",
            503 | 504 => "unavailable",
            _ => "internal error",
        };
        self.respond(json!({"code": code, "message": self.message}))
    }

    fn respond(&self, mut body: Value) -> Response {
        for (key, value) in &self.details {
            body[key] = value.clone();
        }
        let mut response = (self.status, Json(body)).into_response();
        if matches!(self.status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::GATEWAY_TIMEOUT) {
            let seconds = rand::random_range(1..=self.retry_within);
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(seconds));
        }
        response
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        self.respond(json!({"error": self.message}))
    }
}

impl From<windlass_sql::Error> for ApiError {
    fn from(error: windlass_sql::Error) -> Self {
        Self::new(StatusCode::from_u16(error.status()).expect("the engine gives real statuses"), error)
    }
}

/// For refusals of access, and failures to decide on it.
impl From<ApiError> for windlass_sql::Error {
    fn from(error: ApiError) -> Self {
        match error.status {
            StatusCode::UNAUTHORIZED => Self::Unauthenticated(error.message),
            StatusCode::FORBIDDEN => Self::Denied(error.message),
            _ => Self::Unavailable(error.message),
        }
    }
}
