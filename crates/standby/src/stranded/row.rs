//! The stranded points of one series at one time, as the primary's renames, drops and writes move them about.
//!
//! A point goes by its name, unless the primary renames the field that it was written to. From then on it follows that field.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use windlass_catalog::Scope;

use super::pending::Erasure;
use super::renames::{Holder, Lineage};

#[derive(Default)]
pub(super) struct Row {
    /// By name, each as `,name=value`.
    pub tags: BTreeMap<String, Vec<u8>>,
    /// Until the row is [settled](Self::settle), several may have one name.
    pub points: Vec<Point>,
    /// Those whose names have gone to other fields.
    pub displaced: Vec<Point>,
    /// The fields that the primary has written.
    written: BTreeSet<String>,
}

pub(super) struct Point {
    /// As a line has it.
    value: Vec<u8>,
    /// Those that cover it, and have not been taken back.
    pub erasures: Vec<Arc<Erasure>>,
    place: Place,
    /// If the old site has renamed its field: where the primary has that, until it renames it too.
    origin: Option<Box<Place>>,
    /// The same for all points of one field.
    field: Holder,
    /// Where its line ends in the text.
    end: usize,
}

/// A field of the primary.
#[derive(Default)]
struct Place {
    name: String,
    /// So many more renames from this name are of the fields that had it before.
    earlier: u32,
    has_moved: bool,
    is_overwritten: bool,
    dropped: Option<Scope>,
}

impl Place {
    fn of((name, earlier): Holder) -> Self {
        Self { name, earlier, ..Self::default() }
    }

    fn is(&self, name: &str) -> bool {
        self.dropped.is_none() && self.name == name
    }

    fn rename(&mut self, from: &str, to: &str) {
        match self.earlier {
            _ if !self.is(from) => {}
            0 => (self.name, self.has_moved) = (to.into(), true),
            _ => (self.earlier, self.is_overwritten) = (self.earlier - 1, false),
        }
    }
}

impl Point {
    pub fn new(value: &[u8], [field, now]: Lineage, end: usize) -> Self {
        let origin = (field != now).then(|| Place::of(field.clone()).into());
        Self { value: value.into(), erasures: Vec::new(), place: Place::of(now), origin, field, end }
    }

    fn is_listed(&self) -> bool {
        !self.place.is_overwritten && self.place.dropped.is_none()
    }

    /// Its name and value, unless it is overtaken.
    pub fn standing(&self) -> Option<(&String, &[u8])> {
        (self.is_listed() && self.erasures.is_empty()).then_some((&self.place.name, &self.value))
    }
}

impl Row {
    pub fn new(tags: BTreeMap<String, Vec<u8>>) -> Self {
        Self { tags, ..Self::default() }
    }

    pub fn absorb(&mut self, other: Self) {
        self.points.extend(other.points);
        self.displaced.extend(other.displaced);
        self.written.extend(other.written);
    }

    fn places(&mut self) -> impl Iterator<Item = &mut Place> {
        self.points.iter_mut().flat_map(|it| [&mut it.place].into_iter().chain(it.origin.as_deref_mut()))
    }

    pub fn overwrite(&mut self, fields: BTreeSet<&str>) {
        let meant = self.places().filter(|it| it.dropped.is_none() && fields.contains(&*it.name));
        meant.for_each(|it| it.is_overwritten = true);
        self.written.extend(fields.into_iter().map(String::from));
    }

    pub fn rename(&mut self, from: &str, to: &str) {
        self.places().for_each(|it| it.rename(from, to));
        for point in &mut self.points {
            if let Some(origin) = point.origin.take_if(|it| it.has_moved) {
                point.place = *origin;
            }
        }
        if self.written.remove(from) {
            self.written.insert(to.into());
        }
    }

    pub fn drop_field(&mut self, scope: Scope, name: &str) {
        self.places().filter(|it| it.is(name)).for_each(|it| it.dropped = Some(scope));
        self.written.remove(name);
    }

    pub fn undrop_field(&mut self, scope: Scope, name: &str) {
        for place in self.places().filter(|it| it.dropped == Some(scope)) {
            (place.name, place.dropped) = (name.into(), None);
        }
    }

    /// Leaves one point for each name: a field's latest, and of several fields the one that the primary has put there.
    pub fn settle(&mut self) {
        let mut listed = Vec::from_iter(self.points.extract_if(.., |it| it.is_listed()));
        listed.sort_by(|a, b| (&a.place.name, &a.field, b.end).cmp(&(&b.place.name, &b.field, a.end)));
        listed
            .dedup_by(|older, newer| (&older.place.name, &older.field) == (&newer.place.name, &newer.field));
        let rank = |it: &Point| (it.place.has_moved, it.end);
        listed.sort_by(|a, b| (&a.place.name, rank(b)).cmp(&(&b.place.name, rank(a))));
        let first = self.points.len();
        for point in listed {
            let name = &point.place.name;
            let is_taken = self.written.contains(name)
                || self.points[first..].last().is_some_and(|it| it.place.name == *name);
            if is_taken { &mut self.displaced } else { &mut self.points }.push(point);
        }
    }
}
