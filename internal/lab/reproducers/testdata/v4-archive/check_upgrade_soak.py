"""archive_soak.py on a ledger of release 0.4.0 (LINDQVIST_RELEASE_4_BIN), whose nodes are upgraded at the last start of a fault.

Applies storage faults to one node after another under load, and checks each recovered node against the clients' record.

Usage: archive_soak.py SEED DURATION_S [MODE...]. Every node prunes, so no node is a reference with all history.
`power` needs root: it puts each data directory on an ext4 image, and turns each kill into a loss of unsynced writes.
`inject` kills or fails system calls with strace, `roles` rotates the committee, `mixed` gives the nodes random history settings,
`gaps` aims every fault at one subscriber and stops the keepers at times, so that its gaps last and multiply,
`large` adds bulk requests of several batches, `heavy` adds enough memos for pruning to delete files of the block log, and `quick` starts the next fault without waiting for the archive.
"""

import ctypes
import io
import json
import random
import shutil
import signal
import subprocess
import sys
import tarfile
import threading
import time
import uuid
from decimal import Decimal
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / name) for name in ("lib", "v4-storage", "outside")]
from ceremony_ledger import (SHORT_DURATIONS, enact_change, found_ledger, get_history, get_ledger_size, list_keepers, read_events,
                             run_program, set_history_settings, wait_for_backfill)
from devnet import TERMINAL_STATUSES, create_transfer, format_member, get_binary, report_result, wait_until
from volumes import BLOCK_SIZE_BYTES, create_image, enter_mount_namespace, mount_image
from volumes import run_program as run_system_program

import os
CURRENT_BIN, RELEASE_BIN = os.environ["LINDQVIST_BIN"], os.environ["LINDQVIST_RELEASE_4_BIN"]
os.environ["LINDQVIST_BIN"] = RELEASE_BIN


def select_programs(index, directory):
    os.environ["LINDQVIST_BIN"] = directory
    devnet.nodes[index]["command"][0] = get_binary()


has_gaps = "gaps" in sys.argv
MEMBER_COUNT = 9 if has_gaps else 7
seed, duration_s = int(sys.argv[1]), int(sys.argv[2])
generator = random.Random(seed)
violations, ledger, paid_transfers = [], [], []
sent_memos, terminal_states, earlier_reads = {}, {}, {}
backups = {index: [] for index in range(MEMBER_COUNT)}
keepers = list_keepers(MEMBER_COUNT, 0) if has_gaps else []
*signers, target = [index for index in range(MEMBER_COUNT) if index not in keepers][:5]
stop_event, ledger_lock = threading.Event(), threading.Lock()


def log_message(*values):
    print(time.strftime("%T"), *values, flush=True)


def record_violation(detail):
    violations.append(detail)
    log_message("VIOLATION", detail[:1200])


def create_id(source):
    if source.random() < 0.5:
        return str(uuid.uuid4())
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | source.getrandbits(12) << 64 | 2 << 62 | source.getrandbits(62)))


def record_state(source, operation):
    if operation.get("status") in TERMINAL_STATUSES:
        state = (operation["status"], operation.get("position"), operation.get("reason"))
        if terminal_states.setdefault((operation["debtor"], operation["id"]), state) != state:
            record_violation(f"{source}: {operation} contradicts {terminal_states[operation['debtor'], operation['id']]}")


def post_operation(index, path, body):
    if "memo" in body:
        sent_memos[format_member(index), body["id"]] = body["memo"]
    response = devnet.send_request(index, path + "?wait=reserved&timeout=2s", body, timeout_s=4)
    if response[0] == 500:
        record_violation(f"POST {path} at node {index}: {response}")
    record_state(path, response[1])
    return response[1]


