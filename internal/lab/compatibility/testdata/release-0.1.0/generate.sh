#!/bin/bash
# The record of how release 0.1.0 wrote ledger.tar.gz. Never replace that file.
# Usage, in an empty directory and with that release's lindqvist on PATH: generate.sh
set -euxo pipefail
id=00000000-0000-4000-8000-00000000000
declare -A process_ids
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true' EXIT

start_nodes() { for n; do lindqvist node --config member-00$n/node.toml 2>>$n.log & process_ids[$n]=$!; done; }
stop_nodes() { for n in "${@:2}"; do kill -$1 ${process_ids[$n]}; wait ${process_ids[$n]} || true; unset "process_ids[$n]"; done; }
call_node() { lindqvist "${@:2}" --api-url http://127.0.0.1:2871$1 --token-file member-00$1/api.token; }
wait_until_ready() { for n; do until curl -sf http://127.0.0.1:2871$n/readyz; do sleep 0.2; done; done; }
send_transfer() { call_node $2 transfer --id $id$1 --from usd --to member-00$3/usd --currency USD --amount "${@:4}"; }

echo member,account,currency,balance >balances.csv
for n in 0 1 2 3 4; do
  has_role=$([ $n = 4 ] && echo false || echo true)
  lindqvist keygen --member member-00$n --region europe --address 127.0.0.1:2870$n --directory member-00$n --signer=$has_role --producer=$has_role
  echo member-00$n,usd,USD,1000.00 >>balances.csv
done
lindqvist genesis --name release-0.1.0 --start-time "$(date -u +%FT%TZ)" --currency USD --balances balances.csv \
  --parameter merge_depth_ms=4000 --parameter epoch_grace_ms=4000 member-*/*.descriptor.json
for n in 0 1 2 3 4; do lindqvist init --directory member-00$n --genesis ../genesis.json --balances ../opening-balances.csv --api-listen-address 127.0.0.1:2871$n; done
sed -i 's/^retention.*/retention = "15s"/' member-000/node.toml
sed -i 's/^max_replay_entries.*/max_replay_entries = 0/' member-004/node.toml

start_nodes 0 1 2 3
wait_until_ready 0 1 2 3
send_transfer 1 0 1 12.50 --memo 'Invoice 17, Åsa Berg'
send_transfer 2 1 0 300.00 --memo 'Refund 4'
send_transfer 3 1 4 7.00 --memo 'Before the snapshot'
send_transfer 4 0 1 5000.00 --memo 'Rejected' || true
lindqvist keygen rotate --config member-002/node.toml --output member-002/new-keys.json payment
call_node 2 governance update --key member-002/keys/administration.key --keys member-002/new-keys.json --force

# With the other signers down, the attempt expires, and member-000 writes its marker.
stop_nodes TERM 1 2 3
send_transfer 5 0 1 1.00 --no-wait --expires-at "$(date -u -d '2 seconds' +%FT%TZ)"
sleep 2.5
start_nodes 1 2 3
until [ "$(call_node 0 status --json | grep -Po '"first_position": *\K\d+')" = 6 ]; do sleep 1; done

start_nodes 4
wait_until_ready 4
send_transfer 6 0 4 0.25 --memo 'After the pruned range'
send_transfer 7 4 2 2.00 --memo 'After the snapshot'
sleep 1
call_node 0 receipt ${id}6 --output applied.receipt.json
call_node 0 receipt ${id}4 --output rejected.receipt.json
call_node 1 audit export --output ledger.export
call_node 1 governance export-epochs epochs.json

stop_nodes TERM 1 2 3
call_node 0 backup --output member-000.backup
stop_nodes KILL 0
send_transfer 8 4 1 3.00 --memo 'Pending in the outbox' --no-wait
call_node 4 backup --output member-004.backup
stop_nodes KILL 4
tar --owner=0 --group=0 -czf ledger.tar.gz genesis.json opening-balances.csv epochs.json ledger.export *.receipt.json member-00*
