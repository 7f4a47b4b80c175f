//! A primary and its standby. Site 0 has the nodes 0 to 2, and site 1 the nodes 10 to 12.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{Env, Level};
use windlass_blob::{Backend, Condition};
use windlass_catalog::records::{CLOSURE, TYPES};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Change, Deed, DescentStep, LOWEST_LEVEL, PastChange, RowFilter};
use windlass_feed::{Everything, Line, Request};
use windlass_ingest::Outcome;
use windlass_node::NodeConfig;
use windlass_peer::Service;
use windlass_standby::message::{Reply, Request as SiteRequest, Wish};
use windlass_standby::stranded::{self, Merge};
use windlass_standby::{Contact, Discover, Role, Site, SiteConfig};

use crate::fleet::{Fleet, seconds};

const NODES: [[u64; 3]; 2] = [[0, 1, 2], [10, 11, 12]];
const DATABASES: u64 = 2;

struct Sites {
    fleets: [Fleet; 2],
    config: SiteConfig,
    /// How many rows each database has been sent.
    rows: usize,
}

fn settings(config: &mut NodeConfig) {
    config.log.level = CLOSURE.level();
    config.shards.flush_interval = Duration::from_secs(4);
}

async fn until(what: &str, is_so: impl Fn() -> bool) {
    for _ in 0..1200 {
        if is_so() {
            return;
        }
        seconds(0.05).await;
    }
    panic!("waited in vain for {what}");
}

impl Sites {
    async fn new() -> Self {
        let primary = Fleet::default();
        let mut sites = Self { fleets: [primary.beside(), primary], config: SiteConfig::default(), rows: 0 };
        NODES[0].into_iter().for_each(|node| sites.start(node));
        sites.settle(0, Role::Primary).await;
        sites.write(0, 300).await;
        let cluster = sites.fleets[0].catalog().cluster();
        let discover = Discover(Arc::new(move |peer_address| {
            Box::pin(async move { Ok(Contact { cluster, peer_address }) })
        }));
        sites.config =
            SiteConfig { standby_of: vec!["0".into()], discover: Some(discover), ..SiteConfig::default() };
        NODES[1].into_iter().for_each(|node| sites.start(node));
        sites.settle(1, Role::Standby).await;
        // So that they can find the other site too.
        for node in NODES[0] {
            sites.fleets[0].stop(node).await;
            sites.start(node);
            sites.settle(0, Role::Primary).await;
        }
        sites
    }

    fn start(&mut self, node: u64) {
        self.start_with(node, |_| {});
    }

    fn start_with(&mut self, node: u64, adjust: fn(&mut NodeConfig)) {
        self.fleets[node as usize / 10].start(node, |config| {
            (config.url, config.site) = (node.to_string(), self.config.clone());
            settings(config);
            adjust(config);
        });
    }

    fn site(&self, site: usize) -> Site {
        self.fleets[site].processes.values().next().unwrap().node.site().clone()
    }

    async fn settle(&self, site: usize, role: Role) {
        let has_role = |node: &windlass_node::Node| {
            node.session().is_some() && node.site().status().is_some_and(|it| it.role == role)
        };
        let (nodes, what) =
            (|| self.fleets[site].processes.values().map(|it| &it.node), format!("{site} to be {role:?}"));
        tokio::select! {
            () = until(&what, || nodes().all(has_role)) => {}
            (fatal, ..) = futures::future::select_all(nodes().map(|it| Box::pin(it.fatal()))) => panic!("{fatal}"),
        }
    }

    async fn write(&mut self, site: usize, count: usize) {
        let (fleet, first) = (&self.fleets[site], self.rows);
        self.rows += count;
        for row in first..self.rows {
            for database in 0..DATABASES {
                let line = format!("t,s={} v{}=1 {}", row % 5, row % 150, row + 1);
                assert_eq!(
                    fleet.write(*fleet.processes.keys().next().unwrap(), database, line).await,
                    Outcome::Saved
                );
            }
            seconds(0.05).await;
        }
    }

    fn lag(&self, site: usize) -> Duration {
        self.site(site).status().and_then(|it| it.lag()).map_or(Duration::MAX, |it| it.0)
    }

    async fn catch_up(&self, standby: usize) {
        let began = tokio::time::Instant::now();
        self.settle(standby, Role::Standby).await;
        until("the standby to catch up", || self.lag(standby) < began.elapsed()).await;
    }

