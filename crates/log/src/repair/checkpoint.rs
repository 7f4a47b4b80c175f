//! Replacing a checkpoint that cannot be read.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tokio::sync::watch;
use tokio::time::sleep;
use windlass_base::metrics::Gauge;
use windlass_base::{Env, Sequence};
use windlass_catalog::checkpoint::{Root, Run, RunId, Sections};
use windlass_catalog::{Catalog, Entry, ReplayError};

use super::{Damage, ask};
use crate::base::read_base;
use crate::checkpoint::Merge;
use crate::replica::Replica;
use crate::stored::{ROOT_KEY, entry_key, places_of, read_entries, read_to_end, unreadable};
use crate::{Halt, LogError};

/// How long the coordinator has for a repair before the node that asked for it makes its own.
const COORDINATORS_TURN: Duration = Duration::from_secs(60);
/// Nodes then start at random times within about this for each member, so that most find the work done.
const STAGGER: Duration = Duration::from_millis(20);
/// How often a repair may lose the root to a checkpoint that still lists the damage.
const MAX_ATTEMPTS: usize = 5;
/// A replay reads the whole log, so one that met damage is not tried again soon.
const RETRY_AFTER_DAMAGE: Duration = Duration::from_secs(30);
const RETRY_AFTER_OUTAGE: Duration = Duration::from_secs(1);
const REPLAY_WINDOW: usize = 64;
/// A replay replaces history with live state whenever it has read this much more.
const FOLD_EVERY_BYTES: usize = 64 << 20;

/// The repairs of the checkpoint on one node, which run one at a time.
pub(crate) struct Repairs {
    state: watch::Sender<State>,
    damaged: Gauge,
}

#[derive(Default)]
struct State {
    stage: Stage,
    /// The run that the last failed repair was about.
    lost: Option<RunId>,
    /// Whether another node waits for the repair that is running.
    is_asked: bool,
}

#[derive(Clone, Default)]
enum Stage {
    #[default]
    Idle,
    Running(Damage, String),
    Failed(String),
}

impl Repairs {
    pub fn new(env: &Env) -> Self {
        let damaged = env.metrics().gauge("catalog_damaged", "Whether a repair of the checkpoint has failed");
        Self { state: watch::Sender::default(), damaged }
    }

    /// Starts a repair, unless one is running or has just failed. It does nothing if the damage is gone.
    pub fn begin(&self, damage: Damage, why: String) {
        self.state.send_if_modified(|state| {
            let idle = matches!(state.stage, Stage::Idle);
            if idle {
                state.stage = Stage::Running(damage, why);
            }
            idle
        });
    }

    /// Has this node make its repair itself. The member that it would wait for may be the one that waits for it, since
    /// the role moves, and a restarted node answers at the address of its earlier run.
    pub fn note_asked(&self) {
        self.state.send_modify(|state| state.is_asked = true);
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state.borrow().stage, Stage::Running(..))
    }

    /// The first of a root's runs from which all can be read, as far as is known.
    pub fn first_sound_run(&self, root: &Root) -> usize {
        let lost = self.state.borrow().lost;
        root.runs.iter().position(|run| Some(run.id) == lost).map_or(0, |index| index + 1)
    }
}

/// Carries out the repairs that are begun.
pub(crate) async fn repair_checkpoints(replica: Arc<Replica>) {
    let Repairs { state, damaged } = &replica.repairs;
    let mut changes = state.subscribe();
    loop {
        let stage = changes.borrow_and_update().stage.clone();
        let Stage::Running(damage, why) = stage else {
            let _ = changes.changed().await;
            continue;
        };
        let outcome = replica.replace_checkpoint(damage, &why).await;
        damaged.set(outcome.is_err().into());
        if let Err(error) = outcome {
            let beyond_repair = matches!(error, LogError::Halted(Halt::Damaged(_)));
            let failure =
                format!("the catalog's checkpoint is damaged ({why}), and cannot be repaired: {error}");
            tracing::error!("{failure}");
            state.send_modify(|state| {
                state.stage = Stage::Failed(failure);
                if let (Damage::Run(run), true) = (damage, beyond_repair) {
                    state.lost = Some(run);
                }
            });
            if !beyond_repair {
                replica.chain.escalate(error);
            }
            sleep(if beyond_repair { RETRY_AFTER_DAMAGE } else { RETRY_AFTER_OUTAGE }).await;
            // An operator may have put a missing pack back.
            replica.blocks.forget_missing();
        }
        state.send_modify(|state| (state.stage, state.is_asked) = (Stage::Idle, false));
    }
}

impl Replica {
    /// Has the checkpoint repaired, and waits for that.
    pub async fn repair(&self, damage: Damage, why: String) -> Result<(), LogError> {
        let mut changes = self.repairs.state.subscribe();
        self.repairs.begin(damage, why);
        let ended = changes.wait_for(|state| !matches!(state.stage, Stage::Running(..)));
        let stage = tokio::select! {
            biased;
            state = ended => state.map(|state| state.stage.clone()).unwrap_or_default(),
            halt = self.chain.halted() => return Err(halt.into()),
        };
        if let Stage::Failed(why) = stage { Err(LogError::Unavailable(why)) } else { Ok(()) }
    }

