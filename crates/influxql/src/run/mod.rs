//! Carrying out a plan. Each measurement is read, worked out and handed on before the next, one series at a time.

mod calls;
mod emit;
mod partial;
mod plain;
mod reduce;
mod subquery;
mod transform;

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::BoxFuture;
use windlass_scan::TimeRange;
use windlass_sql::Result;

use self::emit::Emitter;
use crate::output::{Key, Sink};
use crate::plan::Plan;
use crate::read::Table;
use crate::value::Text;

/// One run of a plan, over some of its tables and all of its subqueries.
#[derive(Clone, Copy)]
struct Run<'a> {
    plan: &'a Plan,
    tables: &'a [Table],
    /// What names a series: the plan's own tags, and those of the statements around it.
    tags: &'a [Text],
    range: TimeRange,
    now: i64,
}

pub(crate) async fn select(plan: &Plan, now: i64, sink: &mut dyn Sink) -> Result<()> {
    run(plan, &plan.layout.tags, TimeRange::ALL, now, sink).await
}

fn run<'a>(
    plan: &'a Plan,
    tags: &'a [Text],
    outer: TimeRange,
    now: i64,
    sink: &'a mut dyn Sink,
) -> BoxFuture<'a, Result<()>> {
    async move {
        let mut range = plan.condition.range.intersect(outer);
        if plan.buckets.is_some() && range.max == i64::MAX {
            range.max = now;
        }
        if range.is_empty() || plan.slots.iter().all(Option::is_none) {
            return Ok(());
        }
        let measurements = match plan.subqueries.is_empty() {
            true => plan.tables.chunk_by(|a, b| a.name == b.name).collect(),
            false => vec![&plan.tables[..]],
        };
        let mut emitter = Emitter::new(plan, sink);
        for tables in in_order(measurements.into_iter(), plan.descending) {
            let run = Run { plan, tables, tags, range, now };
            if plan.calls.is_empty() {
                run.plain(&mut emitter).await?
            } else {
                run.calls(&mut emitter).await?
            }
        }
        emitter.flush().await
    }
    .boxed()
}

fn in_order<T>(
    mut ascending: impl DoubleEndedIterator<Item = T>,
    descending: bool,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if descending { ascending.next_back() } else { ascending.next() })
}

/// Something for each series, of which one is being added to.
struct BySeries<T> {
    positions: BTreeMap<Key, usize>,
    items: Vec<T>,
    current: usize,
}

impl<T: Default> BySeries<T> {
    fn new() -> Self {
        Self { positions: BTreeMap::new(), items: Vec::new(), current: 0 }
    }

    fn enter(&mut self, key: Key) {
        self.current = *self.positions.entry(key).or_insert(self.items.len());
        if self.current == self.items.len() {
            self.items.push(T::default());
        }
    }

    #[inline]
    fn current(&mut self) -> &mut T {
        &mut self.items[self.current]
    }

    fn keys_unless(&self, is_empty: impl Fn(&T) -> bool) -> impl Iterator<Item = &Key> {
        self.positions.iter().filter(move |&(_, &at)| !is_empty(&self.items[at])).map(|(key, _)| key)
    }

    fn into_ordered(mut self, descending: bool) -> impl Iterator<Item = (Key, T)> {
        in_order(self.positions.into_iter(), descending)
            .map(move |(key, at)| (key, std::mem::take(&mut self.items[at])))
    }
}
