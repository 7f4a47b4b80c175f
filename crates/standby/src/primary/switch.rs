//! The primary's half of a switch.
//!
//! It *yields* by an entry, after which no writer cuts a slot. Once the standby has all that came before, it hands over by
//! another. Or any member ends the yield, by a third. The log orders the last two, so the switch is decided in one place.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use windlass_base::{Sequence, StreamPosition};
use windlass_blob::Bucket;
use windlass_catalog::{Catalog, Change, Closure, Deed, Promotion, Reach, SiteChange, SiteId};
use windlass_log::Log;
use windlass_log::stored::read_entries;
use windlass_shard::Files;

use super::Primary;
use crate::cut::{Cut, REQUESTS_AT_ONCE, copy_of, put_all};
use crate::head::{Head, Held, Source, Standing};
use crate::message::Reply;
use crate::site::Shared;
use crate::{Result, deed_of, refused};

/// A site takes writes again once it has yielded for this long.
const LONGEST_YIELD: Duration = Duration::from_secs(7);

impl Primary {
    pub(super) async fn give_way(&self, to: SiteId, nonce: u64) -> Result<()> {
        self.log
            .fresh()
            .await?
            .standby(to)
            .ok_or_else(|| refused("the primary does not know this standby"))?;
        self.commit(SiteChange::Close(Closure::Yielded { to, nonce })).await
    }

    pub(super) async fn hand_over(
        &self,
        to: SiteId,
        after: Sequence,
        ends: Vec<StreamPosition>,
        author: Option<Deed>,
    ) -> Result<()> {
        let catalog = self.log.catch_up(after).await?;
        let standby = catalog.standby(to).ok_or_else(|| refused("the primary does not know this standby"))?;
        let from = Some(Head::found(&self.env, &self.site.bucket, catalog.cluster(), None).await?.site);
        let (term, as_of) = (catalog.site_term() + 1, self.env.wall_nanos());
        let promotion = Promotion { term, site: to, from, after, ends, as_of, urls: standby.some_urls() };
        let deed = author.map(|author| Change::Record(deed_of(&promotion, author)));
        // The standby has copied nothing beyond this catalog.
        let promote = Change::Site(SiteChange::Promote { promotion, reach: Reach::default() });
        Ok(self.log.commit(Vec::from_iter([promote].into_iter().chain(deed))).await.map(drop)?)
    }

    pub(super) async fn end_abandoned_switches(self: Arc<Self>) {
        let mut catalogs = self.log.subscribe_topology();
        let nonce_in = |catalog: &Catalog| match catalog.closure() {
            Some(Closure::Yielded { nonce, .. }) => Some(nonce),
            _ => None,
        };
        loop {
            let yielded =
                catalogs.wait_for(|it| nonce_in(it).is_some()).await.ok().and_then(|it| nonce_in(&it));
            let Some(nonce) = yielded else { return };
            let ended = async { drop(catalogs.wait_for(|it| nonce_in(it) != yielded).await) };
            if timeout(LONGEST_YIELD, ended).await.is_err()
                && self.commit(SiteChange::Reopen(nonce)).await.is_ok()
            {
                tracing::warn!("the standby has not taken over in time, so this site takes writes again");
            }
        }
    }
}

/// The answer to a standby whose log ends at `after`, if the next entry makes it the primary and is the last. After any
/// other, this site has been promoted back.
pub(crate) async fn handed_over(bucket: &Bucket, to: SiteId, after: Sequence) -> Result<Option<Reply>> {
    let mut entries = pin!(read_entries(bucket, after.next(), REQUESTS_AT_ONCE));
    let is_its = |promotion: Promotion| promotion.site == to && promotion.from.is_some();
    let Some(entry) = entries.try_next().await?.filter(|it| Promotion::in_entry(it).is_some_and(is_its))
    else {
        return Ok(None);
    };
    Ok(entries.try_next().await?.is_none().then_some(Reply::HandedOver(entry.object)))
}

/// Makes a site that has handed over a standby, as of that entry. Returns whether it has.
pub(crate) async fn step_down(site: &Shared, head: &Head, log: &Log) -> Result<bool> {
    let (Shared { env, bucket, .. }, catalog) = (site, &log.current());
    let Some(promotion) = catalog.promotions().last().filter(|it| it.from == Some(head.site)) else {
        return Ok(false);
    };
    let files = Files { env, bucket, cluster: head.cluster };
    let reads = catalog
        .shards()
        .map(|it| async move { copy_of(head.cluster, it, &files.manifest_at(catalog, it).await?) });
    let found: Vec<_> = stream::iter(Vec::from_iter(reads)).buffered(REQUESTS_AT_ONCE).try_collect().await?;
    let cut = Cut::new(catalog, promotion.ends, found.iter().map(|it| it.0).collect(), promotion.as_of);
    put_all(bucket, found.into_iter().map(|(copy, body)| (copy.key(), body)).collect()).await?;
    let standing = Standing {
        source: Source { urls: promotion.urls, addresses: Vec::new() },
        shown: Some(Held { number: 1, asked_at: cut.as_of, cut }),
        reach: Reach::default().with(None, catalog),
        ..Standing::default()
    };
    // Otherwise another node has done it, and the site may even have taken over again.
    Head::update(env, bucket, |now| {
        if now.counter == head.counter {
            now.standby = Some(standing.clone());
        }
        Ok(())
    })
    .await?;
    tracing::info!("this site has handed over, and is a standby now");
    Ok(true)
}
