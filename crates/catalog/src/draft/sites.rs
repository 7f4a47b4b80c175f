//! The rules for [sites](crate::site).

use std::time::Duration;

use super::pins::relies_on_a_flush;
use super::{Draft, Loaded, Step, Stop, Verdict};
use crate::records::{CLOSURE, CORDON, DeleteRows, OpenGeneration, PROMOTION, STANDBY, SkipIds};
use crate::site::record;
use crate::wire::Wire;
use crate::{
    Author, Catalog, Change, Closure, Deed, Departure, Entry, Generation, Limits, PastChange, Promotion,
    Reach, Refusal, SinceCut, SiteChange, SiteId, SiteNode, Standby, UNTIL_TOLD, Withdrawal, Withdrawn,
};

impl Draft<'_> {
    /// A site that is closed changes only who runs it. So it acknowledges nothing, trims nothing, and its log goes quiet.
    pub(super) fn check_closure(&self, change: &Change) -> Step {
        let is_about_nodes = match change {
            Change::Join { .. }
                if self.catalog.promotions().any(|it| it.after.next() == self.catalog.sequence) =>
            {
                return Err(Refusal::Overtaken.into());
            }
            Change::Join { .. }
            | Change::Drain { .. }
            | Change::Leave { .. }
            | Change::Evict { .. }
            | Change::Assign { .. }
            | Change::EndGeneration { .. }
            | Change::Site(_) => true,
            Change::Past(change) => matches!(**change, PastChange::Cut { .. }),
            Change::Attach(_) => !relies_on_a_flush(change),
            _ => false,
        };
        match self.catalog.closure().filter(|_| !is_about_nodes) {
            Some(closure) => Err(Refusal::Closed(closure.to_string()).into()),
            None => Ok(()),
        }
    }

    pub(super) fn change_site(&mut self, change: &SiteChange) -> Step {
        match (change, self.catalog.closure()) {
            (SiteChange::Enrol(standby), _) => self.set_standby(standby.site, Some(standby)),
            (SiteChange::Promote { promotion, reach }, _) => self.promote(promotion, reach),
            (SiteChange::Detach, _) => self.detach(),
            (&SiteChange::Reopen(ended), Some(Closure::Yielded { nonce, .. })) if nonce == ended => {
                self.set_closure(None)
            }
            (SiteChange::Reopen(_), _) => Ok(()),
            (SiteChange::Close(closure @ Closure::Superseded(_)), _) => self.set_closure(Some(closure)),
            (SiteChange::Close(closure), Some(standing)) if *closure == standing => Ok(()),
            (_, Some(standing)) => Err(Refusal::Closed(standing.to_string()).into()),
            // The other site may lack the past that they need.
            (SiteChange::Close(_), None) if self.catalog.grafts().next().is_some() => {
                Err(Refusal::Invalid("a restore or an undelete is under way".into()).into())
            }
            (SiteChange::Close(closure), None) => self.set_closure(Some(closure)),
            (&SiteChange::Forget(site), None) => self.set_standby(site, None),
        }
    }

    fn set_standby(&mut self, site: SiteId, standby: Option<&Standby>) -> Step {
        match self.catalog.standby(site).as_ref() == standby {
            true => Ok(()),
            false => self.attach(&record(STANDBY, site.encode(), standby.map(Wire::encode)).as_raw()),
        }
    }

    fn set_closure(&mut self, closure: Option<&Closure>) -> Step {
        match self.catalog.closure().as_ref() == closure {
            true => Ok(()),
            false => self.attach(&record(CLOSURE, Vec::new(), closure.map(Wire::encode)).as_raw()),
        }
    }

    /// Evicts all, and expects none back.
    pub(super) fn dismiss_nodes(&mut self) -> Step {
        let before = self.catalog.clone();
        before.members().try_for_each(|member| self.depart(member.incarnation, Departure::Evicted))?;
        before.roster().try_for_each(|node| self.forget(&node.name))?;
        // The next zones and nodes may have the same names.
        for place in before.cordons() {
            self.attach(&record(CORDON, place.into(), None).as_raw())?;
        }
        Ok(())
    }

    pub(super) fn detach(&mut self) -> Step {
        let sites: Vec<_> = self.catalog.standbys().map(|it| it.site).collect();
        sites.into_iter().try_for_each(|site| self.set_standby(site, None))?;
        self.set_closure(None)
    }

    /// Leaves the catalog as after a crash of all nodes, of which none is expected back.
    fn promote(&mut self, promotion: &Promotion, reach: &Reach) -> Step {
        self.check_promotion(promotion)?;
        let before = self.catalog.clone();
        for (stream, end) in before.streams().zip(&promotion.ends) {
            let open = *stream.current();
            let reached = reach.generations.iter().find(|it| it.0 == stream.id).map_or(0, |it| it.1);
            for ended in open.number..=open.number.max(reached) {
                let generation =
                    Generation { number: ended + 1, first_slot: end.slot, follows_seal: false, ..open };
                self.write(crate::Scope::Cluster, &OpenGeneration { stream: stream.id, generation });
            }
        }
        let &Reach { next_database, next_shard, last_stream, .. } = reach;
        self.write(crate::Scope::Cluster, &SkipIds { next_database, next_shard, last_stream });
        self.dismiss_nodes()?;
        self.restart_past_elsewhere(promotion.as_of)?;
        self.detach()?;
        if let Some(site) = promotion.from {
            let nodes = before.members().map(|member| SiteNode::of(member)).collect();
            self.set_standby(site, Some(&Standby { site, nodes }))?;
        }
        self.attach(
            &record(PROMOTION, promotion.term.to_be_bytes().into(), Some(promotion.encode())).as_raw(),
        )
    }

    fn check_promotion(&self, Promotion { term, site, from, after, ends, .. }: &Promotion) -> Step {
        let catalog = &self.catalog;
        let has_yielded = matches!(catalog.closure(), Some(Closure::Yielded { to, .. }) if to == *site);
        let mut streams = catalog.streams().zip(ends);
        let why = if after.next() != catalog.sequence
            || self.record_bytes() > 0
            || *term != catalog.site_term() + 1
        {
            "the catalog has moved on since the cut"
        } else if from.is_some() && !has_yielded {
            "this site takes writes again"
        } else if ends.len() != catalog.streams().len()
            || streams.any(|(it, end)| {
                end.stream != it.id || end.slot < it.trimmed_to().max(it.current().first_slot)
            })
        {
            "the cut does not fit the streams"
        } else {
            return Ok(());
        };
        Err(Refusal::Invalid(why.into()).into())
    }
}

