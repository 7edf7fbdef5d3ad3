//! How bytes become durable. The log, the tape, the archive and the clerk all append through a [`DurableFile`].
//!
//! Linux marks the pages of a failed sync as clean. They can still be read for a while, and the next sync succeeds
//! without them. So only a file whose every sync has succeeded can say how much of it is on disk.
//! journal/durable-file.md has the reasons for this design.

mod disk;
mod file;
mod folder;

pub use disk::{Disk, RealDisk, SECTOR_BYTES, is_full, read_around_errors};
pub use file::DurableFile;
pub use folder::{has_lost_name, make_folder, remove, rename, sync_folder};
