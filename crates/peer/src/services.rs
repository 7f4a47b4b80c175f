//! The handlers of one node.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use windlass_base::{Env, HashMap};

use crate::{CallError, Handler, Service};

type Scoped = (Env, Arc<dyn Handler>);

/// The receiving half of any [`crate::Network`].
#[derive(Default)]
pub struct Services(RwLock<HashMap<Service, Scoped>>);

impl Services {
    /// See [`crate::Network::serve`].
    pub fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.0.write().insert(service, (env.clone(), handler));
    }

    /// Runs a request as a task of its handler's scope, so that it outlives an impatient caller.
    pub async fn dispatch(&self, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        let (env, handler) = self.handler(service)?;
        env.spawn(async move { handler.handle(request).await }).await.map_err(|_| stopped())
    }

    pub(crate) fn handler(&self, service: Service) -> Result<Scoped, CallError> {
        let found = self.0.read().get(&service).filter(|(env, _)| !env.is_cancelled()).cloned();
        found.ok_or_else(|| CallError::NotSent("it is not a member of the cluster at present".into()))
    }
}

pub(crate) fn stopped() -> CallError {
    CallError::Lost("it stopped while handling the request".into())
}
