//! Tests of the manifest as a value.

mod formats;
mod loans;
mod model;
mod orders;
