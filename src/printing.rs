//! The printing macros for the whole command. Those of the standard library panic if their output is closed.

use std::fmt::Arguments;
use std::io::{ErrorKind, Write, stderr, stdout};

macro_rules! print {
    ($($text:tt)*) => { $crate::printing::write(format_args!($($text)*)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}

macro_rules! eprintln {
    ($($text:tt)*) => { $crate::printing::note(format_args!($($text)*)) };
}

/// There is nowhere to tell of a failure.
pub fn note(text: Arguments) {
    let _ = writeln!(stderr(), "{text}");
}

/// A reader that has had enough, as `head` does, is no failure, and the command goes on to write its files.
pub fn write(text: Arguments) {
    if let Some(error) = stdout().write_fmt(text).err().filter(|it| it.kind() != ErrorKind::BrokenPipe) {
        let _ = writeln!(stderr(), "error: cannot write to standard output: {error}");
        std::process::exit(1);
    }
}
