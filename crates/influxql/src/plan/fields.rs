//! The columns of a result: what `*` and regular expressions stand for, and what each column is called.

use std::collections::{BTreeMap, BTreeSet};

use windlass_base::ColumnKind;
use windlass_sql::Result;

use crate::invalid;
use crate::syntax::{Cast, Expr, Pattern, Reference, Select};
use crate::value::{Text, is_number};

const MAX_COLUMNS: usize = 2_000;

/// A column of the result, before it has its final name.
pub(super) struct Field {
    pub expr: Expr,
    pub alias: Option<Text>,
    /// It follows a `top` or `bottom` that names it.
    pub is_ranked_by: bool,
}

/// After `SELECT`, unlike in `WHERE`, a name such as `Time` is a column like any other.
pub(super) fn is_time(expr: &Expr) -> bool {
    matches!(expr, Expr::Column(column) if *column.name == "time")
}

pub(super) fn has_wildcard(expr: &Expr) -> bool {
    matches!(innermost(expr).1, Expr::Wildcard(_) | Expr::Regex(_))
}

/// The fields that `select` would read, whether or not they exist.
pub(super) fn sought(select: &Select) -> Vec<Pattern> {
    let shown = select.fields.iter().map(|(expr, _)| expr);
    let many = shown.clone().filter_map(|expr| match innermost(expr).1 {
        Expr::Wildcard(cast) if *cast != Cast::To(ColumnKind::Tag) => Some(Pattern::All),
        Expr::Regex(regex) => Some(Pattern::Regex(regex.clone())),
        _ => None,
    });
    let mut sought = Vec::from_iter(many);
    for mut expr in shown.chain(&select.condition).cloned() {
        expr.visit_columns(&mut |column| sought.push(Pattern::Name(column.name.clone())));
    }
    sought
}

/// The first argument of nested calls, and the function that takes it.
fn innermost(mut expr: &Expr) -> (Option<&str>, &Expr) {
    let mut function = None;
    while let Expr::Call(name, args) = expr
        && let Some(first) = args.first()
    {
        (function, expr) = (Some(name.as_str()), first);
    }
    (function, expr)
}

fn with_innermost(expr: &Expr, column: Expr) -> Expr {
    let Expr::Call(name, args) = expr else { return column };
    Expr::Call(name.clone(), [&[with_innermost(&args[0], column)], &args[1..]].concat())
}

/// `columns` are those of the sources that a wildcard may stand for.
pub(super) fn expand(
    select: &Select,
    columns: &[(Reference, ColumnKind)],
    is_inner: bool,
) -> Result<Vec<Field>> {
    let mut fields = Vec::new();
    let field = |expr, alias| Field { expr, alias, is_ranked_by: false };
    for (expr, alias) in select.fields.iter().filter(|(expr, _)| !is_time(expr)) {
        if has_wildcard(expr) {
            let (function, many) = innermost(expr);
            let wanted = columns.iter().filter(|&&(Reference { ref name, .. }, kind)| {
                function.is_none_or(|function| takes(function, kind))
                    && match many {
                        Expr::Wildcard(cast) => cast.admits(kind),
                        other => matches!(other, Expr::Regex(regex) if regex.is_match(name)),
                    }
            });
            let mut wanted = Vec::from_iter(wanted);
            // The statement around a subquery sees only the first column of a name.
            wanted.dedup_by(|(next, _), (last, _)| is_inner && next.name == last.name);
            let prefix = function.map(|_| alias.as_deref().cloned().unwrap_or_else(|| default_name(expr)));
            fields.extend(wanted.into_iter().take(MAX_COLUMNS + 1).map(|(column, _)| {
                let (name, column) = (&column.name, Expr::Column(column.clone()));
                field(
                    with_innermost(expr, column),
                    prefix.as_ref().map(|prefix| format!("{prefix}_{name}").into()),
                )
            }));
        } else {
            fields.push(field(expr.clone(), alias.clone()));
        }
        if let Expr::Call(function, args) = expr
            && let ("top" | "bottom", [_, each @ .., _]) = (function.as_str(), &args[..])
        {
            fields.extend(each.iter().map(|expr| Field {
                expr: expr.clone(),
                alias: None,
                is_ranked_by: true,
            }));
        }
        if fields.len() > MAX_COLUMNS {
            return Err(invalid(format!("a result can have at most {MAX_COLUMNS} columns")));
        }
    }
    Ok(fields)
}

/// Whether `function(*)` covers columns of this kind.
fn takes(function: &str, kind: ColumnKind) -> bool {
    let takes_any =
        matches!(function, "count" | "first" | "last" | "distinct" | "elapsed" | "mode" | "sample");
    match kind {
        ColumnKind::String => takes_any,
        ColumnKind::Boolean => takes_any || matches!(function, "min" | "max"),
        _ => is_number(kind),
    }
}

/// An alias is kept as it is. Another name that is taken gets a number.
pub(super) fn names(fields: &[Field]) -> Vec<Text> {
    let mut taken: BTreeSet<_> = fields.iter().filter_map(|field| field.alias.clone()).collect();
    let mut tries = BTreeMap::new();
    let mut unique = |name: String| loop {
        let number = *tries.entry(name.clone()).and_modify(|number| *number += 1).or_insert(0);
        let candidate = Text::new(if number == 0 { name.clone() } else { format!("{name}_{number}") });
        if taken.insert(candidate.clone()) {
            return candidate;
        }
    };
    fields
        .iter()
        .map(|field| field.alias.clone().unwrap_or_else(|| unique(default_name(&field.expr))))
        .collect()
}

fn default_name(expr: &Expr) -> String {
    match expr {
        Expr::Column(column) => column.name.to_string(),
        Expr::Call(name, _) => name.clone(),
        Expr::Binary(left, _, right) => {
            let names = [default_name(left), default_name(right)].into_iter().filter(|name| !name.is_empty());
            names.collect::<Vec<_>>().join("_")
        }
        _ => String::new(),
    }
}
