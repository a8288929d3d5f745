//! The upper half of a node: requests become entries, and entries become state.
#![allow(unused)]

use crate::api::{Output, Request, RequestId, StreamId};
use crate::config::Config;
use crate::job::Done;
use crate::replica::Replica;
use crate::status::Status;
use bytes::Bytes;
use caulk_consensus::{Member, Time};
use caulk_kv::WatchRequest;

pub struct Service;

impl Service {
    pub fn new(config: Config, seed: u64) -> Service {
        Service
    }
    pub fn handle_parcel(&mut self, from: Member, parcel: Bytes, replica: &mut Replica) {}
    pub fn handle_link(&mut self, peer: Member, up: bool, replica: &mut Replica) {}
    pub fn handle_request(&mut self, id: RequestId, request: Request, replica: &mut Replica) {}
    pub fn handle_watch(&mut self, stream: StreamId, request: WatchRequest, replica: &mut Replica) {}
    pub fn handle_watch_sent(&mut self, stream: StreamId, weight: u64) {}
    pub fn handle_watch_closed(&mut self, stream: StreamId) {}
    pub fn handle_done(&mut self, done: Done, replica: &mut Replica) {}
    pub fn step(&mut self, replica: &mut Replica) {}
    pub fn poll_output(&mut self) -> Option<Output> {
        None
    }
    pub fn deadline(&self, replica: &Replica) -> Time {
        Time::MAX
    }
    pub fn describe(&self, status: &mut Status) {}
}
