//! The engine over a stand-in for the cluster. `tests/clients` runs SQL against a real one.

mod answers;
mod fake;
mod formats;
mod help;
mod historian;
mod limits;
mod mended;
mod parts;
mod push_down;
mod pushed;
mod quick;
mod rewrites;
mod routes;
mod schema;
mod time_series;
mod values;

#[global_allocator]
static ALLOCATOR: windlass_quota::Allocator = windlass_quota::Allocator;
