//! A table's columns, arranged for recognising them in text.
//!
//! Each column remembers which one followed it last time. Checking that guess is one comparison
//! of known length, with no search for the name's end and no hash. After a wrong guess the next
//! few columns are tried, in case some were left out, and then a hash table.
//!
//! With tens of thousands of tables a layout is rarely in cache when its line arrives, so it is
//! three flat arrays, two of them read front to back. Tables with the same columns can share those,
//! as when each device has a table of its own: see [`Twins`].

use std::hash::Hasher;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use foldhash::SharedSeed;
use foldhash::fast::FoldHasher;
use windlass_base::{ColumnId, ColumnKind, TableId};

use crate::text::Token;
use crate::window::{self, Vectors, WINDOW, Window};

/// How many expected columns a line may pass over before its next name is looked up.
const MAX_OMITTED: usize = 4;
/// The fewest and the most columns in a [`Stretch`]. Fewer are read as quickly one by one.
pub(crate) const MIN_STRETCH: u8 = 12;
pub(crate) const MAX_STRETCH: usize = u8::MAX as usize;

/// What the [`Encoder`](crate::Encoder) needs to know about one table. Threads may share it.
#[derive(Clone, Debug)]
pub struct Layout {
    table: TableId,
    pub(crate) columns: Arc<Columns>,
}

#[derive(Debug)]
pub(crate) struct Columns {
    /// The first stands for the start of a line and matches no name.
    slots: Box<[Slot]>,
    /// Each name as a line would spell it, then `=`. [`WINDOW`] bytes of padding end it.
    spellings: Box<[u8]>,
    /// The code of each slot's kind.
    kinds: Box<[u8]>,
    /// Slot numbers by the hash of their spelling, probed linearly; zero is vacant.
    index: Box<[u32]>,
    seed: u64,
}

#[derive(Debug)]
pub(crate) struct Slot {
    pub column: ColumnId,
    pub kind: ColumnKind,
    offset: u32,
    /// The length of the spelling, with its `=`.
    length: u16,
    /// The length of the [`Stretch`] that begins here.
    stretch: u8,
    /// Only ever a guess, so threads may race on it.
    next: AtomicU32,
}

/// Fields that follow each other both in a layout and by their IDs. None is a string, or has an escape in its name.
#[derive(Clone, Copy)]
#[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "it is read by wide vectors only"))]
pub(crate) struct Stretch<'a> {
    pub first: ColumnId,
    /// The code of each one's kind.
    pub kinds: &'a [u8],
    pub spellings: &'a [u8],
}

impl Slot {
    /// Makes `number` the guess after this, if the line has `lessons` left.
    #[inline(always)]
    pub(crate) fn learn(&self, number: u32, lessons: &mut u32) {
        if *lessons > 0 {
            *lessons -= 1;
            self.next.store(number, Relaxed);
        }
    }
}

impl Layout {
    /// A layout without columns. `seed` keys its hash table, so that names cannot be chosen to collide.
    pub fn new(table: TableId, seed: u64) -> Self {
        let start = Slot {
            column: ColumnId(0),
            kind: ColumnKind::Tag,
            offset: 0,
            length: 0,
            stretch: 0,
            next: 0.into(),
        };
        let columns = Columns {
            slots: [start].into(),
            spellings: [b'\n'; WINDOW].into(),
            kinds: [0].into(),
            index: [0].into(),
            seed,
        };
        Self { table, columns: Arc::new(columns) }
    }

    /// A copy with more columns, best given in the order that lines use. It keeps what has been
    /// learnt, and the old columns are only copied, which matters when a wide table keeps growing.
    #[must_use]
    pub fn with<'a>(&self, columns: impl IntoIterator<Item = (&'a str, ColumnId, ColumnKind)>) -> Self {
        Self { table: self.table, columns: Arc::new(self.columns.with(columns)) }
    }

    pub fn table(&self) -> TableId {
        self.table
    }

    /// The column called `name`, if there is one.
    pub fn column(&self, name: &str) -> Option<(ColumnId, ColumnKind)> {
        let slot = self.columns.slot(self.columns.find_name(name.as_bytes(), &mut Vec::new())?);
        Some((slot.column, slot.kind))
    }

    pub fn kind(&self, name: &str) -> Option<ColumnKind> {
        self.column(name).map(|(_, kind)| kind)
    }

    /// Whether the one is a clone of the other.
    #[inline]
    pub fn is(&self, other: &Self) -> bool {
        self.table == other.table && Arc::ptr_eq(&self.columns, &other.columns)
    }

    /// The memory held, for caches to count.
    pub fn heap_bytes(&self) -> usize {
        let Columns { slots, spellings, kinds, index, .. } = &*self.columns;
        size_of_val(&**slots) + spellings.len() + kinds.len() + size_of_val(&**index)
    }
}

