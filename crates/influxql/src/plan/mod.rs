//! From a `SELECT` and the schemas of its tables to what must be read and computed. Every refusal that does not
//! depend on rows is made here.

mod calls;
mod fields;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use calls::{Call, Reducer, Transform};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_sql::Result;

use crate::formula::Formula;
use crate::invalid;
use crate::output::{Column, Layout};
use crate::read::{Databases, Policies, TABLES_AT_ONCE, Table};
use crate::syntax::{Cast, Expr, Fill, From, Pattern, Reference, Select, Window};
use crate::time::{Buckets, Clock, Condition, both, times_in};
use crate::value::{Operator, Text, is_number, text};

/// Most measurements that one statement may read.
const MAX_MEASUREMENTS: usize = 2_000;

pub(crate) struct Plan {
    pub tables: Vec<Table>,
    pub subqueries: Vec<Plan>,
    pub condition: Condition,
    pub buckets: Option<Buckets>,
    pub fill: Fill,
    pub descending: bool,
    pub rows: Window,
    pub series: Window,
    pub calls: Vec<PlannedCall>,
    /// The columns that are shown as they are stored: all of them, or those beside a selector.
    pub plain: Vec<Reference>,
    /// The kind of each slot. A row has a slot for each call, and then one for each plain column.
    pub slots: Vec<Option<ColumnKind>>,
    /// One for each column of the layout.
    pub formulas: Vec<Formula>,
    pub layout: Layout,
}

pub(crate) struct PlannedCall {
    pub call: Call,
    /// The column that it reads, cast to the kind that it has in the sources together.
    pub input: Reference,
    /// The kind of that column, and of its reducer's points. `None` if no source has the column.
    pub stored: Option<ColumnKind>,
    pub reduced: Option<ColumnKind>,
}

/// What a subquery takes over from the statement around it.
#[derive(Clone, Copy)]
pub(crate) struct Outer {
    clock: Clock,
    buckets: Option<Buckets>,
    descending: Option<bool>,
}

impl Plan {
    pub async fn new(select: &Select, databases: &Databases, now: i64) -> Result<Self> {
        let outer = Outer { clock: Clock { now, zone: None }, buckets: None, descending: None };
        Self::within(outer, select, databases, &mut 0).await
    }

