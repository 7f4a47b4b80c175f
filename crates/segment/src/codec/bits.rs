//! Numbers of equal width packed back to back, least significant bit first.

/// The widest number that one unaligned 64-bit load always covers. Wider ones take all 64 bits.
pub const MAX_PACKED_WIDTH: u32 = 56;
/// Numbers are unpacked eight at a time, since eight of any width end on a byte.
const LANES: usize = 8;
/// The bytes that unpacking one group may look at.
const WINDOW: usize = 64;

/// The width at which numbers up to `max` are stored.
#[inline]
pub fn width_for(max: u64) -> u32 {
    match u64::BITS - max.leading_zeros() {
        width @ ..=MAX_PACKED_WIDTH => width,
        _ => u64::BITS,
    }
}

/// The size of `count` packed numbers.
#[inline]
pub fn packed_bytes(count: usize, width: u32) -> usize {
    (count * width as usize).div_ceil(8)
}

/// Appends the low `width` bits of each number's distance from `base`.
#[inline]
pub fn pack(numbers: &[u64], base: u64, width: u32, out: &mut Vec<u8>) {
    match width {
        0 => {}
        1..=7 => pack_by::<8>(numbers, base, width, out),
        8..=14 => pack_by::<4>(numbers, base, width, out),
        15..=MAX_PACKED_WIDTH => pack_by::<1>(numbers, base, width, out),
        _ => out.extend(numbers.iter().flat_map(|number| number.wrapping_sub(base).to_le_bytes())),
    }
}

/// Joins `N` numbers before each store. They fit in [`MAX_PACKED_WIDTH`] bits.
fn pack_by<const N: usize>(numbers: &[u64], base: u64, width: u32, out: &mut Vec<u8>) {
    let (start, size) = (out.len(), packed_bytes(numbers.len(), width));
    out.resize(start + size + 8, 0);
    let (bytes, mask) = (&mut out[start..], (1u64 << width) - 1);
    let join = |group: &[u64]| {
        group.iter().rfold(0, |joined, number| joined << width | number.wrapping_sub(base) & mask)
    };
    let (mut at, mut pending, mut bits) = (0, 0u64, 0);
    let (groups, rest) = numbers.as_chunks::<N>();
    for group in groups {
        pending |= join(group) << bits;
        bytes[at..at + 8].copy_from_slice(&pending.to_le_bytes());
        bits += width * N as u32;
        at += bits as usize / 8;
        pending >>= bits & !7;
        bits &= 7;
    }
    bytes[at..at + 8].copy_from_slice(&(pending | join(rest) << bits).to_le_bytes());
    out.truncate(start + size);
}

/// Appends `count` numbers to `out`. `bytes` holds at least those; more spares a copy at the end.
#[inline]
pub fn unpack(bytes: &[u8], width: u32, count: usize, out: &mut Vec<u64>) {
    let start = out.len();
    out.resize(start + count.next_multiple_of(LANES), 0);
    let groups = out[start..].as_chunks_mut().0;
    macro_rules! by_width {
        ($($width:literal)*) => {
            match width {
                0 => {}
                $($width => unpack_groups::<$width>(bytes, groups),)*
                _ => unpack_groups::<64>(bytes, groups),
            }
        };
    }
    by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28
        29 30 31 32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56);
    out.truncate(start + count);
}

/// With the width a constant, a number costs one load, one shift and one mask.
fn unpack_groups<const WIDTH: usize>(bytes: &[u8], groups: &mut [[u64; LANES]]) {
    let mut padded = [0; 2 * WINDOW];
    let (mut bytes, mut spare) = (bytes, Some(&mut padded));
    for group in groups {
        if bytes.len() < WINDOW
            && let Some(padded) = spare.take()
        {
            padded[..bytes.len()].copy_from_slice(bytes);
            bytes = padded;
        }
        let window: &[u8; WINDOW] = bytes.first_chunk().expect("the caller checked the length");
        for (lane, number) in group.iter_mut().enumerate() {
            let word = window[lane * WIDTH / 8..].first_chunk().expect("a window covers a group");
            *number = u64::from_le_bytes(*word) >> (lane * WIDTH % 8) & u64::MAX >> (64 - WIDTH);
        }
        bytes = &bytes[WIDTH..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_and_count_round_trips() {
        for width in (1..=MAX_PACKED_WIDTH).chain([64]) {
            for count in 0..70u64 {
                let number = |index: u64| (!index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - width);
                let numbers: Vec<_> = (0..count).map(number).collect();
                let (mut bytes, mut unpacked) = (Vec::new(), Vec::new());
                pack(&numbers, 0, width, &mut bytes);
                assert_eq!(bytes.len(), packed_bytes(numbers.len(), width));
                unpack(&bytes, width, numbers.len(), &mut unpacked);
                assert_eq!(unpacked, numbers, "width {width}");
            }
        }
    }
}
