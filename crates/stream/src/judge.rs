//! How a batch's one verdict reaches those who wait for it.
//!
//! As a rule only the call that brought the batch does, and nothing runs for it meanwhile: whoever gives the verdict answers it.
//! So the replies for a slot leave together. A copy of the batch, or a text, waits as a task.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::SetOnce;
use windlass_batch::Verdict;
use windlass_peer::Caller;

use crate::streams::Node;

/// A verdict to come.
#[derive(Clone)]
pub struct Awaited(Arc<SetOnce<Option<Verdict>>>);

impl Awaited {
    /// `None` if the writer stops first.
    pub async fn verdict(self) -> Option<Verdict> {
        *self.0.wait().await
    }
}

/// The right to give a batch its verdict.
pub struct Judge {
    awaited: Awaited,
    caller: Option<(Caller, Arc<Node>)>,
}

impl Judge {
    pub fn new() -> (Self, Awaited) {
        let awaited = Awaited(Arc::default());
        (Self { awaited: awaited.clone(), caller: None }, awaited)
    }

    pub fn answer_to(&mut self, caller: Option<Caller>, node: &Arc<Node>) {
        self.caller = caller.map(|caller| (caller, node.clone()));
    }

    pub fn give(mut self, verdict: Verdict, reply: impl FnOnce() -> Bytes) {
        _ = self.awaited.0.set(Some(verdict));
        if let Some((caller, _)) = self.caller.take() {
            caller.answer(reply());
        }
    }
}

impl Drop for Judge {
    fn drop(&mut self) {
        _ = self.awaited.0.set(None);
        if let Some((caller, node)) = self.caller.take().filter(|(_, node)| !node.env.is_cancelled()) {
            caller.answer(node.elsewhere());
        }
    }
}
