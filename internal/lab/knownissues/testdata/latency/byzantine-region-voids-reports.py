#!/usr/bin/env python3
"""With 1% loss and 20 producers, a voting third that holds a region and withholds large blocks delays a few transfers beyond 12 s."""

from simulated_attack import report_attack_latency

report_attack_latency("false-region-voting-large", 20)
