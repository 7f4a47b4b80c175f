//! The HTTP and Flight interfaces.
