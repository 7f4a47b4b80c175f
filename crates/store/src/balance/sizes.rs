//! How much a group holds of each directory.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use imbl::OrdMap;
use windlass_blob::s3::directory;

use crate::codec::codec;
use crate::state::State;
use crate::state::routes::slice_of;

/// The keys directly in a directory are often a log whose objects soon die, and moving those would gain nothing.
/// So they count towards a disk's share only at this age.
const LASTING_AFTER: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Size {
    /// The lasting bytes in each slice that has any key.
    pub slices: OrdMap<u8, u64>,
    /// The other bytes, which are all in slice 0.
    pub recent: u64,
}
codec!(struct Size { slices, recent });

impl Size {
    pub fn lasting(&self) -> u64 {
        self.slices.values().sum()
    }

    /// What moving a slice would copy.
    pub fn bytes_in(&self, slice: usize) -> u64 {
        self.slices.get(&(slice as u8)).copied().unwrap_or(0) + if slice == 0 { self.recent } else { 0 }
    }
}

/// Each directory that has any key.
pub type Sizes = OrdMap<String, Size>;

/// Looks at every key, so it is to run off the serving thread.
pub fn count(state: &State) -> Sizes {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let lasting_before = now.saturating_sub(LASTING_AFTER).as_millis() as u64;
    let mut sizes: BTreeMap<&str, Size> = BTreeMap::new();
    for (key, object) in state.objects_under("", "") {
        let (size, slice) = (sizes.entry(directory(key)).or_default(), slice_of(key));
        let lasting = size.slices.entry(slice as u8).or_default();
        let is_lasting = slice > 0 || object.meta.modified < lasting_before;
        *(if is_lasting { lasting } else { &mut size.recent }) += object.meta.size;
    }
    sizes.into_iter().map(|(name, size)| (name.to_owned(), size)).collect()
}
