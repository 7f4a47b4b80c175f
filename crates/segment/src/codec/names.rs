//! The distinct values of one tag in a piece of an index.
//!
//! Series in the order of their places have unrelated neighbours, so no value shares a prefix with the one before by
//! more than chance. But IDs are mostly spelled alike: at each position only a few characters occur. A serial number then
//! costs four bits a digit, a UUID its 122 bits, and what all have in common nothing.
//!
//! ```text
//! varint: count << 2 | form;  lengths, as integers
//! plain        the values, joined
//! compressed   the same as an LZ4 block, after its length
//! by position  for each position up to the greatest length: the bytes that occur there, after their number;
//!              each value's among them, packed
//! ```

use windlass_base::{DecodeError, Reader, Writer};

use super::{bits, integers};

const PLAIN: usize = 0;
const COMPRESSED: usize = 1;
const BY_POSITION: usize = 2;
const FORM_BITS: u32 = 2;
const MAX_POSITIONS: usize = 128;
/// LZ4 takes about this much for the most alike of values.
const MIN_COMPRESSED_BYTES: usize = 5;
const MALFORMED: DecodeError = DecodeError("the values of a tag are malformed");

/// Appends `values`, of which there is at least one, in their smallest form.
pub fn encode(values: &[&[u8]], integers: &mut integers::Encoder, out: &mut Vec<u8>) {
    let (mut form, mut body) = (PLAIN, values.concat());
    let positional = by_position(values);
    if positional.as_ref().unwrap_or(&body).len().min(body.len()) > values.len() * MIN_COMPRESSED_BYTES + 64 {
        let mut block = Vec::new();
        block.put_bytes(&lz4_flex::block::compress(&body));
        if block.len() < body.len() {
            (form, body) = (COMPRESSED, block);
        }
    }
    if let Some(positional) = positional.filter(|it| it.len() < body.len()) {
        (form, body) = (BY_POSITION, positional);
    }
    out.put_count(values.len() << FORM_BITS | form);
    integers.encode(&Vec::from_iter(values.iter().map(|value| value.len() as u64)), out);
    out.put_raw(&body);
}

fn by_position(values: &[&[u8]]) -> Option<Vec<u8>> {
    let positions = values.iter().map(|value| value.len()).max().filter(|&most| most <= MAX_POSITIONS)?;
    let (mut out, mut picks, mut alphabet) = (Vec::new(), vec![0; values.len()], Vec::new());
    for position in 0..positions {
        let mut codes = [None; 256];
        alphabet.clear();
        for (pick, value) in picks.iter_mut().zip(values) {
            *pick = value.get(position).map_or(0, |&byte| {
                u64::from(*codes[usize::from(byte)].get_or_insert_with(|| {
                    alphabet.push(byte);
                    (alphabet.len() - 1) as u8
                }))
            });
        }
        out.put_bytes(&alphabet);
        bits::pack(&picks, 0, bits::width_for(alphabet.len() as u64 - 1), &mut out);
    }
    Some(out)
}

/// Decoded values.
pub struct Names {
    bytes: Vec<u8>,
    /// Each one's start and length.
    spans: Vec<(u32, u32)>,
}

impl Names {
    /// Refuses more than `most` values, or more than `room` bytes of them, which it takes from that.
    pub fn decode(reader: &mut Reader<'_>, most: usize, room: &mut usize) -> Result<Self, DecodeError> {
        let header: usize = reader.varint()?;
        let count = Some(header >> FORM_BITS).filter(|count| (1..=most).contains(count)).ok_or(MALFORMED)?;
        let (mut lengths, mut spans, mut total) = (Vec::new(), Vec::with_capacity(count), 0);
        integers::decode(reader, count, &mut lengths)?;
        for &length in &lengths {
            *room = room.checked_sub(length as usize).ok_or(MALFORMED)?;
            spans.push((total as u32, length as u32));
            total += length as usize;
        }
        let bytes = match header % (1 << FORM_BITS) {
            PLAIN => reader.raw(total)?.to_vec(),
            COMPRESSED => {
                let bytes = lz4_flex::block::decompress(reader.bytes()?, total);
                bytes.ok().filter(|bytes| bytes.len() == total).ok_or(MALFORMED)?
            }
            BY_POSITION => {
                let positions = lengths.iter().max().map(|&most| most as usize);
                let positions =
                    positions.filter(|most| (1..=MAX_POSITIONS).contains(most)).ok_or(MALFORMED)?;
                spans.iter_mut().zip((0..).step_by(positions)).for_each(|(span, start)| span.0 = start);
                spell(reader, count, positions)?
            }
            _ => return Err(MALFORMED),
        };
        Ok(Self { bytes, spans })
    }

    #[inline]
    pub fn get(&self, position: usize) -> Result<&[u8], DecodeError> {
        let &(start, length) = self.spans.get(position).ok_or(MALFORMED)?;
        Ok(&self.bytes[start as usize..][..length as usize])
    }
}

/// Values of `positions` bytes each.
fn spell(reader: &mut Reader<'_>, count: usize, positions: usize) -> Result<Vec<u8>, DecodeError> {
    let (mut common, mut varying) = (Vec::with_capacity(positions), Vec::new());
    for position in 0..positions {
        let alphabet = Some(reader.bytes()?).filter(|it| (1..=256).contains(&it.len())).ok_or(MALFORMED)?;
        let (width, packed) = (bits::width_for(alphabet.len() as u64 - 1), reader.rest());
        reader.raw(bits::packed_bytes(count, width))?;
        common.push(alphabet[0]);
        varying.extend((width > 0).then_some((position, alphabet, width, packed)));
    }
    let (mut bytes, mut picks) = (common.repeat(count), Vec::new());
    for (position, alphabet, width, packed) in varying {
        let mut letters = [0; 256];
        letters[..alphabet.len()].copy_from_slice(alphabet);
        picks.clear();
        bits::unpack(packed, width, count, &mut picks);
        for (value, &pick) in bytes.chunks_exact_mut(positions).zip(&picks) {
            value[position] = letters[usize::from(pick as u8)];
        }
    }
    Ok(bytes)
}
