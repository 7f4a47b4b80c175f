//! The changes that are not rows, as consumers see them.

use serde_json::{Map, Value, json};
use windlass_base::{ColumnId, ColumnKind};
use windlass_catalog::{Happened, Happening, RowFilter, Scope, TableSchema};

use crate::page::time_text;

/// `table` is the name of its table, and `schema` that table just afterwards, unless it has been destroyed since.
pub(crate) fn describe(happened: &Happened, table: Option<&str>, schema: Option<&TableSchema>) -> Vec<Value> {
    match (&happened.what, schema) {
        (Happening::Undeleting { deletes, .. }, Some(schema)) => {
            deletes.iter().map(|it| of_rows("undelete", &it.rows, schema)).collect()
        }
        _ => Vec::from_iter(single(happened, table, schema)),
    }
}

fn single(happened: &Happened, table: Option<&str>, schema: Option<&TableSchema>) -> Option<Value> {
    Some(match (&happened.what, happened.scope) {
        (
            Happening::Carried(_)
            | Happening::Undeleting { .. }
            | Happening::Restoring(_)
            | Happening::Grafted(_)
            | Happening::UndeleteFailed,
            _,
        ) => return None,
        (Happening::TableCreated, _) => json!({"event": "create_table", "table": table}),
        (Happening::ColumnsAdded(ids), _) => {
            let schema = schema?;
            let columns = ids.clone().filter_map(|id| schema.column_by_id(ColumnId(id)));
            let (tags, fields): (Vec<_>, Vec<_>) = columns.partition(|it| it.kind == ColumnKind::Tag);
            let fields: Map<_, _> =
                fields.iter().map(|it| (it.name.into(), it.kind.to_string().into())).collect();
            let tags: Vec<_> = tags.iter().map(|it| it.name).collect();
            json!({"event": "add_columns", "table": table, "tags": tags, "fields": fields})
        }
        (Happening::Renamed { from, to }, _) => {
            json!({"event": "rename_field", "table": table, "field": **from, "to": **to})
        }
        (Happening::Dropped { name, is_final, .. }, Scope::Column(..)) => {
            json!({"event": "drop_fields", "table": table, "fields": [**name], "count": 1, "final": is_final})
        }
        (Happening::FieldsDropped { count, names }, _) => {
            let names: Vec<&str> = names.iter().map(|name| &**name).collect();
            json!({"event": "drop_fields", "table": table, "fields": names, "count": count, "final": true})
        }
        (Happening::Dropped { is_final, .. }, Scope::Table(..)) => {
            json!({"event": "drop_table", "table": table, "final": is_final})
        }
        (Happening::Dropped { is_final, .. }, _) => drop_of_database(*is_final),
        (Happening::Undropped { name }, Scope::Column(..)) => {
            json!({"event": "undrop_field", "table": table, "field": **name})
        }
        (Happening::Undropped { .. }, Scope::Table(..)) => json!({"event": "undrop_table", "table": table}),
        (Happening::Undropped { .. }, _) => json!({"event": "undrop_database"}),
        (Happening::Deleted(delete), _) => of_rows("delete", &delete.rows, schema?),
    })
}

/// Follows an undrop that has brought back rows `before` a time, which the feed left out while they were dropped.
pub(crate) fn unveiling(table: &str, before: i64) -> Value {
    let last = time_text(before.saturating_sub(1)).to_string();
    json!({"event": "undelete", "table": table, "first": null, "last": last, "tags": {}})
}

pub(crate) fn drop_of_database(is_final: bool) -> Value {
    json!({"event": "drop_database", "final": is_final})
}

fn of_rows(event: &str, RowFilter { first, last, tags }: &RowFilter, table: &TableSchema) -> Value {
    // A consumer that knows only values finds none that equals `true`, and so deletes too little rather than too much.
    let spelt = |value: &str| if value == RowFilter::ANY_VALUE { json!(true) } else { json!(value) };
    let tag = |(id, value): &(ColumnId, String)| Some((table.column_by_id(*id)?.name.into(), spelt(value)));
    let [first, last] = [(*first, i64::MIN), (*last, i64::MAX)]
        .map(|(at, open)| (at != open).then(|| time_text(at).to_string()));
    let tags: Map<_, _> = tags.iter().filter_map(tag).collect();
    json!({"event": event, "table": *table.name, "first": first, "last": last, "tags": tags})
}
