//! Requests between database nodes.
