//! Carrying out an operator's order in the two steps that an [`Announcement`](windlass_catalog::Announcement) is for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use windlass_base::obeys;
use windlass_catalog::{AnnouncementId, Catalog, Fate, Intent, Receipt, Refusal};

use crate::outbox::Lane;
use crate::replica::Replica;
use crate::{CommitError, Log, LogError};

/// An announcement that has stood for this long is called off, well before the writes that wait for it give up. Its
/// asker needs only the time to send a message, and announces the order again if it is still wanted.
const LIFETIME: Duration = Duration::from_millis(1500);
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// What an operator asks for.
pub struct Order<'a> {
    pub intent: Intent,
    /// The same for people.
    pub what: String,
    /// For each commit, and for beginning again.
    pub patience: Duration,
    /// Gives a time that has passed, without waiting.
    pub now: &'a (dyn Fn() -> i64 + Sync),
    /// Whether its author may still give it, which is asked once it is announced.
    pub is_allowed: &'a (dyn Fn(&Catalog) -> bool + Sync),
}

impl Log {
    /// Like [`Self::commit`]. Once the call has ended or is dropped, the order takes nothing that is written, shown or
    /// ordered afterwards: it is carried out before those, or never. This node's release judges it, whichever coordinates.
    ///
    /// It succeeds only once a [landmark](crate::landmark) names its entry, so that no loss undoes it in silence.
    pub async fn order(&self, order: Order<'_>) -> Result<Arc<Catalog>, CommitError> {
        let patience = order.patience;
        let catalog = self.carry_out(order).await?;
        timeout(patience, self.vouch_for(catalog.sequence())).await.unwrap_or_else(|_| Err(late()))?;
        Ok(catalog)
    }

    async fn carry_out(&self, order: Order<'_>) -> Result<Arc<Catalog>, CommitError> {
        let Order { intent, what, patience, now, is_allowed } = order;
        let commit = async |lane: Lane, intent: Intent| {
            timeout(patience, self.commit_in(lane, intent)).await.unwrap_or_else(|_| Err(late().into()))
        };
        let (catalog, deadline) = (self.current(), Instant::now() + patience);
        let announcement = catalog.announcement_of(&intent, &what, now());
        let Some(announcement) = announcement.filter(|_| obeys("An order is announced first")) else {
            return commit(Lane::OwnRelease, intent).await;
        };
        if intent.check_level(&catalog).is_err() {
            intent.check_level(&*self.fresh().await?)?;
        }
        let receipt = Receipt::of(&intent, &catalog);
        loop {
            let id = AnnouncementId(self.0.env.random());
            // A call that is dropped must not leave others waiting.
            let ((ended, dropped), replica) = (oneshot::channel(), self.0.clone());
            self.0.spawn(async move {
                if dropped.await.is_err() {
                    call_off(replica, vec![id]).await;
                }
            });
            let both = async {
                let catalog = commit(Lane::Orders, id.begin(&announcement).into()).await?;
                if !is_allowed(&catalog) {
                    let is_granted = receipt.is_some_and(|it| it.fate(&catalog) == Fate::Granted);
                    let lapsed = Refusal::Invalid("the order's token no longer holds".into());
                    return if is_granted { Ok(catalog) } else { Err(lapsed.into()) };
                }
                let mut intent = intent.clone();
                intent.advance_to(now());
                intent.changes.insert(0, id.end());
                commit(Lane::OwnRelease, intent).await
            };
            let outcome = both.await;
            _ = ended.send(());
            if self.current().is_announced(id) {
                self.0.spawn(call_off(self.0.clone(), vec![id]));
            }
            let failure = match outcome {
                // Below the level of deeds, so is the second copy of an order whose first was granted.
                Err(CommitError::Refused(refusal)) if refusal == Refusal::called_off() => {
                    LogError::Unavailable("it took so long that another node called it off".into())
                }
                Err(CommitError::Log(failure @ LogError::Unavailable(_))) => failure,
                outcome => return outcome,
            };
            sleep(self.0.env.jitter(RETRY_AFTER)).await;
            match receipt.map_or(Fate::Open, |it| it.fate(&self.current())) {
                Fate::Granted => return Ok(self.current()),
                Fate::Open if Instant::now() < deadline => {}
                _ => return Err(failure.into()),
            }
        }
    }

    /// Like [`Self::fresh`], once the orders that were announced before the call are carried out or called off.
    pub async fn after_orders(&self) -> Result<Arc<Catalog>, LogError> {
        let announced: Vec<_> = self.fresh().await?.announcements().map(|(id, _)| id).collect();
        Ok(self.outwait(&announced).await)
    }

    /// Waits for a catalog in which none of these stands. This node must have seen them begin.
    pub async fn outwait(&self, announced: &[AnnouncementId]) -> Arc<Catalog> {
        let mut entries = self.subscribe_topology();
        loop {
            let catalog = self.current();
            if !announced.iter().any(|&id| catalog.is_announced(id)) {
                return catalog;
            }
            // In a large cluster, entries are not pushed to everybody.
            if timeout(RETRY_AFTER, entries.changed()).await.is_err() {
                self.0.tail.request();
            }
        }
    }
}

fn late() -> LogError {
    LogError::Unavailable("the store is not answering".into())
}

/// Runs on every member, since the coordinator may be of a release that knows no announcements.
pub(crate) async fn call_off_abandoned(replica: Arc<Replica>) {
    let (mut entries, mut deadlines) = (replica.chain.topology.subscribe(), BTreeMap::new());
    loop {
        let (catalog, now) = (entries.borrow_and_update().clone(), Instant::now());
        deadlines.retain(|&id, _| catalog.is_announced(id));
        let mut overdue = Vec::new();
        for (id, announcement) in catalog.announcements() {
            let deadline = deadlines.entry(id).or_insert(now + LIFETIME);
            if *deadline <= now {
                tracing::info!(order = announcement.what, "calling off an order that was only announced");
                *deadline = now + LIFETIME;
                overdue.push(id);
            }
        }
        if !overdue.is_empty() {
            call_off(replica.clone(), overdue).await;
        } else if let Some(&next) = deadlines.values().min() {
            let _ = timeout_at(next, entries.changed()).await;
        } else {
            let _ = entries.changed().await;
        }
    }
}

async fn call_off(replica: Arc<Replica>, announced: Vec<AnnouncementId>) {
    let _ =
        replica.submit(Lane::Orders, announced.into_iter().map(|id| id.end().into()).collect(), None).await;
}
