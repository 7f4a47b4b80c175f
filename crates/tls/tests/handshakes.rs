use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::{ClientConfig, ServerConfig};
use windlass_tls::keyed::{self, Purpose};
use windlass_tls::{Certificates, Secrets, accept, connect};

/// What the caller and the listener each say is wrong. Both say nothing if the handshake succeeds.
async fn shake(client: ClientConfig, server: ServerConfig) -> [String; 2] {
    let ((near, far), client, server) = (tokio::io::duplex(1 << 16), Arc::new(client), Arc::new(server));
    let (called, accepted) = tokio::join!(connect(&client, near, "db1:8581"), accept(&server, far));
    let said = |error: std::io::Error| error.to_string();
    [called.err(), accepted.err()].map(|error| error.map(said).unwrap_or_default())
}

fn issue(folder: &Path, name: &str, host: &str, last_year: i32) -> [PathBuf; 2] {
    let (mut params, key) =
        (rcgen::CertificateParams::new([host.to_owned()]).unwrap(), rcgen::KeyPair::generate().unwrap());
    params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
    let paths = ["pem", "key"].map(|extension| folder.join(name).with_extension(extension));
    std::fs::write(&paths[0], params.self_signed(&key).unwrap().pem()).unwrap();
    std::fs::write(&paths[1], key.serialize_pem()).unwrap();
    paths
}

#[tokio::test]
async fn keyed_ends_meet_only_if_they_share_a_secret_for_the_same_purpose() {
    let (new, old) = ("n".repeat(16), "o".repeat(16));
    let both = format!("{new},{old}");
    let keys = |purpose, text: &str| keyed::keys(purpose, Secrets::new(text, 16).all());
    for (caller, listener, meet) in
        [(&old, &both, true), (&both, &old, true), (&both, &new, true), (&new, &old, false)]
    {
        let [said, _] =
            shake(keyed::client(keys(Purpose::Peers, caller)), keyed::server(keys(Purpose::Peers, listener)))
                .await;
        assert_eq!(said, if meet { "" } else { "its secret differs" });
    }
    let crossed = shake(
        keyed::client(keys(Purpose::StoreReplicas, &new)),
        keyed::server(keys(Purpose::StoreClients, &new)),
    );
    assert_eq!(crossed.await[0], "its secret differs");
}

#[tokio::test]
async fn each_fault_of_a_certificate_is_named_at_start_and_by_both_ends() {
    let folder = tempfile::tempdir().unwrap();
    let [stranger, _] = issue(folder.path(), "stranger", "db1", 4000);
    for (host, last_year, ca, named) in [
        ("db1", 2000, None, "has expired"),
        ("db2", 4000, None, "name the host"),
        ("db1", 4000, Some(&*stranger), "CA"),
    ] {
        let [chain, key] = issue(folder.path(), "own", host, last_year);
        let own = Certificates::load(&chain, &key, ca, Some("db1:8581")).unwrap();
        for said in shake(own.client(), own.server()).await.into_iter().chain([own.fault().unwrap()]) {
            assert!(said.contains(named), "{said}");
        }
    }
}

#[tokio::test]
async fn a_renewed_certificate_is_taken_up_and_half_of_one_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let [chain, key] = issue(folder.path(), "own", "db1", 2000);
    let own = Certificates::load(&chain, &key, None, Some("db1:8581")).unwrap();
    let (client, server) = (own.client(), own.server());
    let renewed = issue(folder.path(), "renewed", "db1", 4000);
    std::fs::copy(&renewed[0], chain).unwrap();
    assert!(own.reload().unwrap_err().to_string().contains("does not fit"));
    assert!(shake(client.clone(), server.clone()).await[0].contains("has expired"));
    std::fs::copy(&renewed[1], key).unwrap();
    assert!(own.reload().unwrap());
    assert_eq!((shake(client, server).await, own.fault()), Default::default());
}
