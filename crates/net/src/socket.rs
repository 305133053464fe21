//! The node's one UDP socket, with many packets to a system call where the kernel allows it.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    task::{Context, Poll, ready},
};

use nix::sys::socket::{
    setsockopt,
    sockopt::{Ipv6DontFrag, ReceiveTimestampns},
};
use noq_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use tokio::{io::Interest, net::UdpSocket};

use crate::{
    outbox::{Arrival, Outbox, Route},
    waits::Waits,
};

/// Asked of the kernel, which may give less: 150 ms of a 200 Mbit/s line.
const BUFFER_BYTES: usize = 4 << 20;

/// The kernel may join a peer's packets into one datagram of up to this size.
const DATAGRAM_BYTES: usize = 64 << 10;
const DATAGRAMS_PER_CALL: usize = 8;
const MAX_PACKETS_PER_SEND: usize = 40;

pub struct Socket {
    io: UdpSocket,
    state: UdpSocketState,
    local: SocketAddr,
}

/// Room for what one system call receives.
pub struct Inbox {
    bytes: Vec<u8>,
    datagrams: [RecvMeta; DATAGRAMS_PER_CALL],
    count: usize,
    waits: Waits,
}

impl Inbox {
    pub fn new() -> Self {
        Self {
            bytes: vec![0; DATAGRAMS_PER_CALL * DATAGRAM_BYTES],
            datagrams: Default::default(),
            count: 0,
            waits: Waits::new(),
        }
    }

    fn note_read(&mut self) {
        let newest = self.datagrams[..self.count].last().and_then(|datagram| datagram.timestamp);
        self.waits.note_read(newest, self.count < DATAGRAMS_PER_CALL);
    }

    pub fn packets(&self) -> impl Iterator<Item = Arrival<'_>> {
        let datagrams = self.datagrams[..self.count].iter().zip(self.bytes.chunks(DATAGRAM_BYTES));
        // Port 0 is forged. The kernel would refuse an answer, which the socket takes to mean that it can send no runs.
        datagrams.filter(|(datagram, _)| datagram.addr.port() != 0).flat_map(|(datagram, bytes)| {
            let remote = SocketAddr::new(datagram.addr.ip().to_canonical(), datagram.addr.port());
            let route = Route::Direct { remote, local: datagram.dst_ip };
            let waited = self.waits.of(datagram.timestamp);
            bytes[..datagram.len].chunks(datagram.stride.max(1)).map(move |packet| (route, waited, packet))
        })
    }
}

