//! What the engine needs from the cluster.

mod permit;

use std::net::SocketAddr;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use windlass_base::DatabaseId;
use windlass_blob::Bucket;
use windlass_catalog::records::HELP;
use windlass_catalog::{Catalog, Database, TableSchema};
use windlass_gather::NodeReply;
pub use windlass_gather::message::SegmentInfo;
use windlass_scan::{Frame, Scan};

pub use self::permit::Permit;
use crate::{Begun, Error, Request, Result};

/// Starts a query. By the time it returns, it has asked the view for all that its answer depends on.
pub type Attempt<'a> = dyn Fn(Box<dyn View>) -> BoxFuture<'a, Result<Begun>> + Sync + 'a;

/// The partial results of one scan, from all of its shards. Dropping them cancels it.
pub type Frames = BoxStream<'static, Result<Frame>>;

/// Another node, which may run parts of one query with [`crate::Engine::help`].
#[async_trait]
pub trait Helper: Send + Sync {
    /// Whether the rows of `scan` lie there.
    fn owns(&self, scan: &Scan) -> bool;

    /// Gives the result of `part`, or why there is none. It may never end, and dropping it cancels the part.
    async fn run(&self, part: &[u8]) -> Result<Bytes, String>;
}

/// Is told of each database that a query opens besides its own, by that one's name.
pub type Witness = Box<dyn Fn(&Request, &str) + Send + Sync>;

/// Who sent a query.
#[derive(Clone, Debug, Default)]
pub struct Origin {
    /// `None` for the operator's token of the nodes' settings.
    pub token: Option<Permit>,
    pub address: Option<SocketAddr>,
}

impl Origin {
    /// Stands for the operator's token of the nodes' settings wherever tokens are named.
    pub const OPERATOR: &str = "(operator)";

    /// Which databases `catalog` lets it read.
    pub(crate) fn may_read<'a>(&self, catalog: &'a Catalog) -> impl Fn(&str) -> bool + use<'a> {
        let token = self.token.as_ref().map(|token| token.token_in(catalog).ok());
        move |database| match &token {
            None => true,
            Some(token) => {
                token.as_ref().is_some_and(|it| catalog.is_granted(database, |name| it.may_read(name)))
            }
        }
    }

    /// [`Permit::list`], if it has one.
    pub fn list(&self, catalog: &Catalog) -> Result<()> {
        self.token.iter().try_for_each(|permit| permit.list(catalog))
    }

    pub(crate) fn may_not_read(&self, database: &str) -> Error {
        Error::Denied(format!("the token {} may not read the database {database}", self.token_name()))
    }

    pub(crate) fn token_name(&self) -> &str {
        self.token.as_ref().map_or(Self::OPERATOR, |token| &token.name)
    }
}

/// Where queries read from: a node's `gather::Reader`, or a stand-in in tests.
#[async_trait]
pub trait Source: Send + Sync {
    fn origin(&self) -> Origin {
        Origin::default()
    }

    /// Is told of each query or statement as it begins.
    fn note(&self, _request: &Request) -> Option<Witness> {
        None
    }

    /// Is told that the request's text is not SQL.
    fn note_influxql(&self) {}

    /// The database whose share of the node a query on `name` takes: the one that is known by that name without asking
    /// anybody, if the sender may read it.
    fn tenant(&self, _name: &str) -> Option<Arc<Database>> {
        None
    }

    /// Comes before a query takes its `now()`. It waits if the node has yet to learn whether its clock is right.
    async fn check_clock(&self) -> Result<()> {
        Ok(())
    }

    /// The names of the listed databases that the sender may read, as of now.
    async fn databases(&self) -> Result<Vec<Arc<str>>> {
        Ok(Vec::new())
    }

    /// A view that holds every write acknowledged before this call.
    async fn open(&self, database: &str) -> Result<Box<dyn View>>;

    /// As [`Self::open`], but a grant to write will do too. A query then finds no table that its sender may not read.
    async fn enter(&self, database: &str) -> Result<Box<dyn View>> {
        self.open(database).await
    }

    /// Whether the sender may write to `database` and not read it, as far as is known without asking anybody.
    fn only_writes(&self, _database: &str) -> bool {
        false
    }

    /// As [`Self::open`] followed by `attempt`. It may save time by trying a view that it has yet to prove
    /// current, and then try again if that was not.
    async fn read(&self, database: &str, attempt: &Attempt<'_>) -> Result<Begun> {
        attempt(self.open(database).await?).await
    }
}

/// One query's view of one database, and of the others that it names.
#[async_trait]
pub trait View: Send + Sync {
    fn catalog(&self) -> Arc<Catalog>;

    /// A view of another database at this one's moment, if it has one. At a standby that is its cut.
    fn beside(&self, _database: &str) -> Option<Result<Box<dyn View>>> {
        None
    }

    /// Whether every owner can read a stripe.
    fn has_stripes(&self) -> bool {
        self.catalog().level() >= HELP.level()
    }

    /// The nodes that may help with these scans of one database, always in the same order.
    fn helpers(&self, _database: DatabaseId, _scans: &[&Scan]) -> Vec<Arc<dyn Helper>> {
        Vec::new()
    }

    async fn table_names(&self) -> Result<Vec<Arc<str>>>;

    /// A table's schema, which stays the same until a scan gives `None`.
    async fn table(&self, name: &str) -> Result<Option<Arc<TableSchema>>>;

    /// [`Self::table_names`] and [`Self::table`] for any database of the catalog. The caller has checked the grant.
    async fn table_names_in(&self, _database: DatabaseId) -> Result<Vec<Arc<str>>> {
        self.table_names().await
    }

    async fn table_in(&self, _database: DatabaseId, name: &str) -> Result<Option<Arc<TableSchema>>> {
        self.table(name).await
    }

    /// Where the rows of tables without time are.
    fn bucket(&self) -> Option<Bucket> {
        None
    }

    /// Whether rows or fields may ever have been erased from a table, other than by age.
    async fn was_edited(&self, name: &str) -> Result<bool> {
        let (catalog, table) = (self.catalog(), self.table(name).await?);
        let rules = table.as_ref().and_then(|table| Some(catalog.database(table.database)?.rules(table.id)));
        // `DROP SERIES` can leave a table without columns.
        Ok(rules.is_some_and(|rules| rules.invalidated.0 > 0)
            || table.is_some_and(|it| it.column_count() == 0))
    }

    /// Starts a scan. Gives `None` if its data was written under a newer schema than [`Self::table`] gave, in
    /// which case the query must be planned again, with this same view.
    async fn scan(&self, scan: &Scan) -> Result<Option<Frames>>;

    async fn segments(&self) -> Result<Vec<SegmentInfo>>;

    /// Has each node answer an encoded [`crate::Ask`].
    async fn ask_every_node(&self, _ask: Bytes) -> Vec<NodeReply> {
        Vec::new()
    }

    /// The way to those nodes, if there are any.
    fn reader(&self) -> Option<&windlass_gather::Reader> {
        None
    }
}
