//! What one caller may change with SQL.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::timeout;
use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Change, Database};
use windlass_ingest::Target;
use windlass_limits::{InDoubt, SeriesHash};
use windlass_sql::{Permit, Request, Result, Source, View};
use windlass_statements::{Done, Host, ObjectName, SchemaRef};

use crate::order::give;
use crate::{CATALOG_PATIENCE, Caller, Error, Reading, StatusCode, in_time, on_behalf_of};

impl Reading {
    /// Runs a statement for which [`windlass_sql::is_change`] holds.
    pub async fn execute(&self, request: Request) -> Result<Done> {
        Box::pin(self.door.statements.execute(Arc::new(self.clone()), request)).await
    }

    /// The columns of the table that an `INSERT` on `database` calls `table`, if there is one. It takes only the grant to write.
    pub async fn columns_to_write(&self, database: &str, table: &ObjectName) -> Result<Option<SchemaRef>> {
        Box::pin(self.door.statements.columns_to_write(Arc::new(self.clone()), database, table)).await
    }
}

#[async_trait]
impl Host for Reading {
    async fn begin(&self, database: &str) -> Result<Box<dyn View>> {
        self.door.before_change().await?;
        self.enter(database).await
    }

    async fn commit(&self, changes: Vec<Change>, permit: Option<&Permit>) -> Result<bool> {
        let (session, author) =
            (self.door.session().await?, permit.cloned().map_or(Caller::Operator, Caller::Scoped));
        match on_behalf_of(
            &self.door,
            &author,
            self.address,
            give(&session, changes.into(), "an SQL statement".into()),
        )
        .await
        {
            Ok(_) => Ok(true),
            Err(Error { status: StatusCode::CONFLICT | StatusCode::NOT_FOUND, .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    async fn note_copy(&self, sources: &[DatabaseId]) -> Result<()> {
        let commit = async {
            let log = &self.door.session().await.ok()?.log;
            let notes = log
                .current()
                .notes_of_copy(&sources.iter().copied().map(windlass_catalog::Scope::Database).collect());
            (notes.is_empty() || log.commit(notes).await.is_ok()).then_some(())
        };
        let unnoted =
            || Error::unknown_outcome("the rows are saved, but the catalog is not answering").into();
        timeout(CATALOG_PATIENCE, commit).await.ok().flatten().ok_or_else(unnoted)
    }

    async fn present_time(&self) -> Result<i64> {
        let session = self.door.session().await?;
        let present = async { session.shards.present_time().await.map_err(Error::unavailable) };
        Ok(in_time(Duration::ZERO, present).await?)
    }

    async fn has_room(&self, database: &Database, series: &[SeriesHash]) -> Result<bool> {
        let session = self.door.session().await?;
        let has_room =
            session.limits.has_room(&session.log.current(), database, series, CATALOG_PATIENCE).await;
        Ok(has_room.map_err(|InDoubt| Error::unavailable(InDoubt::REASON))?)
    }

    async fn write(
        &self,
        database: &Database,
        lines: Bytes,
        is_first: bool,
    ) -> Result<Option<(u64, String)>> {
        let is_same =
            |catalog: &Catalog| catalog.database_named(&database.name).is_some_and(|it| it.id == database.id);
        let refused =
            self.write_lines_while(&is_same, Target::Database(&database.name), lines, is_first).await?;
        Ok(refused.map(|refused| (refused.count as u64, refused.lines[0].reason.clone())))
    }
}
