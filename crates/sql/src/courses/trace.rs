//! Following values down through a plan, to tell whether they go by a device, by its fields or by the time.

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, LogicalPlan, Operator};

use super::branches::labels_by_field;
use super::grid::{TimeKey, by_own_time, instant};
use super::range::halves;
use crate::assets::AssetSource;
use crate::gapfill::twins;
use crate::general::{lower, names_field};
use crate::mend::subquery_of;

/// What a key does to the points.
pub(super) enum Key {
    /// It tells devices apart.
    Device,
    /// The same, but by a field, so one device is likely to go from group to group.
    Field,
    Time(TimeKey),
    /// It depends on the time, and on something else or in a way that is not known.
    Unclear,
}

/// `expr`, which is over `step`, in terms of one of its inputs. `None` if that lacks a column of it.
pub(super) fn beneath(expr: &Expr, step: &LogicalPlan, input: &LogicalPlan) -> Option<Expr> {
    let outputs = match step {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            return lower(expr.clone(), step, input);
        }
        LogicalPlan::Distinct(Distinct::On(on)) => on.select_expr.iter().collect(),
        LogicalPlan::Aggregate(by) => {
            [grouping_set_to_exprlist(&by.group_expr).ok()?, by.aggr_expr.iter().collect()].concat()
        }
        _ => return is_of(expr, input).then(|| expr.clone()),
    };
    (outputs.len() == step.schema().fields().len()).then_some(())?;
    let swap = |part: Expr| match &part {
        Expr::Column(column) => {
            Ok(Transformed::yes(outputs[step.schema().index_of_column(column)?].clone().unalias()))
        }
        _ => Ok(Transformed::no(part)),
    };
    Some(expr.clone().transform_up(swap).ok()?.data)
}

pub(super) fn is_of(expr: &Expr, plan: &LogicalPlan) -> bool {
    expr.column_refs().iter().all(|column| plan.schema().has_column(column))
}

pub(super) fn columns_of(expr: &Expr) -> impl Iterator<Item = Expr> {
    expr.column_refs().into_iter().cloned().map(Expr::Column)
}

