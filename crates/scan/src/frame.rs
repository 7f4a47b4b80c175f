//! The answer: rows, held by column.
//!
//! Every value is a 64-bit *word*: a float's bits, an integer, 0 or 1 for a boolean, or an index
//! into the vector's [`Texts`]. One representation keeps every loop over values free of kinds, and
//! a vector of numbers becomes an Arrow buffer without a copy.

use std::cmp::Ordering;

use windlass_base::ColumnKind;

use crate::PerRow;

/// Some rows of a result.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Frame {
    /// One entry for each row.
    pub time: Vec<i64>,
    /// Of the kinds that [`crate::Output::kinds`] lists, each as long as `time`.
    pub vectors: Vec<Vector>,
}

/// One column of a [`Frame`].
#[derive(Clone, Debug, PartialEq)]
pub struct Vector {
    pub kind: ColumnKind,
    /// One for each row; 0 where the row is NULL.
    pub words: PerRow<u64>,
    /// One for each row; false where it is NULL.
    pub valid: PerRow<bool>,
    /// What the words of a tag or string column point at. May hold repeats and unused entries.
    pub texts: Texts,
}

/// A list of strings, laid out as in Arrow.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Texts {
    /// Where each string ends in `data`.
    pub ends: Vec<usize>,
    pub data: String,
}

/// One value, whose kind is known from elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datum<'a> {
    Null,
    Word(u64),
    Text(&'a str),
}

/// Maps a word to a number that sorts as the value does. Not for text.
#[inline]
pub fn rank(kind: ColumnKind, word: u64) -> u64 {
    const SIGN: u64 = 1 << 63;
    match kind {
        ColumnKind::Float => word ^ ((word as i64 >> 63) as u64 | SIGN),
        ColumnKind::Integer => word ^ SIGN,
        _ => word,
    }
}

/// Undoes [`rank`].
#[inline]
pub fn float_of_rank(rank: u64) -> f64 {
    f64::from_bits(if rank >> 63 == 1 { rank ^ 1 << 63 } else { !rank })
}

/// The number that a word of this kind stands for, or the nearest float.
#[inline]
pub fn as_float(kind: ColumnKind, word: u64) -> f64 {
    match kind {
        ColumnKind::Float => f64::from_bits(word),
        ColumnKind::Integer => word as i64 as f64,
        _ => word as f64,
    }
}

impl Datum<'_> {
    /// Orders two values of one kind, with NULL least. The two zeros of a float are equal.
    #[inline]
    pub fn compare(self, other: Datum<'_>, kind: ColumnKind) -> Ordering {
        match (self, other) {
            (Self::Word(left), Datum::Word(right))
                if kind == ColumnKind::Float && (left | right) << 1 == 0 =>
            {
                Ordering::Equal
            }
            _ => self.total_compare(other, kind),
        }
    }

    /// The same with `-0.0` below `0.0`, for where the order of arrival would decide otherwise.
    #[inline]
    pub(crate) fn total_compare(self, other: Datum<'_>, kind: ColumnKind) -> Ordering {
        match (self, other) {
            (Self::Word(left), Datum::Word(right)) => rank(kind, left).cmp(&rank(kind, right)),
            (Self::Text(left), Datum::Text(right)) => left.cmp(right),
            _ => (self != Self::Null).cmp(&(other != Datum::Null)),
        }
    }
}

impl Frame {
    /// A frame without rows.
    pub fn new(kinds: impl IntoIterator<Item = ColumnKind>) -> Self {
        Self { time: Vec::new(), vectors: kinds.into_iter().map(Vector::new).collect() }
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.time.len()
    }

    pub fn is_empty(&self) -> bool {
        self.time.is_empty()
    }

    /// Roughly the memory that the rows take.
    pub fn bytes(&self) -> usize {
        let vector = |v: &Vector| v.words.len() * 9 + v.texts.ends.len() * 8 + v.texts.data.len();
        self.time.len() * 8 + self.vectors.iter().map(vector).sum::<usize>()
    }

    /// Removes the rows and keeps the buffers.
    pub fn clear(&mut self) {
        self.time.clear();
        for vector in &mut self.vectors {
            vector.words.clear();
            vector.valid.clear();
            vector.texts.clear();
        }
    }

    /// Appends all the rows of `other`, which has the same kinds.
    pub fn append(&mut self, other: &Self) {
        self.time.extend_from_slice(&other.time);
        for (vector, source) in self.vectors.iter_mut().zip(&other.vectors) {
            let (Texts { ends, data }, words) =
                (&mut vector.texts, source.words.iter().zip(source.valid.iter()));
            match ends.len() as u64 {
                0 => vector.words.as_vec().extend_from_slice(&source.words),
                before => vector
                    .words
                    .as_vec()
                    .extend(words.map(|(word, &valid)| if valid { word + before } else { 0 })),
            }
            vector.valid.as_vec().extend_from_slice(&source.valid);
            ends.extend(source.texts.ends.iter().map(|end| data.len() + end));
            data.push_str(&source.texts.data);
        }
    }

    /// Appends the given rows of `other`, which has the same kinds.
    pub fn extend_from(&mut self, other: &Self, rows: impl Iterator<Item = usize> + Clone) {
        self.time.extend(rows.clone().map(|row| other.time[row]));
        for (vector, source) in self.vectors.iter_mut().zip(&other.vectors) {
            rows.clone().for_each(|row| vector.push(source.get(row)));
        }
    }
}

impl Vector {
    #[inline]
    pub fn new(kind: ColumnKind) -> Self {
        Self { kind, words: PerRow::default(), valid: PerRow::default(), texts: Texts::default() }
    }

    /// Whether the words are indexes into `texts`.
    #[inline]
    pub fn is_text(&self) -> bool {
        matches!(self.kind, ColumnKind::Tag | ColumnKind::String)
    }

    #[inline]
    pub fn get(&self, row: usize) -> Datum<'_> {
        match self.valid[row] {
            false => Datum::Null,
            true if self.is_text() => Datum::Text(self.texts.get(self.words[row])),
            true => Datum::Word(self.words[row]),
        }
    }

    #[inline]
    pub fn push(&mut self, value: Datum<'_>) {
        self.valid.push(value != Datum::Null);
        self.words.push(match value {
            Datum::Null => 0,
            Datum::Word(word) => word,
            Datum::Text(text) => self.texts.push(text),
        });
    }
}

/// Unlike [`Texts::push`], this keeps repeats.
impl<S: AsRef<str>> FromIterator<S> for Texts {
    fn from_iter<I: IntoIterator<Item = S>>(texts: I) -> Self {
        const TYPICAL_BYTES: usize = 16;
        let texts = texts.into_iter();
        let mut data = String::with_capacity(texts.size_hint().0 * TYPICAL_BYTES);
        let ends = texts.map(|text| {
            data.push_str(text.as_ref());
            data.len()
        });
        Self { ends: ends.collect(), data }
    }
}

impl Texts {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    #[inline]
    pub fn get(&self, word: u64) -> &str {
        let index = word as usize;
        &self.data[index.checked_sub(1).map_or(0, |previous| self.ends[previous])..self.ends[index]]
    }

    /// Returns the word for `text`, adding it unless it equals the last string.
    #[inline]
    pub fn push(&mut self, text: &str) -> u64 {
        if self.is_empty() || self.get(self.len() as u64 - 1) != text {
            self.data.push_str(text);
            self.ends.push(self.data.len());
        }
        self.len() as u64 - 1
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &str> {
        (0..self.len()).map(|index| self.get(index as u64))
    }

    pub fn clear(&mut self) {
        self.ends.clear();
        self.data.clear();
    }
}
