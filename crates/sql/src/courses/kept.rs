//! Keeping the points that a plan would leave out for their state, each with the tests that it would have failed.
//!
//! A condition on the state is taken off the rows' way. An inner join that looks the state up becomes an outer one, and
//! takes the conditions on its register with it. Beneath a step that more rows would change, such as a window, the query
//! fails at such a point instead.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result, ScalarValue, exec_err};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, Union, ident, lit, when};

use super::covered::all_true;
use super::leaving::{self, guarded, left_out_unseen};
use super::range::filtered;
use super::trace::{Key, Rows, beneath, columns_of, is_of};
use crate::mend::unaliased;

/// A plan that has the columns of the written one, and perhaps more. Its other parts are over those.
pub(super) struct Kept {
    pub plan: LogicalPlan,
    /// The written plan gives the rows that pass all of these.
    pub tests: Vec<Expr>,
    /// If the state may be NULL for having been left out: the field that it is made of or looked up by, which tells a point from a row that lacks the state.
    pub key: Option<Expr>,
}

#[derive(Default)]
pub(super) struct Keeper {
    /// It counts the columns that it adds, to name them.
    added: usize,
    /// Whether it has made a plan fail at a point that is left out.
    pub has_checked: bool,
}

impl Keeper {
    /// `fields` are the columns of `rows` that the state is made of. `taken` are conditions from further up.
    pub fn keep(&mut self, rows: &Rows, fields: &[Expr], taken: Vec<Expr>) -> Result<Kept> {
        let (plan, mut inputs) = (rows.plan, followed_inputs(rows, fields));
        match (plan, &mut inputs[..]) {
            (LogicalPlan::Filter(filter), [(below, fields)]) => {
                let (tied, mut own, mut others) = (tied(rows, fields), Vec::new(), Vec::new());
                for term in split_conjunction(&filter.predicate) {
                    leaving::sort(term, rows, &tied, [&mut own, &mut others])?;
                }
                let kept = self.keep(below, fields, [own, taken].concat())?;
                Ok(Kept { plan: filtered(kept.plan, conjunction(others))?, ..kept })
            }
            (LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_), [(below, fields)]) => {
                let kept = self.keep(below, fields, lowered(&taken, rows, below))?;
                self.handed_up(kept, rows, below, fields)
            }
            (LogicalPlan::Union(union), all) if all.len() == union.inputs.len() => {
                let each =
                    all.iter().map(|(below, fields)| self.keep(below, fields, lowered(&taken, rows, below)));
                let branches = each.collect::<Result<_>>()?;
                self.united(branches, union)
            }
            (LogicalPlan::Join(join), [(points, fields)]) if keeps_its_rows(join, points.plan) => {
                self.joined(rows, join, (points, fields), taken)
            }
            _ => Ok(Kept { plan: self.checked_beneath(rows, &inputs)?, tests: taken, key: None }),
        }
    }

    /// The step of `rows` over those of `kept`, with the columns that its tests need. `fields` are those of `below`.
    fn handed_up(&mut self, kept: Kept, rows: &Rows, below: &Rows, fields: &[Expr]) -> Result<Kept> {
        let (Kept { plan, mut tests, mut key }, mut step) = (kept, rows.plan.clone());
        if let (LogicalPlan::Projection(select), Some(test)) = (&mut step, all_of(&tests, &plan)?) {
            // A reading that is left out still needs its time and its device.
            for value in
                select.expr.iter_mut().filter(|it| matches!(below.classify(unaliased(it)), Key::Field))
            {
                if let Some(safe) = guarded(unaliased(value), &test, plan.schema())? {
                    key = key.or_else(|| {
                        columns_of(value).filter(|it| fields.contains(it)).min_by_key(ToString::to_string)
                    });
                    let (table, name) = value.qualified_name();
                    *value = safe.alias_qualified(table, name);
                }
            }
        }
        let mut needed = Vec::from_iter(tests.iter().chain(&key).flat_map(columns_of));
        needed.sort_by_key(ToString::to_string);
        needed.dedup();
        let (shown, plan) = match &step {
            LogicalPlan::Projection(select) => {
                let mut shown = Vec::from_iter(select.expr.iter().cloned().map(Expr::unalias));
                needed.retain(|it| !shown.contains(it));
                let added = needed.iter().map(|it| it.clone().alias(self.name()));
                let all = select.expr.iter().cloned().chain(added).collect::<Vec<_>>();
                shown.extend(needed);
                (shown, step.with_new_exprs(all, vec![plan])?)
            }
            _ => (all_columns(&plan), step.with_new_exprs(Vec::new(), vec![plan])?),
        };
        let above = all_columns(&plan);
        let swap = |part: Expr| {
            let at = part.try_as_col().and_then(|_| shown.iter().position(|it| *it == part));
            Ok(at.map_or(Transformed::no(part), |at| Transformed::yes(above[at].clone())))
        };
        for expr in tests.iter_mut().chain(&mut key) {
            *expr = expr.clone().transform_up(swap)?.data;
        }
        Ok(Kept { plan, tests, key })
    }

    fn united(&mut self, branches: Vec<Kept>, union: &Union) -> Result<Kept> {
        if branches.iter().all(|it| it.tests.is_empty()) {
            let inputs = branches.into_iter().map(|it| Arc::new(it.plan)).collect();
            let plan = LogicalPlan::Union(Union { inputs, ..union.clone() });
            return Ok(Kept { plan, tests: Vec::new(), key: None });
        }
        let (passes, has_key) = (self.name(), self.name());
        let key = branches.iter().any(|it| it.key.is_some()).then(|| ident(&has_key));
        let alike = |(kept, written): (Kept, &Arc<LogicalPlan>)| {
            let test = all_of(&kept.tests, &kept.plan)?.unwrap_or(lit(true)).alias(&passes);
            let key = kept
                .key
                .map_or(Ok(lit(ScalarValue::Boolean(None))), |it| when(it.is_not_null(), lit(true)).end())?;
            let own = all_columns(written).into_iter().zip(union.schema.iter());
            let own =
                own.map(|(column, (table, field))| column.alias_qualified(table.cloned(), field.name()));
            LogicalPlanBuilder::new(kept.plan)
                .project(own.chain([test, key.alias(&has_key)]))?
                .build()
                .map(Arc::new)
        };
        let inputs: Vec<_> = branches.into_iter().zip(&union.inputs).map(alike).collect::<Result<_>>()?;
        let all = Union::try_new_with_loose_types(inputs)?;
        let names =
            union.schema.columns().into_iter().chain([&passes, &has_key].map(Column::new_unqualified));
        let all = LogicalPlan::Union(all);
        let named = all_columns(&all)
            .into_iter()
            .zip(names)
            .map(|(it, name)| it.alias_qualified(name.relation, name.name));
        let plan = LogicalPlanBuilder::new(all.clone()).project(named)?.build()?;
        Ok(Kept { plan, tests: vec![ident(passes)], key })
    }

    fn joined(
        &mut self,
        rows: &Rows,
        join: &Join,
        (points, fields): (&Rows, &[Expr]),
        taken: Vec<Expr>,
    ) -> Result<Kept> {
        let is_left = std::ptr::eq(points.plan, &*join.left);
        let register = LogicalPlan::clone(if is_left { &join.right } else { &join.left });
        let with = |points: LogicalPlan, register: LogicalPlan, kind: JoinType, terms: Vec<Expr>| {
            let (left, right, kind) =
                if is_left { (points, register, kind) } else { (register, points, kind.swap()) };
            LogicalPlanBuilder::new(left)
                .join_on(right, kind, if terms.is_empty() { vec![lit(true)] } else { terms })?
                .build()
        };
        let (mut own, mut taken): (Vec<_>, Vec<_>) = taken.into_iter().partition(|it| is_of(it, points.plan));
        let (tied, mut terms) = (tied(rows, fields), terms_of(join));
        let key = looked_up(rows, fields).filter(|_| join.join_type == JoinType::Inner);
        let Some(key) = key else {
            let mut ending = Vec::new();
            for term in
                if join.join_type == JoinType::Inner { std::mem::take(&mut terms) } else { Vec::new() }
            {
                leaving::sort(&term, rows, &tied, [&mut ending, &mut terms])?;
            }
            let is_unchanged = ending.is_empty();
            for term in ending {
                if is_of(&term, points.plan) { &mut own } else { &mut taken }.push(term);
            }
            let mut kept = self.keep(points, fields, own)?;
            kept.tests.extend(taken);
            kept.key = kept.key.or_else(|| looked_up(rows, fields));
            kept.plan = match is_unchanged {
                true => with_input(rows.plan, points.plan, kept.plan)?,
                false => with(kept.plan, register, JoinType::Inner, terms)?,
            };
            return Ok(kept);
        };

        let (of_points, terms): (Vec<_>, Vec<_>) =
            terms.into_iter().chain(taken).partition(|it| is_of(it, points.plan));
        let mut others = Vec::new();
        for term in of_points {
            leaving::sort(&term, rows, &tied, [&mut own, &mut others])?;
        }
        let mut kept = self.keep(points, fields, own)?;
        // A device that the register knows nothing of stays out.
        let is_steady = |term: &Expr| {
            columns_of(term).all(|it| is_of(&it, &register) || matches!(points.classify(&it), Key::Device))
        };
        let steady = Vec::from_iter(terms.iter().filter(|it| is_steady(it)).cloned());
        if steady.iter().any(|it| !is_of(it, &register)) {
            kept.plan = with(kept.plan, register.clone(), JoinType::LeftSemi, steady)?;
        }
        let found = self.name();
        let marked = all_columns(&register).into_iter().chain([lit(true).alias(&found)]);
        let marked = LogicalPlanBuilder::new(register.clone()).project(marked)?.build()?;
        kept.plan = filtered(with(kept.plan, marked, JoinType::Left, terms)?, conjunction(others))?;
        kept.tests.push(ident(found).is_not_null());
        kept.key.get_or_insert(key);
        Ok(kept)
    }

    /// The step of `rows`, over inputs that fail where they would leave a point out.
    fn checked_beneath(&mut self, rows: &Rows, inputs: &[(Rows, Vec<Expr>)]) -> Result<LogicalPlan> {
        if let LogicalPlan::Join(join) = rows.plan
            && matches!(
                join.join_type,
                JoinType::LeftSemi | JoinType::LeftAnti | JoinType::RightSemi | JoinType::RightAnti
            )
            && inputs.iter().any(|(below, fields)| {
                let tied = tied(below, fields);
                terms_of(join).iter().flat_map(columns_of).any(|it| tied.contains(&it))
            })
        {
            return left_out_unseen();
        }
        let mut all = Vec::new();
        for input in rows.plan.inputs() {
            all.push(match inputs.iter().find(|it| std::ptr::eq(it.0.plan, input)) {
                Some((below, fields)) => {
                    let kept = self.keep(below, fields, Vec::new())?;
                    self.checked(kept, below, fields)?
                }
                None => input.clone(),
            });
        }
        let mut all = all.into_iter();
        Ok(rows
            .plan
            .clone()
            .map_children(|_| Ok(Transformed::yes(all.next().expect("one for each input"))))?
            .data)
    }

    fn name(&mut self) -> String {
        self.added += 1;
        format!("__kept_{}", self.added)
    }

    /// Just the rows and columns of `written`. It fails at a point that those lack.
    pub fn checked(&mut self, kept: Kept, written: &Rows, fields: &[Expr]) -> Result<LogicalPlan> {
        let Some(test) = all_of(&kept.tests, &kept.plan)? else { return Ok(kept.plan) };
        self.has_checked = true;
        let lacks = fields.iter().cloned().chain(kept.key).map(Expr::is_null).fold(lit(true), Expr::and);
        // Within the check, so that the optimiser cannot test first.
        let check = all_true("keeps_state", vec![test.clone().is_true().or(lacks), test.is_true()], || {
            exec_err!(
                "duration_in needs the points at which the value changes, and a join or a condition leaves some out: put \
                 that in the SELECT that calls it, and group by the points' own tags"
            )
        });
        LogicalPlanBuilder::new(filtered(kept.plan, Some(check))?).project(all_columns(written.plan))?.build()
    }
}

