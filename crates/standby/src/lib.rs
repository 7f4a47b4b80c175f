//! A second site, with its own store, that follows a cluster and can take over from it.
//!
//! ```text
//!  primary: any member                          standby: its leader, and all its nodes
//!    takes a cut  ◄───────── asks ────────────── 1. asks for a cut, and gets the new entries and manifests
//!    reads objects ◄──────── fetch ───────────── 2. shares the new slots and segments out among the nodes
//!                                                3. names the cut in the head; queries then read it
//! ```
//!
//! The standby's bucket holds the same cluster under the same keys, and its log is the primary's byte for byte. Its nodes are
//! no members. All that they agree on is in one object, the *head*, which changes by compare-and-set. So the leader is a hint, as
//! a coordinator is: what two leaders copy is the same, and only one can name it.
//!
//! Taking over is one more entry, which evicts the old members and ends each stream at the cut. The nodes then join as after a
//! crash. In a switch the old primary commits that entry itself, so the two logs never part.

mod cut;
mod head;
pub mod message;
mod mirror;
mod orders;
#[cfg(test)]
mod pinned;
mod primary;
mod site;
mod status;
pub mod stranded;

pub use head::{DIRECTORY, Head};
pub use mirror::Mirror;
pub use orders::{Meeting, deed_of};
pub use site::{Contact, Discover, Site, SiteConfig};
pub use status::{Follower, Role, Status};
use windlass_base::DecodeError;
use windlass_blob::StoreError;
use windlass_blob::pairing::PairingError;
use windlass_catalog::ReplayError;
use windlass_log::{CommitError, LogError};

/// Sorted by what the caller should do next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Try again.
    #[error("{0}")]
    Unavailable(String),
    /// An operator must act.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Log(#[from] LogError),
}

type Result<T, E = Error> = std::result::Result<T, E>;

fn unavailable(why: impl ToString) -> Error {
    Error::Unavailable(why.to_string())
}

fn refused(why: impl ToString) -> Error {
    Error::Refused(why.to_string())
}

macro_rules! passing {
    ($($error:ty),*) => {$(
        impl From<$error> for Error {
            fn from(error: $error) -> Self {
                unavailable(error)
            }
        }
    )*};
}

passing!(StoreError, DecodeError, CommitError, windlass_shard::Error, windlass_cuts::PastError);

impl From<ReplayError> for Error {
    fn from(error: ReplayError) -> Self {
        Self::Log(error.into())
    }
}

impl From<PairingError> for Error {
    fn from(error: PairingError) -> Self {
        match error {
            PairingError::Mismatch(why) => Self::Refused(why),
            PairingError::Store(error) => error.into(),
        }
    }
}
