//! `UPDATE`, `DELETE` and `TRUNCATE`. A query finds the rows and their new values, and an [`Edit`] stores the outcome.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::sql::sqlparser::ast::{
    Assignment, AssignmentTarget, CascadeOption, Delete, Expr, FromTable, Ident, ObjectName, Query,
    SelectItem, SetExpr, TableFactor, TableWithJoins, Truncate, Update, UpdateTableFromKind,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use futures::TryStreamExt;
use windlass_assets::{Edit, OnConflict, Operation, data_type};
use windlass_catalog::{AssetChange, AssetColumn, AssetTable, AssetType};
use windlass_sql::{Error, Result, refuse_any};

use crate::places::{by_places, name_of_place};
use crate::target::{Target, column_name};
use crate::values::{keep_long_numbers, quote_literal, quote_numbers};
use crate::{Context, Step, invalid, to_column};

/// An edit gathers rows up to a statement's memory over this. They are held about three times over while they are merged.
const GATHERED_SHARE: usize = 6;

/// An edit whose rows come as some of the table's columns, of any types.
pub(crate) struct Editor {
    table: Arc<AssetTable>,
    edit: Edit,
}

impl Editor {
    /// `positions` says which of the table's columns each of `values` is.
    pub async fn push(&mut self, positions: &[usize], values: &[ArrayRef]) -> Result<()> {
        let mut columns = vec![None; self.table.schema.columns.len()];
        for (&at, values) in positions.iter().zip(values) {
            columns[at] = Some(to_column(values, &self.table.schema.columns[at])?);
        }
        self.edit.push(values.first().map_or(0, |it| it.len()), &columns).await?;
        tokio::task::yield_now().await;
        Ok(())
    }

    /// The planner reads a number with a fraction as a float, which has fewer digits than a decimal or a text at `positions` may.
    fn keep_digits(&self, query: &mut Query, positions: &[usize]) {
        let kind_at = |place: usize| positions.get(place).map(|&at| self.table.schema.columns[at].kind);
        quote_numbers(&mut query.body, &|place, _| matches!(kind_at(place), Some(AssetType::Text { .. })));
        if positions.iter().any(|&at| matches!(self.table.schema.columns[at].kind, AssetType::Decimal { .. }))
        {
            keep_long_numbers(query);
        }
    }

    pub async fn finish(self, command: &'static str, target: Target) -> Step {
        let ((rows, index), before) = (self.edit.finish().await?, self.table.rows);
        let change =
            (index != before.index).then_some(AssetChange::SetRows { expected: before.version, index });
        Ok(target.effect(command, rows, change))
    }
}

/// Of these columns, each of which may be named once.
pub(crate) fn positions(table: &AssetTable, names: &[String]) -> Result<Vec<usize>> {
    let mut positions = Vec::new();
    for name in names {
        match table.schema.position(name) {
            None => return invalid(format!("table '{}' has no column '{name}'", table.name)),
            Some(at) if positions.contains(&at) => return invalid(format!("column '{name}' is named twice")),
            Some(at) => positions.push(at),
        }
    }
    Ok(positions)
}

/// The columns that a `SET` names, and their values.
pub(crate) fn assigned(table: &AssetTable, assignments: Vec<Assignment>) -> Result<(Vec<usize>, Vec<Expr>)> {
    let name = |it: &Assignment| match &it.target {
        AssignmentTarget::ColumnName(name) => column_name(name),
        AssignmentTarget::Tuple(_) => invalid("SET takes one column at a time"),
    };
    let names: Vec<_> = assignments.iter().map(name).collect::<Result<_>>()?;
    Ok((positions(table, &names)?, assignments.into_iter().map(|it| it.value).collect()))
}

/// The table that an `UPDATE` or `DELETE` changes, as its query is to read it.
struct Subject {
    name: ObjectName,
    qualifier: Ident,
    from: Vec<TableWithJoins>,
}

