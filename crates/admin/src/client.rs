//! The admin API from the other side, as the command line uses it.

use std::{io::BufReader, net::SocketAddr, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use ureq::{
    Agent, Body,
    http::{Method, Request},
};

use crate::api::{OPERATOR_HEADER, Problem, RotatedKey, Status};

/// Planning and agreeing on a layout for a thousand nodes takes seconds. A node that takes this long is frozen.
const TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_TIME: Duration = Duration::from_secs(10);
/// Room for the keys of a million members.
const MAX_REPLY: u64 = 256 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("no node answers at {address} ({reason}): check that `cobble serve` is running")]
    Unreachable { address: SocketAddr, reason: String },
    #[error("{0}")]
    Refused(String),
    /// These keys may have been made.
    #[error("{0}")]
    InDoubt(String, Vec<RotatedKey>),
    #[error("{address} did not answer as this release's nodes do ({reason}): restart the node if it was just upgraded")]
    Garbled { address: SocketAddr, reason: String },
}

pub struct Client {
    agent: Agent,
    address: SocketAddr,
    token: String,
    operator: String,
}

fn agent(time_limit: Option<Duration>) -> Agent {
    let config = Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_connect(Some(CONNECT_TIME)).timeout_global(time_limit).build().into()
}

impl Client {
    /// `operator` is whom the audit log will name.
    pub fn new(address: SocketAddr, token: String, operator: &str) -> Self {
        Self { agent: agent(Some(TIMEOUT)), address, token, operator: escaped(operator) }
    }

    /// For a request that copies members' data.
    pub fn without_time_limit(&self) -> Self {
        Self { agent: agent(None), address: self.address, token: self.token.clone(), operator: self.operator.clone() }
    }

    /// A link that signs in. The token follows the `#`, so browsers send it to nobody by themselves.
    pub fn dashboard_url(&self) -> String {
        format!("http://{}/#token={}&operator={}", self.address, self.token, self.operator)
    }

    pub fn metrics_token(&self) -> String {
        metrics_token(&self.token)
    }

    pub fn is_healthy(&self) -> bool {
        self.agent.get(format!("http://{}/health", self.address)).call().is_ok_and(|reply| reply.status().is_success())
    }

    pub fn status(&self) -> Result<Status, ClientError> {
        self.get("status")
    }

    /// `path` is what follows `/v1/`.
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.send(Method::GET, path, Vec::new())
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, ClientError> {
        self.send(Method::POST, path, serde_json::to_vec(body).expect("the API's types have string keys"))
    }

    /// Posts a request whose answer is a series of values, and gives each as it comes.
    pub fn follow<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<impl Iterator<Item = serde_json::Result<T>>, ClientError> {
        let body = self.ask(Method::POST, path, serde_json::to_vec(body).expect("the API's types have string keys"))?;
        Ok(serde_json::Deserializer::from_reader(BufReader::new(body.into_reader())).into_iter())
    }

    fn send<T: DeserializeOwned>(&self, method: Method, path: &str, body: Vec<u8>) -> Result<T, ClientError> {
        let body = self.read(self.ask(method, path, body)?)?;
        serde_json::from_slice(&body)
            .map_err(|error| ClientError::Garbled { address: self.address, reason: error.to_string() })
    }

    fn unreachable(&self, error: ureq::Error) -> ClientError {
        ClientError::Unreachable { address: self.address, reason: error.to_string() }
    }

    fn read(&self, body: Body) -> Result<Vec<u8>, ClientError> {
        body.into_with_config().limit(MAX_REPLY).read_to_vec().map_err(|error| self.unreachable(error))
    }

    /// The body of an answer that is no refusal.
    fn ask(&self, method: Method, path: &str, body: Vec<u8>) -> Result<Body, ClientError> {
        let address = self.address;
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{address}/v1/{path}"))
            .header("Authorization", format!("Bearer {}", self.token))
            .header(OPERATOR_HEADER, &self.operator)
            .header("Content-Type", "application/json")
            .body(body)
            .map_err(|_| ClientError::Refused("that is not a name or an id: check for spaces and quotes".into()))?;
        let (reply, body) = self.agent.run(request).map_err(|error| self.unreachable(error))?.into_parts();
        if reply.status.is_success() {
            return Ok(body);
        }
        Err(match serde_json::from_slice::<Problem>(&self.read(body)?) {
            Ok(Problem { error, keys }) if keys.is_empty() => ClientError::Refused(error),
            Ok(Problem { error, keys }) => ClientError::InDoubt(error, keys),
            Err(_) => ClientError::Garbled { address, reason: reply.status.to_string() },
        })
    }
}

/// It opens `/metrics/cluster` and nothing else. It needs no file, and changes with the admin token.
pub(crate) fn metrics_token(admin_token: &str) -> String {
    data_encoding::HEXLOWER.encode(&blake3::derive_key("cobble metrics token", admin_token.as_bytes())[..24])
}

/// A name as one part of a path or a query.
pub fn escaped(name: &str) -> String {
    percent_encoding::utf8_percent_encode(name, percent_encoding::NON_ALPHANUMERIC).to_string()
}
