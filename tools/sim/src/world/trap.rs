//! Stopping a chosen request at a chosen moment, which is how races are staged.

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use windlass_peer::Service;

use super::{NodeId, World};

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Get,
    Put,
    Delete,
    List,
    Call(Service),
}

/// When a trap closes on a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// On its way, before it has any effect.
    Before,
    /// After its effect, with the reply on its way back.
    After,
}

#[derive(Default)]
pub(super) struct Traps(Mutex<Vec<watch::Sender<State>>>);

struct State {
    node: Option<NodeId>,
    step: Step,
    target: String,
    moment: Moment,
    /// How many more requests it takes.
    room: usize,
    caught: usize,
    failing: bool,
    released: bool,
}

/// Holds matching requests until it is dropped. They then go on as if nothing had happened.
#[must_use]
pub struct Trap(watch::Sender<State>);

impl World {
    /// Holds the requests of `node`, or of any node, whose key or address contains `target`.
    pub fn trap(&self, node: impl Into<Option<NodeId>>, moment: Moment, step: Step, target: &str) -> Trap {
        let (node, target) = (node.into(), target.to_owned());
        let state = State {
            node,
            step,
            target,
            moment,
            room: usize::MAX,
            caught: 0,
            failing: false,
            released: false,
        };
        let state = watch::Sender::new(state);
        let mut traps = self.traps.0.lock();
        traps.retain(|trap| !trap.borrow().released);
        traps.push(state.clone());
        Trap(state)
    }

    /// Waits in whichever trap wants this request.
    pub(super) async fn pass<T>(&self, site: (NodeId, Moment, Step, &str), reply: &mut Reply<T>) {
        let (node, moment, step, target) = site;
        let catch = |state: &mut State| {
            let wanted = (state.moment, state.step) == (moment, step)
                && state.node.is_none_or(|wanted| wanted == node)
                && target.contains(&state.target)
                && state.room > 0
                && !state.released;
            (state.room, state.caught) =
                (state.room - usize::from(wanted), state.caught + usize::from(wanted));
            wanted
        };
        let trap =
            self.traps.0.lock().iter().find(|trap| trap.send_if_modified(catch)).map(|trap| trap.subscribe());
        let Some(mut trap) = trap else { return };
        tracing::info!(target: "sim", "trapped {step:?} {target} of node {node}, {moment:?}");
        if trap.wait_for(|state| state.failing || state.released).await.is_ok_and(|state| state.failing) {
            reply.fail();
        }
        let _ = trap.wait_for(|state| state.released).await;
    }
}

impl Trap {
    /// Takes only the first matching request.
    pub fn once(self) -> Self {
        self.0.send_modify(|state| state.room = 1);
        self
    }

    /// Tells the senders that their requests failed, though these still go on when released.
    pub fn failing(self) -> Self {
        self.0.send_modify(|state| state.failing = true);
        self
    }

    /// Waits until it holds a request.
    pub async fn sprung(&self) {
        let _ = self.0.subscribe().wait_for(|state| state.caught > 0).await;
    }
}

impl Drop for Trap {
    fn drop(&mut self) {
        self.0.send_modify(|state| state.released = true);
    }
}

/// The way back to a request's sender. Only the first thing sent arrives; dropping it is a failure.
pub(super) struct Reply<T>(Option<oneshot::Sender<T>>);

impl<T> Reply<T> {
    pub fn channel() -> (Self, oneshot::Receiver<T>) {
        let (sender, receiver) = oneshot::channel();
        (Self(Some(sender)), receiver)
    }

    pub fn send(&mut self, value: T) {
        self.0.take().map(|sender| sender.send(value));
    }

    pub fn fail(&mut self) {
        self.0 = None;
    }
}
