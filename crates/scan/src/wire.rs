//! The bytes of scans and frames. Frozen: a new filter or aggregate takes a new code, and is sent
//! only once the cluster's level allows it.

use windlass_base::{ColumnKind, DecodeError, Reader, Writer};
use windlass_batch::PlaceBy;

use crate::{
    Aggregate, Column, Comparison, Formula, Frame, Function, Literal, MAX_PREDICATE_DEPTH, Measure,
    Operation, Output, PerRow, Predicate, Rule, Scan, SortKey, Step, Stripe, Test, Texts, TimeBucket,
    TimeRange, Top, Vector,
};

type Result<T> = std::result::Result<T, DecodeError>;

/// A comparison's code is its position here.
const COMPARISONS: [Comparison; 6] = {
    use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual]
};
/// A function's code is its position here.
const FUNCTIONS: [Function; 11] = {
    use Function::{Count, First, FirstRow, FloatSum, Last, LastRow, Max, MaxAt, Min, MinAt, Sum};
    [Count, Sum, FloatSum, Min, Max, MinAt, MaxAt, First, Last, FirstRow, LastRow]
};

/// Likewise for a rule.
const RULES: [Rule; 3] = [Rule::Rise, Rule::Line, Rule::Step];
/// An operation's code is its position here.
const OPERATIONS: [Operation; 13] = {
    use Operation::{
        Abs, Add, Ceil, Divide, Floor, Multiply, Negate, Order, Power, Root, Round, Subtract, Truncate,
    };
    [Add, Subtract, Multiply, Divide, Power, Order, Negate, Abs, Floor, Ceil, Round, Truncate, Root]
};
/// Stands in the place of an output's code, before formulas and then the output.
const WITH_FORMULAS: u8 = 3;
/// Likewise, before a rollup's ID and then any formulas.
const OF_ROLLUP: u8 = 16;
/// Likewise, before a stripe and then any rollup.
const OF_STRIPE: u8 = 17;
/// Its kind, whether it has NULLs, and the width of its words.
const VECTOR_HEAD_BYTES: usize = 3;

impl Scan {
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.table);
        out.put_i64(self.time.min);
        out.put_i64(self.time.max);
        out.put_list(&self.filters, put_predicate);
        if let Some(Stripe { by, first, last }) = self.stripe {
            out.put_u8(OF_STRIPE);
            out.put_option(by.0, |out, tag| out.put_varint(tag));
            out.put_u64(first);
            out.put_u64(last);
        }
        if let Some(rollup) = self.rollup {
            out.put_u8(OF_ROLLUP);
            out.put_varint(rollup);
        }
        if !self.formulas.is_empty() {
            out.put_u8(WITH_FORMULAS);
            out.put_list(&self.formulas, |out, formula| out.put_list(&formula.0, put_step));
        }
        put_output(out, &self.output);
    }

    /// The result passes [`Scan::validate`].
    pub fn decode(reader: &mut Reader<'_>) -> Result<Self> {
        let (table, time) = (reader.varint()?, TimeRange { min: reader.i64()?, max: reader.i64()? });
        let filters = reader.list(|reader| predicate(reader, 0))?;
        let (stripe, code) = match reader.u8()? {
            OF_STRIPE => {
                let by = PlaceBy(reader.option(Reader::varint)?);
                (Some(Stripe { by, first: reader.u64()?, last: reader.u64()? }), reader.u8()?)
            }
            code => (None, code),
        };
        let (rollup, code) = match code {
            OF_ROLLUP => (Some(reader.varint()?), reader.u8()?),
            code => (None, code),
        };
        let (formulas, code) = match code {
            WITH_FORMULAS => (reader.list(|reader| reader.list(step).map(Formula))?, reader.u8()?),
            code => (Vec::new(), code),
        };
        let scan = Self { table, time, filters, output: output(reader, code)?, formulas, rollup, stripe };
        scan.validate().map_err(|invalid| DecodeError(invalid.0))?;
        Ok(scan)
    }
}

fn put_code<T: PartialEq>(out: &mut Vec<u8>, table: &[T], item: T) {
    out.put_count(table.iter().position(|entry| *entry == item).expect("every variant has a code"));
}

fn code<T: Copy>(reader: &mut Reader<'_>, table: &[T]) -> Result<T> {
    table.get(reader.varint::<usize>()?).copied().ok_or(DecodeError("unknown comparison or function"))
}

