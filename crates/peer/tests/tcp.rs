use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use windlass_base::{ClusterId, Env, Level};
use windlass_peer::{
    CallError, Caller, Handler, MAX_KEPT_CONNECTIONS, Network, Service, TcpConfig, TcpNetwork,
};
use windlass_tls::Certificates;

async fn node(env: &Env, secret: &str, cluster: u128) -> Arc<TcpNetwork> {
    node_with(env, secret, cluster, None).await
}

async fn node_with(
    env: &Env,
    secret: &str,
    cluster: u128,
    certificates: Option<Arc<Certificates>>,
) -> Arc<TcpNetwork> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let advertise = listener.local_addr().unwrap().to_string().into();
    let network =
        TcpNetwork::start(env, listener, TcpConfig { advertise, secret: secret.into(), certificates });
    network.identify(ClusterId(cluster), Level(1));
    network.serve(env, Service::Write, Arc::new(|request: Bytes| async { request }));
    network
}

#[tokio::test]
async fn concurrent_calls_of_any_size_get_their_own_replies() {
    let env = Env::system();
    let (a, b) = (node(&env, "s", 1).await, node(&env, "s", 1).await);
    let calls = (0..600usize).map(|call| {
        let (a, to) = (a.clone(), if call % 7 == 0 { a.address() } else { b.address() }.clone());
        let body = Bytes::from(vec![call as u8; call * call]);
        env.spawn(async move { a.call(&to, Service::Write, body.clone()).await == Ok(body) })
    });
    for call in calls.collect::<Vec<_>>() {
        assert_eq!(call.await, Ok(true));
    }
}

#[tokio::test]
async fn a_wrong_secret_or_cluster_is_turned_away_with_the_cause() {
    let env = Env::system();
    let a = node(&env, "s", 1).await;
    for (peer, cause) in [(node(&env, "t", 1).await, "secret"), (node(&env, "s", 2).await, "cluster")] {
        let outcome = a.call(peer.address(), Service::Write, Bytes::new()).await;
        assert!(matches!(&outcome, Err(CallError::NotSent(reason)) if reason.contains(cause)), "{outcome:?}");
    }
}

#[tokio::test]
async fn a_request_that_reached_a_handler_is_never_called_unsent() {
    let env = Env::system();
    let scope = env.child();
    let (a, b) = (node(&env, "s", 1).await, node(&scope, "s", 1).await);
    let arrived = Arc::new(Notify::new());
    let notify = arrived.clone();
    let hang = move |_| {
        notify.notify_one();
        std::future::pending()
    };
    b.serve(&scope, Service::Scan, Arc::new(hang));
    let unserved = a.call(b.address(), Service::Log, Bytes::new()).await;
    assert!(matches!(unserved, Err(CallError::NotSent(_))));
    let (outcome, ()) = tokio::join!(a.call(b.address(), Service::Scan, Bytes::new()), async {
        arrived.notified().await;
        scope.cancel();
    });
    assert!(matches!(outcome, Err(CallError::Lost(_))));
}

/// Hands over the callers of requests that begin with an even byte, and echoes the others.
struct Collector(mpsc::UnboundedSender<(Bytes, Caller)>);

impl Handler for Collector {
    fn handle(&self, request: Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send + '_>> {
        Box::pin(async { request })
    }

    fn take(&self, request: &Bytes, caller: Caller) -> Option<Caller> {
        if request[0] % 2 == 1 {
            return Some(caller);
        }
        assert!(self.0.send((request.clone(), caller)).is_ok());
        None
    }
}

#[tokio::test]
async fn callers_that_were_taken_hold_up_no_call_and_each_has_its_own_outcome() {
    const CALLS: u16 = 2000;
    let env = Env::system();
    let (a, b, (hand_over, mut taken)) =
        (node(&env, "s", 1).await, node(&env, "s", 1).await, mpsc::unbounded_channel());
    b.serve(&env, Service::Stream, Arc::new(Collector(hand_over)));
    let body = |number: u16| Bytes::copy_from_slice(&number.to_le_bytes());
    for from in [&a, &b] {
        let call = |number| {
            let (from, to, request) = (from.clone(), b.address().clone(), body(number));
            (number, env.spawn(async move { from.call(&to, Service::Stream, request).await }))
        };
        let (held, echoed): (Vec<_>, Vec<_>) = (0..CALLS).map(call).partition(|it| it.0 % 2 == 0);
        for (number, outcome) in echoed {
            assert_eq!(outcome.await, Ok(Ok(body(number))));
        }
        let mut callers = Vec::new();
        while callers.len() < held.len() {
            callers.extend(taken.recv().await);
        }
        let kept = callers.into_iter().rev().filter(|(request, _)| request[0] % 4 == 0);
        env.compute(|| kept.for_each(|(request, caller)| caller.answer(request))).await;
        for (number, outcome) in held {
            match outcome.await.unwrap() {
                Ok(reply) => assert_eq!((reply, number % 4), (body(number), 0)),
                Err(error) => assert!(matches!(error, CallError::Lost(_)) && number % 4 == 2, "{error}"),
            }
        }
    }
}

