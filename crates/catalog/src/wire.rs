//! Layouts of record bodies and messages, stated as lists of fields.
//!
//! A layout is written apart from its type, so renaming or reordering a type's fields cannot change a
//! format, and adding one does not compile until somebody has decided how it is stored.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use windlass_base::{
    ColumnId, ColumnKind, DatabaseId, Epoch, Incarnation, Level, RollupId, Sequence, ShardId, StreamId,
    TableId, Writer,
};
pub use windlass_base::{DecodeError, Reader};

/// A value with one frozen encoding. It may borrow from the bytes it is read from.
pub trait Wire<'a>: Sized {
    fn put(&self, out: &mut Vec<u8>);

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError>;

    /// The value alone.
    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.put(&mut out);
        out
    }

    /// Reads a value that takes up all of `bytes`.
    fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let value = Self::take(&mut reader)?;
        reader.finish().map(|()| value)
    }
}

/// Lays a struct out as the listed fields, in that order. A borrowing type names its lifetime `'a`.
#[macro_export]
macro_rules! wire_struct {
    ($type:ty { $($field:ident),* $(,)? }) => {
        #[allow(unused_variables)]
        impl<'a> $crate::wire::Wire<'a> for $type {
            fn put(&self, out: &mut Vec<u8>) {
                $($crate::wire::Wire::put(&self.$field, out);)*
            }

            fn take(reader: &mut $crate::wire::Reader<'a>) -> Result<Self, $crate::wire::DecodeError> {
                Ok(Self { $($field: $crate::wire::Wire::take(reader)?),* })
            }
        }
    };
}

/// Lays an enum out as a tag byte and then the listed fields of that variant.
#[macro_export]
macro_rules! wire_enum {
    ($type:ty { $($tag:literal => $variant:ident $({ $($field:ident),* })? $(($value:ident))?),* $(,)? }) => {
        impl<'a> $crate::wire::Wire<'a> for $type {
            fn put(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$variant $({ $($field),* })? $(($value))? => {
                        out.push($tag);
                        $($($crate::wire::Wire::put($field, out);)*)?
                        $($crate::wire::Wire::put($value, out);)?
                    })*
                }
            }

            fn take(reader: &mut $crate::wire::Reader<'a>) -> Result<Self, $crate::wire::DecodeError> {
                match reader.u8()? {
                    $($tag => {
                        $($(let $field = $crate::wire::Wire::take(reader)?;)*)?
                        $(let $value = $crate::wire::Wire::take(reader)?;)?
                        Ok(Self::$variant $({ $($field),* })? $(($value))?)
                    })*
                    _ => Err($crate::wire::DecodeError(concat!("unknown kind of ", stringify!($type)))),
                }
            }
        }
    };
}

macro_rules! primitives {
    ($($($type:ty),+: |$value:ident, $out:ident| $put:expr, |$reader:ident| $take:expr;)*) => {$($(
        impl<'a> Wire<'a> for $type {
            #[inline]
            fn put(&self, $out: &mut Vec<u8>) {
                let $value = self;
                $put
            }

            #[inline]
            fn take($reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
                $take
            }
        }
    )+)*};
}

primitives! {
    u16, u32, u64, Sequence, Level, Epoch, Incarnation, DatabaseId, TableId, ColumnId, ShardId, StreamId, RollupId:
        |value, out| out.put_varint(*value), |reader| reader.varint();
    i64: |value, out| out.put_signed(*value), |reader| reader.signed();
    bool: |value, out| out.put_bool(*value), |reader| reader.bool();
    ColumnKind: |value, out| out.put_u8(value.code()), |reader| ColumnKind::from_code(reader.u8()?);
    [u8; 32]: |value, out| out.put_raw(value), |reader| reader.array();
    &'a str: |value, out| out.put_str(value), |reader| reader.str();
    String, Arc<str>: |value, out| out.put_str(value), |reader| reader.str().map(Self::from);
    &'a [u8]: |value, out| out.put_bytes(value), |reader| reader.bytes();
    Bytes: |value, out| out.put_bytes(value), |reader| reader.bytes().map(Bytes::copy_from_slice);
}

impl<'a> Wire<'a> for Duration {
    fn put(&self, out: &mut Vec<u8>) {
        (self.as_secs(), self.subsec_nanos()).put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        match Wire::take(reader)? {
            (seconds, nanos @ ..1_000_000_000u32) => Ok(Self::new(seconds, nanos)),
            _ => Err(DecodeError("a duration has too many nanoseconds")),
        }
    }
}

impl<'a, T: Wire<'a>> Wire<'a> for Vec<T> {
    fn put(&self, out: &mut Vec<u8>) {
        out.put_list(self, |out, item| item.put(out));
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        reader.list(T::take)
    }
}

impl<'a, T: Wire<'a>> Wire<'a> for Option<T> {
    fn put(&self, out: &mut Vec<u8>) {
        out.put_option(self.as_ref(), |out, value| value.put(out));
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        reader.option(T::take)
    }
}

impl<'a, A: Wire<'a>, B: Wire<'a>> Wire<'a> for (A, B) {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok((A::take(reader)?, B::take(reader)?))
    }
}

impl<'a, T: Wire<'a>> Wire<'a> for [T; 2] {
    fn put(&self, out: &mut Vec<u8>) {
        self.iter().for_each(|item| item.put(out));
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok([T::take(reader)?, T::take(reader)?])
    }
}
