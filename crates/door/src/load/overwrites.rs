//! Refusing a load in which one row would overwrite another, as happens when a tag is left out.
//!
//! [`Collisions`] finds a near one at once, and a far one by reading all its files. That is needless while each row lies
//! outside the times that its series has had, as in any sorted load. From the first row that does not, frames wait on disk
//! until those files have been read. That is once as many bytes wait as the files have, or the load has doubled or ended.

use windlass_base::{HashMap, Hasher};
use windlass_frame::{Frame, Point};
use windlass_sql::{Collisions, Engine};

use super::waiting::Waiting;
use crate::{Error, Result};

/// Any row of a further series is in doubt.
const MAX_SERIES: usize = 200_000;
const SERIES_BYTES: usize = 48;
const MAX_BARREN: usize = 1000;
const ADVICE: &str = "name every tag that tells the rows apart";

pub(super) struct Overwrites {
    /// Or why it could not write a file. That matters only once a row is in doubt.
    collisions: Result<Collisions, String>,
    hasher: Hasher,
    /// The first and last time of each series.
    spans: HashMap<u64, (i64, i64)>,
    rows: usize,
    /// How many there were when the files were last read.
    checked: usize,
    is_in_doubt: bool,
    waiting: Waiting,
    /// The series whose rows have all lacked a field so far, each with the first of those. `None` if that is no fault.
    barren: Option<HashMap<u64, (usize, String)>>,
}

impl Overwrites {
    pub fn new(engine: &Engine, needs_field_in_series: bool) -> Self {
        let (collisions, hasher) =
            (Ok(Collisions::on_node(engine, ADVICE.into())), Hasher::with_seed(engine.env().random()));
        let (spans, waiting) = (HashMap::default(), Waiting::new(engine));
        let barren = needs_field_in_series.then(HashMap::default);
        Self { collisions, hasher, spans, rows: 0, checked: 0, is_in_doubt: false, waiting, barren }
    }

    pub fn bytes(&self) -> usize {
        self.collisions.as_ref().map_or(0, Collisions::bytes) + self.spans.len() * SERIES_BYTES
    }

    /// Whether frames wait that are known to overwrite nothing.
    pub fn has_cleared(&self) -> bool {
        !self.is_in_doubt && !self.waiting.is_empty()
    }

    /// The first of those.
    pub fn take_cleared(&mut self) -> Result<Option<Frame>> {
        self.waiting.pop().map_err(lacks_disk)
    }

    /// Takes the load's next frame, and gives it back unless it has to wait.
    pub fn check(&mut self, frame: Option<Frame>, is_last: bool) -> Result<Option<Frame>> {
        if let Some(frame) = &frame {
            frame.each_point(&self.hasher.clone(), |point| self.add(frame, point))?;
            self.note_barren(frame);
            self.rows += frame.len();
        }
        if is_last && let Some((row, quoted)) = self.barren.iter().flat_map(HashMap::values).min() {
            return Err(Error::invalid(format!(
                "row {row} has no field, nor has any other of its series, so its tags would be saved nowhere: {quoted}. \
                 Leave out the rows without a reading, or keep their text in a string field"
            )));
        }
        if self.is_in_doubt {
            let collisions = self.collisions.as_mut().map_err(lacks_disk)?;
            if is_last || self.rows >= 2 * self.checked || self.waiting.bytes() >= collisions.bytes_in_files()
            {
                (self.is_in_doubt, self.checked) = (false, self.rows);
                let is_collision = |error: &windlass_sql::Error| error.to_string().ends_with(ADVICE);
                collisions
                    .check_all()
                    .map_err(|it| if is_collision(&it) { it.into() } else { lacks_disk(it) })?;
            }
        }
        match frame {
            Some(frame) if self.is_in_doubt || !self.waiting.is_empty() => {
                self.waiting.push(&frame).map(|()| None).map_err(lacks_disk)
            }
            frame => Ok(frame),
        }
    }

    fn note_barren(&mut self, frame: &Frame) {
        let Some(barren) = &mut self.barren else { return };
        for (row, series) in frame.without_field(&self.hasher) {
            if barren.len() < MAX_BARREN && !self.spans.contains_key(&series) {
                barren.entry(series).or_insert_with(|| (self.rows + row + 1, frame.quote(row)));
            }
        }
        barren.retain(|series, _| self.spans.len() < MAX_SERIES && !self.spans.contains_key(series));
    }

    fn add(&mut self, frame: &Frame, Point { row, series, time, fields }: Point<'_>) -> Result<()> {
        let has_room = self.spans.len() < MAX_SERIES;
        match self.spans.get_mut(&series) {
            Some((first, last)) => {
                self.is_in_doubt |= (*first..=*last).contains(&time);
                (*first, *last) = (time.min(*first), time.max(*last));
            }
            None if has_room => _ = self.spans.insert(series, (time, time)),
            None => self.is_in_doubt = true,
        }
        let Ok(collisions) = &mut self.collisions else { return Ok(()) };
        match collisions.is_taken(series, time, fields) {
            Ok(true) => Err(Error::invalid(format!(
                "row {} would overwrite an earlier one of {}: {ADVICE}",
                self.rows + row + 1,
                frame.quote(row)
            ))),
            Ok(false) => Ok(()),
            Err(why) => {
                self.collisions = Err(why.to_string());
                Ok(())
            }
        }
    }
}

fn lacks_disk(why: impl std::fmt::Display) -> Error {
    Error::unavailable(format!(
        "this node has no room on its disk to check rows that are out of order, so send the load to another ({why})"
    ))
}
