//! The planner against a model of a cluster, under recorded and made-up loads.

mod absences;
mod world;

use self::world::{Traffic, World};

const MILLION: f64 = 1e6;

fn steady(points: f64) -> Traffic {
    Traffic { points, ..Traffic::default() }
}

#[test]
fn a_shard_is_split_by_what_its_owner_can_carry() {
    let shards = |cores, points| {
        let mut world = World::new(6, cores, 1);
        world.run(60, &[steady(points)]);
        world.shards(0)
    };
    assert_eq!([shards(32.0, 7.0 * MILLION), shards(32.0, 15.0 * MILLION)], [1, 2]);
    assert_eq!([shards(0.12, 0.2 * MILLION), shards(0.12, 0.7 * MILLION)], [1, 4]);
}

#[test]
fn a_given_threshold_takes_the_place_of_that() {
    let shards = |above, points| {
        let mut world = World::new(6, 32.0, 1);
        world.policy.config.split_above = Some(above);
        world.run(60, &[steady(points)]);
        world.shards(0)
    };
    assert_eq!([shards(1_000, 1_400.0), shards(100_000_000, 15.0 * MILLION)], [2, 1]);
}

#[test]
fn a_busy_new_database_gets_its_tag_at_once_and_a_quiet_one_none() {
    let mut world = World::new(6, 8.0, 3);
    world.run(2, &[steady(3.0 * MILLION), steady(15.0 * MILLION), steady(0.5 * MILLION)]);
    assert_eq!([0, 1, 2].map(|it| world.tag(it)), [Some("device"), Some("device"), None]);
    assert_eq!(
        ([0, 1, 2].map(|it| world.shards(it)), world.cuts),
        ([1, 2, 1], 2),
        "none was cut by hash first"
    );
}

#[test]
fn a_flood_of_new_series_is_spread_before_one_flush_falls_behind() {
    let mut world = World::new(6, 8.0, 2);
    world.run(2, &[3e6, 0.5e6].map(|new_series| Traffic { new_series, ..steady(7.2 * MILLION) }));
    assert_eq!(([0, 1].map(|it| world.shards(it)), world.tag(0), world.cuts), ([6, 1], Some("device"), 2));
}

#[test]
fn a_burst_that_needs_no_relief_moves_nothing() {
    let (mut world, mut load) = (World::new(6, 8.0, 60), [steady(10_000.0); 60]);
    world.run(60, &load);
    load[0] = Traffic { bytes: 1e9, ..steady(5.0 * MILLION) };
    world.run(10, &load);
    assert_eq!(world.moves, 0);
    world.run(30, &load);
    assert!(world.moves > 0, "one that lasts does");
}

#[test]
fn a_database_with_a_history_gets_no_tag_that_has_not_paid() {
    let mut world = World::new(6, 8.0, 1);
    world.run(30, &[Traffic { bytes: 1e9, ..steady(3.0 * MILLION) }]);
    assert_eq!(world.tag(0), None);
}

#[test]
fn an_owner_that_is_full_beside_idle_ones_sheds_within_seconds_and_for_good() {
    for (nodes, databases) in [(3, 1), (6, 1), (6, 4), (12, 1), (12, 20)] {
        let mut world = World::new(nodes, 8.0, databases);
        let mut load = vec![steady(1_000.0); databases];
        world.run(30, &load);
        // Small requests: few points, which fill their owner.
        load[0] = Traffic { cost: 30.0, ..steady(0.4 * MILLION) };
        world.run(3, &load);
        assert!(world.fullest() < 0.7, "{nodes} nodes: {}", world.fullest());
        world.run(120, &load);
        assert_eq!(world.run(1800, &load), 0, "{nodes} nodes");
        assert!(world.fullest() < 0.7 && world.shards(0) <= 4, "{nodes} nodes: {}", world.shards(0));

        load[0] = steady(1_000.0);
        world.run(400, &load);
        assert_eq!(world.shards(0), 1, "{nodes} nodes");
    }
}

