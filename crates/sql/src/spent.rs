//! The bindings that this node has run, of the kind that a handle holds.
//!
//! Drivers bind before each run. But one that is given no row binds nothing, and sends the handle of its last run again.

use parking_lot::Mutex;
use windlass_base::HashSet;

use crate::{Engine, Error, Result};

/// At least so many of the latest are remembered.
const REMEMBERED: usize = 100_000;

/// The newer and the older.
#[derive(Default)]
pub(crate) struct Spent(Mutex<[HashSet<u64>; 2]>);

impl Engine {
    /// Passes only the first time.
    pub fn spend(&self, binding: u64) -> Result<()> {
        let [newer, older] = &mut *self.shared.spent.0.lock();
        if newer.len() >= REMEMBERED {
            *older = std::mem::take(newer);
        }
        if older.contains(&binding) || !newer.insert(binding) {
            return Err(Error::Invalid(
                "these values have had their run: bind one row of parameters before each".into(),
            ));
        }
        Ok(())
    }
}
