//! A subquery's result as the rows of the statement around it.

use std::collections::BTreeSet;

use async_trait::async_trait;
use windlass_base::ColumnKind;
use windlass_scan::TimeRange;
use windlass_sql::Result;

use super::{Run, run};
use crate::formula::Formula;
use crate::output::{Key, Series, Sink};
use crate::plan::{PlannedCall, Reducer, position};
use crate::read::{Collector, Wanted};
use crate::syntax::Cast;
use crate::time::starting_at;
use crate::value::Value;

/// An inner row has a slot for each column, and then one for each tag.
struct Feed<'a> {
    collector: &'a mut dyn Collector,
    /// Where each of the outer tags is among the inner ones.
    tags: Vec<usize>,
    columns: Vec<Option<(usize, Cast)>>,
    condition: Option<Formula>,
    /// The slots that the condition reads as another kind. Each has one more slot for that.
    casts: Vec<(usize, ColumnKind)>,
}

impl Run<'_> {
    pub(super) async fn subqueries(
        self,
        range: TimeRange,
        wanted: &Wanted<'_>,
        collector: &mut dyn Collector,
    ) -> Result<()> {
        for inner in &self.plan.subqueries {
            let layout = &inner.layout;
            let inputs = if self.plan.calls.is_empty() { 0 } else { wanted.required };
            // The tags that a call ranks by divide the subquery's series, as those of `GROUP BY` do.
            let ranks = Vec::from_iter(self.plan.calls.iter().flat_map(|it| it.ranks_by.clone()));
            let tags =
                self.tags.iter().chain(&layout.tags).chain(ranks.iter().map(|&at| &self.plan.plain[at].name));
            let tags = Vec::from_iter(BTreeSet::from_iter(tags.cloned()));
            let columns = wanted.columns.iter().enumerate().map(|(index, column)| {
                if index.checked_sub(inputs).is_some_and(|at| ranks.contains(&at)) {
                    return Some((
                        layout.columns.len() + tags.binary_search(&column.name).ok()?,
                        Cast::Nothing,
                    ));
                }
                // To a function of text a tag is as good as a field, and so is one that names the series to `count`.
                let names_series = layout.columns.iter().all(|it| it.name != column.name);
                let takes_tag = |it: &PlannedCall| match it.stored {
                    Some(ColumnKind::String) => true,
                    stored => stored.is_some() && names_series && it.call.reducer == Some(Reducer::Count),
                };
                let is_loose =
                    index >= inputs || self.plan.calls.iter().filter(|it| it.input == *column).all(takes_tag);
                let column = &if is_loose { layout.as_shown(column) } else { column.clone() };
                layout.kind_of(column).and(Some((layout.slot_of(column, &tags)?.0, column.cast)))
            });
            let columns = columns.collect();
            // The subquery has read only these times, and dates a bucket that one of them cuts by its start.
            let condition = self
                .plan
                .condition
                .rest
                .clone()
                .map(|rest| starting_at(rest, &|time| inner.dates_back_to(time)));
            let mut casts = Vec::new();
            let condition = condition.map(|mut rest| {
                // A subquery's columns and tags are found by name alone.
                rest.visit_columns(&mut |column| {
                    if matches!(column.cast, Cast::Field | Cast::To(ColumnKind::Tag)) {
                        column.cast = Cast::Nothing;
                    }
                });
                Formula::condition(&rest, "", &mut |column| match layout.slot_of(column, &tags)? {
                    // A missing tag is empty in the name of a series, but null in a column.
                    (slot, ColumnKind::Tag) if slot < layout.columns.len() => {
                        Some((slot, ColumnKind::String))
                    }
                    (slot, stored)
                        if let Cast::To(kind) = column.cast
                            && kind != stored =>
                    {
                        Some((layout.columns.len() + tags.len() + position(&mut casts, (slot, kind)), kind))
                    }
                    found => Some(found),
                })
            });
            let outer_tags = self.tags.iter().filter_map(|tag| tags.binary_search(tag).ok()).collect();
            let mut feed =
                Feed { collector, tags: outer_tags, columns, condition: condition.transpose()?, casts };
            run(inner, &tags, self.paging, range, self.now, &mut feed).await?;
        }
        Ok(())
    }
}

#[async_trait]
impl Sink for Feed<'_> {
    async fn take(&mut self, series: &Series) -> Result<()> {
        let Key { name, tags } = &series.key;
        let key =
            Key { name: name.clone(), tags: self.tags.iter().map(|&index| tags[index].clone()).collect() };
        self.collector.enter(key, tags.iter().flat_map(|tag| [tag, "\0"]).collect::<String>().into());
        let (mut inner, mut outer) = (Vec::new(), Vec::new());
        windlass_quota::claim(series.times.len() * (self.columns.len() + 2) * size_of::<Value>())?;
        for (time, values) in series.rows() {
            inner.clear();
            inner.extend(values.iter().cloned().chain(tags.iter().cloned().map(Value::Text)));
            for &(slot, kind) in &self.casts {
                inner.push(inner[slot].clone().cast(kind)?);
            }
            if self.condition.as_ref().map_or(Ok(true), |condition| condition.holds(time, &inner))? {
                outer.clear();
                for column in &self.columns {
                    outer.push(match *column {
                        Some((slot, Cast::To(kind))) => inner[slot].clone().cast(kind)?,
                        Some((slot, _)) => inner[slot].clone(),
                        None => Value::Null,
                    });
                }
                self.collector.add(time, &outer)?;
            }
        }
        Ok(())
    }
}
