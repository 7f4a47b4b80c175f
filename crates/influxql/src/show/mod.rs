//! The `SHOW` statements that list what is in a database.

mod conditions;

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_line::spell;
use windlass_scan::{Output, TimeRange};
use windlass_sql::Result;

use crate::formula::Formula;
use crate::index_names::{self, SERIES_KEY, TAG_VALUE};
use crate::invalid;
use crate::output::{Key, Layout, Series, Sink};
use crate::read::{Collector, Databases, Found, Policies, TABLES_AT_ONCE, Table, Wanted};
use crate::syntax::{Count, Expr, Listing, Pattern, Show};
use crate::time::{Clock, Condition};
use crate::value::{Text, Value, kind_name, text};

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
        if let Some(rest) = &mut condition.rest {
            Formula::condition(rest, "", &mut |_| None)?;
            if matches!(show.listing, Listing::Series) && asks_index(&show, condition.range) {
                rest.visit_columns(&mut |column| column.cast = column.cast.without_field());
            }
            let of_index = &[TAG_VALUE, SERIES_KEY];
            let is_select = !asks_index(&show, condition.range);
            let may_name_index = (is_select || matches!(show.listing, Listing::Series))
                && index_names::refuse_within(rest, of_index, &|_| false).is_err();
            if is_select || may_name_index {
                let loads: Vec<_> = measurements.values().flatten().cloned().map(Found::load).collect();
                let tables: Vec<_> = stream::iter(loads).buffered(TABLES_AT_ONCE).try_collect().await?;
                let tables = Vec::from_iter(tables.into_iter().flatten());
                let exists = |column: &_| tables.iter().any(|table| table.column(column).is_some());
                index_names::refuse_within(rest, of_index, &exists)?;
                if is_select {
                    conditions::fail_fields(rest, &tables);
                }
            }
        }
        condition.rest = condition.rest.map(conditions::with_flags_as_text);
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
        match common_name.filter(|_| show.count.is_some() && (total > 0 || show.condition.is_none())) {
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

/// InfluxDB 1 runs the others as a `SELECT`.
fn asks_index(show: &Show, range: TimeRange) -> bool {
    show.count.is_none() && !(matches!(show.listing, Listing::Series) && range != TimeRange::ALL)
}

fn counted(name: Text, count: usize) -> Series {
    Series::untimed(name, vec![vec![Value::Integer(count as i64)]])
}

async fn list(show: &Show, condition: &Condition, name: Text, found: Vec<Found>) -> Result<(Text, Rows)> {
    let is_listed =
        |is_listed: bool| Ok((name.clone(), is_listed.then(|| vec![name.clone()]).into_iter().collect()));
    let lists_all = matches!(show.listing, Listing::Measurements) && show.condition.is_none();
    let (mut tables, mut rows) = (Vec::new(), Rows::new());
    for found in found {
        if lists_all && !found.was_edited().await? {
            return is_listed(true);
        }
        tables.extend(found.load().await?);
    }
    if let (Listing::Measurements, Some(rest), None) = (&show.listing, &condition.rest, show.count) {
        return is_listed(conditions::picks(rest, condition, &tables).await?);
    }
    for table in &tables {
        list_table(show, condition, table, &mut rows).await?;
    }
    if let (Listing::TagValues { .. }, Some(_)) = (&show.listing, show.count) {
        rows = rows.into_iter().map(|mut row| row.split_off(1)).collect();
    }
    Ok((name, rows))
}

async fn list_table(show: &Show, condition: &Condition, table: &Table, rows: &mut Rows) -> Result<()> {
    let tags = table.sorted_tags();
    let listed = async |tags: &[Text], key| {
        let mut condition = conditions::for_key(condition, table, key);
        if let (Some(rest), Some(_), Some(_)) = (&mut condition.rest, key, show.count) {
            conditions::fail_missing_tags(rest, table);
        }
        match asks_index(show, condition.range) {
            true => series(table, &conditions::of_series(&condition, table), tags).await,
            false => series(table, &condition, tags).await,
        }
    };
    match &show.listing {
        Listing::FieldKeys if show.condition.is_some() && show.count.is_none() => {
            return Err(invalid("SHOW FIELD KEYS takes no WHERE"));
        }
        Listing::FieldKeys | Listing::Measurements if is_erased(table, None).await? => {}
        Listing::FieldKeys if show.condition.is_some() && listed(&[], None).await?.is_empty() => {}
        Listing::Measurements if show.condition.is_none() => _ = rows.insert(vec![table.name.clone()]),
        Listing::FieldKeys => {
            let fields = table.schema.columns().filter(|column| column.kind != ColumnKind::Tag);
            rows.extend(fields.map(|field| vec![text(field.name), text(kind_name(field.kind))]));
        }
        Listing::TagKeys if show.condition.is_none() => {
            for tag in &tags {
                if !is_erased(table, Some(conditions::has(tag))).await? {
                    rows.insert(vec![tag.clone()]);
                }
            }
        }
        Listing::TagKeys => {
            for values in listed(&tags, None).await? {
                rows.extend(
                    tags.iter()
                        .zip(values)
                        .filter(|(_, value)| !value.is_empty())
                        .map(|(tag, _)| vec![tag.clone()]),
                );
            }
        }
        Listing::Measurements => {
            rows.extend(listed(&[], None).await?.first().map(|_| vec![table.name.clone()]))
        }
        Listing::Series => {
            for values in listed(&tags, None).await? {
                rows.insert(vec![
                    series_key(table, &tags, &values).map_err(|error| invalid(error.to_string()))?,
                ]);
            }
        }
        Listing::TagValues { keys, negated } => {
            for tag in tags.iter().filter(|tag| keys.iter().any(|key| key.matches(tag)) != *negated) {
                let values = listed(std::slice::from_ref(tag), Some(tag)).await?.into_iter().flatten();
                rows.extend(values.filter(|value| !value.is_empty()).map(|value| vec![tag.clone(), value]));
            }
        }
    }
    Ok(())
}

/// Whether something has been erased from `table`, and neither it nor its rollups have a row left that passes `test`.
/// The schema alone answers for other tables, at no cost to their owners.
async fn is_erased(table: &Table, test: Option<Expr>) -> Result<bool> {
    if !table.view.was_edited(&table.name).await? {
        return Ok(false);
    }
    let condition = Condition { range: TimeRange::ALL, rest: test };
    for table in [table.clone()].into_iter().chain(table.through_rollups()) {
        if !series(&table, &condition, &[]).await?.is_empty() {
            return Ok(false);
        }
    }
    Ok(true)
}

fn series_key(table: &Table, tags: &[Text], values: &[Text]) -> Result<Text, spell::Unspellable> {
    let mut key = Vec::new();
    spell::table_in_key(&table.name, &mut key)?;
    for (tag, value) in tags.iter().zip(values).filter(|(_, value)| !value.is_empty()) {
        spell::tag(tag, value, &mut key)?;
    }
    Ok(text(&String::from_utf8_lossy(&key)))
}

/// The values that `tags` have together among the rows that pass.
pub(crate) async fn series(table: &Table, condition: &Condition, tags: &[Text]) -> Result<Rows> {
    let mut rows = Rows::new();
    visit_series(table, condition, tags, |key| _ = rows.insert(key.tags)).await?;
    Ok(rows)
}

/// Visits each of those at least once.
pub(crate) async fn visit_series(
    table: &Table,
    condition: &Condition,
    tags: &[Text],
    mut visit: impl FnMut(Key) + Send,
) -> Result<()> {
    let filter = table.filter(condition, condition.range).await?;
    if filter.rest.is_empty() {
        let (group_by, keys) = table.grouping(tags);
        let distinct = Output::Aggregate { group_by, bucket: None, aggregates: Vec::new() };
        let scan = table.scan(&filter, distinct, |frame| {
            (0..frame.len()).for_each(|row| visit(keys.key(frame, row)));
            Ok(())
        });
        scan.await
    } else {
        let wanted = Wanted { tags, columns: &[], required: 0, is_ordered: false };
        table.rows(&filter, &wanted, None, &mut Visitor(visit)).await
    }
}

struct Visitor<F>(F);

impl<F: FnMut(Key) + Send> Collector for Visitor<F> {
    fn enter(&mut self, key: Key, _: Text) {
        self.0(key);
    }

    fn add(&mut self, _: i64, _: &[Value]) -> Result<()> {
        Ok(())
    }
}
