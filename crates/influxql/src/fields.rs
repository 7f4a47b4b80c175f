//! The expressions after `SELECT`.
//!
//! They are computed in stages, each a subquery over the one before. Stage 0 reads fields or aggregates them;
//! each function that looks at neighbouring rows, such as `derivative`, is a window function one stage later.

use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_sql::Result;

use crate::ast::{Expr, Fill, Pattern, Select};
use crate::condition::{binary, is_numeric};
use crate::{invalid, text};

const SECOND: i64 = 1_000_000_000;
/// SQL's limit on the length of an expression admits no more.
const MAX_COLUMNS: usize = 750;
const MATH: [&str; 18] = [
    "abs", "acos", "asin", "atan", "atan2", "ceil", "cos", "exp", "floor", "ln", "log10", "log2", "pow",
    "round", "sin", "sqrt", "tan", "log",
];

/// A value as SQL over the columns of stages up to `stage`.
pub(crate) struct Value {
    pub sql: String,
    stage: usize,
}

pub(crate) struct Stages<'a> {
    table: &'a TableSchema,
    select: &'a Select,
    /// The clause that sorts each series by time.
    window: String,
    /// The columns that each stage adds.
    pub columns: Vec<Vec<String>>,
    /// The fields that are read.
    pub fields: Vec<String>,
    pub plain_columns: usize,
    /// For each aggregate, the time of its point if it is a selector.
    pub aggregates: Vec<Option<String>>,
    /// How many buckets before the first are needed to compute it.
    pub look_back: i64,
}

impl<'a> Stages<'a> {
    pub fn new(table: &'a TableSchema, select: &'a Select, partition: &str) -> Self {
        let (window, columns) = (format!("{partition}ORDER BY time"), vec![Vec::new()]);
        Self {
            table,
            select,
            window,
            columns,
            fields: Vec::new(),
            plain_columns: 0,
            aggregates: Vec::new(),
            look_back: 0,
        }
    }

    pub fn value(&mut self, expr: &Expr) -> Result<Value> {
        match expr {
            Expr::Names(Pattern::Name(name)) => {
                self.plain_columns += 1;
                let column = self.read(name);
                Ok(self.add(0, column))
            }
            Expr::Binary(left, operator, right) => {
                let (left, right) = (self.value(left)?, self.value(right)?);
                let sql = binary(&left.sql, operator, &right.sql)
                    .ok_or_else(|| invalid(format!("SELECT cannot use {operator}")))?;
                Ok(Value { sql, stage: left.stage.max(right.stage) })
            }
            Expr::Call(function, args) if MATH.contains(&function.as_str()) => {
                let values: Vec<_> = args.iter().map(|arg| self.value(arg)).collect::<Result<_>>()?;
                let mut args: Vec<_> = values.iter().map(|value| value.sql.as_str()).collect();
                // SQL takes the base first.
                args.rotate_left(usize::from(function == "log" && !values.is_empty()));
                let stage = values.iter().map(|value| value.stage).max().unwrap_or(0);
                Ok(Value { sql: format!("{function}({})", args.join(", ")), stage })
            }
            Expr::Call(function, args) => match self.aggregate(function, args) {
                Some(value) => Ok(value),
                None => self.transform(function, args),
            },
            other => other
                .number()
                .map(|sql| Value { sql, stage: 0 })
                .ok_or_else(|| invalid("SELECT takes fields, numbers and functions of them")),
        }
    }

    /// A column that the table lacks is null.
    fn read(&mut self, name: &str) -> String {
        let Some(column) = self.table.column(name) else { return "NULL::double".into() };
        if column.kind != ColumnKind::Tag {
            self.fields.push(text::name(name));
        }
        text::name(name)
    }

    fn add(&mut self, stage: usize, sql: String) -> Value {
        self.columns.resize_with(self.columns.len().max(stage + 1), Vec::new);
        let name = format!("\"{stage}:{}\"", self.columns[stage].len());
        self.columns[stage].push(format!("{sql} AS {name}"));
        Value { sql: name, stage }
    }

    fn aggregate(&mut self, function: &str, args: &[Expr]) -> Option<Value> {
        let (first, distinct) = match args.first()? {
            Expr::Call(inner, args) if function == "count" && inner == "distinct" => {
                (args.first()?, "DISTINCT ")
            }
            first => (first, ""),
        };
        let field = self.read(first.column()?);
        let point = format!("selector_{function}({field}, time)");
        let sql = match (function, &args[1..]) {
            ("count" | "sum" | "min" | "max" | "stddev", []) => format!("{function}({distinct}{field})"),
            ("mean", []) => format!("avg({field})"),
            ("median", []) => format!("median({field} * 1.0)"),
            ("spread", []) => format!("(max({field}) - min({field}))"),
            ("first" | "last", []) => format!("{point}['value']"),
            ("percentile", [rank]) => format!(
                "array_element(array_sort(array_agg({field}) FILTER (WHERE {field} IS NOT NULL)), \
                 CAST(floor(count({field}) * {} / 100.0 + 0.5) AS bigint))",
                rank.number()?
            ),
            _ => return None,
        };
        self.aggregates
            .push(matches!(function, "first" | "last" | "min" | "max").then(|| format!("{point}['time']")));
        let present = if function == "count" { format!("nullif({sql}, 0)") } else { sql.clone() };
        let filled = match (&self.select.fill, self.select.buckets) {
            (Fill::Null | Fill::None, _) | (_, None) => sql,
            (Fill::Previous, _) => format!("locf({present})"),
            (Fill::Linear, _) => format!("interpolate({present})"),
            (Fill::Number(number), _) => format!("coalesce({present}, {number})"),
        };
        Some(self.add(0, filled))
    }

