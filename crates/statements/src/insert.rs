//! `INSERT`, and all of it that is about tables without time.

use datafusion::sql::sqlparser::ast::{
    self, ConflictTarget, Expr, Insert, OnConflictAction, OnInsert, SqliteOnConflict, TableObject,
};
use windlass_assets::{OnConflict, Operation, data_type};
use windlass_catalog::AssetTable;
use windlass_sql::{Result, fold_case, refuse_any};

use crate::edit::{assigned, check_width, positions};
use crate::target::{Holder, column_name};
use crate::values::{as_texts, read_apart, rows};
use crate::{Context, Step, invalid};

pub(crate) const COMMAND: &str = "INSERT";

impl Context {
    pub(crate) async fn insert(&self, insert: Insert) -> Step {
        #[rustfmt::skip]
        let Insert {
            insert_token: _, optimizer_hints: _, or, ignore, into: _, table, table_alias: _, columns, overwrite,
            source, assignments: _, partitioned, after_columns, has_table_keyword: _, on, returning, output,
            replace_into, priority: _, insert_alias: _, settings, format_clause, multi_table_insert_type,
            multi_table_into_clauses: _, multi_table_when_clauses: _, multi_table_else_clause: _,
        } = insert;
        refuse_any([
            (returning.is_some() || output.is_some(), "RETURNING"),
            (ignore || overwrite || replace_into, "IGNORE or OVERWRITE (use ON CONFLICT)"),
            (partitioned.is_some() || !after_columns.is_empty(), "PARTITION"),
            (settings.is_some() || format_clause.is_some(), "SETTINGS or FORMAT"),
        ])?;
        let (TableObject::TableName(name), Some(mut query), None) = (table, source, multi_table_insert_type)
        else {
            return invalid("INSERT takes the name of one table, and VALUES or a query");
        };
        let names: Vec<_> = columns.iter().map(column_name).collect::<Result<_>>()?;
        let target = self.written(&name).await?;
        if let None | Some(Holder::Measurement(_)) = target.holder {
            return match or.is_some() || on.is_some() {
                true => Err(target.unfit_for("INSERT … ON CONFLICT").into()),
                false => self.insert_series(target, names, query).await,
            };
        }
        let table = target.assets_for(COMMAND)?;
        let all = || Vec::from_iter(0..table.schema.columns.len());
        let given = if names.is_empty() { all() } else { positions(&table, &names)? };
        let on_conflict = match (or, on) {
            (None, None) => OnConflict::Refuse,
            (Some(SqliteOnConflict::Ignore), None) => OnConflict::Skip,
            (Some(SqliteOnConflict::Replace), None) => OnConflict::Set(all()),
            (None, Some(OnInsert::OnConflict(clause))) => on_conflict(&table, clause)?,
            _ => return invalid("say what becomes of a key that is taken with ON CONFLICT"),
        };
        let mut editor = self.editor(&table, Operation::Insert(on_conflict)).await?;
        let kinds = Vec::from_iter(given.iter().map(|&at| data_type(table.schema.columns[at].kind)));
        if let Some(columns) = as_texts(&query, &kinds) {
            editor.push(&given, &columns).await?;
        } else {
            rows(&mut query).try_for_each(|row| check_width(row.len(), given.len()))?;
            for (at, &column) in given.iter().enumerate() {
                read_apart(&mut query, at, &table.schema.columns[column].name, &kinds[at]);
            }
            self.feed(&mut editor, query, &given).await?;
        }
        editor.finish(COMMAND, target).await
    }
}

fn on_conflict(table: &AssetTable, clause: ast::OnConflict) -> Result<OnConflict> {
    let is_of_key = match clause.conflict_target {
        None => true,
        Some(ConflictTarget::OnConstraint(_)) => false,
        Some(ConflictTarget::Columns(names)) => {
            let named = positions(table, &Vec::from_iter(names.iter().map(fold_case)))?;
            named.len() == table.schema.key.len() && named.iter().all(|&at| table.schema.is_in_key(at))
        }
    };
    let update = match clause.action {
        _ if !is_of_key => return invalid("ON CONFLICT can name only the columns of the primary key"),
        OnConflictAction::DoNothing => return Ok(OnConflict::Skip),
        OnConflictAction::DoUpdate(update) => update,
    };
    let (set, values) = assigned(table, update.assignments)?;
    let is_as_given = |(&at, value): (&usize, &Expr)| matches!(value, Expr::CompoundIdentifier(parts) if parts.iter().map(fold_case).eq(["excluded", &table.schema.columns[at].name]));
    refuse_any([
        (update.selection.is_some(), "WHERE after DO UPDATE"),
        (
            !set.iter().zip(&values).all(is_as_given),
            "DO UPDATE with anything but SET column = excluded.column",
        ),
    ])?;
    Ok(OnConflict::Set(set))
}
