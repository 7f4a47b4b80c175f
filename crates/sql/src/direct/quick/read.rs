//! From text to a [`Quick`] query.

use datafusion::logical_expr::Operator;
use windlass_scan::TimeBucket;

use super::words::Words;
use super::{Item, Key, Name, Quick, Value};
use crate::push::{DAY, HOUR, MINUTE, SECOND};
use crate::table::TIME;

/// In any one list. Names are compared with each other.
pub(super) const MAX_ITEMS: usize = 64;
const MAX_BYTES: usize = 8 << 10;
const SUMMARIES: [&str; 5] = ["avg", "max", "min", "sum", "count"];
/// A sign that begins another comes after it.
const COMPARISONS: [(&str, Operator); 7] = {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    [("=", Eq), (">=", GtEq), ("<=", LtEq), ("<>", NotEq), ("!=", NotEq), (">", Gt), ("<", Lt)]
};

impl<'a> Quick<'a> {
    pub fn read(sql: &'a str) -> Option<Self> {
        let words = &mut Words(Some(sql).filter(|sql| sql.len() <= MAX_BYTES)?);
        let comma = |words: &mut Words| words.sign(",");
        words.sign("").and_then(|()| words.keyword("select"))?;
        let items = if words.sign("*").is_some() { Vec::new() } else { words.list(comma, item)? };
        let table = words.keyword("from").and_then(|()| words.name())?;
        let mut query =
            Self { table, items, tests: Vec::new(), group_by: Vec::new(), order_by: Vec::new(), limit: None };
        if words.keyword("where").is_some() {
            query.tests = words.list(|words| words.keyword("and"), test)?;
        }
        if words.keyword("group").is_some() {
            query.group_by = words.keyword("by").and_then(|()| words.list(comma, key))?;
        }
        if words.keyword("order").is_some() {
            query.order_by = words.keyword("by").and_then(|()| words.list(comma, sort_key))?;
        }
        if words.keyword("limit").is_some() {
            query.limit = Some(words.number()?.parse::<u32>().ok()? as usize);
        }
        words.sign(";");
        let names = || query.items.iter().map(|(name, _)| name);
        let are_distinct =
            names().enumerate().all(|(index, name)| names().take(index).all(|other| other != name));
        (words.0.is_empty() && are_distinct && (query.group_by.is_empty() || !query.items.is_empty()))
            .then_some(query)
    }
}

/// The planner's own names for functions' results are left to it.
fn item<'a>(words: &mut Words<'a>) -> Option<(Name<'a>, Item<'a>)> {
    let item = if let Some(function) = SUMMARIES.into_iter().find(|function| words.call(function).is_some()) {
        let is_of_rows = function == "count" && words.sign("*").is_some();
        let item = if is_of_rows { Item::CountRows } else { Item::Summary(function, words.name()?) };
        words.sign(")").map(|()| item)?
    } else if words.call("date_bin").is_some() {
        let width = interval(words).filter(|&width| width > 0)?;
        words.sign(",").and_then(|()| words.name()).filter(|name| name == TIME)?;
        let origin = match words.sign(",") {
            Some(()) => time(words.keyword("timestamp").and_then(|()| words.quoted('\''))?)?,
            None => 0,
        };
        words.sign(")").map(|()| Item::Bucket(TimeBucket { width, origin }))?
    } else {
        Item::Column(words.name()?)
    };
    match (words.keyword("as"), &item) {
        (Some(()), _) => Some((words.name()?, item)),
        (None, Item::Column(name)) => Some((name.clone(), item)),
        (None, _) => None,
    }
}

fn test<'a>(words: &mut Words<'a>) -> Option<(Name<'a>, Operator, Value<'a>)> {
    let name = words.name()?;
    let (_, op) = COMPARISONS.into_iter().find(|(sign, _)| words.sign(sign).is_some())?;
    let rest = words.0;
    let value = if let Some(text) = words.quoted('\'') {
        Value::Text(text)
    } else if words.call("now").is_some() {
        words.sign(")")?;
        let nanos = words.sign("-").map_or(Some(0), |()| interval(words))?;
        Value::Ago(nanos, &rest[..rest.len() - words.0.len()])
    } else {
        match words.number()? {
            float if float.contains('.') => Value::Number(float.parse::<f64>().ok()?.into()),
            integer => Value::Number(integer.parse::<i64>().ok()?.into()),
        }
    };
    Some((name, op, value))
}

fn key<'a>(words: &mut Words<'a>) -> Option<Key<'a>> {
    match words.number() {
        Some(position) => position.parse::<usize>().ok()?.checked_sub(1).map(Key::Position),
        None => words.name().map(Key::Name),
    }
}

fn sort_key<'a>(words: &mut Words<'a>) -> Option<(Key<'a>, bool)> {
    Some((key(words)?, words.keyword("asc").is_none() && words.keyword("desc").is_some()))
}

/// `interval '5 minutes'`, in nanoseconds.
fn interval(words: &mut Words) -> Option<i64> {
    let (count, unit) = words.keyword("interval").and_then(|()| words.quoted('\''))?.split_once(' ')?;
    let unit = match unit.strip_suffix('s').unwrap_or(unit) {
        "second" => SECOND,
        "minute" => MINUTE,
        "hour" => HOUR,
        "day" => DAY,
        _ => return None,
    };
    i64::from(count.parse::<u32>().ok().filter(|_| !count.starts_with('+'))?).checked_mul(unit)
}

pub(super) fn time(text: &str) -> Option<i64> {
    crate::mend::instant_of(text)
}
