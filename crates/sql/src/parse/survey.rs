//! What a statement refers to, found before planning so that only those tables are loaded and only those
//! columns are shown to the planner, whose cost grows with the width of a table.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, JoinConstraint, JoinOperator, ObjectName,
    Query, Select, SelectItem, Statement, TableFactor, Visitor,
};

use super::walk;
use crate::{Error, Result};

/// Most table references in one statement, counting those in a `WITH` query each time it is used.
const MAX_REFERENCES: usize = 256;

/// The function that gives the newest values of the table that it names.
pub(crate) const LATEST: &str = "latest";

#[derive(Debug, Default)]
pub(crate) struct Survey {
    /// Each name in a `FROM`. Some may be `WITH` queries or functions.
    pub names: BTreeSet<TableReference>,
    /// The texts that are given to [`LATEST`].
    pub latest: BTreeSet<String>,
    /// Every identifier, as the planner will read it.
    pub words: BTreeSet<String>,
    /// Whether the statement can use columns that it does not name.
    pub uses_every_column: bool,
    /// The references within each `WITH` query. Each is planned again wherever it is used, so a chain of them
    /// can double the plan at every link.
    weights: BTreeMap<String, usize>,
    pub references: usize,
    /// The tables that stand, with their database, before the name of a column.
    qualifiers: BTreeSet<String>,
    /// For each query being visited, the `WITH` name that it defines and the references before it.
    open: Vec<(Option<String>, usize)>,
    definitions: Vec<(usize, String)>,
}

/// An identifier as the planner reads it: lower case unless quoted.
pub fn fold_case(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

/// The identifier that the planner reads as `name`.
pub fn quoted_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// A table's or a function's name without its schema.
pub(crate) fn last_part(name: &ObjectName) -> Option<String> {
    name.0.last()?.as_ident().map(fold_case)
}

/// The text in `latest('TABLE')`.
pub(crate) fn given_to_latest(table: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, args: Some(call), .. } = table else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(text)))] = &call.args[..] else {
        return None;
    };
    text.value.clone().into_string().filter(|_| last_part(name).is_some_and(|name| name == LATEST))
}

impl Survey {
    pub fn of(statement: &Statement) -> Result<Self> {
        Self::weighed(statement, BTreeMap::new())
    }

    /// `weights` says how many references some names stand for, as views do.
    pub fn weighed(statement: &Statement, weights: BTreeMap<String, usize>) -> Result<Self> {
        let mut survey = Self { weights, ..Self::default() };
        match walk(statement, &mut survey) {
            ControlFlow::Continue(()) => survey.check_qualifiers().map(|()| survey),
            ControlFlow::Break(()) => {
                Err(Error::Invalid(format!("the query refers to tables more than {MAX_REFERENCES} times")))
            }
        }
    }

    /// The names that its `WITH` clauses define.
    pub fn with_queries(&self) -> impl Iterator<Item = &String> {
        self.definitions.iter().map(|(_, name)| name)
    }

    /// The planner would go by the table's name alone, and could take the column from its namesake.
    fn check_qualifiers(&self) -> Result<()> {
        let is_shared =
            |table: &&String| self.names.iter().filter(|name| name.table() == **table).count() > 1;
        self.qualifiers.iter().find(is_shared).map_or(Ok(()), |table| {
            Err(Error::Invalid(format!(
                "the query has two tables called '{table}': name their columns by aliases"
            )))
        })
    }

    fn refer(&mut self, times: usize) -> ControlFlow<()> {
        self.references += times;
        if self.references > MAX_REFERENCES { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

impl Visitor for Survey {
    type Break = ();

    fn pre_visit_ident(&mut self, ident: &Ident) -> ControlFlow<()> {
        self.words.insert(fold_case(ident));
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        let parts: Vec<_> = name.0.iter().filter_map(|part| part.as_ident()).map(fold_case).collect();
        self.names.extend(match &parts[..] {
            [table] => Some(TableReference::bare(&**table)),
            [schema, table] => Some(TableReference::partial(&**schema, &**table)),
            [database, schema, table] => Some(TableReference::full(&**database, &**schema, &**table)),
            _ => None,
        });
        let Some(name) = last_part(name) else {
            return ControlFlow::Continue(());
        };
        let weight = self.weights.get(&name).copied().unwrap_or(1);
        self.refer(weight)
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let address = |query: &Query| std::ptr::from_ref(query).addr();
        let defined = self.definitions.iter().find(|(at, _)| *at == address(query));
        self.open.push((defined.map(|(_, name)| name.clone()), self.references));
        for with in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.uses_every_column |=
                !with.alias.columns.is_empty() && !query.with.as_ref().is_some_and(|w| w.recursive);
            self.definitions.push((address(&with.query), fold_case(&with.alias.name)));
        }
        self.uses_every_column |= !query.pipe_operators.is_empty();
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        let Some((Some(name), before)) = self.open.pop() else { return ControlFlow::Continue(()) };
        let weight = self.weights.entry(name).or_insert(1);
        *weight = (self.references - before).max(*weight);
        self.references = before;
        self.refer(1)
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_star =
            |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        let mut joins = select.from.iter().flat_map(|from| &from.joins);
        self.uses_every_column |= select.projection.is_empty()
            || select.projection.iter().any(is_star)
            || joins.any(|join| !names_its_columns(&join.join_operator));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        self.latest.extend(given_to_latest(table));
        self.uses_every_column |= match table {
            TableFactor::Table { alias, .. } => alias.as_ref().is_some_and(|alias| !alias.columns.is_empty()),
            TableFactor::Derived { .. } => false,
            TableFactor::NestedJoin { table_with_joins, alias } => {
                alias.as_ref().is_some_and(|alias| !alias.columns.is_empty())
                    || table_with_joins.joins.iter().any(|join| !names_its_columns(&join.join_operator))
            }
            _ => true,
        };
        if matches!(table, TableFactor::Table { .. }) { ControlFlow::Continue(()) } else { self.refer(1) }
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Expr::CompoundIdentifier(parts) = expr
            && let [_, _, table, _, ..] = &parts[..]
        {
            self.qualifiers.insert(fold_case(table));
        }
        if let Expr::Function(call) = expr
            && let FunctionArguments::List(list) = &call.args
        {
            let is_row = |arg: &FunctionArg| {
                matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)))
            };
            self.uses_every_column |= list.args.iter().any(is_row);
        }
        ControlFlow::Continue(())
    }
}

/// False for `NATURAL` joins, and to be safe for the rare kinds of join.
fn names_its_columns(join: &JoinOperator) -> bool {
    use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match join {
        Join(on)
        | Inner(on)
        | Left(on)
        | LeftOuter(on)
        | Right(on)
        | RightOuter(on)
        | FullOuter(on)
        | CrossJoin(on)
        | JoinOperator::AsOf { constraint: on, .. } => *on != JoinConstraint::Natural,
        _ => false,
    }
}
