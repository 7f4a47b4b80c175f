//! Conditions on rows that are in no table yet, as the change feed has them.
//!
//! A condition is planned as a query's would be, so it means the same. That takes a millisecond and its rows come a few at a
//! time, so plans are kept. One serves all the tables that have the same kinds for the names that it reads.

mod lacking;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::{AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, TryCast, Volatility};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use datafusion::sql::sqlparser::ast;
use parking_lot::Mutex;
use windlass_base::{ColumnKind, HashMap};
use windlass_catalog::TableSchema;
use windlass_scan::Frame;

use crate::engine::INLINE_DEPTH;
use crate::parse::Tokens;
use crate::parse::walk_exprs;
use crate::push::Pick;
use crate::session::Session;
use crate::table::TIME;
use crate::{Engine, Error, Job, Request, Result, Route, Source, fetch, fold_case, general, guard};

const MAX_TEXT_BYTES: usize = 32 << 10;
const MAX_CONSTANT_BYTES: usize = 1 << 20;
/// All are forgotten once they take about this much.
const KEPT_BYTES: usize = 16 << 20;
/// About what a plan takes, and what each of its nodes adds.
const PLAN_BYTES: usize = 2 << 10;
const NODE_BYTES: usize = 256;
/// How long `now()` stands still.
const NOW_LASTS: Duration = Duration::from_secs(1);

/// The conditions that a node has lately been given.
pub struct Conditions {
    engine: Engine,
    known: Mutex<HashMap<(String, bool), Arc<Condition>>>,
    bytes: AtomicUsize,
}

pub struct Condition {
    pub text: String,
    /// The tags and fields that it reads.
    pub names: Vec<String>,
    /// It is for all of a database's tables, some of which may have one of its names for quite another thing. Then no row
    /// passes if the kinds do not fit, and text that cannot be cast is NULL.
    is_lenient: bool,
    plans: Mutex<HashMap<Vec<Option<ColumnKind>>, Fit>>,
}

/// A plan, or why the condition does not fit some kinds.
type Fit = Result<Arc<Plan>>;

struct Plan {
    /// The columns of a frame that it reads, with `None` for one that the table lacks.
    inputs: (SchemaRef, Vec<Option<Pick>>),
    /// Each computes columns from those before. The last gives the verdicts.
    stages: Vec<(SchemaRef, Vec<Arc<dyn PhysicalExpr>>)>,
    /// It takes little time and memory for each row, so it may run on a thread that serves writes.
    is_light: bool,
    ends: Option<Instant>,
    bytes: usize,
}

/// Who asks, and for which database. Planning, and all that is not light, counts as a query of theirs.
pub type Asker<'a> = (&'a dyn Source, &'a str);

impl Conditions {
    pub fn new(engine: &Engine) -> Self {
        Self { engine: engine.uncounted(), known: Mutex::default(), bytes: 0.into() }
    }

    pub async fn parse(&self, asker: Asker<'_>, text: &str, is_lenient: bool) -> Result<Arc<Condition>> {
        let key = (text.to_owned(), is_lenient);
        if let Some(known) = self.known.lock().get(&key) {
            return Ok(known.clone());
        } else if text.len() > MAX_TEXT_BYTES {
            return Err(Error::Invalid(format!("a condition may be {MAX_TEXT_BYTES} bytes long")));
        }
        let owned = text.to_owned();
        let names = self.job(asker, text)?.run(async move { names_in(&owned) }).await?;
        let condition = Arc::new(Condition { text: text.into(), names, is_lenient, plans: Mutex::default() });
        self.make_room(PLAN_BYTES + 3 * text.len());
        self.known.lock().insert(key, condition.clone());
        Ok(condition)
    }

    /// Refuses what a query of `table` would. Without one, it refuses what no table could make sense of.
    pub async fn vet(
        &self,
        asker: Asker<'_>,
        condition: &Arc<Condition>,
        table: Option<&TableSchema>,
    ) -> Result<()> {
        let Some(table) = table else {
            return self.plan(asker, condition, &vec![None; condition.names.len()]).await?.map(drop);
        };
        let kind = |name: &String| match table.column(name) {
            Some(column) => Ok(Some(column.kind)),
            None => {
                let hint = general::hint(name, table.columns().map(|it| it.name));
                Err(Error::Invalid(format!("column '{name}' not found{hint}")))
            }
        };
        let kinds = condition.names.iter().map(kind).collect::<Result<Vec<_>>>()?;
        self.plan(asker, condition, &kinds).await?.map(drop)
    }

