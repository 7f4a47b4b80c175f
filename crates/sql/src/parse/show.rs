//! `SHOW TABLES`, `SHOW COLUMNS` and `DESCRIBE`, as queries on `information_schema`.

use datafusion::sql::sqlparser::ast::{ObjectName, ShowStatementIn, ShowStatementOptions, Statement};

use super::{Tokens, fold_case};
use crate::table::SCHEMA;
use crate::{Error, Params, Result};

const TABLES: &str =
    "SELECT table_catalog, table_schema, table_name, table_type FROM information_schema.tables";

/// The query that `statement` stands for, if it is one of these.
pub(super) fn as_query(statement: &Statement) -> Option<Result<Statement>> {
    let is_plain = |options: &ShowStatementOptions| {
        options.filter_position.is_none() && options.limit.is_none() && options.starts_with.is_none()
    };
    Some(match statement {
        Statement::ShowTables { show_options, .. }
            if is_plain(show_options) && show_options.show_in.is_none() =>
        {
            Tokens::new(TABLES, None).and_then(Tokens::statement)
        }
        Statement::ShowColumns { show_options, .. } if is_plain(show_options) => {
            match &show_options.show_in {
                Some(ShowStatementIn { parent_name: Some(table), .. }) => columns(table),
                _ => return None,
            }
        }
        Statement::ExplainTable { table_name, .. } => columns(table_name),
        Statement::ShowTables { .. } | Statement::ShowColumns { .. } => {
            Err(Error::Invalid("SHOW takes no filters: query information_schema instead".into()))
        }
        _ => return None,
    })
}

fn columns(table: &ObjectName) -> Result<Statement> {
    let mut parts = table.0.iter().rev().filter_map(|part| part.as_ident()).map(fold_case);
    let (table, schema) = (parts.next().unwrap_or_default(), parts.next().unwrap_or(SCHEMA.into()));
    let params = Params::from_json(&serde_json::json!({"schema": schema, "table": table}))?;
    let sql = "SELECT column_name, data_type, column_kind, unit, description FROM information_schema.columns \
               WHERE table_schema = $schema AND table_name = $table";
    Tokens::new(sql, Some(&params))?.statement()
}
