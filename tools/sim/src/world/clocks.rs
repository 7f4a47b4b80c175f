//! How wrong each wall clock is. An error belongs to the machine, so it outlasts a restart.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use windlass_base::{Env, SeededHost};

use super::NodeId;

/// The true time when a run begins.
pub const START_NANOS: i64 = SeededHost::START_NANOS;

pub struct Clocks {
    /// In nanoseconds ahead, of every clock that was ever set. The store's is under `None`.
    errors: Mutex<BTreeMap<Option<NodeId>, i64>>,
    store: Arc<SeededHost>,
}

impl Default for Clocks {
    fn default() -> Self {
        Self { errors: Mutex::default(), store: Arc::new(SeededHost::new(0)) }
    }
}

impl Clocks {
    /// Sets the clock of a node or, with `None`, of the store, this far ahead of the true time.
    pub fn set(&self, node: impl Into<Option<NodeId>>, nanos: i64) {
        let node = node.into();
        tracing::info!(target: "sim", "the clock of {node:?} is {nanos} ns ahead");
        self.errors.lock().insert(node, nanos);
        if node.is_none() {
            self.store.set_clock_error(nanos);
        }
    }

    pub fn were_ever_wrong(&self) -> bool {
        !self.errors.lock().is_empty()
    }

    /// Whether the store's clock, and whether some node's, was ever set.
    pub(crate) fn ever_set(&self) -> (bool, bool) {
        let errors = self.errors.lock();
        (errors.contains_key(&None), errors.keys().any(Option::is_some))
    }

    pub(super) fn error(&self, node: NodeId) -> i64 {
        self.errors.lock().get(&Some(node)).copied().unwrap_or(0)
    }

    pub(super) fn of_store(&self) -> Env {
        Env::new(self.store.clone())
    }
}
