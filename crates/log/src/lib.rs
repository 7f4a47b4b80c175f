//! The catalog log on object storage, and one node's view of it.
//!
//! Entry N is a create-only object, so the store's conditional put is the only arbiter and a missing N+1
//! means that N is the tail. `history` keeps that true once old keys are freed. Everything else here is about speed:
//!
//! | Module | Job |
//! |---|---|
//! | `replica` | applies entries in order, publishes snapshots, and halts |
//! | `tail` | shares reads of the tail among callers, and through relays among nodes |
//! | `share` | bounds what a large cluster reads from the store |
//! | `outbox`, `route`, `exchange` | batch a node's intents, find who will commit them, and send them there |
//! | `order` | announces an operator's order before it is carried out |
//! | `landmark` | names the last order's entry, so that its loss is noticed |
//! | `wish` | merges the nodes' requests for new columns on their way |
//! | `inbox`, `coordinator` | queue and judge everybody's intents, and put them as one entry |
//! | `push` | spreads new entries through a tree |
//! | `schemas` | loads and caches tables on demand |
//! | `checkpoint` | writes, merges and deletes checkpoints |
//! | `base` | keeps the checkpoint from which replays start once the level has fallen |
//! | `mirror` | follows a standby site's copy of the log |
//! | `repair` | finds damage, and repairs it from a good copy |
//!
//! This crate knows no policy: whom to evict, where to place shards and when to raise the level are for
//! its callers to decide.

mod audit;
mod base;
mod blocks;
mod bookmark;
mod bulk;
mod chain;
mod checkpoint;
mod config;
mod coordinator;
mod error;
mod exchange;
mod handle;
mod history;
mod inbox;
pub mod landmark;
mod lists;
mod message;
mod mirror;
mod news;
mod open;
mod order;
mod outbox;
mod push;
mod recent;
mod repair;
mod replica;
mod route;
mod schemas;
mod share;
pub mod stored;
mod tail;
mod underway;
mod wish;

pub use audit::{Audit, audit, audit_as};
pub use bookmark::{Bookmark, WENT_BACK};
pub use config::LogConfig;
pub use error::{CommitError, Halt, LogError};
pub use handle::Log;
pub use message::News;
pub use mirror::Lead;
pub use order::Order;
pub use underway::Underway;
