//! Numbers inside text, for states that are lists: frames and segments have no other value of any length.
//!
//! A number is ASCII characters of six bits each, the least significant first. Bit 6 says that more follow.

const BITS: u32 = 6;
const MORE: u8 = 1 << BITS;

pub fn put_number(text: &mut String, mut number: u64) {
    while number >= MORE.into() {
        text.push(char::from((number as u8 % MORE) | MORE));
        number >>= BITS;
    }
    text.push(char::from(number as u8));
}

/// `None` at the end, and if the text is malformed.
pub fn take_number(text: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(BITS as usize) {
        let letter = *text.split_off_first()?;
        number |= u64::from(letter % MORE) << shift;
        if letter < MORE {
            return Some(number);
        }
    }
    None
}

/// The entries of a map, in the order of their keys. Each key is given as the step from the one before.
pub(crate) fn put_entries<const N: usize>(text: &mut String, entries: impl Iterator<Item = (u64, [u64; N])>) {
    let (mut entries, mut last) = (Vec::from_iter(entries), 0);
    entries.sort_unstable_by_key(|entry| entry.0);
    for (key, values) in entries {
        put_number(text, key - std::mem::replace(&mut last, key));
        values.into_iter().for_each(|value| put_number(text, value));
    }
}

/// Stops early if the text is malformed.
pub(crate) fn take_entries<const N: usize>(mut text: &[u8]) -> impl Iterator<Item = (u64, [u64; N])> {
    let (mut key, mut values) = (0u64, [0; N]);
    std::iter::from_fn(move || {
        key = key.checked_add(take_number(&mut text)?)?;
        for value in &mut values {
            *value = take_number(&mut text)?;
        }
        Some((key, values))
    })
}
