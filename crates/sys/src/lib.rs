//! The system calls of Evencast, and its only unsafe code.
#![allow(unsafe_code)]

pub mod host;
