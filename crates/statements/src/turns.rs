//! Keeping statements on one table from overtaking each other for ever. No answer depends on this.
//!
//! Those of one node take turns. Between nodes the first commit wins, so a long statement would always lose to short ones.
//! One that has lost therefore notes a [`Turn`] in the catalog, and the others wait until it is used or has lasted its time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep};
use windlass_base::HashMap;
use windlass_catalog::{AssetChange, AssetTable, Turn};

use crate::{Context, Step, Stop};

const LOSSES_FOR_A_TURN: u32 = 2;
/// A turn lasts for twice the time of the longest attempt, and this.
const SLACK: Duration = Duration::from_millis(250);
/// Others wait this long at most for a node that has died with the turn.
const LONGEST_TURN: Duration = Duration::from_secs(30);
/// One who waits looks about this often within a turn.
const LOOKS: u32 = 40;

/// For each table that this node is changing, by its ID.
#[derive(Default)]
pub(crate) struct Queues(parking_lot::Mutex<HashMap<u64, Weak<Mutex<u64>>>>);

impl Queues {
    fn of(&self, table: u64) -> Arc<Mutex<u64>> {
        let mut queues = self.0.lock();
        queues.get(&table).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Mutex::new(table));
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(table, Arc::downgrade(&queue));
            queue
        })
    }
}

/// What a statement keeps from one attempt to the next.
pub(crate) struct Contender {
    queues: Arc<Queues>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    head_of: Option<OwnedMutexGuard<u64>>,
    losses: u32,
    longest: Duration,
    own: Option<Turn>,
    /// Another's turn, and when it was first seen.
    awaited: Option<(Turn, Instant)>,
}

impl Contender {
    pub fn new(queues: Arc<Queues>) -> Self {
        Self { queues, state: Mutex::default() }
    }

    pub async fn lost_after(&self, took: Duration) {
        let state = &mut *self.state.lock().await;
        (state.losses, state.longest) = (state.losses + 1, state.longest.max(took));
    }
}

impl Context {
    /// Passes if the statement may go on with the table as it has seen it.
    pub(crate) async fn take_turn(&self, table: &AssetTable) -> Step<()> {
        let state = &mut *self.contender.state.lock().await;
        if state.head_of.as_deref() != Some(&table.schema.id) {
            let queue = self.contender.queues.of(table.schema.id);
            state.head_of = queue.clone().try_lock_owned().ok();
            if state.head_of.is_none() {
                state.head_of = Some(queue.lock_owned().await);
                return Err(Stop::Waited);
            }
        }
        if let Some(turn) = table.rows.turn {
            if state.own == Some(turn) {
                return Ok(());
            }
            state.awaited.take_if(|(seen, _)| *seen != turn);
            if state.awaited.get_or_insert((turn, Instant::now())).1.elapsed() < turn.lasts {
                sleep(self.env.jitter(turn.lasts / LOOKS)).await;
                return Err(Stop::Waited);
            }
        }
        if state.losses < LOSSES_FOR_A_TURN {
            return Ok(());
        }
        state.own =
            Some(Turn { nonce: self.env.random(), lasts: LONGEST_TURN.min(state.longest * 2 + SLACK) });
        Err(Stop::Asks(
            AssetChange::SetTurn { expected: table.rows.turn, turn: state.own }
                .of(table.database, &table.name)
                .into(),
        ))
    }
}
