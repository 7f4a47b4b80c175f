//! The rows that a consumer is owed if their table is brought back.
//!
//! A final retention [veils](windlass_catalog::Database::veils) old rows in the dropped tables of its name. A cursor that
//! passes such rows remembers where it was. At their undrop it goes back there, and passes nothing but them until it is at
//! that entry again.
//!
//! A cursor carries this in the places of streams that no cluster has, and that have closed. Release 0.8.0 hands those on.

use windlass_base::{Sequence, StreamId, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::wire_struct;

use crate::Error;
use crate::cursor::{Cursor, Place};
use crate::leg::CLOSED;

pub(crate) const FIRST_SPARE: StreamId = StreamId(u32::MAX << 16);
/// A place holds so many, and their count, which keeps its second number of rows above the first.
const BYTES: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Arrears {
    pub mark: Option<Mark>,
    /// The undrop to which the cursor is on its way back.
    pub due_at: Option<Sequence>,
}

/// Where a cursor was before the first row that it has withheld.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub cursor: Cursor,
    /// The first and the last table of those rows.
    pub tables: [TableId; 2],
}

wire_struct!(Arrears { mark, due_at });
wire_struct!(Mark { cursor, tables });

impl Mark {
    pub fn may_have(&self, table: TableId) -> bool {
        (self.tables[0]..=self.tables[1]).contains(&table)
    }
}

impl Arrears {
    /// Takes them out of a cursor's places.
    pub fn take_from(places: &mut Vec<Place>) -> Result<Self, Error> {
        let mut bytes = Vec::new();
        for Place { rows, .. } in places.split_off(places.partition_point(|it| it.stream < FIRST_SPARE)) {
            let ([a, b, c, _], [d, e, f, count]) = (rows.0.to_le_bytes(), rows.1.to_le_bytes());
            bytes.extend([a, b, c, d, e, f].into_iter().take(count.into()));
        }
        let read = if bytes.is_empty() { Ok(Self::default()) } else { Self::decode(&bytes) };
        read.ok().filter(|it| it.mark.iter().all(|mark| mark.cursor.is_sound())).ok_or_else(Cursor::damaged)
    }

    pub fn add_to(&self, places: &mut Vec<Place>) {
        let bytes = if *self == Self::default() { Vec::new() } else { self.encode() };
        for (chunk, stream) in bytes.chunks(BYTES).zip((FIRST_SPARE.0..).map(StreamId)) {
            let [a, b, c, d, e, f] = std::array::from_fn(|at| chunk.get(at).copied().unwrap_or(0));
            let rows = (u32::from_le_bytes([a, b, c, 0]), u32::from_le_bytes([d, e, f, chunk.len() as u8]));
            places.push(Place { stream, slot: CLOSED, rows });
        }
    }

    /// Notes that rows of a table are withheld from a cursor that is `at` some place.
    pub fn withhold(&mut self, table: TableId, at: impl FnOnce() -> Cursor) {
        let Mark { tables, .. } = self.mark.get_or_insert_with(|| Mark { cursor: at(), tables: [table; 2] });
        *tables = [tables[0].min(table), tables[1].max(table)];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_of_the_first_version_carries_them() {
        let plain = Cursor::parse("Ae-br834rNGRAQEHhAft_QPSBgEC8KIEAygFAKVknTk").unwrap();
        let (mut cursor, mut arrears) = (plain.clone(), Arrears { mark: None, due_at: Some(Sequence(950)) });
        [9, 300].into_iter().for_each(|table| arrears.withhold(TableId(table), || plain.clone()));
        arrears.add_to(&mut cursor.places);
        let mut read = Cursor::parse(&cursor.encode()).unwrap();
        assert_eq!(read.premise().places, plain.premise().places);
        assert_eq!((Arrears::take_from(&mut read.places), read), (Ok(arrears), plain));
    }
}
