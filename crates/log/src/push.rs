//! Spreading a new entry, so that nodes need not poll for it.
//!
//! The sender cuts the members into a few stretches and gives each to its first member, which does the
//! same with the rest. A push is only a hint: whoever misses one finds the entry on its next tail read.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use windlass_base::Incarnation;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Entry, Member};
use windlass_peer::Service;

use crate::message::Request;
use crate::replica::Replica;

/// The most pushes that one node makes for one entry.
const FAN_OUT: usize = 12;
const PUSH_TIMEOUT: Duration = Duration::from_secs(1);

impl Replica {
    /// Sends an entry towards the members after `after`, up to and including `through`.
    pub fn push(&self, entry: &Entry, after: Incarnation, through: Incarnation) {
        let (catalog, doubts) = (self.current(), self.doubts.borrow());
        let wanted = |member: &&Arc<Member>| {
            member.incarnation != entry.author.incarnation && !doubts.suspects.contains(&member.incarnation)
        };
        let members: Vec<_> = catalog.members_between(after, through).filter(wanted).collect();
        for stretch in members.chunks(members.len().div_ceil(FAN_OUT).max(1)) {
            let (to, through) =
                (stretch[0].peer_address.as_str().into(), stretch[stretch.len() - 1].incarnation);
            let request = Request::Push { entry: entry.object.clone(), through }.encode().into();
            let network = self.network.clone();
            self.env
                .spawn(async move { timeout(PUSH_TIMEOUT, network.call(&to, Service::Log, request)).await });
        }
    }

    /// Applies a pushed entry and passes it on.
    pub async fn pushed(&self, object: Bytes, through: Incarnation) {
        let Ok(entry) = Entry::decode(object) else { return };
        if entry.cluster != self.current().cluster() || entry.sequence.0 == 0 {
            return;
        }
        let before = windlass_base::Sequence(entry.sequence.0 - 1);
        // First, because the entry may say who the members to pass it to are.
        if self.catch_up(before).await.and_then(|_| self.accept(entry.clone())).is_ok()
            && let Some(me) = self.me()
        {
            self.push(&entry, me, through);
        }
    }
}