#[test]
fn a_split_that_relieves_nobody_is_not_repeated() {
    let (mut world, load) = (World::new(12, 1.0, 1), [Traffic { requests: 0.9, ..steady(90_000.0) }]);
    world.run(60, &load);
    assert_eq!((world.cuts, world.run(1800, &load)), (1, 0));
}

#[test]
fn a_machine_that_crawls_is_relieved_of_everything_and_of_no_piece() {
    for nodes in [3, 12] {
        let (mut world, load) = (World::new(nodes, 1.0, 12), [steady(30_000.0); 12]);
        world.run(90, &load);
        let starved = world.owner(0);
        world.nodes[starved].waits = 0.95;
        world.run(1, &load);
        assert_eq!((world.owned(starved), world.cuts), (0, 0), "{nodes}");
        world.nodes[starved].waits = 0.0;
        world.run(500, &load);
        assert_eq!(world.owned(starved), 0, "{nodes}");
        world.run(200, &load);
        assert!(world.homes().names.contains(&starved.to_string()), "{nodes}");
    }
}

#[test]
fn a_slow_machine_is_left_what_it_can_carry() {
    let (mut world, load) = (World::new(4, 8.0, 40), [steady(0.3 * MILLION); 40]);
    world.nodes[2].slowness = 4.0;
    world.run(120, &load);
    assert_eq!(world.run(1800, &load), 0);
    assert!(world.fullest() < 0.7, "{}", world.fullest());
}

#[test]
fn a_home_whose_link_is_full_sheds_load_and_is_seldom_given_it_back() {
    let uneven = [11.0, 4.0, 4.0, 3.0, 3.0, 2.0].map(|it| Traffic { cost: 0.2, ..steady(it * MILLION) });
    for (load, link) in [(&uneven[..], 4.0), (&[steady(0.4 * MILLION); 60], 2.0)] {
        let mut world = World::new(6, 8.0, load.len());
        world.run(90, load);
        let owner = world.owner(0);
        world.nodes[owner].link = link * MILLION;
        let mut choked_seconds =
            |seconds| (0..seconds).filter(|_| (world.run(1, load), world.nodes[owner].is_choked).1).count();
        let (at_first, later) = (choked_seconds(60), choked_seconds(1800));
        assert!((5..=25).contains(&at_first) && later <= 60, "{link}: {at_first}, {later}");
        assert!(world.shards(0) <= 12, "{link}: {}", world.shards(0));
    }
}

#[test]
fn quiet_shards_that_come_and_go_do_not_excuse_a_home_whose_link_is_full() {
    let (mut world, mut load) = (World::new(6, 8.0, 61), [steady(0.4 * MILLION); 61]);
    load[60] = steady(1_000.0);
    world.run(90, &load);
    world.nodes[2].link = 2.0 * MILLION;
    for second in 0..25 {
        world.give(60, 2 + second % 2);
        world.run(1, &load);
    }
    assert!(!world.nodes[2].is_choked);
}

#[test]
fn slots_that_are_slow_everywhere_or_for_a_moment_move_nothing() {
    let (mut world, load) = (World::new(6, 8.0, 60), [steady(0.4 * MILLION); 60]);
    world.run(90, &load);
    for (nodes, seconds) in [(6, 120), (1, 5), (2, 5)] {
        world.nodes[..nodes].iter_mut().for_each(|it| it.slot_millis = 300);
        let during = world.run(seconds, &load);
        world.nodes.iter_mut().for_each(|it| it.slot_millis = 30);
        assert_eq!((during, world.run(10, &load)), (0, 0));
    }
}

