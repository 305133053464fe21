//! A stranger and a hostile member, who try everything at once on a node while the others' load goes on.
//!
//! They sit in the node's site, so all that they put on the lines is what they can make the node send. Each trick comes
//! from an address of its own, or the node would close the connections of one to make room for those of another.

mod tricks;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use http::Method;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::time::{Instant, sleep_until, timeout};

use self::tricks::{FAT, LONG_KEYS, OWN, Request, SECRET, TRICKS, Trick, WIDE, Who, fat_bucket, padding, request};
use crate::cluster::{Cluster, Node};
use crate::load::{Client, Credentials};
use crate::report::table;

const QUOTA: &str = "10MB";

pub struct Attackers {
    member: Credentials,
    /// By trick, how often each status came back.
    answers: Mutex<BTreeMap<usize, BTreeMap<String, usize>>>,
}

fn block_on<T>(work: impl Future<Output = T>) -> Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work))
}

impl Attackers {
    /// Makes the member, and the buckets and objects that the tricks aim at.
    pub fn prepare(cluster: &Cluster) -> Result<Self> {
        let node = &cluster.nodes()[0];
        let member = cluster.member(node, "mallory", QUOTA)?;
        let attackers = Self { member, answers: Mutex::default() };
        let wide =
            Request { header: "x-cobble-shards: 256\r\n", ..request(Method::PUT, WIDE, "x-amz-acl=public-read") };
        let secret = Request { body: padding(16_000).into(), ..request(Method::PUT, SECRET, "") };
        let long_keys = (0..LONG_KEYS).map(|_| request(Method::PUT, format!("{WIDE}/{}", padding(1000)), ""));
        let mut steps = vec![vec![request(Method::PUT, OWN, ""), wide], long_keys.chain([secret]).collect()];
        steps.extend(fat_bucket(FAT).into_iter().map(|request| vec![request]));
        cluster.rig.enter(node.site, || {
            for step in &steps {
                let sent = step.iter().map(|request| attackers.send(0, node.s3(), Who::Member, request));
                let refused = block_on(join_all(sent))?.into_iter().find(|status| !status.starts_with('2'));
                ensure!(refused.is_none(), "the hostile member could not prepare: {refused:?}");
            }
            Ok(())
        })?;
        Ok(attackers)
    }

    /// Returns when the time is over, with every connection closed.
    pub fn attack(&self, cluster: &Cluster, node: &Node, time: Duration) -> Result<()> {
        let connections =
            TRICKS.iter().enumerate().flat_map(|(index, trick)| std::iter::repeat_n((index, trick), trick.connections));
        cluster.rig.enter(node.site, || {
            let all = connections.map(|(index, trick)| self.keep_trying(node.s3(), index, trick));
            block_on(async { drop(timeout(time, join_all(all)).await) })
        })
    }

    async fn keep_trying(&self, endpoint: SocketAddr, index: usize, trick: &Trick) {
        loop {
            let next = Instant::now() + trick.every;
            for request in (trick.requests)(rand::random()) {
                self.count(index, "sent".into());
                self.count(index, self.send(index, endpoint, trick.who, &request).await);
            }
            sleep_until(next).await;
        }
    }

    fn count(&self, trick: usize, outcome: String) {
        *self.answers.lock().entry(trick).or_default().entry(outcome).or_default() += 1;
    }

    /// On a connection of its own. Returns the status, and reads nothing after it.
    async fn send(&self, trick: usize, endpoint: SocketAddr, who: Who, request: &Request) -> String {
        let Request { method, path, query, header, body, withheld } = request;
        let mut key = self.member.clone();
        if who == Who::Forger {
            // It has the form of a real one, so that only asking can tell.
            key.access_key_id.replace_range(key.access_key_id.len() - 8.., &padding(8).to_uppercase());
        }
        let signed = Client::new(endpoint, key).signed_headers(method, path, query);
        let lines = signed.iter().filter(|(name, _)| who != Who::Stranger || *name == "host");
        let lines: String = lines.map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        let (mark, length) = (if query.is_empty() { "" } else { "?" }, body.len() + withheld);
        let head = format!("{method} {path}{mark}{query} HTTP/1.1\r\n{lines}{header}content-length: {length}\r\n\r\n");
        let connect = async {
            let socket = TcpSocket::new_v4()?;
            socket.bind(([127, 66, 0, trick as u8 + 1], 0).into())?;
            socket.connect(endpoint).await
        };
        let Ok(mut stream) = connect.await else { return "no connection".into() };
        let ((mut reader, mut writer), mut start) = (stream.split(), [0; "HTTP/1.1 200".len()]);
        let write = async {
            writer.write_all(head.as_bytes()).await?;
            writer.write_all(body).await
        };
        match join(write, reader.read_exact(&mut start)).await {
            (_, Ok(_)) => String::from_utf8_lossy(&start["HTTP/1.1 ".len()..]).into(),
            (_, Err(_)) => "closed".into(),
        }
    }

    /// What they sent, and what they got.
    pub fn summary(&self) -> String {
        let row = |(&index, outcomes): (&usize, &BTreeMap<String, usize>)| {
            let who = if TRICKS[index].who == Who::Member { "member" } else { "stranger" };
            let outcomes: Vec<_> = outcomes.iter().map(|(outcome, count)| format!("{outcome}: {count}")).collect();
            vec![who.into(), TRICKS[index].name.into(), outcomes.join(", ")]
        };
        let header = ["attacker", "trick", "requests"].map(String::from).to_vec();
        table(&[header].into_iter().chain(self.answers.lock().iter().map(row)).collect(), 3).trim_fmt()
    }
}
