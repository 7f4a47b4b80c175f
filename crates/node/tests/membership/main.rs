//! Whole nodes in memory, on a paused clock.

mod failures;
mod fleet;
mod placement;
mod upgrades;
