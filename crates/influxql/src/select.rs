//! `SELECT` from one measurement, as SQL.

use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_sql::Result;

use crate::ast::{Expr, Fill, Pattern, Select, Statement, Window};
use crate::condition::Condition;
use crate::fields::{Stages, expand};
use crate::{MEASUREMENT, Part, invalid, text};

/// Gives `None` if the table has none of the fields.
pub(crate) fn translate(
    statement: &Statement,
    select: &Select,
    table: &TableSchema,
    now: i64,
) -> Result<Option<Part>> {
    let tags = series_tags(select, table);
    let keys: Vec<_> = tags.iter().filter(|tag| is_tag(table, tag)).map(|tag| text::name(tag)).collect();
    let partition =
        if keys.is_empty() { String::new() } else { format!("PARTITION BY {} ", keys.join(", ")) };
    let mut stages = Stages::new(table, select, &partition);
    let mut columns = expand(select, table, &tags)?;
    let distinct = take_distinct(&mut columns);
    let values: Vec<_> =
        columns.iter().map(|(_, expr)| Ok(stages.value(expr)?.sql)).collect::<Result<_>>()?;
    if stages.fields.is_empty() {
        return Ok(None);
    }
    let condition = Condition::new(statement.condition.as_ref(), table, now)?;
    let mut keep = filters(select, &stages, &values, &condition);
    let mut rows = first_stage(select, table, &stages, &keys, condition, distinct, now)?;
    for stage in &stages.columns[1..] {
        rows = format!("SELECT *, {} FROM ({rows})", stage.join(", "));
    }

    let time = if select.descending { "time DESC" } else { "time" };
    let mut ranked = Vec::new();
    if !keys.is_empty() {
        ranked.extend(within(&format!("row_number() OVER ({partition}ORDER BY {time})"), statement.rows));
        ranked.extend(within(
            &format!("dense_rank() OVER (ORDER BY {} NULLS FIRST)", keys.join(" NULLS FIRST, ")),
            select.series,
        ));
    } else if select.series.offset > 0 {
        keep.push("false".into());
    }
    let mut shown = vec![format!("{} AS {}", text::string(&table.name), text::name(MEASUREMENT))];
    shown.extend(
        tags.iter().map(|tag| {
            if is_tag(table, tag) { text::name(tag) } else { format!("'' AS {}", text::name(tag)) }
        }),
    );
    shown.push(
        select
            .zone
            .as_ref()
            .map_or("time".into(), |zone| format!("tz(time, {}) AS time", text::string(zone))),
    );
    shown.extend(
        values.iter().zip(&columns).map(|(value, (name, _))| format!("{value} AS {}", text::name(name))),
    );
    let order: String = keys.iter().map(|key| format!("{key} NULLS FIRST, ")).collect();
    let sql = format!(
        "SELECT {} FROM ({rows}){}{} ORDER BY {order}{time}{}",
        shown.join(", "),
        clause("WHERE", &keep),
        clause("QUALIFY", &ranked),
        if keys.is_empty() { text::window(statement.rows) } else { String::new() },
    );
    Ok(Some(Part { sql, tags: tags.len() }))
}

fn is_tag(table: &TableSchema, name: &str) -> bool {
    table.column(name).is_some_and(|column| column.kind == ColumnKind::Tag)
}

/// The tags that name a series of the result. One that the table lacks is empty.
fn series_tags<'a>(select: &'a Select, table: &'a TableSchema) -> Vec<&'a str> {
    let named = select
        .group_by
        .iter()
        .filter_map(|key| if let Pattern::Name(name) = key { Some(name.as_str()) } else { None });
    let stored = table.columns().filter(|column| column.kind == ColumnKind::Tag).map(|column| column.name);
    let mut tags: Vec<_> =
        named.chain(stored.filter(|tag| select.group_by.iter().any(|key| key.matches(tag)))).collect();
    tags.sort_unstable();
    tags.dedup();
    tags
}

