//! The rows of tables without time.
//!
//! ```text
//! the catalog ──► index ──► page, page, …      each about 256 KiB of rows, in the order of their keys
//! ```
//!
//! No object ever changes. An [`Edit`] stores new pages in place of those that it touches, and a new index. It takes effect
//! when the catalog names that index, which its caller asks for on the condition that the table is still as it was. So
//! nobody owns a table, and whoever has a catalog can read the rows that it had.
//!
//! This crate knows nothing of SQL, and never writes to the catalog.

mod cache;
mod convert;
mod edit;
mod format;
mod instants;
mod place;
mod row;
mod shelf;
mod sweep;
mod zones;

pub use cache::Cache;
pub use convert::{is_exact_float, to_type};
pub use edit::{Edit, OnConflict, Operation, Scratch, first_oversized};
pub use format::{fault_in, pages_listed_in};
pub use instants::{instants_of, note_instants};
pub use place::{Place, ROOT};
pub use row::{arrow_schema, data_type};
pub use shelf::{KeyRange, Shelf};
pub use sweep::{KEPT_FOR, Sweeper};
pub use zones::{with_fixed_offset, with_fixed_zone};

/// None of these leaves a table changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The rows break a rule of their table, or a limit.
    #[error("{0}")]
    Invalid(String),
    /// Trying again may help.
    #[error("{0}")]
    Unavailable(String),
    #[error("{key} {fault}; `windlass verify` says what can be done")]
    Damaged { key: String, fault: String },
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl From<windlass_blob::StoreError> for Error {
    fn from(error: windlass_blob::StoreError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
