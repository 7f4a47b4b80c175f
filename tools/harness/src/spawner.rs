//! Children that die with the test process.
//!
//! Linux ties such a child to the thread that started it, and a runtime's threads come and go. So one
//! thread that never ends starts them all.

use std::process::Child;
use std::sync::{LazyLock, mpsc};

use anyhow::Result;
use windlass_local::{Lifetime, Process};

type Request = (Process, mpsc::Sender<Result<Child>>);

static SPAWNER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<Request>();
    std::thread::spawn(move || {
        for (mut process, reply) in requests {
            reply.send(process.spawn(Lifetime::Bound)).expect("the caller waits");
        }
    });
    sender
});

/// A child that is killed when dropped.
pub(crate) struct Owned(pub Child);

impl Owned {
    pub fn spawn(process: &Process) -> Result<Self> {
        let (reply, child) = mpsc::channel();
        SPAWNER.send((process.clone(), reply)).expect("the spawner never ends");
        child.recv()?.map(Self)
    }

    pub fn exited(&mut self) -> bool {
        !matches!(self.0.try_wait(), Ok(None))
    }
}

impl Drop for Owned {
    fn drop(&mut self) {
        // Both fail only if the child is already gone.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
