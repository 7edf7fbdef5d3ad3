//! Lets a test run itself again in namespaces of its own.

use std::process::Command;

use crate::isolate_child;

const MARK: &str = "EVENCAST_ISOLATED";

/// Runs the calling test again in a process with no link to the machine's network. True in that process.
///
/// # Panics
/// If the test fails there, or does not run.
pub fn in_isolation() -> bool {
    if std::env::var_os(MARK).is_some() {
        return true;
    }
    // The test harness names each test's thread after it.
    let test = std::thread::current().name().expect("this is a test's thread").to_owned();
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", &test, "--nocapture", "--include-ignored"]).env(MARK, "1");
    let output = isolate_child(&mut again).output().unwrap();
    let [printed, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    println!("{printed}{errors}");
    assert!(output.status.success(), "{test} failed in isolation: {errors}");
    assert!(printed.contains(" 1 passed;"), "no test is named {test}");
    false
}
