"""Links that fail for 4 s in every 10 s must not delay a transfer beyond 12 s.

Seven nodes are 300 ms apart, on real packets. With --control the links do not fail. Needs root, ip and Go.
"""

from packet_network import *  # noqa: F403

NODE_COUNT, CYCLE_COUNT, MAX_LATENCY_S = 7, 12, 12
BASE_RULES = [{"delay_ms": 300}]
latencies: list[float] = []


def measure_transfer(devnet, index: int) -> None:
    start_time = time.monotonic()
    if devnet.submit_transfer(index, create_transfer((index + 1) % NODE_COUNT, "0.01"), 60)[1].get("status") == "final":
        latencies.append(time.monotonic() - start_time)


with start_packet_devnet(NODE_COUNT, rules=BASE_RULES) as devnet:
    require(all(devnet.wait_until_ready(index) for index in range(NODE_COUNT)), "a node is not ready")
    Load(devnet, batch_size=20, memo_size=400, indexes=[0, 1, 2])
    time.sleep(8)
    threads = []
    for second in range(10 * CYCLE_COUNT):
        devnet.set_rules([{"loss_ratio": 1}] if second % 10 < 4 and not IS_CONTROL else BASE_RULES)
        threads += [threading.Thread(target=measure_transfer, args=(devnet, index)) for index in range(NODE_COUNT)]
        for thread in threads[-NODE_COUNT:]:
            thread.start()
        time.sleep(1)
    for thread in threads:
        thread.join()
    require(latencies, "no transfer is final")
    report_result(max(latencies) > MAX_LATENCY_S, f"{len(latencies)} of {len(threads)} transfers are final, the slowest after {max(latencies):.1f} s")
