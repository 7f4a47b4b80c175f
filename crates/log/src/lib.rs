//! The catalog log on object storage.
