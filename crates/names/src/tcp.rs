//! What the kernel knows of a connection. It goes on counting while the program stands still.

use std::{io, time::Duration};

use nix::{getsockopt_impl, libc, sockopt_impl, sys::socket::getsockopt};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
};
use tokio::net::TcpStream;

// Offsets in Linux's `struct tcp_info`, which only ever grows at its end. It has had these since 4.1.
const STATE: usize = 0;
const LAST_DATA_SENT: usize = 44;
const LAST_DATA_RECV: usize = 52;
const RTT: usize = 68;
const TOTAL_RETRANS: usize = 100;
const BYTES_ACKED: usize = 120;
const LENGTH: usize = BYTES_ACKED + size_of::<u64>();
/// One of the states.
const FIN_WAIT1: u8 = 4;

sockopt_impl!(RawInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u8; LENGTH]);

/// Of a connection that this node has accepted.
#[derive(Clone, Copy, Debug)]
pub struct TcpInfo {
    /// Since this end last sent data, or since the connection was made.
    pub since_sent: Duration,
    /// Since data last came, whether or not it has been read.
    pub since_received: Duration,
    /// How many bytes the other end's machine has acknowledged.
    pub acknowledged: u64,
    /// Until data is sent: how long before this end the other can have had the connection, and begun to send.
    pub handshake: Duration,
    /// Whether this end has shut its half, and the other has not yet acknowledged all of it.
    pub is_delivering_its_end: bool,
}

impl TcpInfo {
    pub fn of(stream: &TcpStream) -> io::Result<Self> {
        fn field<const N: usize>(raw: &[u8; LENGTH], at: usize) -> [u8; N] {
            std::array::from_fn(|index| raw[at + index])
        }
        let raw = getsockopt(stream, RawInfo)?;
        let number = |at| u32::from_ne_bytes(field(&raw, at));
        let since = |at| Duration::from_millis(number(at).into());
        Ok(Self {
            since_sent: since(LAST_DATA_SENT),
            since_received: since(LAST_DATA_RECV),
            acknowledged: u64::from_ne_bytes(field(&raw, BYTES_ACKED)),
            // The kernel repeats its part of a handshake after a second, and then after twice as long each time.
            handshake: match number(TOTAL_RETRANS) {
                0 => Duration::from_micros(number(RTT).into()),
                repeats => Duration::from_secs(2 << repeats.min(6)),
            },
            is_delivering_its_end: raw[STATE] == FIN_WAIT1,
        })
    }
}

/// Whether the other end has closed the connection, or its own half of it, even if not all that it sent has been read.
pub fn has_hung_up(stream: &TcpStream) -> bool {
    retry_on_intr(|| poll(&mut [PollFd::new(stream, PollFlags::RDHUP)], Some(&Timespec::default()))) != Ok(0)
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::sleep,
    };

    use super::*;

    #[tokio::test]
    async fn the_kernel_counts_from_before_a_connection_is_accepted() {
        let (listener, pause) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Duration::from_millis(200));
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        sleep(pause).await;
        client.write_all(b"?").await.unwrap();
        sleep(pause).await;
        let (mut server, _) = listener.accept().await.unwrap();
        let info = TcpInfo::of(&server).unwrap();
        assert!(info.since_received > pause / 2 && info.since_sent > info.since_received + pause / 2, "{info:?}");
        assert_eq!(info.acknowledged, 0);

        server.write_all(b"abc").await.unwrap();
        client.read_exact(&mut [0; 3]).await.unwrap();
        client.write_all(b"!").await.unwrap();
        server.read_exact(&mut [0; 2]).await.unwrap();
        assert_eq!(TcpInfo::of(&server).unwrap().acknowledged, 3);
    }
}
