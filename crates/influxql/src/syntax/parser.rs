//! The grammar of `SELECT` and of expressions.

use windlass_base::ColumnKind;
use windlass_sql::{Param, Params, Result};

use super::lexer::Lexer;
use super::{Cast, Expr, Fill, From, Measurement, Pattern, Reference, Regex, Select, Window};
use crate::invalid;
use crate::value::{Operator, Text, Value, kind_name, text};

/// Most operators in one expression. No tree is deeper, so this keeps every walk over one within the stack.
const MAX_OPERATORS: usize = 500;
/// Of brackets, calls and subqueries.
const MAX_NESTING: usize = 20;
const MAX_GROUP_KEYS: usize = 100;
const MAX_COMPILED_PATTERNS: usize = 100;
/// Of the values of parameters, counted each time that one is named.
const MAX_PARAMETER_BYTES: usize = 1 << 20;
/// From the loosest to the tightest. Within a level, a symbol comes before its prefixes.
#[rustfmt::skip]
const OPERATORS: [&[(&str, Operator)]; 5] = {
    use Operator::*;
    [
        &[("OR", Or)],
        &[("AND", And)],
        &[("=~", Matches), ("!~", NotMatches), ("!=", NotEqual), ("<>", NotEqual), ("<=", LessOrEqual),
          (">=", GreaterOrEqual), ("=", Equal), ("<", Less), (">", Greater)],
        &[("+", Add), ("-", Subtract), ("|", BitOr), ("^", BitXor)],
        &[("*", Multiply), ("/", Divide), ("%", Remainder), ("&", BitAnd)],
    ]
};

pub(super) struct Parser<'a> {
    pub lexer: Lexer<'a>,
    params: &'a Params,
    operators: usize,
    nesting: usize,
    compiled_patterns: usize,
    parameter_bytes: usize,
}

impl<'a> Parser<'a> {
    pub fn new(text: &'a str, params: &'a Params) -> Self {
        Self {
            lexer: Lexer::new(text),
            params,
            operators: 0,
            nesting: 0,
            compiled_patterns: 0,
            parameter_bytes: 0,
        }
    }

    /// What follows the word `SELECT`.
    pub fn select(&mut self) -> Result<Select> {
        let fields = self.list(|parser| Ok((parser.expr()?, parser.after("AS", Self::name)?)))?;
        let into = self.after("INTO", Self::target)?;
        self.lexer.expect("FROM")?;
        let from = self.list(Self::source)?;
        let mut select = Select { fields, into, from, condition: self.condition()?, ..Select::default() };
        for key in self.after("GROUP BY", |parser| parser.list(Self::expr))?.unwrap_or_default() {
            group_by(&mut select, key)
                .ok_or_else(|| invalid("GROUP BY takes tags and one time(width[, offset])"))?;
        }
        if select.group_by.len() > MAX_GROUP_KEYS {
            return Err(invalid(format!(
                "GROUP BY names over {MAX_GROUP_KEYS} tags: use * or a regular expression"
            )));
        }
        select.fill = self.after("FILL", |parser| parser.parenthesised(Self::fill))?.unwrap_or_default();
        select.descending = self.order();
        select.rows = self.window("LIMIT", "OFFSET")?;
        select.series = self.window("SLIMIT", "SOFFSET")?;
        select.zone = self.after("TZ", |parser| {
            let zone = parser.parenthesised(Self::operand)?;
            let name = if let Expr::Literal(Value::Text(name)) = &zone { name.as_str() } else { "" };
            name.parse().map_err(|_| invalid(format!("unable to find time zone '{name:.100}'")))
        })?;
        Ok(select)
    }

    /// Whether an `ORDER BY` is descending.
    pub fn order(&mut self) -> Option<bool> {
        self.lexer.take_all("ORDER BY").then(|| {
            let _ = self.lexer.take("time") || self.lexer.take("\"time\"");
            !self.lexer.take("ASC") && self.lexer.take("DESC")
        })
    }

    fn source(&mut self) -> Result<From> {
        if !self.lexer.take("(") {
            return self.measurement().map(From::Measurement);
        }
        let select = self.nested(|parser| parser.lexer.expect("SELECT").and_then(|()| parser.select()))?;
        self.lexer.expect(")")?;
        if select.into.is_some() {
            Err(invalid("a subquery cannot have INTO"))
        } else {
            Ok(From::Subquery(select.into()))
        }
    }

    fn target(&mut self) -> Result<Measurement> {
        self.qualified(|parser| match parser.lexer.take_all(": MEASUREMENT") {
            true => Ok(Pattern::All),
            false => parser.name().map(Pattern::Name),
        })
    }

    pub fn measurement(&mut self) -> Result<Measurement> {
        self.qualified(Self::pattern)
    }

