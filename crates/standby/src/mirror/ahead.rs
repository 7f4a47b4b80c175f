//! Reading the primary's log ahead of the cuts, so that what it revokes or erases for good reaches a standby that is behind.
//!
//! That goes into the head, which a full store still lets be replaced. Each node hides it, and so does a promotion. A list
//! that is too long for the head is [`bounded`] there, and whole in an object of its own.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::Sequence;
use windlass_catalog::records::{REPRIEVE, WITHDRAWALS};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Entry, Scope, Withdrawal, Withdrawals, Withdrawn};
use windlass_log::Log;

use super::{Mirror, Shown};
use crate::head::{Ahead, Standing};
use crate::message::{Request, Skimmed, contents};
use crate::primary::REPLY_BYTES;
use crate::{Error, Result};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// With less lag, the next cut is as quick.
const BEHIND: Duration = Duration::from_secs(2);
/// A look holds its cut, which keeps the sweep waiting, and its question may have been lost on a link that is back.
const MAX_CUTS_PER_LOOK: u64 = 8;
/// Each query reads the head, and a full store takes twice this.
const MAX_BYTES: usize = 128 << 10;

pub(super) const WHOLE_LIST: &str = "site/ahead";

/// The term, the last entry that has been read, and all that was found up to there.
pub(super) type WholeList = ((u32, Sequence), Vec<Withdrawal>);

/// How far one leader has read, and what it has found.
struct Lookout<T> {
    read: T,
    found: Withdrawals,
}

#[derive(Default)]
struct Lookouts {
    /// By its last entry, and that one's hash.
    skimming: Option<Lookout<(Sequence, u64)>>,
    /// For a primary below the level of [`REPRIEVE`], which gives only whole entries.
    replaying: Option<Lookout<Catalog>>,
    /// The number of the last cut for whose successor the store's reserve was opened.
    opened_at: u64,
}

impl Mirror {
    pub(super) async fn look_ahead(self: &Arc<Self>) -> Infallible {
        let mut lookouts = Lookouts::default();
        loop {
            sleep(LOOK_EVERY).await;
            let is_behind = self.lag().is_none_or(|(lag, _)| lag > BEHIND);
            if is_behind {
                self.tell_if_full().await;
            }
            if self.standing(|it| it.shown.is_none() || !is_behind && it.annex.ahead == Ahead::default()) {
                lookouts = Lookouts::default();
                continue;
            }
            let number = |it: &Standing| it.shown.as_ref().map_or(0, |it| it.number);
            let last = self.standing(number) + MAX_CUTS_PER_LOOK;
            tokio::select! {
                biased;
                looked = self.look(&mut lookouts) => if let Err(error) = looked {
                    if matches!(error, Error::Refused(_)) {
                        lookouts = Lookouts::default();
                    }
                    tracing::debug!(%error, "cannot read the primary's log ahead");
                },
                () = self.wait_for(|head| head.standby.as_ref().is_some_and(|it| number(it) > last)) => {}
            }
        }
    }

    /// This may be dropped at any time.
    async fn look(self: &Arc<Self>, lookouts: &mut Lookouts) -> Result<()> {
        let (shown, Lookouts { skimming, replaying, opened_at }) = (self.newest().await?, lookouts);
        let found = match shown.catalog.level() >= REPRIEVE.level() {
            true => match self.skim(&shown.catalog, skimming).await {
                // Its level may have fallen, and its release too.
                Err(Error::Unavailable(_)) if self.ask_primary(&Request::Report).await.is_ok() => {
                    self.replay(&shown, replaying).await?
                }
                found => found?,
            },
            false => self.replay(&shown, replaying).await?,
        };
        if *opened_at != shown.held.number && self.open_reserve_for(&shown, found).await? {
            *opened_at = shown.held.number;
        }
        Ok(())
    }

