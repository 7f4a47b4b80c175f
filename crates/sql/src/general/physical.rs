//! From a logical plan to running operators.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{LogicalPlan, UserDefinedLogicalNode};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use datafusion::prelude::SessionConfig;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use windlass_catalog::TableSchema;
use windlass_scan::Frame;

use super::extreme::Extreme;
use super::once::Once;
use super::parts::Leaf;
use super::room::Room;
use super::scans::ScanNode;
use super::{joins, runs, stages};
use crate::answer::Batches;
use crate::courses::Bridge;
use crate::fetch::Fetch;
use crate::gapfill::GapFill;
use crate::guard::{batch_rows, guard_operators};
use crate::operator::{Batches as Rows, Operator};
use crate::route::HELD_SHARE;
use crate::session::Session;
use crate::{Frames, Route};

/// A plan that is ready to run.
pub(crate) struct Physical {
    pub plan: Arc<dyn ExecutionPlan>,
    scans: Vec<Arc<PlannedScan>>,
    pub tables: Vec<Arc<TableSchema>>,
    pub room: Arc<Room>,
    /// For a statement, all the steps that it computes once. They have the same room.
    pub(super) once: Vec<Arc<Once>>,
}

struct PlannedScan {
    fetch: Arc<Fetch>,
    schema: SchemaRef,
    room: Arc<Room>,
    opened: Mutex<Option<Frames>>,
    /// Its rows, if it was run up to the first of them before the plan was.
    settled: Mutex<Option<Rows>>,
}

impl PlannedScan {
    /// Whether it is better planned otherwise if it has very many groups.
    fn may_be_outgrown(&self) -> bool {
        self.fetch.is_a_guess() || self.fetch.picks_among_series()
    }

    fn rows(&self, session: Arc<Session>) -> Rows {
        if let Some(rows) = self.settled.lock().take() {
            return rows;
        }
        let (opened, fetch) = (self.opened.lock().take(), Fetch::clone(&self.fetch));
        let (room, schema) = (self.room.clone(), self.schema.clone());
        let batches = async move {
            let frames = match (opened, &fetch.shuffled) {
                (Some(frames), _) => frames,
                (None, Some((shuffle, part))) => shuffle.frames(*part, &session).await?,
                (None, None) => session.scan_alike(&fetch.table, &fetch.scan).await?,
            };
            let frames = if room.most_values.is_some() { counted(room.clone(), frames) } else { frames };
            let frames = match fetch.is_merged() {
                true => held_in(room, frames, &fetch, &session),
                false if fetch.is_a_guess() => watched(fetch.clone(), frames, room),
                false => frames,
            };
            crate::Result::<_>::Ok(fetch.batches(frames, schema, session))
        };
        stream::once(batches).try_flatten().err_into().boxed()
    }

    /// Merges its frames now. By then it has held all that it will.
    async fn settle(self: Arc<Self>, session: Arc<Session>) {
        let mut rows = self.rows(session).fuse();
        // A failure counts only if the plan reads these rows.
        let first = rows.next().await;
        *self.settled.lock() = Some(stream::iter(first).chain(rows).boxed());
    }
}

impl Physical {
    pub async fn new(plan: &LogicalPlan, room: Arc<Room>, session: &Arc<Session>) -> Result<Self> {
        let (mut plan, ours) = OurNodes::plan(plan, room.clone(), session).await?;
        if room.gives_states {
            plan = stages::first(&plan)?.ok_or_else(|| internal_datafusion_err!("a part is no aggregate"))?;
        }
        let plan = match session.route {
            Route::Unassisted => plan,
            _ => joins::defer(runs::exploit(plan, room.fits, session)?, &room, session)?,
        };
        let plan = guard_operators(plan)?;
        let (scans, tables) =
            (std::mem::take(&mut *ours.scans.lock()), std::mem::take(&mut *ours.tables.lock()));
        Ok(Self { plan, scans, tables, room, once: Vec::new() })
    }

    /// Those that it computes once, with their numbers.
    pub fn steps(&self) -> impl DoubleEndedIterator<Item = (usize, &Self)> {
        self.once.iter().filter_map(|it| Some((it.number, it.physical.get()?)))
    }

    /// Whether a scan outside its parts is better planned otherwise if it has very many groups.
    pub fn may_be_outgrown(&self) -> bool {
        let mut scans = self.steps().map(|it| it.1).chain([self]).flat_map(|it| &it.scans);
        scans.any(|scan| scan.may_be_outgrown())
    }

    /// Starts the query, or gives `None` if it must be planned again. Every scan is opened first, because
    /// once a row has been sent it is too late for that. Likewise, those that may be outgrown are merged before
    /// another branch can give a row.
    pub async fn start(&self, session: &Arc<Session>) -> crate::Result<Option<Batches>> {
        let waiting = self.once.iter().filter(|it| !it.has_begun()).filter_map(|it| it.physical.get());
        let scans = Vec::from_iter(waiting.chain([self]).flat_map(|it| &it.scans));
        let opened = try_join_all(scans.iter().map(|scan| session.view.scan(&scan.fetch.scan))).await?;
        for (scan, frames) in scans.iter().zip(opened) {
            let Some(frames) = frames else { return Ok(None) };
            *scan.opened.lock() = Some(frames);
        }
        let doubtful = scans.into_iter().filter(|it| it.may_be_outgrown() && it.fetch.is_merged());
        let settling = Vec::from_iter(doubtful.map(|it| it.clone().settle(session.clone())));
        if settling.is_empty() {
            return Ok(Some(execute(self.plan.clone(), session)?.err_into().boxed()));
        }
        let (plan, session) = (self.plan.clone(), session.clone());
        let rows = join_all(settling).map(move |_| execute(plan, &session));
        Ok(Some(stream::once(rows).try_flatten().err_into().boxed()))
    }
}

