//! The functions that Windlass adds to DataFusion's, or puts in their place.

mod bounded;
mod buckets;
mod selector;
mod time;

use std::sync::Arc;

pub(crate) use buckets::Buckets;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{AggregateUDF, ScalarUDF};
pub(crate) use selector::Selector;
pub(crate) use time::{bin_argument_types, date_bin_wallclock};

pub(crate) fn scalar(state: &SessionState) -> Vec<Arc<ScalarUDF>> {
    let ours = [time::tz(), date_bin_wallclock()].into_iter().chain(crate::gapfill::markers());
    ours.chain(bounded::wrappers(state)).collect()
}

pub(crate) fn aggregate() -> Vec<Arc<AggregateUDF>> {
    Selector::ALL.map(Selector::function).into()
}