    async fn assert_rows(&self, site: usize, rows: usize) {
        for &node in self.fleets[site].processes.keys() {
            for database in 0..DATABASES {
                assert_eq!(
                    self.fleets[site].count_rows(node, database as usize).await,
                    rows,
                    "at node {node}"
                );
            }
        }
    }

    async fn keys(&self, site: usize, directory: &str) -> Vec<String> {
        self.fleets[site].store.list(directory, None).await.unwrap().into_iter().map(|it| it.key).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_follows_through_kills_and_a_cut_link_and_neither_site_keeps_garbage() {
    let mut sites = Sites::new().await;
    for node in [10, 1, 11, 12] {
        sites.fleets[node as usize / 10].kill(node);
        sites.write(0, 100).await;
        sites.catch_up(1).await;
        sites.assert_rows(1, sites.rows).await;
        sites.start(node);
    }
    sites.catch_up(1).await;
    sites.fleets[0].partition(&NODES[0], &NODES[1]);
    sites.write(0, 600).await;
    seconds(30.0).await;
    assert!(sites.lag(0).min(sites.lag(1)) > Duration::from_secs(60));
    assert!(sites.keys(0, "wal/").await.len() < 20, "the primary keeps slots for its standby");
    sites.assert_rows(1, sites.rows - 600).await;

    sites.fleets[0].hub.heal();
    let log = sites.fleets[0].processes[&0].node.session().unwrap().log.clone();
    for database in Vec::from_iter(log.current().databases().map(|it| it.id)) {
        let (table, rows) = (
            log.table(database, "t").await.unwrap().unwrap().id,
            RowFilter { first: 0, last: 7_000_000_000, tags: vec![] },
        );
        log.commit(Change::DeleteRows { database, table, rows, nonce: 1 }).await.unwrap();
    }
    for _ in 0..60 {
        sites.catch_up(1).await;
        sites.assert_rows(1, sites.rows - 7).await;
        // What is compacted after the last cut comes over with the next.
        log.commit(PastChange::Cut { time: 0, after: log.current().sequence() }).await.unwrap();
        seconds(2.0).await;
    }
    seconds(40.0).await;
    let owners = sites.fleets[0].processes.values().map(|it| it.node.session().unwrap());
    let mut listed: Vec<_> = owners.flat_map(|it| it.shards.segment_infos()).map(|it| it.key).collect();
    listed.sort();
    assert_eq!(sites.keys(1, "shard/").await, listed);
    assert!(sites.keys(1, "wal/").await.len() < 20);
    let (manifests, others): (Vec<_>, Vec<_>) =
        sites.keys(1, "site/").await.into_iter().partition(|it| it.starts_with("site/manifests/"));
    assert_eq!(
        (manifests.len(), others),
        (DATABASES as usize, vec!["site/head".into(), "site/spare".into()])
    );
}

#[tokio::test(start_paused = true)]
async fn a_switch_loses_nothing_whoever_is_killed_during_it() {
    let (mut sites, dice) = (Sites::new().await, Env::seeded(7));
    for round in 0..16 {
        let (old, new) = (round % 2, 1 - round % 2);
        sites.write(old, 30).await;
        let (site, victim) =
            (sites.site(new), NODES[dice.random() as usize % 2][1 + dice.random() as usize % 2]);
        let kill = async {
            seconds((dice.random() % 1500) as f64 / 1000.0).await;
            sites.fleets[victim as usize / 10].kill(victim);
        };
        if tokio::join!(site.switch(Deed::default()), kill).0.is_err() {
            site.switch(Deed::default()).await.unwrap();
        }
        sites.start(victim);
        sites.settle(new, Role::Primary).await;
        sites.settle(old, Role::Standby).await;
        sites.assert_rows(new, sites.rows).await;
        sites.assert_rows(old, sites.rows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_site_that_is_promoted_back_no_longer_tells_of_its_hand_over() {
    let mut sites = Sites::new().await;
    let (standby, mut catalogs) =
        (sites.site(1), sites.fleets[0].processes[&0].node.session().unwrap().log.subscribe());
    let yielded = tokio::select! {
        _ = standby.switch(Deed::default()) => panic!("it has switched without a yield"),
        catalog = catalogs.wait_for(|it| it.closure().is_some()) => catalog.unwrap().clone(),
    };
    // The test goes on in the standby's place, and then loses the reply.
    NODES[1].into_iter().for_each(|node| sites.fleets[1].kill(node));
    let (standby, network) = (yielded.standbys().next().unwrap(), sites.fleets[0].hub.network("10"));
    let ask = async |request: &SiteRequest| {
        Reply::decode(&network.call(&"0".into(), Service::Site, request.encode().into()).await.unwrap())
            .unwrap()
    };
    let (to, has) = (standby.site, (yielded.sequence(), yielded.hash()));
    let wish = SiteRequest::Cut(Wish { standby, has, base: None, is_thorough: false });
    let Reply::Offer(offer) = ask(&wish).await else { panic!("no cut is offered") };
    let hand_over = SiteRequest::HandOver { to, after: offer.cut.rows.sequence, ends: offer.cut.rows.ends };
    ask(&hand_over).await;
    sites.settle(0, Role::Standby).await;
    assert!(matches!(ask(&hand_over).await, Reply::HandedOver(_)));

    sites.site(0).promote(Deed::default()).await.unwrap();
    sites.settle(0, Role::Primary).await;
    assert!(!matches!(ask(&hand_over).await, Reply::HandedOver(_)));
    sites.write(0, 1).await;
    sites.assert_rows(0, sites.rows).await;
}

#[tokio::test(start_paused = true)]
async fn some_site_takes_writes_whichever_object_the_standby_loses_just_before_a_switch() {
    const CHECKPOINT: &str = "catalog/checkpoint/packs/";
    for directory in ["catalog/log/", "site/manifests/", "shard/", "wal/", CHECKPOINT] {
        let mut sites = Sites::new().await;
        sites.write(0, 30).await;
        sites.catch_up(1).await;
        let mut lost = sites.keys(1, directory).await;
        if directory == "catalog/log/" {
            lost.drain(..lost.len() - 3);
        }
        assert!(!lost.is_empty(), "{directory}");
        for key in &lost {
            sites.fleets[1].store.delete(key).await.unwrap();
        }
        let primary = match sites.site(1).switch(Deed::default()).await {
            Ok(_) => 1,
            Err(why) if directory == CHECKPOINT && why.to_string().contains(CHECKPOINT) => 0,
            Err(why) => panic!("{directory}: {why}"),
        };
        sites.settle(primary, Role::Primary).await;
        sites.write(primary, 1).await;
        sites.assert_rows(primary, sites.rows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_whose_slots_are_trimmed_goes_on_after_a_switch() {
    let mut sites = Sites::new().await;
    let read = async |fleet: &Fleet, cursor: Option<&str>| {
        let session = fleet.processes.values().next().unwrap().node.session().unwrap();
        session
            .feeds
            .read(Request { database: "db0", cursor, ..Request::default() }, &Everything)
            .await
            .unwrap()
    };
    // Until the primary has opened all its streams.
    sites.write(0, 600).await;
    let mut page = read(&sites.fleets[0], None).await;
    for _ in 0..20 {
        sites.write(0, 10).await;
        seconds(12.0).await;
    }
    seconds(20.0).await;
    sites.site(1).switch(Deed::default()).await.unwrap();
    sites.settle(1, Role::Primary).await;
    sites.write(1, 10).await;
    seconds(20.0).await;
    let mut rows = 0;
    for _ in 0..10 {
        page = read(&sites.fleets[1], Some(page.cursor())).await;
        rows += page.lines(0).filter(|line| matches!(line, Line::Row(_))).count();
    }
    assert_eq!(rows, 210);
}

#[tokio::test(start_paused = true)]
async fn a_primary_takes_writes_again_if_its_standby_dies_in_a_switch() {
    let mut sites = Sites::new().await;
    let (standby, mut catalogs) =
        (sites.site(1), sites.fleets[0].processes[&0].node.session().unwrap().log.subscribe());
    tokio::select! {
        _ = standby.switch(Deed::default()) => panic!("it has switched without a yield"),
        _ = catalogs.wait_for(|it| it.closure().is_some()) => {}
    }
    NODES[1].into_iter().for_each(|node| sites.fleets[1].kill(node));
    for line in ["t v1=1 999999", "t new=1 999999"] {
        let (outcome, ()) = tokio::join!(sites.fleets[0].write(1, 0, line.into()), seconds(0.0));
        assert!(
            matches!(outcome, Outcome::Unavailable(_)) || sites.fleets[0].catalog().closure().is_none(),
            "{outcome:?}"
        );
    }
    until("the primary to reopen", || sites.fleets[0].catalog().closure().is_none()).await;
    sites.write(0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_promoted_site_passes_over_copies_that_land_late_and_the_old_one_stops_and_rejoins() {
    let mut sites = Sites::new().await;
    // Until the primary has opened all its streams.
    sites.write(0, 600).await;
    sites.catch_up(1).await;
    sites.fleets[0].partition(&NODES[0], &NODES[1]);
    seconds(2.0).await;
    let shared = sites.rows;
    sites.write(0, 20).await;
    let mut late = Vec::new();
    for key in sites.keys(0, "wal/").await {
        late.push((sites.fleets[0].store.get(&key, None).await.unwrap().body, key));
    }
    sites.site(1).promote(Deed::default()).await.unwrap();
    for (body, key) in late {
        sites.fleets[1].store.put(&key, body, Condition::Always).await.unwrap();
    }
    sites.settle(1, Role::Primary).await;
    sites.write(1, 200).await;
    sites.assert_rows(1, shared + 200).await;

    sites.fleets[0].hub.heal();
    sites.settle(0, Role::Superseded).await;
    assert!(matches!(sites.fleets[0].write(0, 0, "t v1=1 1".into()).await, Outcome::Unavailable(_)));
    assert!(sites.site(1).meet("0").await.is_err() && !sites.fleets[0].processes[&0].node.is_ready());
    // The first row is written anew, and the next two are deleted.
    let [old, new] =
        [0, 10].map(|node| sites.fleets[node as usize / 10].processes[&node].node.session().unwrap());
    let database = new.log.current().database_named("db0").unwrap().id;
    let (table, second) =
        (new.log.table(database, "t").await.unwrap().unwrap().id, |row| row as i64 * 1_000_000_000);
    let rows = RowFilter { first: second(shared + 2), last: second(shared + 3), tags: vec![] };
    new.log.commit(Change::DeleteRows { database, table, rows, nonce: 1 }).await.unwrap();
    let line = format!("t,s={} v{}=2 {}", shared % 5, shared % 150, shared + 1);
    assert_eq!(sites.fleets[1].write(10, 0, line).await, Outcome::Saved);
    let (mut text, mut cursor) = (Vec::new(), None);
    while text.is_empty() || cursor.is_some() {
        let lines = stranded::lines(&old.log, &old.feeds, ("db0", None), cursor).await.unwrap();
        assert!(lines.next.is_some() || text.len() + lines.text.len() > 0, "no row is stranded");
        text.extend(lines.text);
        cursor = lines.next;
    }
    let merge = Merge {
        log: &new.log,
        feeds: &new.feeds,
        receiver: &new.receiver,
        term: 1,
        database: "db0",
        shared: Some(database),
        is_allowed: &|_| true,
    };
    seconds(30.0).await;
    new.shards.streams().fence(&[database]).await;
    for written in [17, 0] {
        assert_eq!(merge.lines(&text).await.unwrap().written, written);
    }
    assert_eq!(sites.fleets[1].count_rows(10, 0).await, shared + 217 + 1);
    let rows = RowFilter { first: second(shared + 1), last: second(shared + 20), tags: vec![] };
    new.log.commit(Change::DeleteRows { database, table, rows, nonce: 2 }).await.unwrap();

    sites.site(0).rejoin(sites.site(0).meet("10").await.unwrap()).await.unwrap();
    sites.catch_up(0).await;
    sites.assert_rows(0, shared + 200).await;
    sites.site(0).switch(Deed::default()).await.unwrap();
    sites.settle(0, Role::Primary).await;
    sites.assert_rows(0, shared + 200).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_holds_the_level_in_both_directions_until_it_is_forgotten() {
    const NEWER: Level = Level(TYPES.len() as u16 + 1);
    let mut sites = Sites::new().await;
    for node in NODES[0] {
        sites.fleets[0].stop(node).await;
        sites.start_with(node, |config| config.log.level = NEWER);
        sites.settle(0, Role::Primary).await;
    }
    let log = sites.fleets[0].processes[&0].node.session().unwrap().log.clone();
    let refusal =
        log.commit(Change::Raise { level: NEWER, despite_hold: true }).await.unwrap_err().to_string();
    assert!(refusal.contains("10 of the standby"), "{refusal}");
    let lower = || log.commit(DescentStep::Begin { to: LOWEST_LEVEL });
    let refusal = lower().await.unwrap_err().to_string();
    assert!(refusal.contains("windlass standby forget"), "{refusal}");

    NODES[1].into_iter().for_each(|node| sites.fleets[1].kill(node));
    sites.site(0).forget(None).await.unwrap();
    lower().await.unwrap();
}
