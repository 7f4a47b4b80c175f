//! A column of tags. Most values are short, and then all of one is in the 16 bytes of its view.

use std::hash::BuildHasher;

use arrow::array::{Array, MAX_INLINE_VIEW_LEN, StringViewArray};
use windlass_line::spell::is_spellable;

const VIEW_BYTES: usize = size_of::<u128>();
/// A view begins with its length.
const LENGTH_BYTES: usize = size_of::<u32>();

/// NULL is empty here, and a row lacks a tag that is empty.
pub(crate) struct Tags(pub StringViewArray);

impl Tags {
    pub fn text(&self, row: usize) -> &str {
        if self.0.is_valid(row) { self.0.value(row) } else { "" }
    }

    /// `None` for a long one. Arrow fills the rest of a short one's view with zeros, so equal values have equal views.
    #[inline(always)]
    fn short(&self, row: usize) -> Option<u128> {
        let view = if self.0.nulls().is_none_or(|it| it.is_valid(row)) { self.0.views()[row] } else { 0 };
        (view as u32 <= MAX_INLINE_VIEW_LEN).then_some(view)
    }

    #[inline(always)]
    pub fn bytes(&self, row: usize) -> &[u8] {
        match self.short(row) {
            Some(view) => &self.0.views().inner()[row * VIEW_BYTES + LENGTH_BYTES..][..view as u32 as usize],
            None => self.text(row).as_bytes(),
        }
    }

    /// Mixes each row's value into its hash.
    pub fn hash(&self, hasher: &impl BuildHasher, hashes: &mut [u64]) {
        for (row, hash) in hashes.iter_mut().enumerate() {
            *hash = match self.short(row) {
                Some(view) => hasher.hash_one((*hash, view)),
                None => hasher.hash_one((*hash, self.text(row))),
            };
        }
    }

    /// Marks at least each row whose value no line can hold.
    pub fn doubt(&self, doubts: &mut [bool]) {
        const ONES: u128 = u128::MAX / 0xff;
        let has = |text: u128, byte: u8| {
            let others = text ^ (ONES * u128::from(byte));
            others.wrapping_sub(ONES) & !others & (ONES << 7) != 0
        };
        for (row, doubt) in doubts.iter_mut().enumerate() {
            *doubt |= match self.short(row).map(|view| view >> u32::BITS) {
                Some(text) => (text as u8 == b'\t') | has(text, b'\n') | has(text, b'\\'),
                None => !is_spellable(self.text(row)),
            };
        }
    }
}

#[test]
fn views_give_what_their_texts_do() {
    let mut texts = vec![None, Some(String::new())];
    for (length, at) in (1..16).flat_map(|length| (0..length).map(move |at| (length, at))) {
        let with = |odd| Some(String::from_iter((0..length).map(|it| if it == at { odd } else { 'a' })));
        texts.extend(['\t', '\n', '\\', '\0', 'é'].map(with));
    }
    let tags =
        Tags(StringViewArray::from_iter(texts.iter().chain(&texts).cloned()).slice(1, 2 * texts.len() - 1));
    let (mut doubts, mut hashes) = (vec![false; tags.0.len()], vec![0; tags.0.len()]);
    tags.doubt(&mut doubts);
    tags.hash(&windlass_base::Hasher::with_seed(1), &mut hashes);
    for row in 0..tags.0.len() {
        let text = tags.text(row);
        assert_eq!(tags.bytes(row), text.as_bytes());
        assert!(doubts[row] || text.is_empty() || is_spellable(text), "{text:?}");
        assert!(
            (0..row).all(|other| (hashes[other] == hashes[row]) == (tags.text(other) == text)),
            "{text:?}"
        );
    }
}
