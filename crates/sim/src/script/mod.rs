//! Golden scripts: short stories of faults, told by hand, in the same world and under the same oracle.
//!
//! They are in `crates/sim/scripts`. `UPDATE_GOLDENFILES=1 cargo test script` rewrites what follows each `---`.
//! A command takes nodes (`n1 n2 k1`, or `all` the voters, or the `keepers`), and `at=KEY` aims at the entry of the last put of that key.
//! To strike at a certain moment, wait for it with `until`: a story that counts milliseconds soon guards nothing.
//! A script that fails prints its trace.

mod args;
mod calls;
mod churn;
mod commands;
mod crowds;
mod fetching;
mod findings;
mod harm;
mod keepers;
mod leases;
mod open_bugs;
mod pace;
mod records;
mod shares;
mod story;
mod tokens;
mod trimming;
mod upgrades;

use super::budget::Budget;
use super::outcome::Stop;
use super::process::Input;
use super::setup::NEW_PROGRAM;
use args::{Args, Result};
use goldenscript::{Command, Context};
use story::Story;

impl std::error::Error for Stop {}

test_each_file::test_each_path! { in "crates/sim/scripts" as scripts => run }

fn run(path: &std::path::Path) {
    goldenscript::run(&mut Runner(None), path).expect("the script runs");
}

struct Runner(Option<Story>);

impl Drop for Runner {
    fn drop(&mut self) {
        if let Some(story) = self.0.as_ref().filter(|_| std::thread::panicking()) {
            println!("{}", story.world.trace.text);
        }
    }
}

impl goldenscript::Runner for Runner {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result {
        match (&mut self.0, command.name.as_str()) {
            (story, "cluster") => *story = Some(Story::begin(&Args(command))?),
            (Some(story), _) => return story.tell(&Args(command)),
            (None, _) => return Err("a script begins with `cluster`".into()),
        }
        Ok(String::new())
    }
}

