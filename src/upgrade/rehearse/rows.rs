//! Whether two answers have the same rows.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde_json::Value;

use super::answer::{Row, Rows};

/// The share by which a float may differ, since its terms can be added in any order. Rollups promise as many digits.
const ROUNDING: f64 = 1e-9;
/// Rounding does not turn one whole number below this into another, as it might seem to for a time in seconds.
const SURELY_WHOLE: f64 = (1_u64 << 44) as f64;
/// Rows that sorting has not paired are tried against each other, up to so many.
const MOST_UNPAIRED: usize = 2000;

/// How closely floats must agree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Floats {
    /// They are stored values.
    Exact,
    Computed,
    /// They are figures of values between the row's `least` and `most`, which may cancel out.
    Figures,
}

/// The rows that only the first answer has, and those that only the second has.
pub type Unshared<'a> = [Vec<&'a Row>; 2];

fn float(value: &Value) -> Option<f64> {
    value.as_f64().filter(|_| value.is_f64())
}

impl Floats {
    pub fn is_same(self, one: &Row, other: &Row) -> bool {
        let size = |name| one.get(name).and_then(Value::as_f64).map_or(0.0, f64::abs);
        let is_same = |((name, one), (other_name, other)): ((&String, &Value), (&String, &Value))| {
            let is_near = |(one, other): (f64, f64)| {
                let scale = match self {
                    Self::Exact => return false,
                    _ if [one, other].iter().all(|it| it.fract() == 0.0 && it.abs() < SURELY_WHOLE) => {
                        return false;
                    }
                    Self::Computed => 0.0,
                    Self::Figures => size("least").max(size("most")),
                };
                (one - other).abs() <= ROUNDING * one.abs().max(other.abs()).max(scale)
            };
            name == other_name && (one == other || float(one).zip(float(other)).is_some_and(is_near))
        };
        one.len() == other.len() && one.iter().zip(other).all(is_same)
    }

    /// The order of the rows does not count, and how often each comes does.
    pub fn unshared<'a>(self, answers: [&'a [Row]; 2]) -> Unshared<'a> {
        let mut groups = BTreeMap::<String, Unshared<'a>>::new();
        for (side, rows) in answers.into_iter().enumerate() {
            for row in rows {
                let rest = row.iter().map(|(name, value)| (name, (!value.is_f64()).then_some(value)));
                groups.entry(format!("{:?}", Vec::from_iter(rest))).or_default()[side].push(row);
            }
        }
        let mut all = Unshared::default();
        for group in groups.into_values() {
            all.iter_mut().zip(self.pair(group)).for_each(|(all, left)| all.extend(left));
        }
        all
    }

    /// For rows that differ only in their floats.
    fn pair(self, mut group: Unshared<'_>) -> Unshared<'_> {
        let order = |one: &&Row, other: &&Row| {
            one.values()
                .filter_map(float)
                .partial_cmp(other.values().filter_map(float))
                .unwrap_or(Ordering::Equal)
        };
        group.iter_mut().for_each(|rows| rows.sort_by(order));
        let ([mut ones, mut others], mut left) =
            (group.map(|it| it.into_iter().peekable()), Unshared::default());
        while let (Some(one), Some(other)) = (ones.peek(), others.peek()) {
            match order(one, other) {
                _ if self.is_same(one, other) => _ = (ones.next(), others.next()),
                Ordering::Less => left[0].extend(ones.next()),
                _ => left[1].extend(others.next()),
            }
        }
        let [mut lacking, mut added] = left;
        (_, _) = (lacking.extend(ones), added.extend(others));
        // Rounding in one column can have sorted rows apart that differ in the next.
        if lacking.len() <= MOST_UNPAIRED && added.len() <= MOST_UNPAIRED {
            lacking.retain(|one| {
                added.iter().position(|it| self.is_same(one, it)).map(|at| added.remove(at)).is_none()
            });
        }
        [lacking, added]
    }

    /// `None` if they are too many to hold, and only floats differ.
    pub fn agree(self, one: &Rows, other: &Rows) -> Option<bool> {
        match (&one.kept, &other.kept) {
            _ if one.count != other.count || one.digests[1] != other.digests[1] => Some(false),
            _ if one.digests[0] == other.digests[0] => Some(true),
            (Some(one), Some(other)) => Some(self.unshared([one, other]).iter().all(Vec::is_empty)),
            _ => (self == Self::Exact).then_some(false),
        }
    }
}

/// Only these columns of each row.
pub fn narrowed(rows: &[Row], columns: &[&String]) -> Vec<Row> {
    let narrow =
        |row: &Row| columns.iter().filter_map(|&it| Some((it.clone(), row.get(it)?.clone()))).collect();
    rows.iter().map(narrow).collect()
}

#[test]
fn any_order_and_rounding_agree_and_any_other_edit_does_not() {
    use serde_json::json;
    for seed in 0..300 {
        let dice = windlass_base::Env::seeded(seed);
        let pick = |count: usize| dice.random() as usize % count;
        let number = || json!((1 + pick(3)) as f64 / 3.0);
        let row =
            |_| Row::from([("id".into(), json!(pick(2))), ("a".into(), number()), ("b".into(), number())]);
        let rows = Vec::from_iter((0..1 + pick(30)).map(row));
        let mut other = rows.clone();
        other.rotate_left(pick(rows.len()));
        for value in other.iter_mut().flat_map(|it| it.values_mut()).filter(|it| it.is_f64()) {
            *value = json!(value.as_f64().unwrap() * (1.0 + (1 + pick(9)) as f64 * 1e-13));
        }
        let agree =
            |floats: Floats, other: &[Row]| floats.agree(&Rows::of(rows.clone()), &Rows::of(other.to_vec()));
        assert_eq!(
            (agree(Floats::Computed, &other), agree(Floats::Exact, &other)),
            (Some(true), Some(false)),
            "seed {seed}"
        );
        let unkept = Rows { kept: None, ..Rows::of(other.clone()) };
        assert_eq!(Floats::Computed.agree(&Rows::of(rows.clone()), &unkept), None);
        let at = pick(other.len());
        match pick(4) {
            0 => _ = other.remove(at),
            1 => other.push(other[at].clone()),
            2 => _ = other[at].remove("b"),
            _ => *other[at].get_mut("a").unwrap() = json!(other[at]["a"].as_f64().unwrap() * (1.0 + 1e-8)),
        }
        assert_eq!(agree(Floats::Computed, &other), Some(false), "seed {seed}");
    }
}
