//! Running a query over many rows in parts, side by side.
//!
//! A window by device, a join on a tag, or an aggregate grouped by one never brings two values of that tag together.
//! So that piece of the plan can run once for each few devices, over scans of only their rows:
//!
//! ```text
//! Sort                             Sort
//!   Window: lag(kw) by id    ->      Parts: 40 by id, 8 at once
//!     Scan                             Window: lag(kw) by id
//!                                        Scan: id IN (this part's)
//! ```
//!
//! No row moves between threads, and memory follows the size of a part and not that of the table. The same holds for
//! ranges of time. Rows that are only filtered and projected can be divided in any way. The parts also run the first stage
//! of an aggregate or a top list above them, so that little is left to bring together, and other nodes can run some of them.
//! [`keys`] finds what a plan can be divided by, [`sizes`] asks the owners how the rows are spread, [`piece`] cuts them,
//! [`node`] runs the parts, and [`crew`] lends some out.

mod board;
mod crew;
mod dealing;
mod errand;
mod groups;
mod keys;
mod leaf;
mod node;
mod piece;
mod share;
mod sizes;
mod small;
mod stripes;

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{LogicalPlan, Sort};
use futures::FutureExt;
use futures::future::BoxFuture;

use self::crew::Crew;
pub(crate) use self::errand::Errand;
use self::errand::Path;
pub(super) use self::keys::{collects, has_subquery};
pub(super) use self::leaf::Leaf;
use self::node::Parts;
pub(crate) use self::node::as_planned;
use self::piece::{Cut, Piece};
use self::sizes::Spread;
use crate::Result;
use crate::fetch::Fetch;
use crate::general::scans::ScanNode;
use crate::parse::Parsed;
use crate::push::Pick;
use crate::session::Session;

/// How many ways of dividing one piece of a plan are sized up. Each costs a scan of the indexes.
const MAX_TRIES: usize = 3;
/// A query that has begun as one scan begins again in parts if it has this many times the values that those are for.
const RESTART_FACTOR: u64 = 3;

/// What lies above a node.
#[derive(Clone, Copy, Default)]
struct Above {
    /// Something that reads all the rows, and gains from having them on many threads.
    has_work: bool,
    /// A limit, with nothing between that reads all the rows.
    may_stop_early: bool,
    /// A join, which chooses its sides only if each is one stream.
    has_join: bool,
}

enum Visited {
    Whole(LogicalPlan),
    Divided(Box<Piece>),
}

struct Divider<'a> {
    parsed: &'a Parsed,
    session: &'a Arc<Session>,
}

/// Divides the largest pieces of `plan` that read many rows. It is the plan of `parsed`, or of the step of that which is
/// computed `once` and has this number.
pub(super) async fn divide(
    plan: LogicalPlan,
    once: Option<usize>,
    parsed: &Parsed,
    session: &Arc<Session>,
) -> Result<LogicalPlan> {
    let (divider, path) = (Divider { parsed, session }, errand::path_to(once));
    let visited = divider.visit(small::find(plan, session).await?, Above::default(), path.clone()).await?;
    Ok(divider.close(visited, &path))
}

/// Whether the groups of `fetch` are so many that merging them in parts makes up for beginning again.
pub(crate) async fn has_many_groups(fetch: &Fetch, session: &Session) -> Result<bool> {
    let kinds = fetch.kinds();
    let field = |(index, pick): (usize, &Pick)| Field::new(index.to_string(), pick.data_type(&kinds), true);
    let schema = DFSchema::try_from(Schema::new(Vec::from_iter(fetch.picks.iter().enumerate().map(field))))?;
    let plan = ScanNode::plan(fetch.clone(), &schema.into()).filter(keys::may_group_much);
    let Some(plan) = plan.filter(|_| session.view.has_stripes() && fetch.scan.rollup.is_none()) else {
        return Ok(false);
    };
    for mut way in keys::ways_to_divide(&plan).into_iter().take(MAX_TRIES) {
        if let Some((_, amount)) = Spread::of(&plan, &mut way, session).await? {
            return Ok(amount.values >= RESTART_FACTOR * session.engine.limits.values_for_parts);
        }
    }
    Ok(false)
}