    /// `[[database.]policy.]name`, where the policy may be empty.
    fn qualified(&mut self, part: fn(&mut Self) -> Result<Pattern>) -> Result<Measurement> {
        let (mut prefix, mut name) = (Vec::new(), part(self)?);
        while let (Pattern::Name(outer), true) = (&name, self.lexer.take(".")) {
            prefix.push(outer.to_string());
            prefix.extend(self.lexer.take(".").then(String::new));
            name = part(self)?;
        }
        let [policy, database] =
            [prefix.pop(), prefix.pop()].map(|part| part.filter(|part| !part.is_empty()));
        if prefix.is_empty() {
            Ok(Measurement { database, policy, name })
        } else {
            Err(invalid("a name has at most three parts"))
        }
    }

    pub fn condition(&mut self) -> Result<Option<Expr>> {
        self.after("WHERE", Self::expr)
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
            None => match self.expr()? {
                Expr::Literal(number) if number.float().is_some() => Ok(Fill::Number(number)),
                _ => Err(invalid("fill takes null, none, previous, linear or a number")),
            },
        }
    }

    pub fn window(&mut self, limit: &str, offset: &str) -> Result<Window> {
        let limit = self.after(limit, Self::count)?.filter(|&limit| limit > 0);
        Ok(Window { limit, offset: self.after(offset, Self::count)?.unwrap_or(0) })
    }

    pub fn count(&mut self) -> Result<usize> {
        match self.operand()? {
            Expr::Literal(Value::Integer(count @ 0..)) => Ok(count as usize),
            _ => Err(invalid("a limit, an offset or a replication factor must be a whole number")),
        }
    }

    /// An expression that is part of no other.
    fn expr(&mut self) -> Result<Expr> {
        self.operators = 0;
        self.binary(0)
    }

    fn binary(&mut self, level: usize) -> Result<Expr> {
        let Some(operators) = OPERATORS.get(level) else { return self.operand() };
        let mut left = self.binary(level + 1)?;
        while let Some(&(_, operator)) = operators.iter().find(|(symbol, _)| self.lexer.take(symbol)) {
            self.operators += 1;
            if self.operators > MAX_OPERATORS {
                return Err(invalid(format!("an expression has over {MAX_OPERATORS} operators")));
            }
            left = combine(left, operator, self.binary(level + 1)?)?;
        }
        Ok(left)
    }

    fn operand(&mut self) -> Result<Expr> {
        self.nested(|parser| {
            if parser.lexer.take("(") {
                let inner = parser.binary(0)?;
                parser.lexer.expect(")").map(|()| inner)
            } else if parser.lexer.take("-") {
                combine(Expr::Literal(Value::Integer(-1)), Operator::Multiply, parser.operand()?)
            } else if parser.lexer.take("+") {
                parser.operand()
            } else if parser.lexer.take("DISTINCT") {
                Ok(Expr::Call("distinct".into(), vec![parser.operand()?]))
            } else {
                parser.literal()?.map_or_else(|| parser.reference(), Ok)
            }
        })
    }

    fn nested<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.nesting == MAX_NESTING {
            return Err(invalid(format!("the query nests over {MAX_NESTING} deep")));
        }
        self.nesting += 1;
        let inner = inner(self);
        self.nesting -= 1;
        inner
    }

    fn literal(&mut self) -> Result<Option<Expr>> {
        let value = if let Some(name) = self.lexer.parameter() {
            self.parameter(name)?
        } else if let Some(flag) = [true, false].into_iter().find(|flag| self.lexer.take(&flag.to_string())) {
            Value::Boolean(flag)
        } else if let Some(string) = self.lexer.string()? {
            Value::Text(string.into())
        } else {
            return self.lexer.quantity();
        };
        Ok(Some(Expr::Literal(value)))
    }

    fn parameter(&mut self, name: &str) -> Result<Value> {
        let value = self.params.get(name)?;
        self.parameter_bytes += value.text().map_or(0, str::len);
        match value {
            _ if self.parameter_bytes > MAX_PARAMETER_BYTES => Err(invalid(format!(
                "the parameters come to over {MAX_PARAMETER_BYTES} bytes, counting each time that one is named"
            ))),
            Param::Text(string) => Ok(Value::Text(text(string))),
            Param::Boolean(flag) => Ok(Value::Boolean(*flag)),
            Param::Number(number) => match number.as_i128() {
                Some(whole) => Value::from_whole(whole),
                None => Ok(Value::Float(number.as_f64().unwrap_or_default())),
            },
            Param::Typed(digits, windlass_sql::ParamType::Decimal { .. })
                if let Ok(float) = digits.parse() =>
            {
                Ok(Value::Float(float))
            }
            _ => Err(invalid(format!("no value was given for the parameter ${name}"))),
        }
    }

    /// Columns, or a call.
    fn reference(&mut self) -> Result<Expr> {
        if let Some(regex) = self.regex()? {
            return Ok(Expr::Regex(regex));
        } else if self.lexer.take("*") {
            return self.cast().map(Expr::Wildcard);
        }
        let mut name = self.lexer.name()?;
        if self.lexer.take("(") {
            let is_empty = self.lexer.take(")");
            let args = if is_empty { Vec::new() } else { self.list(|parser| parser.binary(0))? };
            if !is_empty {
                self.lexer.expect(")")?;
            }
            return Ok(Expr::Call(name.to_ascii_lowercase(), args));
        }
        // A name with dots in it needs no quotes.
        while self.lexer.take(".") {
            name.extend([".".into(), self.lexer.name()?]);
        }
        Ok(Expr::Column(Reference { name: name.into(), cast: self.cast()? }))
    }

    fn cast(&mut self) -> Result<Cast> {
        if !self.lexer.take("::") {
            return Ok(Cast::Nothing);
        } else if self.lexer.take("field") {
            return Ok(Cast::Field);
        }
        let kind = ColumnKind::ALL.into_iter().find(|&kind| self.lexer.take(kind_name(kind)));
        kind.map(Cast::To).ok_or_else(|| self.lexer.expected("tag, field or a type"))
    }

    /// A name or a regular expression.
    pub fn pattern(&mut self) -> Result<Pattern> {
        match self.regex()? {
            Some(regex) => Ok(Pattern::Regex(regex)),
            None => self.name().and_then(|name| self.cast().map(|_| Pattern::Name(name))),
        }
    }

    fn regex(&mut self) -> Result<Option<Regex>> {
        let regex = self.lexer.regex()?;
        self.compiled_patterns += usize::from(matches!(regex, Some(Regex::Compiled(_))));
        if self.compiled_patterns > MAX_COMPILED_PATTERNS {
            return Err(invalid(format!("the query has over {MAX_COMPILED_PATTERNS} regular expressions")));
        }
        Ok(regex)
    }

    fn name(&mut self) -> Result<Text> {
        self.lexer.name().map(Text::new)
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.lexer.take(",") {
            self.lexer.check_length()?;
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn after<T>(
        &mut self,
        keywords: &str,
        item: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        self.lexer.take_all(keywords).then(|| item(self)).transpose()
    }

    pub fn parenthesised<T>(&mut self, item: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.lexer.expect("(")?;
        let item = item(self)?;
        self.lexer.expect(")").map(|()| item)
    }
}

/// Works out arithmetic on numbers and durations, so that it may stand wherever a constant must.
fn combine(left: Expr, operator: Operator, right: Expr) -> Result<Expr> {
    use Expr::{Duration, Literal};
    use Operator::{Add, Divide, Multiply, Quotient, Subtract};
    let duration = |nanos: i64, operator: Operator, by: &Value| match operator
        .apply(&Value::Integer(nanos), by)?
        .cast(ColumnKind::Integer)
    {
        Ok(Value::Integer(nanos)) => Ok(Duration(nanos)),
        _ => Err(invalid("a duration is out of range")),
    };
    let is_number = |value: &Value| value.float().is_some();
    match (&left, operator, &right) {
        (Duration(a), Add | Subtract, Duration(b)) => duration(*a, operator, &Value::Integer(*b)),
        (Duration(nanos), Multiply, Literal(by)) | (Literal(by), Multiply, Duration(nanos)) => {
            duration(*nanos, Multiply, by)
        }
        (Duration(nanos), Divide, Literal(by)) => duration(*nanos, Quotient, by),
        (Literal(a), _, Literal(b)) if is_number(a) && is_number(b) => operator.apply(a, b).map(Literal),
        (Literal(Value::Text(a)), Add, Literal(Value::Text(b))) => {
            Ok(Literal(Value::Text(format!("{a}{b}").into())))
        }
        _ => Ok(Expr::Binary(left.into(), operator, right.into())),
    }
}

fn group_by(select: &mut Select, key: Expr) -> Option<()> {
    match key {
        _ if key.is_time() => return None,
        Expr::Column(tag) => select.group_by.push(Pattern::Name(tag.name)),
        Expr::Regex(regex) => select.group_by.push(Pattern::Regex(regex)),
        Expr::Wildcard(_) => select.group_by.push(Pattern::All),
        Expr::Call(function, args) if function == "time" && select.buckets.is_none() && args.len() <= 2 => {
            let Expr::Duration(width @ 1..) = *args.first()? else { return None };
            select.buckets = Some((width, args.into_iter().nth(1)));
        }
        _ => return None,
    }
    Some(())
}
