//! The other nodes that run parts of a piece of a plan.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::logical_expr::LogicalPlan;
use futures::{StreamExt, stream};
use windlass_catalog::wire::Wire;

use super::board::{Board, Home};
use super::errand::{Errand, Path, decode_rows};
use super::keys::{Way, any_node};
use super::node::{Parts, as_planned};
use super::share::Share;
use crate::operator::Batches;
use crate::parse::Parsed;
use crate::session::Session;
use crate::{Error, Helper, Result};

/// The results that are on their way take no more than the query's memory over this, and none more than the second.
const RESULTS_SHARE: usize = 4;
const MAX_RESULT_BYTES: usize = 16 << 20;

pub(super) struct Crew {
    helpers: Vec<Arc<dyn Helper>>,
    /// For each part, whom it is meant for.
    pub homes: Vec<Home>,
    text: String,
    path: Path,
}

impl Crew {
    /// `None` unless the piece at `path` in the plan of `parsed` makes few rows of many, and some node can help.
    pub fn for_piece(
        plan: &LogicalPlan,
        way: &Way,
        path: &Path,
        parsed: &Parsed,
        session: &Session,
    ) -> Option<Self> {
        let reduces = any_node(plan, &|node| match node {
            LogicalPlan::Sort(sort) => sort.fetch.is_some(),
            _ => matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Filter(_)),
        });
        let database = reduces.then(|| way.scans[0].0.table.database)?;
        let scans = way.scans.iter().filter(|it| it.0.table.database == database).map(|it| &it.0.scan);
        let helpers =
            Some(session.view.helpers(database, &Vec::from_iter(scans))).filter(|it| !it.is_empty())?;
        Some(Self { helpers, homes: Vec::new(), text: parsed.statement.to_string(), path: path.clone() })
    }

    pub fn len(&self) -> usize {
        self.helpers.len()
    }

    /// A part is meant for the node where its rows lie, if that spreads the parts. Otherwise the nodes take turns.
    pub fn assign(&mut self, way: &Way, shares: &[Share]) {
        let (fetch, key) = &way.scans[0];
        let owner = |share: &Share| {
            let mut scan = fetch.scan.clone();
            share.restrict(&mut scan, *key);
            self.helpers.iter().position(|helper| helper.owns(&scan))
        };
        self.homes = shares.iter().map(owner).collect();
        let nodes = self.len() + 1;
        if 2 * BTreeSet::from_iter(&self.homes).len() <= nodes {
            self.homes = (0..shares.len()).map(|part| (part % nodes).checked_sub(1)).collect();
        }
    }

    /// All that the helpers give. Each is lent as many parts at once as run here, and one fewer for each that it fails at.
    pub fn results(parts: Arc<Parts>, board: Arc<Board>, session: Arc<Session>) -> Batches {
        let helpers = parts.crew.as_ref().map_or(0, Self::len);
        let lane = |lane: usize| {
            let next = move |shared: (Arc<Parts>, Arc<Board>, Arc<Session>)| async move {
                let (parts, board, session) = &shared;
                let (helper, crew) = (lane % helpers, parts.crew.as_ref()?);
                let part = board.lend(helper)?;
                let rows = tokio::select! {
                    biased;
                    rows = crew.ask(helper, parts, part, session) => rows,
                    () = board.taken_back(part) => Err(Error::Unavailable("it was late".into())),
                };
                let is_used = board.settle(part, rows.is_ok());
                session.engine.help.note_loan(is_used, rows.as_ref().err());
                Some((stream::iter(rows.ok().filter(|_| is_used)?).map(Ok), shared))
            };
            stream::unfold((parts.clone(), board.clone(), session.clone()), next).flatten().boxed()
        };
        stream::select_all((0..helpers * parts.terms.threads as usize).map(lane)).boxed()
    }

    async fn ask(
        &self,
        helper: usize,
        parts: &Parts,
        part: usize,
        session: &Session,
    ) -> Result<Vec<RecordBatch>> {
        let lanes = self.len() * parts.terms.threads as usize;
        let most_bytes =
            (session.engine.limits.query_memory_bytes / RESULTS_SHARE / lanes).min(MAX_RESULT_BYTES);
        let errand =
            Errand::new(&self.text, &self.path, &parts.plan_of(part)?, parts.terms, most_bytes, session)?;
        let result = self.helpers[helper].run(&errand.encode()).await.map_err(Error::Unavailable)?;
        let schema = parts.schema();
        decode_rows(result)?.into_iter().map(|rows| Ok(as_planned(rows, &schema)?)).collect()
    }
}

impl fmt::Debug for Crew {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} helpers", self.len())
    }
}
