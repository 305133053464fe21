//! Packets between two machines of one WAN, many in each write.
//!
//! A virtual network may pass only some tens of thousands of packets a second, whatever their size.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::cluster::wait_for;

/// What waits for a machine that takes nothing: several seconds of the widest line.
const MOST_UNSENT: usize = 1 << 27;
const READ_BYTES: usize = 1 << 18;

/// How far a packet has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Stage {
    Sent,
    /// It has passed the sender's line and the pair.
    Arriving,
    /// It has passed all pipes.
    Due,
}

#[derive(Deserialize)]
pub(super) struct Frame<'a> {
    pub stage: Stage,
    /// When it reaches that stage, since 1970. That may be still to come.
    pub at: Duration,
    pub packet: &'a [u8],
}

pub(super) struct Sender {
    stream: TcpStream,
    unsent: Vec<u8>,
    /// How long frames may pile up, and when they were last sent.
    gathers: Duration,
    last_sent: Instant,
}

impl Sender {
    pub fn connect(address: &str, gathers: Duration) -> Result<Self> {
        let stream = wait_for(&format!("the router at {address}"), || Ok(Some(TcpStream::connect(address)?)))?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        Ok(Self { stream, unsent: Vec::new(), gathers, last_sent: Instant::now() })
    }

    /// Returns whether there was room for it.
    pub fn push(&mut self, frame: &Frame) -> bool {
        // The same bytes as for the whole frame, whose packet serde would copy one by one.
        let head = (frame.stage, frame.at, frame.packet.len());
        self.unsent.len() < MOST_UNSENT
            && postcard::to_io(&head, &mut self.unsent).is_ok()
            && self.unsent.write_all(frame.packet).is_ok()
    }

    pub fn send_if_due(&mut self) {
        if !self.unsent.is_empty() && self.last_sent.elapsed() >= self.gathers {
            self.unsent.drain(..self.stream.write(&self.unsent).unwrap_or(0));
            self.last_sent = Instant::now();
        }
    }
}

pub(super) struct Receiver {
    stream: TcpStream,
    buffer: Box<[u8]>,
    /// Of the buffer. It may end in the middle of a frame.
    filled: usize,
}

impl Receiver {
    pub fn accept(listener: &TcpListener) -> Result<Self> {
        let (stream, _) = listener.accept()?;
        stream.set_nonblocking(true)?;
        Ok(Self { stream, buffer: vec![0; READ_BYTES].into(), filled: 0 })
    }

    /// Hands `take` the frames that have come, without waiting for any.
    pub fn receive(&mut self, mut take: impl FnMut(Frame)) -> Result<()> {
        match self.stream.read(&mut self.buffer[self.filled..]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
            read => self.filled += read.context("another router has gone")?,
        }
        let mut rest = &self.buffer[..self.filled];
        while let Ok((frame, after)) = postcard::take_from_bytes(rest) {
            take(frame);
            rest = after;
        }
        let used = self.filled - rest.len();
        self.buffer.copy_within(used..self.filled, 0);
        self.filled -= used;
        Ok(())
    }
}

#[test]
fn frames_come_whole_and_in_order_however_the_stream_is_cut() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut sender = Sender::connect(&listener.local_addr().unwrap().to_string(), Duration::ZERO).unwrap();
    let (mut receiver, mut received) = (Receiver::accept(&listener).unwrap(), Vec::new());
    let sent =
        Vec::from_iter((0..1500).map(|n| (Stage::Arriving, Duration::from_millis(n), vec![n as u8; n as usize])));
    assert!(sent.iter().all(|(stage, at, packet)| sender.push(&Frame { stage: *stage, at: *at, packet })));
    while received.len() < sent.len() {
        sender.send_if_due();
        receiver.receive(|frame| received.push((frame.stage, frame.at, frame.packet.to_vec()))).unwrap();
    }
    assert!(received == sent);
}
