//! A share of a table's series that can be named without knowing any of them.

use windlass_base::ColumnId;
use windlass_batch::{PlaceBy, Places};

/// The series whose places lie from `first` to `last`, both included. If the table is stored in the order of those places,
/// its owners read nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stripe {
    pub by: PlaceBy,
    pub first: u64,
    pub last: u64,
}

impl Stripe {
    /// One of `count` that together have each series once. The series with one value of the tag are in one of them.
    pub fn nth(by: Option<ColumnId>, index: u32, count: u32) -> Self {
        let start = |index: u32| (u64::from(index) << u32::BITS) / u64::from(count);
        let last = (start(index + 1) - 1) << u32::BITS | u64::from(u32::MAX);
        Self { by: PlaceBy(by), first: start(index) << u32::BITS, last }
    }

    pub fn places(self) -> Places {
        Places::new(self.by, self.first..=self.last)
    }

    /// Whether it has the series with this key.
    #[inline]
    pub fn has(self, key: &[u8]) -> bool {
        (self.first..=self.last).contains(&self.by.place(key))
    }
}

#[test]
fn stripes_adjoin_and_cover_every_place() {
    for count in [1, 2, 3, 7, 4096] {
        let stripes = Vec::from_iter((0..count).map(|index| Stripe::nth(None, index, count)));
        assert_eq!((stripes[0].first, stripes[stripes.len() - 1].last), (0, u64::MAX));
        assert!(stripes.windows(2).all(|it| it[0].last + 1 == it[1].first && it[1].first as u32 == 0));
    }
}
