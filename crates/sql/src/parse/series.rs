//! `generate_series` as PostgreSQL reads it.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, FunctionArg, FunctionArgExpr, Interval, Statement, TableAliasColumnDef, TableFactor,
    TimezoneInfo, Value, VisitorMut,
};

use super::last_part;
use super::parameters::cast;
use super::walk_mut;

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

/// `statement` with each series' column named as the series is, if that changes it. The column is otherwise `value`, which
/// queries rely on, so this is only for one that has been refused.
pub(crate) fn with_series_named(statement: &Statement) -> Option<Statement> {
    struct Namer(bool);
    impl VisitorMut for Namer {
        type Break = Infallible;

        fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
            if is_series(table)
                && let TableFactor::Table { alias: Some(alias), .. } = table
                && alias.columns.is_empty()
            {
                alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
                self.0 = true;
            }
            ControlFlow::Continue(())
        }
    }
    let (mut statement, mut namer) = (statement.clone(), Namer(false));
    let ControlFlow::Continue(()) = walk_mut(&mut statement, &mut namer);
    namer.0.then_some(statement)
}
