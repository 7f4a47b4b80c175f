//! A network that delays, loses and duplicates requests, and can be cut in one direction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use windlass_base::Env;
use windlass_peer::{Address, CallError, Handler, Network, Service, Services};

use super::trap::Reply;
use super::{Moment, NodeId, Step, World, delay};

const LONGEST_DELAY_MILLIS: u64 = 15_000;
const FIRST_RESEND: Duration = Duration::from_millis(200);

type Answer = Result<Bytes, CallError>;

#[derive(Default)]
pub struct Wires {
    listeners: Mutex<BTreeMap<Address, (NodeId, Arc<Services>)>>,
    cuts: watch::Sender<BTreeSet<(NodeId, NodeId)>>,
    losses: Mutex<BTreeMap<(NodeId, NodeId), f64>>,
    queues: Mutex<BTreeMap<NodeId, Duration>>,
    arrivals: Mutex<BTreeMap<(NodeId, u8), u64>>,
}

impl Wires {
    /// Holds up whatever travels from one node to another, requests and replies alike.
    pub fn cut(&self, links: impl IntoIterator<Item = (NodeId, NodeId)>) {
        self.cuts.send_modify(|cuts| cuts.extend(links.into_iter().filter(|(from, to)| from != to)));
    }

    pub fn mend(&self, links: impl IntoIterator<Item = (NodeId, NodeId)>) {
        self.cuts.send_modify(|cuts| links.into_iter().for_each(|link| _ = cuts.remove(&link)));
    }

    /// Has links lose this share of their packets. As with TCP, those arrive late.
    pub fn set_loss(&self, links: impl IntoIterator<Item = (NodeId, NodeId)>, share: f64) {
        self.losses.lock().extend(links.into_iter().map(|link| (link, share)));
    }

    /// Has every call to a node wait this long, as at one that is busy.
    pub fn set_queue(&self, node: NodeId, wait: Duration) {
        self.queues.lock().insert(node, wait);
    }

    /// How many calls of a kind have reached a node.
    pub fn arrivals(&self, node: NodeId, service: Service) -> u64 {
        self.arrivals.lock().get(&(node, service as u8)).copied().unwrap_or(0)
    }

    /// Forgets every handler, since they hold the world that holds them.
    pub fn dismantle(&self) {
        let listeners = std::mem::take(&mut *self.listeners.lock());
        for (_, services) in listeners.into_values() {
            silence(&services);
        }
    }
}

/// Handlers refer to their network and it to them, which would keep a dead process in memory.
fn silence(services: &Services) {
    let dead = Env::seeded(0);
    dead.cancel();
    for service in Service::ALL {
        services.serve(&dead, service, Arc::new(|request| async { request }));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Mishap {
    Lost,
    LosesReply,
    Slow,
    SlowReply,
    LostThenArrives,
    Duplicated,
}

impl World {
    /// A new process's end of the network, in place of any earlier one of that node.
    pub fn network(self: &Arc<Self>, node: NodeId) -> Arc<dyn Network> {
        let (address, services) = (Address::from(Self::address(node)), Arc::new(Services::default()));
        let earlier = self.wires.listeners.lock().insert(address.clone(), (node, services.clone()));
        earlier.iter().for_each(|(_, services)| silence(services));
        Arc::new(Endpoint { world: self.clone(), node, address, services })
    }

    pub fn address(node: NodeId) -> String {
        format!("node{node}:1")
    }

    /// Crosses one link. As with TCP, what waited out a cut arrives late or breaks the connection.
    async fn cross(&self, link: (NodeId, NodeId)) -> bool {
        let latency = self.weather().network_latency.clone();
        delay(self.millis(latency)).await;
        let (loss, mut resent_after) = (self.wires.losses.lock().get(&link).copied(), FIRST_RESEND);
        while loss.is_some_and(|share| self.chance(share)) {
            delay(resent_after).await;
            resent_after *= 2;
        }
        if !self.wires.cuts.borrow().contains(&link) {
            return true;
        }
        let _ = self.wires.cuts.subscribe().wait_for(|cuts| !cuts.contains(&link)).await;
        delay(self.any_scale(200)).await;
        self.chance(0.7)
    }
}

struct Endpoint {
    world: Arc<World>,
    node: NodeId,
    address: Address,
    services: Arc<Services>,
}

struct Call {
    world: Arc<World>,
    from: NodeId,
    to: NodeId,
    address: Address,
    service: Service,
    request: Bytes,
}

impl Call {
    async fn carry(self: Arc<Self>, mut reply: Reply<Answer>) {
        use Mishap::*;
        let (world, from, to, step) = (&self.world, self.from, self.to, Step::Call(self.service));
        let chance = if from == to { 0.0 } else { world.weather().network_mishap };
        let mishaps = [Lost, LosesReply, Slow, SlowReply, LostThenArrives, Duplicated];
        let mishap = world.chance(chance).then(|| world.pick(&mishaps));
        if mishap == Some(LostThenArrives) {
            reply.fail();
        }
        if matches!(mishap, Some(Slow | LostThenArrives)) {
            delay(world.any_scale(LONGEST_DELAY_MILLIS)).await;
        }
        if (from != to && !world.cross((from, to)).await) || mishap == Some(Lost) {
            return;
        }
        *world.wires.arrivals.lock().entry((to, self.service as u8)).or_default() += 1;
        let queue = world.wires.queues.lock().get(&to).copied();
        futures::future::OptionFuture::from(queue.map(delay)).await;
        world.pass((from, Moment::Before, step, &self.address), &mut reply).await;
        let answer = self.deliver().await;
        if mishap == Some(Duplicated) && answer.is_ok() {
            tokio::spawn(self.clone().repeat());
        }
        let outcome = answer.as_ref().map(Bytes::len);
        tracing::trace!(target: "sim::network", "{from} to {to} {step:?}: {outcome:?} {mishap:?}");
        world.pass((from, Moment::After, step, &self.address), &mut reply).await;
        if mishap == Some(SlowReply) {
            delay(world.any_scale(LONGEST_DELAY_MILLIS)).await;
        }
        if (from == to || world.cross((to, from)).await) && mishap != Some(LosesReply) {
            reply.send(answer);
        }
    }

    async fn repeat(self: Arc<Self>) {
        delay(self.world.any_scale(LONGEST_DELAY_MILLIS)).await;
        let _ = self.deliver().await;
    }

    /// To whichever process has the address now.
    async fn deliver(&self) -> Answer {
        let listener = self.world.wires.listeners.lock().get(&self.address).cloned();
        let (_, services) = listener.ok_or_else(|| CallError::NotSent("nothing listens there".into()))?;
        let answer = services.dispatch(self.service, self.request.clone()).await;
        self.world.record((self.from, self.to, self.service, &self.request[..], answer.as_deref().ok()));
        answer
    }
}

#[async_trait]
impl Network for Endpoint {
    fn address(&self) -> &Address {
        &self.address
    }

    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.services.serve(env, service, handler);
    }

    async fn call(&self, address: &Address, service: Service, request: Bytes) -> Answer {
        let to = self.world.wires.listeners.lock().get(address).map(|listener| listener.0);
        let to = to.ok_or_else(|| CallError::NotSent("no such address".into()))?;
        let call = Call {
            world: self.world.clone(),
            from: self.node,
            to,
            address: address.clone(),
            service,
            request,
        };
        let (reply, answer) = Reply::channel();
        tokio::spawn(Arc::new(call).carry(reply));
        answer.await.unwrap_or_else(|_| Err(CallError::Lost("simulated failure".into())))
    }
}