impl Divider<'_> {
    fn visit(&self, plan: LogicalPlan, above: Above, path: Path) -> BoxFuture<'_, Result<Visited>> {
        let visiting = async move {
            let may_be_much =
                keys::may_read_much(&plan) || self.session.view.has_stripes() && keys::may_group_much(&plan);
            if matches!(plan, LogicalPlan::RecursiveQuery(_)) || !may_be_much {
                return Ok(Visited::Whole(plan));
            }
            if let Some(visited) = self.as_one_piece(&plan, above).await? {
                return Ok(visited);
            }
            let mut inputs = Vec::new();
            for (position, input) in (0..).zip(plan.inputs().into_iter().cloned().collect::<Vec<_>>()) {
                let path = [&path[..], &[position]].concat();
                inputs.push((self.visit(input, above.and(&plan), path.clone()).await?, path));
            }
            if let [(Visited::Divided(piece), _)] = &mut inputs[..]
                && piece.take_in(&plan, self.session).await?
            {
                let piece = inputs.remove(0).0;
                return Ok(match plan {
                    // The first rows of all are among those of the parts.
                    LogicalPlan::Sort(sort) => Visited::Whole(LogicalPlan::Sort(Sort {
                        input: Arc::new(self.close(piece, &path)),
                        ..sort
                    })),
                    _ => piece,
                });
            }
            let mut inputs = inputs.into_iter().map(|(input, path)| self.close(input, &path));
            let next = |_| Ok(Transformed::yes(inputs.next().expect("one for each input")));
            Ok(Visited::Whole(plan.map_children(next)?.data))
        };
        visiting.boxed()
    }

    /// `None` if its inputs may do better.
    async fn as_one_piece(&self, plan: &LogicalPlan, above: Above) -> Result<Option<Visited>> {
        let is_worth_it = above.has_work
            || !above.may_stop_early && (keys::holds_or_filters(plan) || keys::may_group_much(plan));
        let ways = if is_worth_it { keys::ways_to_divide(plan) } else { Vec::new() };
        let mut best: Option<(usize, Piece)> = None;
        for mut way in ways.into_iter().take(MAX_TRIES) {
            let Some((spread, amount)) = Spread::of(plan, &mut way, self.session).await? else { continue };
            if amount.values < self.session.engine.limits.values_for_parts {
                return Ok(Some(Visited::Whole(plan.clone())));
            }
            let piece = Piece {
                plan: plan.clone(),
                way,
                spread,
                amount,
                as_one_stream: above.has_join,
                first_stage: None,
            };
            let (Cut { shares, terms, is_even, .. }, way) = (piece.cut(1, self.session), &piece.way);
            let must_fit = way.scans.iter().any(|(fetch, _)| fetch.is_merged() && !fetch.has_small_groups());
            if is_even && (terms.fits || !must_fit) {
                best = Some((shares.len(), piece));
                break;
            }
            // Uneven parts still bound memory. Where that is not at stake, dividing the rows below does better.
            if is_even || way.holds_rows() && way.buckets.is_none() || !keys::reads_rows(plan) {
                best = best.into_iter().chain([(shares.len(), piece)]).max_by_key(|it| it.0);
            }
        }
        Ok(best.filter(|it| it.0 > 1).map(|it| Visited::Divided(it.1.into())))
    }

    /// `path` is where it lies in the whole plan.
    fn close(&self, visited: Visited, path: &Path) -> LogicalPlan {
        let (mut piece, session) = match visited {
            Visited::Whole(plan) => return plan,
            Visited::Divided(piece) => (*piece, self.session),
        };
        let is_long = piece.amount.work >= session.engine.limits.values_for_help * session.threads() as u64;
        let mut crew =
            is_long.then(|| Crew::for_piece(&piece.plan, &piece.way, path, self.parsed, session)).flatten();
        let nodes = 1 + crew.as_ref().map_or(0, Crew::len) as u64;
        let shuffled = piece.shuffles(nodes, session).inspect(|_| crew = None);
        let (Cut { shares, terms, turns, .. }, shuffles) =
            shuffled.unwrap_or_else(|| (piece.cut(nodes, session), Vec::new()));
        let Piece { plan, way, as_one_stream, first_stage, .. } = piece;
        crew.iter_mut().for_each(|crew| crew.assign(&way, &shares));
        Leaf::Parts(Arc::new(Parts {
            plan,
            way,
            shares,
            terms,
            turns,
            as_one_stream,
            first_stage,
            crew,
            shuffles,
        }))
        .plan()
    }
}

impl Above {
    fn and(self, node: &LogicalPlan) -> Self {
        match node {
            LogicalPlan::Limit(_) => Self { has_work: false, may_stop_early: true, ..self },
            LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => {
                Self { has_work: true, has_join: true, ..self }
            }
            LogicalPlan::Aggregate(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) => {
                Self { has_work: true, may_stop_early: false, has_join: false }
            }
            _ => self,
        }
    }
}
