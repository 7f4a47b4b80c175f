//! The parameters that were last bound to each prepared statement.
//!
//! Binding returns a new handle that holds them. `flightsql-dbapi` and other clients that are older than this part
//! of the protocol go on with the first handle, on the same connection, so the node remembers it for a while.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// Past either, the oldest is forgotten, and its query is told that it has no parameters.
const MAX_STATEMENTS: usize = 1024;
const MAX_BYTES: usize = 16 << 20;

/// Each statement's first handle, and its latest. A node needs one; clones share it.
#[derive(Clone, Default)]
pub struct Bindings(Arc<Mutex<VecDeque<(Bytes, Bytes)>>>);

impl Bindings {
    pub(crate) fn remember(&self, handle: Bytes, bound: Bytes) {
        self.forget(&handle);
        let mut all = self.0.lock();
        // The handle is a slice of a whole message.
        all.push_back((Bytes::copy_from_slice(&handle), bound));
        let size = |(handle, bound): &(Bytes, Bytes)| handle.len() + bound.len();
        while all.len() > MAX_STATEMENTS || all.iter().map(size).sum::<usize>() > MAX_BYTES {
            all.pop_front();
        }
    }

    pub(crate) fn forget(&self, handle: &Bytes) {
        self.0.lock().retain(|(known, _)| known != handle);
    }

    /// The handle to run in place of this one.
    pub(crate) fn of(&self, handle: Bytes) -> Bytes {
        self.0.lock().iter().rfind(|(known, _)| *known == handle).map_or(handle, |(_, bound)| bound.clone())
    }
}
