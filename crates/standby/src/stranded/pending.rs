//! The stranded points that nothing at the new primary has overtaken so far. This does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::Arc;

use windlass_base::{ColumnKind, TableId};
use windlass_catalog::Scope;
use windlass_line::{Clock, Line, Precision, first_line, next_line, spell};

use super::renames::{Rename, noted_in};
use crate::{Result, refused};

const CLOCK: Clock = Clock { precision: Precision::Nanoseconds, now: 0 };

#[derive(Default)]
pub(super) struct Pending {
    tables: BTreeMap<String, Table>,
    /// By ID, since an undrop may give them any name. Those without points are listed too.
    dropped: BTreeMap<TableId, Table>,
    dropped_fields: BTreeSet<Scope>,
}

/// What an event is about: a table or one of its fields.
#[derive(Clone, Copy)]
pub(super) struct Subject<'a> {
    /// The table's name, or its last if it is dropped.
    pub table: &'a str,
    pub scope: Scope,
}

/// By time, and then by the start of the line.
type Table = BTreeMap<i64, BTreeMap<Vec<u8>, Row>>;

#[derive(Default)]
struct Row {
    /// By name, each as `,name=value`.
    tags: BTreeMap<String, Vec<u8>>,
    fields: BTreeMap<String, Point>,
    dropped: BTreeMap<Scope, Point>,
    /// Those whose names have gone to the points of other fields.
    displaced: Vec<(String, Point)>,
    /// The fields that the primary has written, if a point has renames.
    written: BTreeSet<String>,
}

struct Point {
    /// As a line has it.
    value: Vec<u8>,
    /// Those that cover it, and have not been taken back.
    erasures: Vec<Arc<Erasure>>,
    /// Those from or to its name that came before it, and that the primary has not repeated so far.
    renames: Vec<Rename>,
    /// Its field has its name by the last of those, and has not merely taken one that was left.
    is_renamed: bool,
    /// Where its line ends in the text.
    end: usize,
}

/// The rows that a delete covers.
#[derive(PartialEq)]
pub(super) struct Erasure {
    times: RangeInclusive<i64>,
    /// Each is spelt as in [`Row::tags`], or must be absent.
    tags: Vec<(String, Option<Vec<u8>>)>,
}

impl Erasure {
    /// An empty value stands for a tag that is absent.
    pub fn of_rows<'a>(times: RangeInclusive<i64>, tags: impl Iterator<Item = (&'a str, &'a str)>) -> Self {
        let wanted = |(name, value): (&str, &str)| {
            let mut tag = Vec::new();
            (name.to_owned(), spell::tag(name, value, &mut tag).ok().map(|()| tag))
        };
        Self { times, tags: tags.map(wanted).collect() }
    }
}

impl Row {
    /// For a point of another field than that which may have the name.
    fn place(&mut self, name: &str, point: Point) {
        self.displaced.extend(self.fields.insert(name.into(), point).map(|other| (name.into(), other)));
    }

    fn rename(&mut self, from: &str, to: &str) {
        // The drop that has made way for this rename was of another field.
        let is_meant = |point: &Point| {
            point.is_renamed && point.renames.last().is_some_and(|it| it.0 == from && it.1 == to)
        };
        let dropped = self.dropped.extract_if(.., |_, point| is_meant(point)).next();
        dropped.into_iter().for_each(|(_, point)| self.place(to, point));
        let mut has_had_it = |name: &str| {
            let point = self.fields.get_mut(name);
            point.and_then(|it| it.renames.extract_if(.., |it| it.0 == from && it.1 == to).next()).is_some()
        };
        let (stays, is_there) = (has_had_it(from), has_had_it(to));
        match (!stays).then(|| self.fields.remove(from)).flatten() {
            Some(point) if !is_there => self.place(to, point),
            // Both are of the same field.
            Some(point) if point.end > self.fields[to].end => _ = self.fields.insert(to.into(), point),
            _ => {}
        }
        if self.written.remove(from) {
            self.written.insert(to.into());
            self.fields.retain(|name, _| !is_there || name != to);
        }
    }

