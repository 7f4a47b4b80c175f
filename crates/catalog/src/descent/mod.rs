//! A lowering that is under way.
//!
//! It begins by taking [`Catalog::level`] down, which stops every gate at once. The committed level follows when nothing
//! above the target is left, by two accounts: what the catalog shows, in [`rows`], and what each member reports. No node
//! drives it. Each part undoes its own rows when it hears, so it goes on whichever node fails.
//! `journal/lowering-under-load.md` has the design.

mod rows;

use std::fmt;

use bytes::Bytes;
use windlass_base::{Incarnation, Level, Sequence, StreamId};

use crate::records::{DESCENT, DESCENT_REPORT, record_type};
use crate::wire::{Reader, Wire};
use crate::{Catalog, Change, Intent, Record, RecordId, Scope, Stream, wire_enum, wire_struct};

/// The order to lower the level, until it has been carried out or abandoned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Descent {
    pub to: Level,
    /// The entry that began it.
    pub since: Sequence,
    /// The last generation of each stream that may hold a newer form, in the order of the streams.
    pub generations: Vec<(StreamId, u64)>,
}

/// Something that must pass or be rewritten before the level falls.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Left {
    /// For people. Equal ones are added up.
    pub what: String,
    pub count: u64,
    /// 0 if that is unknown or means nothing.
    pub bytes: u64,
}

/// What a member has left. An empty one also says that nothing is in the air that it began before it heard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DescentReport {
    /// It covers the shards that the member owned at this entry.
    pub as_of: Sequence,
    pub left: Vec<Left>,
}

/// The steps of a lowering. Those that name it by `since` are refused once it has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DescentStep {
    /// Refused if an operator has to clear something first.
    Begin {
        to: Level,
    },
    Report {
        since: Sequence,
        member: Incarnation,
        report: DescentReport,
    },
    /// Lowers the committed level and holds it there. Refused while anything is left.
    Finish {
        since: Sequence,
    },
    Abandon {
        since: Sequence,
    },
}

wire_struct!(Descent { to, since, generations });
wire_struct!(Left { what, count, bytes });
wire_struct!(DescentReport { as_of, left });
wire_enum!(DescentStep {
    1 => Begin { to },
    2 => Report { since, member, report },
    3 => Finish { since },
    4 => Abandon { since },
});

impl From<DescentStep> for Intent {
    fn from(step: DescentStep) -> Self {
        Change::Descend(step).into()
    }
}

impl Left {
    /// So many things in the form of a row.
    pub fn of(row: RecordId, count: u64, bytes: u64) -> Self {
        Self { what: record_type(row).map_or("", |row| row.feature).into(), count, bytes }
    }

    pub fn counted(what: &str, count: usize) -> Self {
        Self { what: what.into(), count: count as u64, bytes: 0 }
    }

    /// Adds up those of one kind, and leaves out the kinds of which there is none.
    pub fn total(all: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut sums = Vec::<Self>::new();
        for left in all.into_iter().filter(|it| it.count > 0) {
            match sums.iter_mut().find(|sum| sum.what == left.what) {
                Some(sum) => {
                    sum.count = sum.count.saturating_add(left.count);
                    sum.bytes = sum.bytes.saturating_add(left.bytes);
                }
                None => sums.push(left),
            }
        }
        sums
    }
}

impl fmt::Display for Left {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.what, self.count)?;
        if self.bytes > 0 { write!(f, " ({} MB)", self.bytes.div_ceil(1_000_000)) } else { Ok(()) }
    }
}

impl Descent {
    /// Whether a generation may hold slots in a form above the target.
    pub fn must_end(&self, stream: StreamId, generation: u64) -> bool {
        let found = self.generations.binary_search_by_key(&stream, |&(id, _)| id);
        found.is_ok_and(|index| generation <= self.generations[index].1)
    }

    /// Where those slots of a stream end. `None` while more may come.
    pub fn end_of_newer_slots(&self, stream: &Stream) -> Option<u64> {
        stream.generations.iter().find(|it| !self.must_end(stream.id, it.number)).map(|it| it.first_slot)
    }

    pub(crate) fn record(&self) -> Record {
        setting(DESCENT, Bytes::new(), self.encode())
    }
}

impl DescentReport {
    pub(crate) fn record(&self, member: Incarnation) -> Record {
        setting(DESCENT_REPORT, member.encode().into(), self.encode())
    }
}

fn setting(id: RecordId, key: Bytes, body: Vec<u8>) -> Record {
    Record { id, skip_safe: false, tombstone: false, scope: Scope::Cluster, key, body: body.into() }
}

impl Catalog {
    /// The level up to which anything may be written or sent. Every gate asks this.
    ///
    /// It is the [committed](Self::committed_level) one, except during a lowering.
    #[inline]
    pub fn level(&self) -> Level {
        let order = self.attachments.get(DESCENT, Scope::Cluster, &[]);
        order.and_then(|body| Level::take(&mut Reader::new(body)).ok()).unwrap_or(self.level)
    }

    pub fn descent(&self) -> Option<Descent> {
        Descent::decode(self.attachments.get(DESCENT, Scope::Cluster, &[])?).ok()
    }

    /// Whether a lowering waits for what is left of this row.
    pub fn is_undoing(&self, row: RecordId) -> bool {
        self.level() < row.level() && row.level() <= self.level
    }

    /// A member's last report on the lowering that is under way.
    pub fn descent_report(&self, member: Incarnation) -> Option<DescentReport> {
        DescentReport::decode(self.attachments.get(DESCENT_REPORT, Scope::Cluster, &member.encode())?).ok()
    }
}
