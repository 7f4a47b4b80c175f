//! The `SHOW` statements, as SQL.

use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_sql::{Result, SCHEMA, View};

use crate::ast::{Pattern, Show, Statement, Window};
use crate::condition::Condition;
use crate::{MEASUREMENT, Part, tables, text};

const FIELD_TYPE: &str = "CASE data_type WHEN 'Float64' THEN 'float' WHEN 'Int64' THEN 'integer' \
                          WHEN 'UInt64' THEN 'unsigned' WHEN 'Boolean' THEN 'boolean' ELSE 'string' END";

pub(crate) async fn translate(
    statement: &Statement,
    show: &Show,
    database: &str,
    view: &dyn View,
    now: i64,
) -> Result<Vec<Part>> {
    let (name, limit) = (text::name(MEASUREMENT), text::window(statement.rows));
    let condition =
        |table: &TableSchema| Condition::new(statement.condition.as_ref(), table, now).map(|c| c.sql());
    let queries = match (show, &statement.condition) {
        (Show::RetentionPolicies, _) => vec![retention_policies(database, view)],
        (Show::FieldKeys, _) => vec![keys(
            statement,
            "field",
            &format!("column_name AS \"fieldKey\", {FIELD_TYPE} AS \"fieldType\""),
        )],
        (Show::TagKeys, None) => vec![keys(statement, "tag", "column_name AS \"tagKey\"")],
        (Show::Measurements, None) => vec![format!(
            "SELECT 'measurements' AS {name}, table_name AS name FROM information_schema.tables WHERE {} ORDER BY 2{limit}",
            tables_named(&statement.from)
        )],
        (Show::Measurements, Some(_)) => {
            let having_rows = tables(view, &statement.from).await?.into_iter().map(|table| {
                let (value, from) = (text::string(&table.name), text::name(&table.name));
                Ok(format!(
                    "(SELECT 'measurements' AS {name}, {value} AS name FROM {from} WHERE {} LIMIT 1)",
                    condition(&table)?
                ))
            });
            Vec::from_iter(sorted_union(having_rows.collect::<Result<_>>()?, "2", &limit))
        }
        (Show::TagKeys | Show::TagValues { .. }, _) => {
            let of_table = |table: &TableSchema| Ok(tags(show, table, &condition(table)?, &limit));
            tables(view, &statement.from)
                .await?
                .iter()
                .filter_map(|table| of_table(table).transpose())
                .collect::<Result<_>>()?
        }
    };
    Ok(queries.into_iter().map(|sql| Part { sql, tags: 0 }).collect())
}

/// A database `db/policy` is how another retention policy of `db` is stored.
fn retention_policies(database: &str, view: &dyn View) -> String {
    let (catalog, base) = (view.catalog(), database.split('/').next().unwrap_or(database));
    let others = catalog.databases().filter_map(|other| other.name.strip_prefix(base)?.strip_prefix('/'));
    let names: Vec<_> =
        ["autogen"].into_iter().chain(others).map(|policy| format!("({})", text::string(policy))).collect();
    format!(
        "SELECT '' AS {}, column1 AS name, '0s' AS duration, '168h0m0s' AS \"shardGroupDuration\", 1 AS \"replicaN\", \
         column1 = 'autogen' AS \"default\" FROM (VALUES {})",
        text::name(MEASUREMENT),
        names.join(", ")
    )
}

fn tables_named(patterns: &[Pattern]) -> String {
    let test = |pattern: &Pattern| match pattern {
        Pattern::Name(name) => format!("table_name = {}", text::string(name)),
        Pattern::Regex(regex) => format!("table_name ~ {}", text::string(regex.as_str())),
        Pattern::All => "true".into(),
    };
    let any = if patterns.is_empty() {
        "true".into()
    } else {
        patterns.iter().map(test).collect::<Vec<_>>().join(" OR ")
    };
    format!("table_schema = '{SCHEMA}' AND ({any})")
}

fn keys(statement: &Statement, kind: &str, columns: &str) -> String {
    let Window { limit, offset } = statement.rows;
    format!(
        "SELECT table_name AS {}, {columns} FROM information_schema.columns WHERE {} AND column_kind = '{kind}' \
         QUALIFY row_number() OVER (PARTITION BY table_name ORDER BY column_name) - {offset} BETWEEN 1 AND {} ORDER BY 1, 2",
        text::name(MEASUREMENT),
        tables_named(&statement.from),
        limit.unwrap_or(u32::MAX)
    )
}

/// The tag keys or values of the rows of `table` that pass `condition`.
fn tags(show: &Show, table: &TableSchema, condition: &str, limit: &str) -> Option<String> {
    let (measurement, from) =
        (format!("{} AS {}", text::string(&table.name), text::name(MEASUREMENT)), text::name(&table.name));
    let parts = table.columns().filter(|column| column.kind == ColumnKind::Tag).filter_map(|tag| {
        let (key, column) = (text::string(tag.name), text::name(tag.name));
        let rows = format!("FROM {from} WHERE {condition} AND {column} IS NOT NULL");
        match show {
            Show::TagValues { keys, negated } => (Pattern::any_matches(keys, tag.name) != *negated)
                .then(|| format!("SELECT {measurement}, {key} AS key, value FROM (SELECT DISTINCT {column} AS value {rows})")),
            _ => Some(format!("(SELECT {measurement}, {key} AS \"tagKey\" {rows} LIMIT 1)")),
        }
    });
    sorted_union(parts.collect(), if matches!(show, Show::TagKeys) { "2" } else { "2, 3" }, limit)
}

fn sorted_union(parts: Vec<String>, order: &str, limit: &str) -> Option<String> {
    (!parts.is_empty())
        .then(|| format!("SELECT * FROM ({}) ORDER BY {order}{limit}", parts.join(" UNION ALL ")))
}
