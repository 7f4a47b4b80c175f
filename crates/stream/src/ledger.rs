//! A writer's memory of batch IDs.
//!
//! A copy of a batch can arrive long after the first was acknowledged and its points overwritten, or
//! after it was refused and the client told that nothing was saved. So each ID is judged once, and
//! every copy gets that verdict. An ID is forgotten only when copies of it can be recognised without
//! it: it is below its receiver's low-water mark, or its receiver has left the cluster.

use std::collections::BTreeMap;

use windlass_base::{HashMap, Incarnation};
use windlass_batch::BatchId;

use crate::judge::{Awaited, Judge};

#[derive(Default)]
pub struct Ledger {
    receivers: HashMap<Incarnation, Account>,
}

/// The batches of one receiver.
#[derive(Default)]
pub struct Account {
    low_water: BatchId,
    verdicts: BTreeMap<BatchId, Awaited>,
}

/// Whether a batch has been seen before.
pub enum Sighting {
    First(Judge, Awaited),
    Again(Awaited),
    /// Its receiver no longer waits for it.
    Forgotten,
}

impl Ledger {
    pub fn account(&mut self, receiver: Incarnation, low_water: BatchId) -> &mut Account {
        let account = self.receivers.entry(receiver).or_default();
        account.low_water = account.low_water.max(low_water);
        while let Some(done) = account.verdicts.first_entry().filter(|first| *first.key() < low_water) {
            drop(done.remove());
        }
        account
    }

    /// Whether a later batch has shown that nobody waits for this one.
    pub fn is_given_up(&self, receiver: Incarnation, id: BatchId) -> bool {
        self.receivers.get(&receiver).is_some_and(|account| account.is_finished_with(id))
    }

    /// For each receiver, the first ID that it may still wait for.
    pub fn low_waters(&self) -> HashMap<Incarnation, u64> {
        self.receivers.iter().map(|(&receiver, account)| (receiver, account.low_water.0)).collect()
    }

    /// The caller must ignore these receivers from now on.
    pub fn forget(&mut self, has_departed: impl Fn(Incarnation) -> bool) {
        self.receivers.retain(|&receiver, _| !has_departed(receiver));
    }
}

impl Account {
    fn is_finished_with(&self, id: BatchId) -> bool {
        windlass_base::obeys("IDs below the low-water mark are ignored") && id < self.low_water
    }

    pub fn sight(&mut self, id: BatchId) -> Sighting {
        if self.is_finished_with(id) {
            return Sighting::Forgotten;
        }
        if let Some(verdict) =
            self.verdicts.get(&id).filter(|_| windlass_base::obeys("The owner remembers a batch's ID"))
        {
            return Sighting::Again(verdict.clone());
        }
        let (judge, verdict) = Judge::new();
        Sighting::First(judge, self.verdicts.entry(id).or_insert(verdict).clone())
    }
}
