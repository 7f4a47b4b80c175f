//! The `SHOW` statements that list what is in a database.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_line::spell;
use windlass_scan::Output;
use windlass_sql::Result;

use crate::formula::Formula;
use crate::invalid;
use crate::output::{Key, Layout, Series, Sink};
use crate::read::{Collector, Databases, Found, Policies, TABLES_AT_ONCE, Table, Wanted};
use crate::syntax::{Count, Expr, Listing, Pattern, Show};
use crate::time::{Clock, Condition};
use crate::value::{Operator, Text, Value, kind_name, text};

/// How many rows are handed on at a time.
const CHUNK_ROWS: usize = 8_192;

type Rows = BTreeSet<Vec<Text>>;

pub(crate) struct Listed {
    show: Show,
    condition: Condition,
    /// The tables of each measurement, one for each retention policy that has it.
    measurements: BTreeMap<Text, Vec<Found>>,
    pub layout: Layout,
}

impl Listed {
    pub async fn new(show: Show, databases: &Databases, now: i64) -> Result<Self> {
        let mut measurements = BTreeMap::<_, Vec<_>>::new();
        for measurement in &show.from {
            for found in databases.find(measurement, Policies::All).await? {
                measurements.entry(found.name.clone()).or_default().push(found);
            }
        }
        let mut condition = Clock { now, zone: None }.condition(show.condition.as_ref())?;
        condition.rest = condition.rest.map(with_flags_as_text);
        if let Some(rest) = &condition.rest {
            Formula::condition(rest, "", &mut |_| None)?;
        }
        let names: &[&str] = match show.listing {
            Listing::Measurements => &["name"],
            Listing::Series => &["key"],
            Listing::FieldKeys => &["fieldKey", "fieldType"],
            Listing::TagKeys => &["tagKey"],
            Listing::TagValues { .. } => &["key", "value"],
        };
        let layout = Layout::untimed(&match show.count {
            Some(_) if is_estimate(&show) => vec![("cardinality estimation", ColumnKind::Integer)],
            Some(_) => vec![("count", ColumnKind::Integer)],
            None => names.iter().map(|&name| (name, ColumnKind::String)).collect(),
        });
        Ok(Self { show, condition, measurements, layout })
    }

    pub async fn run(self, sink: &mut dyn Sink) -> Result<()> {
        let Self { show, condition, measurements, .. } = self;
        // These make one list, or one count, of all measurements together.
        let common_name = match (&show.listing, show.count) {
            (Listing::Measurements, None) => Some(text("measurements")),
            (Listing::Measurements, _) | (Listing::Series, None) => Some(text("")),
            _ => is_estimate(&show).then(|| text("")),
        };
        let lists: Vec<_> =
            measurements.into_iter().map(|(name, tables)| list(&show, &condition, name, tables)).collect();
        let (mut lists, mut total) = (stream::iter(lists).buffered(TABLES_AT_ONCE), 0);
        while let Some((name, rows)) = lists.try_next().await? {
            let before = if common_name.is_some() { total } else { 0 };
            total += rows.len();
            if show.count.is_none() {
                let shown =
                    rows.into_iter().enumerate().filter(|(index, _)| show.rows.contains(before + index));
                let shown: Vec<_> =
                    shown.map(|(_, row)| row.into_iter().map(Value::Text).collect()).collect();
                for chunk in shown.chunks(CHUNK_ROWS) {
                    sink.take(&Series::untimed(common_name.clone().unwrap_or(name.clone()), chunk.to_vec()))
                        .await?;
                }
                if common_name.is_some() && total >= show.rows.end() {
                    break;
                }
            } else if common_name.is_none() && !rows.is_empty() {
                sink.take(&counted(name, rows.len())).await?;
            }
        }
        match common_name.filter(|_| show.count.is_some()) {
            Some(name) => sink.take(&counted(name, total)).await,
            None => Ok(()),
        }
    }
}

/// InfluxDB 1 estimates only these, and only over a whole database.
fn is_estimate(show: &Show) -> bool {
    matches!(show.listing, Listing::Measurements | Listing::Series)
        && show.count == Some(Count::Estimated)
        && show.condition.is_none()
        && show.from.iter().all(|measurement| matches!(measurement.name, Pattern::All))
}

fn counted(name: Text, count: usize) -> Series {
    Series::untimed(name, vec![vec![Value::Integer(count as i64)]])
}

