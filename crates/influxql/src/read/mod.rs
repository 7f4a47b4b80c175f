//! Reading one table, through scans.

mod databases;
mod filter;

use std::sync::Arc;

pub(crate) use databases::{Databases, Found, Policies};
pub(crate) use filter::{Filter, one_of};
use futures::TryStreamExt;
use windlass_base::{ColumnId, ColumnKind, DatabaseId};
use windlass_catalog::TableSchema;
use windlass_quota::claim;
use windlass_scan::{Column, Datum, Frame, Merger, Output, Predicate, Scan, SortKey, Test, Top, Vector};
use windlass_sql::{Error, Result, View};

use crate::formula::Formula;
use crate::output::Key;
use crate::plan::position;
use crate::syntax::{Cast, Reference};
use crate::value::{Text, Value, text};

/// How many tables are loaded or listed side by side.
pub(crate) const TABLES_AT_ONCE: usize = 16;
/// The longest list of first rows that owners are asked for.
const MAX_FIRST_ROWS: usize = 100_000;
/// How many rows beyond a limit are asked for, in the hope of getting all that share the time of the last.
const SPARE_ROWS: usize = 32;
/// About how much larger a frame's rows are once they are held.
const GROWTH: usize = 8;

/// What to read of each row.
pub(crate) struct Wanted<'a> {
    /// Those that name a series of the result.
    pub tags: &'a [Text],
    pub columns: &'a [Reference],
    /// A stored row counts only if it has a field among this many of the first columns.
    pub required: usize,
    /// Whether rows of one time must be put in an order.
    pub is_ordered: bool,
}

/// Takes rows, which come in no order.
pub(crate) trait Collector: Send {
    /// The next rows belong to the result's series `key`. Among rows of one time, theirs sort by `order`.
    fn enter(&mut self, key: Key, order: Text);

    fn add(&mut self, time: i64, row: &[Value]) -> Result<()>;
}

#[derive(Clone)]
pub(crate) struct Table {
    view: Arc<dyn View>,
    pub schema: Arc<TableSchema>,
    pub name: Text,
}

impl Table {
    pub fn identity(&self) -> (&str, DatabaseId) {
        (&self.name, self.schema.database)
    }

    pub fn tags(&self) -> impl Iterator<Item = windlass_catalog::Column<'_>> {
        self.schema.columns().filter(|column| column.kind == ColumnKind::Tag)
    }

    pub fn sorted_tags(&self) -> Vec<Text> {
        let mut tags: Vec<_> = self.tags().map(|tag| text(tag.name)).collect();
        tags.sort_unstable();
        tags
    }

    pub fn column(&self, reference: &Reference) -> Option<Column> {
        let column =
            self.schema.column(&**reference.name).filter(|column| reference.cast.admits(column.kind))?;
        Some(Column { id: column.id, kind: column.kind })
    }

    pub fn tag(&self, name: &Text) -> Option<Column> {
        self.column(&Reference { name: name.clone(), cast: Cast::To(ColumnKind::Tag) })
    }

    /// The table to try again with, if `error` came of a first scan that met a newer schema.
    pub async fn after(&self, error: Error) -> Result<Self> {
        match self.view.table(&self.name).await {
            Ok(Some(schema)) if error == outdated() && !Arc::ptr_eq(&schema, &self.schema) => {
                Ok(Self { schema, ..self.clone() })
            }
            _ => Err(error),
        }
    }

    /// Applies only the filter's range and predicates.
    pub async fn scan(
        &self,
        filter: &Filter<'_>,
        output: Output,
        mut take: impl FnMut(&Frame) -> Result<()> + Send,
    ) -> Result<()> {
        if filter.is_hopeless() {
            return Ok(());
        }
        let scan = Scan {
            time: filter.range,
            filters: filter.predicates.clone(),
            output,
            ..Scan::rows(self.schema.id, Vec::new())
        };
        let mut frames = self.view.scan(&scan).await?.ok_or_else(outdated)?;
        while let Some(frame) = frames.try_next().await? {
            claim(frame.bytes() * GROWTH)?;
            take(&frame)?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// The filter without the rows that lack every required field.
    pub fn requiring<'a>(&self, filter: &Filter<'a>, wanted: &Wanted) -> Filter<'a> {
        let stored = wanted.columns[..wanted.required].iter().filter_map(|column| self.column(column));
        let fields = stored.filter(|column| column.kind != ColumnKind::Tag);
        let mut filter = filter.clone();
        if wanted.required > 0 {
            filter
                .predicates
                .push(filter::any(fields.map(|field| Predicate::Test(field, Test::IsNotNull)).collect()));
        }
        filter
    }

    /// Gives `collector` the rows that pass. With `first`, it may leave out those after that many, which are counted
    /// from the latest if the flag is set.
    pub async fn rows(
        &self,
        filter: &Filter<'_>,
        wanted: &Wanted<'_>,
        first: Option<(usize, bool)>,
        collector: &mut dyn Collector,
    ) -> Result<()> {
        let (mut filter, mut decoder) = (self.requiring(filter, wanted), Decoder::new(self, filter, wanted)?);
        let columns = decoder.columns.clone();
        if let Some((count, descending)) =
            first.filter(|(count, _)| *count <= MAX_FIRST_ROWS && filter.rest.is_empty())
        {
            let limit = count + SPARE_ROWS;
            let top = Output::Top(Top {
                columns: columns.clone(),
                key: SortKey::Time,
                descending,
                limit: limit as u32,
            });
            let mut merger = Merger::new(&top);
            self.scan(&filter, top, |frame| {
                merger.push(frame).map_err(|error| Error::Internal(error.to_string()))
            })
            .await?;
            let list = merger.finish();
            if list.len() < limit || list.time[count - 1] != list.time[limit - 1] {
                return decoder.decode(&list, collector);
            }
            *(if descending { &mut filter.range.min } else { &mut filter.range.max }) = list.time[count - 1];
        }
        self.scan(&filter, Output::Rows(columns), |frame| decoder.decode(frame, collector)).await
    }

    /// The tags to group by for series that are named by `tags`, and how to read those series from the frames.
    pub fn grouping(&self, tags: &[Text]) -> (Vec<ColumnId>, Keys) {
        let mut group_by = Vec::new();
        let vectors = tags.iter().map(|tag| Some(position(&mut group_by, self.tag(tag)?.id))).collect();
        (group_by, Keys { name: self.name.clone(), vectors })
    }
}

