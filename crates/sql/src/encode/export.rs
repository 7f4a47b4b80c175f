//! The format `lp`: lines that load as the rows which they were made of.

use arrow::array::RecordBatch;
use windlass_base::ColumnKind;
use windlass_line::{OWN_HEADING, Precision};

use super::{Collisions, Lines};
use crate::{Answer, Result};

pub(super) struct Export {
    lines: Lines,
    has_heading: bool,
    /// If two rows may be one point: a tag is left out, or a column such as a joined site becomes a field.
    collisions: Option<Collisions>,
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
        let advice =
            doubt.map(|it| format!("in the format lp only the table's tags tell rows apart, and {it}"));
        Ok(Self { lines, has_heading: false, collisions: advice.map(|it| Collisions::new(answer, it)) })
    }

    /// The heading comes before the first rows that a loader could misread without it.
    pub fn rows(&mut self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let (mut out, mut needs_heading) = (Vec::new(), false);
        self.lines.each_row(batch, &mut out, |line| {
            needs_heading |= Precision::Auto.unit(line.time) != 1 || line.values.contains(&b'\n');
            self.collisions.as_mut().map_or(Ok(()), |collisions| collisions.add(&line))
        })?;
        if needs_heading && !std::mem::replace(&mut self.has_heading, true) {
            out.splice(..0, OWN_HEADING.bytes().chain(*b"\n"));
        }
        Ok(out)
    }

    pub fn finish(self) -> Result<()> {
        self.collisions.map_or(Ok(()), Collisions::finish)
    }
}
