# `throttle-refuses-a-light-load`

**Found by** the project's own tests, on a busy machine.

**How it showed.** A program that followed the manual of 0.1.0 had gets refused as busy with a dozen in flight. The library hid that by exempting programs whose options had the old size, so the same program broke when it was compiled again.

**Cause.** The throttle refused whatever came between two batches as soon as replies were 5 ms late, which any busy machine causes. One stall of half a second also set a limit on requests in flight.

**Fix.** Requests between two batches are held and not refused, for at most half their timeout, and that time counts towards a get's deadline. The limit on requests in flight needs two slow reads in succession. The exemption is gone.

**Cost.** Under overload an accepted request can wait out a gap of up to 750 ms, where it used to be refused at once.

**Tests.** The stories `AnOverloadedHomeIsGivenARest`, `ATickThatComesInAGapKeepsItsDeadline` and `AClientThatLacksAProcessorAcceptsLess`. They used to demand refusals, and now demand holds.

**A second cause** showed in a test of the gateway. A link took the kernel's round trip for its quickest reply. Behind a relay that is nearly zero, so a link of 40 ms passed for a queue of 40 ms, and an idle cluster got gaps of 500 ms. The welcome now says whether the path is direct, and only then does the kernel's figure count. `Encrypting.TellsWhetherTheKernelSeesTheWholePath` and the script `steady-reads-wait-for-a-lull` cover it.
