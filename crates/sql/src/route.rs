//! Choosing a query's route and starting it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::Statement;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::sync::OwnedSemaphorePermit;
use windlass_catalog::TableSchema;
use windlass_scan::{Frame, Output};

use crate::answer::Batches;
use crate::direct::{self, Direct, Simple};
use crate::general::{self, Names, Physical, Plain};
use crate::parse::Parsed;
use crate::session::{MAX_PLANS, Session, unsettled};
use crate::{Answer, Begun, Format, Frames, Result, explain, met_new_field};

/// A direct query whose scan returns no more than this is finished on the caller's thread.
const INLINE_FRAME_BYTES: usize = 256 << 10;
/// Its groups are counted once they pass this.
const UNCOUNTED_BYTES: usize = 1 << 20;
/// A query that holds more than its memory over this, to sort directly or to merge groups, starts again with a plan that
/// can spill. Sorting copies what is held, and the result has yet to be encoded.
pub(crate) const HELD_SHARE: usize = 4;
/// A union's query is bound again for each further table, on the caller's thread, up to this much text.
const MAX_REBOUND_BYTES: usize = 32 << 10;

/// How much work to spare DataFusion. Every route gives the same answer; the slower ones are there to check
/// and measure the faster.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Route {
    /// Direct if possible, and otherwise general.
    #[default]
    Best,
    /// The same, but always through the general parser.
    Parsed,
    /// DataFusion's planner, with push-down.
    General,
    /// DataFusion alone, over every row of each table.
    Unassisted,
}

/// A parsed query, and the view that it is to read.
pub(crate) struct Query {
    pub parsed: Arc<Parsed>,
    pub session: Arc<Session>,
}

impl Query {
    pub async fn schema(&self) -> Result<SchemaRef> {
        if let Statement::Explain { .. } = self.parsed.statement {
            return Ok(explain::schema());
        }
        Ok(match self.bind().await? {
            Some(direct) => direct.schemas().0,
            None => Plain::new(general::plan(&self.parsed, &self.session).await?.schema().inner()).0,
        })
    }

    pub async fn run(self) -> Result<Begun> {
        let engine = self.session.engine.clone();
        for _ in 0..MAX_PLANS {
            let Some(direct) = self.bind().await? else {
                engine.general_queries.inc();
                let entry = Arc::clone(&self.session.admitted);
                // What tells an operator why a database is slow does not wait behind it.
                let starting = match self.parsed.may_read_system_tables() {
                    true => None,
                    false => entry.tenant.starting.clone().acquire_owned().await.ok(),
                };
                return engine.pool.run(&entry, Box::pin(self.run_general(starting))).await.map(Begun::Rows);
            };
            if let Some(begun) = self.session.start_direct(direct).await? {
                return Ok(begun);
            }
        }
        Err(unsettled())
    }

    pub async fn bind(&self) -> Result<Option<Direct>> {
        let (Parsed { statement, survey }, session) = (&*self.parsed, &self.session);
        let may_be_direct = matches!(session.route, Route::Best | Route::Parsed)
            && !session.must_spill.load(Relaxed)
            && !session.wants_parts.load(Relaxed);
        let Some(query) = Simple::of(statement).filter(|_| may_be_direct) else {
            return Ok(None);
        };
        if (query.tables.len() - 1) * session.admitted.request.sql.len() > MAX_REBOUND_BYTES {
            return Ok(None);
        }
        let tables = try_join_all(query.tables.iter().map(|table| session.view.table(&table.name))).await?;
        let tables: Option<Vec<_>> = tables.into_iter().collect();
        Ok(tables.and_then(|tables| direct::bind(&query, survey, &tables, &Names::new(session))))
    }

    /// Keeps `starting` until the first row.
    async fn run_general(mut self, mut starting: Option<OwnedSemaphorePermit>) -> Result<Answer> {
        if let Statement::Explain { statement, analyze, .. } = &self.parsed.statement {
            let analyze = *analyze;
            self.parsed = Parsed::new(Statement::clone(statement))?;
            let report = explain::report(&self, analyze).await?;
            return Ok(self.session.answer(report.schema(), stream::iter([Ok(report)]).boxed(), Vec::new()));
        }
        let (physical, batches) = self.start_general().await?;
        let plain = Plain::new(&physical.plan.schema());
        let schema = plain.0.clone();
        let batches = batches.and_then(move |batch| {
            drop(starting.take());
            future::ready(plain.convert(&batch))
        });
        Ok(self.session.answer(schema, self.session.on_pool(batches.boxed()), physical.tables))
    }

    pub async fn plan_general(&self) -> Result<Physical> {
        let plan = general::plan(&self.parsed, &self.session).await?;
        general::physical(plan, &self.parsed, &self.session).await
    }

    pub async fn start_general(&self) -> Result<(Physical, Batches)> {
        for _ in 0..MAX_PLANS {
            let physical = match self.plan_general().await {
                Err(error) if [unsettled(), met_new_field()].contains(&error) => continue,
                planned => planned?,
            };
            // Sizing up its parts has met the column, so the scans that start now would not be told of it.
            if self.session.met_new_column.swap(false, Relaxed) {
                continue;
            }
            let Some(batches) = physical.start(&self.session).await? else { continue };
            let may_outgrow = physical.may_be_outgrown()
                && !self.session.must_spill.load(Relaxed)
                && self.session.can_spill();
            if !may_outgrow {
                return Ok((physical, batches));
            }
            // Until its first batch it can take another plan.
            let mut batches = batches.fuse();
            let first = tokio::select! {
                biased;
                () = physical.room.outgrown.notified() => {
                    self.session.must_spill.store(true, Relaxed);
                    continue;
                }
                first = batches.try_next() => first?,
            };
            return Ok((physical, stream::iter(first.map(Ok)).chain(batches).boxed()));
        }
        Err(unsettled())
    }
}

