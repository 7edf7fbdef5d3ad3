//! The roster in force: from the venue file, which is read again when it changes, and with signers from peers too.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use evencast_config::{
    FileError, Permit, check_only_names_signers, keep_founding, mark_as_run, read_venue_at_start,
    read_venue_file, try_lock_directory_of, write_chain,
};
use evencast_roster::Chain;
use evencast_sys::host::clock;
use evencast_types::{Instant, Roster};

use crate::succession::Succession;

const FILE_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Inode, length and time of last change: any way of saving a file alters one of them.
type Stamp = Option<(u64, u64, i64, i64)>;

fn stamp(path: &Path) -> Stamp {
    path.metadata().ok().map(|file| (file.ino(), file.size(), file.ctime(), file.ctime_nsec()))
}

fn stamps(permit: &Permit) -> [Stamp; 2] {
    [stamp(permit.venue_file()), stamp(&permit.file())]
}

pub struct VenueWatch {
    path: PathBuf,
    permit: Permit,
    roster: Arc<Roster>,
    /// Present if the venue names signers.
    pub succession: Option<Succession>,
    /// Of the venue file and the permit, since a new permit can make a refused file good.
    read: Option<[Stamp; 2]>,
    seen: [Stamp; 2],
    /// The last roster that the file is known to have had.
    filed: u32,
    file_again_at: Instant,
}

impl VenueWatch {
    pub fn open(permit: &Permit, signed_only: bool) -> anyhow::Result<Self> {
        let (path, data_dir, seen) = (permit.venue_file(), permit.data_dir(), stamps(permit));
        let (venue, passed_over) = read_venue_at_start(permit)?;
        venue.check_in_force(path, signed_only)?;
        Ok(Self {
            path: path.to_owned(),
            permit: permit.clone(),
            roster: Arc::new(venue.roster),
            succession: venue.chain.map(|chain| Succession::new(clock::mono(), chain, data_dir)),
            // A file that was passed over is read again, which reports why.
            read: passed_over.is_none().then_some(seen),
            seen,
            filed: 0,
            file_again_at: Instant::ZERO,
        })
    }

    /// Call it once the data directory is this node's own. A chain is kept by its [`Succession`].
    pub fn remember(&self) {
        if self.succession.is_none() {
            // The shipped unit may not write there. Commands then learn it from the config beside the file.
            drop(mark_as_run(&self.path, &self.roster));
            let kept = keep_founding(self.permit.data_dir(), &self.roster);
            if let Err(error) = kept.and_then(|()| self.permit.remember_trial_signer()) {
                tracing::warn!("cannot save {error}");
            }
        }
    }

    /// A node with a new disk has only its venue file, and would believe the members and signers of an old one. The
    /// shipped unit keeps the node from writing there, and another unit does this for it.
    pub fn update_file(&mut self) {
        let Some(chain) = self.succession.as_ref().map(Succession::chain) else { return };
        if self.filed == chain.number() || clock::mono() < self.file_again_at {
            return;
        }
        let is_stale = || Ok(read_venue_file(&self.path)?.chain.is_some_and(|it| chain.extends(&it)));
        let update = || -> Result<(), FileError> {
            let lock = is_stale()?.then(|| try_lock_directory_of(&self.path)).transpose()?;
            if lock.is_some() && is_stale()? { write_chain(&self.path, chain) } else { Ok(()) }
        };
        match update() {
            Ok(()) => self.filed = chain.number(),
            Err(error) => {
                if self.file_again_at == Instant::ZERO {
                    tracing::info!("cannot put the newest roster in {error}");
                }
                self.file_again_at = clock::mono() + FILE_AGAIN_AFTER;
            }
        }
    }