impl Draft<'_> {
    /// The old primary has judged it, so no limit holds it up. What that took from namesakes is listed by itself.
    /// With a `reprieve`, which is a window and the time of its end, it can be taken back where the catalog has a form for that.
    fn withdraw(&mut self, withdrawal: &Withdrawal, nonce: u64, reprieve: Option<(Duration, i64)>) -> Step {
        let schema =
            withdrawal.scope.table().map_or(Ok(None), |(database, table)| self.table(database, table))?;
        let has_column = |id| schema.as_ref().is_some_and(|it| it.column_by_id(id).is_some());
        let offer = reprieve.filter(|it| !it.0.is_zero());
        for change in withdrawal.changes(&self.catalog, has_column, nonce) {
            let until = match change {
                Change::SetRetention { .. } => offer.map(|it| it.1),
                _ => reprieve.map(|_| UNTIL_TOLD),
            };
            if let Some(undoable) = until.and_then(|until| self.catalog.undoable(&change, until)) {
                undoable.iter().try_for_each(|it| self.make_unless_refused(it))?;
                continue;
            }
            match change {
                Change::DeleteRows { database, table, rows, nonce } => {
                    let offer = offer.filter(|_| self.check_no_undelete(database, table).is_ok());
                    self.write(withdrawal.scope, &DeleteRows { rows, nonce });
                    self.note_delete(database, table, offer.is_none())?;
                    offer.map_or(Ok(()), |(window, until)| self.make(&Change::offer_undo(window, until)))?;
                }
                Change::DropFields { database, table, columns } => {
                    let schema = self.existing_table(database, table)?;
                    self.write_drop_of_fields(schema, columns);
                }
                change => self.make_unless_refused(&change)?,
            }
        }
        Ok(())
    }

    /// Nothing may keep a site from taking over, and `rejoin` brings it up again.
    fn make_unless_refused(&mut self, change: &Change) -> Step {
        match self.make(change) {
            Err(Stop::Refused(_)) => Ok(()),
            made => made,
        }
    }
}

impl Catalog {
    /// The entry by which a standby that has come this far takes over without the primary. It also takes away what the
    /// primary is known to have since. An error is [`Verdict::Refused`] or [`Verdict::Needs`].
    pub fn promoted(
        &self,
        (promotion, reach): (&Promotion, &Reach),
        (SinceCut { withdrawn, given_up, undo_window }, deed): (SinceCut<'_>, Option<&Deed>),
        loaded: Loaded<'_>,
        author: Author,
    ) -> Result<Entry, Verdict> {
        let mut draft = Draft::new(self, Limits::default(), loaded);
        // This site lacks the place to which rows may have moved, so it keeps them where they were.
        let due =
            self.outstanding(withdrawn.iter().filter(|it| it.sequence > self.sequence && !it.may_have_moved));
        let until = author.wall_time.saturating_add(undo_window.as_nanos().try_into().unwrap_or(i64::MAX));
        let made = draft.promote(promotion, reach).and_then(|()| {
            given_up.iter().try_for_each(|it| draft.withdraw(it, author.nonce, None))?;
            for (at, it) in due.iter().enumerate() {
                let reprieve = self.may_reprieve(it, &due[at + 1..]).then_some((undo_window, until));
                draft.withdraw(it, author.nonce, reprieve)?;
            }
            deed.map_or(Ok(()), |deed| draft.make(&Change::Record(deed.clone())))
        });
        match made {
            Ok(()) => Ok(draft.seal(author)),
            Err(Stop::Refused(refusal)) => Err(Verdict::Refused(refusal)),
            Err(Stop::Needs(part)) => Err(Verdict::Needs(part)),
        }
    }

    /// What this cut has dropped already was copied before it, if at all. And a later period would take a shorter one back.
    fn may_reprieve(&self, withdrawal: &Withdrawal, later: &[&Withdrawal]) -> bool {
        let database = withdrawal.scope.database();
        let is_period = |it: &Withdrawal| matches!(it.what, Withdrawn::Period { .. });
        let is_changed_again = |it: &&Withdrawal| is_period(it) && it.scope == withdrawal.scope;
        let mut scopes = database.map(crate::Scope::Database).into_iter().chain([withdrawal.scope]);
        scopes.all(|it| self.hidden(it).is_none())
            && !(is_period(withdrawal) && later.iter().any(is_changed_again))
    }
}
