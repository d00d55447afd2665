#!/usr/bin/env python3
"""On TCP with 1% loss and 25 producers, a third that withholds large blocks and echoes preferences delays a few transfers beyond 12 s."""

from simulated_attack import report_attack_latency

report_attack_latency("boundary-echoed", 25)