impl Socket {
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        let io = UdpSocket::bind(address).await?;
        let state = UdpSocketState::new((&io).into())?;
        state.set_recv_buffer_size((&io).into(), BUFFER_BYTES)?;
        state.set_send_buffer_size((&io).into(), BUFFER_BYTES)?;
        // Our packets fit nearly every path. On a narrower one, fragments are better than silence.
        sockopt::set_ip_mtu_discover(&io, Ipv4PathMtuDiscovery::DONT)?;
        if address.is_ipv6() {
            // Its routers make no fragments, so the kernel must learn the path's limit and make them here.
            sockopt::set_ipv6_mtu_discover(&io, Ipv6PathMtuDiscovery::WANT)?;
            setsockopt(&io, Ipv6DontFrag, &false)?;
        }
        // Without the time of arrival, waiting for the processor looks like a queue on the line. Among what comes with
        // a packet, it takes the place of the type of service, for which there is then no room.
        let _ = (sockopt::set_ip_recvtos(&io, false), sockopt::set_ipv6_recvtclass(&io, false));
        let _ = setsockopt(&io, ReceiveTimestampns, &true);
        Ok(Self { local: io.local_addr()?, io, state })
    }

    /// Where the socket can be reached, this machine's loopback addresses last.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        if !self.local.ip().is_unspecified() {
            return vec![self.local];
        }
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
        let usable = interfaces.iter().filter(|interface| !interface.is_link_local()).map(|interface| interface.ip());
        let mut ips: Vec<IpAddr> = usable.filter(|ip| ip.is_ipv4() || self.local.is_ipv6()).collect();
        ips.sort_by_key(|ip| (ip.is_loopback(), *ip));
        ips.into_iter().map(|ip| SocketAddr::new(ip, self.local.port())).collect()
    }

    pub fn poll_receive(&self, context: &mut Context, inbox: &mut Inbox) -> Poll<()> {
        inbox.count = 0;
        // An error on an unconnected socket concerns one packet at most.
        let _ = ready!(self.io.poll_recv_ready(context));
        let _ = self.io.try_io(Interest::READABLE, || {
            let mut chunks = inbox.bytes.chunks_mut(DATAGRAM_BYTES);
            let mut buffers = [(); DATAGRAMS_PER_CALL].map(|()| IoSliceMut::new(chunks.next().unwrap_or_default()));
            inbox.count = self.state.recv((&self.io).into(), &mut buffers, &mut inbox.datagrams)?;
            inbox.note_read();
            // With room left over the socket is empty. Saying so saves the system call that would find that out.
            if inbox.count < DATAGRAMS_PER_CALL { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        Poll::Ready(())
    }

    /// Never waits. What the kernel has no room or no route for is lost, like any other packet.
    pub fn send(&self, out: &Outbox) {
        let most = self.state.max_gso_segments().get().min(MAX_PACKETS_PER_SEND);
        let mut packets = out.packets.iter().filter(|(_, range)| !range.is_empty()).peekable();
        while let Some((route, first)) = packets.next() {
            let Route::Direct { remote, local } = *route else { continue };
            // The kernel cuts up a run of packets of one size, of which the last may be shorter.
            let (size, mut run) = (first.len(), first.clone());
            while run.len().is_multiple_of(size)
                && run.len() < most * size
                && let Some((_, next)) =
                    packets.next_if(|(to, next)| to == route && next.start == run.end && next.len() <= size)
            {
                run.end = next.end;
            }
            let destination = match (self.local, remote) {
                (SocketAddr::V6(_), SocketAddr::V4(remote)) => (remote.ip().to_ipv6_mapped(), remote.port()).into(),
                _ => remote,
            };
            let segment_size = (run.len() > size).then_some(size);
            let whole = Transmit { destination, ecn: None, contents: &out.bytes[run], segment_size, src_ip: local };
            let sent = self.state.try_send((&self.io).into(), &whole);
            if segment_size.is_some() && sent.is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock) {
                // Not every route takes runs: one with a small MTU, for example.
                for contents in whole.contents.chunks(size) {
                    let _ = self.state.try_send((&self.io).into(), &Transmit { contents, segment_size: None, ..whole });
                }
            }
        }
    }
}

#[test]
fn a_packet_from_port_zero_is_dropped() {
    let mut inbox = Inbox { count: 2, ..Inbox::new() };
    for (datagram, port) in inbox.datagrams.iter_mut().zip([0, 7000]) {
        (datagram.addr, datagram.len, datagram.stride) = (([10, 0, 0, 1], port).into(), 8, 8);
    }
    let ports: Vec<_> = inbox.packets().map(|(route, ..)| route.remote().unwrap().port()).collect();
    assert_eq!(ports, [7000]);
}

#[tokio::test]
async fn a_packet_says_how_long_it_has_lain_in_the_socket() {
    use std::time::Duration;

    let socket = Socket::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let (sender, mut inbox) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), Inbox::new());
    // The kernel turns its stamps on in the background.
    let pause = Duration::from_millis(200);
    for _ in 0..2 {
        std::thread::sleep(pause);
        sender.send_to(b"packet", socket.local).unwrap();
    }
    std::future::poll_fn(|context| socket.poll_receive(context, &mut inbox)).await;
    let waits: Vec<_> = inbox.packets().map(|(_, waited, _)| waited).collect();
    assert!(matches!(waits[..], [first, Duration::ZERO] if first >= pause), "{waits:?}");
}