/// Whether a row of `plan` passes all `tests`, of which an earlier may guard a later one.
pub(super) fn all_of(tests: &[Expr], plan: &LogicalPlan) -> Result<Option<Expr>> {
    tests.iter().try_fold(None, |so_far: Option<Expr>, test| {
        let Some(so_far) = so_far else { return Ok(Some(test.clone())) };
        Ok(Some(guarded(test, &so_far, plan.schema())?.unwrap_or_else(|| so_far.and(test.clone()))))
    })
}

/// The columns of `rows` whose values go by the state: those computed from its fields, or looked up by them.
pub(super) fn tied(rows: &Rows, fields: &[Expr]) -> Vec<Expr> {
    let mut found = fields.to_vec();
    for (below, fields) in followed_inputs(rows, fields) {
        let own = tied(&below, &fields);
        let is_tied = |column: &Expr| {
            beneath(column, rows.plan, below.plan).is_some_and(|it| {
                columns_of(&it).any(|it| own.contains(&it)) && is_of_state_and_device(&it, &below, &own)
            })
        };
        found.extend(all_columns(rows.plan).into_iter().filter(is_tied));
        if let Some((points, register)) = rows.sides()
            && key_among(rows, &points, register, &own).is_some()
        {
            found.extend(all_columns(register));
        }
    }
    found
}

