//! Definitions as SQL, for those who make them anew in another database.

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use windlass_catalog::{AssetSchema, AssetType, StoredView};
pub use windlass_sql::quoted_name as quoted;

use crate::define::kind_of;

/// `instants` are the positions of the columns that were declared as `TIMESTAMPTZ`.
pub fn create_table(name: &str, schema: &AssetSchema, instants: &[u16]) -> String {
    let columns = (0..).zip(&schema.columns).map(|(at, column)| {
        format!(
            "{} {}{}, ",
            quoted(&column.name),
            if instants.contains(&at) { "TIMESTAMPTZ".into() } else { type_name(column.kind) },
            if column.is_required { " NOT NULL" } else { "" }
        )
    });
    let key = Vec::from_iter(schema.key_positions().map(|at| quoted(&schema.columns[at].name)));
    format!(
        "CREATE TABLE IF NOT EXISTS {} ({}PRIMARY KEY ({}))",
        quoted(name),
        String::from_iter(columns),
        key.join(", ")
    )
}

pub fn create_view(name: &str, view: &StoredView) -> String {
    let columns = Vec::from_iter(view.columns.iter().map(|column| quoted(column))).join(", ");
    let columns = if columns.is_empty() { columns } else { format!(" ({columns})") };
    format!("CREATE OR REPLACE VIEW {}{columns} AS {}", quoted(name), view.query)
}

/// As `CREATE TABLE` takes it.
pub fn type_name(kind: AssetType) -> String {
    match kind {
        AssetType::Text { max_chars: None } => "TEXT".into(),
        AssetType::Text { max_chars: Some(limit) } => format!("VARCHAR({limit})"),
        AssetType::Integer => "BIGINT".into(),
        AssetType::Unsigned => "BIGINT UNSIGNED".into(),
        AssetType::Float => "DOUBLE".into(),
        AssetType::Boolean => "BOOLEAN".into(),
        AssetType::Timestamp => "TIMESTAMP".into(),
        AssetType::Date => "DATE".into(),
        AssetType::Decimal { digits, places } => format!("DECIMAL({digits}, {places})"),
    }
}

pub fn type_named(name: &str) -> Option<AssetType> {
    kind_of(&Parser::new(&GenericDialect).try_with_sql(name).ok()?.parse_data_type().ok()?).ok()
}
