//! Reading one table, through scans.

mod databases;
mod decode;
mod filter;
mod replans;
mod twins;

use std::sync::Arc;

pub(crate) use databases::{Databases, Found, Policies};
use decode::Decoder;
pub(crate) use decode::{Stretch, Watch};
pub(crate) use filter::{Filter, one_of};
use futures::TryStreamExt;
pub(crate) use replans::Replans;
use replans::outdated;
pub(crate) use twins::merge_twins;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, RollupId};
use windlass_catalog::{Rollup, TableSchema};
use windlass_quota::claim;
use windlass_scan::{
    Column, Datum, Formula, Frame, Merger, Output, Predicate, Scan, SortKey, Test, Top, Vector,
};
use windlass_sql::{Error, Frames, Result, View, check_exact, check_new_fields, listable, without_new_tags};

use crate::output::Key;
use crate::plan::position;
use crate::syntax::{Cast, Pattern, Reference};
use crate::value::{Text, Value, text};

/// How many tables are loaded or listed side by side.
pub(crate) const TABLES_AT_ONCE: usize = 16;
/// How often one scan is started while its table's schema keeps changing.
const MAX_SCANS: usize = 20;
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

    /// Takes many rows by column, if that is faster, and says whether it did.
    fn add_all(&mut self, _rows: &Stretch) -> Result<bool> {
        Ok(false)
    }
}

#[derive(Clone)]
pub(crate) struct Table {
    pub(crate) view: Arc<dyn View>,
    pub schema: Arc<TableSchema>,
    pub name: Text,
    /// What it is read through, if not its raw rows.
    pub rollup: Option<Arc<Rollup>>,
    /// The statement's, once it is known.
    pub now: i64,
    /// The fields that the statement would have read, had they been there when it was planned.
    pub sought: Arc<[Pattern]>,
    replans: Replans,
}

impl Table {
    pub fn identity(&self) -> (&str, DatabaseId, Option<RollupId>) {
        (&self.name, self.schema.database, self.rollup.as_ref().map(|rollup| rollup.id))
    }

    /// The same table, for a statement whose `now()` is this.
    pub fn at(&self, now: i64) -> Self {
        Self { now, ..self.clone() }
    }

    /// The same table through each of its rollups, with the dropped ones that can be brought back.
    pub fn through_rollups(&self) -> Vec<Self> {
        let catalog = self.view.catalog();
        let rollups =
            catalog.database(self.schema.database).into_iter().flat_map(|it| it.rollups_of(self.schema.id));
        rollups.map(|rollup| Self { rollup: Some(rollup.clone()), ..self.clone() }).collect()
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

    /// Applies only the filter's range and predicates.
    pub async fn scan(
        &self,
        filter: &Filter<'_>,
        output: Output,
        take: impl FnMut(&Frame) -> Result<()> + Send,
    ) -> Result<()> {
        self.scan_computing(filter, output, Vec::new(), take).await
    }

    /// As [`Self::scan`], for an output that names `formulas`.
    pub async fn scan_computing(
        &self,
        filter: &Filter<'_>,
        output: Output,
        formulas: Vec<Formula>,
        mut take: impl FnMut(&Frame) -> Result<()> + Send,
    ) -> Result<()> {
        if filter.is_hopeless() {
            return Ok(());
        }
        let is_list =
            matches!(&output, Output::Aggregate { bucket: None, aggregates, .. } if aggregates.is_empty());
        let listed = self.rollup.as_ref().filter(|_| is_list);
        let scan = Scan {
            time: listed.map_or(filter.range, |rollup| listable(filter.range, rollup, self.schema.id)),
            filters: filter.predicates.clone(),
            output,
            formulas,
            rollup: self.rollup.as_ref().map(|rollup| rollup.id),
            ..Scan::rows(self.schema.id, Vec::new())
        };
        self.rollup.iter().try_for_each(|rollup| check_exact(&scan, rollup, self.now))?;
        let mut frames = self.start(scan).await?;
        while let Some(frame) = frames.try_next().await? {
            let words = frame.len() * (frame.vectors.len() + 1) * size_of::<u64>();
            // Texts are only copied.
            claim(words * GROWTH + 2 * frame.bytes())?;
            take(&frame)?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// Starts a scan that has no series with a tag which this table's schema lacks, and no row with such a field that is sought.
    async fn start(&self, mut scan: Scan) -> Result<Frames> {
        let (own_filters, planned) = (scan.filters.len(), &*self.schema);
        for _ in 0..MAX_SCANS {
            let frames = self.view.scan(&scan).await?;
            // Another scan of the statement may have been the one to be told of a newer schema.
            let current = self.view.table(&self.name).await?.filter(|it| it.id == planned.id);
            let current = current.ok_or_else(|| Error::Unavailable(format!("{} was dropped", self.name)))?;
            if current.version == planned.version
                && let Some(frames) = frames
            {
                return Ok(frames);
            }
            self.replans.meet_newer_schema()?;
            let absent = without_new_tags(planned, &current);
            if own_filters + absent.len() == scan.filters.len()
                && let Some(frames) = frames
            {
                let is_sought = |name: &str| self.sought.iter().any(|it| it.matches(name));
                Box::pin(check_new_fields(&*self.view, &scan, planned, &current, is_sought)).await?;
                return Ok(frames);
            }
            scan.filters.splice(own_filters.., absent);
        }
        Err(outdated())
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

#[inline]
pub(crate) fn value(vector: &Vector, row: usize) -> Value {
    let word = vector.words[row];
    match vector.kind {
        _ if !vector.valid[row] => Value::Null,
        ColumnKind::Float => Value::Float(f64::from_bits(word)),
        ColumnKind::Integer => Value::Integer(word as i64),
        ColumnKind::Unsigned => Value::Unsigned(word),
        ColumnKind::Boolean => Value::Boolean(word != 0),
        ColumnKind::Tag | ColumnKind::String => Value::Text(text(vector.texts.get(word))),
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
        let differs = |vector: &Vector| {
            let is_same_entry =
                vector.words[row] == vector.words[row - 1] && vector.valid[row] == vector.valid[row - 1];
            !is_same_entry && vector.get(row) != vector.get(row - 1)
        };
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
