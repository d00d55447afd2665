# Liveness: build variant C

**Status:** In force. It was built as [acknowledged citations](acknowledged-citations.md), with demotion added. The [base block limit](base-block-limit.md) became a third of `max_block_bytes`, and the parameter kept its value.

**Build C, and lower `max_block_bytes` from 4 to 2.8 MiB**, which makes the base block limit 1.4 MiB. Neither changes a safety or validity rule.
With 2 MiB blocks, **no design always meets 12 s**. C and F have similar means, but F stalls behind Byzantine first producers and resembles leader rounds.
Figures are **measured** in the simulator unless marked *reasoned*.

## Variant C

C is today's code with S's rules 1 to 3 and resend timing. Coordination is its only fallback; nominations and contested mode are off.

- **Waits:** 3Δ for a better block, 1.5Δ to keep a preference, 10Δ for agreement. A signer prefers only acknowledged blocks, and sends changes within 60 ms.
- **S's overdue timeout fails.** Coordinated finality exceeds it, so healthy `harsh` never leaves coordination (p50 3.0 s). C uses 1.7 times that timeout, still without memory.
- **Resends go to four producers.** With S's two, 100 nodes reached 16.5 s on the final seeds. That prompted the change, so that row uses new seeds.

The prototype applies to 4099572 and removes 721 net product lines. Unit tests are not updated, and repair messages have no encoding.

## Results

`harsh`, 50 nodes, no loss, 40 s, seeds 8001 to 8006 unless noted. Tuning used seeds 1 to 4. F and C have probes that report tail delays.
Cells are mean **p50/p99/worst 10 s (worst seed)** in seconds at 4 ns per byte. The last two at 2 ns follow a semicolon.

`echoed-threshold` is new: `sync-threshold-regional` with echoed preferences. † marks 60 s runs of four seeds selected for 12 consecutive Byzantine first producers.

|Case|Today|F|C|
|---|---|---|---|
|healthy|1.7/2.1/2.1 (2.1); 2.1 (2.1)|1.7/2.4/2.1 (2.1); 2.1 (2.1)|1.7/2.1/2.1 (2.1); 2.1 (2.1)|
|`crash`|2.2/4.2/4.2 (5.1); 4.2 (5.6)|1.7/4.1/4.2 (4.6); 4.4 (4.8)|1.7/4.3/4.6 (5.7); 4.2 (4.9)|
|`crash-jitter`|6.2/8.4/8.5 (8.6); 8.7 (9.0)|5.4/8.0/8.3 (8.7); 8.4 (8.9)|5.0/8.2/8.8 (9.4); 8.6 (8.9)|
|`delay-step`|6.0/8.6/9.2 (9.5); 9.2 (10.4)|5.6/11.4/**12.2** (**13.9**); 11.2 (**12.6**)|4.8/8.2/9.0 (10.6); 9.5 (10.5)|
|`mixed`|2.8/4.8/5.4 (6.9); 5.1 (7.8)|2.5/4.9/5.5 (6.1); 5.4 (6.2)|2.7/5.4/5.8 (7.3); 5.6 (6.4)|
|`large`|3.2/6.7/7.2 (7.7); 7.3 (7.9)|3.1/5.6/6.0 (6.4); 5.8 (6.4)|3.5/6.3/6.6 (7.3); 6.4 (7.2)|
|`boundary-echoed`|4.4/8.0/8.7 (9.5); 9.3 (**13.5**)|3.3/6.0/6.4 (6.9); 5.9 (6.1)|3.6/5.9/6.4 (6.8); 6.8 (9.6)|
|`false-region-voting-large`|4.9/8.9/9.3 (11.4); 10.4 (**13.1**)|2.9/5.1/5.4 (6.3); 5.3 (6.0)|3.1/5.3/5.6 (5.8); 5.7 (6.6)|
|`submitters`|3.1/8.2/9.1 (11.4); 8.8 (9.4)|2.8/6.6/7.8 (8.6); 7.6 (8.1)|3.2/6.8/7.3 (8.2); 7.2 (7.5)|
|`sync-threshold-regional`|5.6/9.0/9.7 (11.1); 9.4 (10.4)|3.6/7.1/7.7 (8.6); 7.6 (8.7)|4.3/7.2/7.6 (8.9); 7.4 (7.9)|
|`echoed-threshold`, 30 seeds|6.0/9.9/10.6 (**14.5**)|4.1/8.3/8.9 (**12.5**)|4.6/8.9/9.5 (**13.5**)|
|`echoed-threshold`, 30 seeds, 1.4 MiB|||4.0/6.5/6.9 (8.8)|
|`echoed-threshold`, 30 seeds, 0.8 MiB||3.7/7.4/7.9 (**12.3**)|3.9/6.2/6.6 (7.9)|
|`large`, 0.8 MiB||3.0/5.4/5.8 (6.3)|3.5/6.1/6.4 (7.0)|
|`sync-lock`, †|2.2/4.0/4.5 (6.7)|3.2/**16.6**/**17.4** (**18.4**)|1.9/3.2/3.5 (4.0)|
|`echoed-threshold`, †||4.2/8.8/9.5 (11.1)|4.9/10.1/10.9 (**12.3**)|
|`echoed-threshold`, 100 nodes, 4 seeds|7.2/**13.4**/**15.4** (**19.7**)|4.4/9.2/10.8 (**12.1**)|4.8/8.8/9.4 (10.2)|
|`crash-jitter`, 20 nodes|3.2/5.0/5.3 (5.3)|5.0/6.7/7.1 (7.6)|5.6/7.0/7.3 (7.5)|
|`delay-step`, 20 nodes|3.4/6.9/7.4 (8.2)|5.2/10.4/11.0 (**12.9**)|5.7/9.1/9.7 (11.1)|
|`echoed-threshold`, 20 nodes|2.1/5.2/5.4 (6.2)|3.1/6.2/6.6 (8.0)|3.4/6.4/6.8 (8.4)|
|`false-region-voting-large`, 20 nodes|5.1/8.9/10.8 (**13.4**)|3.0/5.8/6.2 (7.0)|2.8/5.3/6.0 (6.5)|
|healthy, `wan`|0.7/1.0/1.0 (1.1)|0.7/1.0/1.0 (1.1)|0.7/1.0/1.0 (1.1)|
|`crash`, `wan`|0.8/1.6/1.8 (2.1)|0.8/2.1/2.3 (2.9)|0.8/1.9/2.2 (2.6)|
|`mixed`, `wan`|0.8/1.9/2.2 (2.9)|1.2/2.9/3.2 (4.5)|1.1/2.8/3.1 (3.4)|
|`echoed-threshold`, `wan`|2.6/5.2/5.6 (7.4)|2.1/4.2/4.5 (5.2)|2.1/5.1/5.5 (6.6)|

