use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use windlass_base::{ClusterId, Env, Level};
use windlass_peer::{CallError, MAX_KEPT_CONNECTIONS, Network, Service, TcpConfig, TcpNetwork};

async fn node(env: &Env, secret: &str, cluster: u128) -> Arc<TcpNetwork> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let advertise = listener.local_addr().unwrap().to_string().into();
    let network = TcpNetwork::start(env, listener, TcpConfig { advertise, secret: secret.into(), tls: None });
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