    /// Has the primary pick out the records that tell, so that none waits for the link to carry the rest.
    async fn skim<'a>(
        &self,
        shown: &Catalog,
        lookout: &'a mut Option<Lookout<(Sequence, u64)>>,
    ) -> Result<&'a [Withdrawal]> {
        lookout.take_if(|it| it.read.0 <= shown.sequence());
        let Lookout { read, found } = lookout.get_or_insert_with(|| Lookout {
            read: (shown.sequence(), shown.hash()),
            found: Withdrawals::after(shown),
        });
        found.all.retain(|it| it.sequence > shown.sequence());
        loop {
            let Skimmed { entries, last, is_end } =
                contents!(self.ask_primary(&Request::Skim(*read)).await?, Skimmed)?;
            entries
                .iter()
                .try_for_each(|((sequence, time), records)| found.take_records(*sequence, *time, records))?;
            *read = last;
            self.publish(shown, last.0, &found.all, is_end).await?;
            if is_end {
                return Ok(&found.all);
            }
        }
    }

    async fn replay<'a>(
        &self,
        shown: &Shown,
        lookout: &'a mut Option<Lookout<Catalog>>,
    ) -> Result<&'a [Withdrawal]> {
        lookout.take_if(|it| it.read.sequence() <= shown.catalog.sequence());
        let Lookout { read: catalog, found } = lookout.get_or_insert_with(|| Lookout {
            read: Catalog::clone(&shown.catalog),
            found: Withdrawals::after(&shown.catalog),
        });
        found.all.retain(|it| it.sequence > shown.catalog.sequence());
        loop {
            let entries = self.entries_after(catalog, shown).await?;
            // A busy log has more by the next question, so only a reply that is not full tells that this was all.
            let is_end = entries.iter().map(|it| it.object.len()).sum::<usize>() <= REPLY_BYTES;
            for entry in &entries {
                let next = catalog.apply(entry, self.config.level)?;
                found.take(entry)?;
                *catalog = next;
            }
            let (cut, read) = (&shown.catalog, catalog.sequence());
            match catalog.level() {
                level if level >= REPRIEVE.level() => self.publish(cut, read, &found.all, is_end).await?,
                level if level >= WITHDRAWALS.level() => {
                    self.publish(cut, read, &Withdrawal::in_older_form(&found.all), is_end).await?
                }
                // After a lowering, the list empties as the cuts arrive.
                _ => self.publish(cut, cut.sequence(), &[], false).await?,
            }
            if is_end {
                return Ok(&found.all);
            }
        }
    }

    /// Some of the primary's next entries, if it has any.
    async fn entries_after(&self, catalog: &Catalog, shown: &Shown) -> Result<Vec<Entry>> {
        let objects = if catalog.level() >= WITHDRAWALS.level() {
            let request = Request::EntriesAfter((catalog.sequence(), catalog.hash()));
            contents!(self.ask_primary(&request).await?, Entries)?
        } else {
            let wish = self.wish(catalog, Some(shown.held.cut.clone()), false);
            contents!(self.ask_primary(&wish).await?, Offer)?.entries
        };
        Ok(objects.into_iter().map(Entry::decode).collect::<Result<_, _>>()?)
    }

    /// `found` is all from `shown` up to `read`. What an earlier leader has found beyond that stays, unless the log ends there.
    async fn publish(
        &self,
        shown: &Catalog,
        read: Sequence,
        found: &[Withdrawal],
        is_end: bool,
    ) -> Result<()> {
        let wanted = |it: &Standing| {
            let beyond = it.annex.ahead.after(shown).iter().filter(|it| !is_end && it.sequence > read);
            match bounded(found.iter().chain(beyond).cloned().collect()) {
                withdrawals if withdrawals.is_empty() => Ahead::default(),
                withdrawals => Ahead { term: shown.site_term(), withdrawals },
            }
        };
        if self.standing(|it| it.annex.ahead == wanted(it)) {
            return Ok(());
        }
        let list = ((shown.site_term(), read), found.to_vec()).encode();
        if list.len() > MAX_BYTES
            && let Err(error) = self.put_though_full(WHOLE_LIST, list.into()).await
        {
            tracing::warn!(%error, "whole databases are hidden in place of the last erasures");
        }
        self.update_as_leader(|it| it.annex.ahead = wanted(it)).await
    }

    /// Reads the whole list, if the newest head may stand for more of it than this node has.
    pub(super) async fn read_whole_list(&self) -> Result<()> {
        let last = self.standing(|it| {
            let whole = it.annex.ahead.withdrawals.iter().filter(|it| matches!(it.scope, Scope::Database(_)));
            Some((
                it.annex.ahead.term,
                whole.filter(|it| it.what == Withdrawn::All).map(|it| it.sequence).max()?,
            ))
        });
        if last.is_some_and(|last| self.whole_list.lock().0 < last)
            && let Some(object) = self.site.bucket.get(WHOLE_LIST).await?
            && let Ok(list) = WholeList::decode(&object.body)
        {
            let mut known = self.whole_list.lock();
            if known.0 < list.0 {
                *known = list;
            }
        }
        Ok(())
    }

    /// All that is known to have been withdrawn after `shown`.
    pub(super) fn withdrawn_after(&self, standing: &Standing, shown: &Catalog) -> Vec<Withdrawal> {
        let (listed, ((term, read), whole)) = (standing.annex.ahead.after(shown), &*self.whole_list.lock());
        if listed.is_empty() || *term != shown.site_term() {
            return listed.to_vec();
        }
        whole.iter().chain(listed.iter().filter(|it| it.sequence > *read)).cloned().collect()
    }

    /// Has this node's log hide what the newest head lists.
    pub(super) fn draw_veil(&self, log: &Log) {
        if let Some(standing) = &self.head.borrow().standby {
            log.set_veil(&self.withdrawn_after(standing, &log.current()));
        }
    }
}

/// In place of the erasures that do not fit, their whole databases are hidden.
fn bounded(all: Vec<Withdrawal>) -> Vec<Withdrawal> {
    let (mut listed, erasures): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.scope == Scope::Cluster);
    let (mut bytes, mut rest) = (listed.encode().len(), BTreeMap::new());
    for it in erasures {
        bytes += it.encode().len();
        match it.scope.database().filter(|_| bytes > MAX_BYTES) {
            Some(database) => _ = rest.insert(Scope::Database(database), it.sequence),
            None => listed.push(it),
        }
    }
    let whole =
        |(scope, sequence)| Withdrawal { sequence, scope, what: Withdrawn::All, may_have_moved: false };
    listed.into_iter().chain(rest.into_iter().map(whole)).collect()
}

#[test]
fn a_long_list_hides_no_less_than_it_would_in_full() {
    use windlass_base::{DatabaseId, TableId};
    let of = |at, scope, what| Withdrawal { sequence: Sequence(at), scope, what, may_have_moved: false };
    let drops = (0..50_000).map(|at| of(at.into(), Scope::Table(DatabaseId(1), TableId(at)), Withdrawn::All));
    let revocation = of(50_000, Scope::Cluster, Withdrawn::Token([7; 32]));
    let listed = bounded(drops.chain([revocation.clone()]).collect());
    assert!(listed.encode().len() < MAX_BYTES + 64 && listed.contains(&revocation));
    assert_eq!(listed.last(), Some(&of(49_999, Scope::Database(DatabaseId(1)), Withdrawn::All)));
}
