//! The rules for [pins](crate::pin).

use imbl::ordmap::DiffItem;
use windlass_base::{ShardId, obeys};

use super::{Draft, Step};
use crate::records::{BORROWER, MANIFESTED, PIN, PROGRESS};
use crate::wire::Wire;
use crate::{Change, Intent, PastChange, Pin, PinId, PinKind, Record, Refusal, RollupChange};

/// Whether an intent only puts or ends a pin that no member holds.
pub(super) fn is_an_outsiders(intent: &Intent) -> bool {
    matches!(&intent.changes[..], [Change::Attach(record)]
        if record.id == PIN && PinId::decode(&record.key).is_ok_and(|id| id.holder.is_none()))
}

/// Whether a change would be untrue beside a manifest from before it. Every kind is named, so that a new one is judged too.
pub(super) fn relies_on_a_flush(change: &Change) -> bool {
    use Change::*;
    match change {
        RaiseFloor { .. } | FreeSlots { .. } | CloseStream { .. } | RetireDeletes { .. } => true,
        Attach(record) => [MANIFESTED, PROGRESS, BORROWER].contains(&record.id),
        Rollup { change, .. } => match change {
            RollupChange::Seal { .. } => true,
            RollupChange::Create { .. }
            | RollupChange::Hide { .. }
            | RollupChange::Unhide { .. }
            | RollupChange::Destroy { .. }
            | RollupChange::Close { .. } => false,
        },
        Past(change) => match **change {
            PastChange::EndGrafts { .. } => true,
            PastChange::Cut { .. }
            | PastChange::Horizon { .. }
            | PastChange::Restart { .. }
            | PastChange::Forget { .. }
            | PastChange::BeginCopy { .. }
            | PastChange::CopyTable { .. }
            | PastChange::CopyDatabase { .. }
            | PastChange::NoUndoSince { .. }
            | PastChange::Settle { .. }
            | PastChange::ForgoRows
            | PastChange::Graft { .. } => false,
        },
        EnsureDatabase { .. }
        | EnsureTable { .. }
        | DropDatabase { .. }
        | DropDatabaseAndGrants { .. }
        | DropTable { .. }
        | Join { .. }
        | Drain { .. }
        | Leave { .. }
        | Evict { .. }
        | Forget { .. }
        | Assign { .. }
        | Split { .. }
        | Reshard { .. }
        | Repartition { .. }
        | Raise { .. }
        | SetRetention { .. }
        | DropField { .. }
        | DropFields { .. }
        | RenameField { .. }
        | DeleteRows { .. }
        | Hide { .. }
        | Unhide { .. }
        | Purge { .. }
        | Shorten { .. }
        | CarryOutShortening { .. }
        | CreateTokenWithTerms { .. }
        | RevokeToken { .. }
        | SwitchToStream { .. }
        | EndGeneration { .. }
        | Asset { .. }
        | Descend(_)
        | Hold
        | Resume
        | CreateToken(_)
        | Record(_)
        | PlanStreams(_)
        | Site(_) => false,
    }
}

impl Draft<'_> {
    pub(super) fn check_pins(&self, change: &Change) -> Step {
        match change {
            Change::Attach(record) if record.id == PIN && !record.tombstone => self.check_new_pin(record),
            _ if relies_on_a_flush(change)
                && let Some(pin) = self.catalog.copy_pins().next() =>
            {
                Err(Refusal::Invalid(format!("a backup is being taken, under {}", pin.id)).into())
            }
            _ => Ok(()),
        }
    }

    /// None of these ancestors while a manifest that is being copied may list their segments.
    pub(super) fn may_forget(&self, ancestors: &[ShardId]) -> Vec<ShardId> {
        if self.catalog.is_being_copied() { Vec::new() } else { ancestors.to_vec() }
    }

    fn check_new_pin(&self, record: &Record) -> Step {
        let invalid = |why| Err(Refusal::Invalid(why).into());
        match Pin::read(record).map(|pin| (pin.id, pin.id.holder, pin.kind)) {
            Some((_, Some(holder), PinKind::Follower)) => self.member(holder).map(drop),
            Some((id, None, PinKind::Copy { renewals })) if renewals == 0 || self.catalog.has_pin(id) => {
                Ok(())
            }
            Some((id, None, PinKind::Copy { .. })) => invalid(format!("{id} has been ended")),
            _ => invalid("there is no such kind of pin".into()),
        }
    }

    /// Makes some changes, and gives a pin to each member whose tenure they end. This goes by their effect, so it holds
    /// for every way in which a shard can move.
    pub(super) fn pinning_for_former_owners(&mut self, changes: impl FnOnce(&mut Self) -> Step) -> Step {
        let before = (self.catalog.level >= PIN.level()).then(|| self.catalog.shards.clone());
        changes(self)?;
        let catalog = &self.catalog;
        if catalog.level < PIN.level() || before.as_ref().is_some_and(|it| it.ptr_eq(&catalog.shards)) {
            return Ok(());
        }
        let pins: Vec<_> = match before {
            Some(_) if !obeys("A move leaves the former owner a pin") => Vec::new(),
            Some(before) => {
                let ended = before.diff(&catalog.shards).filter_map(|change| {
                    let (DiffItem::Remove(_, shard) | DiffItem::Update { old: (_, shard), .. }) = change
                    else {
                        return None;
                    };
                    let owner = shard.owner?;
                    let lasts = catalog.shard(shard.id).is_some_and(|now| now.is_held_by(owner, shard.epoch));
                    (!lasts && catalog.member(owner).is_some() && catalog.database(shard.database).is_some())
                        .then(|| Pin::on(shard, owner, PinKind::FormerOwner, shard.epoch.0))
                });
                ended.collect()
            }
            // The level has just risen, and nothing says who owned what before.
            None => {
                let id = |holder| PinId { holder: Some(holder), shard: None, number: catalog.sequence.0 };
                let pin = |id| Pin { id, kind: PinKind::FormerOwner, ancestors: Vec::new() };
                catalog.members().map(|member| pin(id(member.incarnation))).collect()
            }
        };
        pins.iter().try_for_each(|pin| self.attach(&pin.record().as_raw()))
    }
}
