//! The fleet as one HTML page that needs nothing else: the causes, and then racks and machines as a grid.

use super::cause::Cause;
use super::tables::{self, Grouping, Row};
use crate::fleet::census::Seen;
use crate::fleet::scope::{Exit, count};
use caulk_fleet::{Machine, Retirement};
use caulk_server::units::format_size;
use html_escape::encode_quoted_attribute as escaped;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

const STYLE: &str = include_str!("page.css");

/// How a machine stands. Each has a word as well as a colour.
#[derive(Clone, Copy)]
enum Standing {
    Serving,
    Mending,
    PartlySilent,
    Silent,
    Unused,
}

impl Standing {
    fn of(row: Option<&Row>) -> Standing {
        match row {
            None => Standing::Unused,
            Some(row) if row.silent == row.members => Standing::Silent,
            Some(row) if row.silent > 0 => Standing::PartlySilent,
            Some(row) if row.serving < row.members || row.lacking_bytes > 0 => Standing::Mending,
            Some(_) => Standing::Serving,
        }
    }

    fn class(self) -> &'static str {
        match self {
            Standing::Serving => "good",
            Standing::Mending | Standing::PartlySilent => "poor",
            Standing::Silent => "bad",
            Standing::Unused => "plain",
        }
    }
}

/// A browser loads it again after each `refresh`.
pub fn page(headline: &str, clusters: &[Seen], causes: &[Cause], refresh: Option<Duration>) -> String {
    let exit = causes.iter().map(|cause| cause.section.exit()).max().unwrap_or(Exit::Done);
    let refresh =
        refresh.map(|pause| format!(r#"<meta http-equiv="refresh" content="{}">"#, pause.as_secs().max(1)));
    let (headline, time) = (escaped(headline), humantime::format_rfc3339_seconds(SystemTime::now()));
    format!(
        r#"<!doctype html>
<html lang="en"><head><meta charset="utf-8"><meta name="viewport" content="width=device-width">{}
<title>caulk: {headline}</title><style>{STYLE}</style></head><body>
<header class="{}"><h1>{headline}</h1><p>As of {time}, by lock {}.</p></header>
{}<h2>Racks and machines</h2>
{}</body></html>
"#,
        refresh.unwrap_or_default(),
        class_of(exit),
        clusters[0].lock.serial,
        String::from_iter(causes.chunk_by(|a, b| a.section == b.section).map(section)),
        racks(clusters),
    )
}

fn class_of(exit: Exit) -> &'static str {
    match exit {
        Exit::Done => "good",
        Exit::NeedsPerson => "bad",
        _ => "poor",
    }
}

/// Of causes that share a section.
fn section(causes: &[Cause]) -> String {
    let article = |cause: &Cause| {
        let actions = cause.actions.iter().map(|action| format!("<li>{}</li>", with_code(action)));
        let clusters = (!cause.clusters.is_empty()).then(|| {
            let (how_many, names) = (count(cause.clusters.len(), "cluster"), cause.clusters.join(" "));
            format!("<details><summary>{how_many}</summary>{}</details>", escaped(&names))
        });
        format!(
            "<article class=\"{}\"><p>{}</p><ul>{}</ul>{}</article>\n",
            class_of(cause.section.exit()),
            with_code(&cause.what),
            String::from_iter(actions),
            clusters.unwrap_or_default()
        )
    };
    format!("<h2>{}</h2>\n{}", causes[0].section.title(), String::from_iter(causes.iter().map(article)))
}

/// Our messages put commands between backticks.
fn with_code(text: &str) -> String {
    let mark = |(n, part): (usize, &str)| match n % 2 {
        0 => escaped(part).into_owned(),
        _ => format!("<code>{}</code>", escaped(part)),
    };
    text.split('`').enumerate().map(mark).collect()
}

fn racks(clusters: &[Seen]) -> String {
    let (rows, mut racks) = (tables::rows(clusters, Grouping::Machine), BTreeMap::<&String, String>::new());
    for (name, machine) in &clusters[0].lock.machines {
        *racks.entry(&machine.rack).or_default() += &tile(name, machine, rows.get(name));
    }
    let rack = |(name, tiles): (&String, String)| {
        format!("<section><h3>{}</h3><div class=\"machines\">{tiles}</div></section>\n", escaped(name))
    };
    racks.into_iter().map(rack).collect()
}

fn tile(name: &str, machine: &Machine, row: Option<&Row>) -> String {
    let (standing, none) = (Standing::of(row), Row::default());
    let Row { members, silent, serving, leaders, lacking_bytes, builds, .. } = row.unwrap_or(&none);
    let state = match standing {
        Standing::Serving => format!("{serving} serve, {leaders} lead"),
        Standing::Mending if *lacking_bytes > 0 => format!("{} to fetch", format_size(*lacking_bytes)),
        Standing::Mending => format!("{serving} of {members} serve"),
        Standing::PartlySilent => format!("{silent} of {members} silent"),
        Standing::Silent => format!("all {members} silent"),
        Standing::Unused => "none asked".into(),
    };
    let retired = match machine.retired {
        Some(Retirement::Dead) => " (dead)",
        Some(_) => " (drain)",
        None => "",
    };
    let about = [machine.host.as_str()].into_iter().chain(builds.iter().copied());
    format!(
        r#"<div class="{}" title="{}"><b>{}{retired}</b>{state}</div>"#,
        standing.class(),
        escaped(&Vec::from_iter(about).join(", ")),
        escaped(name)
    )
}

#[cfg(test)]
mod tests {
    use super::super::cause::Section;
    use super::*;

    #[test]
    fn what_a_member_says_is_only_ever_text() {
        let cause = Cause::new(Section::NeedsYou, "lost", "<script>".into()).advise("Run `caulk <b>`.");
        let html = section(&[Cause { clusters: vec!["a&b".into()], ..cause }]);
        let expected = ["<p>&lt;script&gt;</p>", "Run <code>caulk &lt;b&gt;</code>.", "a&amp;b"];
        assert!(expected.iter().all(|it| html.contains(it)), "{html}");
    }
}