impl Subject {
    fn new(table: TableWithJoins, others: Vec<TableWithJoins>) -> Result<Self> {
        if let TableFactor::Table { name, alias, args: None, .. } = &table.relation
            && table.joins.is_empty()
            && alias.as_ref().is_none_or(|alias| alias.columns.is_empty())
            && let Some(qualifier) = alias.as_ref().map(|it| &it.name).or_else(|| name.0.last()?.as_ident())
        {
            let (name, qualifier) = (name.clone(), qualifier.clone());
            return Ok(Self { name, qualifier, from: [table].into_iter().chain(others).collect() });
        }
        invalid(
            "a statement changes one table: name others after FROM in an UPDATE, and after USING in a DELETE",
        )
    }

    fn column(&self, column: &AssetColumn) -> Expr {
        Expr::CompoundIdentifier(vec![self.qualifier.clone(), Ident::with_quote('"', &column.name)])
    }

    /// Gives the key of each row that passes `filter`, and then `values`.
    fn query(self, table: &AssetTable, values: Vec<Expr>, filter: Option<Expr>) -> Result<Box<Query>> {
        // A join can give a row its values twice, and an edit must get those together.
        let mut outline = String::from("SELECT 1");
        if self.from.len() > 1 && !values.is_empty() {
            outline += &format!(
                " ORDER BY {}",
                Vec::from_iter((1..=table.schema.key.len()).map(|at| at.to_string())).join(", ")
            );
        }
        let mut query = Parser::new(&GenericDialect).try_with_sql(&outline)?.parse_query()?;
        let SetExpr::Select(select) = &mut *query.body else { unreachable!("it is a SELECT") };
        let keys = table.schema.key_positions().map(|at| self.column(&table.schema.columns[at]));
        let item = |(at, expr)| SelectItem::ExprWithAlias { expr, alias: name_of_place(at) };
        select.projection = keys.chain(values).enumerate().map(item).collect();
        (select.from, select.selection) = (self.from, filter);
        Ok(query)
    }
}

impl Context {
    pub(crate) async fn editor(&self, table: &Arc<AssetTable>, operation: Operation) -> Step<Editor> {
        self.take_turn(table).await?;
        let room = self.pass.query_memory_bytes() / GATHERED_SHARE;
        let edit =
            Edit::begin(&self.env, self.pass.shelf()?, table.clone(), operation, room, self.pass.scratch())
                .await?;
        Ok(Editor { table: table.clone(), edit })
    }

    pub(crate) async fn update(&self, update: Update) -> Step {
        const COMMAND: &str = "UPDATE";
        #[rustfmt::skip]
        let Update {
            update_token: _, optimizer_hints: _, table, assignments, from, selection, returning, output, or, order_by,
            limit,
        } = update;
        refuse_any([
            (returning.is_some() || output.is_some(), "RETURNING"),
            (or.is_some(), "UPDATE OR …"),
            (limit.is_some() || !order_by.is_empty(), "ORDER BY or LIMIT in an UPDATE"),
        ])?;
        let others = from
            .map(|(UpdateTableFromKind::BeforeSet(tables) | UpdateTableFromKind::AfterSet(tables))| tables);
        let subject = Subject::new(table, others.unwrap_or_default())?;
        let target = self.managed(&subject.name).await?;
        let table = target.assets_for(COMMAND)?;
        let (schema, (set, mut values)) = (&table.schema, assigned(&table, assignments)?);
        let kinds = set.iter().map(|&at| data_type(schema.columns[at].kind));
        for (value, kind) in values.iter_mut().zip(kinds).filter(|(_, kind)| kind.is_numeric()) {
            quote_literal(value, &kind);
        }
        let key = Vec::from_iter(schema.key_positions());
        if !set.iter().any(|at| key.contains(at)) {
            let mut editor = self.editor(&table, Operation::Update(set.clone())).await?;
            self.feed(&mut editor, subject.query(&table, values, selection)?, &[key, set].concat()).await?;
            return editor.finish(COMMAND, target).await;
        }

        // All the rows leave their keys before any takes its new one, so that they may swap.
        refuse_any([(subject.from.len() > 1, "FROM in an UPDATE of the primary key")])?;
        let mut row: Vec<_> = schema.columns.iter().map(|column| subject.column(column)).collect();
        set.iter().zip(&mut values).for_each(|(&at, value)| std::mem::swap(&mut row[at], value));
        let mut editor = self.editor(&table, Operation::Delete).await?;
        let mut query = subject.query(&table, row, selection)?;
        editor.keep_digits(&mut query, &Vec::from_iter(key.iter().copied().chain(0..schema.columns.len())));
        let moved: Vec<RecordBatch> = self.pass.query(query).await?.batches.try_collect().await?;
        for rows in &moved {
            editor.push(&key, rows.columns()).await?;
        }
        editor.edit.then(Operation::Insert(OnConflict::Refuse)).await?;
        for rows in moved {
            editor.push(&Vec::from_iter(0..schema.columns.len()), &rows.columns()[key.len()..]).await?;
        }
        editor.finish(COMMAND, target).await
    }

