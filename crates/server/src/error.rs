//! Refusals as HTTP responses.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use windlass_door::Error;

#[derive(Debug)]
pub(crate) struct ApiError {
    pub status: StatusCode,
    pub message: String,
    /// Further keys of the body, such as the refused lines.
    pub details: Vec<(&'static str, Value)>,
    /// `Retry-After` is drawn from 1 to this.
    pub retry_within: u64,
}

pub(crate) type ApiResult<T = Response> = Result<T, ApiError>;

impl<E: Into<Error>> From<E> for ApiError {
    fn from(error: E) -> Self {
        let Error { status, message, retry_within } = error.into();
        Self { status, message, details: Vec::new(), retry_within }
    }
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Error::new(status, message).into()
    }

    pub fn invalid(message: impl Display) -> Self {
        Error::invalid(message).into()
    }

    pub fn not_found(message: impl Display) -> Self {
        Error::not_found(message).into()
    }

    pub fn conflict(message: impl Display) -> Self {
        Error::conflict(message).into()
    }

    pub fn unavailable(message: impl Display) -> Self {
        Error::unavailable(message).into()
    }

    pub fn unknown_outcome(message: impl Display) -> Self {
        Error::unknown_outcome(message).into()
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
        windlass_door::note(|entry| entry.fail(self.status, &self.message));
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
