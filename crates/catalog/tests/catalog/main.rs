//! The catalog as a state machine, with no I/O.

mod data_rules;
mod families;
mod history;
mod model;
mod mutation;
mod orders;
mod pinned;
mod rollups;
mod rules;
