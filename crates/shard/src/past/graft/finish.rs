//! The asking node's wait for a graft.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Graft, MemberState, PastChange};

use super::is_pending;
use crate::Shards;
use crate::owner::Owner;

/// It stops waiting once the shards have failed it for this long, or a backup has held it up for that long.
const FAILING_FOR: Duration = Duration::from_secs(60);
const BACKUP_PATIENCE: Duration = Duration::from_secs(600);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Shards {
    /// Has a database's shards carry out a graft, and returns a catalog in which that has ended or been given up. After an
    /// error the coordinator goes on trying.
    pub async fn see_through(&self, database: DatabaseId, graft: &Graft) -> Result<Arc<Catalog>, String> {
        let (owner, mut failing_since) = (&*self.0, None);
        let attempts = async {
            while is_pending(&owner.log.current(), database, graft) {
                match attempt(owner, database, graft).await {
                    Ok(()) => {}
                    Err(why) if is_stopping_in_a_backup(owner, &owner.log.current()) => return Err(why),
                    Err(why) if failing_since.get_or_insert_with(Instant::now).elapsed() >= FAILING_FOR => {
                        return Err(why);
                    }
                    Err(_) => sleep(owner.env.jitter(RETRY_PAUSE)).await,
                }
            }
            Ok(owner.log.current())
        };
        owner.while_member(attempts).await.map_err(|halt| halt.to_string())?
    }
}

async fn attempt(owner: &Owner, database: DatabaseId, graft: &Graft) -> Result<(), String> {
    let query = owner.reader.begin().await.map_err(|error| error.to_string())?;
    query.purge(database).await.map_err(|error| error.to_string())?;
    let end = PastChange::EndGrafts { database, through: query.catalog().sequence() };
    drop(query);
    // A backup may have read the manifests before they had the graft. If it outlasts this wait, the refusal names it.
    let is_held =
        |it: &Catalog| it.is_being_copied() && is_pending(it, database, graft) && is_active(owner, it);
    _ = timeout(BACKUP_PATIENCE, async { owner.log.subscribe().wait_for(|it| !is_held(it)).await.is_ok() })
        .await;
    owner.log.commit(end).await.map(drop).map_err(|error| error.to_string())
}

/// A node that is stopping waits for its requests, so those wait for no backup.
fn is_stopping_in_a_backup(owner: &Owner, catalog: &Catalog) -> bool {
    !is_active(owner, catalog) && catalog.is_being_copied()
}

fn is_active(owner: &Owner, catalog: &Catalog) -> bool {
    catalog.member(owner.me).is_some_and(|me| me.state == MemberState::Active)
}
