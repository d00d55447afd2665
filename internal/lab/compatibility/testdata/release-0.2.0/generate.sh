#!/bin/bash
# The record of how ledger.tar.gz was written. Never replace that file.
# Usage, in an empty directory and with the lindqvist of release 0.2.0 on PATH: generate.sh DIRECTORY_OF_LINDQVIST_0.1.0
set -euxo pipefail
id=00000000-0000-4000-8000-00000000000
new_path=$PATH
declare -A process_ids
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true' EXIT

start_nodes() { for n; do lindqvist node --config member-00$n/node.toml 2>>$n.log & process_ids[$n]=$!; done; }
stop_nodes() {
  for n in "${@:2}"; do kill -$1 ${process_ids[$n]}; done
  for n in "${@:2}"; do wait ${process_ids[$n]} || true; unset "process_ids[$n]"; done
}
call_node() { lindqvist "${@:2}" --api-url http://127.0.0.1:2873$1 --token-file ${token_file:-member-00$1/api.token}; }
wait_until_ready() { for n; do until curl -sf http://127.0.0.1:2873$n/readyz; do sleep 0.2; done; done; }
send_transfer() { call_node $2 transfer --id $id$1 --from usd --to member-00$3/usd --currency USD --amount "${@:4}"; }
read_status_field() { call_node $1 status --json | grep -Po "\"$2\": *\K\d+"; }
wait_for_size() { for n in "${!process_ids[@]}"; do until [ "$(read_status_field $n ledger_size)" = $1 ]; do sleep 0.2; done; done; }
create_token() { call_node 0 token create "$@" --json | grep -Po '"token": *"\K[^"]+' >$1.token; chmod 600 $1.token; }

# Release 0.1.0 founds the ledger.
PATH=$1:$PATH
echo member,account,currency,balance >balances.csv
for n in 0 1 2 3 4; do
  has_role=$([ $n = 4 ] && echo false || echo true)
  lindqvist keygen --member member-00$n --region europe --address 127.0.0.1:2872$n --directory member-00$n --signer=$has_role --producer=$has_role
  echo member-00$n,usd,USD,1000.00 >>balances.csv
done
lindqvist genesis --name release-0.2.0 --start-time "$(date -u +%FT%TZ)" --currency USD --balances balances.csv \
  --parameter merge_depth_ms=8000 --parameter epoch_grace_ms=4000 member-*/*.descriptor.json
for n in 0 1 2 3 4; do lindqvist init --directory member-00$n --genesis ../genesis.json --balances ../opening-balances.csv --api-listen-address 127.0.0.1:2873$n; done
sed -i 's/^retention.*/retention = "25s"/' member-000/node.toml
sed -i 's/^max_replay_entries.*/max_replay_entries = 0/' member-004/node.toml
start_nodes 0 1 2 3
wait_until_ready 0 1 2 3
send_transfer 1 0 1 12.50 --memo 'Invoice 17, Åsa Berg'
call_node 0 receipt ${id}1 --output old-receipt.json
call_node 0 audit export --output old.export
call_node 3 backup --output old.backup

# A rolling upgrade, and the activation.
PATH=$new_path
for member in 0 1 2 3; do
  stop_nodes TERM $member
  start_nodes $member
  wait_until_ready $member
  if [ $member = 1 ]; then send_transfer 2 1 4 7.00 --memo 'With both releases'; fi
done
proposal=$(call_node 0 governance propose --key member-000/keys/administration.key --protocol-version 2 | grep -Po -m1 'Proposal \K[0-9a-f]{64}')
for member in 1 2 3; do
  wait_for_size $((2 + member))
  call_node $member governance vote --key member-00$member/keys/administration.key $proposal
done
wait_for_size 6

# Positions 6 to 15 have every operation that version 2 adds, except the token revocation, which has a golden vector.
call_node 1 account policy usd --incoming require_acceptance --decision-timeout 5s
send_transfer 3 0 1 100.00 --memo Accepted --no-wait
wait_for_size 8
call_node 1 transfer accept member-000/${id}3
send_transfer 4 0 1 20.00 --memo Refused --no-wait
wait_for_size 10
call_node 1 transfer refuse member-000/${id}4 --reason AC04
send_transfer 5 0 1 30.00 --memo 'Timed out' --no-wait
wait_for_size 13
call_node 0 transfer recall ${id}3 --id ${id}6 --reason DUPL
wait_for_size 14
call_node 1 transfer refuse member-000/${id}6 --reason CUST
call_node 1 transfer return member-000/${id}1 --id ${id}7 --amount 2.50 --reason FOCR

# A new consensus key adds a step to the roster of later receipts.
lindqvist keygen rotate --config member-002/node.toml --output member-002/new-keys.json consensus
stop_nodes TERM 2
start_nodes 2
wait_until_ready 2
call_node 2 governance update --key member-002/keys/administration.key --keys member-002/new-keys.json
wait_for_size 17

# member-003 replays the activation from its old backup.
stop_nodes TERM 3
rm -r member-003/data
lindqvist restore --config member-003/node.toml old.backup
start_nodes 3
wait_for_size 17
until [ "$(read_status_field 0 first_position)" = 17 ]; do sleep 1; done

start_nodes 4
wait_until_ready 4
until call_node 4 transfer show member-001/${id}2; do sleep 1; done

# With every producer down, the attempt expires, and member-004 writes its marker.
stop_nodes TERM 0 1 2 3
send_transfer 8 4 2 1.00 --memo Expired --no-wait --expires-at "$(date -u -d '2 seconds' +%FT%TZ)"
sleep 2.5
start_nodes 0 1 2 3
wait_for_size 18

create_token payroll --scopes read,submit --daily USD=50 --approval-threshold USD=20
create_token revoked --scopes read
call_node 0 token revoke revoked
token_file=payroll.token send_transfer 9 0 4 15.00 --memo 'After the snapshot'
token_file=payroll.token send_transfer a 0 4 25.00 || true
wait_for_size 19
call_node 1 receipt member-000/${id}1 --output version1.receipt.json
call_node 1 receipt member-000/${id}3 --output accepted.receipt.json
call_node 1 receipt ${id}7 --output return.receipt.json
call_node 0 receipt ${id}9 --output applied.receipt.json
call_node 1 audit export --output ledger.export
call_node 1 governance export-epochs epochs.json
lindqvist receipt verify --genesis genesis.json old-receipt.json
call_node 1 receipt consistency --genesis genesis.json old-receipt.json applied.receipt.json
for export in old.export ledger.export; do lindqvist audit --genesis genesis.json $export; done

stop_nodes TERM 1 2 3
send_transfer b 4 2 3.00 --memo 'Pending in the outbox' --no-wait
call_node 4 backup --output member-004.backup
stop_nodes KILL 0 4
tar --owner=0 --group=0 -czf ledger.tar.gz genesis.json opening-balances.csv epochs.json ledger.export *.receipt.json *.token member-00*
