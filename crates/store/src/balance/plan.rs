//! Which keys to move, and where. There is no I/O here.
//!
//! A disk's *capacity* is what the store holds on it and could still put there. The aim is that all disks are equally
//! full, which is when the sum of `load² / capacity` is least. Each move lowers that sum, so none is ever undone
//! unless the data changes.

use std::collections::BTreeMap;

use super::sizes::{Size, Sizes};
use crate::layout::{GroupId, Slot};
use crate::state::routes::{Map, Part, SLICES};

/// A move takes several slices up to this size, which bounds the work that a failure wastes.
const MOVE_BYTES: u64 = 256 << 20;

/// No move is made for less than this, or than this share of the mean load of a disk.
const WORTH_BYTES: f64 = (1 << 20) as f64;
const WORTH_SHARE: f64 = 0.05;

/// Evening out begins when some disk is this much fuller or emptier than the whole store, and goes on while any move
/// is worth making. Hashing alone stays within this once a store holds much, so steady writing moves nothing.
const UNEVEN_SHARE: f64 = 0.2;

/// With less than this many times `--min-free`, a disk is relieved of whatever can go elsewhere.
const TIGHT: u64 = 2;

pub struct Disk {
    pub free: u64,
    pub min_free: u64,
}

pub struct Holding {
    pub replicas: Vec<Slot>,
    pub sizes: Sizes,
    /// Whether the group may be given keys.
    pub is_open: bool,
}

pub struct Survey {
    pub map: Map,
    pub disks: BTreeMap<Slot, Disk>,
    pub groups: BTreeMap<GroupId, Holding>,
}

/// For each disk, how full it is and its capacity.
type Fills = BTreeMap<Slot, (f64, f64)>;

impl Survey {
    /// A move off a disk that is nearly full, so that puts to those keys go on. The smallest comes first.
    pub fn rescue(&self, resting: &[Part]) -> Option<(Part, GroupId)> {
        let is_tight =
            |slot: &Slot| self.disks.get(slot).is_some_and(|it| it.free < it.min_free.saturating_mul(TIGHT));
        let tight = self.data_groups().filter(|(_, group)| group.replicas.iter().any(is_tight));
        let parts = tight.flat_map(|(id, group)| {
            self.map.directories().filter_map(move |name| {
                let size = group.sizes.get(name).cloned().unwrap_or_default();
                let mut slices = self.movable(name, *id, resting);
                slices.sort_by_key(|slice| size.bytes_in(*slice));
                let (mut bytes, mut taken) = (0, 0);
                for slice in slices {
                    if taken == 0 || bytes + size.bytes_in(slice) <= MOVE_BYTES {
                        (bytes, taken) = (bytes + size.bytes_in(slice), taken | 1 << slice);
                    }
                }
                (taken != 0).then(|| (bytes, Part { directory: name.clone(), slices: taken }))
            })
        });
        let (bytes, part) = parts.min_by_key(|(bytes, _)| *bytes)?;
        let homes =
            |id: GroupId| self.map.directories().filter(|it| !self.movable(it, id, &[]).is_empty()).count();
        let targets = self.data_groups().filter(|(_, group)| self.has_room(group, bytes));
        targets.min_by_key(|(id, group)| (homes(**id), lasting(group))).map(|(id, _)| (part, *id))
    }

    pub fn is_uneven(&self) -> bool {
        let fills = self.fills();
        let (load, capacity) =
            fills.values().fold((0.0, 0.0), |(l, c), (fill, size)| (l + fill * size, c + size));
        fills.values().any(|(fill, _)| (fill - load / capacity).abs() > UNEVEN_SHARE * load / capacity)
    }

