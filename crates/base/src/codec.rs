//! The primitives of every stored and wire format.
//!
//! They are ours rather than a library's because shipped bytes may never change. Fixed-width numbers are
//! little-endian, variable-width ones are LEB128, and signed ones are zigzagged first.

/// Bytes that are not what their format says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct DecodeError(pub &'static str);

const TRUNCATED: DecodeError = DecodeError("they end too soon");

/// Maps numbers near zero to small unsigned ones.
#[inline]
pub const fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// The inverse of [`zigzag`].
#[inline]
pub const fn unzigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

macro_rules! fixed_width {
    ($($ty:ident $put:ident),*) => {
        /// Appends values to a `Vec<u8>`.
        pub trait Writer {
            /// Bytes as they are, with no length.
            fn put_raw(&mut self, bytes: &[u8]);

            /// A count, an ID or any other unsigned number, in as few bytes as it needs.
            fn put_varint(&mut self, value: impl Into<u64>);

            /// A signed number in as few bytes as it needs.
            #[inline]
            fn put_signed(&mut self, value: i64) {
                self.put_varint(zigzag(value));
            }

            /// A length or a number of items; read it with [`Reader::count`].
            #[inline]
            fn put_count(&mut self, count: usize) {
                self.put_varint(count as u64);
            }

            #[inline]
            fn put_bool(&mut self, value: bool) {
                self.put_u8(value.into());
            }

            /// Bytes after their length.
            #[inline]
            fn put_bytes(&mut self, bytes: &[u8]) {
                self.put_count(bytes.len());
                self.put_raw(bytes);
            }

            /// Text after its length.
            #[inline]
            fn put_str(&mut self, text: &str) {
                self.put_bytes(text.as_bytes());
            }

            /// Items after their number; read them with [`Reader::list`].
            fn put_list<I>(&mut self, items: I, mut put: impl FnMut(&mut Self, I::Item))
            where
                I: IntoIterator<IntoIter: ExactSizeIterator>,
            {
                let items = items.into_iter();
                self.put_count(items.len());
                items.for_each(|item| put(self, item));
            }

            /// A value after a byte that says whether it is there; read it with [`Reader::option`].
            fn put_option<T>(&mut self, value: Option<T>, put: impl FnOnce(&mut Self, T)) {
                self.put_bool(value.is_some());
                if let Some(value) = value {
                    put(self, value);
                }
            }

            $(#[inline]
            fn $put(&mut self, value: $ty) {
                self.put_raw(&value.to_le_bytes());
            })*
        }

        impl Reader<'_> {
            $(#[inline]
            pub fn $ty(&mut self) -> Result<$ty, DecodeError> {
                self.array().map($ty::from_le_bytes)
            })*
        }
    };
}

fixed_width!(u8 put_u8, u16 put_u16, u32 put_u32, u64 put_u64, u128 put_u128, i64 put_i64, f64 put_f64);

impl Writer for Vec<u8> {
    #[inline]
    fn put_raw(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn put_varint(&mut self, value: impl Into<u64>) {
        let mut value = value.into();
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }
}

/// Reads what [`Writer`] wrote. No input makes it panic, or allocate out of proportion to the input.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes }
    }

    /// The bytes not yet read.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// Fails if bytes are left over.
    pub fn finish(&self) -> Result<(), DecodeError> {
        if self.is_empty() { Ok(()) } else { Err(DecodeError("they go on past the end")) }
    }

    #[inline]
    pub fn raw(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        let (head, rest) = self.rest.split_at_checked(length).ok_or(TRUNCATED)?;
        self.rest = rest;
        Ok(head)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (head, rest) = self.rest.split_first_chunk().ok_or(TRUNCATED)?;
        self.rest = rest;
        Ok(*head)
    }

    /// An unsigned number or an ID, checked against the range of `T`.
    #[inline]
    pub fn varint<T: TryFrom<u64>>(&mut self) -> Result<T, DecodeError> {
        let first = self.u8()?;
        let value = if first < 0x80 { first.into() } else { self.varint_tail(first)? };
        T::try_from(value).map_err(|_| DecodeError("a number is out of range"))
    }

    #[inline]
    fn varint_tail(&mut self, first: u8) -> Result<u64, DecodeError> {
        let mut value = u64::from(first & 0x7f);
        for shift in (7..64).step_by(7) {
            let byte = self.u8()?;
            if shift == 63 && byte > 1 {
                break;
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(DecodeError("a number is too long"))
    }

    #[inline]
    pub fn signed(&mut self) -> Result<i64, DecodeError> {
        self.varint().map(unzigzag)
    }

    /// A number of items that each take at least one of the remaining bytes, so it is safe to allocate for.
    #[inline]
    pub fn count(&mut self) -> Result<usize, DecodeError> {
        let count = self.varint()?;
        if count <= self.rest.len() { Ok(count) } else { Err(TRUNCATED) }
    }

    #[inline]
    pub fn bool(&mut self) -> Result<bool, DecodeError> {
        match self.u8()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(DecodeError("a flag is neither 0 nor 1")),
        }
    }

    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.varint()?;
        self.raw(length)
    }

    #[inline]
    pub fn str(&mut self) -> Result<&'a str, DecodeError> {
        std::str::from_utf8(self.bytes()?).map_err(|_| DecodeError("text is not UTF-8"))
    }

    pub fn list<T>(
        &mut self,
        mut read: impl FnMut(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Vec<T>, DecodeError> {
        // A damaged count must not reserve much.
        const MAX_RESERVED_BYTES: usize = 16 << 10;
        let count = self.count()?;
        let mut items = Vec::with_capacity(count.min(MAX_RESERVED_BYTES / size_of::<T>().max(1)));
        for _ in 0..count {
            items.push(read(self)?);
        }
        Ok(items)
    }

    pub fn option<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, DecodeError> {
        self.bool()?.then(|| read(self)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_round_trip_at_every_width() {
        for value in (0..64).flat_map(|bit| [1u64 << bit, (1 << bit) - 1]).chain([u64::MAX]) {
            let mut bytes = Vec::new();
            bytes.put_varint(value);
            bytes.put_signed(value as i64);
            let mut reader = Reader::new(&bytes);
            assert_eq!(reader.varint(), Ok(value));
            assert_eq!(reader.signed(), Ok(value as i64));
            assert_eq!(reader.finish(), Ok(()));
        }
    }

    #[test]
    fn the_encoding_is_pinned() {
        let mut bytes = Vec::new();
        bytes.put_varint(300u32);
        bytes.put_signed(-2);
        bytes.put_u16(1);
        bytes.put_list(["ab"], Vec::put_str);
        bytes.put_option(Some(7), Vec::put_u8);
        assert_eq!(bytes, [0xac, 2, 3, 1, 0, 1, 2, b'a', b'b', 1, 7]);
    }

    #[test]
    fn impossible_numbers_and_lengths_are_errors() {
        assert!(Reader::new(&[0xff; 11]).varint::<u64>().is_err());
        assert!(Reader::new(&[0x80, 2]).varint::<u8>().is_err());
        assert_eq!(Reader::new(&[0xff, 0xff, 0x7f, 0]).list(Reader::u8), Err(TRUNCATED));
    }
}