fn outdated() -> Error {
    Error::Unavailable("the schema kept changing while the query was planned".into())
}

#[inline]
pub(crate) fn value(vector: &Vector, row: usize) -> Value {
    match (vector.get(row), vector.kind) {
        (Datum::Null, _) => Value::Null,
        (Datum::Text(stored), _) => Value::Text(text(stored)),
        (Datum::Word(word), ColumnKind::Float) => Value::Float(f64::from_bits(word)),
        (Datum::Word(word), ColumnKind::Integer) => Value::Integer(word as i64),
        (Datum::Word(word), ColumnKind::Boolean) => Value::Boolean(word != 0),
        (Datum::Word(word), _) => Value::Unsigned(word),
    }
}

/// Where in a frame some tags are.
pub(crate) struct Keys {
    name: Text,
    /// `None` for one that the table lacks.
    vectors: Vec<Option<usize>>,
}

impl Keys {
    /// Whether a row's tags may differ from those of the row before.
    #[inline]
    pub fn change_at(&self, frame: &Frame, row: usize) -> bool {
        let differs = |vector: &Vector| vector.get(row) != vector.get(row - 1);
        row == 0 || self.vectors.iter().flatten().any(|&index| differs(&frame.vectors[index]))
    }

    fn texts<'a>(&self, frame: &'a Frame, row: usize) -> impl Iterator<Item = &'a str> {
        self.vectors.iter().map(move |index| match index.map(|index| frame.vectors[index].get(row)) {
            Some(Datum::Text(value)) => value,
            _ => "",
        })
    }

    pub fn key(&self, frame: &Frame, row: usize) -> Key {
        Key { name: self.name.clone(), tags: self.texts(frame, row).map(text).collect() }
    }
}

/// Turns frames of rows into what a collector wants.
struct Decoder {
    columns: Vec<Column>,
    keys: Keys,
    /// All the table's tags, if rows are to be ordered.
    order: Keys,
    /// For each slot, its vector and its cast. The wanted columns come first, and then those of the conditions.
    slots: Vec<Option<(usize, Cast)>>,
    shown: usize,
    conditions: Vec<Formula>,
    row: Vec<Value>,
}

impl Decoder {
    fn new(table: &Table, filter: &Filter, wanted: &Wanted) -> Result<Self> {
        let mut columns = Vec::new();
        let mut keys = |tags: &[Text]| Keys {
            name: table.name.clone(),
            vectors: tags.iter().map(|tag| Some(position(&mut columns, table.tag(tag)?))).collect(),
        };
        let (keys, order) =
            (keys(wanted.tags), keys(&if wanted.is_ordered { table.sorted_tags() } else { Vec::new() }));
        let mut slot =
            |reference: &Reference| Some((position(&mut columns, table.column(reference)?), reference.cast));
        let mut slots: Vec<_> = wanted.columns.iter().map(&mut slot).collect();
        let conditions = filter.rest.iter().map(|term| {
            Formula::condition(term, &table.name, &mut |reference| {
                let kind = table.column(reference)?.kind;
                Some((position(&mut slots, slot(reference)), kind))
            })
        });
        let conditions = conditions.collect::<Result<_>>()?;
        let (shown, row) = (wanted.columns.len(), vec![Value::Null; slots.len()]);
        Ok(Self { columns, keys, order, slots, shown, conditions, row })
    }

    fn decode(&mut self, frame: &Frame, collector: &mut dyn Collector) -> Result<()> {
        let mut is_entered = false;
        'rows: for (index, &time) in frame.time.iter().enumerate() {
            is_entered &= !self.keys.change_at(frame, index) && !self.order.change_at(frame, index);
            for (held, slot) in self.row.iter_mut().zip(&self.slots) {
                let Some((vector, cast)) = *slot else { continue };
                let vector = &frame.vectors[vector];
                match (cast, vector.get(index)) {
                    // A repeated text shares the memory of the last.
                    (_, Datum::Text(stored)) if held.as_text() == Some(stored) => {}
                    (Cast::To(kind), _) => *held = value(vector, index).cast(kind)?,
                    _ => *held = value(vector, index),
                }
            }
            for condition in &self.conditions {
                if !condition.holds(time, &self.row)? {
                    continue 'rows;
                }
            }
            if !std::mem::replace(&mut is_entered, true) {
                let order =
                    self.order.texts(frame, index).flat_map(|value| [value, "\0"]).collect::<String>();
                collector.enter(self.keys.key(frame, index), order.into());
            }
            collector.add(time, &self.row[..self.shown])?;
        }
        Ok(())
    }
}
