//! Errors about unknown names, with the likely fix.

use std::sync::Arc;

use datafusion::common::utils::datafusion_strsim::levenshtein;
use datafusion::common::{DataFusionError, SchemaError, TableReference};
use windlass_catalog::TableSchema;

use crate::Error;
use crate::home::Home;
use crate::parse::Survey;
use crate::session::Session;
use crate::table::PUBLIC;

/// How many characters a suggestion may differ by.
const MAX_TYPOS: usize = 2;

pub(super) async fn explain(
    error: DataFusionError,
    survey: &Survey,
    tables: &[Arc<TableSchema>],
    home: &Home,
    session: &Session,
) -> Error {
    // DataFusion's own message lists every column it was shown, which is either thousands or only some.
    if let DataFusionError::SchemaError(problem, _) = error.find_root()
        && let SchemaError::FieldNotFound { field, .. } = &**problem
    {
        let known = tables.iter().flat_map(|table| table.columns()).map(|column| column.name);
        return Error::Invalid(format!(
            "column '{}' not found{}",
            field.flat_name(),
            hint(&field.name, known)
        ));
    }
    let error = Error::from(error);
    let is_missing = |name: &&TableReference| {
        error.to_string() == format!("Error during planning: table '{name}' not found")
    };
    match survey.names.iter().find(is_missing) {
        Some(TableReference::Bare { table: missing }) => {
            let mut known = home.table_names(session).await.unwrap_or_default();
            if let Some(database) = home.database().filter(|_| home.check_readable(session).is_ok()) {
                known.extend(database.view_names().map(Arc::from));
                known.extend(database.asset_tables().map(|table| table.name.into()));
            }
            Error::Invalid(format!(
                "table '{missing}' not found{}",
                hint(missing, known.iter().map(|name| &**name))
            ))
        }
        Some(name @ TableReference::Partial { schema, table }) if Home::named(session, schema).is_ok() => {
            Error::Invalid(format!(
                "table '{name}' not found; for that database's, write {schema}.{PUBLIC}.{table}"
            ))
        }
        _ => error,
    }
}

pub(crate) fn hint<'a>(missing: &str, known: impl Iterator<Item = &'a str>) -> String {
    let lower = missing.to_lowercase();
    let near = known.filter(|name| name.len().abs_diff(missing.len()) <= MAX_TYPOS);
    match near.map(|name| (levenshtein(&name.to_lowercase(), &lower), name)).min() {
        Some((_, name)) if name == missing => {
            " here; it may need to be selected, grouped by or qualified".into()
        }
        Some((0, name)) if name != lower => {
            format!(
                "; names are case-sensitive and are read as lower case unless quoted, so write \"{name}\""
            )
        }
        Some((typos, name)) if typos <= MAX_TYPOS && typos < missing.len() / 2 => {
            format!("; did you mean \"{name}\"?")
        }
        _ => String::new(),
    }
}
