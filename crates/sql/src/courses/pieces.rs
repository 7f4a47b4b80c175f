//! The aggregates under a bridge. Each gives a list of [`Piece`]s, as text.

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use windlass_scan::TimeBucket;

use super::Course;
use super::piece::{Measure, Piece, Point, keep_end, sort};

/// What such an aggregate makes of a group's values and times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Want {
    /// Pieces of all its points. A group that comes back, as an hour of the day does, has one for each visit.
    Course(Course, Measure),
    /// Its last point, or else its first.
    End { last: bool },
}

impl Want {
    pub fn of(call: &AggregateFunction) -> Option<Self> {
        let function: &dyn std::any::Any = &**call.func.inner();
        function.downcast_ref::<Pieces>()?.want
    }

    /// No bucket of `grid` has times of two groups.
    pub(super) fn function(self, grid: Option<TimeBucket>) -> Arc<AggregateUDF> {
        let grid = grid.map(|grid| (grid.width, grid.origin));
        Arc::new(
            Pieces { want: Some(self), grid, signature: Signature::any(2, Volatility::Immutable) }.into(),
        )
    }

    /// The aggregate that makes one list of several.
    pub fn gathering() -> Arc<AggregateUDF> {
        Arc::new(
            Pieces { want: None, grid: None, signature: Signature::any(1, Volatility::Immutable) }.into(),
        )
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Pieces {
    /// `None` if it is given lists.
    want: Option<Want>,
    /// A width and an origin.
    grid: Option<(i64, i64)>,
    signature: Signature,
}

impl AggregateUDFImpl for Pieces {
    fn name(&self) -> &str {
        match self.want {
            Some(Want::Course(..)) => "pieces",
            Some(Want::End { last: true }) => "last_point",
            Some(Want::End { last: false }) => "first_point",
            None => "all_pieces",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(match self.want {
            Some(_) => Points::state_fields(args.name),
            None => vec![Field::new(format!("{}[pieces]", args.name), DataType::Utf8, true).into()],
        })
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let grid = self.grid.map(|(width, origin)| TimeBucket { width, origin });
        let cell = move |point: &Point| grid.map(|grid| grid.containing(point.0).min);
        Ok(match self.want {
            Some(Want::Course(course, measure)) => Points::all(course, move |points| {
                let cells = points.chunk_by(|one, next| cell(one) == cell(next));
                text(cells.filter_map(|points| measure.of_points(points)))
            }),
            Some(Want::End { last }) => Box::new(Points {
                points: Vec::new(),
                keep: Keep::End { last },
                finish: Box::new(|points| text(points.iter().copied().map(Piece::of_point))),
            }),
            None => Box::new(Lists(String::new())),
        })
    }
}

fn text(pieces: impl Iterator<Item = Piece>) -> ScalarValue {
    let mut text = String::new();
    pieces.for_each(|piece| piece.put(&mut text));
    text.into()
}

type Finish = dyn Fn(&[Point]) -> ScalarValue + Send + Sync;

/// Keeps a group's points, and gives them to `finish` in order of time.
pub(super) struct Points {
    points: Vec<Point>,
    keep: Keep,
    finish: Box<Finish>,
}

#[derive(Clone, Copy, Debug)]
enum Keep {
    All(Course),
    End { last: bool },
}

impl Points {
    pub fn all(
        course: Course,
        finish: impl Fn(&[Point]) -> ScalarValue + Send + Sync + 'static,
    ) -> Box<dyn Accumulator> {
        Box::new(Self { points: Vec::new(), keep: Keep::All(course), finish: Box::new(finish) })
    }

    pub fn state_fields(name: &str) -> Vec<FieldRef> {
        let list = |(part, kind)| {
            Field::new_list(format!("{name}[{part}]"), Field::new_list_field(kind, true), true).into()
        };
        [("values", DataType::Float64), ("times", DataType::Int64)].map(list).into()
    }
}

impl fmt::Debug for Points {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?} of {} points", self.keep, self.points.len())
    }
}

fn each_point(columns: &[ArrayRef], take: impl FnMut(Point)) -> Result<()> {
    let times = arrow::compute::cast(&columns[1], &DataType::Int64)?;
    let pairs = times.as_primitive::<Int64Type>().iter().zip(columns[0].as_primitive::<Float64Type>());
    pairs.filter_map(|(time, value)| time.zip(value)).for_each(take);
    Ok(())
}

impl Accumulator for Points {
    fn supports_retract_batch(&self) -> bool {
        true
    }

    /// For a window whose start moves. It need not be ordered by time, as the points are.
    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        each_point(columns, |(time, value)| {
            let found = self.points.iter().position(|it| (it.0, it.1.to_bits()) == (time, value.to_bits()));
            self.points.remove(found.expect("it has entered the frame"));
        })
    }

    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        each_point(columns, |point| self.points.push(point))?;
        if let Keep::End { last } = self.keep {
            keep_end(&mut self.points, last);
            // One row comes once for each field that it is the last to have.
            self.points.dedup();
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let lists = states[0].as_list::<i32>().iter().zip(states[1].as_list::<i32>().iter());
        lists
            .filter_map(|(values, times)| values.zip(times))
            .try_for_each(|it| self.update_batch(&[it.0, it.1]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let (times, values): (Vec<_>, Vec<_>) = std::mem::take(&mut self.points).into_iter().unzip();
        let lists: [ArrayRef; 2] = [Arc::new(Float64Array::from(values)), Arc::new(Int64Array::from(times))];
        Ok(lists.map(|list| SingleRowListArrayBuilder::new(list).build_list_scalar()).into())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if let Keep::All(course) = self.keep {
            sort(&mut self.points, course.name())?;
        }
        Ok((self.finish)(&self.points))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.points.capacity() * size_of::<Point>()
    }
}

#[derive(Debug)]
struct Lists(String);

impl Accumulator for Lists {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.0.extend(columns[0].as_string::<i32>().iter().flatten());
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(std::mem::take(&mut self.0).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.0.capacity()
    }
}
