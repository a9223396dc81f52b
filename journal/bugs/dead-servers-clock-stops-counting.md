# `dead-servers-clock-stops-counting`

**Found by** a review of the limits in the promises.

**How it showed.** Three clocks of seven were 20 minutes ahead, and two of the other servers died. A lock of five minutes then expired at once.

**Cause.** A server lost its say in the time together with its vote, so the three were a majority of five.

**Fix.** A server keeps its say until an operator drains it. That alone would stop every request with an id or an expiry once half of the servers had died one after another, which a group otherwise survives.
So the others are enough, if [they all answer](deaths-let-the-first-clocks-decide.md) and agree with the machine that asks. To be wrong then, every clock that the caller can consult must be wrong alike.

The first version needed an answer from every voter. But a group's last dead servers keep their votes, and an independent test found that the time then stopped with every clock right. `MostServersDieAndTheRestAgree` now goes that far, and was seen to fail on that version.

**Cost.** If dead servers and wrong clocks together are half, those requests wait until a server is restarted or drained, or the clock is set. With half of the servers dead, a client whose own clock is wrong waits too.

**Tests.** The stories `WrongClocksOutliveRightOnes` and `OnlyServersWithWrongClocksAreLeft` were seen to fail before the fix. `MostServersDieAndTheRestAgree` guards the exception. The mutant is `dead_servers_have_no_say`.
