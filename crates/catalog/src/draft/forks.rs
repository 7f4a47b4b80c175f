//! The entry by which a copy of a catalog parts from the cluster that it was taken of.

use super::{Draft, Step, Stop};
use crate::records::ROLL;
use crate::{Author, Catalog, Change, Entry, Hold, Limits, Records, Refusal};

impl Catalog {
    /// After this entry it has no address of any node or site, and nothing waits for one: no pin, hold or roll. It has only
    /// records of the catalog's own level.
    pub fn forked(&self, author: Author) -> Result<Entry, Refusal> {
        let mut no_tables = |_| None;
        let mut draft = Draft::new(self, Limits::default(), &mut no_tables);
        match draft.part_from(self) {
            Ok(()) => Ok(draft.seal(author)),
            Err(Stop::Refused(refusal)) => Err(refusal),
            Err(Stop::Needs(part)) => Err(Refusal::Invalid(format!("a fork does not load {part:?}"))),
        }
    }
}

impl Entry {
    /// Whether [`Catalog::forked`] has made it. Only members write the note of a roll otherwise.
    pub fn begins_a_fork(&self) -> bool {
        self.author.incarnation == Author::default().incarnation
            && Records::new(&self.records).flatten().any(|it| it.id == ROLL)
    }
}

impl Draft<'_> {
    fn part_from(&mut self, source: &Catalog) -> Step {
        self.dismiss_nodes()?;
        self.detach()?;
        let pins = source.copy_pins().map(|it| it.id.end());
        let holds = source.holds().map(|it| Hold::end(&it.name));
        // The last is written in any case, since it marks the entry.
        pins.chain(holds).chain([Change::set_roll(None)]).try_for_each(|it| match it {
            Change::Attach(record) => self.attach(&record.as_raw()),
            other => self.make(&other),
        })
    }
}
