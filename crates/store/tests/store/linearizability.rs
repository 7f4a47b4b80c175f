//! Records what clients see while processes are killed, paused, cut off and emptied, and checks the record.
//!
//! `WINDLASS_STORE_FAULTS=N` sets the number of faults, and `WINDLASS_STORE_SEED` their order. With
//! `WINDLASS_STORE_OLD_BINARY` set to a released `windlass`, each process restarts into that or this one at random.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nix::sys::signal::Signal;
use porcupine_rs::{Model, Operation, check_operations};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use windlass_blob::s3::S3;
use windlass_blob::{Backend, BackendError, Condition, Version};

use crate::cluster::Cluster;
use crate::{noise, relay};

const DIRECTORIES: [&str; 4] = ["catalog/log", "wal/0", "wal/1", "shard/0"];

/// One key, holding a number that no other put uses, or nothing.
#[derive(Clone, Debug)]
struct Register;

#[derive(Clone, Debug)]
enum Step {
    Read(Option<u64>),
    /// `expected` is the condition, if there is one. `won` is `None` if the outcome is unknown.
    Write {
        expected: Option<Option<u64>>,
        value: Option<u64>,
        won: Option<bool>,
    },
}

impl Model for Register {
    type State = Option<u64>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Option<u64> {
        None
    }

    fn step(state: &Option<u64>, step: &Step) -> (bool, Option<u64>) {
        match *step {
            Step::Read(seen) => (seen == *state, *state),
            Step::Write { expected, value, won } => {
                let holds = expected.is_none_or(|expected| expected == *state);
                (won.is_none_or(|won| won == holds), if holds { value } else { *state })
            }
        }
    }
}

type History = Vec<(String, Operation<Register>)>;

fn operation(call_time: i64, return_time: i64, op: Step) -> Operation<Register> {
    Operation { client_id: None, call_time, return_time, op, metadata: None }
}

fn body(value: u64) -> Bytes {
    let len = if value.is_multiple_of(101) { 2_200_000 } else { value as usize % 30_000 };
    [&value.to_le_bytes()[..], &noise(value, len)].concat().into()
}

/// Does one random thing to `key`. `known` is what this client last saw there.
async fn act(store: &S3, key: &str, known: &mut Option<(u64, Version)>, rng: &mut SmallRng) -> Option<Step> {
    let value = rng.random();
    let (expected, condition) = match (rng.random_range(0..10), known.clone()) {
        (0..5, _) => {
            *known = match store.get(key, None).await {
                Ok(found) => {
                    let value = u64::from_le_bytes(found.body[..8].try_into().unwrap());
                    assert!(found.body == body(value), "{key} has a body that nobody put");
                    Some((value, found.version))
                }
                Err(BackendError::NotFound) => None,
                Err(_) => return None,
            };
            return Some(Step::Read(known.as_ref().map(|(value, _)| *value)));
        }
        (5, _) => {
            return Some(Step::Write {
                expected: None,
                value: None,
                won: store.delete(key).await.ok().map(|()| true),
            });
        }
        (6, _) => (None, Condition::Always),
        (_, None) => (Some(None), Condition::Absent),
        (_, Some((old, version))) => (Some(Some(old)), Condition::Holds(version)),
    };
    let won = match store.put(key, body(value), condition).await {
        Ok(version) => {
            *known = Some((value, version));
            Some(true)
        }
        Err(BackendError::Precondition) => Some(false),
        // The store promises that a 503 did nothing, so it is left out: seeing its value fails the check.
        Err(error)
            if ["503 Service Unavailable", "Connection refused"]
                .iter()
                .any(|it| error.to_string().contains(it)) =>
        {
            return None;
        }
        Err(_) => None,
    };
    Some(Step::Write { expected, value: Some(value), won })
}

async fn client(
    store: S3,
    directories: [&str; 4],
    seed: u64,
    start: Instant,
    done: Arc<AtomicBool>,
) -> History {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (mut history, mut known) = (Vec::new(), BTreeMap::new());
    let now = || start.elapsed().as_nanos() as i64;
    while !done.load(Ordering::Relaxed) {
        // Keys are retired, because each unknown outcome doubles the checker's work on its key. Two
        // generations overlap and last longer than a fault, so that every fault has keys that span it.
        let generation = start.elapsed().as_secs() / 4 + rng.random_range(0..2);
        let key = format!("{}/{generation}-{}", directories[rng.random_range(0..4)], rng.random_range(0..4));
        let called = now();
        let step = act(&store, &key, known.entry(key.clone()).or_default(), &mut rng).await;
        let returned = if matches!(step, Some(Step::Write { won: None, .. })) { i64::MAX } else { now() };
        let failed = step.is_none() || returned == i64::MAX;
        history.extend(step.map(|step| (key, operation(called, returned, step))));
        sleep(Duration::from_millis(if failed { 200 } else { 2 })).await;
    }
    history
}