impl Session {
    /// `None` if the query must be bound again.
    pub async fn start_direct(self: &Arc<Self>, direct: Direct) -> Result<Option<Begun>> {
        let frames = if direct.others.is_empty() {
            self.view.scan(&direct.fetch.scan).await?
        } else {
            let scans = try_join_all(direct.fetches().map(|fetch| self.view.scan(&fetch.scan))).await?;
            scans.into_iter().collect::<Option<Vec<_>>>().map(|scans| stream::select_all(scans).boxed())
        };
        let Some(frames) = frames else { return Ok(None) };
        self.engine.direct_queries.inc();
        match self.run_direct(direct, frames).await {
            Err(error) if error == direct::outgrown() => {
                self.must_spill.store(true, Relaxed);
                Ok(None)
            }
            begun => begun,
        }
    }

    /// Handing a result to other threads costs more than finishing a small one, so this looks at the size first.
    async fn run_direct(self: &Arc<Self>, direct: Direct, mut frames: Frames) -> Result<Option<Begun>> {
        let (mut head, mut bytes) = (Vec::new(), 0);
        let is_small = loop {
            let Some(frame) = frames.try_next().await? else { break true };
            bytes += frame.bytes();
            head.push(frame);
            if bytes > INLINE_FRAME_BYTES {
                break false;
            }
        };
        if is_small
            && let Some(format @ (Format::Json | Format::JsonLines)) = self.admitted.format
            && let Some(bytes) = direct.json_bytes(&head)
        {
            return direct.json(head, bytes, format, self).await.map(Begun::Encoded).map(Some);
        }
        if !is_small && Box::pin(self.does_better_in_parts(&direct, &mut head, &mut frames)).await? {
            self.wants_parts.store(true, Relaxed);
            return Ok(None);
        }
        Box::pin(self.run_in_batches(direct, head, (!is_small).then_some(frames)))
            .await
            .map(Begun::Rows)
            .map(Some)
    }

    /// Counting the groups takes a scan, so this first reads on, to see that they are not few.
    async fn does_better_in_parts(
        self: &Arc<Self>,
        direct: &Direct,
        head: &mut Vec<Frame>,
        rest: &mut Frames,
    ) -> Result<bool> {
        let is_grouped =
            matches!(&direct.fetch.scan.output, Output::Aggregate { group_by, .. } if !group_by.is_empty());
        if !is_grouped || !direct.others.is_empty() {
            return Ok(false);
        }
        while head.iter().map(Frame::bytes).sum::<usize>() < UNCOUNTED_BYTES {
            let Some(frame) = rest.try_next().await? else {
                *rest = stream::empty().boxed();
                return Ok(false);
            };
            head.push(frame);
        }
        let (fetch, session) = (direct.fetch.clone(), self.clone());
        let has_many = async move { general::has_many_groups(&fetch, &session).await };
        self.engine.pool.run(&self.admitted, Box::pin(has_many)).await
    }

    async fn run_in_batches(
        self: &Arc<Self>,
        direct: Direct,
        head: Vec<Frame>,
        rest: Option<Frames>,
    ) -> Result<Answer> {
        let (schemas, head, session) = (direct.schemas(), stream::iter(head).map(Ok), self.clone());
        let (schema, tables) =
            (schemas.0.clone(), direct.fetches().map(|fetch| fetch.table.clone()).collect());
        let batches = if let Some(rest) = rest {
            let may_outgrow = direct.holds_all() && self.can_spill();
            let room = may_outgrow.then(|| self.engine.limits.working_bytes() / HELD_SHARE);
            let mut batches =
                self.on_pool(direct.run(schemas, head.chain(rest).boxed(), room, session)).fuse();
            // By its first batch it has held all that it will, and until then it can take the other route.
            let first = if may_outgrow { batches.try_next().await? } else { None };
            stream::iter(first.map(Ok)).chain(batches).boxed()
        } else {
            let batches = direct.run(schemas, head.boxed(), None, session).try_collect();
            let batches: Vec<_> = self.admitted.memory.future(batches).await??;
            stream::iter(batches).map(Ok).boxed()
        };
        Ok(self.answer(schema, batches, tables))
    }

    /// The query counts as running, and keeps its snapshots, until its last batch is computed.
    fn on_pool(self: &Arc<Self>, batches: Batches) -> Batches {
        let (Session { engine, admitted, .. }, session) = (&**self, self.clone());
        let batches = batches.inspect(move |_| {
            let _running = &session;
        });
        engine.pool.stream(admitted, batches.boxed())
    }

    fn answer(
        self: &Arc<Self>,
        schema: SchemaRef,
        batches: Batches,
        tables: Vec<Arc<TableSchema>>,
    ) -> Answer {
        let Session { engine, admitted, .. } = &**self;
        Answer { schema, batches, tables, memory: admitted.memory.clone(), engine: engine.clone() }
    }
}
