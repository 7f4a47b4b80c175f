//! A consumer of the feed of `db`, with the points that it has yet to get.

use windlass_batch::Value;
use windlass_feed::{Everything, Feeds, Line, Request};

use super::*;

pub struct Follower {
    feeds: Feeds,
    cursor: Option<String>,
    pub owed: Vec<Point>,
}

impl Follower {
    pub async fn new(cluster: &Cluster) -> Self {
        let (Node { env, log, shards, .. }, window) = (&cluster.client, cluster.config.undo_window);
        let feeds = Feeds::new(env, log.clone(), shards.streams().clone(), shards.clock(), window, 64 << 20);
        let mut follower = Self { feeds, cursor: None, owed: Vec::new() };
        follower.catch_up("the start").await;
        follower
    }

    /// It must get just those, and each series' in the order of their readings.
    pub async fn catch_up(&mut self, context: &str) {
        let (mut got, mut is_done) = (Vec::<Point>::new(), false);
        while !is_done {
            let request = Request { database: "db", cursor: self.cursor.as_deref(), ..Request::default() };
            let page = self.feeds.read(request, &Everything).await.expect(context);
            for line in page.lines(0) {
                let Line::Row(row) = line else { continue };
                let Some((_, Value::Integer(reading))) = row.fields().next() else { panic!("{context}") };
                got.push((row.tags().next().unwrap().1.parse().unwrap(), row.time(), reading));
            }
            (self.cursor, is_done) = (Some(page.cursor().into()), page.has_caught_up);
        }
        got.sort_by_key(|it| it.0);
        assert!(got.is_sorted_by_key(|it| (it.0, it.2)), "{context}: {got:?}");
        got.sort_unstable();
        self.owed.sort_unstable();
        assert_eq!(got, std::mem::take(&mut self.owed), "{context}");
    }
}