#[test]
fn queues_at_one_home_count_as_its_being_full_and_queues_everywhere_do_not() {
    let (mut world, load) = (World::new(6, 8.0, 60), [steady(0.4 * MILLION); 60]);
    world.run(90, &load);
    for (nodes, seconds) in [(6, 120), (1, 5)] {
        world.nodes[..nodes].iter_mut().for_each(|it| it.queued = 600);
        let during = world.run(seconds, &load);
        world.nodes.iter_mut().for_each(|it| it.queued = 0);
        assert_eq!((during, world.run(10, &load)), (0, 0));
    }
    world.nodes[2].queued = 600;
    world.run(11, &load);
    assert!(world.owned(2) < 10);
    world.run(300, &load);
    assert_eq!(world.run(1800, &load), 0);
}

#[test]
fn time_that_the_host_takes_fills_a_home_once_it_has_lasted() {
    let (mut world, load) = (World::new(6, 8.0, 60), [steady(0.4 * MILLION); 60]);
    world.run(90, &load);
    world.nodes[2].stolen = 0.6;
    assert_eq!(world.run(10, &load), 0);
    world.run(10, &load);
    assert!(world.owned(2) < 9, "{}", world.owned(2));
    world.run(300, &load);
    assert_eq!(world.run(1800, &load), 0);
}

#[test]
fn a_starved_member_gets_nothing_to_even_out_load_unless_many_starve() {
    for (starved, gets_some) in [(1, false), (6, true)] {
        let (mut world, mut load) = (World::new(6, 8.0, 60), [steady(0.2 * MILLION); 60]);
        world.run(90, &load);
        let (light, before) = (0, world.owned(0));
        world.nodes[..starved].iter_mut().for_each(|it| it.stolen = 0.3);
        (0..60).filter(|&it| world.owner(it) == light).for_each(|it| load[it] = steady(0.0));
        world.run(120, &load);
        assert_eq!(world.owned(light) > before, gets_some, "{starved}");
    }
}

#[test]
fn a_home_that_is_far_from_the_store_comes_to_rest() {
    let (mut world, load) = (World::new(6, 8.0, 60), [steady(0.4 * MILLION); 60]);
    world.nodes[2].slot_millis = 300;
    world.run(300, &load);
    assert_eq!(world.run(1800, &load), 0);
}

#[test]
fn an_owner_that_is_full_of_other_work_has_its_shards_cut_only_so_far() {
    let (mut world, load) = (World::new(6, 8.0, 1), [steady(5.0 * MILLION)]);
    let owner = world.owner(0);
    world.nodes[owner].other_work = 1.0;
    world.run(300, &load);
    assert_eq!(world.run(1800, &load), 0);
    assert!(world.shards(0) <= 12, "{}", world.shards(0));
}

#[test]
fn nothing_is_cut_or_moved_where_all_are_full() {
    let (mut world, load) = (World::new(6, 8.0, 12), [steady(0.5 * MILLION); 12]);
    world.run(60, &load);
    assert_eq!(world.run(300, &load.map(|it| Traffic { cost: 15.0, ..it })), 0);
}

#[test]
fn a_stall_adds_no_home_and_moves_no_shard() {
    for (is_old, is_silent) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, load) = (World::new(20, 8.0, 30), [steady(0.1 * MILLION); 30]);
        world.nodes.iter_mut().for_each(|it| it.is_old = is_old);
        world.run(90, &load);
        for _ in 0..5 {
            world.nodes.iter_mut().for_each(|it| (it.waits, it.is_silent) = (0.95, is_silent));
            let during = world.run(10, &load);
            world.nodes.iter_mut().for_each(|it| (it.waits, it.is_silent) = (0.0, false));
            assert_eq!((during, world.run(10, &load), world.homes().names.len()), (0, 0, 3));
        }
    }
}

#[test]
fn waiting_for_a_core_adds_no_home_however_long_it_lasts() {
    let (mut world, load) = (World::new(20, 8.0, 30), [steady(0.1 * MILLION); 30]);
    world.run(90, &load);
    world.nodes.iter_mut().for_each(|it| it.waits = 0.7);
    assert_eq!(world.run(600, &load), 0);
}

