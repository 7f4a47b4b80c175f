//! The rules for [sites](crate::site).

mod reprieves;

use windlass_base::{Sequence, StreamPosition};

use super::pins::relies_on_a_flush;
use super::{Draft, Loaded, Step, Stop, Verdict};
use crate::records::{CLOSURE, CORDON, OpenGeneration, PROMOTION, STANDBY, SkipIds};
use crate::site::record;
use crate::wire::Wire;
use crate::{
    Author, Catalog, Change, Closure, Deed, Departure, Entry, Generation, Limits, PastChange, Promotion,
    Reach, Refusal, SUPPORTED_LEVEL, Scope, SinceCut, SiteChange, SiteId, SiteNode, Standby, Stream,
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
            (SiteChange::Close(_), None) if self.catalog.reprieved_since().is_some() => {
                let why = "only the primary has the rows that its promotion has hidden: take back or erase those that \
                           `windlass standby status` lists there";
                Err(Refusal::Invalid(why.into()).into())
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
            self.end_generations(
                stream,
                stream.current().number.max(reach.generation_of(stream.id)),
                end.slot,
            );
        }
        self.skip_ids(reach);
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

    /// Opens generations at the slot `end`, until one is later than `last`.
    fn end_generations(&mut self, stream: &Stream, last: u64, end: u64) {
        let open = *stream.current();
        for ended in open.number..=last {
            let generation = Generation { number: ended + 1, first_slot: end, follows_seal: false, ..open };
            self.write(Scope::Cluster, &OpenGeneration { stream: stream.id, generation });
        }
    }

    fn skip_ids(&mut self, &Reach { next_database, next_shard, last_stream, .. }: &Reach) {
        self.write(Scope::Cluster, &SkipIds { next_database, next_shard, last_stream });
    }

    fn check_promotion(&self, Promotion { term, site, from, after, ends, .. }: &Promotion) -> Step {
        let catalog = &self.catalog;
        let has_yielded = matches!(catalog.closure(), Some(Closure::Yielded { to, .. }) if to == *site);
        let mut streams = catalog.streams().zip(ends);
        let why = if after.0.checked_add(1) != Some(catalog.sequence.0)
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

impl Catalog {
    /// The entry by which a standby that has come this far takes over without the primary. It also takes away what the
    /// primary is known to have since. An error is [`Verdict::Refused`] or [`Verdict::Needs`].
    pub fn promoted(
        &self,
        (promotion, reach): (&Promotion, &Reach),
        (since_cut, deed): (SinceCut<'_>, Option<&Deed>),
        loaded: Loaded<'_>,
        author: Author,
    ) -> Result<Entry, Verdict> {
        let mut draft = Draft::new(self, Limits::default(), loaded);
        let made = draft.promote(promotion, reach).and_then(|()| {
            draft.hide_withdrawn(self, since_cut, author)?;
            deed.map_or(Ok(()), |deed| draft.make(&Change::Record(deed.clone())))
        });
        match made {
            Ok(()) => Ok(draft.seal(author)),
            Err(Stop::Refused(refusal)) => Err(Verdict::Refused(refusal)),
            Err(Stop::Needs(part)) => Err(Verdict::Needs(part)),
        }
    }

    /// The entries that follow a promotion or a loss so that the log has the entry `last`, and gives out no ID within `reach`. They depend
    /// on nothing else, so each leader puts the same bytes. Also returns the catalog after them.
    /// `ends` has those of the streams whose open generations may have slots.
    pub fn passing_over(
        &self,
        reach: &Reach,
        ends: &[StreamPosition],
        last: Sequence,
        author: Author,
    ) -> (Self, Vec<Entry>) {
        let author = Author { nonce: author.nonce, wall_time: author.wall_time, ..Author::default() };
        let (mut catalog, mut entries) = (self.clone(), Vec::new());
        while catalog.sequence < last || reach.passes(&catalog) {
            let mut loaded = |_| None;
            let mut draft = Draft::new(&catalog, Limits::default(), &mut loaded);
            if reach.passes(&catalog) {
                for stream in catalog.streams() {
                    let end = ends
                        .iter()
                        .find(|it| it.stream == stream.id)
                        .map_or(stream.current().first_slot, |it| it.slot);
                    draft.end_generations(stream, reach.generation_of(stream.id), end);
                }
                draft.skip_ids(reach);
            }
            let entry = draft.seal(author);
            catalog =
                catalog.apply(&entry, SUPPORTED_LEVEL).expect("a draft follows the catalog that made it");
            entries.push(entry);
        }
        (catalog, entries)
    }
}
