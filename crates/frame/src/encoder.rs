//! From columns to rows.

use windlass_base::ColumnId;
use windlass_batch::{Fields, MAX_SCALE, RowsBuilder, SeriesKey, Value};
use windlass_line::{Layout, Layouts};

use crate::cells::Cells;
use crate::frame::{Columns, Frame, Values, has};

pub(crate) const POWERS_OF_TEN: [f64; MAX_SCALE as usize + 1] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7];
/// A cell holds a mantissa below this.
pub(crate) const MANTISSA_LIMIT: f64 = ((1 << 27) - 1) as f64;

/// Scratch space for encoding the rows of one frame.
#[derive(Default)]
pub struct Encoder {
    bound: Option<Bound>,
    fields: Fields,
    key: Vec<u8>,
    points: u64,
}

/// The IDs of a frame's columns, where the layout has them with their kinds.
struct Bound {
    layout: Layout,
    /// In the order of a key, each with its place in the frame.
    tags: Vec<(Option<ColumnId>, usize)>,
    /// Each with the decimal places of its last float.
    fields: Vec<(Option<ColumnId>, u8)>,
    cells: Option<Cells>,
}

impl Bound {
    fn new(Columns { plan, .. }: &Columns, layout: &Layout) -> Self {
        let mut ids =
            plan.columns.iter().map(|it| Some(layout.column(&it.name).filter(|has| has.1 == it.kind)?.0));
        let mut tags = Vec::from_iter(ids.by_ref().take(plan.tags).zip(0..));
        tags.sort_unstable();
        let fields = Vec::from_iter(ids.map(|id| (id, 0)));
        Self { layout: layout.clone(), tags, cells: Cells::new(&fields), fields }
    }

    /// Gives a row's values to `out` one by one.
    fn give(&mut self, columns: &Columns, row: usize, out: &mut Fields) -> Option<()> {
        for ((nulls, values), (id, places)) in columns.fields.iter().zip(&mut self.fields) {
            if has(nulls, row) {
                match values {
                    Values::Float(floats) => out.set((*id)?, shortened(floats[row], places)),
                    Values::Integer(integers) => out.set((*id)?, Value::Integer(integers[row])),
                    Values::Unsigned(integers) => out.set((*id)?, Value::Unsigned(integers[row])),
                    Values::Boolean(flags) => out.set((*id)?, Value::Boolean(flags.value(row))),
                    Values::String(texts) => out.set((*id)?, Value::String(texts.value(row))),
                };
            }
        }
        Some(())
    }
}

impl Encoder {
    /// Appends a row to `out`. Returns `None` and appends nothing where [`windlass_line::Encoder::encode`] would for its line.
    #[inline]
    pub fn encode(
        &mut self,
        frame: &Frame,
        row: usize,
        layouts: &mut impl Layouts,
        out: &mut RowsBuilder,
    ) -> Option<()> {
        let (columns, time) = (&*frame.0, frame.time(row)?);
        let layout = layouts.get(frame.table().as_bytes())?;
        self.bound.take_if(|bound| !bound.layout.is(layout));
        let (table, bound) = (layout.table(), self.bound.get_or_insert_with(|| Bound::new(columns, layout)));
        self.key.clear();
        for &(id, at) in &bound.tags {
            let value = columns.tags[at].bytes(row);
            if !value.is_empty() {
                SeriesKey::append(&mut self.key, id?, value);
            }
        }
        self.fields.clear();
        if !bound.cells.as_mut().is_some_and(|it| it.give(columns, &bound.fields, row, &mut self.fields)) {
            bound.give(columns, row, &mut self.fields)?;
        }
        layouts.keeps(table, time).then_some(())?;
        out.push_fields(table, &self.key, time, &self.fields);
        self.points += self.fields.len() as u64;
        Some(())
    }

    /// How many field values it has encoded.
    pub fn points(&self) -> u64 {
        self.points
    }
}

/// The decimal that a sensor would have printed for `float`, if one is exactly that. It takes a third of the room, and the flush
/// compresses it best. The `places` of the column's last value are tried first.
#[inline(always)]
fn shortened(float: f64, places: &mut u8) -> Value<'static> {
    let mantissa_at = |scale: u8| {
        let scaled = float * POWERS_OF_TEN[usize::from(scale & MAX_SCALE)];
        let mantissa = (scaled + 0.5f64.copysign(scaled)) as i32;
        let is_exact = Value::decimal_to_f64(mantissa, scale & MAX_SCALE).to_bits() == float.to_bits();
        (is_exact & (scaled.abs() < MANTISSA_LIMIT)).then_some(mantissa)
    };
    if let Some(mantissa) = mantissa_at(*places) {
        return Value::Decimal { mantissa, scale: *places };
    }
    let mut scale =
        POWERS_OF_TEN[1..].iter().filter(|&power| float.abs() * power < MANTISSA_LIMIT).count() as u8;
    let Some(mut mantissa) = mantissa_at(scale) else { return Value::Float(float) };
    while scale > 0 && mantissa % 10 == 0 {
        (mantissa, scale) = (mantissa / 10, scale - 1);
    }
    *places = scale;
    Value::Decimal { mantissa, scale }
}

#[test]
fn a_float_keeps_its_bits_and_a_short_decimal_fits_its_cell() {
    use rand::{RngExt, SeedableRng};
    let (mut random, mut places) = (rand::rngs::StdRng::seed_from_u64(1), 0);
    for _ in 0..200_000 {
        let mantissa = random.random_range(-99_999_999..99_999_999) >> random.random_range(0..27);
        let short = Value::decimal_to_f64(mantissa, random.random_range(0..=MAX_SCALE));
        assert!(matches!(shortened(short, &mut places), Value::Decimal { .. }), "{short}");
        for float in [short, short.next_up(), -0.0, f64::from_bits(random.random())] {
            assert_eq!(shortened(float, &mut places).as_f64().map(f64::to_bits), Some(float.to_bits()));
        }
    }
}
