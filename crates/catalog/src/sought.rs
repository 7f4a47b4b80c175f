//! What a statement was to erase, by names.
//!
//! InfluxQL erases only the series, tables and databases that it finds. A promoted site may yet be handed others, which the old
//! one acknowledged before. So it notes in its log what each statement sought, and no catalog holds that.

use bytes::Bytes;

use crate::records::SOUGHT;
use crate::wire::Wire;
use crate::{Catalog, Change, Limits, RawRecord, Record, Scope, wire_enum, wire_struct};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sought {
    /// With its policies.
    Database(String),
    Rows(SoughtRows),
    /// Rows of this database or its policies, by a condition that is too long to note.
    Untold(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SoughtRows {
    pub database: String,
    pub with_policies: bool,
    /// The first and the last.
    pub times: (i64, i64),
    pub series: SeriesTest,
    /// That of the deletes which the statement made, if any.
    pub nonce: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SeriesTest {
    All(Vec<Self>),
    Any(Vec<Self>),
    NoneOf(Vec<Self>),
    Less((SeriesText, SeriesText)),
    Equal((SeriesText, SeriesText)),
    /// In the syntax of the crate `regex`.
    Matches((SeriesText, String)),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SeriesText {
    Table,
    /// It is empty where a series lacks it.
    Tag(String),
    Literal(String),
}

wire_enum!(Sought { 1 => Database(name), 2 => Rows(rows), 3 => Untold(name) });
wire_struct!(SoughtRows { database, with_policies, times, series, nonce });
wire_enum!(SeriesTest {
    1 => All(tests),
    2 => Any(tests),
    3 => NoneOf(tests),
    4 => Less(pair),
    5 => Equal(pair),
    6 => Matches(pair),
});
wire_enum!(SeriesText { 1 => Table, 2 => Tag(name), 3 => Literal(text) });

impl Sought {
    /// It deletes a note that was never set.
    pub fn note(self) -> Change {
        match (Bytes::from(self.encode()), self) {
            (key, Self::Rows(rows)) if key.len() > Limits::default().attachment_bytes => {
                Self::Untold(rows.database).note()
            }
            (key, _) => Change::Attach(Record {
                id: SOUGHT,
                skip_safe: true,
                tombstone: true,
                scope: Scope::Cluster,
                key,
                body: Bytes::new(),
            }),
        }
    }

    pub fn read(record: &RawRecord<'_>) -> Option<Self> {
        Self::decode(Some(record.key).filter(|_| record.id == SOUGHT)?).ok()
    }
}

impl Catalog {
    /// Whether another site may have acknowledged rows that this one lacks.
    pub fn may_lack_stranded_rows(&self) -> bool {
        self.promotions().any(|it| it.from.is_none())
    }
}

#[test]
fn its_bytes_are_pinned() {
    use {SeriesTest::*, SeriesText::*};
    let tests = vec![
        Less((Table, Tag("a".into()))),
        Equal((Table, Literal("b".into()))),
        Matches((Table, "c".into())),
    ];
    let series = All(vec![Any(vec![NoneOf(tests)])]);
    let rows =
        SoughtRows { database: "d".into(), with_policies: true, times: (1, 2), series, nonce: Some(3) };
    assert_eq!(
        vec![Sought::Database("d".into()), Sought::Rows(rows), Sought::Untold("d".into())].encode(),
        b"\x03\x01\x01d\x02\x01d\x01\x02\x04\x01\x01\x02\x01\x03\x03\x04\x01\x02\x01a\x05\x01\x03\x01b\x06\x01\x01c\x01\x03\x03\x01d"
    );
}
