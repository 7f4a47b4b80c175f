//! Losing a zone, a link or the store; heirs; and cordons. The clock is simulated, so the times are exact.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use windlass_catalog::{Ailment, Catalog, Change};
use windlass_peer::Service;
use windlass_sim::history::{Place, Table};
use windlass_sim::world::{Moment, Outage, Step, Tier, World};
use windlass_sim::{FIRST_ZONED_SEED, Sim, Trouble, run_seed};

use crate::{SAVED, STREAM, play};

const DATABASES: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

async fn start(sim: &Sim, nodes: usize) {
    sim.use_zones();
    sim.config.lock().cluster.heir_above = 0;
    for node in 0..nodes {
        sim.start(node);
        sim.until(|| sim.ready_nodes().contains(&node)).await;
    }
    use_all(sim, 1, 0).await;
    sleep(seconds(20)).await;
    use_all(sim, 1, 1).await;
}

/// Writes and reads every database through a node, and returns how long that took.
async fn use_all(sim: &Sim, node: usize, time: i64) -> Duration {
    let began = Instant::now();
    let use_one = async |database| {
        let table = Table { database, name: "t" };
        let line = sim.line(table, Place { series: 0, time }, &["kw"]);
        assert_eq!(sim.write(node, vec![line], true).await, SAVED);
        sim.read(node, table).await.unwrap();
    };
    join_all(DATABASES.map(use_one)).await;
    began.elapsed()
}

/// The zones of all who own a shard, write a stream, coordinate or are the steward.
fn working_zones(catalog: &Catalog) -> String {
    let (owners, writers) =
        (catalog.shards().filter_map(|it| it.owner), catalog.streams().map(|it| it.writer()));
    let all =
        owners.chain(writers).chain(catalog.coordinator()).chain(catalog.steward().map(|it| it.incarnation));
    let zones: BTreeSet<_> = all.filter_map(|it| catalog.zone_of(&catalog.member(it)?.name)).collect();
    zones.into_iter().collect()
}

fn owners(catalog: &Catalog) -> Vec<String> {
    catalog.shards().map(|it| catalog.member(it.owner.unwrap()).unwrap().name.clone()).collect()
}

fn sidelined(sim: &Sim) -> Vec<(usize, Ailment)> {
    let catalog = sim.catalog();
    let ailment = |node| Some((node, catalog.ailment(catalog.member_named(&Sim::name(node))?.incarnation)?));
    sim.nodes().into_iter().filter_map(ailment).collect()
}

#[test]
fn a_silent_zone_loses_its_shards_in_one_entry_to_heirs_that_have_the_rows_and_gets_them_back() {
    for nodes in [6, 12] {
        play(async |sim| {
            start(&sim, nodes).await;
            sleep(seconds(2)).await;
            let (before, zone) = (sim.catalog(), sim.zone_around(0));
            assert_eq!(working_zones(&before), "abc");
            sim.set_trouble(&zone, Trouble::Isolated, true);
            let took = use_all(&sim, 1, 2).await;
            assert!(took < Duration::from_millis(500), "{nodes}: {took:?}");

            let after = sim.catalog();
            assert_eq!(sidelined(&sim), Vec::from_iter(zone.iter().map(|&it| (it, Ailment::Silent))));
            assert_eq!(working_zones(&after), "bc");
            let moved: Vec<_> = after.shards().filter(|it| before.shard(it.id) != Some(it)).collect();
            assert_eq!(moved.iter().map(|it| it.epoch).collect::<BTreeSet<_>>().len(), 1);
            assert!(moved.iter().all(|it| before.followed().contains(&(it.owner.unwrap(), it.id))));

            sleep(seconds(5)).await;
            assert!(sim.count("inherited_bytes") > 0);
            assert_eq!(sim.catalog().members().len(), nodes - zone.len());
            sim.set_trouble(&zone, Trouble::Isolated, false);
            let seals = sim.count("stream_takeovers");
            sleep(seconds(15)).await;
            assert_eq!((owners(&sim.catalog()), sim.count("stream_takeovers")), (owners(&before), seals));
            use_all(&sim, 0, 3).await;
        });
    }
}

