//! One thing that is wrong with a fleet, and what to do about it.

use crate::fleet::scope::Exit;
use serde::Serialize;

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Section {
    /// Clusters take no writes, or would not outlast a restart, until somebody acts.
    NeedsYou,
    Degraded,
    Mending,
    ToApply,
    Drift,
    /// These leave a fleet healthy.
    Note,
}

impl Section {
    pub fn title(self) -> &'static str {
        match self {
            Section::NeedsYou => "Needs you",
            Section::Degraded => "Degraded",
            Section::Mending => "Mending",
            Section::ToApply => "To apply",
            Section::Drift => "Drift",
            Section::Note => "Notes",
        }
    }

    pub fn exit(self) -> Exit {
        match self {
            Section::NeedsYou => Exit::NeedsPerson,
            Section::Note => Exit::Done,
            _ => Exit::NotYet,
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Cause {
    pub section: Section,
    /// For a script, which should not match the words.
    pub kind: &'static str,
    pub what: String,
    /// Who must do what.
    pub actions: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    pub machines: Vec<String>,
    /// Under [`Section::NeedsYou`], only those that need a person.
    pub clusters: Vec<String>,
}

impl Cause {
    pub fn new(section: Section, kind: &'static str, what: String) -> Cause {
        Cause {
            section,
            kind,
            what,
            actions: Vec::new(),
            rack: None,
            machines: Vec::new(),
            clusters: Vec::new(),
        }
    }

    pub fn advise(mut self, action: impl Into<String>) -> Cause {
        self.actions.push(action.into());
        self
    }
}

/// Of causes that share a section.
pub fn section(causes: &[Cause]) -> String {
    let mut text = causes[0].section.title().to_uppercase();
    for cause in causes {
        text += &format!("\n  {}", cause.what);
        text.extend(cause.actions.iter().map(|action| format!("\n      {action}")));
    }
    text
}
