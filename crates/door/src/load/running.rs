//! The loads that are under way. They have no time limit, so a roll and a drain must know of them.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Error;

#[derive(Default)]
pub struct Loads {
    /// How many have begun, and the numbers of those that have not ended.
    numbers: Mutex<(u64, BTreeSet<u64>)>,
    must_end: watch::Sender<bool>,
}

/// Loads are numbered from 0, in the order in which they begin.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LoadsView {
    pub begun: u64,
    pub oldest_running: Option<u64>,
}

pub(super) struct Running<'a>(&'a Loads, u64);

impl Loads {
    pub(super) fn begin(&self) -> Running<'_> {
        let (begun, running) = &mut *self.numbers.lock();
        running.insert(*begun);
        Running(self, std::mem::replace(begun, *begun + 1))
    }

    pub fn view(&self) -> LoadsView {
        let (begun, running) = &*self.numbers.lock();
        LoadsView { begun: *begun, oldest_running: running.first().copied() }
    }

    /// Each then stops after the frame that it is saving, and tells its client how far it has come.
    pub fn end_all(&self) {
        self.must_end.send_replace(true);
    }

    pub(super) fn must_end(&self) -> bool {
        *self.must_end.borrow()
    }

    pub(super) async fn ended(&self) -> Error {
        _ = self.must_end.subscribe().wait_for(|it| *it).await;
        Error::unavailable("this node is stopping, so send the load to another")
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.numbers.lock().1.remove(&self.1);
    }
}