    /// Which of `rows` pass. They have a vector for each name that has a kind, and the other names are NULL.
    pub async fn test(
        &self,
        asker: Asker<'_>,
        condition: &Arc<Condition>,
        kinds: &[Option<ColumnKind>],
        rows: Frame,
    ) -> Result<Vec<bool>> {
        let plan = match self.plan(asker, condition, kinds).await? {
            Err(_) if condition.is_lenient => return Ok(vec![false; rows.len()]),
            fit => fit?,
        };
        match plan.is_light {
            true => plan.run(&rows),
            false => Box::pin(self.job(asker, &condition.text)?.run(async move { plan.run(&rows) })).await,
        }
    }

    async fn plan(
        &self,
        asker: Asker<'_>,
        condition: &Arc<Condition>,
        kinds: &[Option<ColumnKind>],
    ) -> Result<Fit> {
        let lasts = |plan: &&Fit| plan.iter().flat_map(|it| it.ends).all(|end| Instant::now() < end);
        if let Some(plan) = condition.plans.lock().get(kinds).filter(lasts) {
            return Ok(plan.clone());
        }
        let (job, view) = (self.job(asker, &condition.text)?, asker.0.open(asker.1).await?);
        let session = Arc::new(Session::new(&job.engine, Route::Unassisted, &job.admitted, view, true));
        let (owned, key) = (condition.clone(), kinds.to_vec());
        let plan = Box::pin(job.run(async move {
            match Plan::new(&owned, &key, &session) {
                // Want of time or memory says nothing of the condition, and must not make rows fail it.
                Err(error @ Error::Invalid(_))
                    if guard::check().is_ok() && session.admitted.memory.verdict().is_ok() =>
                {
                    Ok(Err(error))
                }
                planned => Ok(Ok(Arc::new(planned?))),
            }
        }));
        let (plan, bytes) = (plan.await?, |plan: &Fit| plan.as_ref().map_or(PLAN_BYTES, |it| it.bytes));
        let replaced = condition.plans.lock().insert(kinds.into(), plan.clone());
        self.make_room(bytes(&plan).saturating_sub(replaced.as_ref().map_or(0, bytes)));
        Ok(plan)
    }

    fn job(&self, (source, database): Asker<'_>, text: &str) -> Result<Job> {
        let request =
            Request { database: database.into(), sql: format!("FOLLOW WHERE {text}"), ..Request::default() };
        self.engine.job(source, request, Vec::new())
    }

    fn make_room(&self, bytes: usize) {
        if self.bytes.fetch_add(bytes, Relaxed) > KEPT_BYTES {
            self.bytes.store(bytes, Relaxed);
            self.known.lock().clear();
        }
    }
}

fn not_of_one_row() -> Error {
    Error::Invalid(
        "a condition tests one row at a time, so it cannot have a subquery, an aggregate or a window".into(),
    )
}

/// It also makes sure that the text is one expression, and so stays within the parentheses that it is given later.
fn names_in(text: &str) -> Result<Vec<String>> {
    let tokens = Tokens::new(text, None)?;
    if tokens.depth > INLINE_DEPTH {
        return Err(Error::Invalid(
            "the condition has too many operators; use IN for a list of values".into(),
        ));
    } else if !tokens.placeholders.is_empty() {
        return Err(Error::Invalid("a condition takes no parameters".into()));
    }
    let mut names = BTreeSet::new();
    let flow = walk_exprs(&tokens.expression()?, |part| match part {
        ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => {
            ControlFlow::Break(not_of_one_row())
        }
        ast::Expr::CompoundIdentifier(_) => ControlFlow::Break(Error::Invalid(format!(
            "a condition names its columns without a table, unlike {part}"
        ))),
        ast::Expr::Identifier(name) => ControlFlow::Continue(_ = names.insert(fold_case(name))),
        _ => ControlFlow::Continue(()),
    });
    flow.break_value().map_or_else(|| Ok(names.into_iter().filter(|name| name != TIME).collect()), Err)
}

