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
