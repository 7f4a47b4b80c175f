//! Putting a log entry back from memory.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use windlass_base::Sequence;
use windlass_blob::{Created, Swapped};
use windlass_catalog::{Catalog, Entry, Member};
use windlass_peer::Network;

use super::{Damage, ask};
use crate::history::read_packed;
use crate::replica::Replica;
use crate::stored::{entry_key, read_entry};
use crate::{Halt, LogError};

/// How many members are asked for an entry besides the coordinator, and how long they have.
const MEMBERS_ASKED: usize = 4;
const PATIENCE: Duration = Duration::from_secs(1);

/// The other members that are likeliest to be running, and to hold the newest entries.
pub(crate) fn likely_holders<'a>(
    network: &'a dyn Network,
    catalog: &'a Catalog,
) -> impl Iterator<Item = &'a Arc<Member>> {
    let coordinator = catalog.coordinator().and_then(|coordinator| catalog.member(coordinator));
    let members = coordinator.into_iter().chain(catalog.members().rev().take(MEMBERS_ASKED));
    members.filter(|member| *member.peer_address != **network.address())
}

/// Has the members that are likely to hold an entry put it back.
pub(crate) async fn ask_for_entry(network: &dyn Network, catalog: &Catalog, sequence: Sequence) {
    let others = likely_holders(network, catalog);
    join_all(others.map(|member| ask(network, catalog, member, Damage::Entry(sequence), PATIENCE))).await;
}

impl Replica {
    /// Makes sure that the bucket has an entry, if this node still holds it.
    pub async fn restore_entry(&self, sequence: Sequence) -> Result<(), LogError> {
        let Some(entry) = self.chain.copy_of(sequence) else { return Ok(()) };
        // First, or a bucket that was put back to an earlier state would be refilled entry by entry.
        self.check_newest().await?;
        self.put_back(&entry, true).await
    }

    /// Deals with a bucket in which this node's newest entry is not what it was.
    ///
    /// A bucket that lacks two entries in a row was emptied or put back to an earlier state, and has lost data
    /// too. One that lacks a joiner's newest entry is a copy of the cluster's.
    pub async fn restore_anchor(&self, anchor: &Entry) -> Result<(), LogError> {
        // Its key may merely have been freed.
        let packed = read_packed(&self.bucket, anchor.sequence).await?.and_then(|mut entries| entries.next());
        if packed.transpose()?.as_ref() == Some(anchor) {
            return Ok(());
        }
        let before = read_entry(&self.bucket, Sequence(anchor.sequence.0 - 1)).await;
        if let Err(error @ LogError::Unavailable(_)) = before {
            return Err(error);
        }
        let follows = before.is_ok_and(|before| before.is_some_and(|it| it.hash() == anchor.previous));
        self.put_back(anchor, follows && self.chain.identity.has_joined.load(SeqCst)).await
    }

    /// Halts if the bucket holds another sound entry in its place, or none and not `may_be_lost`.
    async fn put_back(&self, entry: &Entry, may_be_lost: bool) -> Result<(), LogError> {
        let (sequence, key, copy) = (entry.sequence, entry_key(entry.sequence), entry.object.clone());
        let wrong_bucket = |why| Err(self.chain.stop(Halt::WrongBucket(why)));
        let won = match self.bucket.get(&key).await? {
            Some(found) if found.body == copy => return Ok(()),
            Some(found) if Entry::decode(found.body.clone()).is_ok() => {
                return wrong_bucket(format!("its entry {sequence} is not the one this node read"));
            }
            Some(found) => matches!(self.bucket.swap(&key, &found.version, copy).await?, Swapped::Won(_)),
            None if may_be_lost => matches!(self.bucket.create(&key, copy).await?, Created::Won(_)),
            None => return wrong_bucket(format!("entry {sequence} is gone")),
        };
        if !won {
            return Err(LogError::Unavailable(format!("{key} changed while it was being repaired")));
        }
        self.note_repair(&key);
        Ok(())
    }

    /// Turns damage to the entry after this node's newest into a failed call, and has a peer repair it.
    pub async fn survive_next_entry(&self, error: LogError) -> LogError {
        let LogError::Halted(damaged @ Halt::Damaged(_)) = error else { return self.chain.escalate(error) };
        let catalog = self.chain.current();
        ask_for_entry(&*self.network, &catalog, catalog.sequence().next()).await;
        self.look_for_own_departure().await;
        self.chain.live().err().unwrap_or_else(|| LogError::Unavailable(damaged.to_string()))
    }
}
