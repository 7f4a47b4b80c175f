//! Why a query failed, sorted by what its sender should do next.

use arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use windlass_quota::Exceeded;

/// A failed statement.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Change the query: it is malformed, names something unknown, or needs more than a limit allows.
    #[error("{0}")]
    Invalid(String),
    /// Use another token: this one has been revoked, or has expired.
    #[error("{0}")]
    Unauthenticated(String),
    /// Use a token that may read the database.
    #[error("{0}")]
    Denied(String),
    /// Change the database name.
    #[error("database not found: {0}")]
    DatabaseNotFound(String),
    /// Send the same query again shortly, to this node or another.
    #[error("{0}")]
    Unavailable(String),
    /// Look before sending it again: a statement that changes something may have taken effect, or may yet.
    #[error("{0}")]
    Unknown(String),
    /// Report a bug.
    #[error("internal error: {0}")]
    Internal(String),
}

pub(crate) const OVERFLOW_ADVICE: &str = "cast to DOUBLE or DECIMAL(38) for a result that needs over 64 bits";

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    /// The HTTP status that tells a client the same.
    pub fn status(&self) -> u16 {
        match self {
            Self::Invalid(_) => 400,
            Self::Unauthenticated(_) => 401,
            Self::Denied(_) => 403,
            Self::DatabaseNotFound(_) => 404,
            Self::Internal(_) => 500,
            Self::Unavailable(_) => 503,
            Self::Unknown(_) => 504,
        }
    }
}

impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Self {
        match error.find_root() {
            DataFusionError::External(inner) => match inner.downcast_ref::<Error>() {
                Some(ours) => ours.clone(),
                None => Self::Invalid(inner.to_string()),
            },
            // Its writers give this as an error of I/O, which Arrow may have wrapped.
            root if root.to_string().contains("max_temp_directory_size") => Self::Invalid(
                "the node's queries need more files than its --disk leaves them: narrow the time range, or select fewer columns"
                    .into(),
            ),
            root @ (DataFusionError::IoError(_) | DataFusionError::ExecutionJoin(_)) => {
                Self::Internal(root.strip_backtrace())
            }
            DataFusionError::NotImplemented(why) if why.contains("OuterReferenceColumn") => Self::Invalid(
                "a LATERAL or correlated subquery cannot name the outer row there. With a LIMIT, that must be 1, and the rows be \
                 matched by = and by one bound on what they are sorted by: for more, filter row_number() in a subquery"
                    .into(),
            ),
            // DataFusion calls many mistakes in a query "internal", such as a function given the wrong
            // types. Resending those cannot help, which is what 400 says.
            root => Self::Invalid(root.strip_backtrace()),
        }
    }
}

impl From<Exceeded> for Error {
    fn from(exceeded: Exceeded) -> Self {
        const ADVICE: &str = "narrow the time range, select fewer columns, or add a LIMIT";
        match exceeded {
            Exceeded::Quota(bytes) => Self::Invalid(format!(
                "the query needs more than its {} MiB of memory: {ADVICE}",
                bytes >> 20
            )),
            Exceeded::Pool => {
                Self::Unavailable("other queries are using all of this node's query memory".into())
            }
            Exceeded::Time => Self::Invalid("the query ran for longer than its limit".into()),
        }
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Self {
        DataFusionError::from(error).into()
    }
}

/// Carries our error through DataFusion's operators, to be recovered at the top.
impl From<Error> for DataFusionError {
    fn from(error: Error) -> Self {
        Self::External(Box::new(error))
    }
}
