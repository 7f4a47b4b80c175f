//! The ways in which one endpoint can fail a request.

use std::fmt::Write;

use crate::BackendError;

#[derive(Debug)]
pub enum Fault {
    /// No response came, or it broke off. The request may have taken effect.
    Silence(String),
    /// This endpoint did nothing and will not have us, or is of another store. The others may differ.
    Unfit(String),
    /// The store's own answer.
    Store(BackendError),
}

impl Fault {
    pub fn silence(error: impl std::error::Error) -> Self {
        Self::Silence(describe(&error))
    }

    pub fn unavailable(reason: String) -> Self {
        Self::Store(BackendError::Unavailable(reason))
    }

    pub fn is_silence(&self) -> bool {
        matches!(self, Self::Silence(_))
    }
}

/// What a fault comes to when there is no other endpoint.
impl From<Fault> for BackendError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Silence(reason) => Self::Unavailable(reason),
            Fault::Unfit(reason) => Self::Refused(reason),
            Fault::Store(error) => error,
        }
    }
}

/// An error with its causes, each once.
pub fn describe(error: &dyn std::error::Error) -> String {
    let mut text = error.to_string();
    for cause in std::iter::successors(error.source(), |cause| cause.source()).map(ToString::to_string) {
        if !text.contains(&cause) {
            _ = write!(text, ": {cause}");
        }
    }
    text
}
