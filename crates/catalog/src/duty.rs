//! Members that are off duty: those that their peers have sidelined, and those that an operator has cordoned.
//!
//! Such a member stays in the cluster and answers the requests that it gets, but holds no role. All of this is policy.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::Incarnation;

use crate::records::{CORDON, LIVENESS};
use crate::wire::Wire;
use crate::{Catalog, Change, Member, MemberState, Record, Refusal, Scope, wire_enum};

/// Why a member was sidelined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    Silent,
    /// Many of its packets are lost.
    Lossy,
    /// The store fails it, and works for others.
    Storeless,
}

wire_enum!(Ailment { 1 => Silent, 2 => Lossy, 3 => Storeless });

impl Ailment {
    /// The word that operators see.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Silent => "silent",
            Self::Lossy => "lossy",
            Self::Storeless => "storeless",
        }
    }
}

pub(crate) fn mark(member: Incarnation, ailment: Option<Ailment>) -> Record {
    let (key, body) = (member.encode().into(), ailment.map_or_else(Bytes::new, |it| it.encode().into()));
    Record { id: LIVENESS, skip_safe: false, tombstone: ailment.is_none(), scope: Scope::Cluster, key, body }
}

impl Change {
    pub fn sideline(member: Incarnation, ailment: Ailment) -> Self {
        Self::Attach(mark(member, Some(ailment)))
    }

    pub fn reinstate(member: Incarnation) -> Self {
        Self::Attach(mark(member, None))
    }

    /// The member that this change sidelines.
    pub(crate) fn sidelined(&self) -> Option<Incarnation> {
        let Self::Attach(Record { id: LIVENESS, tombstone: false, key, .. }) = self else { return None };
        Incarnation::decode(key).ok()
    }

    /// Puts a cordon round the zone or the node of this name, or takes it away.
    pub fn cordon(name: &str, is_on: bool) -> Self {
        let (scope, key, body) = (Scope::Cluster, Bytes::copy_from_slice(name.as_bytes()), Bytes::new());
        Self::Attach(Record { id: CORDON, skip_safe: false, tombstone: !is_on, scope, key, body })
    }
}

impl Catalog {
    pub fn sidelined(&self) -> impl Iterator<Item = (Incarnation, Ailment)> {
        let read = |it: &Record| Incarnation::decode(&it.key).ok().zip(Ailment::decode(&it.body).ok());
        self.attachments.of_type(LIVENESS).filter_map(read)
    }

    pub fn ailment(&self, member: Incarnation) -> Option<Ailment> {
        let key = (self.level >= LIVENESS.level()).then(|| member.encode())?;
        Ailment::decode(self.attachments.get(LIVENESS, Scope::Cluster, &key)?).ok()
    }

    pub fn is_sidelined(&self, member: Incarnation) -> bool {
        self.ailment(member).is_some()
    }

    /// The names of the zones and nodes that an operator has cordoned.
    pub fn cordons(&self) -> impl Iterator<Item = &str> {
        self.attachments.of_type(CORDON).filter_map(|it| str::from_utf8(&it.key).ok())
    }

    /// Whether `place` is the name of this node, or of its zone.
    pub fn is_in(&self, node: &str, place: &str) -> bool {
        node == place || self.zone_of(node) == Some(place)
    }

    /// Whether a cordon names this node or its zone.
    pub fn is_behind_cordon(&self, node: &str) -> bool {
        self.level >= CORDON.level() && self.cordons().any(|place| self.is_in(node, place))
    }

    /// Refuses a new cordon that would leave no member at work.
    pub(crate) fn check_cordon(&self, place: &str) -> Result<(), Refusal> {
        let would_work = |it: &Arc<Member>| {
            self.takes_work(it) && !self.is_behind_cordon(&it.name) && !self.is_in(&it.name, place)
        };
        match self.cordons().any(|it| it == place) || self.members().any(would_work) {
            true => Ok(()),
            false => Err(Refusal::Invalid(format!("no node outside '{place}' could take its work"))),
        }
    }

    /// Whether a cordon keeps work from a member. None does while nobody outside could do the work.
    pub fn is_cordoned(&self, member: &Member) -> bool {
        let can_work = |it: &Arc<Member>| {
            it.state == MemberState::Active
                && !self.is_sidelined(it.incarnation)
                && !self.is_behind_cordon(&it.name)
        };
        self.is_behind_cordon(&member.name) && self.workers().any(can_work)
    }

    pub fn is_set_aside(&self, member: &Member) -> bool {
        self.why_set_aside(member).is_some()
    }

    /// The word that operators see for a member that is sidelined or cordoned.
    pub fn why_set_aside(&self, member: &Member) -> Option<&'static str> {
        self.ailment(member.incarnation)
            .map(Ailment::as_str)
            .or_else(|| self.is_cordoned(member).then_some("cordoned"))
    }

    /// Whether others may rely on a member: it is not draining, sidelined or cordoned.
    pub fn is_on_duty(&self, member: &Member) -> bool {
        member.state == MemberState::Active && !self.is_set_aside(member)
    }

    /// The member that places shards and raises the level: the oldest that is fit to. It keeps the role while it drains.
    pub fn steward(&self) -> Option<&Arc<Member>> {
        let mut fit = self.workers().filter(|it| !self.is_set_aside(it));
        (self.level >= LIVENESS.level()).then(|| fit.next()).flatten().or_else(|| self.members().next())
    }

    pub fn is_steward(&self, member: Incarnation) -> bool {
        self.steward().is_some_and(|it| it.incarnation == member)
    }
}

#[test]
fn the_records_are_pinned() {
    let ailments = [Ailment::Silent, Ailment::Lossy, Ailment::Storeless];
    assert_eq!(ailments.map(|it| mark(Incarnation(5), Some(it)).body).concat(), [1, 2, 3]);
    let records = [Change::sideline(Incarnation(5), Ailment::Lossy), Change::cordon("b", true)].map(|it| {
        let Change::Attach(record) = it else { panic!("it is no attachment") };
        (record.id.0, [record.key, record.body].concat())
    });
    assert_eq!(records, [(84, vec![5, 2]), (86, b"b".to_vec())]);
}
