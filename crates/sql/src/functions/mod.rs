//! The functions that Windlass adds to DataFusion's, or puts in their place.

mod buckets;
mod coalesce;
mod floats;
mod named_cast;
mod oid;
mod regexp_match;
mod saved_as;
mod selector;
mod statistics;
mod templates;
mod time;
mod to_char;
mod to_hex;
mod wrapper;

use std::sync::Arc;

pub(crate) use buckets::{Buckets, add_months};
use datafusion::functions_aggregate::variance::var_samp_udaf;
use datafusion::logical_expr::{AggregateUDF, ScalarUDF};
pub(crate) use floats::between;
pub(crate) use named_cast::NAMED_CAST;
pub(crate) use regexp_match::function as regexp_match;
pub(crate) use selector::Selector;
pub(crate) use statistics::{Finish, finisher, merging_moments, statistic_named};
pub(crate) use time::{bin_argument_types, converted, date_bin_wallclock, is_converted, tz};
pub(crate) use to_char::to_char_functions;
pub(crate) use wrapper::Difference;

use crate::courses::Course;

pub(crate) fn scalar() -> Vec<Arc<ScalarUDF>> {
    [tz(), date_bin_wallclock(), named_cast::function(), oid::function(), saved_as::function()]
        .into_iter()
        .chain(crate::gapfill::markers())
        .chain(crate::guard::guarded_functions())
        .chain([to_hex::function(), coalesce::function()])
        .collect()
}

pub(crate) fn aggregate() -> Vec<Arc<AggregateUDF>> {
    // PostgreSQL's name for it, which Grafana's query builder offers.
    let variance = Arc::new(Arc::unwrap_or_clone(var_samp_udaf()).with_aliases(["variance"]));
    let own = Selector::ALL.map(Selector::function).into_iter().chain(Course::ALL.map(Course::function));
    own.chain([variance]).collect()
}

/// Whether the aggregate of this name keeps every value that it is given.
pub(crate) fn collects(name: &str) -> bool {
    matches!(name, "percentile" | "percentile_cont" | "median" | "array_agg" | "string_agg")
        || Course::named(name).is_some()
}
