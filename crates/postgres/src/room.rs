//! The node's memory for large messages, prepared statements and bound values, as its tokens share it.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use windlass_base::{Budget, HashMap, Reservation};

use crate::error::{Error, Result};

/// A token may hold this many times what it leaves free. So one alone gets two thirds, and the next two thirds of the rest.
const HELD_PER_FREE: usize = 2;

pub(crate) type Taken = [Reservation; 2];

pub(crate) struct Rooms {
    node: Budget,
    by_token: Mutex<HashMap<Option<String>, Weak<Room>>>,
}

/// What the connections of one token share.
pub(crate) struct Room {
    node: Budget,
    own: Budget,
}

impl Rooms {
    pub fn new(bytes: usize) -> Self {
        Self { node: Budget::new(bytes), by_token: Mutex::default() }
    }

    /// `None` stands for the operator's token, and for none.
    pub fn of(&self, token: Option<String>) -> Arc<Room> {
        let mut all = self.by_token.lock();
        all.get(&token).and_then(Weak::upgrade).unwrap_or_else(|| {
            if all.len() == all.capacity() {
                all.retain(|_, room| room.strong_count() > 0);
            }
            let room = Arc::new(Room { node: self.node.clone(), own: Budget::new(self.node.limit()) });
            all.insert(token, Arc::downgrade(&room));
            room
        })
    }
}

impl Room {
    pub fn take(&self, bytes: usize) -> Result<Taken> {
        let taken = self.node.try_reserve(bytes).map(|of_node| [of_node, self.own.reserve_anyway(bytes)]);
        taken
            .filter(|_| self.own.used() <= HELD_PER_FREE * (self.node.limit() - self.node.used()))
            .ok_or_else(|| {
                Error::new("53200", "this token's share of the node's memory for statements is spent")
            })
    }
}

#[test]
fn tokens_that_take_all_they_can_leave_room_for_another() {
    let rooms = Rooms::new(16 << 20);
    let greedy: Vec<_> = (0..5).map(|number| rooms.of(Some(number.to_string()))).collect();
    let held: Vec<_> = greedy.iter().flat_map(|room| std::iter::from_fn(|| room.take(512).ok())).collect();
    assert!(held.len() * 512 > 15 << 20 && rooms.of(Some("0".into())).take(512).is_err());
    assert!(rooms.of(None).take(32 << 10).is_ok());
}
