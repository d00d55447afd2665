#!/bin/bash
# The record of how ledger.tar.gz was written, by the first build with disk format 3. Never replace that file.
# Usage, in an empty directory and with that build's lindqvist on PATH: generate.sh
set -euxo pipefail
id=00000000-0000-4000-8000-00000000000
declare -A process_ids
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true' EXIT

start_nodes() { for n; do lindqvist node --config "member-00$n/node.toml" 2>>"$n.log" & process_ids[$n]=$!; done; }
stop_nodes() {
  for n in "${@:2}"; do kill "-$1" "${process_ids[$n]}"; done
  for n in "${@:2}"; do wait "${process_ids[$n]}" || true; unset "process_ids[$n]"; done
}
call_node() { lindqvist "${@:2}" --api-url "http://127.83.0.3:2875$1" --token-file "${token_file:-member-00$1/api.token}"; }
wait_until_ready() { for n; do until curl -sf "http://127.83.0.3:2875$n/readyz"; do sleep 0.2; done; done; }
send_transfer() { call_node "$2" transfer --id "$id$1" --from usd --to "member-00$3/usd" --currency USD --amount "${@:4}"; }
read_status_field() { call_node "$1" status --json | grep -Po -m1 "\"$2\": *\K\d+" | head -1; }
wait_for_no_gap() { until call_node "$1" status --json >status.json && ! grep -q '"to"' status.json; do sleep 0.5; done; }
create_token() { call_node 1 token create "$@" --json | grep -Po '"token": *"\K[^"]+' >"$1.token"; chmod 600 "$1.token"; }
rotate_key() {
  lindqvist keygen rotate --config "member-00$1/node.toml" --output "member-00$1/new-keys.json" "$2"
  stop_nodes TERM "$1"
  start_nodes "$1"
  wait_until_ready "$1"
  call_node "$1" governance update --key "member-00$1/keys/administration.key" --keys "member-00$1/new-keys.json"
}

echo member,account,currency,balance >balances.csv
for n in 0 1 2 3 4; do
  has_role=$([ $n = 4 ] && echo false || echo true)
  lindqvist keygen --member member-00$n --region europe --address 127.83.0.3:2874$n --directory member-00$n --signer="$has_role" --producer="$has_role"
  echo member-00$n,usd,USD,1000.00 >>balances.csv
done
lindqvist genesis --name format-3 --start-time "$(date -u +%FT%TZ)" --currency USD --balances balances.csv \
  --parameter merge_depth_ms=8000 --parameter epoch_grace_ms=4000 member-*/*.descriptor.json
for n in 0 1 2 3 4; do lindqvist init --directory member-00$n --genesis ../genesis.json --balances ../opening-balances.csv --api-listen-address 127.83.0.3:2875$n; done
sed -i 's/^retention.*/retention = "25s"/' member-000/node.toml
sed -i 's/^max_replay_entries.*/max_replay_entries = 0/' member-004/node.toml
start_nodes 0 1 2 3
wait_until_ready 0 1 2 3
send_transfer 1 0 1 12.50 --memo 'Invoice 17, Åsa Berg'
send_transfer 2 1 4 7.00 --memo 'Before the snapshot'
cp -r member-001/data/votes old-votes

# The second epoch's configuration is stored as a change.
rotate_key 2 consensus
rotate_key 3 payment
until [ "$(read_status_field 0 first_position)" = 4 ]; do sleep 1; done

# member-000 restores an unsigned backup of its pruned history, and member-004 starts from a snapshot.
call_node 0 backup --output signed.backup
mkdir backup
tar -xf signed.backup -C backup
sed -i /SIGNATURES/d backup/SHA256SUMS
tar -tf signed.backup | grep -v SIGNATURES | tar -cf unsigned.backup -C backup -T -
stop_nodes TERM 0
rm -r member-000/data
lindqvist restore --config member-000/node.toml unsigned.backup
start_nodes 0 4
wait_until_ready 0 4
wait_for_no_gap 0
wait_for_no_gap 4

# One approval is used, and one waits.
create_token payroll --scopes read,submit --daily USD=100 --approval-threshold USD=20
create_token revoked --scopes read
call_node 1 token revoke revoked
token_file=payroll.token send_transfer 3 1 4 25.00 --memo Approved || true
call_node 1 token approve "$(call_node 1 token approvals --json | grep -Po -m1 '\b[0-9a-f]{64}\b' | head -1)"
token_file=payroll.token send_transfer 3 1 4 25.00 --memo Approved
token_file=payroll.token send_transfer 4 1 4 30.00 || true
call_node 1 receipt ${id}3 --output applied.receipt.json
call_node 1 audit export --output ledger.export
call_node 1 governance export-epochs epochs.json
until call_node 4 transfer show member-001/${id}3; do sleep 0.2; done
until call_node 0 transfer show member-001/${id}3; do sleep 0.2; done

stop_nodes TERM 1 2 3
send_transfer 5 4 2 3.00 --memo 'Pending in the outbox' --no-wait
call_node 4 backup --output member-004.backup
stop_nodes KILL 0 4
tar --owner=0 --group=0 -czf ledger.tar.gz genesis.json opening-balances.csv epochs.json ledger.export ./*.receipt.json ./*.token old-votes member-00*
