//! A statement of any kind, as a query that asks what its parameters meet.

use datafusion::sql::sqlparser::ast::{
    AssignmentTarget, Expr, FromTable, Ident, ObjectName, Query, SelectItem, SetExpr, Statement, TableFactor,
    TableObject, TableWithJoins, UpdateTableFromKind,
};
use windlass_sql::fold_case;

use super::places::{Clue, Places, selected};
use crate::catalog::syntax::{expression, last_name, query};
use crate::types::Type;

pub(super) struct Question {
    pub clues: Vec<(usize, Clue)>,
    pub target: Option<Target>,
}

/// Of an `INSERT`.
pub(super) struct Target {
    pub table: ObjectName,
    pub listed: Vec<String>,
    /// Of its query's columns. Empty for one that has none.
    pub aliases: Vec<String>,
}

impl Question {
    /// Leaves the query in the place of `statement`.
    pub fn of(statement: &mut Statement, declared: &[Option<Type>]) -> Self {
        let (mut places, mut target) = (Places::new(declared), None);
        let mut asked = match statement {
            Statement::Query(query) => query.clone(),
            Statement::Explain { statement, .. } if let Statement::Query(query) = &**statement => {
                query.clone()
            }
            Statement::CreateTable(table) if let Some(query) = &table.query => query.clone(),
            Statement::Insert(insert)
                if let (TableObject::TableName(name), Some(rows)) = (&insert.table, &insert.source) =>
            {
                // Only its plain parts, which are not deep.
                let name: Vec<_> = name.0.iter().filter_map(|part| part.as_ident().cloned()).collect();
                let alias = |item: &SelectItem| match item {
                    SelectItem::ExprWithAlias { alias, .. } => fold_case(alias),
                    _ => String::new(),
                };
                let aliases = rows.body.as_select().iter().flat_map(|it| &it.projection).map(alias).collect();
                target = Some(Target {
                    table: name.into(),
                    listed: insert.columns.iter().map(last_name).collect(),
                    aliases,
                });
                filling(rows.clone(), &mut places)
            }
            Statement::Update(update) => {
                let others = update
                    .from
                    .iter()
                    .flat_map(|(UpdateTableFromKind::BeforeSet(it) | UpdateTableFromKind::AfterSet(it))| it);
                let values = update.assignments.iter().map(|it| match &it.target {
                    AssignmentTarget::ColumnName(name)
                        if places.open(&it.value).is_some()
                            && let Some(column) = column_of(&update.table, name) =>
                    {
                        expression("x = y", &[&column, &it.value])
                    }
                    _ => it.value.clone(),
                });
                select(values, [&update.table].into_iter().chain(others), update.selection.as_ref())
            }
            Statement::Delete(delete) => {
                let (FromTable::WithFromKeyword(own) | FromTable::WithoutKeyword(own)) = &delete.from;
                let tables = own.iter().chain(delete.using.iter().flatten());
                select([expression("1", &[])], tables, delete.selection.as_ref())
            }
            _ => query("SELECT 1", &[]),
        };
        places.search(&mut asked);
        *statement = Statement::Query(asked);
        Self { clues: places.clues, target }
    }
}

/// Notes the parameters that fill a column of an `INSERT` as they are, and gives a query of its other values.
fn filling(mut rows: Box<Query>, places: &mut Places) -> Box<Query> {
    let mut fills = |column, cell: &Expr| {
        places.open(cell).inspect(|&index| places.clues.push((index, Clue::Fills(column)))).is_some()
    };
    let SetExpr::Values(values) = &*rows.body else {
        selected(&mut rows).enumerate().for_each(|(column, cell)| _ = fills(column, cell));
        return rows;
    };
    // The cells of a column need not have one type.
    let cells = values.rows.iter().flat_map(|row| row.iter().enumerate());
    let others = cells.filter(|&(column, cell)| !fills(column, cell) && !matches!(cell, Expr::Value(_)));
    rows.body = select(others.map(|(_, cell)| cell.clone()), [].into_iter(), None).body;
    rows
}

fn column_of(table: &TableWithJoins, column: &ObjectName) -> Option<Expr> {
    let TableFactor::Table { name, alias, .. } = &table.relation else { return None };
    let table = alias.as_ref().map(|it| &it.name).or_else(|| name.0.last()?.as_ident())?;
    Some(Expr::CompoundIdentifier(vec![table.clone(), column.0.last()?.as_ident()?.clone()]))
}

fn select<'t>(
    values: impl IntoIterator<Item = Expr>,
    tables: impl Iterator<Item = &'t TableWithJoins>,
    condition: Option<&Expr>,
) -> Box<Query> {
    let mut query = query("SELECT 1", &[]);
    if let SetExpr::Select(select) = &mut *query.body {
        let item =
            |(at, expr)| SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', format!("({at})")) };
        select.projection = values.into_iter().enumerate().map(item).collect();
        (select.from, select.selection) = (tables.cloned().collect(), condition.cloned());
    }
    query
}