async fn inject(cluster: &mut Cluster, cut: &watch::Sender<Option<usize>>, fault: u64, at: usize) {
    let outage = Duration::from_millis(1300);
    match fault % 6 {
        0 => {
            cluster.signal(at, Signal::SIGSTOP);
            sleep(outage).await;
            cluster.signal(at, Signal::SIGCONT);
        }
        1 => {
            cluster.kill(at).await;
            sleep(outage).await;
        }
        2 => cluster.stop(at).await,
        5 => {
            cut.send_replace(Some(at));
            sleep(2 * outage).await;
            cut.send_replace(None);
        }
        all => {
            for each in 0..3 {
                cluster.kill(each).await;
            }
            if all == 4 {
                std::fs::remove_dir_all(&cluster.processes[at].dir).unwrap();
            }
        }
    }
    cluster.start_all().await;
    sleep(Duration::from_millis(400)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_key_is_linearizable_under_kills_pauses_and_partitions() {
    // Most clients are tied to one process, so that a leader which wakes deposed has reads waiting for it.
    check_history(DIRECTORIES, [0..1, 1..2, 2..3, 0..1, 1..2, 2..3, 0..3, 0..3], 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookups_are_linearizable_while_the_catalogs_leader_fails() {
    // A client needs two processes for lookups. The last two go on writing when the leader is cut off.
    let lookups =
        check_history(["catalog/log"; 4], [0..2, 0..2, 0..3, 0..3, 0..3, 0..1, 1..3, 1..3], 1).await;
    assert!(lookups > 200.0, "only {lookups} gets were lookups");
}

/// Has a client for each range of processes, and faults among the first `victims`. Returns a lower bound on the
/// number of lookups.
async fn check_history(directories: [&'static str; 4], clients: [Range<usize>; 8], victims: usize) -> f64 {
    let (faults, seed): (u64, u64) =
        (setting("WINDLASS_STORE_FAULTS", 12), setting("WINDLASS_STORE_SEED", 1));
    let mut cluster = Cluster::new(3);
    let cut = relay::interpose(&mut cluster).await;
    let old = std::env::var_os("WINDLASS_STORE_OLD_BINARY").map(PathBuf::from);
    // A store that this binary founds is past the old one's level.
    cluster.processes[0].binary = old.clone().or(cluster.processes[0].binary.take());
    cluster.start_all().await;
    let recording = Recording::start(&cluster, directories, clients);
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut lookups = 0.0;
    for fault in 0..faults {
        if old.is_some() {
            cluster
                .processes
                .iter_mut()
                .for_each(|it| it.binary = old.clone().filter(|_| rng.random_bool(0.4)));
        }
        inject(&mut cluster, &cut, fault, rng.random_range(0..victims)).await;
        for at in 0..3 {
            lookups = cluster.metric(at, "lookups").await.max(lookups);
        }
    }
    recording.check(&cluster).await;
    lookups
}

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Clients at work, one for each range of processes.
pub struct Recording {
    start: Instant,
    done: Arc<AtomicBool>,
    clients: Vec<JoinHandle<History>>,
}

impl Recording {
    pub fn start(cluster: &Cluster, directories: [&'static str; 4], clients: [Range<usize>; 8]) -> Self {
        let (start, done) = (Instant::now(), Arc::new(AtomicBool::new(false)));
        let clients = (clients.into_iter().zip(100 * setting("WINDLASS_STORE_SEED", 1)..))
            .map(|(to, seed)| {
                tokio::spawn(client(
                    S3::new(&cluster.args(to)).unwrap(),
                    directories,
                    seed,
                    start,
                    done.clone(),
                ))
            })
            .collect();
        Self { start, done, clients }
    }

    /// Stops the clients, and checks what they saw.
    pub async fn check(self, cluster: &Cluster) {
        let Self { start, done, clients } = self;
        done.store(true, Ordering::Relaxed);

        let mut by_key: BTreeMap<String, Vec<Operation<Register>>> = BTreeMap::new();
        for client in clients {
            for (key, operation) in client.await.unwrap() {
                by_key.entry(key).or_default().push(operation);
            }
        }
        let (bucket, end) = (cluster.bucket(), start.elapsed().as_nanos() as i64);
        for (key, history) in &mut by_key {
            let last = bucket
                .get(key)
                .await
                .unwrap()
                .map(|found| u64::from_le_bytes(found.body[..8].try_into().unwrap()));
            history.push(operation(end, end + 1, Step::Read(last)));
            assert!(check_operations(history), "{key} is not linearizable: {history:?}");
        }
        let steps = || by_key.values().flatten().map(|operation| &operation.op);
        let unknown = steps().filter(|step| matches!(step, Step::Write { won: None, .. })).count();
        eprintln!("{} operations on {} keys, {unknown} of them unknown", steps().count(), by_key.len());
        assert!(steps().count() - unknown > 200, "too little got through for the check to mean much");
    }
}

#[test]
fn the_checker_rejects_a_stale_read() {
    let write = operation(0, 1, Step::Write { expected: None, value: Some(1), won: Some(true) });
    assert!(!check_operations(&[write.clone(), operation(2, 3, Step::Read(None))]));
    assert!(check_operations(&[write, operation(2, 3, Step::Read(Some(1)))]));
}
