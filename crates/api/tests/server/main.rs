//! The server and the client library together, over real sockets and a real log. The test plays the core.

mod access;
mod ahead;
mod bookmarks;
mod clock;
mod copies;
mod crowd;
mod damage;
mod feed;
mod guards;
mod holders;
mod old_orders;
mod openings;
mod pool;
mod publishing;
mod rig;
mod senders;
mod spinning;
mod subscribing;
mod tokens;
mod websocket;
