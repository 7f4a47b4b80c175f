//! Tests of the manifest as a value.

mod formats;
mod model;
mod orders;
