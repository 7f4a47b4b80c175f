//! The stranded points that nothing at the new primary has overtaken so far. This does no I/O.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::Arc;

use windlass_base::ColumnKind;
use windlass_line::{Clock, Line, Precision, first_line, next_line, spell};

use crate::{Result, refused};

#[derive(Default)]
pub(super) struct Pending(BTreeMap<String, Table>);

/// By time, and then by the start of the line.
type Table = BTreeMap<i64, BTreeMap<Vec<u8>, Row>>;

#[derive(Default)]
struct Row {
    /// By name, each as `,name=value`.
    tags: BTreeMap<String, Vec<u8>>,
    fields: BTreeMap<String, Point>,
}

struct Point {
    /// As a line has it.
    value: Vec<u8>,
    /// Those that cover it, and have not been taken back.
    erasures: Vec<Arc<Erasure>>,
}

/// What a delete or a drop covers of its table.
#[derive(PartialEq)]
pub(super) enum Erasure {
    Table,
    Field(String),
    /// Each tag is spelt as in [`Row::tags`], or must be absent.
    Rows(RangeInclusive<i64>, Vec<(String, Option<Vec<u8>>)>),
}

impl Erasure {
    /// An empty value stands for a tag that is absent.
    pub fn of_rows<'a>(times: RangeInclusive<i64>, tags: impl Iterator<Item = (&'a str, &'a str)>) -> Self {
        let wanted = |(name, value): (&str, &str)| {
            let mut tag = Vec::new();
            (name.to_owned(), spell::tag(name, value, &mut tag).ok().map(|()| tag))
        };
        Self::Rows(times, tags.map(wanted).collect())
    }
}

impl Row {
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
            let line = Line::parse(text, at, Clock { precision: Precision::Nanoseconds, now: 0 })
                .map_err(refused)?;
            let (mut series, mut row) = (spelt(spell::table, &line.table), Row::default());
            at += series.len();
            for column in line.columns {
                let (name, whole) =
                    ([spelt(spell::name, &column.name), b"=".into()].concat(), text.get(at..column.end));
                let value = whole.and_then(|it| it.get(1..)?.strip_prefix(&name[..]));
                let (whole, value) =
                    whole.zip(value).ok_or_else(|| refused("a line is not as `standby rejoin` spells it"))?;
                match column.kind {
                    ColumnKind::Tag => _ = row.tags.insert(column.name.into(), whole.into()),
                    _ => {
                        _ = row
                            .fields
                            .insert(column.name.into(), Point { value: value.into(), erasures: vec![] })
                    }
                }
                at = column.end;
            }
            series.extend(row.tags.values().flatten());
            let rows = pending.0.entry(line.table.into()).or_default().entry(line.time).or_default();
            let known = rows.entry(series).or_insert(Row { tags: row.tags, fields: BTreeMap::new() });
            known.fields.extend(row.fields);
            start = next_line(text, line.end);
        }
        Ok(pending)
    }

    pub fn rows(&self) -> usize {
        self.0
            .values()
            .flat_map(|table| table.values())
            .flat_map(|it| it.values())
            .filter(|it| it.points().next().is_some())
            .count()
    }

    /// Takes away the points that a row has written. Most rows are passed over without a look at their `series`.
    pub fn overwrite<'a>(
        &mut self,
        table: &str,
        time: i64,
        series: impl FnOnce() -> Vec<u8>,
        fields: impl Iterator<Item = &'a str>,
    ) {
        if let Some(row) = self.0.get_mut(table).and_then(|it| it.get_mut(&time)?.get_mut(&series())) {
            fields.for_each(|field| _ = row.fields.remove(field));
        }
    }

    /// Hides points until the same erasure is taken back.
    pub fn erase(&mut self, table: &str, erasure: Erasure) {
        let erasure = Arc::new(erasure);
        self.each_covered(table, &erasure, |point| point.erasures.push(erasure.clone()));
    }

    pub fn take_back(&mut self, table: &str, erasure: &Erasure) {
        self.each_covered(table, erasure, |Point { erasures, .. }| {
            erasures.extract_if(.., |it| **it == *erasure).next();
        });
    }

    fn each_covered(&mut self, table: &str, erasure: &Erasure, mut change: impl FnMut(&mut Point)) {
        for (time, rows) in self.0.get_mut(table).into_iter().flatten() {
            for Row { tags, fields } in rows.values_mut() {
                match erasure {
                    Erasure::Field(name) => fields.get_mut(name).into_iter().for_each(&mut change),
                    Erasure::Rows(times, _) if !times.contains(time) => break,
                    Erasure::Rows(_, wanted) if wanted.iter().any(|it| tags.get(&it.0) != it.1.as_ref()) => {}
                    _ => fields.values_mut().for_each(&mut change),
                }
            }
        }
    }

    pub fn drop_table(&mut self, table: &str) {
        self.0.remove(table);
    }

    /// With no new name, drops it.
    pub fn rename_field(&mut self, table: &str, from: &str, to: Option<&str>) {
        for row in
            self.0.get_mut(table).into_iter().flat_map(|it| it.values_mut()).flat_map(|it| it.values_mut())
        {
            let value = row.fields.remove(from);
            row.fields.extend(to.map(String::from).zip(value));
        }
    }

    /// Takes out the first rows, of about so many points.
    pub fn take_first(&mut self, points: usize) -> Self {
        let (mut taken, mut count) = (Self::default(), 0);
        for (name, table) in &mut self.0 {
            while count < points
                && let Some(mut rows) = table.first_entry()
            {
                let Some((series, row)) = rows.get_mut().pop_first() else {
                    rows.remove();
                    continue;
                };
                count += row.points().count();
                taken.0.entry(name.clone()).or_default().entry(*rows.key()).or_default().insert(series, row);
            }
        }
        taken
    }

    /// With `apart`, each field has a line of its own, and so is not refused for another's fault.
    pub fn lines(&self, apart: bool) -> Vec<u8> {
        let mut out = Vec::new();
        for (time, rows) in self.0.values().flatten() {
            for (series, row) in rows {
                for fields in
                    Vec::from_iter(row.points()).chunks(if apart { 1 } else { super::FIELDS_PER_LINE })
                {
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