#[test]
fn an_owner_of_the_last_release_is_relieved_once_its_load_has_lasted() {
    let (mut world, load) = (World::new(6, 8.0, 1), [Traffic { cost: 60.0, ..steady(0.4 * MILLION) }]);
    world.nodes.iter_mut().for_each(|it| it.is_old = true);
    world.run(25, &load);
    assert!(world.shards(0) > 1);
    world.run(120, &load);
    assert_eq!(world.run(600, &load), 0);
}

#[test]
fn in_a_small_cluster_few_log_under_a_light_load_and_every_owner_under_a_heavy_one() {
    let mut world = World::new(6, 8.0, 12);
    let mut loggers = |points: f64| {
        world.run(10, &[steady(points * MILLION / 12.0); 12]);
        world.homes().loggers
    };
    assert_eq!([3.0, 10.0, 30.0, 13.0, 10.0, 3.0].map(&mut loggers), [1, 2, 6, 6, 2, 1]);
}

#[test]
fn an_owner_with_room_for_twice_its_load_keeps_a_piece_that_is_over_the_limit() {
    let shards = |points, cost| {
        let mut world = World::new(6, 8.0, 1);
        for points in [14.0, points] {
            world.run(30, &[Traffic { cost, ..steady(points * MILLION) }]);
        }
        world.shards(0)
    };
    assert_eq!([shards(28.0, 0.2), shards(28.0, 0.4)], [2, 4]);
    assert!(shards(100.0, 0.02) > 4);
}

#[test]
fn a_large_shard_is_split_for_its_size_only_once_the_load_is_steady() {
    let (mut world, load) =
        (World::new(6, 8.0, 1), [Traffic { series: 3e6, bytes: 1e9, ..steady(2.0 * MILLION) }]);
    world.run(10, &load);
    assert_eq!(world.shards(0), 1);
    world.run(10, &load);
    assert_eq!(world.shards(0), 2);
}

/// Each survey's traffic, by database.
fn recording(text: &str) -> Vec<Vec<Traffic>> {
    let traffic = |word: &str| {
        let numbers = Vec::from_iter(word.split(',').map(|it| it.parse::<f64>().unwrap()));
        let [points, scans, new_series, series, bytes] = numbers[..] else { panic!("{word}") };
        Traffic { points, scans, new_series, series, bytes, ..Traffic::default() }
    };
    let lines = text.lines().filter(|it| !it.starts_with('#'));
    let databases = Vec::from_iter(lines.map(|it| Vec::from_iter(it.split(' ').skip(1).map(traffic))));
    (0..databases[0].len()).map(|survey| databases.iter().map(|it| it[survey]).collect()).collect()
}

#[test]
fn placement_settles_after_the_utilitys_burst() {
    let surveys = recording(include_str!("tests/utility.txt"));
    let last = surveys.last().unwrap();
    for (nodes, cores, cost) in [(6, 32.0, 0.2), (6, 8.0, 0.5), (6, 8.0, 1.0), (12, 4.0, 1.0), (40, 1.0, 1.0)]
    {
        let mut world = World::new(nodes, cores, last.len());
        let priced = |load: &[Traffic]| Vec::from_iter(load.iter().map(|&it| Traffic { cost, ..it }));
        surveys.iter().for_each(|load| _ = world.run(5, &priced(load)));
        assert!((0..4).all(|fleet| world.tag(fleet) == Some("device")), "{nodes} of {cores}");
        world.run(180, &priced(last));
        assert_eq!(world.run(600, &priced(last)), 0, "{nodes} of {cores}");
        let shards = (0..last.len()).map(|it| world.shards(it) - 1).sum::<usize>();
        assert!(
            world.fullest() < 1.0 && shards <= 3 * nodes,
            "{nodes} of {cores}: {shards}, {}",
            world.fullest()
        );
    }
}
