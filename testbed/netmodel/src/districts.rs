//! Cutting a city into districts that lie some way apart. None of this may be done while packets flow.

use crate::network::Network;
use crate::topology::{Role, RouterId};

impl Network {
    /// A router like `like`, under the same parent, with nothing behind it.
    pub fn add_twin(&mut self, like: RouterId) -> RouterId {
        let model = self.router(like).clone();
        let Some(parent) = model.parent else { return like };
        let twin = self.add_router_at(model.role, (model.city, model.terminal), parent, model.uplink_ns);
        let router = &mut self.routers[twin.index()];
        (router.hidden, router.behaviour) = (model.hidden, model.behaviour);
        router.has_neighbours = model.has_neighbours;
        twin
    }

    /// Gives last hops of one city a metro router of their own, `extra_ns` farther from the city's core.
    /// One that is not below a metro router stays where it is.
    pub fn form_district(&mut self, last_hops: &[RouterId], extra_ns: u32) {
        // A cloud's routers are hidden, so its sites cannot share a metro router with others.
        let mut metros = [None, None];
        for &id in last_hops {
            let Some(old) = self.ancestry(id).find(|&above| self.router(above).role == Role::Metro) else {
                continue;
            };
            let metro = *metros[usize::from(self.router(old).hidden)].get_or_insert_with(|| {
                let metro = self.add_twin(old);
                self.routers[metro.index()].uplink_ns += extra_ns;
                metro
            });
            let below = self.ancestry(id).chain(self.router(id).spare);
            let moved: Vec<_> = below.filter(|&it| self.router(it).parent == Some(old)).collect();
            moved.into_iter().for_each(|it| self.routers[it.index()].parent = Some(metro));
        }
        self.reach = (0..self.routers.len() as u32).map(|id| self.measure_reach(RouterId(id))).collect();
    }
}