/// The inputs that the points come through, each with its columns that the state is made of or looked up by.
fn followed_inputs<'a>(rows: &Rows<'a>, fields: &[Expr]) -> Vec<(Rows<'a>, Vec<Expr>)> {
    let of_input = |input: &'a LogicalPlan| {
        let below = rows.within(input)?;
        let made_of = fields.iter().filter_map(|it| beneath(it, rows.plan, input));
        let mut own = Vec::from_iter(made_of.flat_map(|it| Vec::from_iter(columns_of(&it))));
        if let Some((points, register)) = rows.sides()
            && fields.iter().any(|it| is_of(it, register))
        {
            let links = rows.links(&points, register);
            own.extend(links.iter().flat_map(|it| &it.changing).map(|&it| Expr::Column(it.clone())));
        }
        own.sort_by_key(ToString::to_string);
        own.dedup();
        own.retain(|it| matches!(below.classify(it), Key::Field));
        (!own.is_empty()).then_some((below, own))
    };
    rows.plan.inputs().into_iter().filter_map(of_input).collect()
}

/// The column by which the join of `rows` looks the state up, if it does. `fields` are those of the points' side.
fn looked_up(rows: &Rows, fields: &[Expr]) -> Option<Expr> {
    let (points, register) = rows.sides()?;
    key_among(rows, &points, register, &tied(&points, fields))
}

