//! A list with an item for each row of a frame.

use std::ops::{Deref, DerefMut};

/// A lone item is held in place, so a device's latest row is one buffer however many fields it has.
///
/// Longer lists are plain vectors. A `SmallVec` would round their sizes up to powers of two, for which a query is charged.
#[derive(Clone, Debug)]
pub enum PerRow<T> {
    One(T),
    Many(Vec<T>),
}

impl<T: Copy> PerRow<T> {
    #[inline]
    pub fn push(&mut self, item: T) {
        match self {
            Self::Many(items) if items.capacity() == 0 => *self = Self::One(item),
            _ => self.as_vec().push(item),
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        match self {
            Self::One(_) => *self = Self::default(),
            Self::Many(items) => items.clear(),
        }
    }

    /// For adding many.
    #[inline]
    pub fn as_vec(&mut self) -> &mut Vec<T> {
        if let Self::One(item) = *self {
            *self = Self::Many(vec![item]);
        }
        let Self::Many(items) = self else { unreachable!("it has just been made one") };
        items
    }
}

impl<T> Default for PerRow<T> {
    fn default() -> Self {
        Self::Many(Vec::new())
    }
}

impl<T> Deref for PerRow<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match self {
            Self::One(item) => std::slice::from_ref(item),
            Self::Many(items) => items,
        }
    }
}

impl<T> DerefMut for PerRow<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::One(item) => std::slice::from_mut(item),
            Self::Many(items) => items,
        }
    }
}

impl<T: PartialEq> PartialEq for PerRow<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T> FromIterator<T> for PerRow<T> {
    #[inline]
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut items = items.into_iter();
        match items.size_hint() {
            (_, Some(1)) => items.next().map_or_else(Self::default, Self::One),
            _ => Self::Many(items.collect()),
        }
    }
}

#[test]
fn it_holds_what_a_vector_would() {
    for steps in 0..4u32.pow(5) {
        let (mut list, mut model) = (PerRow::default(), Vec::new());
        for item in 0..5 {
            match steps >> (2 * item) & 3 {
                0 => (list.push(item), model.push(item)),
                1 => (list.clear(), model.clear()),
                2 => (list.as_vec().extend([item; 2]), model.extend([item; 2])),
                _ => (list = model.iter().copied().collect(), ()),
            };
            assert_eq!(*list, *model);
        }
    }
}