fn put_column(out: &mut Vec<u8>, column: &Column) {
    out.put_varint(column.id);
    out.put_u8(column.kind.code());
}

fn column(reader: &mut Reader<'_>) -> Result<Column> {
    Ok(Column { id: reader.varint()?, kind: ColumnKind::from_code(reader.u8()?)? })
}

fn put_predicate(out: &mut Vec<u8>, predicate: &Predicate) {
    match predicate {
        Predicate::Test(column, test) => {
            out.put_u8(0);
            put_column(out, column);
            put_test(out, test);
        }
        Predicate::And(parts) | Predicate::Or(parts) => {
            out.put_u8(if matches!(predicate, Predicate::And(_)) { 1 } else { 2 });
            out.put_list(parts, put_predicate);
        }
    }
}

fn predicate(reader: &mut Reader<'_>, depth: usize) -> Result<Predicate> {
    let parts = |reader: &mut Reader<'_>| reader.list(|reader| predicate(reader, depth + 1));
    match reader.u8()? {
        0 => Ok(Predicate::Test(column(reader)?, test(reader)?)),
        _ if depth >= MAX_PREDICATE_DEPTH => Err(DecodeError("a filter nests too deeply")),
        1 => parts(reader).map(Predicate::And),
        2 => parts(reader).map(Predicate::Or),
        _ => Err(DecodeError("unknown predicate")),
    }
}

fn put_test(out: &mut Vec<u8>, test: &Test) {
    match test {
        Test::Compare(comparison, literal) => {
            out.put_u8(0);
            put_code(out, &COMPARISONS, *comparison);
            put_literal(out, literal);
        }
        Test::In(literals) | Test::NotIn(literals) | Test::Sorted { literals, .. } => {
            out.put_u8(if matches!(test, Test::In(_) | Test::Sorted { is_in: true, .. }) { 1 } else { 2 });
            out.put_list(literals, put_literal);
        }
        Test::StartsWith(prefix) => {
            out.put_u8(3);
            out.put_str(prefix);
        }
        Test::IsNull => out.put_u8(4),
        Test::IsNotNull => out.put_u8(5),
    }
}

fn test(reader: &mut Reader<'_>) -> Result<Test> {
    Ok(match reader.u8()? {
        0 => Test::Compare(code(reader, &COMPARISONS)?, literal(reader)?),
        1 => Test::In(reader.list(literal)?),
        2 => Test::NotIn(reader.list(literal)?),
        3 => Test::StartsWith(reader.str()?.into()),
        4 => Test::IsNull,
        5 => Test::IsNotNull,
        _ => return Err(DecodeError("unknown test")),
    })
}

fn put_literal(out: &mut Vec<u8>, literal: &Literal) {
    let (code, word) = match literal {
        Literal::Float(float) => (0, float.to_bits()),
        Literal::Integer(integer) => (1, *integer as u64),
        Literal::Unsigned(unsigned) => (2, *unsigned),
        Literal::Boolean(boolean) => (3, u64::from(*boolean)),
        Literal::Text(text) => {
            out.put_u8(4);
            return out.put_str(text);
        }
    };
    out.put_u8(code);
    out.put_u64(word);
}

fn literal(reader: &mut Reader<'_>) -> Result<Literal> {
    Ok(match reader.u8()? {
        0 => Literal::Float(reader.f64()?),
        1 => Literal::Integer(reader.i64()?),
        2 => Literal::Unsigned(reader.u64()?),
        3 => Literal::Boolean(reader.u64()? != 0),
        4 => Literal::Text(reader.str()?.into()),
        _ => return Err(DecodeError("unknown literal")),
    })
}

fn put_step(out: &mut Vec<u8>, step: &Step) {
    match step {
        Step::Field(column) => {
            out.put_u8(0);
            put_column(out, column);
        }
        Step::Constant(constant) => {
            out.put_u8(1);
            out.put_u64(constant.to_bits());
        }
        Step::Apply(operation) => {
            out.put_u8(2);
            put_code(out, &OPERATIONS, *operation);
        }
    }
}

fn step(reader: &mut Reader<'_>) -> Result<Step> {
    Ok(match reader.u8()? {
        0 => Step::Field(column(reader)?),
        1 => Step::Constant(reader.f64()?),
        2 => Step::Apply(code(reader, &OPERATIONS)?),
        _ => return Err(DecodeError("unknown step of a formula")),
    })
}

