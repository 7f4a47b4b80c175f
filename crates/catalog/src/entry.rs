//! Log entries, and how one moves the catalog on.
//!
//! ```text
//! seal "WLOG" with the level after this entry | sequence (8) | hash of the entry before (8)
//!   | author (varint) | takes the role (1) | nonce (8) | wall time (8) | records
//! ```

use std::ops::Range;

use bytes::Bytes;
use windlass_base::{ClusterId, DecodeError, Incarnation, Level, Reader, Seal, SealError, Sequence, Writer};
use xxhash_rust::xxh3::xxh3_64;

use crate::records::{self, ADD_COLUMNS, CREATE_TABLE, Class, Target, is_attachment, record_type};
use crate::wire::Wire;
use crate::{Catalog, Part, RawRecord};

const MAGIC: [u8; 4] = *b"WLOG";

/// Who put an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Author {
    /// 0 for entry 1, which comes before any member.
    pub incarnation: Incarnation,
    /// Whether the author is coordinator from now on. A node that can reach nobody commits for itself
    /// without the role, which it could not fill.
    pub takes_role: bool,
    /// Makes the entry's bytes differ from any rival's.
    pub nonce: u64,
    /// The author's wall clock in nanoseconds, for people to read.
    pub wall_time: i64,
}

/// One object of the log, with its checksum verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub cluster: ClusterId,
    /// The committed level once it is applied.
    pub level: Level,
    pub sequence: Sequence,
    /// The hash of the entry before, or 0.
    pub previous: u64,
    pub author: Author,
    pub records: Bytes,
    /// The whole object.
    pub object: Bytes,
}

/// Why a stored entry or checkpoint cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    #[error(transparent)]
    Seal(#[from] SealError),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// Somebody replaced or restored the bucket.
    #[error("entry {0} does not continue the log that this node has read")]
    Forked(Sequence),
}

impl Entry {
    /// Entry 1, which fixes the cluster's identity and first level.
    pub fn genesis(cluster: ClusterId, level: Level, wall_time: i64) -> Self {
        let catalog = Catalog { sequence: Sequence(1), level, ..Catalog::empty(cluster) };
        Self::seal(&catalog, Author { wall_time, ..Author::default() }, &[])
    }

    /// `after` has the records applied, and still has the hash of the entry before.
    pub(crate) fn seal(after: &Catalog, author: Author, records: &[u8]) -> Self {
        let object = Seal { magic: MAGIC, level: after.level, cluster: after.cluster }.wrap(|out| {
            out.put_u64(after.sequence.0);
            out.put_u64(after.hash);
            out.put_varint(author.incarnation);
            out.put_bool(author.takes_role);
            out.put_u64(author.nonce);
            out.put_i64(author.wall_time);
            out.put_raw(records);
        });
        Self::decode(object.into()).expect("an entry can be read back")
    }

    /// Reads the header, which is the same at every level.
    pub fn decode(object: Bytes) -> Result<Self, ReplayError> {
        let (seal, body) = Seal::inspect(MAGIC, &object)?;
        let mut reader = Reader::new(body);
        let (sequence, previous) = (Sequence(reader.u64()?), reader.u64()?);
        let author = Author {
            incarnation: reader.varint()?,
            takes_role: reader.bool()?,
            nonce: reader.u64()?,
            wall_time: reader.i64()?,
        };
        let records = object.slice_ref(reader.rest());
        Ok(Self { cluster: seal.cluster, level: seal.level, sequence, previous, author, records, object })
    }

    /// What the next entry holds as `previous`.
    pub fn hash(&self) -> u64 {
        xxh3_64(&self.object)
    }

    /// Tells `each` where in [`Self::records`] the changes to each part are, in order.
    pub fn for_each_change(&self, mut each: impl FnMut(Part, Range<usize>)) -> Result<(), DecodeError> {
        self.for_each_record(|record, range| {
            Part::changed_by(record).for_each(|part| each(part, range.clone()));
            Ok(())
        })
    }

