//! Aggregate states by group.
//!
//! The state of an aggregate is a value and a time, and one step combines it with another state.
//! A single row, a stretch of rows and another node's partial result all enter by that same step.

use std::cmp::Ordering;
use std::hash::BuildHasher;

use hashbrown::HashTable;
use smallvec::SmallVec;
use windlass_base::{ColumnKind, HashMap, Hasher};

use crate::{
    Aggregate, Column, Datum, Distinct, Frame, Function, Key, Moments, Numbering, Piece, Sketch, Stretch,
    Texts, Vector, as_float,
};

/// One combination of the values of the tags that are grouped by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TagGroup(u32);

/// The number of one row of the result: a [`TagGroup`] in a time bucket, [divided](Groups::divide) by any keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(pub u32);

/// The result of an [`crate::Output::Aggregate`] while it is being computed.
#[derive(Debug)]
pub struct Groups {
    /// One row for each [`TagGroup`].
    tags: Vec<Vector>,
    /// Each with a short hash of its values, so that growing reads no value.
    tag_groups: HashTable<(u32, TagGroup)>,
    /// By [`TagGroup`]: its first slot, and those after it that came in order of time, as most do.
    rising_slots: Vec<(Option<Slot>, Vec<Slot>)>,
    other_slots: HashMap<(TagGroup, i64), Slot>,
    /// By slot, before any key has divided it.
    places: Vec<(TagGroup, i64)>,
    last: Slot,
    keys: Vec<Division>,
    states: Vec<States>,
}

/// The slots that one [`Aggregate::Key`] makes of those before it.
#[derive(Debug, Default)]
struct Division {
    slots: Numbering,
    texts: Texts,
    words: HashMap<Box<str>, u64>,
}

/// One aggregate's state, by slot.
#[derive(Debug)]
struct States {
    aggregate: Aggregate,
    kind: ColumnKind,
    words: Vec<Option<u64>>,
    /// Empty unless the aggregate has a time.
    times: Vec<Option<i64>>,
    /// Empty unless the value is text.
    texts: Vec<String>,
    /// What the texts, sets or sketches take, and the parts of courses that were merged in.
    held_bytes: usize,
    sets: Vec<Distinct>,
    sketches: Vec<Sketch>,
    /// Empty unless the aggregate is of those.
    moments: Vec<Moments>,
    courses: Vec<Trail<Stretch>>,
    pieces: Vec<Trail<Piece>>,
}

/// The parts of a course, with the trail of the last.
#[derive(Debug)]
struct Trail<T>(SmallVec<[T; 1]>, Option<u64>);

impl<T: Copy> Trail<T> {
    #[inline]
    fn add(&mut self, part: T, trail: Option<u64>, then: impl FnOnce(T, T) -> T) {
        match self.0.last_mut() {
            Some(last) if trail.is_some() && trail == self.1 => *last = then(*last, part),
            _ => self.0.push(part),
        }
        self.1 = trail;
    }
}

impl Groups {
    pub fn new(tag_count: usize, aggregates: &[Aggregate]) -> Self {
        Self {
            tags: vec![Vector::new(ColumnKind::Tag); tag_count],
            tag_groups: HashTable::new(),
            rising_slots: Vec::new(),
            other_slots: HashMap::default(),
            places: Vec::new(),
            last: Slot(0),
            keys: aggregates
                .iter()
                .filter(|it| matches!(it, Aggregate::Key(_)))
                .map(|_| Division::default())
                .collect(),
            states: aggregates.iter().map(|&aggregate| States::new(aggregate)).collect(),
        }
    }

