//! Connecting to the writers before the load comes.
//!
//! Every member sends to every writer. A stream that is opened or handed on under load meets a connection and a burst from
//! each of them at once, which a small machine does not survive. So each member connects in its own time.
//! An heir becomes a writer with no notice, and counts as one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout};
use windlass_base::{HashMap, Incarnation};
use windlass_peer::Service;

use crate::streams::Node;

/// In a cluster of up to this many members there is no rush to prepare for.
const FEW_MEMBERS: usize = 12;
/// The members connect to a new writer over this long for each of them.
const CONNECTING: Duration = Duration::from_millis(4);
/// How often a connection is used, so that it is not closed as idle.
const KEEP_ALIVE: Duration = Duration::from_secs(70);

/// Keeps this node connected to the writers.
pub(crate) async fn stay_connected(node: Arc<Node>) {
    let (mut topology, mut due) = (node.log.subscribe_topology(), HashMap::<Incarnation, Instant>::default());
    loop {
        let (catalog, now) = (node.log.current(), Instant::now());
        let members = catalog.members().len();
        let (writers, heirs) = (catalog.streams().map(|it| it.writer()), catalog.followed());
        let wanted = writers.chain(heirs.into_iter().map(|it| it.0)).filter(|_| members > FEW_MEMBERS);
        let wanted = BTreeSet::from_iter(wanted);
        due.retain(|&member, _| wanted.contains(&member) && catalog.member(member).is_some());
        for member in wanted.into_iter().filter(|&it| it != node.me).filter_map(|it| catalog.member(it)) {
            let first =
                || now + (CONNECTING * members as u32).mul_f64(node.env.random() as f64 / u64::MAX as f64);
            let due = due.entry(member.incarnation).or_insert_with(first);
            if *due <= now {
                *due = now + node.env.jitter(KEEP_ALIVE);
                // A writer is also asked for the catalog's tail, over the connection that probes use.
                for service in [Service::Stream, Service::Probe] {
                    let (network, address) = (node.network.clone(), member.peer_address.as_str().into());
                    node.env.spawn(async move {
                        timeout(KEEP_ALIVE, network.call(&address, service, Bytes::new())).await
                    });
                }
            }
        }
        drop(catalog);
        let next = due.values().min().map_or(Duration::MAX, |&due| due - now);
        if let Ok(Err(_)) = timeout(next, topology.changed()).await {
            return;
        }
    }
}
