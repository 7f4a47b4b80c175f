//! Owners, the real log and readers in one process, on a store whose requests a test can hold back.
//! Time is paused, so waiting costs nothing.

mod audit;
mod cache;
mod cleanup;
mod clocks;
mod damage;
mod erasing;
mod fencing;
mod followers;
mod grafts;
mod harness;
mod lost_past;
mod merges;
mod old_wals;
mod partitions;
mod past;
mod pins;
mod queries;
mod restores;
mod rollups;
mod splits;
mod store;
mod streams;
mod stuck;
mod volumes;
mod writes;