def send_random_operation(source):
    debtor, creditor, choice = source.randrange(MEMBER_COUNT), source.randrange(MEMBER_COUNT), source.random()
    if has_gaps and source.random() < 0.7:
        debtor, creditor = source.choice([(debtor, target), (target, creditor)])

    def build_transfer(**overrides):
        fields = {"id": create_id(source), "amount": f"{source.randrange(2, 99)}.00", "credit_account": "rare" if debtor == creditor else "usd",
                  "memo": f"memo {source.random()}" * source.choice([1, 1, 30])}
        return create_transfer(creditor, **{**fields, **overrides})

    if choice < 0.3:
        transfer = build_transfer()
        if post_operation(debtor, "/v1/transfers", transfer).get("status") == "final":
            paid_transfers.append((debtor, creditor, transfer))
    elif choice < 0.5:
        transfer = build_transfer(credit_account="held")
        if post_operation(debtor, "/v1/transfers", transfer).get("status") == "reserved" and choice < 0.45:
            decision = {"id": create_id(source), "original_debtor": format_member(debtor), "original_id": transfer["id"]}
            post_operation(creditor, *(("/v1/acceptances", decision) if choice < 0.38 else ("/v1/refusals", {**decision, "reason": "AC04"})))
    elif choice < 0.56:
        post_operation(debtor, "/v1/transfers", build_transfer(amount="90000000.00"))
    elif choice < 0.68 and paid_transfers:
        debtor, creditor, transfer = source.choice(paid_transfers)
        link = {"id": create_id(source), "original_id": transfer["id"], "memo": f"link {source.random()}"}
        if choice < 0.64:
            post_operation(creditor, "/v1/returns", {**link, "original_debtor": format_member(debtor), "amount": "0.01", "reason": "AC04"})
        else:
            post_operation(debtor, "/v1/recalls", {**link, "reason": "DUPL"})
    elif choice < 0.73:
        post_operation(debtor, "/v1/transfers", build_transfer(expires_at=time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1))))
    elif choice < 0.76:
        post_operation(debtor, source.choice(["/v1/cancellations", "/v1/notes"]), {"id": create_id(source)})
    elif choice < 0.88 and paid_transfers:
        debtor, _, transfer = source.choice(paid_transfers)
        post_operation(debtor, "/v1/transfers", transfer)
    else:
        transfers = [build_transfer(amount="0.01") for _ in range(source.choice([5, 40, 150] * 4 + [2500 if "large" in sys.argv else 5]))]
        sent_memos.update({(format_member(debtor), transfer["id"]): transfer["memo"] for transfer in transfers})
        devnet.send_request(debtor, "/v1/transfers/bulk", {"transfers": transfers}, timeout_s=4)


def run_load(source):
    while not stop_event.wait(0.15):
        send_random_operation(source)


def run_heavy_load(source):
    for _ in range(110):
        debtor, creditor = source.sample(range(MEMBER_COUNT), 2)
        memo = source.randbytes(1000).hex()
        transfers = [create_transfer(creditor, "0.01", memo=memo) for _ in range(1500)]
        sent_memos.update({(format_member(debtor), transfer["id"]): memo for transfer in transfers})
        devnet.send_request(debtor, "/v1/transfers/bulk?omit_memos=true", {"transfers": transfers}, timeout_s=4)
        if stop_event.wait(2.5):
            return


def extend_ledger(index):
    with ledger_lock:
        status, page = devnet.send_request(index, f"/v1/ledger?from={len(ledger)}&limit=10000&omit_memos=true", timeout_s=3)
        ledger.extend(page["entries"] if status == 200 else [])


def follow_ledger():
    while not stop_event.wait(0.7):
        extend_ledger(random.choice(signers))


def read_all_pages(index, path, field):
    rows, cursor = [], ""
    while True:
        status, page = devnet.send_request(index, path + cursor)
        if status != 200:
            record_violation(f"node {index} {path + cursor}: {status} {page}")
            return None, page
        rows += page[field]
        if not page.get("next_cursor"):
            return rows, page
        cursor = f"&cursor={page['next_cursor']}"


