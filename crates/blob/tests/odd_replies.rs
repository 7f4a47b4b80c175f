//! What the S3 client makes of replies that gateways, proxies and troubled stores give.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use windlass_base::Env;
use windlass_blob::BackendError::{NotFound, Refused, Throttled, Unavailable};
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Backend, Bucket, Condition, StoreKind, Version};

const OBJECT: &str = "etag: \"1\"\r\nlast-modified: Wed, 06 Jan 2027 09:00:00 GMT\r\n";
const PAGE: &str = "<html><body><h1>Down for maintenance</h1></body></html>";

/// A server that gives the replies that it has been told to, repeating the last, and keeps what it was asked.
#[derive(Default)]
struct Stage {
    replies: Mutex<Vec<String>>,
    asked: Mutex<Vec<String>>,
}

impl Stage {
    async fn start(env: &Env) -> (Arc<Self>, String) {
        let (stage, listener) = (Arc::new(Self::default()), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (url, served) = (format!("http://{}", listener.local_addr().unwrap()), stage.clone());
        env.spawn(async move {
            loop {
                let (mut stream, mut head) =
                    (BufReader::new(listener.accept().await.unwrap().0), String::new());
                while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await.unwrap_or(0) > 0 {}
                let length =
                    head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                _ = stream.read_exact(&mut vec![0; length.unwrap_or(0)]).await;
                served.asked.lock().push(head);
                let reply = match &mut *served.replies.lock() {
                    replies if replies.len() > 1 => replies.remove(0),
                    replies => replies[0].clone(),
                };
                _ = stream.write_all(reply.as_bytes()).await;
            }
        });
        (stage, url)
    }

    fn will(&self, status: u16, headers: &str, body: &str) {
        *self.replies.lock() = vec![reply(status, headers, body)];
    }
}

fn reply(status: u16, headers: &str, body: &str) -> String {
    format!(
        "HTTP/1.1 {status} X\r\nconnection: close\r\n{headers}content-length: {}\r\n\r\n{body}",
        body.len()
    )
}

fn error(code: &str) -> String {
    format!("<?xml version=\"1.0\"?>\n<Error><Code>{code}</Code></Error>")
}

fn listing(truncated: bool, token: &str, keys: &[&str]) -> String {
    let keys: String = keys
        .iter()
        .map(|key| format!("<Contents><Key>{key}</Key><Size>1</Size><ETag>&#34;1&#34;</ETag></Contents>"))
        .collect();
    format!("<ListBucketResult><IsTruncated>{truncated}</IsTruncated>{token}{keys}</ListBucketResult>")
}

fn client(urls: &[&String]) -> S3 {
    S3::new(&S3Args::new(urls.iter().copied().cloned().collect(), "access", "secret")).unwrap()
}

#[tokio::test]
async fn a_key_is_missing_or_read_only_on_the_word_of_the_store() {
    let (stage, url) = Stage::start(&Env::system()).await;
    let s3 = client(&[&url]);
    stage.will(404, "", &error("NoSuchKey"));
    assert_eq!(s3.get("k", None).await, Err(NotFound));
    stage.will(200, OBJECT, "body");
    assert_eq!(s3.get("k", None).await.unwrap().modified, 1_799_226_000_000_000_000);
    let wrong_sum = format!("{OBJECT}x-amz-meta-xxh3: 1\r\n");
    for (status, headers, body) in [
        (404, "", "404 page not found"),
        (404, "", ""),
        (404, "", "<html><Code>NoSuchKey</Code></html>"),
        (304, "", ""),
        (409, "", &error("OperationAborted")),
        (412, "", &error("PreconditionFailed")),
        (302, "location: /login\r\n", ""),
        (200, "", PAGE),
        (200, &wrong_sum, "body"),
    ] {
        stage.will(status, headers, body);
        assert!(matches!(s3.get("k", None).await, Err(Unavailable(_))), "{status} {body}");
    }
    for (status, range, is_right) in
        [(206, "2-3/4", true), (206, "0-1/4", false), (206, "2-3/9", false), (200, "", false)]
    {
        stage.will(status, &format!("{OBJECT}content-range: bytes {range}\r\n"), "dy");
        assert_eq!(s3.get("k", Some(2..6)).await.is_ok(), is_right, "{status} {range}");
    }
}

#[tokio::test]
async fn a_listing_is_believed_only_if_it_is_whole_and_each_page_is_counted() {
    let env = Env::system();
    let (stage, url) = Stage::start(&env).await;
    let (s3, whole) = (client(&[&url]), listing(false, "", &["a/1"]));
    for body in [
        "",
        PAGE,
        &error("InternalError"),
        "<ListBucketResult/>",
        whole.trim_end_matches("</ListBucketResult>"),
        &listing(true, "", &["a/1"]),
        &listing(false, "", &["b/1"]),
    ] {
        stage.will(200, "", body);
        assert!(matches!(s3.list("a/", None).await, Err(Unavailable(_))), "{body}");
    }
    stage.will(200, "", &listing(false, "", &["a/2", "a/1"]));
    assert!(matches!(s3.list("a/", None).await, Err(Refused(_))));

    let first = listing(true, "<NextContinuationToken>t</NextContinuationToken>", &["a/0"]);
    *stage.replies.lock() = [&first, PAGE, &whole].map(|body| reply(200, "", body)).into();
    assert_eq!(Bucket::new(&env, Arc::new(s3)).list("a/", None).await.unwrap().len(), 2);
    assert_eq!(env.metrics().counter("blob_lists", "").get(), 3);
}

#[tokio::test]
async fn a_put_is_signed_with_its_body_and_writes_are_done_only_if_the_store_says_so() {
    let (stage, url) = Stage::start(&Env::system()).await;
    let s3 = client(&[&url]);
    let put = async || s3.put("k", "body".into(), Condition::Absent).await;
    stage.will(200, OBJECT, "");
    put().await.unwrap();
    let digest: String = Sha256::digest("body").iter().map(|byte| format!("{byte:02x}")).collect();
    assert!(stage.asked.lock()[0].contains(&format!("x-amz-content-sha256: {digest}")));
    assert!(stage.asked.lock()[0].contains("content-md5: hBotaJrYa9FhFEdFPCLG/A=="));
    for (status, headers, body) in [(200, OBJECT, PAGE), (200, "", ""), (404, "", "not found")] {
        stage.will(status, headers, body);
        assert!(matches!(put().await, Err(Unavailable(_))), "{status} {body}");
        assert!(matches!(s3.delete("k").await, Err(Unavailable(_))), "{status} {body}");
    }
    for (status, code) in [(503, "SlowDown"), (400, "ThrottlingException"), (400, "KMS.ThrottlingException")]
    {
        stage.will(status, "", &error(code));
        assert!(matches!(put().await, Err(Throttled(_))));
    }
    let one_fails =
        |code| format!("<DeleteResult><Error><Key>k</Key><Code>{code}</Code></Error></DeleteResult>");
    stage.will(200, "", &one_fails("AccessDenied"));
    assert!(matches!(s3.delete("k").await, Err(Refused(_))));
    stage.will(200, "", &one_fails("InternalError"));
    assert!(matches!(s3.delete("k").await, Err(Throttled(_))));
}

#[tokio::test]
async fn a_store_without_bulk_delete_is_asked_for_each_key() {
    let env = Env::system();
    for (status, code) in [(400, "NotImplemented"), (501, "NotImplemented"), (405, "MethodNotAllowed")] {
        let (stage, url) = Stage::start(&env).await;
        let (bucket, keys) = (Bucket::new(&env, Arc::new(client(&[&url]))), ["a", "b"].map(String::from));
        *stage.replies.lock() = vec![reply(status, "", &error(code)), reply(204, "", "")];
        bucket.delete_all(&keys).await.unwrap();
        bucket.delete_all(&keys).await.unwrap();
        let methods = Vec::from_iter(stage.asked.lock().iter().map(|head| head[..4].to_owned()));
        assert_eq!(methods, ["POST", "DELE", "DELE", "DELE", "DELE"]);
        for (status, body) in [(200, PAGE), (404, "not found"), (403, &error("AccessDenied"))] {
            stage.will(status, "", body);
            assert!(bucket.with_patience(Duration::ZERO).delete("a").await.is_err(), "{status}");
        }
    }
}

#[tokio::test]
async fn pages_of_deleted_keys_do_not_make_a_folder_used() {
    let env = Env::system();
    let (stage, url) = Stage::start(&env).await;
    let bucket = Bucket::new(&env, Arc::new(client(&[&url])));
    for keys in [&[][..], &["a/1"]] {
        let pages = [
            listing(true, "<NextContinuationToken>t</NextContinuationToken>", &[]),
            listing(false, "", keys),
        ];
        *stage.replies.lock() = pages.map(|body| reply(200, "", &body)).into();
        assert_eq!(bucket.has_any("a/").await, Ok(!keys.is_empty()));
    }
}

#[tokio::test]
async fn an_endpoint_that_refuses_us_or_is_of_another_store_is_passed_over() {
    let env = Env::system();
    let ((odd, a), (first, b), (second, c)) =
        tokio::join!(Stage::start(&env), Stage::start(&env), Stage::start(&env));
    for stage in [&first, &second] {
        stage.will(200, &format!("{OBJECT}x-windlass-store: 1\r\n"), "body");
    }
    for (status, store, code) in
        [(403, "1", "InvalidAccessKeyId"), (404, "2", "NoSuchKey"), (404, "2; lone", "NoSuchKey")]
    {
        odd.will(status, &format!("x-windlass-store: {store}\r\n"), &error(code));
        // Each client begins at a random endpoint.
        for _ in 0..20 {
            assert_eq!(client(&[&a, &b, &c]).get("k", None).await.unwrap().body, "body");
        }
    }
    [odd, first, second].iter().for_each(|stage| stage.will(403, "", &error("AccessDenied")));
    assert!(matches!(client(&[&a, &b, &c]).get("k", None).await, Err(Refused(_))));
}

#[tokio::test]
async fn a_store_is_bundled_only_by_its_own_word() {
    let env = Env::system();
    let (stage, url) = Stage::start(&env).await;
    let bucket = Bucket::new(&env, Arc::new(client(&[&url])));
    for (offer, is_bundled) in [("", false), ("x-windlass-lookups: 1\r\n", true), ("", false)] {
        stage.will(200, &format!("{OBJECT}x-windlass-store: 1\r\n{offer}"), "body");
        bucket.get("k").await.unwrap();
        assert_eq!(bucket.kind() == StoreKind::Bundled, is_bundled);
    }
}

#[test]
fn a_bucket_with_a_folder_is_refused_at_once() {
    for bucket in ["a/b", "", "..", "a?b", "s3://a"] {
        let args = S3Args::new(vec!["http://127.0.0.1:1".into()], "access", "secret");
        assert!(S3::new(&S3Args { bucket: bucket.into(), ..args }).is_err(), "{bucket}");
    }
}

#[tokio::test]
async fn an_answer_that_names_no_store_does_not_count_where_the_others_name_one() {
    let env = Env::system();
    let (stray, url) = Stage::start(&env).await;
    stray.will(404, "", &error("NoSuchKey"));
    let mut urls = vec![url];
    for _ in 0..2 {
        let (member, url) = Stage::start(&env).await;
        member.will(200, &format!("{OBJECT}x-windlass-store: 1\r\n"), "body");
        urls.push(url);
    }
    // A client begins at a random endpoint.
    while stray.asked.lock().iter().all(|head| !head.starts_with("GET")) {
        let bucket = Bucket::new(&env, Arc::new(client(&Vec::from_iter(&urls))));
        assert!(bucket.get("k").await.unwrap().is_some());
    }
}

#[tokio::test]
async fn only_a_request_that_can_take_effect_once_is_sent_again_while_it_hangs() {
    let env = Env::system();
    let hang_once = async |request: &str| {
        let (stage, url) = Stage::start(&env).await;
        let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let s3 = client(&[&format!("http://{}", front.local_addr().unwrap())]);
        env.spawn(async move {
            let _hung = front.accept().await.unwrap();
            let (mut copy, _) = front.accept().await.unwrap();
            let mut behind = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
            _ = tokio::io::copy_bidirectional(&mut copy, &mut behind).await;
        });
        stage.will(200, OBJECT, &if request == "list" { listing(false, "", &[]) } else { String::new() });
        match request {
            "get" => s3.get("k", None).await.is_ok(),
            "list" => s3.list("a/", None).await.is_ok(),
            "create" => s3.put("k", "body".into(), Condition::Absent).await.is_ok(),
            "swap" => s3.put("k", "body".into(), Condition::Holds(Version("\"0\"".into()))).await.is_ok(),
            _ => s3.put("k", "body".into(), Condition::Always).await.is_ok(),
        }
    };
    let answered = futures::future::join_all(["get", "list", "create", "swap", "put"].map(hang_once)).await;
    assert_eq!(answered, [true, true, true, true, false]);
}

/// Sends 300 gets of `bytes` each, then a put of `b` and a large get of `c`. None is answered, and the `awaited` must arrive.
async fn pass_gets_of(bytes: u64, mut awaited: Vec<&str>) {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let s3 = Arc::new(client(&[&format!("http://{}", listener.local_addr().unwrap())]));
    let requests = env.spawn(async move {
        let gets = futures::future::join_all((0..300).map(|_| s3.get("shard/1/2/a", Some(0..bytes))));
        let put = s3.put("shard/1/2/b", "rows".into(), Condition::Always);
        _ = futures::join!(gets, put, s3.get("shard/1/2/c", Some(0..2 << 20)));
    });
    let (own, mut held) = (awaited.len(), Vec::new());
    while !awaited.is_empty() {
        let (mut stream, mut line) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
        stream.read_line(&mut line).await.unwrap();
        awaited.retain(|key| !line.contains(key));
        held.push(stream);
    }
    assert!(held.len() <= 128 + own, "they waited for {} others", held.len() - own);
    drop(requests);
}

#[tokio::test]
async fn a_put_and_a_large_get_pass_any_number_of_gets_of_blocks() {
    pass_gets_of(8192, vec!["/b ", "/c "]).await;
}

#[tokio::test]
async fn a_put_passes_any_number_of_large_gets() {
    pass_gets_of(1 << 20, vec!["/b "]).await;
}
