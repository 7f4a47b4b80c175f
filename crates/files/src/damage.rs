//! An object that is missing or damaged.

use std::fmt;

/// An object that must exist, and cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[error("the object {key} {fault}")]
pub struct Damage {
    pub key: String,
    pub fault: Fault,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Fault {
    #[error("is missing")]
    Missing,
    #[error("cannot be read ({0})")]
    Unreadable(String),
    /// It is intact, and a bug is to blame.
    #[error("holds rows that this release cannot apply ({0})")]
    Poison(String),
}

impl Damage {
    pub fn missing(key: impl Into<String>) -> Self {
        Self { key: key.into(), fault: Fault::Missing }
    }

    pub fn unreadable(key: impl Into<String>, why: impl fmt::Display) -> Self {
        Self { key: key.into(), fault: Fault::Unreadable(why.to_string()) }
    }

    pub fn of_slot(key: String, damage: windlass_stream::slot::Damage) -> Self {
        match damage {
            windlass_stream::slot::Damage::Missing => Self::missing(key),
            unreadable => Self::unreadable(key, unreadable),
        }
    }

    /// The message for a client or the log.
    pub fn with_advice(&self) -> String {
        match self.fault {
            Fault::Poison(_) => {
                format!("{self}; they are kept, and are tried again by the shard's next owner")
            }
            _ => format!("{self}; `windlass verify` says what it held, and `windlass repair` mends it"),
        }
    }
}
