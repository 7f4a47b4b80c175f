//! The zone of each process. The file `zones` keeps them, so that one which died before this one started can be replaced.
//!
//! They only decide where seats go, so the file is neither synced nor missed.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use super::Peers;
use crate::codec::{decode, encode};
use crate::group::storage::blocking;
use crate::layout::Slot;
use crate::seating::Zones;

const NAME: &str = "zones";

pub fn load(dir: &Path) -> Zones {
    let read = || decode::<(u32, Vec<(Slot, Option<String>)>)>(fs::read(dir.join(NAME)).ok()?.into()).ok();
    let intact = read().filter(|(sum, zones)| *sum == crc32fast::hash(&encode(zones)));
    intact.into_iter().flat_map(|(_, zones)| zones).collect()
}

impl Peers {
    pub fn zones(&self) -> Zones {
        let mut zones = self.stored_zones.lock().clone();
        zones.extend(self.profiles.lock().iter().map(|(slot, profile)| (*slot, profile.zone.clone())));
        zones
    }

    pub async fn keep_zones(self: Arc<Self>) {
        let named = || -> Zones { self.zones().into_iter().filter(|(_, zone)| zone.is_some()).collect() };
        loop {
            self.until(|| named() != *self.stored_zones.lock()).await;
            let (zones, path) = (Vec::from_iter(named()), self.roster_path.with_file_name(NAME));
            *self.stored_zones.lock() = zones.iter().cloned().collect();
            _ = blocking(move || fs::write(path, encode(&(crc32fast::hash(&encode(&zones)), zones)))).await;
        }
    }
}