Execution cost no longer decides. Under `echoed-threshold`, today's code exceeds 12 s in 5 of 30 seeds, F in 1, C in 3, and C at 1.4 MiB in none.

C stays below 7.9 s in 28 other attacks (two seeds each), and passes both random fault searches (300 seeds each).
On twelve seeds selected against C's own rounds, its worst is 13.6 s at 2 MiB.

**Block limit.** The attacker used only the base limit. In four seeds, the growth rule allowed up to 1.4 MiB from a base of 0.8, and 1.6 from 1.4.
The lower parameter also reduces the ceiling from 8 to 5.6 MiB (*reasoned*), so measure peak throughput first.

## Costs and risks of C

- Under large-block attacks, nodes receive up to 2.5 times today's messages (3.2 at 100 nodes). Tentative results are reversed for 34 to 46% of transfers, against F's 8 to 24%.
- Without quarantine, most 20-node cases and `mixed` on `wan` are up to 2.3 s slower than today.
- It needs the new transport: with 1% loss, `crash` takes 11.9 s.
- Byzantine signers can make two chains appear to have a majority, so C has no latency bound (*reasoned*). Keep nominations as a last resort; enabling them left the 1.4 MiB row unchanged.
- Mixed versions were not measured.

## Schedule audit

**Seed 7004 is chance.** The shuffle is a correct Fisher-Yates, and priorities are independent hashes.
Over 20 million sync rounds, first producers are uniform (χ² 45.5, 49 degrees of freedom).
Runs are rarer than with independent draws, at both sync periods. Of one million seeds, 16 have a run of 12.

Per round, runs of 6, 8 and 10 have probabilities 7.9e-4, 7.0e-5 and 6.9e-6. Rotation without replacement gives 5.3e-4, 2.6e-5 and 1.1e-6.
A third fewer runs of six does not justify changing GHOSTDAG's tie-break (*reasoned*).
