//! A result on its way out, which a client may take a few rows at a time.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use futures::stream::{BoxStream, Fuse};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pgwire::messages::data::{FieldDescription, RowDescription};
use windlass_door::Reading;
use windlass_sql::{Answer, in_pieces};

use crate::catalog::shown_name;
use crate::encode::data_rows;
use crate::error::{Error, Result};
use crate::lexer::lists_its_columns;
use crate::types::{Formats, Scalar, Type};

/// A batch of more values than this is encoded on the compute pool.
const INLINE_VALUES: usize = 10_000;
const PIECE_BYTES: usize = 512 << 10;
/// How many pieces are encoded at once.
const PIECES_AHEAD: usize = 3;

/// The columns of a result, as its client is told of them.
#[derive(Debug, PartialEq)]
pub(crate) struct Columns {
    names: Vec<String>,
    types: Vec<Type>,
}

impl Columns {
    pub fn of(schema: &Schema) -> Result<Arc<Self>> {
        if schema.fields().len() > i16::MAX as usize {
            return Err(Error::new("54011", format!("this protocol carries at most {} columns", i16::MAX)));
        }
        let (names, types) =
            schema.fields().iter().map(|it| (it.name().clone(), Type::of(it.data_type()))).unzip();
        Ok(Arc::new(Self { names, types }))
    }

    pub fn each(&self) -> impl Iterator<Item = (&String, Type)> + Clone {
        self.names.iter().zip(self.types.iter().copied())
    }

    pub fn oids(&self) -> Vec<u32> {
        self.types.iter().map(|it| it.oid()).collect()
    }

    /// These, which are those of `schema`, with other types, if they can be sent as those.
    pub fn retyped(&self, schema: &Schema, oids: &[u32]) -> Option<Self> {
        let types = oids.iter().map(|&oid| Type::with_oid(oid)).collect::<Option<Vec<_>>>()?;
        let all_fit = schema.fields().iter().zip(&types).all(|(field, &kind)| fits(field.data_type(), kind));
        (all_fit && types.len() == self.types.len()).then(|| Self { names: self.names.clone(), types })
    }

    pub fn bytes(&self) -> usize {
        self.names.iter().map(|name| name.len() + 32).sum()
    }

    pub fn description(&self, formats: &Formats) -> RowDescription {
        let field = |(index, (name, kind)): (usize, (&String, &Type))| {
            let (name, format) = (shown_name(name).replace('\0', "\\0"), formats.is_binary(index).into());
            FieldDescription::new(name, 0, 0, kind.oid(), kind.size(), -1, format)
        };
        RowDescription::new(self.names.iter().zip(&self.types).enumerate().map(field).collect())
    }

    /// Where each of these is in `schema`, if all are, and in types that can be sent as these.
    pub fn places_in(&self, schema: &Schema, naming: Naming) -> Option<Vec<usize>> {
        let fields = schema.fields();
        // Equal values can give two columns one name, and then every expression gets PostgreSQL's.
        let is_renamed = |name: &str| shown_name(name) != name;
        let is_same = |(name, field): (&String, &Arc<Field>)| {
            name == field.name()
                || match naming {
                    Naming::Fixed => false,
                    Naming::ByValues => true,
                    Naming::Both => {
                        is_renamed(name)
                            || is_renamed(field.name())
                            || has_value(name) && has_value(field.name())
                    }
                }
        };
        let places: Vec<_> =
            match self.names.len() == fields.len() && self.names.iter().zip(fields).all(is_same) {
                true => (0..fields.len()).collect(),
                false => {
                    let mut by_name = windlass_base::HashMap::default();
                    for (place, field) in fields.iter().enumerate() {
                        by_name.entry(field.name()).and_modify(|twice| *twice = None).or_insert(Some(place));
                    }
                    self.names.iter().map(|name| by_name.remove(name)?).collect::<Option<_>>()?
                }
            };
        places
            .iter()
            .zip(&self.types)
            .all(|(&at, &kind)| fits(fields[at].data_type(), kind))
            .then_some(places)
    }
}

/// Why a statement's columns can have other names than at its last run.
#[derive(Clone, Copy)]
pub(crate) enum Naming {
    /// Only because they are other columns.
    Fixed,
    /// Only by its parameters. Its text lists the columns, so each is known by its place.
    ByValues,
    Both,
}

impl Naming {
    pub fn of(sql: &str, has_parameters: bool) -> Self {
        match has_parameters {
            false => Self::Fixed,
            true if lists_its_columns(sql) => Self::ByValues,
            true => Self::Both,
        }
    }
}

/// An expression without an alias is named after the values in it, as in `kw * Int64(2)`.
fn has_value(name: &str) -> bool {
    const VALUES: [&str; 7] = ["Int64(", "Float64(", "Utf8(", "Boolean(", "Binary(", "Nano(", "make_array("];
    name.split(|it: char| !it.is_alphanumeric() && it != '_').any(|word| word == "NULL")
        || VALUES.iter().any(|value| name.contains(value))
}

