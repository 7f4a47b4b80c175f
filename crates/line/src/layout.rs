//! A table's columns, arranged for recognising them in text.
//!
//! Each column remembers which one followed it last time. Checking that guess is one comparison
//! of known length, with no search for the name's end and no hash. A wrong guess falls back on a
//! hash table.
//!
//! With tens of thousands of tables a layout is rarely in cache when its line arrives, so it is
//! three flat arrays, two of them read front to back.

use std::hash::Hasher;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::SharedSeed;
use foldhash::fast::FoldHasher;
use windlass_base::{ColumnId, ColumnKind, TableId};

use crate::text::Token;

/// Names up to this long, with their `=`, are compared without a loop or a call.
const WINDOW: usize = 32;

/// What the [`Encoder`](crate::Encoder) needs to know about one table. Threads may share it.
#[derive(Debug)]
pub struct Layout {
    table: TableId,
    /// The first stands for the start of a line and matches no name.
    slots: Box<[Slot]>,
    /// Each name as a line would spell it, then `=`. [`WINDOW`] bytes of padding end it.
    spellings: Box<[u8]>,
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
    /// Only ever a guess, so threads may race on it.
    next: AtomicU32,
}

impl Layout {
    /// A layout without columns. `seed` keys its hash table, so that names cannot be chosen to collide.
    pub fn new(table: TableId, seed: u64) -> Self {
        let start = Slot { column: ColumnId(0), kind: ColumnKind::Tag, offset: 0, length: 1, next: 0.into() };
        Self { table, slots: [start].into(), spellings: [b'\n'; 1 + WINDOW].into(), index: [0].into(), seed }
    }

    /// A copy with more columns, best given in the order that lines use. It keeps what has been
    /// learnt, and the old columns are only copied, which matters when a wide table keeps growing.
    #[must_use]
    pub fn with<'a>(&self, columns: impl IntoIterator<Item = (&'a str, ColumnId, ColumnKind)>) -> Self {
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
            slots.push(Slot { column, kind, offset, length: (spellings.len() - start) as u16, next });
        }
        if let Some(last) = slots.last() {
            last.next.store(0, Relaxed);
        }
        let copy = |slot: &Slot| Slot { next: slot.next.load(Relaxed).into(), ..*slot };
        let slots: Box<[_]> = self.slots.iter().map(copy).chain(slots).collect();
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
        let mut layout = Self { slots, spellings, index, ..*self };
        for number in indexed..layout.slots.len() {
            let vacant = layout.probe(layout.spelling(&layout.slots[number]));
            layout.index[vacant] = number as u32;
        }
        layout
    }

    pub fn table(&self) -> TableId {
        self.table
    }

    /// The kind of the column called `name`, if there is one.
    pub fn kind(&self, name: &str) -> Option<ColumnKind> {
        self.find_name(name.as_bytes(), &mut Vec::new()).map(|number| self.slot(number).kind)
    }

    /// The memory held, for caches to count.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.slots) + self.spellings.len() + size_of_val(&*self.index)
    }

    #[inline(always)]
    pub(crate) fn slot(&self, number: u32) -> &Slot {
        &self.slots[number as usize]
    }

    /// If the column that last followed `previous` is named at `at`: its slot, and where its value starts.
    #[inline(always)]
    pub(crate) fn guess(&self, previous: &Slot, body: &[u8], at: usize) -> Option<(&Slot, usize)> {
        let number = previous.next.load(Relaxed);
        let slot = self.slot(number);
        let length = usize::from(slot.length);
        let matches =
            match (body.get(at..)?.first_chunk(), self.spellings[slot.offset as usize..].first_chunk()) {
                (Some(text), Some(spelling)) if length <= WINDOW => common_prefix(text, spelling) >= length,
                _ => body[at..].starts_with(self.spelling(slot)),
            };
        (matches && number != 0).then_some((slot, at + length))
    }

    /// Makes `number` the guess after `previous`.
    pub(crate) fn learn(&self, previous: &Slot, number: u32) {
        previous.next.store(number, Relaxed);
    }

    /// Finds a column by text that ends in `=`, if it is spelt the usual way.
    #[inline]
    pub(crate) fn find_spelling(&self, spelling: &[u8]) -> Option<u32> {
        Some(self.index[self.probe(spelling)]).filter(|&number| number != 0)
    }

    /// Finds a column by its unescaped name.
    pub(crate) fn find_name(&self, name: &[u8], scratch: &mut Vec<u8>) -> Option<u32> {
        scratch.clear();
        spell(name, scratch);
        self.find_spelling(scratch)
    }

    /// The place in the index that holds `spelling`, or else the vacant one where it belongs.
    #[inline]
    fn probe(&self, spelling: &[u8]) -> usize {
        let mut hasher = FoldHasher::with_seed(self.seed, SharedSeed::global_fixed());
        hasher.write(spelling);
        let mut place = hasher.finish() as usize;
        loop {
            place &= self.index.len() - 1;
            let number = self.index[place];
            if number == 0 || self.spelling(self.slot(number)) == spelling {
                return place;
            }
            place += 1;
        }
    }

    #[inline(always)]
    fn spelling(&self, slot: &Slot) -> &[u8] {
        &self.spellings[slot.offset as usize..][..usize::from(slot.length)]
    }
}

/// How many leading bytes are equal.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn common_prefix(a: &[u8; WINDOW], b: &[u8; WINDOW]) -> usize {
    use std::arch::x86_64::{_mm_cmpeq_epi8, _mm_loadu_si128, _mm_movemask_epi8};
    let equal = |at: usize| {
        // SAFETY: every x86-64 processor has SSE2, and `at` is 0 or 16, which leaves 16 bytes to load.
        unsafe {
            let (a, b) = (_mm_loadu_si128(a[at..].as_ptr().cast()), _mm_loadu_si128(b[at..].as_ptr().cast()));
            _mm_movemask_epi8(_mm_cmpeq_epi8(a, b)) as u32
        }
    };
    (equal(0) | equal(16) << 16).trailing_ones() as usize
}

/// How many leading bytes are equal.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn common_prefix(a: &[u8; WINDOW], b: &[u8; WINDOW]) -> usize {
    let half = |bytes: &[u8; WINDOW], index: usize| u128::from_le_bytes(bytes.as_chunks().0[index]);
    let [low, high] = [0, 1].map(|index| (half(a, index) ^ half(b, index)).trailing_zeros() as usize / 8);
    low + if low == 16 { high } else { 0 }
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
