//! The line-protocol parser.
