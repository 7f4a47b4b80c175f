//! Errors about unknown names, with the likely fix.

use std::sync::Arc;

use datafusion::common::utils::datafusion_strsim::levenshtein;
use datafusion::common::{DataFusionError, SchemaError};
use windlass_catalog::TableSchema;

use crate::Error;
use crate::parse::Survey;
use crate::session::Session;

/// How many characters a suggestion may differ by.
const MAX_TYPOS: usize = 2;

pub(super) async fn explain(
    error: DataFusionError,
    survey: &Survey,
    tables: &[Arc<TableSchema>],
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
    let is_missing = |name: &&String| error.to_string().ends_with(&format!("table '{name}' not found"));
    let Some(missing) = survey.tables.iter().find(is_missing) else { return error };
    let known = session.view.table_names().await.unwrap_or_default();
    Error::Invalid(format!("table '{missing}' not found{}", hint(missing, known.iter().map(|name| &**name))))
}

fn hint<'a>(missing: &str, known: impl Iterator<Item = &'a str>) -> String {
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