/// Finds an earlier layout with the same columns as a new one. It remembers one for each of a fixed number
/// of hashes, and keeps none alive.
pub struct Twins(Box<[Weak<Columns>]>);

impl Default for Twins {
    fn default() -> Self {
        const PLACES: usize = 1024;
        Self(std::iter::repeat_with(Weak::new).take(PLACES).collect())
    }
}

impl Twins {
    /// Gives `layout` the columns of its twin, which are likelier to be in the processor's cache.
    pub fn share(&mut self, layout: &mut Layout) {
        let new = &layout.columns;
        let place = &mut self.0[new.hash(&new.spellings) % self.0.len()];
        let meaning = |slot: &Slot| (slot.column, slot.kind, slot.length);
        let is_twin = |old: &Arc<Columns>| {
            old.spellings == new.spellings && old.slots.iter().map(meaning).eq(new.slots.iter().map(meaning))
        };
        match place.upgrade().filter(is_twin) {
            Some(twin) => layout.columns = twin,
            None => *place = Arc::downgrade(new),
        }
    }
}

impl Columns {
    fn with<'a>(&self, columns: impl IntoIterator<Item = (&'a str, ColumnId, ColumnKind)>) -> Self {
        let (old_spellings, padding) = self.spellings.split_at(self.spellings.len() - WINDOW);
        let (mut slots, mut spellings) = (Vec::new(), Vec::new());
        for (name, column, kind) in columns {
            let start = spellings.len();
            spell(name.as_bytes(), &mut spellings);
            if !reads_back(&spellings[start..], name) {
                spellings.truncate(start);
                continue;
            }
            let offset = u32::try_from(old_spellings.len() + start).expect("a table's names are under 4 GiB");
            let next = ((self.slots.len() + slots.len() + 1) as u32).into();
            let is_plain =
                !matches!(kind, ColumnKind::Tag | ColumnKind::String) && !spellings[start..].contains(&b'\\');
            slots.push(Slot {
                column,
                kind,
                offset,
                length: (spellings.len() - start) as u16,
                stretch: is_plain.into(),
                next,
            });
        }
        if let Some(last) = slots.last() {
            last.next.store(0, Relaxed);
        }
        let copy = |slot: &Slot| Slot { next: slot.next.load(Relaxed).into(), ..*slot };
        let mut slots: Box<[_]> = self.slots.iter().map(copy).chain(slots).collect();
        let mut after = (ColumnId(0), 0u8);
        for slot in slots.iter_mut().rev() {
            let goes_on = if after.0.0.checked_sub(1) == Some(slot.column.0) { after.1 } else { 0 };
            slot.stretch = if slot.stretch > 0 { goes_on.saturating_add(1) } else { 0 };
            after = (slot.column, slot.stretch);
        }
        let kinds = slots.iter().map(|slot| slot.kind as u8).collect();
        if slots.len() > self.slots.len() {
            let _ = slots[self.slots.len() - 1].next.compare_exchange(
                0,
                self.slots.len() as u32,
                Relaxed,
                Relaxed,
            );
        }
        let (index, indexed) = match (slots.len() * 3 / 2).next_power_of_two() {
            size if size == self.index.len() => (self.index.clone(), self.slots.len()),
            size => (vec![0; size].into(), 1),
        };
        let spellings = [old_spellings, &spellings, padding].concat().into();
        let mut layout = Self { slots, spellings, kinds, index, ..*self };
        for number in indexed..layout.slots.len() {
            let spelling = layout.spelling(&layout.slots[number]);
            let vacant = layout.probe(spelling, |_| false);
            layout.index[vacant] = number as u32;
        }
        layout
    }

    #[inline(always)]
    pub(crate) fn slot(&self, number: u32) -> &Slot {
        &self.slots[number as usize]
    }

    /// Of one of its own slots.
    #[inline(always)]
    pub(crate) fn number_of(&self, slot: &Slot) -> u32 {
        self.slots.element_offset(slot).expect("the slot is of this layout") as u32
    }

    /// The column whose spelling starts `text`, and the length of that, unless the window is too short for it.
    /// It makes no call.
    #[inline(always)]
    pub(crate) fn recognise<'a>(
        &'a self,
        vectors: impl Vectors,
        previous: &Slot,
        text: &Window,
        lessons: &mut u32,
    ) -> Option<(&'a Slot, usize)> {
        let mut slot = self.after(previous);
        if let Some(length) = self.spelt_in(vectors, slot, text) {
            return Some((slot, length));
        }
        // Fields that are only left out teach nothing: the next line may have them again.
        for _ in 0..if *lessons > 0 { MAX_OMITTED } else { 0 } {
            slot = self.after(slot);
            if let Some(length) = self.spelt_in(vectors, slot, text) {
                return Some((slot, length));
            }
        }
        // Nearly always the first `=` ends the name. Whatever matches a spelling is a whole name.
        let spelling = text.get(..=window::find(text, b'=').trailing_zeros() as usize)?;
        let number = self.index
            [self.probe(spelling, |slot| self.spelt_in(vectors, slot, text) == Some(spelling.len()))];
        (number != 0).then(|| {
            previous.learn(number, lessons);
            (self.slot(number), spelling.len())
        })
    }

    /// The stretch that begins with the column that last followed `previous`, and the number of its first slot.
    #[inline(always)]
    pub(crate) fn stretch_after(&self, previous: &Slot) -> Option<(Stretch<'_>, u32)> {
        let number = previous.next.load(Relaxed);
        let Slot { column: first, offset, stretch, .. } = *self.slot(number);
        let numbers = number as usize..number as usize + usize::from(stretch);
        let last = &self.slots[numbers.end.checked_sub(1).filter(|_| stretch >= MIN_STRETCH)?];
        let spellings = &self.spellings[offset as usize..last.offset as usize + usize::from(last.length)];
        Some((Stretch { first, kinds: &self.kinds[numbers], spellings }, number))
    }

    /// The column that last followed `previous`, and the length of its spelling, if that starts `text`.
    pub(crate) fn guess(&self, previous: &Slot, text: &[u8]) -> Option<(&Slot, usize)> {
        let slot = self.after(previous);
        (slot.length > 0 && text.starts_with(self.spelling(slot))).then_some((slot, slot.length.into()))
    }

    #[inline(always)]
    fn after(&self, previous: &Slot) -> &Slot {
        self.slot(previous.next.load(Relaxed))
    }

    /// The length of a slot's spelling, if it starts `text`.
    #[inline(always)]
    fn spelt_in(&self, vectors: impl Vectors, slot: &Slot, text: &Window) -> Option<usize> {
        let (spelling, length) =
            (window::at(&self.spellings, slot.offset as usize)?, usize::from(slot.length));
        let same = vectors.equal(text, spelling).trailing_ones() as usize;
        (length.wrapping_sub(1) < same).then_some(length)
    }

    /// Finds a column by its unescaped name.
    pub(crate) fn find_name(&self, name: &[u8], scratch: &mut Vec<u8>) -> Option<u32> {
        scratch.clear();
        spell(name, scratch);
        Some(self.index[self.probe(scratch, |slot| self.spelling(slot) == scratch)])
            .filter(|&number| number != 0)
    }

    /// The place in the index whose slot `has` this spelling, or else the vacant one where it belongs.
    #[inline(always)]
    fn probe(&self, spelling: &[u8], has: impl Fn(&Slot) -> bool) -> usize {
        let mut place = self.hash(spelling);
        loop {
            place &= self.index.len() - 1;
            if self.index[place] == 0 || has(self.slot(self.index[place])) {
                return place;
            }
            place += 1;
        }
    }

    #[inline(always)]
    fn hash(&self, text: &[u8]) -> usize {
        let mut hasher = FoldHasher::with_seed(self.seed, SharedSeed::global_fixed());
        hasher.write(text);
        hasher.finish() as usize
    }

    #[inline(always)]
    fn spelling(&self, slot: &Slot) -> &[u8] {
        &self.spellings[slot.offset as usize..][..usize::from(slot.length)]
    }
}

