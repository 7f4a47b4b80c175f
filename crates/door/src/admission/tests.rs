//! Admission before a model of a cluster, in simulated time.

use std::ops::Range;

use futures::future::join_all;
use tokio::sync::Notify;
use tokio::time::sleep;
use windlass_base::DatabaseId;
use windlass_stream::{Credit, Sign};

use super::*;

const MEGABYTE: usize = 1_000_000;
const SLOW_RATE: usize = 30 * MEGABYTE;
const SECOND: Duration = Duration::from_secs(1);
const MS: Duration = Duration::from_millis(1);

/// Saves `rate` bytes a second in the order of their arrival, each after `latency`. It reports a queue as a home does.
struct Cluster {
    admission: Admission,
    rate: usize,
    latency: Duration,
    free_at: Mutex<Instant>,
    way: Credit,
    /// A second home, for the databases whose names begin with `slow`. Its link is its limit, so it knows of no queue.
    slow_free_at: Arc<Mutex<Instant>>,
    slow_way: Credit,
    /// Every write but those of `small` takes longer, by a random time in this range.
    detour: Range<Duration>,
    /// What the node's one core does for each request, and for each megabyte that is let in.
    work: (Duration, Duration),
    jobs: Mutex<Vec<(Duration, oneshot::Sender<()>)>>,
    has_jobs: Notify,
}

/// When a write was sent, how long its answer took, and the refusal if it was one.
type Answer = (Duration, Duration, Option<Error>);

impl Cluster {
    fn new(rate: usize, latency: Duration) -> Self {
        let admission = Admission::new(&Env::seeded(0), 256 << 20, Slots::with_limits(1, MEGABYTE));
        let (detour, work, jobs, has_jobs) = Default::default();
        let (free_at, slow_free_at) = (Mutex::new(Instant::now()), Arc::new(Mutex::new(Instant::now())));
        let (env, link) = (&admission.env, slow_free_at.clone());
        let way = Credit::new(env, 1, Box::new(|| async { true }.boxed()));
        let slow_way = Credit::new(
            env,
            1,
            Box::new(move || tokio::time::sleep_until(*link.lock()).map(|()| true).boxed()),
        );
        Self { admission, rate, latency, free_at, way, slow_free_at, slow_way, detour, work, jobs, has_jobs }
    }

    async fn compute(&self, work: Duration) {
        if !work.is_zero() {
            let (wake, done) = oneshot::channel();
            self.jobs.lock().push((work, wake));
            self.has_jobs.notify_one();
            done.await.unwrap();
        }
    }

