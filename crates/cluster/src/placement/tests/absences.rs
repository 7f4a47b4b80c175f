//! Nodes that leave and return.

use std::collections::BTreeSet;

use super::world::{Node, Traffic, World};
use super::{MILLION, steady};
use crate::placement::Scope;

/// A cluster at rest, from which the home of one database has then been drained. Also that node, and how many shards it had.
fn without_a_home(nodes: usize, cores: f64, load: &[Traffic]) -> (World, usize, usize) {
    let mut world = World::new(nodes, cores, load.len());
    world.run(90, load);
    let home = (0..load.len()).map(|it| world.owner(it)).max().unwrap();
    let shards = world.owned(home);
    world.scope = Scope::Expecting;
    world.drain(home);
    world.run(10, load);
    (world, home, shards)
}

/// How many shards a node that is started has after each second, and how full the fullest node got.
fn returns(world: &mut World, home: usize, seconds: usize, load: &[Traffic]) -> (Vec<usize>, f64) {
    world.start(home);
    let seen = Vec::from_iter((0..seconds).map(|_| (world.run(1, load), world.owned(home), world.fullest())));
    (seen.iter().map(|it| it.1).collect(), seen.iter().map(|it| it.2).fold(0.0, f64::max))
}

#[test]
fn a_light_load_comes_home_at_once() {
    for (nodes, cores, points) in [(6, 8.0, 50_000.0), (30, 1.0, 0.0), (30, 0.2, 100.0)] {
        let load = [steady(points); 60];
        let (mut world, home, shards) = without_a_home(nodes, cores, &load);
        assert_eq!(returns(&mut world, home, 1, &load).0, [shards], "{nodes} of {cores}");
    }
}

#[test]
fn a_heavy_load_comes_home_in_waves_that_a_cold_node_can_take() {
    // The second has few points, in small requests.
    for (nodes, cores, points, cost) in [(6, 8.0, 0.25 * MILLION, 1.0), (150, 1.0, 10_000.0, 12.0)] {
        let load = [Traffic { cost, ..steady(points) }; 144];
        let (mut world, home, shards) = without_a_home(nodes, cores, &load);
        world.nodes[home].coldness = 0.8;
        let (mut owned, fullest) = returns(&mut world, home, 20, &load);
        owned.dedup();
        assert!(
            (2..=4).contains(&owned.len()) && owned.last() == Some(&shards),
            "{nodes}: {owned:?} of {shards}"
        );
        assert!(fullest < 0.7 && world.run(120, &load) == 0, "{nodes}: {fullest}");
    }
}

#[test]
fn a_home_that_is_full_slow_or_silent_gets_no_next_wave_and_the_rest_get_other_homes() {
    let troubles: [fn(&mut Node); 3] =
        [|it| it.other_work = 1.0, |it| it.slot_millis = 400, |it| it.is_silent = true];
    for (number, trouble) in troubles.into_iter().enumerate() {
        let load = [steady(0.1 * MILLION); 300];
        let (mut world, home, shards) = without_a_home(6, 8.0, &load);
        let first = returns(&mut world, home, 1, &load).0[0];
        assert!(first > 0 && first < shards, "{number}: {first}");
        trouble(&mut world.nodes[home]);
        for second in 0..140 {
            world.run(1, &load);
            assert!(world.owned(home) <= first, "{number}: {second}");
            assert!(second < 20 || world.due_home() == 0, "{number}: {second}");
        }
    }
}

#[test]
fn a_home_that_is_full_gets_its_shards_if_their_stand_ins_are_full_too() {
    let load = [steady(0.2 * MILLION); 360];
    let (mut world, home, shards) = without_a_home(6, 8.0, &load);
    assert_eq!(returns(&mut world, home, 30, &load).0[29], shards);
}

#[test]
fn a_member_that_has_failed_to_catch_up_is_passed_over_for_a_while() {
    let load = [steady(0.1 * MILLION); 60];
    let (mut world, home, _) = without_a_home(6, 8.0, &load);
    world.start(home);
    world.note_lag(home);
    world.run(1, &load);
    assert_eq!((world.owned(home), world.due_home()), (0, 0));
    world.drain(0);
    world.run(300, &load);
    assert_eq!(world.owned(home), 0);
    world.scope = Scope::Free;
    world.run(400, &load);
    assert!(world.owned(home) > 0);
}

#[test]
fn several_spares_share_the_load_of_busy_homes_that_fail_and_give_it_back_in_any_order() {
    for (cores, lost, points, stand_ins) in [(8.0, 2, 20_000.0, 1), (1.0, 4, 20_000.0, 3), (1.0, 1, 10.0, 3)]
    {
        let load = [steady(points); 144];
        let mut world = World::new(60, cores, load.len());
        world.run(90, &load);
        let before = world.owners();
        let homes = BTreeSet::from_iter(before.iter().copied());
        let lost = Vec::from_iter(homes.iter().rev().copied().take(lost));
        world.scope = Scope::Expecting;
        world.evict(&lost);
        assert_eq!(
            BTreeSet::from_iter(world.owners()).difference(&homes).count(),
            lost.len() * stand_ins,
            "{points}"
        );
        assert_eq!(world.run(20, &load), 0, "{points}");
        for home in lost {
            world.start(home);
            let moves = world.run(20, &load);
            assert_eq!(moves, world.owned(home), "{points}: only its own shards move");
        }
        assert_eq!((world.run(120, &load), world.owners()), (0, before), "{points}");
    }
}

#[test]
fn the_stand_in_becomes_the_home_once_an_absence_has_lasted() {
    let load = [steady(1_000.0); 30];
    let (mut world, ..) = without_a_home(20, 8.0, &load);
    let before = world.owners();
    world.scope = Scope::Free;
    world.run(60, &load);
    assert_eq!(world.owners(), before);
}

#[test]
fn a_drain_passes_over_a_member_that_is_full_slow_or_starved_unless_many_are() {
    let troubles: [fn(&mut Node); 4] =
        [|it| it.other_work = 0.8, |it| it.slot_millis = 400, |it| it.queued = 500, |it| it.stolen = 0.3];
    for (number, trouble) in troubles.into_iter().enumerate() {
        for troubled in [1, 4] {
            let (mut world, load) = (World::new(6, 8.0, 60), [steady(0.1 * MILLION); 60]);
            world.run(90, &load);
            world.nodes[..troubled].iter_mut().for_each(trouble);
            world.scope = Scope::Learning;
            world.run(1, &load);
            let before = world.owned(0);
            world.drain(5);
            assert_eq!(world.owned(0) - before, if troubled == 1 { 0 } else { 2 }, "{number} of {troubled}");
        }
    }
}

#[test]
fn a_member_that_is_full_is_relieved_while_a_home_is_away() {
    let load = [steady(0.2 * MILLION); 60];
    let (mut world, home, shards) = without_a_home(6, 8.0, &load);
    assert_eq!(world.run(20, &load), 0);
    world.nodes[0].slowness = 4.0;
    world.run(10, &load);
    assert!(world.fullest() < 0.7, "{}", world.fullest());
    assert!(returns(&mut world, home, 10, &load).0[9] >= shards);
}

#[test]
fn a_member_that_has_long_starved_is_no_heir() {
    let (mut world, load) = (World::new(6, 8.0, 60), [steady(0.1 * MILLION); 60]);
    world.run(90, &load);
    world.nodes[4].stolen = 0.4;
    world.run(10, &load);
    assert_eq!(world.heirs(), [0, 1, 2, 3, 4, 5]);
    world.run(5, &load);
    assert_eq!(world.heirs(), [0, 1, 2, 3, 5]);
}
