#!/usr/bin/env python3
"""A failover of 8 s ends within 10 s although the servers pause for 1.5 s in its midst.

It is busy-keeper-yields-in-a-failover with that pause, which the control leaves out.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("busy-keeper-yields-in-a-failover.py")
os.execv(sys.executable, [sys.executable, "-B", script, *([] if "--control" in sys.argv else ["--pause"])])
