//! A plan, in words for a person.

use crate::log::escape;
use crate::status::list;
use caulk_admin::recover::{Branch, Entries, GivenUp, News, Proposal, Summary, name_of};
use caulk_node::KeeperHeard;
use caulk_server::units::format_size;

const GAPS_SHOWN: usize = 20;

pub fn news(news: News, keys_shown: usize) -> String {
    match news {
        News::Silent(why) => format!("{why:#}\n"),
        News::Lifted(names) => format!(
            "An interrupted run had halted {}. Each now rejoins, and nothing is given up.\n",
            list(names)
        ),
        News::Foreseen(it) => proposal(it, keys_shown),
        News::Revised(it) => {
            format!("Now that the members have halted, it stands like this:\n{}", proposal(it, keys_shown))
        }
        News::Applying(_) => String::new(),
    }
}

fn proposal(Proposal { summary, given_up, unconfirmed }: &Proposal, keys_shown: usize) -> String {
    let keys = match given_up {
        Ok(given_up) => describe_given_up(given_up, keys_shown),
        Err(error) => {
            line("Keys", format!("Not known, nor whether there is room to set them aside: {error:#}"))
        }
    };
    let unconfirmed = String::from_iter(unconfirmed.iter().map(|it| describe_unconfirmed(it, keys_shown)));
    format!("{}\n{unconfirmed}{keys}\n", describe(summary))
}

fn describe_unconfirmed(read: &anyhow::Result<GivenUp>, keys_shown: usize) -> String {
    let text = "Among the last writes, some that a later leader overruled. Their clients got a timeout, or were answered from a later attempt.";
    let what = "Check them afterwards. The kept entries that nobody knows to be committed put or deleted";
    let keys = read.iter().filter(|it| !it.keys.is_empty()).map(|it| list_keys("", what, it, keys_shown));
    line("Maybe back", text.into()) + &String::from_iter(keys)
}

pub fn branch(Branch { end, own }: &Branch, keys_shown: usize) -> String {
    let (name, index, term) = (name_of(*end), end.index.0, end.leader_id.term.0);
    let keys = match own {
        Ok(own) if own.keys.is_empty() => line("", "It keeps no write of a key that the others lack.".into()),
        Ok(own) => list_keys("", "Where the branches differ, it puts or deletes", own, keys_shown),
        Err(error) => line("", format!("Its keys are not known: {error:#}")),
    };
    line("Branch", format!("{name} ends at entry {index}, of term {term}.")) + &keys
}

fn line(label: &str, text: String) -> String {
    format!("{label:<12} {text}\n")
}

fn list_keys(
    label: &str,
    what: &str,
    GivenUp { keys, has_more_keys, .. }: &GivenUp,
    keys_shown: usize,
) -> String {
    let count = format!("{}{}", if *has_more_keys { "at least " } else { "" }, keys.len());
    let mut text = line(label, format!("{what} these, {count} in all:"));
    text.extend(keys.iter().take(keys_shown).map(|key| line("", format!("  {}", escape(key)))));
    if keys.len() > keys_shown {
        text += &line("", "  and so on: --all-keys lists them.".into());
    }
    text
}

fn describe_given_up(
    given_up @ GivenUp { keys, access, members, .. }: &GivenUp,
    keys_shown: usize,
) -> String {
    let mut text = String::new();
    if !keys.is_empty() {
        text =
            list_keys("Keys", "The given-up entries that can be read put or deleted", given_up, keys_shown);
    }
    let mut say = |label: &str, words: String| text += &line(label, words);
    if !access.is_empty() {
        say(
            "Access",
            "The given-up entries that can be read changed these, so check them afterwards:".into(),
        );
        access.iter().for_each(|what| say("", format!("  {}", what.escape_debug())));
    }
    if let Some(most) = members.iter().map(|(_, preview)| preview.bytes).max().filter(|&most| most > 0) {
        let most = format_size(most);
        say(
            "Set aside",
            format!("Each member keeps a copy of what it gives up, {most} at most. `caulk aside` reads it."),
        );
    }
    for (name, room, bytes) in given_up.short_of_room() {
        let (room, bytes) = (format_size(room), format_size(bytes));
        let advice = "The rest would be lost: free some space, or copy its data directory, before you go on.";
        say("No room", format!("{name} can keep only {room} of the {bytes} that it gives up. {advice}"));
    }
    text
}

