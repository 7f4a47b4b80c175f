//! Signatures, secrets, TLS, and the parts of S3 that other clients use.

use std::fs;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{Attribute, Attributes, ObjectStore, ObjectStoreExt, RetryConfig};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use windlass_blob::s3::{CHECKSUM_METADATA, S3, S3Args};
use windlass_blob::{Backend, BackendError, Condition};

use crate::cluster::{ACCESS_KEY, Cluster, SECRET_KEY, bucket_at, eventually};
use crate::conformance::conform;
use crate::in_turn::InTurn;
use crate::noise;

#[tokio::test]
async fn requests_need_the_right_key_and_bucket() {
    let cluster = Cluster::running(1).await;
    cluster.client().put("a/b", "x".into(), Condition::Always).await.unwrap();
    let good = cluster.args([0]);
    for args in [
        S3Args { secret_key: Some("wrong".into()), ..good.clone() },
        S3Args { access_key: Some("wrong".into()), ..good.clone() },
        S3Args { bucket: "another".into(), ..good.clone() },
    ] {
        let client = S3::new(&args).unwrap();
        assert!(matches!(client.get("a/b", None).await, Err(BackendError::Refused(_))));
        assert!(matches!(client.delete("a/b").await, Err(BackendError::Refused(_))));
        assert!(matches!(client.list("a/", None).await, Err(BackendError::Refused(_))));
    }
    assert_eq!(cluster.page(0, "/windlass/a/b").await.unwrap().0, 403);
    assert!(
        S3::new(&S3Args { access_key: None, secret_key: None, ..good }).is_err(),
        "there is no default identity"
    );
}

#[tokio::test]
async fn a_replica_with_the_wrong_secret_is_not_let_in() {
    let mut cluster = Cluster::running(3).await;
    cluster.stop(2).await;
    cluster.processes[2].replica_secret = "wrong".into();
    cluster.start(2);
    for at in [0, 2] {
        eventually("it says why", async || cluster.log(at).contains("a different --replica-secret")).await;
    }
    assert_eq!(cluster.page(2, "/ready").await.unwrap().0, 503);
}

#[tokio::test]
async fn tls_covers_clients_and_replicas() {
    let mut cluster = Cluster::new(3);
    let write_identity = |name: &str| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let paths = ["pem", "key"].map(|extension| cluster.root.path().join(name).with_extension(extension));
        fs::write(&paths[0], identity.cert.pem()).unwrap();
        fs::write(&paths[1], identity.signing_key.serialize_pem()).unwrap();
        paths
    };
    let ([cert, key], [stranger, _]) = (write_identity("ours"), write_identity("stranger"));
    for process in &mut cluster.processes {
        process.flags =
            vec![format!("--tls-cert={}", cert.display()), format!("--tls-key={}", key.display())];
    }
    cluster.ca = Some(cert);
    cluster.start_all().await;
    conform(InTurn::at(&cluster)).await;
    let distrustful = S3::new(&S3Args { ca: Some(stranger), ..cluster.args([0]) }).unwrap();
    assert!(distrustful.list("", None).await.unwrap_err().to_string().contains("certificate"));
}

#[tokio::test]
async fn latency_is_added_when_asked_for() {
    let mut cluster = Cluster::new(1);
    cluster.processes[0].flags = vec!["--latency=300,100".into()];
    cluster.start_all().await;
    let (client, start) = (cluster.client(), Instant::now());
    client.put("a/b", "x".into(), Condition::Always).await.unwrap();
    client.get("a/b", None).await.unwrap();
    // Only a lower bound, which a slow machine cannot break.
    assert!(start.elapsed() >= Duration::from_millis(280));
}

#[tokio::test]
async fn a_stock_client_gets_signed_bodies_folders_and_bulk_deletes() {
    let cluster = Cluster::running(3).await;
    let store = AmazonS3Builder::new()
        .with_endpoint(cluster.url(0))
        .with_allow_http(true)
        .with_bucket_name("windlass")
        .with_access_key_id(ACCESS_KEY)
        .with_secret_access_key(SECRET_KEY)
        .with_retry(RetryConfig::default())
        .build()
        .unwrap();
    let keys = ["a/1/x", "a/1/y", "a/2", "a/3/x/y", "b"].map(Path::from);
    for key in &keys {
        store.put(key, noise(0, 3 << 20).into()).await.unwrap();
    }
    assert_eq!(store.head(&keys[0]).await.unwrap().size, 3 << 20);

    let (mut names, mut page_token) = (Vec::new(), None);
    loop {
        let options = PaginatedListOptions {
            delimiter: Some("/".into()),
            max_keys: Some(1),
            page_token,
            ..Default::default()
        };
        let page = store.list_paginated(Some("a/"), options).await.unwrap();
        names.extend(
            page.result
                .common_prefixes
                .into_iter()
                .chain(page.result.objects.into_iter().map(|it| it.location)),
        );
        page_token = page.page_token;
        if page_token.is_none() {
            break;
        }
    }
    assert_eq!(names, ["a/1", "a/2", "a/3"].map(Path::from));

    let claim = Attributes::from_iter([(Attribute::Metadata(CHECKSUM_METADATA.into()), "1234")]);
    let damaged = store.put_opts(&"c".into(), "x".into(), claim.into()).await.unwrap_err();
    assert!(damaged.to_string().contains("BadDigest"), "{damaged}");

    store.delete_stream(stream::iter(keys).map(Ok).boxed()).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(store.list(None).count().await, 0);
}

#[tokio::test]
async fn more_clients_than_descriptors_do_not_stop_the_store() {
    let mut cluster = Cluster::running(3).await;
    let limit = Rlimit { current: Some(128), maximum: Some(128) };
    prlimit(Pid::from_raw(cluster.pid(0) as i32), Resource::Nofile, limit).unwrap();
    let bucket = bucket_at(&cluster.args([0]));
    bucket.put("catalog/first", "x".into()).await.unwrap();
    let crowd: Vec<_> = (0..200).map(|_| std::net::TcpStream::connect(cluster.address(0)).unwrap()).collect();
    // Enough to need a new log file.
    let put = bucket.put("catalog/big", noise(0, 40 << 20));
    let disperse = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        drop(crowd);
    };
    tokio::join!(put, disperse).0.unwrap();
    cluster.stop(0).await;
}
