//! The handlers of one node.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use windlass_base::{Env, HashMap};

use crate::caller::stopped;
use crate::{CallError, Caller, Handler, Service};

type Scoped = (Env, Arc<dyn Handler>);

/// The receiving half of any [`crate::Network`].
#[derive(Default)]
pub struct Services(RwLock<HashMap<Service, Scoped>>);

impl Services {
    /// See [`crate::Network::serve`].
    pub fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.0.write().insert(service, (env.clone(), handler));
    }

    /// Runs a request as a task of its handler's scope, so that it outlives an impatient caller, and waits for a node that a
    /// simulation has paused.
    pub async fn dispatch(&self, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        let (env, handler) = self.handler(service)?;
        let answer = async move {
            let (caller, outcome) = Caller::local();
            if let Some(caller) = handler.take(&request, caller) {
                caller.answer(handler.handle(request).await);
            }
            outcome.await
        };
        env.spawn(answer).await.unwrap_or_else(|_| Err(stopped()))
    }

    /// Begins on a request here and now. It gets a task only if its handler needs one.
    pub(crate) fn begin(&self, service: Service, request: Bytes, caller: Caller) {
        let (env, handler) = match self.handler(service) {
            Ok(scoped) => scoped,
            Err(error) => return caller.end(Err(error)),
        };
        let Some(caller) = handler.take(&request, caller) else { return };
        env.clone().detach(async move {
            if let Some(reply) = env.run(handler.handle(request)).await {
                caller.answer(reply);
            }
        });
    }

    fn handler(&self, service: Service) -> Result<Scoped, CallError> {
        let found = self.0.read().get(&service).filter(|(env, _)| !env.is_cancelled()).cloned();
        found.ok_or_else(|| CallError::NotSent("it is not a member of the cluster at present".into()))
    }
}
