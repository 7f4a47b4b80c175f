//! A bounded sample of the queries that this node has answered, one of each shape, for a rehearsal to ask again.
//!
//! It is held only in memory, since a text can hold data.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hasher};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::Instant;
use windlass_base::HashMap;

use crate::{Param, Request};

/// Of one node, and of the whole cluster's as they are listed.
const MAX_SHAPES: usize = 500;
/// Of a text, and of its parameters.
const MAX_BYTES: usize = 8 << 10;
/// A shape's example is replaced once it is this old, and forgotten at the second age.
const RENEWED_AFTER: Duration = Duration::from_secs(60);
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

/// One query, which stands for all of its shape.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct SampledQuery {
    pub db: String,
    pub q: String,
    #[serde(skip_serializing_if = "Value::is_null")]
    pub params: Value,
    /// The name of the one that sent it.
    pub token: String,
    /// How long it ran.
    pub seconds: f64,
    /// How many of its shape were answered.
    pub count: u64,
}

#[derive(Default)]
pub(crate) struct Sample {
    /// Each with when its example was taken.
    shapes: Mutex<HashMap<u64, (SampledQuery, Instant)>>,
    /// Its seed is secret, so that no sender can choose a text that stands for another's.
    hasher: foldhash::quality::RandomState,
}

/// Feeds `hasher` the text without its values and its digits. So tables and databases that are numbered share a shape,
/// and so do lists of any length.
fn hash_shape(hasher: &mut impl Hasher, text: &str) {
    let (mut is_quoted, mut kept, mut length) = (false, [0; 64], 0);
    for byte in text.bytes() {
        is_quoted ^= byte == b'\'';
        if !is_quoted && !matches!(byte, b'\'' | b'0'..=b'9' | b',' | b'.' | b'-' | b'$' | b'?' | ..=b' ') {
            (kept[length], length) = (byte, length + 1);
            if length == kept.len() {
                hasher.write(&kept[..std::mem::take(&mut length)]);
            }
        }
    }
    hasher.write(&kept[..length]);
}

impl Sample {
    fn shape_of(&self, database: &str, sql: &str) -> u64 {
        let mut hasher = self.hasher.build_hasher();
        [database, sql].into_iter().for_each(|text| hash_shape(&mut hasher, text));
        hasher.finish()
    }

    /// Takes a query that was answered, unless it could not be sent again over HTTP.
    pub fn note(&self, Request { database, sql, params }: &Request, token: &str, took: Duration) {
        if sql.len() > MAX_BYTES || params.dialect.is_some() {
            return;
        }
        let (shape, now) = (self.shape_of(database, sql), Instant::now());
        if let Some((known, _)) = self.shapes.lock().get_mut(&shape).filter(|it| now < it.1 + RENEWED_AFTER) {
            known.count += 1;
            return;
        }
        let bytes = |value: &Param| match value {
            Param::List(_) | Param::Nested => MAX_BYTES,
            value => value.text().map_or(0, str::len),
        };
        if params.iter().map(|(name, value)| name.len() + size_of::<Value>() + bytes(value)).sum::<usize>()
            > MAX_BYTES
        {
            return;
        }
        let params = if params.is_empty() { Value::Null } else { serde_json::json!(params) };
        let (db, q, token, seconds) = (database.clone(), sql.clone(), token.into(), took.as_secs_f64());
        let mut shapes = self.shapes.lock();
        let count = 1 + shapes.get(&shape).map_or(0, |it| it.0.count);
        shapes.insert(shape, (SampledQuery { db, q, params, token, seconds, count }, now));
        if shapes.len() > MAX_SHAPES {
            shapes.retain(|_, it| now < it.1 + KEPT_FOR);
            make_room(&mut shapes, MAX_SHAPES * 7 / 8);
        }
    }

    pub fn list(&self) -> Vec<SampledQuery> {
        let mut shapes = self.shapes.lock();
        shapes.retain(|_, it| it.1.elapsed() < KEPT_FOR);
        shapes.values().map(|it| it.0.clone()).collect()
    }
}

/// Keeps `room` of them, and returns their shapes by merit. Tokens take turns, so that none can crowd the others out. Each
/// brings its commonest first, and of those that are as common its latest.
fn make_room(shapes: &mut HashMap<u64, (SampledQuery, Instant)>, room: usize) -> Vec<u64> {
    let mut all = Vec::from_iter(shapes.iter());
    all.sort_by_key(|(_, (query, taken))| Reverse((query.count, *taken)));
    let mut turns = BTreeMap::<&str, usize>::new();
    let mut ranked = Vec::from_iter(all.into_iter().map(|(shape, (query, _))| {
        (*turns.entry(&query.token).and_modify(|it| *it += 1).or_default(), *shape)
    }));
    ranked.sort_by_key(|it| it.0);
    ranked.drain(room.min(ranked.len())..).for_each(|it| _ = shapes.remove(&it.1));
    ranked.into_iter().map(|it| it.1).collect()
}

impl SampledQuery {
    /// One sample from those of several nodes, the most telling first.
    pub fn merge(queries: Vec<Self>) -> Vec<Self> {
        let (sample, mut shapes, now) = (Sample::default(), HashMap::default(), Instant::now());
        for query in queries {
            let (shape, count) = (sample.shape_of(&query.db, &query.q), query.count);
            shapes.entry(shape).or_insert((Self { count: 0, ..query }, now)).0.count += count;
        }
        make_room(&mut shapes, MAX_SHAPES).iter().filter_map(|it| Some(shapes.remove(it)?.0)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(sample: &Sample, token: &str, database: &str, sql: &str) {
        sample.note(
            &Request { database: database.into(), sql: sql.into(), ..Request::default() },
            token,
            Duration::ZERO,
        );
    }

    fn listed(sample: &Sample) -> Vec<(String, u64)> {
        SampledQuery::merge(sample.list()).into_iter().map(|it| (it.q, it.count)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_shape_has_one_recent_example() {
        let sample = Sample::default();
        let texts = [
            "SELECT v FROM t1 WHERE id IN ('a') AND v > 1",
            "SELECT v\nFROM t22 WHERE id IN ('it''s', 'b') AND v > -0.5",
        ];
        note(&sample, "a", "farm1", texts[0]);
        note(&sample, "a", "farm2", texts[1]);
        note(&sample, "a", "farm1", "SELECT w FROM t1");
        note(&sample, "a", "farm1", &"x".repeat(MAX_BYTES + 1));
        assert_eq!(listed(&sample), [(texts[0].into(), 2), ("SELECT w FROM t1".into(), 1)]);
        tokio::time::advance(KEPT_FOR).await;
        note(&sample, "a", "farm2", texts[1]);
        assert_eq!(listed(&sample), [(texts[1].into(), 3)]);
    }

    #[tokio::test]
    async fn a_flood_of_shapes_displaces_neither_a_common_one_nor_another_token() {
        let sample = Sample::default();
        for (token, sql) in [("quiet", "SELECT rare"), ("busy", "SELECT common"), ("busy", "SELECT common")] {
            note(&sample, token, "db", sql);
        }
        for number in 0..5000_u32 {
            let letters = String::from_iter(number.to_string().bytes().map(|it| char::from(it + 49)));
            note(&sample, "busy", "db", &format!("SELECT {letters}"));
        }
        assert!(sample.list().len() <= MAX_SHAPES);
        assert_eq!(listed(&sample)[..2], [("SELECT common".into(), 2), ("SELECT rare".into(), 1)]);
    }
}
