//! Which endpoint to ask. Any of them serves any key, but the one that leads the key's group saves a hop.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use super::directory;

/// For this long after an endpoint has failed us, advice to use it is ignored: its peers may be able to
/// reach it when we cannot.
const DISTRUST: Duration = Duration::from_secs(5);

/// The table starts afresh at this size.
const MAX_ROUTES: usize = 10_000;

pub struct Routes {
    leaders: HashMap<String, usize>,
    /// The endpoint for directories whose leader is not known.
    fallback: usize,
    failed_at: Vec<Option<Instant>>,
}

impl Routes {
    pub fn new(endpoints: usize, fallback: usize) -> Self {
        Self { leaders: HashMap::default(), fallback, failed_at: vec![None; endpoints] }
    }

    pub fn choose(&self, key: &str) -> usize {
        self.leaders.get(directory(key)).copied().unwrap_or(self.fallback)
    }

    pub fn advise(&mut self, key: &str, leader: usize) {
        if self.leaders.len() >= MAX_ROUTES {
            self.leaders.clear();
        }
        if self.failed_at[leader].is_none_or(|at| at.elapsed() >= DISTRUST) {
            self.leaders.insert(directory(key).to_owned(), leader);
        }
    }

    /// The endpoint answered, but could not serve this key. Its other keys stay with it.
    pub fn refused(&mut self, key: &str, endpoint: usize) {
        self.leaders.remove(directory(key));
        self.move_on_from(endpoint);
    }

    pub fn failed(&mut self, endpoint: usize) {
        self.failed_at[endpoint] = Some(Instant::now());
        self.leaders.retain(|_, leader| *leader != endpoint);
        self.move_on_from(endpoint);
    }

    fn move_on_from(&mut self, endpoint: usize) {
        if self.fallback == endpoint {
            let count = self.failed_at.len();
            let others = (1..count).map(|step| (endpoint + step) % count);
            self.fallback = others
                .min_by_key(|at| self.failed_at[*at].filter(|at| at.elapsed() < DISTRUST))
                .unwrap_or(endpoint);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn advice_is_followed_unless_that_endpoint_just_failed() {
        let mut routes = Routes::new(3, 0);
        routes.advise("wal/7/1", 1);
        assert_eq!((routes.choose("wal/7/2"), routes.choose("wal/8/1")), (1, 0));
        routes.failed(1);
        routes.failed(0);
        routes.advise("wal/7/1", 1);
        assert_eq!(routes.choose("wal/7/2"), 2);
        tokio::time::advance(DISTRUST).await;
        routes.advise("wal/7/1", 1);
        assert_eq!(routes.choose("wal/7/2"), 1);
    }
}
