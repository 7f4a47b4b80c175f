//! The rows of one part.

use windlass_scan::{Column, Comparison, Literal, Predicate, Scan, Stripe, Test, TimeRange};

use super::keys::Key;

#[derive(Debug)]
pub(super) enum Share {
    Null,
    Listed(Vec<String>),
    /// From the first to the second, both included.
    Between(String, String),
    Time(TimeRange),
    /// A series without the tag is placed by its whole key, so several such need a share of their own.
    Stripe {
        index: u32,
        count: u32,
        leaves_out_null: bool,
    },
}

impl Share {
    /// Leaves `scan` only the rows of this share.
    pub fn restrict(&self, scan: &mut Scan, key: Key) {
        let text = |value: &String| Literal::Text(value.clone());
        let tests = match self {
            Self::Time(range) => return scan.time = scan.time.intersect(*range),
            &Self::Stripe { index, count, leaves_out_null } => {
                scan.stripe = Some(Stripe::nth(key.tag(), index, count));
                Vec::from_iter(leaves_out_null.then_some(Test::IsNotNull))
            }
            Self::Null => vec![Test::IsNull],
            Self::Listed(values) => vec![Test::In(values.iter().map(text).collect())],
            Self::Between(first, last) => vec![
                Test::Compare(Comparison::GreaterOrEqual, text(first)),
                Test::Compare(Comparison::LessOrEqual, text(last)),
            ],
        };
        let tag = || Column::tag(key.tag().expect("the values of a tag divide scans by that tag"));
        scan.filters.extend(tests.into_iter().map(|test| Predicate::Test(tag(), test)));
    }
}