    /// Runs `load` on an event loop, whose timers fire only between its turns.
    async fn on_one_core<T>(&self, load: impl Future<Output = T>) -> T {
        let core = async {
            loop {
                self.has_jobs.notified().await;
                let jobs = std::mem::take(&mut *self.jobs.lock());
                tokio::time::advance(jobs.iter().map(|(work, _)| *work).sum()).await;
                jobs.into_iter().for_each(|(_, wake)| _ = wake.send(()));
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { biased; outcome = tokio::task::unconstrained(load) => outcome, () = core => unreachable!() }
    }

    async fn write(&self, database: &str, bytes: usize) -> Result<()> {
        self.write_aged(database, bytes, Duration::ZERO).await
    }

    async fn write_aged(&self, database: &str, bytes: usize, age: Duration) -> Result<()> {
        self.compute(self.work.0).await;
        let mut ticket = self.admission.enter(database, Some(bytes)).await?;
        if database == "distant" {
            ticket.read(async |_| sleep(SECOND).await).await;
        }
        ticket.wait(bytes, age).await?;
        self.compute(self.work.1.mul_f64(bytes as f64 / MEGABYTE as f64)).await;
        if database == "stuck" {
            sleep(4 * SECOND).await;
            return Err(Error::unavailable("its shard does not answer"));
        }
        let is_slow = database.starts_with("slow");
        let (way, free_at, rate) = match is_slow {
            true => (&self.slow_way, &*self.slow_free_at, SLOW_RATE),
            false => (&self.way, &self.free_at, self.rate),
        };
        let id = DatabaseId(database.bytes().fold(0, |id, byte| id % 1_000_003 * 256 + u32::from(byte)));
        let turn = way.turn(id, bytes, ticket.is_backlog()).await;
        let (queued, done) = {
            let mut free_at = free_at.lock();
            let queued = free_at.saturating_duration_since(Instant::now());
            *free_at = Instant::now() + queued + SECOND.mul_f64(bytes as f64 / rate as f64);
            (queued, *free_at)
        };
        let (Range { start, end }, draw) = (self.detour.clone(), self.admission.env.random() % 1000);
        let detour =
            if database == "small" { Duration::ZERO } else { start + (end - start) * draw as u32 / 1000 };
        tokio::time::sleep_until(done + self.latency + detour).await;
        turn.end(id, if queued > 30 * MS && !is_slow { Sign::Congested } else { Sign::Clear });
        if database == "held back" {
            way.turn(id, bytes, false).await.end(id, Sign::HeldBack);
        }
        ticket.saved(true);
        Ok(())
    }

    /// Sends writes of `bytes` on a fixed schedule for 20 seconds.
    async fn offer(&self, database: &str, bytes: usize, each_second: u32) -> Vec<Answer> {
        self.offer_aged(database, bytes, each_second, Duration::ZERO).await
    }

    async fn offer_aged(&self, database: &str, bytes: usize, each_second: u32, age: Duration) -> Vec<Answer> {
        let send = async |due| {
            sleep(due).await;
            let sent = Instant::now();
            let refusal = self.write_aged(database, bytes, age).await.err();
            (due, sent.elapsed(), refusal)
        };
        join_all((0..20 * each_second).map(|number| send(SECOND * number / each_second))).await
    }

    fn assert_idle(&self) {
        let queue = self.admission.queue.lock();
        assert_eq!((queue.running_bytes(), queue.waiting(), queue.is_backed_up()), (0, 0, false));
    }
}

fn saved(answers: &[Answer]) -> usize {
    answers.iter().filter(|(.., refusal)| refusal.is_none()).count()
}

fn slowest(answers: &[Answer]) -> Duration {
    answers.iter().map(|(_, took, _)| *took).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn under_fivefold_load_capacity_is_saved_in_time_and_the_rest_refused_at_once() {
    let cluster = Cluster::new(50 * MEGABYTE, SECOND / 200);
    // It shows how quick the store is.
    cluster.write("small", 1000).await.unwrap();
    let (flood, small) =
        tokio::join!(cluster.offer("flood", MEGABYTE, 250), cluster.offer("small", 1000, 100));
    assert!(saved(&flood) >= 20 * 50 && slowest(&flood) < 4 * SECOND, "{}", saved(&flood));
    let late: Vec<_> = flood.iter().filter(|(due, ..)| *due > 8 * SECOND).collect();
    assert!(late.iter().all(|(_, took, refusal)| refusal.is_none() || took.is_zero()));
    assert!(late.iter().flat_map(|(.., refusal)| refusal).all(|it| it.status == 503 && it.retry_within > 4));
    assert!(saved(&small) == small.len() && slowest(&small) < SECOND / 8, "{:?}", slowest(&small));
    assert!(slowest(&small[100..]) < SECOND / 12, "{:?}", slowest(&small[100..]));
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn a_flood_holds_few_connections_once_they_are_spent_and_no_less_is_saved() {
    for (taken_bytes, waiting) in [(0, 900..1500), (MEGABYTE, 100..300)] {
        let cluster = Cluster::new(50 * MEGABYTE, 5 * MS);
        let _taken = cluster.admission.connections.charge(taken_bytes);
        let look = async {
            sleep(15 * SECOND).await;
            cluster.admission.queue.lock().waiting()
        };
        let (flood, small, seen) =
            tokio::join!(cluster.offer("flood", MEGABYTE / 10, 1000), cluster.offer("small", 1000, 50), look);
        assert!(waiting.contains(&seen), "{seen}");
        assert!(saved(&flood) >= 20 * 500 && saved(&small) == small.len(), "{}", saved(&flood));
    }
}

#[tokio::test(start_paused = true)]
async fn two_floods_get_equal_bytes_whatever_the_size_of_their_requests() {
    let cluster = Cluster::new(50 * MEGABYTE, SECOND / 200);
    let (large, small) =
        tokio::join!(cluster.offer("a", MEGABYTE, 200), cluster.offer("b", MEGABYTE / 5, 250));
    let ratio = 5.0 * saved(&large) as f64 / saved(&small) as f64;
    assert!((0.85..1.15).contains(&ratio), "{ratio}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_with_room_to_spare_sheds_nothing() {
    let cluster = Cluster::new(500 * MEGABYTE, SECOND / 5);
    let answers = cluster.offer("a", MEGABYTE, 100).await;
    assert_eq!(saved(&answers), answers.len());
    assert!(slowest(&answers[500..]) < SECOND / 4);
}

#[tokio::test(start_paused = true)]
async fn a_failover_sheds_nothing() {
    let cluster = Cluster::new(100 * MEGABYTE, SECOND / 200);
    let stall = async {
        sleep(5 * SECOND).await;
        *cluster.free_at.lock() = Instant::now() + Duration::from_millis(2200);
    };
    let (answers, ()) = tokio::join!(cluster.offer("a", MEGABYTE / 10, 300), stall);
    assert_eq!(saved(&answers), answers.len());
}

#[tokio::test(start_paused = true)]
async fn writes_that_are_stuck_delay_no_other_database() {
    let cluster = Cluster::new(100 * MEGABYTE, SECOND / 200);
    let (_, others) =
        tokio::join!(cluster.offer("stuck", 10 * MEGABYTE, 20), cluster.offer("a", 10_000, 200));
    assert!(saved(&others) == others.len() && slowest(&others) < SECOND / 100);
}

#[tokio::test(start_paused = true)]
async fn a_caller_who_leaves_gives_up_its_place() {
    let cluster = Cluster::new(MEGABYTE, SECOND);
    let impatient = (0..20).map(|_| timeout(SECOND / 2, cluster.write("a", MEGABYTE)));
    assert!(join_all(impatient).await.iter().all(Result::is_err));
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn a_burst_waits_unread_and_none_of_it_is_refused() {
    let cluster = Cluster::new(200 * MEGABYTE, SECOND / 200);
    let look = async {
        sleep(SECOND / 1000).await;
        cluster.admission.queue.lock().unread_bytes()
    };
    let (answers, unread) = tokio::join!(join_all((0..300).map(|_| cluster.write("a", MEGABYTE))), look);
    assert!(unread >= 290 * MEGABYTE && answers.iter().all(Result::is_ok), "{unread}");
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn sockets_hold_a_bounded_part_of_a_flood_and_there_is_room_for_another() {
    let cluster = Cluster::new(MEGABYTE, SECOND);
    let look = async {
        sleep(SECOND / 1000).await;
        (cluster.admission.queue.lock().unread_bytes(), cluster.admission.enter("b", Some(MEGABYTE)))
    };
    let other = async {
        let (unread, entering) = look.await;
        assert!(unread < 512 << 20 && entering.await.is_ok(), "{unread}");
    };
    tokio::join!(join_all((0..2000).map(|_| cluster.write("a", MEGABYTE))), other);
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn bodies_that_arrive_slowly_keep_no_others_waiting() {
    let cluster = Cluster::new(500 * MEGABYTE, SECOND / 200);
    let answers = cluster.offer("distant", MEGABYTE, 150).await;
    assert!(saved(&answers) == answers.len() && slowest(&answers) < SECOND * 11 / 10);
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn a_small_tenant_takes_no_capacity_from_a_flood_whose_writes_overlap_well() {
    let cluster = Cluster::new(1000 * MEGABYTE, SECOND / 100);
    let (large, small) =
        tokio::join!(cluster.offer("a", MEGABYTE / 5, 2500), cluster.offer("small", 1000, 50));
    assert_eq!(saved(&large), large.len());
    assert!(slowest(&small[500..]) < SECOND / 50, "{:?}", slowest(&small[500..]));
}

#[tokio::test(start_paused = true)]
async fn a_small_tenant_waits_behind_two_of_a_loaders_bodies_at_most() {
    let cluster = Cluster::new(500 * MEGABYTE, SECOND / 500);
    let (_, small) = tokio::join!(cluster.offer("a", MEGABYTE, 600), cluster.offer("small", 1000, 50));
    assert!(saved(&small) == small.len() && slowest(&small) < SECOND / 100, "{:?}", slowest(&small));
}

#[tokio::test(start_paused = true)]
async fn live_rows_go_before_their_own_databases_backlog() {
    let cluster = Cluster::new(40 * MEGABYTE, Duration::from_millis(5));
    let backlog = cluster.offer_aged("grid", MEGABYTE / 4, 400, 600 * SECOND);
    let (live, backlog) = tokio::join!(cluster.offer("grid", MEGABYTE / 20, 400), backlog);
    assert_eq!(saved(&live), live.len());
    assert!(slowest(&live[400..]) < SECOND / 4, "{:?}", slowest(&live[400..]));
    assert!(saved(&backlog) > 20 * 70, "it gets most of the 80 a second that are left: {}", saved(&backlog));
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn a_loader_that_gives_way_to_another_database_waits_unread_and_is_not_refused() {
    let cluster = Cluster::new(100 * MEGABYTE, Duration::from_millis(5));
    let load = async |_| {
        for _ in 0..10 {
            assert!(cluster.write_aged("archive", 8 * MEGABYTE, 86_400 * SECOND).await.is_ok());
        }
    };
    let (live, _) = tokio::join!(cluster.offer("grid", 1000, 100), join_all((0..16).map(load)));
    assert_eq!(saved(&live), live.len());
    cluster.assert_idle();
}

/// A node's share of the utility mix, beside a database whose writes are quick.
#[tokio::test(start_paused = true)]
async fn a_long_way_with_room_to_spare_sheds_and_delays_nothing() {
    for detour in [40 * MS..41 * MS, 40 * MS..250 * MS, 249 * MS..250 * MS] {
        for (bytes, age) in [(MEGABYTE / 10, Duration::ZERO), (MEGABYTE, 86_400 * SECOND)] {
            let cluster = Cluster { detour: detour.clone(), ..Cluster::new(1000 * MEGABYTE, MS) };
            let load = cluster.offer_aged("a", bytes, (100 * MEGABYTE / bytes) as u32, age);
            let (large, small) = tokio::join!(load, cluster.offer("small", 1000, 50));
            assert_eq!((saved(&large), saved(&small)), (large.len(), small.len()), "{detour:?} {bytes}");
            let longest = slowest(&large[large.len() / 4..]);
            assert!(longest < detour.end + 10 * MS, "{detour:?} {bytes}: {longest:?}");
            cluster.assert_idle();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_that_its_home_holds_back_takes_no_credit_from_the_others() {
    let cluster = Cluster { detour: 80 * MS..120 * MS, ..Cluster::new(1000 * MEGABYTE, MS) };
    let (large, ..) = tokio::join!(
        cluster.offer("a", MEGABYTE / 10, 1000),
        cluster.offer("held back", MEGABYTE / 10, 50),
        cluster.offer("small", 1000, 50)
    );
    assert!(
        saved(&large) == large.len() && slowest(&large[5000..]) < 250 * MS,
        "{:?}",
        slowest(&large[5000..])
    );
}

#[tokio::test(start_paused = true)]
async fn a_lack_of_cores_keeps_the_window_narrow_and_a_small_tenant_quick() {
    let cluster = Cluster { work: (MS / 50, 20 * MS), ..Cluster::new(1000 * MEGABYTE, 5 * MS) };
    let load =
        async { tokio::join!(cluster.offer("flood", MEGABYTE / 5, 750), cluster.offer("small", 1000, 50)) };
    let (flood, small) = cluster.on_one_core(load).await;
    assert!(saved(&flood) > 20 * 225, "the core can do 246 a second: {}", saved(&flood));
    assert!(saved(&small) == small.len() && slowest(&small[50..]) < 150 * MS, "{:?}", slowest(&small[50..]));
    cluster.assert_idle();
}

/// The senders need 60% of the core, and each refusal costs a fifth of a write.
#[tokio::test(start_paused = true)]
async fn senders_that_retry_catch_up_after_an_outage_of_a_distant_store() {
    let (work, detour) = ((MS / 4, 5 * MS), 40 * MS..120 * MS);
    let (cluster, start) = (Cluster { work, detour, ..Cluster::new(1000 * MEGABYTE, MS) }, Instant::now());
    *cluster.free_at.lock() = start + 10 * SECOND;
    // Returns when it was last refused, and how late its last write was saved.
    let sender = async |number: u32| {
        let mut last = (Duration::ZERO, Duration::ZERO);
        for due in (0..50).map(|round| start + SECOND * round + SECOND * number / 480) {
            tokio::time::sleep_until(due).await;
            while cluster.write("a", MEGABYTE / 5).await.is_err() {
                last.0 = start.elapsed();
                sleep(cluster.admission.env.jitter(SECOND / 2)).await;
            }
            last.1 = due.elapsed();
        }
        last
    };
    let load = async { tokio::join!(join_all((0..480).map(sender)), cluster.offer("small", 1000, 10)) };
    let (senders, _) = cluster.on_one_core(load).await;
    let (refused, late): (Vec<_>, Vec<_>) = senders.into_iter().unzip();
    let (refused, late) = (refused.into_iter().max().unwrap(), late.into_iter().max().unwrap());
    assert!((3 * SECOND..15 * SECOND).contains(&refused) && late < 200 * MS, "{refused:?} {late:?}");
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn while_live_writes_wait_a_large_database_runs_no_backlog() {
    let cluster = Cluster::new(40 * MEGABYTE, 5 * MS);
    let backlog = cluster.offer_aged("homes", 2 * MEGABYTE, 20, 600 * SECOND);
    let (homes, batteries, _) = tokio::join!(
        cluster.offer("homes", MEGABYTE / 5, 50),
        cluster.offer("batteries", MEGABYTE / 20, 500),
        backlog
    );
    assert_eq!((saved(&homes), saved(&batteries)), (homes.len(), batteries.len()));
    assert!(slowest(&batteries[1000..]) < SECOND / 2, "{:?}", slowest(&batteries[1000..]));
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_live_rows_shuts_out_neither_a_loader_nor_late_rows() {
    let cluster = Cluster::new(40 * MEGABYTE, 5 * MS);
    let (_, _, late, loaded) = tokio::join!(
        cluster.offer("flood", MEGABYTE / 5, 600),
        cluster.offer("small", 1000, 20),
        cluster.offer_aged("small", 1000, 2, 600 * SECOND),
        cluster.offer_aged("archive", MEGABYTE, 2, 86_400 * SECOND)
    );
    assert_eq!((saved(&late), saved(&loaded)), (late.len(), loaded.len()));
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn a_slow_home_is_kept_busy_and_delays_no_write_to_another() {
    for (databases, bytes) in [(1, MEGABYTE / 10), (1, MEGABYTE), (50, MEGABYTE / 10)] {
        let cluster = Cluster { detour: 30 * MS..50 * MS, ..Cluster::new(1000 * MEGABYTE, MS) };
        let names = Vec::from_iter((0..databases).map(|number| format!("slow {number}")));
        let each_second = (2 * SLOW_RATE / bytes / databases) as u32;
        let (slow, others, _) = tokio::join!(
            join_all(names.iter().map(|name| cluster.offer(name, bytes, each_second))),
            cluster.offer("a", MEGABYTE / 10, 800),
            cluster.offer("small", 1000, 50)
        );
        let (slow, longest) = (Vec::from_iter(slow.into_iter().flatten()), slowest(&others[1600..]));
        assert!(saved(&others) == others.len() && longest < 70 * MS, "{databases} {bytes}: {longest:?}");
        assert!(saved(&slow) * bytes >= 20 * SLOW_RATE, "{databases} {bytes}: {}", saved(&slow));
        assert!(slowest(&slow) < 4 * SECOND, "{databases} {bytes}: {:?}", slowest(&slow));
        cluster.assert_idle();
    }
}

#[tokio::test(start_paused = true)]
async fn a_home_that_is_silent_delays_no_write_to_another() {
    let cluster = Cluster { detour: 30 * MS..50 * MS, ..Cluster::new(1000 * MEGABYTE, MS) };
    let stall = async {
        sleep(5 * SECOND).await;
        *cluster.slow_free_at.lock() = Instant::now() + 2 * SECOND;
    };
    let (_, others, ..) = tokio::join!(
        cluster.offer("slow", MEGABYTE / 10, 200),
        cluster.offer("a", MEGABYTE / 10, 800),
        cluster.offer("small", 1000, 50),
        stall
    );
    assert!(slowest(&others[1600..]) < 70 * MS, "{:?}", slowest(&others[1600..]));
}

#[tokio::test(start_paused = true)]
async fn a_distant_store_that_is_the_limit_is_kept_at_it() {
    let cluster = Cluster { detour: 70 * MS..390 * MS, ..Cluster::new(80 * MEGABYTE, MS) };
    let (one, other, small) = tokio::join!(
        cluster.offer("a", MEGABYTE / 10, 600),
        cluster.offer("b", MEGABYTE / 10, 400),
        cluster.offer("small", 1000, 50)
    );
    assert!(saved(&one) + saved(&other) >= 20 * 800, "{} {}", saved(&one), saved(&other));
    assert_eq!(saved(&small), small.len());
    cluster.assert_idle();
}

#[tokio::test(start_paused = true)]
async fn senders_whose_clocks_lag_are_not_starved_by_another_databases_flood() {
    for work in [Duration::ZERO, 25 * MS] {
        let cluster = Cluster { work: (Duration::ZERO, work), ..Cluster::new(40 * MEGABYTE, 5 * MS) };
        let load = async {
            tokio::join!(
                cluster.offer("flood", MEGABYTE / 5, 600),
                cluster.offer("grid", MEGABYTE / 20, 300),
                cluster.offer_aged("grid", MEGABYTE / 20, 30, 300 * SECOND)
            )
        };
        let (_, punctual, lagging) = cluster.on_one_core(load).await;
        assert_eq!((saved(&punctual), saved(&lagging[30..])), (punctual.len(), lagging.len() - 30));
    }
}