/// The columns of `register` that show a primary key, if its rows are some of that table's.
pub(super) fn key_of(register: &LogicalPlan) -> Option<Vec<Column>> {
    let shown = |is_it: &dyn Fn(&Column) -> bool| register.schema().columns().into_iter().find(is_it);
    match register {
        LogicalPlan::TableScan(scan) => {
            let table = source_as_provider(&scan.source).ok()?;
            table.downcast_ref::<AssetSource>()?.key().map(|name| shown(&|it| it.name == name)).collect()
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => {
            let input = register.inputs()[0];
            let below = |it: &Column| beneath(&Expr::Column(it.clone()), register, input);
            key_of(input)?
                .into_iter()
                .map(Expr::Column)
                .map(|key| shown(&|it| below(it).as_ref() == Some(&key)))
                .collect()
        }
        _ => None,
    }
}

/// The columns of the row in hand that the subqueries of `expr` name.
pub(super) fn named_within(expr: &Expr) -> Vec<Expr> {
    let mut found = Vec::new();
    _ = expr.apply(|part| {
        for outer in subquery_of(part).into_iter().flat_map(|it| &it.outer_ref_columns) {
            if let Expr::OuterReferenceColumn(_, column) = outer {
                found.push(Expr::Column(column.clone()));
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// Follows `key` and `time` down through `plan`, until one is a function of the other or they part.
pub(super) fn classify(key: &Expr, time: &Expr, plan: &LogicalPlan) -> Key {
    Rows::new(plan, time, Vec::new()).classify(key)
}

/// The rows of one step on the points' way.
pub(super) struct Rows<'a> {
    pub plan: &'a LogicalPlan,
    pub time: Expr,
    /// What they must meet, here or further up.
    pub conditions: Vec<Expr>,
    /// Groups of columns that a subquery, or a third table further up, ties to each other.
    ties: Vec<Vec<Expr>>,
}

/// A condition by which a join finds the partners of a point.
pub(super) struct Link<'a> {
    pub condition: &'a Expr,
    /// The point's columns in it that change over a device's life.
    pub changing: Vec<&'a Column>,
}

impl<'a> Rows<'a> {
    pub fn new(plan: &'a LogicalPlan, time: &Expr, mut conditions: Vec<Expr>) -> Self {
        let own = match plan {
            LogicalPlan::Filter(filter) => Some(&filter.predicate),
            LogicalPlan::Join(join) => {
                conditions.extend(join.on.iter().cloned().map(|(left, right)| left.eq(right)));
                join.filter.as_ref()
            }
            _ => None,
        };
        conditions.extend(own.into_iter().flat_map(split_conjunction).flat_map(halves));
        let ties = Vec::from_iter(own.into_iter().flat_map(split_conjunction).filter_map(|term| {
            let named = Some(named_within(term)).filter(|it| !it.is_empty())?;
            Some(named.into_iter().chain(columns_of(term)).collect())
        }));
        Self { plan, time: instant(time, plan.schema()).clone(), conditions, ties }
    }

    /// Those of `input`, if it has the time.
    pub fn within(&self, input: &'a LogicalPlan) -> Option<Self> {
        crate::guard::check().ok()?;
        let twins = self.time.try_as_col().map(|column| twins(column, self.plan)).unwrap_or_default();
        let mut times = [self.time.clone()].into_iter().chain(twins.into_iter().map(Expr::Column));
        let time = times.find_map(|time| beneath(&time, self.plan, input))?;
        let lowered =
            |all: &Vec<Expr>| Vec::from_iter(all.iter().filter_map(|it| beneath(it, self.plan, input)));
        let mut rows = Self::new(input, &time, lowered(&self.conditions));
        let links = self
            .conditions
            .iter()
            .filter(|it| matches!(self.plan, LogicalPlan::Join(_)) && !is_of(it, input));
        let linked = Vec::from_iter(links.flat_map(columns_of).filter(|it| *it != time));
        rows.ties.extend(self.ties.iter().chain([&linked]).map(lowered).filter(|group| group.len() > 1));
        Some(rows)
    }

    pub fn classify(&self, key: &Expr) -> Key {
        let Self { plan, time, .. } = self;
        for column in named_within(key).iter().filter(|it| is_of(it, plan)) {
            match self.classify(column) {
                Key::Device => {}
                Key::Field => return Key::Field,
                Key::Time(_) | Key::Unclear => return Key::Unclear,
            }
        }
        if let Some(found) = TimeKey::of(&by_own_time(key, time, plan), time, plan.schema()) {
            return Key::Time(found);
        }
        let is_made_here =
            |expr: &Expr| expr.column_refs().into_iter().any(|it| self.is_made_for_each_point(it));
        let shares_a_column = !key.column_refs().is_disjoint(&time.column_refs());
        let in_input = |input| {
            let key = beneath(key, plan, input)?;
            Some(self.within(input)?.classify(&key))
        };
        let below = match plan {
            _ if is_made_here(key) => (!shares_a_column).then_some(Key::Field),
            LogicalPlan::TableScan(scan) if !shares_a_column && names_field(scan, key) => Some(Key::Field),
            LogicalPlan::Aggregate(_) if is_made_here(time) => None,
            LogicalPlan::Union(_) if labels_by_field(self, key) => Some(Key::Field),
            _ => plan.inputs().into_iter().filter_map(in_input).reduce(|one, other| match (one, other) {
                (Key::Time(one), Key::Time(other)) if one == other => Key::Time(one),
                (Key::Device, Key::Device) => Key::Device,
                (Key::Device | Key::Field, Key::Device | Key::Field) => Key::Field,
                _ => Key::Unclear,
            }),
        };
        match below {
            Some(found) => found,
            None if shares_a_column => Key::Unclear,
            None if key.try_as_col().is_none()
                && key.column_refs().into_iter().any(|it| self.changes(it)) =>
            {
                Key::Field
            }
            None => Key::Device,
        }
    }

    fn changes(&self, column: &Column) -> bool {
        !matches!(self.classify(&Expr::Column(column.clone())), Key::Device)
    }

    /// Whether this step gives `column` a value that can differ from one point of a device to the next.
    fn is_made_for_each_point(&self, column: &Column) -> bool {
        let Some(at) = self.plan.schema().maybe_index_of_column(column) else { return false };
        let is_among_last = |count: usize| at + count >= self.plan.schema().fields().len();
        match self.plan {
            LogicalPlan::Window(window) => is_among_last(window.window_expr.len()),
            LogicalPlan::Aggregate(by) => is_among_last(by.aggr_expr.len()),
            LogicalPlan::AsOfJoin(join) => {
                join.right.schema().has_column(column)
                    && join.on.iter().all(|it| it.1.try_as_col() != Some(column))
            }
            LogicalPlan::Unnest(step) if !step.input.schema().has_column(column) => {
                let list = step.input.schema().qualified_field(step.dependency_indices[at]);
                let compared =
                    self.conditions.iter().map(Expr::column_refs).filter(|it| it.contains(column)).flatten();
                let mut deciding =
                    compared.filter(|it| step.input.schema().has_column(it)).cloned().chain([list.into()]);
                self.within(&step.input).is_some_and(|rows| deciding.any(|it| rows.changes(&it)))
            }
            LogicalPlan::Join(_) => {
                let Some((points, register)) = self.sides().filter(|it| it.1.schema().has_column(column))
                else {
                    return false;
                };
                let is_named =
                    |outer: &Expr| matches!(outer, Expr::OuterReferenceColumn(_, it) if points.changes(it));
                let changes =
                    |it: &Expr| is_of(it, points.plan) && !matches!(points.classify(it), Key::Device);
                let is_tied = |group: &Vec<Expr>| {
                    group.iter().any(|it| is_of(it, register)) && group.iter().any(changes)
                };
                let links = self.links(&points, register);
                register.all_out_ref_exprs().iter().any(is_named)
                    || is_looked_up(column, &links, register)
                    || links.is_empty() && self.ties.iter().any(is_tied)
            }
            _ => false,
        }
    }

    /// Of a join of which only one side has the time: that side, and the other.
    pub fn sides(&self) -> Option<(Self, &'a LogicalPlan)> {
        let LogicalPlan::Join(join) = self.plan else { return None };
        match (self.within(&join.left), self.within(&join.right)) {
            (Some(points), None) => Some((points, &join.right)),
            (None, Some(points)) => Some((points, &join.left)),
            _ => None,
        }
    }

    /// Between such [`Self::sides`].
    pub fn links(&self, points: &Self, register: &LogicalPlan) -> Vec<Link<'_>> {
        let both = self.conditions.iter().filter(|it| !is_of(it, points.plan) && !is_of(it, register));
        let changes = |column: &&Column| points.plan.schema().has_column(column) && points.changes(column);
        both.map(|condition| Link {
            condition,
            changing: condition.column_refs().into_iter().filter(changes).collect(),
        })
        .collect()
    }
}

impl Link<'_> {
    pub fn equated(&self) -> Option<[&Expr; 2]> {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right }) =
            self.condition
        else {
            return None;
        };
        Some([left, right])
    }
}

/// Whether a device's points can find different values of a register's `column`. Beside a match by tags, one threshold
/// such as `kw > rated / 10` only picks points. Two make a band, unless those tags are its whole key.
fn is_looked_up(column: &Column, links: &[Link], register: &LogicalPlan) -> bool {
    let (steady, changing): (Vec<_>, Vec<_>) = links.iter().partition(|link| link.changing.is_empty());
    let matched = Vec::from_iter(steady.iter().filter_map(|link| link.equated()).flatten());
    let is_matched = |column: &Column| matched.iter().any(|it| it.try_as_col() == Some(column));
    match changing[..] {
        _ if is_matched(column) || key_of(register).is_some_and(|key| key.iter().all(is_matched)) => false,
        [] => false,
        [Link { condition: Expr::BinaryExpr(only), .. }] if !matched.is_empty() => !matches!(
            only.op,
            Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq | Operator::NotEq
        ),
        _ => true,
    }
}