    fn within<'a>(
        outer: Outer,
        select: &'a Select,
        databases: &'a Databases,
        measurements: &'a mut usize,
    ) -> BoxFuture<'a, Result<Self>> {
        async move {
            let inner = outer.inside(select)?;
            let (mut tables, mut subqueries) = (Vec::<Table>::new(), Vec::new());
            for source in &select.from {
                match source {
                    From::Subquery(select) => {
                        subqueries.push(Self::within(inner, select, databases, measurements).await?)
                    }
                    From::Measurement(measurement) => {
                        let found = databases.find(measurement, Policies::Default).await?;
                        *measurements += found.len();
                        if *measurements > MAX_MEASUREMENTS {
                            let limit =
                                format!("a statement can read at most {MAX_MEASUREMENTS} measurements");
                            return Err(invalid(format!("{limit}: narrow its FROM")));
                        }
                        let loads: Vec<_> = found.into_iter().map(|named| named.load()).collect();
                        let loaded: Vec<_> =
                            stream::iter(loads).buffered(TABLES_AT_ONCE).try_collect().await?;
                        tables.extend(loaded.into_iter().flatten());
                    }
                }
            }
            tables.sort_by(|a, b| a.identity().cmp(&b.identity()));
            tables.dedup_by(|a, b| a.identity() == b.identity());
            Self::over(tables, subqueries, select, inner, outer.descending.is_some())
        }
        .boxed()
    }

    fn over(
        tables: Vec<Table>,
        mut subqueries: Vec<Self>,
        select: &Select,
        own: Outer,
        is_inner: bool,
    ) -> Result<Self> {
        let condition = own.clock.condition(select.condition.as_ref())?;
        if let Some(rest) = &condition.rest {
            Formula::condition(rest, "", &mut |_| None)?;
        }
        if let Some(times) = condition.rest.as_ref().and_then(times_in) {
            subqueries.iter_mut().for_each(|inner| inner.restrict(&times));
        }
        let time =
            select.fields.iter().find(|(expr, _)| fields::is_time(expr)).and_then(|(_, alias)| alias.clone());
        let layout =
            Layout { time: Some(time.unwrap_or(text("time"))), zone: own.clock.zone, ..Layout::default() };
        // An empty bucket would only be a row of nulls to the statement around this one, or to a write.
        let drops_nulls = select.fill == Fill::Null && (is_inner || select.into.is_some());
        let mut plan = Self {
            tables,
            subqueries,
            condition,
            buckets: own.buckets,
            fill: if drops_nulls { Fill::None } else { select.fill.clone() },
            descending: own.descending == Some(true),
            rows: select.rows,
            series: select.series,
            calls: Vec::new(),
            plain: Vec::new(),
            slots: Vec::new(),
            formulas: Vec::new(),
            layout,
        };
        plan.layout.tags = plan.series_tags(select);
        let fields = fields::expand(select, &plan.wildcard_columns(select))?;
        plan.add_columns(&fields)?;
        plan.check(select, !fields.is_empty())?;
        Ok(plan)
    }

    /// Leaves out the rows between the ranges of time that a statement around this one names. A function of
    /// neighbouring points needs them, or it would take the end of one range for the point before the next.
    fn restrict(&mut self, times: &Expr) {
        let mut transforms = self.calls.iter().flat_map(|planned| &planned.call.transforms);
        if transforms.any(|transform| *transform != Transform::CumulativeSum) {
            return;
        }
        // The outer statement can drop whole buckets itself, and a rollup has no rows to test.
        let has_buckets_apart = self.buckets.is_some_and(|buckets| buckets.align_with(times))
            && !self.calls.is_empty()
            && self.calls.iter().all(|planned| planned.call.transforms.is_empty())
            && !matches!(self.fill, Fill::Previous | Fill::Linear)
            && [self.rows, self.series] == [Window::default(); 2];
        if !self.tables.is_empty() && !has_buckets_apart {
            self.condition.rest = both(self.condition.rest.take(), Operator::And, Some(times.clone()));
        }
        self.subqueries.iter_mut().for_each(|inner| inner.restrict(times));
    }

    /// The tags and fields of every source.
    fn source_columns(&self) -> impl Iterator<Item = (&str, ColumnKind)> {
        let stored = self
            .tables
            .iter()
            .flat_map(|table| table.schema.columns().map(|column| (column.name, column.kind)));
        stored.chain(self.subqueries.iter().flat_map(|inner| {
            let tags = inner.layout.tags.iter().map(|tag| (tag.as_str(), ColumnKind::Tag));
            tags.chain(
                inner.layout.columns.iter().filter_map(|column| Some((column.name.as_str(), column.kind?))),
            )
        }))
    }

    /// The tags that name a series of the result. One that a source lacks is empty.
    fn series_tags(&self, select: &Select) -> Vec<Text> {
        let named = |key: &Pattern| if let Pattern::Name(name) = key { Some(name.clone()) } else { None };
        let mut tags: BTreeSet<_> = select.group_by.iter().filter_map(named).collect();
        if select.group_by.iter().any(|key| named(key).is_none()) {
            let stored = self.tables.iter().flat_map(Table::tags).map(|tag| text(tag.name));
            let all =
                stored.chain(self.subqueries.iter().flat_map(|inner| inner.layout.tags.iter().cloned()));
            tags.extend(all.filter(|tag| select.group_by.iter().any(|key| key.matches(tag))));
        }
        tags.into_iter().collect()
    }

    fn wildcard_columns(&self, select: &Select) -> BTreeMap<Text, ColumnKind> {
        let mut columns = BTreeMap::new();
        if select.fields.iter().any(|(expr, _)| fields::has_wildcard(expr)) {
            let groups_by_pattern = select.group_by.iter().any(|key| !matches!(key, Pattern::Name(_)));
            // No pattern takes up a tag that a subquery gives as a column.
            let is_column = |name: &Text| {
                self.subqueries
                    .iter()
                    .flat_map(|inner| &inner.layout.columns)
                    .any(|column| column.name == *name)
            };
            for (name, kind) in self.source_columns().map(|(name, kind)| (text(name), kind)) {
                if kind != ColumnKind::Tag
                    || (!groups_by_pattern || is_column(&name))
                        && self.layout.tags.binary_search(&name).is_err()
                {
                    columns.entry(name).and_modify(|known| *known = wider(*known, kind)).or_insert(kind);
                }
            }
        }
        columns
    }

    fn kinds_of(&self, column: &Reference) -> BTreeSet<ColumnKind> {
        let stored = self.tables.iter().filter_map(|table| Some(table.column(column)?.kind));
        stored.chain(self.subqueries.iter().filter_map(|inner| inner.layout.kind_of(column))).collect()
    }

    /// The kind that a column has in the sources together, and a reference that reads it as that.
    fn resolve(&self, column: &Reference) -> (Reference, Option<ColumnKind>) {
        let kinds = self.kinds_of(column);
        match (column.cast, kinds.iter().copied().reduce(wider)) {
            (Cast::To(kind), Some(_)) => (column.clone(), Some(kind)),
            (_, Some(ColumnKind::Float)) if kinds.iter().copied().all(is_number) => {
                (Reference { cast: Cast::To(ColumnKind::Float), ..column.clone() }, Some(ColumnKind::Float))
            }
            (_, kind) => (column.clone(), kind),
        }
    }

    fn add_columns(&mut self, fields: &[fields::Field]) -> Result<()> {
        let (mut calls, mut plain) = (Vec::new(), Vec::new());
        let bucket = self.buckets.map(|buckets| buckets.width);
        // Twice, since the slots of plain columns follow those of all the calls.
        for _ in 0..2 {
            let mut leaves = 0;
            let formulas = fields.iter().map(|field| {
                windlass_quota::claim(0)?;
                let before = leaves;
                let formula = Formula::field(&field.expr, &mut |leaf| {
                    leaves += 1;
                    Ok(Formula::Slot(match leaf {
                        Expr::Column(column) if !fields::is_time(leaf) => {
                            calls.len() + position(&mut plain, column.clone())
                        }
                        Expr::Call(name, args) => position(&mut calls, Call::new(name, args, bucket)?),
                        _ => {
                            return Err(invalid(
                                "arithmetic takes fields and numbers, and no time, * or regular expression",
                            ));
                        }
                    }))
                })?;
                if leaves > before {
                    Ok(formula)
                } else {
                    Err(invalid("field must contain at least one variable"))
                }
            });
            self.formulas = formulas.collect::<Result<_>>()?;
        }
        for call in calls {
            if let Some(Reducer::Top { each, .. }) = &call.reducer {
                each.iter().for_each(|column| _ = position(&mut plain, column.clone()));
            }
            let (mut input, kind) = self.resolve(&call.input);
            // A function of numbers passes over the sources in which the column is no number.
            if let Some(kind) = kind.filter(|&kind| is_number(kind))
                && self
                    .kinds_of(&input)
                    .into_iter()
                    .any(|other| other != ColumnKind::Tag && call.kinds(other).is_err())
            {
                input.cast = Cast::To(kind);
            }
            let (reduced, shown) = kind.map(|kind| call.kinds(kind)).transpose()?.unzip();
            self.slots.push(shown.or_else(|| call.fixed_kind()));
            self.calls.push(PlannedCall { call, input, stored: kind, reduced });
        }
        for column in plain {
            let (column, kind) = self.resolve(&column);
            self.slots.push(kind);
            self.plain.push(column);
        }
        let columns = fields::names(fields).into_iter().zip(fields).zip(&self.formulas).map(
            |((name, field), formula)| {
                let kind = formula.kind(&self.slots)?;
                let is_own_tag = kind == Some(ColumnKind::Tag)
                    && matches!(&field.expr, Expr::Column(it) if it.name == name);
                Ok(Column { name, kind, is_ranked_by: field.is_ranked_by, is_own_tag })
            },
        );
        self.layout.columns = columns.collect::<Result<_>>()?;
        Ok(())
    }

    fn check(&self, select: &Select, has_columns: bool) -> Result<()> {
        let calls = || self.calls.iter().map(|planned| &planned.call);
        let stands_alone = |call: &Call| {
            call.transforms.is_empty()
                && matches!(call.reducer, Some(Reducer::Distinct | Reducer::Top { .. }))
        };
        let problem = if select.fields.iter().all(|(expr, _)| fields::is_time(expr)) {
            "at least 1 non-time field must be queried"
        } else if self.calls.len() > 1 && calls().any(stands_alone) {
            "distinct, top and bottom cannot be combined with other functions"
        } else if !self.plain.is_empty() && (self.calls.len() > 1 || !calls().all(Call::is_selector)) {
            "mixing aggregate and non-aggregate queries is not supported, except for one selector such as last"
        } else if select.buckets.is_some()
            && has_columns
            && (self.calls.is_empty() || calls().any(|call| call.reducer.is_none()))
        {
            "GROUP BY time requires an aggregate function"
        } else {
            return Ok(());
        };
        Err(invalid(problem))
    }
}

