# firewall-in-a-restore-drops-sound-lists

**Found by** an independent test of 0.5.0.

**How it showed.** A firewall rejected two servers just after a restore's scan for lost pages. The restore deleted half of 40 sound lists, and exited with 0.

**Cause.** A get gave the same cause for a record that a keeper has given up, and for one whose servers refuse connections. The restore took either for a lost page.

**Fix.** The second has a cause of its own, `kServersGone`, at which the restore stops and changes nothing.

**Tests.** The script of this name.
