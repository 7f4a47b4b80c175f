//! Many ranges of many objects in one get, which `windlass store` answers from the replicas that it holds itself.
//!
//! ```text
//! request    a get of the first range, with the header   KEY,START,END KEY,START,END ...
//! response   the same header, and for each range         length u32 | bytes
//! ```
//!
//! A length of 0 leaves a range to an ordinary get. Any other store passes over the header, and so answers the first.

use std::fmt::Write;
use std::ops::Range;

use bytes::{Buf, Bytes};

pub const HEADER: &str = "x-windlass-ranges";
/// The most ranges in a request, and the most bytes in a response.
pub const MAX_RANGES: usize = 256;
pub const MAX_BYTES: u64 = 8 << 20;

pub type Wanted = (String, Range<u64>);

/// `None` if there are too many, or a key cannot be written so.
pub fn encode(wanted: &[Wanted]) -> Option<String> {
    let mut header = String::new();
    for (key, Range { start, end }) in wanted {
        key.bytes().all(|byte| byte.is_ascii_graphic() && byte != b',').then_some(())?;
        _ = write!(header, "{key},{start},{end} ");
    }
    header.pop();
    (wanted.len() <= MAX_RANGES).then_some(header)
}

pub fn decode(header: &str) -> Option<Vec<Wanted>> {
    let one = |item: &str| {
        let (key, (start, end)) =
            item.split_once(',').and_then(|(key, it)| Some((key, it.split_once(',')?)))?;
        Some((key.to_owned(), start.parse().ok()?..end.parse().ok()?)).filter(|it| !it.1.is_empty())
    };
    header.split(' ').map(one).collect::<Option<Vec<_>>>().filter(|all| all.len() <= MAX_RANGES)
}

/// Appends one range to a response.
pub fn put(body: &mut Vec<u8>, pieces: &[Bytes]) {
    body.extend((pieces.iter().map(Bytes::len).sum::<usize>() as u32).to_le_bytes());
    pieces.iter().for_each(|piece| body.extend_from_slice(piece));
}

/// The ranges of a response, as far as it is whole.
pub(super) fn split(mut body: Bytes) -> Vec<Option<Bytes>> {
    let next = || {
        let length = body.try_get_u32_le().ok().map(|it| it as usize).filter(|&it| it <= body.len())?;
        Some((length > 0).then(|| body.split_to(length)))
    };
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_forms_are_pinned() {
        let wanted = vec![("wal/a".to_owned(), 1..3), ("b".to_owned(), 0..9)];
        assert_eq!(
            (encode(&wanted).unwrap(), decode("wal/a,1,3 b,0,9")),
            ("wal/a,1,3 b,0,9".into(), Some(wanted))
        );
        assert_eq!(["", "a,1", "a,2,2", "a,1,2,3"].map(decode), [None, None, None, None]);
        let mut body = Vec::new();
        put(&mut body, &[]);
        put(&mut body, &["x".into(), "y".into()]);
        assert_eq!(body, b"\0\0\0\0\x02\0\0\0xy");
        assert_eq!(split(body.clone().into()), [None, Some("xy".into())]);
        assert_eq!(split(Bytes::from(body).slice(..9)), [None]);
    }
}
