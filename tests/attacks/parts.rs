//! Deals the cases of a long test out to several tests, which run side by side and can be run alone.

#[derive(Clone, Copy)]
pub struct Part {
    nth: usize,
    of: usize,
}

impl Part {
    pub fn named(name: &str, all: &[&str]) -> Self {
        Self { nth: all.iter().position(|&it| it == name).unwrap(), of: all.len() }
    }

    /// Every case falls to exactly one part, however many cases there are.
    pub fn share_of<T>(self, cases: impl IntoIterator<Item = T>) -> Vec<T> {
        let share: Vec<_> = cases.into_iter().skip(self.nth).step_by(self.of).collect();
        assert!(!share.is_empty(), "there are more parts than cases");
        share
    }
}

/// Makes a module named after the function `$test`, with a test for each part.
macro_rules! in_parts {
    ($test:ident: $($part:ident)+) => {
        mod $test {
            const PARTS: &[&str] = &[$(stringify!($part)),+];
            $(
                #[test]
                fn $part() {
                    super::$test(crate::parts::Part::named(stringify!($part), PARTS));
                }
            )+
        }
    };
}
pub(crate) use in_parts;
