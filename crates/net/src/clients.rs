//! The connections of clients that wait for room under the site's cap. Those of a lane take turns, a piece at a time.

use std::{net::IpAddr, time::Instant};

use cobble_host::uplink::Lane;
use if_addrs::IfAddr;
use parking_lot::RwLock;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
};

use crate::{Cap, network::is_lan_of};

/// The bytes that a connection has to send, and where it hears how many it may.
type Ask = (usize, oneshot::Sender<usize>);

pub struct Clients {
    /// This machine's, while there is a cap.
    interfaces: RwLock<Option<Vec<IfAddr>>>,
    lanes: [mpsc::UnboundedSender<Ask>; 2],
}

impl Clients {
    /// `grant` gives bytes, or the time at which to ask again.
    pub fn start(
        tasks: &mut JoinSet<()>,
        grant: impl Fn(Lane, usize) -> Result<usize, Instant> + Clone + Send + 'static,
    ) -> Self {
        let lanes = [Lane::Small, Lane::Download].map(|lane| {
            let ((queue, mut asks), grant) = (mpsc::unbounded_channel::<Ask>(), grant.clone());
            tasks.spawn(async move {
                while let Some((wanted, asker)) = asks.recv().await {
                    while !asker.is_closed() {
                        match grant(lane, wanted) {
                            Ok(bytes) => {
                                let _ = asker.send(bytes);
                                break;
                            }
                            Err(later) => tokio::time::sleep_until(later.into()).await,
                        }
                    }
                }
            });
            queue
        });
        Self { interfaces: RwLock::default(), lanes }
    }

    pub fn follow(&self, cap: Cap) {
        let interfaces = cap.send.map(|_| if_addrs::get_if_addrs().unwrap_or_default());
        *self.interfaces.write() = interfaces.map(|all| all.into_iter().map(|interface| interface.addr).collect());
    }

    pub fn ask(&self, client: IpAddr, lane: Lane, wanted: usize) -> Option<oneshot::Receiver<usize>> {
        let client = client.to_canonical();
        let is_near = self.interfaces.read().as_ref()?.iter().any(|own| own.ip() == client || is_lan_of(own, client));
        if is_near || client.is_loopback() {
            return None;
        }
        let (asker, granted) = oneshot::channel();
        self.lanes[lane as usize].send((wanted, asker)).ok().map(|()| granted)
    }
}