impl Plan {
    fn new(condition: &Condition, kinds: &[Option<ColumnKind>], session: &Arc<Session>) -> Result<Self> {
        let [written, planned] = lacking::plan(condition, kinds, session)?;

        let (mut stages, mut is_light, mut bytes, mut node) = (Vec::new(), true, PLAN_BYTES, &planned);
        while let LogicalPlan::Projection(projection) = node {
            let input = projection.input.schema();
            node.apply_expressions(|expr| {
                expr.apply(|part| {
                    is_light &= costs_little(part, input);
                    bytes += NODE_BYTES + part.as_literal().map_or(0, |it| it.size());
                    Ok(TreeNodeRecursion::Continue)
                })
            })?;
            let compile = |expr: &Expr| {
                let expr =
                    if condition.is_lenient { with_text_tried(expr.clone(), input)? } else { expr.clone() };
                create_physical_expr(&expr, input, &Default::default(), &Default::default())
            };
            let exprs = projection.expr.iter().map(compile).collect::<Result<_, _>>()?;
            stages.insert(0, (nullable(node.schema()), exprs));
            node = &projection.input;
        }
        if !matches!(node, LogicalPlan::TableScan(_)) {
            return Err(not_of_one_row());
        } else if bytes > MAX_CONSTANT_BYTES + NODE_BYTES * condition.text.len() {
            return Err(Error::Invalid("the constants of the condition are too large".into()));
        }
        let present: Vec<_> =
            condition.names.iter().zip(kinds).filter_map(|(name, kind)| kind.and(Some(name))).collect();
        let pick = |name: &String| match name.as_str() {
            TIME => Some(Pick::Time),
            _ => present.iter().position(|it| *it == name).map(Pick::Vector),
        };
        let inputs =
            (nullable(node.schema()), node.schema().fields().iter().map(|it| pick(it.name())).collect());
        let is_light = is_light && bytes <= PLAN_BYTES + NODE_BYTES * INLINE_DEPTH;
        Ok(Self {
            inputs,
            stages,
            is_light,
            bytes,
            ends: reads_clock(&written)?.then(|| Instant::now() + NOW_LASTS),
        })
    }

    fn run(&self, rows: &Frame) -> Result<Vec<bool>> {
        let (count, options) = (rows.len(), RecordBatchOptions::new().with_row_count(Some(rows.len())));
        let column = |(pick, field): (&Option<Pick>, &Arc<Field>)| match *pick {
            Some(pick) => fetch::column(rows, pick, 0..count),
            None => Ok(new_null_array(field.data_type(), count)),
        };
        let columns = self.inputs.1.iter().zip(self.inputs.0.fields()).map(column).collect::<Result<_>>()?;
        let mut batch = RecordBatch::try_new_with_options(self.inputs.0.clone(), columns, &options)?;
        for (schema, exprs) in &self.stages {
            let columns =
                exprs.iter().map(|it| it.evaluate(&batch)?.into_array(count)).collect::<Result<_, _>>()?;
            batch = RecordBatch::try_new_with_options(schema.clone(), columns, &options)?;
        }
        Ok(batch.column(0).as_boolean().iter().map(|verdict| verdict == Some(true)).collect())
    }
}

fn with_text_tried(expr: Expr, input: &DFSchema) -> datafusion::common::Result<Expr> {
    let soften = |part: Expr| match part {
        Expr::Cast(cast) if cast.expr.get_type(input).is_ok_and(|it| it.is_string()) => {
            Ok(Transformed::yes(Expr::TryCast(TryCast::new(cast.expr, cast.field.data_type().clone()))))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(expr.transform_up(soften)?.data)
}

fn nullable(schema: &DFSchema) -> SchemaRef {
    Arc::new(Schema::new(Vec::from_iter(
        schema.fields().iter().map(|it| Field::clone(it).with_nullable(true)),
    )))
}

fn reads_clock(plan: &LogicalPlan) -> Result<bool> {
    let varies = |part: &Expr| {
        Ok(
            matches!(part, Expr::ScalarFunction(call) if call.func.signature().volatility == Volatility::Stable),
        )
    };
    Ok(plan.expressions().iter().try_fold(false, |found, expr| expr.exists(varies).map(|it| it || found))?)
}

fn costs_little(part: &Expr, input: &DFSchema) -> bool {
    let is_fixed = |expr: &Expr| {
        expr.get_type(input)
            .is_ok_and(|it| it.is_primitive() || matches!(it, DataType::Boolean | DataType::Null))
    };
    match part {
        Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_) => true,
        Expr::ScalarFunction(call) => is_fixed(part) && call.args.iter().all(is_fixed),
        Expr::BinaryExpr(it) => {
            use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
            is_fixed(part) && !matches!(it.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch)
        }
        Expr::Like(like) => {
            let pattern = like.pattern.as_literal().and_then(|it| it.try_as_str()?);
            !like.case_insensitive
                && pattern.is_some_and(|it| !it.trim_matches('%').contains(['%', '_', '\\']))
        }
        Expr::SimilarTo(_) | Expr::HigherOrderFunction(_) => false,
        _ => is_fixed(part),
    }
}