    fn tag_values(&self) -> BTreeMap<String, String> {
        // A tag's value is spelt like a field's name.
        let value = |name, tag: &[u8]| {
            let line = [b"t ", &tag[spelt(spell::name, name).len() + 2..], b"=1"].concat();
            Some(Line::parse(&line, 0, CLOCK).ok()?.columns.pop()?.name.into_owned())
        };
        self.tags.iter().filter_map(|(name, tag)| Some((name.clone(), value(name, tag)?))).collect()
    }

    /// The names and values of those that are not erased.
    fn points(&self) -> impl Iterator<Item = (&String, &[u8])> {
        self.fields.iter().filter(|it| it.1.erasures.is_empty()).map(|(name, it)| (name, &it.value[..]))
    }
}

fn spelt(spell: fn(&str, &mut Vec<u8>) -> Result<(), spell::Unspellable>, name: &str) -> Vec<u8> {
    let mut out = Vec::new();
    _ = spell(name, &mut out);
    out
}

impl Pending {
    /// Reads lines as [`super::lines`] gives them. A later one wins.
    pub fn parse(text: &[u8]) -> Result<Self> {
        let (mut pending, mut start) = (Self::default(), first_line(text));
        while let Some(mut at) = start {
            let line = Line::parse(text, at, CLOCK).map_err(refused)?;
            let (mut series, mut row) = (spelt(spell::table, &line.table), Row::default());
            at += series.len();
            start = next_line(text, line.end);
            let renames = noted_in(&text[line.end.min(text.len())..start.unwrap_or(text.len())])?;
            for column in line.columns {
                let (name, whole) =
                    ([spelt(spell::name, &column.name), b"=".into()].concat(), text.get(at..column.end));
                let value = whole.and_then(|it| it.get(1..)?.strip_prefix(&name[..]));
                let (whole, value) =
                    whole.zip(value).ok_or_else(|| refused("a line is not as `standby rejoin` spells it"))?;
                match column.kind {
                    ColumnKind::Tag => _ = row.tags.insert(column.name.into(), whole.into()),
                    _ => {
                        let own = renames.iter().filter(|it| it.0 == column.name || it.1 == column.name);
                        let point = Point {
                            value: value.into(),
                            erasures: vec![],
                            end: line.end,
                            is_renamed: own.clone().next_back().is_some_and(|it| it.1 == column.name),
                            renames: own.cloned().collect(),
                        };
                        row.fields.insert(column.name.into(), point);
                    }
                }
                at = column.end;
            }
            series.extend(row.tags.values().flatten());
            let rows = pending.tables.entry(line.table.into()).or_default().entry(line.time).or_default();
            let known = rows.entry(series).or_insert(Row { tags: row.tags, ..Row::default() });
            for (name, point) in row.fields {
                match known.fields.get_mut(&name) {
                    Some(earlier) if earlier.renames == point.renames => *earlier = point,
                    _ => known.place(&name, point),
                }
            }
        }
        Ok(pending)
    }

    pub fn rows(&self) -> usize {
        self.tables
            .values()
            .flat_map(|table| table.values())
            .flat_map(|it| it.values())
            .filter(|it| it.points().next().is_some())
            .count()
    }

    pub fn table_names(&self) -> Vec<String> {
        self.tables.keys().cloned().collect()
    }

    /// Takes away the rows at these times whose tags are meant.
    pub fn remove(
        &mut self,
        table: &str,
        times: RangeInclusive<i64>,
        is_meant: impl Fn(&BTreeMap<String, String>) -> bool,
    ) {
        let mut verdicts = BTreeMap::<Vec<u8>, bool>::new();
        for (_, rows) in self.tables.get_mut(table).into_iter().flatten().filter(|it| times.contains(it.0)) {
            rows.retain(|series, row| {
                !*verdicts.entry(series.clone()).or_insert_with(|| is_meant(&row.tag_values()))
            });
        }
    }