#[test]
fn a_lossy_zone_or_node_has_no_work_for_as_long_as_that_lasts() {
    for victims in [&[0, 3, 6][..], &[1]] {
        play(async |sim| {
            start(&sim, 9).await;
            let before = sim.catalog();
            sim.set_trouble(victims, Trouble::Lossy(0.1), true);
            sleep(seconds(5)).await;
            for time in 2..30 {
                let catalog = sim.catalog();
                let is_idle = |&node: &usize| {
                    catalog.member_named(&Sim::name(node)).is_none_or(|it| !catalog.takes_work(it))
                };
                assert_eq!(Vec::from_iter(sim.nodes().into_iter().filter(is_idle)), victims);
                assert!(use_all(&sim, 2, time).await < Duration::from_millis(200));
                sleep(seconds(1)).await;
            }
            assert_eq!(sim.ready_nodes().len(), 9 - victims.len());
            sim.set_trouble(victims, Trouble::Lossy(0.1), false);
            sleep(seconds(20)).await;
            assert_eq!((sim.ready_nodes().len(), working_zones(&sim.catalog())), (9, working_zones(&before)));
        });
    }
}

#[test]
fn a_broken_link_costs_nobody_its_work() {
    play(async |sim| {
        start(&sim, 6).await;
        let before = sim.catalog();
        for (asker, other) in (0..6).map(|it| (it, (it + 1) % 6)) {
            sim.world.wires.cut([(asker, other), (other, asker)]);
            assert!(use_all(&sim, asker, 2 + asker as i64).await < Duration::from_millis(500));
            sim.world.wires.mend([(asker, other), (other, asker)]);
            sleep(seconds(10)).await;
        }
        assert!(sim.count("detours") > 0 && sim.count("sidelinings") == 0);
        assert!(sim.catalog().shards().eq(before.shards()));
    });
}

#[test]
fn an_owner_whose_puts_hang_loses_its_work_until_they_land() {
    play(async |sim| {
        start(&sim, 6).await;
        let victim = (0..6).find(|it| !sim.writers().contains(it)).unwrap();
        let traps =
            ["shard/", "cluster/trial"].map(|key| sim.world.trap(victim, Moment::Before, Step::Put, key));
        let bucket = sim.instance(victim).node.bucket().clone();
        let _ = tokio::time::timeout(seconds(8), bucket.put("cluster/trial", vec![0; 4096].into())).await;
        for time in [2, 3] {
            assert_eq!(sidelined(&sim), [(victim, Ailment::Storeless)]);
            use_all(&sim, victim, time).await;
            sleep(seconds(15)).await;
        }
        drop(traps);
        sleep(seconds(15)).await;
        assert_eq!(sidelined(&sim), []);
    });
}

#[test]
fn a_zone_that_can_call_neither_the_store_nor_a_judge_loses_its_work() {
    play(async |sim| {
        start(&sim, 6).await;
        let appeal = Step::Call(windlass_peer::Service::Liveness);
        let _mute = [0, 3].map(|node: usize| sim.world.trap(node, Moment::Before, appeal, ""));
        sim.world.store.set_outage(Tier::Main, vec![0, 3], Some(Outage::Silent));
        sleep(seconds(12)).await;
        assert_eq!(working_zones(&sim.catalog()), "bc");
        use_all(&sim, 1, 2).await;
    });
}

#[test]
fn a_cordon_empties_a_zone_outlasts_a_restart_and_lapses_while_nobody_else_is_left() {
    play(async |sim| {
        start(&sim, 3).await;
        let before = owners(&sim.catalog());
        sim.commit(1, Change::cordon("a", true)).await.unwrap();
        sleep(seconds(3)).await;
        sim.drain(0).await;
        sim.start(0);
        sleep(seconds(3)).await;
        assert_eq!((working_zones(&sim.catalog()), sim.ready_nodes()), ("bc".into(), vec![1, 2]));
        use_all(&sim, 0, 2).await;

        [1, 2].into_iter().for_each(|node| sim.kill(node));
        sim.until(|| sim.ready_nodes() == [0]).await;
        use_all(&sim, 0, 3).await;
        [1, 2].into_iter().for_each(|node| sim.start(node));
        sleep(seconds(5)).await;
        assert_eq!(working_zones(&sim.catalog()), "bc");
        sim.commit(1, Change::cordon("a", false)).await.unwrap();
        sleep(seconds(3)).await;
        assert_eq!((owners(&sim.catalog()), sim.ready_nodes().len()), (before, 3));
    });
}

#[test]
fn the_oldest_member_is_no_steward_if_it_is_a_query_node() {
    play(async |sim| {
        sim.use_query_nodes();
        start(&sim, 3).await;
        sim.drain(0).await;
        use_all(&sim, 1, 2).await;
        assert_eq!(sim.catalog().steward().unwrap().name, Sim::name(2));
    });
}

#[test]
fn random_runs_with_zones_keep_every_promise() {
    for seed in (FIRST_ZONED_SEED..).take(24) {
        assert_eq!(run_seed(seed).violations, [""; 0], "seed {seed}");
    }
}