def check_prefix(label, rows):
    previous = earlier_reads.get(label, [])
    if rows[:len(previous)] != previous:
        offset = next((offset for offset, pair in enumerate(zip(previous, rows)) if pair[0] != pair[1]), len(rows))
        record_violation(f"{label} changed at row {offset}: {previous[offset:offset + 1]} became {rows[offset:offset + 1]}")
    earlier_reads[label] = rows


def check_memo(label, row):
    expected = sent_memos.get((row["debtor"], row["id"]))
    if expected is not None and row.get("memo") != expected and row["type"] in ("transfer", "return", "recall"):
        record_violation(f"{label} has a wrong memo: {row}")


def check_node(index):
    member, ledger_size = format_member(index), get_ledger_size(devnet, index)
    wait_until(lambda: extend_ledger(random.choice(signers)) or len(ledger) >= ledger_size, 10)
    events, error = read_events(devnet, index)
    if error:
        record_violation(f"events of node {index}: {error}")
        return
    check_prefix(f"events of {member}", events)
    for event in events:
        check_memo(f"an event of {member}", event)
    expected_positions = {entry["position"] for entry in ledger[:ledger_size]
                          if member in (entry["debtor"], entry["status"] != "expired" and entry.get("creditor"))
                          and entry["type"] in ("transfer", "return", "acceptance", "timeout", "refusal")}
    if missing := expected_positions - {event.get("position") for event in events}:
        record_violation(f"{member} has no event for {len(missing)} entries, such as {ledger[min(missing)]}")
    for account in ("usd", "held", "rare"):
        path = f"/v1/accounts/{member}/{account}/statement?limit={generator.choice([97, 1000])}"
        lines, _ = read_all_pages(index, path, "entries")
        if lines is None:
            continue
        check_prefix(f"statement {member}/{account}", lines)
        balance = Decimal(1000000 if account == "usd" else 0)
        for line in lines:
            balance += Decimal(line["amount"]) * (1 if line["direction"] == "credit" else -1)
            if balance != Decimal(line["balance"]):
                record_violation(f"statement {member}/{account}: expected the balance {balance}: {line}")
                break
        for _ in range(4 if len(lines) > 2 else 0):
            first, last = sorted(generator.sample(range(len(lines)), 2))
            expected = [line for line in lines if parse_time(lines[first]) <= parse_time(line) < parse_time(lines[last])]
            if expected and (actual := read_all_pages(index, f"{path}&from={lines[first]['time']}&to={lines[last]['time']}", "entries")[0]) not in (expected, None):
                record_violation(f"{path} from {lines[first]['time']} to {lines[last]['time']}: {len(actual)} lines, expected {len(expected)}")
    listed, _ = read_all_pages(index, "/v1/transfers?limit=1000", "transfers")
    expected_keys = {(entry["debtor"], entry["id"]) for entry in ledger[:ledger_size] if entry["type"] == "transfer" and member in (entry["debtor"], entry["creditor"])}
    if listed is not None and (missing := expected_keys - {(row["debtor"], row["id"]) for row in listed}):
        record_violation(f"the listing of {member} lacks {len(missing)} transfers, such as {min(missing)}")
    for row in listed or []:
        record_state(f"the listing of {member}", row)
        check_memo(f"the listing of {member}", row)
    transfer_events = [event for event in events if event["type"] in ("transfer", "return") and "position" in event]
    for number, event in enumerate(generator.sample(transfer_events, min(len(transfer_events), 40))):
        path = f"/v1/transfers/{event['debtor']}/{event['id']}"
        for suffix in ("", "/receipt") + (("/proof",) if event["status"] == "final" and event["type"] == "transfer" else ()):
            status, body = devnet.send_request(index, path + suffix)
            if status != 200:
                record_violation(f"node {index} {path + suffix} at position {event['position']}: {status} {body}")
            elif not suffix:
                record_state(f"a look-up at node {index}", body)
                check_memo(f"a look-up at node {index}", body)
            elif suffix == "/receipt" and number < 5:
                (devnet.directory / "receipt.json").write_text(json.dumps(body))
                result = run_program(devnet.directory, "receipt", "verify", "--genesis", "genesis.json", "--expect", "status=any", "receipt.json", must_succeed=False)
                if result.returncode:
                    record_violation(f"node {index} {path + suffix}: {result.stderr}")
    position = generator.choice([0, generator.randrange(ledger_size)])
    while position < ledger_size:
        status, page = devnet.send_request(index, f"/v1/ledger?from={position}&limit=3000&omit_memos=true")
        if status == 503:
            break
        entries = page["entries"][:ledger_size - position] if status == 200 else []
        if not entries or entries != ledger[position:position + len(entries)]:
            record_violation(f"node {index} ledger page from {position}: {status} {str(page)[:400]} {devnet.get_status(index).get('archive')}")
            break
        position += len(entries)
    log_message("checked node", index, "ledger size", ledger_size, "events", len(events), get_history(devnet, index))


