//! ListObjectsV2. A continuation token is simply the key to go on after.

use s3s::S3Result;
use s3s::dto::{CommonPrefix, ListObjectsV2Input, ListObjectsV2Output, Object};

use super::s3::{etag, modified, open_snapshot};
use crate::command::Meta;
use crate::router::Router;
use crate::snapshot;

const MAX_KEYS: i32 = 1000;

/// A string after every key that starts with `prefix`, and before the next key that does not.
fn past(prefix: &str) -> String {
    format!("{prefix}{}", char::MAX)
}

async fn first_keys(
    router: &Router,
    prefix: &str,
    after: &str,
    limit: usize,
) -> S3Result<Vec<(String, Meta)>> {
    let mut keys = if prefix.starts_with(snapshot::FOLDER) {
        let (snapshot, inner) = open_snapshot(router, prefix)?;
        let root = &prefix[..prefix.len() - inner.len()];
        let keys = snapshot.list(inner, after.strip_prefix(root).unwrap_or_default(), limit).into_iter();
        keys.map(|(key, meta)| (format!("{root}{key}"), meta))
            .filter(|(key, _)| key.as_str() > after)
            .collect()
    } else {
        router.list(prefix, after, limit).await?
    };
    keys.sort_by(|a, b| a.0.cmp(&b.0));
    keys.truncate(limit);
    Ok(keys)
}

pub async fn list(router: &Router, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let limit = input.max_keys.unwrap_or(MAX_KEYS).clamp(0, MAX_KEYS) as usize;
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let mut after = input.continuation_token.clone().or(input.start_after.clone()).unwrap_or_default();
    let (mut objects, mut folders) = (Vec::new(), Vec::new());
    let truncated = 'pages: loop {
        let page = first_keys(router, prefix, &after, limit + 1).await?;
        let is_last = page.len() <= limit;
        for (key, meta) in page {
            if key <= after {
                continue;
            }
            if objects.len() + folders.len() == limit {
                break 'pages limit > 0;
            }
            let folder_end =
                delimiter.and_then(|it| Some(prefix.len() + key[prefix.len()..].find(it)? + it.len()));
            if let Some(end) = folder_end {
                after = past(&key[..end]).max(key.clone());
                folders.push(CommonPrefix { prefix: Some(key[..end].to_owned()) });
            } else {
                after.clone_from(&key);
                let (e_tag, last_modified) = (Some(etag(&meta)), Some(modified(&meta)));
                objects.push(Object {
                    key: Some(key),
                    size: Some(meta.size as i64),
                    e_tag,
                    last_modified,
                    ..Default::default()
                });
            }
        }
        if is_last {
            break false;
        }
    };
    Ok(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: input.prefix,
        delimiter: input.delimiter,
        start_after: input.start_after,
        continuation_token: input.continuation_token,
        max_keys: Some(limit as i32),
        key_count: Some((objects.len() + folders.len()) as i32),
        is_truncated: Some(truncated),
        next_continuation_token: truncated.then_some(after),
        contents: Some(objects),
        common_prefixes: Some(folders),
        ..Default::default()
    })
}
