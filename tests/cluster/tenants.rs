//! Containing a tenant, cleaning up after it, and seeing it off.

use reqwest::Method;

use crate::support::{Fixture, send};

#[tokio::test]
async fn a_runaway_agent_is_contained_and_cleaned_up_in_one_commit() {
    let cluster = Fixture::start(2, &[]).await;
    let lines =
        |from: usize| (from..from + 3000).map(|n| format!("t,evt_tag=a evt_{n}=1 {n}\n")).collect::<String>();
    cluster.write(0, "plant", "t,evt_tag=a kw=1 1").await.expect(204);
    cluster.write(0, "plant", lines(0)).await.expect(204);
    cluster.typed("database limit plant --columns 100 --tables 1").await.ok();
    assert!(cluster.typed("database list").await.ok().contains("at most 1 tables, at most 100 columns"));

    let sequence = async || cluster.get(0, "/api/cluster").await.json()["sequence"].as_u64().unwrap();
    for node in 0..2 {
        let refused = cluster.write(node, "plant", lines(3000) + "t,evt_tag=a kw=2 2").await.expect(400);
        assert!(refused.text.contains("at most 100 columns"), "{}", refused.text);
        assert!(cluster.write(node, "plant", "u v=1").await.expect(400).text.contains("at most 1 tables"));
    }
    cluster.write(1, "other", lines(0)).await.expect(204);

    let before = sequence().await;
    assert_eq!(
        cluster.typed("field drop --db plant t --match evt_*").await.ok().trim(),
        "dropped 3000 fields; this is final"
    );
    assert!(sequence().await < before + 20);
    assert!(
        cluster
            .typed("field drop --db plant t --match evt_*")
            .await
            .failed()
            .contains("no field that matches")
    );
    assert_eq!(cluster.count(1, "plant", "t").await, 2);
    cluster.write(1, "plant", "t,evt_tag=a evt_7=\"again\" 3").await.expect(204);
    cluster.typed("database limit plant --tables none").await.ok();
    cluster.write(1, "plant", "u v=1").await.expect(204);
    cluster.write(1, "plant", lines(3000)).await.expect(400);
    assert!(cluster.typed("database limit plant --columns 500001").await.failed().contains("500000"));
}

#[tokio::test]
async fn a_dropped_databases_token_does_not_read_the_next_of_that_name() {
    let cluster = Fixture::start(2, &[]).await;
    let tenant = cluster.typed("token create tenant --read plant,kept").await.ok();
    let everywhere = cluster.typed("token create everywhere --read *").await.ok();
    let read = async |token: &str, database: &str| {
        let path = format!("/api/v3/query_sql?db={database}&q=SELECT+v+FROM+t");
        send(cluster.anonymous(1, Method::GET, &path).bearer_auth(token.trim())).await.status
    };
    for (database, flag, says) in [("plant", "", "taken out of"), ("kept", " --keep-tokens", "still name it")]
    {
        cluster.write(0, database, "t v=1 1").await.expect(204);
        let said = cluster.typed(&format!("database drop {database}{flag}")).await.ok();
        assert!(said.contains(says) && said.trim().ends_with(": tenant"), "{said}");
        cluster.write(0, database, "t v=2 2").await.expect(204);
    }
    assert_eq!([read(&tenant, "plant").await, read(&tenant, "kept").await], [403, 200]);
    assert_eq!(read(&everywhere, "plant").await, 200);
}
