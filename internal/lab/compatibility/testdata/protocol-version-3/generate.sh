#!/bin/bash
# The record of how ledger.tar.gz was written. Never replace that file.
# Usage, in an empty directory and with the lindqvist of release 0.3.0 on PATH: generate.sh DIRECTORY_OF_LINDQVIST_0.2.0 SEND_BATCH_JS
set -eux
id=00000000-0000-4000-8000-00000000000
new_path=$PATH
declare -A process_ids
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true' EXIT

start_nodes() { for n; do lindqvist node --config member-00$n/node.toml 2>>$n.log & process_ids[$n]=$!; done; }
stop_nodes() {
  for n in "${@:2}"; do kill -$1 ${process_ids[$n]}; done
  for n in "${@:2}"; do wait ${process_ids[$n]} || true; unset "process_ids[$n]"; done
}
call_node() { lindqvist "${@:2}" --api-url http://127.0.0.1:2875$1 --token-file member-00$1/api.token; }
wait_until_ready() { for n; do until curl -sf http://127.0.0.1:2875$n/readyz; do sleep 0.2; done; done; }
send_transfer() { call_node $2 transfer --id $1 --from usd --to member-00$3/usd --currency USD --amount "${@:4}"; }
repeat_until_done() { until "$@"; do sleep 0.2; done; }
has_status() { call_node $1 transfer show $2 --json | grep -Pq "\"status\": *\"$3\""; }

# Release 0.2.0 founds the ledger on protocol version 2. member-004 signs in its client.
PATH=$1:$PATH
echo member,account,currency,balance >balances.csv
for n in 0 1 2 3 4; do
  has_role=$([ $n = 4 ] && echo false || echo true)
  lindqvist keygen --member member-00$n --region europe --address 127.0.0.1:2874$n --directory member-00$n --signer=$has_role --producer=$has_role
  echo member-00$n,usd,USD,1000.00 >>balances.csv
done
lindqvist genesis --name protocol-version-3 --start-time "$(date -u +%FT%TZ)" --currency USD --balances balances.csv --parameter default_lifetime_ms=30000 member-*/*.descriptor.json
for n in 0 1 2 3 4; do lindqvist init --directory member-00$n --genesis ../genesis.json --balances ../opening-balances.csv --api-listen-address 127.0.0.1:2875$n; done
sed -i 's/^payment_file.*/payment_file = ""/' member-004/node.toml
start_nodes 0 1 2 3 4
wait_until_ready 0 1 2 3 4
call_node 1 account policy usd --incoming require_acceptance
send_transfer ${id}1 0 1 100.00 --memo 'Reserved in version 2' --no-wait
repeat_until_done has_status 1 member-000/${id}1 reserved

# A rolling upgrade, and the activation.
PATH=$new_path
for member in 0 1 2 3 4; do
  stop_nodes TERM $member
  start_nodes $member
  wait_until_ready $member
done
proposal=$(call_node 0 governance propose --key member-000/keys/administration.key --protocol-version 3 | grep -Po -m1 'Proposal \K[0-9a-f]{64}')
for member in 1 2 3; do repeat_until_done call_node $member governance vote --key member-00$member/keys/administration.key $proposal; done
sleep 1
call_node 1 transfer accept member-000/${id}1
call_node 1 account policy usd --incoming require_acceptance --decision-timeout 5s
send_transfer ${id}3 0 1 30.00 --memo 'Timed out after a stall' --no-wait
repeat_until_done has_status 1 member-000/${id}3 reserved

# In a stall, an attempt of member-004 expires. Its identity key signs the marker, with a proof.
stop_nodes TERM 0 1 2 3
echo "[{\"id\": \"${id}2\", \"debit_account\": \"usd\", \"creditor\": \"member-002\", \"credit_account\": \"usd\", \"amount\": \"1.00\", \"currency\": \"USD\"}]" >transfers.json
LINDQVIST_API_URL=http://127.0.0.1:28754 LINDQVIST_API_TOKEN=$(cat member-004/api.token) timeout 33 node $2 member-004/keys/payment.key transfers.json || true
start_nodes 0 1 2 3
repeat_until_done has_status 4 member-004/${id}2 expired
repeat_until_done has_status 1 member-000/${id}3 rejected

call_node 0 token create revoked --scopes read --json | grep -Po '"token": *"\K[^"]+' >revoked.token
call_node 0 token revoke revoked
send_transfer ${id}4 0 1 2.00 --no-wait --memo 'Accepted in version 3'
repeat_until_done call_node 1 transfer accept member-000/${id}4
call_node 1 receipt member-000/${id}1 --output across.receipt.json
call_node 1 receipt member-000/${id}4 --output version3.receipt.json
call_node 1 audit export --output ledger.export
call_node 1 governance export-epochs epochs.json
repeat_until_done has_status 4 member-000/${id}4 final
stop_nodes KILL 0 1 2 3 4
tar --owner=0 --group=0 -czf ledger.tar.gz genesis.json opening-balances.csv epochs.json ledger.export *.receipt.json revoked.token member-000 member-004
