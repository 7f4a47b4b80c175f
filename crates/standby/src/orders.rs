//! What an operator can order. A standby's orders go into its head, so any leader that ran when they were given carries them out.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use windlass_base::Sequence;
use windlass_catalog::records::WITHDRAWALS;
use windlass_catalog::{Catalog, Deed, Entry, Promotion, Reach, SiteChange, SiteId};
use windlass_log::stored::entry_key;

use crate::head::{Head, Order, Source, Stage, Standing, promotion_after};
use crate::message::{Request, contents};
use crate::primary::REPORT_PATIENCE;
use crate::{Mirror, Result, Site, refused, unavailable};

const STARTING: &str = "this node is starting, or changing its role";
const LOOKUP_PATIENCE: Duration = Duration::from_secs(10);

impl Site {
    /// Returns once this site is the primary, as of its last cut. Its nodes then join. `None` if it was that already.
    pub async fn promote(&self, author: Deed) -> Result<Option<Promotion>> {
        self.order(Order::Promote, author).await
    }

    /// The same, once the primary has handed over all that it has.
    pub async fn switch(&self, author: Deed) -> Result<Option<Promotion>> {
        self.order(Order::Switch { nonce: self.0.env.random() }, author).await
    }

    async fn order(&self, order: Order, author: Deed) -> Result<Option<Promotion>> {
        let Some(mirror) = self.0.mirror() else {
            let catalog = self.0.primary().ok_or_else(|| unavailable(STARTING))?.log.fresh().await?;
            return match catalog.site_term() {
                _ if catalog.is_superseded() => {
                    Err(refused("this site is superseded: run `windlass standby rejoin` first"))
                }
                0 => Err(refused("this site is the primary: send the command to its standby")),
                // It may be the same order again.
                _ => Ok(None),
            };
        };
        let shown = mirror.standing(|it| it.shown.as_ref().map_or(Sequence(0), |it| it.cut.rows.sequence));
        // One that was there already may end because it has lapsed.
        let is_left_over = mirror.read_head().await.is_ok() && mirror.standing(|it| it.order.is_some());
        give(&mirror, order, &author).await?;
        if is_left_over && mirror.standing(|it| it.shown.is_some()) {
            give(&mirror, order, &author).await?;
        }
        match mirror.standing(|it| it.shown.is_some().then(|| it.problem.clone())) {
            Some(why) => Err(refused(format!(
                "this site has not taken over: {}. If the primary is lost, run `windlass standby promote`",
                why.as_deref().unwrap_or("it did not catch up in time")
            ))),
            // From the bucket, since a node that is stopping never joins.
            None => match promotion_after(&self.0.bucket, shown, mirror.id).await? {
                None => Err(refused("this site has been told to rejoin meanwhile")),
                promotion => Ok(promotion),
            },
        }
    }

    /// Stops counting a standby, or all of them. One that still runs comes back.
    pub async fn forget(&self, site: Option<SiteId>) -> Result<()> {
        let primary = self.0.primary().ok_or_else(|| refused("this site is not the primary"))?;
        let known = primary.log.fresh().await?;
        let sites: Vec<_> =
            known.standbys().map(|it| it.site).filter(|&it| site.is_none_or(|site| site == it)).collect();
        if sites.is_empty() {
            return Err(refused("there is no such standby"));
        }
        for site in sites {
            primary.commit(SiteChange::Forget(site)).await?;
        }
        Ok(())
    }

    /// Finds out how this site stands to the primary at `url`, and closes it if that has superseded it.
    pub async fn meet(&self, url: &str) -> Result<Meeting> {
        let contact = self.0.discover(&[url.to_owned()]).await?;
        if self.contact().ok_or_else(|| unavailable(STARTING))?.cluster != contact.cluster {
            return Err(refused(format!("{url} is of another cluster")));
        }
        let report = contents!(
            self.0.call(&contact.peer_address, &Request::Report, 2 * REPORT_PATIENCE).await?,
            Report
        )?;
        if report.standby.is_some() {
            return Err(refused(format!("{url} is of a standby, and not of the primary")));
        }
        let source = Source::found(&[url.to_owned()], contact.peer_address);
        let catalog = match (self.0.primary(), self.0.mirror()) {
            (Some(primary), _) => {
                // A restored bucket has none, and without one its next start would end the closure.
                Head::found(&self.0.env, &self.0.bucket, contact.cluster, None).await?;
                primary.hear_of(&report.promotions).await?;
                let why = format!(
                    "the site of {url} has not taken over from this one; run `windlass standby switch` there"
                );
                Some(
                    Some(primary.log.fresh().await?)
                        .filter(|it| it.is_superseded())
                        .ok_or_else(|| refused(why))?,
                )
            }
            (_, Some(mirror)) => shown_by(&mirror).await?,
            _ => return Err(unavailable(STARTING)),
        };
        let fork = catalog
            .as_ref()
            .and_then(|it| it.fork_from(&report.promotions).filter(|fork| fork.after < it.sequence()));
        if catalog.as_ref().is_some_and(|it| it.is_superseded() && fork.is_none()) {
            return Err(refused(format!("the site of {url} has not taken over from this one")));
        }
        let has_parted = match &catalog {
            Some(own) if own.site_term() as usize > report.promotions.len() => {
                return Err(refused(format!(
                    "the site of {url} has not heard of the last promotion: to follow it all the same, start on an empty bucket"
                )));
            }
            Some(own) => fork.is_some() || !self.has_last_entry_of(own, &source.addresses[0]).await?,
            None => false,
        };
        Ok(Meeting { source, has_parted, catalog })
    }

