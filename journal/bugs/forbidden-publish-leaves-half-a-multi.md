# `forbidden-publish-leaves-half-a-multi`

**Found by** an independent test. A review had just met it too.

**How it showed.** A `MULTI` with a `PUBLISH` that its user may not send paid the order, and had `NOPERM` among its replies. Redis aborts it.

**Cause.** The channel was checked only as the command ran.

**Fix.** `Rights::refusal` checks it as the command arrives, which spoils the `MULTI`.

**Tests.** `WithUsers.ChannelsHaveThePrefixToo`, and the script.
