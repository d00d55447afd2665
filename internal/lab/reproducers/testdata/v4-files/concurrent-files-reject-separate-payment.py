"""Three different files with IDs run at once, and share one equal row. 0.4.0 paid all rows. --control runs them in sequence."""

from concurrent.futures import ThreadPoolExecutor

from two_builds import *

with start_devnet(4) as devnet, ThreadPoolExecutor(1 if IS_CONTROL else 3) as pool:
    results = list(pool.map(lambda index: send_rows(devnet, 0, [create_row(memo) for memo in ("fee", f"a{index}", f"b{index}")])[1], range(3)))
    report_result(results != [["final"] * 3] * 3, f"statuses: {results}")
