//! Whole rolls of imagined fleets.

use windlass_roll::{
    Action, Figures, KeptBaseline, Node, Observation, Outcome, Phase, Plan, Roll, Stage, Window, step,
};

const JUDGED: Plan = Plan {
    batch: None,
    pause: 0,
    judges: true,
    can_undo: true,
    canary: None,
    by_zone: false,
    skips_down: false,
    stop_after: None,
};

/// One node's window: how long its requests take, how many in a hundred fail, and its cores.
#[derive(Clone, Copy)]
struct Health(f64, u64, f64);

const SOUND: Health = Health(0.002, 0, 0.5);

fn figures(Health(seconds, failed, cores): Health) -> Figures {
    let mut figures = Figures { seconds: 4.0, cpu_seconds: cores * 4.0, ..Figures::default() };
    for tally in [&mut figures.writes, &mut figures.test_queries] {
        (tally.requests, tally.failed) = (100, failed);
        (0..100).for_each(|_| tally.latencies.record(seconds));
    }
    (0..100).for_each(|_| figures.pings.record(0.001));
    figures
}

/// Returns the roll and its actions. `watch` is given the window's number and the nodes on trial, and edits a sound window.
fn run(fleet: usize, plan: &Plan, watch: impl Fn(usize, &[String], &mut Window)) -> (Roll, Vec<Action>) {
    carry_on(Roll::default(), &nodes(fleet), plan, watch)
}

fn nodes(fleet: usize) -> Vec<Node> {
    let node = |n: usize| Node {
        name: format!("n{n}"),
        version: "1.0.0".into(),
        zone: ["a", "b", "c"][n % 3].into(),
        is_member: true,
        takes_no_work: false,
        leads: n == 0,
        is_done: false,
    };
    (0..fleet).map(node).collect()
}

fn carry_on(
    mut roll: Roll,
    nodes: &[Node],
    plan: &Plan,
    watch: impl Fn(usize, &[String], &mut Window),
) -> (Roll, Vec<Action>) {
    let (mut outcome, mut actions) = (Outcome::None, Vec::new());
    loop {
        let action = step(&mut roll, plan, Observation { nodes: nodes.into(), outcome });
        outcome = match &action {
            Action::Watch => {
                let nodes = nodes.iter().map(|node| (node.name.clone(), figures(SOUND))).collect();
                let mut window = Window { nodes, ..Window::default() };
                watch(actions.iter().filter(|it| **it == Action::Watch).count(), &roll.on_trial, &mut window);
                Outcome::Watched(window)
            }
            Action::Restart(_) => Outcome::Restarted { untouched: Vec::new(), faults: Vec::new() },
            Action::Check(_) => Outcome::Checked { faults: Vec::new() },
            Action::Finish => Outcome::Finished { faults: Vec::new() },
            Action::Undo(names) => Outcome::Undone { back: names.clone(), stuck: Vec::new() },
            Action::End => return (roll, actions),
        };
        actions.push(action);
    }
}

fn steps(actions: &[Action]) -> Vec<usize> {
    actions
        .iter()
        .filter_map(|it| if let Action::Restart(names) = it { Some(names.len()) } else { None })
        .collect()
}

fn set(window: &mut Window, health: Health, affected: impl Fn(&String) -> bool) {
    window.nodes.iter_mut().filter(|(name, _)| affected(name)).for_each(|(_, it)| *it = figures(health));
}

#[test]
fn steps_widen_from_one_canary_and_the_leader_goes_last() {
    let (roll, actions) = run(150, &JUDGED, |_, _, _| ());
    assert_eq!((roll.phase, roll.on_trial.last().unwrap().as_str()), (Phase::Passed, "n0"));
    assert_eq!(steps(&actions), [1, 13, 25, 25, 25, 25, 25, 11]);
    assert_eq!(steps(&run(3, &JUDGED, |_, _, _| ()).1), [1, 1, 1]);
    assert_eq!(steps(&run(1, &JUDGED, |_, _, _| ()).1), [1]);
    assert_eq!(steps(&run(12, &Plan { batch: Some(5), ..JUDGED }, |_, _, _| ()).1), [1, 5, 5, 1]);
}

