//! Closing the connections of consumers that have stopped reading, while others wait for the memory that their answers hold.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::Env;
use windlass_door::slots::{Occupant, Order};
use windlass_feed::Page;

use crate::listener::Connection;

const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Watches `connection` for as long as `page` holds room for a large change. Its consumer can ask again with the same cursor.
pub(super) fn watch(env: &Env, connection: &Arc<Connection>, page: &Page) {
    let (Some(hold), connection) = (page.hold(), Arc::downgrade(connection)) else { return };
    env.detach(async move {
        let (mut sent, mut since) = (0, Instant::now());
        while let Some((is_awaited, connection)) = hold.is_awaited().zip(connection.upgrade()) {
            if std::mem::replace(&mut sent, connection.sent_bytes()) != sent {
                since = Instant::now();
            } else if is_awaited && since.elapsed() >= PATIENCE {
                return connection.order(Order::Close);
            }
            drop(connection);
            sleep(LOOK_EVERY).await;
        }
    });
}
