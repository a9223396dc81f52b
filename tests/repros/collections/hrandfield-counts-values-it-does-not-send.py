#!/usr/bin/env python3
# Marks: open
"""An HRANDFIELD that asks only for names is answered, however large the values behind those names are.

The check of the reply's size adds up whole entries. So 1,000 draws among five maps of 100 kB, which make a
reply of 10 kB, are refused as over 64 MiB, by the gateway and by the library. In the control the maps have 10
kB.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate_with_package, verdict

tessera = isolate_with_package()
with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    game = Resp(cluster.gateway())
    for n in range(5):
        assert game("HSET", "maps", f"map{n}", "m" * (10_000 if CONTROL else 100_000)) == 1
    answers = [game("HRANDFIELD", "maps", -1000)]
    with tessera.Client(str(cluster.dir / "cluster.toml")) as client:
        try:
            answers.append(client.command("hrandfield", "maps", -1000))
        except tessera.Error as error:
            answers.append(str(error))
told = [f"{len(each)} names" if isinstance(each, list) else each for each in answers]
verdict(told == ["1000 names"] * 2, f"the gateway gave '{told[0]}', and the library '{told[1]}'")
