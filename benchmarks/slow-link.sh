#!/usr/bin/env bash
# Kills a server while every link is slow, four times, and prints the longest waits of the large and the small
# requests. The goal is half of the promised 10 s, and the exit code is 1 if that is missed. It needs the tests built.
set -euo pipefail

"$(dirname "$0")/../build/release/bin/faults_test" --gtest_filter='*SlowLink*' | awk '
  /\[ RUN/ { print $NF }
  /longest wait/ { print "  " $0; if ($(NF - 1) >= 5000) missed = 1 }
  END { exit missed }'
