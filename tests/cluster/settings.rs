//! Secrets in files, optional flags, and what a binary says of itself.

use windlass_catalog::SUPPORTED_LEVEL;
use windlass_harness::Role;

use crate::support::{BINARY, Fixture, run};

#[tokio::test]
async fn every_secret_can_come_from_a_file() {
    let cluster = Fixture::start(1, &[]).await;
    for process in cluster.processes() {
        let move_to_files = |edited: &mut windlass_harness::Process| {
            let is_secret = |name: &str| ["TOKEN", "SECRET", "KEY"].iter().any(|end| name.ends_with(end));
            for (name, secret) in process.env.iter().filter(|(name, _)| is_secret(name)) {
                let file = cluster.dir().join(name);
                std::fs::write(&file, format!("{secret}\n")).unwrap();
                edited.env.remove(name);
                edited.env.insert(format!("{name}_FILE"), file.display().to_string());
            }
        };
        cluster.edit(&process.name, move_to_files).unwrap();
    }
    for name in [cluster.names(Role::Store), cluster.names(Role::Node)].concat() {
        cluster.restart(&name).await.unwrap();
    }
    cluster.write(0, "db", "t v=1 1").await.expect(204);

    // The fixture sets `WINDLASS_TOKEN` to the right token, and a flag wins over that.
    std::fs::write(cluster.dir().join("wrong"), "0123456789abcdef").unwrap();
    assert_eq!(cluster.typed("database list --token-file WINDLASS_TOKEN").await.ok(), "db\n");
    assert!(cluster.typed("database list --token-file wrong").await.failed().contains("not valid"));
    assert!(
        cluster.typed("database list --token-file absent").await.failed().contains("cannot read --token")
    );
}

#[tokio::test]
async fn an_optional_flag_applies_if_it_is_known_and_is_passed_over_if_not() {
    let cluster =
        Fixture::start(1, &["--optional=--memory=512MiB", "--optional=--from-the-future=hush"]).await;
    let metrics = cluster.get(0, "/metrics").await.expect(200).text;
    assert!(metrics.contains(&format!("windlass_request_limit_bytes {}", 64 << 20)), "{metrics}");
    let log = std::fs::read_to_string(cluster.process("node1").unwrap().log).unwrap();
    assert!(log.contains("--from-the-future") && !log.contains("hush"), "{log}");

    let (version, level) = (env!("CARGO_PKG_VERSION"), SUPPORTED_LEVEL.0);
    assert!(
        metrics.contains(&format!("windlass_build_info{{version=\"{version}\",level=\"{level}\"}} 1")),
        "{metrics}"
    );
    let said = run(tokio::process::Command::new(BINARY).arg("--version"), b"").await.ok();
    assert_eq!(said, format!("windlass {version} (level {level}, store level {})\n", windlass_store::LEVEL));
}
