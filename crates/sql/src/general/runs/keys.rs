//! Numbering the distinct keys of rows, for grouping and for joining.
//!
//! Texts go first, and are looked up once for each run. That leaves one word to hash for each row and other column.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use windlass_base::HashMap;
use windlass_scan::{Key, Numbering};

use super::run_starts;

/// What a held key takes, for each of its columns.
pub(super) const KEY_BYTES: usize = 96;
pub(super) const ABSENT: usize = Numbering::ABSENT;

/// Keys are numbered from 0 in order of arrival. Floats are told apart by their bits, and NULL is a value.
#[derive(Default)]
pub(super) struct Keys {
    texts: HashMap<Box<str>, u64>,
    text_bytes: usize,
    /// For each column, texts first.
    levels: Vec<Numbering>,
}

impl Keys {
    pub fn can_hold(kind: &DataType) -> bool {
        use DataType::{Boolean, Date32, Float64, Int32, Int64, Timestamp, UInt64, Utf8};
        matches!(kind, Utf8 | Float64 | Int64 | UInt64 | Timestamp(..) | Int32 | Date32 | Boolean)
    }

    pub fn len(&self) -> usize {
        self.levels.last().map_or(0, |level| level.keys().len())
    }

    pub fn bytes(&self) -> usize {
        let of_texts = self.text_bytes + self.texts.capacity() * size_of::<(Box<str>, u64)>();
        of_texts + self.levels.iter().map(Numbering::bytes).sum::<usize>()
    }

    /// Sets `numbers` to that of each row of `columns`, which have rows. With `ADD`, new keys get the next numbers.
    pub fn number<const ADD: bool>(&mut self, columns: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        let (texts, others): (Vec<_>, Vec<_>) =
            columns.iter().cloned().partition(|column| *column.data_type() == DataType::Utf8);
        self.levels.resize_with(columns.len(), Numbering::default);
        let (starts, rows) = (run_starts(&texts)?, columns[0].len());
        numbers.clear();
        for (run, &start) in starts.iter().enumerate() {
            let mut number = 0;
            for (level, column) in texts.iter().enumerate() {
                let text =
                    column.is_valid(start as usize).then(|| column.as_string::<i32>().value(start as usize));
                let word = text.map(|text| self.word_for::<ADD>(text));
                number = self.levels[level].number::<ADD>(Key::new(number, word));
            }
            numbers.resize(starts.get(run + 1).map_or(rows, |&end| end as usize), number);
        }
        for (level, column) in self.levels[texts.len()..].iter_mut().zip(&others) {
            number_each::<ADD>(level, column, numbers)?;
        }
        Ok(())
    }

    fn word_for<const ADD: bool>(&mut self, text: &str) -> u64 {
        let next = self.texts.len() as u64;
        self.texts.get(text).copied().unwrap_or_else(|| {
            if ADD {
                self.texts.insert(text.into(), next);
                self.text_bytes += text.len();
            }
            next
        })
    }
}

fn number_each<const ADD: bool>(
    level: &mut Numbering,
    column: &ArrayRef,
    numbers: &mut [usize],
) -> Result<()> {
    let wide = match column.data_type().primitive_width() {
        Some(8) => column.to_data(),
        _ => cast(column, &DataType::Int64)?.to_data(),
    };
    let words = ScalarBuffer::<u64>::new(wide.buffers()[0].clone(), wide.offset(), wide.len());
    let rows = numbers.iter_mut().zip(&words[..]);
    if let Some(valid) = column.nulls().filter(|nulls| nulls.null_count() > 0) {
        for ((number, &word), is_valid) in rows.zip(valid) {
            *number = level.number::<ADD>(Key::new(*number, is_valid.then_some(word)));
        }
    } else if let DataType::Timestamp(..) = column.data_type() {
        // Devices tend to sample in step, so times come again in the order in which they first came.
        let mut next = 0;
        for (number, &word) in rows {
            let key = Key::new(*number, Some(word));
            *number = if level.keys().get(next) == Some(&key) { next } else { level.number::<ADD>(key) };
            next = *number + 1;
        }
    } else {
        for (number, &word) in rows {
            *number = level.number::<ADD>(Key::new(*number, Some(word)));
        }
    }
    Ok(())
}
