//! The parser binds `^`, `<<` and `>>` more loosely than `&` and arithmetic, so `2 * v ^ 3` and `word >> 3 & 1` would
//! not mean what they do elsewhere.

use datafusion::sql::sqlparser::ast::BinaryOperator::{
    self, BitwiseAnd, BitwiseOr, BitwiseXor, Divide, Minus, Modulo, Multiply, PGBitwiseShiftLeft,
    PGBitwiseShiftRight, PGBitwiseXor, Plus, StringConcat,
};
use datafusion::sql::sqlparser::ast::{Expr, Value};

use crate::{Error, Result};

/// Higher binds more tightly.
fn strength(op: &BinaryOperator) -> Option<u8> {
    Some(match op {
        BitwiseXor => 7,
        Multiply | Divide | Modulo | StringConcat => 6,
        Plus | Minus => 5,
        PGBitwiseShiftLeft | PGBitwiseShiftRight => 4,
        BitwiseAnd => 3,
        PGBitwiseXor => 2,
        BitwiseOr => 1,
        _ => return None,
    })
}

fn is_shift(op: &BinaryOperator) -> bool {
    matches!(op, PGBitwiseShiftLeft | PGBitwiseShiftRight)
}

/// Rebuilds the chain of operators, without parentheses, that `expr` is the top of.
pub(super) fn regroup(expr: &mut Expr) -> Result<()> {
    if !is_misread(expr) {
        return Ok(());
    }
    let (mut operands, mut ops) = (Vec::new(), Vec::new());
    flatten(std::mem::replace(expr, Expr::value(Value::Null)), &mut operands, &mut ops);
    if ops.iter().skip_while(|op| **op != BitwiseAnd).any(is_shift) {
        return Err(Error::Invalid("databases differ on `a & b << c`: add parentheses".into()));
    }
    let mut operands = operands.into_iter();
    let mut tree = operands.next().expect("a chain has an operand");
    let mut open: Vec<(Expr, BinaryOperator)> = Vec::new();
    let join = |(left, op), right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
    for (op, operand) in ops.into_iter().zip(operands) {
        while let Some(earlier) = open.pop_if(|(_, earlier)| strength(earlier) >= strength(&op)) {
            tree = join(earlier, tree);
        }
        open.push((std::mem::replace(&mut tree, operand), op));
    }
    *expr = open.into_iter().rfold(tree, |right, earlier| join(earlier, right));
    Ok(())
}

/// Whether an operator of the chain has an operand that binds more loosely than it should itself.
fn is_misread(expr: &Expr) -> bool {
    let Expr::BinaryOp { left, op, right } = expr else { return false };
    let is_looser = |side: &Expr| match side {
        Expr::BinaryOp { op: below, .. } => strength(below).is_some_and(|it| Some(it) < strength(op)),
        _ => false,
    };
    // The parser puts these operators at the top of their chain, so arithmetic need not be searched.
    let may_hold_one = strength(op).is_some_and(|it| !(5..7).contains(&it));
    may_hold_one && [left, right].iter().any(|side| is_looser(side) || is_misread(side))
}

fn flatten(expr: Expr, operands: &mut Vec<Expr>, ops: &mut Vec<BinaryOperator>) {
    match expr {
        Expr::BinaryOp { left, op, right } if strength(&op).is_some() => {
            flatten(*left, operands, ops);
            ops.push(op);
            flatten(*right, operands, ops);
        }
        operand => operands.push(operand),
    }
}
