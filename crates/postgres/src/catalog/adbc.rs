//! What ADBC's driver asks of the catalog when it loads a frame.

use datafusion::sql::sqlparser::ast::{Ident, ObjectName, Query};
use windlass_door::Reading;
use windlass_sql::{Error, Param, Source};

use super::syntax::{last_name, query};
use crate::error::Result;
use crate::lexer::lexemes;
use crate::params::Bound;
use crate::types::Type;

/// Before it appends, it asks for the columns' types with this start and this end.
const TARGET_TYPES: [&str; 2] = [
    "SELECT attr.attname, attr.atttypid FROM",
    "attr.attrelid = $1::regclass::oid AND attr.attnum > 0 AND NOT attr.attisdropped",
];
const TABLE_SCHEMA: &str = "cls.oid = $1::regclass::oid ORDER BY attr.attnum";
/// What marks its other questions: as it connects, and for pandas, which lists a table's database, columns and keys.
const LISTINGS: [&str; 5] = [
    "pg_catalog.pg_attribute\nORDER BY\n    attrelid, attnum",
    "SELECT datname FROM pg_catalog.pg_database",
    "WHERE n.nspname = $1 AND c.relkind = ANY($2)",
    "nsp.nspname LIKE $1 AND cls.relname LIKE $2",
    "WITH fk_unnest AS (",
];
/// No question has more values.
const MAX_NAMES: usize = 4;

/// The table whose columns it asks for. By its refusal polars knows to create one, and here a name has an OID with or without a table.
pub(crate) fn table_sought(bound: &Bound) -> Option<&str> {
    let is_adbcs = bound.sql.ends_with(TABLE_SCHEMA);
    if let (true, [(_, Param::Text(table))]) = (is_adbcs, &bound.values[..]) { Some(table) } else { None }
}

pub(crate) fn asks_for_target_types(sql: &str) -> bool {
    sql.starts_with(TARGET_TYPES[0]) && sql.ends_with(TARGET_TYPES[1])
}

/// That question, answered with `numeric` for `bigint`. For a `bigint` the driver sends the bits of whatever the frame has.
/// For a `numeric` it converts integers, and refuses all else.
pub(crate) fn with_checked_integers(sql: &str) -> String {
    sql.replacen(
        "attr.atttypid",
        "CASE attr.atttypid WHEN 20 THEN 1700 ELSE attr.atttypid END AS atttypid",
        1,
    )
}

/// The table that a text such as `"public" . "turbine"` names.
pub(crate) fn name_in(path: &str) -> ObjectName {
    vec![Ident::with_quote('"', lexemes(path).last().map(|it| it.value()).unwrap_or_default())].into()
}

/// For a token that may only write, what stands in for the views of all tables and columns. Those have only the tables that
/// the question names, of which an `INSERT` tells as much.
pub(super) async fn stand_ins(
    reading: &Reading,
    database: &str,
    bound: &Bound,
) -> Result<Vec<(&'static str, Box<Query>)>> {
    let by_path = [TARGET_TYPES[1], TABLE_SCHEMA].iter().any(|end| bound.sql.ends_with(end));
    if !(by_path || LISTINGS.iter().any(|it| bound.sql.contains(it))) || !reading.only_writes(database) {
        return Ok(Vec::new());
    }
    let (mut tables, mut columns) = (String::new(), String::new());
    // In hexadecimal, so that no name can end its quotes.
    let text = |name: &str| format!("CAST(decode('{}', 'hex') AS TEXT)", hex::encode(name));
    for (_, value) in bound.values.iter().take(MAX_NAMES) {
        let Param::Text(value) = value else { continue };
        let name = if by_path { name_in(value) } else { vec![Ident::with_quote('"', value)].into() };
        let schema = match reading.columns_to_write(database, &name).await {
            Ok(None) | Err(Error::Invalid(_)) => continue,
            schema => schema?.into_iter(),
        };
        let name = text(&last_name(&name));
        tables += &format!(", ({name})");
        for (place, field) in (1..).zip(schema.flat_map(|it| it.fields().to_vec())) {
            columns += &format!(
                ", ({name}, {}, {place}, {})",
                text(field.name()),
                Type::of(field.data_type()).oid()
            );
        }
    }
    const NONE: &str = "CAST(NULL AS TEXT)";
    let tables = format!(
        "SELECT windlass_table_oid(name) AS of_oid, name AS of_name, 'BASE TABLE' AS of_kind, {NONE} AS of_description
        FROM (VALUES (''){tables}) AS t(name) WHERE name <> ''"
    );
    let columns = format!(
        "SELECT windlass_table_oid(owner) AS of_oid, owner AS of_table, name AS of_name, CAST(place AS SMALLINT) AS of_place,
            'YES' AS of_nullable, '' AS of_kind, {NONE} AS of_unit, {NONE} AS of_description, kind AS of_type
        FROM (VALUES ('', '', 0, 0){columns}) AS t(owner, name, place, kind) WHERE place > 0"
    );
    Ok(vec![("relations", query(&tables, &[])), ("attributes", query(&columns, &[]))])
}
