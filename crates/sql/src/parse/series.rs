//! `generate_series` as PostgreSQL reads it.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, FunctionArg, FunctionArgExpr, Interval, Query, Statement, TableAlias,
    TableAliasColumnDef, TableFactor, TimezoneInfo, Value, VisitMut, Visitor, VisitorMut,
};
use windlass_base::HashSet;

use super::names::aliases;
use super::parameters::cast;
use super::{Parsed, fold_case, last_part, walk, walk_exprs, walk_mut};

/// What the planner calls a series' column.
const VALUE: &str = "value";

fn is_series(table: &TableFactor) -> bool {
    matches!(table, TableFactor::Table { name, args: Some(_), .. }
        if last_part(name).is_some_and(|name| name == "generate_series"))
}

/// Gives their types to the times and the step that Grafana's macros leave in bare quotes.
pub(super) fn type_arguments(table: &mut TableFactor) {
    let is_series = is_series(table);
    let TableFactor::Table { args: Some(call), .. } = table else { return };
    let ([_, _, _], true) = (&call.args[..], is_series) else { return };
    for (position, argument) in call.args.iter_mut().enumerate() {
        if let FunctionArg::Unnamed(FunctionArgExpr::Expr(written)) = argument
            && matches!(&*written, Expr::Value(it)
                if matches!(&it.value, Value::SingleQuotedString(text) if text.trim().parse::<f64>().is_err()))
        {
            *written = match position {
                2 => Expr::Interval(Interval {
                    value: Box::new(written.clone()),
                    leading_field: None,
                    leading_precision: None,
                    last_field: None,
                    fractional_seconds_precision: None,
                }),
                _ => cast(written.clone(), DataType::Timestamp(None, TimezoneInfo::None)),
            };
        }
    }
}

/// The alias of a table of one column that a function makes, unless that has been given a name.
fn bare_alias(table: &mut TableFactor) -> Option<&mut TableAlias> {
    let alias = match table {
        TableFactor::Table { name, args: Some(_), alias, .. } => {
            alias.as_mut().filter(|_| matches!(last_part(name).as_deref(), Some("generate_series" | "range")))
        }
        TableFactor::UNNEST { array_exprs, alias, .. } if array_exprs.len() == 1 => alias.as_mut(),
        _ => None,
    };
    alias.filter(|it| it.columns.is_empty())
}

fn name_column(alias: &mut TableAlias) {
    alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
}

/// Calls `visit` with each [`bare_alias`] in `tree`, whether its column is [`VALUE`], and the number of queries that it is in.
fn each_alias(tree: &mut impl VisitMut, visit: impl FnMut(&mut TableAlias, bool, usize)) {
    struct Finder<F>(F, usize);
    impl<F: FnMut(&mut TableAlias, bool, usize)> VisitorMut for Finder<F> {
        type Break = Infallible;

        fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
            self.1 += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
            self.1 -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
            let has_value = matches!(table, TableFactor::Table { .. });
            bare_alias(table).into_iter().for_each(|alias| self.0(alias, has_value, self.1));
            ControlFlow::Continue(())
        }
    }
    let ControlFlow::Continue(()) = walk_mut(tree, &mut Finder(visit, 0));
}

/// `statement` with each series' column named as the series is, if that changes it. The column is otherwise `value`, which
/// queries rely on, so this is only for one that has been refused.
pub(crate) fn with_series_named(statement: &Statement) -> Option<Statement> {
    let (mut statement, mut has_changed) = (statement.clone(), false);
    each_alias(&mut statement, |alias, _, _| {
        name_column(alias);
        has_changed = true;
    });
    has_changed.then_some(statement)
}

/// In a subquery, an alias that names no column is not refused if the outer row has such a one. So there it names its
/// series' column wherever it is used as one, unless the subquery also has a `value`.
pub(super) fn name_in_subquery(query: &mut Query) {
    name_used(query, false);
}

impl Parsed {
    /// Whether a subquery has `name` without a table before it.
    pub fn has_bare_in_subquery(&self, name: &str) -> bool {
        struct Finder<'a>(&'a str, usize);
        impl Visitor for Finder<'_> {
            type Break = ();

            fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
                self.1 += 1;
                ControlFlow::Continue(())
            }

            fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
                self.1 -= 1;
                ControlFlow::Continue(())
            }

            fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
                let is_it = self.1 > 1 && matches!(expr, Expr::Identifier(it) if fold_case(it) == self.0);
                if is_it { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            }
        }
        walk(&self.statement, &mut Finder(name, 0)).is_break()
    }

    /// Its statement with those named too whose subqueries have a bare `value`, and one of them. If that can be planned as well,
    /// either word may be the series or the outer row's.
    pub fn with_doubtful_series_named(&self) -> Option<(Statement, String)> {
        struct Namer(Option<String>);
        impl VisitorMut for Namer {
            type Break = Infallible;

            fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
                if let Expr::Subquery(query)
                | Expr::Exists { subquery: query, .. }
                | Expr::InSubquery { subquery: query, .. } = expr
                {
                    self.0 = name_used(query, true).or(self.0.take());
                }
                ControlFlow::Continue(())
            }

            fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
                if let TableFactor::Derived { lateral: true, subquery, .. } = table {
                    self.0 = name_used(subquery, true).or(self.0.take());
                }
                ControlFlow::Continue(())
            }
        }
        self.survey.words.contains(VALUE).then_some(())?;
        let (mut statement, mut namer) = (self.statement.clone(), Namer(None));
        let ControlFlow::Continue(()) = walk_mut(&mut statement, &mut namer);
        namer.0.map(|alias| (statement, alias))
    }
}

/// Names the column of each series of `query` whose alias is used as one, and gives the last of those.
fn name_used(query: &mut Query, beside_value: bool) -> Option<String> {
    let mut has_any = false;
    each_alias(query, |_, _, depth| has_any |= depth == 1);
    has_any.then_some(())?;
    // Each with its table, if that is written.
    let mut columns = HashSet::default();
    let ControlFlow::<Infallible>::Continue(()) = walk_exprs(&*query, |expr| {
        columns.extend(match expr {
            Expr::Identifier(name) => Some((None, fold_case(name))),
            Expr::CompoundIdentifier(parts) if let [table, name] = &parts[..] => {
                Some((Some(fold_case(table)), fold_case(name)))
            }
            _ => None,
        });
        ControlFlow::Continue(())
    });
    let results = query.body.as_select().map_or_else(Vec::new, |it| aliases(&it.projection));
    let (has, mut named) =
        (|table: Option<&String>, name: &str| columns.contains(&(table.cloned(), name.into())), None);
    each_alias(query, |alias, has_value, depth| {
        let name = fold_case(&alias.name);
        let is_called_value = has_value
            && (has(Some(&name), VALUE) || has(None, VALUE) && (!beside_value || results.contains(&name)));
        if depth == 1
            && (has(None, &name) || has(Some(&name), &name))
            && !is_called_value
            && !(has_value && name == VALUE)
        {
            name_column(alias);
            named = Some(name);
        }
    });
    named
}