impl Outer {
    /// What holds inside `select`, and so for its own subqueries.
    fn inside(self, select: &Select) -> Result<Self> {
        let clock = Clock { zone: select.zone.or(self.clock.zone), ..self.clock };
        let own = select.buckets.as_ref().map(|(width, offset)| {
            let offset = offset.as_ref().map_or(Ok(0), |offset| clock.instant(offset))?;
            Result::<_>::Ok(Buckets { width: *width, offset: offset % width, zone: clock.zone })
        });
        if self.descending.zip(select.descending).is_some_and(|(outer, inner)| outer != inner) {
            return Err(invalid("subqueries must be ordered in the same direction as the query itself"));
        }
        let descending = Some(self.descending.or(select.descending).unwrap_or(false));
        Ok(Self { clock, buckets: own.transpose()?.or(self.buckets), descending })
    }
}

/// The kind that wins where sources disagree.
fn wider(a: ColumnKind, b: ColumnKind) -> ColumnKind {
    use ColumnKind::{Boolean, Float, Integer, String, Tag, Unsigned};
    [Float, Integer, Unsigned, String, Boolean].into_iter().find(|kind| [a, b].contains(kind)).unwrap_or(Tag)
}

/// Where `item` is in `list`, after it has been added if need be.
pub(crate) fn position<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}
