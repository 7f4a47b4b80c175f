//! Writing SQL. Every name and value from a statement goes through one of these, so none can become syntax.

use chrono::{DateTime, SecondsFormat};

pub(crate) fn name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub(crate) fn string(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(crate) fn time(nanos: i64) -> String {
    format!("'{}'", DateTime::from_timestamp_nanos(nanos).to_rfc3339_opts(SecondsFormat::AutoSi, true))
}

/// A `LIMIT` and `OFFSET`, or nothing.
pub(crate) fn window(crate::ast::Window { limit, offset }: crate::ast::Window) -> String {
    let limit = limit.map_or(String::new(), |limit| format!(" LIMIT {limit}"));
    if offset > 0 { format!("{limit} OFFSET {offset}") } else { limit }
}
