# Runs of the datagram prototype on nodes

**Status:** The raw results of [the prototype](datagram-prototype.md), on release 0.3.0.

Every completed run on real packets with `--submit client`, over its main phase of 40 or 45 s. Up to three runs shared five cores. A lateness above 30 ms means that
the harness lacked CPU time. Rate controller 3 is that of `congestion.go`; controller 2 reduced its rate after a single lossy sample with a queue.

| Nodes | Rate | Scenario | Network | Transport | Controller | Seed | p50 s | p99 s | Max s | Failed % | TCP MB | UDP MB | Lateness p99 ms | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | 140 | harsh-byzantine, unreported-large | 1% | TCP |  | 1 | 3.119 | 5.087 | 6.019 | 0.0 | 2136 | 0 | 51 | 0 |
| 10 | 140 | harsh-byzantine, unreported-large | 1% | datagrams | 3 | 1 | 1.894 | 2.947 | 3.831 | 0.0 | 294 | 2517 | 118 | 0 |
| 10 | 2000 | harsh | 1% | TCP |  | 1 | 3.449 | 4.863 | 5.327 | 0.0 | 963 | 0 | 17 | 0 |
| 10 | 2000 | harsh | 1% | TCP |  | 2 | 3.371 | 4.807 | 5.259 | 0.0 | 995 | 0 | 29 | 0 |
| 10 | 2000 | harsh | 1% | datagrams | 2 | 1 | 1.662 | 2.175 | 2.553 | 0.0 | 98 | 935 | 10 | 0 |
| 10 | 2000 | harsh | 1% | datagrams | 2 | 2 | 1.951 | 2.997 | 3.635 | 0.0 | 101 | 945 | 21 | 0 |
| 10 | 2000 | harsh | 1% | datagrams | 3 | 1 | 1.867 | 2.867 | 3.565 | 0.0 | 102 | 937 | 31 | 0 |
| 10 | 2000 | harsh | 5% | TCP |  | 1 | 8.439 | 24.591 | 26.095 | 0.0 | 4225 | 0 | 40 | 0 |
| 10 | 2000 | harsh | 5% | TCP |  | 2 | 5.695 | inf | inf | 5.0 | 1297 | 0 | 6 | 0 |
| 10 | 2000 | harsh | 5% | TCP |  | 3 | 10.103 | inf | inf | 6.7 | 3803 | 0 | 65 | 0 |
| 10 | 2000 | harsh | 5% | datagrams | 2 | 1 | 1.691 | 2.209 | 2.649 | 0.0 | 100 | 956 | 14 | 0 |
| 10 | 2000 | harsh | 5% | datagrams | 2 | 2 | 1.958 | 3.033 | 3.879 | 0.0 | 97 | 985 | 25 | 0 |
| 10 | 2000 | harsh | 5% | datagrams | 3 | 1 | 1.767 | 2.465 | 3.471 | 0.0 | 99 | 970 | 20 | 0 |
| 10 | 2000 | harsh | bursts | TCP |  | 1 | 2.665 | 5.587 | 6.999 | 0.0 | 1238 | 0 | 282 | 0 |
| 10 | 2000 | harsh | bursts | TCP |  | 2 | 2.051 | 3.361 | 3.693 | 0.0 | 1628 | 0 | 10 | 0 |
| 10 | 2000 | harsh | bursts | TCP |  | 3 | 2.553 | 4.151 | 5.439 | 0.0 | 1258 | 0 | 92 | 0 |
| 10 | 2000 | harsh | bursts | datagrams | 2 | 1 | 2.431 | 3.821 | 4.367 | 0.0 | 243 | 2525 | 66 | 0 |
| 10 | 2000 | harsh | bursts | datagrams | 2 | 2 | 2.135 | 3.791 | 7.031 | 0.0 | 279 | 2933 | 74 | 0 |
| 10 | 2000 | harsh | bursts | datagrams | 3 | 1 | 2.521 | 3.981 | 4.923 | 0.0 | 233 | 2521 | 94 | 0 |
| 10 | 2000 | harsh | no loss | TCP |  | 1 | 1.819 | 2.769 | 3.585 | 0.0 | 732 | 0 | 26 | 0 |
| 10 | 2000 | harsh | no loss | TCP |  | 2 | 1.786 | 2.717 | 3.501 | 0.0 | 735 | 0 | 6 | 0 |
| 10 | 2000 | harsh | no loss | datagrams | 2 | 1 | 1.826 | 2.707 | 3.501 | 0.0 | 98 | 939 | 18 | 0 |
| 10 | 2000 | harsh | no loss | datagrams | 2 | 2 | 1.691 | 2.197 | 2.579 | 0.0 | 100 | 922 | 14 | 0 |
| 10 | 2000 | harsh | no loss | datagrams | 3 | 1 | 1.793 | 2.655 | 3.851 | 0.0 | 99 | 937 | 21 | 0 |
| 10 | 2000 | harsh-byzantine | 1% | TCP |  | 1 | 10.871 | inf | inf | 8.2 | 5611 | 0 | 141 | 0 |
| 10 | 2000 | harsh-byzantine | 1% | datagrams | 2 | 1 | 19.551 | inf | inf | 19.9 | 2192 | 4247 | 89 | 0 |
| 10 | 2000 | harsh-byzantine | 1% | datagrams | 3 | 1 | 49.343 | inf | inf | 44.1 | 4528 | 4753 | 146 | 0 |
| 10 | 2000 | harsh-byzantine, evasive-flip | 1% | TCP |  | 1 | 4.703 | 9.215 | 11.551 | 0.0 | 1192 | 0 | 31 | 0 |
| 10 | 2000 | harsh-byzantine, evasive-flip | 1% | datagrams | 3 | 1 | 2.457 | 3.923 | 4.631 | 0.0 | 212 | 2133 | 103 | 0 |
| 10 | 2000 | harsh-crash | 1% | TCP |  | 1 | 4.167 | 8.831 | 9.399 | 0.0 | 793 | 0 | 14 | 0 |
| 10 | 2000 | harsh-crash | 1% | TCP |  | 2 | 4.195 | 6.683 | 7.675 | 0.0 | 785 | 0 | 16 | 0 |
| 10 | 2000 | harsh-crash | 1% | datagrams | 2 | 1 | 1.646 | 2.181 | 3.009 | 0.0 | 80 | 726 | 8 | 0 |
| 10 | 2000 | harsh-crash | 1% | datagrams | 2 | 2 | 1.713 | 2.401 | 2.779 | 0.0 | 76 | 738 | 13 | 0 |
| 10 | 2000 | harsh-crash | 1% | datagrams | 3 | 1 | 1.893 | 2.801 | 4.191 | 0.0 | 78 | 749 | 25 | 0 |
| 10 | 2000 | harsh-crash | 1% | datagrams on all paths | 2 | 1 | 1.72 | 2.347 | 3.081 | 0.0 | 1 | 841 | 10 | 0 |
| 10 | 2000 | harsh-crash | 1% | datagrams, no parity | 2 | 1 | 3.735 | 5.727 | 7.035 | 0.0 | 144 | 597 | 15 | 0 |
| 10 | 2000 | harsh-crash | 1% | small datagrams only | 2 | 1 | 4.147 | 6.543 | 8.271 | 0.0 | 737 | 65 | 8 | 0 |
| 10 | 2000 | harsh-crash | 1%, 40 Mbit/s, jitter 10 ms | TCP |  | 1 | inf | inf | inf | 74.9 | 1823 | 0 | 5 | 0 |
| 10 | 2000 | harsh-crash | 1%, 40 Mbit/s, jitter 10 ms | datagrams | 2 | 1 | inf | inf | inf | 79.2 | 197 | 1709 | 6 | 0 |
| 10 | 2000 | harsh-crash | 1%, 40 Mbit/s, jitter 10 ms | datagrams | 3 | 1 | inf | inf | inf | 86.0 | 209 | 3265 | 7 | 0 |
| 10 | 2000 | harsh-crash | 1%, 40 Mbit/s, jitter 10 ms | datagrams, `hasPacketLoss` forced | 3 | 1 | inf | inf | inf | 82.4 | 111 | 2217 | 14 | 0 |
| 10 | 2000 | harsh-crash | 1%, CUBIC | datagrams | 2 | 1 | 1.775 | 2.505 | 3.069 | 0.0 | 64 | 765 | 13 | 0 |
| 10 | 2000 | harsh-crash | 1%, UDP blocked mid-run | datagrams | 2 | 1 | 4.843 | 12.439 | inf | 0.2 | 581 | 434 | 16 | 0 |
| 10 | 2000 | harsh-crash | 1%, UDP blocked mid-run | datagrams | 3 | 1 | 4.343 | 12.375 | inf | 0.3 | 543 | 430 | 20 | 0 |
| 10 | 2000 | harsh-crash | 5% | TCP |  | 1 | 40.223 | inf | inf | 44.0 | 1452 | 0 | 12 | 0 |
| 10 | 2000 | harsh-crash | 5% | TCP |  | 2 | inf | inf | inf | 53.7 | 1254 | 0 | 5 | 0 |
| 10 | 2000 | harsh-crash | 5% | datagrams | 2 | 1 | 1.636 | 2.185 | 3.035 | 0.0 | 79 | 763 | 7 | 0 |
| 10 | 2000 | harsh-crash | 5% | datagrams | 2 | 2 | 1.699 | 2.405 | 3.081 | 0.0 | 74 | 781 | 11 | 0 |
| 10 | 2000 | harsh-crash | 5% | datagrams | 3 | 1 | 1.742 | 2.355 | 3.053 | 0.0 | 78 | 777 | 16 | 0 |
| 10 | 2000 | harsh-crash | 5% | datagrams, no parity | 2 | 1 | 4.827 | 8.431 | 9.111 | 0.0 | 146 | 680 | 21 | 0 |
| 10 | 2000 | harsh-crash | 5% | small datagrams only | 2 | 1 | 33.535 | inf | inf | 36.4 | 3702 | 61 | 303 | 0 |
| 10 | 2000 | harsh-crash | bursts | TCP |  | 1 | 3.327 | 8.295 | 9.967 | 0.0 | 1073 | 0 | 119 | 0 |
| 10 | 2000 | harsh-crash | bursts | TCP |  | 2 | 2.885 | 6.027 | 7.131 | 0.0 | 1012 | 0 | 5 | 0 |
| 10 | 2000 | harsh-crash | bursts | TCP |  | 3 | 2.459 | 4.807 | 5.463 | 0.0 | 1285 | 0 | 15 | 0 |
| 10 | 2000 | harsh-crash | bursts | datagrams | 2 | 1 | 1.946 | 3.401 | 4.467 | 0.0 | 164 | 1910 | 42 | 0 |
| 10 | 2000 | harsh-crash | bursts | datagrams | 2 | 2 | 3.351 | 12.679 | inf | 1.0 | 125 | 1442 | 25 | 0 |
| 10 | 2000 | harsh-crash | bursts | datagrams | 3 | 1 | 2.013 | 3.223 | 4.235 | 0.0 | 169 | 1877 | 64 | 0 |
| 10 | 2000 | harsh-crash | bursts | datagrams | 3 | 2 | 2.107 | 3.887 | 4.795 | 0.0 | 165 | 2230 | 81 | 0 |
| 10 | 2000 | harsh-crash | bursts | datagrams, `hasPacketLoss` forced | 3 | 2 | 1.909 | 3.351 | 4.187 | 0.0 | 91 | 796 | 23 | 0 |
| 10 | 2000 | harsh-crash | bursts | datagrams, no delayed parity | 2 | 1 | 1.962 | 3.655 | 4.507 | 0.0 | 180 | 1886 | 51 | 0 |
| 10 | 2000 | harsh-crash | no loss | TCP |  | 1 | 1.794 | 3.267 | 3.699 | 0.0 | 633 | 0 | 17 | 0 |
| 10 | 2000 | harsh-crash | no loss | TCP |  | 2 | 1.778 | 3.013 | 3.543 | 0.0 | 646 | 0 | 8 | 0 |
| 10 | 2000 | harsh-crash | no loss | datagrams | 2 | 1 | 1.741 | 2.559 | 3.291 | 0.0 | 79 | 735 | 15 | 0 |
| 10 | 2000 | harsh-crash | no loss | datagrams | 2 | 2 | 1.739 | 2.509 | 3.089 | 0.0 | 78 | 740 | 13 | 0 |
| 10 | 2000 | harsh-crash | no loss | datagrams | 3 | 1 | 1.839 | 2.741 | 3.425 | 0.0 | 80 | 741 | 25 | 0 |
| 25 | 1000 | harsh-crash | 1% | TCP |  | 1 | 5.099 | 6.927 | 7.827 | 0.0 | 1208 | 0 | 11 | 0 |
| 25 | 1000 | harsh-crash | 1% | datagrams | 3 | 1 | 1.717 | 2.531 | 3.489 | 0.0 | 168 | 1829 | 24 | 0 |
| 50 | 500 | harsh-crash | 1% | datagrams | 2 | 1 | inf | inf | inf | 85.4 | 2740 | 5730 | 79 | 0 |

One run has no report: `harsh-byzantine` at 1% on datagrams with `hasPacketLoss` forced carried 11 GB, refused 7,032 transfers, and timed out after 200 s.
