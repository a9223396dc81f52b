# One group and four, on separate machines

**The question.** One machine runs out of cores before it has loaded one group, so it cannot say whether four groups carry four times as much. Do they reach 85% of that, with the main job's keys and with placed ones? What binds, and is a crash at 70% of the top rate over in 10 s when the links are real?

The smallest cluster that answers it has four groups of ten servers, with enough keepers and client machines to saturate them. It starts as one group, and the others are added only once that has been measured.
