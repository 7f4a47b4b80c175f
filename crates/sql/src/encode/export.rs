//! The format `lp`: lines that load as the rows which they were made of.

use std::hash::BuildHasher;

use arrow::array::RecordBatch;
use windlass_base::{ColumnKind, HashMap};
use windlass_line::{OWN_HEADING, Precision};

use super::lines::{Lines, Written};
use crate::{Answer, Error, Result};

/// Of more points than this, a sample is remembered. That still shows rows which overwrite each other throughout.
const MAX_POINTS: usize = 100_000;

pub(super) struct Export {
    lines: Lines,
    has_heading: bool,
    /// Why two rows may be one point: a tag is left out, or a column such as a joined site becomes a field.
    doubt: Option<String>,
    /// For the hash of each series and time so far, up to `greatest_hash`: the fields that it has been given.
    points: HashMap<u64, u64>,
    greatest_hash: u64,
}

impl Export {
    pub fn new(answer: &Answer) -> Result<Self> {
        let lines = Lines::new(answer)?;
        let foreign =
            lines.fields().map(|at| answer.schema.field(at)).find(|it| answer.kind_of(it).is_none());
        let mut tags =
            answer.tables.iter().flat_map(|it| it.columns()).filter(|it| it.kind == ColumnKind::Tag);
        let omitted = tags.find(|tag| answer.schema.fields().find(tag.name).is_none());
        let doubt = foreign.map(|field| format!("{} is a field", field.name()));
        let doubt = doubt.or(omitted.map(|tag| format!("the query leaves out {}", tag.name)));
        Ok(Self { lines, has_heading: false, doubt, points: HashMap::default(), greatest_hash: u64::MAX })
    }

    /// The heading comes before the first rows that a loader could misread without it.
    pub fn rows(&mut self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let (mut out, mut needs_heading) = (Vec::new(), false);
        self.lines.each_row(batch, &mut out, |Written { series, values, fields, time }| {
            needs_heading |= Precision::Auto.unit(time) != 1 || values.contains(&b'\n');
            let Some(doubt) = &self.doubt else { return Ok(()) };
            let hash = self.points.hasher().hash_one((series, time));
            if hash <= self.greatest_hash {
                let given = self.points.entry(hash).or_default();
                if *given & fields != 0 {
                    return Err(Error::Invalid(format!(
                        "two rows of {:.200} have the same time, so as lines one would overwrite the other: in the \
                         format lp only the table's tags tell rows apart, and {doubt}",
                        String::from_utf8_lossy(series)
                    )));
                }
                *given |= fields;
            }
            if self.points.len() > MAX_POINTS {
                self.greatest_hash /= 2;
                self.points.retain(|&hash, _| hash <= self.greatest_hash);
            }
            Ok(())
        })?;
        if needs_heading && !std::mem::replace(&mut self.has_heading, true) {
            out.splice(..0, OWN_HEADING.bytes().chain(*b"\n"));
        }
        Ok(out)
    }
}
