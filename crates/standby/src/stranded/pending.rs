//! The stranded points that nothing at the new primary has overtaken so far. This does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::Arc;

use windlass_base::{ColumnKind, TableId};
use windlass_catalog::{RowFilter, Scope};
use windlass_line::{Clock, Line, Precision, first_line, next_line, spell};

use super::renames::noted_in;
use super::row::{Point, Row};
use crate::{Result, refused};

const CLOCK: Clock = Clock { precision: Precision::Nanoseconds, now: 0 };

#[derive(Default)]
pub(super) struct Pending {
    tables: BTreeMap<String, Table>,
    /// By ID, since an undrop may give them any name. Those without points are listed too.
    dropped: BTreeMap<TableId, Table>,
    dropped_fields: BTreeSet<Scope>,
    /// Points have come by new names since it was last settled.
    is_unsettled: bool,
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

/// The rows that a delete covers.
#[derive(PartialEq)]
pub(super) struct Erasure {
    times: RangeInclusive<i64>,
    /// Each is spelt as in [`Row::tags`], or must be absent.
    tags: Vec<(String, Option<Vec<u8>>)>,
    /// These must be there, with any value.
    present: Vec<String>,
}

impl Erasure {
    /// An empty value stands for a tag that is absent.
    pub fn of_rows<'a>(times: RangeInclusive<i64>, tags: impl Iterator<Item = (&'a str, &'a str)>) -> Self {
        let wanted = |(name, value): (&str, &str)| {
            let mut tag = Vec::new();
            (name.to_owned(), spell::tag(name, value, &mut tag).ok().map(|()| tag))
        };
        let (present, tags): (Vec<_>, Vec<_>) = tags.partition(|it| it.1 == RowFilter::ANY_VALUE);
        let present = present.into_iter().map(|it| it.0.into()).collect();
        Self { times, tags: tags.into_iter().map(wanted).collect(), present }
    }
}

impl Row {
    fn tag_values(&self) -> BTreeMap<String, String> {
        // A tag's value is spelt like a field's name.
        let value = |name, tag: &[u8]| {
            let line = [b"t ", &tag[spelt(spell::name, name).len() + 2..], b"=1"].concat();
            Some(Line::parse(&line, 0, CLOCK).ok()?.columns.pop()?.name.into_owned())
        };
        self.tags.iter().filter_map(|(name, tag)| Some((name.clone(), value(name, tag)?))).collect()
    }