    pub(crate) async fn delete(&self, delete: Delete) -> Step {
        const COMMAND: &str = "DELETE";
        #[rustfmt::skip]
        let Delete {
            delete_token: _, optimizer_hints: _, tables, from, using, selection, returning, output, order_by, limit,
        } = delete;
        let (FromTable::WithFromKeyword(mut from) | FromTable::WithoutKeyword(mut from)) = from;
        refuse_any([
            (returning.is_some() || output.is_some(), "RETURNING"),
            (!tables.is_empty() || from.len() != 1, "a DELETE from several tables"),
            (limit.is_some() || !order_by.is_empty(), "ORDER BY or LIMIT in a DELETE"),
        ])?;
        let subject = Subject::new(from.remove(0), using.unwrap_or_default())?;
        let target = self.managed(&subject.name).await?;
        let table = target.assets_for(COMMAND)?;
        let (mut editor, key) =
            (self.editor(&table, Operation::Delete).await?, Vec::from_iter(table.schema.key_positions()));
        self.feed(&mut editor, subject.query(&table, Vec::new(), selection)?, &key).await?;
        editor.finish(COMMAND, target).await
    }

    /// It reads none of the rows, so it also empties a table that has lost some.
    pub(crate) async fn truncate(&self, truncate: Truncate) -> Step {
        const COMMAND: &str = "TRUNCATE TABLE";
        let Truncate { table_names, partitions, table: _, if_exists, identity: _, cascade, on_cluster } =
            truncate;
        refuse_any([
            (table_names.len() != 1, "a TRUNCATE of several tables"),
            (
                if_exists
                    || partitions.is_some()
                    || on_cluster.is_some()
                    || cascade == Some(CascadeOption::Cascade),
                "an option of TRUNCATE",
            ),
        ])?;
        let target = self.managed(&table_names[0].name).await?;
        let table = target.assets_for(COMMAND)?;
        self.take_turn(&table).await?;
        let change =
            table.rows.index.map(|_| AssetChange::SetRows { expected: table.rows.version, index: None });
        Ok(target.effect(COMMAND, 0, change))
    }

    /// Gives the rows of `query` to `editor`, as the columns at `positions`.
    pub(crate) async fn feed(
        &self,
        editor: &mut Editor,
        mut query: Box<Query>,
        positions: &[usize],
    ) -> Result<()> {
        editor.keep_digits(&mut query, positions);
        let mut answer = by_places(query, |query| self.pass.query(query)).await?;
        check_width(answer.schema.fields().len(), positions.len())?;
        while let Some(rows) = answer.batches.try_next().await? {
            editor.push(positions, rows.columns()).await?;
        }
        Ok(())
    }
}

pub(crate) fn check_width(values: usize, columns: usize) -> Result<()> {
    let misfit = || Error::Invalid(format!("a row has {values} values for {columns} columns"));
    (values == columns).then_some(()).ok_or_else(misfit)
}
