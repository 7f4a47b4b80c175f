//! A message, and what is known of its way here.

use bytes::Bytes;

#[derive(Default)]
pub struct Message {
    pub topic: String,
    pub payload: Bytes,
    /// In nanoseconds since 1970.
    pub arrived: i64,
    pub link: Link,
    /// It has QoS 1, so the broker keeps such messages between two connections.
    pub is_queued: bool,
    /// It is the broker's copy of a topic's last message, which may be of any age.
    pub is_retained: bool,
}

/// Tells whether messages may be missing between two that have arrived.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Link {
    /// Counts the connections, from 1. Messages of QoS 0 are lost between two.
    pub connection: u64,
    /// Counts the times that the broker has forgotten or dropped messages of QoS 1, since the last run.
    pub losses: u64,
}