/// A join that also goes by the time has checks of its own.
fn key_among(rows: &Rows, points: &Rows, register: &LogicalPlan, tied: &[Expr]) -> Option<Expr> {
    let links = rows.links(points, register);
    let keys = Vec::from_iter(links.iter().flat_map(|it| &it.changing).map(|&it| Expr::Column(it.clone())));
    let applies = keys.iter().all(|it| matches!(points.classify(it), Key::Field))
        && all_columns(register).iter().any(|it| !matches!(rows.classify(it), Key::Device));
    keys.into_iter().find(|it| applies && tied.contains(it))
}

fn is_of_state_and_device(expr: &Expr, rows: &Rows, tied: &[Expr]) -> bool {
    columns_of(expr).all(|it| tied.contains(&it) || matches!(rows.classify(&it), Key::Device))
}

/// Whether more rows of `side` only add rows to the join's.
fn keeps_its_rows(join: &Join, side: &LogicalPlan) -> bool {
    let outer = if std::ptr::eq(side, &*join.left) { JoinType::Left } else { JoinType::Right };
    [JoinType::Inner, outer].contains(&join.join_type)
}

fn terms_of(join: &Join) -> Vec<Expr> {
    let keys = join.on.iter().cloned().map(|(left, right)| left.eq(right));
    keys.chain(join.filter.iter().flat_map(split_conjunction).cloned()).collect()
}

fn with_input(step: &LogicalPlan, old: &LogicalPlan, new: LogicalPlan) -> Result<LogicalPlan> {
    let mut inputs =
        step.inputs().into_iter().map(|it| if std::ptr::eq(it, old) { &new } else { it }.clone());
    step.clone()
        .map_children(|_| Ok(Transformed::yes(inputs.next().expect("one for each input"))))?
        .data
        .recompute_schema()
}

fn lowered(terms: &[Expr], rows: &Rows, below: &Rows) -> Vec<Expr> {
    let each =
        |term| beneath(term, rows.plan, below.plan).expect("a step that only computes columns has them all");
    terms.iter().map(each).collect()
}

fn all_columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}