/// It answers the judges late, and this asker later still.
#[test]
fn a_busy_peer_is_no_broken_link() {
    play(async |sim| {
        start(&sim, 6).await;
        let (probe, busy) = (Step::Call(Service::Probe), *sim.writers().first().unwrap());
        let asker = (3..6).find(|&it| it != busy).unwrap();
        let (address, detours) = (World::address(busy), sim.count("detours"));
        let own = [probe, STREAM].map(|step| sim.world.trap(asker, Moment::Before, step, &address));
        let stall = async {
            own[0].sprung().await;
            let others = sim.world.trap(None, Moment::Before, probe, &address);
            sleep(Duration::from_millis(90)).await;
            drop(others);
            sleep(Duration::from_millis(150)).await;
            drop(own);
        };
        futures::join!(use_all(&sim, asker, 2), stall);
        assert_eq!((sim.count("detours"), sim.count("sidelinings")), (detours, 0));
    });
}

#[test]
fn a_peer_that_is_always_slow_is_soon_no_matter_for_the_judges() {
    play(async |sim| {
        start(&sim, 6).await;
        let busy = *sim.writers().first().unwrap();
        let (asker, address) = ((3..6).find(|&it| it != busy).unwrap(), World::address(busy));
        let slowly = async |time| {
            let steps = [Step::Call(Service::Probe), STREAM];
            let held = steps.map(|step| sim.world.trap(asker, Moment::Before, step, &address));
            let release = async {
                held[0].sprung().await;
                sleep(Duration::from_millis(70)).await;
                drop(held);
            };
            futures::join!(use_all(&sim, asker, time), release);
        };
        slowly(2).await;
        let appeals = sim.world.trap(asker, Moment::Before, Step::Call(Service::Liveness), "");
        for time in 3..9 {
            slowly(time).await;
        }
        assert!(futures::FutureExt::now_or_never(appeals.sprung()).is_none());
    });
}

/// Its queue grows too slowly for it to be sidelined. So many nodes are played under one schedule only.
#[test]
fn a_slow_home_of_a_large_cluster_gets_fewer_probes_than_writes_and_no_detours() {
    const NODES: usize = 64;
    let report = windlass_sim::run(0, async |sim| {
        start(&sim, NODES).await;
        let (catalog, wires) = (sim.catalog(), &sim.world.wires);
        let shard = &catalog.database_named("a").unwrap().shards()[0];
        let home = catalog.member(catalog.stream(catalog.route(shard).unwrap().stream).unwrap().writer());
        let busy = (0..NODES).find(|&it| Sim::name(it) == home.unwrap().name).unwrap();
        let send = async |node: usize| {
            sleep(Duration::from_millis(15 * node as u64)).await;
            for time in 2..20 {
                let place = Place { series: 0, time: time * NODES as i64 + node as i64 };
                let line = sim.line(Table { database: "a", name: "t" }, place, &["kw"]);
                let (outcome, ()) = futures::join!(sim.write(node, vec![line], true), sleep(seconds(1)));
                assert_eq!(outcome, SAVED);
            }
        };
        let counts = || [Service::Probe, Service::Stream].map(|it| wires.arrivals(busy, it));
        let slow_down = async {
            for millis in [20, 40, 80, 150, 250, 400, 600, 900] {
                wires.set_queue(busy, Duration::from_millis(millis));
                sleep(seconds(1)).await;
            }
            let before = counts();
            sleep(seconds(8)).await;
            let after = counts();
            [0, 1].map(|at| after[at] - before[at])
        };
        let (_, [probes, writes]) = futures::join!(join_all((0..NODES).map(send)), slow_down);
        assert_eq!((sim.count("detours"), sim.count("sidelinings")), (0, 0));
        assert!(probes < writes, "{probes} probes beside {writes} writes");
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn a_home_that_has_fallen_twice_gives_its_place_to_a_spare() {
    play(async |sim| {
        start(&sim, 15).await;
        let catalog = sim.catalog();
        let is_steward = |name: &String| *name == catalog.steward().unwrap().name;
        let name = owners(&catalog).into_iter().find(|it| !is_steward(it)).unwrap();
        let node = (0..15).find(|&it| Sim::name(it) == name).unwrap();
        for (time, gets_shards_back) in [(2, true), (4, false)] {
            sim.world.wires.set_queue(node, seconds(60));
            let asker = (1..).find(|&it| it != node).unwrap();
            use_all(&sim, asker, time).await;
            assert!(!owners(&sim.catalog()).contains(&name));
            sim.world.wires.set_queue(node, Duration::ZERO);
            sleep(seconds(30)).await;
            use_all(&sim, asker, time + 1).await;
            assert!(sidelined(&sim).is_empty() && sim.ready_nodes().contains(&node));
            assert_eq!(owners(&sim.catalog()).contains(&name), gets_shards_back);
        }
    });
}
