//! The rows of a step that is computed once. The first use to ask computes them all, and many go on in a file.

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchemaRef, DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use crate::bins::Stash;
use crate::general::parts::{Leaf, as_planned};
use crate::general::physical::{Physical, execute};
use crate::operator::{Batches, Operator};
use crate::session::Session;

/// Rows that pass a query's memory over this go on in a file.
const HELD_SHARE: usize = 16;

pub(in crate::general) struct Once {
    pub number: usize,
    pub plan: LogicalPlan,
    /// It is set before any use is made physical.
    pub physical: OnceLock<Physical>,
    progress: Mutex<Progress>,
}

/// A use may be dropped at any point, and another then goes on from there.
enum Progress {
    Waiting,
    Running(Stash, SendableRecordBatchStream),
    Done(Stash),
    Failed(Arc<DataFusionError>),
}

/// Some of its columns.
#[derive(Debug)]
pub(in crate::general) struct Use {
    pub once: Arc<Once>,
    picks: Vec<usize>,
    pub schema: DFSchemaRef,
}

/// All that `plan` uses, each after those that it uses itself.
pub(in crate::general) fn all_in(plan: &LogicalPlan) -> Result<Vec<Arc<Once>>> {
    let (mut all, mut left) = (Vec::<Arc<Once>>::new(), vec![plan.clone()]);
    while let Some(plan) = left.pop() {
        plan.apply_with_subqueries(|node| {
            if let Some(Leaf::Once(it)) = Leaf::of(node)
                && all.iter().all(|known| known.number != it.once.number)
            {
                left.push(it.once.plan.clone());
                all.push(it.once.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    all.sort_by_key(|it| std::cmp::Reverse(it.number));
    Ok(all)
}

impl Once {
    pub(super) fn new(number: usize, plan: LogicalPlan) -> Arc<Self> {
        Arc::new(Self { number, plan, physical: OnceLock::new(), progress: Progress::Waiting.into() })
    }

    pub(super) fn used(self: &Arc<Self>, picks: Vec<usize>, schema: &DFSchemaRef) -> Use {
        Use { once: self.clone(), picks, schema: schema.clone() }
    }

    pub fn may_be_outgrown(&self) -> bool {
        let is_such = |it: &Self| it.physical.get().is_none_or(Physical::may_be_outgrown);
        is_such(self) || all_in(&self.plan).map_or(true, |all| all.iter().any(|it| is_such(it)))
    }

    pub fn has_begun(&self) -> bool {
        !self.progress.try_lock().is_ok_and(|it| matches!(*it, Progress::Waiting))
    }

    async fn rows(self: Arc<Self>, session: Arc<Session>) -> Result<Batches> {
        let mut progress = self.progress.lock().await;
        loop {
            match &*progress {
                Progress::Done(rows) => return Ok(rows.rows()),
                Progress::Failed(error) => return Err(DataFusionError::Shared(error.clone())),
                _ => {}
            }
            if let Err(error) = self.advance(&mut progress, &session).await {
                *progress = Progress::Failed(error.into());
            }
        }
    }

    async fn advance(&self, progress: &mut Progress, session: &Session) -> Result<()> {
        let Progress::Running(rows, rest) = progress else {
            *progress =
                Progress::Running(Stash::new(Vec::new()), execute(self.planned()?.plan.clone(), session)?);
            return Ok(());
        };
        let Some(batch) = rest.try_next().await? else {
            *progress = Progress::Done(std::mem::replace(rows, Stash::new(Vec::new())));
            return Ok(());
        };
        rows.push(batch)?;
        let is_full = rows.size.bytes > session.engine.limits.working_bytes() / HELD_SHARE;
        if is_full && !rows.has_spilled() && session.can_spill() {
            rows.spill(session, "keeping the rows of a WITH query")?;
        }
        Ok(())
    }

    pub fn planned(&self) -> Result<&Physical> {
        self.physical.get().ok_or_else(|| internal_datafusion_err!("a WITH query is not planned"))
    }
}

impl Use {
    pub fn physical(self: &Arc<Self>, session: &Arc<Session>) -> Arc<dyn ExecutionPlan> {
        let (this, session) = (self.clone(), session.clone());
        Operator::plan("Once", self.clone(), self.schema.inner().clone(), Vec::new(), move |_| {
            let (rows, this) =
                (stream::once(this.once.clone().rows(session.clone())).try_flatten(), this.clone());
            rows.map(move |batch| as_planned(batch?.project(&this.picks)?, this.schema.inner())).boxed()
        })
    }
}

impl fmt::Debug for Once {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the rows of step {}", self.number)
    }
}

impl fmt::Display for Use {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}", self.once)
    }
}