/// These statements are about tags, and dashboards write `wired = true` for a tag that says "true". So such a test
/// also passes the text, and a field is compared as it always is.
fn with_flags_as_text(expr: Expr) -> Expr {
    match expr {
        Expr::Binary(left, joint @ (Operator::And | Operator::Or), right) => {
            Expr::Binary(with_flags_as_text(*left).into(), joint, with_flags_as_text(*right).into())
        }
        Expr::Binary(ref left, operator @ (Operator::Equal | Operator::NotEqual), ref right)
            if let Expr::Literal(bare @ (Value::Boolean(_) | Value::Integer(_))) = &**right =>
        {
            let spelt =
                bare.whole().map_or((*bare == Value::Boolean(true)).to_string(), |whole| whole.to_string());
            let as_text =
                Expr::Binary(left.clone(), operator, Expr::Literal(Value::Text(spelt.into())).into());
            Expr::Binary(expr.into(), Operator::Or, as_text.into())
        }
        other => other,
    }
}

async fn list(show: &Show, condition: &Condition, name: Text, tables: Vec<Found>) -> Result<(Text, Rows)> {
    if matches!(show.listing, Listing::Measurements) && show.condition.is_none() {
        return Ok((name.clone(), [vec![name]].into()));
    }
    let mut rows = Rows::new();
    for found in tables {
        let Some(table) = found.load().await? else { continue };
        list_table(show, condition, &table, &mut rows).await?;
    }
    if let (Listing::TagValues { .. }, Some(_)) = (&show.listing, show.count) {
        rows = rows.into_iter().map(|mut row| row.split_off(1)).collect();
    }
    Ok((name, rows))
}

async fn list_table(show: &Show, condition: &Condition, table: &Table, rows: &mut Rows) -> Result<()> {
    let tags = table.sorted_tags();
    match &show.listing {
        Listing::FieldKeys if show.condition.is_some() && show.count.is_none() => {
            return Err(invalid("SHOW FIELD KEYS takes no WHERE"));
        }
        Listing::FieldKeys => {
            let fields = table.schema.columns().filter(|column| column.kind != ColumnKind::Tag);
            rows.extend(fields.map(|field| vec![text(field.name), text(kind_name(field.kind))]));
        }
        Listing::TagKeys if show.condition.is_none() => rows.extend(tags.into_iter().map(|tag| vec![tag])),
        Listing::TagKeys => {
            for values in series(table, condition, &tags).await? {
                rows.extend(
                    tags.iter()
                        .zip(values)
                        .filter(|(_, value)| !value.is_empty())
                        .map(|(tag, _)| vec![tag.clone()]),
                );
            }
        }
        Listing::Measurements => {
            rows.extend(series(table, condition, &[]).await?.first().map(|_| vec![table.name.clone()]))
        }
        Listing::Series => {
            for values in series(table, condition, &tags).await? {
                rows.insert(vec![
                    series_key(table, &tags, &values).map_err(|error| invalid(error.to_string()))?,
                ]);
            }
        }
        Listing::TagValues { keys, negated } => {
            for tag in tags.iter().filter(|tag| keys.iter().any(|key| key.matches(tag)) != *negated) {
                let values = series(table, condition, std::slice::from_ref(tag)).await?.into_iter().flatten();
                rows.extend(values.filter(|value| !value.is_empty()).map(|value| vec![tag.clone(), value]));
            }
        }
    }
    Ok(())
}

fn series_key(table: &Table, tags: &[Text], values: &[Text]) -> Result<Text, spell::Unspellable> {
    let mut key = Vec::new();
    spell::table(&table.name, &mut key)?;
    for (tag, value) in tags.iter().zip(values).filter(|(_, value)| !value.is_empty()) {
        spell::tag(tag, value, &mut key)?;
    }
    Ok(text(&String::from_utf8_lossy(&key)))
}

/// The values that `tags` have together among the rows that pass.
pub(crate) async fn series(table: &Table, condition: &Condition, tags: &[Text]) -> Result<Rows> {
    let (filter, mut found) = (table.filter(condition, condition.range).await?, Distinct(Rows::new()));
    if filter.rest.is_empty() {
        let (group_by, keys) = table.grouping(tags);
        let distinct = Output::Aggregate { group_by, bucket: None, aggregates: Vec::new() };
        let scan = table.scan(&filter, distinct, |frame| {
            found.0.extend((0..frame.len()).map(|row| keys.key(frame, row).tags));
            Ok(())
        });
        scan.await?;
    } else {
        table
            .rows(&filter, &Wanted { tags, columns: &[], required: 0, is_ordered: false }, None, &mut found)
            .await?;
    }
    Ok(found.0)
}

struct Distinct(Rows);

impl Collector for Distinct {
    fn enter(&mut self, key: Key, _: Text) {
        self.0.insert(key.tags);
    }

    fn add(&mut self, _: i64, _: &[Value]) -> Result<()> {
        Ok(())
    }
}
