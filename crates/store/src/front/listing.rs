//! ListObjectsV2. A continuation token is the key to go on after, encoded only if XML cannot carry it.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use s3s::dto::{CommonPrefix, ListObjectsV2Input, ListObjectsV2Output, Object};
use s3s::{S3Result, s3_error};

use super::s3::{etag, modified, open_snapshot};
use super::{Underlay, underlay};
use crate::command::Meta;
use crate::router::Router;
use crate::snapshot;

const MAX_KEYS: i32 = 1000;

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// Begins a token that is encoded.
const ENCODED: char = char::MAX;

/// Whether a parser of XML 1.0 reads this back as it is. It would turn a carriage return into a line feed.
pub fn fits_xml(text: &str) -> bool {
    text.chars().all(|it| matches!(it, '\t' | '\n' | ' '..='\u{fffd}' | '\u{10000}'..))
}

fn token_for(key: String) -> String {
    match fits_xml(&key) && !key.starts_with(ENCODED) {
        true => key,
        false => format!("{ENCODED}{}", utf8_percent_encode(&key, ESCAPED)),
    }
}

fn key_in(token: &str) -> String {
    token.strip_prefix(ENCODED).map_or(token.into(), |it| percent_decode_str(it).decode_utf8_lossy().into())
}

/// A string after every key that starts with `prefix`, and before the next key that does not.
fn past(prefix: &str) -> String {
    format!("{prefix}{}", char::MAX)
}

async fn first_keys(
    router: &Router,
    underlay: Option<&dyn Underlay>,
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
    let lent = underlay.iter().flat_map(|it| it.first_keys(prefix, after, limit));
    keys.extend(lent.map(|(key, size)| (key.clone(), underlay::meta(&key, size))));
    keys.sort_by(|a, b| a.0.cmp(&b.0));
    keys.dedup_by(|later, stored| later.0 == stored.0);
    keys.truncate(limit);
    Ok(keys)
}

pub async fn list(
    router: &Router,
    underlay: Option<&dyn Underlay>,
    input: ListObjectsV2Input,
) -> S3Result<ListObjectsV2Output> {
    let limit = input.max_keys.unwrap_or(MAX_KEYS).clamp(0, MAX_KEYS) as usize;
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let show = |text: &str| match &input.encoding_type {
        Some(_) => Ok(utf8_percent_encode(text, ESCAPED).to_string()),
        None if fits_xml(text) => Ok(text.to_owned()),
        None => Err(s3_error!(InvalidArgument, "XML cannot carry {text:?}; list with encoding-type=url")),
    };
    let mut is_continued = input.continuation_token.is_some();
    let mut after =
        input.continuation_token.as_deref().map(key_in).or(input.start_after.clone()).unwrap_or_default();
    let (mut objects, mut folders) = (Vec::new(), Vec::new());
    let truncated = 'pages: loop {
        let page = first_keys(router, underlay, prefix, &after, limit + 1).await?;
        let is_last = page.len() <= limit;
        for (key, meta) in page {
            if key <= after {
                continue;
            }
            let folder_end =
                delimiter.and_then(|it| Some(prefix.len() + key[prefix.len()..].find(it)? + it.len()));
            // A key that goes on with the last character sorts after `past`, in a folder that has been listed.
            if is_continued && folder_end.is_some_and(|end| after.starts_with(&key[..end])) {
                after = key;
                continue;
            }
            if objects.len() + folders.len() == limit {
                break 'pages limit > 0;
            }
            is_continued = true;
            if let Some(end) = folder_end {
                after = past(&key[..end]).max(key.clone());
                folders.push(CommonPrefix { prefix: Some(show(&key[..end])?) });
            } else {
                after.clone_from(&key);
                let (e_tag, last_modified) = (Some(etag(&meta)), Some(modified(&meta)));
                objects.push(Object {
                    key: Some(show(&key)?),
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
        prefix: input.prefix.as_deref().map(show).transpose()?,
        delimiter: input.delimiter.as_deref().map(show).transpose()?,
        start_after: input.start_after.as_deref().map(show).transpose()?,
        continuation_token: input.continuation_token,
        encoding_type: input.encoding_type.clone(),
        max_keys: Some(limit as i32),
        key_count: Some((objects.len() + folders.len()) as i32),
        is_truncated: Some(truncated),
        next_continuation_token: truncated.then(|| token_for(after)),
        contents: Some(objects),
        common_prefixes: Some(folders),
        ..Default::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_key_makes_a_token_that_fits_xml_and_a_plain_one_is_its_own() {
        for key in ["a\u{1}b", "a\rb", "a%0Db", "\u{10ffff}%41", "\u{ffff}"] {
            let token = token_for(key.into());
            assert!(fits_xml(&token) && key_in(&token) == key, "{key:?}");
        }
        assert_eq!(token_for("a b/%41\n".into()), "a b/%41\n");
    }
}
