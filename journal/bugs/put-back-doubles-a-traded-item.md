# `put-back-doubles-a-traded-item`

**Found by** an independent test.

**How it showed.** `restore --at` gave Ann back a sword that she had sold to Bo, who kept it too.

**Cause.** It read nothing that came after that time.

**Fix.** It reads the later decisions in the archive (`archive/undone.cpp`), and needs `--allow-torn` if one has changed both a chosen key and another. It names the others.

**Test.** The script.
