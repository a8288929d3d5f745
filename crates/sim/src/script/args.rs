//! What follows a command's name: nodes, bare words and `key=value` pairs.

use crate::nodes::{NodeId, NodeSet};
use goldenscript::{Argument, Command};
use std::error::Error;
use std::time::Duration;

pub type Result<T = String> = std::result::Result<T, Box<dyn Error>>;

pub struct Args<'a>(pub &'a Command);

impl Args<'_> {
    pub fn words(&self) -> impl Iterator<Item = &str> {
        self.0
            .args
            .iter()
            .filter_map(|arg| if let Argument::Positional(word) = arg { Some(word.as_str()) } else { None })
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        let args = self.0.args.iter();
        args.filter_map(|arg| {
            if let Argument::KeyValue(key, value) = arg { Some((key.as_str(), value.as_str())) } else { None }
        })
    }

    pub fn has(&self, word: &str) -> bool {
        self.words().any(|given| given == word)
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        self.pairs().find(|&(given, _)| given == key).map(|(_, value)| value)
    }

    pub fn number(&self, key: &str) -> Result<Option<u64>> {
        Ok(self.get(key).map(str::parse).transpose()?)
    }

    pub fn time(&self, key: &str) -> Result<Option<Duration>> {
        Ok(self.get(key).map(humantime::parse_duration).transpose()?)
    }

    pub fn nodes(&self, everyone: NodeSet) -> NodeSet {
        NodeSet::machines()
            .filter(|node| self.has("all") && everyone.contains(node) || self.has(&node.name()))
    }

    /// The one node that a command is about.
    pub fn node(&self, everyone: NodeSet) -> Result<NodeId> {
        Ok(self.nodes(everyone).iter().next().ok_or("which node?")?)
    }

    /// The nodes that a pair names, as in `to=n1-n2`.
    pub fn nodes_in(&self, key: &str, everyone: NodeSet) -> Option<NodeSet> {
        self.get(key).map(|names| everyone.filter(|member| names.contains(&format!("{member:?}"))))
    }
}
