# What the fixes after 0.2.0 cost a healthy network

Commit 42e0c8e (0.2.0) and commit eaa8ff3 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores:

    lindqvist-lab bench --scenario steady --nodes 10 --duration 25s --accounts 100000

| At 8,000 transfers/s | 42e0c8e | eaa8ff3 |
|---|---|---|
| p50, s | 0.68, 0.68, 0.66 | 0.68, 0.68, 0.69 |
| p99 of the worst region, s | 0.98, 0.97, 0.98 | 0.98, 0.98, 0.97 |
| CPU per transfer, mean node, µs | 44.9, 43.1, 39.7 | 48.9, 40.6, 44.4 |
| Peak resident memory, MiB | 233, 228, 228 | 241, 243, 239 |

The median CPU is 3% higher, which is inside the range of 0.2.0's runs. Memory is 5% higher. No run had a violation.

This load uses the root token, and has no retries, files or rejections. The costs on those paths, and the refusals that replace wrong
answers, are in each bug's entry.

## With protocol version 3

The same method, with commit 37c2b81, whose new ledgers use version 3:

| At 8,000 transfers/s | 42e0c8e | 37c2b81 |
|---|---|---|
| p50, s | 0.67, 0.67, 0.68 | 0.68, 0.68, 0.68 |
| p99 of the worst region, s | 0.97, 0.97, 0.97 | 0.98, 0.98, 0.98 |
| CPU per transfer, mean node, µs | 41.0, 40.3, 40.9 | 50.6, 52.4, 50.5 |
| Peak resident memory, MiB | 232, 229, 234 | 250, 250, 248 |

CPU is 24% higher and memory 8%. No run had a violation. The CPU was not profiled; the key agreements of verifiable memos are the first suspect.

The same method with commit 5020d75. The first run of 42e0c8e and the second of 5020d75 had 6 to 7% of steal time.

| At 8,000 transfers/s | 42e0c8e | 5020d75 |
|---|---|---|
| p99 of the worst region, s | 1.05, 0.99, 0.97 | 0.99, 1.00, 0.98 |
| CPU per transfer, mean node, µs | 66.1, 41.5, 39.0 | 49.8, 61.5, 52.4 |
| Peak resident memory, MiB | 237, 230, 230 | 249, 241, 250 |

The same method with commit 1d4b3e4. The medians are 32% more CPU and 7% more memory, and no run had a violation.

| At 8,000 transfers/s | 42e0c8e | 1d4b3e4 |
|---|---|---|
| p99 of the worst region, s | 0.97, 0.97, 0.97 | 0.97, 0.98, 0.98 |
| CPU per transfer, mean node, µs | 39.5, 40.2, 37.8 | 53.3, 52.0, 50.4 |
| Peak resident memory, MiB | 233, 236, 231 | 260, 246, 250 |
