//! The engine through its public API.

mod cases;
mod generate;
mod model;
mod property;
mod shard;
