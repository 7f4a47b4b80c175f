//! Copying and comparing slices that are mostly short, such as keys. A call to the C library costs more than the work,
//! and makes the loop around it give up its registers. Here two moves that may overlap do it.

use std::mem::MaybeUninit;

#[inline(always)]
fn ends<const N: usize>(bytes: &[u8]) -> Option<([u8; N], [u8; N])> {
    Some((*bytes.first_chunk()?, *bytes.last_chunk()?))
}

/// `a == b`.
#[inline(always)]
pub fn equal(a: &[u8], b: &[u8]) -> bool {
    a.len() == b.len()
        && match a.len() {
            65.. => a == b,
            32.. => ends::<32>(a) == ends::<32>(b),
            16.. => ends::<16>(a) == ends::<16>(b),
            8.. => ends::<8>(a) == ends::<8>(b),
            4.. => ends::<4>(a) == ends::<4>(b),
            length => ends::<1>(a) == ends::<1>(b) && a.get(length / 2) == b.get(length / 2),
        }
}

/// `to.copy_from_slice(from)`.
#[inline(always)]
pub fn copy(to: &mut [u8], from: &[u8]) {
    // SAFETY: the two types are laid out alike, and only initialised bytes are written.
    write(unsafe { &mut *(std::ptr::from_mut(to) as *mut [MaybeUninit<u8>]) }, from);
}

/// `to.extend_from_slice` of each part.
#[inline(always)]
pub fn append<const N: usize>(to: &mut Vec<u8>, parts: [&[u8]; N]) {
    let size = parts.iter().map(|part| part.len()).sum();
    to.reserve(size);
    let mut room = to.spare_capacity_mut();
    for part in parts {
        write(room.split_off_mut(..part.len()).expect("it has been reserved"), part);
    }
    // SAFETY: that many more bytes have just been written.
    unsafe { to.set_len(to.len() + size) }
}

#[inline(always)]
fn write(to: &mut [MaybeUninit<u8>], from: &[u8]) {
    #[inline(always)]
    fn both_ends<const N: usize>(to: &mut [MaybeUninit<u8>], from: &[u8]) {
        for at in [0, from.len() - N] {
            to[at..][..N].write_copy_of_slice(&from[at..][..N]);
        }
    }
    assert!(to.len() == from.len());
    match from.len() {
        0 => {}
        4..=8 => both_ends::<4>(to, from),
        9..=16 => both_ends::<8>(to, from),
        17..=32 => both_ends::<16>(to, from),
        33..=64 => both_ends::<32>(to, from),
        _ => _ = to.write_copy_of_slice(from),
    }
}

#[test]
fn every_byte_of_every_length_counts() {
    for length in 0..80 {
        let (bytes, mut appended, mut copied) = (Vec::from_iter(1..=length), vec![9], vec![0; length.into()]);
        append(&mut appended, [&bytes, &bytes]);
        copy(&mut copied, &bytes);
        assert_eq!(appended, [&[9], &bytes[..], &copied[..]].concat());
        assert!(equal(&bytes, &copied) && !equal(&bytes, &appended));
        for at in 0..bytes.len() {
            copied[at] = 0;
            assert!(!equal(&bytes, &copied));
            copied[at] = bytes[at];
        }
    }
}
