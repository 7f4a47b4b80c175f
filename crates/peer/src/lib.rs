//! Requests between database nodes: bytes in, bytes out.
//!
//! This crate does not know what any message means. It never resends, and it has no time-out for a reply:
//! the caller knows what may be repeated and how long it is worth waiting.

mod caller;
mod memory;
mod network;
mod services;
mod tcp;

pub use caller::Caller;
pub use memory::MemoryHub;
pub use network::{Address, CallError, Handler, MAX_MESSAGE_BYTES, Network, Service};
pub use services::Services;
pub use tcp::{MAX_KEPT_CONNECTIONS, TcpConfig, TcpNetwork};
