//! Clusters of real processes for tests and benchmarks.
//!
//! [`Cluster::start`] runs a binary's own `windlass up` on free ports and then drives the processes through
//! `cluster.json`, so it works with the binary of any release. Every method takes `&self`: share the cluster
//! in an `Arc` to inject faults while other tasks send load.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use windlass_harness::{Cluster, Options};
//!
//! let cluster = Cluster::start(Options { nodes: 5, ..Options::new("target/release/windlass") }).await?;
//! cluster.kill("node2").await?;
//! cluster.wipe("node2")?;
//! cluster.launch("node2").await?;
//! println!("{:?} of CPU so far", cluster.total_usage().cpu);
//! # Ok(()) }
//! ```
//!
//! Nothing is left behind: dropping the cluster kills what it started, and so does the death of the test
//! process. Linux only, as usage comes from `/proc`.

mod cluster;
mod minio;
mod options;
mod ports;
mod spawner;
mod usage;

pub use cluster::Cluster;
pub use minio::Minio;
pub use options::{ExternalS3, Options};
pub use ports::Ports;
pub use usage::Usage;
pub use windlass_local::{Process, Role, Signal, http_client, make_room_for_files};
