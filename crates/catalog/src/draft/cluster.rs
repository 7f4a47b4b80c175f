//! The rules for membership, placement and the level.

use windlass_base::{Epoch, Incarnation, Level, ShardId};

use super::{Draft, Step};
use crate::duty::mark;
use crate::member::{is_outdated_release, query_role};
use crate::names::check_length;
use crate::records::{
    Assign, Child, Depart, Drain, FORGONE_ROWS, Forget, Join, Raise, Reshard, SetHold, Split,
};
use crate::{
    Change, Departure, Intent, Member, MemberState, NodeInfo, Position, RecordId, Refusal, Scope, Shard,
};

impl Draft<'_> {
    pub(super) fn member(&self, incarnation: Incarnation) -> Step<&Member> {
        Ok(self.catalog.member(incarnation).ok_or(Refusal::NotMember(incarnation))?)
    }

    pub(super) fn join(
        &mut self,
        node: &NodeInfo,
        follows: Option<Incarnation>,
        level: Level,
        joined_at: i64,
        nonce: u64,
    ) -> Step {
        check_length("node", &node.name)?;
        if windlass_base::obeys("A join must support the level") && level < self.catalog.level {
            return Err(Refusal::BinaryTooOld { supported: level, committed: self.catalog.level }.into());
        }
        if is_outdated_release(&node.version)
            && let Some(newer) = self.catalog.members().find(|it| it.level > level && it.name != node.name)
        {
            let (name, version) = (&newer.name, &newer.version);
            let why =
                format!("{name} is running release {version}, which does not work beside {}", node.version);
            return Err(Refusal::Invalid(why).into());
        }
        match self.catalog.member_named(&node.name) {
            Some(member) if member.nonce == nonce => return Ok(()),
            _ if self.catalog.last_run_of(&node.name) != follows => return Err(Refusal::Overtaken.into()),
            Some(member) => self.depart(member.incarnation, Departure::Replaced)?,
            None => {}
        }
        let NodeInfo { name, url, peer_address, version } = node.clone();
        let (incarnation, state) = (self.catalog.next.incarnation, MemberState::Active);
        let member = Member { incarnation, name, url, peer_address, version, level, state, joined_at, nonce };
        self.write(Scope::Cluster, &Join { member });
        Ok(())
    }

    pub(super) fn drain(&mut self, member: Incarnation) -> Step {
        if self.member(member)?.state == MemberState::Active {
            self.write(Scope::Cluster, &Drain { member });
        }
        Ok(())
    }

    pub(super) fn depart(&mut self, member: Incarnation, how: Departure) -> Step {
        if !self.catalog.has_departed(member) {
            self.clear_marks_of(member)?;
            self.write(Scope::Cluster, &Depart { member, how });
        }
        Ok(())
    }

    /// When two sides of a partition sideline each other, the first verdict wins outright.
    pub(super) fn check_verdict(&self, sender: Incarnation, intent: &Intent) -> Step {
        for member in intent.changes.iter().filter_map(Change::sidelined) {
            self.member(member)?;
            if self.catalog.is_sidelined(sender) {
                return Err(Refusal::Invalid("a sidelined member may sideline nobody".into()).into());
            }
        }
        Ok(())
    }

    /// Ends what lasts only as long as a member does.
    fn clear_marks_of(&mut self, incarnation: Incarnation) -> Step {
        let member = self.member(incarnation)?;
        let role = self.catalog.is_query_node(member).then(|| query_role(&member.name, false));
        let sidelining = self.catalog.is_sidelined(incarnation).then(|| mark(incarnation, None));
        let pins = self.catalog.pins_of(incarnation).map(|pin| pin.id.tombstone());
        let ends: Vec<_> = pins.chain(role).chain(sidelining).collect();
        ends.iter().try_for_each(|record| self.attach(&record.as_raw()))
    }

    pub(super) fn forget(&mut self, name: &str) -> Step {
        if self.catalog.member_named(name).is_some() {
            return Err(Refusal::Invalid(format!("node '{name}' is a member: stop it first")).into());
        }
        if self.catalog.roster.contains_key(name) {
            self.write(Scope::Cluster, &Forget { name });
        }
        Ok(())
    }

    pub(super) fn assign(
        &mut self,
        shard: ShardId,
        expected: Epoch,
        owner: Incarnation,
        home: &Option<String>,
    ) -> Step {
        let scope = Scope::Database(self.shard_at(shard, expected)?.database);
        self.may_own(owner)?;
        self.write(scope, &Assign { shard, owner, home: home.clone() });
        Ok(())
    }

    pub(super) fn split(
        &mut self,
        parent: ShardId,
        expected: Epoch,
        at: Position,
        owners: [Incarnation; 2],
    ) -> Step {
        let shard = self.shard_at(parent, expected)?;
        if shard.range.split(at).is_none() {
            return Err(
                Refusal::Invalid(format!("that split would leave part of shard {parent} empty")).into()
            );
        }
        owners.iter().try_for_each(|&owner| self.may_own(owner))?;
        let id = self.catalog.next.shard;
        let (low, high) = (Child { id, owner: owners[0] }, Child { id: id.next(), owner: owners[1] });
        self.write(Scope::Database(shard.database), &Split { parent, at, low, high });
        Ok(())
    }

    pub(super) fn reshard(
        &mut self,
        parents: &[(ShardId, Epoch)],
        forgotten: &[ShardId],
        children: &[(Position, Incarnation)],
    ) -> Step {
        let invalid = |why: &str| Refusal::Invalid(why.into());
        let shards: Vec<_> =
            parents.iter().map(|&(id, epoch)| self.shard_at(id, epoch)).collect::<Step<_>>()?;
        let starts: Vec<_> = children.iter().map(|&(start, _)| start).collect();
        Reshard::ranges(&shards, &starts).ok_or_else(|| invalid("the new shards do not cover the old"))?;
        if shards.iter().any(|shard| self.catalog.route(shard) != self.catalog.route(shards[0])) {
            return Err(invalid("shards whose writes take different routes cannot be merged").into());
        }
        // A child finds out which parent had which range from their manifests, and may look no further back.
        if shards.len() > 1 || !forgotten.is_empty() {
            self.have_manifests(&shards)?;
        }
        children.iter().try_for_each(|&(_, owner)| self.may_own(owner))?;
        let ids = (self.catalog.next.shard.0..).map(ShardId);
        let record = Reshard {
            parents: shards.iter().map(|shard| shard.id).collect(),
            forgotten: self.may_forget(forgotten),
            children: children
                .iter()
                .zip(ids)
                .map(|(&(start, owner), id)| (start, Child { id, owner }))
                .collect(),
        };
        self.write(Scope::Database(shards[0].database), &record);
        Ok(())
    }

    pub(super) fn have_manifests(&self, shards: &[&Shard]) -> Step {
        let manifested = self.catalog.manifested();
        match shards.iter().all(|it| manifested.contains(it.id)) {
            true => Ok(()),
            false => Err(Refusal::Invalid("a shard is not yet known to have a manifest".into()).into()),
        }
    }

    pub(super) fn raise(&mut self, level: Level, despite_hold: bool) -> Step {
        if level <= self.catalog.level {
            return Ok(());
        }
        if (self.catalog.has_hold() && !despite_hold) || self.catalog.firm_holds().next().is_some() {
            return Err(Refusal::Held.into());
        }
        let blockers = self.catalog.blockers(level);
        // With no member left to vouch for it, any level would pass.
        if !blockers.is_empty() || self.catalog.members.is_empty() {
            return Err(Refusal::RaiseBlocked { level, blockers }.into());
        }
        let passes = |row: RecordId| self.catalog.level < row.level() && row.level() <= level;
        // Below that level, feeds gave out cursors without a note.
        let may_have_cursors = passes(FORGONE_ROWS) && self.catalog.databases().next().is_some();
        self.write(Scope::Cluster, &Raise { level });
        self.put_all(may_have_cursors.then(|| self.catalog.feed_note()).as_slice())
    }

    pub(super) fn set_hold(&mut self, held: bool) -> Step {
        if held != self.catalog.held {
            self.write(Scope::Cluster, &SetHold { held });
        }
        Ok(())
    }

    /// A member that has begun to drain may already have seen itself without shards, and be about to leave.
    pub(super) fn may_own(&self, owner: Incarnation) -> Step {
        let (catalog, member) = (&self.catalog, self.member(owner)?);
        if catalog.is_query_node(member) {
            return Err(Refusal::Invalid(format!("'{}' is a query node", member.name)).into());
        }
        if !catalog.takes_work(member) && catalog.members().any(|member| catalog.takes_work(member)) {
            return Err(Refusal::Invalid(format!("incarnation {owner} is draining")).into());
        }
        Ok(())
    }

    /// The shard, if its epoch is the expected one and from an earlier entry: two tenures that began in one
    /// entry would share an epoch.
    pub(super) fn shard_at(&self, id: ShardId, expected: Epoch) -> Step<&Shard> {
        let shard = self.catalog.shard(id);
        let unmoved = shard.filter(|shard| shard.epoch == expected && expected.0 < self.catalog.sequence.0);
        Ok(unmoved.ok_or(Refusal::Moved(id))?)
    }
}
