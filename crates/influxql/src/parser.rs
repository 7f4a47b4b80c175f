//! The grammar of `SELECT` and `SHOW`.

use serde_json::Value;
use windlass_sql::Result;

use crate::ast::{Body, Expr, Fill, Pattern, Select, Show, Statement, Window};
use crate::invalid;
use crate::lexer::Lexer;

const MAX_TEXT_BYTES: usize = 64 << 10;
/// Most operands in one request. No tree is deeper, so this keeps every walk over one within the stack.
const MAX_OPERANDS: usize = 500;
const MAX_NESTING: usize = 20;
const MAX_PATTERNS: usize = 100;
/// From the loosest to the tightest. Within a level, a symbol comes before its prefixes.
const OPERATORS: [&[&str]; 5] =
    [&["OR"], &["AND"], &["=~", "!~", "!=", "<>", "<=", ">=", "=", "<", ">"], &["+", "-"], &["*", "/", "%"]];

pub(crate) fn parse(text: &str, params: &Value) -> Result<Vec<Statement>> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(invalid(format!(
            "the query is {} bytes long; the limit is {MAX_TEXT_BYTES}",
            text.len()
        )));
    }
    let mut parser = Parser { lexer: Lexer::new(text), params, operands: 0, nesting: 0, regexes: 0 };
    let mut statements = vec![parser.statement()?];
    while parser.lexer.take(";") && !parser.lexer.is_done() {
        statements.push(parser.statement()?);
    }
    if parser.lexer.is_done() {
        Ok(statements)
    } else {
        Err(parser.lexer.expected("the end of the statement"))
    }
}

struct Parser<'a> {
    lexer: Lexer<'a>,
    params: &'a Value,
    operands: usize,
    nesting: usize,
    regexes: usize,
}