def parse_time(line):
    return line["time"][:19], Decimal("0" + line["time"][19:-1])


def take_backup(index):
    path = devnet.directory / f"backup-{uuid.uuid4()}.tar"
    result = devnet.run_command(index, "backup", "--output", path)
    if result.returncode:
        log_message("backup failed:", result.stderr.strip()[:200])
    else:
        backups[index].append(path)
        for other in range(MEMBER_COUNT) if "heavy" in sys.argv else [index]:
            while len(backups[other]) > (int(other == index) if "heavy" in sys.argv else 4):
                backups[other].pop(generator.randrange(len(backups[other]))).unlink()


def remove_signature(path):
    """Return a copy without SIGNATURES, which `restore` treats like a backup from before a key rotation."""
    copy_path = devnet.directory / "unsigned.tar"
    with tarfile.open(path) as source, tarfile.open(copy_path, "w") as destination:
        for entry in source:
            content = source.extractfile(entry).read()
            if entry.name == "SHA256SUMS":
                content = b"".join(line for line in content.splitlines(True) if not line.endswith(b"  SIGNATURES\n"))
            entry.size = len(content)
            if entry.name != "SIGNATURES":
                destination.addfile(entry, io.BytesIO(content))
    return copy_path


def build_injection_command(max_call_count):
    call = generator.choice(["renameat", "renameat", "unlinkat", "fdatasync", "fsync", "pwrite64"])
    effect = generator.choice(["signal=KILL", "signal=KILL", "error=EIO", "error=ENOSPC"])
    injection = f"inject={call}:{effect}:when={generator.randrange(1, max_call_count // 3 if call.endswith('at') else max_call_count)}"
    return ["strace", "-Dfqq", "--seccomp-bpf", "-o", "/dev/null", "-e", f"trace={call}", "-e", injection]


def start_with_injection(index):
    *_, injection = command = build_injection_command(40)
    devnet.start_node(index, command + devnet.nodes[index]["command"])
    if wait_until(lambda: not devnet.is_running(index), 7) and (status := devnet.processes[index].wait()) not in (-signal.SIGKILL, 74):
        record_violation(f"node {index} {injection}: exit status {status}: {devnet.get_path(index, 'node.log').read_text()[-500:]}")
    devnet.stop_node(index)


def move_to_volume(index):
    volume, data_directory = devnet.directory / f"volume-{index}", Path(devnet.nodes[index]["data_dir"])
    devnet.stop_node(index, signal.SIGTERM)
    create_image(volume.with_suffix(".image"), 2048)
    mount_image(volume.with_suffix(".image"), volume, "loop,commit=300")
    shutil.move(data_directory, volume / "data")
    data_directory.symlink_to(volume / "data")
    run_system_program("sync", "-f", volume)
    devnet.start_node(index)
    devnet.wait_until_ready(index)