    /// Says whether the signed rosters have changed the one in force.
    pub fn follow_chain(&mut self) -> bool {
        let news = self.succession.as_mut().and_then(|it| it.take_news(clock::mono()));
        news.map(|roster| self.roster = Arc::new(roster)).is_some()
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// True once the file has changed and then stayed the same between two calls.
    pub fn has_settled_change(&mut self) -> bool {
        let earlier = std::mem::replace(&mut self.seen, stamps(&self.permit));
        self.seen == earlier && Some(self.seen) != self.read
    }

    /// Says whether the roster is now different. After an error it is the one from before.
    pub fn reload(&mut self) -> anyhow::Result<bool> {
        // A file that cannot be opened is tried again, since the cause may lie in this process.
        let (seen, opens) = (stamps(&self.permit), std::fs::File::open(&self.path).is_ok());
        self.read = (opens || seen[0].is_none()).then_some(seen);
        let venue = read_venue_file(&self.path)?;
        if self.succession.is_none() {
            venue.check_in_force(&self.path, false)?;
            check_only_names_signers(&self.roster, &venue, &self.permit)?;
            let founding = venue.chain.as_ref().map(|it| Chain::found(it.founding().clone()));
            self.succession =
                founding.map(|chain| Succession::new(clock::mono(), chain, self.permit.data_dir()));
        }
        let Some(succession) = &mut self.succession else { return Ok(false) };
        succession.offer(&venue, &self.path).map(|()| self.follow_chain())
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};

    use evencast_config::write_venue;
    use evencast_proto::SecretKey;
    use evencast_roster::{Founding, Signers, Terms};
    use evencast_types::{Member, NodeId, Rules};

    use super::*;

    fn roster(name: &str, members: u8) -> Roster {
        let member = |id: u8| Member {
            id: NodeId(id.into()),
            name: format!("member-{id}"),
            keys: vec![SecretKey::from_bytes([id; 32]).public()],
            address: SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 10 + id), 7400),
            gateway: None,
        };
        Roster::new(name.into(), [1; 32], Rules::default(), (0..members).map(member).collect(), vec![])
            .unwrap()
    }

    /// The venue of two names a signer, who then admits a third member.
    fn signed() -> Chain {
        let signer = SecretKey::from_bytes([9; 32]);
        let signers = Signers { threshold: 1, keys: vec![signer.public().into()] };
        let mut chain = Chain::found(Terms::new(&roster("venue", 2), signers, Founding::Signed));
        for members in [2, 3] {
            let changes = chain.terms().changes_to(&chain.terms().with_members_of(&roster("venue", members)));
            let mut amendment = chain.propose(changes.unwrap()).unwrap();
            amendment.sign(&signer);
            chain.enact(&amendment).unwrap();
        }
        chain
    }

    #[test]
    fn a_signed_change_is_taken_once_it_has_settled_and_no_other_even_if_the_disk_takes_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("venue.toml");
        for data_dir in [dir.path(), &dir.path().join("missing")] {
            write_venue(&path, &roster("venue", 2)).unwrap();
            let mut watch = VenueWatch::open(&Permit::new(&path, data_dir).given(true), false).unwrap();
            watch.remember();
            assert!(!watch.has_settled_change());
            for unsigned in [roster("venue", 1), roster("venue", 3), roster("another", 2)] {
                write_venue(&path, &unsigned).unwrap();
                assert!(watch.reload().unwrap_err().to_string().contains("only a signed roster"));
            }
            std::fs::write(&path, "[[member").unwrap();
            assert!(watch.reload().is_err());
            std::fs::remove_file(&path).unwrap();
            assert!(watch.reload().is_err());
            assert_eq!(**watch.roster(), roster("venue", 2));

            write_chain(&path, &signed()).unwrap();
            assert_eq!([watch.has_settled_change(), watch.has_settled_change()], [false, true]);
            assert!(watch.reload().unwrap());
            assert!(!watch.has_settled_change() && !watch.reload().unwrap());
            assert_eq!((watch.roster().ids().len(), watch.roster().committees()[0].clerks.len()), (3, 2));
            assert_eq!(watch.roster().digest_of(0), Some(roster("venue", 2).digest()));
        }
    }

    #[test]
    fn a_start_refuses_the_first_part_of_a_file_that_was_written_by_hand() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("venue.toml");
        write_venue(&path, &roster("venue", 3)).unwrap();
        let permit = Permit::new(&path, dir.path());
        VenueWatch::open(&permit, false).unwrap().remember();
        let whole = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, &whole[whole.find("version").unwrap()..whole.rfind("[[member]]").unwrap()])
            .unwrap();
        assert!(VenueWatch::open(&permit, false).err().unwrap().to_string().contains("cut short"));
    }
}
