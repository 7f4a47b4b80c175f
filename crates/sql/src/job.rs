//! A query in another language, which makes its own scans.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::BoxStream;
use windlass_catalog::TableSchema;

use crate::answer::Batches;
use crate::engine::{Shared, Wanted};
use crate::running::Entry;
use crate::session::Admitted;
use crate::{Answer, Result, Source, View};

/// A place among the running queries, with their limits on time and memory, and their threads.
pub struct Job {
    pub(crate) admitted: Arc<Admitted>,
    pub(crate) engine: Arc<Shared>,
    pub(crate) wanted: Wanted,
}

impl Job {
    /// When it began, in nanoseconds since 1970.
    pub fn now(&self) -> i64 {
        self.admitted.constants.now
    }

    /// `source`, such that the job is filed under each database that is opened through it.
    pub fn reading(&self, source: Arc<dyn Source>) -> Arc<dyn Source> {
        Arc::new(Filing { source, entry: Arc::clone(&self.admitted), engine: self.engine.clone() })
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let work = Box::pin(work);
        self.admitted.within_limits(async { self.engine.pool.run(&self.admitted, work).await }).await
    }

    /// Computes `items` as they are read. The job ends with them.
    pub fn stream<T: Send + 'static>(
        self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let (admitted, wanted) = (self.admitted.clone(), self.wanted);
        let items = self.engine.pool.stream(&self.admitted, items.inspect(move |_| _ = &admitted).boxed());
        items.inspect(move |_| _ = &wanted).boxed()
    }

    /// `tables` are those that it reads.
    pub fn answer(self, schema: SchemaRef, batches: Batches, tables: Vec<Arc<TableSchema>>) -> Answer {
        let (memory, engine) = (self.admitted.memory.clone(), self.engine.clone());
        Answer { schema, batches: self.stream(batches), tables, memory, engine }
    }
}

struct Filing {
    source: Arc<dyn Source>,
    entry: Arc<Entry>,
    engine: Arc<Shared>,
}

#[async_trait]
impl Source for Filing {
    async fn open(&self, database: &str) -> Result<Box<dyn View>> {
        let view = self.source.open(database).await?;
        self.entry.opens_to_read(&view.catalog(), database, &self.engine.tenants)?;
        Ok(view)
    }
}
