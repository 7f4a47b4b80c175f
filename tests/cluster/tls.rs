//! TLS for clients, between nodes, and to the store, all at once.

use std::sync::Arc;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use reqwest::Certificate;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use windlass_harness::{Process, Role};

use crate::support::{Fixture, send};

fn switch_on_tls(process: &mut Process, has_own_store: bool) {
    let file = |name| process.log.with_file_name(name).display().to_string();
    let (authority, certificate, key) = (file("ca.pem"), file("cert.pem"), file("key.pem"));
    process.url = process.url.replace("http:", "https:");
    process.set_flag("--tls-cert", certificate);
    process.set_flag("--tls-key", key);
    process.set_flag(if process.role == Role::Node { "--peer-ca" } else { "--tls-ca" }, &authority);
    if process.role == Role::Node && has_own_store {
        process.set_flag("--store", process.flag("--store").unwrap().replace("http:", "https:"));
        process.set_flag("--store-ca", authority);
    }
}

#[tokio::test]
async fn a_cluster_works_with_tls_on_every_link() {
    let cluster = Fixture::start(2, &[]).await;
    cluster.stop().await.unwrap();

    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "Test authority");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let certificate =
        CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, &authority).unwrap();
    for (name, pem) in
        [("ca.pem", authority.pem()), ("cert.pem", certificate.pem()), ("key.pem", key.serialize_pem())]
    {
        std::fs::write(cluster.dir().join(name), pem).unwrap();
    }

    let has_own_store = !cluster.names(Role::Store).is_empty();
    for Process { name, .. } in cluster.processes() {
        cluster.edit(&name, |process| switch_on_tls(process, has_own_store)).unwrap();
        cluster.spawn(&name).unwrap();
    }
    let trusted = [Certificate::from_pem(authority.pem().as_bytes()).unwrap()];
    let client = reqwest::Client::builder().no_proxy().tls_certs_only(trusted).build().unwrap();
    for process in cluster.processes() {
        process
            .wait_ready(&client, Duration::from_secs(120), || !cluster.is_running(&process.name))
            .await
            .unwrap();
    }

    // Whichever node owns the shard, one write and one query cross to the other.
    for (time, url) in cluster.urls().iter().enumerate() {
        let write = client.post(format!("{url}/write?db=db")).bearer_auth(cluster.token());
        send(write.body(format!("t v=1 {time}"))).await.expect(204);
    }
    for url in cluster.urls() {
        let query = [
            "query",
            "--url",
            &url,
            "--ca",
            "ca.pem",
            "-d",
            "db",
            "-f",
            "csv",
            "SELECT count(*) AS n FROM t",
        ];
        assert_eq!(cluster.command(&query, b"").await.ok(), "n\n2\n");
        assert!(client.get(format!("{}/health", url.replace("https:", "http:"))).send().await.is_err());
    }
    cluster.command(&["database", "list"], b"").await.failed();

    // A client that has gone has its write dropped, and one that has only finished sending is answered.
    let mut roots = RootCertStore::empty();
    roots.add(authority.der().clone()).unwrap();
    let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let (connector, url) = (TlsConnector::from(Arc::new(config)), cluster.process("node1").unwrap().url);
    let mut streams = Vec::new();
    for _ in 0..2 {
        let tcp = TcpStream::connect(url.trim_start_matches("https://")).await.unwrap();
        streams.push(connector.connect("127.0.0.1".try_into().unwrap(), tcp).await.unwrap());
    }
    cluster.pause("node1").unwrap();
    for (time, stream) in streams.iter_mut().enumerate() {
        let head = format!("Host: x\r\nContent-Length: 7\r\nAuthorization: Bearer {}", cluster.token());
        let request = format!("POST /write?db=db HTTP/1.1\r\n{head}\r\n\r\nu v=1 {time}");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
    }
    streams.truncate(1);
    cluster.resume("node1").unwrap();
    let mut status = [0; 12];
    streams[0].read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 204");
    let query =
        ["query", "--url", &url, "--ca", "ca.pem", "-d", "db", "-f", "csv", "SELECT count(*) AS n FROM u"];
    assert_eq!(cluster.command(&query, b"").await.ok(), "n\n1\n");
}