fn describe(plan: &Summary) -> String {
    let (kept, mut lines) = (plan.kept, Vec::new());
    let mut say = |label: &str, text: String| lines.push(format!("{label:<12} {text}"));
    match kept {
        0 => say(
            "Kept",
            "Nothing: the cluster would be empty. Prefer `caulk restore`, if there is a backup.".into(),
        ),
        _ => say("Kept", format!("Every write up to entry {kept}.")),
    }
    let unreadable = &plan.unreadable;
    for &gap in unreadable.iter().take(GAPS_SHOWN) {
        let text = "can no longer be read from the log. Their effects on keys and leases are kept.";
        say("Unreadable", format!("{} {text}", entries(gap)));
    }
    if let Some(rest @ [.., gap]) = unreadable.get(GAPS_SHOWN..) {
        say("Unreadable", format!("And {} more such stretches, up to entry {}.", rest.len(), gap.last));
    }
    if !unreadable.is_empty() {
        let text =
            "Any records of the log service in those entries. `caulk aside` prints the ones that are intact.";
        say("Given up", text.into());
    }
    if let Some(supplanted) = plan.supplanted {
        let text =
            "of a second history, which was committed too. Clients may have been told of these writes.";
        say("Given up", format!("{} {text}", entries(supplanted)));
    }
    match plan.given_up {
        Some(later) => {
            say("Given up", format!("{}. Clients may have been told of these writes.", entries(later)))
        }
        None if plan.supplanted.is_some() || plan.has_other_branches => {}
        None if plan.has_replaced_entries => {
            say("Given up", "Some entries of an earlier leader, which a later one replaced.".into())
        }
        None if !unreadable.is_empty() => {
            say("Given up", "No entry that any of these members knows of, after those.".into())
        }
        None => say("Given up", "No entry that any of these members knows of.".into()),
    }
    if plan.may_keep_more {
        let text = "A damaged checkpoint has later writes. They are kept too, if a search finds the rest of it. \
                    The log before it may then be unreadable.";
        say("Maybe kept", text.into());
    }
    if plan.has_other_branches {
        say(
            "Given up",
            "All that only another branch has. Clients may have been told of those writes.".into(),
        );
    }
    if !plan.open_ended.is_empty() {
        let who = list(&plan.open_ended);
        say("Maybe lost", format!("Later writes that {who} may have acknowledged, and can no longer show."));
    }
    if !plan.unproven.is_empty() {
        let (who, text) = (list(&plan.unproven), "if all their disks dropped them. No loss is known.");
        say("Maybe lost", format!("The last writes before {who} lost power, {text}"));
    }
    if !plan.absent.is_empty() {
        let text = "Whoever of them returns sets those aside, and follows the rest.";
        say("Maybe lost", format!("Later writes that only {} may hold. {text}", list(&plan.absent)));
    }
    if plan.members_may_be_outdated {
        let who = list(&plan.members);
        let text = "If others have joined since, give their endpoints too, or they may go on by themselves.";
        say("Members", format!("{who}, as far as these disks know. {text}"));
    }
    if !plan.absent_learners.is_empty() {
        let (who, text) = (list(&plan.absent_learners), "Start each learner, and give its endpoint too.");
        say("Maybe lost", format!("Later writes that only {who} may hold. {text}"));
    }
    if !plan.keepers_relied_on.is_empty() {
        let text = "Later writes that were acknowledged with the keepers' help, which";
        let (who, advice) =
            (list(&plan.keepers_relied_on), "Every keeper should be running, on its own disk.");
        say("Maybe lost", format!("{text} {who} cannot rule out. {advice}"));
    }
    for (keeper, heard) in &plan.unheard_keepers {
        let text = match heard {
            KeeperHeard::Silent => {
                "It does not answer the voters: start it, or check its log and its --initial-cluster."
            }
            KeeperHeard::Blank => "It runs on an empty directory: look for a missing mount.",
            KeeperHeard::PartlyUnread => "It cannot read all its files: mend its disk.",
            KeeperHeard::Whole => continue,
        };
        say("Maybe lost", format!("Writes that only the disk of {keeper} may hold. {text}"));
    }
    if plan.may_turn_auth_off {
        let text = "Authentication has been on, and may be off afterwards. Anybody could then read and write every key.";
        say("Maybe open", text.into());
    }
    if !plan.moved.is_empty() {
        let text = "no member that knows of this recovery counts the old machine or directory again.";
        say("Moved", format!("{}: {text}", list(&plan.moved)));
    }
    if !plan.moved_keepers.is_empty() {
        say("Moved", format!("{}: each stays a keeper, at its new address.", list(&plan.moved_keepers)));
    }
    if !plan.strangers.is_empty() {
        say("No voters", format!("{} answered too, but will not vote.", list(&plan.strangers)));
    }
    if !plan.absent.is_empty() || !plan.moved.is_empty() {
        let text = "If those and the absent make a majority, they could go on with the old history.";
        say("Keep off", format!("Any machine that a member has left. {text}"));
    }
    if plan.keeps_history {
        let text = "The history is kept, and only a watcher that may have seen a lost write starts afresh.";
        say("Revision", format!("Skips all that a lost write may have had. {text}"));
    } else {
        let text = "and all before it is compacted, so watchers and caches start afresh.";
        say("Revision", format!("Jumps to {} or more, {text}", plan.first_revision));
    }
    if plan.revision_is_not_the_time {
        let text = "That revision is not taken from the clock, so only the disks remember it. Write it down, and give \
                    any later recover a --min-revision well above it.";
        say("Note", text.into());
    }
    lines.join("\n")
}

fn entries(Entries { first, last }: Entries) -> String {
    if first == last { format!("Entry {first}") } else { format!("Entries {first} to {last}") }
}

#[test]
fn a_member_without_room_for_what_it_gives_up_is_named() {
    let member =
        |name: &str, room| (name.into(), caulk_node::Preview { bytes: 9000, room, ..Default::default() });
    let members = vec![member("n1", Some(9000)), member("n2", Some(2000)), member("n3", None)];
    let text = describe_given_up(&GivenUp { members, ..GivenUp::default() }, 20);
    assert!(text.contains("n2 can keep only 2") && text.matches("No room").count() == 1, "{text}");
}
