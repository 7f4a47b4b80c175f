//! Reading the primary's log ahead of the cuts, so that what it revokes or erases for good reaches a standby that is behind.
//!
//! That goes into the head, which a full store still lets be replaced. Each node hides it, and so does a promotion.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_catalog::records::WITHDRAWALS;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Entry, Scope, Withdrawal, Withdrawals, Withdrawn};
use windlass_log::Log;

use super::{Mirror, Shown};
use crate::head::{Ahead, Standing};
use crate::message::{Request, contents};
use crate::primary::REPLY_BYTES;
use crate::{Error, Result};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// With less lag, the next cut is as quick.
const BEHIND: Duration = Duration::from_secs(2);
/// A look holds its cut, which keeps the sweep waiting, and its question may have been lost on a link that is back.
const MAX_CUTS_PER_LOOK: u64 = 8;
/// Each query reads the head, and a full store takes twice this.
const MAX_BYTES: usize = 128 << 10;

/// How far one leader has read.
struct Lookout {
    catalog: Catalog,
    found: Withdrawals,
}

impl Mirror {
    pub(super) async fn look_ahead(self: &Arc<Self>) -> Infallible {
        let mut lookout = None;
        loop {
            sleep(LOOK_EVERY).await;
            let is_behind = self.lag().is_none_or(|(lag, _)| lag > BEHIND);
            if is_behind {
                self.tell_if_full().await;
            }
            if self.standing(|it| it.shown.is_none() || !is_behind && it.annex.ahead == Ahead::default()) {
                lookout = None;
                continue;
            }
            let number = |it: &Standing| it.shown.as_ref().map_or(0, |it| it.number);
            let last = self.standing(number) + MAX_CUTS_PER_LOOK;
            tokio::select! {
                biased;
                looked = self.look(&mut lookout) => if let Err(error) = looked {
                    lookout.take_if(|_| matches!(error, Error::Refused(_)));
                    tracing::debug!(%error, "cannot read the primary's log ahead");
                },
                () = self.wait_for(|head| head.standby.as_ref().is_some_and(|it| number(it) > last)) => {}
            }
        }
    }

    /// This may be dropped at any time.
    async fn look(self: &Arc<Self>, lookout: &mut Option<Lookout>) -> Result<()> {
        let shown = self.newest().await?;
        lookout.take_if(|it| it.catalog.sequence() <= shown.catalog.sequence());
        let Lookout { catalog, found } = lookout.get_or_insert_with(|| Lookout {
            catalog: Catalog::clone(&shown.catalog),
            found: Withdrawals::after(&shown.catalog),
        });
        found.all.retain(|it| it.sequence > shown.catalog.sequence());
        loop {
            let entries = self.entries_after(catalog, &shown).await?;
            // A busy log has more by the next question, so only a reply that is not full tells that this was all.
            let is_end = entries.iter().map(|it| it.object.len()).sum::<usize>() <= REPLY_BYTES;
            for entry in &entries {
                let next = catalog.apply(entry, self.config.level)?;
                found.take(entry, catalog)?;
                *catalog = next;
            }
            if catalog.level() >= WITHDRAWALS.level() {
                self.publish(&shown.catalog, catalog, &found.all, is_end).await?;
            } else {
                // After a lowering, the list empties as the cuts arrive.
                self.publish(&shown.catalog, &shown.catalog, &[], false).await?;
            }
            if is_end {
                // A client may have copied rows into any new database.
                let is_new = |id| shown.catalog.database(id).is_none();
                if catalog.databases().any(|it| is_new(it.id)) {
                    return Ok(());
                }
                return self.make_room(&shown, &found.all).await;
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
        read: &Catalog,
        found: &[Withdrawal],
        is_end: bool,
    ) -> Result<()> {
        let wanted = |it: &Standing| {
            let beyond =
                it.annex.ahead.after(shown).iter().filter(|it| !is_end && it.sequence > read.sequence());
            match bounded(found.iter().chain(beyond).cloned().collect()) {
                withdrawals if withdrawals.is_empty() => Ahead::default(),
                withdrawals => Ahead { term: shown.site_term(), withdrawals },
            }
        };
        if self.standing(|it| it.annex.ahead == wanted(it)) {
            return Ok(());
        }
        self.update_as_leader(|it| it.annex.ahead = wanted(it)).await
    }

    /// Has this node's log hide what the newest head lists.
    pub(super) fn draw_veil(&self, log: &Log) {
        if let Some(standing) = &self.head.borrow().standby {
            log.set_veil(standing.annex.ahead.after(&log.current()));
        }
    }
}

/// In place of the erasures that do not fit, their whole databases are hidden, and a promotion keeps those.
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
        |(scope, sequence)| Withdrawal { sequence, scope, what: Withdrawn::All, may_have_moved: true };
    listed.into_iter().chain(rest.into_iter().map(whole)).collect()
}

#[test]
fn a_long_list_hides_no_less_than_it_would_in_full() {
    use windlass_base::{DatabaseId, Sequence, TableId};
    let of = |at, scope, what| Withdrawal { sequence: Sequence(at), scope, what, may_have_moved: false };
    let drops = (0..50_000).map(|at| of(at.into(), Scope::Table(DatabaseId(1), TableId(at)), Withdrawn::All));
    let revocation = of(50_000, Scope::Cluster, Withdrawn::Token([7; 32]));
    let listed = bounded(drops.chain([revocation.clone()]).collect());
    assert!(listed.encode().len() < MAX_BYTES + 64 && listed.contains(&revocation));
    let rest =
        Withdrawal { may_have_moved: true, ..of(49_999, Scope::Database(DatabaseId(1)), Withdrawn::All) };
    assert_eq!(listed.last(), Some(&rest));
}