    /// The number of rows in the result so far.
    pub fn len(&self) -> usize {
        self.keys.last().map_or(self.places.len(), |key| key.slots.keys().len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Roughly the memory that the result would take.
    pub fn bytes(&self) -> usize {
        let vectors = self.tags.len() + self.states.iter().map(|it| it.aggregate.vectors()).sum::<usize>();
        let texts = self.tags.iter().map(|tag| &tag.texts).chain(self.keys.iter().map(|key| &key.texts));
        let texts = texts.map(|texts| texts.data.len());
        self.len() * (1 + vectors) * size_of::<u64>()
            + texts.chain(self.states.iter().map(|it| it.held_bytes)).sum::<usize>()
    }

    /// The group for one value of each tag.
    pub fn tag_group<'a>(&mut self, values: impl Iterator<Item = Datum<'a>> + Clone) -> TagGroup {
        let text = |value| if let Datum::Text(text) = value { Some(text) } else { None };
        let hash =
            values.clone().fold(0, |hash: u64, value| Hasher::default().hash_one((hash, text(value)))) as u32;
        let spread = |hash: u32| u64::from(hash) << 32 | u64::from(hash);
        let is_it = |&(held, group): &(u32, TagGroup)| {
            held == hash
                && self.tags.iter().zip(values.clone()).all(|(tag, value)| tag.get(group.0 as usize) == value)
        };
        if let Some(&(_, group)) = self.tag_groups.find(spread(hash), is_it) {
            return group;
        }
        let group = TagGroup(self.tag_groups.len() as u32);
        self.tag_groups.insert_unique(spread(hash), (hash, group), |&(hash, _)| spread(hash));
        self.rising_slots.push((None, Vec::new()));
        self.tags.iter_mut().zip(values).for_each(|(tag, value)| tag.push(value));
        group
    }

    /// The result row for `group` in the bucket that starts at `time`, created if need be.
    #[inline]
    pub fn slot(&mut self, group: TagGroup, time: i64) -> Slot {
        // Series walk the same buckets in the same order, which mostly spares the hash lookup.
        let guess = self.last.0 + 1;
        if self.places.get(guess as usize) == Some(&(group, time)) {
            self.last = Slot(guess);
        } else if self.places.get(self.last.0 as usize) != Some(&(group, time)) {
            self.last = self.look_up(group, time);
        }
        self.last
    }

    fn look_up(&mut self, group: TagGroup, time: i64) -> Slot {
        let new = Slot(self.places.len() as u32);
        let ((first, later), start_of) =
            (&mut self.rising_slots[group.0 as usize], |slot: &Slot| self.places[slot.0 as usize].1);
        let slot = match *first.get_or_insert(new) {
            first if first == new || start_of(&first) == time => first,
            first if start_of(later.last().unwrap_or(&first)) < time => {
                later.push(new);
                new
            }
            _ => match later.binary_search_by_key(&time, start_of) {
                Ok(index) => later[index],
                Err(_) => *self.other_slots.entry((group, time)).or_insert(new),
            },
        };
        if slot == new {
            self.places.push((group, time));
            if self.keys.is_empty() {
                self.states.iter_mut().for_each(States::add_slot);
            }
        }
        slot
    }

    /// The word that stands for a value of the `key`th key.
    #[inline]
    pub fn word_of(&mut self, key: usize, value: Datum<'_>) -> Option<u64> {
        let Division { texts, words, .. } = &mut self.keys[key];
        match value {
            Datum::Null => None,
            Datum::Word(word) => Some(word),
            Datum::Text(text) if let Some(&word) = words.get(text) => Some(word),
            Datum::Text(text) => Some(*words.entry(text.into()).or_insert(texts.push(text))),
        }
    }

    /// Takes each of `slots` to its part that has the next of `words` in the `key`th key. They are rows of the result once
    /// every key has had its turn, in order.
    #[inline]
    pub fn divide(&mut self, key: usize, slots: &mut [Slot], words: impl Iterator<Item = Option<u64>>) {
        let (before, numbering) = (self.len(), &mut self.keys[key].slots);
        for (slot, word) in slots.iter_mut().zip(words) {
            slot.0 = numbering.number::<true>(Key::new(slot.0 as usize, word)) as u32;
        }
        (before..self.len()).for_each(|_| self.states.iter_mut().for_each(States::add_slot));
    }

    /// Gives the aggregate at `index` one row, in which `value` looks up a column.
    #[inline]
    pub fn add_row<'a>(&mut self, slot: Slot, index: usize, time: i64, value: impl Fn(Column) -> Datum<'a>) {
        let float = |column: Column| {
            if let Datum::Word(word) = value(column) { Some(as_float(column.kind, word)) } else { None }
        };
        let state = match self.states[index].aggregate {
            Aggregate::CountRows => Datum::Word(1),
            Aggregate::MinTime | Aggregate::MaxTime => Datum::Word(time as u64),
            Aggregate::Of(Function::Count, column) => Datum::Word((value(column) != Datum::Null).into()),
            Aggregate::Of(Function::FloatSum, column) => {
                float(column).map_or(Datum::Null, |it| Datum::Word(it.to_bits()))
            }
            Aggregate::Of(_, column) => value(column),
            Aggregate::Moments(x, y) if let Some((x, y)) = float(x).zip(float(y)) => {
                return self.merge_moments(slot, index, Moments::of_words(&[x.to_bits()], &[y.to_bits()]));
            }
            Aggregate::Course { column, .. } if let Some(value) = float(column) => {
                return self.add_stretch(slot, index, Stretch::of_point(time, value), None);
            }
            Aggregate::Pieces(column, _) if let Some(value) = float(column) => {
                return self.add_piece(slot, index, Piece::of_point((time, value)), None);
            }
            Aggregate::Distinct(column) | Aggregate::Sketch(column)
                if let Datum::Word(word) = value(column) =>
            {
                return self.add_words(slot, index, &[word]);
            }
            _ => return,
        };
        self.update(slot, index, state, time);
    }

