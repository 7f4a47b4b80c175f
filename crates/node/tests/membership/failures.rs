use windlass_ingest::Outcome;
use windlass_peer::Service;

use crate::fleet::{Fleet, seconds};

const ALL: [u64; 5] = [0, 1, 2, 3, 4];

fn without(gone: u64) -> Vec<u64> {
    ALL.into_iter().filter(|node| *node != gone).collect()
}

#[tokio::test(start_paused = true)]
async fn a_killed_node_is_replaced_within_half_a_second_whatever_its_role() {
    for victim in ALL {
        let mut fleet = Fleet::of(5, 10).await;
        fleet.kill(victim);
        seconds(0.5).await;
        fleet.assert_settled(&without(victim)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_cut_off_from_its_peers_evicts_nobody_and_stays_out_until_healed() {
    for victim in ALL {
        let fleet = Fleet::of(5, 10).await;
        fleet.partition(&[victim], &without(victim));
        seconds(2.8).await;
        fleet.assert_settled(&without(victim)).await;
        assert!(!fleet.processes[&victim].node.is_ready());
        fleet.hub.heal();
        seconds(5.0).await;
        fleet.assert_settled(&ALL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_one_way_partition_removes_only_the_node_it_afflicts() {
    for (victim, outbound) in ALL.into_iter().flat_map(|victim| [(victim, true), (victim, false)]) {
        let (fleet, rest) = (Fleet::of(5, 10).await, without(victim));
        if outbound {
            fleet.cut(&[victim], &rest)
        } else {
            fleet.cut(&rest, &[victim])
        }
        seconds(2.8).await;
        fleet.assert_settled(&rest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_broken_link_costs_nobody_and_calls_go_round_it() {
    for (one, other) in [(1, 2), (0, 4), (0, 2), (4, 1)] {
        let fleet = Fleet::of(5, 10).await;
        let (owners, members) = (fleet.owners(), fleet.catalog().members().cloned().collect::<Vec<_>>());
        fleet.partition(&[one], &[other]);
        for (asker, owner) in [(one, other), (other, one)].repeat(3) {
            let database = owners.iter().position(|&it| it == owner).unwrap();
            assert_eq!(fleet.write(asker, database as u64, "t v=2 1".into()).await, Outcome::Saved);
            assert_eq!(fleet.count_rows(asker, database).await, 1);
            seconds(6.0).await;
        }
        assert!(fleet.catalog().members().eq(&members));
        fleet.hub.heal();
        seconds(6.0).await;
        let detours = || [one, other].map(|node| fleet.processes[&node].calls.take(Service::Detour));
        assert!(!detours().contains(&0));
        fleet.assert_settled(&ALL).await;
        assert_eq!(detours(), [0, 0]);
    }
}

/// The second node falls silent at each moment of the first one's round.
#[tokio::test(start_paused = true)]
async fn a_short_silence_does_not_evict_an_end_of_a_broken_link_but_a_long_one_does() {
    for tenths in 0..30 {
        let fleet = Fleet::of(5, 1).await;
        let members = fleet.catalog().members().cloned().collect::<Vec<_>>();
        fleet.partition(&[1], &[2]);
        seconds(12.0 + f64::from(tenths) / 10.0).await;
        for millis in [900, 0] {
            fleet.processes.values().for_each(|process| process.calls.delay_probes_to("2", millis));
            seconds(0.3).await;
        }
        seconds(8.0).await;
        assert!(fleet.catalog().members().eq(&members), "{tenths}");
        fleet.partition(&[2], &without(2));
        seconds(6.0).await;
        assert_eq!(fleet.members(), without(2), "{tenths}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_zone_does_not_give_way_to_a_few_nodes_that_cannot_reach_it() {
    for nodes in [14, 16] {
        let (fleet, zone) = (Fleet::of(nodes, 10).await, [0, 2, 4, 6, 8, 10]);
        let first_twelve = || fleet.catalog().members().take(12).cloned().collect::<Vec<_>>();
        let before = first_twelve();
        fleet.partition(&zone, &Vec::from_iter(12..nodes));
        seconds(40.0).await;
        assert!(first_twelve() == before, "{nodes}: {:?}", fleet.members());
    }
}

#[tokio::test(start_paused = true)]
async fn the_steward_moves_shards_to_a_node_beyond_a_broken_link() {
    let mut fleet = Fleet::of(5, 20).await;
    let owned = |fleet: &Fleet| fleet.owners().into_iter().filter(|&owner| owner == 1).count();
    let before = owned(&fleet);
    fleet.partition(&[0], &[1]);
    seconds(12.0).await;
    let began = tokio::time::Instant::now();
    fleet.stop(3).await;
    assert!(began.elapsed().as_secs() < 10 && owned(&fleet) > before, "{:?}", began.elapsed());
    fleet.assert_settled(&without(3)).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_starts_although_one_of_its_links_is_broken() {
    let mut fleet = Fleet::of(3, 3).await;
    fleet.partition(&[1], &[2]);
    fleet.stop(2).await;
    fleet.start(2, |_| {});
    seconds(6.0).await;
    fleet.assert_settled(&[0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn the_half_that_has_the_store_does_not_give_way_to_the_half_that_only_calls_it() {
    let fleet = Fleet::of(10, 10).await;
    let (broken, healthy): (Vec<u64>, Vec<u64>) = (0..10).partition(|node| node % 2 == 0);
    broken.iter().for_each(|&node| fleet.set_store(node, false));
    fleet.cut(&healthy, &broken);
    seconds(15.0).await;
    fleet.assert_settled(&healthy).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_several_bad_links_goes_and_not_those_it_cannot_reach() {
    let fleet = Fleet::of(7, 10).await;
    fleet.partition(&[0], &[1, 3, 4]);
    seconds(12.0).await;
    fleet.assert_settled(&[1, 2, 3, 4, 5, 6]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_reaches_only_the_steward_evicts_nobody() {
    for odd in 1..5 {
        let fleet = Fleet::of(5, 10).await;
        fleet.partition(&[odd], &without(odd)[1..]);
        seconds(15.0).await;
        fleet.assert_settled(&without(odd)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_majority_outlasts_a_minority_that_has_the_steward() {
    let fleet = Fleet::of(27, 10).await;
    let (minority, majority): (Vec<u64>, Vec<u64>) = (0..27).partition(|node| *node < 13);
    fleet.partition(&minority, &majority);
    seconds(15.0).await;
    fleet.assert_settled(&majority).await;
}

#[tokio::test(start_paused = true)]
async fn a_steward_that_was_slow_before_it_was_cut_off_evicts_nobody() {
    let (fleet, rest) = (Fleet::of(10, 10).await, Vec::from_iter(1..10));
    for millis in [900, 0] {
        fleet.processes.values().for_each(|process| process.calls.delay_probes_to("0", millis));
        seconds(2.0).await;
    }
    fleet.partition(&[0], &rest);
    seconds(15.0).await;
    fleet.assert_settled(&rest).await;
}

#[tokio::test(start_paused = true)]
async fn a_rack_without_the_store_is_evicted_together() {
    for first in [0, 5] {
        let fleet = Fleet::of(16, 10).await;
        let (rack, rest): (Vec<u64>, Vec<u64>) = (0..16).partition(|node| (first..first + 6).contains(node));
        rack.iter().for_each(|&node| fleet.set_store(node, false));
        seconds(15.0).await;
        assert_eq!(fleet.members().len(), 16);
        // An idle node takes some seconds to miss the store. In pairs, they would take over 72.
        seconds(25.0).await;
        fleet.assert_settled(&rest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_cut_off_from_a_slow_store_is_evicted_in_the_end() {
    let fleet = Fleet::of(5, 10).await;
    ALL.into_iter().for_each(|node| fleet.slow_store(node, 250));
    fleet.set_store(2, false);
    seconds(15.0).await;
    assert_eq!(fleet.members(), ALL);
    seconds(15.0).await;
    assert_eq!(fleet.members(), without(2));
}

#[tokio::test(start_paused = true)]
async fn one_side_of_an_even_split_wins_outright() {
    let fleet = Fleet::of(4, 10).await;
    fleet.partition(&[0, 3], &[1, 2]);
    seconds(6.0).await;
    fleet.assert_settled(&[0, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_survivor_takes_over() {
    let mut fleet = Fleet::of(5, 10).await;
    without(3).into_iter().for_each(|node| fleet.kill(node));
    seconds(3.5).await;
    fleet.assert_settled(&[3]).await;
    assert_eq!(fleet.write(3, 0, "t v=2 2".into()).await, Outcome::Saved);
}

#[tokio::test(start_paused = true)]
async fn a_new_node_takes_over_from_a_cluster_that_is_all_dead() {
    let mut fleet = Fleet::of(3, 10).await;
    (0..3).for_each(|node| fleet.kill(node));
    fleet.start(9, |_| {});
    seconds(12.0).await;
    fleet.assert_settled(&[9]).await;
}

#[tokio::test(start_paused = true)]
async fn nobody_is_evicted_for_a_store_outage() {
    let fleet = Fleet::of(5, 10).await;
    let roles = || {
        let catalog = fleet.catalog();
        let writers: Vec<_> = catalog.carrying_streams().map(|it| (it.id, *it.current())).collect();
        let (members, shards) = (catalog.members().cloned(), catalog.shards().cloned());
        (Vec::from_iter(members), Vec::from_iter(shards), writers, catalog.coordinator(), catalog.term())
    };
    let before = roles();
    ALL.into_iter().for_each(|node| fleet.set_store(node, false));
    seconds(60.0).await;
    for node in ALL {
        fleet.set_store(node, true);
        seconds(0.3).await;
    }
    fleet.assert_settled(&ALL).await;
    assert_eq!(roles(), before);
}

#[tokio::test(start_paused = true)]
async fn a_node_cut_off_from_the_store_alone_is_evicted() {
    for victim in ALL {
        let fleet = Fleet::of(5, 10).await;
        fleet.set_store(victim, false);
        seconds(8.0).await;
        fleet.assert_settled(&without(victim)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn several_nodes_that_the_store_fails_are_given_longer() {
    let fleet = Fleet::of(5, 10).await;
    [1, 3].into_iter().for_each(|node| fleet.set_store(node, false));
    seconds(15.0).await;
    assert_eq!(fleet.members(), ALL);
    seconds(20.0).await;
    fleet.assert_settled(&[0, 2, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn a_namesake_replaces_a_running_node_unless_its_bucket_is_a_copy() {
    let fleet = Fleet::of(5, 10).await;
    let stray = fleet.start_namesake(2, true).await;
    fleet.assert_settled(&ALL).await;
    assert!(fleet.processes[&2].node.is_ready() && !stray.is_ready());

    let fleet = Fleet::of(5, 10).await;
    fleet.start_namesake(2, false).await.joined().await.unwrap();
    assert!(fleet.processes[&2].node.fatal().await.to_string().contains("name"));
}

#[tokio::test(start_paused = true)]
async fn an_evicted_node_exits_if_it_has_been_replaced_meanwhile() {
    let fleet = Fleet::of(5, 10).await;
    fleet.partition(&[2], &without(2));
    fleet.hub.cut("elsewhere", "2");
    seconds(5.0).await;
    let replacement = fleet.start_namesake(2, false).await;
    replacement.joined().await.unwrap();
    fleet.hub.heal();
    seconds(10.0).await;
    assert!(replacement.is_ready());
    assert!(fleet.processes[&2].node.fatal().await.to_string().contains("name"));
}

#[tokio::test(start_paused = true)]
async fn a_writer_without_the_store_loses_its_stream_before_it_is_evicted_but_not_in_an_outage() {
    let fleet = Fleet::of(5, 1).await;
    let stream = || fleet.catalog().streams().next().unwrap().clone();
    let generation = stream().current().number;
    ALL.into_iter().for_each(|node| fleet.set_store(node, false));
    assert_ne!(fleet.write(0, 0, "t v=2 2".into()).await, Outcome::Saved);
    seconds(30.0).await;
    ALL.into_iter().for_each(|node| fleet.set_store(node, true));
    seconds(15.0).await;
    assert_eq!(stream().current().number, generation);

    let writer = fleet.catalog().member(stream().writer()).unwrap().name.parse().unwrap();
    let other = *without(writer).last().unwrap();
    [writer, other].into_iter().for_each(|node| fleet.set_store(node, false));
    let began = tokio::time::Instant::now();
    while fleet.write(0, 0, "t v=3 3".into()).await != Outcome::Saved {}
    assert!(began.elapsed().as_secs() < 10, "{:?}", began.elapsed());
    assert_eq!(fleet.members(), ALL);

    let stuck = fleet.catalog().member_named(&writer.to_string()).unwrap().incarnation;
    seconds(1.0).await;
    assert_eq!(fleet.catalog().possible_writers().last().unwrap().incarnation, stuck);
    assert_eq!(fleet.catalog().ailment(stuck), Some(windlass_catalog::Ailment::Storeless));
    [writer, other].into_iter().for_each(|node| fleet.set_store(node, true));
    seconds(30.0).await;
    assert!(fleet.catalog().member(stuck).is_some() && !fleet.catalog().is_unfit_writer(stuck));
    assert_eq!(fleet.catalog().ailment(stuck), None);
}

#[tokio::test(start_paused = true)]
async fn ten_neighbours_cut_off_together_are_replaced_within_three_seconds() {
    for first in [0, 12, 30] {
        let fleet = Fleet::of(40, 80).await;
        let (lost, rest): (Vec<u64>, Vec<u64>) = (0..40).partition(|node| (first..first + 10).contains(node));
        // Or a held probe would be answered for up to 0.4 s more, by when its node joined.
        fleet.hub.lose_replies_at_cuts();
        fleet.partition(&lost, &rest);
        seconds(2.52).await;
        fleet.assert_settled(&rest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_name_on_an_old_copy_stops_with_the_remedy_and_leaves_the_original_alone() {
    // The entry with many tables is too large to travel with the answer to a join.
    for later_tables in [1, 9000] {
        let fleet = Fleet::of(3, 3).await;
        let stray = fleet.start_namesake(9, true).await;
        fleet.hub.cut("elsewhere", "0");
        fleet.write(0, 0, (0..later_tables).map(|table| format!("{table:0100} v=1 1\n")).collect()).await;
        fleet.hub.heal();
        let fatal = tokio::time::timeout(std::time::Duration::from_secs(60), stray.fatal()).await.unwrap();
        assert!(fatal.0.contains("lacks entry") && fatal.0.contains("peer secret"), "{fatal}");
        assert_eq!(fleet.catalog().last_run_of("9"), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_answers_ever_more_slowly_is_not_evicted() {
    let fleet = Fleet::of(5, 10).await;
    let incarnations = || fleet.catalog().members().map(|member| member.incarnation).collect::<Vec<_>>();
    let before = incarnations();
    for millis in [300, 900, 2000, 2500, 0] {
        fleet.processes.values().for_each(|process| process.calls.delay_probes_to("2", millis));
        seconds(8.0).await;
    }
    assert_eq!(incarnations(), before);
}

#[tokio::test(start_paused = true)]
async fn many_members_that_stall_together_for_some_seconds_are_not_evicted() {
    let fleet = Fleet::of(60, 10).await;
    let before = fleet.catalog().members().map(|member| member.incarnation).collect::<Vec<_>>();
    for millis in [3_000, 0] {
        for (process, slow) in fleet.processes.values().flat_map(|it| (20..40).map(move |slow| (it, slow))) {
            process.calls.delay_probes_to(&slow.to_string(), millis);
        }
        seconds(4.0).await;
    }
    seconds(10.0).await;
    assert_eq!(fleet.catalog().members().map(|member| member.incarnation).collect::<Vec<_>>(), before);
}

#[tokio::test(start_paused = true)]
async fn a_query_does_not_wait_for_a_silent_owners_eviction_and_the_shards_go_home() {
    for victim in ALL {
        let (fleet, asker) = (Fleet::of(5, 10).await, (victim + 1) % 5);
        let (owners, members) = (fleet.owners(), fleet.catalog().members().cloned().collect::<Vec<_>>());
        let database = owners.iter().position(|&owner| owner == victim).unwrap();
        fleet.partition(&[victim], &without(victim));
        let began = tokio::time::Instant::now();
        assert_eq!(fleet.count_rows(asker, database).await, 1);
        assert!(began.elapsed().as_millis() < 900, "{victim}: {:?}", began.elapsed());
        assert!(!fleet.owners().contains(&victim));
        fleet.hub.heal();
        seconds(5.0).await;
        assert!(!fleet.owners().contains(&victim), "it rests");
        seconds(10.0).await;
        assert_eq!(fleet.owners(), owners);
        assert!(fleet.catalog().members().eq(&members), "{victim}");
    }
}

/// The others stand still, as in a pause, and wake at each moment of the survivor's wait.
#[tokio::test(start_paused = true)]
async fn a_survivor_does_not_resign_because_the_others_wake() {
    for tenths in 10..35 {
        let fleet = Fleet::of(5, 10).await;
        let survivor = fleet.catalog().members().find(|member| member.name == "3").unwrap().incarnation;
        for node in without(3) {
            fleet.set_store(node, false);
            fleet.partition(&[node], &without(node));
        }
        seconds(f64::from(tenths) / 10.0).await;
        fleet.hub.heal();
        without(3).into_iter().for_each(|node| fleet.set_store(node, true));
        seconds(8.0).await;
        assert!(fleet.catalog().members().any(|member| member.incarnation == survivor), "{tenths}");
    }
}
