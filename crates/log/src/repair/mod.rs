//! Repairing the catalog's objects from the copies that are left.
//!
//! | Damaged or missing | Good copy |
//! |---|---|
//! | A recent entry | The memory of the nodes that applied it |
//! | The checkpoint's root | The root that a node holds, and the entries since |
//! | A run of the checkpoint | The log, from the base on if the level has fallen |
//! | The base | The checkpoint |
//!
//! No damage stops a running node. What has no good copy fails the calls that need it, with the object's name.

mod checkpoint;
mod entries;
mod scrub;

use std::time::Duration;

use tokio::time::timeout;
use windlass_base::Sequence;
use windlass_catalog::checkpoint::RunId;
use windlass_catalog::records::PEER_V2;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Member, wire_enum};
use windlass_peer::{Network, Service};

pub(crate) use self::checkpoint::{Repairs, repair_checkpoints};
pub(crate) use self::entries::{ask_for_entry, likely_holders};
pub(crate) use self::scrub::scrub;
use crate::message::Request;
use crate::replica::Replica;

/// What a node could not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Damage {
    Entry(Sequence),
    Root,
    Run(RunId),
}

wire_enum!(Damage { 1 => Entry(sequence), 2 => Root, 3 => Run(id) });

/// Asks a member to repair something in its own bucket, and waits until it has tried.
async fn ask(network: &dyn Network, catalog: &Catalog, member: &Member, damage: Damage, patience: Duration) {
    if catalog.level() >= PEER_V2.level() {
        let (address, request) = (member.peer_address.as_str().into(), Request::Repair(damage).encode());
        let _ = timeout(patience, network.call(&address, Service::Log, request.into())).await;
    }
}

impl Replica {
    /// Answers [`ask`]. The asker reads the object again to learn how it went.
    pub async fn repair_for_peer(&self, damage: Damage) {
        let _ = match damage {
            Damage::Entry(sequence) => self.restore_entry(sequence).await,
            Damage::Root | Damage::Run(_) => {
                self.repairs.note_asked();
                self.repair(damage, "another node cannot read it".into()).await
            }
        };
    }

    fn note_repair(&self, what: &str) {
        tracing::warn!("repaired {what}");
        self.env
            .metrics()
            .counter("catalog_repairs", "Damaged catalog objects that this node repaired")
            .inc();
    }
}
