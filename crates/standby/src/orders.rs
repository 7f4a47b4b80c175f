//! What an operator can order. A standby's orders go into its head, so any leader carries them out.

use std::sync::Arc;

use windlass_catalog::{Catalog, Promotion, Reach, SiteChange, SiteId};

use crate::head::{Head, Order, Source, Stage, Standing};
use crate::message::{Request, contents};
use crate::primary::REPORT_PATIENCE;
use crate::{Mirror, Result, Site, refused, unavailable};

const STARTING: &str = "this node is starting, or changing its role";

impl Site {
    /// Returns once this site is the primary, as of its last cut. Its nodes then join.
    pub async fn promote(&self) -> Result<()> {
        self.order(Order::Promote).await
    }

    /// The same, once the primary has handed over all that it has.
    pub async fn switch(&self) -> Result<()> {
        self.order(Order::Switch { nonce: self.0.env.random() }).await
    }

    async fn order(&self, order: Order) -> Result<()> {
        let Some(mirror) = self.0.mirror() else {
            let catalog = self.0.primary().ok_or_else(|| unavailable(STARTING))?.log.fresh().await?;
            return match catalog.site_term() {
                _ if catalog.is_superseded() => {
                    Err(refused("this site is superseded: run `windlass standby rejoin` first"))
                }
                0 => Err(refused("this site is the primary: send the command to its standby")),
                // It may be the same order again.
                _ => Ok(()),
            };
        };
        let give = |it: &mut Standing| {
            it.shown.as_ref().ok_or_else(|| refused("this standby has not finished its first copy"))?;
            it.order = if order == Order::Promote { Some(order) } else { it.order.or(Some(order)) };
            Ok(())
        };
        mirror.update(give).await?;
        mirror.wait_for(|head| head.standby.as_ref().is_none_or(|it| it.order.is_none())).await;
        match mirror.standing(|it| it.shown.is_some().then(|| it.problem.clone())) {
            Some(why) => Err(refused(format!(
                "this site has not taken over: {}. If the primary is lost, run `windlass standby promote`",
                why.as_deref().unwrap_or("it did not catch up in time")
            ))),
            None => Ok(()),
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
        let source = Source { urls: vec![url.to_owned()], addresses: vec![contact.peer_address] };
        let catalog = match (self.0.primary(), self.0.mirror()) {
            (Some(primary), _) => {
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
        Ok(Meeting { source, fork: fork.cloned(), catalog })
    }

    /// Makes this site a standby of the one that it has met, and gives up all that came after their fork.
    pub async fn rejoin(&self, Meeting { source, fork, catalog }: Meeting) -> Result<()> {
        let change = |head: &mut Head| {
            match (&mut head.standby, fork.as_ref().and(catalog.as_ref())) {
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

/// What [`Site::meet`] has found.
pub struct Meeting {
    source: Source,
    /// The other site's promotion at which the two histories part, if this site went on after it.
    pub fork: Option<Promotion>,
    pub(crate) catalog: Option<Arc<Catalog>>,
}

async fn shown_by(mirror: &Arc<Mirror>) -> Result<Option<Arc<Catalog>>> {
    match mirror.standing(|it| it.shown.is_some()) {
        true => Ok(Some(mirror.newest().await?.catalog.clone())),
        false => Ok(None),
    }
}
