//! Pins, by which others than a shard's owner keep its objects from being deleted.
//!
//! A reader commits its pin and then reads a manifest. An owner unlists segments and then reads the tail. So either the
//! owner sees the pin, or the reader never sees those segments.
//!
//! A pin has no expiry time. It ends with its member, or by a commit that anybody may make. Its reader then fails and
//! says so, and never answers from less.

use std::fmt;

use bytes::Bytes;
use windlass_base::{Incarnation, ShardId};

use crate::records::PIN;
use crate::wire::Wire;
use crate::{Catalog, Change, Record, Scope, Shard, wire_enum, wire_struct};

/// No two pins ever have the same, so ending one cannot end a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PinId {
    /// `None` for a reader that is no member.
    pub holder: Option<Incarnation>,
    /// `None` for every shard.
    pub shard: Option<ShardId>,
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pin {
    pub id: PinId,
    pub kind: PinKind,
    /// Those of its shard, whose segments it keeps too.
    pub ancestors: Vec<ShardId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinKind {
    /// The holder follows the shard. A segment goes once the holder has said that it does not read it.
    Follower,
    /// The same for the scans that a member began while it owned the shard. It is committed with the move.
    FormerOwner,
    /// Somebody is copying the bucket. No segment or slot goes, and the catalog takes nothing that relies on a flush. So
    /// a manifest from any time during the pin suits the catalog of any later one.
    Copy {
        /// A sign of life. Only a pin that stands can be renewed.
        renewals: u64,
    },
}

wire_struct!(PinId { holder, shard, number });
wire_enum!(PinKind { 1 => Follower, 2 => FormerOwner, 3 => Copy { renewals } });

impl PinId {
    /// The change that ends the pin, if it stands.
    pub fn end(self) -> Change {
        Change::Attach(self.tombstone())
    }

    pub(crate) fn tombstone(self) -> Record {
        let (scope, key, body) = (Scope::Cluster, self.encode().into(), Bytes::new());
        Record { id: PIN, skip_safe: false, tombstone: true, scope, key, body }
    }
}

impl fmt::Display for PinId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "pin {:x}", self.number)?;
        self.shard.map_or(Ok(()), |shard| write!(f, " on shard {shard}"))
    }
}

impl Pin {
    pub fn on(shard: &Shard, holder: Incarnation, kind: PinKind, number: u64) -> Self {
        let id = PinId { holder: Some(holder), shard: Some(shard.id), number };
        Self { id, kind, ancestors: shard.ancestors.clone() }
    }

    pub fn for_copy(number: u64, renewals: u64) -> Self {
        let id = PinId { holder: None, shard: None, number };
        Self { id, kind: PinKind::Copy { renewals }, ancestors: Vec::new() }
    }

    /// Whether it keeps the segments that `writer` wrote.
    pub fn keeps(&self, writer: ShardId) -> bool {
        self.id.shard.is_none_or(|shard| shard == writer) || self.ancestors.contains(&writer)
    }

    pub fn change(&self) -> Change {
        Change::Attach(self.record())
    }

    pub(crate) fn record(&self) -> Record {
        let body = (self.kind, self.ancestors.clone()).encode().into();
        Record { tombstone: false, body, ..self.id.tombstone() }
    }

    pub(crate) fn read(record: &Record) -> Option<Self> {
        let (kind, ancestors) = Wire::decode(&record.body).ok()?;
        Some(Self { id: PinId::decode(&record.key).ok()?, kind, ancestors })
    }
}

/// Whether a record keeps the pin of a backup alive, which then goes on to its end.
pub(crate) fn is_renewal(record: &Record) -> bool {
    record.id == PIN && Pin::read(record).is_some_and(|it| matches!(it.kind, PinKind::Copy { renewals: 1.. }))
}

impl Catalog {
    /// Those with no holder come first.
    pub fn pins(&self) -> impl Iterator<Item = Pin> {
        self.attachments.of_type(PIN).filter_map(Pin::read)
    }

    pub fn pins_of(&self, holder: Incarnation) -> impl Iterator<Item = Pin> {
        let start = Some(holder).encode();
        self.attachments.of_type(PIN).filter(move |it| it.key.starts_with(&start)).filter_map(Pin::read)
    }

    pub fn has_pin(&self, id: PinId) -> bool {
        self.attachments.get(PIN, Scope::Cluster, &id.encode()).is_some()
    }

    /// The pins of [`PinKind::Copy`].
    pub fn copy_pins(&self) -> impl Iterator<Item = Pin> {
        self.pins().take_while(|pin| pin.id.holder.is_none())
    }

    pub fn is_being_copied(&self) -> bool {
        self.copy_pins().next().is_some()
    }
}