    /// A move that evens the disks out, if any is worth making.
    pub fn evening(&self, resting: &[Part]) -> Option<(Part, GroupId)> {
        let fills = self.fills();
        let mean_load =
            fills.values().map(|(fill, capacity)| fill * capacity).sum::<f64>() / fills.len() as f64;
        let worth = WORTH_BYTES.max(WORTH_SHARE * mean_load);
        let loads: BTreeMap<GroupId, u64> =
            self.groups.iter().map(|(id, group)| (*id, lasting(group))).collect();
        let mut pairs = Vec::new();
        for (from, source) in self.data_groups() {
            for (to, target) in self.data_groups().filter(|(_, group)| self.has_room(group, MOVE_BYTES)) {
                let ideal = ideal_move(&fills, &source.replicas, &target.replicas).filter(|it| it.0 >= worth);
                let Some((bytes, gain)) = ideal else { continue };
                // Disks can be even with all keys in a few groups, whose leaders would then do all the work.
                let surplus = loads[from].saturating_sub(loads[to]) as f64;
                let evens_groups = surplus / 2.0 >= worth;
                let bytes = if evens_groups { bytes.min(surplus / 2.0) } else { bytes };
                pairs.push((
                    (evens_groups, if evens_groups { surplus } else { gain }),
                    gain,
                    bytes as u64,
                    *from,
                    *to,
                ));
            }
        }
        pairs.sort_by(|a, b| (b.0, b.1).partial_cmp(&(a.0, a.1)).expect("capacities are positive"));
        pairs.into_iter().find_map(|(_, _, ideal, from, to)| {
            let parts = self.groups[&from].sizes.iter().filter_map(|(name, size)| {
                let (bytes, slices) = choose_slices(self.movable(name, from, resting), size, ideal)?;
                Some((bytes, Part { directory: name.clone(), slices }))
            });
            let parts = parts.filter(|(bytes, _)| self.has_room(&self.groups[&to], *bytes));
            parts.min_by_key(|(bytes, _)| bytes.abs_diff(ideal)).map(|(_, part)| (part, to))
        })
    }

    pub fn bytes_in(&self, part: &Part) -> u64 {
        let sizes = self.groups.values().filter_map(|group| group.sizes.get(&part.directory));
        sizes
            .flat_map(|size| &size.slices)
            .filter(|(slice, _)| part.has_slice(usize::from(**slice)))
            .map(|it| it.1)
            .sum()
    }

    fn data_groups(&self) -> impl Iterator<Item = (&GroupId, &Holding)> {
        self.groups.iter().filter(|(id, _)| **id != GroupId::ROOT)
    }

    /// The slices of a directory that are on `group` and are not resting.
    fn movable(&self, directory: &str, group: GroupId, resting: &[Part]) -> Vec<usize> {
        let Some(route) = self.map.route(directory, 0) else { return Vec::new() };
        let rests = |slice: usize| resting.iter().any(|it| it.directory == directory && it.has_slice(slice));
        (0..SLICES).filter(|slice| route.group_of_slice(*slice) == group && !rests(*slice)).collect()
    }

    /// Whether a group can take `bytes` and still be well clear of needing relief itself.
    fn has_room(&self, group: &Holding, bytes: u64) -> bool {
        let is_roomy =
            |disk: &Disk| disk.free.saturating_sub(bytes) >= disk.min_free.saturating_mul(TIGHT + 1);
        group.is_open && group.replicas.iter().all(|slot| self.disks.get(slot).is_some_and(is_roomy))
    }

    fn fills(&self) -> Fills {
        let fill = |(slot, disk): (&Slot, &Disk)| {
            let load: u64 = self.groups.values().filter(|it| it.replicas.contains(slot)).map(lasting).sum();
            let capacity = (load + disk.free.saturating_sub(disk.min_free)).max(1) as f64;
            (*slot, (load as f64 / capacity, capacity))
        };
        self.disks.iter().map(fill).collect()
    }
}

fn lasting(group: &Holding) -> u64 {
    group.sizes.values().map(Size::lasting).sum()
}

/// The number of bytes whose move between two groups would lower the sum most, and by how much.
fn ideal_move(fills: &Fills, from: &[Slot], to: &[Slot]) -> Option<(f64, f64)> {
    let (mut slope, mut curve) = (0.0, 0.0);
    for (slots, others, sign) in [(from, to, 1.0), (to, from, -1.0)] {
        for slot in slots.iter().filter(|slot| !others.contains(slot)) {
            let (fill, capacity) = fills.get(slot)?;
            (slope, curve) = (slope + sign * fill, curve + 1.0 / capacity);
        }
    }
    (slope > 0.0).then(|| (slope / curve, slope * slope / curve))
}