    /// As [`Self::update`], for [`Aggregate::Distinct`] and [`Aggregate::Sketch`].
    pub fn add_words(&mut self, slot: Slot, index: usize, words: &[u64]) {
        self.states[index].grow(slot.0 as usize, |states, slot| match states.aggregate {
            Aggregate::Distinct(column) => states.sets[slot].add(column.kind, words),
            _ => states.sketches[slot].add(words.iter().copied().map(f64::from_bits)),
        });
    }

    /// Combines the state of the aggregate at `index` with the state of some other rows.
    /// `time` matters only if the aggregate has one.
    #[inline]
    pub fn update(&mut self, slot: Slot, index: usize, value: Datum<'_>, time: i64) {
        self.states[index].update(slot.0 as usize, value, time);
    }

    /// As [`Self::update`] for many slots of a count or a sum.
    #[inline]
    pub fn add(&mut self, index: usize, amounts: impl Iterator<Item = (Slot, u64)>) {
        let States { kind, words, .. } = &mut self.states[index];
        let (kind, words) = (*kind, &mut words[..]);
        amounts.for_each(|(slot, amount)| add(kind, &mut words[slot.0 as usize], amount));
    }

    /// As [`Self::update`], for [`Aggregate::Moments`].
    #[inline]
    pub fn merge_moments(&mut self, slot: Slot, index: usize, moments: Moments) {
        let held = &mut self.states[index].moments[slot.0 as usize];
        *held = held.merge(moments);
    }

    /// As [`Self::update`], for [`Aggregate::Course`]. Stretches that are given the same `trail` follow one another in
    /// their series with no point between them, and are joined at once.
    #[inline]
    pub fn add_stretch(&mut self, slot: Slot, index: usize, stretch: Stretch, trail: Option<u64>) {
        self.states[index].courses[slot.0 as usize].add(stretch, trail, Stretch::then);
    }

    /// Likewise for [`Aggregate::Pieces`].
    #[inline]
    pub fn add_piece(&mut self, slot: Slot, index: usize, piece: Piece, trail: Option<u64>) {
        if let States { aggregate: Aggregate::Pieces(_, measure), pieces, .. } = &mut self.states[index] {
            pieces[slot.0 as usize].add(piece, trail, |piece, next| measure.then(piece, next));
        }
    }

    /// For each row of a partial result of the same shape, its row in this one.
    pub fn slots_of(&mut self, frame: &Frame) -> Vec<usize> {
        let tags = &frame.vectors[..self.tags.len()];
        let mut slots = Vec::with_capacity(frame.len());
        let mut group = TagGroup(0);
        for (row, &time) in frame.time.iter().enumerate() {
            if row == 0 || tags.iter().any(|tag| tag.get(row) != tag.get(row - 1)) {
                group = self.tag_group(tags.iter().map(|tag| tag.get(row)));
            }
            slots.push(self.slot(group, time));
        }
        for (key, position) in self.key_vectors().into_iter().enumerate() {
            let words = Vec::from_iter(
                (0..frame.len()).map(|row| self.word_of(key, frame.vectors[position].get(row))),
            );
            self.divide(key, &mut slots, words.into_iter());
        }
        slots.into_iter().map(|slot| slot.0 as usize).collect()
    }

    /// Where each key is among the vectors of a frame.
    fn key_vectors(&self) -> Vec<usize> {
        let mut next = self.tags.len();
        let position = |states: &States| {
            next += states.aggregate.vectors();
            matches!(states.aggregate, Aggregate::Key(_)).then_some(next - 1)
        };
        self.states.iter().filter_map(position).collect()
    }

