//! A member's part: answering standbys, and watching them. It keeps nothing back for them, so none can hold it up.

mod offer;
mod switch;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use windlass_base::{Env, Sequence};
use windlass_blob::is_restored_copy;
use windlass_catalog::records::REPRIEVE;
use windlass_catalog::{Change, SiteChange, SiteId, Withdrawals};
use windlass_cuts::Past;
use windlass_log::Log;
use windlass_stream::Streams;

pub(crate) use self::offer::FULL;
pub(crate) use self::switch::{handed_over, step_down};
pub(crate) use self::watch::{Heard, REPORT_PATIENCE};
use crate::Result;
use crate::cut::REQUESTS_AT_ONCE;
use crate::head::Head;
use crate::message::{Reply, Report, Request, Skimmed};
use crate::mirror::is_segment;
use crate::site::Shared;

/// What one reply holds, give or take an object.
pub(crate) const REPLY_BYTES: usize = 8 << 20;

pub(crate) struct Primary {
    pub env: Env,
    pub site: Arc<Shared>,
    pub log: Log,
    streams: Streams,
    /// What each standby last said.
    pub heard: Mutex<BTreeMap<SiteId, Heard>>,
}

impl Primary {
    pub async fn start(env: &Env, site: Arc<Shared>, log: Log, streams: Streams) -> Result<Arc<Self>> {
        let primary = Arc::new(Self { env: env.clone(), site, log, streams, heard: Mutex::default() });
        let (catalog, bucket) = (primary.log.current(), &primary.site.bucket);
        if catalog.standbys().next().is_some() || catalog.closure().is_some() {
            if Head::read(bucket).await?.is_none() && is_restored_copy(bucket).await? {
                primary.commit(SiteChange::Detach).await?;
            }
            primary.ask_standbys(usize::MAX).await?;
        }
        env.spawn(primary.clone().watch());
        env.spawn(primary.clone().end_abandoned_switches());
        Ok(primary)
    }

    pub async fn commit(&self, change: SiteChange) -> Result<()> {
        Ok(self.log.commit(Change::Site(change)).await.map(drop)?)
    }

    pub async fn answer(&self, request: Request) -> Result<Reply> {
        match request {
            Request::Report => {
                let promotions = self.log.current().promotions().collect();
                Ok(Reply::Report(Report { standby: None, promotions, lag: None }))
            }
            Request::Cut(wish) => self.offer(wish).await.map(Reply::Offer),
            Request::Entries { first, last } => self.entries(first, last).await.map(Reply::Entries),
            Request::Objects(keys) => self.objects(keys).await.map(Reply::Objects),
            Request::List(directory) => {
                let listed = self.site.bucket.list(&directory, None).await?;
                Ok(Reply::Listing(listed.into_iter().map(|it| (it.key, it.size)).collect()))
            }
            Request::Reels(since) => {
                let catalog = self.log.fresh().await?;
                let past = Past { bucket: &self.site.bucket, cluster: catalog.cluster() };
                Ok(Reply::Reels(past.runs_since(&catalog, since).await?))
            }
            Request::Yield { to, nonce } => self.give_way(to, nonce).await.map(|()| Reply::Done),
            Request::HandOver { to, after, ends } => {
                self.hand_over(to, after, ends, None).await.map(|()| Reply::Done)
            }
            Request::HandOverFor { to, after, ends, author } => {
                self.hand_over(to, after, ends, Some(author)).await.map(|()| Reply::Done)
            }
            Request::EntriesAfter(has) => {
                let present = self.log.fresh().await?;
                self.check_history(&present, has).await?;
                self.entries(has.0.next(), present.sequence()).await.map(Reply::Entries)
            }
            Request::Skim(has) => self.skim(has).await.map(Reply::Skimmed),
            Request::Copy { .. } | Request::Beat { .. } => {
                Err(crate::unavailable("it is of the primary site now"))
            }
        }
    }

    async fn entries(&self, first: Sequence, last: Sequence) -> Result<Vec<Bytes>> {
        Ok(self.log.entries(first..=last, REPLY_BYTES).await?.into_iter().map(|it| it.object).collect())
    }

    async fn skim(&self, has: (Sequence, u64)) -> Result<Skimmed> {
        let present = self.log.fresh().await?;
        self.check_history(&present, has).await?;
        present.require("skimming the log", REPRIEVE.level()).map_err(crate::unavailable)?;
        let entries = self.log.entries(has.0.next()..=present.sequence(), REPLY_BYTES).await?;
        let last = entries.last().map_or(has, |it| (it.sequence, it.hash()));
        let telling = entries
            .iter()
            .map(|it| ((it.sequence, it.author.wall_time), Bytes::from(Withdrawals::telling_records(it))));
        Ok(Skimmed {
            entries: telling.filter(|it| !it.1.is_empty()).collect(),
            last,
            is_end: last.0 == present.sequence(),
        })
    }

    async fn objects(&self, keys: Vec<String>) -> Result<Vec<Option<Bytes>>> {
        let (_turn, bucket) = (self.site.transfers.acquire().await, &self.site.bucket);
        let get = |key: String| async move {
            if is_segment(&key) { bucket.segments().get(&key).await } else { bucket.get(&key).await }
        };
        let (mut gets, mut bodies, mut bytes) =
            (stream::iter(keys).map(get).buffered(REQUESTS_AT_ONCE / 4), vec![], 0);
        while bytes < REPLY_BYTES
            && let Some(object) = gets.try_next().await?
        {
            bytes += object.as_ref().map_or(0, |it| it.body.len());
            bodies.push(object.map(|it| it.body));
        }
        self.env
            .metrics()
            .counter("standby_sent_bytes", "Bytes of objects sent to a standby")
            .inc_by(bytes as u64);
        Ok(bodies)
    }
}
