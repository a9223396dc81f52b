# `few-descriptors-go-to-unused-groups`

**Found by** a review of [the fix that has clients ask all groups](bug-no-keeper-fails-the-first-get.md), which caused it.

**How it showed.** With eight groups and a limit of 16 open files, 12 of 16 clients could not put their one key. In 0.3.0 they all could.

**Cause.** The polls of groups that no request needs took descriptors, and gave none up.

**Fix.** They give them up when a request lacks one. [Lone requests](lone-requests.md#descriptors) has the options.

**Test.** The script.
