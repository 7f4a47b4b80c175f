//! Memtables, segments and scans over them.
