//! Admission before a model of a cluster, in simulated time.

use futures::future::join_all;
use tokio::time::sleep;

use super::*;

const MEGABYTE: usize = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);

/// Saves `rate` bytes a second in the order of their arrival, each after `latency`.
struct Cluster {
    admission: Admission,
    rate: usize,
    latency: Duration,
    free_at: Mutex<Instant>,
}

/// When a write was sent, how long its answer took, and the refusal if it was one.
type Answer = (Duration, Duration, Option<Error>);

impl Cluster {
    fn new(rate: usize, latency: Duration) -> Self {
        let admission = Admission::new(&Env::seeded(0), 256 << 20);
        Self { admission, rate, latency, free_at: Mutex::new(Instant::now()) }
    }

    async fn write(&self, database: &str, bytes: usize) -> Result<()> {
        self.write_aged(database, bytes, Duration::ZERO).await
    }

    async fn write_aged(&self, database: &str, bytes: usize, age: Duration) -> Result<()> {
        let mut ticket = self.admission.enter(database, Some(bytes)).await?;
        if database == "distant" {
            ticket.read(async |_| sleep(SECOND).await).await;
        }
        ticket.give_way(bytes, age).await?;
        ticket.wait(bytes).await?;
        if database == "stuck" {
            sleep(4 * SECOND).await;
            return Err(Error::unavailable("its shard does not answer"));
        }
        let done = {
            let mut free_at = self.free_at.lock();
            *free_at = free_at.max(Instant::now()) + SECOND.mul_f64(bytes as f64 / self.rate as f64);
            *free_at
        };
        tokio::time::sleep_until(done + self.latency).await;
        ticket.saved();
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
        assert_eq!((queue.running_bytes, queue.waiting(), queue.is_backed_up()), (0, 0, false));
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
