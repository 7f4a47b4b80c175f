//! One pass over a query, which writes out views and macros, and respells PostgreSQL's casts and operators.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    Array, BinaryOperator, DataType, Expr, Function, FunctionArguments, Ident, ObjectName, Query, Select,
    SetExpr, Statement, TableAlias, TableFactor, Value, ValueWithSpan, VisitMut, VisitorMut, visit_relations,
};
use windlass_sql::CATALOG;

use super::growth::Growth;
use super::syntax::{arguments, expression, last_name, parts, substituted, text, text_of};
use super::{DEFINITIONS, prune, shape};
use crate::error::{Error, Result};
use crate::settings::Settings;

/// The functions whose values the session knows.
pub(super) const OF_SESSION: [&str; 4] =
    ["current_database", "current_setting", "pg_backend_pid", "set_config"];

/// PostgreSQL's patterns for reading a time, and strftime's.
const PATTERNS: [(&str, &str); 8] = [
    ("YYYY", "%Y"),
    ("HH24", "%H"),
    (".US", "%.f"),
    (".MS", "%.f"),
    ("MM", "%m"),
    ("DD", "%d"),
    ("MI", "%M"),
    ("SS", "%S"),
];

/// Why a tree was left half rewritten.
pub(super) enum Stop {
    Refused(Error),
    /// They take a query, which few statements need.
    LacksClashingNames,
}

#[derive(Clone)]
pub(super) struct Rewriter {
    settings: Settings,
    databases: Vec<Arc<str>>,
    /// It reads no data, so PostgreSQL's rules can hold where they differ from the engine's.
    is_of_catalog: bool,
    /// The value of `$clashing` in `windlass_table_oid`.
    pub clashing: Option<String>,
    /// What is read in the place of some views of the schema `windlass`.
    stand_ins: Vec<(&'static str, Box<Query>)>,
    growth: Growth,
    /// A change names no columns for its client, and those of its query may name fields.
    is_change: bool,
}

fn view_named(name: &ObjectName) -> Option<&'static Query> {
    let parts = parts(name);
    let name = match &parts[..] {
        [.., schema, table] if schema != "pg_catalog" => format!("{schema}.{table}"),
        _ => parts.last()?.clone(),
    };
    DEFINITIONS.views.get(&name).map(|it| &**it)
}

pub(super) fn alias(name: String) -> TableAlias {
    TableAlias { explicit: true, name: Ident::with_quote('"', name), columns: Vec::new(), at: None }
}