    /// Merges a partial result of the same shape.
    pub fn push(&mut self, frame: &Frame) {
        let (slots, values) = (self.slots_of(frame), &frame.vectors[self.tags.len()..]);
        let mut next = 0;
        for states in &mut self.states {
            let own = &values[next..next + states.aggregate.vectors()];
            next += own.len();
            if let Aggregate::Moments(..) = states.aggregate {
                for (row, &slot) in slots.iter().enumerate() {
                    let parts = std::array::from_fn(|part| f64::from_bits(own[part].words[row]));
                    states.moments[slot] = states.moments[slot].merge(Moments::from_parts(parts));
                }
                continue;
            }
            if states.is_list() {
                for (row, &slot) in slots.iter().enumerate() {
                    let Datum::Text(text) = own[0].get(row) else { continue };
                    states.grow(slot, |states, slot| match states.aggregate {
                        Aggregate::Distinct(_) => states.sets[slot].merge(text),
                        Aggregate::Sketch(_) => states.sketches[slot].merge(text),
                        Aggregate::Pieces(..) => states.pieces[slot].0.extend(Piece::list(text)),
                        _ => states.courses[slot].0.extend(Stretch::from_text(text)),
                    });
                }
                continue;
            }
            let (value, times) = (&own[0], own.get(1));
            for (row, &slot) in slots.iter().enumerate() {
                match times {
                    Some(times) if !times.valid[row] => {}
                    _ => {
                        states.update(slot, value.get(row), times.map_or(0, |times| times.words[row] as i64))
                    }
                }
            }
        }
    }

    pub fn finish(mut self) -> Frame {
        let (mut vectors, mut keys) = (Vec::new(), self.undivide());
        for Vector { kind, words, valid, texts } in self.tags {
            let groups = || self.places.iter().map(|(group, _)| group.0 as usize);
            let words = groups().map(|group| words[group]).collect();
            vectors.push(Vector { kind, words, valid: groups().map(|group| valid[group]).collect(), texts });
        }
        for mut states in self.states {
            if let Aggregate::Moments(..) = states.aggregate {
                vectors.extend((0..Moments::PARTS).map(|part| Vector {
                    words: states.moments.iter().map(|moments| moments.parts()[part].to_bits()).collect(),
                    valid: states.moments.iter().map(|_| true).collect(),
                    ..Vector::new(ColumnKind::Float)
                }));
                continue;
            }
            let mut values = Vector::new(states.kind);
            if let Aggregate::Key(_) = states.aggregate {
                values = Vector { kind: states.kind, ..keys.pop().expect("there is one for each") };
            } else if states.is_list() {
                (0..self.places.len()).for_each(|slot| values.push(Datum::Text(&states.take_text(slot))));
            } else if values.is_text() {
                (0..self.places.len()).for_each(|slot| values.push(states.get(slot)));
            } else {
                values = vector_of(states.kind, states.words.iter().copied());
            }
            vectors.push(values);
            if states.aggregate.has_time() {
                vectors.push(vector_of(
                    ColumnKind::Integer,
                    states.times.iter().map(|it| it.map(i64::cast_unsigned)),
                ));
            }
        }
        Frame { time: self.places.iter().map(|&(_, time)| time).collect(), vectors }
    }

    /// Gives each row of the result its own entry in `places`. Returns the values of the keys, the last key's first.
    fn undivide(&mut self) -> Vec<Vector> {
        if self.keys.is_empty() {
            return Vec::new();
        }
        let (mut slots, mut vectors) = (Vec::from_iter(0..self.len()), Vec::new());
        while let Some(Division { slots: numbering, texts, .. }) = self.keys.pop() {
            let words = slots.iter().map(|&slot| numbering.keys()[slot].parts().1);
            vectors.push(Vector { texts, ..vector_of(ColumnKind::Integer, words) });
            slots.iter_mut().for_each(|slot| *slot = numbering.keys()[*slot].parts().0);
        }
        self.places = slots.into_iter().map(|slot| self.places[slot]).collect();
        vectors
    }
}

fn vector_of(kind: ColumnKind, words: impl Iterator<Item = Option<u64>> + Clone) -> Vector {
    let valid = words.clone().map(|word| word.is_some()).collect();
    Vector { words: words.map(Option::unwrap_or_default).collect(), valid, ..Vector::new(kind) }
}

#[inline]
fn add(kind: ColumnKind, sum: &mut Option<u64>, amount: u64) {
    *sum = Some(match *sum {
        None => amount,
        Some(sum) if kind == ColumnKind::Float => (f64::from_bits(sum) + f64::from_bits(amount)).to_bits(),
        Some(sum) => sum.wrapping_add(amount),
    });
}

impl States {
    fn new(aggregate: Aggregate) -> Self {
        Self {
            aggregate,
            kind: aggregate.kind(),
            words: Vec::new(),
            times: Vec::new(),
            texts: Vec::new(),
            held_bytes: 0,
            sets: Vec::new(),
            sketches: Vec::new(),
            moments: Vec::new(),
            courses: Vec::new(),
            pieces: Vec::new(),
        }
    }