def crash_node(index):
    """With `power`, write random dirty pages back, and then mount a copy of the image."""
    devnet.stop_node(index)
    if "power" not in sys.argv:
        return
    volume, libc = devnet.directory / f"volume-{index}", ctypes.CDLL(None)
    libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint]
    for path in filter(Path.is_file, (volume / "data").rglob("*")):
        with open(path, "rb") as file:
            page_count, probability = path.stat().st_size // BLOCK_SIZE_BYTES + 1, generator.random() ** 3
            for page_index in range(max(0, page_count - 100), page_count):
                if generator.random() < probability:
                    libc.sync_file_range(file.fileno(), page_index * BLOCK_SIZE_BYTES, BLOCK_SIZE_BYTES, 7)
    image = volume.with_suffix(".image")
    run_system_program("cp", "--sparse=always", image, image.with_suffix(".copy"))
    run_system_program("umount", volume)
    image.with_suffix(".copy").rename(image)
    mount_image(image, volume, "loop,commit=300")


def draw_settings():
    if "mixed" not in sys.argv:
        return {"retention": "15s", "archive": "share", "max_replay_entries": 1}
    return {"retention": generator.choice(["15s", "15s", "40s", "1h"]), "archive": generator.choice(["share", "all"]), "max_replay_entries": generator.choice([1, 5000000])}


def apply_fault(index):
    data_directory = Path(devnet.nodes[index]["data_dir"]).resolve()
    fault = generator.choice(["kill", "pause", "outage", "outage", "wipe", "wipe", "restore", "restore", "move_state", "damage_chunks", "fill_gaps"])
    log_message("fault", fault, "node", index, "signers", signers)
    take_backup(index)
    if fault == "pause":
        devnet.signal_node(index, signal.SIGSTOP)
        time.sleep(generator.uniform(10, 25))
        return devnet.signal_node(index, signal.SIGCONT)
    if fault == "kill" and "power" in sys.argv:
        for other in range(MEMBER_COUNT):
            devnet.signal_node(other, signal.SIGKILL)
        for other in set(range(MEMBER_COUNT)) - {index}:
            crash_node(other)
            devnet.start_node(other)
    crash_node(index)
    set_history_settings(devnet, index, **draw_settings())
    if fault == "outage":
        time.sleep(generator.uniform(14, 25))
    elif fault in ("wipe", "restore", "fill_gaps"):
        shutil.rmtree(data_directory)
        data_directory.mkdir()
    elif fault == "move_state":
        for name in ("blocks", "state"):
            shutil.rmtree(data_directory / name)
    elif fault == "damage_chunks":
        for path in [path for path in (data_directory / "archive").rglob("*") if path.is_file() and path.stat().st_size and generator.random() < 0.2]:
            content = bytearray(path.read_bytes())
            content[generator.randrange(len(content))] ^= 4
            path.write_bytes(content[:generator.choice([len(content), generator.randrange(len(content))])])
    if fault in ("wipe", "fill_gaps"):
        select_programs(index, RELEASE_BIN)
    os.environ["LINDQVIST_BIN"] = CURRENT_BIN
    if fault in ("restore", "fill_gaps") and fault == "restore":
        select_programs(index, CURRENT_BIN)
    if fault == "fill_gaps":
        devnet.start_node(index)
        deadline = time.monotonic() + 20
        while not get_history(devnet, index).get("member_gaps") and time.monotonic() < deadline:
            time.sleep(0.02)
        time.sleep(generator.choice([0, 0.3, 0.6]))
        devnet.stop_node(index)
    if fault in ("restore", "fill_gaps") and backups[index]:
        select_programs(index, CURRENT_BIN)
        flags = ["--fill-gaps"] if fault == "fill_gaps" else []
        backup = generator.choice(backups[index])
        backup = remove_signature(backup) if generator.random() < 0.5 else backup
        for _ in range(3 if "inject" in sys.argv and (fault == "fill_gaps" or not any(data_directory.iterdir())) else 0):
            interrupted = subprocess.run([*build_injection_command(60), get_binary(), "restore", "--config", "node.toml", *flags, backup],
                                         cwd=devnet.get_path(index, ""), capture_output=True)
            if fault == "restore" and not (data_directory / "restore-incomplete").exists():
                shutil.rmtree(data_directory)
                data_directory.mkdir()
            log_message("an injected", fault, "exited with", interrupted.returncode)
        result = run_program(devnet.get_path(index, ""), "restore", "--config", "node.toml", *flags, backup, must_succeed=False)
        log_message(fault, backup.name, result.returncode, result.stdout.strip()[:60], result.stderr.strip()[:400])
        if result.returncode and fault == "restore":
            record_violation(f"the restore of node {index} failed: {result.stderr}")
    for _ in range(4 if "inject" in sys.argv else 0):
        start_with_injection(index)
    for _ in range(generator.choice([1, 1, 2, 3])):
        devnet.start_node(index)
        if generator.random() < 0.6 and wait_until(lambda: get_history(devnet, index).get("member_gaps"), 8):
            time.sleep(generator.uniform(0, 0.7))  # The backfill is running.
        else:
            time.sleep(generator.choice([0.3, 0.8, 2]) * generator.uniform(0.5, 1.2))
        crash_node(index)
    log_message("last program", devnet.nodes[index]["command"][0])
    select_programs(index, CURRENT_BIN)
    devnet.start_node(index)
    if generator.random() < 0.5 and wait_until(lambda: get_history(devnet, index).get("member_gaps"), 3):
        take_backup(index)


