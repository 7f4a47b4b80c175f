//! One database node, assembled: everything but its client interfaces.
//!
//! A [`Node`] lasts as long as the process. Each of its stays in the cluster is a [`Session`], built anew
//! from the store, so that nothing in flight outlives an eviction.

mod config;
mod descent;
mod lifecycle;
mod node;
mod segment_store;
mod session;

pub use config::NodeConfig;
pub use node::{Fatal, Node};
pub use session::{SUPERSEDED, Session};