#[test]
fn a_step_has_a_sixth_of_the_nodes_that_lead_unless_the_operator_gives_its_width() {
    let mut nodes = nodes(150);
    nodes[..13].iter_mut().for_each(|node| node.leads = true);
    let widths = |plan: &Plan| steps(&carry_on(Roll::default(), &nodes, plan, |_, _, _| ()).1);
    assert_eq!(widths(&JUDGED), [1, 13, 25, 25, 25, 25, 25, 2, 2, 2, 2, 2, 1]);
    assert_eq!(widths(&Plan { batch: Some(50), ..JUDGED }), [1, 13, 50, 50, 36]);
}

#[test]
fn each_fault_is_turned_back_at_the_canary() {
    type Fault = fn(&[String], &mut Window);
    let faults: [(Fault, &str); 8] = [
        (|tried, it| set(it, Health(0.002, 5, 0.5), |name| tried.contains(name)), "at n1 failed"),
        (|tried, it| set(it, Health(0.030, 0, 0.5), |name| tried.contains(name)), "at n1 took"),
        (|tried, it| set(it, Health(0.002, 0, 1.6), |name| tried.contains(name)), "cores"),
        // As a relay or an owner, the canary harms the others and not itself.
        (|tried, it| set(it, Health(0.032, 0, 0.5), |name| !tried.contains(name)), "at the other nodes took"),
        (
            |tried, it| set(it, Health(0.002, 2, 0.5), |name| !tried.contains(name)),
            "at the other nodes failed",
        ),
        (|tried, it| it.crashed = tried.into(), "n1 crashed"),
        (|_, it| it.crashed = vec!["n7".into(), "n8".into()], "beside the new release"),
        (|_, it| it.differing = vec!["another answer".into()], "another answer"),
    ];
    for (fault, evidence) in faults {
        let (roll, actions) = run(150, &JUDGED, |number, tried, window| {
            if number > 0 {
                fault(tried, window);
            }
        });
        assert_eq!((roll.phase, steps(&actions)), (Phase::TurnedBack, vec![1]), "{evidence}");
        assert!(roll.holds_level() && roll.evidence.concat().contains(evidence), "{:?}", roll.evidence);
    }
}

#[test]
fn a_fault_that_comes_and_goes_is_found_before_a_tenth_run_it() {
    let (roll, actions) = run(150, &Plan { can_undo: false, ..JUDGED }, |number, tried, window| {
        set(window, Health(0.002, 40, 0.5), |name| number > 5 && number % 3 == 0 && tried.contains(name));
    });
    assert_eq!((roll.phase, steps(&actions), roll.on_trial.len()), (Phase::Rejected, vec![1, 13], 14));
}

#[test]
fn noise_is_not_held_against_a_release() {
    let hiccups = run(20, &JUDGED, |number, tried, window| {
        set(window, Health(0.5, 30, 3.0), |name| number % 9 > 6 && tried.contains(name));
    });
    let slow_machines = run(20, &JUDGED, |number, _, window| {
        set(window, Health(0.1, 0, 0.5), |_| number > 0);
        let pings = window.nodes.values_mut().filter(|_| number > 0).map(|it| &mut it.pings);
        pings.for_each(|pings| (0..1000).for_each(|_| pings.record(0.04)));
    });
    let always_failing = run(20, &JUDGED, |_, _, window| set(window, Health(0.002, 10, 0.5), |_| true));
    assert_eq!([hiccups, slow_machines, always_failing].map(|it| it.0.phase), [Phase::Passed; 3]);
}

#[test]
fn stalls_of_the_machines_do_not_pass_a_slow_release() {
    let (roll, _) = run(3, &JUDGED, |number, _, window| {
        set(window, Health(0.1, 0, 0.5), |_| number > 0);
        let pings = window.nodes.values_mut().filter(|_| number % 6 != 0).map(|it| &mut it.pings);
        pings.for_each(|pings| (0..1000).for_each(|_| pings.record(0.04)));
    });
    assert_eq!(roll.phase, Phase::TurnedBack);
}

