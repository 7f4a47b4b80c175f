//! A member's part in [lowering the level](windlass_catalog::Descent): it reports what it has left, and as the coordinator
//! lets the level fall when nobody has anything, and then leaves what the older release needs.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{Level, Sequence};
use windlass_catalog::{Catalog, Descent, DescentReport, DescentStep, Left};
use windlass_cluster::{Membership, OLDEST_RELEASE};
use windlass_cuts::Past;
use windlass_log::LogError;

use crate::Session;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A report that only shows progress waits this long for each member, so a cluster of any size makes five a second at most.
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

pub(crate) async fn run(session: Arc<Session>) {
    tokio::join!(take_part(&session), settle_each(&session));
}

impl Session {
    /// Whether the older release can do without this one since the last lowering, if there was one.
    pub async fn settle_lowering(&self) -> Result<bool, LogError> {
        let catalog = self.log.current();
        let anchored = async {
            self.shards.past().settle_lowering().await.map_err(|it| LogError::Unavailable(it.to_string()))
        };
        Ok(catalog.lowering().is_none() || self.log.has_base().await? && anchored.await?)
    }
}

async fn settle_each(session: &Session) {
    let (mut topology, mut settled) = (session.log.subscribe_topology(), None);
    let is_ours = |catalog: &Catalog| catalog.coordinator() == Some(session.incarnation);
    while topology.wait_for(|catalog| catalog.lowering() != settled && is_ours(catalog)).await.is_ok() {
        let lowering = session.log.current().lowering();
        match session.settle_lowering().await {
            Ok(true) => settled = lowering,
            Ok(false) | Err(_) => sleep(LOOK_EVERY).await,
        }
    }
}

async fn take_part(session: &Session) {
    let (log, mut topology) = (&session.log, session.log.subscribe_topology());
    while topology.wait_for(|catalog| catalog.descent().is_some()).await.is_ok() {
        let Some(Descent { to, since, .. }) = log.current().descent() else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        if to < OLDEST_RELEASE.1 {
            _ = Membership::abandon_deep_lowering(log).await;
            sleep(LOOK_EVERY).await;
            continue;
        }
        log.set_work_apart();
        tracing::info!(%to, "the feature level is being lowered; nothing above that is written any more");
        let mut reported = Instant::now();
        while let catalog = log.current()
            && catalog.descent().is_some_and(|it| it.since == since)
        {
            // What has once come to nothing must stay so.
            let left = Left::total([Left::counted("requests that began earlier", log.earlier_work())]);
            let report = DescentReport { as_of: catalog.sequence(), left };
            let is_time = reported.elapsed() >= PROGRESS_EVERY * catalog.members().len() as u32;
            if is_news(session, &catalog, &report, is_time) {
                let _ = log.commit(DescentStep::Report { since, member: session.incarnation, report }).await;
                reported = Instant::now();
            } else if catalog.coordinator() == Some(session.incarnation) && catalog.left_to_undo().is_empty()
            {
                match finish(session, to, since).await {
                    Ok(()) => tracing::info!(%to, "lowered the feature level"),
                    Err(error) => tracing::info!(%error, "cannot lower the feature level yet"),
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

async fn finish(Session { log, shards, .. }: &Session, to: Level, since: Sequence) -> Result<(), String> {
    let past = Past { bucket: log.bucket(), cluster: log.current().cluster() };
    shards.past().fence_off_old_deletes().await.map_err(|it| it.to_string())?;
    past.delete_anchors_above(to).await.map_err(|it| it.to_string())?;
    log.commit(DescentStep::Finish { since }).await.map(drop).map_err(|it| it.to_string())
}

fn is_news(session: &Session, catalog: &Catalog, report: &DescentReport, is_time: bool) -> bool {
    let Some(last) = catalog.descent_report(session.incarnation) else { return true };
    let has_other_shards = catalog.shards_of(session.incarnation).any(|shard| shard.epoch.0 > last.as_of.0);
    (has_other_shards || report.left != last.left) && (is_time || report.left.is_empty())
}
