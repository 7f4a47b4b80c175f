//! Reading a cell as the value of a field, and collecting a column of those.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBuilder, Float64Builder, Int64Builder, StringBuilder, UInt64Builder};
use windlass_assets::is_exact_float;
use windlass_base::ColumnKind;

use super::number::{Decimal, boolean};
use super::row::Form;

/// An integer of more digits may not be exactly a float.
const EXACT_DIGITS: usize = 15;
const NOT_WHOLE: &str = "is not a whole number";
const OUT_OF_RANGE: &str = "is out of range for its type";

#[derive(Clone, Copy)]
pub enum Value {
    Float(f64),
    Integer(i64),
    Unsigned(u64),
    Boolean(bool),
    /// The cell's.
    Text,
}

/// `mark` is that of numbers which the file has as text.
#[inline]
pub fn read(
    kind: ColumnKind,
    (cell, form): (&str, Form),
    mark: Decimal,
    text: &mut Vec<u8>,
) -> Result<Value, &'static str> {
    let (word, mark) = (cell.trim(), if form == Form::Text { mark } else { Decimal::Point });
    let is_zero = |fraction: &[u8]| fraction.iter().all(|byte| b".0".contains(byte));
    text.clear();
    let whole: i128 = match (kind, form) {
        (ColumnKind::String | ColumnKind::Tag, _) => return Ok(Value::Text),
        (ColumnKind::Boolean, _) => {
            let flag = boolean(word).or(["0", "1"].contains(&word).then_some(word == "1"));
            return flag.map(Value::Boolean).ok_or("is neither true nor false");
        }
        (_, Form::Float(float)) if !float.is_finite() => return Err("is not a finite number"),
        (ColumnKind::Float, Form::Float(float)) => return Ok(Value::Float(float)),
        (ColumnKind::Float, _) => {
            let whole =
                mark.append(word, text).ok_or("is not a number (--strings keeps a column as text)")?;
            if whole > EXACT_DIGITS
                && is_zero(&text[whole..])
                && !is_exact_float(&String::from_utf8_lossy(&text[..whole]))
            {
                return Err("would lose digits as a float: name the column in --integers or --strings");
            }
            return parsed(text)
                .filter(|float: &f64| float.is_finite())
                .map(Value::Float)
                .ok_or(OUT_OF_RANGE);
        }
        (_, Form::Float(float)) if float.fract() != 0.0 => return Err(NOT_WHOLE),
        (_, Form::Float(float)) => float as i128,
        (ColumnKind::Integer | ColumnKind::Unsigned, _) => {
            let whole = mark.append(word, text).filter(|&whole| is_zero(&text[whole..])).ok_or(NOT_WHOLE)?;
            parsed(&text[..whole]).ok_or(OUT_OF_RANGE)?
        }
    };
    match kind {
        ColumnKind::Unsigned => whole.try_into().map(Value::Unsigned).or(Err(OUT_OF_RANGE)),
        _ => whole.try_into().map(Value::Integer).or(Err(OUT_OF_RANGE)),
    }
}

fn parsed<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

pub enum Builder {
    Float(Float64Builder),
    Integer(Int64Builder),
    Unsigned(UInt64Builder),
    Boolean(BooleanBuilder),
    Text(StringBuilder),
}

impl Builder {
    pub fn new(kind: ColumnKind) -> Self {
        match kind {
            ColumnKind::Float => Self::Float(Float64Builder::new()),
            ColumnKind::Integer => Self::Integer(Int64Builder::new()),
            ColumnKind::Unsigned => Self::Unsigned(UInt64Builder::new()),
            ColumnKind::Boolean => Self::Boolean(BooleanBuilder::new()),
            ColumnKind::Tag | ColumnKind::String => Self::Text(StringBuilder::new()),
        }
    }

    /// `value` was [`read`] from `cell` for its kind.
    #[inline]
    pub fn append(&mut self, value: Option<Value>, cell: &str) {
        macro_rules! own {
            ($kind:ident) => {
                if let Some(Value::$kind(value)) = value { Some(value) } else { None }
            };
        }
        match self {
            Self::Float(column) => column.append_option(own!(Float)),
            Self::Integer(column) => column.append_option(own!(Integer)),
            Self::Unsigned(column) => column.append_option(own!(Unsigned)),
            Self::Boolean(column) => column.append_option(own!(Boolean)),
            Self::Text(column) => column.append_option(value.map(|_| cell)),
        }
    }

    pub fn finish(&mut self) -> ArrayRef {
        match self {
            Self::Float(column) => Arc::new(column.finish()),
            Self::Integer(column) => Arc::new(column.finish()),
            Self::Unsigned(column) => Arc::new(column.finish()),
            Self::Boolean(column) => Arc::new(column.finish()),
            Self::Text(column) => Arc::new(column.finish()),
        }
    }
}
