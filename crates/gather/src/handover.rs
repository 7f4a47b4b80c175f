//! Frames that an owner hands to an asker in its own process, which saves encoding and decoding them.
//!
//! The owner leaves the frame here and then sends a page without one. The asker takes a frame for each such page. So
//! the pages still set the pace, and a cursor has no more frames waiting than it would have pages.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use windlass_base::HashMap;
use windlass_scan::Frame;

use crate::message::CursorId;

/// Each frame, and the run that made it.
type Waiting = VecDeque<(u64, Frame)>;

/// Clones share the frames.
#[derive(Clone, Default)]
pub struct Handover(Arc<Mutex<HashMap<CursorId, Waiting>>>);

impl Handover {
    /// Gives the frame back unless the cursor's asker is in this process.
    pub fn leave(&self, cursor: CursorId, run: u64, frame: Frame) -> Option<Frame> {
        match self.0.lock().get_mut(&cursor) {
            Some(waiting) => waiting.push_back((run, frame)),
            None => return Some(frame),
        }
        None
    }

    pub(crate) fn expect(&self, cursor: CursorId) {
        self.0.lock().insert(cursor, Waiting::new());
    }

    pub(crate) fn take(&self, cursor: CursorId) -> Option<(u64, Frame)> {
        self.0.lock().get_mut(&cursor)?.pop_front()
    }

    pub(crate) fn forget(&self, cursor: CursorId) {
        let _freed_after_the_lock = self.0.lock().remove(&cursor);
    }
}
