//! What a statement is to change, and its sender's right to that.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::{Ident, ObjectName};
use windlass_base::Sequence;
use windlass_catalog::{AssetChange, AssetTable, Database, TableSchema};
use windlass_sql::{CATALOG, Error, FILLED_BY_NAME, Result, SCHEMA, fold_case, full_schema, is_plain_schema};

use crate::{Context, Effect, invalid};

/// A name in a database that the sender may write to.
pub(crate) struct Target {
    pub database: Arc<Database>,
    pub name: String,
    pub holder: Option<Holder>,
}

pub(crate) enum Holder {
    Measurement(Arc<TableSchema>),
    /// With the entry that put it.
    View(Sequence),
    Assets(Arc<AssetTable>),
}

fn parts_of(name: &ObjectName) -> Vec<String> {
    name.0.iter().map(|part| part.as_ident().map(fold_case)).collect::<Option<_>>().unwrap_or_default()
}

/// That of a table in the request's database, in whatever case it has.
pub fn exact_name(table: &str) -> ObjectName {
    vec![Ident::with_quote('"', table)].into()
}

pub(crate) fn column_name(name: &ObjectName) -> Result<String> {
    match &parts_of(name)[..] {
        [column] => Ok(column.clone()),
        _ => invalid(format!("{name} must be the bare name of a column")),
    }
}

impl Context {
    /// For a statement that only adds or overwrites, as a write does.
    pub(crate) async fn written(&self, name: &ObjectName) -> Result<Target> {
        let own = &self.pass.request().database;
        match &parts_of(name)[..] {
            [.., schema, _] if !is_plain_schema(schema) => {
                invalid(format!("{name} cannot be changed: write TABLE or DATABASE.public.TABLE"))
            }
            [catalog, schema, table] if catalog == CATALOG && schema == SCHEMA => {
                self.find(own, table.clone()).await
            }
            [table] | [_, table] => self.find(own, table.clone()).await,
            [database, _, table] => self.find(database, table.clone()).await,
            _ => invalid(format!("{name} is not the name of a table")),
        }
    }

    /// For any other. It takes both grants, so that a device's token can destroy and learn nothing.
    pub(crate) async fn managed(&self, name: &ObjectName) -> Result<Target> {
        let target = self.written(name).await?;
        self.pass.check_read(&target.database).map(|()| target)
    }

    pub(crate) async fn find(&self, database: &str, name: String) -> Result<Target> {
        let (view, database) = (self.pass.view(), self.pass.open_to_write(database)?);
        let holder = match (database.view(&name), database.asset_table(&name)) {
            (Some((since, _)), _) => Some(Holder::View(since)),
            (_, Some(table)) => Some(Holder::Assets(Arc::new(table))),
            _ => view.table_in(database.id, &name).await?.map(Holder::Measurement),
        };
        Ok(Target { database, name, holder })
    }
}

impl Target {
    /// In the order of `SELECT *`, unless it is no table.
    pub fn columns(&self) -> Option<SchemaRef> {
        match self.holder.as_ref()? {
            Holder::Measurement(table) => {
                let marks = [(FILLED_BY_NAME.to_owned(), String::new())];
                Some(
                    Schema::new_with_metadata(
                        full_schema(table).fields().clone(),
                        std::collections::HashMap::from(marks),
                    )
                    .into(),
                )
            }
            Holder::Assets(table) => Some(windlass_assets::arrow_schema(&table.schema)),
            Holder::View(_) => None,
        }
    }

    /// The refusal of a statement that does not suit what the name means.
    pub fn unfit_for(&self, command: &str) -> Error {
        let name = &self.name;
        Error::Invalid(match &self.holder {
            None => format!("cannot {command}: '{name}' was not found"),
            Some(Holder::View(_)) => format!("cannot {command}: '{name}' is a view"),
            Some(Holder::Assets(_)) => format!("cannot {command}: '{name}' is a table without time"),
            Some(Holder::Measurement(_)) => format!(
                "cannot {command}: '{name}' is a table of time series, which SQL only reads and adds to; see `windlass \
                 delete` and `windlass table drop`"
            ),
        })
    }

    pub fn assets_for(&self, command: &str) -> Result<Arc<AssetTable>> {
        match &self.holder {
            Some(Holder::Assets(table)) => Ok(table.clone()),
            _ => Err(self.unfit_for(command)),
        }
    }

    pub fn effect(self, command: &'static str, rows: u64, change: Option<AssetChange>) -> Effect {
        let changes = Vec::from_iter(change.map(|change| change.of(self.database.id, &self.name)));
        Effect { command, target: self, rows, changes, points: None }
    }
}
