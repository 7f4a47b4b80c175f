//! A table without time, as the planner sees it. The node that was asked reads its pages itself.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use datafusion::common::Result;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Operator as Sign, TableProviderFilterPushDown, TableScan, TableType,
};
use datafusion::physical_plan::ExecutionPlan;
use futures::StreamExt;
use windlass_assets::{KeyRange, Shelf, arrow_schema, instants_of};
use windlass_base::Sequence;
use windlass_catalog::{AssetTable, Database};

use crate::Error;
use crate::operator::Operator;
use crate::pool::give_way;

pub(crate) struct AssetSource {
    table: Arc<AssetTable>,
    schema: SchemaRef,
    instants: Vec<u16>,
    shelf: Shelf,
}

impl AssetSource {
    pub fn new(database: &Database, table: AssetTable, shelf: Shelf) -> Self {
        let (schema, instants) = (arrow_schema(&table.schema), instants_of(database, &table));
        Self { schema, instants, table: Arc::new(table), shelf }
    }

    /// Whether the column of this name was declared as `TIMESTAMPTZ`.
    pub fn is_instant(&self, name: &str) -> bool {
        let name_at = |at: u16| self.table.schema.columns.get(usize::from(at)).map(|it| &*it.name);
        self.instants.iter().any(|&at| name_at(at) == Some(name))
    }

    /// That which `scan` reads, if it is one.
    pub fn of(scan: &TableScan) -> Option<Arc<Self>> {
        let provider: Arc<dyn std::any::Any + Send + Sync> = source_as_provider(&scan.source).ok()?;
        provider.downcast().ok()
    }

    /// The same only for the same rows.
    pub fn version(&self) -> (u64, Sequence) {
        (self.table.schema.id, self.table.rows.version)
    }

    /// The names of the primary key's columns.
    pub fn key(&self) -> impl Iterator<Item = &str> {
        self.table.schema.key_positions().map(|at| &*self.table.schema.columns[at].name)
    }

    /// Ranges of the key's first column that hold every row which passes `filter`, if it bounds that column.
    fn ranges(&self, filter: &Expr) -> Option<Vec<KeyRange>> {
        let key = self.schema.field(self.table.schema.key_positions().next()?);
        let is_key = |expr: &Expr| matches!(expr, Expr::Column(column) if column.name == *key.name());
        let range = |sign, bound: &Expr| {
            let bound =
                bound.as_literal().filter(|it| !it.is_null() && it.data_type() == *key.data_type())?;
            let bound = bound.to_array().ok()?;
            match sign {
                Sign::Eq => Some(KeyRange::new(Some(&bound), Some(&bound))),
                Sign::Gt | Sign::GtEq => Some(KeyRange::new(Some(&bound), None)),
                Sign::Lt | Sign::LtEq => Some(KeyRange::new(None, Some(&bound))),
                _ => None,
            }
        };
        match filter {
            Expr::BinaryExpr(BinaryExpr { left, op: Sign::Or, right }) => {
                Some([self.ranges(left)?, self.ranges(right)?].concat())
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_key(left) => {
                Some(vec![range(*op, right)?])
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_key(right) => {
                Some(vec![range(op.swap()?, left)?])
            }
            Expr::InList(test) if !test.negated && is_key(&test.expr) => {
                test.list.iter().map(|item| range(Sign::Eq, item)).collect()
            }
            _ => None,
        }
    }
}

impl fmt::Debug for AssetSource {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "table={}", self.table.name)
    }
}

#[async_trait]
impl TableProvider for AssetSource {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        let support = |filter: &&Expr| match self.ranges(filter) {
            Some(_) => TableProviderFilterPushDown::Inexact,
            None => TableProviderFilterPushDown::Unsupported,
        };
        Ok(filters.iter().map(support).collect())
    }

    async fn scan(
        &self,
        _: &dyn datafusion::catalog::Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let columns: Arc<[usize]> =
            projection.map_or_else(|| (0..self.schema.fields().len()).collect(), Arc::from);
        let conditions: Vec<_> = filters.iter().filter_map(|filter| self.ranges(filter)).collect();
        let detail = Arc::new(format!("{self:?}{}", if conditions.is_empty() { "" } else { ", by key" }));
        let (schema, shelf, table) =
            (Arc::new(self.schema.project(&columns)?), self.shelf.clone(), self.table.clone());
        Ok(Operator::plan("AssetScan", detail, schema, Vec::new(), move |_| {
            let (pages, columns) = (shelf.clone().scan(table.clone(), conditions.clone()), columns.clone());
            let pages = pages.then(async |page| {
                give_way().await;
                page
            });
            pages.map(move |page| Ok(page.map_err(Error::from)?.project(&columns)?)).boxed()
        }))
    }
}

impl From<windlass_assets::Error> for Error {
    fn from(error: windlass_assets::Error) -> Self {
        match error {
            windlass_assets::Error::Invalid(why) => Self::Invalid(why),
            windlass_assets::Error::Unavailable(why) => Self::Unavailable(why),
            windlass_assets::Error::Damaged { .. } => Self::Internal(error.to_string()),
        }
    }
}
