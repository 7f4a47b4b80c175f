//! Taking out of the disk cache what should not stay there, however much room it has.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{HashSet, Sequence};
use windlass_files::cache::disk::Disk;

use crate::owner::Owner;

/// How often it gives way to others who fill its disk.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A segment that no shard here lists goes once it has not been read for this many looks, or up to twice as
/// many. That outlasts a restart, and takes erased rows off the disks of a shard's earlier owners.
const LOOKS_PER_ROUND: u32 = 875;

pub(crate) async fn run(owner: Arc<Owner>) {
    let Some(disk) = &owner.cache.disk else { return };
    let (mut round_began, mut topology) = (disk.clock(), Sequence(0));
    for look in (1..=LOOKS_PER_ROUND).cycle() {
        owner.env.doze(LOOK_EVERY).await;
        let catalog = owner.log.current();
        let has_changed = std::mem::replace(&mut topology, catalog.topology_sequence()) != topology;
        // An empty cache is worth no other thread's wake-up.
        if disk.bytes() == 0 && look < LOOKS_PER_ROUND {
            continue;
        }
        let (mut unused_until, mut listed) = (0, HashSet::default());
        if look == LOOKS_PER_ROUND {
            for view in owner.tenures().iter().map(|tenure| &tenure.view).chain(&owner.followers.views()) {
                listed.extend(view.segments().iter().map(|segment| segment.name));
            }
            unused_until = std::mem::replace(&mut round_began, disk.clock());
        }
        let tidy = move |disk: &Disk| {
            if has_changed || unused_until > 0 {
                disk.remove_if(|name, used, database| {
                    (used <= unused_until && !listed.contains(&name))
                        || database.is_some_and(|id| catalog.is_database_dropped(id))
                });
            }
            disk.make_room(0);
        };
        owner.cache.on_disk(tidy).await;
    }
}
