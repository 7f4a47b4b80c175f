//! What the buffers of one connection hold.
//!
//! HTTP doubles its buffer whenever a read fills it, and keeps it between requests. So the room that it offers to a read
//! tells how large that has become: 8 KiB for a device, and many times as much for an agent.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Poll, ready};

use parking_lot::Mutex;
use tokio::io::ReadBuf;
use windlass_base::Reservation;
use windlass_door::slots::{CONNECTION_BUFFER_BYTES, Slots};

/// A connection's task, and the buffer for the head of an answer.
pub(super) const PLAIN_BYTES: usize = 12 << 10;
/// The same with the keys and buffers of TLS.
pub(super) const SECURE_BYTES: usize = PLAIN_BYTES + (8 << 10);
/// The size at which HTTP's buffer begins. A shorter read does not make it grow.
const FIRST_BYTES: usize = 8 << 10;

pub(super) struct Buffers {
    slots: Slots,
    bytes: AtomicUsize,
    memory: Mutex<Reservation>,
}

impl Buffers {
    pub fn new(slots: &Slots) -> Self {
        Self { slots: slots.clone(), bytes: 0.into(), memory: Mutex::new(slots.charge(0)) }
    }

    /// Notes that they have at least this size.
    pub fn hold(&self, bytes: usize) {
        if let more @ 1.. = bytes.saturating_sub(self.bytes.fetch_max(bytes, Relaxed)) {
            self.memory.lock().absorb(self.slots.charge(more));
        }
    }

    /// Runs `read`. While connections have outgrown their memory, small buffers stay small, and long heads are refused.
    pub fn read(
        &self,
        into: &mut ReadBuf<'_>,
        is_in_head: impl FnOnce() -> bool,
        read: impl FnOnce(&mut ReadBuf<'_>) -> Poll<io::Result<()>>,
    ) -> Poll<io::Result<()>> {
        let has_grown = into.remaining() > self.bytes.load(Relaxed).max(FIRST_BYTES);
        self.hold(into.remaining());
        if !self.slots.are_outgrown() || !has_grown && into.remaining() >= CONNECTION_BUFFER_BYTES / 2 {
            return read(into);
        }
        if has_grown && is_in_head() {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        let mut piece = ReadBuf::new(into.initialize_unfilled_to(into.remaining().min(FIRST_BYTES / 2)));
        ready!(read(&mut piece))?;
        let bytes = piece.filled().len();
        into.advance(bytes);
        Poll::Ready(Ok(()))
    }
}