    /// Takes away the points that a row has written. Most rows are passed over without a look at their `series`.
    pub fn overwrite<'a>(
        &mut self,
        table: &str,
        time: i64,
        series: impl FnOnce() -> Vec<u8>,
        fields: impl Iterator<Item = &'a str>,
    ) {
        if let Some(row) = self.tables.get_mut(table).and_then(|it| it.get_mut(&time)?.get_mut(&series())) {
            let has_renames = row.fields.values().any(|it| !it.renames.is_empty());
            for field in fields {
                row.fields.remove(field);
                row.written.extend(has_renames.then(|| field.into()));
            }
        }
    }

    /// Hides points until the same erasure is taken back.
    pub fn erase(&mut self, subject: Subject<'_>, erasure: Erasure) {
        let erasure = Arc::new(erasure);
        self.each_covered(subject, &erasure, |point| point.erasures.push(erasure.clone()));
    }

    pub fn take_back(&mut self, subject: Subject<'_>, erasure: &Erasure) {
        self.each_covered(subject, erasure, |Point { erasures, .. }| {
            erasures.extract_if(.., |it| **it == *erasure).next();
        });
    }

    fn each_covered(&mut self, subject: Subject<'_>, erasure: &Erasure, change: impl FnMut(&mut Point)) {
        let in_time = self.table(subject).into_iter().flatten().filter(|it| erasure.times.contains(it.0));
        let has_tags = |row: &&mut Row| erasure.tags.iter().all(|it| row.tags.get(&it.0) == it.1.as_ref());
        let rows = in_time.flat_map(|it| it.1.values_mut()).filter(has_tags);
        rows.flat_map(|Row { fields, dropped, displaced, .. }| {
            fields.values_mut().chain(dropped.values_mut()).chain(displaced.iter_mut().map(|it| &mut it.1))
        })
        .for_each(change);
    }

    fn table(&mut self, subject: Subject<'_>) -> Option<&mut Table> {
        self.dropped.get_mut(&subject.scope.table()?.1).or_else(|| self.tables.get_mut(subject.table))
    }

    fn rows_of(&mut self, subject: Subject<'_>) -> impl Iterator<Item = &mut Row> {
        self.table(subject).into_iter().flat_map(|it| it.values_mut()).flat_map(|it| it.values_mut())
    }

    /// A second drop, which makes the first final, leaves alone whatever has the name by then.
    pub fn drop_table(&mut self, subject: Subject<'_>) {
        if let Some((_, id)) = subject.scope.table() {
            self.dropped.entry(id).or_insert_with(|| self.tables.remove(subject.table).unwrap_or_default());
        }
    }

    pub fn undrop_table(&mut self, subject: Subject<'_>) {
        let dropped = subject.scope.table().and_then(|(_, id)| self.dropped.remove(&id));
        let (table, name) =
            (self.tables.entry(subject.table.into()).or_default(), spelt(spell::table, subject.table));
        for (time, rows) in dropped.into_iter().flatten() {
            for Row { tags, fields, dropped, displaced, written } in rows.into_values() {
                let series = name.iter().chain(tags.values().flatten()).copied().collect();
                let row =
                    table.entry(time).or_default().entry(series).or_insert(Row { tags, ..Row::default() });
                fields.into_iter().for_each(|(name, point)| row.place(&name, point));
                row.displaced.extend(displaced);
                row.written.extend(written);
                row.dropped.extend(dropped);
            }
        }
    }

    /// Like [`Self::drop_table`]. Many fields that go for good at once have their table as the subject.
    pub fn drop_field(&mut self, subject: Subject<'_>, name: &str) {
        if subject.scope.column().is_none() || self.dropped_fields.insert(subject.scope) {
            for row in self.rows_of(subject) {
                row.dropped.extend(Some(subject.scope).zip(row.fields.remove(name)));
            }
        }
    }

    pub fn undrop_field(&mut self, subject: Subject<'_>, name: &str) {
        self.dropped_fields.remove(&subject.scope);
        for row in self.rows_of(subject) {
            if let Some(point) = row.dropped.remove(&subject.scope) {
                row.place(name, point);
            }
        }
    }

    pub fn rename_field(&mut self, subject: Subject<'_>, from: &str, to: &str) {
        self.rows_of(subject).for_each(|row| row.rename(from, to));
    }

    /// Takes out the first rows, of about so many points.
    pub fn take_first(&mut self, points: usize) -> Self {
        let dropped = self.dropped.keys().map(|&id| (id, Table::new())).collect();
        let (mut taken, mut count) =
            (Self { dropped, dropped_fields: self.dropped_fields.clone(), ..Self::default() }, 0);
        for (name, table) in &mut self.tables {
            while count < points
                && let Some(mut rows) = table.first_entry()
            {
                let Some((series, row)) = rows.get_mut().pop_first() else {
                    rows.remove();
                    continue;
                };
                count += row.points().count();
                taken
                    .tables
                    .entry(name.clone())
                    .or_default()
                    .entry(*rows.key())
                    .or_default()
                    .insert(series, row);
            }
        }
        taken
    }

    /// With `apart`, each field has a line of its own, and so is not refused for another's fault.
    pub fn lines(&self, apart: bool) -> Vec<u8> {
        self.spell(if apart { 1 } else { super::FIELDS_PER_LINE }, |row| row.points().collect())
    }

    /// The lines of the points whose names have gone to others.
    pub fn displaced(&self) -> Vec<u8> {
        self.spell(1, |row| {
            let standing = row.displaced.iter().filter(|it| it.1.erasures.is_empty());
            standing.map(|(name, it)| (name, &it.value[..])).collect()
        })
    }

    fn spell(&self, per_line: usize, points: impl Fn(&Row) -> Vec<(&String, &[u8])>) -> Vec<u8> {
        let mut out = Vec::new();
        for (time, rows) in self.tables.values().flatten() {
            for (series, row) in rows {
                for fields in points(row).chunks(per_line) {
                    out.extend(series);
                    for (at, (name, value)) in fields.iter().enumerate() {
                        out.extend(
                            [if at == 0 { b" " } else { b"," }, &spelt(spell::name, name)[..], b"=", value]
                                .concat(),
                        );
                    }
                    _ = writeln!(out, " {time}");
                }
            }
        }
        out
    }
}