#[test]
fn a_lone_nodes_own_pings_do_not_pass_a_slow_release() {
    let (roll, _) = run(1, &JUDGED, |number, _, window| {
        set(window, Health(0.1, 0, 0.5), |_| number > 0);
        let pings = window.nodes.values_mut().filter(|_| number > 0).map(|it| &mut it.pings);
        pings.for_each(|pings| (0..1000).for_each(|_| pings.record(0.1)));
    });
    assert_eq!(roll.phase, Phase::TurnedBack);
}

#[test]
fn a_few_requests_where_there_were_none_do_not_pass_a_slow_release() {
    let (roll, _) = run(3, &JUDGED, |number, _, window| {
        set(window, Health(0.05, 0, 0.5), |_| number > 0);
        window.nodes.values_mut().filter(|_| number == 0).for_each(|it| it.writes = Default::default());
    });
    assert_eq!(roll.phase, Phase::TurnedBack);
}

#[test]
fn what_is_down_starts_first_and_an_earlier_release_is_not_judged() {
    let nodes = |versions: [&str; 3], down| {
        let node = |(n, version): (usize, &&str)| Node {
            name: format!("n{n}"),
            version: version.to_string(),
            is_member: n != down,
            ..Node::default()
        };
        versions.iter().enumerate().map(node).collect()
    };
    let mut roll = Roll::default();
    let mut next = |nodes, outcome| step(&mut roll, &JUDGED, Observation { nodes, outcome });
    assert_eq!(next(nodes(["0.10.0"; 3], 2), Outcome::None), Action::Watch);
    assert_eq!(
        next(nodes(["0.10.0"; 3], 2), Outcome::Watched(Window::default())),
        Action::Restart(vec!["n2".into()])
    );
    let back = Outcome::Restarted { untouched: Vec::new(), faults: Vec::new() };
    assert_eq!(next(nodes(["0.10.0", "0.10.0", "0.9.0"], 3), back), Action::Check(vec!["n2".into()]));
    assert!(roll.phase == Phase::RollingBack && !roll.holds_level());
}

/// Nodes `n0`, `n1` and so on, in a roll that was asked for version 2. One whose version is empty is down.
fn fleet(versions: &[&str]) -> Vec<Node> {
    let node = |(n, version): (usize, &&str)| Node {
        zone: String::new(),
        name: format!("n{n}"),
        version: version.to_string(),
        is_member: !version.is_empty(),
        is_done: *version == "2",
        takes_no_work: false,
        leads: false,
    };
    versions.iter().enumerate().map(node).collect()
}

fn names(names: &[&str]) -> Vec<String> {
    names.iter().map(|name| name.to_string()).collect()
}

fn stopped(phase: Phase, on_trial: &[&str]) -> Roll {
    let mut roll = Roll::default();
    (roll.phase, roll.from, roll.to, roll.on_trial) = (phase, "1".into(), "2".into(), names(on_trial));
    roll
}

#[test]
fn a_resumed_roll_goes_by_what_the_nodes_run() {
    let mut roll = stopped(Phase::Rolling, &["n0", "n1"]);
    step(&mut roll, &JUDGED, Observation { nodes: fleet(&["1", "2", "2", "1"]), outcome: Outcome::None });
    assert_eq!(roll.on_trial, ["n1", "n2"]);
    assert!(roll.is_to("") && roll.is_to("2") && !roll.is_to("3"));

    roll.restarting = names(&["n2"]);
    let nodes = fleet(&["1", "2", "2", ""]);
    step(&mut roll, &Plan { judges: false, ..JUDGED }, Observation { nodes, outcome: Outcome::Postponed });
    assert_eq!(roll.on_trial, ["n1", "n2"]);
}

