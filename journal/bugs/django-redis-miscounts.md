# `django-redis-miscounts`

**Found by** an independent test of the gateway.

**How it showed.** While the servers were paused, django-redis lost 51 to 177 acknowledged increments. Plain crashes miscounted too.

**Cause.** It takes any `ResponseError` from its `incr` script for a value of the wrong type, and then adds with a `GET` and a `SET`.

**Fix.** The gateway knows its two scripts by their text, and answers their failures in forms that redis-py raises as other exceptions. "Not applied" becomes `LOADING`. "Unknown" becomes a line that is not RESP, since that is the only failure after which redis-py never sends a command again.

| option | why not |
|---|---|
| Give each script a request id, and repeat it inside the gateway. | A key holds 4,096 ids for ten minutes, and counters are the hot keys. An outage would still end in an error. |
| Answer every script's failure that way. | Other clients send a whole pipeline again after `LOADING`, and rely on the documented errors. |
| Close the connection. | redis-py may send the command again, and count twice. |

**Cost.** A release of django-redis that rewrites those scripts is not recognised. With `IGNORE_EXCEPTIONS`, an unknown increment still raises.

**Tests.** The script, with and without `--crash`, and `Django.AnIncrementThatFailsRaises`.
