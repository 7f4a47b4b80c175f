//! The real cluster as a [`Source`].

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use windlass_base::{DatabaseId, TableId};
use windlass_blob::Bucket;
use windlass_catalog::{Catalog, TableSchema};
use windlass_gather::{NodeReply, Query, Reader};
use windlass_quota::{call_outside, outside, stream_outside};
use windlass_scan::{ROW_TOO_LARGE, Scan, TOO_MANY_SERIES};

use crate::{Attempt, Begun, Error, Frames, Helper, Result, SegmentInfo, Source, View};

/// It works outside the query's quota, because it fills caches and uses connections that outlive the query.
struct ClusterView {
    query: Query,
    database: DatabaseId,
    /// The tables of other databases that have been looked up. No two tables of a cluster share an ID.
    elsewhere: Mutex<BTreeMap<TableId, DatabaseId>>,
}

fn view(query: Query, database: &str) -> Result<Box<dyn View>> {
    let found = query.catalog().database_meant(database).map(|database| database.id);
    let database = found.ok_or_else(|| Error::DatabaseNotFound(database.into()))?;
    Ok(Box::new(ClusterView { query, database, elsewhere: Mutex::default() }))
}

#[async_trait]
impl Source for Reader {
    async fn open(&self, database: &str) -> Result<Box<dyn View>> {
        view(self.begin().await?, database)
    }

    async fn read(&self, database: &str, attempt: &Attempt<'_>) -> Result<Begun> {
        Reader::read(self, |query| async move { attempt(view(query, database)?).await }).await?
    }
}

#[async_trait]
impl View for ClusterView {
    fn catalog(&self) -> Arc<Catalog> {
        self.query.catalog().clone()
    }

    fn beside(&self, database: &str) -> Option<Result<Box<dyn View>>> {
        self.query.reader().log().is_mirror().then(|| view(self.query.clone(), database))
    }

    fn helpers(&self, database: DatabaseId, scans: &[&Scan]) -> Vec<Arc<dyn Helper>> {
        let helpers = call_outside(|| self.query.helpers(database, scans));
        helpers.into_iter().map(|helper| Arc::new(helper) as _).collect()
    }

    async fn table_names(&self) -> Result<Vec<Arc<str>>> {
        self.table_names_in(self.database).await
    }

    async fn table_names_in(&self, database: DatabaseId) -> Result<Vec<Arc<str>>> {
        let tables = outside(self.query.tables(database)).await?;
        Ok(tables.iter().map(|(name, _)| name.clone()).collect())
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<TableSchema>>> {
        Ok(outside(self.query.table(self.database, name)).await?)
    }

    async fn table_in(&self, database: DatabaseId, name: &str) -> Result<Option<Arc<TableSchema>>> {
        let table = outside(self.query.table(database, name)).await?;
        self.elsewhere.lock().extend(table.iter().map(|table| (table.id, database)));
        Ok(table)
    }

    fn bucket(&self) -> Option<Bucket> {
        Some(self.query.reader().log().bucket().clone())
    }

    /// By the directory, so that listing a database's tables loads few of their schemas.
    async fn was_edited(&self, name: &str) -> Result<bool> {
        let table = outside(self.query.tables(self.database)).await?.get(name);
        let Some((database, table)) = self.query.catalog().database(self.database).zip(table) else {
            return Ok(false);
        };
        // `DROP SERIES` leaves such a table in place, without columns.
        Ok(database.rules(table).invalidated.0 > 0
            || database.has_own_terms(table)
                && self.table(name).await?.is_some_and(|it| it.column_count() == 0))
    }

    async fn scan(&self, scan: &Scan) -> Result<Option<Frames>> {
        let database = self.elsewhere.lock().get(&scan.table).copied().unwrap_or(self.database);
        match outside(self.query.scan(database, scan.clone())).await {
            Err(windlass_gather::Error::Replan) => Ok(None),
            frames => Ok(Some(stream_outside(frames?).err_into().boxed())),
        }
    }

    async fn ask_every_node(&self, ask: Bytes) -> Vec<NodeReply> {
        outside(self.query.reader().ask_every_node(ask)).await
    }

    fn reader(&self) -> Option<&Reader> {
        Some(self.query.reader())
    }

    async fn segments(&self) -> Result<Vec<SegmentInfo>> {
        Ok(outside(self.query.segments(self.database)).await?)
    }
}

#[async_trait]
impl Helper for windlass_gather::Helper {
    fn owns(&self, scan: &Scan) -> bool {
        self.owns(scan)
    }

    async fn run(&self, part: &[u8]) -> Result<Bytes, String> {
        outside(self.run(part)).await
    }
}

impl From<windlass_gather::Error> for Error {
    fn from(error: windlass_gather::Error) -> Self {
        use windlass_gather::Error::{Dropped, Failed, Replan, Unavailable};
        match error {
            // Asked again, a query on a dropped table finds its successor or a plain "not found".
            Replan | Dropped | Unavailable(_) => Self::Unavailable(error.to_string()),
            Failed(why) if why.starts_with(ROW_TOO_LARGE) || why.starts_with(TOO_MANY_SERIES) => {
                Self::Invalid(why)
            }
            Failed(why) => Self::Internal(why),
        }
    }
}