#[test]
fn turning_back_starts_what_is_down_and_leaves_a_node_running() {
    let mut roll = stopped(Phase::Rejected, &["n0", "n1"]);
    let mut next =
        |versions, outcome| step(&mut roll, &JUDGED, Observation { nodes: fleet(versions), outcome });
    assert_eq!(next(&["2", ""], Outcome::None), Action::Undo(names(&["n1"])));
    let undone = |back, stuck| Outcome::Undone { back: names(back), stuck: names(stuck) };
    assert_eq!(next(&["2", "1"], undone(&["n1"], &[])), Action::Undo(names(&["n0"])));
    assert_eq!(next(&["2", "1"], undone(&[], &["n0"])), Action::End);
    assert_eq!((roll.phase, roll.on_trial), (Phase::Rejected, names(&["n0"])));

    let mut roll = stopped(Phase::Rejected, &["n0"]);
    let observation = Observation { nodes: fleet(&["2", ""]), outcome: undone(&[], &["n1"]) };
    assert_eq!(step(&mut roll, &JUDGED, observation), Action::End);
}

#[test]
fn nodes_that_were_slow_and_failing_before_may_stay_so() {
    let (roll, _) = run(12, &JUDGED, |_, _, window| set(window, Health(0.6, 20, 0.5), |name| name == "n0"));
    assert_eq!(roll.phase, Phase::Passed, "{:?}", roll.evidence);
}

#[test]
fn a_roll_that_is_not_saved_in_time_is_shown_as_stopped() {
    let shown = |phase, now| {
        let mut roll = stopped(phase, &[]);
        roll.expires_at = Some(60);
        roll.as_of(now).phase
    };
    assert_eq!([59, 60].map(|now| shown(Phase::Rolling, now)), [Phase::Rolling, Phase::Stopped]);
    assert_eq!(shown(Phase::Passed, 60), Phase::Passed);
}

#[test]
fn the_last_step_is_watched_for_the_whole_pause() {
    let (_, actions) = run(1, &Plan { pause: 7, judges: false, ..JUDGED }, |_, _, _| ());
    assert_eq!(actions.iter().filter(|it| **it == Action::Watch).count(), 7);
}

