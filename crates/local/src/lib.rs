//! A cluster of processes on one machine, as `windlass up` lays it out.
//!
//! `DIR/cluster.json` ([`Cluster`]) says how to start each process. Whoever restarts one (`up`,
//! `upgrade roll`, a test, a person) runs its `argv` with its `env`. The process then holds a lock on its
//! [`PidFile`], so all of them can find it again without trusting a stale process ID.

mod cluster;
mod files;
mod layout;
mod pid_file;
mod port;
mod process;

pub use cluster::Cluster;
pub use files::make_room_for_files;
pub use layout::{Layout, MAX_NODES, MAX_STORES, PG_OFFSET_VARIABLE, PORTS, Storage, secret};
pub use pid_file::PidFile;
pub use port::is_taken;
pub use process::{Lifetime, Process, Role, Signal, http_client};
