//! The catalog as a state machine, with no I/O.

mod announcements;
mod assets;
mod data_rules;
mod families;
mod hints;
mod history;
mod lowering;
mod model;
mod mutation;
mod orders;
mod partitions;
mod past;
mod pinned;
mod readers;
mod reprieves;
mod rollups;
mod rules;
mod withdrawals;
