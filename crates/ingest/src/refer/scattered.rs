//! The databases whose large bodies this node parses itself, since it has inflated one only to find that it had better.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{DatabaseId, HashMap};

const REMEMBERED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Scattered(Mutex<HashMap<DatabaseId, Instant>>);

impl Scattered {
    pub fn note(&self, database: DatabaseId) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        all.retain(|_, until| now < *until);
        all.insert(database, now + REMEMBERED_FOR);
    }

    pub fn has(&self, database: DatabaseId) -> bool {
        self.0.lock().get(&database).is_some_and(|&until| Instant::now() < until)
    }
}
