//! A token's queries at once.
//!
//! Each query asks the token's keeper for a seat. None is given back: a keeper whose seats all seem taken asks their holders
//! which still are. So no lost message and no crash can leave one taken.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use windlass_base::{HashMap, Incarnation};
use windlass_catalog::{Member, TokenHash, TokenLimit};

use crate::Limits;
use crate::keeper::key_of;
use crate::message::Ask;

const PATIENCE: Duration = Duration::from_millis(1000);
const HOLDER_PATIENCE: Duration = Duration::from_millis(400);
/// A client can have the end of an answer a moment before its query has gone. So a refusal is confirmed after this.
const WINDING_UP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Seats {
    last: AtomicU64,
    /// This node's, each with whether it was granted yet.
    held: Mutex<HashMap<TokenHash, Vec<(u64, bool)>>>,
    halls: Mutex<HashMap<TokenHash, Arc<tokio::sync::Mutex<Hall>>>>,
}

/// What a keeper has of one token.
#[derive(Default)]
struct Hall {
    taken: Vec<(Incarnation, u64)>,
    /// The nodes when it last asked them all. If they have changed, another may have been the keeper meanwhile.
    nodes: Vec<Incarnation>,
    /// When it last began to ask the holders. All queries that were waiting by then go by their answers.
    asked_at: Option<Instant>,
}

/// A query's place among its token's, until this is dropped.
pub struct Seat {
    limits: Limits,
    token: TokenHash,
    number: u64,
}

impl Seats {
    pub fn held(&self, token: &TokenHash) -> Vec<(u64, bool)> {
        self.held.lock().get(token).cloned().unwrap_or_default()
    }
}

impl Limits {
    pub fn query_limit(&self, token: &TokenHash) -> Option<u64> {
        self.0.reader.log().current().token_limit(token, TokenLimit::Queries)
    }

    /// `None` if the token is running `limit` queries already.
    pub async fn take_seat(&self, token: TokenHash, limit: u64) -> Option<Seat> {
        let (seats, number) = (&self.0.seats, self.0.seats.last.fetch_add(1, Relaxed));
        seats.held.lock().entry(token).or_default().push((number, false));
        let seat = Seat { limits: self.clone(), token, number };
        for pause in [Some(WINDING_UP), None] {
            let ask = Ask::Seat { token, limit, holder: self.me(), seat: number };
            let reply = async { self.ask(&*self.keeper_of(key_of(&token))?, &ask, PATIENCE).await }.await;
            if seat.take_if(reply, limit) {
                return Some(seat);
            }
            sleep(pause?).await;
        }
        None
    }

    pub(crate) async fn grant_seat(&self, token: TokenHash, limit: u64, seat: (Incarnation, u64)) -> bool {
        let hall = {
            let mut halls = self.0.seats.halls.lock();
            self.forget_revoked(&mut halls);
            halls.entry(token).or_default().clone()
        };
        let arrived = Instant::now();
        let (hall, mut nodes) = (&mut *hall.lock().await, self.0.reader.nodes());
        let present = Vec::from_iter(nodes.iter().map(|it| it.incarnation));
        if present != hall.nodes {
            hall.taken = self.still_taken(token, &hall.taken, &nodes).await;
            hall.nodes = present;
        } else if hall.taken.len() as u64 >= limit && hall.asked_at.is_none_or(|at| at <= arrived) {
            hall.asked_at = Some(Instant::now());
            nodes.retain(|node| hall.taken.iter().any(|it| it.0 == node.incarnation));
            hall.taken = self.still_taken(token, &hall.taken, &nodes).await;
        }
        if (hall.taken.len() as u64) < limit && !hall.taken.contains(&seat) {
            hall.taken.push(seat);
        }
        hall.taken.contains(&seat)
    }

    /// Those of a silent node are free.
    async fn still_taken(
        &self,
        token: TokenHash,
        granted: &[(Incarnation, u64)],
        nodes: &[Arc<Member>],
    ) -> Vec<(Incarnation, u64)> {
        let (ask, mut taken) = (Ask::Seats { token }, Vec::new());
        let replies =
            join_all(nodes.iter().map(|node| self.ask::<Vec<(u64, bool)>>(node, &ask, HOLDER_PATIENCE)));
        for (node, held) in nodes.iter().zip(replies.await) {
            let seats = held.into_iter().flatten().map(|(number, knows)| ((node.incarnation, number), knows));
            taken.extend(seats.filter(|(seat, knows)| *knows || granted.contains(seat)).map(|it| it.0));
        }
        taken
    }
}

impl Seat {
    /// Without its keeper's word, each node allows the whole limit.
    fn take_if(&self, reply: Option<bool>, limit: u64) -> bool {
        let mut held = self.limits.0.seats.held.lock();
        let held = held.entry(self.token).or_default();
        let is_granted = reply.unwrap_or_else(|| (held.iter().filter(|it| it.1).count() as u64) < limit);
        held.iter_mut().filter(|it| it.0 == self.number).for_each(|it| it.1 = is_granted);
        is_granted
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut held = self.limits.0.seats.held.lock();
        let own = held.entry(self.token).or_default();
        own.retain(|it| it.0 != self.number);
        if own.is_empty() {
            held.remove(&self.token);
        }
    }
}
