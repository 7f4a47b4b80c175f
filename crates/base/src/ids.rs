//! Numbers that must never be mistaken for one another.

use std::fmt;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($repr:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $repr);

        impl $name {
            /// The number after this one.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl From<$name> for u64 {
            #[inline]
            fn from(number: $name) -> u64 {
                number.0.into()
            }
        }

        impl TryFrom<u64> for $name {
            type Error = ();

            #[inline]
            fn try_from(number: u64) -> Result<Self, ()> {
                <$repr>::try_from(number).map(Self).map_err(drop)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// The position of an entry in the catalog log. The first entry is 1.
    Sequence(u64)
}
number! {
    /// A feature level: the highest record ID that a binary knows or a cluster may write.
    Level(u16)
}
number! {
    /// One assignment of a shard to an owner. A later assignment has a higher epoch.
    Epoch(u64)
}
number! {
    /// One stay of one node in the cluster. A later join has a higher number.
    Incarnation(u64)
}
number! {
    /// A database. Never reused.
    DatabaseId(u32)
}
number! {
    /// A table, unique in the cluster. Never reused.
    TableId(u32)
}
number! {
    /// A tag or field, numbered densely within its table. Never reused.
    ColumnId(u32)
}
number! {
    /// A shard, unique in the cluster. Never reused.
    ShardId(u32)
}

number! {
    /// A write stream. Never reused.
    StreamId(u32)
}
number! {
    /// A rollup, unique in its database. Never reused.
    RollupId(u64)
}

/// A place in the streams that a range of series has been written to. Of two writes, the one at the later place wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamPosition {
    pub stream: StreamId,
    pub slot: u64,
}

/// The random identity that a cluster takes in its first log entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hex = format!("{:032x}", self.0);
        write!(f, "{}-{}-{}-{}-{}", &hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..])
    }
}
