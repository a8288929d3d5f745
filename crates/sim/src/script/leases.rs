//! The commands for a lease. A story follows one at a time.

use super::args::{Args, Result};
use super::calls::refusal;
use super::story::Story;
use crate::clients::{linearizable, signed};
use crate::dice::millis;
use crate::nodes::NodeSet;
use caulk_node::kv::{Command, LeaseId, Margin, Op, Outcome, Put};
use caulk_node::{Reply, Request};

impl Story {
    /// `grant` a lease with a `ttl`, which may be `holding` a member, or `renew` it.
    /// With `unawaited`, the story goes on, until it asks for the `reply`.
    pub fn promise(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let began = self.world.now;
        self.ask_for_promise(args, nodes)?;
        let reply = if args.has("unawaited") { String::new() } else { self.reply(args)? };
        Ok(self.lateness(args, began)?.unwrap_or(reply))
    }

    /// `grant-many`: a `count` of leases, of which the story follows the last.
    pub fn grant_many(&mut self, args: &Args, nodes: NodeSet) -> Result {
        for sent in 1..=args.number("count")?.ok_or("how many?")? {
            self.ask_for_promise(args, nodes)?;
            if sent % 500 == 0 {
                self.world.run_for(millis(5))?;
            }
        }
        self.reply(args)
    }

    /// `keep-alive`: a `count` of renewals, one `every` so often, which may add so many `entries` to the log.
    pub fn keep_alive(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (before, most) = (self.leaders_end()?, args.number("entries")?.ok_or("in how many entries?")?);
        for _ in 0..args.number("count")?.ok_or("how many?")? {
            self.world.run_for(args.time("every")?.ok_or("how often?")?)?;
            let answer = self.promise(args, nodes)?;
            if !answer.ends_with(" s") || answer.ends_with(" 0 s") {
                return Ok(answer);
            }
        }
        let entries = self.leaders_end()? - before;
        Ok(if entries <= most {
            "it was kept alive, with few entries".into()
        } else {
            format!("it took {entries} entries")
        })
    }

    /// `renewals-wait`: for some `time`, a member says that renewals wait so long there that they come `late`.
    pub fn tell_of_waiting_renewals(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (late, time) =
            args.time("late")?.zip(args.time("time")?).ok_or("how late, and for what time?")?;
        let (member, until) = (self.server(nodes)?, self.world.now + time);
        while self.world.now < until {
            self.send(member, Request::Kv { command: Command::renewals_wait(late), serializable: false });
            self.world.run_for(millis(125))?;
        }
        Ok(String::new())
    }

    fn ask_for_promise(&mut self, args: &Args, nodes: NodeSet) -> Result<()> {
        let (lease, command) = match (args.time("ttl")?, self.lease) {
            (Some(ttl), _) => {
                self.world.clients.longest_ttl = self.world.clients.longest_ttl.max(ttl);
                let held =
                    args.nodes_in("holding", self.world.setup.everyone()).and_then(|it| it.iter().next());
                let slot = args.number("slot")?.unwrap_or(0) as usize;
                let hold = held.map(|member| caulk_node::hold_leases(&self.world[member].address)[slot]);
                let lease = LeaseId(hold.unwrap_or(self.world.clients.next_id().0 as i64 + 1));
                (lease, Command::Grant { lease, ttl_seconds: ttl.as_secs() as i64 })
            }
            (None, last) => {
                last.map(|(lease, _)| (lease, Command::Renew(lease, Margin::NONE))).ok_or("with what ttl?")?
            }
        };
        let member = self.server(nodes)?;
        let id = self.send(member, Request::Kv { command, serializable: false });
        self.promised = Some((lease, member, id));
        Ok(())
    }

    /// Waits for the answer to the last `grant` or `renew`.
    pub fn reply(&mut self, args: &Args) -> Result {
        let (lease, member, id) = self.promised.take().ok_or("to what?")?;
        self.await_answer(member, id)?;
        self.lease = Some((lease, self.world.now));
        let answer = match self.world.clients.answer(id).ok_or("no answer")? {
            Ok(Reply::Kv(response)) => match response.outcome {
                Outcome::Granted { ttl_seconds, .. } | Outcome::Renewed { ttl_seconds } => {
                    format!("{ttl_seconds} s")
                }
                _ => return Err("the answer is of the wrong kind".into()),
            },
            Ok(_) => return Err("the answer is of the wrong kind".into()),
            Err(error) => refusal(error),
        };
        Ok(format!("{}: {answer}", args.0.name))
    }

    /// `put-leased`: attaches a key to the lease.
    pub fn put_leased(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (key, (lease, _)) = args.get("key").zip(self.lease).ok_or("which key, and which lease?")?;
        let value = signed(self.world.clients.next_id(), b"leased");
        let put = Put { key: key.to_owned().into(), value, lease, ..Put::default() };
        let id = self.call(self.server(nodes)?, linearizable(Op::Put(put)))?;
        let answer = self.world.clients.answer(id).ok_or("no answer")?;
        Ok(format!("put {key}: {}", answer.as_ref().map_or_else(refusal, |_| "acknowledged".into())))
    }

    /// `lease-many`: attaches a `count` of keys, whose names are of some `length` and begin with `held`.
    pub fn lease_many(&mut self, args: &Args, nodes: NodeSet) -> Result<()> {
        let (count, length) =
            args.number("count")?.zip(args.number("length")?).ok_or("how many, and how long?")?;
        let (member, (lease, _)) = (self.server(nodes)?, self.lease.ok_or("to which lease?")?);
        for number in 0..count {
            let key = format!("{:.<1$}", format!("held{number:04}"), length as usize).into();
            let value = signed(self.world.clients.next_id(), b"");
            self.call(member, linearizable(Op::Put(Put { key, value, lease, ..Put::default() })))?;
        }
        Ok(())
    }

    /// Waits for the end of the lease, which must come `after` so long from the last reply, and `within` so long.
    pub fn expiry(&mut self, args: &Args) -> Result {
        let (lease, answered) = self.lease.ok_or("there is no lease")?;
        let (after, within) = args.time("after")?.zip(args.time("within")?).ok_or("when?")?;
        while self.world.clients.has_lease(lease) && self.world.now <= answered + within {
            self.world.run_for(millis(5))?;
        }
        Ok(match self.world.now - answered {
            lasted if lasted < after => format!("it has ended after only {lasted:?}"),
            lasted if lasted > within => "it lives on".into(),
            _ => "it ends in time".into(),
        })
    }
}
