//! PostgreSQL's types, and which of them each of Arrow's is sent as.

use arrow::datatypes::DataType;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scalar {
    Bool,
    Bytea,
    Char,
    Name,
    Int8,
    Int2,
    Int4,
    Text,
    Oid,
    Float4,
    Float8,
    Bpchar,
    Varchar,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    Interval,
    Numeric,
    Uuid,
}

pub(crate) struct Facts {
    pub scalar: Scalar,
    pub oid: u32,
    pub array_oid: u32,
    /// In bytes, or -1 if it varies.
    pub size: i16,
    pub category: char,
    pub name: &'static str,
    pub sql_name: &'static str,
}

const fn facts(scalar: Scalar, oids: [u32; 2], size: i16, category: char, names: [&'static str; 2]) -> Facts {
    Facts { scalar, oid: oids[0], array_oid: oids[1], size, category, name: names[0], sql_name: names[1] }
}

/// In the order of [`Scalar`].
pub(crate) static SCALARS: [Facts; 20] = [
    facts(Scalar::Bool, [16, 1000], 1, 'B', ["bool", "boolean"]),
    facts(Scalar::Bytea, [17, 1001], -1, 'U', ["bytea", "bytea"]),
    facts(Scalar::Char, [18, 1002], 1, 'Z', ["char", "\"char\""]),
    facts(Scalar::Name, [19, 1003], 64, 'S', ["name", "name"]),
    facts(Scalar::Int8, [20, 1016], 8, 'N', ["int8", "bigint"]),
    facts(Scalar::Int2, [21, 1005], 2, 'N', ["int2", "smallint"]),
    facts(Scalar::Int4, [23, 1007], 4, 'N', ["int4", "integer"]),
    facts(Scalar::Text, [25, 1009], -1, 'S', ["text", "text"]),
    facts(Scalar::Oid, [26, 1028], 4, 'N', ["oid", "oid"]),
    facts(Scalar::Float4, [700, 1021], 4, 'N', ["float4", "real"]),
    facts(Scalar::Float8, [701, 1022], 8, 'N', ["float8", "double precision"]),
    facts(Scalar::Bpchar, [1042, 1014], -1, 'S', ["bpchar", "character"]),
    facts(Scalar::Varchar, [1043, 1015], -1, 'S', ["varchar", "character varying"]),
    facts(Scalar::Date, [1082, 1182], 4, 'D', ["date", "date"]),
    facts(Scalar::Time, [1083, 1183], 8, 'D', ["time", "time without time zone"]),
    facts(Scalar::Timestamp, [1114, 1115], 8, 'D', ["timestamp", "timestamp without time zone"]),
    facts(Scalar::Timestamptz, [1184, 1185], 8, 'D', ["timestamptz", "timestamp with time zone"]),
    facts(Scalar::Interval, [1186, 1187], 16, 'T', ["interval", "interval"]),
    facts(Scalar::Numeric, [1700, 1231], -1, 'N', ["numeric", "numeric"]),
    facts(Scalar::Uuid, [2950, 2951], 16, 'U', ["uuid", "uuid"]),
];

/// PostgreSQL counts from the year 2000.
pub(crate) const EPOCH_DAYS: i32 = 10_957;
pub(crate) const DAY_MICROS: i64 = 86_400_000_000;
pub(crate) const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * DAY_MICROS;

impl Scalar {
    pub fn facts(self) -> &'static Facts {
        &SCALARS[self as usize]
    }

    pub fn array(self) -> Type {
        Type { scalar: self, is_array: true }
    }

    pub fn is_number(self) -> bool {
        self.facts().category == 'N'
    }

    fn of(kind: &DataType) -> Self {
        use DataType::*;
        match kind {
            Boolean => Self::Bool,
            Int8 | UInt8 | Int16 => Self::Int2,
            UInt16 | Int32 => Self::Int4,
            UInt32 | Int64 => Self::Int8,
            UInt64 | Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => Self::Numeric,
            Float16 | Float32 => Self::Float4,
            Float64 => Self::Float8,
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Self::Bytea,
            Date32 | Date64 => Self::Date,
            Time32(_) | Time64(_) => Self::Time,
            Timestamp(_, None) => Self::Timestamp,
            Timestamp(_, Some(_)) => Self::Timestamptz,
            Interval(_) | Duration(_) => Self::Interval,
            _ => Self::Text,
        }
    }
}

/// A scalar, or an array of one dimension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Type {
    pub scalar: Scalar,
    pub is_array: bool,
}

impl From<Scalar> for Type {
    fn from(scalar: Scalar) -> Self {
        Self { scalar, is_array: false }
    }
}

impl Type {
    pub fn of(kind: &DataType) -> Self {
        match kind {
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
                Self { scalar: Scalar::of(item.data_type()), is_array: true }
            }
            _ => Scalar::of(kind).into(),
        }
    }

    pub fn with_oid(oid: u32) -> Option<Self> {
        let found = SCALARS.iter().find(|it| it.oid == oid || it.array_oid == oid)?;
        Some(Self { scalar: found.scalar, is_array: found.oid != oid })
    }

    /// By its name in a cast.
    pub fn named(name: &str) -> Option<Self> {
        let (is_array, name) = (name.ends_with(']'), name.to_ascii_lowercase());
        let name = match name.trim_start_matches("pg_catalog.").split(['(', '[']).next()? {
            "timestamp" if name.contains("with time zone") => "timestamptz",
            "int" => "int4",
            "float" | "double" => "float8",
            "decimal" => "numeric",
            "char" => "bpchar",
            other => other,
        };
        Some(Self {
            scalar: SCALARS.iter().find(|it| it.name == name || it.sql_name == name)?.scalar,
            is_array,
        })
    }

    pub fn oid(self) -> u32 {
        if self.is_array { self.scalar.facts().array_oid } else { self.scalar.facts().oid }
    }

    pub fn size(self) -> i16 {
        if self.is_array { -1 } else { self.scalar.facts().size }
    }
}

/// Which values are binary: none, all, or each as it is listed.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Formats(pub Vec<i16>);

impl Formats {
    pub fn is_binary(&self, index: usize) -> bool {
        self.0.get(index).or(self.0.first()) == Some(&1)
    }

    pub fn fit(&self, count: usize) -> bool {
        (self.0.len() <= 1 || self.0.len() == count) && self.0.iter().all(|it| matches!(it, 0 | 1))
    }
}

#[test]
fn each_type_has_its_own_facts() {
    for facts in &SCALARS {
        assert_eq!(facts.scalar.facts().oid, facts.oid);
        assert_eq!(Type::named(&format!("{}[]", facts.sql_name)), Type::with_oid(facts.array_oid));
    }
}