#[test]
fn the_stored_form_is_pinned_and_may_grow() {
    let tally = r#"{"requests":2,"failed":1,"refused":0,"latencies":{"40":2.0}}"#;
    let figures = format!(
        r#"{{"writes":{tally},"queries":{tally},"test_writes":{tally},"test_queries":{tally},"pings":{{"30":1.0}},"cpu_seconds":1.5,"seconds":4.0}}"#
    );
    let text = format!(
        r#"{{"driver":"d","phase":"rejected","target":"2","from":"1","to":"2","was_compared":true,"expires_at":60,"fleet":3,"on_trial":["a"],"restarting":[],"unproven":1,"bystanders":["b"],"before":{{"fleet":{figures},"own":{figures},"questions":[{{"database":"d","table":"t","columns":["v"],"from":5,"sql":"q"}}]}},"evidence":["e"]}}"#
    );
    assert_eq!(serde_json::to_string(&serde_json::from_str::<Roll>(&text).unwrap()).unwrap(), text);
    let kept = format!(r#"{{"level":55,"before":{{"fleet":{figures},"own":{figures},"questions":[]}}}}"#);
    assert_eq!(serde_json::to_string(&serde_json::from_str::<KeptBaseline>(&kept).unwrap()).unwrap(), kept);
    let earlier: Roll = serde_json::from_str(r#"{"took_hold":true}"#).unwrap();
    assert!(!serde_json::to_string(&earlier).unwrap().contains("took_hold"));
    let later: Roll = serde_json::from_str(r#"{"phase":"pondering","more":1}"#).unwrap();
    assert!(later.phase == Phase::Unknown && later.holds_level());
}

/// The zone of each step's nodes, with a space between steps.
fn zones(actions: &[Action]) -> String {
    let zone = |name: &String| ["a", "b", "c"][name[1..].parse::<usize>().unwrap() % 3];
    let step = |it: &Action| {
        if let Action::Restart(names) = it { Some(String::from_iter(names.iter().map(zone))) } else { None }
    };
    Vec::from_iter(actions.iter().filter_map(step)).join(" ")
}

fn stored(roll: &Roll) -> Roll {
    serde_json::from_str(&serde_json::to_string(roll).unwrap()).unwrap()
}

#[test]
fn zones_go_one_by_one_from_the_canarys() {
    let plan = Plan { by_zone: true, canary: Some("n8".into()), ..JUDGED };
    let (roll, actions) = run(18, &plan, |_, _, _| ());
    assert_eq!((roll.phase, &*roll.on_trial[0]), (Phase::Passed, "n8"));
    assert_eq!(zones(&actions), "c ccc cc bbb bbb aaa aaa");
    assert_eq!(
        zones(&run(9, &Plan { batch: Some(8), judges: false, ..plan }, |_, _, _| ()).1),
        "c cc bbb aaa"
    );
}

#[test]
fn a_roll_waits_after_the_canary_and_after_each_zone() {
    let (mut roll, mut told) = (Roll::default(), Vec::new());
    for stage in [Stage::Canary, Stage::Canary, Stage::Zone, Stage::Zone, Stage::Zone, Stage::Zone] {
        let plan = Plan { by_zone: true, stop_after: Some(stage), ..JUDGED };
        let actions;
        (roll, actions) = carry_on(stored(&roll), &nodes(6), &plan, |_, _, _| ());
        told.push(zones(&actions));
        assert_eq!((roll.is_waiting, roll.holds_level()), (told.len() < 6, told.len() < 6));
    }
    assert_eq!(told, ["b", "", "b", "c c", "a a", ""]);
}

#[test]
fn a_zone_whose_last_node_dies_before_its_turn_is_over() {
    let plan =
        Plan { by_zone: true, skips_down: true, judges: false, stop_after: Some(Stage::Zone), ..JUDGED };
    let (mut roll, mut nodes) = (Roll::default(), nodes(6));
    let mut next =
        |nodes: &[Node], outcome| step(&mut roll, &plan, Observation { nodes: nodes.into(), outcome });
    next(&nodes, Outcome::None);
    next(&nodes, Outcome::Restarted { untouched: Vec::new(), faults: Vec::new() });
    assert_eq!(next(&nodes, Outcome::Checked { faults: Vec::new() }), Action::Restart(names(&["n4"])));
    nodes[4].is_member = false;
    assert_eq!(next(&nodes, Outcome::Postponed), Action::End);
    assert!(roll.is_waiting);
}

#[test]
fn a_later_release_on_a_dead_machine_does_not_spare_an_upgrade_its_judging() {
    let (mut roll, mut nodes) = (Roll::default(), fleet(&["1", "1", "3"]));
    (roll.to, nodes[2].is_member) = ("2".into(), false);
    step(&mut roll, &Plan { skips_down: true, ..JUDGED }, Observation { nodes, outcome: Outcome::None });
    assert_eq!((roll.phase, &*roll.from), (Phase::Rolling, "1"));
}

#[test]
fn a_node_that_is_started_out_of_turn_does_not_change_the_zone() {
    let (mut nodes, plan) = (nodes(9), Plan { by_zone: true, ..JUDGED });
    let first = carry_on(
        Roll::default(),
        &nodes,
        &Plan { stop_after: Some(Stage::Canary), ..plan.clone() },
        |_, _, _| (),
    );
    nodes[5].is_member = false;
    let rest = carry_on(stored(&first.0), &nodes, &plan, |_, _, _| ());
    assert_eq!([zones(&first.1), zones(&rest.1)], ["b", "c b b c c a a a"]);
}

#[test]
fn what_is_down_is_left_out_of_a_roll_and_of_its_turning_back() {
    let (mut nodes, plan) = (nodes(6), Plan { skips_down: true, ..JUDGED });
    nodes[3].is_member = false;
    let (roll, _) = carry_on(Roll::default(), &nodes, &plan, |_, _, _| ());
    assert_eq!((roll.phase, roll.on_trial.join(" ")), (Phase::Passed, "n1 n2 n4 n5 n0".into()));
    let (roll, actions) = carry_on(Roll::default(), &nodes, &plan, |_, tried, it| it.crashed = tried.into());
    assert_eq!((roll.phase, actions.last()), (Phase::TurnedBack, Some(&Action::Undo(vec!["n1".into()]))));
    assert!(!actions.contains(&Action::Undo(vec!["n3".into()])));
}

#[test]
fn no_step_forwards_or_back_stops_every_worker_or_over_a_sixth_of_them_by_default() {
    for (workers, query_nodes, down) in (2..15).flat_map(|n| [(n, 0, 0), (n, 30, 0), (n, 0, 30), (n, 3, 1)]) {
        let mut fleet = nodes(workers + query_nodes + down);
        fleet[workers..][..query_nodes].iter_mut().for_each(|node| node.takes_no_work = true);
        fleet[workers + query_nodes..].iter_mut().for_each(|node| node.is_member = false);
        for (batch, by_zone) in
            [(None, false), (None, true), (Some(2), false), (Some(20), false), (Some(20), true)]
        {
            let plan = Plan { batch, by_zone, skips_down: true, ..JUDGED };
            let fail_at_the_end = |_, tried: &[String], window: &mut Window| {
                window.crashed.extend(tried.get(workers + query_nodes - 1).cloned());
            };
            let (roll, actions) = carry_on(Roll::default(), &fleet, &plan, fail_at_the_end);
            assert_eq!(roll.phase, Phase::TurnedBack);
            for action in actions {
                let (Action::Restart(names) | Action::Undo(names)) = action else { continue };
                let stopped = fleet.iter().filter(|node| node.works() && names.contains(&node.name)).count();
                assert!(
                    stopped < workers && stopped <= batch.unwrap_or(workers / 6).max(1),
                    "{names:?}, {plan:?}"
                );
            }
        }
    }
}

#[test]
fn a_resumed_step_leaves_a_worker_though_the_others_have_been_cordoned() {
    for (is_second_up, expected) in [(true, "n0"), (false, "n1")] {
        let mut fleet = nodes(12);
        fleet[1].is_member = is_second_up;
        let mut cut_short = Roll::default();
        (cut_short.on_trial, cut_short.restarting) = (names(&["n0", "n1"]), names(&["n0", "n1"]));
        let first = |fleet: &[Node]| {
            step(&mut cut_short.clone(), &JUDGED, Observation { nodes: fleet.into(), outcome: Outcome::None })
        };
        assert_eq!(first(&fleet), Action::Restart(names(&["n0", "n1"])));
        fleet[2..].iter_mut().for_each(|node| node.takes_no_work = true);
        assert_eq!(first(&fleet), Action::Restart(names(&[expected])));
        assert_eq!(steps(&carry_on(cut_short, &fleet, &JUDGED, |_, _, _| ()).1).iter().sum::<usize>(), 12);
    }
}

/// A roll that has stopped after its canary `n1`, as the catalog gives it back.
fn waiting_after_canary(watch: impl Fn(usize, &[String], &mut Window)) -> Roll {
    let (roll, _) = run(9, &Plan { stop_after: Some(Stage::Canary), ..JUDGED }, watch);
    serde_json::from_str(&serde_json::to_string(&roll).unwrap()).unwrap()
}

#[test]
fn a_resumed_roll_whose_canary_was_retired_begins_with_another() {
    let (mut roll, mut fleet) = (waiting_after_canary(|_, _, _| ()), nodes(9));
    fleet.remove(1);
    roll.keep_to(&fleet);
    let (roll, actions) = carry_on(roll, &fleet, &Plan { batch: Some(4), ..JUDGED }, |_, _, _| ());
    assert_eq!((roll.phase, steps(&actions)), (Phase::Passed, vec![1, 4, 3]));
}

#[test]
fn a_resumed_roll_tells_nodes_that_were_always_slow_from_those_that_the_release_slows() {
    let uneven = |_, _: &[String], window: &mut Window| {
        for (name, node) in &mut window.nodes {
            let (seconds, share) = if name == "n1" { (0.002, 200) } else { (0.6, 1) };
            node.writes = Figures::sum(&vec![figures(Health(seconds, 0, 0.5)); share]).writes;
        }
    };
    assert_eq!(carry_on(waiting_after_canary(uneven), &nodes(9), &JUDGED, uneven).0.phase, Phase::Passed);

    let harmed = |_, _: &[String], window: &mut Window| set(window, Health(0.6, 0, 0.5), |name| name != "n1");
    assert_eq!(
        carry_on(waiting_after_canary(|_, _, _| ()), &nodes(9), &JUDGED, harmed).0.phase,
        Phase::TurnedBack
    );
}
