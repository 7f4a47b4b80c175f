//! Tests of the real binary, as clusters of real processes.
//!
//! With `WINDLASS_MINIO` set to a MinIO binary, the clusters keep their data there.

mod access;
mod access_log;
mod across;
mod assets;
mod backups;
mod benchmarks;
mod buckets;
mod cases;
mod commands;
mod connections;
mod damage_at_random;
mod editing;
mod erasing;
mod feed;
mod forks;
mod http;
mod limits;
mod loading;
mod overload;
mod partitions;
mod promises;
mod queries;
mod referrals;
mod rehearsals;
mod releases;
mod repairing;
mod restarts;
mod rolls;
mod rollups;
mod round_trips;
mod senders;
mod settings;
mod signon;
mod sites;
mod support;
mod tenants;
mod tiers;
mod tls;
mod tokens;
mod undo;