def is_archive_confirmed(index):
    status = devnet.get_status(index).get("archive", {})
    return bool(status) and not any(status[name] for name in ("unconfirmed_entry_count", "unavailable_entry_count", "missing_entry_count"))


def rotate_committee():
    added, removed = generator.choice([index for index in range(MEMBER_COUNT) if index not in signers]), generator.choice(signers)
    log_message("replacing signer", removed, "by", added)
    enact_change(devnet, [added] + [index for index in range(MEMBER_COUNT) if index != added], "--add-signer", format_member(added),
                 "--add-producer", format_member(added), "--remove-signer", format_member(removed), "--remove-producer", format_member(removed))
    signers[signers.index(removed)] = added


def read_during_gap(index):
    """Return the successful responses about closed periods and terminal transfers, which must never change."""
    member, responses = format_member(index), {}
    own_entries = [entry for entry in ledger if member in (entry["debtor"], entry.get("creditor"))]
    for _ in range(60):
        first, last = sorted(generator.sample(range(len(own_entries)), 2))
        first = generator.choice([first, max(0, last - generator.randrange(1, 60))])
        entry, period = own_entries[first], f"from={own_entries[first]['time']}&to={own_entries[last]['time']}"
        account = generator.choice(["usd", "held", "rare"])
        for path in (f"/v1/accounts/{member}/{account}/statement?limit=50&{period}", f"/v1/transfers/{entry['debtor']}/{entry['id']}"):
            status, body = devnet.send_request(index, path)
            if status == 200 and body.get("status", "final") in TERMINAL_STATUSES:
                responses[path] = remove_volatile_fields(body)
            elif status in (0, 500) or (status == 404 and entry["type"] == "transfer" and entry["position"] < body["checkpoint"]["ledger_size"]):
                record_violation(f"node {index} {path}: {status} {body} {get_history(devnet, index)}")
    return responses


def remove_volatile_fields(body):
    return {key: value for key, value in body.items() if key not in ("checkpoint", "timeline", "returned_amount")}


def run_gap_rounds():
    for index in keepers:
        devnet.stop_node(index)
    responses = {}
    for _ in range(generator.randrange(2, 5)):
        apply_fault(target)
        if not devnet.wait_until_ready(target, 100):
            return record_violation(f"node {target} is not ready: {devnet.get_status(target)} {devnet.get_path(target, 'node.log').read_text()[-600:]}")
        time.sleep(generator.choice([0, 3, 12]))
        responses.update(read_during_gap(target))
        log_message(len(responses), "responses;", [(gap["from"]["position"], gap["to"]["position"]) for gap in get_history(devnet, target).get("member_gaps", [])])
    for index in keepers:
        devnet.start_node(index)
    if not wait_for_backfill(devnet, target, 150):
        return record_violation(f"node {target} keeps a gap: {devnet.get_status(target)}")
    wait_until(lambda: all(is_archive_confirmed(index) for index in [target, *keepers]), 60)
    check_node(target)
    for path, expected in responses.items():
        if (actual := remove_volatile_fields(devnet.send_request(target, path)[1])) != expected:
            record_violation(f"{path} gave {str(expected)[:500]} during a gap, and now gives {str(actual)[:500]}")
    time.sleep(generator.choice([10, 22]))


