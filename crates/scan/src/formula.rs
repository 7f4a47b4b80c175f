//! Floats that an owner computes from the fields of each row. Sent from the level of `PEER_V2`.
//!
//! A scan lists its formulas, and its filters and aggregates name them as columns. A formula is NULL in a row that
//! lacks any of its fields. Its arithmetic is IEEE 754's, and every NaN in its result is the one that sorts last.

use windlass_base::{ColumnId, ColumnKind};

use crate::Column;

/// In one scan.
pub const MAX_FORMULAS: usize = 64;
/// In one formula.
pub const MAX_STEPS: usize = 64;

/// Steps in postfix order.
#[derive(Clone, Debug, PartialEq)]
pub struct Formula(pub Vec<Step>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A stored number, as a float.
    Field(Column),
    /// Not NaN.
    Constant(f64),
    Apply(Operation),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Add,
    Subtract,
    Multiply,
    Divide,
    Power,
    /// -1, 0 or 1, as the first is less than, equal to or greater than the second. NaN is the greatest.
    Order,
    Negate,
    Abs,
    Floor,
    Ceil,
    /// With halves away from zero. Sent from the level of `PUSHED_SCANS`, like those below.
    Round,
    Truncate,
    /// The square root.
    Root,
}

impl Column {
    /// What stands for the formula at this position. No table has that many columns.
    pub fn of_formula(index: usize) -> Self {
        Self { id: ColumnId(u32::MAX - index as u32), kind: ColumnKind::Float }
    }

    /// The position of the formula that this stands for, if it does.
    #[inline]
    pub fn formula(self) -> Option<usize> {
        Some((u32::MAX - self.id.0) as usize).filter(|&index| index < MAX_FORMULAS)
    }
}

impl Operation {
    fn operands(self) -> usize {
        match self {
            Self::Add | Self::Subtract | Self::Multiply | Self::Divide | Self::Power | Self::Order => 2,
            Self::Negate
            | Self::Abs
            | Self::Floor
            | Self::Ceil
            | Self::Round
            | Self::Truncate
            | Self::Root => 1,
        }
    }

    /// Leaves the result in `left`. An operation of one operand does not look at `right`.
    #[inline(always)]
    fn apply(self, left: &mut [f64], right: &[f64]) {
        #[inline(always)]
        fn pairs(left: &mut [f64], right: &[f64], with: impl Fn(f64, f64) -> f64) {
            left.iter_mut().zip(right).for_each(|(left, &right)| *left = with(*left, right));
        }
        let is_less = |a: f64, b: f64| f64::from((a < b) | b.is_nan() & !a.is_nan());
        match self {
            Self::Add => pairs(left, right, |a, b| a + b),
            Self::Subtract => pairs(left, right, |a, b| a - b),
            Self::Multiply => pairs(left, right, |a, b| a * b),
            Self::Divide => pairs(left, right, |a, b| a / b),
            Self::Power => pairs(left, right, f64::powf),
            Self::Order => pairs(left, right, |a, b| is_less(b, a) - is_less(a, b)),
            Self::Negate => left.iter_mut().for_each(|value| *value = -*value),
            Self::Abs => left.iter_mut().for_each(|value| *value = value.abs()),
            Self::Floor => left.iter_mut().for_each(|value| *value = value.floor()),
            Self::Ceil => left.iter_mut().for_each(|value| *value = value.ceil()),
            Self::Round => left.iter_mut().for_each(|value| *value = value.round()),
            Self::Truncate => left.iter_mut().for_each(|value| *value = value.trunc()),
            Self::Root => left.iter_mut().for_each(|value| *value = value.sqrt()),
        }
    }
}

impl Formula {
    pub fn fields(&self) -> impl Iterator<Item = Column> {
        self.0.iter().filter_map(|step| if let Step::Field(field) = step { Some(*field) } else { None })
    }

    /// Whether it reads a stored number, and leaves one value.
    pub fn is_sound(&self) -> bool {
        let depth = self.0.iter().try_fold(0usize, |depth, step| match step {
            Step::Field(field) => (field.is_number() && field.formula().is_none()).then_some(depth + 1),
            Step::Constant(constant) => (!constant.is_nan()).then_some(depth + 1),
            Step::Apply(operation) => Some(depth.checked_sub(operation.operands())? + 1),
        });
        depth == Some(1) && self.0.len() <= MAX_STEPS && self.fields().next().is_some()
    }

    /// Appends the words of `rows` results to `out`. `fields` has that many words for each of [`Self::fields`].
    #[inline(always)]
    pub fn evaluate(&self, rows: usize, fields: &[&[u64]], stack: &mut Vec<f64>, out: &mut Vec<u64>) {
        let mut fields = fields.iter();
        stack.clear();
        for step in &self.0 {
            match *step {
                Step::Field(Column { kind, .. }) => {
                    let words = fields.next().expect("each field has its words").iter();
                    match kind {
                        ColumnKind::Float => stack.extend(words.map(|&word| f64::from_bits(word))),
                        ColumnKind::Integer => stack.extend(words.map(|&word| word as i64 as f64)),
                        _ => stack.extend(words.map(|&word| word as f64)),
                    }
                }
                Step::Constant(constant) => stack.resize(stack.len() + rows, constant),
                Step::Apply(operation) => {
                    let start = stack.len() - operation.operands() * rows;
                    let (left, right) = stack[start..].split_at_mut(rows);
                    operation.apply(left, right);
                    stack.truncate(start + rows);
                }
            }
        }
        out.extend(stack.iter().map(|value| if value.is_nan() { f64::NAN } else { *value }.to_bits()));
    }
}