impl Parser<'_> {
    fn statement(&mut self) -> Result<Statement> {
        let body = Body::Show(Show::Measurements);
        let rows = Window::default();
        let mut statement = Statement {
            body,
            database: None,
            retention_policy: None,
            from: Vec::new(),
            condition: None,
            rows,
        };
        statement.body = if self.lexer.take("SELECT") {
            Body::Select(self.select(&mut statement)?)
        } else if self.lexer.take("SHOW") {
            Body::Show(self.show(&mut statement)?)
        } else {
            return Err(self.lexer.expected("SELECT or SHOW"));
        };
        Ok(statement)
    }

    fn select(&mut self, statement: &mut Statement) -> Result<Select> {
        let fields =
            self.list(|parser| Ok((parser.expr(0)?, parser.after("AS", |parser| parser.lexer.name())?)))?;
        let mut select = Select { fields, ..Select::default() };
        self.lexer.expect("FROM")?;
        self.measurements(statement)?;
        statement.condition = self.after("WHERE", |parser| parser.expr(0))?;
        if self.lexer.take("GROUP") {
            self.lexer.expect("BY")?;
            for key in self.list(Self::operand)? {
                group_by(&mut select, key)
                    .ok_or_else(|| invalid("GROUP BY takes tags and time(width[, offset])"))?;
            }
        }
        select.fill = self.after("FILL", |parser| parser.parenthesised(Self::fill))?.unwrap_or_default();
        if self.lexer.take("ORDER") {
            self.lexer.expect("BY")?;
            let _ = self.lexer.take("time") || self.lexer.take("\"time\"");
            select.descending = !self.lexer.take("ASC") && self.lexer.take("DESC");
        }
        statement.rows = self.window("LIMIT", "OFFSET")?;
        select.series = self.window("SLIMIT", "SOFFSET")?;
        select.zone =
            self.after("TZ", |parser| parser.parenthesised(|parser| parser.lexer.string()))?.flatten();
        Ok(select)
    }

    fn fill(&mut self) -> Result<Fill> {
        let named = [
            ("null", Fill::Null),
            ("none", Fill::None),
            ("previous", Fill::Previous),
            ("linear", Fill::Linear),
        ];
        match named.into_iter().find(|(name, _)| self.lexer.take(name)) {
            Some((_, fill)) => Ok(fill),
            None => self
                .operand()?
                .number()
                .map(Fill::Number)
                .ok_or_else(|| invalid("fill takes null, none, previous, linear or a number")),
        }
    }

    fn show(&mut self, statement: &mut Statement) -> Result<Show> {
        let lexer = &mut self.lexer;
        let mut show = match () {
            () if lexer.take("MEASUREMENTS") => Show::Measurements,
            () if lexer.take("RETENTION") && lexer.take("POLICIES") => Show::RetentionPolicies,
            () if lexer.take("FIELD") && lexer.take("KEYS") => Show::FieldKeys,
            () if lexer.take("TAG") => match lexer.take("KEYS") {
                true => Show::TagKeys,
                false => {
                    lexer.expect("VALUES").map(|()| Show::TagValues { keys: Vec::new(), negated: false })?
                }
            },
            () => {
                return Err(
                    lexer.expected("MEASUREMENTS, RETENTION POLICIES, FIELD KEYS, TAG KEYS or TAG VALUES")
                );
            }
        };
        statement.database = self.after("ON", |parser| parser.lexer.name())?;
        self.after("FROM", |parser| parser.measurements(statement))?;
        if let Show::TagValues { keys, negated } = &mut show {
            ["WITH", "KEY"].into_iter().try_for_each(|word| self.lexer.expect(word))?;
            *negated = self.lexer.take("!=") || self.lexer.take("<>") || self.lexer.take("!~");
            *keys = match *negated || self.lexer.take("=~") || self.lexer.take("=") {
                true => vec![self.pattern()?],
                false => self
                    .lexer
                    .expect("IN")
                    .and_then(|()| self.parenthesised(|parser| parser.list(Self::pattern)))?,
            };
        } else if self.lexer.take("WITH") {
            self.lexer.expect("MEASUREMENT")?;
            let _ = self.lexer.take("=~") || self.lexer.take("=");
            self.measurements(statement)?;
        }
        statement.condition = self.after("WHERE", |parser| parser.expr(0))?;
        statement.rows = self.window("LIMIT", "OFFSET")?;
        Ok(show)
    }

    /// `[[database.]policy.]measurement, …`
    fn measurements(&mut self, statement: &mut Statement) -> Result<()> {
        if self.lexer.take("(") {
            return Err(invalid("InfluxQL subqueries are not supported: use SQL"));
        }
        let qualified = self.list(|parser| {
            let (mut prefix, mut last) = (Vec::new(), parser.pattern()?);
            while let (Pattern::Name(name), true) = (&last, parser.lexer.take(".")) {
                prefix.push(name.clone());
                prefix.extend(parser.lexer.take(".").then(String::new));
                last = parser.pattern()?;
            }
            Ok((prefix, last))
        })?;
        let mut prefix = qualified[0].0.clone();
        if prefix.len() > 2 || qualified.iter().any(|(other, _)| *other != prefix) {
            return Err(invalid("a statement can read only one database and retention policy"));
        }
        statement.retention_policy = prefix.pop();
        statement.database = prefix.pop().or(statement.database.take());
        statement.from = qualified.into_iter().map(|(_, pattern)| pattern).collect();
        Ok(())
    }

    fn window(&mut self, limit: &str, offset: &str) -> Result<Window> {
        let count = |parser: &mut Self| match parser.operand()? {
            Expr::Integer(count @ 0..) => Ok(count.try_into().unwrap_or(u32::MAX)),
            _ => Err(invalid("a limit or offset must be a whole number")),
        };
        let limit = self.after(limit, count)?.filter(|&limit| limit > 0);
        Ok(Window { limit, offset: self.after(offset, count)?.unwrap_or(0) })
    }

    fn expr(&mut self, level: usize) -> Result<Expr> {
        let Some(operators) = OPERATORS.get(level) else { return self.operand() };
        let mut left = self.expr(level + 1)?;
        while let Some(operator) = operators.iter().find(|operator| self.lexer.take(operator)) {
            left = Expr::Binary(left.into(), operator, self.expr(level + 1)?.into());
        }
        Ok(left)
    }

    fn operand(&mut self) -> Result<Expr> {
        (self.operands, self.nesting) = (self.operands + 1, self.nesting + 1);
        if self.operands > MAX_OPERANDS || self.nesting > MAX_NESTING {
            return Err(invalid(format!(
                "the query has over {MAX_OPERANDS} operands, or nests over {MAX_NESTING} deep"
            )));
        }
        let operand = if self.lexer.take("(") {
            let inner = self.expr(0)?;
            self.lexer.expect(")").map(|()| inner)?
        } else if self.lexer.take("-") {
            negate(self.operand()?)
        } else if self.lexer.take("DISTINCT") {
            Expr::Call("distinct".into(), vec![self.operand()?])
        } else {
            self.literal()?.map_or_else(|| self.reference(), Ok)?
        };
        self.nesting -= 1;
        Ok(operand)
    }

    fn literal(&mut self) -> Result<Option<Expr>> {
        if let Some(name) = self.lexer.parameter() {
            return Ok(Some(match &self.params[name] {
                Value::String(text) => Expr::String(text.clone()),
                Value::Bool(flag) => Expr::Boolean(*flag),
                Value::Number(n) => {
                    n.as_i64().map_or(Expr::Float(n.as_f64().unwrap_or_default()), Expr::Integer)
                }
                _ => return Err(invalid(format!("no value was given for the parameter ${name}"))),
            }));
        }
        if let Some(flag) = [true, false].into_iter().find(|flag| self.lexer.take(&flag.to_string())) {
            return Ok(Some(Expr::Boolean(flag)));
        }
        self.lexer.string()?.map_or_else(|| self.lexer.quantity(), |text| Ok(Some(Expr::String(text))))
    }

    /// Columns, or a call.
    fn reference(&mut self) -> Result<Expr> {
        match self.pattern()? {
            Pattern::Name(function) if self.lexer.take("(") => {
                let args = if self.lexer.take(")") {
                    Vec::new()
                } else {
                    let args = self.list(|parser| parser.expr(0))?;
                    self.lexer.expect(")").map(|()| args)?
                };
                Ok(Expr::Call(function.to_ascii_lowercase(), args))
            }
            pattern => Ok(Expr::Names(pattern)),
        }
    }

    fn pattern(&mut self) -> Result<Pattern> {
        if let Some(regex) = self.lexer.regex()? {
            self.regexes += 1;
            let too_many = || invalid(format!("the query has over {MAX_PATTERNS} regular expressions"));
            return (self.regexes <= MAX_PATTERNS).then_some(Pattern::Regex(regex)).ok_or_else(too_many);
        }
        if self.lexer.take("*") {
            return Ok(Pattern::All);
        }
        let name = self.lexer.name()?;
        // A name is never both a tag and a field here, so saying which it is changes nothing.
        if self.lexer.take("::") && !self.lexer.take("tag") && !self.lexer.take("field") {
            return Err(self.lexer.expected("tag or field"));
        }
        Ok(Pattern::Name(name))
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.lexer.take(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn after<T>(&mut self, keyword: &str, item: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        self.lexer.take(keyword).then(|| item(self)).transpose()
    }

    fn parenthesised<T>(&mut self, item: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.lexer.expect("(")?;
        let item = item(self)?;
        self.lexer.expect(")").map(|()| item)
    }
}

fn negate(operand: Expr) -> Expr {
    match operand {
        Expr::Integer(integer) => Expr::Integer(integer.saturating_neg()),
        Expr::Float(float) => Expr::Float(-float),
        Expr::Duration(nanos) => Expr::Duration(-nanos),
        other => Expr::Binary(Expr::Integer(-1).into(), "*", other.into()),
    }
}

fn group_by(select: &mut Select, key: Expr) -> Option<()> {
    match key {
        Expr::Names(tags) => select.group_by.push(tags),
        Expr::Call(function, args) if function == "time" => {
            select.buckets = Some(match args[..] {
                [Expr::Duration(width @ 1..)] => (width, 0),
                [Expr::Duration(width @ 1..), Expr::Duration(offset)] => (width, offset),
                _ => return None,
            });
        }
        _ => return None,
    }
    Some(())
}