parameters = {**SHORT_DURATIONS, "archive_segment_entries": 1 << 20 if has_gaps else generator.choice([64, 256, 4096]), "archive_keeper_count": 4}
log_message(parameters)
if "power" in sys.argv:
    enter_mount_namespace()
with found_ledger(MEMBER_COUNT, signers, parameters, {index: draw_settings() for index in range(MEMBER_COUNT)}) as devnet:
    log_message(devnet.directory)
    for index in range(MEMBER_COUNT if "power" in sys.argv else 0):
        move_to_volume(index)
    for index in range(MEMBER_COUNT):
        for account in ("held", "rare"):
            post_operation(index, "/v1/accounts", {"id": str(uuid.uuid4()), "account": account, "currency": "USD"})
        post_operation(index, "/v1/account-policies", {"id": str(uuid.uuid4()), "account": "held", "incoming": "require_acceptance", "timeout_seconds": 12})
    for function, arguments in [(follow_ledger, ())] + [(run_load, (random.Random(seed * 100 + number),)) for number in range(3)]:
        threading.Thread(target=function, args=arguments, daemon=True).start()
    if "heavy" in sys.argv:
        threading.Thread(target=run_heavy_load, args=(random.Random(seed),), daemon=True).start()
    time.sleep(12)
    round_count, end_time = 0, time.monotonic() + duration_s
    while time.monotonic() < end_time and len(violations) < 30:
        if has_gaps:
            time.sleep(0 if round_count else 15)
            round_count += 1
            run_gap_rounds()
            continue
        if "roles" in sys.argv and generator.random() < 0.6:
            rotate_committee()
        index, round_count = generator.randrange(MEMBER_COUNT), round_count + 1
        check_node(index)
        apply_fault(index)
        started_at = time.monotonic()
        if not wait_for_backfill(devnet, index, 150):
            record_violation(f"node {index} is not ready: {devnet.get_status(index)} {devnet.get_path(index, 'node.log').read_text()[-600:]}")
            break
        log_message("recovered after %.0f s" % (time.monotonic() - started_at))
        check_node(index)
        if "quick" not in sys.argv and not wait_until(lambda: is_archive_confirmed(index), 60):
            record_violation(f"the archive stays at risk at node {index}: {devnet.get_status(index).get('archive')}")
        if stopped := [other for other in range(MEMBER_COUNT) if not devnet.is_running(other)]:
            record_violation(f"the nodes {stopped} exited: {devnet.get_path(stopped[0], 'node.log').read_text()[-700:]}")
            break
    stop_event.set()
    time.sleep(25)
    for index in range(MEMBER_COUNT):
        export_file = devnet.directory / f"export-{index}"
        result = devnet.run_command(index, "audit", "export", "--output", export_file, timeout_s=300)
        result = result if result.returncode else run_program(devnet.directory, "audit", "--genesis", "genesis.json", export_file, must_succeed=False)
        if result.returncode:
            record_violation(f"the export or audit of node {index} failed: {result.stderr}")
        export_file.unlink(missing_ok=True)
    paid_keys = [(entry["debtor"], entry["id"]) for entry in ledger if entry["type"] == "transfer"]
    if len(paid_keys) != len(set(paid_keys)):
        record_violation(f"{len(paid_keys) - len(set(paid_keys))} IDs have two entries")
    report_result(bool(violations), f"{len(violations)} violations in {round_count} rounds, {len(ledger)} entries")
