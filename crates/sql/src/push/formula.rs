//! Arithmetic on floats as formulas, which owners compute from each row.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use parking_lot::Mutex;
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_scan::{Column, Formula, MAX_FORMULAS, MAX_STEPS, Operation, Scan, Step};

use super::Pusher;
use crate::View;
use crate::mend::unaliased;

/// Those that the plan has needed of one table so far.
pub(crate) struct Formulas {
    listed: Mutex<Vec<Formula>>,
    has_rollups: bool,
}

impl Formulas {
    pub fn at_owners_of(view: &dyn View, table: &TableSchema) -> Self {
        let has_rollups = view
            .catalog()
            .database(table.database)
            .is_some_and(|it| it.rollups_of(table.id).next().is_some());
        Self { listed: Mutex::default(), has_rollups }
    }
}

/// The root of a negative number is an error, which owners cannot give.
fn is_never_negative(value: &Expr) -> bool {
    match unaliased(value) {
        Expr::Literal(ScalarValue::Float64(constant), _) => constant.is_some_and(f64::is_sign_positive),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            *op == Operator::Multiply && unaliased(left) == unaliased(right)
                || *op != Operator::Minus && is_never_negative(left) && is_never_negative(right)
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("power", [_, Expr::Literal(ScalarValue::Float64(Some(exponent)), _)]) => exponent % 2.0 == 0.0,
            (name, _) => name == "abs",
        },
        _ => false,
    }
}

impl Pusher<'_> {
    /// Whether to ask for pieces, and not for the figures that a rollup could give without reading the rows.
    pub(super) fn asks_for_pieces(&self) -> bool {
        self.formulas.is_some_and(|it| !it.has_rollups)
    }

    /// A column that holds the float `expr` without its fraction.
    pub(super) fn truncated(&self, expr: &Expr) -> Option<Column> {
        let mut steps = Vec::new();
        self.add_operation(Operation::Truncate, &[expr], &mut steps)?;
        self.column_for(steps)
    }

    /// A column that holds `expr`, which has been through coercion, if that is a float.
    pub fn float(&self, expr: &Expr) -> Option<Column> {
        let mut steps = Vec::new();
        self.add_steps(expr, &mut steps)?;
        self.column_for(steps)
    }

    /// A column that is below, at or above zero as `left` is less than, equal to or greater than `right`.
    pub(super) fn order(&self, left: &Expr, right: &Expr) -> Option<Column> {
        let mut steps = Vec::new();
        self.add_operation(Operation::Order, &[left, right], &mut steps)?;
        self.column_for(steps)
    }

    /// Gives `scan` the formulas that it names. Those that it does not are replaced by one that it does.
    pub fn list_formulas(&self, scan: &mut Scan) {
        let Some(formulas) = self.formulas.map(|formulas| formulas.listed.lock()) else { return };
        let mut named = Vec::new();
        scan.for_each_input(&mut |column| named.extend(column.formula()));
        let Some(&last) = named.iter().max() else { return };
        let listed = |index| formulas[if named.contains(&index) { index } else { last }].clone();
        scan.formulas = (0..=last).map(listed).collect();
    }

    fn column_for(&self, steps: Vec<Step>) -> Option<Column> {
        let (mut formulas, formula) = (self.formulas?.listed.lock(), Formula(steps));
        match formula.0[..] {
            [Step::Field(field)] if field.kind == ColumnKind::Float => return Some(field),
            _ if !formula.is_sound() => return None,
            _ => {}
        }
        // By their text, since 0.0 equals -0.0.
        let is_it = |known: &Formula| *known == formula && format!("{known:?}") == format!("{formula:?}");
        if let Some(index) = formulas.iter().position(is_it) {
            return Some(Column::of_formula(index));
        }
        (formulas.len() < MAX_FORMULAS).then(|| {
            formulas.push(formula);
            Column::of_formula(formulas.len() - 1)
        })
    }

    fn add_operation(&self, operation: Operation, operands: &[&Expr], steps: &mut Vec<Step>) -> Option<()> {
        operands.iter().try_for_each(|operand| self.add_steps(operand, steps))?;
        steps.push(Step::Apply(operation));
        (steps.len() <= MAX_STEPS).then_some(())
    }

    fn add_steps(&self, expr: &Expr, steps: &mut Vec<Step>) -> Option<()> {
        let leaf = match expr {
            Expr::Alias(alias) => return self.add_steps(&alias.expr, steps),
            Expr::Negative(value) => return self.add_operation(Operation::Negate, &[value], steps),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let operation = match op {
                    Operator::Plus => Operation::Add,
                    Operator::Minus => Operation::Subtract,
                    Operator::Multiply => Operation::Multiply,
                    Operator::Divide => Operation::Divide,
                    _ => return None,
                };
                return self.add_operation(operation, &[left, right], steps);
            }
            Expr::ScalarFunction(call) => {
                let operation = match (call.name(), &call.args[..]) {
                    ("abs", [_]) => Operation::Abs,
                    ("floor", [_]) => Operation::Floor,
                    ("ceil", [_]) => Operation::Ceil,
                    // Other powers are errors for some bases.
                    ("power", [_, Expr::Literal(ScalarValue::Float64(Some(exponent)), _)])
                        if *exponent > 0.0 && exponent.fract() == 0.0 =>
                    {
                        Operation::Power
                    }
                    ("round", [_]) => Operation::Round,
                    ("sqrt", [value]) if is_never_negative(value) => Operation::Root,
                    _ => return None,
                };
                return self.add_operation(operation, &call.args.iter().collect::<Vec<_>>(), steps);
            }
            Expr::Literal(ScalarValue::Float64(constant), _) => Step::Constant((*constant)?),
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64 => {
                Step::Field(self.column(&cast.expr)?)
            }
            _ => Step::Field(self.column(expr).filter(|column| column.kind == ColumnKind::Float)?),
        };
        steps.push(leaf);
        Some(())
    }
}
