//! Tables that describe the database and the cluster. Their rows are made only when a query reads them.

mod cluster;
mod defined;
mod information_schema;
mod senders;

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use crate::home::Home;
use crate::operator::Operator;
use crate::session::Session;
use crate::{Error, Result};

type Row = Vec<ScalarValue>;
/// Rows, a group at a time.
type Rows = BoxStream<'static, Result<Vec<Row>>>;

struct Definition {
    schema: &'static str,
    name: &'static str,
    columns: &'static [(&'static str, DataType)],
    rows: fn(Arc<Session>, &Asked) -> Rows,
}

/// What a query wants of a table, by which work can be saved.
struct Asked {
    /// The database that it is to describe.
    home: Home,
    /// Other columns may be left NULL.
    columns: Vec<&'static str>,
    /// Rows that fail these may be left out.
    filters: Vec<Expr>,
}

fn definitions() -> impl Iterator<Item = &'static Definition> {
    information_schema::TABLES.iter().chain(&defined::TABLES).chain(&cluster::TABLES).chain(&senders::TABLES)
}

pub(crate) fn schemas() -> impl Iterator<Item = &'static str> {
    definitions().map(|table| table.schema)
}

fn all_at_once(rows: impl Future<Output = Result<Vec<Row>>> + Send + 'static) -> Rows {
    stream::once(rows).boxed()
}

pub(crate) fn table(
    schema: &str,
    name: &str,
    home: &Home,
    session: &Arc<Session>,
) -> Result<Option<Arc<dyn TableProvider>>> {
    let Some(definition) = definitions().find(|table| (table.schema, table.name) == (schema, name)) else {
        return Ok(None);
    };
    if !home.is_own() && schema != information_schema::INFORMATION_SCHEMA {
        return Err(Error::Invalid(format!(
            "{schema}.{name} can be read only for the request's own database"
        )));
    }
    // While planning, so that nobody else can define a view of it, for an operator to copy from.
    if let Some(token) = session.admitted.origin.token.as_ref().filter(|token| !token.terms.operator)
        && matches!((schema, name), ("system", "audit" | "tokens"))
    {
        return Err(Error::Denied(format!("the token {} may not read system.{name}", token.name)));
    }
    Ok(Some(Arc::new(SystemTable { definition, home: home.clone(), session: session.clone() })))
}

struct SystemTable {
    definition: &'static Definition,
    home: Home,
    session: Arc<Session>,
}

impl fmt::Debug for SystemTable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}", self.definition.schema, self.definition.name)
    }
}

#[async_trait]
impl TableProvider for SystemTable {
    fn schema(&self) -> SchemaRef {
        let fields = self
            .definition
            .columns
            .iter()
            .map(|(name, data_type)| Field::new(*name, data_type.clone(), true));
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> datafusion::common::Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        _: &dyn datafusion::catalog::Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        let columns =
            projection.map_or_else(|| (0..self.definition.columns.len()).collect(), <[usize]>::to_vec);
        let schema = Arc::new(self.schema().project(&columns)?);
        let names = columns.iter().map(|&column| self.definition.columns[column].0);
        let asked = Asked { home: self.home.clone(), columns: names.collect(), filters: filters.to_vec() };
        let (rows, session) = (self.definition.rows, self.session.clone());
        Ok(Operator::plan(
            "SystemTable",
            Arc::new(format!("{self:?}")),
            schema.clone(),
            Vec::new(),
            move |_| {
                let (schema, columns) = (schema.clone(), columns.clone());
                let groups =
                    rows(session.clone(), &asked).try_filter(|rows| std::future::ready(!rows.is_empty()));
                groups.map(move |rows| batch(&rows?, &schema, &columns)).boxed()
            },
        ))
    }
}

fn batch(rows: &[Row], schema: &SchemaRef, columns: &[usize]) -> datafusion::common::Result<RecordBatch> {
    let arrays =
        columns.iter().map(|&column| ScalarValue::iter_to_array(rows.iter().map(|row| row[column].clone())));
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays.collect::<Result<_, _>>()?, &options)?)
}
