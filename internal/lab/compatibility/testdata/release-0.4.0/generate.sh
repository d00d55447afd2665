#!/bin/bash
# The record of how ledger.tar.gz was written. Never replace that file.
# Usage, in an empty directory and with the lindqvist of release 0.4.0 on PATH: generate.sh
set -euxo pipefail
id=00000000-0000-4000-8000-00000000000
declare -A process_ids
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true' EXIT

start_nodes() { for n; do lindqvist node --config "member-00$n/node.toml" 2>>"$n.log" & process_ids[$n]=$!; done; }
stop_nodes() {
  for n in "${@:2}"; do kill "-$1" "${process_ids[$n]}"; done
  for n in "${@:2}"; do wait "${process_ids[$n]}" || true; unset "process_ids[$n]"; done
}
call_node() { lindqvist "${@:2}" --api-url "http://127.83.0.4:2875$1" --token-file "${token_file:-member-00$1/api.token}"; }
repeat_until_done() { until "$@"; do sleep 0.2; done; }
wait_until_ready() { for n; do repeat_until_done curl -sf "http://127.83.0.4:2875$n/readyz"; done; }
send_transfer() { call_node "$2" transfer --id "$id$1" --from usd --to "member-00$3/usd" --currency USD --amount "${@:4}"; }
has_status() { [[ $(call_node "$1" transfer show "$2" --json) =~ \"status\":\ *\"$3\" ]]; }
read_status_field() { call_node "$1" status --json | grep -Po "\"$2\": *\K\d+" | sed -n 1p; }
create_token() { call_node 1 token create "$@" --json | grep -Po '"token": *"\K[^"]+' >"$1.token"; chmod 600 "$1.token"; }
format_time() { date -u -d "$1" +%FT%TZ; }
generate_keys() {
  has_role=$([ "$1" = 4 ] && echo false || echo true)
  lindqvist keygen --member "member-00$1" --region europe --address "127.83.0.4:2874$1" --directory "member-00$1" --signer="$has_role" --producer="$has_role"
}
initialize_node() { lindqvist init --directory "member-00$1" --genesis ../genesis.json --balances ../opening-balances.csv --api-listen-address "127.83.0.4:2875$1"; }

echo member,account,currency,balance >balances.csv
for n in 0 1 2 3 4; do
  generate_keys $n
  echo member-00$n,usd,USD,1000.00 >>balances.csv
done
lindqvist genesis --name release-0.4.0 --start-time "$(format_time now)" --currency USD --balances balances.csv --parameter capacity_per_second=20000 \
  --parameter merge_depth_ms=8000 --parameter epoch_grace_ms=4000 --parameter archive_segment_entries=16 member-*/*.descriptor.json
for n in 0 1 2 3 4; do initialize_node $n; done
sed -i 's/^retention.*/retention = "25s"/' member-000/node.toml
sed -i 's/^max_replay_entries.*/max_replay_entries = 0/' member-004/node.toml
start_nodes 0 1 2 3
wait_until_ready 0 1 2 3

# A payment with a return, a rejection with its retry, and a cancellation.
send_transfer 1 0 1 12.50 --memo 'Invoice 17, Åsa Berg'
send_transfer 2 1 4 7.00 --memo 'Before the snapshot'
call_node 1 transfer return member-000/${id}1 --id ${id}3 --amount 2.50 --reason FOCR
send_transfer 4 0 1 5000.00 --memo Rejected || true
retry_id=$(call_node 0 transfer show member-000/${id}4 --json | grep -Po '"retry_id": *"\K[^"]+' || true)
call_node 0 transfer --id "$retry_id" --from usd --to member-001/usd --currency USD --amount 5.00 --memo Retried
call_node 0 transfer cancel ${id}5

# One reservation ends at its settle_by, and another stays open.
call_node 3 account policy usd --incoming require_acceptance --decision-timeout 1h
send_transfer 6 0 3 1.00 --memo 'Timed out' --expires-at "$(format_time '4 seconds')" --settle-by "$(format_time '4 seconds')" || true
send_transfer 7 0 3 4.00 --memo Reserved --no-wait
repeat_until_done has_status 0 member-000/${id}7 reserved

# A fence, and a file whose last two rows wait for an approval.
create_token payroll --scopes read,submit --daily USD=500 --approval-threshold USD=20
create_token revoked --scopes read,submit
call_node 1 token revoke revoked
printf '%s\n' creditor,credit_account,amount,currency,memo member-002,usd,{10.00,11.00,30.00,40.00},USD,Salary >payroll.csv
token_file=payroll.token call_node 1 transfer --file payroll.csv --from usd --reference payroll-01 --timeout 5s || true

lindqvist keygen rotate --config member-002/node.toml --output member-002/new-keys.json consensus
stop_nodes TERM 2
start_nodes 2
wait_until_ready 2
call_node 2 governance update --key member-002/keys/administration.key --keys member-002/new-keys.json

# member-000 moves every entry so far to its archive. member-004, a subscriber, then starts from a snapshot.
ledger_size=$(read_status_field 2 ledger_size)
until [ "$(read_status_field 0 first_position)" = "$ledger_size" ]; do sleep 1; done
start_nodes 4
wait_until_ready 4
repeat_until_done has_status 4 member-001/${id}2 final
send_transfer 8 0 4 15.00 --memo 'After the snapshot'
send_transfer 9 0 1 1.00 --memo 'Omitted at the subscriber'

# With every producer down, an attempt of member-004 expires.
stop_nodes TERM 0 1 2 3
send_transfer a 4 2 1.00 --memo Expired --no-wait --expires-at "$(format_time '2 seconds')"
sleep 2.5
start_nodes 0 1 2 3
wait_until_ready 0 1 2 3
for n in 0 1 2 3 4; do repeat_until_done has_status $n member-004/${id}a expired; done

call_node 0 receipt ${id}1 --output applied.receipt.json
call_node 1 receipt ${id}3 --output return.receipt.json
call_node 0 receipt ${id}4 --output rejected.receipt.json
call_node 0 receipt ${id}6 --output timeout.receipt.json
call_node 4 receipt ${id}a --output expired.receipt.json
call_node 1 audit export --output ledger.export
call_node 1 governance export-epochs epochs.json
mkdir successor
lindqvist audit --genesis genesis.json --epochs epochs.json --closing-dir successor/closing ledger.export
call_node 1 audit export-payments --closing-dir successor/closing ledger.export

stop_nodes TERM 1 2 3
send_transfer b 4 2 3.00 --memo 'Pending in the outbox' --no-wait
call_node 4 backup --output member-004.backup
stop_nodes KILL 0 4

(
  cd successor
  for n in 0 1 2 3; do generate_keys $n; done
  lindqvist genesis --name successor --start-time "$(format_time '2 hours')" --currency USD --closing-dir closing member-*/*.descriptor.json
  mv closing/predecessor-ids .
  initialize_node 1
  rm -r member-00[023]
)
tar --owner=0 --group=0 -czf ledger.tar.gz genesis.json opening-balances.csv epochs.json ledger.export payroll.csv ./*.receipt.json ./*.token member-00* successor
