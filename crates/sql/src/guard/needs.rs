//! An upper estimate of what an operator allocates for one batch of its input.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::unnest::UnnestExec;
use parking_lot::Mutex;

use super::size::{bytes, is_fixed, widest};
use super::windows::repeating_functions;

/// The rows that a join puts out at once. Each of them can repeat the widest value of either side.
pub(super) const JOIN_ROWS: usize = 512;
/// A pattern that comes from a column is compiled for each row, and all of a batch's are kept. The library allows
/// each of a pattern's two automata 10 MiB.
const REGEX_BYTES: usize = 20 << 20;
/// An expression's result, and the operands that it was made from.
const COPIES: usize = 2;

/// Operators and most functions give no more than they take. So an expression needs room for each mention of a
/// column, and for each constant repeated over the rows.
#[derive(Default)]
pub(super) struct Needs {
    /// For each column, by its index.
    mentions: Vec<usize>,
    per_row: usize,
    compiles_patterns: bool,
    repeats: Repeats,
    /// A sort counts all of the buffers that its rows are a slice of, and cannot spill those.
    pub is_of_sort: bool,
    /// For each input.
    seen: Mutex<[Seen; 2]>,
}

/// How an operator can put one value in many rows.
#[derive(Default)]
enum Repeats {
    #[default]
    Never,
    Join,
    /// How often each column is mentioned by functions that can give one of its values to every row.
    Window(Vec<usize>),
    /// The columns whose elements become rows.
    Unnest(Vec<usize>),
}

#[derive(Clone, Copy, Default)]
struct Seen {
    rows: usize,
    widest: usize,
}

/// Our own operator that starts a join puts guards into the plan that it chooses.
pub(super) fn is_join(operator: &dyn ExecutionPlan) -> bool {
    operator.name().ends_with("JoinExec")
}

/// What `expr` may take for one row, whose columns have these `widths`.
pub(crate) fn row_needs(expr: &Arc<dyn PhysicalExpr>, widths: &[usize]) -> Result<usize> {
    let mut needs = Needs::default();
    needs.add(expr)?;
    let own: usize = needs.mentions.iter().zip(widths).map(|(times, width)| times * width).sum();
    Ok(COPIES * own + needs.of_constants())
}

impl Needs {
    pub fn of(operator: &dyn ExecutionPlan) -> Result<Self> {
        let repeats = match operator.downcast_ref::<UnnestExec>() {
            Some(unnest) => Repeats::Unnest(
                unnest.list_column_indices().iter().map(|list| list.index_in_input_schema).collect(),
            ),
            None if is_join(operator) => Repeats::Join,
            None => Self::of_windows(operator)?,
        };
        let mut needs = Self { repeats, is_of_sort: operator.is::<SortExec>(), ..Self::default() };
        operator.apply_expressions(&mut |expr| needs.add(expr).map(|()| TreeNodeRecursion::Continue))?;
        Ok(needs)
    }

    fn of_windows(operator: &dyn ExecutionPlan) -> Result<Repeats> {
        let mut arguments = Self::default();
        for function in repeating_functions(operator)? {
            function.expressions().iter().try_for_each(|argument| arguments.add(argument))?;
        }
        Ok(if arguments.mentions.is_empty() { Repeats::Never } else { Repeats::Window(arguments.mentions) })
    }

    /// Of encoding a result with this many columns.
    pub fn of_output(columns: usize) -> Self {
        Self { mentions: vec![1; columns], ..Self::default() }
    }

    fn add(&mut self, expr: &Arc<dyn PhysicalExpr>) -> Result<()> {
        let mut left = vec![expr];
        while let Some(expr) = left.pop() {
            if let Some(column) = expr.downcast_ref::<Column>() {
                self.mentions.resize(self.mentions.len().max(column.index() + 1), 0);
                self.mentions[column.index()] += 1;
            } else if let Some(literal) = expr.downcast_ref::<Literal>() {
                self.per_row += bytes(&literal.value().to_array()?);
            } else if let Some(list) = expr.downcast_ref::<InListExpr>() {
                left.push(list.expr());
                left.extend(list.list().iter().filter(|item| !item.is::<Literal>()));
            } else {
                self.compiles_patterns |= pattern(expr).is_some_and(|it| !it.is::<Literal>());
                left.extend(expr.children());
            }
        }
        Ok(())
    }

    /// What shrinks when `batch` is cut.
    pub fn of_batch(&self, batch: &RecordBatch) -> usize {
        let columns = batch.columns().iter().enumerate();
        let mentioned = batch.columns().iter().zip(&self.mentions).filter(|(_, times)| **times > 0);
        let own: usize = mentioned.map(|(column, times)| times * bytes(column)).sum();
        let repeated = match &self.repeats {
            Repeats::Join if batch.num_rows() > JOIN_ROWS => usize::MAX,
            Repeats::Unnest(lists) => {
                let (lists, others): (Vec<_>, Vec<_>) = columns.partition(|(index, _)| lists.contains(index));
                let elements = lists.iter().map(|(_, list)| bytes(list)).sum::<usize>() / size_of::<u32>();
                elements.saturating_mul(
                    others.iter().map(|(_, other)| widest(other)).sum::<usize>() + size_of::<u64>(),
                )
            }
            _ => 0,
        };
        repeated.saturating_add(COPIES * own + self.of_constants() * batch.num_rows())
    }

    /// For each row.
    fn of_constants(&self) -> usize {
        COPIES * self.per_row + if self.compiles_patterns { REGEX_BYTES } else { 0 }
    }

    /// What depends on all the rows that the operator has had, now that its `input` gives it `batch`.
    pub fn of_history(&self, input: usize, batch: &RecordBatch) -> usize {
        let times = |index: usize| match &self.repeats {
            Repeats::Window(mentions) => mentions.get(index).copied().unwrap_or(0),
            _ => 1,
        };
        if !matches!(self.repeats, Repeats::Join | Repeats::Window(_)) {
            return 0;
        }
        let varying = batch.columns().iter().enumerate().filter(|(_, column)| !is_fixed(column.data_type()));
        let width = varying.map(|(index, column)| times(index) * widest(column)).sum();
        let mut seen = self.seen.lock();
        seen[input] =
            Seen { rows: seen[input].rows + batch.num_rows(), widest: seen[input].widest.max(width) };
        let [left, right] = *seen;
        let rows = match self.repeats {
            Repeats::Join => left.rows.saturating_mul(right.rows).min(JOIN_ROWS),
            _ => left.rows,
        };
        rows.saturating_mul(left.widest + right.widest)
    }
}

/// The regular expression that `expr` matches against, if it does.
fn pattern(expr: &Arc<dyn PhysicalExpr>) -> Option<&Arc<dyn PhysicalExpr>> {
    if let Some(binary) = expr.downcast_ref::<BinaryExpr>() {
        return matches!(binary.op(), RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch)
            .then(|| binary.right());
    }
    expr.downcast_ref::<ScalarFunctionExpr>().filter(|call| call.name().starts_with("regexp_"))?.args().get(1)
}