#[tokio::test]
async fn calling_ever_more_peers_closes_idle_connections_and_fails_no_call() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();

    let env = Env::system();
    let (caller, slow, release) =
        (node(&env, "s", 1).await, node(&env, "s", 1).await, Arc::new(Notify::new()));
    let released = release.clone();
    let wait = move |request| {
        let released = released.clone();
        async move { (released.notified().await, request).1 }
    };
    slow.serve(&env, Service::Scan, Arc::new(wait));
    let others = async {
        let mut peers = Vec::new();
        for _ in 0..MAX_KEPT_CONNECTIONS + 20 {
            peers.push(node(&env, "s", 1).await);
        }
        for peer in peers.iter().chain(&peers) {
            assert_eq!(caller.call(peer.address(), Service::Write, "hi".into()).await, Ok("hi".into()));
        }
        let open = env.metrics().gauge("peer_connections_in", "");
        let bounded = async {
            while open.get() > MAX_KEPT_CONNECTIONS as i64 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        // Well short of the time after which idle connections close anyway.
        tokio::time::timeout(Duration::from_secs(10), bounded).await.unwrap();
        release.notify_one();
    };
    let (oldest, ()) = tokio::join!(caller.call(slow.address(), Service::Scan, "late".into()), others);
    assert_eq!(oldest, Ok("late".into()));
    let calls = ["peer_write_calls", "peer_scan_calls"].map(|name| env.metrics().counter(name, "").get());
    assert_eq!(calls, [2 * (MAX_KEPT_CONNECTIONS as u64 + 20), 1]);
}

#[tokio::test]
async fn nodes_at_each_step_of_a_rotation_meet_both_ways() {
    let (env, new, old) = (Env::system(), "n".repeat(16), format!("a,{}", "o".repeat(16)));
    let both = format!("{new},{old}");
    for (first, second, meet) in [(&old, &both, true), (&both, &new, true), (&old, &new, false)] {
        let (a, b) = (node(&env, first, 1).await, node(&env, second, 1).await);
        for (from, to) in [(&a, &b), (&b, &a)] {
            assert_eq!(from.call(to.address(), Service::Write, "hi".into()).await.is_ok(), meet);
        }
    }
}

/// Relays connections to `to`, and keeps what the callers send. It clears these bits of their greetings' flags.
async fn tap(env: &Env, to: &str, cleared: u8) -> (Arc<str>, Arc<parking_lot::Mutex<Vec<u8>>>) {
    let (listener, to) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), to.to_owned());
    let (address, seen) = (listener.local_addr().unwrap().to_string().into(), Arc::default());
    let (scope, kept): (_, Arc<parking_lot::Mutex<Vec<u8>>>) = (env.clone(), Arc::clone(&seen));
    env.spawn(async move {
        loop {
            let (mut asked, mut answers) = listener.accept().await.unwrap().0.into_split();
            let (mut answered, mut asks) = TcpStream::connect(&to).await.unwrap().into_split();
            scope.spawn(async move { tokio::io::copy(&mut answered, &mut answers).await });
            let kept = kept.clone();
            scope.spawn(async move {
                let mut piece = Vec::new();
                while asked.read_buf(&mut piece).await.is_ok_and(|read| read > 0) {
                    if piece.starts_with(b"WLPR") {
                        piece[5] &= !cleared;
                    }
                    _ = asks.write_all(&piece).await;
                    kept.lock().append(&mut piece);
                }
            });
        }
    });
    (address, seen)
}

#[tokio::test]
async fn certificates_can_be_rolled_out_and_no_link_of_a_node_that_has_one_is_readable() {
    const ROWS: &[u8] = b"private rows";
    let (env, folder) = (Env::system(), tempfile::tempdir().unwrap());
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [chain, key] = ["pem", "key"].map(|name| folder.path().join(name));
    std::fs::write(&chain, identity.cert.pem()).unwrap();
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    let start = async |has_one: bool| {
        node_with(&env, "s", 1, has_one.then(|| Certificates::load(&chain, &key, None, None).unwrap())).await
    };
    for (caller, listener) in [(false, false), (true, false), (false, true), (true, true)] {
        let (from, to) = (start(caller).await, start(listener).await);
        let (address, seen) = tap(&env, to.address(), 0).await;
        assert_eq!(from.call(&address, Service::Write, ROWS.into()).await, Ok(ROWS.into()));
        assert_eq!(seen.lock().windows(ROWS.len()).any(|it| it == ROWS), !caller && !listener);

        let (address, _) = tap(&env, to.address(), 0xc0).await;
        let tampered = from.call(&address, Service::Write, ROWS.into()).await;
        assert_eq!(tampered.is_ok(), caller && listener, "flags can be reached only outside TLS");
    }
}
