//! Members coming and going.

use std::sync::Arc;

use windlass_base::{DecodeError, Incarnation};

use super::{Effect, Event, ensure};
use crate::{Catalog, Departure, Member, MemberState, RosterEntry, Scope, Shard, wire_enum, wire_struct};

const NO_MEMBER: DecodeError = DecodeError("a record names an incarnation that is not a member");

wire_enum!(MemberState { 0 => Active, 1 => Draining });
wire_enum!(Departure { 0 => Left, 1 => Evicted, 2 => Replaced });
wire_struct!(Member { incarnation, name, url, peer_address, version, level, state, joined_at, nonce });
wire_struct!(RosterEntry { name, incarnation, version, level, level_since, departure });

/// Adds a member under the next incarnation, and notes it on the roster.
#[derive(Debug)]
pub(crate) struct Join {
    pub member: Member,
}

wire_struct!(Join { member });

impl Event for Join {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let member = self.member;
        ensure(member.incarnation == catalog.next.incarnation, "a join is out of turn")?;
        ensure(member.level >= catalog.level, "a joiner is below the level")?;
        ensure(catalog.member_named(&member.name).is_none(), "a joiner's name is taken")?;
        let before = catalog.roster.get(&member.name).filter(|before| before.level == member.level);
        let entry = RosterEntry {
            name: member.name.clone(),
            incarnation: member.incarnation,
            version: member.version.clone(),
            level: member.level,
            level_since: before.map_or(member.joined_at, |before| before.level_since),
            departure: None,
        };
        catalog.next.incarnation = member.incarnation.next();
        catalog.roster.insert(member.name.clone(), entry);
        catalog.members.insert(member.incarnation, Arc::new(member));
        Ok(())
    }
}

/// Marks a member as draining.
#[derive(Debug)]
pub(crate) struct Drain {
    pub member: Incarnation,
}

wire_struct!(Drain { member });

impl Event for Drain {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        Arc::make_mut(catalog.members.get_mut(&self.member).ok_or(NO_MEMBER)?).state = MemberState::Draining;
        Ok(())
    }
}

/// Removes a member, leaving its shards without an owner and its name on the roster.
#[derive(Debug)]
pub(crate) struct Depart {
    pub member: Incarnation,
    pub how: Departure,
}

wire_struct!(Depart { member, how });

impl Event for Depart {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let member = catalog.members.remove(&self.member).ok_or(NO_MEMBER)?;
        catalog.roster.get_mut(&member.name).ok_or(NO_MEMBER)?.departure = Some(self.how);
        let orphans: Vec<_> = catalog.shards_of(self.member).cloned().collect();
        orphans.iter().try_for_each(|shard| {
            catalog.replace_shards(&[shard.id], vec![Shard { owner: None, ..Shard::clone(shard) }])
        })
    }
}

/// Takes the name of a node that is not a member off the roster.
#[derive(Debug)]
pub(crate) struct Forget<'a> {
    pub name: &'a str,
}

wire_struct!(Forget<'a> { name });

impl Event for Forget<'_> {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        ensure(catalog.member_named(self.name).is_none(), "a member would be forgotten")?;
        catalog.roster.remove(self.name);
        Ok(())
    }
}
