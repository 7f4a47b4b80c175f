//! The flags that name a segment store.

use std::path::PathBuf;
use std::sync::Arc;

use windlass_base::Env;

use super::{S3, S3Args, Unreadable};
use crate::{Bucket, StoreError};

/// Where segments are kept, if not beside everything else.
#[derive(clap::Args, Clone, Default)]
#[command(next_help_heading = "Segment store (a second bucket, for segments alone)")]
pub struct SegmentStoreArgs {
    /// URL of S3, MinIO or the like. Once every node has it, segments go there, and the old ones move across.
    #[arg(long, env = "WINDLASS_SEGMENT_STORE", value_name = "URL,...", value_delimiter = ',')]
    pub segment_store: Vec<String>,

    /// Name of the bucket, which must be empty at first [default: windlass]
    #[arg(long, env = "WINDLASS_SEGMENT_STORE_BUCKET", value_name = "NAME")]
    pub segment_store_bucket: Option<String>,

    /// Region to sign requests for [default: us-east-1]
    #[arg(long, env = "WINDLASS_SEGMENT_STORE_REGION", value_name = "NAME")]
    pub segment_store_region: Option<String>,

    /// Access key.
    #[arg(long, env = "WINDLASS_SEGMENT_STORE_ACCESS_KEY", value_name = "KEY")]
    pub segment_store_access_key: Option<String>,

    /// Secret key.
    #[arg(long, env = "WINDLASS_SEGMENT_STORE_SECRET_KEY", value_name = "KEY", hide_env_values = true)]
    pub segment_store_secret_key: Option<String>,

    /// Session token that goes with temporary keys.
    #[arg(long, env = "WINDLASS_SEGMENT_STORE_SESSION_TOKEN", value_name = "TOKEN", hide_env_values = true)]
    pub segment_store_session_token: Option<String>,

    /// In place of keys, use AWS_* variables, or the role of this pod, task or instance.
    #[arg(long, env = "WINDLASS_SEGMENT_STORE_INSTANCE_CREDENTIALS")]
    pub segment_store_instance_credentials: bool,

    /// PEM certificates to trust for https URLs, in place of the system's.
    #[arg(long, env = "WINDLASS_SEGMENT_STORE_CA", value_name = "FILE")]
    pub segment_store_ca: Option<PathBuf>,
}

impl SegmentStoreArgs {
    /// The same as the flags of a main bucket, if a segment store is given.
    pub fn store(&self) -> Option<S3Args> {
        let (given, usual) = (self.clone(), S3Args::new(Vec::new(), "", ""));
        given.segment_store.iter().any(|url| !url.is_empty()).then(|| S3Args {
            endpoints: given.segment_store,
            bucket: given.segment_store_bucket.unwrap_or(usual.bucket),
            region: given.segment_store_region.unwrap_or(usual.region),
            access_key: given.segment_store_access_key,
            secret_key: given.segment_store_secret_key,
            session_token: given.segment_store_session_token,
            instance_credentials: given.segment_store_instance_credentials,
            ca: given.segment_store_ca,
        })
    }

    /// The variables that say the same, for another process.
    pub fn variables(&self) -> Vec<(String, String)> {
        let Some(store) = self.store() else { return Vec::new() };
        let ca = store.ca.map(|path| std::path::absolute(&path).unwrap_or(path).display().to_string());
        let values = [
            ("", Some(store.endpoints.join(","))),
            ("_BUCKET", Some(store.bucket)),
            ("_REGION", Some(store.region)),
            ("_ACCESS_KEY", store.access_key),
            ("_SECRET_KEY", store.secret_key),
            ("_SESSION_TOKEN", store.session_token),
            ("_INSTANCE_CREDENTIALS", store.instance_credentials.then(|| "true".into())),
            ("_CA", ca),
        ];
        values
            .into_iter()
            .filter_map(|(end, value)| Some((format!("WINDLASS_SEGMENT_STORE{end}"), value?)))
            .collect()
    }

    /// What a process is given, where `setting` has the value of a flag or of its variable.
    pub fn of_process(setting: impl Fn(&str, &str) -> Option<String>) -> Self {
        let value = |end: &str| {
            let variable = format!("WINDLASS_SEGMENT_STORE{}", end.to_uppercase().replace('-', "_"));
            setting(&format!("--segment-store{end}"), &variable)
        };
        Self {
            segment_store: value("").iter().flat_map(|urls| urls.split(',')).map(String::from).collect(),
            segment_store_bucket: value("-bucket"),
            segment_store_region: value("-region"),
            segment_store_access_key: value("-access-key"),
            segment_store_secret_key: value("-secret-key"),
            segment_store_session_token: value("-session-token"),
            segment_store_instance_credentials: value("-instance-credentials")
                .is_some_and(|it| it != "false"),
            segment_store_ca: value("-ca").map(PathBuf::from),
        }
    }

    /// Both buckets as the database reads them.
    pub fn beside(&self, env: &Env, main: &S3Args) -> Result<Bucket, StoreError> {
        let main = S3::new(main)?.where_unreadable_is(Unreadable::Empty);
        self.add_to(Bucket::new(env, Arc::new(main)), Unreadable::Empty)
    }

    /// Checks the flags, and adds the segment store to a main bucket. Nothing is sent.
    pub fn add_to(&self, main: Bucket, unreadable: Unreadable) -> Result<Bucket, StoreError> {
        let Some(store) = self.store() else { return Ok(main) };
        let backend = S3::new(&store).map_err(|error| match error {
            StoreError::Refused(why) => StoreError::Refused(why.replace("--store", "--segment-store")),
            error => error,
        })?;
        Ok(main.with_segment_store(
            Arc::new(backend.where_unreadable_is(unreadable)),
            format!("{}/{}", store.endpoints[0].trim_end_matches('/'), store.bucket),
        ))
    }
}
