//! Parts whose segments another database wrote.
//!
//! A database that is restored from another's past lists that one's segments where they lie. Its tables have other IDs,
//! and a region cannot always be put in those. So the region for which a part counted there stays as it was, with the loan.

use windlass_base::{DatabaseId, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Places, Region};
use windlass_segment::Renumbering;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Part;

/// One step of a part from a database to its copy. The part's summary has the renumbering for each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Loan {
    pub lender: DatabaseId,
    /// In the lender's table IDs.
    pub visible: Region,
}

impl Part {
    /// The part as a copy of `lender` lists it. `None` if it has none of the copy's tables.
    pub fn lent(mut self, lender: DatabaseId, tables: &Renumbering) -> Option<Self> {
        self.summary.tables = tables.of_all(&self.summary.tables)?;
        self.summary.renumbered.extend([tables.clone()]);
        self.loans.push(Loan { lender, visible: std::mem::take(&mut self.visible) });
        Some(self)
    }

    /// One of this volume's parts, lent as the volume was. `None` if it did not count for a lender, who so may have deleted it.
    pub fn lend_along(&self, listed: Self) -> Option<Self> {
        self.loans.iter().zip(self.summary.renumbered.iter()).try_fold(listed, |part, (loan, tables)| {
            let part = Self { visible: part.visible.intersect(&loan.visible)?, ..part };
            if part.may_reach(&Region::ALL) { part.lent(loan.lender, tables) } else { None }
        })
    }

    /// Whether it, or a part in this volume, lies in another database's folder.
    pub fn has_loans(&self) -> bool {
        !self.loans.is_empty() || self.volume.as_ref().is_some_and(|volume| volume.has_loans)
    }

    /// Tells the parts of one segment apart that counted for different regions of a lender. It is 0 without loans.
    pub fn loans_hash(&self) -> u64 {
        self.loans.iter().fold(0, |hash, Loan { lender, visible }| {
            xxh3_64_with_seed(
                &(*lender, Vec::from_iter(visible.ranges().iter().map(|it| it.1))).encode(),
                hash,
            )
        })
    }

    /// Whether all of its segment counts, as far as its shard's range goes.
    pub fn is_whole(&self) -> bool {
        self.visible.is_all() && self.loans.iter().all(|loan| loan.visible.is_all())
    }

    /// The series of a table that count, if any do.
    pub fn places(&self, mut table: TableId) -> Option<Places> {
        let mut places = self.visible.places(table)?;
        for (loan, tables) in self.loans.iter().zip(self.summary.renumbered.iter()).rev() {
            table = tables.former(table)?;
            places = places.and(&loan.visible.places(table)?)?;
        }
        Some(places)
    }
}