/// A parameter's value can give an expression another type of number than was told, or no type. Encoding refuses a
/// value that the type which was told does not hold.
fn fits(actual: &DataType, told: Type) -> bool {
    use Scalar::*;
    let is = Type::of(actual);
    let is_held = matches!(
        (is.scalar, told.scalar),
        (Int2 | Int4 | Int8, Int2 | Int4 | Int8)
            | (Int2 | Int4 | Int8 | Float4 | Float8 | Numeric, Numeric | Float8)
    );
    let has_no_items = matches!(actual, DataType::List(item) if item.data_type().is_null());
    actual.is_null() || is == told || is.is_array == told.is_array && (is_held || has_no_items)
}

pub(crate) struct Rows {
    pub columns: Arc<Columns>,
    pieces: Fuse<BoxStream<'static, Result<Piece>>>,
    piece: Option<Piece>,
    /// Each `FETCH` can ask for others.
    formats: Arc<Mutex<Formats>>,
    /// By which they were read, with the permit of their statement.
    reading: Option<Reading>,
    /// They have waited for their client to ask for more, as a cursor or a suspended portal.
    pub is_left_open: bool,
}

struct Piece {
    batch: RecordBatch,
    formats: Formats,
    messages: Bytes,
    ends: Vec<usize>,
    taken: usize,
}

impl Piece {
    fn of(batch: &RecordBatch, columns: &Columns, formats: &Formats) -> Result<Self> {
        let (messages, ends) = data_rows(batch, &columns.types, formats)?;
        Ok(Self { batch: batch.clone(), formats: formats.clone(), messages: messages.into(), ends, taken: 0 })
    }
}

impl Rows {
    /// `places` picks `columns` from those of `answer`, unless they are the same.
    pub fn new(
        reading: Reading,
        answer: Answer,
        columns: Arc<Columns>,
        places: Option<Vec<usize>>,
        formats: &Formats,
    ) -> Result<Self> {
        let formats = Arc::new(Mutex::new(formats.clone()));
        let cut = move |batch: RecordBatch| {
            let batch = if let Some(places) = &places { batch.project(places)? } else { batch };
            Result::<_>::Ok(stream::iter(in_pieces(batch, PIECE_BYTES)).map(Result::<_>::Ok))
        };
        let (env, shared) =
            (reading.door.env.clone(), Arc::new((answer.memory, columns.clone(), formats.clone())));
        let encode = move |batch: RecordBatch| {
            let (env, shared) = (env.clone(), shared.clone());
            let is_small = batch.num_rows() * batch.num_columns() <= INLINE_VALUES;
            let work = move || {
                let (memory, columns, formats) = &*shared;
                let formats = formats.lock().clone();
                memory.run(|| Piece::of(&batch, columns, &formats)).map_err(windlass_sql::Error::from)?
            };
            async move { if is_small { work() } else { env.compute(work).await } }
        };
        let pieces = answer.batches.map(move |batch| cut(batch?)).try_flatten().map_ok(encode);
        Ok(Self {
            columns,
            pieces: pieces.try_buffered(PIECES_AHEAD).boxed().fuse(),
            piece: None,
            formats,
            reading: Some(reading),
            is_left_open: false,
        })
    }

    /// A result that no query made.
    pub fn of(batch: &RecordBatch, formats: &Formats) -> Result<Self> {
        let columns = Columns::of(batch.schema_ref())?;
        Ok(Self {
            piece: Some(Piece::of(batch, &columns, formats)?),
            formats: Arc::default(),
            reading: None,
            is_left_open: false,
            columns,
            pieces: stream::empty().boxed().fuse(),
        })
    }

    /// Comes before rows go out. The first after a wait see every loss of a right until then.
    pub fn confirm(&self, is_first: bool) -> impl Future<Output = Result> + use<> {
        let reading = self.reading.clone();
        async move {
            match reading {
                Some(reading) if is_first => Ok(reading.confirm().await?),
                Some(reading) => Ok(reading.confirm_lately().await?),
                None => Ok(()),
            }
        }
    }

    /// Up to `wanted` rows as messages, and how many they are. `None` at the end.
    pub async fn take(&mut self, wanted: usize, formats: &Formats) -> Result<Option<(Bytes, usize)>> {
        if !formats.fit(self.columns.types.len()) {
            return Err(Error::new("22023", "the formats asked for do not fit the result's columns"));
        }
        self.formats.lock().clone_from(formats);
        while self.piece.as_ref().is_none_or(|it| it.taken == it.ends.len()) {
            self.piece = None;
            let Some(next) = self.pieces.try_next().await? else { return Ok(None) };
            self.piece = Some(next);
        }
        let piece = self.piece.as_mut().expect("one has rows left");
        if piece.formats != *formats {
            *piece = Piece::of(
                &piece.batch.slice(piece.taken, piece.ends.len() - piece.taken),
                &self.columns,
                formats,
            )?;
        }
        let Piece { messages, ends, taken, .. } = piece;
        let (start, count) =
            (taken.checked_sub(1).map_or(0, |last| ends[last]), wanted.min(ends.len() - *taken));
        *taken += count;
        Ok(Some((messages.slice(start..ends[*taken - 1]), count)))
    }
}
