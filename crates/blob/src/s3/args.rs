//! The flags that name a bucket.

use std::path::PathBuf;

/// Where the blob store is, and how to sign in to it.
#[derive(clap::Args, Clone)]
#[command(next_help_heading = "Blob store")]
pub struct S3Args {
    /// URLs of the blob store: every `windlass store` process, or one S3 or MinIO endpoint.
    #[arg(
        id = "store",
        long,
        env = "WINDLASS_STORE",
        value_name = "URL,...",
        value_delimiter = ',',
        required = true
    )]
    pub endpoints: Vec<String>,

    /// Name of the bucket.
    #[arg(
        id = "store-bucket",
        long,
        env = "WINDLASS_STORE_BUCKET",
        value_name = "NAME",
        default_value = "windlass"
    )]
    pub bucket: String,

    /// Region to sign requests for.
    #[arg(
        id = "store-region",
        long,
        env = "WINDLASS_STORE_REGION",
        value_name = "NAME",
        default_value = "us-east-1"
    )]
    pub region: String,

    /// Access key.
    #[arg(id = "store-access-key", long, env = "WINDLASS_STORE_ACCESS_KEY", value_name = "KEY")]
    pub access_key: Option<String>,

    /// Secret key. While the store's is being rotated, NEW,OLD stands for both.
    #[arg(
        id = "store-secret-key",
        long,
        env = "WINDLASS_STORE_SECRET_KEY",
        value_name = "KEY",
        hide_env_values = true
    )]
    pub secret_key: Option<String>,

    /// Session token that goes with temporary keys.
    #[arg(
        id = "store-session-token",
        long,
        env = "WINDLASS_STORE_SESSION_TOKEN",
        value_name = "TOKEN",
        hide_env_values = true
    )]
    pub session_token: Option<String>,

    /// In place of keys, use AWS_* variables, or the role of this pod, task or instance.
    #[arg(id = "store-instance-credentials", long, env = "WINDLASS_STORE_INSTANCE_CREDENTIALS")]
    pub instance_credentials: bool,

    /// PEM certificates to trust for https URLs, in place of the system's.
    #[arg(id = "store-ca", long, env = "WINDLASS_STORE_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

impl S3Args {
    /// The keys that were given, if any.
    pub(super) fn key_pairs(&self) -> Vec<super::KeyPair> {
        let keys = self.access_key.as_ref().zip(self.secret_key.as_ref());
        keys.map(|(access, secret)| super::KeyPair::all(access, secret)).unwrap_or_default()
    }

    /// The default bucket at `endpoints`, signed in to with a pair of keys.
    pub fn new(endpoints: Vec<String>, access_key: &str, secret_key: &str) -> Self {
        Self {
            endpoints,
            bucket: "windlass".into(),
            region: "us-east-1".into(),
            access_key: Some(access_key.into()),
            secret_key: Some(secret_key.into()),
            session_token: None,
            instance_credentials: false,
            ca: None,
        }
    }
}
