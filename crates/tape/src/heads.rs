//! Each chain's head, by its publisher's id. Every member moves one for each batch, so they lie in one array.

use std::collections::BTreeMap;

use evencast_batch::batch::Place;
use evencast_batch::crypto::Hash;
use evencast_types::{NodeId, Sequence};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The last of `places` is never None, so equal heads are equal arrays. They are encoded as a map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Heads {
    places: Vec<Option<Place>>,
    count: usize,
}

impl Heads {
    pub fn get(&self, publisher: NodeId) -> Option<Place> {
        *self.places.get(publisher.index())?
    }

    /// Returns the head that it had.
    pub fn insert(&mut self, publisher: NodeId, head: Place) -> Option<Place> {
        if self.places.len() <= publisher.index() {
            self.places.resize(publisher.index() + 1, None);
        }
        let last = self.places[publisher.index()].replace(head);
        self.count += usize::from(last.is_none());
        last
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// In order of id.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Place)> {
        self.places.iter().zip(0..=u16::MAX).filter_map(|(head, id)| Some((NodeId(id), (*head)?)))
    }
}

impl Serialize for Heads {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut map = out.serialize_map(Some(self.count))?;
        for (publisher, Place { end, hash }) in self.iter() {
            map.serialize_entry(&publisher, &(end, hash))?;
        }
        map.end()
    }
}

impl<'de> Deserialize<'de> for Heads {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Self, D::Error> {
        let mut heads = Self::default();
        for (publisher, (end, hash)) in BTreeMap::<NodeId, (Sequence, Hash)>::deserialize(bytes)? {
            heads.insert(publisher, Place { end, hash });
        }
        Ok(heads)
    }
}

#[test]
fn they_are_encoded_as_the_released_map() {
    let map = BTreeMap::from([9, 0, u16::MAX].map(|id| (NodeId(id), (Sequence(id.into()), [id as u8; 32]))));
    let heads: Heads = crate::decode(&crate::encode(&map)).unwrap();
    assert_eq!(
        (heads.count(), heads.get(NodeId(8)), heads.get(NodeId(9)).unwrap().end),
        (3, None, Sequence(9))
    );
    assert_eq!(crate::encode(&heads), crate::encode(&map));
}