    #[inline]
    pub(crate) fn for_each_record(
        &self,
        mut each: impl FnMut(&RawRecord<'_>, Range<usize>) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        let mut reader = Reader::new(&self.records);
        let at = |reader: &Reader<'_>| self.records.len() - reader.rest().len();
        while !reader.is_empty() {
            let (start, record) = (at(&reader), RawRecord::take(&mut reader)?);
            each(&record, start..at(&reader))?;
        }
        Ok(())
    }
}

impl Catalog {
    /// The state after `entry`, for a binary that supports the level `supported`.
    pub fn apply(&self, entry: &Entry, supported: Level) -> Result<Self, ReplayError> {
        self.apply_and_list(entry, supported, |_, _| {})
    }

    /// [`Self::apply`] and [`Entry::for_each_change`] in one pass over the records.
    pub fn apply_and_list(
        &self,
        entry: &Entry,
        supported: Level,
        mut each: impl FnMut(Part, Range<usize>),
    ) -> Result<Self, ReplayError> {
        if entry.cluster != self.cluster {
            return Err(SealError::WrongCluster { found: entry.cluster, expected: self.cluster }.into());
        }
        if entry.sequence != self.sequence.next() || entry.previous != self.hash {
            return Err(ReplayError::Forked(self.sequence.next()));
        }
        // Before any record is looked at, so that an old binary names the levels and not some unknown type.
        if entry.level > supported {
            return Err(SealError::TooNew { needed: entry.level, supported }.into());
        }
        let mut next = Self { sequence: entry.sequence, ..self.clone() };
        if entry.sequence == Sequence(1) {
            next.level = entry.level;
        }
        entry.for_each_record(|record, range| {
            Part::changed_by(record).for_each(|part| each(part, range.clone()));
            next.apply_record(record)
        })?;
        if next.level != entry.level {
            return Err(DecodeError("an entry's header and records disagree about the level").into());
        }
        next.hash = entry.hash();
        next.settle_role(entry.author);
        Ok(next)
    }

    /// Applies one record of the entry at `self.sequence`.
    #[inline]
    pub(crate) fn apply_record(&mut self, record: &RawRecord<'_>) -> Result<(), DecodeError> {
        if !record.skip_safe && record.id.level() > self.level {
            return Err(DecodeError("a record is above the committed level"));
        }
        if !is_attachment(record) {
            if record_type(record.id).is_some_and(|row| row.class != Class::Event) {
                return Err(DecodeError("a record does not belong in the log"));
            }
            if let Some((database, table)) = record.scope.table()
                && record.id != CREATE_TABLE
                && !self.may_hold_table(database, table)
            {
                return Err(DecodeError("a record names a table that does not exist"));
            }
        }
        if ![
            CREATE_TABLE,
            ADD_COLUMNS,
            records::RAISE_FLOOR,
            records::FREE_SLOTS,
            records::PIN,
            records::CUTS,
            records::DESCENT_REPORT,
        ]
        .contains(&record.id)
        {
            self.topology = self.sequence;
        }
        records::apply(record, Target::Catalog(self))
    }

    /// Names the coordinator after an entry. A draining member gives the role up if anybody can take it.
    fn settle_role(&mut self, author: Author) {
        let active = |id: &Incarnation| self.member(*id).is_some_and(|member| self.takes_work(member));
        let claimant = author.takes_role.then_some(author.incarnation);
        let coordinator = (claimant.filter(active))
            .or(self.coordinator.filter(active))
            .or_else(|| self.successors().next().map(|member| member.incarnation));
        if coordinator != self.coordinator {
            self.topology = self.sequence;
        }
        if coordinator != self.coordinator || coordinator != Some(author.incarnation) {
            self.term = self.sequence;
        }
        self.coordinator = coordinator;
    }
}
