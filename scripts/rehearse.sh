#!/bin/bash
# Follows docs/operate/deploy.md on sixteen Debian containers, each with its own systemd, disk and
# address, on a network that reaches nothing else. The commands are taken from the guide itself.
# Then it plays out the runbook, and expects each alert to fire and to clear. Takes about five minutes.
#
#   sudo scripts/rehearse.sh [BINARY]
#
# Needs debootstrap and systemd-container. WORK names a folder in which to keep the Debian image,
# and LINGER the seconds for which to keep the machines after a failure.
set -euo pipefail
repo=$(cd "$(dirname "$0")/.." && pwd)
binary=$(realpath "${1:-$repo/target/release/ledgerline}")
work=${WORK:-/var/tmp/ledgerline-rehearsal}

if (($$ != 1)); then
    if [[ ! -e $work/image/ready ]]; then
        debootstrap --variant=minbase --include=systemd-sysv,dbus,curl bookworm "$work/image"
        # The containers have no way out, so the guide's apt-get must find its packages at hand.
        chroot "$work/image" apt-get update -qq
        echo 'APT::Install-Recommends "false"; APT::Get::Assume-Yes "true";' >"$work/image/etc/apt/apt.conf.d/90rehearsal"
        chroot "$work/image" apt-get install -qq --download-only etcd-server postgresql-client prometheus
        touch "$work/image/ready"
    fi
    run=$(mktemp -d "$work/run.XXXX")
    cgroup=$(findmnt -nfo TARGET -t cgroup2)$(sed -n 's/^0:://p' /proc/self/cgroup)/${run##*/}
    trap 'sleep 2; rm -rf "$run"; find /sys/fs/cgroup -depth -type d -path "*/${run##*/}*" -delete' EXIT
    # Every process, mount and address ends with these namespaces.
    export run cgroup
    unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$binary"
    exit
fi

declare -A address leader
for zone in 1:a 2:b 3:c; do
    base=$((50 * ${zone%:*}))
    address+=([etcd-${zone#*:}]=192.0.2.$((base + 5)) [db-${zone%:*}]=192.0.2.$((base + 10)))
    for n in 1 2 3; do address[store-${zone#*:}$n]=192.0.2.$((base + 10 + n)); done
done
address[desk]=192.0.2.2
databases=(db-{1,2,3}) storage=(store-{a,b,c}{1,2,3}) etcds=(etcd-{a,b,c})

say() { echo "[${SECONDS}s] $*"; }
trap '(($? == 0)) || { say "FAILED: $BASH_COMMAND"; sleep "${LINGER:-0}"; }' EXIT

# on MACHINE COMMAND
on() {
    nsenter --all --target "${leader[$1]}" env -i PATH=/usr/local/bin:/usr/sbin:/usr/bin HOME=/root \
        DEBIAN_FRONTEND=noninteractive bash -euc "cd /root; $2"
}

# within SECONDS WHAT COMMAND...
within() {
    local deadline=$((SECONDS + $1))
    until "${@:3}" &>"$run/last-try"; do
        ((SECONDS < deadline)) || { say "FAILED: $2"; cat "$run/last-try"; status; firing; return 1; }
        sleep 0.5
    done
}

# The guide's first block of commands after the words given, on the page that is named second or else on deploy.md.
guide() { sed -n "/$1/,\${/\`\`\`sh/,/\`\`\`\$/{/\`\`\`sh/d;/\`\`\`\$/q;p}}" "$repo/docs/operate/${2:-deploy}.md"; }

boot() {
    local name=$1 root=$run/$1/root
    mkdir -p "$run/$name"/{root,changes,scratch} "$cgroup/$name"
    mountpoint -q "$root" ||
        mount -t overlay overlay -o "lowerdir=$work/image,upperdir=$run/$name/changes,workdir=$run/$name/scratch" "$root"
    # Each systemd manages a tree of control groups, and must not see another's.
    local own=$(mktemp -d "$cgroup/$name/XXXX")
    (
        echo $BASHPID >"$own/cgroup.procs"
        SYSTEMD_NSPAWN_UNIFIED_HIERARCHY=1 exec systemd-nspawn --quiet --boot --directory "$root" --machine "$name" \
            --register=no --keep-unit --console=passive --network-namespace-path "/run/netns/$name"
    ) &>>"$run/$name/console" &
    within 60 "$name starts" pgrep -P $! -x systemd
    leader[$name]=$(pgrep -P $! -x systemd)
    within 60 "$name boots" on "$name" 'systemctl is-active multi-user.target'
}

power_off() { local name; for name; do kill -9 "${leader[$name]}"; done; }
status() { on desk 'ledgerline status --config /etc/ledgerline/cluster.toml'; }
shows() { [[ $(status) == *"$1"* ]]; }
writer() { status | sed -n '1s/.*writer \([^,]*\),.*/\1/p'; }

firing() {
    on desk 'curl -sG localhost:9090/api/v1/query --data-urlencode "query=count by (alertname) (ALERTS{alertstate=\"firing\"})"' |
        { grep -o '"alertname":"[A-Za-z]*' || true; } | cut -d'"' -f4 | sort | xargs
}
fire() { [[ $(firing) == "$*" ]]; }

# expect WORDS ALERT...: `status` says the words, and exactly these alerts fire.
expect() {
    within 150 "status says '$1'" shows "$1"
    within 150 "the alerts are '${*:2}'" fire "${@:2}"
    say "status says '$1'; firing: $(firing)"
    [[ $1 == HEALTHY ]] || status | sed -n '/^!/,/^$/s/^/    /p'
}

say "Starting the machines"
mount -t tmpfs tmpfs /run
ip link add switch up type bridge
for name in "${!address[@]}"; do
    ip netns add "$name"
    ip link add "$name" up master switch type veth peer name eth0 netns "$name"
    ip -n "$name" address add "${address[$name]}/24" dev eth0
    ip -n "$name" link set eth0 up
    ip -n "$name" link set lo up
    boot "$name"
    home=$run/$name/root
    install "$binary" "$home/usr/local/bin/ledgerline"
    cp "$repo"/deploy/*.* "$home/root"
    sed -i 's/^cache_mb.*/cache_mb = 256/' "$home/root/cluster.toml"
done

say "Following the guide"
on desk "$(guide 'Make the secrets')"
for name in "${etcds[@]}" "${databases[@]}" "${storage[@]}"; do
    cp -a "$run/desk/root/root/secrets" "$run/$name/root/root/"
    rm "$run/$name/root/root/secrets/ca.key"
done
for name in "${etcds[@]}"; do
    on "$name" "sed -i '/INITIAL_CLUSTER/!s/192.0.2.55/${address[$name]}/; s/NAME=a/NAME=${name#*-}/' etcd.env
        $(guide 'Start etcd')" >/dev/null
done
for name in "${databases[@]}" "${storage[@]}"; do
    on "$name" "$(guide 'Describe the cluster' | sed "s/store-a1/$name/; s/enable/enable -q/")"
done
on desk "$(guide 'Describe the cluster' | sed /systemctl/d)"
within 120 "the volume is created" shows HEALTHY
on desk "$(guide 'Look')" <<<"SELECT 'connected';" | grep -A99 '^HEALTHY'
on desk "$(guide '## Watching' monitoring)" >/dev/null
expect HEALTHY

pay() {
    on desk "systemd-run -q --unit pay --remain-after-exit -p StandardOutput=truncate:/root/paid \
        ledgerline bench --config /etc/ledgerline/cluster.toml --riders 10000 --rate 200 --clients 8 --threads 1 -T 3600 $*"
    within 60 "payments flow" shows 'durable after'
}
check_ledger() {
    on desk 'systemctl kill -s INT pay'
    within 120 "the ledger checks" on desk 'systemctl show pay -p SubState | grep exited'
    on desk 'systemctl stop pay; tail -n 6 paid'
}

say "A rolling restart under load"
pay
for name in "${databases[@]}" "${storage[@]}"; do
    on "$name" "systemctl restart ledgerline@$name"
    on desk "$(guide '## Day to day')" >/dev/null
done
for name in "${databases[@]}"; do on "$name" "journalctl -o cat -u ledgerline@$name"; done | grep hand

say "systemd restarts a writer that crashes"
name=$(writer)
on "$name" "systemctl kill -s KILL ledgerline@$name"
expect HEALTHY

say "A zone loses power"
power_off etcd-c db-3 store-c{1,2,3}
expect 'all of zone c' NodeDown ZoneLost

say "So do two nodes of another"
power_off store-a{1,2}
expect 'Commits wait for 4 of 6' CommitsStalled NodeDown ZoneLost

say "And then the rest of that zone's storage, and the writer"
name=$(writer)
power_off store-a3
on "$name" "systemctl kill -s KILL ledgerline@$name"
expect 'Recovery waits for 3 of 6' NodeDown RecoveryWaiting ZoneLost

say "The power returns, and the units start by themselves"
for name in etcd-c db-3 store-{a,c}{1,2,3}; do boot "$name"; done
expect HEALTHY

say "A replica is cut off from the writer"
name=$(writer)
for replica in "${databases[@]}"; do [[ $replica == "$name" ]] || break; done
ip -n "$replica" route add blackhole "${address[$name]}"
expect 'Refusing reads' ReplicaRefusing
ip -n "$replica" route del blackhole "${address[$name]}"
expect HEALTHY

say "A disk fills up"
on store-b1 'systemctl stop ledgerline@store-b1; mv /var/lib/ledgerline old; mkdir /var/lib/ledgerline
    mount -t tmpfs -o size=1G tmpfs /var/lib/ledgerline; cp -a --sparse=always old/. /var/lib/ledgerline
    systemctl start ledgerline@store-b1'
expect HEALTHY
on store-b1 'cat /dev/zero >/var/lib/ledgerline/junk || true'
expect 'Disk full' DiskFull
on store-b1 'rm /var/lib/ledgerline/junk'
expect HEALTHY

say "etcd is lost for good"
for name in "${etcds[@]}"; do on "$name" 'systemctl stop etcd; rm -r /var/lib/etcd/default'; done
expect 'Commits and reads go on' MetadataUnreachable
for name in "${databases[@]}" "${storage[@]}"; do on "$name" "systemctl stop ledgerline@$name"; done
for name in "${etcds[@]}"; do on "$name" 'systemctl start --no-block etcd'; done
for name in "${storage[@]}"; do
    on "$name" "ledgerline inspect --json /var/lib/ledgerline/$name" >"$run/desk/root/root/$name.json"
done
within 30 "the metadata is rebuilt" on desk 'ledgerline rebuild-metadata --config /etc/ledgerline/cluster.toml *.json'
for name in "${databases[@]}" "${storage[@]}"; do on "$name" "systemctl start ledgerline@$name"; done
expect HEALTHY

check_ledger
say "The guide and the runbook hold"
