//! Whole logs over an in-memory bucket and network, on a paused clock.

mod checkpoints;
mod commits;
mod damage;
mod fixture;
mod levels;
mod lowering;
mod mirrors;
mod overload;
mod packing;
mod reads;
mod stored;
mod storms;
