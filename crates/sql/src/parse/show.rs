//! `SHOW TABLES`, `SHOW COLUMNS` and `DESCRIBE`, as queries on `information_schema`.

use datafusion::sql::sqlparser::ast::{ObjectName, ShowStatementIn, ShowStatementOptions, Statement};
use windlass_catalog::AUTOGEN;

use super::{Tokens, fold_case};
use crate::table::{CATALOG, PUBLIC, SCHEMA};
use crate::{Error, Param, Params, Result};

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

/// The `WITH` query is planned and never run, so that a name which means no table gets the error of a `SELECT`.
fn columns(name: &ObjectName) -> Result<Statement> {
    let parts: Vec<_> = name.0.iter().filter_map(|part| part.as_ident()).map(fold_case).collect();
    let (schema, table) = match &parts[..] {
        [.., schema, table] if crate::system::schemas().any(|it| it == schema) => (schema.as_str(), table),
        // A rollup has the columns of its table.
        [.., table] => (SCHEMA, table),
        [] => return Err(Error::Invalid("name the table to describe".into())),
    };
    let params =
        Params::from_iter([("schema", Param::Text(schema.into())), ("table", Param::Text(table.clone()))]);
    let name: Vec<_> = parts.iter().map(|part| format!("\"{}\"", part.replace('"', "\"\""))).collect();
    let database = match &parts[..] {
        // By its plain name that database's `information_schema` would be the request's own.
        [database, schema, _] if database == CATALOG && schema == PUBLIC => {
            format!("\"{CATALOG}/{AUTOGEN}\"")
        }
        [_, _, _] => name[0].clone(),
        _ => CATALOG.into(),
    };
    let sql = format!(
        "WITH \"(described)\" AS (SELECT 1 FROM {}) \
         SELECT column_name, data_type, column_kind, unit, description FROM {database}.information_schema.columns \
         WHERE table_schema = $schema AND table_name = $table",
        name.join(".")
    );
    Tokens::new(&sql, Some(&params))?.statement()
}