    /// A function of each value and those before it. Nulls are stepped over.
    fn transform(&mut self, function: &str, args: &[Expr]) -> Result<Value> {
        let unknown =
            || invalid(format!("the function {function} is not supported, or not with these arguments"));
        let Value { sql, stage } = self.value(args.first().ok_or_else(unknown)?)?;
        let window = self.window.clone();
        let before = |value: &str| format!("lag({value}) IGNORE NULLS OVER ({window})");
        let time = format!("CASE WHEN {sql} IS NOT NULL THEN CAST(time AS bigint) END");
        let (change, elapsed) =
            (format!("({sql} - {})", before(&sql)), format!("({time} - {})", before(&time)));
        let bucket = self.select.buckets.map_or(SECOND, |(width, _)| width);
        let (result, look_back) = match (function.trim_start_matches("non_negative_"), &args[1..]) {
            ("difference", []) => (change, 1),
            ("derivative", []) => (format!("{change} * 1.0 / ({elapsed} / {bucket}.0)"), 1),
            ("derivative", [Expr::Duration(unit @ 1..)]) => {
                (format!("{change} * 1.0 / ({elapsed} / {unit}.0)"), 1)
            }
            ("elapsed", []) => (elapsed, 1),
            ("elapsed", [Expr::Duration(unit @ 1..)]) => (format!("{elapsed} / {unit}"), 1),
            ("cumulative_sum", []) => {
                (format!("CASE WHEN {sql} IS NOT NULL THEN sum({sql}) OVER ({window}) END"), 0)
            }
            ("moving_average", [Expr::Integer(count @ 2..)]) => {
                let apart =
                    window.replacen("ORDER BY", &format!("{}{sql} IS NULL ORDER BY", self.joiner()), 1);
                let over = format!("OVER ({apart} ROWS {} PRECEDING)", count - 1);
                (format!("CASE WHEN count({sql}) {over} = {count} THEN avg({sql}) {over} END"), count - 1)
            }
            _ => return Err(unknown()),
        };
        self.look_back = self.look_back.max(look_back);
        let Value { sql, stage } = self.add(stage + 1, result);
        let sql = if function.starts_with("non_negative_") {
            format!("CASE WHEN {sql} >= 0 THEN {sql} END")
        } else {
            sql
        };
        Ok(Value { sql, stage })
    }

    /// What goes before one more key to partition by.
    fn joiner(&self) -> &'static str {
        if self.window.starts_with("PARTITION") { ", " } else { "PARTITION BY " }
    }
}

/// The result's columns with their names, after `*` and regular expressions have been expanded.
pub(crate) fn expand(
    select: &Select,
    table: &TableSchema,
    series_tags: &[&str],
) -> Result<Vec<(String, Expr)>> {
    let mut columns: Vec<_> = table.columns().filter(|column| !series_tags.contains(&column.name)).collect();
    columns.sort_by_key(|column| column.name);
    let by_name = |name: &str| Expr::Names(Pattern::Name(name.into()));
    let mut all = Vec::new();
    for (expr, alias) in select.fields.iter().filter(|(expr, _)| expr.column() != Some("time")) {
        let name = alias.clone().unwrap_or_else(|| default_name(expr));
        match expr {
            Expr::Names(many @ (Pattern::All | Pattern::Regex(_))) => {
                all.extend(
                    columns
                        .iter()
                        .filter(|c| many.matches(c.name))
                        .map(|c| (c.name.to_owned(), by_name(c.name))),
                );
            }
            Expr::Call(function, args)
                if let Some(Expr::Names(many @ (Pattern::All | Pattern::Regex(_)))) = args.first() =>
            {
                let takes = |kind| {
                    is_numeric(kind)
                        || kind != ColumnKind::Tag && matches!(&**function, "count" | "first" | "last")
                };
                for column in columns.iter().filter(|column| takes(column.kind) && many.matches(column.name))
                {
                    let args = [&[by_name(column.name)], &args[1..]].concat();
                    all.push((format!("{name}_{}", column.name), Expr::Call(function.clone(), args)));
                }
            }
            _ => all.push((name, expr.clone())),
        }
        if all.len() > MAX_COLUMNS {
            return Err(invalid(format!("a result can have at most {MAX_COLUMNS} columns")));
        }
    }
    let mut taken: windlass_base::HashSet<String> =
        series_tags.iter().chain(&["time"]).map(|name| name.to_string()).collect();
    for (name, _) in &mut all {
        let mut candidates =
            std::iter::once(name.clone()).chain((1..).map(|number| format!("{name}_{number}")));
        *name =
            candidates.find(|candidate| taken.insert(candidate.clone())).expect("the candidates never end");
    }
    Ok(all)
}

fn default_name(expr: &Expr) -> String {
    match expr {
        Expr::Names(Pattern::Name(name)) | Expr::Call(name, _) => name.clone(),
        Expr::Binary(left, _, right) => {
            let names = [default_name(left), default_name(right)].into_iter().filter(|name| !name.is_empty());
            names.collect::<Vec<_>>().join("_")
        }
        _ => String::new(),
    }
}
