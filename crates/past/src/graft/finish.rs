//! The asking node's wait for a graft.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Graft, MemberState, PastChange};

use super::is_pending;
use crate::Keeper;

/// It stops waiting once the shards have failed it for this long, or a backup has held it up for that long.
const FAILING_FOR: Duration = Duration::from_secs(60);
const BACKUP_PATIENCE: Duration = Duration::from_secs(600);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Keeper {
    /// Has a database's shards carry out a graft, and returns a catalog in which that has ended or been given up. After an
    /// error the coordinator goes on trying.
    pub async fn see_through(&self, database: DatabaseId, graft: &Graft) -> Result<Arc<Catalog>, String> {
        let (keeper, mut failing_since) = (self, None);
        let attempts = async {
            while is_pending(&keeper.log.current(), database, graft) {
                match attempt(keeper, database, graft).await {
                    Ok(()) => {}
                    Err(why) if is_stopping_in_a_backup(keeper, &keeper.log.current()) => return Err(why),
                    Err(why) if failing_since.get_or_insert_with(Instant::now).elapsed() >= FAILING_FOR => {
                        return Err(why);
                    }
                    Err(_) => sleep(keeper.env.jitter(RETRY_PAUSE)).await,
                }
            }
            Ok(keeper.log.current())
        };
        keeper.while_member(attempts).await.map_err(|halt| halt.to_string())?
    }
}

async fn attempt(keeper: &Keeper, database: DatabaseId, graft: &Graft) -> Result<(), String> {
    let query = keeper.reader.begin().await.map_err(|error| error.to_string())?;
    query.purge(database).await.map_err(|error| error.to_string())?;
    let end = PastChange::EndGrafts { database, through: query.catalog().sequence() };
    drop(query);
    // A backup may have read the manifests before they had the graft. If it outlasts this wait, the refusal names it.
    let is_held =
        |it: &Catalog| it.is_being_copied() && is_pending(it, database, graft) && is_active(keeper, it);
    _ = timeout(BACKUP_PATIENCE, async { keeper.log.subscribe().wait_for(|it| !is_held(it)).await.is_ok() })
        .await;
    keeper.log.commit(end).await.map(drop).map_err(|error| error.to_string())
}

/// A node that is stopping waits for its requests, so those wait for no backup.
fn is_stopping_in_a_backup(keeper: &Keeper, catalog: &Catalog) -> bool {
    !is_active(keeper, catalog) && catalog.is_being_copied()
}

fn is_active(keeper: &Keeper, catalog: &Catalog) -> bool {
    catalog.member(keeper.me).is_some_and(|me| me.state == MemberState::Active)
}
