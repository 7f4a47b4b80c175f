//! A view of the whole bucket as it was at one instant, which is what a backup copies.
//!
//! To the database that is the same as all its nodes crashing at once, which it survives by design, so a
//! backup needs to know nothing about manifests or the WAL.
//!
//! Every leader is asked to note its state, and when all have, to say where it now stands. If none has
//! moved, those states were all current at once. Leaders hold writes in between, but only so that this
//! check is likely to pass: it would catch a pause that timed out or a change of leader.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;

pub use windlass_blob::s3::{NEW_SNAPSHOT as TAKE, SNAPSHOTS as FOLDER};

use crate::command::{Meta, Object, Operation, Outcome, Query, Refusal};
use crate::layout::{GroupId, Slot};
use crate::router::Router;
use crate::state::State;

/// A snapshot is dropped when it has not been read for this long. Until then deleted space stays in use.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Taking one more drops the one that was read least recently.
const MAX_SNAPSHOTS: usize = 4;

/// The process that holds the snapshot which `path` is in, or is the folder of.
pub fn holder(path: &str) -> Option<Slot> {
    path.strip_prefix(FOLDER)?.split_once('-')?.0.parse().ok().map(Slot)
}

pub struct Snapshot(BTreeMap<GroupId, State>);

impl Snapshot {
    async fn take(router: &Router) -> Result<Self, Refusal> {
        let roster = router.peers.roster();
        let groups: Vec<GroupId> =
            roster.layout.groups().filter(|group| roster.has_started(*group)).collect();
        let ask_all = |operation: Operation| {
            join_all(groups.iter().map(move |id| router.execute(*id, operation.clone())))
        };
        let noted = ask_all(Operation::Pause).await;
        if ask_all(Operation::Resume).await != noted {
            return Err(Refusal::Unknown);
        }
        let states = groups.iter().zip(noted).map(|(group, noted)| async move {
            let Outcome::Position(index) = noted? else { return Err(Refusal::Unknown) };
            match router.execute(*group, Operation::Recall(index)).await? {
                Outcome::State(state) => Ok((*group, *state)),
                _ => Err(Refusal::Unknown),
            }
        });
        let states: BTreeMap<GroupId, State> = try_join_all(states).await?.into_iter().collect();
        // While a part is frozen, two groups may both show it.
        if states.values().any(|state| state.gate.is_frozen()) {
            return Err(Refusal::Moving);
        }
        // A ring may have been added that this process has yet to hear of.
        match states[&GroupId::ROOT].query(&Query::Groups) {
            Outcome::Groups(used) if used.iter().all(|group| states.contains_key(group)) => Ok(Self(states)),
            _ => Err(Refusal::Unknown),
        }
    }

    pub fn find(&self, key: &str) -> Option<(GroupId, Object)> {
        self.0.iter().find_map(|(group, state)| Some((*group, state.object(key)?.clone())))
    }

    pub fn list(&self, prefix: &str, after: &str, limit: usize) -> Vec<(String, Meta)> {
        self.0.values().flat_map(|state| state.list(prefix, after, limit)).collect()
    }
}

/// The snapshots that this process has taken. They live in its memory only.
#[derive(Default)]
pub struct Snapshots(Mutex<HashMap<String, (Instant, Arc<Snapshot>)>>);

impl Snapshots {
    pub async fn take(&self, router: &Router) -> Result<String, Refusal> {
        let snapshot = Arc::new(Snapshot::take(router).await?);
        let name = format!("{}-{:016x}", router.peers.me, rand::random::<u64>());
        let mut open = self.0.lock();
        if open.len() >= MAX_SNAPSHOTS {
            let oldest = open.values().map(|(read, _)| *read).min();
            open.retain(|_, (read, _)| Some(*read) != oldest);
        }
        open.insert(name.clone(), (Instant::now(), snapshot));
        Ok(name)
    }

    /// Splits `.snapshot/NAME/REST` into that snapshot, if it is still there, and REST.
    pub fn open<'a>(&self, path: &'a str) -> Option<(Arc<Snapshot>, &'a str)> {
        let (name, rest) = path.strip_prefix(FOLDER)?.split_once('/')?;
        let mut open = self.0.lock();
        let (read, snapshot) = open.get_mut(name)?;
        *read = Instant::now();
        Some((snapshot.clone(), rest))
    }

    pub fn release(&self, path: &str) {
        self.0.lock().retain(|name, _| path.strip_prefix(FOLDER) != Some(name));
    }

    /// Drops the idle ones, and returns whether any is left.
    pub fn any_in_use(&self) -> bool {
        let mut open = self.0.lock();
        open.retain(|_, (read, _)| read.elapsed() < IDLE_TIMEOUT);
        !open.is_empty()
    }
}