fn flow(outcome: Result) -> ControlFlow<Stop> {
    outcome.err().map(Stop::Refused).map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

impl Rewriter {
    pub fn new(settings: Settings, databases: Vec<Arc<str>>) -> Self {
        Self {
            settings,
            databases,
            is_of_catalog: false,
            clashing: None,
            stand_ins: Vec::new(),
            growth: Growth::default(),
            is_change: false,
        }
    }

    /// No names clash among their few tables.
    pub fn with(self, stand_ins: Vec<(&'static str, Box<Query>)>) -> Self {
        Self { stand_ins, clashing: Some(String::new()), ..self }
    }

    pub fn rewrite(mut self, tree: &mut Statement) -> Result<(), Stop> {
        let is_view =
            |name: &ObjectName| view_named(name).map_or(ControlFlow::Continue(()), ControlFlow::Break);
        // A view is kept as its text, which is read in the engine's own words.
        if let Statement::CreateView(_) = tree {
            return Ok(());
        }
        self.is_change = !matches!(tree, Statement::Query(_) | Statement::Explain { .. });
        self.is_of_catalog = visit_relations(tree, is_view).is_break();
        tree.visit(&mut self).break_value().map_or(Ok(()), Err)
    }

    /// What `expr` is to become, if anything. That is then rewritten in turn.
    fn respelt(&self, expr: &mut Expr) -> Result<Option<Expr>> {
        Ok(Some(match expr {
            Expr::Collate { expr, .. } if self.is_of_catalog => (**expr).clone(),
            Expr::Identifier(Ident { value, quote_style: None, .. }) => match &*value.to_ascii_lowercase() {
                "current_schema" => text("public"),
                _ => return Ok(None),
            },
            // Every type has these functions, which are known here by their names and not by OIDs.
            Expr::BinaryOp { left, op: BinaryOperator::NotEq, right }
                if self.is_of_catalog
                    && matches!(&**left, Expr::Identifier(it) if matches!(&*it.value, "typreceive" | "typsend"))
                    && right.to_string() == "0" =>
            {
                expression("true", &[])
            }
            Expr::BinaryOp { left, op: BinaryOperator::PGCustomBinaryOperator(words), right }
                if let Some(op) = words.last().filter(|op| {
                    ["~", "!~", "~*", "!~*", "=", "<>", "<", ">", "<=", ">=", "||"].contains(&op.as_str())
                }) =>
            {
                expression(&format!("x {op} y"), &[left, right])
            }
            Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. } => {
                let Some(escape) = escape_char.take() else { return Ok(None) };
                // The engine's is always the backslash. A doubled escape is set aside as NUL, which PostgreSQL's texts lack.
                const RESPELT: &str = r"CASE WHEN y = '\' THEN x WHEN y = '' THEN replace(x, '\', '\\') ELSE
                    replace(replace(replace(replace(replace(x, y || y, chr(0)), y || '\', '\'), '\', '\\'), y, '\'),
                    chr(0), replace(replace(y, '%', '\%'), '_', '\_')) END";
                **pattern = match text_of(&escape) {
                    Some(own) if own == r"\" => return Ok(None),
                    _ => expression(RESPELT, &[pattern, &escape]),
                };
                return Ok(None);
            }
            Expr::Cast { expr, data_type, .. } => return Ok(cast(expr, data_type)),
            Expr::Function(call) => return self.call(call),
            _ => return Ok(None),
        }))
    }

    fn call(&self, call: &mut Function) -> Result<Option<Expr>> {
        let name = last_name(&call.name);
        if let [_, bare] = &call.name.0[..]
            && parts(&call.name)[0] == "pg_catalog"
        {
            call.name.0 = vec![bare.clone()];
        }
        let (given, settings): (Vec<_>, _) = (arguments(call).collect(), &self.settings);
        let constant = |index| {
            given
                .get(index)
                .copied()
                .and_then(text_of)
                .ok_or_else(|| Error::unsupported(format!("{name} of anything but a constant")))
        };
        let list = |items: &mut dyn Iterator<Item = &str>| {
            Expr::Array(Array { elem: items.map(text).collect(), named: true })
        };
        Ok(Some(match &*name {
            "current_database" | "current_catalog" => text(&settings.database),
            "current_user" | "session_user" => text(&settings.user),
            "user" if self.is_of_catalog => text(&settings.user),
            "pg_backend_pid" => expression(&format!("CAST({} AS INT)", settings.process), &[]),
            "current_setting" if constant(0).is_err() => {
                expression("(SELECT setting FROM pg_settings WHERE lower(name) = lower(x))", &given)
            }
            "current_setting" => match settings.get(&constant(0)?) {
                Err(_) if given.len() > 1 => expression("CAST(NULL AS TEXT)", &[]),
                found => text(found?.1),
            },
            // A query cannot change the session, and `jit`, which drivers set in this way, has no effect.
            "set_config" if constant(0)? == "jit" => expression("CAST(y AS TEXT)", &given),
            "set_config" => return Err(Error::unsupported("set_config (use SET)")),
            "windlass_databases" => list(&mut self.databases.iter().map(|it| &**it)),
            "windlass_setting_names" => list(&mut settings.all().map(|it| it.0)),
            "windlass_setting_values" => list(&mut settings.all().map(|it| it.1)),
            "to_timestamp" | "to_date"
                if let Ok(pattern) = constant(1)
                    && pattern.contains("YYYY") =>
            {
                let pattern = PATTERNS.iter().fold(pattern, |pattern, (from, to)| pattern.replace(from, to));
                expression(&format!("{name}(x, y)"), &[given[0], &text(&pattern)])
            }
            _ if let Some((names, body)) = DEFINITIONS.macros.get(&name) => {
                Expr::Nested(substituted(body.clone(), names, &given).into())
            }
            _ => return Ok(None),
        }))
    }
}

/// A name that is cast to `regclass` or `regtype` becomes an OID, and anything else the name for its OID.
fn cast(value: &Expr, to: &DataType) -> Option<Expr> {
    let is_name = text_of(value).is_some_and(|it| it.parse::<u32>().is_err())
        || matches!(value, Expr::Value(it) if matches!(it.value, Value::Placeholder(_)));
    let to = to.to_string().to_ascii_lowercase();
    if to.trim_start_matches("pg_catalog.") == "bytea"
        && let Some(digits) = text_of(value).as_deref().and_then(|it| it.strip_prefix(r"\x"))
    {
        return Some(Expr::value(Value::HexStringLiteral(digits.into())));
    }
    let template = match to.trim_start_matches("pg_catalog.") {
        "regclass" if is_name => "windlass_table_oid(parse_ident(x)[-1])",
        "regtype" if is_name => "to_regtype(x)",
        "regclass" if !matches!(value, Expr::Value(_)) => {
            "(SELECT max(of_name) FROM windlass.relations WHERE of_oid = x)"
        }
        "regtype" => "format_type(x)",
        "oid" | "regclass" | "xid" => "CAST(x AS BIGINT)",
        "name" | "\"char\"" | "bpchar" | "regproc" => "CAST(x AS TEXT)",
        "oid[]" => "CAST(x AS BIGINT[])",
        "name[]" => "CAST(x AS TEXT[])",
        bare if bare != to
            && let Some(kind) = crate::types::Type::named(bare) =>
        {
            &format!("CAST(x AS {}{})", kind.scalar.facts().name, if kind.is_array { "[]" } else { "" })
        }
        _ => return None,
    };
    Some(expression(template, &[value]))
}

/// A parameter beside a number in `VALUES` is read as a number, which the column has been described as. Bare, the engine
/// would take `007` for a code, and make the column text.
fn numbers_in_values(body: &mut SetExpr) {
    let rows = match body {
        SetExpr::SetOperation { left, right, .. } => {
            return [left, right].into_iter().for_each(|it| numbers_in_values(it));
        }
        SetExpr::Values(values) => &mut values.rows,
        _ => return,
    };
    for cell in rows.iter_mut().flat_map(|row| &mut row.content) {
        if matches!(cell, Expr::Value(it) if matches!(it.value, Value::Placeholder(_))) {
            *cell = Expr::Nested(cell.clone().into());
        }
    }
}

impl VisitorMut for Rewriter {
    type Break = Stop;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Stop> {
        if self.is_of_catalog || !self.is_change {
            shape::name_columns(select, self.is_of_catalog);
        }
        flow(self.growth.add_select())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Stop> {
        if !self.is_change {
            numbers_in_values(&mut query.body);
        }
        if self.is_of_catalog {
            prune::query(query);
            shape::mend_order(query);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Stop> {
        let TableFactor::Table { name, alias: given, args: None, .. } = table else {
            if self.is_of_catalog {
                shape::function_as_table(table);
            }
            return ControlFlow::Continue(());
        };
        let stand_in = self.stand_ins.iter().find(|(own, _)| parts(name) == ["windlass", *own]);
        match (stand_in.map(|it| &*it.1).or(view_named(name)), &parts(name)[..]) {
            // The views describe only the connection's own.
            (_, [database, _, _]) if *database != *self.settings.database && database != CATALOG => {}
            (Some(view), _) => {
                let alias = Some(given.take().unwrap_or_else(|| alias(last_name(name))));
                *table = TableFactor::Derived {
                    lateral: false,
                    subquery: view.clone().into(),
                    alias,
                    sample: None,
                };
            }
            (_, [schema, own]) if schema == "windlass_information_schema" => {
                *name = vec![Ident::new("information_schema"), Ident::with_quote('"', own)].into();
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Stop> {
        loop {
            match self.respelt(expr) {
                Ok(Some(respelt)) => *expr = respelt,
                done => return flow(done.and_then(|_| self.growth.enter(expr))),
            }
        }
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Stop> {
        self.growth.leave(expr);
        if let Expr::Function(Function { name, args: FunctionArguments::Subquery(rows), .. }) = expr
            && last_name(name) == "array"
        {
            *expr = shape::array_of(rows);
        }
        if self.is_of_catalog {
            prune::expr(expr);
            shape::mend_lookup(expr);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_value(&mut self, it: &mut ValueWithSpan) -> ControlFlow<Stop> {
        if matches!(&it.value, Value::Placeholder(name) if name == "$clashing") {
            let Some(names) = &self.clashing else { return ControlFlow::Break(Stop::LacksClashingNames) };
            it.value = Value::SingleQuotedString(names.clone());
        }
        ControlFlow::Continue(())
    }
}
