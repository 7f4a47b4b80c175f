//! The load generator and benchmarks.

pub mod data;
