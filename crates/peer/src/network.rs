//! The interface that the real and the simulated network share.

use std::pin::Pin;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use windlass_base::{ClusterId, Env, Level};

use crate::Caller;

/// The longest request or reply.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// Where a node takes peer requests: `host:port`.
pub type Address = Arc<str>;

/// Whom a request is for. The numbers are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Service {
    /// Failure detection.
    Probe = 0,
    /// Load reports and requests to flush before a move.
    Placement = 1,
    /// Intents for the coordinator, and new entries from it.
    Log = 2,
    /// Reads of the catalog tail on another node's behalf.
    Tail = 3,
    /// Batches for a shard's owner.
    Write = 4,
    /// Scans of a shard.
    Scan = 5,
    /// Blocks of the catalog's checkpoint.
    Block = 6,
    /// Batches for a stream's writer, and fetches from it.
    Stream = 7,
    /// Listing and ending queries, and each database's usage.
    Queries = 8,
    /// Short queries that a stream's writer answers for another node.
    Referral = 9,
    /// Calls to be passed on to a third node, round a broken link. Releases before 0.7.0 turn it away.
    Detour = 10,
    /// Appeals to judges, and their questions to witnesses.
    Liveness = 11,
    /// Between a primary site and its standby, and among the standby's nodes.
    Site = 12,
    /// The objects that a standby copies.
    SiteObjects = 13,
    /// Calls to the keeper of a limit, and the figures of tokens and tables. Releases before 0.9.0 turn it away.
    Limits = 14,
    /// Parts of another node's query. Releases before 0.9.0 turn it away.
    Help = 15,
}

impl Service {
    pub const ALL: [Self; 16] = [
        Self::Probe,
        Self::Placement,
        Self::Log,
        Self::Tail,
        Self::Write,
        Self::Scan,
        Self::Block,
        Self::Stream,
        Self::Queries,
        Self::Referral,
        Self::Detour,
        Self::Liveness,
        Self::Site,
        Self::SiteObjects,
        Self::Limits,
        Self::Help,
    ];
}

/// A request without a reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request did not reach a handler, and never will.
    #[error("the peer cannot be reached: {0}")]
    NotSent(String),
    /// The request may have been handled, or may yet be.
    #[error("the peer did not reply: {0}")]
    Lost(String),
}

/// Answers the requests of one [`Service`]. Any `Fn(Bytes) -> impl Future<Output = Bytes>` is one.
pub trait Handler: Send + Sync + 'static {
    /// Runs as a task of its own.
    fn handle(&self, request: Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send + '_>>;

    /// Is offered each request first, and gives the caller back unless it can do without a task. It holds up the connection,
    /// so it must be quick.
    fn take(&self, _request: &Bytes, caller: Caller) -> Option<Caller> {
        Some(caller)
    }
}

impl<F, R> Handler for F
where
    F: Fn(Bytes) -> R + Send + Sync + 'static,
    R: Future<Output = Bytes> + Send,
{
    fn handle(&self, request: Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send + '_>> {
        Box::pin(async move { self(request).await })
    }
}

/// One node's end of the network. Requests may be delayed, reordered, duplicated or lost.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// The address at which peers reach this node.
    fn address(&self) -> &Address;

    /// Says which cluster this node belongs to and what level its binary has. Peers of another cluster, and
    /// all peers until this is called, are turned away.
    fn identify(&self, _cluster: ClusterId, _level: Level) {}

    /// Has `handler` answer `service`, in place of any before it, until `env` is cancelled.
    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>);

    /// Sends a request and waits for the reply. A request to our own address skips the socket. Dropping the
    /// call does not stop the handler, and is like [`CallError::Lost`].
    async fn call(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError>;

    /// The same for a request that the peer may rightly hold for long, so that its silence means nothing.
    async fn call_held(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        self.call(to, service, request).await
    }

    /// Whether a liveness service sees to overdue calls at present. It finds another way to the peer or has the peer's
    /// roles moved, and then fails them. Otherwise callers must look into a silence themselves.
    fn is_judged(&self) -> bool {
        false
    }
}
