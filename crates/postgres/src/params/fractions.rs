//! Which values would have fractions in PostgreSQL, though they may be integers here. Clients bind fractions beside those.

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArguments, Ident, Query, Select, SelectItem, SetExpr, TableFactor,
};
use windlass_base::HashMap;
use windlass_sql::fold_case;

use crate::catalog::syntax::{arguments_mut, last_name};

/// They can give integers here, and give numbers with fractions in PostgreSQL.
const FRACTIONAL_ELSEWHERE: [&str; 8] =
    ["sum", "date_part", "power", "pow", "round", "trunc", "median", "increase"];

/// The names of a query's columns that are such values.
type Columns = windlass_base::HashSet<String>;

/// One scope for each query that is being visited.
#[derive(Default)]
pub(super) struct Fractions(Vec<Scope>);

#[derive(Default)]
struct Scope {
    with: HashMap<String, Columns>,
    /// Of its latest `SELECT`.
    tables: Vec<(String, Columns)>,
}

impl Fractions {
    pub fn enter(&mut self, query: &mut Query) {
        self.0.push(Scope::default());
        for with in query.with.iter_mut().flat_map(|it| &mut it.cte_tables) {
            let columns = self.of_query(&mut with.query);
            self.scope().with.insert(fold_case(&with.alias.name), columns);
        }
    }

    pub fn leave(&mut self) {
        self.0.pop();
    }

    fn scope(&mut self) -> &mut Scope {
        self.0.last_mut().expect("a query was entered")
    }

    pub fn read_from(&mut self, select: &mut Select) {
        let mut tables = Vec::new();
        for from in &mut select.from {
            for table in
                [&mut from.relation].into_iter().chain(from.joins.iter_mut().map(|it| &mut it.relation))
            {
                let (name, alias, columns) = match table {
                    TableFactor::Derived { subquery, alias, .. } => {
                        (String::new(), alias, self.of_query(subquery))
                    }
                    TableFactor::Table { name, alias, .. } => {
                        let name = last_name(name).to_string();
                        let columns = self.0.iter().rev().find_map(|it| it.with.get(&name)).cloned();
                        (name, alias, columns.unwrap_or_default())
                    }
                    _ => continue,
                };
                tables.push((alias.as_ref().map_or(name, |it| fold_case(&it.name)), columns));
            }
        }
        self.scope().tables = tables;
    }

    /// Only what gives `expr` its value counts, and not what a cast, a count or a test has made of a fraction.
    pub fn may_be_in(&mut self, expr: &mut Expr) -> bool {
        match expr {
            Expr::Identifier(name) => self.has(None, name),
            Expr::CompoundIdentifier(parts) => {
                matches!(&parts[..], [table, name] if self.has(Some(table), name))
            }
            Expr::Extract { .. } | Expr::Floor { .. } | Expr::Ceil { .. } => true,
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
                match &*last_name(name) {
                    "count" | "length" | "char_length" => false,
                    name => {
                        FRACTIONAL_ELSEWHERE.contains(&name)
                            || arguments_mut(&mut list.args).any(|it| self.may_be_in(it))
                    }
                }
            }
            Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => self.may_be_in(inner),
            Expr::BinaryOp { left, right, .. } => self.may_be_in(right) || self.may_be_in(left),
            Expr::Case { conditions, else_result, .. } => conditions
                .iter_mut()
                .map(|it| &mut it.result)
                .chain(else_result.as_deref_mut())
                .any(|it| self.may_be_in(it)),
            Expr::Subquery(query) => !self.of_query(query).is_empty(),
            _ => false,
        }
    }

    fn has(&mut self, table: Option<&Ident>, column: &Ident) -> bool {
        let mut tables =
            self.scope().tables.iter().filter(|it| table.is_none_or(|name| fold_case(name) == it.0));
        tables.any(|it| it.1.contains(&fold_case(column)))
    }

    fn of_query(&mut self, query: &mut Query) -> Columns {
        self.enter(query);
        let columns = self.of_body(&mut query.body);
        self.leave();
        columns
    }

    fn of_body(&mut self, body: &mut SetExpr) -> Columns {
        let select = match body {
            SetExpr::Select(select) => select,
            SetExpr::Query(inner) => return self.of_query(inner),
            SetExpr::SetOperation { left, right, .. } => {
                return self.of_body(left).into_iter().chain(self.of_body(right)).collect();
            }
            _ => return Columns::default(),
        };
        self.read_from(select);
        let mut columns = Columns::default();
        for item in &mut select.projection {
            match item {
                SelectItem::Wildcard(_) => {
                    columns.extend(self.scope().tables.iter().flat_map(|it| it.1.clone()))
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    columns.extend(self.may_be_in(expr).then(|| fold_case(alias)))
                }
                SelectItem::UnnamedExpr(expr) => columns.extend(self.may_be_in(expr).then(|| match expr {
                    Expr::Identifier(name) => fold_case(name),
                    Expr::CompoundIdentifier(parts) => parts.last().map(fold_case).unwrap_or_default(),
                    _ => String::new(),
                })),
                _ => {}
            }
        }
        columns
    }
}
