//! A group's record of the moves that brought it keys, from level 3 on.
//!
//! If the root group and a move's source both go back to before it, nothing else tells the source's old copies from keys
//! that only it has. `balance::merge` reads these.

use imbl::OrdMap;

use super::routes::{Edition, Part};
use crate::codec::codec;
use crate::layout::GroupId;

/// Of all that `from` had in these slices by a map before `before`, what this group lacks has been deleted or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub slices: u128,
    pub from: GroupId,
    pub before: Edition,
}
codec!(struct Receipt { slices, from, before });

/// By directory. They pass on with their slices, and stay when those leave the map. There is one at most for each slice and group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts(OrdMap<String, Vec<Receipt>>);
codec!(struct Receipts { 0 });

impl Receipts {
    pub fn of(&self, directory: &str) -> &[Receipt] {
        self.0.get(directory).map_or(&[], Vec::as_slice)
    }

    /// Cut down to the slices of `part`.
    pub fn within(&self, part: &Part) -> Vec<Receipt> {
        narrowed(self.of(&part.directory), part.slices)
    }

    /// Puts `receipts` in the place of all that there are for `part`.
    pub(super) fn replace(&mut self, part: &Part, receipts: &[Receipt]) {
        let all =
            [narrowed(self.of(&part.directory), !part.slices), narrowed(receipts, part.slices)].concat();
        match all.is_empty() {
            true => self.0.remove(&part.directory),
            false => self.0.insert(part.directory.clone(), all),
        };
    }
}

fn narrowed(receipts: &[Receipt], slices: u128) -> Vec<Receipt> {
    let each = receipts.iter().map(|it| Receipt { slices: it.slices & slices, ..*it });
    each.filter(|it| it.slices != 0).collect()
}