    fn add_slot(&mut self) {
        let counts = matches!(self.aggregate, Aggregate::CountRows | Aggregate::Of(Function::Count, _));
        self.words.push(counts.then_some(0));
        if self.aggregate.has_time() {
            self.times.push(None);
        }
        match self.aggregate {
            Aggregate::Moments(..) => self.moments.push(Moments::default()),
            Aggregate::Course { .. } => self.courses.push(Trail(SmallVec::new(), None)),
            Aggregate::Pieces(..) => self.pieces.push(Trail(SmallVec::new(), None)),
            Aggregate::Distinct(_) => self.sets.push(Distinct::default()),
            Aggregate::Sketch(_) => self.sketches.push(Sketch::default()),
            _ if matches!(self.kind, ColumnKind::Tag | ColumnKind::String) => self.texts.push(String::new()),
            _ => {}
        }
    }

    /// Whether a state is of any length, and so is sent as text.
    fn is_list(&self) -> bool {
        matches!(
            self.aggregate,
            Aggregate::Course { .. } | Aggregate::Distinct(_) | Aggregate::Sketch(_) | Aggregate::Pieces(..)
        )
    }

    fn take_text(&mut self, slot: usize) -> String {
        match self.aggregate {
            Aggregate::Distinct(_) => std::mem::take(&mut self.sets[slot]).to_text(),
            Aggregate::Sketch(_) => std::mem::take(&mut self.sketches[slot]).into_text(),
            Aggregate::Pieces(..) => {
                let mut text = String::with_capacity(2 * size_of::<Piece>());
                self.pieces[slot].0.iter().for_each(|piece| piece.put(&mut text));
                text
            }
            _ => Stretch::to_text(&self.courses[slot].0),
        }
    }

    /// Counts what `add` makes such a state take.
    fn grow(&mut self, slot: usize, add: impl FnOnce(&mut Self, usize)) {
        let bytes = |states: &Self| {
            states.sets.get(slot).map_or(0, Distinct::bytes)
                + states.sketches.get(slot).map_or(0, Sketch::bytes)
                + states.courses.get(slot).map_or(0, |it| size_of_val(&it.0[..]))
                + states.pieces.get(slot).map_or(0, |it| size_of_val(&it.0[..]))
        };
        let before = bytes(self);
        add(self, slot);
        self.held_bytes = self.held_bytes + bytes(self) - before;
    }

    #[inline]
    fn get(&self, slot: usize) -> Datum<'_> {
        match self.words[slot] {
            None => Datum::Null,
            Some(word) => self.texts.get(slot).map_or(Datum::Word(word), |text| Datum::Text(text)),
        }
    }

    #[inline]
    fn update(&mut self, slot: usize, value: Datum<'_>, time: i64) {
        let function = match self.aggregate {
            Aggregate::CountRows => Function::Count,
            Aggregate::MinTime => Function::Min,
            Aggregate::MaxTime => Function::Max,
            Aggregate::Of(function, _) => function,
            Aggregate::Key(_) => return,
            Aggregate::Moments(..)
            | Aggregate::Course { .. }
            | Aggregate::Distinct(_)
            | Aggregate::Sketch(_)
            | Aggregate::Pieces(..) => {
                unreachable!("its state is more than one value")
            }
        };
        match (function, value) {
            (Function::Count | Function::Sum | Function::FloatSum, Datum::Word(word)) => {
                add(self.kind, &mut self.words[slot], word);
            }
            (Function::FirstRow | Function::LastRow, _) => self.select(function, slot, value, time),
            (_, Datum::Null) => {}
            _ => self.select(function, slot, value, time),
        }
    }

    /// Keeps the better of the state and the candidate.
    fn select(&mut self, function: Function, slot: usize, value: Datum<'_>, time: i64) {
        let (held, held_time) = (self.get(slot), self.times.get(slot).copied().flatten());
        let later = held_time.map_or(Ordering::Equal, |held| time.cmp(&held));
        let order =
            if later.is_eq() { value.total_compare(held, self.kind) } else { value.compare(held, self.kind) };
        if !function.prefers(order, later) && (held != Datum::Null || held_time.is_some()) {
            return;
        }
        self.words[slot] = match value {
            Datum::Null => None,
            Datum::Word(word) => Some(word),
            Datum::Text(text) => {
                self.held_bytes = self.held_bytes - self.texts[slot].len() + text.len();
                text.clone_into(&mut self.texts[slot]);
                Some(0)
            }
        };
        if let Some(held) = self.times.get_mut(slot) {
            *held = Some(time);
        }
    }
}
