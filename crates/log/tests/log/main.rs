//! Whole logs over an in-memory bucket and network, on a paused clock.

mod checkpoints;
mod commits;
mod damage;
mod fixture;
mod levels;
mod overload;
mod reads;
mod stored;
mod storms;