    /// Whether the primary's node at `address` has it. A restore or a repair takes entries away without any promotion.
    async fn has_last_entry_of(&self, catalog: &Catalog, address: &str) -> Result<bool> {
        let (last, ask) =
            (catalog.sequence(), async |request| self.0.call(address, &request, LOOKUP_PATIENCE).await);
        let failure = match ask(Request::Entries { first: last, last }).await {
            Ok(reply) => {
                let entry = contents!(reply, Entries)?.pop().map(Entry::decode).transpose()?;
                return Ok(entry.is_some_and(|it| it.hash() == catalog.hash()));
            }
            Err(failure) => failure,
        };
        let key = entry_key(last);
        let folder = key.trim_end_matches(|it| it != '/');
        let listed = contents!(ask(Request::List(folder.into())).await?, Listing)?;
        if listed.iter().all(|it| it.0 < key) { Ok(false) } else { Err(failure) }
    }

    /// Makes this site a standby of the one that it has met, and gives up all that came after their fork.
    pub async fn rejoin(&self, Meeting { source, has_parted, catalog }: Meeting) -> Result<()> {
        let change = |head: &mut Head| {
            match (&mut head.standby, catalog.as_ref().filter(|_| has_parted)) {
                (Some(standing), None) => standing.source = source.clone(),
                (None, None) => return Err(refused("this site has become the primary")),
                // Another node has begun it.
                (Some(Standing { shown: None, .. }), _) => {}
                (standing, Some(catalog)) => {
                    let reach =
                        standing.as_ref().map_or(&Reach::default(), |it| &it.reach).with(None, catalog);
                    *standing = Some(Standing {
                        source: source.clone(),
                        stage: Stage::Clearing,
                        reach,
                        ..Standing::default()
                    });
                }
            }
            Ok(())
        };
        Head::update(&self.0.env, &self.0.bucket, change).await.map(drop)
    }
}

/// What the audit trail says of a promotion that `author` has ordered.
pub fn deed_of(promotion: &Promotion, author: Deed) -> Deed {
    let as_of = UNIX_EPOCH + Duration::from_nanos(promotion.as_of.max(0) as u64);
    let action = if promotion.from.is_some() { "switch sites" } else { "promote standby" };
    Deed {
        action: action.into(),
        detail: format!("as of {}", humantime::format_rfc3339_seconds(as_of)),
        ..author
    }
}

/// Returns once no order stands.
async fn give(mirror: &Mirror, order: Order, author: &Deed) -> Result<()> {
    let may_name = mirror.shown().is_some_and(|it| it.catalog.level() >= WITHDRAWALS.level());
    let put = |it: &mut Standing| {
        it.shown.as_ref().ok_or_else(|| refused("this standby has not finished its first copy"))?;
        if order == Order::Promote || it.order.is_none() {
            (it.order, it.annex.author) = (Some(order), may_name.then(|| author.clone()));
        }
        Ok(())
    };
    mirror.update(put).await?;
    let is_at_work = |it: &Standing| {
        it.order.is_some() && (!mirror.is_retired() || it.seats.iter().any(|seat| seat.is_up))
    };
    mirror.wait_for(|head| !head.standby.as_ref().is_some_and(is_at_work)).await;
    match mirror.standing(|it| it.order.is_some() && !is_at_work(it)) {
        true => Err(refused("all of this site's nodes are stopping: give the order again once one runs")),
        false => Ok(()),
    }
}

/// What [`Site::meet`] has found.
pub struct Meeting {
    source: Source,
    /// Whether this site has entries that the other lacks.
    pub has_parted: bool,
    pub(crate) catalog: Option<Arc<Catalog>>,
}

async fn shown_by(mirror: &Arc<Mirror>) -> Result<Option<Arc<Catalog>>> {
    match mirror.standing(|it| it.shown.is_some()) {
        true => Ok(Some(mirror.newest().await?.catalog.clone())),
        false => Ok(None),
    }
}