    async fn replace_checkpoint(&self, damage: Damage, why: &str) -> Result<(), LogError> {
        let catalog = self.chain.current();
        if let Some(coordinator) = self.route(&catalog).to {
            let mut state = self.repairs.state.subscribe();
            let turn = async {
                ask(&*self.network, &catalog, &coordinator, damage, COORDINATORS_TURN).await;
                sleep(self.env.jitter(STAGGER * catalog.members().len() as u32)).await;
            };
            tokio::select! { biased; _ = state.wait_for(|it| it.is_asked) => {}, () = turn => {} }
        }
        let mut replay = Replay::default();
        for _ in 0..MAX_ATTEMPTS {
            let (stored, version) = self.stored_root().await?;
            let generation = match &stored {
                Ok(root) if root.runs.iter().all(|run| damage != Damage::Run(run.id)) => {
                    return self.move_to(root).await;
                }
                Ok(root) => root.generation + 1,
                Err(_) => self.generation_after_lost_root(self.chain.sequence()).await?,
            };
            // The new root must not be of an earlier entry than the one that it replaces.
            self.fresh().await?;
            self.check_newest().await?;
            let (held, catalog, tail) = self.chain.schemas.lock().snapshot();
            let (runs, newest) =
                if matches!(damage, Damage::Run(_)) || catalog.is_lowered_since(held.sequence()) {
                    (Vec::new(), replay.through(self, &catalog).await?)
                } else {
                    (held.runs.clone(), self.sections_of(tail).await?)
                };
            let root = self.write_root(generation, catalog, runs, newest).await?;
            if self.swap_root(&root, version.as_ref()).await?.is_some() {
                self.note_repair(&format!("the catalog's checkpoint: {why}"));
                return Ok(());
            }
        }
        Err(LogError::Unavailable(format!("{ROOT_KEY} keeps changing")))
    }

    /// Stores a checkpoint of the whole log, for a starting node that has found none that it can go on from.
    ///
    /// One above this node's level is replaced only if the log can then be read to its end, so if the level has fallen.
    pub async fn store_first_root(&self) -> Result<(), LogError> {
        let version = match self.look_at_root().await? {
            (Ok(_), Some(_)) => return Ok(()),
            (_, version) => version,
        };
        let start = Catalog::clone(&self.chain.current());
        let entries = read_to_end(&self.bucket, start.sequence().next(), REPLAY_WINDOW);
        let apply = |catalog: Catalog, entry: Entry| {
            let applied = catalog.apply(&entry, self.config.level);
            std::future::ready(applied.map_err(|error| unreadable(&entry_key(entry.sequence), error).into()))
        };
        let catalog = Arc::new(entries.try_fold(start, apply).await?);
        let generation = self.generation_after_lost_root(catalog.sequence()).await?;
        let newest = Replay::default().through(self, &catalog).await?;
        let root = self.write_root(generation, catalog, Vec::new(), newest).await?;
        if self.put_root(&root, version.as_ref()).await?.is_some() {
            self.note_repair("the catalog's checkpoint: it had no root that could be read");
        }
        Ok(())
    }

    /// Stores `newest` as a run after `runs`, and returns a root that lists them.
    async fn write_root(
        &self,
        generation: u64,
        catalog: Arc<Catalog>,
        mut runs: Vec<Arc<Run>>,
        newest: Sections,
    ) -> Result<Arc<Root>, LogError> {
        let id = RunId { generation, nonce: self.env.random() };
        let merge = Merge { id, inputs: Vec::new(), from_start: runs.is_empty(), catalog: catalog.clone() };
        runs.extend(merge.write(self, newest).await?);
        Ok(Arc::new(Root { catalog, generation, nonce: self.env.random(), runs }))
    }
}

/// The tables' records from entry 1 on, or from the base on if this node cannot read all entries.
#[derive(Default)]
struct Replay {
    sections: Sections,
    last: Sequence,
    hash: u64,
    unfolded_bytes: usize,
}

impl Replay {
    /// Reads on up to the entry of `catalog`.
    async fn through(&mut self, replica: &Replica, catalog: &Catalog) -> Result<Sections, LogError> {
        if self.last == Sequence(0) && catalog.needs_base(replica.config.level) {
            let (base, sections) = read_base(&replica.bucket, catalog, replica.config.level).await?;
            (self.sections, self.last, self.hash) = (sections, base.sequence(), base.catalog.hash());
        }
        let count = (catalog.sequence().0 - self.last.0) as usize;
        let mut entries =
            std::pin::pin!(read_entries(&replica.bucket, self.last.next(), REPLAY_WINDOW).take(count));
        while let Some(entry) = entries.try_next().await? {
            if entry.previous != self.hash {
                return Err(ReplayError::Forked(entry.sequence).into());
            }
            self.sections.append_entry(&entry)?;
            (self.last, self.hash) = (entry.sequence, entry.hash());
            self.unfolded_bytes += entry.records.len();
            if self.unfolded_bytes > FOLD_EVERY_BYTES {
                let (mut sections, level) = (std::mem::take(&mut self.sections), entry.level);
                sections.drop_dead(catalog);
                self.sections = replica.env.compute(move || sections.fold(level).map(|()| sections)).await?;
                self.unfolded_bytes = 0;
            }
        }
        if self.last < catalog.sequence() {
            return Err(Halt::Damaged(format!(
                "entry {} is missing ({})",
                self.last.next(),
                places_of(self.last.next())
            ))
            .into());
        }
        if self.hash != catalog.hash() {
            return Err(ReplayError::Forked(self.last).into());
        }
        Ok(self.sections.clone())
    }
}
