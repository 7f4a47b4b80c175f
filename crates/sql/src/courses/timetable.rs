//! The periods that a joined table has. A course may cross no others, also where it has no point for the join to leave out.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::DataType;
use datafusion::common::{Result, exec_err};
use datafusion::functions_aggregate::string_agg::string_agg;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, cast, ident, lit, scalar_subquery,
};
use windlass_base::HashMap;
use windlass_scan::TimeBucket;

use super::calendar::Calendar;
use super::grid::TimeKey;

/// These end a value, the keys of a row that are not of time, and a row.
const ENDS: [&str; 3] = ["\u{1f}", "\u{1e}", "\u{1d}"];

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Timetable {
    /// The name of a time's period.
    period: TimeKey,
    /// The width and the origin of buckets in which that does not change.
    grid: (i64, i64),
    /// A subquery that lists the table's keys. All the rows that show it share its bytes.
    pub listing: Expr,
    /// Whether the table is also joined by something else, such as a site.
    pub has_other_keys: bool,
}

fn as_text(values: impl IntoIterator<Item = Expr>) -> Expr {
    values.into_iter().flat_map(|it| [cast(it, DataType::Utf8), lit(ENDS[0])]).fold(lit(""), joined)
}

fn joined(text: Expr, more: Expr) -> Expr {
    binary_expr(text, Operator::StringConcat, more)
}

impl Timetable {
    /// Each of `periods`, of which there is at least one, comes with the value of `table` that it must equal.
    pub fn new(
        table: &LogicalPlan,
        periods: Vec<(TimeKey, Expr)>,
        others: Vec<Expr>,
        grid: TimeBucket,
    ) -> Result<Self> {
        let (kind, has_other_keys) = (periods[0].0.kind.clone(), !others.is_empty());
        let (of_time, of_table): (Vec<_>, Vec<_>) = periods.into_iter().map(|it| (it.0.value, it.1)).unzip();
        let keys = LogicalPlanBuilder::new(table.clone())
            .project([joined(joined(as_text(others), lit(ENDS[1])), as_text(of_table)).alias("__key")])?
            .aggregate(Vec::<Expr>::new(), [string_agg(ident("__key"), lit(ENDS[2])).alias("__keys")])?
            .project([
                cast(cast(ident("__keys"), DataType::LargeBinary), DataType::BinaryView).alias("__listing")
            ])?;
        Ok(Self {
            period: TimeKey { value: as_text(of_time), kind },
            grid: (grid.width, grid.origin),
            listing: scalar_subquery(keys.build()?.into()),
            has_other_keys,
        })
    }

    pub fn grid(&self) -> TimeBucket {
        TimeBucket { width: self.grid.0, origin: self.grid.1 }
    }

    /// `listing` has the value of [`Self::listing`].
    pub fn read(&self, listing: &ArrayRef, now: i64) -> Result<Periods> {
        let text =
            String::from_utf8_lossy(listing.as_binary_view().iter().next().flatten().unwrap_or_default());
        let (mut others, mut periods) = (HashMap::default(), HashMap::<_, BTreeSet<_>>::default());
        for (other, period) in text.split(ENDS[2]).filter_map(|it| it.rsplit_once(ENDS[1])) {
            let next = others.len();
            periods.entry(period).or_default().insert(*others.entry(other).or_insert(next));
        }
        let mut calendar =
            Calendar::new(vec![(self.period.clone(), DataType::Utf8)], Some(self.grid()), now)?;
        calendar.periods.of(&[Arc::new(StringArray::from_iter_values(periods.keys()))], periods.len())?;
        Ok(Periods { calendar, listed: periods.into_values().collect() })
    }
}

pub(super) struct Periods {
    calendar: Calendar,
    /// By the number of each period that the table has: those of the other keys that it has it with.
    listed: Vec<BTreeSet<usize>>,
}

impl Periods {
    /// Whether the table has `period` for whichever site or the like has both of the `known` ones.
    fn has_between(&self, period: usize, known: [usize; 2]) -> bool {
        let [Some(own), Some(before), Some(after)] =
            [period, known[0], known[1]].map(|it| self.listed.get(it))
        else {
            return false;
        };
        before.intersection(after).all(|it| own.contains(it))
    }

    /// Fails if the table lacks a period from `start` to before `stop`. Those of `joined` times need no check.
    pub fn check(&mut self, [mut start, stop]: [i64; 2], joined: [i64; 2]) -> Result<()> {
        let known = [self.calendar.at(joined[0])?.1, self.calendar.at(joined[1])?.1];
        while start < stop {
            let (last, period) = self.calendar.at(start)?;
            if !known.contains(&period) && !self.has_between(period, known) {
                return left_out("times between points");
            }
            start = last.saturating_add(1);
        }
        Ok(crate::guard::check()?)
    }
}

pub(super) fn left_out<T>(what: &str) -> Result<T> {
    exec_err!(
        "increase and its like cannot find the edges of periods that come from a join, and this one leaves some {what} out: \
         group by date_bin in a subquery, and join that to the periods"
    )
}
