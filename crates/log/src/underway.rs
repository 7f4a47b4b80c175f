//! Work that goes by a catalog which it took some time ago, and which a lowering of the level must therefore outlast.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::Log;

/// Keeps this node from reporting that it is ready for the level to fall, if it was taken before the node heard of that.
#[derive(Clone, Default)]
pub struct Underway(Arc<()>);

#[derive(Default)]
pub(crate) struct Work {
    present: Mutex<Underway>,
    earlier: Mutex<Vec<Weak<()>>>,
}

impl Log {
    /// Take this before the catalog by which a form is chosen, and keep it for as long as that form may be sent or put.
    pub fn underway(&self) -> Underway {
        self.0.work.present.lock().clone()
    }

    /// From now on, all that is [`Self::underway`] counts as earlier work.
    pub fn set_work_apart(&self) {
        let (so_far, mut earlier) =
            (std::mem::take(&mut *self.0.work.present.lock()), self.0.work.earlier.lock());
        earlier.retain(|work| work.strong_count() > 0);
        earlier.push(Arc::downgrade(&so_far.0));
    }

    /// Whether a lowering waits for this work, or did. It may have been taken after the catalog showed that.
    pub fn is_set_apart(&self, work: &Underway) -> bool {
        !Arc::ptr_eq(&work.0, &self.0.work.present.lock().0)
    }

    /// How much of what was [set apart](Self::set_work_apart) is still under way.
    pub fn earlier_work(&self) -> usize {
        self.0.work.earlier.lock().iter().map(Weak::strong_count).sum()
    }
}