    /// The names and values of those that are not overtaken.
    fn standing(&self) -> impl Iterator<Item = (&String, &[u8])> {
        self.points.iter().filter_map(Point::standing)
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
            let mut lineages = noted_in(&text[line.end.min(text.len())..start.unwrap_or(text.len())])?;
            for column in line.columns {
                let (name, whole) =
                    ([spelt(spell::name, &column.name), b"=".into()].concat(), text.get(at..column.end));
                let value = whole.and_then(|it| it.get(1..)?.strip_prefix(&name[..]));
                let (whole, value) =
                    whole.zip(value).ok_or_else(|| refused("a line is not as `standby rejoin` spells it"))?;
                match column.kind {
                    ColumnKind::Tag => _ = row.tags.insert(column.name.into(), whole.into()),
                    _ => {
                        let unrenamed = || [(); 2].map(|()| (column.name.to_string(), 0));
                        let lineage = lineages.remove(&*column.name).unwrap_or_else(unrenamed);
                        row.points.push(Point::new(value, lineage, line.end));
                    }
                }
                at = column.end;
            }
            series.extend(row.tags.values().flatten());
            let rows = pending.tables.entry(line.table.into()).or_default().entry(line.time).or_default();
            rows.entry(series).or_insert(Row::new(row.tags)).points.extend(row.points);
        }
        pending.is_unsettled = true;
        Ok(pending)
    }

    /// Call this once all that the primary has done so far is applied, and before any lines are taken.
    pub fn settle(&mut self) {
        if std::mem::take(&mut self.is_unsettled) {
            self.tables
                .values_mut()
                .flat_map(|it| it.values_mut())
                .flat_map(|it| it.values_mut())
                .for_each(Row::settle);
        }
    }

    pub fn rows(&self) -> usize {
        self.tables
            .values()
            .flat_map(|table| table.values())
            .flat_map(|it| it.values())
            .filter(|it| it.standing().next().is_some())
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
            row.overwrite(fields.collect());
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
        let has_tags = |row: &&mut Row| {
            erasure.tags.iter().all(|it| row.tags.get(&it.0) == it.1.as_ref())
                && erasure.present.iter().all(|it| row.tags.contains_key(it))
        };
        let rows = in_time.flat_map(|it| it.1.values_mut()).filter(has_tags);
        rows.flat_map(|row| row.points.iter_mut().chain(&mut row.displaced)).for_each(change);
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
        self.is_unsettled = true;
        let dropped = subject.scope.table().and_then(|(_, id)| self.dropped.remove(&id));
        let (table, name) =
            (self.tables.entry(subject.table.into()).or_default(), spelt(spell::table, subject.table));
        for (time, rows) in dropped.into_iter().flatten() {
            for row in rows.into_values() {
                let series = name.iter().chain(row.tags.values().flatten()).copied().collect();
                table
                    .entry(time)
                    .or_default()
                    .entry(series)
                    .or_insert(Row::new(row.tags.clone()))
                    .absorb(row);
            }
        }
    }

    /// Like [`Self::drop_table`]. Many fields that go for good at once have their table as the subject.
    pub fn drop_field(&mut self, subject: Subject<'_>, name: &str) {
        if subject.scope.column().is_none() || self.dropped_fields.insert(subject.scope) {
            self.rows_of(subject).for_each(|row| row.drop_field(subject.scope, name));
        }
    }

    pub fn undrop_field(&mut self, subject: Subject<'_>, name: &str) {
        self.dropped_fields.remove(&subject.scope);
        self.rows_of(subject).for_each(|row| row.undrop_field(subject.scope, name));
        self.is_unsettled = true;
    }

    pub fn rename_field(&mut self, subject: Subject<'_>, from: &str, to: &str) {
        self.rows_of(subject).for_each(|row| row.rename(from, to));
        self.is_unsettled = true;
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
                count += row.standing().count();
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
        self.spell(if apart { 1 } else { super::FIELDS_PER_LINE }, |row| row.standing().collect())
    }

    /// The lines of the points whose names have gone to others.
    pub fn displaced(&self) -> Vec<u8> {
        self.spell(1, |row| row.displaced.iter().filter_map(Point::standing).collect())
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
        pending.settle();
        assert_eq!(
            [pending.lines(false), pending.displaced()].map(|it| String::from_utf8(it).unwrap()),
            wanted
        );
    };
    let (after, once) = ("t a=1,b=2 1\n#[[\"a\",\"b\"]]\n", [("a", "b")]);
    check(after, &[], &once, ["t a=1,b=2 1\n", ""]);
    check(after, &[], &[("a", "b"), ("b", "c")], ["t a=1,c=2 1\n", ""]);
    check(after, &["a"], &once, ["t a=1 1\n", ""]);
    check("t b=2 1\n", &["a"], &once, ["", "t b=2 1\n"]);
    check("t a=1,b=2 1\n", &[], &once, ["t b=1 1\n", "t b=2 1\n"]);
    check(&format!("t a=0 1\n{}", after.replace("a=1,", "")), &[], &once, ["t b=2 1\n", ""]);
    check(&format!("t a=0 1\n{}", after.replace(",b=2", "")), &[], &once, ["t a=1,b=0 1\n", ""]);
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

#[test]
fn a_point_stays_with_its_field_whenever_both_sites_make_the_same_renames() {
    let subject = Subject { table: "t", scope: Scope::Table(windlass_base::DatabaseId(1), TableId(1)) };
    for seed in 0..2000 {
        let (dice, names) = (windlass_base::Env::seeded(seed), ["a", "b", "c", "d"]);
        // Each field holds its own number. Those that are made later take the names that others have left.
        let mut fields = BTreeMap::from([("a", 0), ("b", 1)]);
        let (mut renames, mut made, mut text, mut saved) =
            (super::Renames::default(), vec![], vec![], vec![]);
        for time in 2..14 {
            let [from, to] = [(); 2].map(|()| names[dice.random() as usize % names.len()]);
            if dice.random().is_multiple_of(4) {
                _ = writeln!(text, "t {from}={} {time}", fields.entry(from).or_insert(time));
                renames.write_comment("t", &[from], &mut text);
                saved.push((fields[from], time));
            } else if !fields.contains_key(to)
                && let Some(field) = fields.remove(from)
            {
                fields.insert(to, field);
                renames.add("t", from, to);
                made.push((from, to));
            }
        }
        let mut pending = Pending::parse(&text).unwrap();
        made.iter().for_each(|(from, to)| pending.rename_field(subject, from, to));
        pending.settle();
        let name_of = |field| fields.iter().find(|it| *it.1 == field).unwrap().0;
        let wanted: String =
            saved.iter().map(|&(field, time)| format!("t {}={field} {time}\n", name_of(field))).collect();
        assert_eq!(String::from_utf8(pending.lines(false)).unwrap(), wanted, "seed {seed}: {made:?}");
    }
}