/// Starts a plan that has its guards.
pub(super) fn execute(plan: Arc<dyn ExecutionPlan>, session: &Session) -> Result<SendableRecordBatchStream> {
    let state = &session.engine.state;
    let config = batch_rows(&plan)?.into_iter().fold(state.config().clone(), SessionConfig::with_batch_size);
    let context = TaskContext::new(
        None,
        String::new(),
        config,
        Default::default(),
        Default::default(),
        Default::default(),
        Default::default(),
        session.runtime(),
    );
    execute_stream(plan, Arc::new(context))
}

struct OurNodes {
    room: Arc<Room>,
    session: Arc<Session>,
    scans: Mutex<Vec<Arc<PlannedScan>>>,
    tables: Mutex<Vec<Arc<TableSchema>>>,
}

/// The first stage of the aggregate that `plan` is, if it has stages. It is not for running.
pub(super) async fn first_stage(
    plan: &LogicalPlan,
    session: &Arc<Session>,
) -> Result<Option<Arc<AggregateExec>>> {
    stages::first(&OurNodes::plan(plan, Arc::default(), session).await?.0)
}

impl OurNodes {
    async fn plan(
        plan: &LogicalPlan,
        room: Arc<Room>,
        session: &Arc<Session>,
    ) -> Result<(Arc<dyn ExecutionPlan>, Arc<Self>)> {
        let (scans, tables) = Default::default();
        let ours = Arc::new(Self { session: session.clone(), room, scans, tables });
        let planner = DefaultPhysicalPlanner::with_extension_planners(vec![ours.clone()]);
        Ok((planner.create_physical_plan(plan, &session.engine.state).await?, ours))
    }

    fn scan(&self, node: &ScanNode) -> Arc<dyn ExecutionPlan> {
        let (fetch, schema, session) =
            (node.fetch.clone(), node.schema.inner().clone(), self.session.clone());
        let (room, (opened, settled)) = (self.room.clone(), Default::default());
        let planned =
            Arc::new(PlannedScan { fetch: fetch.clone(), schema: schema.clone(), room, opened, settled });
        self.scans.lock().push(planned.clone());
        self.tables.lock().push(fetch.table.clone());
        Operator::plan("Scan", fetch, schema, Vec::new(), move |_| planned.rows(session.clone()))
    }
}

/// Makes room for all the frames so far before each is passed on, and tells it once they are too many to merge.
fn held_in(room: Arc<Room>, frames: Frames, fetch: &Fetch, session: &Session) -> Frames {
    let most = session.engine.limits.working_bytes() / HELD_SHARE;
    let (memory, are_small, mut bytes) = (session.admitted.memory.clone(), fetch.has_small_groups(), 0);
    let make_room = move |frame: Frame| {
        bytes += frame.bytes();
        // Merged, small groups take several times the bytes of their frames. But the memory may also be another operator's.
        let has_outgrown = bytes > most || are_small && bytes > most / HELD_SHARE && memory.used() > 2 * most;
        let room = room.clone();
        async move {
            if has_outgrown {
                room.outgrown.notify_one();
                tokio::task::yield_now().await;
            }
            Ok(room.make_for(bytes).map(|()| frame).await)
        }
    };
    frames.and_then(make_room).boxed()
}

/// Tells `room` if the frames are more than it expects.
fn counted(room: Arc<Room>, frames: Frames) -> Frames {
    let count = move |frame: Frame| {
        // A text counts as the numbers that take its room.
        let texts: usize = frame.vectors.iter().map(|it| it.texts.data.len() / size_of::<u64>()).sum();
        let overfull =
            room.note_values((frame.len() * (frame.vectors.len() + 1) + texts) as u64).then(|| room.clone());
        async move {
            if let Some(room) = overfull {
                room.overfull.notify_one();
                tokio::task::yield_now().await;
            }
            Ok(frame)
        }
    };
    frames.and_then(count).boxed()
}

/// Tells `room` if the groups of `fetch` turn out to have few rows each.
fn watched(fetch: Fetch, frames: Frames, room: Arc<Room>) -> Frames {
    let watch = move |frame: Frame| {
        let outgrown = fetch.groups_too_finely(&frame).then(|| room.clone());
        async move {
            if let Some(room) = outgrown {
                room.outgrown.notify_one();
                tokio::task::yield_now().await;
            }
            Ok(frame)
        }
    };
    frames.and_then(watch).boxed()
}

#[async_trait]
impl ExtensionPlanner for OurNodes {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Arc<dyn ExecutionPlan>],
        _: &dyn datafusion::catalog::Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        if let Some(leaf) = node.as_any().downcast_ref::<Leaf>() {
            self.tables.lock().extend(leaf.tables());
            return Ok(Some(leaf.physical(&self.session)?));
        }
        if let Some(join) = node.as_any().downcast_ref::<runs::AsOf>() {
            return Ok(Some(join.physical(inputs)));
        }
        if let Some(extreme) = node.as_any().downcast_ref::<Extreme>() {
            return Ok(Some(extreme.physical(inputs, &self.session)));
        }
        if let Some(bridge) = node.as_any().downcast_ref::<Bridge>() {
            return Ok(Some(bridge.physical(inputs, &self.session)));
        }
        let scan = node.as_any().downcast_ref::<ScanNode>().map(|node| self.scan(node));
        Ok(scan.or_else(|| {
            node.as_any().downcast_ref::<GapFill>().map(|node| node.physical(inputs, &self.session))
        }))
    }
}
