# Bugs in `caulk recover`

These were found while [forced recovery](../forced-recovery.md) was being built, up to 0785927.

## Found by running it

- On real processes, `recover` refused a stuck cluster as "recovering by itself", because a node that has just started
  takes 300 ms to name whom it waits for. It now asks again for two seconds, and it acts only if a second look, a second
  later, agrees.
- In the simulator (1 of 4,000 seeds), one forced recovery followed another in vain. The only checkpoint lay above the
  commit that its holder knew of, so it was offered to no one, and no leader could arise to commit it. What a forced
  recovery keeps is now committed by it.
- One seed in a run of 10 million crashes never resumed. A member's first fetch reached its source just before the news
  of the recovery did, and was dropped. The silence counted as a refusal, so the member said `waiting`, and the operator
  ran `recover` again. A member now asks again once it has passed the news on.

## Held, and not offered

`recover` can keep only what some node offers. After seed 3038253 lost a whole state that way, we asked what else a node
holds and does not offer. Each case has a script that fails without its cure.

| Held, and not offered | Now |
|---|---|
| Chunks in a file with no manifest, which the metadata no longer lists. It was deleted at boot, and the simulator's oracle, looking at the disks afterwards, called the refusal correct | Kept until a peer names it, or the node serves |
| Entries past a long gap, since only a verdict of loss brought on a second look | Being halted by `recover` does too |
| The state in memory of a node that has opened its disk again, and does not yet know which log to recover | Written out all the same |
| A damaged checkpoint past a hole, deleted for an older one while no peer was in reach | Kept while the hole lasts |
| The older checkpoint, deleted by a forced recovery that rested on a newer one with unnoticed damage. The second recovery kept nothing | All are read first |
