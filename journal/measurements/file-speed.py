#!/usr/bin/env python3
"""Time payment files, statements and events with 100 and 100,000 rows. Usage: file-speed.py BINARY_DIRECTORY NEW_WORK_DIRECTORY"""
import json, os, shutil, subprocess, sys, time, urllib.request, uuid

program, work_directory = os.path.abspath(sys.argv[1]) + "/lindqvist", os.path.abspath(sys.argv[2])
os.makedirs(work_directory)
os.chdir(work_directory)
devnet = subprocess.Popen([program, "devnet", "--nodes", "4", "--data-dir", "devnet"], stdout=open("devnet.log", "w"), stderr=subprocess.STDOUT)
node = None

def get_status():
    try:
        request = urllib.request.Request(node["api_url"] + "/v1/status", headers={"Authorization": "Bearer " + node["api_token"]})
        return json.load(urllib.request.urlopen(request, timeout=5))
    except OSError:
        return {}

def get_node_cpu_seconds():
    try:
        return sum(map(int, open(f"/proc/{node['pid']}/stat").read().split()[13:15])) / 100
    except OSError:
        return 0

def wait_until_ready():
    deadline = time.time() + 90
    while get_status().get("state") != "ready" and time.time() < deadline:
        time.sleep(0.02)

def time_command(label, arguments):
    start_time, node_cpu_seconds = time.time(), get_node_cpu_seconds()
    process = subprocess.Popen(["timeout", "150", program] + arguments.split() + ["--devnet", "devnet"], stdout=open("stdout", "w"), stderr=open("stderr", "w"))
    _, exit_status, usage = os.wait4(process.pid, 0)
    is_complete = exit_status == 0 and (not arguments.startswith("transfer") or f"Payments: {row_count} final" in open("stderr").read())
    print(f"{label}: {time.time() - start_time:.2f} s, CPU {usage.ru_utime + usage.ru_stime:.2f} + {get_node_cpu_seconds() - node_cpu_seconds:.2f},"
          f" {usage.ru_maxrss >> 10} MiB", "" if is_complete else "FAILED: " + open("stderr").read()[-300:], flush=True)

def write_files(name, row_count):
    with open(name + ".csv", "w") as file:
        file.write("debit_account,creditor,credit_account,amount,currency,memo\n")
        file.writelines(f"usd,member-00{1 + index % 3},usd,0.0{1 + index % 9},USD,Salary {name} {index}\n" for index in range(row_count))
    ids = [str(uuid.uuid4()) for _ in range(row_count)]
    with open(name + ".xml", "w") as file:
        file.write(f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>{name}</MsgId><CreDtTm>2027-01-01T08:00:00Z</CreDtTm>'
                   f"<NbOfTxs>{row_count}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\n")
        file.writelines(f'<CdtTrfTxInf><PmtId><EndToEndId>{name}-{index}</EndToEndId><UETR>{uetr}</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">0.01</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>'
                        "<Dbtr><Nm>Bo Akesson</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt>"
                        f"<Cdtr><Nm>Ada Berg</Nm></Cdtr><CdtrAcct><Id><Othr><Id>{index}</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>\n" for index, uetr in enumerate(ids))
        file.write("</FIToFICstmrCdtTrf></Document>\n")

try:
    while not os.path.exists("devnet/devnet.json") and devnet.poll() is None:
        time.sleep(0.1)
    node = json.load(open("devnet/devnet.json"))["nodes"][0]
    wait_until_ready()
    for name, row_count in (("small", 100), ("large", 100_000)):
        print("==", name, row_count)
        write_files(name, row_count)
        for label, arguments in (("CSV", f"{name}.csv --reference {name} --report report.csv"), ("pacs.008", f"{name}.xml --report report.xml")):
            for suffix in ("", " rerun"):
                time_command(label + suffix, f"transfer --timeout 140s --file {arguments}")
        for arguments in ("statement usd --csv", "statement eur --csv", "statement eur --format camt.053", f"events --json --count {2 * row_count}"):
            time_command(arguments, arguments)
finally:
    devnet.terminate()
    devnet.wait()
    shutil.rmtree(work_directory)
