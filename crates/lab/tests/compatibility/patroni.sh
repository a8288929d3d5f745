#!/bin/bash
# Patroni keeps PostgreSQL's primary through a rack outage of caulk, and fails over when the primary dies.
# It logs in with a user and password.
#
# Run by hand, as a user other than root, with `caulk`, `curl`, `patroni` and PostgreSQL's programs on the PATH.
# docs/operating/compatibility.md has the commands.
set -euo pipefail

base=${BASE_PORT:-23790}
work=$(mktemp -d)
cd "$work"
declare -A pid
trap 'kill "${pid[@]}" 2>/dev/null || true; wait; echo "logs: $work"' EXIT

nodes=(1 2 3 4 5)
client() { echo "127.0.0.1:$((base + 2 * $1))"; }
peer() { echo "127.0.0.1:$((base + 2 * $1 + 1))"; }
members=$(for i in "${nodes[@]}"; do echo "n$i=http://$(peer "$i")"; done | paste -sd,)
hosts=$(for i in "${nodes[@]}"; do client "$i"; done | paste -sd,)

start_caulk() {
    caulk serve --name "n$1" --data-dir "n$1" --run-dir "run$1" --initial-cluster "$members" \
        --listen-client-urls "http://$(client "$1")" --advertise-client-urls "http://$(client "$1")" \
        --listen-peer-urls "http://$(peer "$1")" --initial-advertise-peer-urls "http://$(peer "$1")" \
        >>"n$1.log" 2>&1 &
    pid[n$1]=$!
}

start_patroni() {
    cat >"pg$1.yml" <<EOF
scope: demo
name: pg$1
restapi: {listen: "127.0.0.1:$((base + 20 + $1))", connect_address: "127.0.0.1:$((base + 20 + $1))"}
etcd3: {hosts: "$hosts", username: patroni, password: demo}
bootstrap:
  dcs: {ttl: 20, loop_wait: 2, retry_timeout: 9}
  initdb: [auth: trust]
postgresql:
  listen: "127.0.0.1:$((base + 30 + $1))"
  connect_address: "127.0.0.1:$((base + 30 + $1))"
  data_dir: $work/pg$1
  pgpass: $work/pgpass$1
  parameters: {unix_socket_directories: $work}
  authentication: {superuser: {username: postgres}, replication: {username: replicator, password: demo}}
EOF
    patroni "pg$1.yml" >"pg$1.log" 2>&1 &
    pid[pg$1]=$!
}

sql() { psql -h 127.0.0.1 -p $((base + 30 + $1)) -U postgres -qAtc "$2" 2>/dev/null; }
answers() { [ "$(sql "$1" "$2")" = "$3" ]; }
within_a_minute() {
    for _ in $(seq 600); do "$@" && return; sleep 0.1; done
    echo "FAILED: $*" && exit 1
}

for i in "${nodes[@]}"; do start_caulk "$i"; done
caulk init --endpoints "http://${hosts//,/,http://}"
# Patroni's user may use its own prefix, and nothing else.
base64_of() { printf %s "$1" | base64; }
auth() { curl -sSf -o /dev/null --noproxy '*' "http://$(client 1)/v3/auth/$1" -d "$2"; }
for user in root patroni; do
    auth user/add "{\"name\": \"$user\", \"password\": \"demo\"}"
    auth role/add "{\"name\": \"$user\"}"
    auth user/grant "{\"user\": \"$user\", \"role\": \"$user\"}"
done
keys="\"key\": \"$(base64_of /service/demo/)\", \"range_end\": \"$(base64_of /service/demo0)\""
auth role/grant "{\"name\": \"patroni\", \"perm\": {\"permType\": \"READWRITE\", $keys}}"
auth enable {}

start_patroni 1
within_a_minute sql 1 "create table t (x int); insert into t values (1)"
start_patroni 2
within_a_minute answers 2 "select count(*) from t" 1
echo "pg1 is the primary, and pg2 follows it."

for i in 1 2 3; do kill -KILL "${pid[n$i]}"; wait "${pid[n$i]}" 2>/dev/null || true; rm -r "run$i"; done
sleep 2
for i in 1 2 3; do start_caulk "$i"; done
# Longer than the lease, so that one that was not renewed would show.
sleep 30
sql 1 "insert into t values (2)"
within_a_minute answers 2 "select count(*) from t" 2
if grep -i demot pg1.log; then echo "FAILED: the primary was demoted" && exit 1; fi
echo "Three caulk nodes lost power for 2 s. pg1 stayed the primary."

kill -KILL "${pid[pg1]}" "$(head -1 pg1/postmaster.pid)"
SECONDS=0
within_a_minute sql 2 "insert into t values (3)"
within_a_minute answers 2 "select count(*) from t" 3
echo "pg1 was killed. pg2 took writes $SECONDS s later, with every row."
