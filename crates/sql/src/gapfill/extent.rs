//! Which buckets every series gets. Where the query gives no bound, that depends on the rows of all of them.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Int64Type, TimestampNanosecondType};
use datafusion::common::{Result, exec_err};
use windlass_base::HashSet;

use super::node::{Role, Spec};
use crate::functions::Buckets;

/// Most buckets in one series. Grafana reads no more rows than this in all.
const MAX_BUCKETS: usize = 1_000_000;

/// What the rows so far say of that.
#[derive(Default)]
pub(super) struct Extent {
    /// The buckets that hold data.
    seen: HashSet<i64>,
    /// The first and the last time asked for, as subqueries give them.
    from: Option<i64>,
    to: Option<i64>,
}

impl Extent {
    pub fn add(&mut self, spec: &Spec, rows: &RecordBatch) -> Result<()> {
        let column = |role| Some(rows.column(spec.places_of(role).next()?));
        let times =
            column(Role::Bucket).expect("one key is the bucket").as_primitive::<TimestampNanosecondType>();
        if times.null_count() > 0 {
            return exec_err!("cannot fill gaps around rows whose time is NULL");
        }
        times.values().iter().for_each(|&time| _ = self.seen.insert(time));
        let computed = |role| column(role)?.as_primitive::<Int64Type>().iter().next()?;
        (self.from, self.to) = (self.from.or(computed(Role::From)), self.to.or(computed(Role::To)));
        Ok(())
    }

    /// The buckets between the bounds, together with any others that hold data, ascending.
    pub fn bucket_starts(self, spec: &Spec) -> Result<Vec<i64>> {
        let (from, to) = (spec.from.max(self.from), spec.to.into_iter().chain(self.to).min());
        let buckets = Buckets::new(&spec.width, spec.origin, spec.zone.as_deref())?;
        // Days that are added by the clock can put a time beyond what is made of a computed bound.
        let last = to.into_iter().chain(self.seen.iter().copied()).max();
        let first =
            from.and_then(|from| buckets.floor(from)).into_iter().chain(self.seen.iter().copied()).min();
        let all = std::iter::successors(first, |&start| buckets.next(start))
            .take_while(|&start| Some(start) <= last);
        let mut starts: Vec<i64> = all.take(MAX_BUCKETS + 1).collect();
        if starts.len() > MAX_BUCKETS {
            return exec_err!(
                "gap filling would make over {MAX_BUCKETS} buckets: use a wider interval or a shorter range"
            );
        }
        starts.extend(self.seen);
        starts.sort();
        starts.dedup();
        Ok(starts)
    }
}
