# `empty-prefix-takes-every-key-back`, `restore-spools-any-input` and `trickle-holds-a-handshake`

**Found by** reviews of restores and archivers. Each test is in `tests/archive/bad_input_test.cpp`, and was seen to fail before its fix.

| how it showed | cause | fix | cost |
|---|---|---|---|
| `restore --overwrite --prefix "$PLAYER"` with the variable unset took every key back, and deleted all newer ones. | The empty prefix matched everything. | It is refused. | Whoever means every key says `--all`. |
| `restore -` filled `$TMPDIR` with input that was no backup. | It read the header last. | It checks the header as soon as that has come. | None. |
| A peer without the secret held a connection for 5 s with each byte. | Any byte renewed the pipe's patience. | None does until the proof is whole. | None. |
