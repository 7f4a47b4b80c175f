//! From a `SELECT` and the schemas of its tables to what must be read and computed. Every refusal that does not
//! depend on rows is made here.

mod calls;
mod fields;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

pub(crate) use calls::{Call, Reducer, Transform};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_sql::Result;

use crate::formula::{Formula, is_arithmetic};
use crate::index_names::{self, SERIES_KEY, TAG_KEY, TAG_VALUE};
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
    /// Whether it has `ORDER BY`, or is in a statement that is descending.
    is_ordered: bool,
    pub rows: Window,
    pub series: Window,
    pub calls: Vec<PlannedCall>,
    /// The columns that are shown as they are stored: all of them, or those beside a selector. The tags that a
    /// call ranks by come last, and are not shown.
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
    /// Where among the plain columns are the tags for each value of which `top` or `bottom` gives a point.
    pub ranks_by: Range<usize>,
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
            let sought: Arc<[_]> = fields::sought(select).into();
            tables.iter_mut().for_each(|table| table.sought = sought.clone());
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
            is_ordered: select.descending.is_some() || own.descending == Some(true),
            rows: select.rows,
            series: select.series,
            calls: Vec::new(),
            plain: Vec::new(),
            slots: Vec::new(),
            formulas: Vec::new(),
            layout,
        };
        plan.layout.tags = plan.series_tags(select);
        if let Some(mut rest) = plan.condition.rest.take() {
            plan.settle_index_names(&mut rest)?;
            rest.visit_columns(&mut |column| plan.settle_cast(column));
            plan.widen_operands(&mut rest);
            plan.condition.rest = Some(rest);
        }
        let fields = fields::expand(select, &plan.wildcard_columns(select), is_inner)?;
        plan.add_columns(&fields)?;
        plan.check(select, !fields.is_empty())?;
        Ok(plan)
    }

    /// To a subquery's rows they are unknown names like any other.
    fn settle_index_names(&self, condition: &mut Expr) -> Result<()> {
        let exists = &|column: &Reference| !self.kinds_of(column).is_empty();
        if self.tables.is_empty() {
            return Ok(());
        }
        if self.subqueries.is_empty() {
            index_names::pass_tests_of_tag_key(condition, exists);
        }
        index_names::refuse_within(condition, &[TAG_KEY, TAG_VALUE, SERIES_KEY], exists)
    }

    /// A name that no source has is empty text, even with `::field`. A field that some have is null in the other
    /// measurements, even without, and also in one that has a tag of that name.
    fn settle_cast(&self, column: &mut Reference) {
        let kinds = self.kinds_of(&Reference { cast: Cast::Nothing, ..column.clone() });
        let is_field = kinds.iter().any(|&kind| kind != ColumnKind::Tag);
        let lacks_field = |table: &Table| table.column(column).is_none_or(|it| it.kind == ColumnKind::Tag);
        column.cast = match column.cast {
            Cast::Field if kinds.is_empty() => Cast::Nothing,
            Cast::Nothing if is_field && self.tables.iter().any(lacks_field) => Cast::Field,
            cast => cast,
        };
    }

    /// A condition computes with a field as a float in every source, if it is one in any. What it only compares keeps
    /// its kind, so that owners can test it.
    fn widen_operands(&self, condition: &mut Expr) {
        match condition {
            Expr::Binary(left, operator, right) if !is_arithmetic(*operator) => {
                [left, right].into_iter().for_each(|side| self.widen_operands(side))
            }
            Expr::Column(_) => {}
            computed => computed.visit_columns(&mut |column| {
                let kinds = self.kinds_of(column);
                let is_mixed = kinds.contains(&ColumnKind::Float)
                    && kinds.iter().any(|&kind| kind != ColumnKind::Float && is_number(kind));
                if is_mixed && !matches!(column.cast, Cast::To(_)) {
                    column.cast = Cast::To(ColumnKind::Float);
                }
            }),
        }
    }

    /// Leaves out the rows between the ranges of time that a statement around this one names. A function of
    /// neighbouring points needs them, or it would take the end of one range for the point before the next.
    fn restrict(&mut self, times: &Expr) {
        if self.looks_at_neighbours() {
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

    /// The earliest time that its results can have if they are of the rows from `time` on.
    pub fn dates_back_to(&self, time: i64) -> i64 {
        if self.looks_at_neighbours() {
            return time;
        }
        let time = self.subqueries.iter().map(|inner| inner.dates_back_to(time)).min().unwrap_or(time);
        self.buckets
            .filter(|_| !self.calls.is_empty() && time > i64::MIN)
            .map_or(time, |buckets| buckets.start(time))
    }

    fn looks_at_neighbours(&self) -> bool {
        let mut transforms = self.calls.iter().flat_map(|planned| &planned.call.transforms);
        transforms.any(|transform| *transform != Transform::CumulativeSum)
    }

    /// The selector whose points it shows in the order in which they come, which is series by series. So does InfluxDB 1.
    pub fn unsorted_source(&self) -> Option<&Self> {
        let ([], [inner], false) = (&self.tables[..], &self.subqueries[..], self.is_ordered) else {
            return None;
        };
        match &inner.calls[..] {
            [] => inner.unsorted_source(),
            [only] if only.call.is_selector() => Some(inner),
            _ => None,
        }
    }

    /// Of every table that it reads, also through its subqueries.
    pub fn schemas(&self) -> Vec<Arc<TableSchema>> {
        let own = self.tables.iter().map(|table| table.schema.clone());
        own.chain(self.subqueries.iter().flat_map(Self::schemas)).collect()
    }

    /// Whether it hands on rows of another measurement, and may read `measurement` only after that.
    pub fn reads_late(&self, measurement: &str) -> bool {
        let first = if self.descending { self.tables.last() } else { self.tables.first() };
        self.subqueries.is_empty()
            && first.is_some_and(|first| *first.name != measurement)
            && self.tables.iter().any(|table| *table.name == measurement)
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

    /// A name that is a field of one source and a tag of another comes twice, and first as the field. A subquery's
    /// columns all count as fields here, but for those that only follow its `top` or `bottom`.
    fn wildcard_columns(&self, select: &Select) -> Vec<(Reference, ColumnKind)> {
        if !select.fields.iter().any(|(expr, _)| fields::has_wildcard(expr)) {
            return Vec::new();
        }
        let layouts = || self.subqueries.iter().map(|inner| &inner.layout);
        let stored = self.tables.iter().flat_map(|table| table.schema.columns());
        let (stored_tags, stored_fields): (Vec<_>, Vec<_>) =
            stored.map(|it| (text(it.name), it.kind)).partition(|(_, kind)| *kind == ColumnKind::Tag);
        let is_free = |tag: &Text| self.layout.tags.binary_search(tag).is_err();
        let given = layouts().flat_map(|it| &it.columns).filter(|it| !it.is_ranked_by);
        let mut columns = BTreeMap::new();
        for (name, kind) in given.filter_map(|it| Some((it.name.clone(), it.kind?))).chain(stored_fields) {
            columns.entry(name).and_modify(|known| *known = wider(*known, kind)).or_insert(kind);
        }
        let takes_tags = select.group_by.iter().all(|key| matches!(key, Pattern::Name(_)));
        let tags =
            stored_tags.into_iter().map(|(name, _)| name).chain(layouts().flat_map(|it| it.tags.clone()));
        let (namesakes, others): (BTreeSet<_>, BTreeSet<_>) =
            tags.filter(|tag| takes_tags && is_free(tag)).partition(|tag| columns.contains_key(tag));
        columns.extend(others.into_iter().map(|tag| (tag, ColumnKind::Tag)));
        let both = columns.into_iter().flat_map(|(name, kind)| {
            let tag = Reference { name: name.clone(), cast: Cast::To(ColumnKind::Tag) };
            let tag = namesakes.contains(&name).then_some((tag, ColumnKind::Tag));
            [(Reference { name, cast: Cast::Nothing }, kind)].into_iter().chain(tag)
        });
        both.collect()
    }

    fn kinds_of(&self, column: &Reference) -> BTreeSet<ColumnKind> {
        self.kinds_by(column, Layout::kind_of)
    }

    fn kinds_by(
        &self,
        column: &Reference,
        in_subquery: fn(&Layout, &Reference) -> Option<ColumnKind>,
    ) -> BTreeSet<ColumnKind> {
        let stored = self.tables.iter().filter_map(|table| Some(table.column(column)?.kind));
        stored.chain(self.subqueries.iter().filter_map(|inner| in_subquery(&inner.layout, column))).collect()
    }

    /// After `SELECT`, a name that is a field of any source means no measurement's tag.
    fn prefer_field(&self, column: &Reference) -> Reference {
        let kinds = self.kinds_of(column);
        let is_both = column.cast == Cast::Nothing && kinds.len() > 1 && kinds.contains(&ColumnKind::Tag);
        Reference { cast: if is_both { Cast::Field } else { column.cast }, ..column.clone() }
    }

    /// The kind that a column has in the sources together, and a reference that reads it as that.
    fn resolve(column: &Reference, kinds: BTreeSet<ColumnKind>) -> (Reference, Option<ColumnKind>) {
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
            let input = self.prefer_field(&call.input);
            // A cast to the kind of the fields would keep a subquery's tag from being counted.
            let counts = call.reducer == Some(Reducer::Count);
            let (mut input, kind) =
                Self::resolve(&input, self.kinds_of(if counts { &call.input } else { &input }));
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
            self.calls.push(PlannedCall { call, input, stored: kind, reduced, ranks_by: 0..0 });
        }
        // Beside a column that exists, `::field` also finds a tag of a subquery.
        let any_exists =
            self.slots.iter().any(Option::is_some) || plain.iter().any(|it| !self.kinds_of(it).is_empty());
        let in_subquery = if any_exists { Layout::kind_shown } else { Layout::kind_of };
        for column in plain {
            let column = self.prefer_field(&column);
            let (column, kind) = Self::resolve(&column, self.kinds_by(&column, in_subquery));
            self.slots.push(kind);
            self.plain.push(column);
        }
        // These are tags, even where the column that shows their name is a field.
        for planned in &mut self.calls {
            let Some(Reducer::Top { each, .. }) = &planned.call.reducer else { continue };
            planned.ranks_by = self.plain.len()..self.plain.len() + each.len();
            self.plain
                .extend(each.iter().map(|it| Reference { cast: Cast::To(ColumnKind::Tag), ..it.clone() }));
            self.slots.extend(each.iter().map(|_| None));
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
        for column in calls().map(|call| &call.input).chain(&self.plain).filter(|_| !self.tables.is_empty()) {
            index_names::refuse(column, index_names::ALL, &|column| !self.kinds_of(column).is_empty())?;
        }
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
