//! Refusals, with the status that makes each client do the right thing. The promises are worded in HTTP's statuses, so
//! other protocols translate those.
//!
//! Telegraf drops a batch on any 4xx and resends it on any 5xx. So 4xx is only for what can never succeed,
//! and whatever time may cure is a 503.

use std::fmt::Display;

pub use http::StatusCode;

/// Failovers and restarts take up to about this many seconds.
const RETRY_WITHIN: u64 = 2;

#[derive(Debug)]
pub struct Error {
    pub status: StatusCode,
    pub message: String,
    /// Clients are told to wait from 1 to this many seconds, so that those who failed together do not come back together.
    pub retry_within: u64,
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string(), retry_within: RETRY_WITHIN }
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
}

impl From<windlass_sql::Error> for Error {
    fn from(error: windlass_sql::Error) -> Self {
        Self::new(StatusCode::from_u16(error.status()).expect("the engine gives real statuses"), error)
    }
}

impl From<Error> for windlass_sql::Error {
    fn from(error: Error) -> Self {
        match error.status {
            StatusCode::UNAUTHORIZED => Self::Unauthenticated(error.message),
            StatusCode::FORBIDDEN => Self::Denied(error.message),
            StatusCode::BAD_REQUEST => Self::Invalid(error.message),
            StatusCode::GATEWAY_TIMEOUT => Self::Unknown(error.message),
            _ => Self::Unavailable(error.message),
        }
    }
}
