//! Whole nodes in memory, on a paused clock.

mod failures;
mod fleet;
mod growth;
mod homes;
mod migration;
mod placement;
mod sites;
mod upgrades;
