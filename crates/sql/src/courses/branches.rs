//! What the branches of a union do to a device's course: give parts of it different labels, or end it.

use std::collections::BTreeSet;

use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};

use super::grid::{clock, replaced};
use super::range::names;
use super::trace::{Key, Rows, beneath, columns_of};
use crate::general::names_field;

/// The rows of one table in a branch, with that branch's own conditions, and what a key is there.
struct Source<'a> {
    rows: Rows<'a>,
    key: Expr,
}

impl Source<'_> {
    /// The conditions on `value`, in words that do not depend on its name, or on the order of a list.
    fn tests_of(&self, value: &Expr) -> BTreeSet<String> {
        let tests = self.rows.conditions.iter().filter(|it| names(it, value));
        let spelled = |test: &Expr| match replaced(test, value, &clock()) {
            Expr::InList(mut among) => {
                among.list.sort_by_cached_key(Expr::to_string);
                among.list.dedup();
                Expr::InList(among).to_string()
            }
            other => {
                let terms =
                    BTreeSet::from_iter(split_binary(&other, Operator::Or).into_iter().map(Expr::to_string));
                Vec::from_iter(terms).join(" OR ")
            }
        };
        tests.map(spelled).collect()
    }

    /// What confines the key to some of its values.
    fn devices(&self) -> BTreeSet<String> {
        match self.key.any_column_refs() {
            true => self.tests_of(&self.key),
            false => [clock().eq(self.key.clone()).to_string()].into(),
        }
    }
}

fn sources<'a>(rows: Rows<'a>, key: Expr) -> Vec<Source<'a>> {
    if let LogicalPlan::TableScan(_) = rows.plan {
        return vec![Source { rows, key }];
    }
    let within = |input| Some(sources(rows.within(input)?, beneath(&key, rows.plan, input)?));
    rows.plan.inputs().into_iter().filter_map(within).flatten().collect()
}

fn any_two(union: &Rows, key: &Expr, differ: impl Fn(&Source, &Source) -> bool) -> bool {
    let all = sources(Rows::new(union.plan, &union.time, Vec::new()), key.clone());
    all.iter().any(|one| all.iter().any(|other| differ(one, other)))
}

/// Whether `key` is a constant in each branch of `union`, and a field says which branch a row takes.
pub(super) fn labels_by_field(union: &Rows, key: &Expr) -> bool {
    any_two(union, key, |one, other| {
        let (LogicalPlan::TableScan(table), LogicalPlan::TableScan(again)) = (one.rows.plan, other.rows.plan)
        else {
            return false;
        };
        let differs = |column: &Expr| {
            let theirs = other.tests_of(column);
            *column != one.rows.time && !theirs.is_empty() && theirs != one.tests_of(column)
        };
        let (fields, tags): (Vec<_>, Vec<_>) = one
            .rows
            .conditions
            .iter()
            .flat_map(columns_of)
            .filter(differs)
            .partition(|it| names_field(table, it));
        one.key != other.key
            && !one.key.any_column_refs()
            && table.table_name == again.table_name
            && !fields.is_empty()
            && tags.is_empty()
    })
}

/// Whether a union on the way of `rows` has other devices at other times, as one of `keys` or a condition tells them apart.
pub(super) fn swaps_devices(rows: &Rows, keys: &[Expr]) -> bool {
    let differ = |one: &Source, other: &Source| {
        let [own, theirs] = [one, other].map(Source::devices);
        own != theirs
            && !own.is_empty()
            && !theirs.is_empty()
            && one.tests_of(&one.rows.time) != other.tests_of(&other.rows.time)
    };
    if let LogicalPlan::Union(_) = rows.plan {
        let mut columns = keys.iter().chain(&rows.conditions).flat_map(columns_of);
        return columns.any(|it| matches!(rows.classify(&it), Key::Device) && any_two(rows, &it, differ));
    }
    // A join may find the keys by these.
    let keys = Vec::from_iter(windlass_base::HashSet::from_iter(
        keys.iter().chain(&rows.conditions).flat_map(columns_of),
    ));
    rows.plan.inputs().into_iter().filter_map(|input| rows.within(input)).any(|below| {
        swaps_devices(
            &below,
            &Vec::from_iter(keys.iter().filter_map(|it| beneath(it, rows.plan, below.plan))),
        )
    })
}
