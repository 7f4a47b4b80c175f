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
const ADVICE: &str = "name every tag that tells the rows apart";

pub(super) struct Overwrites {
    collisions: Collisions,
    hasher: Hasher,
    /// The first and last time of each series.
    spans: HashMap<u64, (i64, i64)>,
    rows: usize,
    /// How many there were when the files were last read.
    checked: usize,
    is_in_doubt: bool,
    waiting: Waiting,
}

impl Overwrites {
    pub fn new(engine: &Engine) -> Self {
        let (collisions, hasher) =
            (Collisions::on_node(engine, ADVICE.into()), Hasher::with_seed(engine.env().random()));
        let (spans, waiting) = (HashMap::default(), Waiting::new(engine));
        Self { collisions, hasher, spans, rows: 0, checked: 0, is_in_doubt: false, waiting }
    }

    pub fn bytes(&self) -> usize {
        self.collisions.bytes() + self.spans.len() * SERIES_BYTES
    }

    /// Whether frames wait that are known to overwrite nothing.
    pub fn has_cleared(&self) -> bool {
        !self.is_in_doubt && !self.waiting.is_empty()
    }

    /// The first of those.
    pub fn take_cleared(&mut self) -> Result<Option<Frame>> {
        Ok(self.waiting.pop()?)
    }

    /// Takes the load's next frame, and gives it back unless it has to wait.
    pub fn check(&mut self, frame: Option<Frame>, is_last: bool) -> Result<Option<Frame>> {
        if let Some(frame) = &frame {
            frame.each_point(&self.hasher.clone(), |point| self.add(frame, point))?;
            self.rows += frame.len();
        }
        let is_cheap =
            self.rows >= 2 * self.checked || self.waiting.bytes() >= self.collisions.bytes_in_files();
        if self.is_in_doubt && (is_last || is_cheap) {
            (self.is_in_doubt, self.checked) = (false, self.rows);
            self.collisions.check_all()?;
        }
        match frame {
            Some(frame) if self.is_in_doubt || !self.waiting.is_empty() => {
                Ok(self.waiting.push(&frame).map(|()| None)?)
            }
            frame => Ok(frame),
        }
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
        match self.collisions.is_taken(series, time, fields)? {
            true => Err(Error::invalid(format!(
                "row {} would overwrite an earlier one of {}: {ADVICE}",
                self.rows + row + 1,
                frame.quote(row)
            ))),
            false => Ok(()),
        }
    }
}
