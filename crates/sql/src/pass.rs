//! What a statement that changes something needs of the engine. The engine itself changes nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::{self, Statement};
use parking_lot::Mutex;
use windlass_assets::Shelf;
use windlass_catalog::{Database, Scope, StoredView};
use windlass_quota::Pool;

use crate::answer::Batches;
use crate::home::Home;
use crate::parse::{Parsed, Tokens, newer_feature_of, rewrite};
use crate::route::Query;
use crate::session::Session;
use crate::{Answer, Error, Job, Permit, Request, Result, Route, Spool, View, general};

/// Room to encode one row in any format.
const SETTLED_BYTES: usize = 64 << 20;

/// One attempt at such a statement, which reads all that it does through one view. Clones share it.
///
/// Syntax trees can be deep, so they are made and dropped only within [`Job::run`].
#[derive(Clone)]
pub struct Pass(Arc<Session>, TablesRead);

/// The tables with time that an attempt's queries have read, with their names.
pub type TablesRead = Arc<Mutex<BTreeMap<Scope, Arc<str>>>>;

/// Of the one row that answers such a statement, which says how many rows it affected.
pub fn count_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("count", DataType::Int64, true)]))
}

impl Job {
    /// An answer that no limit can take back, since its statement has taken effect.
    pub fn settled(self, schema: SchemaRef, batches: Batches) -> Answer {
        let memory = Pool::new(SETTLED_BYTES).quota(SETTLED_BYTES);
        Answer { schema, batches, memory, tables: Vec::new(), engine: self.engine.clone() }
    }

    /// The sender need not have a grant to read the view's database, unless the statement does read it.
    pub fn pass(&self, view: Box<dyn View>) -> Pass {
        Pass(Arc::new(Session::new(&self.engine, Route::Best, &self.admitted, view, true)), Arc::default())
    }

    /// With all that it has opened so far. The nodes' own token needs none.
    pub fn permit(&self) -> Option<&Permit> {
        self.admitted.origin.token.as_ref()
    }
}

impl Pass {
    pub fn request(&self) -> &Request {
        &self.0.admitted.request
    }

    /// Is set once a query of this attempt, or a view that it reads, asks for the present time.
    pub fn reads_clock(&self) -> Arc<AtomicBool> {
        self.0.reads_clock.clone()
    }

    pub fn tables_read(&self) -> TablesRead {
        self.1.clone()
    }

    pub fn view(&self) -> &dyn View {
        &*self.0.view
    }

    pub fn shelf(&self) -> Result<Shelf> {
        self.0.shelf()
    }

    pub fn spool(&self) -> Spool {
        Spool::new(&self.0.engine)
    }

    pub fn scratch(&self) -> Box<dyn windlass_assets::Scratch> {
        Box::new(crate::spool::Runs::new(&self.0.engine))
    }

    /// The most that the statement may hold.
    pub fn query_memory_bytes(&self) -> usize {
        self.0.engine.limits.query_memory_bytes
    }

    pub fn check_read(&self, database: &Database) -> Result<()> {
        Home::named(&self.0, &database.name).map(drop)
    }

    /// The database that `name` means, if the sender may write to it. The statement then ends if that right does.
    pub fn open_to_write(&self, name: &str) -> Result<Arc<Database>> {
        let (catalog, admitted) = (self.0.view.catalog(), &self.0.admitted);
        admitted.origin.token.iter().try_for_each(|permit| permit.write(&catalog, name))?;
        let database = catalog.database_meant(name).ok_or_else(|| Error::DatabaseNotFound(name.into()))?;
        admitted.opens(database, &self.0.engine.tenants);
        Ok(database.clone())
    }

    /// The request's statement, with its parameters filled in.
    pub fn statement(&self) -> Result<Statement> {
        Tokens::new(&self.request().sql, Some(&self.request().params))?.change()
    }

    /// The text of the query in the request's `CREATE VIEW`.
    pub fn query_of_view(&self) -> Result<&str> {
        Tokens::new(&self.request().sql, None)?.query_of_view(&self.request().sql)
    }

    /// Checks that the sender could read `view` if it had this name, and gives it in a form that new columns cannot mislead.
    pub async fn view_to_store(
        &self,
        database: &Database,
        name: &str,
        view: StoredView,
    ) -> Result<StoredView> {
        if let Some((feature, level)) = newer_feature_of(&view.query) {
            self.view().catalog().require(feature, level).map_err(|gate| Error::Invalid(gate.to_string()))?;
        }
        let (home, now) = (Home::named(&self.0, &database.name)?, self.view().catalog().sequence());
        let stored = (now, Box::pin(general::tied(&home, name, view, &self.0)).await?);
        general::plan_view(&home, name, &stored, &self.0).await.map(|_| stored.1)
    }

    /// Runs a query that is made of parts of [`Self::statement`].
    pub async fn query(&self, query: Box<ast::Query>) -> Result<Answer> {
        let answer =
            Box::pin(Query { parsed: self.parsed(query)?, session: self.0.clone() }.run()).await?.into_rows();
        self.1
            .lock()
            .extend(answer.tables.iter().map(|it| (Scope::Table(it.database, it.id), it.name.clone())));
        Ok(answer)
    }

    /// For each column of `query`, the kind of the fields that it holds, if they are strings or unsigned.
    pub async fn field_kinds(&self, query: &ast::Query) -> Result<Vec<Option<windlass_base::ColumnKind>>> {
        Box::pin(general::field_kinds(&*self.parsed(query.clone().into())?, &self.0)).await
    }

    fn parsed(&self, query: Box<ast::Query>) -> Result<Arc<Parsed>> {
        let mut statement = Statement::Query(query);
        rewrite(&mut statement, &self.0.engine.state)?;
        Parsed::new(statement)
    }
}
