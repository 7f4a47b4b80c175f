//! The way back to whoever made a request.

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use crate::CallError;

pub(crate) type Outcome = Result<Bytes, CallError>;

/// Takes the one reply to a request, from any thread and without a wait. If it is dropped, the call is [`CallError::Lost`].
pub struct Caller(Option<Way>);

enum Way {
    Local(oneshot::Sender<Outcome>),
    /// The call's number, and its connection's replies. Those that are given in one go share a system call.
    Remote(u32, mpsc::UnboundedSender<(u32, Outcome)>),
}

impl Caller {
    pub(crate) fn local() -> (Self, impl Future<Output = Outcome>) {
        let (reply, outcome) = oneshot::channel();
        (Self(Some(Way::Local(reply))), async {
            outcome.await.expect("a caller is answered as it is dropped")
        })
    }

    pub(crate) fn remote(call: u32, replies: mpsc::UnboundedSender<(u32, Outcome)>) -> Self {
        Self(Some(Way::Remote(call, replies)))
    }

    pub fn answer(self, reply: Bytes) {
        self.end(Ok(reply));
    }

    pub(crate) fn end(mut self, outcome: Outcome) {
        self.0.take().expect("it has its way until it ends").send(outcome);
    }
}

impl Way {
    fn send(self, outcome: Outcome) {
        match self {
            Self::Local(reply) => _ = reply.send(outcome),
            Self::Remote(call, replies) => _ = replies.send((call, outcome)),
        }
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|way| way.send(Err(stopped())));
    }
}

pub(crate) fn stopped() -> CallError {
    CallError::Lost("it stopped while handling the request".into())
}