#[test]
fn a_point_gets_each_rename_once_and_none_is_lost() {
    let subject = Subject { table: "t", scope: Scope::Table(windlass_base::DatabaseId(1), TableId(1)) };
    let check = |text: &str, written: &[&str], renames: &[(&str, &str)], wanted: [&str; 2]| {
        let mut pending = Pending::parse(text.replace('#', "# AFTER-RENAMES: ").as_bytes()).unwrap();
        pending.overwrite("t", 1, || b"t".into(), written.iter().copied());
        renames.iter().for_each(|(from, to)| pending.rename_field(subject, from, to));
        assert_eq!(
            [pending.lines(false), pending.displaced()].map(|it| String::from_utf8(it).unwrap()),
            wanted
        );
    };
    let (after, once) = ("t a=1,b=2 1\n#[[\"a\",\"b\"]]\n", [("a", "b")]);
    check(after, &[], &once, ["t a=1,b=2 1\n", ""]);
    check(after, &[], &[("a", "b"), ("b", "c")], ["t a=1,c=2 1\n", ""]);
    check(after, &["a"], &once, ["", ""]);
    check("t a=1,b=2 1\n", &[], &once, ["t b=1 1\n", "t b=2 1\n"]);
    check(&format!("t a=0 1\n{}", after.replace("a=1,", "")), &[], &once, ["t b=2 1\n", ""]);
    check(&format!("t a=0 1\n{}", after.replace(",b=2", "")), &[], &once, ["t a=1 1\n", "t a=0 1\n"]);
    let exchange = [("a", "x"), ("b", "a"), ("x", "b")];
    check(&format!("t a=1,b=2 1\n#{}\n", serde_json::json!(exchange)), &[], &exchange, ["t a=1,b=2 1\n", ""]);
}

#[test]
fn a_drop_spares_a_renamed_point_only_if_the_primary_repeats_that_rename() {
    let subject = Subject { table: "t", scope: Scope::Table(windlass_base::DatabaseId(1), TableId(1)) };
    let mut pending = Pending::parse(b"t b=2 1\n# AFTER-RENAMES: [[\"a\",\"b\"]]\n").unwrap();
    pending.drop_field(subject, "b");
    assert_eq!(pending.rows(), 0);
    pending.rename_field(subject, "a", "b");
    assert_eq!(pending.lines(false), b"t b=2 1\n");
}
