//! A volume that is put back after its process has run without it, and so has replaced it.
//!
//! An empty folder may take a slot unasked. So may such a disk, if it does no more harm than that. Any other exits.
//!
//! | It must not | So |
//! |---|---|
//! | Oust a process that runs | Its neighbours' calls must arrive here |
//! | Hide what its stand-in acknowledged | Both others of each group must have caught up, and it counts as forgetful |
//! | Give up the only copy of a put | Their logs must have all that it had, which they lack if a loss was accepted over it |

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;

use super::Group;
use crate::peer::Peers;
use crate::peer::message::{Ask, Reply};
use crate::raft::{LogId, ORIGIN};

/// How long it waits for the others to greet it and to answer.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Group {
    /// Returns once the process, whose replicas are `groups`, has joined anew. None of them may have begun to recover.
    pub async fn return_all(groups: &[Arc<Self>], peers: &Peers) -> io::Result<()> {
        let began = Instant::now();
        while peers.is_returning().await {
            if groups.is_empty() || began.elapsed() > PATIENCE {
                peers.leave_to_successor();
            }
            tokio::time::sleep(LOOK_EVERY).await;
            if join_all(groups.iter().map(|group| group.is_merely_old())).await.contains(&false) {
                continue;
            }
            tracing::warn!(
                "this process has run on another folder since it last had this one, which joins anew"
            );
            for group in groups {
                group.storage.change_mark(|mark| mark.forgetful = true).await?;
            }
            while peers.is_returning().await {
                peers.join(&peers.roster());
            }
        }
        Ok(())
    }

    /// Whether the others have all that this replica has committed, and have gone past the rest with no accepted loss.
    async fn is_merely_old(&self) -> bool {
        let (own, peers) = (self.storage.account(), &self.peers);
        // Such files may hold puts that no log tells of. A return that was cut short leaves it forgetful too, but whole.
        let is_damaged = own.forgetful && self.storage.mark.lock().keeps_files;
        if is_damaged || !self.others().all(|slot| peers.calls_us(slot) && peers.keeps(slot, self.id)) {
            return false;
        }
        for slot in self.others() {
            if let Some(Reply::Remains(state, _)) = peers.ask(slot, self.id, Ask::Remains).await {
                let has = |entry: LogId| entry == ORIGIN || state.includes(entry);
                let is_past =
                    state.applied > own.had && state.applied.leader_id.era() == own.had.leader_id.era();
                // 0.8.0 notes neither runs nor gaps, so any loss since it had this disk may have left some.
                let is_of_old = self.storage.mark.lock().run == 0
                    && state.applied.leader_id.era() != own.had.leader_id.era();
                let may_have_gaps = is_of_old || state.has_noted_gaps_after(own.committed.index);
                if !may_have_gaps && (has(own.had) || has(own.committed) && is_past) {
                    return true;
                }
            }
        }
        false
    }
}
