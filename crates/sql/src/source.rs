//! What the engine needs from the cluster.

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use windlass_catalog::{Catalog, TableSchema};
pub use windlass_gather::message::SegmentInfo;
use windlass_scan::{Frame, Scan};

use crate::Result;

/// The partial results of one scan, from all of its shards. Dropping them cancels it.
pub type Frames = BoxStream<'static, Result<Frame>>;

/// Where queries read from: a node's `gather::Reader`, or a stand-in in tests.
#[async_trait]
pub trait Source: Send + Sync {
    /// A view that holds every write acknowledged before this call.
    async fn open(&self, database: &str) -> Result<Box<dyn View>>;
}

/// One query's view of one database.
#[async_trait]
pub trait View: Send + Sync {
    fn catalog(&self) -> Arc<Catalog>;

    async fn table_names(&self) -> Result<Vec<Arc<str>>>;

    /// A table's schema, which stays the same until a scan gives `None`.
    async fn table(&self, name: &str) -> Result<Option<Arc<TableSchema>>>;

    /// Starts a scan. Gives `None` if its data was written under a newer schema than [`Self::table`] gave, in
    /// which case the query must be planned again, with this same view.
    async fn scan(&self, scan: &Scan) -> Result<Option<Frames>>;

    async fn segments(&self) -> Result<Vec<SegmentInfo>>;
}