/// Slices that come to about `ideal` bytes, and their size. Anything under twice that is a gain. The same share of
/// the empty slices goes with them, so that later puts are spread in the same way.
fn choose_slices(slices: Vec<usize>, size: &Size, ideal: u64) -> Option<(u64, u128)> {
    let is_busy_log = |slice: &usize| *slice == 0 && 2 * size.recent > size.bytes_in(0);
    let (mut filled, mut empty): (Vec<usize>, Vec<usize>) =
        slices.into_iter().filter(|it| !is_busy_log(it)).partition(|slice| size.bytes_in(*slice) > 0);
    filled.sort_by_key(|slice| std::cmp::Reverse(size.bytes_in(*slice)));
    let (mut bytes, mut taken) = (0, 0u128);
    for slice in &filled {
        let limit = if taken == 0 { ideal + ideal / 2 } else { ideal.min(MOVE_BYTES) };
        if bytes + size.bytes_in(*slice) <= limit {
            (bytes, taken) = (bytes + size.bytes_in(*slice), taken | 1 << slice);
        }
    }
    empty.retain(|slice| *slice > 0 && taken > 1);
    empty.truncate((empty.len() as f64 * bytes as f64 / size.lasting().max(1) as f64) as usize);
    (taken != 0).then(|| (bytes, empty.into_iter().fold(taken, |all, slice| all | 1 << slice)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Layout;
    use crate::state::routes::MapStep;

    const GIB: u64 = 1 << 30;

    /// A store with disks of these sizes, in which group 1 holds one directory with 1 GiB in each nested slice.
    struct Model {
        layout: Layout,
        sizes: Vec<u64>,
        map: Map,
    }

    impl Model {
        fn new(peers: &str, sizes: &[u64]) -> Self {
            let mut map = Map::default();
            map.apply(&MapStep::Spread { directory: "a/b/".into(), candidates: vec![GroupId(1)] }, 1);
            Self { layout: Layout::parse(peers).unwrap().0, sizes: sizes.to_vec(), map }
        }

        fn slices_on(&self, group: GroupId) -> Vec<u8> {
            let route = self.map.route("a/b/", 0).unwrap();
            (1..SLICES as u8).filter(|slice| route.group_of_slice(*slice as usize) == group).collect()
        }

        fn load(&self, slot: Slot) -> u64 {
            let held = self.layout.groups().filter(|group| self.layout.replicas(*group).contains(&slot));
            held.map(|group| self.slices_on(group).len() as u64).sum()
        }

        fn survey(&self) -> Survey {
            let disk =
                |slot: Slot| Disk { free: (self.sizes[slot.index()] - self.load(slot)) * GIB, min_free: 0 };
            let holding = |group| {
                let size = Size {
                    slices: self.slices_on(group).into_iter().map(|it| (it, GIB)).collect(),
                    recent: 0,
                };
                let sizes = [("a/b/".to_owned(), size)].into_iter().collect();
                Holding { replicas: self.layout.replicas(group), sizes, is_open: true }
            };
            Survey {
                map: self.map.clone(),
                disks: self.layout.slots().map(|slot| (slot, disk(slot))).collect(),
                groups: self.layout.groups().map(|group| (group, holding(group))).collect(),
            }
        }

        /// Makes moves until none is left, and returns how many slices moved.
        fn settle(&mut self) -> u32 {
            let mut moved = 0;
            while let Some((part, to)) = self.survey().evening(&[]) {
                moved += part.slices.count_ones();
                let id = u64::from(moved);
                let (begin, decide) =
                    (MapStep::Begin { part, to: Some(to) }, MapStep::Decide { id, is_done: true });
                [begin, decide, MapStep::Forget { id }]
                    .iter()
                    .for_each(|step| drop(self.map.apply(step, id)));
            }
            moved
        }
    }

    #[test]
    fn nine_disks_become_even_with_no_slice_moved_twice_and_every_group_used() {
        let mut model = Model::new("a:1,b:1,c:1,d:1,e:1,f:1,g:1,h:1,i:1", &[1000; 9]);
        let moved = model.settle();
        assert!(moved <= 127 && !model.survey().is_uneven(), "{moved}");
        let shares: Vec<usize> = model.layout.groups().skip(1).map(|it| model.slices_on(it).len()).collect();
        assert!(shares.iter().all(|share| (7..=21).contains(share)), "{shares:?}");
    }

    #[test]
    fn larger_disks_take_more_and_three_disks_move_nothing() {
        let mut model = Model::new("a:1,b:1,c:1+d:1,e:1,f:1", &[200, 200, 200, 600, 600, 600]);
        model.settle();
        assert!((30..=36).contains(&model.load(Slot(0))), "{}", model.load(Slot(0)));
        assert_eq!(Model::new("a:1,b:1,c:1", &[200, 400, 900]).settle(), 0);
    }
}