/// Turns a lone `distinct(field)` into the field, and says whether it did.
fn take_distinct(columns: &mut [(String, Expr)]) -> bool {
    let [(_, only)] = columns else { return false };
    let Expr::Call(function, args) = only else { return false };
    let ("distinct", [field @ Expr::Names(_)]) = (function.as_str(), &args[..]) else { return false };
    *only = field.clone();
    true
}

/// Reads the table: its rows, or their aggregates.
fn first_stage(
    select: &Select,
    table: &TableSchema,
    stages: &Stages,
    keys: &[String],
    mut condition: Condition,
    distinct: bool,
    now: i64,
) -> Result<String> {
    let aggregates = !stages.aggregates.is_empty();
    let start = format!("CAST({} AS timestamp)", text::time(condition.from.unwrap_or(0)));
    let time = match (select.buckets, &stages.aggregates[..]) {
        _ if aggregates && stages.plain_columns > 0 => {
            return Err(invalid("mixing aggregates and plain fields is not supported"));
        }
        (Some(_), []) if !distinct => return Err(invalid("GROUP BY time requires an aggregate function")),
        (Some((width, offset)), _) => {
            condition.to = condition.to.or(Some(now));
            if stages.look_back > 0 {
                // Whole buckets, so that a change is measured from a full one.
                let early = |from: i64| from.saturating_sub(width.saturating_mul(stages.look_back));
                condition.from = condition.from.map(|from| early(bucket_start(from, width, offset)));
            }
            bucket(select, width, offset, select.fill != Fill::None && !distinct)
        }
        (None, []) if !distinct => "time".into(),
        (None, [Some(selected)]) => selected.clone(),
        (None, _) => start,
    };
    // A row, or a series, that has none of the fields does not appear.
    condition.terms.push(format!("({} IS NOT NULL)", stages.fields.join(" IS NOT NULL OR ")));
    let columns = [keys, &[format!("{time} AS time")], &stages.columns[0]].concat().join(", ");
    let (distinct, table) = (if distinct { "DISTINCT " } else { "" }, text::name(&table.name));
    let groups: Vec<_> =
        (1..=keys.len() + usize::from(select.buckets.is_some())).map(|n| n.to_string()).collect();
    let groups = match (aggregates, groups.is_empty()) {
        (false, _) => String::new(),
        (true, true) => " HAVING count(*) > 0".into(),
        (true, false) => format!(" GROUP BY {}", groups.join(", ")),
    };
    Ok(format!("SELECT {distinct}{columns} FROM {table} WHERE {}{groups}", condition.sql()))
}

fn bucket_start(time: i64, width: i64, offset: i64) -> i64 {
    time.saturating_sub(time.saturating_sub(offset).rem_euclid(width))
}

fn bucket(select: &Select, width: i64, offset: i64, fill: bool) -> String {
    let (function, time) = match &select.zone {
        None => ("date_bin", "time".into()),
        Some(zone) => ("date_bin_wallclock", format!("tz(time, {})", text::string(zone))),
    };
    let fill = if fill { "_gapfill" } else { "" };
    format!("{function}{fill}(interval '{width} nanoseconds', {time}, timestamp {})", text::time(offset))
}

/// Leaves out the rows that were only there for a function to look back at.
fn filters(select: &Select, stages: &Stages, values: &[String], condition: &Condition) -> Vec<String> {
    let mut keep = Vec::new();
    if stages.columns.len() > 1 {
        keep.push(format!("({} IS NOT NULL)", values.join(" IS NOT NULL OR ")));
    }
    if let (Some((width, _)), Some(from), 1..) = (select.buckets, condition.from, stages.look_back) {
        keep.push(format!("time > {}", text::time(from.saturating_sub(width))));
    }
    keep
}

/// The conditions that keep `rank`, which counts from 1, within `window`.
fn within(rank: &str, Window { limit, offset }: Window) -> impl Iterator<Item = String> {
    let last = limit.map(|limit| format!("{rank} <= {}", u64::from(offset) + u64::from(limit)));
    last.into_iter().chain((offset > 0).then(|| format!("{rank} > {offset}")))
}

fn clause(keyword: &str, terms: &[String]) -> String {
    if terms.is_empty() { String::new() } else { format!(" {keyword} {}", terms.join(" AND ")) }
}
