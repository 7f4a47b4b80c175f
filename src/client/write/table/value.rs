//! Spelling a cell as the value of a field.

use std::io::Write;

use windlass_assets::is_exact_float;
use windlass_base::ColumnKind;
use windlass_line::spell;

use super::number::{Decimal, boolean};
use super::row::Form;

/// An integer of more digits may not be exactly a float.
const EXACT_DIGITS: usize = 15;
const NOT_WHOLE: &str = "is not a whole number";

/// `mark` is that of numbers which the file has as text. After an error, some of the value may have been appended.
#[inline]
pub fn append(
    kind: ColumnKind,
    (cell, form): (&str, Form),
    mark: Decimal,
    text: &mut Vec<u8>,
) -> Result<(), &'static str> {
    let (start, word, mark) =
        (text.len(), cell.trim(), if form == Form::Text { mark } else { Decimal::Point });
    let is_zero = |fraction: &[u8]| fraction.iter().all(|byte| b".0".contains(byte));
    match (kind, form) {
        (ColumnKind::String | ColumnKind::Tag, _) => spell::string(cell, text),
        (ColumnKind::Boolean, _) => {
            let flag = boolean(word).or(["0", "1"].contains(&word).then_some(word == "1"));
            text.push(if flag.ok_or("is neither true nor false")? { b't' } else { b'f' });
        }
        (_, Form::Float(float)) if !float.is_finite() => return Err("is not a finite number"),
        (ColumnKind::Float, Form::Float(float)) => _ = write!(text, "{float:?}"),
        (ColumnKind::Float, _) => {
            let whole =
                mark.append(word, text).ok_or("is not a number (--strings keeps a column as text)")?;
            if whole - start > EXACT_DIGITS
                && is_zero(&text[whole..])
                && !is_exact_float(&String::from_utf8_lossy(&text[start..whole]))
            {
                return Err("would lose digits as a float: name the column in --integers or --strings");
            }
        }
        (_, Form::Float(float)) if float.fract() != 0.0 => return Err(NOT_WHOLE),
        (_, Form::Float(float)) => _ = write!(text, "{float:.0}"),
        (ColumnKind::Integer | ColumnKind::Unsigned, _) => {
            let whole = mark.append(word, text).filter(|&whole| is_zero(&text[whole..]));
            text.truncate(whole.ok_or(NOT_WHOLE)?);
        }
    }
    match kind {
        ColumnKind::Integer => text.push(b'i'),
        ColumnKind::Unsigned => text.push(b'u'),
        _ => {}
    }
    Ok(())
}
