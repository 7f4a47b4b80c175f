//! The asking side of a scan: fan-out to shard owners.
