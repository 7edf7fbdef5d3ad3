//! TCP and Unix sockets behind one face.

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use evencast_client::Endpoint;
use evencast_sys::host::queues;
use mio::event::Source;
use mio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

use crate::access::Access;
use crate::tls::{self, TlsStream};

pub trait Stream: Read + Write + AsRawFd + Send {
    fn end_output(&mut self);

    /// For how long its peer has answered nothing. It may have gone without a word, as when its address has changed.
    fn unanswered_for(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether a read may take a key exchange and a signature.
    fn is_handshaking(&self) -> bool {
        false
    }

    /// Whether it has bytes of its own for the socket. Any write, even of nothing, sends them.
    fn holds_output(&self) -> bool {
        false
    }
}

impl Stream for TcpStream {
    fn end_output(&mut self) {
        let _ = self.shutdown(Shutdown::Write);
    }

    fn unanswered_for(&self) -> Duration {
        queues::unanswered_for(self).unwrap_or_default()
    }
}

impl Stream for UnixStream {
    fn end_output(&mut self) {
        let _ = self.shutdown(Shutdown::Write);
    }
}

pub enum Listener {
    Tcp(TcpListener),
    Tls(TcpListener, Arc<rustls::ServerConfig>),
    Unix(UnixListener, PathBuf),
}

impl Listener {
    pub fn bind(endpoint: &Endpoint, access: &Access) -> io::Result<Self> {
        match endpoint {
            Endpoint::Tcp(address) => TcpListener::bind(*address).map(Self::Tcp),
            Endpoint::Tls { .. } => {
                let address = endpoint.address().ok_or(io::ErrorKind::AddrNotAvailable)?;
                Ok(Self::Tls(TcpListener::bind(address)?, tls::config(access)))
            }
            Endpoint::Unix(path) => {
                if is_left_by_a_crash(path) {
                    fs::remove_file(path)?;
                }
                let listener = Self::Unix(UnixListener::bind(path)?, path.clone());
                fs::set_permissions(path, Permissions::from_mode(0o660))?;
                Ok(listener)
            }
        }
    }

    /// Takes up a socket from the node's last run, if it listens there.
    pub fn adopt(socket: OwnedFd, endpoint: &Endpoint, access: &Access) -> Option<Self> {
        if let Endpoint::Unix(path) = endpoint {
            let listener = UnixListener::from(socket);
            return (listener.local_addr().ok()?.as_pathname() == Some(path))
                .then(|| Self::Unix(listener, path.clone()));
        }
        let listener = TcpListener::from(socket);
        (listener.local_addr().ok() == endpoint.address()).then(|| match endpoint {
            Endpoint::Tls { .. } => Self::Tls(listener, tls::config(access)),
            _ => Self::Tcp(listener),
        })
    }

    /// Leaves the socket, and its file, to the node's next run.
    pub fn bequeath(self) {
        let socket = match &self {
            Self::Tcp(listener) | Self::Tls(listener, _) => listener.as_fd(),
            Self::Unix(listener, _) => listener.as_fd(),
        };
        if let Ok(socket) = socket.try_clone_to_owned() {
            evencast_sys::host::bequeath(socket);
            std::mem::forget(self);
        }
    }

    pub fn endpoint(&self) -> io::Result<Endpoint> {
        match self {
            Self::Tcp(listener) => listener.local_addr().map(Endpoint::Tcp),
            Self::Tls(listener, _) => {
                listener.local_addr().map(|it| Endpoint::Tls { host: it.ip().to_string(), port: it.port() })
            }
            Self::Unix(_, path) => Ok(Endpoint::Unix(path.clone())),
        }
    }

    pub fn source(&mut self) -> &mut dyn Source {
        match self {
            Self::Tcp(listener) | Self::Tls(listener, _) => listener,
            Self::Unix(listener, _) => listener,
        }
    }

    pub fn accept(&self) -> io::Result<Box<dyn Stream>> {
        match self {
            Self::Tcp(listener) => Ok(Box::new(accept_tcp(listener)?)),
            Self::Tls(listener, config) => Ok(Box::new(TlsStream::new(accept_tcp(listener)?, config)?)),
            Self::Unix(listener, _) => Ok(Box::new(listener.accept()?.0)),
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Self::Unix(_, path) = self {
            let _ = fs::remove_file(path);
        }
    }
}

fn accept_tcp(listener: &TcpListener) -> io::Result<TcpStream> {
    let (stream, _) = listener.accept()?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

fn is_left_by_a_crash(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket())
        && UnixStream::connect(path).is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}