/// Appends `name` as clients write it, and `=`.
fn spell(name: &[u8], out: &mut Vec<u8>) {
    let can_escape = |byte: &u8| Token::ColumnName.can_escape(*byte);
    for (index, byte) in name.iter().enumerate() {
        if can_escape(byte) && (*byte != b'\\' || name.get(index + 1).is_some_and(can_escape)) {
            out.push(b'\\');
        }
        out.push(*byte);
    }
    out.push(b'=');
}

/// Whether a line can name this column at all. A guess must never match text that the lexer refuses.
fn reads_back(spelling: &[u8], name: &str) -> bool {
    let nameable = !name.is_empty() && name != "time" && name.len() <= crate::MAX_NAME_BYTES;
    nameable
        && Token::ColumnName.read(spelling, 0, &mut Vec::new()) == Ok((name.as_bytes(), spelling.len() - 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tables_with_the_same_names_ids_and_kinds_are_twins() {
        let mut twins = Twins::default();
        let mut layout = |table, name, id, kind| {
            let mut layout = Layout::new(TableId(table), 1).with([(name, ColumnId(id), kind)]);
            twins.share(&mut layout);
            layout
        };
        for (name, id, kind, twin) in [
            ("a", 0, ColumnKind::Float, true),
            ("b", 0, ColumnKind::Float, false),
            ("a", 1, ColumnKind::Float, false),
            ("a", 0, ColumnKind::Integer, false),
        ] {
            let (first, second) = (layout(1, "a", 0, ColumnKind::Float), layout(2, name, id, kind));
            assert_eq!((Arc::ptr_eq(&first.columns, &second.columns), second.table()), (twin, TableId(2)));
        }
    }
}
