#!/usr/bin/env python3
"""Sends CSV files of 100,000 rows through two nodes of one member, while the command and the nodes are killed or paused.

Usage: check_large_files.py ROUND_COUNT. Each row must be paid once, and in file order.
"""

from file_support import *

ROW_COUNT, MEMBER = 100_000, 4

with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", member_count=5)
    nodes, problems = [MEMBER, add_secondary(devnet, MEMBER)], []
    for round_number in range(int(sys.argv[1])):
        has_ids = round_number % 2 == 1
        path = write_csv(devnet, [f"{uuid.uuid4() if has_ids else ''},usd,member-001,usd,0.01,USD,{round_number} {row}" for row in range(ROW_COUNT)], "id," + CSV_HEADER)
        start_time, faults = format_time(time.time()), []
        for attempt in range(12):
            index = random.choice(nodes)
            process = subprocess.Popen([get_binary(), "transfer", "--file", path, "--reference", f"file-{round_number}", "--api-url", devnet.nodes[index]["api_url"],
                                        "--token-file", devnet.get_path(index, "api.token")], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            fault = random.choice(["command", "node", "node and command", "stall"]) if attempt < 5 else "none"
            initial_size = devnet.get_status(0)["checkpoint"]["ledger_size"]
            wait_until(lambda: process.poll() is not None or devnet.get_status(0)["checkpoint"]["ledger_size"] > initial_size + 10, 60)
            time.sleep(random.uniform(0, 0.5))
            if fault == "stall":
                for signer in (2, 3):
                    devnet.signal_node(signer, signal.SIGSTOP)
                time.sleep(3)
            if "node" in fault:
                devnet.stop_node(index)
                devnet.start_node(index)
            if fault not in ("none", "node"):
                process.kill()
            for signer in (2, 3):
                devnet.signal_node(signer, signal.SIGCONT)
            error_text = process.communicate()[1]
            faults.append((index, fault, process.returncode, error_text[-200:] if process.returncode > 0 else ""))
            if process.returncode == 0:
                break
        time.sleep(1)
        statement = devnet.run_command(1, "statement", "usd", "--json", "--from", start_time)
        rows = [int(entry["memo"].split()[1]) for entry in json.loads(statement.stdout)["entries"] if entry["memo"].split()[0] == str(round_number)]
        inversions = [pair for pair in zip(rows, rows[1:]) if pair[0] > pair[1]]
        print(round_number, faults, f"{len(rows)} payments, {len(set(rows))} rows, inversions {inversions[:5]}", flush=True)
        if rows != list(range(ROW_COUNT)) or process.returncode != 0:
            problems.append(round_number)
    report_result(bool(problems), f"failed rounds: {problems}")
