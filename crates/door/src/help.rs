//! Running parts of other nodes' queries.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use windlass_gather::{Errands, Reader};
use windlass_peer::{Network, Service};

use crate::Door;

pub(crate) fn serve(door: &Arc<Door>, network: &dyn Network) {
    // Weak, since the door holds the network.
    let (weak, errands) = (Arc::downgrade(door), Arc::new(Errands::default()));
    let handler = move |message| handle(weak.clone(), errands.clone(), message);
    network.serve(&door.env, Service::Help, Arc::new(handler));
}

/// The asker has checked its sender's grants.
async fn handle(door: Weak<Door>, errands: Arc<Errands>, message: Bytes) -> Bytes {
    let Some(door) = door.upgrade() else { return Bytes::new() };
    let reader = door.node.session().filter(|_| !door.is_draining()).map(|session| session.reader.clone());
    let run = |reader: Reader, part: Bytes| async move {
        door.engine.help(&reader, part).await.map_err(|error| error.to_string())
    };
    errands.answer(reader, message, run).await
}
