//! A client's TCP connection, below any TLS.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
};

use cobble_names::{TcpInfo, has_hung_up};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::Pace;

struct Counted {
    stream: TcpStream,
    pace: Pace,
    written: u64,
}

/// What HTTP or TLS reads and writes.
pub(crate) struct Socket(Arc<Mutex<Counted>>);

/// How its requests look at it meanwhile.
#[derive(Default)]
pub(super) struct SocketView(Weak<Mutex<Counted>>);

impl Socket {
    pub(super) fn new(stream: TcpStream, pace: Pace) -> (Self, SocketView) {
        let shared = Arc::new(Mutex::new(Counted { stream, pace, written: 0 }));
        let view = SocketView(Arc::downgrade(&shared));
        (Self(shared), view)
    }
}

impl SocketView {
    pub(super) fn is_open(&self) -> bool {
        self.0.upgrade().is_some_and(|socket| !has_hung_up(&socket.lock().stream))
    }

    pub(super) fn info(&self) -> Option<TcpInfo> {
        TcpInfo::of(&self.0.upgrade()?.lock().stream).ok()
    }

    pub(super) fn expect(&self, length: Option<u64>) {
        if let Some(socket) = self.0.upgrade() {
            socket.lock().pace.expect(length);
        }
    }

    /// The bytes that have been handed to the kernel.
    pub(super) fn written(&self) -> Option<u64> {
        Some(self.0.upgrade()?.lock().written)
    }
}

fn first_bytes<'a>(slices: &'a [IoSlice<'_>], mut count: usize) -> Vec<IoSlice<'a>> {
    let cut = |slice: &'a IoSlice<'_>| {
        let length = slice.len().min(count);
        count -= length;
        IoSlice::new(&slice[..length])
    };
    slices.iter().map(cut).collect()
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Counted { stream, pace, written } = &mut *self.0.lock();
        let wanted = slices.iter().map(|slice| slice.len()).sum();
        let room = ready!(pace.poll_room(cx, wanted));
        let slices = if room < wanted { &first_bytes(slices, room)[..] } else { slices };
        Pin::new(stream).poll_write_vectored(cx, slices).map_ok(|length| {
            pace.note_written(length);
            *written += length as u64;
            length
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(cx)
    }
}