fn put_output(out: &mut Vec<u8>, output: &Output) {
    match output {
        Output::Rows(columns) => {
            out.put_u8(0);
            out.put_list(columns, put_column);
        }
        Output::Top(top) => {
            out.put_u8(1);
            out.put_list(&top.columns, put_column);
            out.put_bool(top.key != SortKey::Time);
            if let SortKey::Column { index, nulls_first } = top.key {
                out.put_varint(index);
                out.put_bool(nulls_first);
            }
            out.put_bool(top.descending);
            out.put_varint(top.limit);
        }
        Output::Aggregate { group_by, bucket, aggregates } => {
            out.put_u8(2);
            out.put_list(group_by, |out, &id| out.put_varint(id));
            out.put_option(*bucket, |out, bucket| {
                out.put_signed(bucket.width);
                out.put_signed(bucket.origin);
            });
            out.put_list(aggregates, put_aggregate);
        }
    }
}

fn output(reader: &mut Reader<'_>, code: u8) -> Result<Output> {
    Ok(match code {
        0 => Output::Rows(reader.list(column)?),
        1 => Output::Top(Top {
            columns: reader.list(column)?,
            key: reader
                .option(|reader| {
                    Ok(SortKey::Column { index: reader.varint()?, nulls_first: reader.bool()? })
                })?
                .unwrap_or(SortKey::Time),
            descending: reader.bool()?,
            limit: reader.varint()?,
        }),
        2 => Output::Aggregate {
            group_by: reader.list(Reader::varint)?,
            bucket: reader
                .option(|reader| Ok(TimeBucket { width: reader.signed()?, origin: reader.signed()? }))?,
            aggregates: reader.list(aggregate)?,
        },
        _ => return Err(DecodeError("unknown output")),
    })
}

fn put_aggregate(out: &mut Vec<u8>, aggregate: &Aggregate) {
    let of_column = |out: &mut Vec<u8>, code, column| {
        out.put_u8(code);
        put_column(out, column);
    };
    match aggregate {
        Aggregate::CountRows => out.put_u8(0),
        Aggregate::MinTime => out.put_u8(1),
        Aggregate::MaxTime => out.put_u8(2),
        Aggregate::Of(function, column) => {
            out.put_u8(3);
            put_code(out, &FUNCTIONS, *function);
            put_column(out, column);
        }
        Aggregate::Moments(x, y) => {
            out.put_u8(4);
            put_column(out, x);
            put_column(out, y);
        }
        Aggregate::Course { column, by_point } => {
            out.put_u8(5);
            put_column(out, column);
            out.put_bool(*by_point);
        }
        Aggregate::Key(column) => of_column(out, 6, column),
        Aggregate::Distinct(column) => of_column(out, 7, column),
        Aggregate::Sketch(column) => of_column(out, 8, column),
        Aggregate::Pieces(column, Measure { rule, max_gap }) => {
            of_column(out, 9, column);
            put_code(out, &RULES, *rule);
            out.put_option(*max_gap, Vec::put_varint);
        }
    }
}

fn aggregate(reader: &mut Reader<'_>) -> Result<Aggregate> {
    Ok(match reader.u8()? {
        0 => Aggregate::CountRows,
        1 => Aggregate::MinTime,
        2 => Aggregate::MaxTime,
        3 => Aggregate::Of(code(reader, &FUNCTIONS)?, column(reader)?),
        4 => Aggregate::Moments(column(reader)?, column(reader)?),
        5 => Aggregate::Course { column: column(reader)?, by_point: reader.bool()? },
        6 => Aggregate::Key(column(reader)?),
        7 => Aggregate::Distinct(column(reader)?),
        8 => Aggregate::Sketch(column(reader)?),
        9 => Aggregate::Pieces(
            column(reader)?,
            Measure { rule: code(reader, &RULES)?, max_gap: reader.option(Reader::varint)? },
        ),
        _ => return Err(DecodeError("unknown aggregate")),
    })
}

impl Frame {
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.reserve(self.bytes() + self.vectors.len() * VECTOR_HEAD_BYTES);
        out.put_count(self.len());
        put_each(out, &self.time, i64::to_le_bytes);
        out.put_list(&self.vectors, put_vector);
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self> {
        let rows = reader.count()?;
        let time =
            reader.raw(rows * 8)?.as_chunks().0.iter().map(|&bytes| i64::from_le_bytes(bytes)).collect();
        Ok(Self { time, vectors: reader.list(|reader| vector(reader, rows))? })
    }
}

