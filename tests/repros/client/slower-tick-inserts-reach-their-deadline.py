#!/usr/bin/env python3
"""A game that polls every 1.5 s, and inserts 500 keys in each tick, has every put applied.

The control polls every 16 ms.
"""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("slow-tick-inserts-reach-their-deadline.py")), {"TICK_MS": 1500})
