//! The times inside structs, each of which [lineage](super::lineage) follows by itself. A *path* names the members that
//! lead to one, and passes through lists.

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::Expr;

use super::{aggregate_call, type_of};

/// The values of a list have come about as the list has.
pub(super) fn item(kind: &DataType) -> &DataType {
    match kind {
        DataType::List(field) | DataType::LargeList(field) | DataType::FixedSizeList(field, _) => {
            item(field.data_type())
        }
        other => other,
    }
}

/// The path to each date or time inside a value of this type, with its own type.
pub(super) fn times_in(kind: &DataType) -> Vec<(Vec<&str>, &DataType)> {
    let DataType::Struct(members) = item(kind) else { return Vec::new() };
    let mut found = Vec::new();
    for (name, kind) in members.iter().map(|it| (it.name().as_str(), it.data_type())) {
        found.extend(item(kind).is_temporal().then(|| (vec![name], kind)));
        found.extend(times_in(kind).into_iter().map(|(rest, kind)| ([&[name], &rest[..]].concat(), kind)));
    }
    found
}

/// The type of what a value of `kind` has at `path`.
pub(super) fn type_at<'k>(kind: &'k DataType, path: &[&str]) -> Option<&'k DataType> {
    path.iter().try_fold(kind, |kind, name| match item(kind) {
        DataType::Struct(members) => Some(members.find(name)?.1.data_type()),
        _ => None,
    })
}

/// What stands for the member of `column` at `path` in a set of columns. No query can name it.
pub(super) fn of_column(column: &Column, path: &[&str]) -> Column {
    Column::new(column.relation.clone(), [&[column.name.as_str()], path].concat().join("\0"))
}

/// The struct that `expr` takes a member of, and the path to that.
pub(super) fn taken<'e>(expr: &'e Expr, schema: &DFSchema) -> Option<(&'e Expr, Vec<&'e str>)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let ("get_field", [whole, names @ ..]) = (call.name(), &call.args[..]) else { return None };
    let path: Vec<_> = names.iter().map(|name| name.as_literal()?.try_as_str()?).collect::<Option<_>>()?;
    type_at(&type_of(whole, schema), &path).is_some().then_some((whole, path))
}

/// The operand that becomes the member `name`, if `expr` makes a struct.
pub(super) fn given<'e>(expr: &'e Expr, name: &str, schema: &DFSchema) -> Option<&'e Expr> {
    let DataType::Struct(members) = type_of(expr, schema) else { return None };
    let at = members.find(name)?.0;
    match expr {
        Expr::ScalarFunction(call) if call.name() == "named_struct" => call.args.get(2 * at + 1),
        Expr::ScalarFunction(call) if call.name() == "struct" => call.args.get(at),
        _ => aggregate_call(expr).filter(|(function, _)| function.starts_with("selector_"))?.1.get(at),
    }
}
