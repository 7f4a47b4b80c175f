//! Asking the standbys how far behind they are, and whether one has been promoted.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_ok};
use tokio::time::{Instant, sleep};
use windlass_catalog::{Closure, Promotion, SiteChange, Standby};

use super::Primary;
use crate::Result;
use crate::message::{Report, Request, contents};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// How many of a standby's nodes are asked each time.
const ASKED: usize = 2;
pub(crate) const REPORT_PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy)]
pub(crate) struct Heard {
    /// When the standby was asked.
    pub asked: Instant,
    /// What it said, as in [`Report::lag`].
    pub lag: (Duration, i64),
}

impl Primary {
    pub(super) async fn watch(self: Arc<Self>) {
        let mut catalogs = self.log.subscribe_topology();
        while catalogs.wait_for(|it| it.standbys().next().is_some() && !it.is_superseded()).await.is_ok() {
            if let Err(error) = self.ask_standbys(ASKED).await {
                tracing::warn!(%error, "the standby has been promoted, and this site cannot record that yet");
            }
            sleep(self.env.jitter(ASK_EVERY)).await;
        }
    }

    /// Asks up to `count` nodes of each.
    pub(super) async fn ask_standbys(&self, count: usize) -> Result<()> {
        let (asked, standbys) = (Instant::now(), Vec::from_iter(self.log.current().standbys()));
        for report in join_all(standbys.iter().map(|it| self.ask(it, count))).await.into_iter().flatten() {
            self.heard
                .lock()
                .extend(report.standby.zip(report.lag).map(|(site, lag)| (site, Heard { asked, lag })));
            self.hear_of(&report.promotions).await?;
        }
        Ok(())
    }

    async fn ask(&self, Standby { nodes, .. }: &Standby, count: usize) -> Option<Report> {
        let first = (self.env.random() as usize).checked_rem(nodes.len())?;
        let asks = nodes.iter().cycle().skip(first).take(count.min(nodes.len())).map(|node| {
            let call = self.site.call(&node.info.peer_address, &Request::Report, REPORT_PATIENCE);
            Box::pin(async { contents!(call.await?, Report) })
        });
        select_ok(Vec::from_iter(asks)).await.ok().map(|(report, _)| report)
    }

    /// Closes this site if another has a promotion that it lacks.
    pub async fn hear_of(&self, promotions: &[Promotion]) -> Result<()> {
        let catalog = self.log.current();
        let Some(fork) = catalog.fork_from(promotions).filter(|_| !catalog.is_superseded()) else {
            return Ok(());
        };
        self.commit(SiteChange::Close(Closure::Superseded(fork.clone()))).await?;
        tracing::error!(
            "the standby has been promoted, so this site takes no more writes; make it a standby with `windlass standby rejoin`"
        );
        Ok(())
    }

    pub async fn rejoined(&self) {
        let _ = self.log.subscribe_topology().wait_for(|it| it.is_superseded()).await;
        while crate::Head::is_standby(&self.site.bucket).await != Ok(true) {
            sleep(ASK_EVERY).await;
        }
    }
}