impl Story {
    fn tell(&mut self, args: &Args) -> Result {
        let (everyone, world) = (self.world.setup.everyone(), &mut self.world);
        let (nodes, machines) = (
            args.nodes(everyone).union(world.setup.keepers.filter(|_| args.has("keepers"))),
            world.setup.machines(),
        );
        match args.0.name.as_str() {
            "put" => return self.put(args, nodes),
            "claim" => return self.claim(args, nodes),
            "last-claim" => return self.last_claim(),
            "last-put" => return self.last_put(),
            "put-together" => self.put_together(args, nodes)?,
            "put-burst" => return self.put_burst(args, nodes),
            "put-leased" => return self.put_leased(args, nodes),
            "lease-many" => self.lease_many(args, nodes)?,
            "get" => return self.get(args, nodes),
            "hash" => return self.hash(nodes),
            "read-in-a-write" => return self.read_in_a_write(args, nodes),
            "append" => return self.append(args, nodes),
            "records" => return self.records(nodes),
            "check" => return self.check(args, nodes),
            "resume-watches" => return self.resume_watches(args, nodes),
            "resume-watch" => return self.resume_watch(args, nodes),
            "delete-range" => self.delete_range(args, nodes)?,
            "tails" => return self.tails(args, nodes),
            "idle-tails" => return self.idle_tails(args, nodes),
            "ranged-writes" => self.ranged_writes(args, nodes)?,
            "rebuilt" => {
                let status = world.status(args.node(everyone)?).ok_or("it does not run")?;
                return Ok(format!("responses rebuilt: {}", status.counters.responses_rebuilt));
            }
            "old-reads" => return self.old_reads(args, nodes),
            "watch" => self.watch(args, nodes)?,
            "watching" => return Ok(self.watching()),
            "ended-watches" => return Ok(format!("{:?} have ended a watch", world.have_ended_watches)),
            "grant-many" => return self.grant_many(args, nodes),
            "grant" | "renew" => return self.promise(args, nodes),
            "renewals-wait" => return self.tell_of_waiting_renewals(args, nodes),
            "keep-alive" => return self.keep_alive(args, nodes),
            "reply" => return self.reply(args),
            "expiry" => return self.expiry(args),
            "enable-authentication" => return self.enable_authentication(),
            "add-user" | "grant-root" | "revoke-root" => return self.change_user(args),
            "add-roles" => self.add_roles(args)?,
            "issue-token" => return self.issue_token(args),
            "token" => return self.token(),
            "revisions" => {
                let writes = world.judge_revisions_alone()?.writes;
                return Ok(format!("writes so far, each above all before it: {writes}"));
            }
            "gaps" => {
                let status = world.status(args.node(everyone)?).ok_or("it does not run")?;
                return Ok(format!("gaps: {}, keys: {}", status.revision_gaps.len(), status.keys));
            }
            "status" => return Ok(self.status()),
            "leader" => return Ok(self.leader(args)),
            "stream" => return self.stream(args),
            "backlog" => return self.backlog(args),
            "overload" => return self.overload(args, nodes),
            "busy-processors" => world.setup.timing.has_busy_processors = true,
            "starve" => return self.starve(args, nodes),
            "time-put" => return self.time_put(args, nodes),
            "rosters" => return Ok(self.rosters(nodes)),
            "leads" => return Ok(format!("somebody leads: {}", world.leader().is_some())),
            "terms" => return self.terms(args, nodes),
            "ready" => return Ok(format!("ready: {:?}", world.those(|status| status.counts))),
            "caught-up" => {
                let shows =
                    |node| world[node].process.as_ref().is_some_and(|it| it.node.headline().has_caught_up);
                return Ok(format!("caught up: {:?}", nodes.filter(shows)));
            }
            "full" => return Ok(format!("full: {:?}", world.those(|status| status.disk_full))),
            "blame-load" => {
                let blames = |it: caulk_node::Headline| !it.ageing.is_zero() && it.is_delay_due_to_load;
                let shows = |node| world[node].process.as_ref().is_some_and(|it| blames(it.node.headline()));
                return Ok(format!("{:?} blame the load for slow commits", nodes.filter(shows)));
            }
            "known-to-drop" => {
                return Ok(format!("known to drop syncs: {:?}", world.those(|it| it.drops_syncs)));
            }
            "safe-to-restart" => {
                let safe = world.those(|status| status.restart_is_safe == Some(true));
                return Ok(format!("safe to restart: {safe:?}"));
            }
            "cold" => return Ok(format!("cold: {:?}", everyone.filter(|member| world.is_cold(member)))),
            "indexes" => return self.indexes(nodes),
            "loaded" => return Ok(self.loaded()),
            "loading-bytes" => return self.loading_bytes(args.node(everyone)?, args),
            "prepared" => return self.prepared(args.node(everyone)?, args),
            "moved" => return self.moved(args.node(everyone)?, args),
            "room" => return self.room(args.node(everyone)?),
            "said" => return Ok(self.said(nodes, args.get("about").unwrap_or(""))),
            "repeats" => return self.repeats(args.node(everyone)?, args),
            "openings" => return self.openings(args.node(everyone)?, args),
            "written" => return Ok(self.written()),
            "sources" => return Ok(self.sources()),
            "have-been-full" => return Ok(self.have_been_full()),
            "waited-for-disk" => return Ok(self.waited_for_disk()),
            "copies" => return self.copies(args),
            "inspect" => return Ok(self.inspect(args.node(everyone)?)),
            "recycling" => return self.recycling(nodes),
            "verdict" => return Ok(self.verdict()),
            "fence" => self.fence(nodes, args.nodes_in("reaching", everyone).unwrap_or(nodes))?,
            "recover" => return self.recover(nodes),
            "recover-once" => return self.recover_once(args, nodes),
            "accept-few-copies" => world.accepts_few_copies = true,
            "dry-run" => return self.dry_run(nodes),
            "look-for-room" => return self.look_for_room(nodes),
            "call-roll" => return self.call_roll(nodes),
            "absent-learners" => return self.absent_learners(nodes),
            "unheard-keepers" => return self.unheard_keepers(nodes),
            "gone" => self.gone = nodes,
            "plan-recovery" => return self.plan_recovery(nodes),
            "accept-that-plan" => return self.accept_that_plan(nodes),
            "recover-partly" => {
                _ =
                    self.recover_partly(nodes, args.nodes_in("reaching", everyone).ok_or("reaching whom?")?)?
            }
            "replace" => return self.replace(args),
            "depart" => return self.depart(args.node(everyone)?, args.time("within")?),
            "add" | "promote" | "remove" => return self.change(args),
            "add-keeper" | "remove-keeper" => return self.change_keepers(args),
            "relabel" => self.relabel(args.node(everyone)?, args)?,
            "announce-stop" => world.announce_stops(nodes)?,
            "settle-keepers" => self.settle_keepers()?,
            "keepers" => return self.keepers(),
            "declare" => world.setup.declare_as_told(nodes, args),
            "safe-keepers" => return self.safe_keepers(),
            "caught-keepers" => {
                let caught =
                    world.setup.keepers.filter(|it| world.status(it).is_some_and(|it| it.drops_syncs));
                return Ok(format!("keepers on record: {caught:?}"));
            }
            "backstops" => return self.backstops(),
            "ready-backstops" => return Ok(self.ready_backstops()),
            "on-keepers" => return Ok(format!("{:?} are on keepers", world.those(|it| it.on_keepers))),
            "upgrade" => self.restart_with(NEW_PROGRAM, nodes)?,
            "roll-back" => self.restart_with(self.world.setup.program, nodes)?,
            "finalize" => return self.finalize(args, nodes),
            "versions" => return Ok(self.versions()),
            "members" => return self.members(),
            "fill" => self.fill(
                args.number("puts")?.ok_or("how many puts?")?,
                args.number("bytes")?.unwrap_or(284),
                args.number("keys")?.unwrap_or(8),
            )?,
            "churn" => return self.churn(args, nodes),
            "follow-log" => return self.follow_log(args),
            "links-accept" => world.network.most_bytes = args.number("bytes")?.map(|bytes| bytes as usize),
            "wait" => world.run_for(humantime::parse_duration(args.words().next().ok_or("how long?")?)?)?,
            "traffic" => {
                let before = world.network.sent;
                world.run_for(std::time::Duration::from_secs(1))?;
                return Ok(format!(
                    "{} 200 messages a second",
                    if world.network.sent - before < 200 { "under" } else { "over" }
                ));
            }
            "until" => self.until(args)?,
            "next-start-with" => self.change_settings(args)?,
            "restart" => world.start_all(nodes)?,
            "restart-repeatedly" => {
                let every = args.time("every")?.ok_or("how often?")?;
                world.restart_repeatedly(args.node(everyone)?, args.has("power-loss"), every)?;
                return Ok("writes went on".into());
            }
            "freeze-repeatedly" => {
                let (awake, frozen) = args.time("awake")?.zip(args.time("frozen")?).ok_or("for how long?")?;
                world.freeze_repeatedly(args.node(everyone)?, awake, frozen)?;
                return Ok("writes went on".into());
            }
            "deafen-repeatedly" => {
                let (hears, deaf) = args.time("hears")?.zip(args.time("deaf")?).ok_or("for how long?")?;
                let mute_to = args.nodes_in("mute-to", everyone).unwrap_or_default();
                world.deafen_repeatedly(args.node(everyone)?, mute_to, [hears, deaf])?;
                return Ok("writes went on".into());
            }
            "fail-in-turn" => {
                world.fail_in_turn(
                    nodes,
                    args.has("handing-over"),
                    args.time("every")?.ok_or("how often?")?,
                )?;
                return Ok("writes went on".into());
            }
            "serve-beside" if args.has("counting-open-bugs") => {
                let failure = world.serve_beside(nodes, true).err().map(|stop| stop.to_string());
                let failure = failure.as_deref().and_then(|it| it.split(": n").next());
                return Ok(format!(
                    "met {:?}, and then: {}",
                    world.open_bugs,
                    failure.unwrap_or("no failure")
                ));
            }
            "serve-beside" => {
                world.serve_beside(nodes, false)?;
                return Ok("writes went on".into());
            }
            "demand-quick-writes" => {
                (0..args.number("times")?.ok_or("how many times?")?)
                    .try_for_each(|_| world.writes_stay_quick())?;
                return Ok("writes were quick".into());
            }
            "partition" => world.network.isolate(nodes, machines),
            "cut" => {
                let far = args.nodes_in("from", machines).ok_or("from whom?")?;
                world.network.isolate(nodes, nodes.union(far));
            }
            "slow-link" => world.network.distant = (nodes, args.time("by")?.ok_or("by how much?")?),
            "narrow-link" => {
                let nodes = nodes.union(world.leader().filter(|_| args.has("leader")).into_iter().collect());
                world.network.narrow = (nodes, args.number("rate")?.ok_or("at what rate?")? as u32)
            }
            "blame-own-link" => {
                return Ok(format!(
                    "{:?} blame their own links",
                    world.those(|it| it.slow_link_ago_s.is_some())
                ));
            }
            "load" => {
                world.setup.load.pause = args.time("pause")?.ok_or("with what pause?")?;
                world.clients.winding_down = false;
            }
            "deliver-late" => {
                for packet in world.network.release(nodes, 100, &mut world.rng) {
                    world.deliver(packet.to, Input::Message(packet));
                }
            }
            "heal" => world.calm(),
            "late-jobs" => world.setup.timing.job = args.time("by")?.ok_or("by how much?")?,
            "late-checkpoints" => world.setup.timing.crowding = args.time("by")?.ok_or("by how much?")?,
            "budget" => {
                let bytes_per_second = args.number("rate")?.ok_or("at what rate?")?;
                world[args.node(everyone)?].budget = Budget { bytes_per_second, ..Default::default() };
            }
            "lead" => self.lead(args.node(everyone)?)?,
            "transfer-leadership" => {
                self.transfer_leadership(args.number("times")?.ok_or("how many times?")?)?
            }
            _ => nodes.iter().try_for_each(|member| self.harm(member, args))?,
        }
        Ok(String::new())
    }
}
