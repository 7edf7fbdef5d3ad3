//! Mapping this program's code with huge pages.
//!
//! A thread that has just woken misses the TLB in almost every function that it enters, and on a virtual machine each
//! miss costs about 300 ns. See journal/short-path.md.

use std::ops::Range;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Linux 6.1 has it, and musl's headers do not.
const MADV_COLLAPSE: i32 = 25;

/// The pages stay in the page cache, where all processes share them. Nothing changes if the kernel or the file system
/// cannot do it, or if the program was not linked with a `max-page-size` of 2 MiB.
pub fn map_code_with_huge_pages() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    if let Some(code) = huge_pages_around(&maps, map_code_with_huge_pages as fn() as usize) {
        for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
            // SAFETY: the range is mapped, and neither advice changes what it holds.
            unsafe { libc::madvise(code.start as *mut _, code.len(), advice) };
        }
    }
}

/// The whole huge pages of the mapping that holds `address`.
fn huge_pages_around(maps: &str, address: usize) -> Option<Range<usize>> {
    let span = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let Range { start, end } = maps.lines().filter_map(span).find(|it| it.contains(&address))?;
    Some(start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_huge_pages_of_the_one_mapping_are_advised() {
        let maps = "1000-301000 r--p 00000000 fe:00 7 /bin/evencast\n301000-901000 r-xp 00301000 fe:00 7 /bin/evencast\n";
        let spans = [0x2000, 0x30_2000, 0xa0_0000].map(|address| huge_pages_around(maps, address));
        assert_eq!(spans, [None, Some(0x40_0000..0x80_0000), None]);
    }
}