fn put_each<T: Copy, const N: usize>(out: &mut Vec<u8>, values: &[T], bytes: impl Fn(T) -> [u8; N]) {
    if let [value] = *values {
        return out.extend_from_slice(&bytes(value));
    }
    // A block is made in the cache, which lets the compiler copy many at once and writes `out` only once.
    let mut block = [[0; N]; 256];
    for values in values.chunks(block.len()) {
        block.iter_mut().zip(values).for_each(|(room, &value)| *room = bytes(value));
        out.extend_from_slice(block[..values.len()].as_flattened());
    }
}

/// Kind, a bitmap if there are NULLs, the words in 1, 2, 4 or 8 bytes each, and the texts.
fn put_vector(out: &mut Vec<u8>, vector: &Vector) {
    fn narrow<const N: usize>(out: &mut Vec<u8>, words: &[u64]) {
        out.put_u8(N as u8);
        put_each(out, words, |word| -> [u8; N] { std::array::from_fn(|i| word.to_le_bytes()[i]) });
    }
    out.put_u8(vector.kind.code());
    out.put_option(
        vector.valid.iter().fold(false, |so_far, valid| so_far | !valid).then_some(&vector.valid),
        |out, valid| {
            out.extend(
                valid.chunks(8).map(|bits| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit))),
            );
        },
    );
    // Floats show their width at once.
    let is_wide = vector.words.first().is_some_and(|&word| word > u32::MAX.into());
    match if is_wide { u64::MAX } else { vector.words.iter().fold(0, |bits, word| bits | word) } {
        0..=0xff => narrow::<1>(out, &vector.words),
        0x100..=0xffff => narrow::<2>(out, &vector.words),
        0x1_0000..=0xffff_ffff => narrow::<4>(out, &vector.words),
        _ => narrow::<8>(out, &vector.words),
    }
    if vector.is_text() {
        out.put_list(vector.texts.iter(), Vec::put_str);
    }
}

fn vector(reader: &mut Reader<'_>, rows: usize) -> Result<Vector> {
    fn widen<const N: usize>(reader: &mut Reader<'_>, rows: usize) -> Result<PerRow<u64>> {
        let word =
            |bytes: &[u8; N]| u64::from_le_bytes(std::array::from_fn(|i| if i < N { bytes[i] } else { 0 }));
        Ok(reader.raw(rows * N)?.as_chunks().0.iter().map(word).collect())
    }
    let kind = ColumnKind::from_code(reader.u8()?)?;
    let bitmap = reader.option(|reader| reader.raw(rows.div_ceil(8)))?;
    let width = reader.u8()?;
    let narrow = reader.rest().get(..rows).filter(|_| width == 1).unwrap_or_default();
    let words = match width {
        1 => widen::<1>(reader, rows)?,
        2 => widen::<2>(reader, rows)?,
        4 => widen::<4>(reader, rows)?,
        8 => widen::<8>(reader, rows)?,
        _ => return Err(DecodeError("unknown width of a vector's words")),
    };
    let valid = match bitmap {
        Some(bitmap) => (0..rows).map(|row| bitmap[row / 8] >> (row % 8) & 1 != 0).collect(),
        None => std::iter::repeat_n(true, rows).collect(),
    };
    let mut vector = Vector { kind, words, valid, texts: Texts::default() };
    if vector.is_text() {
        for _ in 0..reader.count()? {
            vector.texts.data.push_str(reader.str()?);
            vector.texts.ends.push(vector.texts.data.len());
        }
        let count = vector.texts.len() as u64;
        let is_past = |(&word, &valid): (&u64, &bool)| word >= if valid { count } else { 1 };
        let is_wrong = match bitmap {
            None if let [first, ..] = narrow => {
                narrow.iter().fold(*first, |most, &word| most.max(word)) as u64 >= count
            }
            _ => vector
                .words
                .iter()
                .zip(vector.valid.iter())
                .map(is_past)
                .fold(false, |so_far, is_past| so_far | is_past),
        };
        if is_wrong {
            return Err(DecodeError("a vector points past its texts"));
        }
    }
    Ok(vector)
}
