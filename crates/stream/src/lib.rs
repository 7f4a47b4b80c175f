//! Write streams: where a write becomes durable.
//!
//! ```text
//!  receivers ──append──► writer ──read the tail, put a slot──► store
//!                          ▲ │                                   │
//!                    fetch │ ▼ rows                              │ after a failure
//!                         owners ◄───────────────────────────────┘
//! ```
//!
//! A *stream* is a numbered run of objects, its *slots*, that carries the writes of whole shards. One member is its
//! *writer* for each *generation*. A slot is *settled* once it and all before it have landed. Its batches are then
//! acknowledged, and owners may fetch its rows. So puts follow the bytes written and not the number of nodes, and
//! no write waits for an owner.
//!
//! Anybody can end a generation by putting a *seal* in its first empty slot. Slots are create-only, so the old
//! writer can never settle another. No rule depends on a clock: timers only decide how soon a seal is put.
//!
//! This crate knows rows only as bytes with a place in a range. `models/stream.pml` checks its protocol.

mod author;
mod awaited;
mod cache;
mod client;
mod config;
mod credit;
mod ends;
mod fence;
mod gaps;
pub mod history;
mod index;
mod ledger;
mod link;
pub mod message;
mod pace;
mod plan;
mod push;
mod read;
pub mod slot;
pub mod spare;
mod streams;
mod succession;
mod trial;
mod watch;
mod witness;
mod writer;

pub use author::{Author, Presence};
pub use client::{Batch, Content, Due, Sender};
pub use config::{Config, PutBudget};
pub use credit::{Credit, Ping, Sign, Turn};
pub use ends::{End, Ends};
pub use gaps::fill_gap;
pub use message::{Report, Want};
pub use push::Push;
pub use read::{Fetched, Piece, Run, Setback, within};
pub use streams::Streams;
pub use succession::Flushed;
pub use watch::Watched;
pub use witness::newest_stamp;
pub use writer::{Parsed, Parser, Parsing, Referred, stale_rows};
