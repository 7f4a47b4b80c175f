//! The latest points' values, to tell a message that comes again from one that would overwrite another.

use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::fast::FixedState;

/// At least so many are remembered.
pub const POINTS: usize = 500_000;

#[derive(Default)]
pub struct Recent {
    /// Hashes of points and of their values. The first map is the newer.
    values: [HashMap<u64, u64>; 2],
    /// The points that are new in the request under way, each after the offset of its line.
    unsaved: Vec<(usize, u64)>,
}

impl Recent {
    /// Remembers the values of the line at `offset`, unless one of its points has had another.
    pub fn admits(&mut self, offset: usize, values: impl Iterator<Item = (impl Hash, impl Hash)>) -> bool {
        let (hasher, mut new) = (FixedState::default(), Vec::new());
        for (point, value) in values.map(|(point, value)| (hasher.hash_one(point), hasher.hash_one(value))) {
            match self.values.iter().find_map(|it| it.get(&point)) {
                Some(had) if *had != value => return false,
                Some(_) => {}
                None => new.push((point, value)),
            }
        }
        if self.values[0].len() >= POINTS {
            self.values = [HashMap::default(), std::mem::take(&mut self.values[0])];
        }
        self.unsaved.extend(new.iter().map(|&(point, _)| (offset, point)));
        self.values[0].extend(new);
        true
    }

    /// Forgets the lines at these offsets, since nothing of them is there to overwrite.
    pub fn settle(&mut self, refused: &[usize]) {
        for (_, point) in
            std::mem::take(&mut self.unsaved).iter().filter(|it| refused.binary_search(&it.0).is_ok())
        {
            self.values.iter_mut().for_each(|it| _ = it.remove(point));
        }
    }
}
